//! The worker's pure core: which task to run next, on how many cores, and what to tell the leader.
//!
//! The daemon keeps one [`Agenda`] behind a lock for as long as it runs, through any number of connections and leaders.
//! Its network task calls [`Agenda::send_inventory`] and [`Agenda::handle`]. Each compute thread loops over
//! [`Agenda::next_work`] and [`Agenda::finish`], and the key thread over [`Agenda::next_key_action`]. A call by any of
//! them may give the others work, so the daemon wakes them after it. Reports go to the leader in the order in which
//! they were made, or nowhere if there is no leader.

mod keys;
mod run;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{Assignment, Inventory, JobId, Order, Report, RunId, SliceId, Tag, TaskId, TaskTable, Usage};

pub use self::keys::KeyAction;
use self::keys::Keys;
use self::run::Run;
use crate::Tuning;

/// A worker's cores and memory.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Threads for proving.
    pub cores: u32,
    /// How many runs fit in memory at once.
    pub runs_max: usize,
    /// How many runs fit without evicting the prover's caches. Only runs that the most urgent batch still needs may
    /// exceed it.
    pub runs_max_with_caches: usize,
}

/// A task for a compute thread. `S` is the prover's state for one run.
#[derive(Debug)]
pub struct Work<S> {
    /// The run.
    pub run: RunId,
    /// The task. All that it needs has been run on `state`.
    pub task: TaskId,
    /// The slice's input.
    pub input: Bytes,
    /// The slice's challenges: at least those that the task needs.
    pub challenges: Vec<Bytes>,
    /// How many cores it may use.
    pub cores: u32,
    /// The prover's state for the run. It is `None` for [`TaskId::WITNESS`], and the compute thread then fills it in.
    pub state: Option<S>,
    tag: Tag,
    /// A number that no other `Work` has. If the run is dropped and assigned again meanwhile, this result is not taken
    /// for the new run's.
    serial: u64,
}

/// How [`Work`] ended.
#[derive(Clone, Debug, PartialEq)]
pub enum TaskResult {
    /// The task succeeded, with this reply and after this long.
    Done(Bytes, Duration),
    /// The input has no valid witness.
    Refused,
    /// The slice's key could not be read, and is no longer on disk.
    KeyLost,
    /// The machine failed and not the batch. The leader will give its work to others for a while.
    Failed,
}

/// What a worker has been asked for, and what it has kept. `S` is the prover's state for one run.
#[derive(Debug)]
pub struct Agenda<S> {
    table: Arc<TaskTable>,
    machine: Machine,
    boot: u32,
    /// The batches, the most urgent first.
    queue: Vec<JobId>,
    /// In the order in which they were first assigned, which is the order in which they are served.
    runs: Vec<Run<S>>,
    keys: Keys,
    /// The tasks that compute threads are running: each one's serial, and its number of cores.
    running: Vec<(u64, u32)>,
    serial: u64,
    /// Seconds of one core for a task of cost 1. A new leader takes this for the worker's usual pace.
    pace: Option<f32>,
    problems: Vec<String>,
    is_draining: bool,
    is_dismissed: bool,
}

impl<S> Agenda<S> {
    /// An empty agenda. `boot` is random.
    pub fn new(table: Arc<TaskTable>, machine: Machine, boot: u32, keys: impl IntoIterator<Item = SliceId>) -> Self {
        Agenda {
            table,
            machine,
            boot,
            queue: Vec::new(),
            runs: Vec::new(),
            keys: Keys::new(keys),
            running: Vec::new(),
            serial: 0,
            pace: None,
            problems: Vec::new(),
            is_draining: false,
            is_dismissed: false,
        }
    }

    /// Reports the worker's inventory to a new leader, or to the same leader on a new connection. Running tasks are not
    /// disturbed.
    pub fn send_inventory(&mut self, reports: &mut Vec<Report>) {
        self.runs.iter_mut().for_each(Run::forget_leader);
        reports.push(Report::Inventory(Inventory {
            boot: self.boot,
            cores: self.machine.cores,
            runs_max: u32::try_from(self.machine.runs_max).unwrap_or(u32::MAX),
            pace_us: self.pace.map(|seconds| (seconds * 1e6) as u32),
            keys: self.keys.on_disk().collect(),
            home_slices: self.keys.home_slices().to_vec(),
            runs: self.runs.iter().map(|run| (run.id, run.done())).collect(),
            is_draining: self.is_draining,
        }));
        if !self.problems.is_empty() {
            reports.push(Report::Problems(self.problems.clone()));
        }
    }

