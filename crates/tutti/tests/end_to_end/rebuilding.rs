//! The files that a packer leaves lead only to states that its batches reached, and none of them is passed over.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::files::{contents, folder_with_a_state, folder_with_payments};
use crate::support::*;

#[test]
fn a_rebuild_refuses_blobs_that_are_repeated_skipped_or_cut_short() {
    let dir = folder_with_payments("bls12-381");
    let run = |args: &str| tutti(dir.path(), &format!("payments {args}"));
    // With these balances, the funds allow the payments `p0` and `p2` in any order, and more than once.
    let mut genesis: Value = serde_json::from_slice(&fs::read(dir.path().join("accounts")).unwrap()).unwrap();
    genesis["accounts"].as_array_mut().unwrap().iter_mut().for_each(|account| account["balance"] = 1000.into());
    fs::write(dir.path().join("accounts"), genesis.to_string()).unwrap();
    ["state", "rebuilt"]
        .iter()
        .for_each(|it| drop(succeeds(&mut run(&format!("rebuild --state {it} --genesis accounts")))));
    let inputs = [0, 1].map(|index| {
        let packed = succeeds(&mut run(&format!("pack --blobs --state state p{} --out {index}", 2 * index)));
        fs::copy(dir.path().join(format!("{index}.blobs")), dir.path().join(format!("bare-{index}"))).unwrap();
        serde_json::from_value::<Vec<String>>(serde_json::from_str::<Value>(&packed).unwrap()["public_inputs"].take())
            .unwrap()
    });
    let (kept, end) =
        (format!("state.blobs/{}.blobs", inputs[0][4]), format!("--ends-at {}", inputs[1][2..4].join(",")));
    fs::write(dir.path().join("short.blobs"), "").unwrap();
    fs::copy(dir.path().join("0.blobs.json"), dir.path().join("short.blobs.json")).unwrap();

    let rebuild = |args: &str| run(&format!("rebuild --state rebuilt {args}"));
    let before = contents(dir.path());
    for (args, words) in [
        ("0.blobs 0.blobs", "by the point in 0.blobs.json"),
        (&format!("{kept} {kept}"), "by the point in its name"),
        ("short.blobs", "is not the whole batch"),
        ("1.blobs 0.blobs", "by the point in 1.blobs.json"),
        ("bare-0 bare-1", "give --ends-at"),
        (&format!("{end} bare-0"), "not at --ends-at"),
        (&format!("{end} bare-0 bare-0 bare-1"), "not at --ends-at"),
        ("--ends-at 0x12 bare-0", "a comma"),
    ] {
        fails_saying(&mut rebuild(args), words);
        assert!(contents(dir.path()) == before, "`{args}` has changed a file");
    }
    let by_hash = format!("0x{}.blobs", "01".repeat(32));
    fs::rename(dir.path().join("bare-1"), dir.path().join(&by_hash)).unwrap();
    fails_saying(&mut rebuild(&format!("bare-0 {by_hash}")), "give --ends-at");
    assert!(succeeds(&mut rebuild(&format!("{end} bare-0 {by_hash}"))).contains(&inputs[1][2]));
    assert!(succeeds(&mut run("rewind --state rebuilt --back 1")).contains(&inputs[0][2]));
}

#[test]
fn a_pack_that_fails_leaves_no_openings_beside_another_batchs_blobs() {
    let dir = folder_with_payments("bls12-381");
    let run = |args: &str| tutti(dir.path(), &format!("payments pack --blobs --state state --out batch {args}"));
    succeeds(&mut run("--genesis accounts p0"));
    let old_blobs = fs::read(dir.path().join("batch.blobs")).unwrap();
    fs::remove_file(dir.path().join("batch")).unwrap();
    std::os::unix::fs::symlink("unmounted/batch", dir.path().join("batch")).unwrap();
    fails_saying(&mut run("p1"), "cannot write batch");
    assert!(fs::read(dir.path().join("batch.blobs")).unwrap() != old_blobs);
    assert!(!dir.path().join("batch.blobs.json").exists());
}

#[test]
fn a_rewind_that_is_run_again_lists_the_same_files_in_the_same_order() {
    rewind_twice(&[], &["p1", "p2"]);
}

#[test]
fn a_rewind_that_is_run_again_looks_past_a_batch_from_a_file() {
    rewind_twice(&["p1"], &["p2"]);
}

fn rewind_twice(from_files: &[&str], piped: &[&str]) {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), &format!("payments {args} --state state"));
    fs::write(dir.path().join("none"), "[]").unwrap();
    let mut receipt: Value = serde_json::from_str(&succeeds(&mut run("pack none --out batch"))).unwrap();
    (receipt["batch_id"], receipt["proof"]) = (1.into(), "0x".into());
    fs::write(dir.path().join("receipt"), receipt.to_string()).unwrap();
    for name in from_files {
        succeeds(&mut run(&format!("pack {name} --out batch")));
    }
    let kept = Vec::from_iter(piped.iter().map(|name| {
        let packed = succeeds(run("pack - --out batch").stdin(File::open(dir.path().join(name)).unwrap()));
        serde_json::from_str::<Value>(&packed).unwrap()["kept"].as_str().unwrap().to_owned()
    }));
    for _ in 0..2 {
        let said = String::from_utf8(run("rewind --receipt receipt").output().unwrap().stderr).unwrap();
        assert_eq!(Vec::from_iter(said.lines().filter_map(|line| line.strip_prefix("  "))), kept, "{said}");
    }
}

#[test]
fn openings_keep_the_mode_of_those_that_they_replace() {
    let dir = folder_with_payments("bls12-381");
    let run = |args: &str| tutti(dir.path(), &format!("payments pack --blobs --state state --out batch {args}"));
    let openings = dir.path().join("batch.blobs.json");
    succeeds(&mut run("--genesis accounts p0"));
    fs::set_permissions(&openings, Permissions::from_mode(0o604)).unwrap();
    succeeds(&mut run("p1"));
    assert_eq!(openings.metadata().unwrap().permissions().mode() & 0o777, 0o604);
}
