//! Stops each waiting transaction that could settle a batch which is not on the route.
//!
//! A signed transaction is void only once another has used its nonce. A *withdrawal* is such another: it calls the
//! contract, and changes nothing. Unlike the route's next step, it can always be sent, and in the form that a pool demands
//! of a replacement: with blobs only if the old transaction has them, and for nethermind with at least as many.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use alloy_consensus::Transaction;
use alloy_primitives::B256;
use anyhow::{Context, Result, bail};
use tracing::warn;

use crate::contract::Position;
use crate::fees::Caps;
use crate::options::Options;
use crate::pool::{Pool, Submitted};
use crate::route::Route;
use crate::sender::Offer;
use crate::step::{self, Payload, Step};

/// A withdrawal uses about 21,300 on Ethereum. Other chains charge more.
const GAS_LIMIT: u64 = 100_000;
const TOO_LATE: &str = "an abandoned batch may be settled, which cannot be undone";

pub struct Withdrawals {
    pool: Rc<Pool>,
    caps: Caps,
    raise_after_blocks: u64,
    in_flight_max: u64,
    /// By nonce, until a block has used it.
    waiting: BTreeMap<u64, Withdrawal>,
    doubt: Doubt,
    /// The batches whose transactions this settler has sent itself.
    sent: BTreeSet<u64>,
    /// The nonces that got no step at the last try, since one lacked its verifier or was [`crate::sender::Unsendable`].
    stepless: Range<u64>,
    /// The same, if the try before that agreed, and until one turn has acted on it. So a failed withdrawal stops no step.
    stuck: Range<u64>,
    /// The route's batches that another settler could have sent an abandoned batch in place of, as of this turn.
    contested: BTreeSet<u64>,
}

#[derive(Clone, Copy)]
struct Withdrawal {
    hash: B256,
    /// Its ceiling for a unit of gas.
    fee: u128,
    blobs: usize,
    /// The head when it was sent, or first seen.
    block_number: u64,
}

/// Which transactions may be older than the settler's knowledge of an abandoned batch. Only those are withdrawn unseen,
/// or two settlers would withdraw each other's for ever.
#[derive(Default)]
struct Doubt {
    below_nonce: u64,
    /// As that, but it stays while a hold takes in more and more proofs. Free nonces below it are used up.
    first_below_nonce: u64,
    /// What was off the route, the operator's nonce, and whether nothing could be settled, at the last look.
    off_route: BTreeSet<u64>,
    nonce: u64,
    had_obstacle: bool,
    /// The fewest forks that have lain beyond the steps in flight since the doubt began.
    far_forks: usize,
    /// The nonces at which the pool has had a sound transaction of this settler's since the doubt began.
    cleared: BTreeSet<u64>,
    /// The route's batches that follow a fork, and whose first nonce has had a withdrawal since the doubt began.
    safe_forks: BTreeSet<u64>,
}

impl Withdrawals {
    pub fn new(pool: Rc<Pool>, options: &Options) -> Withdrawals {
        Withdrawals {
            pool,
            caps: options.caps(),
            raise_after_blocks: options.raise_after,
            in_flight_max: options.in_flight_max.into(),
            waiting: BTreeMap::new(),
            doubt: Doubt::default(),
            sent: BTreeSet::new(),
            stepless: 0..0,
            stuck: 0..0,
            contested: BTreeSet::new(),
        }
    }

    pub fn note_try(&mut self, stepless: Range<u64>) {
        self.stuck = if stepless == self.stepless { stepless.clone() } else { 0..0 };
        self.stepless = stepless;
    }

    fn has(&self, nonce: u64) -> bool {
        self.waiting.contains_key(&nonce)
    }

