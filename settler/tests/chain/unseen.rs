//! What a settler withdraws, and what it leaves alone, while it sees only a part of the queue or of the pool.

use alloy_consensus::{SignableTransaction, Transaction, TxEnvelope};
use alloy_primitives::U256;
use axum::http::StatusCode;
use serde_json::{Value, json};

use crate::abandoned::{are_replaced, pass_the_fork};
use crate::gateway::Gateway;
use crate::nodes::Node;
use crate::rollup::*;
use crate::stand_in::{Stage, published};
use crate::support::{Running, eventually};

/// Batch 2 has replaced batch 1. The settler has used up the nonce 0, and its transaction for batch 2 waits.
async fn settler_past_a_fork(stage: &Stage<'_>) -> Running {
    stage.crowd(Node::Reth);
    stage.publish([0, 1], 0);
    stage.publish([0, 2], 0);
    let settler = stage.settler("");
    settler.says("sent a withdrawal").await;
    stage.mine_held().await;
    settler.says("sent: settle batch 2").await;
    settler
}

/// The queue is rewound once before the first settler is cut off, and once after.
pub async fn cut_off_beside_another_settler(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let cut_off = settler_past_a_fork(&stage).await;
    stage.queue().token = Some("other");
    cut_off.says("cannot read the queue").await;
    stage.publish([0, 3], 0);
    stage.gateway.record().pool.as_mut().unwrap().held.clear();
    let token = stage.folder.path().join("token");
    std::fs::write(&token, "other").unwrap();
    let sound = stage.settler(&format!("--token-file {}", token.display()));
    sound.says("sent a withdrawal").await;
    stage.mine_held().await;
    sound.says("sent: settle batch 3").await;
    drop(sound);
    stage.turn().await;
    stage.release().await;
    assert_eq!(stage.chain.settled().await, [3]);
}

pub async fn held_back_while_the_cluster_is_down(rollup: &Rollup) {
    for (node, blobs) in [(Node::Reth, 0), (Node::Geth, 1)] {
        let stage = Stage::new(rollup).await;
        stage.crowd(node);
        stage.publish([0, 1], blobs);
        let mut settler = stage.settler("");
        let waiting = stage.holds(1).await;
        settler.child.kill().await.unwrap();
        stage.queue().readable_from = usize::MAX;
        let settler = stage.settler("--hold-after 0");
        settler.says("cannot read the queue").await;
        assert!(settler.log().contains("sent a withdrawal"), "on {node:?}");
        are_replaced(&stage, &waiting).await;
    }
}

/// The node has lost the first transaction. A block could take the second as soon as the first was sent again.
async fn settler_after_a_gap(stage: &Stage<'_>) -> Running {
    stage.publish([0, 1], 0);
    stage.publish([1, 2], 0);
    let mut settler = stage.settler("");
    settler.says("sent: settle batch 2").await;
    settler.child.kill().await.unwrap();
    let second = *stage.gateway.record().sent[1].tx_hash();
    let raw = stage.chain.ask("eth_getRawTransactionByHash", json!([second])).await;
    stage.chain.ask("anvil_dropAllTransactions", json!([])).await;
    stage.chain.ask("eth_sendRawTransaction", json!([raw])).await;
    stage.settler("--hold-after 1")
}

pub async fn held_back_behind_a_gap(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let settler = settler_after_a_gap(&stage).await;
    settler.says("sent: settle batch 1").await;
    assert!(settler.log().split_once("sent: settle batch 1").unwrap().0.contains("sent a withdrawal"));
}

/// A block comes at the worst moment: just after the gap is filled, and before the settler can do more.
pub async fn held_back_behind_a_gap_that_the_node_hides(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.gateway.record().hides_pool = true;
    let _settler = settler_after_a_gap(&stage).await;
    let nonces = || Vec::from_iter(stage.gateway.record().sent[2..].iter().map(Transaction::nonce));
    eventually("the gap is filled", async || nonces().contains(&0)).await;
    assert!(nonces().iter().take_while(|&&nonce| nonce > 0).any(|&nonce| nonce == 1), "sent {:?}", nonces());
    stage.chain.mine_until(1).await;
    assert_eq!(stage.chain.settled().await, [1]);
}

