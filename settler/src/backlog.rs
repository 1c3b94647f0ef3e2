//! The queue's proofs that the chain has not confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tracing::info;
use tutti_client::{Batch, Client, Error, Follower, State};

use crate::abi::Checkpoint;
use crate::proof::Proof;
use crate::route::{Route, Rules};

const LOOK_TIME_MAX: Duration = Duration::from_secs(2);

/// It holds them all, at about 2.5 KB each, since the last may have rewound behind the first.
pub struct Backlog {
    client: Client,
    follower: Follower,
    /// The last batch that the operator lets be settled.
    hold_after: Option<u64>,
    /// The follower's place.
    read_to: u64,
    /// The last confirmed batch.
    after: u64,
    /// Each with the time when it was read.
    proofs: BTreeMap<u64, (Proof, Instant)>,
    lost: BTreeSet<u64>,
    /// Where the next look at the lost batches begins.
    lost_cursor: u64,
    /// The last batch whose outcome was pruned before it could be read.
    pruned: u64,
    /// The proofs that stand in for lost batches: the operator's, and those that were read before the ledger went back.
    receipts: BTreeMap<u64, Proof>,
    /// Why the queue's last proof cannot be used. An earlier one is passed over, since the queue may have had another circuit.
    unusable: Option<String>,
    /// Whether the last page that was read was the queue's end. If not, the next may have a rewind.
    is_whole: bool,
    /// Whether the latest read got that far.
    is_current: bool,
    /// The last proof that was read before the ledger went back. It may have rewound, so the queue is not whole without it.
    awaited: u64,
    /// The first batch beyond the follower's place that may rewind the queue.
    rewinding: Option<u64>,
}

impl Backlog {
    pub fn new(client: Client, receipts: Vec<Proof>, hold_after: Option<u64>) -> Backlog {
        let (follower, proofs, lost) = (client.follow(0), BTreeMap::new(), BTreeSet::new());
        let receipts = receipts.into_iter().map(|receipt| (receipt.batch_id, receipt)).collect();
        Backlog {
            client,
            follower,
            hold_after,
            read_to: 0,
            after: 0,
            proofs,
            lost,
            lost_cursor: 0,
            pruned: 0,
            receipts,
            unusable: None,
            is_whole: false,
            is_current: false,
            awaited: 0,
            rewinding: None,
        }
    }

    pub fn set_client(&mut self, client: Client) {
        self.follower.set_client(client.clone());
        self.client = client;
    }

    /// Forgets the batches up to this one, and reads none of them. If a reorg has undone some that were forgotten, they
    /// will be read again.
    pub fn start_after(&mut self, confirmed: u64) {
        let is_read = (self.after..=self.read_to).contains(&confirmed);
        self.after = confirmed;
        self.proofs.retain(|&id, _| id > confirmed);
        self.lost.retain(|&id| id > confirmed);
        if !is_read {
            self.read_again();
        }
    }

