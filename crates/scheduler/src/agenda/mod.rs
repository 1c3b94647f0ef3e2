//! The worker's pure core: which task to run next, on how many cores, and what to tell the leader.
//!
//! The daemon keeps one [`Agenda`] behind a lock for as long as it runs, through any number of connections and leaders.
//! Its network task calls [`Agenda::send_inventory`] and [`Agenda::handle`]. Each compute thread loops over
//! [`Agenda::next_work`] and [`Agenda::finish`], the key thread over [`Agenda::next_key_action`], and each SRS's fetcher
//! over [`Agenda::next_fetch`]. A call by any of them may give the others work, so the daemon wakes them after it.
//! Reports go to the leader in the order in which they were made, or nowhere if there is no leader.

mod cores;
mod keys;
mod memory;
mod next;
mod ready;
mod run;
mod sets;
mod sums;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{
    Ability, Assignment, HeldKeys, Inventory, JobId, KeyId, KeySetId, NamedKeys, Order, Report, RunId, SrsId, Tag,
    TaskId, TaskSet, Usage,
};

pub use self::keys::KeyAction;
use self::keys::{Keys, Prepared};
use self::memory::RunSize;
use self::run::Run;
use self::sets::{OpenSet, able};
use crate::Tuning;
use crate::next_task::NextTask;

/// What a worker's machine has.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Threads for proving.
    pub cores: u32,
    /// See [`Inventory::disk_bytes`].
    pub disk_bytes: u64,
    /// See [`Inventory::point_ns`].
    pub point_ns: u32,
}

/// A task that a compute thread is running.
#[derive(Clone, Copy, Debug)]
struct Running {
    serial: u64,
    job: JobId,
    /// Whether a round was waiting for it when it began.
    is_due: bool,
    /// The most cores that it can use.
    cores_max: u32,
    size: RunSize,
}

/// A task for a compute thread. `S` is the prover's state for one run.
#[derive(Debug)]
pub struct Work<S> {
    /// The run.
    pub run: RunId,
    /// The keys that it is proven with.
    pub set: KeySetId,
    /// The slice's key.
    pub key: KeyId,
    /// The task. All that it needs has been run on `state`.
    pub task: TaskId,
    /// The tasks that have been run on `state`.
    pub computed: TaskSet,
    /// The slice's input.
    pub input: Bytes,
    /// The slice's challenges: at least those that the task needs.
    pub challenges: Vec<Bytes>,
    /// Its share of the cores as it starts. A witness is built on so many threads, and any other task gets all that are idle.
    pub cores: u32,
    /// The time that the circuit's code may take, if the task builds the witness.
    pub witness_time_max: Duration,
    /// The prover's state for the run. It is `None` for [`TaskId::WITNESS`], and the compute thread then fills it in.
    pub state: Option<S>,
    /// A number that no other `Work` has. If the run is dropped and assigned again meanwhile, this result is not taken
    /// for the new run's.
    serial: u64,
}

/// How [`Work`] ended.
#[derive(Clone, Debug, PartialEq)]
pub enum TaskResult {
    /// The task succeeded, with this reply and after this much time of the cores: that by the clock, times its share of them.
    Done(Bytes, Duration),
    /// The input has no valid witness.
    Refused,
    /// The circuit's code crashed on the input, or passed a limit.
    Crashed,
    /// The machine ended the witness, as by a kill from outside.
    Interrupted,
    /// The slice's key could not be read, and is no longer on disk.
    KeyLost,
    /// The worker cannot go on with this set of keys, for this reason, as when a file of its circuit cannot be read.
    Unable(String),
    /// The machine failed and not the batch. The leader will give its work to others for a while.
    Failed,
}

