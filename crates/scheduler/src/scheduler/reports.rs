//! What the leader does with each kind of report. A worker may be faulty, so no field of a report is trusted to be in
//! range, and reports may come in any order.

use std::collections::BTreeMap;

use tutti_protocol::{
    Ability, Done, HeldKeys, Inventory, JobId, KeyId, KeySetId, Order, Report, RunId, SliceId, Sum, Tag, TaskId,
    TaskSet,
};

use super::{Scheduler, Startup};
use crate::Action;
use crate::assignments::Run;
use crate::costs::TIME_RATIO_MAX;
use crate::rounds::{Ending, ProvingBatch, Sender};
use crate::workers::{Health, WorkerId};

impl Scheduler {
    pub(super) fn on_report(&mut self, id: WorkerId, report: Report) {
        let before = self.workers[id].health;
        if before != Health::Responsive || !matches!(report, Report::Done(_)) {
            self.catch_up_prediction(id);
        }
        self.workers.on_report(id, &report, self.now, &self.config.tuning, &mut self.out);
        match report {
            Report::Inventory(inventory) => self.on_inventory(id, &inventory),
            _ if before == Health::Gone => {}
            Report::Done(done) => self.on_done(id, done),
            Report::Sum(sum) => self.on_sum(id, sum),
            Report::Echo { is_computing: true, .. } => {}
            Report::Echo { is_computing: false, .. } => self.on_idle(id),
            Report::Refused(tag) => self.on_refused(id, tag),
            Report::Crashed(run) => self.on_no_witness(id, run, Ending::Crash),
            Report::Interrupted(run) => self.on_no_witness(id, run, Ending::Interruption),
            Report::Failed => self.convict(self.workers.author(id), "its prover failed".into()),
            Report::KeysHeld(srs, slices) => {
                if let Some(placement) = self.key_sets.placements.get_mut(&srs) {
                    slices.into_iter().for_each(|slice| placement.on_key_held(id, slice));
                }
            }
            Report::KeyLost(key) => self.on_key_lost(id, key),
            Report::Ability(set, ability) => self.on_ability(id, set, &ability),
            Report::Draining => self.drain(id, true),
            Report::Problems(problems) => self.workers[id].set_problems(&problems),
        }
        if self.workers[id].health != before {
            self.tick_soon();
        }
    }

    /// Charges what a worker has written to the batch that its task was for, unless that has ended. A report that is
    /// about no task counts against the most urgent batch that the worker serves.
    pub(super) fn count_bytes(&mut self, id: WorkerId, report: &Report, bytes: u64) {
        if bytes == 0 {
            return;
        }
        let job = if let Report::Done(done) = report {
            self.find_run(id, done).map(|run| run.id.job)
        } else if let Report::Sum(sum) = report {
            Some(sum.job)
        } else {
            let served =
                self.batches_of(id).map(|(batch, _)| batch).find(|batch| batch.account.slices_served.contains_key(&id));
            served.or_else(|| self.queues.proving().next()).map(|batch| batch.job)
        };
        if let Some(job) = job {
            self.with_batch(job, |batch| *batch.account.bytes_sent.entry(id).or_default() += bytes);
        }
    }

    fn on_key_lost(&mut self, id: WorkerId, key: KeyId) {
        let Some(placement) = self.key_sets.placements.get_mut(&key.srs) else { return };
        placement.on_key_lost(id, key.slice);
        let jobs = self.jobs_with(|set| self.key_sets[set].keys.srs == key.srs);
        self.on_abandoned(id, |run| run.slice == key.slice && jobs.contains(&run.job));
        self.on_idle(id);
    }

    fn on_ability(&mut self, id: WorkerId, set: KeySetId, ability: &Ability) {
        if self.workers[id].is_starting() && self.startup < Startup::Complete {
            self.last_newcomer_at = self.now;
        }
        self.workers[id].set_ability(set, ability);
        self.workers.has_changed = true;
        if matches!(ability, Ability::Unable(_)) {
            let jobs = self.jobs_with(|used| used == set);
            self.on_abandoned(id, |run| jobs.contains(&run.job));
            self.on_idle(id);
        }
        self.tick_soon();
    }