    /// Takes an order from the leader that was last sent an inventory.
    pub fn handle(&mut self, order: Order, reports: &mut Vec<Report>) {
        match order {
            Order::Queue(queue) => {
                self.runs.retain(|run| queue.contains(&run.id.job));
                self.queue = queue;
            }
            Order::Assign(assignment) => self.assign(assignment, reports),
            Order::Discard(id) => self.runs.retain(|run| run.id != id),
            Order::Reset => self.runs.clear(),
            Order::Keys { fetch, home_slices } => self.keys.on_orders(fetch, home_slices),
            Order::DropKey(slice) => {
                self.keys.delete(slice);
                self.on_key_lost(slice, reports);
            }
            Order::Probe(number) => {
                let is_computing = !self.running.is_empty() || self.runnable().next().is_some();
                reports.push(Report::Echo { number, is_computing });
            }
            Order::Dismiss => self.is_dismissed = true,
        }
    }

    /// The task that a compute thread should run now, if any. It must be given back to [`Agenda::finish`].
    pub fn next_work(&mut self) -> Option<Work<S>> {
        let free_cores = self.machine.cores - self.running.iter().map(|&(_, cores)| cores).sum::<u32>();
        let (index, task) =
            self.runnable().min_by_key(|&(index, _)| self.priority(index)).filter(|_| free_cores > 0)?;
        // With fewer runs than cores, each task gets several threads. Rounding down to a power of two limits how many
        // sizes of thread pool the worker keeps.
        let share = (free_cores / self.runnable().count() as u32).max(1);
        let cores = if share == self.machine.cores { share } else { 1 << share.ilog2() };
        if !self.runs[index].is_in_memory() {
            self.make_room(self.runs[index].id.job);
        }
        self.serial += 1;
        self.running.push((self.serial, cores));
        Some(self.runs[index].start_task(task, cores, self.serial, &self.table))
    }

    /// Takes back a task that has ended. `usage` is called if its report should carry the process's usage.
    pub fn finish(
        &mut self,
        work: Work<S>,
        result: TaskResult,
        usage: impl FnOnce() -> Usage,
        reports: &mut Vec<Report>,
    ) {
        self.running.retain(|&(serial, _)| serial != work.serial);
        if result == TaskResult::KeyLost {
            self.on_key_lost(work.run.slice, reports);
        }
        let Some(index) = self.runs.iter().position(|run| run.is_running_as(work.serial)) else { return };
        match result {
            TaskResult::Done(reply, time) => {
                let busy = time * work.cores;
                let cost = self.table[work.task].cost;
                let pace = self.pace.unwrap_or(busy.as_secs_f32() / cost);
                let past_cost = Tuning::default().usual_pace_tasks;
                self.pace = Some((pace * past_cost + busy.as_secs_f32()) / (past_cost + cost));
                reports.extend(self.runs[index].finish_task(work, reply, busy, usage, &self.table));
            }
            TaskResult::KeyLost => self.runs[index].evict(),
            TaskResult::Refused => reports.push(Report::Refused(Tag::first(self.runs.remove(index).id))),
            TaskResult::Failed => {
                self.runs.remove(index);
                reports.push(Report::Failed);
            }
        }
    }

    /// What the key thread should do now, if anything.
    pub fn next_key_action(&mut self) -> Option<KeyAction> {
        self.keys.next_action(self.is_idle())
    }

    /// The keys of these slices are loaded, and stay so until the next [`KeyAction::Prepare`].
    pub fn on_prepared(&mut self, loaded: Vec<SliceId>) {
        self.keys.on_prepared(loaded);
    }

    /// The slice of the last [`KeyAction::Precompute`] needs no more of it.
    pub fn on_precomputed(&mut self) {
        self.keys.on_precomputed();
    }

    /// A key is now on disk.
    pub fn on_key_fetched(&mut self, slice: SliceId, reports: &mut Vec<Report>) {
        self.keys.on_fetched(slice);
        reports.push(Report::KeyHeld(slice));
    }

    /// A key is no longer on disk. The leader will give its slice to others.
    pub fn on_key_lost(&mut self, slice: SliceId, reports: &mut Vec<Report>) {
        self.keys.on_lost(slice);
        self.runs.iter_mut().filter(|run| run.id.slice == slice).for_each(Run::stop);
        reports.push(Report::KeyLost(slice));
    }

