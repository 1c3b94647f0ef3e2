//! Planning and orders: builds the [`View`] that `balancing` plans from, applies the moves that it returns, and tells
//! the workers.

use std::time::Duration;

use tutti_protocol::{Assignment, Order, RunId, SliceId, TaskId, TaskSet};

use super::Scheduler;
use crate::assignments::Run;
use crate::balancing::{self, Availability, Forecast, Move, Share, View};
use crate::rounds::ProvingBatch;
use crate::workers::{Health, Running, WorkerId};
use crate::{Cause, Note};

impl Scheduler {
    /// Finds a worker for every missing reply of each batch, and balances their rounds.
    pub(super) fn plan(&mut self) {
        let is_stale = self.are_homes_stale || self.workers.has_changed || self.placement.has_changed;
        if is_stale && self.queue.proving().any(|batch| !batch.is_handed_out) {
            self.update_placement(true);
        }
        let jobs: Vec<_> = self.queue.proving().map(|batch| batch.job).collect();
        for job in jobs {
            let batch = self.queue.batch(job).expect("it was just listed");
            let view = self.view(batch);
            // While inputs are still on their way, one more would only queue behind them.
            let moves = if self.now >= self.inputs_sent_by { balancing::balance(view) } else { balancing::cover(view) };
            let causes: Vec<_> =
                moves.iter().map(|next| batch.is_handed_out.then(|| self.cause(batch, next))).collect();
            let repeated_cost: f32 = moves.iter().map(|next| next.repeated_cost).sum();
            for (Move { slice, tasks, from, to, .. }, cause) in moves.into_iter().zip(causes) {
                let run = RunId { job, slice };
                if let Some(from) = from {
                    self.assignments.take(from, run, tasks);
                    if self.workers[from].is_responsive()
                        && self.workers.is_overdue(from, self.now, &self.config.tuning)
                    {
                        self.assignments.mark_relieved(from, run);
                    }
                    // A worker that is new to the slice is noted later, when it is sent the input.
                    let has_input = self.assignments.of(to).iter().any(|held| held.id == run && held.has_input);
                    if let Some(cause) = cause.filter(|_| has_input) {
                        self.note_stand_in(to, run, tasks, cause);
                    }
                }
                self.assignments.give(to, run, tasks, cause);
            }
            self.with_batch(job, |batch| {
                batch.repeated_cost += if batch.is_handed_out { repeated_cost } else { 0.0 };
                batch.is_handed_out = true;
            });
        }
    }

    /// Tells every worker the order of the batches, if it has changed.
    pub(super) fn send_queue(&mut self) {
        if self.queue.live_jobs().eq(self.queue_sent.iter().copied()) {
            return;
        }
        self.queue_sent = self.queue.live_jobs().collect();
        self.assignments.keep_only(&self.queue_sent);
        for worker in self.workers.iter().filter(|worker| worker.health != Health::Gone) {
            self.out.send(worker, Order::Queue(self.queue_sent.clone()));
        }
    }

    /// Tells each worker of its runs that have changed.
    pub(super) fn send_assignments(&mut self) {
        let changes = self.assignments.drain_changes();
        for &(id, run) in &changes {
            // If the batch is not being proven, the order only takes tasks away, and needs no input or challenges.
            let mut assignment =
                Assignment { run: run.id, generation: 0, input: None, challenges: Vec::new(), tasks: run.wanted };
            if let Some(batch) = self.queue.batch(run.id.job) {
                assignment.generation = batch.generation;
                assignment.input = (!run.has_input).then(|| batch.slices[run.id.slice as usize].input.clone());
                assignment.challenges = batch.challenges_of(run.id.slice);
            }
            let input_bytes = assignment.input.as_ref().map_or(0, |input| input.len());
            let sending = Duration::from_secs_f32(input_bytes as f32 / self.config.tuning.input_bytes_per_second);
            self.inputs_sent_by = self.inputs_sent_by.max(self.now) + sending;
            self.out.send(&self.workers[id], Order::Assign(assignment));
            if !run.has_input {
                let now = self.now;
                self.with_batch(run.id.job, |batch| batch.on_input_sent(run.id.slice, now));
                run.cause.into_iter().for_each(|cause| self.note_stand_in(id, run.id, run.wanted, cause));
            }
        }
        changes.into_iter().for_each(|(id, _)| self.predict_running_task(id));
    }

    /// If no task is recorded as running on a worker, predicts the one that it will choose and starts that task's
    /// timer. Workers report only finished tasks, which keeps them within their byte budget.
    pub(super) fn predict_running_task(&mut self, id: WorkerId) {
        if self.workers[id].running.is_none()
            && let Some((run, task)) = self.next_task(id)
        {
            let runs = self.assignments.of(id).iter().filter(|run| !run.wanted.is_empty()).count();
            let cores = (self.workers[id].cores as usize / runs).max(1) as f32;
            let cost = self.costs.of(run.slice, task.into());
            let since = if task == TaskId::WITNESS { self.now.max(self.inputs_sent_by) } else { self.now };
            self.workers[id].running = Some(Running { run, task, cost, cores, since });
        }
    }

