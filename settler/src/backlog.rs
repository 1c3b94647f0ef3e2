//! The queue's proofs that the chain has not confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tracing::info;
use tutti_client::{Batch, Client, Error, Follower, State};

use crate::abi::Checkpoint;
use crate::proof::Proof;
use crate::route;

/// Four weeks of a batch in every slot, and about 500 MB. Later proofs are read as these are confirmed.
const PROOFS_MAX: usize = 200_000;

pub struct Backlog {
    client: Client,
    follower: Follower,
    /// The last confirmed batch.
    after: u64,
    /// Each with the time when it was read.
    proofs: BTreeMap<u64, (Proof, Instant)>,
    lost: BTreeSet<u64>,
    /// Whether the last page that was read was the queue's end. If not, the next may have a rewind.
    is_whole: bool,
}

impl Backlog {
    pub fn new(client: Client, after: u64) -> Backlog {
        let follower = client.follow(after);
        Backlog { client, follower, after, proofs: BTreeMap::new(), lost: BTreeSet::new(), is_whole: false }
    }

    /// Forgets the batches up to this one. If a reorg has undone some that were forgotten, they will be read again.
    pub fn start_after(&mut self, confirmed: u64) {
        if confirmed < self.after {
            *self = Backlog::new(self.client.clone(), confirmed);
        }
        self.after = confirmed;
        self.proofs.retain(|&id, _| id > confirmed);
        self.lost.retain(|&id| id > confirmed);
    }

    /// Reads the outcomes that are new.
    pub async fn read(&mut self) -> Result<()> {
        while self.proofs.len() < PROOFS_MAX {
            let kept = match self.follower.next_page().await {
                Ok(page) if page.is_empty() => break,
                Ok(page) => page.into_iter().try_for_each(|batch| self.keep(batch)),
                Err(error @ Error::WentBack { .. }) => Err(error.into()),
                // A new contract's last id is 0, however late the state that it starts from.
                Err(error @ Error::Rejected { status: 410, .. }) => {
                    self.follower = self.client.follow(self.client.status().await?.last_pruned);
                    return Err(error.into());
                }
                Err(error) => return Err(error.into()),
            };
            self.is_whole = false;
            if kept.is_err() {
                *self = Backlog::new(self.client.clone(), self.after);
                return kept;
            }
        }
        self.is_whole = true;
        Ok(())
    }

    fn keep(&mut self, Batch { batch_id, state, key, lost, .. }: Batch) -> Result<()> {
        match state {
            _ if batch_id <= self.after => {}
            State::Published { public_inputs, proof } => {
                let proof = Proof::parse(batch_id, &public_inputs, &proof, key.as_deref());
                let proof = proof.with_context(|| format!("cannot use batch {batch_id}"))?;
                self.proofs.insert(batch_id, (proof, Instant::now()));
            }
            _ if lost => _ = self.lost.insert(batch_id),
            _ => info!(batch = batch_id, "passing over a batch that failed"),
        }
        Ok(())
    }

    /// The proofs to settle, in order, on a contract with this last batch and this state.
    pub fn route(&self, last_batch: u64, state: Checkpoint) -> Result<Vec<&Proof>> {
        if !self.is_whole {
            return Ok(Vec::new());
        }
        let later = (Excluded(last_batch), Unbounded);
        let proofs = Vec::from_iter(self.proofs.range(later).map(|(_, (proof, _))| proof));
        route::choose(state, &proofs, self.lost.range(later).next().copied())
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
