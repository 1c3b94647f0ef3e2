//! No name, and no failure, loses a file's contents.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use serde_json::json;
use tempfile::TempDir;
use tutti_files::json::{Exact, integer};
use tutti_files::{Access, Draft, Error, Output, Sink, Transaction, check_apart, place_of, replace, replace_own, text};

fn folder() -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().canonicalize().unwrap();
    (folder, path)
}

fn names_in(dir: &Path) -> Vec<String> {
    let mut names = Vec::from_iter(dir.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn a_replaced_file_keeps_its_links_and_its_mode_unless_it_must_be_private() {
    let (_folder, dir) = folder();
    let [file, link] = ["file", "link"].map(|name| dir.join(name));
    symlink("file", &link).unwrap();
    replace(&link, b"first", Access::Usual).unwrap();
    for (access, mode) in [(Access::Usual, 0o640), (Access::Private, 0o600)] {
        fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
        replace(&link, b"next", access).unwrap();
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, mode);
    }
    assert!(link.is_symlink());
    assert_eq!(fs::read(&file).unwrap(), b"next");
    assert_eq!(names_in(&dir), ["file", "link"]);
}

#[test]
fn a_secret_follows_no_link() {
    let (_folder, dir) = folder();
    symlink("elsewhere", dir.join("secret")).unwrap();
    replace_own(&dir.join("secret"), b"key").unwrap();
    assert_eq!(names_in(&dir), ["secret"]);
    assert_eq!(dir.join("secret").symlink_metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn neither_a_socket_nor_a_loop_of_links_is_replaced() {
    let (_folder, dir) = folder();
    let _listener = std::os::unix::net::UnixListener::bind(dir.join("socket")).unwrap();
    symlink("loop", dir.join("loop")).unwrap();
    for name in ["socket", "loop"] {
        assert!(replace(&dir.join(name), b"", Access::Usual).is_err(), "{name}");
        assert!(!dir.join(name).is_file());
    }
    assert_eq!(place_of(&dir.join("loop")), dir.join("loop"));
}

#[test]
fn a_folder_that_is_not_made_yet_is_kept_by_any_of_its_names() {
    let (_folder, dir) = folder();
    symlink(".", dir.join("here")).unwrap();
    symlink("here/undo", dir.join("link")).unwrap();
    let check = |name: &str| check_apart(&[Output::new(&dir.join(name))], &[dir.join("here/undo")]);
    for name in ["undo", "undo/record", "link/record", "here/here/undo/a/../record"] {
        assert!(matches!(check(name), Err(Error::WouldDestroy { .. })), "{name}");
    }
    for name in ["undo.batch", "link/../batch"] {
        check(name).unwrap();
    }
}

#[test]
fn a_batchs_file_changes_only_at_the_seal() {
    let (_folder, dir) = folder();
    let out = dir.join("batch");
    let begin = || {
        let mut transaction = Transaction::begin(Sink::File(&out), &[], Access::Usual).unwrap();
        transaction.write(b"start, ").unwrap();
        transaction
    };
    drop(begin());
    assert_eq!(names_in(&dir), [""; 0]);
    assert_eq!(begin().seal(b"end").unwrap(), b"start, end");
    assert_eq!(fs::read(&out).unwrap(), b"start, end");
    let over_an_input = Transaction::begin(Sink::File(&out), std::slice::from_ref(&out), Access::Usual);
    assert!(matches!(over_an_input, Err(Error::WouldDestroy { .. })));
}

#[test]
fn an_integer_has_one_sign_and_only_digits() {
    for text in ["255", "+255", "0255", "0xff", "0XFF", "0o377", "0b11111111"] {
        assert_eq!(integer(text), Some(255.into()), "{text}");
    }
    assert_eq!(integer("-0x5"), Some((-5).into()));
    for text in ["", "-", "0x", "-+5", "+-5", "--5", "0x+5", "0x-5", "1_0", "1,000", "1.0", "1e3", " 5", "0b2", "é5"] {
        assert_eq!(integer(text), None, "{text}");
    }
}

#[test]
fn a_value_is_read_exactly_or_refused() {
    let read = |json: &str| serde_json::from_str::<Exact>(json).map(|it| it.0).map_err(|error| error.to_string());
    let large = r#"{"a": [18446744073709551615, 18446744073709551617, -9223372036854775809, -0, 0.5, "x", null]}"#;
    let expected = json!({"a": [u64::MAX, "18446744073709551617", "-9223372036854775809", 0, 0.5, "x", null]});
    assert_eq!(read(large), Ok(expected));
    assert!(read(r#"[{"a": {"b": 1, "\u0062": 1}}]"#).unwrap_err().starts_with("the key `b` is repeated"));
    assert!(read(&("[".repeat(10_000) + &"]".repeat(10_000))).unwrap_err().contains("nest too deeply"));
}

#[test]
fn a_byte_order_mark_is_no_part_of_the_text() {
    use std::io::Read;
    let (_folder, dir) = folder();
    for file in ["\u{feff}[]".as_bytes(), b"[]", b"\xff\xfe[\0]\0", b"\xfe\xff\0[\0]"] {
        assert_eq!(text::decode(file), "[]");
        fs::write(dir.join("text"), file).unwrap();
        assert_eq!(text::read(&dir.join("text")).unwrap(), "[]");
        // The pipe gives its first byte alone.
        let piped = text::piped(file[..1].chain(&file[1..]));
        assert_eq!(std::io::read_to_string(piped).unwrap(), "[]");
    }
}

#[test]
fn a_draft_has_its_name_only_once_it_is_whole_and_replaces_one_that_a_crash_left() {
    let (_folder, dir) = folder();
    let start = || {
        let mut draft = Draft::create(&dir.join("draft")).unwrap();
        [&vec![1; 1 << 20][..], &[2]].into_iter().for_each(|part| draft.append(part).unwrap());
        draft
    };
    drop(start());
    assert!(names_in(&dir).is_empty());

    fs::write(dir.join("draft"), vec![3; 2 << 20]).unwrap();
    fs::write(dir.join("kept"), "old").unwrap();
    let draft = start();
    assert_eq!(fs::read(dir.join("kept")).unwrap(), b"old");
    draft.keep_as(&dir.join("kept")).unwrap();
    assert_eq!(names_in(&dir), ["kept"]);
    assert!(fs::read(dir.join("kept")).unwrap() == [vec![1; 1 << 20], vec![2]].concat());
}

#[test]
fn a_lock_ends_with_its_holder_though_a_copy_of_its_descriptor_is_open() {
    let (_folder, dir) = folder();
    let open = || tutti_files::Held::from(fs::File::create(dir.join("lock")).unwrap());
    let held = open();
    held.lock().unwrap();
    let _as_in_a_child = held.try_clone().unwrap();
    assert!(open().try_lock().is_err());
    drop(held);
    open().try_lock().unwrap();
}
