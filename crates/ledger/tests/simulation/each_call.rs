//! Each single call of a takeover, a repair and a restore meets each bad fate in turn. The ledger must end whole, with all that
//! was confirmed, and the only help that it gets is that a restore which has failed is run again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::timeout;

use crate::network::{Fate, Place, Verb};
use crate::operator::{Command, until_whole};
use crate::runner::simulate;
use crate::stage::{Stage, store_of};
use crate::stored::Objects;

/// A call that hangs is given up after a minute at most, and is then perhaps made again.
const OPERATION_MAX: Duration = Duration::from_secs(130);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Takeover,
    Repair,
    Restore,
}

/// Gives the `nth` call from now on this fate, and counts the calls.
fn doom_call(stage: &Stage, operation: Operation, nth: usize, fate: Fate) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let counted = count.clone();
    stage.network.rule(move |call| {
        let is_stored =
            !matches!(call.to, Place::Mirror(_)) && matches!(call.verb, Verb::Create | Verb::Put | Verb::Get);
        // A fork is the archive's fault, so it is not the mirrors' turn to forget.
        let may_forget = is_stored && (operation != Operation::Repair || call.to == Place::Archive);
        let counts = call.verb != Verb::Beat
            && (fate != Fate::Damages || may_forget)
            && (call.is_write() || !is_of_writes(fate));
        (counts && counted.fetch_add(1, Relaxed) == nth).then_some(fate)
    });
    count
}

/// For a read, these differ in nothing from a fate that is tried anyway.
fn is_of_writes(fate: Fate) -> bool {
    matches!(fate, Fate::LosesAnswer | Fate::CrashesAfter)
}

/// Returns whether the operation had so many calls.
async fn run(operation: Operation, nth: usize, fate: Fate) -> bool {
    let ends = "NO RECOVERY: the operation hangs";
    let (stage, calls) = match operation {
        Operation::Takeover => {
            let (stage, leader) = Stage::new(3, 3).await;
            stage.accept_one(&leader).await;
            until_whole(&stage).await;
            // The leader's last entry is in the archive, and only on the successor's mirror.
            stage.doom(&leader, Fate::Fails, |call| {
                call.is_write() && matches!(call.to, Place::Disk(_) | Place::Mirror(2))
            });
            stage.begin_change(&leader).await;
            stage.stop(0);
            let (calls, successor) = (doom_call(&stage, operation, nth, fate), stage.coordinator(2).unwrap());
            let bid = stage.begin(&successor, async |user| user.bid().await.is_ok()).await;
            let has_won = timeout(OPERATION_MAX, bid).await.expect(ends).unwrap();
            assert!(has_won == Some(true) || calls.load(Relaxed) > nth);
            (stage, calls.load(Relaxed))
        }
        Operation::Repair => {
            let stage = Stage::forked().await;
            let calls = doom_call(&stage, operation, nth, fate);
            let result = timeout(OPERATION_MAX, Command::Repair.run(&stage, stage.all())).await.expect(ends);
            assert!(result.is_some_and(|it| it.is_ok()) || calls.load(Relaxed) > nth);
            (stage, calls.load(Relaxed))
        }
        Operation::Restore => restore(nth, fate).await,
    };
    stage.finish().await;
    calls > nth
}

/// The mirror is empty, and the archive has gone back as far as the backup.
async fn restore(nth: usize, fate: Fate) -> (Stage, usize) {
    let (stage, leader) = Stage::new(1, 1).await;
    stage.prove_one(&leader).await;
    stage.accept_one(&leader).await;
    until_whole(&stage).await;
    let (backup, earlier) = (store_of(Objects::new()), stage.archive.snapshot());
    let least = Command::Backup(backup.clone()).run(&stage, Vec::new()).await.unwrap().unwrap().unwrap();
    stage.prove_one(&leader).await;
    stage.lose_both_groups(&[earlier, Objects::new()]);

    let restore = Command::Restore { from: Some(backup), last_ids: stage.referee.last_ids() };
    let calls = doom_call(&stage, Operation::Restore, nth, fate);
    let first =
        timeout(OPERATION_MAX, restore.clone().run(&stage, stage.all())).await.expect("NO RECOVERY: the restore hangs");
    let calls = calls.load(Relaxed);
    let restored = match first {
        Some(Ok(restored)) => restored,
        _ => {
            assert!(calls > nth);
            restore.run(&stage, stage.all()).await.unwrap().expect("NO RECOVERY: a second restore fails")
        }
    };
    let restored = restored.unwrap();
    assert!(restored.follows(&least), "LOST: the restore gave up {}", least.mark);
    assert_eq!(restored.state.waiting().count(), 1, "LOST: the restore gave up the waiting batch");

    (stage, calls)
}

fn check(operation: Operation, fates: &[Fate]) {
    let mut failures = Vec::new();
    for &fate in fates {
        for nth in 0.. {
            match simulate(async || run(operation, nth, fate).await) {
                Ok(true) => {}
                Ok(false) => {
                    println!("{operation:?}, {fate:?}: {nth} calls");
                    assert!(nth > 3);
                    break;
                }
                Err(failure) => failures.push(format!("call {nth} {fate:?}: {failure}")),
            }
            assert!(failures.len() < 20, "{failures:#?}");
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

macro_rules! each_fate {
    ($name:ident, $operation:expr) => {
        mod $name {
            use super::*;

            #[test]
            fn each_call_fails() {
                check($operation, &[Fate::Fails, Fate::LosesAnswer]);
            }

            #[test]
            fn each_call_hangs_and_lands_late() {
                check($operation, &[Fate::Stalls]);
            }

            #[test]
            fn each_object_is_damaged() {
                check($operation, &[Fate::Damages]);
            }

            #[test]
            fn the_process_dies_after_each_write() {
                check($operation, &[Fate::CrashesAfter]);
            }
        }
    };
}

each_fate!(of_a_takeover, Operation::Takeover);
each_fate!(of_a_repair, Operation::Repair);
each_fate!(of_a_restore, Operation::Restore);
