//! The promises, checked against what really happened and not against what the scheduler believes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::JobId;
use tutti_scheduler::{Stats, Summary};

use crate::model::Statement;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise} broken at {at:.3?}: {what}")]
pub struct Violation {
    /// Which one.
    pub promise: &'static str,
    /// What happened.
    pub what: String,
    /// When, by the virtual clock.
    pub at: Duration,
}

/// What a run did and what it cost.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// In the scenario's order.
    pub batches: Vec<BatchRecord>,
    /// How long the new cluster took until every worker had its keys.
    pub ready_after: Duration,
    /// Keys fetched until then.
    pub keys_fetched_at_start: u32,
    /// Keys fetched in all.
    pub keys_fetched: u32,
    /// How often a key was read from a worker's disk into its memory, after the cluster was ready.
    pub keys_loaded: u32,
    /// The workers that were quarantined.
    pub quarantined: BTreeSet<u32>,
    /// How often a submission was refused.
    pub refusals: u32,
    /// Terms of leadership.
    pub terms: u32,
    /// Events given to a scheduler after the cluster was ready.
    pub events: u64,
    /// The real time that they took. Nothing else here varies between runs of one scenario.
    pub scheduler_time: Duration,
    /// A digest of every step, to show that a replay takes the same ones.
    pub trace: u64,
    /// The cluster at the end.
    pub summary: Summary,
}

/// What one batch did and what it cost.
#[derive(Clone, Debug, Default)]
pub struct BatchRecord {
    /// Its first submission.
    pub submitted_at: Duration,
    /// From then until its outcome was in the ledger.
    pub wait: Duration,
    /// Why it failed, if it did.
    pub reason: Option<String>,
    /// By slice, the MSMs that workers finished for it.
    pub msms: Vec<u32>,
    /// All the work done for it, in nominal MSMs.
    pub work: f64,
    /// The time that the work took, summed over all cores.
    pub busy: Duration,
    /// The retry hint of each refusal that it met.
    pub hints: Vec<Duration>,
    /// How many workers it crashed.
    pub deaths: u32,
    /// The most bytes that a worker wrote for it.
    pub bytes_max: usize,
    /// The most bytes that a worker wrote for it, for each slice that it served.
    pub bytes_per_slice_max: usize,
    /// What the scheduler made of it.
    pub stats: Stats,
}

/// The most that a worker may write for one slice of one proof.
const SLICE_BYTES_MAX: usize = 4096;

#[derive(Debug, Default)]
pub struct Referee {
    pub record: Record,
    pub violation: Option<Violation>,
    pub now: Duration,
    pub statements: Vec<Statement>,
    /// Each job's batch.
    pub jobs: BTreeMap<JobId, usize>,
    /// The workers that have given a wrong answer.
    pub liars: BTreeSet<u32>,
    /// The batches that a leader was told to cancel.
    pub cancelled: BTreeSet<usize>,
    /// By id: the batch that it was acknowledged for, and its outcome.
    acknowledged: BTreeMap<u64, usize>,
    published: BTreeMap<u64, Bytes>,
    /// The batches that a coordinator has seen for itself to be invalid.
    confirmed: BTreeSet<usize>,
}

impl Referee {
    pub fn require(&mut self, holds: bool, promise: &'static str, what: impl FnOnce() -> String) {
        if !holds && self.violation.is_none() {
            self.violation = Some(Violation { promise, what: what(), at: self.now });
        }
    }

    pub fn acknowledged(&mut self, batch: usize, id: u64) {
        let other = self.acknowledged.iter().find(|&(&known, &its)| (known == id) != (its == batch));
        let other = other.map(|(&id, &batch)| (id, batch));
        self.require(other.is_none(), "P1", || format!("batch {batch} got id {id}, but (id, batch) was {other:?}"));
        self.acknowledged.insert(id, batch);
    }

    /// The ledger shows this outcome.
    pub fn published(&mut self, id: u64, batch: usize, outcome: Bytes) {
        if let Some(earlier) = self.published.get(&id) {
            return self.require(*earlier == outcome, "P3", || format!("id {id} has two outcomes"));
        }
        let next = self.published.len() as u64 + 1;
        self.require(id == next, "P3", || format!("id {id} was published before {next}"));
        let statement = self.statements[batch].clone();
        match (outcome.strip_prefix(b"failed: "), statement.flaw) {
            (None, flaw) => {
                let verifies = flaw.is_none() && outcome == statement.proof(id);
                self.require(verifies, "P2", || format!("the proof of id {id} does not verify"));
            }
            (Some(_), _) if self.cancelled.contains(&batch) => {}
            (Some(reason), None) => {
                self.require(false, "P8", || format!("valid id {id} failed: {}", String::from_utf8_lossy(reason)));
            }
            (Some(_), Some(_)) => {
                self.require(self.confirmed.contains(&batch), "P8", || format!("id {id} failed on workers' word"));
            }
        }
        let record = &mut self.record.batches[batch];
        record.reason = outcome.strip_prefix(b"failed: ").map(|reason| String::from_utf8_lossy(reason).into());
        self.published.insert(id, outcome);
        record.wait = self.now - record.submitted_at;
    }

    pub fn last_published(&self) -> u64 {
        self.published.len() as u64
    }

    /// The id's outcome is for `batch`, which must be the one that the client was told.
    pub fn settled(&mut self, id: u64, batch: usize) {
        let told = self.acknowledged.get(&id).copied();
        self.require(told == Some(batch), "P1", || format!("id {id} is batch {batch}, but was given to {told:?}"));
    }

    pub fn confirmed(&mut self, job: JobId) {
        self.confirmed.insert(self.jobs[&job]);
    }

    pub fn quarantined(&mut self, worker: u32) {
        self.require(self.liars.contains(&worker), "P8", || format!("worker {worker} is in quarantine but never lied"));
        self.record.quarantined.insert(worker);
    }

    /// A worker wrote `bytes` on one link while it served `runs`. A wrong reply starts a proof again, budget and all.
    pub fn wrote(&mut self, job: JobId, worker: u32, bytes: usize, runs: usize) {
        let per_slice = bytes / runs.max(1);
        let is_within = per_slice <= SLICE_BYTES_MAX || !self.liars.is_empty();
        self.require(is_within, "P4", || format!("worker {worker} wrote {bytes} bytes for {runs} slices"));
        let record = self.batch_of(job);
        record.bytes_per_slice_max = record.bytes_per_slice_max.max(per_slice);
        record.bytes_max = record.bytes_max.max(bytes);
    }

    pub fn batch_of(&mut self, job: JobId) -> &mut BatchRecord {
        &mut self.record.batches[self.jobs[&job]]
    }
}