/// No step fills the gap here, since the hold lets nothing through. A withdrawal does.
pub async fn a_withdrawal_fills_a_hidden_gap_last(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.gateway.record().hides_pool = true;
    stage.publish([0, 0], 0);
    stage.publish([0, 1], 0);
    let settler = stage.settler("--hold-after 0");
    settler.says("nonce=0").await;
    assert_eq!(Vec::from_iter(stage.gateway.record().sent.iter().map(Transaction::nonce)), [3, 2, 1, 0]);
}

/// The settlers are restarted in turn. One that has no hold yet sends the held batch, past the nonces that were used up.
pub async fn held_back_though_another_settler_sends_it_later(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.gateway.record().hides_pool = true;
    stage.publish([0, 1], 0);
    let held = stage.settler("--hold-after 0 --in-flight-max 1");
    held.says("nonce=0").await;
    stage.chain.mine().await;
    let other = stage.settler("");
    held.says("nonce=1").await;
    drop(other);
    stage.chain.mine().await;
    assert!(stage.chain.settled().await.is_empty());
}

/// The node has dropped both transactions, and a peer passes them on later. The hold lets one batch through, or none.
/// In the last round a restore has taken the held batch's proof away.
pub async fn held_back_though_the_node_has_dropped_it(rollup: &Rollup) {
    for (last, proofs) in [(0, 2), (1, 2), (1, 1)] {
        let stage = Stage::new(rollup).await;
        stage.publish([0, 1], 0);
        stage.publish([1, 2], 0);
        let mut settler = stage.settler("");
        settler.says("sent: settle batch 2").await;
        settler.child.kill().await.unwrap();
        stage.chain.ask("anvil_dropAllTransactions", json!([])).await;
        stage.gateway.record().sent.clear();
        stage.queue().outcomes.truncate(proofs);
        let settler = stage.settler(&format!("--hold-after {last}"));
        settler.says("nonce=3").await;
        let nonces = || Vec::from_iter(stage.gateway.record().sent.iter().map(Transaction::nonce));
        assert_eq!(nonces(), [0, 1, 2, 3]);
        stage.chain.mine().await;
        assert_eq!(stage.chain.settled().await, Vec::from_iter(1..=last));

        // Later proofs under the same hold cost nothing.
        stage.publish([2, 3], 0);
        stage.turn().await;
        stage.turn().await;
        assert_eq!(nonces(), [0, 1, 2, 3]);
    }
}

/// An earlier settler may have signed any batch. Each row has the batches' states, and the id of the one that lacks its blobs.
pub async fn unused_nonces_are_used_up_only_if_a_batch_could_take_them(rollup: &Rollup) {
    let rows: [(&[[u64; 2]], u64, &str, usize); 5] = [
        (&[[0, 1], [0, 2]], 2, "sent a withdrawal", 1),
        (&[[0, 1], [0, 2], [2, 3], [2, 4]], 2, "sent a withdrawal", 1),
        (&[[7, 1], [7, 2]], 2, "no proofs lead", 0),
        (&[[0, 1], [1, 2], [1, 3]], 1, "cannot settle batch 1", 1),
        (&[[0, 1], [1, 2], [2, 3]], 1, "cannot settle batch 1", 0),
    ];
    for (batches, stuck, words, withdrawals) in rows {
        let (stage, elsewhere) = (Stage::new(rollup).await, tempfile::tempdir().unwrap());
        for (id, &states) in (1..).zip(batches) {
            stage.queue().outcomes.push(published(elsewhere.path(), id, states, (id == stuck).into()));
        }
        let settler = stage.settler("");
        settler.says(words).await;
        stage.turn().await;
        stage.turn().await;
        assert_eq!(stage.gateway.record().sent.len(), withdrawals, "{batches:?}");
    }
}

/// Batch 2 replaces batch 1, which an earlier settler may have signed. It lacks gas, or ether, which a withdrawal does not.
pub async fn abandoned_while_its_replacement_cannot_be_sent(rollup: &Rollup) {
    for flags in ["--gas-limit 21000", "--gas-limit 16000000"] {
        let stage = Stage::new(rollup).await;
        stage.chain.fund(U256::from(5 * 10u64.pow(15))).await;
        stage.publish([0, 1], 0);
        stage.publish([0, 2], 0);
        let settler = stage.settler(flags);
        assert!(settler.says("sent a withdrawal").await.contains("nonce=0"), "{flags}");
        stage.chain.mine().await;
        settler.says("cannot settle batch 2").await;
    }
}

