//! What the leader does with each kind of report. A worker may be faulty, so no field of a report is trusted to be in
//! range, and reports may come in any order.

use tutti_protocol::{Done, Inventory, Order, Report, Tag, Task, TaskId};

use super::Scheduler;
use crate::assignments::Run;
use crate::blame::Blame;
use crate::workers::{Health, WorkerId};

impl Scheduler {
    pub(super) fn on_report(&mut self, id: WorkerId, report: Report) {
        let before = self.workers[id].health;
        self.workers.on_report(id, &report, self.now, &self.config.tuning, &mut self.out);
        match report {
            Report::Inventory(inventory) => self.on_inventory(id, &inventory),
            _ if before == Health::Gone => {}
            Report::Done(done) => self.on_done(id, done),
            Report::Echo { is_computing: true, .. } => {}
            Report::Echo { is_computing: false, .. } => self.on_idle(id),
            Report::Refused(tag) => self.on_refused(id, tag),
            Report::Failed => self.convict(self.workers.author(id), "its prover failed".into()),
            Report::KeyHeld(slice) => self.placement.on_key_held(id, slice),
            Report::KeyLost(slice) => {
                self.placement.on_key_lost(id, slice);
                self.assignments.remove(id, |run| run.slice == slice);
                self.on_idle(id);
            }
            Report::Draining => self.drain(id),
            Report::Problems(problems) => self.workers[id].set_problems(&problems),
        }
        if self.workers[id].health != before {
            self.tick_soon();
        }
    }

    /// Replaces all that the leader has recorded about a worker's runs and keys with what its inventory says.
    fn on_inventory(&mut self, id: WorkerId, inventory: &Inventory) {
        if self.workers[id].boot.is_none() {
            self.last_newcomer_at = self.now;
        }
        self.assignments.remove(id, |_| true);
        self.workers.on_inventory(id, inventory, self.now);
        // An inventory is no older than the term. Later in a term, it may have been held up by a partition and have
        // outlived its sender.
        if self.now > self.began_at + self.config.tuning.down_after {
            self.workers.require_answer(id, self.now, &mut self.out);
        }
        self.placement.on_inventory(id, inventory);
        self.out.send(&self.workers[id], Order::Queue(self.queue_sent.clone()));
        if self.workers[id].quarantined_until.is_some() {
            return self.out.send(&self.workers[id], Order::Reset);
        }
        let known_tasks = self.config.tasks.select(|_| true);
        for &(run, done) in &inventory.runs {
            if !self.queue_sent.contains(&run.job) {
                continue;
            }
            // A worker in doubt may have missed the order to discard a disputed slice.
            let is_disputed = |blame: &Blame| blame.doubts(id) > 0 && blame.is_disputed(run.slice);
            if self.queue.batch(run.job).is_some_and(|batch| is_disputed(&batch.blame)) {
                self.out.send(&self.workers[id], Order::Discard(run));
            } else if self.placement.held_by(id).contains(&run.slice) {
                self.assignments.adopt(id, run, done & known_tasks);
            }
        }
    }

    fn on_done(&mut self, id: WorkerId, done: Done) {
        let table = self.config.tasks.clone();
        let Some(task) = table.get(done.task).filter(|task| task.reply_bytes == done.reply.len()) else {
            return self.convict(self.workers.author(id), "it sent a reply of the wrong size".into());
        };
        let Some(run) = self.find_run(id, task, done.tag) else {
            // The task was for a batch that has ended since, or for challenges that have changed.
            let worker = &mut self.workers[id];
            let is_repeat = worker.last_stale_report.replace((done.tag, done.task)) == Some((done.tag, done.task));
            if !is_repeat && worker.running.is_some_and(|running| running.task == done.task) {
                self.on_idle(id);
            }
            return;
        };
        self.with_batch(run.id.job, |batch| batch.on_witness_built(run.id.slice));
        let is_news = !run.done.contains(done.task);
        if is_news && done.busy_us > 0 {
            self.learn_from_report(id, run, &done);
        }
        self.assignments.complete(id, run.id, done.task.into(), task.needs | done.task);
        // The timer of the worker's task restarts only for a task that is newly done or still wanted, so a worker
        // cannot look busy by repeating an old report.
        if is_news || run.wanted.contains(done.task) {
            self.workers[id].running = None;
            self.predict_running_task(id);
        }
        if task.reply_bytes > 0 {
            for &holder in &self.placement.holders()[run.id.slice as usize] {
                self.assignments.take(holder, run.id, done.task.into());
            }
            let (author, name, now) = (self.workers.author(id), self.workers[id].name.clone(), self.now);
            self.with_batch(run.id.job, |batch| batch.on_reply(run.id.slice, done, author, &name, now));
        }
    }

