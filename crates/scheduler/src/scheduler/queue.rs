//! Batches from their offer to their publication: which are in memory, which are being proven, and which goes out.

use bytes::Bytes;

use super::Scheduler;
use crate::cluster::WorkerId;
use crate::proof::Proof;
use crate::{Action, JobId, Order, Outcome, Stats};

/// The most batches that stay in memory after stepping aside.
const SUSPENDED_MAX: usize = 3;

#[derive(Debug)]
pub(super) struct Job {
    pub key: JobId,
    pub id: Option<u64>,
    /// When it was offered, or saved if it has been, by the scheduler's sequence.
    since: u64,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    /// Only the ledger has it, or will.
    Waiting,
    Loading,
    Loaded(Vec<Bytes>),
    /// It was started, and has stepped aside for an earlier id.
    Suspended(Box<Proof>),
    Proving,
    Finished(Outcome, Stats),
    Publishing,
}

impl Scheduler {
    pub(super) fn is_finished(&self, key: JobId) -> bool {
        self.jobs.iter().any(|job| job.key == key && matches!(job.stage, Stage::Finished(..)))
    }

    pub(super) fn offer(&mut self, key: JobId, inputs: Vec<Bytes>) {
        if self.job_mut(key).is_none() {
            self.add_job(key, Stage::Loading);
            self.take_inputs(key, inputs);
        }
    }

    pub(super) fn save(&mut self, key: JobId, id: u64) {
        if self.job_mut(key).is_none() {
            self.add_job(key, Stage::Waiting);
        }
        let since = self.next_in_sequence();
        let job = self.job_mut(key).expect("it was just added");
        (job.id, job.since) = (Some(id), since);
        self.advance();
        self.with_proof(key, |proof, cluster| proof.saved(id, cluster));
    }

    pub(super) fn withdraw(&mut self, key: JobId) {
        let Some(index) = self.jobs.iter().position(|job| job.key == key && job.id.is_none()) else { return };
        if !matches!(self.jobs.remove(index).stage, Stage::Waiting) {
            self.cluster.actions.push(Action::Unload { job: key });
        }
        if let Some(index) = self.proofs.iter().position(|proof| proof.job == key) {
            self.stop_proving(index);
        }
        self.forget(key);
        self.advance();
    }

    pub(super) fn reject(&mut self, key: JobId, reason: String) {
        if self.job_mut(key).is_none_or(|job| matches!(job.stage, Stage::Publishing)) {
            return;
        }
        let proof = self.proofs.iter().position(|proof| proof.job == key).map(|index| self.stop_proving(index));
        let stats = proof.map(|proof| proof.stats(&self.cluster)).unwrap_or_default();
        self.job_mut(key).expect("it was just found").stage = Stage::Finished(Outcome::Failure(reason), stats);
        self.forget(key);
        self.publish();
        // The next batch starts at the tick, so that a run of rejections starts none of those in the run.
        self.tick_soon();
    }

    pub(super) fn take_inputs(&mut self, key: JobId, inputs: Vec<Bytes>) {
        assert_eq!(inputs.len(), self.cluster.config.slices as usize, "a batch has an input for each slice");
        if let Some(job) = self.job_mut(key).filter(|job| matches!(job.stage, Stage::Loading)) {
            job.stage = Stage::Loaded(inputs);
            self.advance();
        }
    }

    /// Takes a proof that has its outcome off the workers. They keep their replies until it is published.
    pub(super) fn finish(&mut self, index: usize) {
        let proof = self.stop_proving(index);
        let (key, stats) = (proof.job, proof.stats(&self.cluster));
        let waste = proof.waste(&self.cluster);
        self.cluster.allowance.settle(waste);
        let outcome = proof.outcome.expect("only a proof with an outcome is finished");
        if matches!(outcome, Outcome::Proof(_)) {
            self.proof_times.rotate_right(1);
            self.proof_times[0] = self.cluster.now.saturating_sub(proof.started_at.max(self.proven_at));
            self.proven_at = self.cluster.now;
        }
        self.job_mut(key).expect("a proof has a job").stage = Stage::Finished(outcome, stats);
        self.publish();
        // If it must wait for an earlier id, its runs must not take up the memory which that batch needs.
        if self.is_finished(key) {
            self.cluster.ids().for_each(|id| self.shelve(id, key));
        }
        self.cluster.age_speeds();
        self.has_ended_batch = true;
        self.tick_soon();
    }

    pub(super) fn published(&mut self, id: u64) {
        if let Some(index) = self.jobs.iter().position(|job| matches!(job.stage, Stage::Publishing)) {
            let job = self.jobs.remove(index);
            self.last_published = id;
            self.forget(job.key);
            self.publish();
            if self.proofs.is_empty() && !self.jobs.is_empty() {
                self.tick_soon();
            }
        }
    }

