//! A result replaces only an earlier result of its own kind.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use crate::files::{contents, folder_with_a_state};
use crate::support::*;

const PACK: &str = "payments pack --state state p1 --unchecked --out";

#[track_caller]
fn spares_all_in(dir: &Path, commands: &[&str], is_spared: impl Fn(&Path, &[u8]) -> bool) {
    let before = contents(dir);
    let spared = Vec::from_iter(before.iter().filter(|(path, bytes)| !bytes.is_empty() && is_spared(path, bytes)));
    assert!(!spared.is_empty());
    for (path, _) in spared {
        commands.iter().for_each(|command| fails_saying(tutti(dir, command).arg(path), "would destroy"));
    }
    assert!(contents(dir) == before);
}

#[test]
fn no_command_replaces_a_file_of_a_setup_a_ceremony_or_the_user() {
    let dir = folder_with_a_state();
    let run = |args: &str| succeeds(&mut tutti(dir.path(), args));
    let write = |name: &str, text: String| fs::write(dir.path().join(name), text).unwrap();
    run("setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys");
    run(&format!("setup --dir random {TINY} --insecure-test-keys"));
    run("ceremony new ceremony --curve bn254 --slices 2 --rows-log2 4");
    run("ceremony contribute ceremony --name Ada");
    run("payments pack --state other --genesis accounts p0 --keys keys --out batch");
    write("join.token", run("credentials add-join-token"));
    write("sequencer", run("credentials add-token --role submit sequencer"));
    write("tutti.toml", "log-level = 'info'".into());
    let export = "export-verifier --force --keys keys --out Verifier.sol --settlement Settlement.sol";
    (0..2).for_each(|_| drop(run(export)));
    for name in ["Verifier.sol", "Settlement.sol"] {
        write(name, fs::read_to_string(dir.path().join(name)).unwrap() + "contract Mine {}");
    }
    let commands = [
        PACK,
        "generate --dir random --seed 1 --out",
        "circom pack p2 --out",
        "prove p0 p2 --out",
        "export-verifier --force --keys keys --out",
        "export-verifier --force --keys keys --settlement",
    ];
    spares_all_in(dir.path(), &commands, |path, _| !path.ends_with("batch"));
    spares_all_in(dir.path(), &commands[3..], |path, _| path.ends_with("batch"));
}

#[tokio::test]
async fn no_batch_replaces_a_file_of_a_ledger_or_its_archive() {
    let cluster = Cluster::start_in(folder_with_a_state(), &format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    cluster.prove(1).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.submit(2).await;
    let dir = cluster.stop(Signal::TERM).await;
    // The archive has the body of the batch that waits.
    spares_all_in(dir.path(), &[PACK], |path, bytes| !path.ends_with("batch") && bytes.starts_with(b"tutti/b2"));
    spares_all_in(dir.path(), &[PACK], |path, _| !path.ends_with("batch"));
}

#[test]
fn no_blobs_replace_those_that_another_state_keeps() {
    let (dir, fixtures) = (Folder::new(), repository().join("crates/payments/tests/fixtures/bls12-381"));
    let pack = |state: &str, out: &Path| {
        let mut pack = tutti(dir.path(), &format!("payments pack --blobs --state {state} --genesis"));
        pack.args([fixtures.join("accounts.json"), fixtures.join("payments.json")]).arg("--out").arg(out);
        pack
    };
    succeeds(&mut pack("one", "batch".as_ref()));
    let (kept, _) = contents(&dir.path().join("one.blobs")).pop_first().unwrap();
    fails_saying(&mut pack("two", &kept.with_extension("")), "would destroy");
    succeeds(&mut pack("two", "batch".as_ref()));
}
