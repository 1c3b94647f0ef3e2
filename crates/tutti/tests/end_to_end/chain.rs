//! Published proofs chain: each starts where the one before it ended, unless its client asked to rewind.

use bytes::Bytes;
use rustix::process::Signal;
use tutti_client::{Error, State};

use crate::support::*;

const PAYMENTS: &str = "--circuit payments --slices 2 --rows-log2 15 --workers 2";

/// Loses every copy of the ledger, and restores it from the folder `backup`, in which nothing more was cancelled.
pub async fn restore(cluster: &Cluster, last_id: u64) {
    cluster.lose_every_copy().await;
    succeeds(&mut cluster.stopped_ledger(&format!("restore --from backup --last-id {last_id} --waiting prove --yes")));
}

async fn submit(cluster: &Cluster, batch: &Bytes) -> u64 {
    cluster.submit_next(batch.clone()).await
}

/// The batch must fail for not following the proof of batch `last_proof`.
async fn breaks_the_chain(cluster: &Cluster, id: u64, last_proof: u64) {
    let reason = cluster.failure(id).await;
    assert!(reason.contains(&format!("the last proof, that of batch {last_proof}, ended")), "batch {id}: {reason}");
}

#[tokio::test]
async fn replays_and_skips_fail_without_workers_and_a_rewind_is_proven() {
    let cluster = Cluster::start(&format!("{PAYMENTS} {ALWAYS_ADMIT}")).await;
    let [first, second, third] = [1, 2, 3].map(|seed| cluster.generate(seed));
    cluster.proof(submit(&cluster, &first).await).await;
    cluster.hold([first.clone(), third.clone()]).await;
    breaks_the_chain(&cluster, 2, 1).await;
    breaks_the_chain(&cluster, 3, 1).await;
    cluster.signal_workers(Signal::CONT);
    cluster.ready().await;
    cluster.proof(cluster.client.submit(second.clone(), "old").await.unwrap().batch_id).await;
    std::fs::write(cluster.dir().join("second"), &second).unwrap();
    fails_saying(&mut cluster.tutti("submit second --idempotency-key old --rewind"), "422");

    std::fs::write(cluster.dir().join("first"), &first).unwrap();
    fails_saying(&mut cluster.tutti("submit first --wait --id 5"), "that of batch 4");
    for _ in 0..2 {
        succeeds(&mut cluster.tutti("submit first --wait --idempotency-key new --rewind"));
    }
    fails_saying(&mut cluster.tutti("submit first --wait --idempotency-key new"), "422");
    breaks_the_chain(&cluster, submit(&cluster, &third).await, 6).await;
    cluster.proof(submit(&cluster, &second).await).await;
}

#[tokio::test]
async fn the_chain_holds_across_leaders_even_before_the_first_proof() {
    let mut cluster = Cluster::start(&format!("{PAYMENTS} --coordinators 3 {ALWAYS_ADMIT}")).await;
    let [first, second, third] = [1, 2, 3].map(|seed| cluster.generate(seed));
    let change_leader = async |cluster: &mut Cluster| {
        let leader = cluster.client.status().await.unwrap().leader;
        cluster.end(&leader, Signal::KILL).await;
        cluster.restart(&leader, &[]);
        cluster.signal_workers(Signal::CONT);
        cluster.ready().await;
    };
    cluster.hold([first.clone(), second.clone()]).await;
    cluster.client.cancel(1).await.unwrap();
    assert!(cluster.failure(2).await.contains("where batch 1 would have ended"));
    change_leader(&mut cluster).await;
    assert!(cluster.failure(submit(&cluster, &third).await).await.contains("where batch 2 would have ended"));

    // The rewind is forwarded by a standby, and is still waiting when its leader dies.
    cluster.proof(submit(&cluster, &first).await).await;
    std::fs::write(cluster.dir().join("third"), &third).unwrap();
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    cluster.answers(&standby);
    cluster.hold([second.clone(), first.clone()]).await;
    let url = format!("http://{}", cluster.flag(&standby, "--api"));
    cluster.client.cancel(5).await.unwrap();
    succeeds(&mut cluster.tutti(&format!("submit third --rewind --url {url} --token-file credentials/token")));
    change_leader(&mut cluster).await;
    breaks_the_chain(&cluster, 6, 4).await;
    cluster.proof(7).await;
    change_leader(&mut cluster).await;
    breaks_the_chain(&cluster, submit(&cluster, &second).await, 7).await;
}

#[tokio::test]
async fn uploads_that_overlap_are_saved_in_the_order_of_their_chain() {
    let cluster = Cluster::start(&format!("{PAYMENTS} --coordinators 3 --coordinator-flag=--backlog-max=20")).await;
    cluster.prove(0).await;
    let batches: Vec<_> = (1..=6).map(|seed| (seed, cluster.generate(seed))).collect();
    let post = async |(seed, batch): &(u64, Bytes)| {
        // A stall of this machine can keep the batch before it away for seconds.
        eventually("it is saved", async || cluster.client.submit(batch.clone(), &seed.to_string()).await.is_ok()).await;
        assert_eq!(cluster.client.submit(batch.clone(), &seed.to_string()).await.unwrap().batch_id, seed + 1);
    };
    futures::future::join_all(batches.iter().rev().map(post)).await;
    cluster.proof(7).await;
}

