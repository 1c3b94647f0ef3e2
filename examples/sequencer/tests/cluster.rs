//! The sequencer against a cluster of real processes, with three coordinators.
//!
//! Cargo gives a test only its own package's programs. So this one is `tutti` as well, when [`AS_TUTTI`] is set.

mod reorgs;
mod rollup;

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use libtest_mimic::{Arguments, Trial};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

const AS_TUTTI: &str = "SEQUENCER_TEST_AS_TUTTI";
/// Long enough for a loaded machine.
const PATIENCE: Duration = Duration::from_secs(240);
const KEY: &str = "keys/verifying-key.hex";

fn main() -> ExitCode {
    if std::env::var_os(AS_TUTTI).is_some() {
        return tutti::main(tutti::Builtin);
    }
    let test = Trial::test("every_block_is_proven_whatever_fails", || {
        let rollup = Rollup::start("--coordinators 3");
        crashes_prove_nothing_twice(&rollup);
        the_leader_is_lost(&rollup);
        another_client_moves_the_chain(&rollup);
        blocks_are_replaced(&rollup);
        the_keys_change(&rollup);
        open_blocks_survive_a_crash(&rollup);
        a_cluster_that_has_lost_its_ledger_stops_it(&rollup);
        receipts_outlive_the_progress(&rollup);
        Ok(())
    });
    let whole_loop = Trial::test("a_stranger_rebuilds_the_settled_root", || {
        a_stranger_rebuilds_the_settled_root();
        Ok(())
    });
    let stale_block = Trial::test("a_closed_block_counts_whatever_was_in_the_open_one", || {
        a_closed_block_counts_whatever_was_in_the_open_one();
        Ok(())
    });
    let cancelled = Trial::test("a_cancelled_block_is_sent_again", || {
        a_cancelled_block_is_sent_again();
        Ok(())
    });
    let in_step = Trial::test("another_rollup_with_the_same_last_id_keeps_its_chain", || {
        another_rollup_with_the_same_last_id_keeps_its_chain();
        Ok(())
    });
    let pruned = Trial::test("a_cancelled_block_is_sent_again_though_the_last_receipts_id_is_lost", || {
        a_cancelled_block_is_sent_again_though_the_last_receipts_id_is_lost();
        Ok(())
    });
    let pending = Trial::test("a_pending_rewind_leaves_another_rollups_chain_alone", || {
        a_pending_rewind_leaves_another_rollups_chain_alone();
        Ok(())
    });
    let restored = Trial::test("a_block_that_was_sent_after_a_lost_one_is_sent_again", || {
        a_block_that_was_sent_after_a_lost_one_is_sent_again();
        Ok(())
    });
    let behind = Trial::test("a_pending_rewind_waits_for_a_restored_cluster_to_catch_up", || {
        a_pending_rewind_waits_for_a_restored_cluster_to_catch_up();
        Ok(())
    });
    let repeated = Trial::test("a_repeated_rewind_takes_a_queue_over_only_after_a_refusal", || {
        a_repeated_rewind_takes_a_queue_over_only_after_a_refusal();
        Ok(())
    });
    let in_doubt = Trial::test("a_block_that_is_cancelled_after_a_restore_is_sent_again", || {
        a_block_that_is_cancelled_after_a_restore_is_sent_again();
        Ok(())
    });
    let blobs = Trial::test("blocks_in_flight_outlast_a_change_to_blobs_and_back", || {
        blocks_in_flight_outlast_a_change_to_blobs_and_back();
        Ok(())
    });
    let skipped = Trial::test("ids_that_a_restore_skipped_give_no_leave_to_take_a_queue_over", || {
        ids_that_a_restore_skipped_give_no_leave_to_take_a_queue_over();
        Ok(())
    });
    let leave = Trial::test("a_refusal_gives_leave_to_take_over_only_that_queue", || {
        a_refusal_gives_leave_to_take_over_only_that_queue();
        Ok(())
    });
    let older = Trial::test("a_block_that_an_older_sequencer_left_in_flight_is_not_proven_twice", || {
        a_block_that_an_older_sequencer_left_in_flight_is_not_proven_twice();
        Ok(())
    });
    let archived = Trial::test("a_cluster_that_has_an_archive_loses_its_disks_unnoticed", || {
        a_cluster_that_has_an_archive_loses_its_disks_unnoticed();
        Ok(())
    });
    let rewound = Trial::test("a_rewind_cancels_the_blocks_in_flight", || {
        reorgs::a_rewind_cancels_the_blocks_in_flight();
        Ok(())
    });
    let rewound_alone = Trial::test("the_next_run_cancels_what_a_rewind_could_not", || {
        reorgs::the_next_run_cancels_what_a_rewind_could_not();
        Ok(())
    });
    let old_folder = Trial::test("an_old_folder_undoes_only_a_proof_that_it_has_sealed", || {
        reorgs::an_old_folder_undoes_only_a_proof_that_it_has_sealed();
        Ok(())
    });
    let saved_late = Trial::test("a_rewind_stops_a_batch_however_late_it_comes", || {
        reorgs::a_rewind_stops_a_batch_however_late_it_comes();
        Ok(())
    });
    let unkept = Trial::test("a_rewind_warns_of_a_proof_whose_receipt_was_not_kept", || {
        reorgs::a_rewind_warns_of_a_proof_whose_receipt_was_not_kept();
        Ok(())
    });
    let elsewhere = Trial::test("a_run_against_another_cluster_cancels_none_of_its_batches", || {
        reorgs::a_run_against_another_cluster_cancels_none_of_its_batches();
        Ok(())
    });
    let old_copy = Trial::test("an_old_copy_catches_up_past_a_failed_batch", || {
        an_old_copy_catches_up_past_a_failed_batch();
        Ok(())
    });
    let trials = vec![
        old_copy,
        elsewhere,
        unkept,
        saved_late,
        old_folder,
        rewound,
        rewound_alone,
        archived,
        older,
        test,
        whole_loop,
        stale_block,
        cancelled,
        in_step,
        pruned,
        pending,
        restored,
        behind,
        repeated,
        in_doubt,
        blobs,
        skipped,
        leave,
    ];
    libtest_mimic::run(&Arguments::from_args(), rollup::trials().chain(trials).collect()).exit_code()
}

