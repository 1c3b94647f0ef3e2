//! Files that are damaged, cannot be looked at, are held by another command, or are from the first release.

use std::fs;
use std::os::unix::fs::symlink;

use super::*;
use crate::fails_saying;

/// Block 1 is closed, with the sign-ups and a payment, and block 2 is open, with another.
fn with_two_payments() -> Sandbox {
    let sandbox = Sandbox::new(100, 2);
    for (nonce, amount) in [(0, 1000), (1, 2000)] {
        assert_eq!(sandbox.serve("").api.takes(&payment(1, 2, amount, nonce)), u64::from(nonce) + 1);
    }
    sandbox
}

fn has_both_payments(api: &Api) {
    assert_eq!([1, 2].map(|account| api.balance(account)), [BALANCE - 3200, BALANCE + 3000]);
    assert_eq!(api.get("status")["settled_block"], 0);
}

fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn change(path: &Path, from: &str, to: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(from), "{text}");
    fs::write(path, text.replacen(from, to, 1)).unwrap();
}

/// It tries the first digit of a few numbers in each file, and that file's last bytes.
pub fn a_flipped_bit_anywhere_stops_it_or_loses_nothing() {
    let sandbox = with_two_payments();
    let (folder, sound) = (sandbox.path(""), sandbox.dir.path().join("sound"));
    for names in [&["blocks/1.json", "blocks/2.open", "progress.json", "chain.json"][..], &["returned.json"]] {
        copy(&folder, &sound);
        for name in names {
            let bytes = fs::read(sandbox.path(name)).unwrap();
            let numbers = (1..bytes.len()).filter(|&at| bytes[at].is_ascii_digit() && b":\"".contains(&bytes[at - 1]));
            for at in numbers.take(4).chain([1, 3, 5, 17].map(|back| bytes.len() - back)) {
                let mut damaged = bytes.clone();
                damaged[at] ^= 1;
                fs::write(sandbox.path(name), damaged).unwrap();
                let mut process =
                    Running(sandbox.run("").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
                match BufReader::new(process.0.stdout.take().unwrap()).lines().next() {
                    Some(line) => {
                        let url = line.unwrap().replace("Listening on ", "");
                        has_both_payments(&Api { url, http: stand_ins::http() });
                    }
                    None => assert_eq!(process.0.wait().unwrap().code(), Some(1), "{name} at {at}"),
                }
                drop(process);
                copy(&sound, &folder);
            }
        }
        rewind(&sandbox, 0);
    }
    has_both_payments(&sandbox.serve("").api);
}

pub fn a_folder_with_no_checksums_opens_whole_and_is_checked_by_other_means() {
    let sandbox = with_two_payments();
    fs::remove_file(sandbox.path("chain.json")).unwrap();
    for path in ["blocks/1.json", "blocks/2.open", "progress.json", "sealed.json"].map(|name| sandbox.path(name)) {
        if path.try_exists().unwrap() {
            fs::write(&path, as_of_old(&path)).unwrap();
        }
    }
    let (block, returned) = (sandbox.path("blocks/1.json"), sandbox.path("returned.json"));
    change(&block, r#""1000""#, r#""5000""#);
    fails_saying(sandbox.run(""), "1.json is invalid");
    change(&block, r#""5000""#, r#""1000""#);
    change(&sandbox.path("progress.json"), r#""proven":0"#, r#""proven":2"#);
    fails_saying(sandbox.run(""), "progress.json does not fit");
    change(&sandbox.path("progress.json"), r#""proven":2"#, r#""proven":0"#);
    has_both_payments(&sandbox.serve("").api);

    rewind(&sandbox, 1);
    fs::write(&returned, text(&Operation { amount: 6000, ..payment(1, 2, 2000, 1) })).unwrap();
    fails_saying(sandbox.run(""), "returned.json is damaged");
    change(&returned, r#""6000""#, r#""2000""#);
    has_both_payments(&sandbox.serve("").api);
}

/// A link to itself stands in for a failing disk: each look at it gives an error, which is not "not found".
pub fn a_file_that_cannot_be_looked_at_is_not_absent() {
    let sandbox = with_two_payments();
    for name in ["blocks/2.json", "returned.json", "barred.json", "receipts/1.json"] {
        symlink(sandbox.path(name), sandbox.path(name)).unwrap();
        fails_saying(sandbox.run(""), "levels of symbolic links");
        if name != "barred.json" {
            fails_saying(rewinding(&sandbox, 0), "levels of symbolic links");
        }
        fs::remove_file(sandbox.path(name)).unwrap();
    }
    has_both_payments(&sandbox.serve("").api);
}

pub fn it_waits_for_whoever_holds_the_state() {
    let sandbox = Sandbox::new(2, 1);
    let (_process, says) = sandbox.start_logged("");
    let api = Api { url: says("Listening on "), http: stand_ins::http() };
    let (held, before) =
        (fs::File::open(sandbox.path("state.lock")).unwrap(), fs::read(sandbox.path("state")).unwrap());
    held.lock_shared().unwrap();
    assert_eq!([0, 1].map(|nonce| api.takes(&payment(1, 0, 1, nonce))), [1, 2]);
    sandbox.wait_for_a_look();
    assert!(fs::read(sandbox.path("state")).unwrap() == before);
    held.unlock().unwrap();
    says("saved block=1");
}

pub fn a_smaller_capacity_limits_only_new_blocks() {
    let sandbox = with_two_payments();
    let (_process, says) = sandbox.start_logged("--capacity 1");
    says("saved block=2");
}

/// Zeros overwrite the line's end, or the file is cut in that line or before it.
pub fn the_loss_of_the_last_acknowledged_line_stops_it() {
    let sandbox = Sandbox::new(100, 1);
    let Serving { process, api } = sandbox.serve("");
    [0, 1].into_iter().for_each(|nonce| _ = api.takes(&payment(1, 0, 1, nonce)));
    drop(process);
    let (path, whole) = (sandbox.path("blocks/1.open"), fs::read(sandbox.path("blocks/1.open")).unwrap());
    let (cut, start) = (&whole[..whole.len() - 9], whole.trim_ascii_end().iter().rposition(|&it| it == b'\n').unwrap());
    for damaged in [&[cut, &[0; 9]].concat(), cut, &whole[..=start]] {
        fs::write(&path, damaged).unwrap();
        fails_saying(sandbox.run(""), "lacks operations that were acknowledged");
    }
    // A tear after those lines is only a tear.
    fs::write(&path, [&whole, &whole[..9], &[0; 9]].concat()).unwrap();
    assert_eq!(sandbox.serve("").api.takes(&payment(1, 0, 1, 1)), 1);
}