    /// Withdraws what must not be settled, and keeps each withdrawal in the pool until a block takes it. `offers` are this
    /// settler's own transactions. One failure does not keep the other nonces from their turn.
    pub async fn tend(&mut self, route: &Route<'_>, offers: &mut BTreeMap<u64, Offer>, at: &Position) -> Result<()> {
        self.waiting = self.waiting.split_off(&at.nonce);
        self.update_doubt(route, at).await?;
        self.sent = self.sent.split_off(&at.last_batch);
        self.sent.extend(offers.values().filter_map(Offer::pooled_batch));
        let forks = || route.forks.iter().filter_map(|&fork| Some((fork, route.proofs.get(fork)?.batch_id)));
        let is_contested = |&(fork, _): &_| route.is_in_one_run(fork) && !route.off.is_subset(&self.sent);
        self.contested = forks().filter(is_contested).map(|(_, batch_id)| batch_id).collect();
        if route.off.is_empty() && self.waiting.is_empty() && !offers.values().any(|offer| strays(offer, route)) {
            return Ok(());
        }
        let next_free = self.pool.next_free_nonce().await?;
        let end = offers.keys().chain(self.waiting.keys()).map(|nonce| nonce + 1).fold(next_free, u64::max);
        let uses_up_next = self.may_wait_elsewhere(next_free, route, at) && !self.doubt.cleared.contains(&next_free);
        self.stuck = 0..0;
        let mut outcome = Ok(());
        // Whatever filled a gap would release what waits behind it, be it a step or a withdrawal.
        for nonce in at.nonce..end.max(self.doubt.below_nonce) {
            if nonce == next_free && uses_up_next && self.pool.is_hidden_at(nonce).await {
                // A pool with the operator's blobs takes none behind a gap. Each that fails has its own turn later.
                _ = self.use_up_from(nonce + 1, route.blobs_max, at).await;
            }
            let may_be_taken = nonce < next_free || nonce == next_free && uses_up_next;
            outcome = outcome.and(self.tend_nonce(nonce, may_be_taken, route, offers, at).await);
        }
        let withdrawn = forks().filter(|&(fork, _)| self.waiting.contains_key(&(at.nonce + fork as u64)));
        self.doubt.safe_forks.extend(withdrawn.map(|(_, batch_id)| batch_id));
        outcome
    }

    /// Whether only a withdrawal would stop another settler's transactions from this nonce on, which this node has dropped
    /// and its peers have not. If there is a step for the nonce, [`Withdrawals::make_way`] sees to it.
    fn may_wait_elsewhere(&self, nonce: u64, route: &Route<'_>, at: &Position) -> bool {
        // A step whose nonce a block has used since the last try holds nothing up.
        let is_stuck = self.stuck.start >= at.nonce && self.stuck.contains(&nonce);
        let has_no_step = |fork: usize| match fork == route.proofs.len() {
            // A sound batch that cannot be sent leaves the nonces behind it free too.
            _ if is_stuck && route.is_in_one_run(fork) => true,
            true => nonce >= at.nonce + fork as u64,
            false if nonce != at.nonce + fork as u64 => false,
            false => is_stuck || self.waiting.is_empty() && route.is_in_one_run(fork) && route.waits_for_a_block(fork),
        };
        route.forks.iter().copied().any(has_no_step)
            && nonce < self.doubt.first_below_nonce
            && !route.off.is_subset(&self.sent)
    }

    /// Whether a step may take this nonce. If it is free, it may be a gap, behind which a node that hides its pool has an
    /// earlier settler's transaction for an abandoned batch. Then each nonce in doubt is used up first, the last one first.
    ///
    /// A free nonce at a fork gets a withdrawal too. Peers may have a transaction for it that this node has dropped, and a
    /// step's bid would not replace that one there. `batch_id` is the batch that the step settles, or prepares for.
    pub async fn make_way(&mut self, nonce: u64, batch_id: u64, blobs_max: usize, at: &Position) -> Result<bool> {
        if !self.clear_gap(nonce, blobs_max, at).await? {
            return Ok(false);
        }
        let Doubt { safe_forks, first_below_nonce, .. } = &self.doubt;
        let is_in_doubt =
            self.contested.contains(&batch_id) && !safe_forks.contains(&batch_id) && nonce < *first_below_nonce;
        if is_in_doubt && nonce >= self.pool.next_free_nonce().await? {
            self.withdraw(nonce, blobs_max, at).await.context(TOO_LATE)?;
            self.doubt.safe_forks.insert(batch_id);
            return Ok(false);
        }
        Ok(true)
    }

