//! Batches from their offer to their publication: which are in memory, which are being proven, and which goes out.
//!
//! ```text
//!  saved by an earlier leader ─▶ Waiting ─▶ Loading ─▶ Loaded ─▶ Proving ─▶ Finished ─▶ Publishing
//!                                   ▲                   │  ▲
//!                                   └─ its turn is far ─┘  └─ offered
//! ```
//!
//! A rejection takes a batch from any earlier stage straight to `Publishing`, by way of `Rejected`.

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::JobId;

use crate::event::Outbox;
use crate::rounds::ProvingBatch;
use crate::{Action, Config, Outcome, Stats};

/// The batches that have no published outcome. A batch is *offered* when its upload is admitted, and *saved* when the
/// ledger gives it an id. Saves that overlap may be reported in any order.
#[derive(Debug)]
pub(crate) struct Queue {
    /// In id order, followed by those that have no id yet in the order of their offers.
    jobs: Vec<Job>,
    last_published: u64,
    /// A counter that rises with each offer and each save, and so puts them in order.
    sequence: u64,
}

#[derive(Debug)]
struct Job {
    job_id: JobId,
    /// The id that the ledger gave the batch. `None` until its save is reported.
    id: Option<u64>,
    /// The value of [`Queue::sequence`] when the batch was saved, or when it was offered if it is not saved yet.
    sequence: u64,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    /// The batch is not in memory. It will be read from the ledger when its turn is near.
    Waiting,
    Loading,
    Loaded(Vec<Bytes>),
    Proving(Box<ProvingBatch>),
    /// The batch has its outcome. Workers keep their replies until that is published, in case a new leader needs them.
    Finished(Outcome, Stats),
    Rejected(String, Stats),
    Publishing,
}

impl Queue {
    pub fn new(last_published: u64) -> Queue {
        Queue { jobs: Vec::new(), last_published, sequence: 0 }
    }

    /// How many batches have no published outcome.
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    /// How many batches are saved and have no published outcome.
    pub fn saved(&self) -> usize {
        self.jobs.iter().filter(|job| job.id.is_some()).count()
    }