    /// Reads the outcomes that are new. The contract has settled the batch `settled`, so the queue must have that id.
    pub async fn read(&mut self, settled: u64) -> Result<()> {
        let is_behind = || {
            format!(
                "the queue lacks an outcome that it should have, and the contract takes only ids above {settled}. Check --url \
                 and --queue, and whether the ledger has lost ids"
            )
        };
        self.is_current = false;
        // Where a batch was last found to have an outcome that the list of outcomes lacked.
        let mut overtaken_at = None;
        loop {
            match self.follower.next_page().await {
                Ok(page) if page.is_empty() => {
                    if self.has_lost_batch_returned().await {
                        self.read_again();
                    } else if self.read_waiting().await? {
                        break;
                    } else if overtaken_at.replace(self.read_to) == Some(self.read_to) {
                        bail!("batch {} has an outcome that the queue does not list yet", self.read_to + 1);
                    }
                }
                Ok(page) => {
                    self.is_whole = false;
                    page.into_iter().for_each(|batch| self.keep(batch));
                }
                Err(error @ Error::WentBack { .. }) => {
                    self.awaited = self.proofs.keys().copied().fold(self.awaited, u64::max);
                    self.receipts.extend(self.proofs.iter().map(|(&id, (proof, _))| (id, proof.clone())));
                    self.read_again();
                    return Err(error).with_context(is_behind);
                }
                // A new contract's last id is 0, however late the state that it starts from.
                Err(error @ Error::Rejected { status: 410, .. }) => {
                    self.pruned = self.client.status().await?.last_pruned;
                    self.follow(self.pruned);
                    return Err(error.into());
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.is_whole = self.read_to >= self.awaited;
        self.is_current = self.is_whole;
        ensure!(self.read_to >= settled, is_behind());
        ensure!(
            self.is_whole,
            "batch {} had a proof, and has no outcome since the ledger went back. If it will get none, restart the settler",
            self.awaited
        );
        self.unusable.as_ref().map_or(Ok(()), |why| bail!("{why}"))
    }

    /// A later restore may give a lost batch its outcome back. Each call looks at one page of them, in turn.
    /// Until one is seen, a batch stays lost, so a look that fails holds nothing up.
    async fn has_lost_batch_returned(&mut self) -> bool {
        let Some(&first) = self.lost.range(self.lost_cursor..).next().or(self.lost.first()) else { return false };
        let page = self.client.clone().with_patience(LOOK_TIME_MAX).outcomes_after(first - 1).await.unwrap_or_default();
        self.lost_cursor = page.last().map_or(first, |batch| batch.batch_id) + 1;
        page.iter().any(|batch| !batch.lost && self.lost.contains(&batch.batch_id))
    }

    /// Looks for a rewind among the batches that the follower has not given. Returns false if the first of them has got
    /// its outcome meanwhile. A later one may have an outcome for long: a restore loses ids behind batches that still wait.
    async fn read_waiting(&mut self) -> Result<bool> {
        let (first, mut batch_id) = (self.read_to + 1, self.read_to);
        self.rewinding = loop {
            batch_id += 1;
            match self.client.batch(batch_id).await {
                Ok(batch) if batch.state.is_final() && batch_id == first => return Ok(false),
                Ok(batch) if batch.state.is_final() && self.client.batch(first).await?.state.is_final() => {
                    return Ok(false);
                }
                Ok(batch) if batch.lost || batch.rewinds && !matches!(batch.state, State::Failed { .. }) => {
                    break Some(batch_id);
                }
                Ok(_) => {}
                Err(Error::Rejected { status: 404, .. }) => break None,
                Err(error) => return Err(error.into()),
            }
        };
        Ok(true)
    }

    fn read_again(&mut self) {
        self.proofs.clear();
        self.lost.clear();
        self.unusable = None;
        self.follow(self.after);
    }

    fn follow(&mut self, after: u64) {
        (self.follower, self.read_to, self.is_whole) = (self.client.follow(after), after, false);
    }

    fn keep(&mut self, Batch { batch_id, state, key, lost, .. }: Batch) {
        self.read_to = batch_id;
        match state {
            _ if batch_id <= self.after => {}
            State::Published { public_inputs, proof } => {
                match Proof::parse(batch_id, &public_inputs, &proof, key.as_deref()) {
                    Ok(proof) => self.keep_proof(proof),
                    Err(_) if self.hold_after.is_some_and(|last| batch_id > last) => {
                        info!(batch = batch_id, "passing over another circuit's batch, which is held back");
                    }
                    Err(error) => self.unusable = Some(format!("cannot use batch {batch_id}: {error:#}")),
                }
            }
            _ if lost => match self.receipts.get(&batch_id) {
                Some(receipt) => self.keep_proof(receipt.clone()),
                None => _ = self.lost.insert(batch_id),
            },
            _ => info!(batch = batch_id, "passing over a batch that failed"),
        }
    }

    fn keep_proof(&mut self, proof: Proof) {
        if self.receipts.get(&proof.batch_id).is_some_and(|earlier| earlier.end != proof.end) {
            self.awaited = 0; // The ids are being given to other batches.
        }
        self.unusable = None;
        self.proofs.insert(proof.batch_id, (proof, Instant::now()));
    }

    /// The route for a contract with this last batch and this state. It is not known until the queue's end has been read.
    pub fn route(&self, last_batch: u64, state: Checkpoint, rules: Rules) -> Option<Route<'_>> {
        let later = (Excluded(last_batch), Unbounded);
        let proofs = Vec::from_iter(self.proofs.range(later).map(|(_, (proof, _))| proof));
        let lost = Vec::from_iter(self.lost.range(later).copied());
        let mut route = self.is_whole.then(|| Route::new(state, &proofs, &lost, self.rewinding, rules))?;
        if self.pruned > last_batch {
            route.off.insert(self.pruned);
            route.blobs_max = route.blobs_max.max(Route::unknown(rules).blobs_max);
        }
        Some(Route { is_current: self.is_current, ..route })
    }

    pub fn end_of(&self, batch_id: u64) -> Option<Checkpoint> {
        self.proofs.get(&batch_id).map(|(proof, _)| proof.end)
    }

    pub fn last_proven(&self) -> u64 {
        self.proofs.last_key_value().map_or(self.after, |(&id, _)| id)
    }

    pub fn count(&self) -> usize {
        self.proofs.len()
    }

    pub fn longest_wait(&self) -> Duration {
        self.proofs.first_key_value().map_or(Duration::ZERO, |(_, (_, read_at))| read_at.elapsed())
    }
}