    async fn clear_gap(&mut self, nonce: u64, blobs_max: usize, at: &Position) -> Result<bool> {
        let may_release = nonce + 1 < self.doubt.first_below_nonce && !self.doubt.off_route.is_subset(&self.sent);
        if self.has(nonce)
            || !may_release
            || nonce < self.pool.next_free_nonce().await?
            || !self.pool.is_hidden_at(nonce).await
        {
            return Ok(!self.has(nonce));
        }
        // A pool that has the operator's blobs would take no withdrawal behind a gap.
        if nonce == at.nonce {
            self.use_up_from(nonce, blobs_max, at).await.context(TOO_LATE)?;
        }
        Ok(false)
    }

    /// Withdraws the nonces in doubt from this one on, the last one first.
    async fn use_up_from(&mut self, first: u64, blobs_max: usize, at: &Position) -> Result<()> {
        let mut outcome = Ok(());
        for nonce in (first..self.doubt.first_below_nonce).rev() {
            outcome = outcome.and(self.withdraw(nonce, blobs_max, at).await);
        }
        outcome
    }

    /// The doubt begins anew when a batch leaves the route, and when a reorg puts transactions back in the pool. It does so
    /// too when a fork comes near, since the node may have been behind, and an earlier settler already there.
    async fn update_doubt(&mut self, route: &Route<'_>, at: &Position) -> Result<()> {
        let doubt = &mut self.doubt;
        let far_forks = route.forks.range(self.in_flight_max as usize..).count();
        let has_fork_come_near = route.is_current && far_forks < doubt.far_forks;
        if has_fork_come_near || !route.off.is_subset(&doubt.off_route) || at.nonce < doubt.nonce {
            // The node's count leaves out what waits behind a gap, or has not reached it yet.
            let in_flight_end = at.nonce.max(doubt.nonce) + self.in_flight_max;
            doubt.below_nonce = self.pool.next_free_nonce().await?.max(in_flight_end).max(doubt.below_nonce);
            doubt.cleared.clear();
            doubt.far_forks = if route.is_current { far_forks } else { usize::MAX };
            // No settler sends a proof that comes while an obstacle lasts.
            let is_one_abandoned = !(doubt.had_obstacle && route.obstacle.is_some())
                && route.off.difference(&doubt.off_route).any(|&id| id <= route.last);
            if has_fork_come_near || is_one_abandoned || route.off.first() != doubt.off_route.first() {
                doubt.first_below_nonce = doubt.below_nonce;
                doubt.safe_forks.clear();
            }
        }
        // A transaction of this settler's own is valid again too, if the reorg has dropped its withdrawal.
        if at.nonce < doubt.nonce {
            self.sent.clear();
            doubt.safe_forks.clear();
        }
        (doubt.off_route, doubt.nonce, doubt.had_obstacle) = (route.off.clone(), at.nonce, route.obstacle.is_some());
        Ok(())
    }