    /// The batches that workers should keep their runs of, the most urgent first.
    pub fn live_jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().filter(|job| !matches!(job.stage, Stage::Rejected(..))).map(|job| job.job_id)
    }

    /// The batches being proven, the most urgent first.
    pub fn proving(&self) -> impl Iterator<Item = &ProvingBatch> {
        self.jobs.iter().filter_map(|job| if let Stage::Proving(batch) = &job.stage { Some(&**batch) } else { None })
    }

    pub fn proving_mut(&mut self) -> impl Iterator<Item = &mut ProvingBatch> {
        let stages = self.jobs.iter_mut().map(|job| &mut job.stage);
        stages.filter_map(|stage| if let Stage::Proving(batch) = stage { Some(&mut **batch) } else { None })
    }

    pub fn batch(&self, job_id: JobId) -> Option<&ProvingBatch> {
        self.proving().find(|batch| batch.job == job_id)
    }

    pub fn batch_mut(&mut self, job_id: JobId) -> Option<&mut ProvingBatch> {
        self.proving_mut().find(|batch| batch.job == job_id)
    }

    pub fn on_offered(&mut self, job_id: JobId, inputs: Vec<Bytes>) {
        if self.find(job_id).is_none() {
            self.add(job_id, Stage::Loaded(inputs));
        }
    }

    pub fn on_saved(&mut self, job_id: JobId, id: u64, now: Duration) {
        if self.find(job_id).is_none() {
            self.add(job_id, Stage::Waiting);
        }
        self.sequence += 1;
        for job in self.jobs.iter_mut().filter(|job| job.job_id == job_id) {
            job.id = Some(id);
            job.sequence = self.sequence;
        }
        self.jobs.sort_by_key(|job| (job.id.is_none(), job.id, job.sequence));
        self.batch_mut(job_id).into_iter().for_each(|batch| batch.on_saved(id, now));
    }

    pub fn on_withdrawn(&mut self, job_id: JobId, out: &mut Outbox) {
        for job in self.jobs.extract_if(.., |job| job.job_id == job_id && job.id.is_none()) {
            if !matches!(job.stage, Stage::Waiting) {
                out.push(Action::Unload { job: job_id });
            }
        }
    }

    pub fn on_loaded(&mut self, job_id: JobId, inputs: Vec<Bytes>) {
        if let Some(job) = self.find(job_id).filter(|job| matches!(job.stage, Stage::Loading)) {
            job.stage = Stage::Loaded(inputs);
        }
    }

    pub fn on_rejected(&mut self, job_id: JobId, reason: String, stats: Stats) {
        if let Some(job) = self.find(job_id).filter(|job| !matches!(job.stage, Stage::Publishing)) {
            job.stage = Stage::Rejected(reason, stats);
        }
    }

    pub fn finish(&mut self, job_id: JobId, outcome: Outcome, stats: Stats) {
        if let Some(job) = self.find(job_id) {
            job.stage = Stage::Finished(outcome, stats);
        }
    }

    pub fn on_published(&mut self, id: u64) {
        if let Some(index) = self.jobs.iter().position(|job| matches!(job.stage, Stage::Publishing)) {
            self.jobs.remove(index);
            self.last_published = id;
        }
    }

    /// Loads the first few batches and keeps the rest out of memory. With `may_start`, starts those whose turn it is.
    pub fn advance(&mut self, may_start: bool, config: &Config, now: Duration, out: &mut Outbox) {
        let at_once = config.tuning.batches_at_once;
        let mut position = 0;
        let mut have_earlier_started = may_start;
        for index in 0..self.jobs.len() {
            // Round 1 needs no id, so a batch with nothing ahead of it starts while it is being saved.
            let has_turn = match self.jobs[index].id {
                Some(_) => position < at_once && !self.may_follow_unreported_save(index),
                None => position == 0,
            };
            let Job { job_id, id, stage, .. } = &mut self.jobs[index];
            match (&mut *stage, *id) {
                (Stage::Rejected(..) | Stage::Publishing, _) => continue,
                (Stage::Loaded(inputs), _) if have_earlier_started && has_turn => {
                    assert_eq!(inputs.len(), config.slices() as usize, "a batch has an input for each slice");
                    let batch = ProvingBatch::new(*job_id, *id, std::mem::take(inputs), config.tasks.clone(), now);
                    *stage = Stage::Proving(Box::new(batch));
                }
                (Stage::Loaded(_), _) if position > at_once => {
                    *stage = Stage::Waiting;
                    out.push(Action::Unload { job: *job_id });
                }
                (Stage::Waiting, Some(id)) if position <= at_once => {
                    *stage = Stage::Loading;
                    out.push(Action::Load { job: *job_id, id });
                }
                _ => {}
            }
            have_earlier_started &= matches!(stage, Stage::Proving(_) | Stage::Finished(..));
            position += 1;
        }
    }

    /// Publishes the first batch, if it has its outcome.
    pub fn publish(&mut self, out: &mut Outbox) {
        let Some(&Job { job_id, id: Some(id), .. }) = self.jobs.first() else { return };
        if self.may_follow_unreported_save(0) || self.jobs.iter().any(|job| matches!(job.stage, Stage::Publishing)) {
            return;
        }
        let (outcome, stats) = match &self.jobs[0].stage {
            Stage::Finished(outcome, stats) => (outcome.clone(), stats.clone()),
            Stage::Rejected(reason, stats) => (Outcome::Failure(reason.clone()), stats.clone()),
            _ => return,
        };
        self.jobs[0].stage = Stage::Publishing;
        out.push(Action::Publish { job: job_id, id, outcome, stats });
    }

    /// Whether the batch at `index` must wait because an earlier id may belong to a batch whose save has not been
    /// reported yet. A gap in the ids that no offered batch can fill was left by a restore, and is not waited for.
    fn may_follow_unreported_save(&self, index: usize) -> bool {
        let previous = index.checked_sub(1).and_then(|before| self.jobs[before].id).unwrap_or(self.last_published);
        let job = &self.jobs[index];
        job.id != Some(previous + 1)
            && self.jobs.iter().any(|other| other.id.is_none() && other.sequence < job.sequence)
    }

    fn add(&mut self, job_id: JobId, stage: Stage) {
        self.sequence += 1;
        self.jobs.push(Job { job_id, id: None, sequence: self.sequence, stage });
    }

    fn find(&mut self, job_id: JobId) -> Option<&mut Job> {
        self.jobs.iter_mut().find(|job| job.job_id == job_id)
    }
}
