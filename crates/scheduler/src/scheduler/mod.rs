//! The leader's pure core: events and the time go in, and actions come out.

mod queue;
mod reports;
mod status;

use std::time::Duration;

use tutti_work::Round;

use self::queue::Job;
use crate::cluster::{Cluster, WorkerId};
use crate::proof::Proof;
use crate::{Action, Config, Event, JobId, Order};

/// How often the slices are reviewed during a proof, and the bounds on the time between ticks.
const SLICE_REVIEWS_PER_BEAT: u32 = 3200;
const TICKS_PER_BEAT_MIN: u32 = 3;
const TICKS_PER_BEAT_MAX: u32 = 8;
const TICK_MIN: Duration = Duration::from_millis(2);
const TICK_MIN_PER_WORKER: Duration = Duration::from_micros(20);
const TICK_IDLE: Duration = Duration::from_millis(200);
const TICK_MAX: Duration = Duration::from_millis(400);

/// The least time between changes to the placement, which grows with their cost, and the most.
const PLACING_GAP_MIN: Duration = Duration::from_millis(200);
const PLACING_GAP_PER_WORKER: Duration = Duration::from_millis(2);
const PLACING_GAP_MAX: Duration = Duration::from_secs(20);

/// How long no newcomer must have come before a new leader stops waiting for the rest of its workers: to start
/// proving, when it has enough of them and when it has not, and to hand out keys.
const QUIET_WITH_ENOUGH: Duration = Duration::from_millis(300);
const QUIET_WITH_FEW: Duration = Duration::from_secs(2);
const QUIET_FOR_KEYS: Duration = Duration::from_secs(3);

/// Decides everything for one term of leadership.
#[derive(Debug)]
pub struct Scheduler {
    cluster: Cluster,
    /// Every batch from its offer to its publication.
    jobs: Vec<Job>,
    /// The batches being proven, the most pressing first.
    proofs: Vec<Proof>,
    last_published: u64,
    /// Counts offers and starts, to put them in order.
    sequence: u64,
    /// Whether the workers have had their chance to say what they hold.
    is_settled: bool,
    /// Whether a batch has ended since the placement was last looked at.
    has_ended_batch: bool,
    placed_at: Duration,
    tick_at: Duration,
    ticked_at: Duration,
    proven_at: Duration,
    /// What the last few proofs took, from their starts or from the end of the one before.
    proof_times: [Duration; 4],
}

impl Scheduler {
    /// A scheduler that knows no worker and no batch yet.
    pub fn new(config: Config, last_published: u64, now: Duration) -> Scheduler {
        Scheduler {
            cluster: Cluster::new(config, now),
            jobs: Vec::new(),
            proofs: Vec::new(),
            last_published,
            sequence: 0,
            is_settled: false,
            has_ended_batch: false,
            placed_at: Duration::ZERO,
            tick_at: now,
            ticked_at: now,
            proven_at: now,
            proof_times: Default::default(),
        }
    }

    /// Takes one event, and appends what is to be done about it.
    pub fn handle(&mut self, now: Duration, event: Event, actions: &mut Vec<Action>) {
        self.cluster.now = self.cluster.now.max(now);
        match event {
            Event::Joined { link, name, host } => {
                if let Some(id) = self.cluster.named(&name) {
                    self.hang_up(id);
                }
                self.cluster.join(link, &name, &host);
            }
            Event::Left(link) => self.cluster.on_link(link).into_iter().for_each(|id| self.leave(id)),
            Event::Report(link, report) => {
                if let Some(id) = self.cluster.on_link(link) {
                    self.take_report(id, report);
                }
            }
            Event::Drain(name) => self.cluster.named(&name).into_iter().for_each(|id| self.drain(id)),
            Event::Offered { job, inputs } => self.offer(job, inputs),
            Event::Saved { job, id } => self.save(job, id),
            Event::Withdrawn { job } => self.withdraw(job),
            Event::Rejected { job, reason } => self.reject(job, reason),
            Event::Loaded { job, inputs } => self.take_inputs(job, inputs),
            Event::Combined { job, attempt, verdict } => {
                self.with_proof(job, |proof, cluster| proof.take_verdict(attempt, verdict, cluster));
            }
            Event::Checked { job, slice, result } => {
                self.with_proof(job, |proof, cluster| proof.take_check(slice, result, cluster));
            }
            Event::Published { id } => self.published(id),
            Event::Tick => self.tick(),
        }
        self.conclude();
        actions.append(&mut self.cluster.actions);
    }

    /// When [`Event::Tick`] is next due. Any event may bring it forward.
    pub fn next_tick(&self) -> Duration {
        self.tick_at
    }