/// What a worker has been asked for, and what it has kept. `S` is the prover's state for one run.
#[derive(Debug)]
pub struct Agenda<S> {
    machine: Machine,
    boot: u32,
    /// The sets of keys that the leader has in service. `None` until a leader has named them.
    key_sets: Option<Vec<NamedKeys>>,
    open_sets: BTreeMap<KeySetId, OpenSet>,
    /// The sets that the worker cannot prove with, each with the reason.
    troubled_sets: BTreeMap<KeySetId, String>,
    /// The batches, the most urgent first.
    batches: Vec<JobId>,
    /// See [`Order::Expect`].
    expected: Option<JobId>,
    /// See [`Order::Crowded`].
    crowded: u32,
    /// In the order in which they were first assigned, which is the order in which those of one batch are served.
    runs: Vec<Run<S>>,
    keys: BTreeMap<SrsId, Keys>,
    to_delete: BTreeSet<KeyId>,
    prepared: Option<Prepared>,
    running: Vec<Running>,
    serial: u64,
    parts_done: u64,
    /// The hold that the leader allows, if the worker was far from the end of its round when its last task ended.
    long_hold: Duration,
    problems: Vec<(KeySetId, String)>,
    is_draining: bool,
    is_dismissed: bool,
    must_restart: bool,
}

impl<S> Agenda<S> {
    /// An empty agenda. `boot` is random.
    pub fn new(machine: Machine, boot: u32, on_disk: impl IntoIterator<Item = KeyId>) -> Self {
        let mut keys = BTreeMap::<SrsId, Keys>::new();
        for key in on_disk {
            keys.entry(key.srs).or_default().on_disk.insert(key.slice);
        }
        Agenda {
            machine,
            boot,
            key_sets: None,
            open_sets: BTreeMap::new(),
            troubled_sets: BTreeMap::new(),
            batches: Vec::new(),
            expected: None,
            crowded: 0,
            runs: Vec::new(),
            keys,
            to_delete: BTreeSet::new(),
            prepared: None,
            running: Vec::new(),
            serial: 0,
            parts_done: 0,
            long_hold: Duration::ZERO,
            problems: Vec::new(),
            is_draining: false,
            is_dismissed: false,
            must_restart: false,
        }
    }

    /// Reports the worker's inventory to a new leader, or to the same leader on a new connection. Running tasks are not
    /// disturbed.
    pub fn send_inventory(&mut self, reports: &mut Vec<Report>) {
        self.runs.iter_mut().for_each(|run| run.leader = None);
        self.keys.values_mut().for_each(Keys::on_listed);
        self.expected = None;
        self.crowded = 0;
        let held_keys = |(&srs, keys): (&SrsId, &Keys)| HeldKeys {
            srs,
            slices: self.held_slices(srs),
            home_slices: keys.home_slices.clone(),
            pace_us: keys.pace.map(|seconds| (seconds * 1e6) as u32),
        };
        let able = self.open_sets.iter().map(|(&set, open)| (set, able(open.runs_max)));
        let unable = self.troubled_sets.iter().map(|(&set, reason)| (set, Ability::Unable(reason.clone())));
        let early_batches =
            BTreeSet::from_iter(self.runs.iter().filter(|run| run.is_early()).map(|run| (run.id.job, run.set)));
        reports.push(Report::Inventory(Inventory {
            boot: self.boot,
            cores: self.machine.cores,
            disk_bytes: self.machine.disk_bytes,
            point_ns: self.machine.point_ns,
            abilities: able.chain(unable).collect(),
            keys: self.keys.iter().filter(|(_, keys)| !keys.on_disk.is_empty()).map(held_keys).collect(),
            runs: self.runs.iter().map(|run| (run.id, run.done())).collect(),
            early_batches: Vec::from_iter(early_batches),
            is_draining: self.is_draining,
        }));
        if !self.problems.is_empty() {
            reports.push(Report::Problems(self.problems.clone()));
        }
    }

    /// Takes an order from the leader that was last sent an inventory.
    pub fn handle(&mut self, order: Order, reports: &mut Vec<Report>) {
        self.handle_all([order], reports);
    }

    /// Takes orders that have come together. The kept replies that they ask for can then share sums.
    pub fn handle_all(&mut self, orders: impl IntoIterator<Item = Order>, reports: &mut Vec<Report>) {
        self.long_hold = Duration::ZERO;
        orders.into_iter().for_each(|order| self.obey(order, reports));
        self.send_sums(reports);
    }

