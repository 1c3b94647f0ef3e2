//! A worker's daemon and its machine, around the real [`Agenda`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tutti_protocol::{JobId, KeyId, Order, Report, RunId, TaskId, TaskSet};
use tutti_scheduler::{Agenda, Machine, TaskResult};

use super::compute::Computing;
use super::homes::Homes;
use super::news::WorkerStep;
use super::{Step, World};
use crate::{Lie, Machines, model};

pub(crate) const NOISY_FACTOR: f64 = 1.7;
/// The room for keys on a worker's disk.
const DISK_BYTES: u64 = 28 << 30;
/// The points of the MSM whose time [`Machines::msm`] states, as the scheduler is told.
pub(super) const MSM_POINTS: f64 = (1 << 18) as f64;

/// How long a runnable thread waits for each other one that shares its core.
const TIME_SLICE: Duration = Duration::from_millis(3);

/// A machine, which outlives its processes.
#[derive(Default)]
pub(super) struct Worker {
    pub process: Option<Process>,
    /// Counts its processes.
    pub life: u32,
    /// Each time that a machine with another name has taken this one's place.
    pub replaced_at: Vec<Duration>,
    /// If the machine goes when its process ends: how long its successor then takes to start.
    pub successor_after: Option<Duration>,
    pub link: Option<usize>,
    pub epoch: u64,
    /// Its keys, and whether each is sound.
    pub disk: BTreeMap<KeyId, bool>,
    /// By set of keys: until when it cannot open it.
    pub unable_until: BTreeMap<usize, Duration>,
    pub disk_full_until: Duration,
    pub frozen_until: Duration,
    pub cut_until: Duration,
    /// Its compute threads stand still until then, while its network thread answers.
    pub hung_until: Duration,
    pub slow: (f64, Duration),
    /// Until when it was last dead, frozen or cut off, and since when.
    pub absence: (Duration, Duration),
    pub threads: u32,
    slowness: f64,
    busy_neighbours: i32,
    spell_ends_at: Duration,
}

pub(super) struct Process {
    pub agenda: Agenda<Rc<()>>,
    pub lie: Option<(Lie, u32)>,
    pub has_lied: bool,
    /// By set of keys. Each run in memory holds a clone of its set's, so the counts tell how many there are.
    pub memory: Vec<Rc<()>>,
    /// The keys in memory, the last one used at the back.
    pub keys: VecDeque<KeyId>,
    pub homes: Homes,
    /// The tasks that are running, by number.
    pub tasks: BTreeMap<u64, Computing>,
    /// The MSMs that it has finished and not been told to drop, each with the number of challenges that it needed.
    pub finished: BTreeSet<(RunId, usize, u64)>,
    /// Its last report of a finished task, which it repeats while it hangs.
    last_done: Option<Report>,
    /// The runs that it has been given and not told to drop.
    pub duties: BTreeMap<RunId, Duty>,
    /// The batch whose challenge it has been told to wait for.
    pub expected: Option<JobId>,
    /// The keys that it is fetching.
    pub fetching: BTreeSet<KeyId>,
    /// The sets of keys that it is trying to open.
    pub opening: BTreeSet<usize>,
}

/// What the orders have asked of one run.
#[derive(Default)]
pub(super) struct Duty {
    /// The wanted replies that have their challenges.
    pub possible: TaskSet,
    /// The tasks that it has ever finished.
    pub delivered: TaskSet,
    /// The challenges that it has been sent, as far as they go.
    pub challenges: Vec<Bytes>,
    /// Its input, until it is sent a challenge.
    early_input: Option<Bytes>,
}

impl Process {
    pub fn runs_in_memory(&self) -> usize {
        self.memory.iter().map(|runs| Rc::strong_count(runs) - 1).sum()
    }

    /// The worker has had a reason to drop these runs, with their replies.
    pub fn forget(&mut self, is_dropped: impl Fn(RunId) -> bool) {
        self.finished.retain(|&(run, ..)| !is_dropped(run));
        self.duties.retain(|&run, _| !is_dropped(run));
        self.tasks.values_mut().for_each(|task| task.is_dropped |= is_dropped(task.run));
    }

    /// The worker should carry its work on `earlier` over to `run` if the input is the same, and otherwise drop it.
    fn resume(&mut self, earlier: RunId, run: RunId, input: &Bytes) {
        let Some(duty) = self.duties.remove(&earlier).filter(|duty| duty.early_input.as_ref() == Some(input)) else {
            return self.forget(|other| other == earlier);
        };
        self.duties.insert(run, duty);
        let renamed = |other| if other == earlier { run } else { other };
        self.finished = self.finished.iter().map(|&(other, needed, value)| (renamed(other), needed, value)).collect();
        self.tasks.values_mut().filter(|task| !task.is_dropped).for_each(|task| task.run = renamed(task.run));
    }

