//! Keeps a transaction for each step in the node's pool: sends it, sends it again if it is dropped, and raises its fees.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use alloy_consensus::TxEnvelope;
use alloy_eips::Encodable2718;
use alloy_primitives::B256;
use alloy_provider::Provider;
use alloy_rpc_types_eth::TransactionRequest;
use anyhow::Result;
use tracing::{info, warn};

use crate::contract::{self, Contract, Position};
use crate::fees::{Bid, Caps, Prices};
use crate::options::Options;
use crate::rpc::node_error;
use crate::signer::Signer;
use crate::step::{Payload, Step};

pub struct Sender {
    contract: Contract,
    signer: Signer,
    caps: Caps,
    gas_limit: u64,
    raise_after_blocks: u64,
    blobs_folder: Option<PathBuf>,
    /// By nonce, since blobs are slow to open.
    payloads: BTreeMap<u64, (Step, Arc<Payload>)>,
    /// The last for each nonce that is not used up.
    offers: BTreeMap<u64, Offer>,
    pub raises: u64,
}

#[derive(Clone)]
struct Offer {
    step: Step,
    bid: Bid,
    /// The head when this bid was first made.
    block_number: u64,
    hash: B256,
}

/// Whose transaction the node's pool has for a nonce.
#[derive(PartialEq)]
pub enum Pooled {
    Ours,
    /// That of another settler, or of this one before a restart or a change of route. It is outbid if it gets stuck.
    Another,
}

impl Sender {
    pub fn new(contract: Contract, options: &Options) -> Result<Sender> {
        Ok(Sender {
            signer: Signer::new(options, contract.operator)?,
            contract,
            caps: Caps { gas: options.fee_max, blob: options.blob_fee_max },
            gas_limit: options.gas_limit,
            raise_after_blocks: options.raise_after,
            blobs_folder: options.blobs.clone(),
            payloads: BTreeMap::new(),
            offers: BTreeMap::new(),
            raises: 0,
        })
    }

    pub fn forget_before(&mut self, nonce: u64) {
        self.payloads = self.payloads.split_off(&nonce);
        self.offers = self.offers.split_off(&nonce);
    }

    /// Whether a transaction waits whose fees cannot be raised.
    pub fn is_at_cap(&self) -> bool {
        self.offers.values().any(|offer| offer.bid.gas == self.caps.gas)
    }

    pub async fn offer(&mut self, step: &Step, nonce: u64, at: &Position) -> Result<Pooled> {
        let Some(last) = self.offers.get(&nonce).cloned() else {
            let bid = self.caps.first(self.prices(step, at).await?);
            return self.send(step, nonce, bid, at).await;
        };
        let is_stuck = at.block_number.saturating_sub(last.block_number) >= self.raise_after_blocks;
        if (is_stuck || last.step != *step)
            && let Some(bid) = self.caps.raise(last.bid, self.prices(step, at).await?)
        {
            let pooled = self.send(step, nonce, bid, at).await?;
            self.raises += 1;
            return Ok(pooled);
        }
        if last.step == *step && self.node_has(last.hash).await? {
            return Ok(Pooled::Ours);
        }
        self.send(step, nonce, last.bid, at).await
    }

    async fn send(&mut self, step: &Step, nonce: u64, bid: Bid, at: &Position) -> Result<Pooled> {
        let payload = self.payload(step, nonce).await?;
        let mut request = contract::request(self.contract.address, payload.input.clone())
            .from(self.contract.operator)
            .gas_limit(self.gas_limit);
        request.blob_versioned_hashes = payload.sidecar.as_ref().map(|sidecar| sidecar.versioned_hashes().collect());
        // A later step starts from a state that no block has yet. If it reverts, it is the first step next time.
        if nonce == at.nonce {
            self.contract.rehearse(request.clone(), at).await?;
        }
        let request = TransactionRequest {
            chain_id: Some(self.contract.chain_id),
            nonce: Some(nonce),
            max_priority_fee_per_gas: Some(bid.tip),
            max_fee_per_gas: Some(bid.gas),
            max_fee_per_blob_gas: step.has_blobs().then_some(bid.blob),
            ..request
        };
        let kind = request.preferred_type();
        let signed = self.signer.sign(request.transaction_type(kind.into())).await?;
        let hash = *signed.tx_hash();
        let pooled = match self.contract.node.send_raw_transaction(&encode(signed, &payload)).await {
            Ok(_) => {
                info!(nonce, %hash, tip = bid.tip, fee = bid.gas, blob_fee = bid.blob, "sent: {step}");
                Pooled::Ours
            }
            // Each kind of node words its refusals in its own way, so the pool is asked what it has.
            Err(_) if self.node_has(hash).await? => Pooled::Ours,
            Err(error) if self.next_free_nonce().await? > nonce => {
                info!(nonce, "another transaction has the nonce to {step}: {:#}", node_error(error));
                Pooled::Another
            }
            Err(error) => {
                return Err(match self.caps.shortfall(self.prices(step, at).await?) {
                    Some(shortfall) => node_error(error).context(shortfall),
                    None => node_error(error),
                });
            }
        };
        let same_bid = self.offers.get(&nonce).filter(|last| last.bid == bid);
        if same_bid.is_none() && bid.gas == self.caps.gas {
            warn!(nonce, "the fees to {step} are at --fee-max and --blob-fee-max, and will not be raised again");
        }
        let block_number = same_bid.map_or(at.block_number, |last| last.block_number);
        self.offers.insert(nonce, Offer { step: step.clone(), bid, block_number, hash });
        Ok(pooled)
    }

    async fn payload(&mut self, step: &Step, nonce: u64) -> Result<Arc<Payload>> {
        if let Some((_, payload)) = self.payloads.get(&nonce).filter(|(known, _)| known == step) {
            return Ok(payload.clone());
        }
        let (owned, folder, has_settle_from) = (step.clone(), self.blobs_folder.clone(), self.contract.has_settle_from);
        let payload = tokio::task::spawn_blocking(move || owned.payload(folder.as_deref(), has_settle_from));
        let payload = Arc::new(payload.await??);
        self.payloads.insert(nonce, (step.clone(), payload.clone()));
        Ok(payload)
    }

    async fn prices(&self, step: &Step, at: &Position) -> Result<Prices> {
        let node = &self.contract.node;
        let tip = node.get_max_priority_fee_per_gas().await.map_err(node_error)?;
        let blob = if step.has_blobs() { Some(node.get_blob_base_fee().await.map_err(node_error)?) } else { None };
        Ok(Prices { tip, base: at.base_fee, blob })
    }

    async fn node_has(&self, hash: B256) -> Result<bool> {
        Ok(self.contract.node.get_transaction_by_hash(hash).await.map_err(node_error)?.is_some())
    }

    async fn next_free_nonce(&self) -> Result<u64> {
        self.contract.node.get_transaction_count(self.contract.operator).pending().await.map_err(node_error)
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