    /// Starts the first batches, loads the next, and keeps the rest out of memory.
    pub(super) fn advance(&mut self) {
        self.jobs.sort_by_key(|job| (job.id.is_none(), job.id, job.since));
        self.stop_overtakers();
        let at_once = self.cluster.config.tactics.batches_at_once.max(1);
        let (mut unstarted, mut is_next) = (0, self.is_settled);
        for index in 0..self.jobs.len() {
            let is_near = self.proofs.len() + unstarted <= at_once;
            let job = &mut self.jobs[index];
            match (&job.stage, job.id) {
                (Stage::Proving | Stage::Publishing, _) => continue,
                (Stage::Loaded(_) | Stage::Suspended(_), _) if is_next && self.proofs.len() < at_once => {
                    self.start(index);
                    continue;
                }
                (Stage::Loaded(_), _) if !is_near => {
                    job.stage = Stage::Waiting;
                    self.cluster.actions.push(Action::Unload { job: job.key });
                }
                (Stage::Waiting, Some(id)) if is_near => {
                    job.stage = Stage::Loading;
                    self.cluster.actions.push(Action::Load { job: job.key, id });
                }
                // It waits for an earlier id or for its own, and meanwhile it is still in memory.
                (Stage::Finished(..), _) => {
                    unstarted += 1;
                    continue;
                }
                _ => {}
            }
            (unstarted, is_next) = (unstarted + 1, false);
        }
        self.publish();
    }

    /// Uploads that overlap start in one order and may get their ids in another. A batch that is in the way of an
    /// earlier id steps aside, if it has got no further than the first round.
    fn stop_overtakers(&mut self) {
        let mut index = 0;
        let has_room =
            |jobs: &[Job]| jobs.iter().filter(|job| matches!(job.stage, Stage::Suspended(_))).count() < SUSPENDED_MAX;
        while let Some(proof) = self.proofs.get(index).filter(|_| has_room(&self.jobs)) {
            let is_ahead = |job: &Job| self.proofs[..index].iter().any(|ahead| ahead.job == job.key);
            let is_held_up = |job: &Job| {
                job.id.is_some() && !is_ahead(job) && !matches!(job.stage, Stage::Finished(..) | Stage::Publishing)
            };
            if !proof.is_in_first_round() || !self.jobs.iter().take_while(|job| job.key != proof.job).any(is_held_up) {
                index += 1;
                continue;
            }
            let mut proof = Box::new(self.stop_proving(index));
            let key = proof.job;
            proof.suspend(&mut self.cluster);
            self.job_mut(key).expect("a proof has a job").stage = Stage::Suspended(proof);
            self.cluster.ids().for_each(|id| self.shelve(id, key));
        }
    }

    fn start(&mut self, index: usize) {
        if self.cluster.placement.is_stale || self.has_ended_batch {
            self.place_now(self.has_ended_batch || self.proofs.is_empty());
        }
        let rank = self.next_in_sequence();
        let (job, cluster) = (&mut self.jobs[index], &mut self.cluster);
        let mut proof = match std::mem::replace(&mut job.stage, Stage::Proving) {
            Stage::Loaded(inputs) => Proof::new(job.key, inputs),
            Stage::Suspended(proof) => *proof,
            _ => unreachable!("only a batch that is in memory is started"),
        };
        (proof.id, proof.rank) = (job.id, rank);
        for id in cluster.ids() {
            let claims: Vec<_> = cluster[id].claims.extract_if(.., |claim| claim.run.job == job.key).collect();
            claims.into_iter().for_each(|claim| proof.adopt(id, claim, cluster));
        }
        proof.begin(cluster);
        cluster.allowance.earn(&cluster.config);
        self.proofs.push(proof);
        self.tick_at = self.tick_at.min(self.cluster.now + self.tick_gap());
    }

    fn stop_proving(&mut self, index: usize) -> Proof {
        let proof = self.proofs.remove(index);
        self.cluster.workers.iter_mut().for_each(|worker| worker.runs.retain(|run| run.id.job != proof.job));
        if index == 0 {
            self.cluster.renew_probes();
        }
        proof
    }

    /// Publishes the first batch if it is finished.
    fn publish(&mut self) {
        let saved = self.jobs.iter().enumerate().filter_map(|(index, job)| Some((job.id?, job.since, index)));
        let Some((id, since, index)) = saved.min() else { return };
        // Ids can jump after a restore, but a gap may also be a batch whose save has not been reported yet.
        let may_be_overtaking = || self.jobs.iter().any(|job| job.id.is_none() && job.since < since);
        if !matches!(self.jobs[index].stage, Stage::Finished(..))
            || (id != self.last_published + 1 && may_be_overtaking())
        {
            return;
        }
        let job = &mut self.jobs[index];
        if let Stage::Finished(outcome, stats) = std::mem::replace(&mut job.stage, Stage::Publishing) {
            self.cluster.actions.push(Action::Publish { job: job.key, id, outcome, stats });
        }
    }

    /// Tells a worker to stop on a batch, if it has any of it.
    pub(super) fn shelve(&mut self, id: WorkerId, key: JobId) {
        if self.cluster[id].jobs.contains(&key) {
            self.cluster.send(id, Order::Shelve(key));
        }
    }

    fn forget(&mut self, key: JobId) {
        for id in self.cluster.ids() {
            let worker = &mut self.cluster[id];
            worker.claims.retain(|claim| claim.run.job != key);
            if let Some(index) = worker.jobs.iter().position(|&job| job == key) {
                worker.jobs.swap_remove(index);
                self.cluster.send(id, Order::Forget(key));
            }
        }
    }

    fn add_job(&mut self, key: JobId, stage: Stage) {
        let since = self.next_in_sequence();
        self.jobs.push(Job { key, id: None, since, stage });
    }

    fn job_mut(&mut self, key: JobId) -> Option<&mut Job> {
        self.jobs.iter_mut().find(|job| job.key == key)
    }

    fn next_in_sequence(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }
}