/// A settler sends batches 1 and 2, and is killed. Its node drops both transactions. Returns them, as a peer keeps them.
async fn kept_by_a_peer(stage: &Stage<'_>, blobs: u64) -> Vec<(TxEnvelope, Value)> {
    stage.crowd(Node::Reth);
    stage.publish([0, 1], blobs);
    stage.publish([1, 2], blobs);
    let mut settler = stage.settler("--fee-max 10");
    stage.holds(2).await;
    settler.child.kill().await.unwrap();
    std::mem::take(&mut stage.gateway.record().pool.as_mut().unwrap().held).into_values().collect()
}

/// The peer passes its transactions on, and they get each nonce that the node has nothing for. Then a block comes.
async fn mine_with(stage: &Stage<'_>, kept: Vec<(TxEnvelope, Value)>) {
    for (nonce, transaction) in (0..).zip(kept) {
        stage.gateway.record().pool.as_mut().unwrap().held.entry(nonce).or_insert(transaction);
    }
    stage.mine_held().await;
}

/// Batch 2 is abandoned, or held back. The restarted settler has too little gas for batch 1, which is sound. In the last
/// round it sends batch 1, but no pool would take the empty batch 3 behind that.
pub async fn abandoned_behind_a_batch_that_cannot_be_sent(rollup: &Rollup) {
    let rounds = [("--gas-limit 21000", 0, [1, 3]), ("--gas-limit 21000 --hold-after 1", 0, [2, 3]), ("", 1, [1, 1])];
    for (flags, blobs, third) in rounds {
        let stage = Stage::new(rollup).await;
        let kept = kept_by_a_peer(&stage, blobs).await;
        stage.publish(third, 0);
        let settler = stage.settler(flags);
        settler.says("settle batch 1").await;
        stage.turn().await;
        stage.turn().await;
        mine_with(&stage, kept).await;
        assert!(!stage.chain.settled().await.contains(&2), "with {flags:?}");
    }
}

/// The node has dropped only batch 2, which is abandoned. The restarted settler bids too little to replace batch 1.
pub async fn abandoned_behind_the_only_batch_that_the_node_has_kept(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let kept = kept_by_a_peer(&stage, 0).await;
    stage.gateway.record().pool.as_mut().unwrap().held.insert(0, kept[0].clone());
    stage.publish([1, 3], 0);
    let settler = stage.settler("");
    settler.says("another transaction has the nonce").await;
    stage.turn().await;
    mine_with(&stage, kept).await;
    stage.holds(1).await;
    stage.mine_held().await;
    assert_eq!(stage.chain.settled().await, [1, 3]);
}

/// Another settler settles batch 1, at which the first was stuck. Batch 3 can then follow the one withdrawal for its fork.
pub async fn nothing_is_withdrawn_for_a_step_that_is_stuck_no_more(rollup: &Rollup) {
    let (mut stage, elsewhere) = (Stage::new(rollup).await, tempfile::tempdir().unwrap());
    stage.queue().outcomes.push(published(elsewhere.path(), 1, [0, 1], 1));
    let stuck = stage.settler("");
    stuck.says("cannot settle batch 1").await;
    stage.turn().await;
    let its_node = std::mem::replace(&mut stage.gateway, Gateway::start(&stage.chain.url).await);
    its_node.record().error_page = Some(StatusCode::BAD_GATEWAY);
    stuck.says("HTTP status 502").await;

    stage.publish([1, 2], 0);
    stage.publish([1, 3], 0);
    published(stage.folder.path(), 1, [0, 1], 1);
    let mut other = stage.settler("--in-flight-max 1");
    other.says("sent: settle batch 1").await;
    other.child.kill().await.unwrap();
    stage.chain.mine().await;
    its_node.record().error_page = None;
    stage.chain.mine_until(3).await;
    assert_eq!((stage.chain.settled().await, stage.chain.paid_for().await), (vec![1, 3], 3));
}

