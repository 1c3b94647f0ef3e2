//! Commands never destroy a file that cannot be made again, whatever their arguments and whatever else runs.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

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
