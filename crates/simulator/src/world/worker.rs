//! A worker's daemon and its machine, around the real [`Agenda`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tutti_protocol::{Order, Report, RunId, SliceId};
use tutti_scheduler::{Agenda, KeyAction, Machine};

use super::compute::Computing;
use super::{Step, World};
use crate::{Lie, Machines};

const NOISY_FACTOR: f64 = 1.7;
/// The share of a core that the key thread gets while the worker is proving, which is Linux's for its priority.
const FETCH_SHARE_WHEN_BUSY: f64 = 0.1;
/// A fetch goes in steps of this many MSMs' time.
const FETCH_STEP_MSMS: f64 = 1.0;

/// How long a runnable thread waits for each other one that shares its core.
const TIME_SLICE: Duration = Duration::from_millis(3);

pub(super) enum WorkerStep {
    Dial,
    /// The task with this number has come to the end of a step.
    Stepped(u64),
    /// A step of fetching this key has ended, and this much work was left before it.
    Fetching(SliceId, f64),
}

/// A machine, which outlives its processes.
#[derive(Default)]
pub(super) struct Worker {
    pub process: Option<Process>,
    /// Counts its processes.
    pub life: u32,
    pub link: Option<usize>,
    pub epoch: u64,
    /// Its keys, and whether each is sound.
    pub disk: BTreeMap<SliceId, bool>,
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
    /// Each run in memory holds a clone of this, so its count tells how many there are.
    pub memory: Rc<()>,
    /// The keys in memory, the last one used at the back.
    pub keys: VecDeque<SliceId>,
    /// The tasks that are running, by number.
    pub tasks: BTreeMap<u64, Computing>,
    /// The MSMs that it has finished and not been told to drop.
    pub finished: BTreeSet<(RunId, u64)>,
    /// Its last report of a finished task, which it repeats while it hangs.
    last_done: Option<Report>,
    is_fetching: bool,
}

impl Process {
    pub fn runs_in_memory(&self) -> usize {
        Rc::strong_count(&self.memory) - 1
    }
}

impl Worker {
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
        let runs_max = self.scenario.machines.runs_max * worker.threads as usize;
        let machine = Machine { cores: worker.threads, runs_max, runs_max_with_caches: runs_max };
        let table = self.scenario.config.tasks.clone();
        worker.process = Some(Process {
            agenda: Agenda::new(table, machine, self.rng.random(), worker.disk.keys().copied()),
            lie: None,
            has_lied: false,
            memory: Rc::default(),
            keys: VecDeque::new(),
            tasks: BTreeMap::new(),
            finished: BTreeSet::new(),
            last_done: None,
            is_fetching: false,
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
            WorkerStep::Fetching(..) => Duration::ZERO,
        });
        if held_until > self.now {
            return self.calendar.push(held_until, Step::Worker(index, life, step));
        }
        match step {
            WorkerStep::Dial => self.dial(index),
            WorkerStep::Stepped(number) if self.end_step(index, number) => {}
            WorkerStep::Stepped(_) => return,
            WorkerStep::Fetching(slice, left) => self.go_on_fetching(index, slice, left),
        }
        self.wake(index);
    }

    pub(super) fn obey(&mut self, index: u32, order: Order) {
        self.trace(|| format!("worker {index} <- {}", describe(&order)));
        let is_stalling = matches!(order, Order::Probe(_)) && self.now < self.workers[index as usize].hung_until;
        let process = self.process(index);
        process.finished.retain(|(run, _)| match &order {
            Order::Queue(jobs) => jobs.contains(&run.job),
            Order::Discard(discarded) => run != discarded,
            _ => order != Order::Reset,
        });
        if order == Order::Reset {
            process.keys.clear();
        }
        // A hung worker does what it can to look busy.
        if let Some(old_news) = process.last_done.clone().filter(|_| is_stalling) {
            self.report(index, old_news);
        }
        self.with_agenda(index, |agenda, reports| agenda.handle(order, reports));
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
        for report in reports {
            self.trace(|| format!("worker {index} -> {}", format!("{report:?}").split(", reply").next().unwrap_or("")));
            if matches!(&report, Report::Done(done) if done.reply.is_empty()) {
                self.process(index).last_done = Some(report.clone());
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

    /// Reads a key into memory if it is not there, and returns whether it had to. `None` if the key is damaged.
    pub(super) fn load_key(&mut self, index: u32, slice: SliceId) -> Option<bool> {
        let worker = &mut self.workers[index as usize];
        let keys_max = self.scenario.machines.runs_max * worker.threads as usize;
        let keys = &mut worker.process.as_mut().expect("only a running worker acts").keys;
        let was_loaded = keys.iter().position(|&key| key == slice).and_then(|place| keys.remove(place)).is_some();
        if !was_loaded && worker.disk.get(&slice) != Some(&true) {
            worker.disk.remove(&slice);
            return None;
        }
        keys.push_back(slice);
        keys.drain(..keys.len().saturating_sub(keys_max));
        self.referee.record.keys_loaded += u32::from(!was_loaded && self.client.has_begun);
        Some(!was_loaded)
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

    /// Gives the compute threads and the key thread their next chores.
    fn wake(&mut self, index: u32) {
        while let Some(work) = self.workers[index as usize].process.as_mut().and_then(|it| it.agenda.next_work()) {
            self.begin_task(index, work);
        }
        while self.workers[index as usize].process.as_ref().is_some_and(|process| !process.is_fetching)
            && let Some(chore) = self.process(index).agenda.next_key_action()
        {
            match chore {
                KeyAction::Delete(slice) => _ = self.workers[index as usize].disk.remove(&slice),
                KeyAction::Fetch(slice) => self.go_on_fetching(index, slice, self.scenario.machines.fetch_msms),
                KeyAction::Precompute(_) => unreachable!("a simulated worker offers no keys to precompute"),
                KeyAction::Prepare(slices) => {
                    for slice in slices {
                        if self.load_key(index, slice).is_none() {
                            self.with_agenda(index, |agenda, reports| agenda.on_key_lost(slice, reports));
                        }
                    }
                }
            }
        }
    }

    fn go_on_fetching(&mut self, index: u32, slice: SliceId, left: f64) {
        let is_full = self.now < self.workers[index as usize].disk_full_until;
        let left = if is_full { self.scenario.machines.fetch_msms } else { left };
        self.process(index).is_fetching = left > 0.0;
        if left > 0.0 {
            let share = if self.process(index).tasks.is_empty() { 1.0 } else { FETCH_SHARE_WHEN_BUSY };
            let time = self.time_for(index, FETCH_STEP_MSMS);
            return self.after_for_worker(time, index, WorkerStep::Fetching(slice, left - FETCH_STEP_MSMS * share));
        }
        self.workers[index as usize].disk.insert(slice, true);
        self.referee.record.keys_fetched += 1;
        self.with_agenda(index, |agenda, reports| agenda.on_key_fetched(slice, reports));
    }

    fn crowding(&self) -> f64 {
        self.scenario.machines.cores.map_or(1.0, |cores| (f64::from(self.computing) / f64::from(cores)).max(1.0))
    }
}

fn describe(order: &Order) -> String {
    match order {
        Order::Assign(it) => format!("{:?} in round {}: {:?}", it.run, it.challenges.len(), it.tasks),
        _ => format!("{order:?}"),
    }
}