/// The held batch lies beyond the steps in flight at first, as it seems to while the node is catching up.
pub async fn held_back_beyond_the_steps_in_flight(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    for states in [[0, 1], [1, 2], [2, 3]] {
        stage.publish(states, 0);
    }
    let settler = stage.settler("--hold-after 2 --in-flight-max 1");
    settler.says("sent: settle batch 1").await;
    stage.chain.mine_until(2).await;
    assert!(settler.says("sent a withdrawal").await.contains("nonce=2"));
    stage.chain.mine().await;
    stage.turn().await;
    stage.turn().await;
    assert_eq!(settler.log().matches("sent a withdrawal").count(), 1);
}

/// A rewind waits behind a backlog, whose proofs come one by one.
pub async fn proofs_before_a_waiting_rewind_are_paid_for_once(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 1], 0);
    stage.queue().waiting = vec![
        json!({ "batch_id": 2, "state": "proving" }),
        json!({ "batch_id": 3, "state": "accepted", "rewinds": true }),
    ];
    let settler = stage.settler("--in-flight-max 1");
    settler.says("sent a withdrawal").await;
    stage.chain.mine().await;
    stage.turn().await;
    {
        let mut queue = stage.queue();
        queue.waiting.remove(0);
        queue.outcomes.push(published(stage.folder.path(), 2, [1, 2], 0));
    }
    stage.turn().await;
    stage.turn().await;
    assert_eq!(settler.log().matches("sent a withdrawal").count(), 1);
}

/// Batch 1 lacks its blobs, so its nonce stays free, as a gap would be.
pub async fn a_hold_pays_once_though_a_sound_batch_is_stuck(rollup: &Rollup) {
    let (stage, elsewhere) = (Stage::new(rollup).await, tempfile::tempdir().unwrap());
    stage.gateway.record().hides_pool = true;
    stage.queue().outcomes.push(published(elsewhere.path(), 1, [0, 1], 1));
    stage.publish([1, 2], 0);
    let settler = stage.settler("--hold-after 1");
    settler.says("nonce=0").await;
    // No block has room for all their blobs.
    while stage.chain.pending().await > 0 {
        stage.chain.mine().await;
    }
    settler.says("cannot settle batch 1").await;
    stage.publish([2, 3], 0);
    stage.turn().await;
    stage.turn().await;
    assert_eq!(settler.log().matches("sent a withdrawal").count(), 4);
}

/// The settler has withdrawn its own batch 1. The node does not put that withdrawal back after a reorg.
pub async fn a_withdrawal_that_a_reorg_has_dropped(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let before = stage.chain.ask("evm_snapshot", json!([])).await;
    stage.publish([0, 1], 0);
    let settler = stage.settler("--in-flight-max 1");
    settler.says("sent: settle batch 1").await;
    stage.queue().waiting = vec![json!({ "batch_id": 2, "state": "proving", "rewinds": true })];
    settler.says("sent a withdrawal").await;
    stage.chain.mine().await;
    stage.turn().await;
    stage.turn().await;
    stage.chain.ask("evm_revert", json!([before])).await;
    stage.chain.mine().await; // The new branch's first block.
    let is_withdrawn = async || stage.chain.pending().await + stage.chain.paid_for().await > 0;
    eventually("the nonce is withdrawn again", is_withdrawn).await;
    stage.chain.mine().await;
    assert_eq!((stage.chain.settled().await, stage.chain.paid_for().await), (vec![], 1));
}

/// Batch 3 rewinds behind batch 2, and has no proof yet, or has lost it in a restore.
pub async fn behind_a_rewind_that_waits(rollup: &Rollup) {
    for starts_after_it in [true, false] {
        let stage = Stage::new(rollup).await;
        let save_rewind =
            || stage.queue().waiting = vec![json!({ "batch_id": 3, "state": "proving", "rewinds": true })];
        stage.publish([0, 1], 0);
        stage.publish([1, 2], 0);
        if starts_after_it {
            save_rewind();
        }
        let settler = stage.settler("");
        settler.says(if starts_after_it { "following" } else { "sent: settle batch 2" }).await;
        save_rewind();
        stage.turn().await;
        stage.turn().await;
        stage.chain.mine().await;
        assert!(stage.chain.settled().await.is_empty());
        stage.queue().outcomes.push(published(stage.folder.path(), 3, [1, 3], 0));
        stage.queue().waiting.clear();
        stage.chain.mine_until(3).await;
        assert_eq!(stage.chain.settled().await, [1, 3]);
    }
}

