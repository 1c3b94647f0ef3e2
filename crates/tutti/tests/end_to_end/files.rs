//! Commands never destroy a file that cannot be made again, whatever their arguments and whatever else runs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::support::*;

/// Every file under `dir`.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut files, mut folders) = (BTreeMap::new(), vec![dir.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else {
                files.insert(path.clone(), fs::read(path).unwrap());
            }
        }
    }
    files
}

/// Starts a command, and returns once it waits for a lock.
async fn start_and_see_it_wait(command: &mut Command) -> Running {
    let mut running = Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let pid = running.0.id().to_string();
    eventually("the command waits for a lock", async || {
        assert!(running.0.try_wait().unwrap().is_none(), "{command:?} did not wait for its turn");
        let is_waiter = |line: &str| line.contains("->") && line.split_whitespace().any(|word| word == pid);
        fs::read_to_string("/proc/locks").unwrap().lines().any(is_waiter)
    })
    .await;
    running
}

#[test]
fn setup_keeps_the_credentials_after_their_first_token_is_retired() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    let setup = format!("setup {TINY} --curve bn254 --insecure-test-keys");
    succeeds(&mut run(&setup));
    succeeds(&mut run("credentials add-token alice --role admin"));
    succeeds(&mut run("credentials remove-token admin"));
    let credentials = dir.path().join("credentials");
    fs::remove_file(credentials.join("token")).unwrap();

    let before = contents(&credentials);
    succeeds(&mut run(&format!("{setup} --keys keys/v2")));
    assert!(contents(&credentials) == before, "the setup of new keys has changed the credentials");
    fails_saying(&mut run(&setup), "keys");
    fails_saying(&mut run("up --dir ."), "credentials/token");
    assert!(contents(&credentials) == before, "a command that failed has changed the credentials");
}

#[tokio::test]
async fn changes_to_the_credentials_take_turns_and_none_undoes_another() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), &format!("credentials {args}"));
    succeeds(&mut tutti(dir.path(), &format!("setup {TINY} --curve bn254 --insecure-test-keys")));
    succeeds(&mut run("add-token leaked --role admin"));

    let other_command = File::open(dir.path().join("credentials")).unwrap();
    other_command.lock().unwrap();
    let mut changes = Vec::new();
    for args in ["remove-token leaked", "add-token fresh --role read", "add-worker one", "rotate begin"] {
        changes.push(start_and_see_it_wait(&mut run(args)).await);
    }
    other_command.unlock().unwrap();
    changes.iter_mut().for_each(|change| assert!(change.0.wait().unwrap().success()));
    let shown = succeeds(&mut run("show"));
    assert!(shown.contains("fresh") && !shown.contains("leaked"), "{shown}");
}
