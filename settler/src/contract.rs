//! Reads the settlement contract through an Ethereum node.

use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_provider::{Provider, RootProvider};
use alloy_rpc_types_eth::{TransactionInput, TransactionRequest};
use alloy_sol_types::{SolCall, SolError, SolInterface};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tokio::time::timeout;

use crate::abi::{Base, Checkpoint, Plain, Rollup, WithBlobs};
use crate::blobs::Owners;
use crate::bridge::Request;
use crate::chain::Node;
use crate::rpc::node_error;

const READS_MAX: u32 = 5;
const REQUESTS_AT_ONCE: usize = 16;
/// For a read that a turn can do without. It is less than a block's time, since no transaction is withdrawn meanwhile.
const SIDE_READ_TIME_MAX: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct Contract {
    chain: Node,
    /// The same node, for its pool and its events.
    pub node: RootProvider,
    pub chain_id: u64,
    pub address: Address,
    pub operator: Address,
    /// The first contracts have only `settle`.
    pub has_settle_from: bool,
    /// Whether it is a `Rollup`, with a queue of users' requests.
    has_requests: bool,
}

/// The contract and its operator, all as of one block.
#[derive(Clone, Copy)]
pub struct Position {
    pub block_hash: B256,
    pub block_number: u64,
    pub base_fee: u128,
    pub nonce: u64,
    pub last_batch: u64,
    pub state: Checkpoint,
    pub verifier: Address,
    /// The number of the oldest unserved request.
    pub next_request: u64,
    /// When the oldest unserved request was made, in seconds since 1970. It is 0 if none waits.
    pub oldest_request: u64,
}

impl Contract {
    pub async fn connect(chain: Node, address: Address) -> Result<Contract> {
        let (node, chain_id, block) =
            (RootProvider::new(chain.0.clone()), chain.chain_id().await?, chain.head(0).await?.hash);
        let mut contract = Contract {
            chain,
            node,
            chain_id,
            address,
            operator: Address::ZERO,
            has_settle_from: false,
            has_requests: false,
        };
        contract.operator = contract.get(Base::operatorCall {}, block).await?;
        contract.has_requests = contract.revert_of(Rollup::headCall {}.abi_encode(), block).await?.is_none();
        contract.has_settle_from = contract.has_requests || contract.knows_settle_from(block).await?;
        Ok(contract)
    }