/// Batch 3 rewinds behind batch 2 while the signer has that one's transaction.
pub async fn a_rewind_while_the_signer_stalls(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let (token, url) = (stage.folder.path().join("signer.token"), &stage.gateway.url);
    std::fs::write(&token, crate::gateway::SECRET).unwrap();
    let settler = stage.settler(&format!("--signer-url {url} --signer-token-file {}", token.display()));
    stage.chain.mine_until(stage.publish([0, 1], 0)).await;
    stage.turn().await;
    stage.gateway.record().methods.clear();
    let stall = stage.gateway.signer_stall.lock().await;
    stage.publish([1, 2], 0);
    let is_asked = async || stage.gateway.record().methods.contains(&"eth_signTransaction".into());
    eventually("the signer has batch 2", is_asked).await;
    stage.publish([1, 3], 0);
    stage.gateway.record().sent.clear();
    drop(stall);
    stage.turn().await;
    assert!(!settler.log().contains("sent: settle batch 2"));
    assert_eq!(stage.gateway.record().sent.len(), 1);
    stage.chain.mine_until(3).await;
    assert_eq!(stage.chain.settled().await, [1, 3]);
}

/// Batch 3 has rewound behind batch 2, and a restore takes it back to before its proof.
pub async fn behind_a_batch_that_waits_again(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    for states in [[0, 1], [1, 2], [1, 3]] {
        stage.publish(states, 0);
    }
    let settler = stage.settler("");
    pass_the_fork(&stage, &settler).await;
    settler.says("sent: settle batch 3").await;
    stage.queue().outcomes.pop();
    settler.says("its ledger has gone back").await;
    stage.turn().await;
    stage.chain.mine().await;
    assert_eq!(stage.chain.settled().await, [1, 3]);
    stage.publish([1, 3], 0);
    stage.chain.mine_until(stage.publish([3, 4], 0)).await;
}

/// A restore has lost the only unsettled batch, or taken it back to before its proof. Geth hides what has blobs.
pub async fn held_back_after_a_restore(rollup: &Rollup) {
    for (node, is_lost) in [(Node::Geth, true), (Node::Geth, false), (Node::Reth, false)] {
        let stage = Stage::new(rollup).await;
        stage.crowd(node);
        stage.publish([0, 1], 1);
        let mut settler = stage.settler("");
        let waiting = stage.holds(1).await;
        settler.child.kill().await.unwrap();
        stage.lose(1);
        stage.queue().outcomes.truncate(is_lost.into());
        let settler = stage.settler("--hold-after 0");
        settler.says("following").await;
        stage.turn().await;
        assert!(settler.log().contains("sent a withdrawal"), "on {node:?}");
        are_replaced(&stage, &waiting).await;
    }
}

/// The queue has an abandoned batch, and the other settler raises the fees of a sound one.
pub async fn outbid_by_another_settler(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let settler = settler_past_a_fork(&stage).await;
    stage.gateway.record().pool.as_mut().unwrap().node = Node::Besu;
    stage.turn().await;
    {
        let mut record = stage.gateway.record();
        let (held, _) = record.pool.as_mut().unwrap().held.get_mut(&1).unwrap();
        let (mut raised, signature, _) = held.as_eip1559().unwrap().clone().into_parts();
        raised.max_fee_per_gas += 1;
        *held = raised.into_signed(signature).into();
    }
    stage.turn().await;
    assert_eq!(settler.log().matches("sent a withdrawal").count(), 1);
}

/// The queue is rewound while the settler is down, and prunes the abandoned batch.
pub async fn abandoned_and_pruned(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.crowd(Node::Reth);
    stage.publish([0, 1], 0);
    let mut settler = stage.settler("");
    let waiting = stage.holds(1).await;
    settler.child.kill().await.unwrap();
    stage.publish([0, 2], 0);
    let mut status: serde_json::Value = serde_json::from_str(&rollup.cluster.run("status --json").await).unwrap();
    status["last_pruned"] = json!(1);
    stage.queue().pruned_status = Some(status);
    stage.queue().readable_from = 1;
    let settler = stage.settler("");
    settler.says("cannot read the queue").await;
    stage.turn().await;
    assert!(settler.log().contains("sent a withdrawal"));
    are_replaced(&stage, &waiting).await;
}