    /// A task has ended. A crash also drops each run of the batch whose witness has not been built.
    pub fn note_result(&mut self, ended: RunId, task: TaskId, result: &TaskResult) {
        if matches!(result, TaskResult::Done(..)) {
            self.duties.entry(ended).or_default().delivered |= task;
            return;
        }
        let unbuilt = self.duties.iter().filter(|(run, duty)| run.job == ended.job && duty.delivered.is_empty());
        let unbuilt = Vec::from_iter(unbuilt.map(|(&run, _)| run));
        self.forget(|run| run == ended || (*result == TaskResult::Crashed && unbuilt.contains(&run)));
    }
}

impl Worker {
    pub fn name(&self, index: u32) -> String {
        if self.replaced_at.is_empty() { index.to_string() } else { format!("{index}-{}", self.replaced_at.len()) }
    }

    pub fn index_in(name: &str) -> u32 {
        name.split('-').next().and_then(|index| index.parse().ok()).expect("a name begins with its worker's place")
    }

    pub fn new(index: u32, machines: &Machines, rng: &mut ChaCha8Rng) -> Worker {
        // The sum of twelve uniform numbers is close to normal.
        let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        let kind = machines.kinds[index as usize % machines.kinds.len()];
        Worker {
            slowness: (normal * machines.spread).exp() * kind.slowness,
            threads: kind.threads,
            ..Worker::default()
        }
    }
}

