//! The example on a cluster of real processes.

use std::path::Path;
use std::process::Command;

#[test]
fn its_batches_are_proven_on_both_curves() {
    for curve in ["bn254", "bls12-381"] {
        // `bench` verifies every proof, and fails if one is wrong.
        let flags = "bench --slices 4 --rows-log2 10 --workers 3 --threads 1 --batches 2 --curve".split(' ');
        assert!(Command::new(env!("CARGO_BIN_EXE_overdraft")).args(flags).arg(curve).status().unwrap().success());
    }
}

#[test]
fn a_batch_is_proven_at_the_smallest_size_that_holds_it() {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("overdraft-sizes");
    let _ = std::fs::remove_dir_all(&dir);
    std::fs::create_dir_all(&dir).unwrap();
    let run = |args: &str| {
        let mut command = Command::new("timeout");
        command.args(["600", env!("CARGO_BIN_EXE_overdraft")]).args(args.split(' ')).env("TUTTI_ALLOW_SWAP", "true");
        assert!(command.current_dir(&dir).status().unwrap().success(), "{args}");
    };
    run("setup --curve bn254 --slices 8 --rows-log2 9 --sizes 3");
    for entries in [2, 3, 9] {
        run(&format!("generate --seed 1 --fill {entries} --out batch-{entries}"));
    }
    run("bench --dir . --workers 2 --threads 1 --warmups 0 --out out --files batch-2 batch-3 batch-9");
    let keys = std::fs::read_to_string(dir.join("keys/verifying-keys.txt")).unwrap();
    assert_eq!(keys.lines().count(), 3);
    for (id, key) in (1..).zip(keys.lines()) {
        std::fs::write(dir.join("key"), key).unwrap();
        run(&format!("verify --key key out/receipts/{id}.json"));
    }
}
