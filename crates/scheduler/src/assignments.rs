//! The one table of who runs what.
//!
//! The scheduler changes the table freely while it handles an event, and only then are the workers told of the runs
//! that changed. So tasks that are given to a worker and taken away again in one event cost no message.

use std::cell::Cell;
use std::collections::BTreeSet;

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tutti_protocol::{JobId, RunId, SliceId, TaskId, TaskSet};

use crate::Cause;
use crate::workers::WorkerId;

/// One worker's part in one slice of one batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Run {
    pub id: RunId,
    /// The replies that the worker is asked for, in this round and in later ones. No other worker is asked for these.
    pub wanted: TaskSet,
    /// The tasks whose results the worker has, going by its reports.
    pub done: TaskSet,
    /// Those of the wanted replies that the worker has computed, and has left for a sum.
    pub deferred: TaskSet,
    /// The replies that its next order asks it to send again.
    pub resend: TaskSet,
    /// Whether tasks were taken from it in this round while its task was overdue. None are moved back before the next.
    pub was_relieved: bool,
    /// Whether the worker has been sent the slice's input.
    pub has_input: bool,
    /// Whether the worker may have dropped the input since, so that its next order must carry it again.
    pub may_lack_input: bool,
    /// Why the worker was given this slice, if it is a stand-in.
    pub cause: Option<Cause>,
    /// The unsealed upload whose work on this slice the worker may still have.
    pub resumes: Option<JobId>,
    /// Whether the worker may still follow an order for it from an earlier leader or connection.
    pub has_old_order: bool,
    /// Whether the worker may be keeping sums back until it hears that the batch is sealed.
    pub awaits_seal: bool,
    /// Whether the worker has yet to be told of a change.
    pub is_changed: bool,
}

impl Run {
    /// The wanted replies that the worker has not said it has.
    pub fn undeferred(&self) -> TaskSet {
        self.wanted - self.deferred
    }

    /// These replies are no longer wanted of the worker.
    pub fn release(&mut self, tasks: TaskSet) {
        self.wanted -= tasks;
        self.deferred -= tasks;
    }
}

/// One worker's runs of one batch, in the order in which it serves them.
#[derive(Debug)]
pub(crate) struct Share {
    pub job: JobId,
    /// The batch's place among all, the most urgent first.
    pub place: u32,
    runs: IndexMap<SliceId, Run, FxBuildHasher>,
    /// The cost of all that is wanted of the runs, until one of them changes.
    cost: Cell<Option<f32>>,
}

impl Share {
    pub fn runs(&self) -> impl ExactSizeIterator<Item = &Run> + Clone {
        self.runs.values()
    }

    pub fn run(&self, slice: SliceId) -> Option<&Run> {
        self.runs.get(&slice)
    }

    pub fn is_wanted(&self) -> bool {
        self.runs().any(|run| !run.wanted.is_empty())
    }

    /// The sum of the runs' costs. Every plan of a less urgent batch asks for it.
    pub fn cost(&self, of_run: impl Fn(&Run) -> f32) -> f32 {
        let cost = self.cost.get().unwrap_or_else(|| self.runs().map(of_run).sum());
        self.cost.set(Some(cost));
        cost
    }

    fn runs_mut(&mut self) -> &mut IndexMap<SliceId, Run, FxBuildHasher> {
        self.cost.set(None);
        &mut self.runs
    }
}

/// The workers that have, or have had, runs of one batch.
#[derive(Debug, Default)]
struct Crew {
    all: BTreeSet<WorkerId>,
    by_slice: FxHashMap<SliceId, Vec<WorkerId>>,
}

#[derive(Debug, Default)]
pub(crate) struct Assignments {
    /// By worker, the most urgent first.
    shares: Vec<Vec<Share>>,
    /// By batch: its place among all, and the workers that have a share of it.
    batches: FxHashMap<JobId, (u32, Crew)>,
    /// The workers that have been given a share since they were last told of their batches.
    with_new_batches: Vec<WorkerId>,
    /// The workers that have a changed run.
    changed: BTreeSet<WorkerId>,
}

impl Assignments {
    pub fn of(&self, worker: WorkerId) -> impl Iterator<Item = &Run> {
        self.shares(worker).flat_map(Share::runs)
    }

    /// A worker's shares, the most urgent first.
    pub fn shares(&self, worker: WorkerId) -> impl Iterator<Item = &Share> + Clone {
        self.shares.get(worker.index()).into_iter().flatten()
    }

    /// The workers that have, or have had, runs of a batch, in order.
    pub fn workers_of(&self, job: JobId) -> impl Iterator<Item = WorkerId> {
        self.batches.get(&job).into_iter().flat_map(|(_, crew)| crew.all.iter().copied())
    }

    /// The workers that have, or have had, a run of one slice.
    fn workers_of_slice(&self, id: RunId) -> &[WorkerId] {
        self.batches.get(&id.job).and_then(|(_, crew)| crew.by_slice.get(&id.slice)).map_or(&[], Vec::as_slice)
    }

