//! How the settler and the sequencer read Ethereum. A node's answer is not the chain: a URL may lead to several nodes, and
//! each may lag, limit its clients, prune or fail.
//!
//! - State is read at one block, which is named by its hash. So any node gives the same answer, or none.
//! - A head that is lower than one already seen is no answer. After a reorg, the chain soon passes that height again.
//! - Every error from here means "not known yet". The caller says so, waits, and concludes nothing.

use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U64};
use alloy_rpc_client::RpcClient;
use alloy_sol_types::SolCall;
use alloy_transport::{RpcError, TransportError};
use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tracing::warn;

use super::rpc::node_error;

/// Before each further try of a read. A look at the chain takes many reads, and would rarely end if one refusal spoilt it.
const PAUSES_MS: [u64; 4] = [100, 300, 1000, 2000];
const START_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Node(pub RpcClient);

/// One of Ethereum's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Header {
    pub number: U64,
    pub hash: B256,
    pub timestamp: U64,
    pub base_fee_per_gas: Option<U64>,
}

/// What a call has returned, or else what it has reverted with.
pub type Answer = Result<Bytes, Bytes>;

impl Node {
    pub async fn chain_id(&self) -> Result<u64> {
        Ok(self.ask::<U64>("eth_chainId", json!([])).await.map_err(node_error)?.to())
    }

    /// The latest block, unless its number is below `reached`, which the chain is known to have reached.
    pub async fn head(&self, reached: u64) -> Result<Header> {
        let head = self.block("latest").await?;
        ensure!(head.number.to::<u64>() >= reached, "the Ethereum node is behind: it lacks block {reached}");
        Ok(head)
    }

    /// By its tag, or its number in hex.
    pub async fn block(&self, name: &str) -> Result<Header> {
        let block: Option<Header> = self.ask("eth_getBlockByNumber", json!([name, false])).await.map_err(node_error)?;
        block.with_context(|| format!("the Ethereum node has no block `{name}`"))
    }

    /// `None` if there is no contract with that function at the address.
    pub async fn view<C: SolCall>(&self, to: Address, call: C, block: B256) -> Result<Option<C::Return>> {
        let answer = self.call(json!({ "to": to, "data": Bytes::from(call.abi_encode()) }), block).await?;
        Ok(answer.ok().and_then(|data| C::abi_decode_returns(&data).ok()))
    }

    pub async fn call(&self, transaction: Value, block: B256) -> Result<Answer> {
        match self.ask("eth_call", json!([transaction, { "blockHash": block }])).await {
            Ok(data) => Ok(Ok(data)),
            Err(error) => revert_data(&error).map(Err).ok_or_else(|| node_error(error)),
        }
    }

    async fn ask<T>(&self, method: &'static str, params: Value) -> Result<T, TransportError>
    where
        T: DeserializeOwned + std::fmt::Debug + Send + Sync + Unpin + 'static,
    {
        let mut pauses = PAUSES_MS.into_iter();
        loop {
            match (self.0.request(method, params.clone()).await, pauses.next()) {
                (Err(error), Some(pause)) if revert_data(&error).is_none() => {
                    tokio::time::sleep(Duration::from_millis(pause)).await
                }
                (answer, _) => return answer,
            }
        }
    }
}

/// Nodes agree on no code for a revert, only on the word.
fn revert_data(error: &TransportError) -> Option<Bytes> {
    match error {
        RpcError::ErrorResp(error) if error.message.contains("revert") => {
            Some(error.as_revert_data().unwrap_or_default())
        }
        _ => None,
    }
}

/// Repeats a read that a program cannot start without, and logs each new reason for the wait.
pub async fn wait_for<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> T {
    let mut last_reason = String::new();
    loop {
        match read().await.map_err(|error| format!("{error:#}")) {
            Ok(answer) => return answer,
            Err(reason) if reason == last_reason => {}
            Err(reason) => {
                warn!("waiting to start, since {reason}");
                last_reason = reason;
            }
        }
        tokio::time::sleep(START_PAUSE).await;
    }
}
