//! A batch with six blobs. To prove one would take a fleet, so the queue and the verifier are stand-ins.

use std::fs;

use alloy_eips::eip4844::{BLS_MODULUS, kzg_to_versioned_hash};
use alloy_primitives::{B256, U256, keccak256};
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::anvil::{Anvil, compile};
use crate::rollup::*;

const PAYMENTS: u64 = 6 * 8192;
const TAKES_ANYTHING: &str = "// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;
contract StandIn {
    bytes32 public keyDigest;
    function verify(uint64, uint256[] calldata, bytes calldata) external pure {}
}";

pub async fn settles_after_pruned_outcomes(rollup: &Rollup) {
    let word = |number: u64| B256::from(U256::from(number));
    let blobs = Vec::from_iter((1..=6).map(|number| word(number).repeat(4096)));
    let mut hashed = vec![word(2), word(4)];
    for blob in &blobs {
        let commitment =
            c_kzg::ethereum_kzg_settings(0).blob_to_kzg_commitment(&c_kzg::Blob::from_bytes(blob).unwrap());
        hashed.push(kzg_to_versioned_hash(&commitment.unwrap()[..]));
    }
    let point = B256::from(U256::from_be_bytes(keccak256(hashed.concat()).0) % BLS_MODULUS);
    let dir = rollup.cluster.dir();
    fs::write(dir.join(format!("{point}.blobs")), blobs.concat()).unwrap();
    fs::write(dir.join("StandIn.sol"), TAKES_ANYTHING).unwrap();

    let mut chain = Anvil::start().await;
    let verifier = chain.deploy(&compile(&dir.join("StandIn.sol"), "StandIn").await, &[]).await;
    chain.deploy_settlement(&rollup.settlement, verifier, &[1, 2].map(U256::from)).await;
    let inputs = [word(1), word(2), word(3), word(4), point, word(0), word(PAYMENTS)];
    let batch = json!({ "batch_id": 9, "state": "published", "public_inputs": inputs, "proof": "0x", "key": word(0) });
    let status = serde_json::from_str(&rollup.cluster.run("status --json --wait-ready").await).unwrap();
    let url = pruned_queue(batch, status).await;

    let _settler = settler_of(&url, dir, &chain, &chain.url, "--key-file operator.key --blobs .");
    chain.mine_until(9).await;
    assert_eq!(chain.paid_for().await, 1);
}

/// The URL of a queue that has only batch 9 left.
async fn pruned_queue(batch: Value, mut status: Value) -> String {
    status["last_pruned"] = 8.into();
    let page = json!([batch]);
    let outcomes = async move |uri: Uri| match uri.query() {
        Some("after=8") => (StatusCode::OK, Json(page)),
        Some("after=9") => (StatusCode::OK, Json(json!([]))),
        _ => (StatusCode::GONE, Json(json!({ "title": "Gone", "status": 410, "detail": "pruned" }))),
    };
    let routes = Router::new()
        .route("/v1/queues/default/outcomes", get(outcomes))
        .route("/v1/queues/default/batches/8", get(StatusCode::GONE))
        .route("/v1/queues/default/batches/9", get(Json(batch)))
        .route("/v1/queues/default/status", get(Json(status)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}