    /// The batches whose keys pass a test.
    fn jobs_with(&self, is_meant: impl Fn(KeySetId) -> bool) -> Vec<JobId> {
        self.queues.live_jobs().filter(|&job| self.queues.set_of(job).is_some_and(&is_meant)).collect()
    }

    /// Replaces all that the leader has recorded about a worker's runs and keys with what its inventory says.
    fn on_inventory(&mut self, id: WorkerId, inventory: &Inventory) {
        let is_first_inventory = self.workers[id].boot.is_none();
        if is_first_inventory {
            self.last_newcomer_at = self.now;
        }
        self.on_abandoned(id, |_| true);
        self.workers.on_inventory(id, inventory, self.now);
        if self.workers[id].is_draining {
            self.drain(id, false);
        }
        // An inventory is no older than the term. Later in a term, it may have been held up by a partition and have
        // outlived its sender.
        if self.now > self.began_at + self.config.tuning.down_after {
            self.workers.require_answer(id, self.now, &mut self.out);
        } else if !self.workers[id].zone.is_empty() {
            // The last leader may have given way because its zone is slow. That must show before this worker is sent inputs.
            if self.startup == Startup::Listening {
                self.workers.sample(id, self.now, &mut self.out)
            } else {
                self.workers.require_answer(id, self.now, &mut self.out)
            }
        }
        for placement in self.key_sets.placements.values_mut() {
            let held = inventory.keys.iter().find(|keys| keys.srs == placement.srs);
            placement.on_inventory(id, held.unwrap_or(&HeldKeys::default()));
        }
        // Only an earlier leader can have had an upload that this one has never heard of.
        for &(job, set) in inventory.early_batches.iter().filter(|_| is_first_inventory) {
            if self.queues.set_of(job).is_none() && self.is_in_service(set) {
                self.leftovers.keep(job, set, self.now);
            }
        }
        self.update_order();
        self.assignments.note_new_batches(id);
        if self.workers[id].quarantine.is_some() {
            return self.out.send(&self.workers[id], Order::Reset);
        }
        for &(run, done) in &inventory.runs {
            if self.leftovers.jobs().any(|job| job == run.job) {
                self.assignments.adopt(id, run, done);
            }
            let Some(set) = self.queues.set_of(run.job).filter(|_| self.briefing.batches.contains(&run.job)) else {
                continue;
            };
            let has_key = self.key_sets.placement_of(set).held_by(id).contains(&run.slice);
            let slices =
                self.queues.batch(run.job).map_or(self.key_sets[set].slices, |batch| batch.slices.len() as u32);
            // A worker in doubt may have missed the order to discard a disputed slice.
            let is_disputed = |batch: &ProvingBatch| batch.doubts_of(id) > 0 && batch.disputed.contains(&run.slice);
            if self.queues.batch(run.job).is_some_and(is_disputed) {
                self.out.send(&self.workers[id], Order::Discard(run));
            } else if has_key && run.slice < slices {
                self.assignments.adopt(id, run, done);
            }
        }
        self.queues.ended_jobs().for_each(|job| self.assignments.take_old_orders(id, job));
    }

    fn on_done(&mut self, id: WorkerId, done: Done) {
        let Some(run) = self.find_run(id, &done) else {
            // The task was for a batch that has ended since, for a control, or for challenges that have changed.
            self.catch_up_prediction(id);
            let worker = &mut self.workers[id];
            worker.pass_control(done.tag);
            let is_repeat = worker.last_stale_report.replace((done.tag, done.task)) == Some((done.tag, done.task));
            if !is_repeat && worker.running.is_some_and(|running| running.task == done.task) {
                self.on_idle(id);
            }
            return;
        };
        let batch = self.queues.batch(run.id.job).expect("a report is matched only to a batch that is being proven");
        let table = batch.table.clone();
        let task = &table[done.task];
        let is_deferred = done.reply.is_empty() && table.summable().contains(done.task);
        if task.reply_bytes != done.reply.len() && !is_deferred {
            return self.convict(self.workers.author(id), "it sent a reply of the wrong size".into());
        }
        self.with_batch(run.id.job, |batch| batch.on_witness_built(run.id.slice, id));
        let is_news = !run.done.contains(done.task);
        if is_news && done.busy_us > 0 {
            self.learn_from_report(id, run, &done);
        }
        if let Some(run) = self.assignments.find(id, run.id) {
            match is_deferred {
                true => run.deferred |= run.wanted & done.task,
                false => run.release(done.task.into()),
            }
            run.done |= task.needs | done.task;
        }
        // The timer of the worker's task restarts only for a task that is newly done or still wanted, so a worker
        // cannot look busy by repeating an old report.
        if is_news || (if is_deferred { run.undeferred() } else { run.wanted }).contains(done.task) {
            self.restart_timer(id);
        }
        if is_deferred && is_news {
            self.out.push(Action::Moved { job: run.id.job });
        }
        if !done.reply.is_empty() {
            let (sender, now) = (self.sender(id), self.now);
            self.with_batch(run.id.job, |batch| batch.on_reply(run.id.slice, done.task, done.reply, &sender, now));
            let is_in = |batch: &ProvingBatch| !batch.slices[run.id.slice as usize].missing.contains(done.task);
            if self.queues.batch(run.id.job).is_some_and(is_in) {
                self.take_from_others(run, done.task);
            }
        }
    }

