//! The operator's transactions in the node's pool: putting one there, and asking what is there.

use std::collections::BTreeMap;

use alloy_consensus::TxEnvelope;
use alloy_eips::Encodable2718;
use alloy_primitives::{B256, U64, U256};
use alloy_provider::Provider;
use alloy_rpc_types_eth::{Transaction, TransactionRequest};
use alloy_transport::{RpcError, TransportError};
use anyhow::{Error, Result};

use crate::contract::{self, Contract, Position};
use crate::fees::{Bid, Prices};
use crate::options::Options;
use crate::rpc::node_error;
use crate::signer::Signer;
use crate::step::Payload;

pub struct Pool {
    pub contract: Contract,
    signer: Signer,
    tip_min: u128,
}

/// What the node made of a transaction.
pub struct Submitted {
    pub hash: B256,
    pub refusal: Option<Error>,
}

impl Pool {
    pub fn new(contract: Contract, options: &Options) -> Result<Pool> {
        Ok(Pool { signer: Signer::new(options, contract.operator)?, tip_min: options.tip_min.unwrap_or(0), contract })
    }

    /// The operator's call to the contract, with no nonce or fees yet.
    pub fn request(&self, payload: &Payload, gas_limit: u64) -> TransactionRequest {
        let blob_versioned_hashes = payload.sidecar.as_ref().map(|sidecar| sidecar.versioned_hashes().collect());
        let call = contract::request(self.contract.address, payload.input.clone());
        TransactionRequest { blob_versioned_hashes, ..call.from(self.contract.operator).gas_limit(gas_limit) }
    }

    pub async fn sign(&self, payload: &Payload, gas_limit: u64, nonce: u64, bid: Bid) -> Result<TxEnvelope> {
        let request = TransactionRequest {
            chain_id: Some(self.contract.chain_id),
            nonce: Some(nonce),
            max_priority_fee_per_gas: Some(bid.tip),
            max_fee_per_gas: Some(bid.gas),
            max_fee_per_blob_gas: payload.sidecar.is_some().then_some(bid.blob),
            ..self.request(payload, gas_limit)
        };
        let kind = request.preferred_type();
        self.signer.sign(request.transaction_type(kind.into())).await
    }

    pub async fn submit(&self, signed: TxEnvelope, payload: &Payload) -> Result<Submitted> {
        let hash = *signed.tx_hash();
        let refusal = match self.contract.node.send_raw_transaction(&encode(signed, payload)).await {
            Ok(_) => None,
            // Each kind of node words its refusals in its own way, so the pool is asked what it has.
            Err(_) if self.has(hash).await? => None,
            Err(error @ RpcError::ErrorResp(_)) => Some(node_error(error)),
            Err(error) => return Err(node_error(error)),
        };
        Ok(Submitted { hash, refusal })
    }

    pub async fn prices(&self, has_blobs: bool, at: &Position) -> Result<Prices> {
        let node = &self.contract.node;
        let tip = node.get_max_priority_fee_per_gas().await.map_err(node_error)?.max(self.tip_min);
        let blob = if has_blobs { Some(node.get_blob_base_fee().await.map_err(node_error)?) } else { None };
        Ok(Prices { tip, base: at.base_fee, blob })
    }

    /// Whether the node has this transaction, in its pool or in a block.
    pub async fn has(&self, hash: B256) -> Result<bool> {
        Ok(self.contract.node.get_transaction_by_hash(hash).await.map_err(node_error)?.is_some())
    }

    /// The transaction that has this nonce, if the node shows it. `None` does not mean that there is none: no standard
    /// request asks this, most providers offer neither of these two, and geth's answer leaves out those with blobs.
    pub async fn shown_at(&self, nonce: u64) -> Option<Transaction> {
        self.ask_for(nonce).await.ok()?
    }

    /// Whether the node offers neither request.
    pub async fn is_hidden_at(&self, nonce: u64) -> bool {
        self.ask_for(nonce).await.is_err()
    }

    async fn ask_for(&self, nonce: u64) -> Result<Option<Transaction>, TransportError> {
        let Contract { node, operator, .. } = &self.contract;
        let by_nonce = node.raw_request("eth_getTransactionBySenderAndNonce".into(), (operator, U64::from(nonce)));
        if let Ok(shown) = by_nonce.await {
            return Ok(shown);
        }
        let content = node.raw_request("txpool_contentFrom".into(), (operator,)).await;
        let parts: BTreeMap<String, BTreeMap<u64, Transaction>> = content?;
        Ok(parts.into_values().find_map(|mut part| part.remove(&nonce)))
    }

    /// The first nonce that no block has used. The chain may have moved on since the turn read its position.
    pub async fn first_unused_nonce(&self) -> Result<u64> {
        self.contract.node.get_transaction_count(self.contract.operator).latest().await.map_err(node_error)
    }

    pub async fn next_free_nonce(&self) -> Result<u64> {
        self.contract.node.get_transaction_count(self.contract.operator).pending().await.map_err(node_error)
    }

    pub async fn balance(&self) -> Result<U256> {
        self.contract.node.get_balance(self.contract.operator).await.map_err(node_error)
    }
}

/// As a node takes it: with the blobs and their cell proofs (EIP-7594).
fn encode(signed: TxEnvelope, payload: &Payload) -> Vec<u8> {
    match (signed, &payload.sidecar) {
        (TxEnvelope::Eip4844(signed), Some(sidecar)) => {
            signed.map(|bare| bare.tx().clone().with_sidecar(sidecar.clone())).encoded_2718()
        }
        (signed, _) => signed.encoded_2718(),
    }
}
