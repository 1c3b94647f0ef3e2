//! A batch that the rollup has abandoned is not settled while there is time to stop it.

use std::fs;

use alloy_consensus::{Transaction, TxEnvelope};
use serde_json::json;

use crate::nodes::Node;
use crate::rollup::*;
use crate::stand_in::{Stage, word};
use crate::support::*;

/// With these, a step's first bid is its last.
const LOW_CAPS: &str = "--fee-max 3 --blob-fee-max 1";

pub async fn are_replaced(stage: &Stage<'_>, abandoned: &[TxEnvelope]) {
    let is_gone = |old: &TxEnvelope| stage.held().iter().all(|held| held.input() != old.input());
    eventually("no abandoned batch waits", async || abandoned.iter().all(is_gone)).await;
}

/// A new settler has found an abandoned batch. A block takes its withdrawal, and whatever is before that.
pub async fn pass_the_fork(stage: &Stage<'_>, settler: &Running) {
    settler.says("sent a withdrawal").await;
    stage.chain.mine().await;
}

/// In each round some batches wait, and one with another count of blobs takes their place.
pub async fn is_withdrawn(rollup: &Rollup, node: Node) {
    let stage = Stage::new(rollup).await;
    let mut settler = stage.settler(LOW_CAPS);
    let mut settled = Vec::new();
    let rounds: [(&[u64], u64, bool); 4] = [(&[0, 0], 0, true), (&[0], 1, false), (&[2], 1, false), (&[1, 2], 0, true)];
    for (state, (abandoned_blobs, new_blobs, restarts)) in (0..).step_by(10).zip(rounds) {
        stage.crowd(node);
        for (start, &blobs) in (state..).zip(abandoned_blobs) {
            stage.publish([start, start + 1], blobs);
        }
        let abandoned = stage.holds(abandoned_blobs.len()).await;
        if restarts {
            settler.child.kill().await.unwrap();
        }
        let batch_id = stage.publish([state, state + 10], new_blobs);
        if restarts {
            settler = stage.settler(LOW_CAPS);
        }
        are_replaced(&stage, &abandoned).await;
        stage.release().await;
        stage.chain.mine_until(batch_id).await;
        settled.push(batch_id);
        assert_eq!(stage.chain.settled().await, settled, "on {node:?}");
        reports(&settler, &[("included_batch", batch_id), ("failing", 0)]).await;
    }
    assert_eq!(stage.chain.paid_for().await, 10, "on {node:?}");
}

pub async fn cannot_be_withdrawn(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.crowd(Node::Geth);
    stage.publish([0, 1], 0);
    let generous = stage.settler("--fee-max 6");
    let abandoned = stage.holds(1).await;
    drop(generous);
    stage.publish([0, 2], 0);
    let stingy = stage.settler("--fee-max 2");
    stingy.says("an abandoned batch may be settled").await;
    reports(&stingy, &[("failing", 1)]).await;
    drop(stingy);
    let _doubled = stage.settler("--fee-max 4");
    are_replaced(&stage, &abandoned).await;
}

/// Neither can tell the other's transactions from the abandoned one, and yet they get on.
pub async fn two_settlers_that_see_no_pool(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.crowd(Node::Besu);
    stage.publish([0, 1], 0);
    let _settlers = ["--gas-limit 1000000", "--gas-limit 1000001"].map(|flags| stage.settler(flags));
    let abandoned = stage.holds(1).await;
    stage.publish([0, 2], 0);
    are_replaced(&stage, &abandoned).await;
    while stage.chain.settled().await.is_empty() {
        assert!(stage.chain.paid_for().await < 10, "the settlers keep withdrawing each other's transactions");
        eventually("a transaction waits", async || !stage.held().is_empty()).await;
        stage.mine_held().await;
    }
    assert_eq!(stage.chain.settled().await, [2]);
}

/// No new proof exists yet, so no step could take the nonce. The node then drops the withdrawal.
pub async fn held_back(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.crowd(Node::Geth);
    stage.publish([0, 1], 0);
    stage.publish([1, 2], 0);
    let mut settler = stage.settler("");
    let waiting = stage.holds(2).await;
    settler.child.kill().await.unwrap();
    let settler = stage.settler("--hold-after 1 --in-flight-max 2");
    are_replaced(&stage, &waiting[1..]).await;
    assert_eq!(stage.held()[0], waiting[0]);
    stage.crowd(Node::Geth);
    stage.chain.mine().await;
    stage.holds(2).await;
    stage.release().await;
    reports(&settler, &[("included_batch", 1), ("failing", 0)]).await;
    stage.turn().await;
    assert_eq!((stage.chain.paid_for().await, stage.chain.pending().await), (2, 0));
}

/// The node drops the transaction while the queue is rewound out of the settler's sight.
pub async fn cut_off_from_the_cluster(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.crowd(Node::Reth);
    stage.publish([0, 1], 0);
    let settler = stage.settler("");
    stage.holds(1).await;
    stage.queue().readable_from = usize::MAX;
    settler.says("cannot read the queue").await;
    stage.publish([0, 2], 0);
    stage.gateway.record().pool = None;
    stage.chain.mine().await;
    stage.turn().await;
    assert_eq!(stage.chain.pending().await, 0);
    stage.queue().readable_from = 0;
    stage.chain.mine_until(2).await;
}

/// Batch 3 has rewound behind batch 2, and a restore has lost it.
pub async fn behind_a_lost_batch(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    for states in [[0, 1], [1, 2], [1, 3]] {
        stage.publish(states, 0);
    }
    let receipt = stage.lose(3);
    let settler = stage.settler("");
    reports(&settler, &[("proven_batch", 2)]).await;
    stage.publish([3, 4], 0);
    reports(&settler, &[("proven_batch", 4)]).await;
    settler.says("has lost batch 3, and no proofs lead").await;
    let sent = stage.gateway.record().sent.clone();
    assert!(sent.len() <= 4 && sent.iter().all(|it| it.input().len() == 4), "it has sent more than four withdrawals");
    drop(settler);

    let path = stage.folder.path().join("receipt.json");
    fs::write(&path, receipt.to_string()).unwrap();
    let _settler = stage.settler(&format!("--receipt {}", path.display()));
    stage.chain.mine_until(4).await;
    assert_eq!(stage.chain.settled().await, [1, 3, 4]);
}

/// The settler still has the lost proof, so it needs no receipt.
pub async fn behind_a_batch_that_is_lost_once_read(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    for states in [[0, 1], [1, 2], [1, 3]] {
        stage.publish(states, 0);
    }
    let settler = stage.settler("");
    pass_the_fork(&stage, &settler).await;
    settler.says("sent: settle batch 3").await;
    stage.lose(3);
    settler.says("its ledger has gone back").await;
    stage.turn().await;
    stage.chain.mine().await;
    assert_eq!(stage.chain.settled().await, [1, 3]);
}

/// Four weeks of a batch in every slot lie between the first proof and the one that rewinds behind it.
pub async fn behind_a_long_backlog(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 1], 0);
    let key = word(0).to_string();
    stage.queue().outcomes.extend((2..=200_000).map(|id| {
        json!({ "batch_id": id, "state": "published", "public_inputs": ["1", "1", "1", "1"], "proof": "0x", "key": key })
    }));
    let rewound = stage.publish([0, 2], 0);
    let settler = stage.settler("");
    pass_the_fork(&stage, &settler).await;
    let first = settler.says("sent: settle batch ").await;
    assert!(first.starts_with(&rewound.to_string()), "it sent batch {first}");
    stage.chain.mine_until(rewound).await;
    assert_eq!(stage.chain.settled().await, [rewound]);
}
