//! What only a folder can get wrong.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tutti_store::{Fault, Folder, Store, envelope};

fn folder() -> (tempfile::TempDir, Folder) {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path());
    (dir, folder)
}

#[tokio::test]
async fn a_folder_passes_the_suite_and_is_left_with_no_subfolder() {
    let (dir, folder) = folder();
    tutti_testing::store::check(&folder).await;
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_missing_root_is_down_and_no_write_makes_it() {
    let (dir, _) = folder();
    let (root, name) = (dir.path().join("not/mounted"), "chain/bodies/1-1/secret");
    let folder = Folder::new(&root);
    for fault in [
        folder.get(name).await.unwrap_err(),
        folder.list("chain/").await.unwrap_err(),
        folder.create(name, Bytes::new()).await.unwrap_err(),
        folder.put(name, Bytes::new()).await.unwrap_err(),
        folder.delete(name).await.unwrap_err(),
    ] {
        assert!(matches!(&fault, Fault::Down(text) if text.contains("not/mounted") && !text.contains("secret")));
    }
    assert!(!dir.path().join("not").exists());

    Folder::make(&root).unwrap();
    folder.put(name, Bytes::new()).await.unwrap();
    for (depth, path) in root.join(name).ancestors().take(6).enumerate() {
        let mode = path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!(mode, if depth == 0 { 0o600 } else { 0o700 }, "{path:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_never_looks_absent_while_its_root_comes_and_goes() {
    let (dir, _) = folder();
    let (root, away) = (dir.path().join("root"), dir.path().join("away"));
    let folder = Folder::make(&root).unwrap();
    folder.put("chain/log/0/0", Bytes::new()).await.unwrap();
    let mover = std::thread::spawn(move || {
        (0..5000).try_for_each(|_| fs::rename(&root, &away).and_then(|()| fs::rename(&away, &root)))
    });
    while !mover.is_finished() {
        assert_ne!(folder.get("chain/log/0/0").await, Ok(None));
        assert_ne!(folder.list("chain/").await, Ok(Vec::new()));
    }
    mover.join().unwrap().unwrap();
}

#[tokio::test]
async fn damage_never_reads_as_absence() {
    let (dir, folder) = folder();
    fs::create_dir(dir.path().join("a-folder")).unwrap();
    symlink("nowhere", dir.path().join("a-broken-link")).unwrap();
    symlink("/proc/self/mem", dir.path().join("an-io-error")).unwrap();
    for name in ["a-folder", "a-broken-link", "an-io-error"] {
        assert_eq!(folder.get(name).await, Err(Fault::Damaged), "{name}");
        assert_eq!(folder.create(name, Bytes::new()).await, Ok(false), "{name}");
    }
    fs::write(dir.path().join("log"), "").unwrap();
    assert!(folder.get("log/0").await.is_err() && folder.list("log/").await.is_err());
}

#[tokio::test]
async fn a_partial_file_is_never_listed_and_goes_once_it_is_stale() {
    let (dir, folder) = folder();
    for (path, fresh, stale) in [("chain/log/1", 11, 301), ("chain/bodies/1-1", 0, 11)] {
        let inside = dir.path().join(path);
        fs::create_dir_all(&inside).unwrap();
        let partial = File::create(inside.join(".tutti-partial-0")).unwrap();
        for (seconds, stays) in [(fresh, true), (stale, false)] {
            partial.set_modified(SystemTime::now() - Duration::from_secs(seconds)).unwrap();
            assert!(folder.list("").await.unwrap().is_empty() && inside.exists() == stays);
        }
    }
}

#[tokio::test]
async fn no_name_leads_out_of_the_folder() {
    let (dir, _) = folder();
    let folder = Folder::make(dir.path().join("root")).unwrap();
    for name in ["../outside", "chain/../../outside", dir.path().join("outside").to_str().unwrap()] {
        assert!(folder.put(name, Bytes::new()).await.is_err() && !dir.path().join("outside").exists());
    }
}

/// It runs itself again, in a namespace that has a small disk.
#[tokio::test]
async fn a_disk_keeps_its_reserve_from_bodies_and_then_says_that_it_is_full() {
    let Some(disk) = std::env::var_os("SMALL_DISK") else {
        let ((dir, _), namespace) = (folder(), ["--map-root-user", "--mount"]);
        if !Command::new("unshare").args(namespace).arg("true").status().is_ok_and(|status| status.success()) {
            return eprintln!("SKIPPED: this test needs a kernel that lets users make namespaces");
        }
        let mut again = Command::new("unshare");
        let script = r#"mount -t tmpfs -o size=196m tmpfs "$SMALL_DISK" && exec "$0" a_disk_keeps_its_reserve"#;
        again.args(namespace).args(["sh", "-c", script]).arg(std::env::current_exe().unwrap());
        let output = again.env("SMALL_DISK", dir.path()).output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    };
    let (folder, mib) = (Folder::new(disk), |count: usize| Bytes::from(vec![1; count << 20]));
    assert_eq!(folder.create("chain/bodies/1-1/0", mib(3)).await, Ok(true));
    assert_eq!(folder.create("chain/bodies/1-1/1", mib(3)).await, Err(Fault::Full));
    assert_eq!(folder.create("chain/log/0/0", mib(3)).await, Ok(true));
    let free_bytes = folder.free_bytes().await.unwrap();
    assert_eq!(folder.put("chain/log/0/0", mib(191)).await, Err(Fault::Full));
    assert_eq!(folder.free_bytes().await, Ok(free_bytes));
    assert!(folder.get("chain/log/0/0").await == Ok(Some(mib(3))));
}

/// A mirror with a body of three parts in a bundle, and the names of those.
async fn mirror_with_a_bundle() -> (tempfile::TempDir, Folder, [String; 3]) {
    let (dir, names) =
        (tempfile::tempdir().unwrap(), ["0", "1", "seal"].map(|part| format!("chain/bodies/1-1/{part}")));
    let mirror = Folder::of_mirror(dir.path());
    mirror.put("chain/label", envelope::wrap(b"label")).await.unwrap();
    mirror.stage(&names[0], envelope::wrap(names[0].as_bytes())).await.unwrap();
    let last = names[1..].iter().map(|name| (name.clone(), envelope::wrap(name.as_bytes()))).collect();
    mirror.commit("chain/bodies/1-1/", names[..1].into(), last).await.unwrap();
    (dir, mirror, names)
}

#[tokio::test]
async fn a_mirror_passes_the_suite() {
    let (dir, mirror, names) = mirror_with_a_bundle().await;
    mirror.delete_all(names.into()).await.unwrap();
    assert!(!dir.path().join("chain/bodies").exists());
    assert_eq!(mirror.get("chain/label").await, Ok(Some(envelope::wrap(b"label"))));
    mirror.delete("chain/label").await.unwrap();
    tutti_testing::store::check(&mirror).await;
}

#[tokio::test]
async fn one_bad_bit_in_a_bundle_loses_no_part_and_more_damage_never_reads_as_absence() {
    let (dir, mirror, names) = mirror_with_a_bundle().await;
    let path = dir.path().join("chain/bodies/1-1/000000000000-bundle");
    let sound = fs::read(&path).unwrap();
    for at in 0..sound.len() {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(&path, bytes).unwrap();
        for name in &names {
            let object = mirror.get(name).await.unwrap().unwrap();
            assert_eq!(envelope::open(object).unwrap().payload, name, "{at}");
        }
    }
    fs::write(&path, &sound[..sound.len() - 9]).unwrap();
    assert_eq!(mirror.get(&names[0]).await, Err(Fault::Damaged));
    mirror.put(&names[0], "mended".into()).await.unwrap();
    assert_eq!(mirror.get(&names[0]).await, Ok(Some("mended".into())));
    mirror.delete_all(mirror.list("chain/bodies/").await.unwrap()).await.unwrap();
    assert!(!dir.path().join("chain/bodies").exists());
}

#[tokio::test]
async fn a_sweep_finds_a_body_that_was_never_committed_even_after_a_restart() {
    for is_restarted in [false, true] {
        let (dir, mirror, _) = mirror_with_a_bundle().await;
        mirror.stage("chain/bodies/1-2/0", envelope::wrap(b"secret")).await.unwrap();
        let mirror = if is_restarted { Folder::of_mirror(dir.path()) } else { mirror };
        mirror.delete_all(mirror.list("chain/bodies/").await.unwrap()).await.unwrap();
        assert!(!dir.path().join("chain/bodies").exists());
    }
}
