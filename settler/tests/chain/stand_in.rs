//! A rollup whose verifier takes anything, and whose queue is a list, so that a test can publish what it likes at once.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use alloy_consensus::TxEnvelope;
use alloy_eips::eip4844::{BLS_MODULUS, kzg_to_versioned_hash};
use alloy_primitives::{B256, U256, keccak256};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::{Json, Router};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::anvil::Anvil;
use crate::busy_pool::BusyPool;
use crate::gateway::Gateway;
use crate::nodes::Node;
use crate::rollup::*;
use crate::support::*;

pub const TAKES_ANYTHING: &str = "// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;
contract StandIn {
    bytes32 public keyDigest;
    constructor(bytes32 key) { keyDigest = key; }
    function verify(uint64, uint256[] calldata, bytes calldata) external pure {}
}";

const PAGE_OUTCOMES: usize = 1000;

pub fn word(number: u64) -> B256 {
    U256::from(number).into()
}

/// The contract starts from the state 0, with the verifier of the key 0.
pub async fn chain(rollup: &Rollup) -> Anvil {
    let mut chain = Anvil::start().await;
    let verifier = chain.deploy(&rollup.stand_in, &word(0)[..]).await;
    chain.deploy_settlement(&rollup.settlement, verifier, &[U256::ZERO; 2]).await;
    chain
}

/// The outcome of a batch between two states. Its blobs, which are full, go in `folder`.
pub fn published(folder: &Path, batch_id: u64, states: [u64; 2], blobs: u64) -> Value {
    let ([start, end], payments) = (states.map(word), word(blobs * 8192));
    let blobs = Vec::from_iter((1..=blobs).map(|number| word(number).repeat(4096)));
    let mut hashed = vec![start, end];
    for blob in &blobs {
        let commitment =
            c_kzg::ethereum_kzg_settings(0).blob_to_kzg_commitment(&c_kzg::Blob::from_bytes(blob).unwrap());
        hashed.push(kzg_to_versioned_hash(&commitment.unwrap()[..]));
    }
    let point = B256::from(U256::from_be_bytes(keccak256(hashed.concat()).0) % BLS_MODULUS);
    fs::write(folder.join(format!("{point}.blobs")), blobs.concat()).unwrap();
    let inputs = [start, start, end, end, point, word(0), payments];
    json!({ "batch_id": batch_id, "state": "published", "public_inputs": inputs, "proof": "0x", "key": word(0) })
}

pub struct Stage<'a> {
    rollup: &'a Rollup,
    pub chain: Anvil,
    pub gateway: Gateway,
    /// For the blobs.
    pub folder: TempDir,
    queue: Arc<Mutex<Queue>>,
    queue_url: String,
}

#[derive(Default)]
pub struct Queue {
    /// From the id 1 on.
    pub outcomes: Vec<Value>,
    /// The batches after those, which have no outcome yet.
    pub waiting: Vec<Value>,
    /// A request that starts before this id is refused.
    pub readable_from: usize,
    /// The status, once outcomes have been pruned. Those then get 410.
    pub pruned_status: Option<Value>,
    /// The only token that is taken. With none, any is.
    pub token: Option<&'static str>,
}

impl Queue {
    fn answer(&self, uri: &Uri, headers: &HeaderMap) -> (StatusCode, Json<Value>) {
        let problem = |status: StatusCode| {
            let detail = if status == StatusCode::NOT_FOUND { "no batch has id" } else { "" };
            (status, Json(json!({ "source": "tutti", "title": "", "status": status.as_u16(), "detail": detail })))
        };
        if let Some(status) = self.pruned_status.as_ref().filter(|_| uri.path().ends_with("status")) {
            return (StatusCode::OK, Json(status.clone()));
        }
        let id: usize = uri.to_string().rsplit(['=', '/']).next().unwrap().parse().unwrap();
        if self.token.is_some_and(|token| headers["authorization"] != format!("Bearer {token}")) {
            problem(StatusCode::UNAUTHORIZED)
        } else if id < self.readable_from {
            problem(if self.pruned_status.is_some() { StatusCode::GONE } else { StatusCode::FORBIDDEN })
        } else if uri.path().ends_with("outcomes") {
            (StatusCode::OK, Json(self.outcomes.iter().skip(id).take(PAGE_OUTCOMES).cloned().collect()))
        } else {
            let batch = self.outcomes.iter().chain(&self.waiting).nth(id - 1);
            batch.map_or(problem(StatusCode::NOT_FOUND), |it| (StatusCode::OK, Json(it.clone())))
        }
    }
}

