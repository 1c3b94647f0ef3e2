//! A node or a queue whose answers are late, partial or missing makes the settler wait, and never leaves a batch to be
//! settled that should be withdrawn.

use axum::http::StatusCode;
use serde_json::json;

use crate::abandoned::are_replaced;
use crate::nodes::Node;
use crate::rollup::*;
use crate::stand_in::Stage;

pub async fn a_node_that_is_down_at_the_start_and_then_behind(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let early = stage.chain.ask("eth_getBlockByNumber", json!(["latest", false])).await;
    stage.gateway.record().error_page = Some(StatusCode::TOO_MANY_REQUESTS);
    let settler = stage.settler("--confirmations 1");
    settler.says("HTTP status 429").await;
    stage.gateway.record().error_page = None;
    stage.chain.mine_until(stage.publish([0, 1], 0)).await;
    reports(&settler, &[("confirmed_batch", 1)]).await;

    stage.gateway.record().lags_at = Some(early);
    settler.says("the Ethereum node is behind").await;
    reports(&settler, &[("included_batch", 1), ("confirmed_batch", 1), ("failing", 1)]).await;
    stage.gateway.record().lags_at = None;
    stage.chain.mine_until(stage.publish([1, 2], 0)).await;
    assert!(!settler.log().contains("reorg"));
}

/// The node has no old states, and says so with an error or with an empty answer. The queue's first outcome is out of reach.
pub async fn a_node_with_no_old_states(rollup: &Rollup) {
    for answer in [Err("missing trie node".into()), Ok(json!("0x"))] {
        let stage = Stage::new(rollup).await;
        let settler = stage.settler("--confirmations 1");
        stage.chain.mine_until(stage.publish([0, 1], 0)).await;
        reports(&settler, &[("confirmed_batch", 1)]).await;
        stage.queue().readable_from = 1;
        stage.gateway.record().old_state = Some(answer);
        stage.crowd(Node::Reth);
        stage.chain.mine().await;
        stage.publish([1, 2], 0);
        let abandoned = stage.holds(1).await;
        stage.publish([1, 3], 0);
        are_replaced(&stage, &abandoned).await;
        reports(&settler, &[("confirmed_batch", 1)]).await;
    }
}

/// A restore with a high `--last-id` has lost the id 3, behind batch 2, which still waits.
pub async fn a_lost_id_behind_a_waiting_batch(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.crowd(Node::Reth);
    stage.publish([0, 1], 0);
    let mut settler = stage.settler("");
    let waiting = stage.holds(1).await;
    settler.child.kill().await.unwrap();
    stage.queue().waiting = vec![
        json!({ "batch_id": 2, "state": "accepted" }),
        json!({ "batch_id": 3, "state": "failed", "reason": "", "lost": true }),
    ];
    let _settler = stage.settler("--hold-after 0");
    are_replaced(&stage, &waiting).await;
}

/// The node drops a transaction at the highest bid, which a peer keeps. Its batch is abandoned, with a restart or without.
pub async fn a_peer_keeps_a_transaction_that_the_node_has_dropped(rollup: &Rollup) {
    for (restarts, blobs) in [(true, 0), (true, 1), (false, 1)] {
        let stage = Stage::new(rollup).await;
        stage.crowd(Node::Geth);
        stage.publish([0, 1], blobs);
        let mut settler = stage.settler("--raise-after 1");
        stage.holds(1).await;
        for raises in 1.. {
            if settler.log().contains("will not be raised again") {
                break;
            }
            stage.chain.mine().await;
            reports(&settler, &[("fee_raises_total", raises)]).await;
        }
        if restarts {
            settler.child.kill().await.unwrap();
        }
        let mut peer = stage.gateway.record().pool.take().unwrap();
        stage.crowd(Node::Geth);
        stage.publish([0, 2], blobs);
        if restarts {
            settler = stage.settler("");
        }
        stage.holds(1).await;
        let (_, raw) = stage.gateway.record().pool.as_ref().unwrap().held[&0].clone();
        assert!(peer.answer("eth_sendRawTransaction", &json!([raw])).unwrap().is_ok(), "{}", settler.log());
    }
}