/// The ledger is paused while both are proven, so the replay's proof is ready before its turn to be judged.
#[tokio::test]
async fn a_replay_fails_even_if_its_proof_is_ready_before_the_first_is_published() {
    let cluster = Cluster::start(&format!("{PAYMENTS} --coordinators 3 --members 3 {ALWAYS_ADMIT}")).await;
    let batch = cluster.generate(1);
    cluster.hold([batch.clone(), batch]).await;
    let signal_ledger = |how| cluster.names("ledger").iter().for_each(|name| cluster.signal_with_children(name, how));
    signal_ledger(Signal::STOP);
    cluster.signal_workers(Signal::CONT);
    cluster.workers_are_idle().await;
    signal_ledger(Signal::CONT);
    cluster.proof(1).await;
    breaks_the_chain(&cluster, 2, 1).await;
}

#[tokio::test]
async fn the_chain_and_a_cancel_hold_across_a_restore() {
    let mut cluster = Cluster::start(&format!("{PAYMENTS} {ALWAYS_ADMIT}")).await;
    let [first, second, third] = [1, 2, 3].map(|seed| cluster.generate(seed));
    cluster.proof(submit(&cluster, &first).await).await;
    cluster.hold([second.clone(), third.clone(), second.clone()]).await;
    cluster.client.cancel(3).await.unwrap();
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.end("coordinator-0", Signal::KILL).await;

    restore(&cluster, 100).await;
    cluster.restart("coordinator-0", &[]);
    cluster.signal_workers(Signal::CONT);
    cluster.proof(2).await;
    assert!(cluster.failure(3).await.contains("cancelled"));
    // The ledger that was lost may have cancelled batch 2, and proven this one.
    let outcome = tokio::time::timeout(PATIENCE, cluster.client.outcome(4)).await.expect("an outcome");
    assert!(matches!(outcome, Err(Error::OutcomeLost { .. })), "{outcome:?}");
    let State::Failed { reason } = cluster.client.batch(4).await.unwrap().state else { panic!("batch 4 was proven") };
    assert!(reason.contains("the last proof, that of batch 2, ended"), "{reason}");

    // The ids that the restore lost may have been proven, so the chain has no known end.
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    for batch in [&first, &third] {
        let reason = cluster.failure(submit(&cluster, batch).await).await;
        assert!(reason.contains("restore") && reason.contains("rewind"), "{reason}");
    }
    let rewinding = cluster.client.submit_rewinding(third, "rewinds").await.unwrap().batch_id;
    cluster.proof(rewinding).await;
    breaks_the_chain(&cluster, submit(&cluster, &first).await, rewinding).await;
}

#[tokio::test]
async fn a_restored_ledger_denies_no_proof_that_came_after_its_backup() {
    let mut cluster = Cluster::start(&format!("{PAYMENTS} {ALWAYS_ADMIT}")).await;
    let [first, second, third] = [1, 2, 3].map(|seed| cluster.generate(seed));
    cluster.proof(submit(&cluster, &first).await).await;
    cluster.hold([second.clone(), third.clone(), third]).await;
    cluster.client.cancel(3).await.unwrap();
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    cluster.signal_workers(Signal::CONT);
    cluster.proof(4).await;

    cluster.pause_workers();
    cluster.end("coordinator-0", Signal::KILL).await;
    restore(&cluster, 5).await;
    cluster.restart("coordinator-0", &[]);
    let assert_cancel_is_in_doubt = async |id| {
        let answer = cluster.client.cancel(id).await;
        assert!(matches!(answer, Err(Error::Rejected { status: 410, .. })), "batch {id}: {answer:?}");
    };
    cluster.client.cancel(3).await.unwrap();
    for id in [2, 5] {
        assert_cancel_is_in_doubt(id).await;
    }
    for (id, why) in [(2, "cancelled"), (4, "rewind"), (5, "does not hold this batch")] {
        let outcome = tokio::time::timeout(PATIENCE, cluster.client.outcome(id)).await.expect("an outcome");
        assert!(matches!(outcome, Err(Error::OutcomeLost { .. })), "batch {id}: {outcome:?}");
        let state = cluster.client.batch(id).await.unwrap().state;
        assert!(matches!(&state, State::Failed { reason } if reason.contains(why)), "batch {id}: {state:?}");
        assert_cancel_is_in_doubt(id).await;
    }

    // There is no doubt about the backup's own cancel, nor about a later batch.
    assert_eq!(cluster.client.submit_rewinding(second.clone(), "is cancelled").await.unwrap().batch_id, 6);
    for id in [3, 6] {
        cluster.client.cancel(id).await.unwrap();
        assert!(cluster.failure(id).await.contains("cancelled"));
    }
    cluster.signal_workers(Signal::CONT);
    cluster.proof(cluster.client.submit_rewinding(second, "rewinds").await.unwrap().batch_id).await;
}

#[tokio::test]
async fn a_batch_that_waits_shows_whether_it_may_rewind() {
    let cluster = Cluster::start(&format!("{PAYMENTS} {ALWAYS_ADMIT}")).await;
    let [first, second, third] = [1, 2, 3].map(|seed| cluster.generate(seed));
    cluster.proof(submit(&cluster, &first).await).await;
    cluster.hold([second]).await;
    cluster.client.submit_rewinding(third.clone(), "goes on").await.unwrap();
    submit(&cluster, &first).await; // It will fail.
    cluster.client.submit_rewinding(first, "goes back").await.unwrap();
    cluster.client.submit_rewinding(third, "replaces one that waits").await.unwrap();
    for id in 1..=6 {
        assert_eq!(cluster.client.batch(id).await.unwrap().rewinds, id >= 5, "batch {id}");
    }
}