/// Block 2 is in flight.
fn a_cluster_that_has_an_archive_loses_its_disks_unnoticed() {
    let rollup = Rollup::start("");
    succeeds(rollup.sequencer("make-up --blocks 3 --payments 2"));
    succeeds(rollup.run_until(1, KEY));
    let progress = rollup.dir.path().join("rollup/progress.json");
    let before = fs::read(&progress).unwrap();
    succeeds(rollup.run_until(2, KEY));
    fs::write(progress, before).unwrap();
    succeeds(tutti(rollup.dir.path(), "down --dir ."));
    fs::remove_dir_all(rollup.dir.path().join("data")).unwrap();

    let rollup = Rollup::start_in(rollup.dir, "");
    succeeds(rollup.run_until(3, KEY));
    assert_eq!(rollup.proven_ids(), [1, 2, 3]);
}

/// The copy is from before block 2, whose first batch was cancelled. It has all the later blocks.
fn an_old_copy_catches_up_past_a_failed_batch() {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    let [folder, copy] = ["rollup", "copy"].map(|name| rollup.dir.path().join(name));
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(1, KEY));
    assert!(Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
    rollup.cancel_unseen(2);
    rollup.signal_workers(Signal::CONT);
    // More than are ever in flight.
    succeeds(rollup.sequencer("make-up --blocks 4 --payments 2"));
    succeeds(rollup.run_until(6, KEY));

    fs::remove_dir_all(&folder).unwrap();
    fs::rename(copy, folder).unwrap();
    succeeds(rollup.sequencer("make-up --blocks 4 --payments 2"));
    succeeds(rollup.run_until(6, KEY));
    assert_eq!(rollup.proven_ids().len(), 6);
}

/// That sequencer sent its blocks with `POST`, and its progress named no id for the next.
fn a_block_that_an_older_sequencer_left_in_flight_is_not_proven_twice() {
    let rollup = Rollup::start("");
    let dir = rollup.dir.path();
    succeeds(rollup.sequencer("make-up --blocks 3 --payments 2"));
    succeeds(rollup.run_until(1, KEY));
    fs::create_dir(dir.join("older")).unwrap();
    for (block, genesis) in [(1, "--genesis ../rollup/genesis.json"), (2, "")] {
        let pack = format!("payments pack --state state {genesis} ../rollup/blocks/{block}.json --out batch");
        succeeds(tutti(&dir.join("older"), &pack));
    }
    succeeds(tutti(dir, "submit older/batch --idempotency-key attempt-0-block-2"));
    let path = dir.join("rollup/progress.json");
    let older = json!({
        "proven": 1, "checkpoint": read_json(&path)["checkpoint"], "last_batch_id": 1, "attempt": 0,
        "rewinding_block": null, "unsure_after_id": null, "refused_proof": null, "proof_to_undo": null,
    });
    fs::write(path, older.to_string()).unwrap();
    succeeds(rollup.run_until(3, KEY));
    assert_eq!(rollup.proven_ids(), [1, 2, 3]);
}

/// Two other queues have each proven a batch under the same id.
fn a_refusal_gives_leave_to_take_over_only_that_queue() {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    let dir = rollup.dir.path();
    let patiently = |args: &str| succeeds(tutti(dir, &format!("{args} --timeout {}", PATIENCE.as_secs())));
    succeeds(tutti(dir, "generate --dir . --seed 1 --out stray"));
    for queue in ["one", "two"] {
        patiently(&format!("queue add {queue} --keys-folder first --background --force"));
        patiently(&format!("submit stray --queue {queue} --wait"));
    }
    let run_on = |queue: &str| rollup.run_until(2, &format!("{KEY} --queue {queue}"));
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(1, KEY));

    let take_over = advice_to_take_over(run_on("one"));
    succeeds(rollup.sequencer(&take_over));
    fails_saying(run_on("two"), "is not this rollup's");

    // An older sequencer recorded its leave like this, and did not say for which queue.
    let path = dir.join("rollup/progress.json");
    let progress = read_json(&path);
    let older = json!({
        "proven": 1, "checkpoint": progress["checkpoint"], "last_batch_id": 1, "attempt": 1, "rewinding_block": 2,
        "unsure_after_id": null, "was_refused": false,
    });
    fs::write(&path, older.to_string()).unwrap();
    fails_saying(run_on("two"), "is not this rollup's");
    let outcomes = patiently("outcomes --queue two");
    assert_eq!(outcomes.matches("published").count(), 1);
    assert!(outcomes.lines().skip(1).all(|line| line.contains("does not start where the last proof")), "{outcomes}");
    assert!(outcomes.lines().count() > 1, "{outcomes}");

    fs::write(&path, progress.to_string()).unwrap();
    succeeds(run_on("one"));
    assert_eq!(rollup.proven_ids(), [1, 3]);
}