    /// Changes [`Machine::runs_max_with_caches`], which depends on what the prover has cached.
    pub fn set_runs_max_with_caches(&mut self, runs: usize) {
        self.machine.runs_max_with_caches = runs;
    }

    /// Whether no batch wants anything of this worker.
    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && !self.runs.iter().any(Run::is_wanted)
    }

    /// Reports problems for an operator to read, such as an unreachable key store.
    pub fn set_problems(&mut self, problems: Vec<String>, reports: &mut Vec<Report>) {
        self.problems = problems.clone();
        reports.push(Report::Problems(problems));
    }

    /// Asks the leader to take this worker's slices away, so that it can stop at no cost.
    pub fn drain(&mut self, reports: &mut Vec<Report>) {
        self.is_draining = true;
        reports.push(Report::Draining);
    }

    /// Whether the worker is drained, at its own wish or an operator's, and should stop.
    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed
    }

    fn assign(&mut self, assignment: Assignment, reports: &mut Vec<Report>) {
        let known = self.runs.iter().position(|run| run.id == assignment.run);
        let run = match (known, &assignment.input) {
            (Some(index), _) => &mut self.runs[index],
            (None, Some(input)) => self.runs.push_mut(Run::new(assignment.run, input.clone())),
            // The run was dropped when it was refused or failed, and the leader is about to hear of that.
            (None, None) => return,
        };
        run.assign(assignment, &self.table, reports);
        // The leader is about to hear that the key is lost, and will ask others.
        if !self.keys.is_on_disk(run.id.slice) {
            run.stop();
        }
    }

    /// Each run that has a task which could start now, by its index.
    ///
    /// A later batch waits until the earlier ones want nothing more of this worker. Its tasks could fill the waits
    /// between their rounds, but a task cannot be interrupted, and would hold up the round that follows.
    fn runnable(&self) -> impl Iterator<Item = (usize, TaskId)> {
        let first = self.runs.iter().filter(|run| run.is_wanted()).map(|run| self.queue_position(run)).min();
        let is_ready =
            move |run: &Run<S>| Some(self.queue_position(run)) == first && self.keys.is_on_disk(run.id.slice);
        let ready = self.runs.iter().enumerate().filter(move |(_, run)| is_ready(run));
        // A task that no round is waiting for yet may not evict another run from memory.
        let may_evict = |run: &Run<S>| run.is_due(&self.table) && self.running.len() < self.machine.runs_max;
        let fitting = ready.filter(move |(_, run)| !self.must_evict_for(run) || may_evict(run));
        fitting.filter_map(|(index, run)| Some((index, run.next_task(&self.table)?)))
    }

    /// The sort key of a run; the lowest runs first. Runs that a round is waiting for come first, then those that need
    /// evict no other run, and then the order of assignment decides.
    fn priority(&self, index: usize) -> (bool, bool, usize) {
        let run = &self.runs[index];
        (!run.is_due(&self.table), self.must_evict_for(run), index)
    }

    /// Whether this run could start only by pushing another that its batch still wants out of memory.
    fn must_evict_for(&self, newcomer: &Run<S>) -> bool {
        let is_needed_by_same_batch =
            |run: &&Run<S>| run.is_between_tasks() && run.is_wanted() && run.id.job == newcomer.id.job;
        !newcomer.is_in_memory()
            && self.running.len() + self.runs.iter().filter(is_needed_by_same_batch).count() >= self.machine.runs_max
    }

    /// Evicts runs until one more run of `job` fits in memory: first those with nothing left to compute, then those of
    /// the least urgent batch. An evicted run keeps its replies.
    fn make_room(&mut self, job: JobId) {
        loop {
            let in_memory = self.running.len() + self.runs.iter().filter(|run| run.is_between_tasks()).count();
            let between_tasks = self.runs.iter().enumerate().filter(|(_, run)| run.is_between_tasks());
            let Some((victim, run)) = between_tasks.max_by_key(|(_, run)| (!run.is_wanted(), self.queue_position(run)))
            else {
                return;
            };
            let is_needed_by_same_batch = run.is_wanted() && run.id.job == job;
            if in_memory
                < if is_needed_by_same_batch { self.machine.runs_max } else { self.machine.runs_max_with_caches }
            {
                return;
            }
            self.runs[victim].evict();
        }
    }

    /// The place of a run's batch in the queue.
    fn queue_position(&self, run: &Run<S>) -> usize {
        self.queue.iter().position(|&job| job == run.id.job).unwrap_or(usize::MAX)
    }
}
