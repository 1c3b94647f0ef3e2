//! The client: it submits each batch until it is acknowledged, follows the outcomes, and says when the run is over.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tutti_protocol::JobId;

use super::{Step, World};

const WATCH_GAP: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(300);
const ANSWER_DEADLINE: Duration = Duration::from_secs(3);

/// An idle leader must have noticed that a worker is away within this time.
const NOTICE_MAX: Duration = Duration::from_secs(7);

/// With every fault over, something must happen within this time and ten proofs by a lone worker. It allows for the
/// longest quarantine.
const STANDSTILL_MAX: Duration = Duration::from_secs(1200);

pub(super) struct Client {
    pub has_begun: bool,
    pub is_finished: bool,
    /// When the last fault will have ended, or the last outcome came if that is later.
    pub calm_at: Duration,
    /// When the latest quarantine began.
    pub quarantined_at: Duration,
    /// When the client last learned a batch's id.
    told_at: Duration,
    /// By batch.
    attempts: Vec<u32>,
    is_told: Vec<bool>,
}

impl Client {
    pub fn new(batches: usize) -> Client {
        Client {
            has_begun: false,
            is_finished: false,
            calm_at: Duration::ZERO,
            quarantined_at: Duration::ZERO,
            told_at: Duration::ZERO,
            attempts: vec![0; batches],
            is_told: vec![false; batches],
        }
    }
}