/// The backup has one proof on each queue. After the restore, the id of the last receipt shows as lost on both.
fn ids_that_a_restore_skipped_give_no_leave_to_take_a_queue_over() {
    let flags = "--coordinator-flag=--workers-needed=0";
    let rollup = Rollup::start(flags);
    let dir = &rollup.dir.path().to_owned();
    let patiently = |args: &str| succeeds(tutti(dir, &format!("{args} --timeout {}", PATIENCE.as_secs())));
    let ledger =
        |args: &str| succeeds(tutti(dir, &format!("ledger {args} --data-dir data/coordinator-0 --archive archive")));
    patiently("queue add theirs --keys-folder first --background --force");
    succeeds(tutti(dir, "generate --dir . --seed 1 --out stray"));
    patiently("submit stray --queue theirs --wait");
    succeeds(rollup.sequencer("make-up --blocks 5 --payments 2"));
    succeeds(rollup.run_until(1, KEY));
    succeeds(tutti(dir, "down --dir ."));
    ledger("backup --out backup");
    let rollup = Rollup::start_in(rollup.dir, flags);
    succeeds(rollup.run_until(3, KEY));
    let restore = |rollup: Rollup, last_id: u64| {
        succeeds(tutti(dir, "down --dir ."));
        lose_every_copy(dir);
        ledger(&format!(
            "restore --yes --waiting prove --from backup --last-id default={last_id} --last-id theirs={last_id}"
        ));
        Rollup::start_in(rollup.dir, flags)
    };

    let rollup = restore(rollup, 10);
    fails_saying(rollup.run_until(4, &format!("{KEY} --queue theirs")), "is not known");
    assert_eq!(patiently("outcomes --queue theirs").lines().count(), 10);
    // The end of its own queue's chain is lost too. Only an operator can tell that from another rollup's chain.
    succeeds(rollup.sequencer(&advice_to_take_over(rollup.run_until(4, KEY))));
    succeeds(rollup.run_until(5, KEY));
    assert_eq!(rollup.proven_ids(), [1, 2, 3, 11, 12]);
}

/// Both sets of keys are in service. Block 1 is in flight when `--blobs` is added, and block 2 when it is dropped.
fn blocks_in_flight_outlast_a_change_to_blobs_and_back() {
    let rollup = Rollup::start("--curve bls12-381 --coordinator-flag=--workers-needed=0");
    let tutti = |args: &str| succeeds(tutti(rollup.dir.path(), args));
    tutti(
        "setup --keys keys/v2 --curve bls12-381 --circuit payments --slices 2 --rows-log2 15 --blobs --chain-id 7 --allow-swap",
    );
    tutti("keys add v2 --force");
    tutti("keys switch v2");
    succeeds(rollup.sequencer("make-up --curve bls12-381 --blocks 2 --payments 1"));
    let plain = format!("{KEY} --key keys/v2/verifying-key.hex --curve bls12-381");
    let with_blobs = format!("{plain} --blobs");
    for (block, before, after) in [(1, &plain, &with_blobs), (2, &with_blobs, &plain)] {
        rollup.signal_workers(Signal::STOP);
        let running = Running(rollup.run_until(block, before).spawn().unwrap());
        eventually("the block is saved", || rollup.status()["last_accepted"] == 2 * block - 1);
        drop(running);
        rollup.signal_workers(Signal::CONT);
        succeeds(rollup.run_until(block, after));
        assert_eq!(read_json(&rollup.receipt(block))["batch_id"], 2 * block, "it is proven again, with the new flags");
    }
    let has = |name: &str| rollup.dir.path().join("rollup/blobs").join(name).try_exists().unwrap();
    assert_eq!(["1.blobs", "1.blobs.json", "2.blobs", "2.blobs.json"].map(has), [true, true, false, false]);
}