    fn obey(&mut self, order: Order, reports: &mut Vec<Report>) {
        match order {
            Order::KeySets(sets) => self.follow_key_sets(sets),
            Order::Batches(batches) => {
                self.runs.retain(|run| batches.contains(&run.id.job));
                if self.batches.iter().any(|job| !batches.contains(job)) {
                    self.renew_key_reports(reports);
                }
                self.batches = batches;
            }
            Order::Assign(assignment) => self.assign(assignment, reports),
            Order::Discard(id) => self.runs.retain(|run| run.id != id),
            Order::Reset => self.runs.clear(),
            Order::Restart => {
                self.runs.clear();
                self.must_restart = true;
            }
            Order::Keys { srs, fetch, urgent, home_slices } => {
                self.on_key_orders(srs, fetch, urgent, home_slices, reports)
            }
            Order::DropKey(key) => self.drop_key(key, reports),
            Order::Probe(number) => {
                let is_computing = !self.running.is_empty() || !self.runnable().is_empty();
                reports.push(Report::Echo { number, is_computing });
            }
            Order::Drain => self.drain(reports),
            Order::Dismiss => self.is_dismissed = true,
            Order::Expect(job) => self.expected = job,
            Order::Crowded(batches) => self.crowded = batches,
        }
    }

    /// The task that a compute thread should run now, if any. It must be given back to [`Agenda::finish`].
    pub fn next_work(&mut self) -> Option<Work<S>> {
        let (index, NextTask { task, is_due, .. }, cores) = self.next_start()?;
        let size = self.size_of(&self.runs[index]);
        if !self.runs[index].is_in_memory() {
            self.make_room(size);
        }
        self.serial += 1;
        let cores_max = if task == TaskId::WITNESS { cores } else { self.machine.cores };
        self.running.push(Running { serial: self.serial, job: self.runs[index].id.job, is_due, cores_max, size });
        Some(self.runs[index].start_task(task, cores, self.serial))
    }

    /// Whether [`Agenda::next_work`] has a task.
    pub fn has_work(&self) -> bool {
        self.next_start().is_some()
    }

    /// Takes back a task that has ended. `usage` is called if its report should carry the process's usage.
    pub fn finish(
        &mut self,
        work: Work<S>,
        result: TaskResult,
        usage: impl FnOnce() -> Usage,
        reports: &mut Vec<Report>,
    ) {
        self.running.retain(|running| running.serial != work.serial);
        if result == TaskResult::KeyLost {
            self.on_key_lost(work.key, reports);
        }
        let Some(index) = self.runs.iter().position(|run| run.is_running_as(work.serial)) else { return };
        match result {
            TaskResult::Done(reply, busy) => {
                let cost = self.runs[index].table[work.task].cost;
                let pace = self.keys.entry(work.key.srs).or_default().pace.get_or_insert(busy.as_secs_f32() / cost);
                let past_cost = Tuning::default().usual_cost(self.machine.cores);
                *pace = (*pace * past_cost + busy.as_secs_f32()) / (past_cost + cost);
                let (job, was_awaited) = (work.run.job, self.runs[index].is_awaited());
                reports.extend(self.runs[index].finish_task(work, reply, busy, usage));
                let is_awaited = || self.runs.iter().rev().any(|run| run.id.job == job && run.is_awaited());
                self.parts_done += u64::from(was_awaited && !is_awaited());
                self.long_hold = self.long_hold_after(&self.runs[index]);
            }
            TaskResult::KeyLost => self.runs[index].evict(),
            TaskResult::Unable(reason) => self.on_unable(work.set, reason, reports),
            TaskResult::Refused => reports.push(Report::Refused(Tag::first(self.runs.remove(index).id))),
            TaskResult::Crashed | TaskResult::Interrupted => {
                // The batch's other inputs may do the same, so the leader decides whether they are tried.
                let crashed = self.runs.remove(index).id;
                self.runs.retain(|run| run.id.job != crashed.job || run.was_built);
                let report = if matches!(result, TaskResult::Crashed) { Report::Crashed } else { Report::Interrupted };
                reports.push(report(crashed));
            }
            TaskResult::Failed => {
                self.runs.remove(index);
                reports.push(Report::Failed);
            }
        }
        self.send_sums(reports);
    }