    /// Deals with the replies that wait for a second worker's word, if no holder of their key can give it.
    pub(super) fn review_unconfirmed_replies(&mut self) {
        let lacking = self.queues.proving().map(|batch| (batch.job, self.unconfirmable_replies(batch)));
        for (job, replies) in Vec::from_iter(lacking.filter(|(_, replies)| !replies.is_empty())) {
            // The placement must look again, and have those keys copied.
            self.workers.has_changed = true;
            let now = self.now;
            for ((slice, task), unfit) in replies {
                let mut others = self.workers.ids().filter(|id| !unfit.contains(id)).map(|id| &self.workers[id]);
                // A worker that drains is given no keys, and leaves on purpose.
                let may_help = others.any(|it| {
                    !it.is_blamed() && !it.is_draining && (it.is_alive() || it.may_return(now, &self.config.tuning))
                });
                self.with_batch(job, |batch| batch.on_unconfirmable(slice, task, may_help, now));
            }
        }
    }

    pub(super) fn unconfirmable_replies(&self, batch: &ProvingBatch) -> BTreeMap<(SliceId, TaskId), Vec<WorkerId>> {
        let can_work = |id| self.workers[id].is_alive() && self.workers[id].is_able(batch.set);
        batch.unconfirmable_replies(&self.key_sets.placements[&batch.srs].holders, can_work)
    }

    fn on_sum(&mut self, id: WorkerId, sum: Sum) {
        let Sum { job, task, .. } = sum;
        let Some(batch) = self.queues.batch(job) else { return };
        if !batch.table.summable().contains(task) || batch.table[task].reply_bytes != sum.reply.len() {
            return self.convict(self.workers.author(id), "it sent a malformed sum".into());
        }
        let ids = sum.slices.iter().map(|&slice| RunId { job, slice });
        let runs: Option<Vec<Run>> = ids.clone().map(|run| self.assignments.get(id, run).copied()).collect();
        let Some(runs) = runs.filter(|_| batch.can_use(&sum)) else {
            // Most likely another worker's reply for one of the slices has come first.
            return ids.for_each(|run| self.assignments.ask_again(id, run, task));
        };
        for run in runs {
            self.assignments.find(id, run.id).into_iter().for_each(|run| run.release(task.into()));
            self.take_from_others(run, task);
            let is_timed = self.workers[id].running.is_some_and(|it| (it.run, it.task) == (run.id, task));
            if is_timed && run.wanted.contains(task) {
                self.restart_timer(id);
            }
        }
        let (sender, now) = (self.sender(id), self.now);
        self.with_batch(job, |batch| batch.on_sum(sum, &sender, now));
    }

    fn restart_timer(&mut self, id: WorkerId) {
        self.workers[id].running = None;
        self.workers[id].unpredicted_since = Some(self.now);
    }

    /// A reply has come from this run. It is asked of one worker at a time, and that is nearly always its sender.
    /// Any other may have ceased to hold the key since it was asked.
    fn take_from_others(&mut self, run: Run, task: TaskId) {
        if !run.wanted.contains(task) {
            self.assignments.take_from_all(run.id, task.into());
        }
    }

    fn sender(&self, id: WorkerId) -> Sender {
        Sender { author: self.workers.author(id), name: self.workers[id].name.clone() }
    }