/// Block 2 waits in the backup, with its idempotency key. It may have been proven since, so its cancel shows as lost.
fn a_block_that_is_cancelled_after_a_restore_is_sent_again() {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    let dir = rollup.dir.path();
    let nodes = rollup.description["processes"].as_array().unwrap();
    let node = nodes.iter().find(|node| node["role"] == "coordinator").unwrap();
    let argv: Vec<String> = serde_json::from_value(node["argv"].clone()).unwrap();
    let ledger = |args: &str| tutti(dir, &format!("ledger {args} --data-dir data/coordinator-0 --archive archive"));
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(1, KEY));

    rollup.signal_workers(Signal::STOP);
    let running = Running(rollup.run_until(2, KEY).spawn().unwrap());
    eventually("block 2 is saved", || rollup.status()["last_accepted"] == 2);
    drop(running);
    kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    eventually("the coordinator has ended", || {
        tutti_files::Held::from(fs::File::open(dir.join("data/coordinator-0/lock")).unwrap()).try_lock().is_ok()
    });
    succeeds(ledger("backup --out backup"));
    lose_every_copy(dir);
    succeeds(ledger("restore --yes --waiting prove --from backup --last-id 2"));
    let _coordinator = Running(tutti(dir, "").args(&argv[1..]).spawn().unwrap());
    fails_saying(tutti(dir, &format!("cancel 2 --timeout {}", PATIENCE.as_secs())), "will get no new proof");
    rollup.signal_workers(Signal::CONT);

    fails_saying(rollup.run_until(2, KEY), "has lost batch 2");
    succeeds(rollup.sequencer(&advice_to_take_over(rollup.run_until(2, KEY))));
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(rollup.proven_ids(), [1, 3]);
}

/// Block 2 waits in the backup. Until it is proven again, nobody knows where the chain ends. The proof of block 3 is lost.
fn a_pending_rewind_waits_for_a_restored_cluster_to_catch_up() {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    let dir = rollup.dir.path();
    let nodes = rollup.description["processes"].as_array().unwrap();
    let node = nodes.iter().find(|node| node["role"] == "coordinator").unwrap();
    let argv: Vec<String> = serde_json::from_value(node["argv"].clone()).unwrap();
    let start_coordinator = || Running(tutti(dir, "").args(&argv[1..]).spawn().unwrap());
    let ledger = |args: &str| tutti(dir, &format!("ledger {args} --data-dir data/coordinator-0 --archive archive"));
    succeeds(rollup.sequencer("make-up --blocks 3 --payments 2"));
    succeeds(rollup.run_until(1, KEY));

    rollup.signal_workers(Signal::STOP);
    let running = Running(rollup.run_until(2, KEY).spawn().unwrap());
    eventually("block 2 is saved", || rollup.status()["last_accepted"] == 2);
    drop(running);
    kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    eventually("the coordinator has ended", || {
        tutti_files::Held::from(fs::File::open(dir.join("data/coordinator-0/lock")).unwrap()).try_lock().is_ok()
    });
    succeeds(ledger("backup --out backup"));
    let coordinator = start_coordinator();
    rollup.signal_workers(Signal::CONT);
    succeeds(rollup.run_until(3, KEY));
    succeeds(rollup.sequencer("rewind 2"));

    rollup.signal_workers(Signal::STOP);
    drop(coordinator);
    lose_every_copy(dir);
    succeeds(ledger("restore --yes --waiting prove --from backup --last-id 3"));
    let _coordinator = start_coordinator();
    assert_eq!(rollup.status()["last_published"], 1);
    let run = rollup.run_until(3, KEY);
    let refused = std::thread::spawn(move || advice_to_take_over(run));
    rollup.signal_workers(Signal::CONT);
    let take_over = refused.join().unwrap();
    assert!(take_over.contains(read_json(&rollup.receipt(2))["public_inputs"][2].as_str().unwrap()), "{take_over}");
    succeeds(rollup.sequencer(&take_over));
    succeeds(rollup.run_until(3, KEY));
    assert_eq!(rollup.proven_ids(), [1, 2, 4]);
}

/// A restore with no backup has lost the proof of block 1.
fn a_cancelled_block_is_sent_again_though_the_last_receipts_id_is_lost() {
    let flags = "--coordinator-flag=--workers-needed=0";
    let rollup = Rollup::start(flags);
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(1, KEY));
    let rollup = rollup.restore(1, flags);
    rollup.cancel_unseen(2);
    rollup.signal_workers(Signal::CONT);
    succeeds(rollup.sequencer(&advice_to_take_over(rollup.run_until(2, KEY))));
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(rollup.proven_ids(), [1, 3]);
}

/// A restore loses the batch of block 2 before the sequencer has its receipt, and block 3 is saved after the restore.
fn a_block_that_was_sent_after_a_lost_one_is_sent_again() {
    let flags = "--coordinator-flag=--workers-needed=0";
    let rollup = Rollup::start(flags);
    let progress = rollup.dir.path().join("rollup/progress.json");
    succeeds(rollup.sequencer("make-up --blocks 3 --payments 2"));
    succeeds(rollup.run_until(1, KEY));
    let before = fs::read(&progress).unwrap();
    succeeds(rollup.run_until(2, KEY));
    let rollup = rollup.restore(2, flags);
    rollup.cancel_unseen(3); // It would fail, since it follows a batch that has no proof.
    rollup.signal_workers(Signal::CONT);
    fs::write(progress, before).unwrap();

    // The ledger no longer knows what batch 2 was, so block 2 gets id 4.
    succeeds(rollup.sequencer(&advice_to_take_over(rollup.run_until(3, KEY))));
    succeeds(rollup.run_until(3, KEY));
    assert_eq!(rollup.proven_ids().len(), 3);
}