    /// Learns the worker's pace and the task's cost from a report, and adds the work to the batch's statistics.
    fn learn_from_report(&mut self, id: WorkerId, run: Run, done: &Done) {
        let (tuning, slice) = (&self.config.tuning, run.id.slice);
        let cost = self.costs.of(slice, done.task.into());
        let seconds = done.busy_us as f32 / 1e6;
        let was_unmeasured = self.workers.typical_pace().is_none();
        let time_ratio = self.workers.observe(id, cost, seconds, tuning);
        self.costs.learn(done.task, time_ratio, tuning.cost_learning_rate);
        if was_unmeasured {
            self.tick_soon();
        }
        self.workers[id].usage = done.usage.unwrap_or(self.workers[id].usage);
        self.with_batch(run.id.job, |batch| batch.record_work(slice, done));
    }

    fn on_refused(&mut self, id: WorkerId, tag: Tag) {
        // The worker has dropped the run and its input, even if this leader has not started on that batch yet.
        let Some(run) = self.assignments.remove(id, |run| Tag::first(run) == tag).pop() else { return };
        let author = self.workers.author(id);
        self.with_batch(run.id.job, |batch| batch.on_refusal(run.id.slice, author));
        self.on_idle(id);
        self.tick_soon();
    }

    /// Handles a report which shows that the worker is not running the task that the leader predicted. If a round is
    /// waiting for that very task, its timer keeps running, so that a worker cannot escape the hard limit by saying
    /// that it is idle.
    fn on_idle(&mut self, id: WorkerId) {
        let is_awaited = self.queue.proving().next().is_some_and(|batch| {
            let is_due = |run: &Run| run.id.job == batch.job && !(run.wanted & batch.due()).is_empty();
            self.assignments.of(id).iter().any(is_due)
        });
        let running = self.workers[id].running.map(|running| (running.run, running.task));
        if !is_awaited || running != self.next_task(id) {
            self.workers[id].running = None;
        }
        if is_awaited {
            self.predict_running_task(id);
        }
    }

    /// Records a death against each slice whose witness this worker may have been building when it died or hung.
    pub(super) fn suspect_inputs_of_failed_worker(&mut self, id: WorkerId) {
        let unbuilt = self.assignments.of(id).iter().filter(|run| !run.done.contains(TaskId::WITNESS));
        let is_new = |run: &&Run| self.queue.batch(run.id.job).is_some_and(|batch| !batch.has_witness(run.id.slice));
        // Its last reports may have been lost, so it may have been on any input that no other worker has survived.
        let (new, survived): (Vec<&Run>, Vec<&Run>) = unbuilt.partition(is_new);
        // A faulty worker may have claimed to survive an input, so the next few that this one had to build count too.
        let next = survived.into_iter().filter(|run| !run.wanted.is_empty()).take(self.workers[id].cores as usize + 1);
        let suspects: Vec<_> = new.into_iter().chain(next).map(|run| run.id).collect();
        let (author, now) = (self.workers.author(id), self.now);
        for run in suspects {
            self.with_batch(run.job, |batch| batch.on_death(run.slice, author, now));
        }
    }

    /// The worker's run that a report is about, unless the report is stale.
    fn find_run(&self, id: WorkerId, task: &Task, tag: Tag) -> Option<Run> {
        let is_meant = |run: &&Run| {
            let batch = self.queue.batch(run.id.job);
            batch.is_some_and(|batch| batch.slices[run.id.slice as usize].tag(task) == Some(tag))
        };
        self.assignments.of(id).iter().find(is_meant).copied()
    }
}
