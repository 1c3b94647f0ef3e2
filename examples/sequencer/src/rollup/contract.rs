//! What the sequencer reads of contracts/Rollup.sol. Each read names its block by hash.

use std::ops::Range;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U64};
use alloy_rpc_client::RpcClient;
use alloy_sol_types::{SolCall, sol};
use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, stream, try_join};
use serde::Deserialize;
use serde_json::json;
use tutti_payments::{CheckpointWords, Kind, Operation, domain_of};

use super::rpc::{self, node_error};

/// How many requests are read at once.
const READS_AT_ONCE: usize = 16;
const READ_TRIES_MAX: u32 = 4;
const READ_PAUSE: Duration = Duration::from_secs(1);

sol! {
    function domain() returns (uint256);
    function frozen() returns (bool);
    function root() returns (bytes32);
    function paymentsHash() returns (bytes32);
    function head() returns (uint64);
    function tail() returns (uint64);
    function queue(uint64 number) returns (uint128 record, uint64 time, bool refunded);
    function keys(uint32 index) returns (bytes32);
}

pub struct Contract {
    node: RpcClient,
    pub chain_id: u64,
    pub address: Address,
}

/// One of Ethereum's.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Header {
    pub number: U64,
    pub hash: B256,
    pub timestamp: U64,
}

impl Contract {
    /// Fails unless the contract is there, and expects signatures that name this chain and this address.
    pub async fn connect(url: &str, address: Address) -> Result<Self> {
        let node = rpc::connect(url, None).context("cannot use --rpc")?;
        let chain_id = node.request_noparams::<U64>("eth_chainId").await.map_err(node_error)?.to();
        let contract = Contract { node, chain_id, address };
        let advice = || format!("chain {chain_id} has no rollup's contract at {address}; check --rpc and --contract");
        let domain = contract.call(domainCall {}, &contract.block("latest").await?).await.with_context(advice)?;
        ensure!(
            domain == contract.domain(),
            "the domain that {address} expects is not that of chain {chain_id}; check --rpc"
        );
        Ok(contract)
    }

    pub fn domain(&self) -> u128 {
        domain_of(self.chain_id, self.address.into())
    }

    /// By its tag.
    pub async fn block(&self, tag: &str) -> Result<Header> {
        self.find_block(tag).await?.with_context(|| format!("the node has no block `{tag}`"))
    }

    /// Whether a block is still in the node's chain.
    pub async fn has(&self, block: &Header) -> Result<bool> {
        Ok(self.find_block(&format!("{:#x}", block.number)).await?.is_some_and(|found| found.hash == block.hash))
    }

    async fn find_block(&self, name: &str) -> Result<Option<Header>> {
        self.node.request("eth_getBlockByNumber", json!([name, false])).await.map_err(node_error)
    }

    /// The state that it has settled.
    pub async fn settled(&self, at: &Header) -> Result<CheckpointWords> {
        let (root, payments_hash) = try_join!(self.call(rootCall {}, at), self.call(paymentsHashCall {}, at))?;
        Ok([root.0, payments_hash.0])
    }

    pub async fn is_frozen(&self, at: &Header) -> Result<bool> {
        self.call(frozenCall {}, at).await
    }

    /// The numbers of the requests that it has not settled.
    pub async fn unsettled(&self, at: &Header) -> Result<Range<u64>> {
        let (head, tail) = try_join!(self.call(headCall {}, at), self.call(tailCall {}, at))?;
        Ok(head..tail)
    }

    /// How many requests it has had. That is 0 before it was deployed.
    pub async fn tail(&self, at: &Header) -> Result<u64> {
        let answer = self.answer(&tailCall {}, at).await?;
        Ok(if answer.is_empty() { 0 } else { tailCall::abi_decode_returns(&answer)? })
    }

    /// Each of these requests, with its time. Anyone can queue more than a node will serve at once, so a read that fails
    /// is tried again after a pause.
    pub fn requests(&self, numbers: Range<u64>, at: &Header) -> impl Stream<Item = Result<(Operation, u64)>> {
        let patiently = move |number| async move {
            for _ in 1..READ_TRIES_MAX {
                match self.request(number, at).await {
                    Ok(request) => return Ok(request),
                    Err(_) => tokio::time::sleep(READ_PAUSE).await,
                }
            }
            self.request(number, at).await
        };
        stream::iter(numbers).map(patiently).buffered(READS_AT_ONCE)
    }

    pub async fn request(&self, number: u64, at: &Header) -> Result<(Operation, u64)> {
        let queueReturn { record, time, .. } = self.call(queueCall { number }, at).await?;
        let key = match Operation::of_record(record) {
            Some(Operation { kind: Kind::SignUp, from, .. }) => self.call(keysCall { index: from }, at).await?,
            _ => B256::ZERO,
        };
        let request = Operation::of_request(number, record, &key.0);
        Ok((request.with_context(|| format!("number {number} of the contract's queue is not a request"))?, time))
    }

    async fn call<C: SolCall>(&self, call: C, at: &Header) -> Result<C::Return> {
        let answer = self.answer(&call, at).await?;
        C::abi_decode_returns(&answer).ok().with_context(|| format!("the contract gave no answer to {}", C::SIGNATURE))
    }

    async fn answer(&self, call: &impl SolCall, at: &Header) -> Result<Bytes> {
        let params = json!([{ "to": self.address, "data": Bytes::from(call.abi_encode()) }, { "blockHash": at.hash }]);
        self.node.request("eth_call", params).await.map_err(node_error)
    }
}