    /// The task that a worker will choose next, as its agenda does: for the first batch that wants anything of it, the
    /// first that the round waits for, or else one that fills the wait.
    pub(super) fn next_task(&self, id: WorkerId) -> Option<(RunId, TaskId)> {
        let table = &self.config.tasks;
        let runs_of = |job| self.assignments.of(id).iter().filter(move |run| run.id.job == job);
        let batch = self.queue.proving().find(|batch| runs_of(batch.job).any(|run| !run.wanted.is_empty()))?;
        let (due, possible) = (table.replies_of(batch.round), table.possible_with(batch.round));
        let next_towards = |run: &Run, wanted: TaskSet| {
            let task = ((table.with_needs(wanted) - run.done) & possible).first();
            // A reply that it has kept is on its way.
            Some((run.id, task.or((wanted & possible).first())?))
        };
        let urgent = runs_of(batch.job).find_map(|run| next_towards(run, run.wanted & due));
        urgent.or_else(|| runs_of(batch.job).find_map(|run| next_towards(run, run.wanted)))
    }

    /// For each slice that is in doubt, the holders of its key that are in doubt too.
    pub(super) fn distrusted_holders(&self) -> Vec<(SliceId, Vec<WorkerId>)> {
        let of_slice = |batch: &ProvingBatch, slice: SliceId| {
            let holders = self.placement.holders()[slice as usize].iter().copied();
            (slice, holders.filter(|&holder| batch.blame.doubts(holder) > 0).collect())
        };
        let batches = self.queue.proving();
        batches.flat_map(|batch| batch.blame.doubted_slices().map(move |slice| of_slice(batch, slice))).collect()
    }

    fn view<'a>(&'a self, batch: &ProvingBatch) -> View<'a> {
        let refusers = batch.blame.refusals().iter().map(|&(slice, author)| (slice, author.worker));
        View {
            costs: &self.costs,
            tuning: &self.config.tuning,
            due: batch.due(),
            missing: batch.slices.iter().map(|slice| slice.missing).collect(),
            holders: self.placement.holders(),
            homes: self.placement.homes(),
            barred: refusers.collect(),
            withheld: batch.blame.withheld_slices(self.now).collect(),
            has_witness: batch.slices.iter().map(|slice| slice.has_witness).collect(),
            hedge_budget: self.config.tuning.hedge_budget_share * self.costs.whole_batch() - batch.repeated_cost,
            forecasts: self.workers.ids().map(|id| self.forecast(id, batch)).collect(),
        }
    }

    fn forecast(&self, id: WorkerId, batch: &ProvingBatch) -> Forecast {
        let (worker, tuning) = (&self.workers[id], &self.config.tuning);
        let (pace, cores) = (self.workers.pace(id), worker.cores as f32);
        let mut forecast = Forecast {
            availability: match worker.is_responsive() {
                true if worker.is_draining => Availability::Draining,
                true => Availability::Available,
                false => Availability::Unavailable,
            },
            host: worker.host.clone(),
            doubts: batch.blame.doubts(id),
            seconds_per_cost: pace.recent / cores,
            busy_for: 0.0,
            runs_max: worker.runs_max as usize,
            shares: Vec::new(),
            due_cost: None,
        };
        if let Some(running) = worker.running {
            let elapsed = self.now.saturating_sub(running.since).as_secs_f32();
            let overdue = elapsed - running.cost * pace.recent / running.cores;
            forecast.busy_for =
                if overdue > 0.0 { overdue * tuning.overdue_growth } else { -overdue * running.cores / cores };
            forecast.seconds_per_cost = pace.while_running(running.cost, elapsed * running.cores, tuning) / cores;
        }
        // A worker starts on a batch once it has done all its part in the earlier ones.
        for earlier in self.queue.proving().take_while(|earlier| earlier.job != batch.job) {
            for run in self.assignments.of(id).iter().filter(|run| run.id.job == earlier.job && !run.wanted.is_empty())
            {
                forecast.busy_for +=
                    self.costs.remaining(run.id.slice, run.wanted, run.done) * forecast.seconds_per_cost;
            }
        }
        for run in self.assignments.of(id).iter().filter(|run| run.id.job == batch.job) {
            let running = worker.running.filter(|running| running.run == run.id);
            let done = run.done | running.map(|running| running.task).into_iter().collect::<TaskSet>();
            forecast.shares.push(Share {
                slice: run.id.slice,
                wanted: run.wanted,
                done,
                was_relieved: run.was_relieved,
            });
        }
        forecast.update_due_cost(&self.costs, batch.due());
        forecast
    }

    fn cause(&self, batch: &ProvingBatch, next: &Move) -> Cause {
        match next.from {
            Some(from) if self.workers[from].is_responsive() => Cause::Slow,
            Some(_) => Cause::Silent,
            None if batch.blame.doubted_slices().any(|slice| slice == next.slice) => Cause::Doubted,
            None => Cause::Lost,
        }
    }

    fn note_stand_in(&mut self, id: WorkerId, run: RunId, tasks: TaskSet, cause: Cause) {
        let RunId { job, slice } = run;
        let Some(batch) = self.queue.batch_mut(job) else { return };
        batch.slices[slice as usize].stand_in = Some(cause);
        batch.stats.stand_ins += 1;
        let tasks = tasks.iter().map(|task| self.config.tasks[task].name.into()).collect();
        let worker = self.workers[id].name.clone();
        self.out.note(Note::StandIn { job, slice, round: batch.round_name().into(), worker, tasks, cause });
    }
}