/// The sequencer is stopped with a rewind pending, after a failure and after a reorg, and started on the wrong queue.
fn a_pending_rewind_leaves_another_rollups_chain_alone() {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    let tutti = |args: &str| succeeds(tutti(rollup.dir.path(), &format!("{args} --timeout {}", PATIENCE.as_secs())));
    tutti("queue add theirs --keys-folder first --background --force");
    for seed in 1..=4 {
        succeeds(crate::tutti(rollup.dir.path(), &format!("generate --dir . --seed {seed} --out stray")));
        tutti("submit stray --queue theirs --wait");
    }
    let on_their_queue = || rollup.run_until(2, &format!("{KEY} --queue theirs"));
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(1, KEY));

    rollup.cancel_unseen(2);
    let running = rollup.run();
    eventually("block 2 is sent again", || rollup.status()["last_accepted"] == 3);
    drop(running);
    rollup.signal_workers(Signal::CONT);
    fails_saying(on_their_queue(), "is not this rollup's");
    tutti("receipt 3");
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(rollup.proven_ids(), [1, 3]);

    succeeds(rollup.sequencer("rewind 1"));
    fails_saying(on_their_queue(), "is not this rollup's");
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(rollup.proven_ids(), [1, 4]);
    assert_eq!(tutti("outcomes --queue theirs").lines().count(), 4);

    // A reorg replaces no proven block. A refusal from before the last receipt gives no leave to take over.
    let on_their_queue = |block| rollup.run_until(block, &format!("{KEY} --queue theirs"));
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    fails_saying(on_their_queue(3), "is not this rollup's");
    succeeds(rollup.run_until(3, KEY));
    succeeds(rollup.sequencer("rewind 3"));
    fails_saying(on_their_queue(4), "is not this rollup's");
    succeeds(rollup.run_until(4, KEY));
    assert_eq!(rollup.proven_ids(), [1, 4, 5, 6]);
    assert_eq!(tutti("outcomes --queue theirs").lines().count(), 5);
}

/// After the first `rewind 1`, block 1 is the last proven one.
fn a_repeated_rewind_takes_a_queue_over_only_after_a_refusal() {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(2, KEY));
    succeeds(tutti(rollup.dir.path(), "generate --dir . --seed 1 --out stray"));
    succeeds(tutti(rollup.dir.path(), &format!("submit stray --rewind --wait --timeout {}", PATIENCE.as_secs())));
    let rewind_twice = || (0..2).for_each(|_| _ = succeeds(rollup.sequencer("rewind 1")));

    rewind_twice();
    fails_saying(rollup.run_until(2, KEY), "is not this rollup's");
    rewind_twice();
    let take_over = advice_to_take_over(rollup.run_until(2, KEY));
    assert_eq!(rollup.status()["last_accepted"], 3);
    succeeds(rollup.sequencer(&take_over));
    rewind_twice();
    succeeds(rollup.run_until(2, KEY));
    assert_eq!(rollup.proven_ids(), [1, 4]);
}

/// Each of two queues has proven one batch, and the sequencer is then started on the wrong one.
fn another_rollup_with_the_same_last_id_keeps_its_chain() {
    let rollup = Rollup::start("");
    let tutti = |args: &str| succeeds(tutti(rollup.dir.path(), args));
    tutti("generate --dir . --seed 1 --out stray");
    tutti("submit stray --wait");
    tutti(&format!("queue add ours --keys-folder first --background --force --timeout {}", PATIENCE.as_secs()));
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    succeeds(rollup.run_until(1, &format!("{KEY} --queue ours")));
    fails_saying(rollup.run_until(2, KEY), "is not this rollup's");
    assert_eq!(rollup.status()["last_accepted"], 2);
}

/// The cancelled block is empty, so the one after it is proven all the same, and the next attempt must rewind.
fn a_cancelled_block_is_sent_again() {
    let rollup = Rollup::start("--coordinator-flag=--workers-needed=0");
    for payments in [2, 0, 2] {
        succeeds(rollup.sequencer(&format!("make-up --blocks 1 --payments {payments}")));
    }
    succeeds(rollup.run_until(1, KEY));
    rollup.signal_workers(Signal::STOP);
    let mut running = Running(rollup.run_until(3, KEY).spawn().unwrap());
    eventually("every block is saved", || rollup.status()["last_accepted"] == 3);
    succeeds(tutti(rollup.dir.path(), &format!("cancel 2 --timeout {}", PATIENCE.as_secs())));
    rollup.signal_workers(Signal::CONT);
    assert!(running.0.wait().unwrap().success());
    assert_eq!(rollup.proven_ids(), [1, 4, 5]);
}

/// A mempool that has restarted leaves its open file behind, and writes the whole block under another name.
fn a_closed_block_counts_whatever_was_in_the_open_one() {
    let rollup = Rollup::start("");
    let path = |name: &str| rollup.dir.path().join("rollup/blocks").join(name);
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 2"));
    fs::rename(path("1.json"), path("whole")).unwrap();
    fs::write(path("1.open"), fs::read_to_string(path("whole")).unwrap().split_inclusive('\n').next().unwrap())
        .unwrap();
    let mut running = Running(rollup.run_until(1, KEY).stderr(Stdio::piped()).spawn().unwrap());
    let mut log = BufReader::new(running.0.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("open")));
    fs::rename(path("whole"), path("1.json")).unwrap();
    assert!(running.0.wait().unwrap().success());
    assert_eq!(rollup.proven_ids(), [1]);
}

