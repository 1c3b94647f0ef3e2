//! Reads the settlement contract through an Ethereum node.

use alloy_eips::BlockId;
use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_provider::{Provider, RootProvider};
use alloy_rpc_types_eth::{TransactionInput, TransactionRequest};
use alloy_sol_types::{SolCall, SolError, SolInterface};
use alloy_transport::RpcError;
use anyhow::{Context, Result, bail};

use crate::abi::{Base, Checkpoint, Plain, Rollup, WithBlobs};
use crate::rpc::{self, node_error};

const READS_MAX: u32 = 5;

#[derive(Clone)]
pub struct Contract {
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
    /// When the oldest unserved request was made, in seconds since 1970. It is 0 if none waits.
    pub oldest_request: u64,
}

enum Answer {
    Returned(Bytes),
    Reverted(Bytes),
}

impl Contract {
    pub async fn connect(url: &str, address: Address) -> Result<Contract> {
        let node = RootProvider::new(rpc::connect(url, None).context("cannot use --rpc")?);
        let chain_id = node.get_chain_id().await.map_err(node_error)?;
        let mut contract =
            Contract { node, chain_id, address, operator: Address::ZERO, has_settle_from: false, has_requests: false };
        contract.operator = contract.get(Base::operatorCall {}, BlockId::latest()).await?;
        contract.has_requests = contract.view(address, Rollup::headCall {}, BlockId::latest()).await?.is_some();
        contract.has_settle_from = contract.has_requests || contract.knows_settle_from().await?;
        Ok(contract)
    }

    /// A contract that has the function turns a stranger away by name. One that lacks it reverts with nothing.
    async fn knows_settle_from(&self) -> Result<bool> {
        let (zero, none) = (U256::ZERO, Bytes::new);
        let start = Checkpoint { root: zero, paymentsHash: zero };
        for input in [
            Plain::settleFromCall::new((start, 0, zero, zero, none())).abi_encode(),
            WithBlobs::settleFromCall::new((start, 0, zero, zero, 0, none(), none())).abi_encode(),
        ] {
            let answer = self.call(request(self.address, input), BlockId::latest()).await?;
            if matches!(answer, Answer::Reverted(data) if data[..] == Base::NotOperator::SELECTOR) {
                return Ok(true);
            }
        }
        Ok(false)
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
        let head = self.node.get_block(BlockId::latest()).await.map_err(node_error)?;
        let head = head.context("the Ethereum node has no block")?.header;
        if let Some(last) = last.filter(|last| last.block_hash == head.hash) {
            return Ok(Some(last));
        }
        let block = BlockId::from(head.hash);
        let read_nonce =
            async || self.node.get_transaction_count(self.operator).block_id(block).await.map_err(node_error);
        let nonce = read_nonce().await?;
        let (last_batch, root, payments_hash, verifier, oldest_request) = tokio::try_join!(
            self.get(Base::lastBatchIdCall {}, block),
            self.get(Base::rootCall {}, block),
            self.get(Base::paymentsHashCall {}, block),
            self.get(Base::verifierCall {}, block),
            self.oldest_request(block),
        )?;
        let position = Position {
            block_hash: head.hash,
            block_number: head.number,
            base_fee: head.base_fee_per_gas.context("the chain has no base fee (EIP-1559)")?.into(),
            nonce,
            last_batch,
            state: Checkpoint { root, paymentsHash: payments_hash },
            verifier,
            oldest_request,
        };
        Ok((read_nonce().await? == nonce).then_some(position))
    }

    async fn oldest_request(&self, block: BlockId) -> Result<u64> {
        if !self.has_requests {
            return Ok(0);
        }
        let number = self.get(Rollup::headCall {}, block).await?;
        Ok(self.get(Rollup::queueCall { number }, block).await?.time)
    }

    /// It is 0 in a block from before the contract.
    pub async fn last_batch_at(&self, block_number: u64) -> Result<u64> {
        Ok(self.view(self.address, Base::lastBatchIdCall {}, block_number.into()).await?.unwrap_or(0))
    }

    pub async fn get<C: SolCall>(&self, call: C, block: BlockId) -> Result<C::Return> {
        self.view(self.address, call, block).await?.with_context(|| {
            format!(
                "chain {} has no settlement contract at {}; check --contract and --rpc",
                self.chain_id, self.address
            )
        })
    }

    /// `None` if there is no contract with that function at the address.
    pub async fn view<C: SolCall>(&self, to: Address, call: C, block: BlockId) -> Result<Option<C::Return>> {
        Ok(match self.call(request(to, call.abi_encode()), block).await? {
            Answer::Returned(data) => C::abi_decode_returns(&data).ok(),
            Answer::Reverted(_) => None,
        })
    }

    /// Runs a transaction at no cost, and fails with the contract's error if it would revert.
    pub async fn rehearse(&self, transaction: TransactionRequest, at: &Position) -> Result<()> {
        let Answer::Reverted(data) = self.call(transaction, at.block_hash.into()).await? else { return Ok(()) };
        match Base::BaseErrors::abi_decode(&data) {
            Ok(Base::BaseErrors::Frozen(_)) => bail!("the contract is frozen for good: a request waited too long"),
            Ok(Base::BaseErrors::NotTheNextRequest(Base::NotTheNextRequest { number, .. })) => {
                bail!(
                    "the batch does not serve the contract's request {number}, as after a reorg; rewind the sequencer"
                )
            }
            Ok(error) => bail!("the contract would revert with {error:?}"),
            Err(_) => bail!(
                "the contract would revert with {data}; check --gas-limit, and that the keys and the contract agree on blobs"
            ),
        }
    }

    async fn call(&self, transaction: TransactionRequest, block: BlockId) -> Result<Answer> {
        match self.node.call(transaction).block(block).await {
            Ok(data) => Ok(Answer::Returned(data)),
            // Nodes agree on no code for a revert, only on the word.
            Err(RpcError::ErrorResp(error)) if error.message.contains("revert") => {
                Ok(Answer::Reverted(error.as_revert_data().unwrap_or_default()))
            }
            Err(error) => Err(node_error(error)),
        }
    }
}

pub fn request(to: Address, input: impl Into<Bytes>) -> TransactionRequest {
    TransactionRequest::default().to(to).input(TransactionInput::both(input.into()))
}
