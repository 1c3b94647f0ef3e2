//! Keeps a transaction for each step in the node's pool: sends it, sends it again if it is dropped, and raises its fees.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;

use alloy_consensus::Transaction;
use alloy_primitives::B256;
use anyhow::{Error, Result};
use tracing::{info, warn};

use crate::bridge;
use crate::contract::Position;
use crate::fees::{Bid, Caps, Prices};
use crate::options::Options;
use crate::pool::{Pool, Submitted};
use crate::step::{Payload, Step};

pub struct Sender {
    pool: Rc<Pool>,
    caps: Caps,
    gas_limit: u64,
    raise_after_blocks: u64,
    blobs_folder: Option<PathBuf>,
    /// By nonce, since blobs are slow to open.
    payloads: BTreeMap<u64, (Step, Rc<Payload>)>,
    /// The last for each nonce that is not used up or withdrawn.
    pub offers: BTreeMap<u64, Offer>,
    /// The head when higher tips were last tried on a node that had refused a step.
    tips_tried_at: Option<u64>,
    pub raises: u64,
}

#[derive(Clone)]
pub struct Offer {
    pub step: Step,
    pub hash: B256,
    bid: Bid,
    /// The head when this bid was first made.
    block_number: u64,
    /// Whether its fees can go no higher.
    is_last: bool,
    /// Whether the pool took it. If not, another transaction had the nonce.
    was_taken: bool,
}

impl Offer {
    /// The batch that it settles, if the pool took it.
    pub fn pooled_batch(&self) -> Option<u64> {
        let Step::Settle { proof, .. } = &self.step else { return None };
        self.was_taken.then_some(proof.batch_id)
    }
}

/// Whose transaction the node's pool has for a nonce.
#[derive(PartialEq)]
pub enum Pooled {
    Ours,
    /// This settler's, for a step that the plan no longer has at this nonce. It must be withdrawn.
    Outdated,
    /// That of another settler, or of this one before a restart. It is outbid if it gets stuck.
    Another,
    /// The same, but the node shows that it makes this very step. So the next step can follow.
    Alike,
    /// None, since the step might revert. It waits until it is the first, and can be rehearsed.
    NotYet,
}

/// Why the node has refused a step.
#[derive(PartialEq)]
enum Cause {
    /// These words name a cap that is too low.
    Cap(String),
    /// The operator has too little.
    Ether,
    /// Another settler's transaction has the nonce.
    Another,
    Unknown,
}

/// What keeps a step out of the pool, and need not keep a withdrawal out: its blobs, its gas, or its price.
#[derive(Debug)]
pub struct Unsendable {
    /// The nonces that it leaves with no step. The node's word may pass, so that counts only against the step's own.
    pub nonces: Range<u64>,
    cause: Error,
}

impl std::fmt::Display for Unsendable {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{:#}", self.cause)
    }
}

impl std::error::Error for Unsendable {}

impl Sender {
    pub fn new(pool: Rc<Pool>, options: &Options) -> Sender {
        Sender {
            pool,
            caps: options.caps(),
            gas_limit: options.gas_limit,
            raise_after_blocks: options.raise_after,
            blobs_folder: options.blobs.clone(),
            payloads: BTreeMap::new(),
            offers: BTreeMap::new(),
            tips_tried_at: None,
            raises: 0,
        }
    }

    pub fn forget_before(&mut self, nonce: u64) {
        self.payloads = self.payloads.split_off(&nonce);
        self.offers = self.offers.split_off(&nonce);
    }

    /// Whether a transaction waits whose fees cannot be raised.
    pub fn is_at_cap(&self) -> bool {
        self.offers.values().any(|offer| offer.is_last)
    }

    /// `last_check` runs each time that a transaction is signed, and its failure keeps that from the node.
    pub async fn offer(
        &mut self,
        step: &Step,
        nonce: u64,
        at: &Position,
        last_check: impl AsyncFnMut() -> Result<()>,
    ) -> Result<Pooled> {
        let last = match self.offers.get(&nonce).cloned() {
            Some(last) if last.was_taken && last.step != *step => return Ok(Pooled::Outdated),
            Some(last) if last.step == *step && (last.was_taken || self.pool.next_free_nonce().await? > nonce) => last,
            _ => return self.send(step, nonce, Caps::first, at, last_check).await,
        };
        let is_stuck = at.block_number.saturating_sub(last.block_number) >= self.raise_after_blocks;
        let mut bid = last.bid;
        if is_stuck {
            let payload = self.payload(step, nonce).await?;
            let (caps, prices) = self.terms(step, &payload, at).await?;
            bid = match last.was_taken {
                true => caps.raise(bid, prices).unwrap_or(bid),
                false => caps.raise_as_far_as_allowed(bid, prices),
            };
        }
        if bid == last.bid && self.pool.has(last.hash).await? {
            return Ok(Pooled::Ours);
        }
        let pooled = self.send(step, nonce, |_, _| bid, at, last_check).await?;
        self.raises += u64::from(bid != last.bid && pooled == Pooled::Ours);
        Ok(pooled)
    }

    async fn terms(&self, step: &Step, payload: &Payload, at: &Position) -> Result<(Caps, Prices)> {
        let prices = self.pool.prices(step.has_blobs(), at).await?;
        Ok((self.caps.for_step(payload.gas_limit(self.gas_limit), step.blob_count(), prices), prices))
    }