    async fn tend_nonce(
        &mut self,
        nonce: u64,
        may_be_taken: bool,
        route: &Route<'_>,
        offers: &mut BTreeMap<u64, Offer>,
        at: &Position,
    ) -> Result<()> {
        let (shown, own) = (self.pool.shown_at(nonce).await, offers.get(&nonce));
        let shown_blobs = shown.as_ref().and_then(|shown| shown.blob_versioned_hashes()).map_or(0, <[B256]>::len);
        let is_own_astray = own.is_some_and(|own| strays(own, route));
        let is_to_withdraw = match (shown, own) {
            (Some(shown), _) if *shown.input() == Payload::withdrawal(0).input => {
                let (hash, fee) = (*shown.inner.tx_hash(), shown.max_fee_per_gas());
                if self.waiting.get(&nonce).is_none_or(|known| known.hash != hash) {
                    self.waiting
                        .insert(nonce, Withdrawal { hash, fee, blobs: shown_blobs, block_number: at.block_number });
                }
                true
            }
            (Some(shown), _) => {
                self.waiting.remove(&nonce);
                // A settler that is cut off from the cluster must not keep undoing the work of one that is not.
                let may_judge = route.is_current || nonce < self.doubt.below_nonce;
                step::settled_by(shown.input())
                    .is_some_and(|(batch_id, end)| batch_id > route.last || may_judge && route.forbids(batch_id, end))
            }
            (None, _) if is_own_astray || self.has(nonce) => true,
            (None, Some(own)) if self.pool.has(own.hash).await? => {
                self.doubt.cleared.insert(nonce);
                false
            }
            (None, _) if self.doubt.cleared.contains(&nonce) => false,
            // Once the last batch that a hold lets through is settled, nothing sound can wait.
            (None, _) if at.last_batch >= route.last => may_be_taken,
            (None, _) => may_be_taken && !route.off.is_empty() && nonce < self.doubt.below_nonce,
        };
        if is_to_withdraw {
            let blobs = own.map_or(0, |own| own.step.blob_count()).max(shown_blobs).max(route.blobs_max);
            self.withdraw(nonce, blobs, at).await.context(TOO_LATE)?;
        }
        if is_to_withdraw || is_own_astray {
            offers.remove(&nonce);
        }
        Ok(())
    }

    /// Puts a withdrawal in the place of a transaction that has at most `blobs_max` blobs, unless one is there and is not stuck.
    pub async fn withdraw(&mut self, nonce: u64, blobs_max: usize, at: &Position) -> Result<()> {
        let last = self.waiting.get(&nonce).copied();
        let mut fee_to_beat = 0;
        if let Some(last) = last
            && self.pool.has(last.hash).await?
        {
            let is_stuck = at.block_number.saturating_sub(last.block_number) >= self.raise_after_blocks;
            if !is_stuck || nonce > at.nonce || last.fee >= self.caps.gas {
                return Ok(());
            }
            fee_to_beat = last.fee;
        }
        let blobs_max = last.map_or(blobs_max, |last| last.blobs.max(blobs_max));
        let mut bids = self.caps.withdrawals(self.pool.prices(blobs_max > 0, at).await?);
        let mut forms = Vec::from_iter(BTreeSet::from([0, blobs_max]));
        // A node that has the old transaction refuses whatever does not replace it. One that has dropped it takes anything,
        // so the withdrawal must then be the one that is likeliest to replace it at the peers.
        if fee_to_beat == 0 && nonce >= self.pool.next_free_nonce().await? {
            bids.reverse();
            forms.reverse();
        }
        let mut refusals = BTreeSet::new();
        for bid in bids.into_iter().filter(|bid| bid.gas > fee_to_beat) {
            refusals.clear();
            for &blobs in &forms {
                let payload = Payload::withdrawal(blobs);
                let signed = self.pool.sign(&payload, GAS_LIMIT, nonce, bid).await?;
                let Submitted { hash, refusal } = self.pool.submit(signed, &payload).await?;
                let Some(refusal) = refusal else {
                    warn!(nonce, %hash, fee = bid.gas, blobs, "sent a withdrawal, in place of a transaction that waited");
                    self.waiting.insert(nonce, Withdrawal { hash, fee: bid.gas, blobs, block_number: at.block_number });
                    return Ok(());
                };
                refusals.insert(format!("{refusal:#}"));
            }
            if self.pool.first_unused_nonce().await? > nonce {
                return Ok(());
            }
        }
        bail!(
            "cannot withdraw the transaction with the nonce {nonce}, even at the caps. Check the operator's ether, or restart \
             with twice the --fee-max and the --blob-fee-max: {}",
            Vec::from_iter(refusals).join("; ")
        )
    }
}

fn strays(offer: &Offer, route: &Route) -> bool {
    matches!(&offer.step, Step::Settle { proof, .. } if route.forbids(proof.batch_id, proof.end))
}