    /// Learns the worker's pace and the task's cost from a report, and adds the work to the batch's statistics.
    fn learn_from_report(&mut self, id: WorkerId, run: Run, done: &Done) {
        let Some(batch) = self.queues.batch(run.id.job) else { return };
        let (tuning, slice) = (&self.config.tuning, run.id.slice);
        let costs = self.key_sets.costs_in_use_mut(batch.set);
        let cost = costs.after(slice, done.task.into(), run.done);
        let seconds = done.busy_us as f32 / 1e6;
        let was_unmeasured = self.workers.typical_pace(batch.srs).is_none();
        let time_ratio = self.workers.observe(id, batch.srs, cost, seconds, tuning);
        costs.learn(slice, done.task, time_ratio, tuning.cost_learning_rate);
        if was_unmeasured {
            self.tick_soon();
        }
        self.workers[id].usage = done.usage.unwrap_or(self.workers[id].usage);
        let seconds_unpaused = seconds * (TIME_RATIO_MAX / time_ratio).min(1.0);
        self.with_batch(run.id.job, |batch| batch.record_work(slice, done, cost, seconds_unpaused));
    }

    fn on_refused(&mut self, id: WorkerId, tag: Tag) {
        // The worker has dropped the run and its input, even if this leader has not started on that batch yet.
        let Some(run) = self.assignments.remove(id, |run| Tag::first(run) == tag).pop() else { return };
        let author = self.workers.author(id);
        self.with_batch(run.id.job, |batch| batch.on_refusal(run.id.slice, author));
        self.on_idle(id);
        self.tick_soon();
    }

    fn on_no_witness(&mut self, id: WorkerId, crashed: RunId, ending: Ending) {
        // The worker has dropped these runs and their inputs, even if this leader has not started on that batch yet.
        let is_dropped = |run: &&Run| run.id == crashed || (run.id.job == crashed.job && run.done.is_empty());
        let dropped: Vec<_> = self.assignments.of(id).filter(is_dropped).map(|run| run.id).collect();
        self.assignments.remove(id, |run| dropped.contains(&run));
        // It may have dropped others too: what counts as done may be a late report of an earlier run of the same slice.
        self.assignments.resend_inputs(id, crashed.job);
        if dropped.contains(&crashed) {
            let (author, now) = (self.workers.author(id), self.now);
            let keeps_crashing =
                self.queues.set_of(crashed.job).is_some_and(|set| self.workers[id].keeps_crashing(set));
            let ending = if keeps_crashing { Ending::AsEver } else { ending };
            self.with_batch(crashed.job, |batch| batch.on_no_witness(crashed.slice, author, ending, now));
            if keeps_crashing {
                self.send_control(id, crashed);
            }
            // The placement may have to copy this worker's keys.
            self.workers.has_changed = true;
        }
        self.on_idle(id);
        self.tick_soon();
    }

    /// Handles a report which shows that the worker is not running the task that the leader predicted. If a round is
    /// waiting for that very task, its timer keeps running, so that a worker cannot escape the hard limit by saying
    /// that it is idle.
    fn on_idle(&mut self, id: WorkerId) {
        // An open batch's sums wait for its seal.
        let wanted = |batch: &ProvingBatch| {
            let runs = self.assignments.of_job(id, batch.job);
            TaskSet::from_iter(runs.map(|run| if batch.is_open { run.undeferred() } else { run.wanted }))
        };
        // The worker may have no memory for any batch but the most urgent that wants something of it.
        let most_urgent = self.batches_of(id).map(|(batch, _)| batch).find(|batch| !wanted(batch).is_empty());
        let is_awaited = most_urgent.is_some_and(|batch| !(wanted(batch) & batch.due()).is_empty());
        let running = self.workers[id].running.map(|running| (running.run, running.task));
        if !is_awaited || running != self.next_task(id) {
            self.workers[id].running = None;
        }
        if is_awaited {
            self.predict_running_task(id);
        }
    }

    /// The worker's run that a report is about, unless the report is stale.
    fn find_run(&self, id: WorkerId, done: &Done) -> Option<Run> {
        self.batches_of(id).find_map(|(batch, share)| share.run(batch.slice_of(done)?).copied())
    }
}