    /// Whether the contract has the requests that a step would serve, after those of the steps before it.
    async fn serves_the_next_requests(&self, payload: &Payload, nonce: u64, at: &Position) -> bool {
        let earlier = self.payloads.range(at.nonce..nonce).flat_map(|(_, (_, it))| bridge::requests(&it.bridge));
        let first = at.next_request + earlier.count() as u64;
        self.pool.contract.has_requests(first, bridge::requests(&payload.bridge), at).await
    }

    async fn send(
        &mut self,
        step: &Step,
        nonce: u64,
        choose_bid: impl FnOnce(Caps, Prices) -> Bid,
        at: &Position,
        mut last_check: impl AsyncFnMut() -> Result<()>,
    ) -> Result<Pooled> {
        let was_never_taken = !self.offers.get(&nonce).is_some_and(|last| last.was_taken);
        let stops = |nonces, cause| if was_never_taken { Unsendable { nonces, cause }.into() } else { cause };
        let unsendable = |cause| stops(nonce..nonce + 1, cause);
        let payload = self.payload(step, nonce).await.map_err(|cause| stops(nonce..u64::MAX, cause))?;
        let gas_limit = payload.gas_limit(self.gas_limit);
        let (caps, prices) = self.terms(step, &payload, at).await?;
        let mut bid = choose_bid(caps, prices);
        // A later step starts from a state that no block has yet, so only its requests can be checked.
        if nonce == at.nonce {
            self.pool.contract.rehearse(self.pool.request(&payload, gas_limit), at).await.map_err(unsendable)?;
        } else if !self.serves_the_next_requests(&payload, nonce, at).await {
            return Ok(Pooled::NotYet);
        }
        self.pool.contract.check_owners(&payload.owners, at).await.map_err(unsendable)?;
        // A node may want more than the tip that it suggests, and each kind says so in its own words. So higher tips are
        // tried after any refusal that nothing else explains. Each round starts from the lowest, lest a long trouble of
        // another kind drive the tip up.
        let may_try_tips =
            self.tips_tried_at.is_none_or(|block| at.block_number.abs_diff(block) >= self.raise_after_blocks);
        let mut first_refusal = None;
        let (hash, was_taken) = loop {
            let signed = self.pool.sign(&payload, gas_limit, nonce, bid).await?;
            last_check().await?;
            let Submitted { hash, refusal } = self.pool.submit(signed, &payload).await?;
            let Some(refusal) = refusal else {
                info!(nonce, %hash, tip = bid.tip, fee = bid.gas, blob_fee = bid.blob, "sent: {step}");
                break (hash, true);
            };
            let cause = self.cause_of_refusal(step, gas_limit, nonce, bid, at).await?;
            if cause == Cause::Another {
                info!(nonce, "another transaction has the nonce to {step}: {refusal:#}");
                break (hash, false);
            }
            let (refusal, has_tried_tips) = first_refusal.take().map_or((refusal, false), |first| (first, true));
            match (cause, caps.with_higher_tip(bid)) {
                (Cause::Cap(shortfall), _) => return Err(unsendable(refusal.context(shortfall))),
                (Cause::Unknown, Some(higher)) if may_try_tips => (bid, first_refusal) = (higher, Some(refusal)),
                _ => {
                    self.tips_tried_at = has_tried_tips.then_some(at.block_number).or(self.tips_tried_at);
                    return Err(unsendable(refusal));
                }
            }
        };
        let same_bid = self.offers.get(&nonce).filter(|last| last.bid == bid);
        let is_last = caps.is_last(bid);
        if was_taken && same_bid.is_none() && is_last {
            warn!(
                nonce,
                "the fees to {step} are at half of --fee-max and --blob-fee-max, or at the ether that nodes allow, and will \
                 not be raised again"
            );
        }
        let block_number = same_bid.map_or(at.block_number, |last| last.block_number);
        self.offers.insert(nonce, Offer { step: step.clone(), hash, bid, block_number, is_last, was_taken });
        if was_taken {
            return Ok(Pooled::Ours);
        }
        let is_alike = self.pool.shown_at(nonce).await.is_some_and(|shown| *shown.input() == payload.input);
        Ok(if is_alike { Pooled::Alike } else { Pooled::Another })
    }

    async fn cause_of_refusal(
        &self,
        step: &Step,
        gas_limit: u64,
        nonce: u64,
        bid: Bid,
        at: &Position,
    ) -> Result<Cause> {
        if let Some(shortfall) = self.caps.shortfall(self.pool.prices(step.has_blobs(), at).await?) {
            return Ok(Cause::Cap(shortfall));
        }
        if self.pool.balance().await? < bid.cost_max(gas_limit, step.blob_count()) {
            return Ok(Cause::Ether);
        }
        let is_ours_waiting = match self.offers.get(&nonce) {
            Some(last) => self.pool.has(last.hash).await? && self.pool.first_unused_nonce().await? <= nonce,
            None => false,
        };
        let is_anothers = !is_ours_waiting && self.pool.next_free_nonce().await? > nonce;
        Ok(if is_anothers { Cause::Another } else { Cause::Unknown })
    }

    async fn payload(&mut self, step: &Step, nonce: u64) -> Result<Rc<Payload>> {
        if let Some((_, payload)) = self.payloads.get(&nonce).filter(|(known, _)| known == step) {
            return Ok(payload.clone());
        }
        let (owned, folder) = (step.clone(), self.blobs_folder.clone());
        let has_settle_from = self.pool.contract.has_settle_from;
        let payload = tokio::task::spawn_blocking(move || owned.payload(folder.as_deref(), has_settle_from));
        let payload = Rc::new(payload.await??);
        self.payloads.insert(nonce, (step.clone(), payload.clone()));
        Ok(payload)
    }
}