    /// A contract that has the function turns a stranger away by name. One that lacks it reverts with nothing.
    async fn knows_settle_from(&self, block: B256) -> Result<bool> {
        let (zero, none) = (U256::ZERO, Bytes::new);
        let start = Checkpoint { root: zero, paymentsHash: zero };
        for input in [
            Plain::settleFromCall::new((start, 0, zero, zero, none())).abi_encode(),
            WithBlobs::settleFromCall::new((start, 0, zero, zero, 0, none(), none())).abi_encode(),
        ] {
            if self.revert_of(input, block).await?.is_some_and(|data| data[..] == Base::NotOperator::SELECTOR) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For a call that must revert or return a value.
    async fn revert_of(&self, input: Vec<u8>, block: B256) -> Result<Option<Bytes>> {
        match self.chain.call(json!(request(self.address, input)), block).await? {
            Ok(data) if data.is_empty() => bail!("the Ethereum node gave an empty answer"),
            answer => Ok(answer.err()),
        }
    }

    /// The position at the chain's head. `last` saves reading it again if the head has not moved.
    pub async fn position(&self, last: Option<Position>) -> Result<Position> {
        for _ in 0..READS_MAX {
            if let Some(position) = self.try_position(last).await? {
                return Ok(position);
            }
        }
        bail!("the Ethereum node keeps giving different answers about one block")
    }

    /// A nonce from one block and a state from another would send a step twice. So the block is named by its hash. Anvil
    /// answers from a block that it is making all the same, so this is `None` if the nonce moves while the state is read.
    async fn try_position(&self, last: Option<Position>) -> Result<Option<Position>> {
        let head = self.chain.head(last.map_or(0, |last| last.block_number)).await?;
        if let Some(last) = last.filter(|last| last.block_hash == head.hash) {
            return Ok(Some(last));
        }
        let block = head.hash;
        let read_nonce = async || self.node.get_transaction_count(self.operator).hash(block).await.map_err(node_error);
        let nonce = read_nonce().await?;
        let (last_batch, root, payments_hash, verifier, (next_request, oldest_request)) = tokio::try_join!(
            self.get(Base::lastBatchIdCall {}, block),
            self.get(Base::rootCall {}, block),
            self.get(Base::paymentsHashCall {}, block),
            self.get(Base::verifierCall {}, block),
            self.oldest_request(block),
        )?;
        let position = Position {
            block_hash: head.hash,
            block_number: head.number.to(),
            base_fee: head.base_fee_per_gas.context("the chain has no base fee (EIP-1559)")?.to(),
            nonce,
            last_batch,
            state: Checkpoint { root, paymentsHash: payments_hash },
            verifier,
            next_request,
            oldest_request,
        };
        Ok((read_nonce().await? == nonce).then_some(position))
    }

    /// Its number and its time.
    async fn oldest_request(&self, block: B256) -> Result<(u64, u64)> {
        if !self.has_requests {
            return Ok((0, 0));
        }
        let number = self.get(Rollup::headCall {}, block).await?;
        Ok((number, self.get(Rollup::queueCall { number }, block).await?.time))
    }

    /// The last batch and the state in an earlier block. `None` if the node knows of no contract there.
    pub async fn settled_at(&self, block_number: u64) -> Result<Option<(u64, Checkpoint)>> {
        let read = async |input: Vec<u8>| {
            let answer = self.node.call(request(self.address, input)).number(block_number).await.map_err(node_error)?;
            anyhow::Ok((answer.len() == U256::BYTES).then(|| U256::from_be_slice(&answer)))
        };
        let reads = async {
            let Some(id) = read(Base::lastBatchIdCall {}.abi_encode()).await? else { return Ok(None) };
            let root = read(Base::rootCall {}.abi_encode()).await?;
            let state = root.zip(read(Base::paymentsHashCall {}.abi_encode()).await?);
            Ok(state.map(|(root, hash)| (id.saturating_to(), Checkpoint { root, paymentsHash: hash })))
        };
        timeout(SIDE_READ_TIME_MAX, reads).await.context("the Ethereum node does not answer")?
    }

    /// Whether the contract is seen to have these requests, from the number `first` on.
    pub async fn has_requests(&self, first: u64, requests: impl Iterator<Item = Request>, at: &Position) -> bool {
        let check = async |(number, Request { record, sign_up })| {
            ensure!(self.get(Rollup::queueCall { number }, at.block_hash).await?.record == record);
            if let Some((index, key)) = sign_up {
                ensure!(self.get(Rollup::keysCall { index }, at.block_hash).await? == key);
            }
            Ok(())
        };
        let checks = stream::iter((first..).zip(requests)).map(check).buffer_unordered(REQUESTS_AT_ONCE);
        matches!(timeout(SIDE_READ_TIME_MAX, checks.try_collect()).await, Ok(Ok(())))
    }

    /// Fails unless these accounts are their owners'. After a reorg, the contract would take a stranger's copy of a sign-up.
    pub async fn check_owners(&self, owners: &Owners, at: &Position) -> Result<()> {
        let check = async |(&index, &owner)| {
            let now = self.get(Rollup::accountsCall { index }, at.block_hash).await?.owner;
            ensure!(
                now == owner,
                "account {index} is {now}'s, and was {owner}'s when the batch was made. If a reorg has changed that, the \
                 sequencer says what to do"
            );
            Ok(())
        };
        stream::iter(owners).map(check).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    pub async fn get<C: SolCall>(&self, call: C, block: B256) -> Result<C::Return> {
        self.view(self.address, call, block).await?.with_context(|| {
            format!(
                "the node shows no settlement contract at {} on chain {}; check --contract and --rpc",
                self.address, self.chain_id
            )
        })
    }

    /// `None` if there is no contract with that function at the address.
    pub async fn view<C: SolCall>(&self, to: Address, call: C, block: B256) -> Result<Option<C::Return>> {
        self.chain.view(to, call, block).await
    }

    /// Runs a transaction at no cost, and fails with the contract's error if it would revert.
    pub async fn rehearse(&self, transaction: TransactionRequest, at: &Position) -> Result<()> {
        let Err(data) = self.chain.call(json!(transaction), at.block_hash).await? else { return Ok(()) };
        match Base::BaseErrors::abi_decode(&data) {
            Ok(Base::BaseErrors::Frozen(_)) => bail!("the contract is frozen for good: a request waited too long"),
            Ok(Base::BaseErrors::NotTheNextRequest(Base::NotTheNextRequest { number, .. })) => {
                bail!(
                    "the batch does not serve the contract's request {number}. The node may be behind. If a reorg has changed \
                     that request, the sequencer says what to do"
                )
            }
            Ok(error @ Base::BaseErrors::PrecompileFailed(_)) => {
                bail!("the contract would revert with {error:?}, as it does with too little gas; check --gas-limit")
            }
            Ok(error) => bail!("the contract would revert with {error:?}"),
            Err(_) => bail!(
                "the contract would revert with {data}; check --gas-limit, and that the keys and the contract agree on blobs"
            ),
        }
    }
}

pub fn request(to: Address, input: impl Into<Bytes>) -> TransactionRequest {
    TransactionRequest::default().to(to).input(TransactionInput::both(input.into()))
}
