//! What the sequencer reads of contracts/Rollup.sol, by the rules of [`chain`](super::chain).

use std::ops::Range;

use alloy_primitives::{Address, B256};
use alloy_sol_types::{SolCall, sol};
use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, stream};
use tutti_payments::{CheckpointWords, Kind, Operation, domain_of};

use super::chain::{Header, Node, wait_for};
use super::rpc;

/// How many requests are read at once.
const READS_AT_ONCE: usize = 16;

sol! {
    function domain() returns (uint256);
    function frozen() returns (bool);
    function root() returns (bytes32);
    function paymentsHash() returns (bytes32);
    function head() returns (uint64);
    function tail() returns (uint64);
    function queue(uint64 number) returns (uint128 record, uint64 time, bool refunded);
    function keys(uint32 index) returns (bytes32);
    function accounts(uint32 index) returns (address owner, uint64 owed, bool escaped);
    function verifier() returns (address);
    function keyDigest() returns (bytes32);
    function verifierOf(bytes32 key) returns (address);
}

#[derive(Clone)]
pub struct Contract {
    pub node: Node,
    pub chain_id: u64,
    pub address: Address,
}

/// The contract as of one block.
#[derive(Clone)]
pub struct Position {
    pub block: Header,
    /// The state that it has settled.
    pub settled: CheckpointWords,
    /// The numbers of the requests that it has not settled.
    pub unsettled: Range<u64>,
    pub is_frozen: bool,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub operation: Operation,
    /// Who made a sign-up. Anyone can sign up with another's key, so only this says whose the account is.
    pub owner: Option<Address>,
}

impl Contract {
    /// It asks the node for the chain's id only if that is not known.
    pub async fn connect(url: &str, address: Address, chain_id: Option<u64>) -> Result<Self> {
        let node = Node(rpc::connect(url, None).context("cannot use --rpc")?);
        let chain_id = if let Some(known) = chain_id { known } else { wait_for(|| node.chain_id()).await };
        Ok(Contract { node, chain_id, address })
    }

    pub fn domain(&self) -> u128 {
        domain_of(self.chain_id, self.address.into())
    }

    /// The latest position. It fails unless the contract expects signatures that name this chain and this address.
    pub async fn position_for_a_new_folder(&self, requests_settled: u64) -> Result<Position> {
        let (domain, position) = wait_for(|| async {
            let block = self.node.head(0).await?;
            let (domain, position) = (self.get(domainCall {}, &block).await?, self.position(block).await?);
            let has_caught_up = position.unsettled.start >= requests_settled;
            ensure!(has_caught_up, "the Ethereum node is behind this folder's state");
            Ok((domain, position))
        })
        .await;
        let Contract { address, chain_id, .. } = self;
        ensure!(
            domain == self.domain(),
            "the domain that {address} expects is not that of chain {chain_id}; check --rpc"
        );
        Ok(position)
    }

    pub async fn position(&self, block: Header) -> Result<Position> {
        Ok(Position {
            settled: [self.get(rootCall {}, &block).await?.0, self.get(paymentsHashCall {}, &block).await?.0],
            unsettled: self.get(headCall {}, &block).await?..self.get(tailCall {}, &block).await?,
            is_frozen: self.get(frozenCall {}, &block).await?,
            block,
        })
    }

    /// How many requests it has had. `None` before it was deployed.
    pub async fn tail(&self, at: &Header) -> Result<Option<u64>> {
        self.node.view(self.address, tailCall {}, at.hash).await
    }

    /// Whether the verifier in use, or its router, takes the proofs of the key with this digest.
    pub async fn uses(&self, key: B256, at: &Header) -> Result<bool> {
        let verifier = self.get(verifierCall {}, at).await?;
        Ok(self.node.view(verifier, keyDigestCall {}, at.hash).await? == Some(key)
            || self.node.view(verifier, verifierOfCall { key }, at.hash).await?.is_some_and(|it| !it.is_zero()))
    }

    /// Each of these requests, with its time.
    pub fn requests(&self, numbers: Range<u64>, at: &Header) -> impl Stream<Item = Result<(Request, u64)>> {
        stream::iter(numbers).map(move |number| self.request(number, at)).buffered(READS_AT_ONCE)
    }

    async fn request(&self, number: u64, at: &Header) -> Result<(Request, u64)> {
        let queueReturn { record, time, .. } = self.get(queueCall { number }, at).await?;
        let (key, owner) = match Operation::of_record(record) {
            Some(Operation { kind: Kind::SignUp, from: index, .. }) => {
                (self.get(keysCall { index }, at).await?, Some(self.get(accountsCall { index }, at).await?.owner))
            }
            _ => (B256::ZERO, None),
        };
        let operation = Operation::of_request(number, record, &key.0);
        let operation =
            operation.with_context(|| format!("number {number} of the contract's queue is not a request"))?;
        Ok((Request { operation, owner }, time))
    }

    async fn get<C: SolCall>(&self, call: C, at: &Header) -> Result<C::Return> {
        let Contract { address, chain_id, .. } = self;
        self.node.view(*address, call, at.hash).await?.with_context(|| {
            format!("the node shows no rollup's contract at {address} on chain {chain_id}; check --rpc and --contract")
        })
    }
}