impl World<'_> {
    pub(super) fn submit(&mut self, batch: usize, attempt: u32) {
        if attempt != self.client.attempts[batch] || self.client.is_told[batch] {
            return;
        }
        if attempt == 0 {
            self.begin_batch(batch);
        }
        // Any coordinator that believes it leads may get it.
        let is_open = |&index: &usize| {
            self.coordinators[index].leading.is_some() && self.coordinators[index].frozen_until <= self.now
        };
        let leaders: Vec<_> = (0..self.coordinators.len()).filter(is_open).collect();
        let Some(&index) = leaders.choose(&mut self.rng) else { return self.resubmit(batch, RETRY_PAUSE) };
        match self.leading(index).scheduler.admission() {
            Ok(()) => {
                self.check_admission(index);
                self.resubmit(batch, ANSWER_DEADLINE);
                self.offer(index, batch);
            }
            Err(refused) => {
                self.trace(|| format!("batch {batch} is refused: {refused}"));
                self.referee.record.refusals += 1;
                self.referee.record.batches[batch].hints.push(refused.retry_after);
                self.referee.require(!refused.retry_after.is_zero(), "P6", || "a refusal has no retry hint".into());
                self.resubmit(batch, refused.retry_after);
            }
        }
    }

    pub(super) fn resubmit(&mut self, batch: usize, delay: Duration) {
        self.client.attempts[batch] += 1;
        self.after(delay, Step::Submit(batch, self.client.attempts[batch]));
    }

    /// The acknowledgement may be lost on its way. The batch is saved all the same, and is sent again.
    pub(super) fn acknowledge(&mut self, batch: usize, id: u64) {
        self.referee.acknowledged(batch, id);
        if !self.rng.random_bool(self.scenario.network.mischief) && !self.client.is_told[batch] {
            (self.client.is_told[batch], self.client.told_at) = (true, self.now);
        }
    }

    pub(super) async fn watch(&mut self) {
        self.read_outcomes().await;
        let was_written_by_deposed = self.disk.lock().was_written_by_deposed;
        self.referee.require(!was_written_by_deposed, "P3", || "a deposed leader acknowledged or published".into());

        let batches = self.scenario.batches.len();
        let is_over = self.referee.last_published() >= batches as u64 && !self.client.is_told.contains(&false);
        if (!self.client.has_begun || is_over) && self.is_ready() {
            if is_over {
                return self.finish().await;
            }
            self.client.has_begun = true;
            let record = &mut self.referee.record;
            (record.ready_after, record.keys_fetched_at_start) = (self.now, record.keys_fetched);
            self.after(self.scenario.batches[0].delay, Step::Submit(0, 0));
        }
        // A batch that is sent again starts the workers, so a liar may begin a new quarantine even after the last
        // outcome. The time to become whole then runs from that start, but never from after the client's last answer.
        let Client { calm_at, quarantined_at, told_at, .. } = self.client;
        let since = if is_over { calm_at.max(quarantined_at.min(told_at)) } else { calm_at };
        let deadline = since + STANDSTILL_MAX + self.scenario.machines.msm * 160 * self.scenario.config.slices();
        let what = if is_over { "the cluster never became whole again" } else { "a batch is stuck with nothing wrong" };
        self.referee.require(self.now < deadline, "P1", || what.into());
        self.after(WATCH_GAP, Step::Watch);
    }

    pub(super) async fn read_outcomes(&mut self) {
        let outcomes = self.ledger.outcomes_after(self.referee.last_published(), usize::MAX).await;
        self.referee.require(outcomes.is_ok(), "P3", || format!("the outcomes cannot be read: {outcomes:?}"));
        for (id, outcome) in outcomes.unwrap_or_default() {
            let batch = self.batch_with(id).await;
            self.trace(|| format!("id {id}, batch {batch}, has its outcome"));
            self.referee.published(id, batch, outcome);
            self.client.calm_at = self.client.calm_at.max(self.now);
            if let Some(next) = self.scenario.batches.get(batch + 1).filter(|next| next.waits_for_last) {
                self.after(next.delay, Step::Submit(batch + 1, 0));
            }
        }
    }

    fn begin_batch(&mut self, batch: usize) {
        self.referee.record.batches[batch].submitted_at = self.now;
        self.client.calm_at = self.client.calm_at.max(self.now);
        for &(when, fault) in self.scenario.faults.iter().filter(|(when, _)| when.batch == batch) {
            self.client.calm_at = self.client.calm_at.max(self.now + when.after);
            self.after(when.after, Step::Fault(fault));
        }
        if let Some(next) = self.scenario.batches.get(batch + 1).filter(|next| !next.waits_for_last) {
            self.after(next.delay, Step::Submit(batch + 1, 0));
        }
    }

    /// A leader that has had time to notice must not admit a batch while too many workers are away.
    fn check_admission(&mut self, index: usize) {
        let (now, leading) = (self.now, self.leading(index));
        if leading.jobs.is_empty() && leading.idle_since + NOTICE_MAX < now {
            let is_away = |(since, until): (Duration, Duration)| since + NOTICE_MAX < now && now < until;
            let present = self.workers.iter().filter(|worker| !is_away(worker.absence)).count();
            let is_enough = present >= self.scenario.config.workers_min as usize;
            self.referee.require(is_enough, "P6", || format!("a batch was admitted with {present} workers"));
        }
    }

    /// Whether every worker has its keys and has let go of every run.
    fn is_ready(&mut self) -> bool {
        let is_clear = self
            .workers
            .iter()
            .all(|worker| worker.process.as_ref().is_some_and(|process| process.runs_in_memory() == 0));
        let leader = self.leader().filter(|_| is_clear && self.client.calm_at <= self.now);
        leader.is_some_and(|index| {
            self.referee.record.summary = self.leading(index).scheduler.summary();
            self.referee.record.summary.ready
        })
    }

    /// Reads the whole ledger once more: nothing may have changed, and each id is the batch that it was given to.
    async fn finish(&mut self) {
        for (id, outcome) in self.ledger.outcomes_after(0, usize::MAX).await.unwrap_or_default() {
            let batch = self.batch_with(id).await;
            self.referee.published(id, batch, outcome);
            self.referee.settled(id, batch);
        }
        self.client.is_finished = true;
    }

    async fn batch_with(&self, id: u64) -> usize {
        let batch = self.ledger.batch(id).await.ok().flatten().expect("an id with an outcome has a batch");
        self.referee.jobs[&JobId(batch.job)]
    }
}
