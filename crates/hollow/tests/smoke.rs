//! The benchmark still runs. The program bounds each of its own waits, and fails on a proof that does not verify.

use std::process::Command;

/// Six slices leave two idle, whose parts of the proof are the leader's.
#[test]
fn hollow_workers_replies_add_up_to_valid_proofs() {
    let flags = "--slices=6 --workers=3 --cores=2 --msm-ms=2 --queues=2 --trials=1 --threads=1 --patience=300";
    let more = ["--small-queues=1", "--idle-queues=1", "--read-status"];
    let output = Command::new(env!("CARGO_BIN_EXE_tutti-hollow")).args(flags.split(' ')).args(more).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("All 6 proofs verify."), "{output:?}");
}
