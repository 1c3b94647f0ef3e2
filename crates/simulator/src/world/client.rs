//! The client: it submits each batch until it is acknowledged, follows the outcomes, and says when the run is over.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use tutti_protocol::JobId;
use tutti_scheduler::fate::Ending;
use tutti_scheduler::{Refused, Summary};

use super::progress::{Stall, WATCH_GAP};
use super::request::Requests;
use super::worker::Worker;
use super::{Step, World};
use crate::model;
use crate::statement::Statement;
use crate::{Fault, Target};

const RETRY_PAUSE: Duration = Duration::from_millis(300);
/// A standby holds an upload until there is a leader, so the upload reaches a new one this soon.
const LEADER_POLL_GAP: Duration = Duration::from_millis(40);
pub(super) const ANSWER_DEADLINE: Duration = Duration::from_secs(3);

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
    /// When the last fault will have ended, leaving out the absences of workers.
    pub disturbed_until: Duration,
    /// By their places in the scenario: the saved batches that the live workers could prove.
    pub stalls: BTreeMap<usize, Stall>,
    /// When the latest quarantine began.
    pub quarantined_at: Duration,
    /// When a leader last gave out the id of a batch that the client did not know yet.
    answered_at: Duration,
    pub requests: Requests,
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
            disturbed_until: Duration::ZERO,
            stalls: BTreeMap::new(),
            quarantined_at: Duration::ZERO,
            answered_at: Duration::ZERO,
            requests: Requests::default(),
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
        self.end_try(batch, Ending::Lost);
        self.break_off(batch, Duration::ZERO);
        // Any coordinator that believes it leads may get it, but for one that was replaced because its zone is slow.
        let is_open = |&index: &usize| {
            let is_shunned = self.coordinator_in.values().any(|&it| it == index) && self.leader() != Some(index);
            self.coordinators[index].leading.is_some()
                && self.coordinators[index].frozen_until <= self.now
                && !is_shunned
        };
        let leaders: Vec<_> = (0..self.coordinators.len()).filter(is_open).collect();
        let Some(&index) = leaders.choose(&mut self.rng) else {
            self.end_try(batch, Ending::Undelivered);
            return self.resubmit(batch, LEADER_POLL_GAP);
        };
        let crate::Batch { queue, is_for_previous_keys, .. } = self.scenario.batches[batch];
        let (name, scheduler) = (model::queue_name(queue), &self.leading(index).scheduler);
        let Some(record) = scheduler.queue(&name) else { return self.resubmit(batch, RETRY_PAUSE) };
        let previous = record.sets.taking_batches().nth(1).filter(|_| is_for_previous_keys);
        let key_set = previous.unwrap_or(record.sets.current);
        let keys = model::keys_of(&record.sets[key_set].manifest);
        // A leader cannot split a batch until it has opened the keys.
        if !self.leading(index).open_keys.contains(&keys) {
            let is_hidden = self.now < self.hidden_until[keys] || self.coordinators[index].hidden_keys.contains(&keys);
            return self.resubmit(batch, if is_hidden { RETRY_PAUSE } else { LEADER_POLL_GAP });
        }
        self.open_upload(index, Statement::new(self.scenario, batch, keys, self.age_of(batch)), key_set);
    }

    /// A coordinator has begun to lead. Clients bring it each batch that another has, and has not acknowledged.
    pub(super) fn call_clients(&mut self, index: usize) {
        let others = self.coordinators.iter().enumerate().filter(|&(other, _)| other != index);
        let jobs = others.filter_map(|(_, it)| it.leading.as_ref()).flat_map(|leading| leading.jobs.keys());
        for batch in Vec::from_iter(jobs.map(|&job| self.referee.statement(job).index)) {
            self.resubmit(batch, Duration::ZERO);
        }
    }

    pub(super) fn refuse(&mut self, batch: usize, refused: Refused) {
        self.trace(|| format!("batch {batch} is refused: {refused}"));
        self.end_try(batch, Ending::Refused { is_sure: false });
        self.referee.record.refusals += 1;
        self.referee.record.batches[batch].hints.push(refused.retry_after);
        self.referee.require(!refused.retry_after.is_zero(), "P6", || "a refusal has no retry hint".into());
        self.resubmit(batch, refused.retry_after);
    }

    /// The time since a batch's first submission.
    pub(super) fn age_of(&self, batch: usize) -> Duration {
        self.now - self.referee.record.batches[batch].submitted_at
    }

    pub(super) fn resubmit(&mut self, batch: usize, delay: Duration) {
        self.client.attempts[batch] += 1;
        self.after(delay, Step::Submit(batch, self.client.attempts[batch]));
    }

    /// The acknowledgement may be lost on its way. The batch is saved all the same, and is sent again.
    pub(super) fn acknowledge(&mut self, batch: usize, id: u64) {
        self.referee.acknowledged(self.scenario.batches[batch].queue, batch, id);
        self.end_request(batch);
        let is_lost = self.rng.random_bool(self.scenario.network.mischief);
        if !self.client.is_told[batch] {
            (self.client.is_told[batch], self.client.answered_at) = (!is_lost, self.now);
        }
    }

    pub(super) async fn watch(&mut self) {
        self.check_leftovers();
        self.check_progress();
        self.add_missing_queues();
        let is_over = self.referee.has_every_outcome() && !self.client.is_told.contains(&false);
        let are_copies_whole = self.check_copies(is_over);
        if (!self.client.has_begun || is_over) && are_copies_whole && self.is_ready() {
            if is_over {
                return self.finish().await;
            }
            self.client.has_begun = true;
            let record = &mut self.referee.record;
            (record.ready_after, record.keys_fetched_at_start) = (self.now, record.keys_fetched);
            self.plan_additions();
            for queue in 0..self.scenario.queues.len() {
                if let Some(first) = self.scenario.batches.iter().position(|batch| batch.queue == queue) {
                    self.after(self.scenario.batches[first].delay, Step::Submit(first, 0));
                }
            }
        }
        // A batch that is sent again starts the workers, so a liar may begin a new quarantine even after the last
        // outcome. The time to become whole then runs from that start, but never from after the client's last answer.
        let Client { calm_at, quarantined_at, answered_at, .. } = self.client;
        let since =
            if self.referee.has_every_outcome() { calm_at.max(quarantined_at.min(answered_at)) } else { calm_at };
        let slices = self.scenario.keys.iter().map(|keys| f64::from(keys.workload.slices()) * keys.slice_size);
        let deadline = since + STANDSTILL_MAX + self.scenario.machines.msm.mul_f64(160.0 * slices.fold(0.0, f64::max));
        let what = if is_over { "the cluster never became whole again" } else { "a batch is stuck with nothing wrong" };
        if self.now >= deadline && !self.restart_needed_liar() {
            let summaries = self.summaries();
            let ledgers = self.coordinators.iter().filter_map(|coordinator| coordinator.ledger.as_ref());
            let (troubles, unlike) = (Vec::from_iter(ledgers.map(|it| it.health().trouble)), self.storage.difference());
            self.referee.require(false, "P1", || format!("{what}: {summaries:?} {troubles:?} {unlike:?}"));
        }
        self.after(WATCH_GAP, Step::Watch);
    }

    /// A cluster whose floor counts on a worker that is always wrong must refuse batches while that one is in quarantine.
    /// So if no saved batch is waiting, the standstill is as promised, and the operator restarts the worker, as the
    /// status asks. Returns whether that is the case.
    fn restart_needed_liar(&mut self) -> bool {
        let is_always_wrong = |worker: &Worker| {
            worker
                .process
                .as_ref()
                .is_some_and(|process| process.has_lied && matches!(process.lie, Some((_, u32::MAX))))
        };
        let Some(liar) = self.workers.iter().position(is_always_wrong) else { return false };
        let is_needed = self.workers.len() <= self.scenario.config.workers_min as usize;
        let view = self.leader().map(|index| self.leading(index).term.view());
        let is_any_waiting = view.is_none_or(|view| view.state().waiting().next().is_some());
        let is_in_quarantine = self.summaries().first().is_some_and(|summary| summary.quarantined > 0);
        if !is_needed || !is_in_quarantine || is_any_waiting || self.referee.has_every_outcome() {
            return false;
        }
        self.referee.record.liars_restarted += 1;
        let target = Target::Worker(liar as u32);
        self.strike(Fault::Kill { target, down: RETRY_PAUSE, loses_disk: false, is_quiet: false });
        true
    }

    pub(super) fn learn_outcome(&mut self, queue: usize, id: u64, job: JobId, outcome: Bytes) {
        let batch = self.referee.statement(job).index;
        self.trace(|| format!("id {id} of queue {queue}, batch {batch}, has its outcome"));
        self.referee.published(queue, id, job, outcome);
        self.note_saved(job);
        self.client.calm_at = self.client.calm_at.max(self.now);
        self.send_next(batch, true);
    }

    fn begin_batch(&mut self, batch: usize) {
        self.referee.record.batches[batch].submitted_at = self.now;
        self.client.calm_at = self.client.calm_at.max(self.now);
        if let Some(filling) = self.scenario.batches[batch].filling {
            self.last_for_some(filling.time);
            if let Some(interruption) = filling.interruption {
                self.last(interruption.after + interruption.pause.max(interruption.unnoticed_for));
                self.after(interruption.after, Step::Interrupt(batch, interruption));
            }
        }
        for &(when, fault) in self.scenario.faults.iter().filter(|(when, _)| when.batch == batch) {
            self.client.calm_at = self.client.calm_at.max(self.now + when.after);
            self.after(when.after, Step::Fault(fault));
        }
        self.send_next(batch, false);
    }

    /// Sets the time of the next batch of the same queue, if that counts from this moment.
    fn send_next(&mut self, batch: usize, has_outcome: bool) {
        let batches = &self.scenario.batches;
        let next = (batch + 1..batches.len()).find(|&next| batches[next].queue == batches[batch].queue);
        if let Some(next) = next.filter(|&next| batches[next].waits_for_last == has_outcome) {
            self.after(batches[next].delay, Step::Submit(next, 0));
        }
    }

    /// A leader that has had time to notice must not admit a batch while too many workers are away.
    pub(super) fn check_admission(&mut self, index: usize) {
        let (now, leading) = (self.now, self.leading(index));
        if leading.jobs.len() == 1 && leading.idle_since + NOTICE_MAX < now {
            let is_away = |(since, until): (Duration, Duration)| since + NOTICE_MAX < now && now < until;
            let present = self.workers.iter().filter(|worker| !is_away(worker.absence)).count();
            // A worker's earlier name counts too, until the leader can have noticed that it is gone.
            let replaced_at = self.workers.iter().flat_map(|worker| &worker.replaced_at);
            let present = present + replaced_at.filter(|&&at| now <= at + NOTICE_MAX).count();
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
        let summaries = if is_clear && self.client.calm_at <= self.now { self.summaries() } else { Vec::new() };
        let Some(first) = summaries.first() else { return false };
        self.referee.record.summary = first.clone();
        summaries.iter().all(|summary| summary.ready)
    }

    /// What the leader, if there is one, says of each queue that should be there by now.
    fn summaries(&mut self) -> Vec<Summary> {
        let Some(index) = self.leader() else { return Vec::new() };
        let is_due = |queue: &usize| self.client.has_begun || self.scenario.queues[*queue].added_after.is_none();
        let names = Vec::from_iter((0..self.scenario.queues.len()).filter(is_due).map(model::queue_name));
        names.iter().map(|name| self.leading(index).scheduler.survey().summary(name).unwrap_or_default()).collect()
    }

    async fn finish(&mut self) {
        self.check_all_that_was_told().await;
        self.check_missed_deadlines();
        self.client.is_finished = true;
    }

    /// A leader that has heard of a queue's last outcome must count its late proofs, under all leaders.
    fn check_missed_deadlines(&mut self) {
        let index = self.leader().expect("a cluster that is whole has a leader");
        for shown in self.leading(index).scheduler.survey().queues() {
            let queue: usize = shown.name.parse().expect("a queue's name is its place");
            let missed = self.referee.record.queues[queue].deadlines_missed;
            let is_right =
                shown.deadlines_missed == missed || shown.last_published < self.referee.last_published(queue);
            self.referee.require(is_right, "deadline", || format!("{missed} proofs were late, and {shown:?}"));
        }
    }
}