impl<'a> Stage<'a> {
    pub async fn new(rollup: &'a Rollup) -> Stage<'a> {
        let (chain, queue) = (chain(rollup).await, Arc::<Mutex<Queue>>::default());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (queue_url, served) = (format!("http://{}", listener.local_addr().unwrap()), queue.clone());
        let routes = Router::new().fallback(async move |uri: Uri, headers: HeaderMap| {
            ([("tutti-ledger", "1")], served.lock().unwrap().answer(&uri, &headers))
        });
        tokio::spawn(axum::serve(listener, routes).into_future());
        let (gateway, folder) = (Gateway::start(&chain.url).await, tempfile::tempdir().unwrap());
        Stage { rollup, chain, gateway, folder, queue, queue_url }
    }

    pub fn settler(&self, flags: &str) -> Running {
        self.settler_behind(&self.gateway, flags)
    }

    pub fn settler_behind(&self, gateway: &Gateway, flags: &str) -> Running {
        let key = if flags.contains("--signer-url") { "" } else { "--key-file operator.key" };
        let flags = format!("{key} --blobs {} {flags}", self.folder.path().display());
        settler_of(&self.queue_url, self.rollup.cluster.dir(), &self.chain, &gateway.url, &flags)
    }

    pub fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap()
    }

    /// Returns the batch's id.
    pub fn publish(&self, states: [u64; 2], blobs: u64) -> u64 {
        let batch_id = self.queue().outcomes.len() as u64 + 1;
        self.queue().outcomes.push(published(self.folder.path(), batch_id, states, blobs));
        batch_id
    }

    /// A restore loses a batch. Returns the outcome that it had.
    pub fn lose(&self, batch_id: usize) -> Value {
        let lost = json!({ "batch_id": batch_id, "state": "failed", "reason": "", "lost": true });
        std::mem::replace(&mut self.queue().outcomes[batch_id - 1], lost)
    }

    /// From now on no block takes a transaction of the operator's. The pool starts empty.
    pub fn crowd(&self, node: Node) {
        self.gateway.record().pool = Some(BusyPool { node, first_nonce: 0, held: Default::default() });
    }

    pub fn held(&self) -> Vec<TxEnvelope> {
        self.gateway.record().pool.iter().flat_map(|pool| pool.held.values()).map(|(held, _)| held.clone()).collect()
    }

    pub async fn holds(&self, count: usize) -> Vec<TxEnvelope> {
        eventually(&format!("{count} transactions wait"), async || self.held().len() == count).await;
        self.held()
    }

    /// The chain has room again.
    pub async fn release(&self) {
        self.mine_held().await;
        self.gateway.record().pool = None;
        self.chain.mine().await; // What was sent meanwhile has been dropped, which a settler notices at the next block.
    }

    /// One block takes all that waits, up to a gap in the nonces.
    pub async fn mine_held(&self) {
        let waiting = self.gateway.record().pool.as_ref().unwrap().held.clone();
        for (_, raw) in (self.chain.paid_for().await..).map_while(|nonce| waiting.get(&nonce)) {
            self.chain.ask("eth_sendRawTransaction", json!([raw])).await;
        }
        self.chain.mine().await;
        let first_nonce = self.chain.paid_for().await;
        let mut record = self.gateway.record();
        let pool = record.pool.as_mut().unwrap();
        (pool.first_nonce, pool.held) = (first_nonce, pool.held.split_off(&first_nonce));
    }

    /// Waits until a lone settler has begun and ended a turn.
    pub async fn turn(&self) {
        self.gateway.record().methods.clear();
        let turns = || self.gateway.record().methods.iter().filter(|method| *method == "eth_getBlockByNumber").count();
        eventually("the settler takes a turn", async || turns() >= 3).await;
    }
}