impl World<'_> {
    pub(super) fn start_worker(&mut self, index: u32) {
        let worker = &mut self.workers[index as usize];
        if worker.process.is_some() {
            return;
        }
        let point_ns = (self.scenario.machines.msm.as_nanos() as f64 * worker.slowness / MSM_POINTS) as u32;
        let machine = Machine { cores: worker.threads, disk_bytes: DISK_BYTES, point_ns };
        worker.process = Some(Process {
            agenda: Agenda::new(machine, self.rng.random(), worker.disk.keys().copied()),
            lie: None,
            has_lied: false,
            memory: self.scenario.keys.iter().map(|_| Rc::default()).collect(),
            keys: VecDeque::new(),
            homes: Homes::since(self.now),
            tasks: BTreeMap::new(),
            finished: BTreeSet::new(),
            last_done: None,
            duties: BTreeMap::new(),
            expected: None,
            fetching: BTreeSet::new(),
            opening: BTreeSet::new(),
        });
        self.after_for_worker(Duration::ZERO, index, WorkerStep::Dial);
    }

    pub(super) fn stop_worker(&mut self, index: u32, down: Duration, is_quiet: bool) {
        let worker = &mut self.workers[index as usize];
        let Some(process) = worker.process.take() else { return };
        self.computing -= process.tasks.len() as u32;
        worker.life += 1;
        worker.epoch = 0;
        if is_quiet {
            worker.link = None;
        }
        let successor_after = worker.successor_after.take();
        let down = down.max(successor_after.unwrap_or_default());
        if successor_after.is_some() {
            worker.disk.clear();
            worker.replaced_at.push(self.now);
            self.referee.record.departures.push(self.now);
            self.note_absence(index, down);
        }
        self.hang_up(index);
        self.after(down, Step::StartWorker(index));
    }

    pub(super) fn after_for_worker(&mut self, delay: Duration, index: u32, step: WorkerStep) {
        self.after(delay, Step::Worker(index, self.workers[index as usize].life, step));
    }

    pub(super) fn step_worker(&mut self, index: u32, life: u32, step: WorkerStep) {
        let worker = &self.workers[index as usize];
        if worker.life != life || worker.process.is_none() {
            return;
        }
        let held_until = worker.frozen_until.max(match step {
            WorkerStep::Dial => worker.cut_until,
            WorkerStep::Stepped(_) => worker.hung_until,
            WorkerStep::Fetching(..) | WorkerStep::Open(_) | WorkerStep::Exit | WorkerStep::Flush => Duration::ZERO,
        });
        if held_until > self.now {
            return self.calendar.push(held_until, Step::Worker(index, life, step));
        }
        match step {
            WorkerStep::Dial => self.dial(index),
            WorkerStep::Flush => return self.flush_if_due(index),
            WorkerStep::Stepped(number) if self.end_step(index, number) => {}
            WorkerStep::Stepped(_) => return,
            WorkerStep::Fetching(key, left) => self.go_on_fetching(index, key, left),
            WorkerStep::Open(keys) => self.open_keys(index, keys),
            WorkerStep::Exit => self.stop_worker(index, Duration::ZERO, false),
        }
        self.wake(index);
    }

    pub(super) fn obey(&mut self, index: u32, order: Order) {
        self.trace(|| format!("worker {index} <- {}", describe(&order)));
        let is_stalling = matches!(order, Order::Probe(_)) && self.now < self.workers[index as usize].hung_until;
        self.note_order(index, &order);
        // A hung worker does what it can to look busy.
        if let Some(old_news) = self.process(index).last_done.clone().filter(|_| is_stalling) {
            self.report(index, old_news);
        }
        let names_keys = matches!(order, Order::KeySets(_));
        self.with_agenda(index, |agenda, reports| agenda.handle(order, reports));
        if names_keys {
            self.follow_key_sets(index);
        }
        if self.process(index).agenda.is_dismissed() {
            return self.stop_worker(index, Duration::from_millis(300), false);
        }
        self.wake(index);
    }

    pub(super) fn with_agenda<T>(
        &mut self,
        index: u32,
        act: impl FnOnce(&mut Agenda<Rc<()>>, &mut Vec<Report>) -> T,
    ) -> T {
        let mut reports = Vec::new();
        let result = act(&mut self.process(index).agenda, &mut reports);
        for mut report in reports {
            if let Report::Sum(sum) = &mut report
                && self.lies(index, |lie| lie == Lie::Sum)
            {
                sum.reply = model::padded(model::word(&sum.reply).wrapping_add(1), sum.reply.len()).into();
            }
            self.trace(|| format!("worker {index} -> {}", format!("{report:?}").split(", reply").next().unwrap_or("")));
            if matches!(&report, Report::Done(done) if done.reply.is_empty()) {
                self.process(index).last_done = Some(report.clone());
            }
            if let Report::KeyLost(key) = report {
                let duties = self.process(index).duties.iter_mut().filter(|(run, _)| run.slice == key.slice);
                duties.for_each(|(_, duty)| duty.possible = TaskSet::NONE);
            }
            self.report(index, report);
        }
        result
    }

    /// On a crowded host even the network thread waits for a core.
    pub(super) fn scheduling_delay(&mut self) -> Duration {
        let others = self.crowding() - 1.0;
        if others > 0.0 { TIME_SLICE.mul_f64(others * self.rng.random::<f64>().powi(3)) } else { Duration::ZERO }
    }

    pub(super) fn process(&mut self, index: u32) -> &mut Process {
        self.workers[index as usize].process.as_mut().expect("only a running worker acts")
    }

    /// How many runs of a set of keys fit in a worker's memory.
    pub(super) fn runs_max(&self, index: u32, keys: usize) -> usize {
        let usual = self.scenario.machines.runs_max * self.workers[index as usize].threads as usize;
        ((usual as f64 / self.scenario.keys[keys].slice_size) as usize).max(1)
    }

    /// Whether the runs in a worker's memory fit there, perhaps with one more of a set of keys.
    pub(super) fn fits_in_memory(&self, index: u32, one_more: Option<usize>) -> bool {
        let memory = self.workers[index as usize].process.iter().flat_map(|process| &process.memory);
        let share = |(keys, runs): (usize, &Rc<()>)| {
            (Rc::strong_count(runs) - 1 + usize::from(one_more == Some(keys))) as f64
                / self.runs_max(index, keys) as f64
        };
        memory.enumerate().map(share).sum::<f64>() < 1.0 + 1e-9
    }

    /// How long this much work takes one of the worker's cores now.
    pub(super) fn time_for(&mut self, index: u32, msms: f64) -> Duration {
        let (machines, crowding) = (&self.scenario.machines, self.crowding());
        let worker = &mut self.workers[index as usize];
        if worker.spell_ends_at <= self.now {
            let busy = (0..machines.neighbours).filter(|_| self.rng.random_bool(machines.noisy_share));
            worker.busy_neighbours = busy.count() as i32;
            worker.spell_ends_at = self.now + machines.noisy_spell.mul_f64(-(1.0 - self.rng.random::<f64>()).ln());
        }
        let factors = [
            worker.slowness,
            NOISY_FACTOR.powi(worker.busy_neighbours),
            if self.now < worker.slow.1 { worker.slow.0 } else { 1.0 },
            // The system's scheduler is fair only in the long run.
            crowding * if crowding > 1.0 { self.rng.random_range(0.3..1.7) } else { self.rng.random_range(0.95..1.05) },
        ];
        machines.msm.mul_f64(msms * factors.into_iter().product::<f64>())
    }

    /// Gives the compute threads, the key thread and the fetchers their next chores.
    pub(super) fn wake(&mut self, index: u32) {
        if self.workers[index as usize].process.is_none() {
            return;
        }
        while let Some(work) = self.process(index).agenda.next_work() {
            self.begin_task(index, work);
        }
        self.check_idleness(index);
        self.tend_keys(index);
    }

    /// Keeps the referee's own account of what a worker has been asked for.
    fn note_order(&mut self, index: u32, order: &Order) {
        let worker = &mut self.workers[index as usize];
        let process = worker.process.as_mut().expect("only a running worker acts");
        match order {
            Order::Batches(jobs) => process.forget(|run| !jobs.contains(&run.job)),
            Order::KeySets(sets) => process.forget(|run| {
                sets.iter().all(|keys| model::keys_of(&keys.manifest) != self.referee.statement(run.job).keys)
            }),
            Order::Discard(discarded) => process.forget(|run| run == *discarded),
            Order::Keys { srs, home_slices, .. } => {
                self.make_copies(index);
                let has_begun = self.client.has_begun;
                let is_warm = !has_begun || self.scenario.machines.copies_msms == 0.0;
                let homes = &self.process(index).homes;
                let new = home_slices.iter().filter(|&&slice| has_begun && !homes.has(KeyId { srs: *srs, slice }));
                self.referee.record.homes_moved += new.count() as u32;
                self.process(index).homes.follow(*srs, home_slices, is_warm);
            }
            Order::Expect(job) => process.expected = *job,
            Order::Reset | Order::Restart => {
                process.forget(|_| true);
                process.keys.clear();
            }
            Order::Assign(it) => {
                if let (Some(earlier), Some(input), false) =
                    (it.resumes, &it.input, process.duties.contains_key(&it.run))
                {
                    process.resume(RunId { job: earlier, ..it.run }, it.run, input);
                }
                let has_input = it.input.is_some() || process.duties.contains_key(&it.run);
                if has_input && process.agenda.is_open(it.set) {
                    let statement = self.referee.statement(it.run.job);
                    let srs = self.scenario.keys[statement.keys].srs_id();
                    let has_key = worker.disk.contains_key(&KeyId { srs, slice: it.run.slice });
                    let possible = it.tasks & statement.table.possible_with(it.challenges.len());
                    let duty = process.duties.entry(it.run).or_default();
                    duty.possible = if has_key { possible } else { TaskSet::NONE };
                    duty.early_input =
                        it.input.clone().or(duty.early_input.take()).filter(|_| it.challenges.is_empty());
                    let common = duty.challenges.iter().zip(&it.challenges).take_while(|(old, new)| old == new).count();
                    if common < it.challenges.len() {
                        duty.challenges.clone_from(&it.challenges);
                        process.finished.retain(|&(run, needed, _)| run != it.run || needed <= common);
                    }
                }
            }
            _ => {}
        }
    }

    /// A worker may not stand idle while any batch wants a reply that it has the challenges and the memory for,
    /// unless it has been told that a challenge is about to come.
    fn check_idleness(&mut self, index: u32) {
        let Some(process) = self.workers[index as usize].process.as_ref().filter(|it| it.tasks.is_empty()) else {
            return;
        };
        if process.expected.is_some() {
            return;
        }
        let owed = process.duties.iter().filter(|(_, duty)| !(duty.possible - duty.delivered).is_empty());
        let run = owed.map(|(&run, _)| run).find(|run| self.fits_in_memory(index, Some(self.keys_of(run.job))));
        self.referee.require(run.is_none(), "idleness", || format!("worker {index} is idle, and could serve {run:?}"));
    }

    fn crowding(&self) -> f64 {
        self.scenario.machines.cores.map_or(1.0, |cores| (f64::from(self.computing) / f64::from(cores)).max(1.0))
    }
}

fn describe(order: &Order) -> String {
    match order {
        Order::Assign(it) => {
            let resumes = it.resumes.map_or(String::new(), |earlier| format!(", resuming {earlier:?}"));
            format!("{:?} in round {}: {:?}{resumes}", it.run, it.challenges.len(), it.tasks)
        }
        _ => format!("{order:?}"),
    }
}