    /// Whether the result of this running task would still be used. It is not once its run has been dropped.
    pub fn is_wanted(&self, work: &Work<S>) -> bool {
        self.runs.iter().any(|run| run.is_running_as(work.serial))
    }

    /// A number that names the task that has been running for longest, if any is.
    pub fn oldest_running(&self) -> Option<u64> {
        self.running.first().map(|running| running.serial)
    }

    /// Counts the times that the worker has done its part in a round. When it changes, no report may be held back.
    pub fn parts_done(&self) -> u64 {
        self.parts_done
    }

    /// How long a report may otherwise wait for others to share its packet.
    pub fn hold(&self, report: &Report) -> Duration {
        match report {
            Report::Done(done) if done.busy_us > 0 => {
                crate::holding::hold(Duration::from_micros(done.busy_us.into()), self.machine.cores).max(self.long_hold)
            }
            _ => Duration::ZERO,
        }
    }

    /// The least [hold](Agenda::hold) for the report of a task that has just ended.
    pub fn long_hold(&self) -> Duration {
        self.long_hold
    }

    fn long_hold_after(&self, run: &Run<S>) -> Duration {
        let awaited = self.runs.iter().filter(|other| other.id.job == run.id.job).map(Run::awaited);
        run.grouping().map_or(Duration::ZERO, |it| crate::holding::long_hold(it, awaited, self.machine.cores))
    }

    /// Whether no batch wants anything of this worker.
    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && !self.runs.iter().any(Run::is_wanted)
    }

    /// Reports what is wrong with the stores of sets of keys, for an operator to read.
    pub fn set_problems(&mut self, problems: Vec<(KeySetId, String)>, reports: &mut Vec<Report>) {
        self.problems = problems.clone();
        reports.push(Report::Problems(problems));
    }

    /// Asks the leader to take this worker's slices away, so that it can stop at no cost.
    pub fn drain(&mut self, reports: &mut Vec<Report>) {
        self.is_draining = true;
        self.send_sums(reports);
        reports.push(Report::Draining);
    }

    /// Whether the worker is drained, at its own wish or an operator's, and should stop.
    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed
    }

    /// Whether the leader has sent an [`Order::Restart`]. One that is draining is about to stop anyway.
    pub fn must_restart(&self) -> bool {
        self.must_restart && !self.is_draining
    }

    fn assign(&mut self, assignment: Assignment, reports: &mut Vec<Report>) {
        let mut known = self.runs.iter().position(|run| run.id == assignment.run);
        if let (None, Some(earlier)) = (known, assignment.resumes) {
            let earlier = RunId { job: earlier, ..assignment.run };
            self.runs.retain(|run| run.id != earlier || run.can_serve(&assignment));
            if let Some(index) = self.runs.iter().position(|run| run.id == earlier) {
                // It goes to the back, where the leader expects a new run to be.
                let run = self.runs.remove(index);
                self.runs.push(run.renamed(assignment.run));
                known = Some(self.runs.len() - 1);
            }
        }
        let run = match (known, &assignment.input, self.open_sets.get(&assignment.set)) {
            (Some(index), ..) => &mut self.runs[index],
            (None, Some(input), Some(OpenSet { srs, tasks, .. })) => {
                self.runs.push_mut(Run::new(assignment.run, assignment.set, *srs, tasks.clone(), input.clone()))
            }
            // The set has left the service and come back, and the leader goes by a report from before that.
            (None, _, None) if !self.troubled_sets.contains_key(&assignment.set) => {
                return self.on_unable(assignment.set, "it is still opening them".into(), reports);
            }
            // The worker has dropped the run or closed its keys, and the leader is about to hear why.
            _ => return,
        };
        run.assign(assignment, reports);
        // The leader may go by a report from before the key's SRS last left the service.
        let key = run.key;
        if run.is_wanted() && !self.is_on_disk(key) {
            self.on_key_lost(key, reports);
        }
    }
}