/// Runs `loop.sh` as it is.
fn a_stranger_rebuilds_the_settled_root() {
    let dir = tempfile::tempdir().unwrap();
    let bin = dir.path().join("bin");
    fs::create_dir(&bin).unwrap();
    symlink(std::env::current_exe().unwrap(), bin.join("tutti")).unwrap();
    symlink(env!("CARGO_BIN_EXE_sequencer"), bin.join("sequencer")).unwrap();
    let mut script = Command::new("timeout");
    script.arg(PATIENCE.as_secs().to_string()).arg(concat!(env!("CARGO_MANIFEST_DIR"), "/loop.sh")).arg("loop");
    script.env("PATH", format!("{}:{}", bin.display(), std::env::var("PATH").unwrap()));
    script.current_dir(dir.path()).env(AS_TUTTI, "1").env("XDG_CACHE_HOME", dir.path().join("cache"));
    let said = succeeds(script);

    let last_receipt = read_json(&dir.path().join("loop/rollup/receipts/3.json"));
    let root = format!(r#""root":{}"#, last_receipt["public_inputs"][2]);
    for line in ["payments 6, blobs 1", "payments 0, blobs 0", "payments 3, blobs 1", &root] {
        assert!(said.contains(line), "{said}");
    }
    // After a reorg, another block would replace the first of these.
    let names = ["blobs/3".to_owned(), format!("state.blobs/{}", last_receipt["public_inputs"][4].as_str().unwrap())];
    let [by_block, by_point] = names.map(|name| fs::read(dir.path().join(format!("loop/rollup/{name}.blobs"))).ok());
    assert!(by_point.is_some() && by_point == by_block, "the blobs are not kept under their point");
}

/// Blocks 1 to 5. Wherever the kills land, each block gets one batch.
fn crashes_prove_nothing_twice(rollup: &Rollup) {
    succeeds(rollup.sequencer("make-up --blocks 5 --payments 2"));
    // Each life is a little longer than the last, so that the kills are spread over the work on any machine.
    let mut life = Duration::from_millis(5);
    while !rollup.receipt(5).try_exists().unwrap() {
        assert!(life < PATIENCE, "gave up waiting until block 5 is proven");
        let _killed = rollup.run();
        sleep(life);
        life = life.mul_f64(1.15);
    }
    succeeds(rollup.run_until(5, KEY));
    assert_eq!(rollup.proven_ids(), [1, 2, 3, 4, 5]);
    assert_eq!(rollup.status()["last_accepted"], 5);
}

/// Blocks 6 to 8. The leader dies once it has saved the first of them.
fn the_leader_is_lost(rollup: &Rollup) {
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 2"));
    let _running = rollup.run();
    eventually("block 6 is saved", || rollup.status()["last_accepted"] == 6);
    fails_saying(rollup.sequencer("rewind 0"), "stop it first");
    let leader = rollup.status()["leader"].clone();
    let node = rollup.description["processes"].as_array().unwrap().iter().find(|node| node["name"] == leader);
    kill_process(Pid::from_raw(node.unwrap()["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2"));
    eventually("block 8 is proven", || rollup.receipt(8).try_exists().unwrap());
    assert_eq!(rollup.proven_ids(), [1, 2, 3, 4, 5, 6, 7, 8]);
}

/// Blocks 9 to 11. Another client has taken the id of block 9, and has moved the cluster's chain.
fn another_client_moves_the_chain(rollup: &Rollup) {
    succeeds(tutti(rollup.dir.path(), "generate --dir . --seed 1 --out stray"));
    succeeds(tutti(rollup.dir.path(), "submit stray --rewind --wait"));
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 2"));
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 0"));
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 1"));
    succeeds(rollup.sequencer(&advice_to_take_over(rollup.run_until(11, KEY))));
    succeeds(rollup.run_until(11, KEY));
    assert_eq!(rollup.proven_ids()[8..], [10, 11, 12]);
}

/// A reorg replaces blocks 8 to 11, which are proven, and block 12, which the cluster has saved.
fn blocks_are_replaced(rollup: &Rollup) {
    let old_ids = rollup.proven_ids();
    let old_inputs = read_json(&rollup.receipt(8))["public_inputs"].clone();
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 2"));
    let running = rollup.run();
    eventually("block 12 is saved", || rollup.status()["last_accepted"] == old_ids[10] + 1);
    drop(running);

    succeeds(rollup.sequencer("rewind 7"));
    assert_eq!(rollup.proven_ids(), old_ids[..7]);
    (8..=12).for_each(|block| fs::remove_file(rollup.dir.path().join(format!("rollup/blocks/{block}.json"))).unwrap());
    succeeds(rollup.sequencer("make-up --blocks 2 --payments 2 --seed 1"));
    succeeds(rollup.run_until(9, KEY));
    assert_eq!(rollup.proven_ids()[7..], [old_ids[10] + 2, old_ids[10] + 3]);
    assert_ne!(read_json(&rollup.receipt(8))["public_inputs"], old_inputs);
}

/// Block 10. The sequencer keeps no proof for keys that it does not trust, and goes on once it does.
fn the_keys_change(rollup: &Rollup) {
    let tutti = |args: &str| succeeds(tutti(rollup.dir.path(), args));
    tutti("setup --keys keys/v2 --curve bn254 --circuit payments --slices 2 --rows-log2 15 --chain-id 7 --allow-swap");
    tutti("keys add v2");
    tutti("keys switch v2");
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 2"));
    fails_saying(rollup.run_until(10, KEY), "no trusted key");
    assert!(!rollup.receipt(10).try_exists().unwrap());
    succeeds(rollup.run_until(10, &format!("{KEY} --key keys/v2/verifying-key.hex")));
    tutti("verify --key keys/v2/verifying-key.hex rollup/receipts/10.json");
}

/// Blocks 11 and 12, which this test writes line by line, as a mempool would.
fn open_blocks_survive_a_crash(rollup: &Rollup) {
    let path = |name: &str| rollup.dir.path().join("rollup").join(name);
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 1"));
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 2"));
    let [one, two] = ["blocks/11.json", "blocks/12.json"].map(|name| {
        let lines = fs::read_to_string(path(name)).unwrap();
        fs::remove_file(path(name)).unwrap();
        lines
    });
    let flags = "keys/v2/verifying-key.hex --capacity 2 --payments-per-slice 1";
    let fill = |block: u64, lines: &str, name: &str| {
        fs::write(path(&format!("blocks/{block}.open")), "").unwrap();
        let mut running = Running(rollup.run_until(block, flags).stderr(Stdio::piped()).spawn().unwrap());
        let mut log = BufReader::new(running.0.stderr.take().unwrap()).lines();
        assert!(log.any(|line| line.unwrap().contains("open")));
        fs::write(path(name), lines).unwrap();
        fs::rename(path(name), path(&format!("blocks/{block}.json"))).unwrap();
        (running, log)
    };

    // The sequencer dies before the proof. So its next run must send the same bytes.
    let id = rollup.status()["last_accepted"].as_u64().unwrap() + 1;
    let (running, mut log) = fill(11, &one, "blocks/11.open");
    assert!(log.any(|line| line.unwrap().contains("saved")));
    drop(running);
    succeeds(rollup.run_until(11, flags));
    assert_eq!(read_json(&rollup.receipt(11))["batch_id"], id);

    // A block is closed with two payments that it never had while it was open, and neither is lost.
    let (_running, mut log) = fill(12, &two, "other");
    assert!(log.any(|line| line.unwrap().contains("sent whole")));
    eventually("block 12 is proven", || rollup.receipt(12).try_exists().unwrap());
    assert_eq!(read_json(&rollup.receipt(12))["batch_id"], id + 1);
}

/// Block 13 goes to a stand-in for such a cluster. First it lacks the id of block 12, and then it has lost an outcome.
fn a_cluster_that_has_lost_its_ledger_stops_it(rollup: &Rollup) {
    // The last run may have been killed between the receipt of block 12 and the progress.
    succeeds(rollup.run_until(12, "keys/v2/verifying-key.hex --capacity 2 --payments-per-slice 1"));
    succeeds(rollup.sequencer("make-up --blocks 1 --payments 1"));
    let last_id = read_json(&rollup.receipt(12))["batch_id"].as_u64().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let gap =
        json!({ "source": "tutti", "title": "Conflict", "status": 409, "detail": "", "last_accepted": last_id - 1 });
    let lost = json!({ "batch_id": last_id + 1, "state": "failed", "reason": "", "lost": true });
    for (status, body, words) in [(409, gap, "has gone back"), (200, lost, "may have been proven")] {
        let answer = (axum::http::StatusCode::from_u16(status).unwrap(), body.to_string());
        let no_status = json!({ "source": "tutti", "title": "", "status": 404, "detail": "" }).to_string();
        let no_status = axum::routing::get((axum::http::StatusCode::NOT_FOUND, no_status));
        let routes = axum::Router::new().route("/v1/queues/default/status", no_status);
        let routes = routes.fallback(async move |_: axum::body::Bytes| answer);
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let run = format!("run --url http://{} --token-file token --key {KEY}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, routes).into_future());
        fails_saying(rollup.sequencer(&run), words);
    }
}

/// `progress.json` is lost, and then one from before block 12 comes back.
fn receipts_outlive_the_progress(rollup: &Rollup) {
    let path = |name: &str| rollup.dir.path().join("rollup").join(name);
    let (progress, receipt) = (fs::read(path("progress.json")).unwrap(), fs::read(rollup.receipt(12)).unwrap());
    fs::remove_file(path("progress.json")).unwrap();
    fails_saying(rollup.sequencer("rewind 0"), "progress.json is missing");
    assert!((1..=12).all(|block| rollup.receipt(block).try_exists().unwrap()));

    fs::write(path("progress.json"), progress).unwrap();
    succeeds(rollup.sequencer("rewind 11"));
    fs::remove_dir_all(path("abandoned")).unwrap();
    fs::write(rollup.receipt(12), &receipt).unwrap();
    succeeds(rollup.sequencer("rewind 11"));
    assert_eq!(fs::read(path("abandoned/12.1.json")).unwrap(), receipt);
}

fn lose_every_copy(dir: &Path) {
    ["archive", "data/coordinator-0"].iter().for_each(|copy| fs::remove_dir_all(dir.join(copy)).unwrap());
}

/// A cluster, with the sequencer's folder inside its own.
struct Rollup {
    _cluster: Running,
    description: Value,
    dir: TempDir,
}

impl Rollup {
    fn start(flags: &str) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), flags)
    }

    fn start_in(dir: TempDir, flags: &str) -> Self {
        let up = "up --dir . --rows-log2 15 --workers 2 --threads 1 --worker-memory 256";
        let circuit = if flags.contains("--circuit") { "" } else { "--circuit payments --slices 2" };
        let curve = if flags.contains("--curve") { "" } else { "--curve bn254" };
        let mut cluster = Running(tutti(dir.path(), &format!("{up} {circuit} {curve} {flags}")).spawn().unwrap());
        eventually("the cluster is up", || {
            assert!(cluster.0.try_wait().unwrap().is_none(), "`tutti up` has ended");
            dir.path().join("cluster.json").try_exists().unwrap()
        });
        let description = read_json(&dir.path().join("cluster.json"));
        fs::write(dir.path().join("token"), description["token"].as_str().unwrap()).unwrap();
        Rollup { _cluster: cluster, description, dir }
    }

    /// Loses every copy of the ledger, and carries its ids on with no backup.
    fn restore(self, last_id: u64, flags: &str) -> Self {
        succeeds(tutti(self.dir.path(), "down --dir ."));
        lose_every_copy(self.dir.path());
        let ledger = "--data-dir data/coordinator-0 --archive archive";
        succeeds(tutti(self.dir.path(), &format!("ledger init --last-id {last_id} {ledger}")));
        Self::start_in(self.dir, flags)
    }

    fn sequencer(&self, args: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_sequencer"));
        command.arg("rollup").args(args.split(' ')).current_dir(self.dir.path());
        command
    }

    fn run_until(&self, block: u64, key: &str) -> Command {
        let urls: Vec<String> = serde_json::from_value(self.description["urls"].clone()).unwrap();
        self.sequencer(&format!("run --url {} --token-file token --key {key} --until {block}", urls.join(",")))
    }

    fn run(&self) -> Running {
        Running(self.run_until(u64::MAX, KEY).spawn().unwrap())
    }

    fn signal_workers(&self, signal: Signal) {
        for node in self.description["processes"].as_array().unwrap().iter().filter(|node| node["role"] == "worker") {
            kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
        }
    }

    /// Has the next block saved under this id, and cancels it while the sequencer is down. The workers stay paused.
    fn cancel_unseen(&self, id: u64) {
        self.signal_workers(Signal::STOP);
        let running = self.run();
        eventually("the block is saved", || self.status()["last_accepted"] == id);
        drop(running);
        succeeds(tutti(self.dir.path(), &format!("cancel {id} --timeout {}", PATIENCE.as_secs())));
    }

    fn status(&self) -> Value {
        // It exits with 1 while batches are refused, which is no matter here.
        let output = tutti(self.dir.path(), &format!("status --json --timeout {}", PATIENCE.as_secs())).output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap()
    }

    fn receipt(&self, block: u64) -> PathBuf {
        self.dir.path().join(format!("rollup/receipts/{block}.json"))
    }

    /// Each receipt's batch id, having checked all that a settlement contract would: the proofs verify, the ids rise,
    /// and each is for what `tutti payments pack` makes of its block.
    fn proven_ids(&self) -> Vec<u64> {
        let scratch = tempfile::tempdir_in(self.dir.path()).unwrap();
        let check = |block: u64| {
            let genesis = if block == 1 { "--genesis ../rollup/genesis.json" } else { "" };
            let payments = fs::read_to_string(self.dir.path().join(format!("rollup/blocks/{block}.json"))).unwrap();
            fs::write(scratch.path().join("payments"), if payments.is_empty() { "[]" } else { &payments }).unwrap();
            let pack = format!("payments pack --state state {genesis} payments --out batch");
            let packed: Value = serde_json::from_str(&succeeds(tutti(scratch.path(), &pack))).unwrap();
            let receipt = read_json(&self.receipt(block));
            assert_eq!(receipt["public_inputs"], packed["public_inputs"], "block {block}");
            succeeds(tutti(self.dir.path(), &format!("verify --key {KEY} rollup/receipts/{block}.json")));
            receipt["batch_id"].as_u64().unwrap()
        };
        let ids: Vec<_> = (1..).take_while(|&block| self.receipt(block).try_exists().unwrap()).map(check).collect();
        assert!(ids.is_sorted_by(|a, b| a < b), "{ids:?}");
        ids
    }
}

/// A child that gets SIGKILL when it is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn tutti(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(args.split_whitespace()).current_dir(dir).env(AS_TUTTI, "1").env("XDG_CACHE_HOME", dir.join("cache"));
    command
}

#[track_caller]
fn succeeds(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn fails_saying(mut command: Command, words: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(words), "{command:?}: {said}");
}

/// Runs a sequencer on a queue that is not its own, and gives the arguments that it advises for taking the queue over.
#[track_caller]
fn advice_to_take_over(mut run: Command) -> String {
    let output = run.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let (_, advice) =
        said.split_once("To go on in this queue").filter(|_| output.status.code() == Some(1)).expect(&said);
    advice.split('`').nth(1).expect(&said).into()
}

#[track_caller]
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(Duration::from_millis(20));
    }
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}
