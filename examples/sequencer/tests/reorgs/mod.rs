//! A settler takes the queue's last proof for the rollup's word. So the blocks that a reorg has replaced must get none.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{KEY, PATIENCE, Rollup, Running, eventually, fails_saying, succeeds, tutti};

/// Block 2 is empty, so block 3 could be proven without it.
pub fn a_rewind_cancels_the_blocks_in_flight() {
    let rollup = with_two_blocks_in_flight();
    succeeds(rollup.sequencer("rewind 1"));
    rollup.signal_workers(Signal::CONT);
    eventually("the old blocks have outcomes", || rollup.status()["last_published"] == 3);
    replace_blocks(&rollup);
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(published_ids(&rollup), [1, 4]);
}

pub fn the_next_run_cancels_what_a_rewind_could_not() {
    let rollup = with_two_blocks_in_flight();
    let [token, away] = ["token", "token-away"].map(|name| rollup.dir.path().join(name));
    fs::rename(&token, &away).unwrap();
    let rewound = rollup.sequencer("rewind 1").output().unwrap();
    assert!(rewound.status.success());
    fs::rename(away, token).unwrap();
    replace_blocks(&rollup);

    // Another rollup has a batch in flight under the same id.
    let tutti = |args: &str| succeeds(tutti(rollup.dir.path(), &format!("{args} --timeout {}", PATIENCE.as_secs())));
    for seed in [1, 2] {
        succeeds(crate::tutti(rollup.dir.path(), &format!("generate --dir . --seed {seed} --out stray")));
        tutti("submit stray --queue theirs");
    }
    succeeds(rollup.run_until(1, &format!("{KEY} --queue theirs")));
    succeeds(rollup.run_until(1, KEY));
    rollup.signal_workers(Signal::CONT);
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(published_ids(&rollup), [1, 4]);
    tutti("receipt 2 --queue theirs");
    assert!(String::from_utf8_lossy(&rewound.stderr).contains("may still be proven"));
}

pub fn a_run_against_another_cluster_cancels_none_of_its_batches() {
    let [ours, theirs] = [(); 2].map(|()| with_two_blocks_in_flight());
    let [token, away] = ["token", "token-away"].map(|name| ours.dir.path().join(name));
    fs::rename(&token, &away).unwrap();
    succeeds(ours.sequencer("rewind 1"));
    fs::rename(away, token).unwrap();

    let (url, token) = (theirs.description["urls"][0].as_str().unwrap(), theirs.dir.path().join("token"));
    succeeds(ours.sequencer(&format!("run --url {url} --token-file {} --key {KEY} --until 1", token.display())));
    succeeds(ours.run_until(1, KEY));
    for (rollup, proven) in [(theirs, &[1, 2, 3][..]), (ours, &[1])] {
        rollup.signal_workers(Signal::CONT);
        eventually("the blocks have outcomes", || rollup.status()["last_published"] == 3);
        assert_eq!(published_ids(&rollup), proven);
    }
}

/// The sealed batch is played by one that this test submits late, to an idle queue.
pub fn a_rewind_stops_a_batch_however_late_it_comes() {
    let rollup = with_two_blocks_in_flight();
    let (dir, path) = (rollup.dir.path(), rollup.dir.path().join("rollup/sealed.json"));
    let mut sealed = crate::read_json(&path)[0].take();
    (sealed["batch_id"], sealed["cluster"]["queue"]) = (json!(1), json!("theirs"));
    fs::write(path, json!([sealed]).to_string()).unwrap();
    succeeds(tutti(dir, "generate --dir . --seed 1 --out late"));
    succeeds(rollup.sequencer("rewind 1"));
    let flags = format!("--queue theirs --timeout {}", PATIENCE.as_secs());
    assert!(!tutti(dir, &format!("submit late --id 1 {flags}")).output().unwrap().status.success());
    rollup.signal_workers(Signal::CONT);
    fails_saying(tutti(dir, &format!("receipt 1 {flags}")), "failed");
}

pub fn a_rewind_warns_of_a_proof_whose_receipt_was_not_kept() {
    let rollup = Rollup::start("");
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 2"));
    let setup = "setup --keys other --insecure-test-keys --curve bn254 --circuit random-plain --slices 2 --rows-log2 6";
    succeeds(tutti(rollup.dir.path(), setup));
    fails_saying(rollup.run_until(1, "other/verifying-key.hex"), "no trusted key");
    let rewound = rollup.sequencer("rewind 0").output().unwrap();
    assert!(String::from_utf8_lossy(&rewound.stderr).contains("too late to cancel"));
}

/// The folder goes back to before block 2, whose proof may be settled.
pub fn an_old_folder_undoes_only_a_proof_that_it_has_sealed() {
    let rollup = Rollup::start("");
    let shell = |line: &str| {
        assert!(Command::new("sh").args(["-c", line]).current_dir(&rollup.dir).status().unwrap().success());
    };
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(1, KEY));
    shell("cp -R rollup old");
    succeeds(rollup.run_until(2, KEY));
    shell("rm -r rollup && cp -R old rollup");
    let replace_block = || {
        shell("rm rollup/blocks/2.json");
        succeeds(rollup.sequencer("make-up --blocks 1 --payments 1 --seed 7"));
    };
    replace_block();
    fails_saying(rollup.run_until(2, KEY), "is not this rollup's");
    shell("cp old/blocks/2.json rollup/blocks");
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(published_ids(&rollup), [1, 2]);

    // Now the old folder seals block 2, and never hears that it is saved. A reorg may then replace it.
    shell("rm -r rollup && cp -R old rollup");
    let refusal = json!({ "source": "tutti", "title": "", "status": 400, "detail": "no answer" }).to_string();
    let routes =
        axum::Router::new().fallback(async move |_: axum::body::Bytes| (axum::http::StatusCode::BAD_REQUEST, refusal));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let run = format!("run --url http://{} --token-file token --key {KEY}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, routes).into_future());
    fails_saying(rollup.sequencer(&run), "no answer");
    succeeds(rollup.sequencer("rewind 1"));
    replace_block();
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(rollup.proven_ids(), [1, 3]);
}

/// The workers are left paused.
fn with_two_blocks_in_flight() -> Rollup {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    let add = format!("queue add theirs --keys-folder first --background --force --timeout {}", PATIENCE.as_secs());
    succeeds(tutti(rollup.dir.path(), &add));
    for payments in [2, 0, 2] {
        succeeds(rollup.sequencer(&format!("make-up --blocks 1 --payments {payments}")));
    }
    succeeds(rollup.run_until(1, KEY));
    rollup.signal_workers(Signal::STOP);
    let _killed = Running(rollup.run_until(3, KEY).spawn().unwrap());
    eventually("every block is saved", || rollup.status()["last_accepted"] == 3);
    rollup
}

fn replace_blocks(rollup: &Rollup) {
    for block in [2, 3] {
        fs::remove_file(rollup.dir.path().join(format!("rollup/blocks/{block}.json"))).unwrap();
    }
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 1 --seed 7"));
}

fn published_ids(rollup: &Rollup) -> Vec<u64> {
    let outcomes = succeeds(tutti(rollup.dir.path(), "outcomes"));
    let outcomes = outcomes.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    outcomes.filter(|outcome| outcome["state"] == "published").map(|it| it["batch_id"].as_u64().unwrap()).collect()
}
