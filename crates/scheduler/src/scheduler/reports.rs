//! What the leader does with each kind of report. Nothing in one is trusted to be in range or in order.

use tutti_protocol::{Done, Inventory, Order, Report, RunId, Tag, Task, TaskId};

use super::Scheduler;
use crate::assignments::Run;
use crate::blame::Mishap;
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

    /// An inventory replaces all that was believed of the worker.
    fn on_inventory(&mut self, id: WorkerId, inventory: &Inventory) {
        if self.workers[id].boot.is_none() {
            self.last_newcomer_at = self.now;
        }
        self.assignments.remove(id, |_| true);
        self.workers.on_inventory(id, inventory, self.now);
        self.placement.on_inventory(id, inventory);
        self.out.send(&self.workers[id], Order::Queue(self.queue_told.clone()));
        if self.workers[id].quarantined_until.is_some() {
            return self.out.send(&self.workers[id], Order::Reset);
        }
        let known_tasks = self.config.tasks.select(|_| true);
        for &(run, done) in &inventory.runs {
            if !self.queue_told.contains(&run.job) {
                continue;
            }
            // A worker in doubt may have missed the order to discard.
            let is_doubted = self.queue.batch(run.job).is_some_and(|batch| batch.blame.doubts(id) > 0);
            if is_doubted || !self.placement.held_by(id).contains(&run.slice) {
                self.out.send(&self.workers[id], Order::Discard(run));
            } else {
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
            let is_repeat = worker.last_outdated.replace((done.tag, done.task)) == Some((done.tag, done.task));
            if !is_repeat && worker.running.is_some_and(|running| running.task == done.task) {
                self.on_idle(id);
            }
            return;
        };
        let is_news = !run.done.contains(done.task);
        if is_news && done.busy_us > 0 {
            self.account(id, run, &done);
        }
        self.assignments.complete(id, run.id, done.task.into(), task.needs | done.task);
        // Only news restarts the clock, so a worker cannot look busy by repeating itself.
        if is_news || run.wanted.contains(done.task) {
            self.workers[id].running = None;
            self.guess_running(id);
        }
        if task.reply_bytes > 0 {
            for &holder in &self.placement.holders()[run.id.slice as usize] {
                self.assignments.take(holder, run.id, done.task.into());
            }
            let (author, name, now) = (self.workers.author(id), self.workers[id].name.clone(), self.now);
            self.with_batch(run.id.job, |batch| batch.on_reply(run.id.slice, done, author, &name, now));
        }
    }

    /// Learns the worker's pace and the task's cost from a report, and charges its batch with the work.
    fn account(&mut self, id: WorkerId, run: Run, done: &Done) {
        let (tuning, slice) = (&self.config.tuning, run.id.slice);
        let cost = self.costs.of(slice, done.task.into());
        let seconds = done.busy_us as f32 / 1e6;
        let was_unmeasured = self.workers.typical_pace().is_none();
        let surprise = self.workers.observe(id, cost, seconds, tuning);
        self.costs.learn(done.task, surprise, tuning.cost_learning_rate);
        if was_unmeasured {
            self.tick_soon();
        }
        self.workers[id].usage = done.usage.unwrap_or(self.workers[id].usage);
        self.with_batch(run.id.job, |batch| batch.charge(slice, done));
    }

    fn on_refused(&mut self, id: WorkerId, tag: Tag) {
        let Some(run) = self.find_run(id, &self.config.tasks[TaskId::WITNESS], tag) else { return };
        self.assignments.remove(id, |other| other == run.id);
        let author = self.workers.author(id);
        self.with_batch(run.id.job, |batch| batch.on_refusal(run.id.slice, author));
        self.on_idle(id);
        self.tick_soon();
    }

    /// The worker shows that it is not running the task that the leader thinks. If a round is waiting for the worker,
    /// the clock goes on all the same.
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
            self.guess_running(id);
        }
    }

    /// The run whose witness a worker is building, if nobody has built it before.
    pub(super) fn first_witness(&self, id: WorkerId) -> Option<RunId> {
        let run = self.workers[id].running.filter(|running| running.task == TaskId::WITNESS)?.run;
        (!self.queue.batch(run.job)?.has_witness(run.slice)).then_some(run)
    }

    /// A witness that is overdue may never end, so its slice comes under suspicion.
    pub(super) fn suspect_overdue_witnesses(&mut self) {
        for id in self.workers.ids() {
            if let Some(run) = self.first_witness(id)
                && self.workers.is_overdue(id, self.now, &self.config.tuning)
            {
                let (author, now) = (self.workers.author(id), self.now);
                self.with_batch(run.job, |batch| batch.on_mishap(run.slice, author, Mishap::Overdue, now));
            }
        }
    }

    /// A worker has died or hung. The slices whose witnesses it may have been building come under suspicion.
    pub(super) fn count_death(&mut self, id: WorkerId) {
        let runs = self.assignments.of(id).iter();
        let unbuilt = runs.filter(|run| !run.wanted.is_empty() && !run.done.contains(TaskId::WITNESS));
        let mut suspects: Vec<_> = unbuilt.map(|run| run.id).collect();
        // An input that another worker has survived is the least likely cause.
        suspects.sort_by_key(|run| self.queue.batch(run.job).is_none_or(|batch| batch.has_witness(run.slice)));
        // A worker's last report may have died with it, so it may have been one slice further than it seemed.
        suspects.truncate(self.workers[id].cores as usize + 1);
        suspects.extend(self.first_witness(id));
        let (author, now) = (self.workers.author(id), self.now);
        for run in suspects {
            self.with_batch(run.job, |batch| batch.on_mishap(run.slice, author, Mishap::Died, now));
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