    /// A batch's place among all, the most urgent first.
    pub fn place_of(&self, job: JobId) -> u32 {
        self.batches.get(&job).map_or(u32::MAX, |&(place, _)| place)
    }

    /// A worker's runs of one batch, in the order in which it serves them.
    pub fn of_job(&self, worker: WorkerId, job: JobId) -> impl ExactSizeIterator<Item = &Run> + Clone {
        self.share(worker, job).map(|share| share.runs.values()).unwrap_or_default()
    }

    pub fn get(&self, worker: WorkerId, id: RunId) -> Option<&Run> {
        self.share(worker, id.job)?.runs.get(&id.slice)
    }

    /// Records a run that a worker already has, from an earlier leader or an earlier connection.
    pub fn adopt(&mut self, worker: WorkerId, id: RunId, done: TaskSet) {
        let run = self.find_or_add(worker, id, None);
        run.done = done;
        run.has_old_order = true;
        run.has_input = true;
    }

    /// Asks a worker for more replies.
    pub fn give(&mut self, worker: WorkerId, id: RunId, tasks: TaskSet, cause: Option<Cause>) {
        let run = self.find_or_add(worker, id, cause);
        run.wanted |= tasks;
        run.is_changed = true;
        self.changed.insert(worker);
    }

    /// Asks a worker for a slice's replies, in place of its run of the same slice of an `earlier` upload.
    ///
    /// The worker's kept replies show whether it could use that work. Inherited replies are not asked for, but then the input
    /// `is_same`, so what was done counts at once.
    pub fn resume(&mut self, worker: WorkerId, id: RunId, tasks: TaskSet, earlier: JobId, is_same: bool) {
        // Nothing is wanted of an earlier upload, so the order of its runs means nothing.
        let old = share_mut(&mut self.shares, worker, earlier).and_then(|it| it.runs_mut().swap_remove(&id.slice));
        self.give(worker, id, tasks, None);
        let run = self.find_or_add(worker, id, None);
        run.resumes = Some(earlier);
        run.done |= old.filter(|_| is_same).map_or(TaskSet::NONE, |old| old.done);
    }

    /// No longer asks a worker for these replies, if it was asked.
    pub fn take(&mut self, worker: WorkerId, id: RunId, tasks: TaskSet) {
        if let Some(run) = self.find(worker, id).filter(|run| !(run.wanted & tasks).is_empty()) {
            run.release(tasks);
            run.is_changed = true;
            self.changed.insert(worker);
        }
    }

    /// No longer asks any worker for these replies.
    pub fn take_from_all(&mut self, id: RunId, tasks: TaskSet) {
        self.workers_of_slice(id).to_vec().into_iter().for_each(|worker| self.take(worker, id, tasks));
    }

    /// Has a worker send a reply again by itself, since the leader could not use the sum that it was in: now if the reply is
    /// wanted, or else when it next is.
    pub fn ask_again(&mut self, worker: WorkerId, id: RunId, task: TaskId) {
        if let Some(run) = self.find(worker, id) {
            run.resend |= task;
            run.is_changed |= run.wanted.contains(task);
            self.changed.insert(worker);
        }
    }

    /// No longer asks any worker for anything of a batch. A run that was left waiting for a challenge would keep its
    /// memory from every later batch, so old orders are taken back too.
    pub fn take_all(&mut self, job: JobId) {
        self.update_job(job, |run| {
            let wanted = run.wanted;
            run.release(wanted);
            !wanted.is_empty() || run.has_old_order
        });
    }

    /// As [`Assignments::take_all`], for a worker that has dialled since the batch ended.
    pub fn take_old_orders(&mut self, worker: WorkerId, job: JobId) {
        for run in share_mut(&mut self.shares, worker, job).into_iter().flat_map(|share| share.runs_mut().values_mut())
        {
            run.is_changed = true;
            self.changed.insert(worker);
        }
    }

    /// A slice has been given out, so a worker that follows an earlier leader's order for it is told what is wanted now.
    pub fn replace_old_order(&mut self, worker: WorkerId, id: RunId) {
        if let Some(run) = self.find(worker, id).filter(|run| run.has_old_order) {
            run.is_changed = true;
            self.changed.insert(worker);
        }
    }

    /// Sends a worker the inputs of its runs of a batch again: now if a run is wanted, or else with its next order.
    pub fn resend_inputs(&mut self, worker: WorkerId, job: JobId) {
        for run in share_mut(&mut self.shares, worker, job).into_iter().flat_map(|share| share.runs_mut().values_mut())
        {
            run.may_lack_input = true;
            run.is_changed |= !run.wanted.is_empty();
            self.changed.insert(worker);
        }
    }

    /// Applies `change` to each run of a batch. Where `change` returns true, the run's worker is sent a new order.
    pub fn update_job(&mut self, job: JobId, mut change: impl FnMut(&mut Run) -> bool) {
        for &worker in self.batches.get(&job).into_iter().flat_map(|(_, crew)| &crew.all) {
            for run in
                share_mut(&mut self.shares, worker, job).into_iter().flat_map(|share| share.runs_mut().values_mut())
            {
                if change(run) {
                    run.is_changed = true;
                    self.changed.insert(worker);
                }
            }
        }
    }