    fn tick(&mut self) {
        let (now, beat) = (self.cluster.now, self.beat());
        let delay = now.saturating_sub(self.tick_at);
        if delay > self.tick_gap() {
            self.cluster.excuse(delay);
        }
        for id in self.cluster.call_roll(self.proofs.first().map(|proof| proof.rank), beat) {
            self.hang_up(id);
        }
        // If the leader itself was held up, that time is not held against anyone.
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).min(2 * self.tick_gap());
        if let Some(first) = self.proofs.first_mut() {
            self.cluster.find_hung(elapsed, first.rank, first.round, first.are_most_done());
            first.try_hung_workers(&mut self.cluster);
        }
        self.settle();
        self.place();
        self.advance();
        let has_new_silence = std::mem::take(&mut self.cluster.has_new_silence);
        for proof in &mut self.proofs {
            proof.cover_all(has_new_silence, &mut self.cluster);
            proof.judge(&mut self.cluster);
        }
        if let Some(first) = self.proofs.first_mut() {
            first.review(&mut self.cluster);
        }
        self.dismiss_drained();
        self.tick_at = now + self.tick_gap();
    }

    fn beat(&self) -> Duration {
        self.cluster.pace.beat(self.proofs.first().map_or(Round::Wires, |proof| proof.round))
    }

    fn tick_gap(&self) -> Duration {
        if self.proofs.is_empty() {
            return TICK_IDLE;
        }
        // A review looks at every slice, so a large circuit gets fewer.
        let reviews =
            (SLICE_REVIEWS_PER_BEAT / self.cluster.config.slices).clamp(TICKS_PER_BEAT_MIN, TICKS_PER_BEAT_MAX);
        (self.beat() / reviews).min(TICK_MAX).max(self.tick_gap_min())
    }

    fn tick_gap_min(&self) -> Duration {
        TICK_MIN.max(TICK_MIN_PER_WORKER * self.cluster.workers.len() as u32)
    }

    /// Brings the next tick forward. News that comes in a burst is then dealt with all together.
    fn tick_soon(&mut self) {
        self.tick_at = self.tick_at.min(self.cluster.now + self.tick_gap_min());
    }

    fn settle(&mut self) {
        let cluster = &mut self.cluster;
        if self.is_settled && cluster.placement.is_open {
            return;
        }
        let (alive, quiet) = (cluster.alive(), cluster.now.saturating_sub(cluster.last_newcomer_at));
        let (has_all, has_enough) = (alive >= cluster.config.workers_expected, alive >= cluster.config.workers_needed);
        let quiet_enough = if has_enough { QUIET_WITH_ENOUGH } else { QUIET_WITH_FEW };
        let is_settled = self.is_settled || has_all || (alive > 0 && quiet >= quiet_enough);
        let is_open = has_all || (is_settled && quiet >= QUIET_FOR_KEYS && (has_enough || !self.jobs.is_empty()));
        if is_settled != self.is_settled || is_open {
            (self.is_settled, cluster.placement.is_open) = (is_settled, is_open);
            self.place_now(self.proofs.is_empty());
        }
    }

    fn place(&mut self) {
        let gap = self.cluster.now.saturating_sub(self.placed_at);
        let gap_min = PLACING_GAP_MIN + PLACING_GAP_PER_WORKER * self.cluster.workers.len() as u32;
        let is_due = gap >= if self.cluster.placement.is_stale { gap_min } else { PLACING_GAP_MAX };
        if self.is_settled && (is_due || self.has_ended_batch) {
            self.place_now(self.has_ended_batch || self.proofs.is_empty());
        }
    }

    fn place_now(&mut self, is_between_batches: bool) {
        (self.placed_at, self.has_ended_batch) = (self.cluster.now, false);
        self.cluster.place(is_between_batches);
    }

    fn with_proof(&mut self, job: JobId, act: impl FnOnce(&mut Proof, &mut Cluster)) {
        if let Some(proof) = self.proofs.iter_mut().find(|proof| proof.job == job) {
            act(proof, &mut self.cluster);
        }
    }

    /// Acts on what the event has settled: convictions, and batches that are over.
    fn conclude(&mut self) {
        while let Some((author, reason)) = self.proofs.iter_mut().find_map(|proof| proof.convicts.pop()) {
            if author == self.cluster.author(author.worker) {
                self.convict(author.worker, reason);
            }
            self.proofs.iter_mut().for_each(|proof| proof.distrust(author, &mut self.cluster));
        }
        while let Some(index) = self.proofs.iter().position(|proof| proof.outcome.is_some()) {
            self.finish(index);
        }
    }

    fn convict(&mut self, id: WorkerId, reason: String) {
        self.cluster.quarantine(id, reason);
        self.take_runs_from(id);
    }

    fn hang_up(&mut self, id: WorkerId) {
        if let Some(link) = self.cluster[id].link {
            self.leave(id);
            self.cluster.actions.push(Action::Disconnect(link));
        }
    }

    fn leave(&mut self, id: WorkerId) {
        self.take_runs_from(id);
        self.cluster.leave(id);
    }

    fn take_runs_from(&mut self, id: WorkerId) {
        self.cluster[id].claims.clear();
        for run in std::mem::take(&mut self.cluster[id].runs) {
            self.with_proof(run.id.job, |proof, cluster| proof.lose(id, run.id.slice, cluster));
        }
        self.tick_soon();
    }

    fn drain(&mut self, id: WorkerId) {
        self.cluster[id].draining = true;
        self.cluster.placement.is_stale = true;
    }

    /// Lets a draining worker go once no proof has use for it and none of its keys would go with it.
    fn dismiss_drained(&mut self) {
        let cluster = &mut self.cluster;
        for id in cluster.ids() {
            let worker = &cluster[id];
            if !worker.draining || !worker.greeted || worker.dismissed || !worker.runs.is_empty() {
                continue;
            }
            let is_held_elsewhere =
                |&slice| cluster.holders(slice).any(|id| cluster[id].is_staying() && cluster[id].holds(slice));
            if worker.keys.keys().all(is_held_elsewhere) || !cluster.workers.iter().any(|other| other.is_staying()) {
                cluster[id].dismissed = true;
                cluster.send(id, Order::Dismiss);
            }
        }
    }
}