    /// Forgets some of a worker's runs, and returns them.
    pub fn remove(&mut self, worker: WorkerId, is_removed: impl Fn(RunId) -> bool) -> Vec<Run> {
        let shares = self.shares.get_mut(worker.index()).into_iter().flatten();
        shares
            .flat_map(|share| share.runs_mut().extract_if(.., |_, run| is_removed(run.id)))
            .map(|(_, run)| run)
            .collect()
    }

    /// Puts the batches in this order, and forgets the runs of every other.
    pub fn follow_order(&mut self, jobs: &[JobId]) {
        let mut before = std::mem::take(&mut self.batches);
        for (place, &job) in (0..).zip(jobs) {
            self.batches.entry(job).or_insert((place, before.remove(&job).unwrap_or_default().1));
        }
        for shares in &mut self.shares {
            shares.retain_mut(|share| self.batches.get(&share.job).inspect(|it| share.place = it.0).is_some());
            shares.sort_by_key(|share| share.place);
        }
    }

    /// A worker has dialled, so all its batches are new to it.
    pub fn note_new_batches(&mut self, worker: WorkerId) {
        self.with_new_batches.push(worker);
    }

    /// The workers that have been given their first run of some batch since the last call. One may come twice.
    pub fn take_workers_with_new_batches(&mut self) -> Vec<WorkerId> {
        std::mem::take(&mut self.with_new_batches)
    }

    /// The runs that have changed since the last call, each worker's in order. The caller must send their orders, and
    /// their inputs where a worker may lack them: from now on the table counts both as sent.
    pub fn drain_changes(&mut self) -> Vec<(WorkerId, Run)> {
        let mut changes = Vec::new();
        for worker in std::mem::take(&mut self.changed) {
            // Nothing here changes what a share costs.
            for Share { runs, .. } in &mut self.shares[worker.index()] {
                runs.retain(|_, run| run.has_input || !run.wanted.is_empty());
                for run in runs.values_mut().filter(|run| run.is_changed) {
                    changes.push((worker, *run));
                    run.is_changed = false;
                    run.has_old_order = false;
                    run.has_input = true;
                    run.may_lack_input = false;
                    run.resend = TaskSet::NONE;
                }
            }
        }
        changes
    }

    /// The worker is not told of a change that is made through this.
    pub fn find(&mut self, worker: WorkerId, id: RunId) -> Option<&mut Run> {
        share_mut(&mut self.shares, worker, id.job)?.runs_mut().get_mut(&id.slice)
    }

    fn find_or_add(&mut self, worker: WorkerId, id: RunId, cause: Option<Cause>) -> &mut Run {
        self.shares.resize_with(self.shares.len().max(worker.index() + 1), Vec::new);
        let shares = &mut self.shares[worker.index()];
        let (place, crew) = self.batches.entry(id.job).or_insert_with(|| (u32::MAX, Crew::default()));
        let share = match shares.iter().position(|share| share.job == id.job) {
            Some(index) => &mut shares[index],
            None => {
                crew.all.insert(worker);
                self.with_new_batches.push(worker);
                let share = Share { job: id.job, place: *place, runs: IndexMap::default(), cost: Cell::new(None) };
                shares.insert_mut(shares.partition_point(|other| other.place <= *place), share)
            }
        };
        share.runs_mut().entry(id.slice).or_insert_with(|| {
            let workers = crew.by_slice.entry(id.slice).or_default();
            if !workers.contains(&worker) {
                workers.push(worker);
            }
            Run { id, cause, ..Run::default() }
        })
    }

    fn share(&self, worker: WorkerId, job: JobId) -> Option<&Share> {
        self.shares.get(worker.index())?.iter().find(|share| share.job == job)
    }
}

fn share_mut(shares: &mut [Vec<Share>], worker: WorkerId, job: JobId) -> Option<&mut Share> {
    shares.get_mut(worker.index())?.iter_mut().find(|share| share.job == job)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A share forgets its cost whenever it is searched for a run to change.
    #[test]
    fn a_reply_is_taken_from_its_slices_workers_and_no_other_is_searched() {
        let (mut table, job, task) = (Assignments::default(), JobId(1), TaskSet::from(TaskId(1)));
        for (worker, slice) in [(0, 0), (1, 0), (2, 1)] {
            table.give(WorkerId(worker), RunId { job, slice }, task, None);
        }
        table.follow_order(&[job]);
        let share_cost = |table: &Assignments, cost| table.share(WorkerId(2), job).unwrap().cost(|_| cost);
        share_cost(&table, 1.0);
        table.take_from_all(RunId { job, slice: 0 }, task);
        assert_eq!([0, 1, 2].map(|id| table.share(WorkerId(id), job).unwrap().is_wanted()), [false, false, true]);
        assert_eq!(share_cost(&table, 2.0), 1.0);
    }
}
