//! A worker's daemon and its machine, around the real [`Agenda`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tutti_scheduler::{Agenda, Chore, Finish, KeyChore, Order, Report, RunId, Task, Usage, cost};
use tutti_work::{Piece, SliceId};

use super::{Step, World};
use crate::model::{self, Run};
use crate::{Lie, Machines};

const NOISY_FACTOR: f64 = 1.7;
const LOAD_KEY_MSMS: f64 = 0.12;

/// How long a runnable thread waits for each other one that shares its core.
const TIME_SLICE: Duration = Duration::from_millis(3);

pub(super) enum WorkerStep {
    Dial,
    /// The compute thread has loaded a key, or finished a step.
    Loaded,
    Stepped(model::Step),
    Fetched(SliceId),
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
    pub frozen_until: Duration,
    pub cut_until: Duration,
    pub slow: (f64, Duration),
    /// Until when it was last dead, frozen or cut off, and since when.
    pub absence: (Duration, Duration),
    slowness: f64,
    is_noisy: bool,
    spell_ends_at: Duration,
}

pub(super) struct Process {
    pub agenda: Agenda,
    pub lie: Option<(Lie, u32)>,
    pub has_lied: bool,
    pub runs: BTreeMap<RunId, Run>,
    keys: BTreeSet<SliceId>,
    task: Option<(Task, Vec<u64>)>,
    is_computing: bool,
    is_fetching: bool,
    /// The MSMs that it has finished and not been told to drop.
    finished: BTreeSet<(RunId, u64)>,
}

impl Worker {
    pub fn new(machines: &Machines, rng: &mut ChaCha8Rng) -> Worker {
        // The sum of twelve uniform numbers is close to normal.
        let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        Worker { slowness: (normal * machines.spread).exp(), ..Worker::default() }
    }
}

impl World<'_> {
    pub(super) fn start_worker(&mut self, index: u32) {
        let worker = &mut self.workers[index as usize];
        if worker.process.is_some() {
            return;
        }
        let agenda = Agenda::new(self.rng.random(), self.scenario.machines.runs_max, worker.disk.keys().copied());
        let (runs, keys, finished) = Default::default();
        let (is_computing, is_fetching) = (false, false);
        worker.process = Some(Process {
            agenda,
            lie: None,
            has_lied: false,
            runs,
            keys,
            task: None,
            is_computing,
            is_fetching,
            finished,
        });
        self.after_for_worker(Duration::ZERO, index, WorkerStep::Dial);
    }

    pub(super) fn stop_worker(&mut self, index: u32, down: Duration, is_quiet: bool) {
        let worker = &mut self.workers[index as usize];
        let Some(process) = worker.process.take() else { return };
        self.computing -= u32::from(process.is_computing);
        (worker.life, worker.epoch) = (worker.life + 1, 0);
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
        let cut_until = if matches!(step, WorkerStep::Dial) { worker.cut_until } else { Duration::ZERO };
        let held_until = worker.frozen_until.max(cut_until);
        if held_until > self.now {
            return self.calendar.push(held_until, Step::Worker(index, life, step));
        }
        match step {
            WorkerStep::Dial => self.dial(index),
            WorkerStep::Loaded => self.set_computing(index, false),
            WorkerStep::Stepped(step) => self.end_step(index, step),
            WorkerStep::Fetched(slice) => {
                self.workers[index as usize].disk.insert(slice, true);
                self.referee.record.keys_fetched += 1;
                self.process(index).is_fetching = false;
                self.with_agenda(index, |agenda, _, reports| agenda.key_fetched(slice, reports));
            }
        }
        self.wake(index);
    }

    pub(super) fn obey(&mut self, index: u32, order: Order) {
        self.trace(|| format!("worker {index} <- {}", describe(&order)));
        self.process(index).finished.retain(|(run, _)| match order {
            Order::Forget(job) => run.job != job,
            Order::Discard(discarded) => *run != discarded,
            _ => order != Order::Reset,
        });
        self.with_agenda(index, |agenda, _, reports| agenda.handle(order, reports));
        if self.process(index).agenda.is_dismissed() {
            return self.stop_worker(index, Duration::from_millis(300), false);
        }
        self.wake(index);
    }

    pub(super) fn with_agenda<T>(
        &mut self,
        index: u32,
        act: impl FnOnce(&mut Agenda, Duration, &mut Vec<Report>) -> T,
    ) -> T {
        let (now, mut reports) = (self.now, Vec::new());
        let result = act(&mut self.process(index).agenda, now, &mut reports);
        for report in reports {
            self.trace(|| format!("worker {index} -> {}", format!("{report:?}").split(", bytes").next().unwrap_or("")));
            self.report(index, report);
        }
        result
    }

    /// On a crowded host even the network thread waits for a core.
    pub(super) fn scheduling_delay(&mut self) -> Duration {
        let others = self.crowding() - 1.0;
        if others > 0.0 { TIME_SLICE.mul_f64(others * self.rng.random::<f64>().powi(3)) } else { Duration::ZERO }
    }

    fn process(&mut self, index: u32) -> &mut Process {
        self.workers[index as usize].process.as_mut().expect("only a running worker acts")
    }

    /// Gives the key task and the compute thread their next chores.
    fn wake(&mut self, index: u32) {
        while !self.process(index).is_fetching
            && let Some(chore) = self.process(index).agenda.next_key_chore()
        {
            match chore {
                KeyChore::Delete(slice) => _ = self.workers[index as usize].disk.remove(&slice),
                KeyChore::Fetch(slice) => {
                    let time = self.time_for(index, self.scenario.machines.fetch_msms);
                    self.process(index).is_fetching = true;
                    self.after_for_worker(time, index, WorkerStep::Fetched(slice));
                }
            }
        }
        while !self.process(index).is_computing
            && let Some(chore) = self.with_agenda(index, |agenda, now, _| agenda.next_chore(now))
        {
            match chore {
                Chore::Free(run) => _ = self.process(index).runs.remove(&run),
                Chore::UnloadKey(slice) => _ = self.process(index).keys.remove(&slice),
                Chore::LoadKey(slice) => self.load_key(index, slice),
                Chore::Compute(task) => self.begin_task(index, task),
            }
        }
    }

    fn load_key(&mut self, index: u32, slice: SliceId) {
        if self.workers[index as usize].disk.get(&slice) != Some(&true) {
            self.workers[index as usize].disk.remove(&slice);
            return self.with_agenda(index, |agenda, _, reports| agenda.key_lost(slice, reports));
        }
        self.process(index).keys.insert(slice);
        self.set_computing(index, true);
        let time = self.time_for(index, LOAD_KEY_MSMS);
        self.after_for_worker(time, index, WorkerStep::Loaded);
    }

    fn begin_task(&mut self, index: u32, task: Task) {
        let (runs_max, process) = (self.scenario.machines.runs_max, self.process(index));
        process.runs.entry(task.run).or_default();
        let has_key = task.piece == Piece::Audit || process.keys.contains(&task.run.slice);
        let fits = process.runs.len() <= runs_max && process.keys.len() <= runs_max;
        let challenges = task.challenges.iter().map(|challenge| model::word(challenge)).collect();
        process.task = Some((task, challenges));
        self.referee.require(has_key, "P8", || format!("worker {index} computes without its key"));
        self.referee.require(fits, "P6", || format!("worker {index} holds more than fits in its memory"));
        self.set_computing(index, true);
        self.begin_step(index);
    }

    fn begin_step(&mut self, index: u32) {
        let process = self.process(index);
        let (task, challenges) = process.task.as_ref().expect("a step is part of a task");
        let (job, run) = (task.run.job, process.runs.get_mut(&task.run).expect("a task has a run"));
        let step = run.step(task.piece, challenges);
        self.referee.batch_of(job).work += f64::from(step.msms);
        let time = self.time_for(index, f64::from(step.msms) * self.cost_errors[&step.kind]);
        self.after_for_worker(time, index, WorkerStep::Stepped(step));
    }

    fn end_step(&mut self, index: u32, step: model::Step) {
        let finish = if step.is_paced {
            let flow = self.with_agenda(index, |agenda, now, reports| agenda.pace(now, step.msms, reports));
            if step.is_last { Some(self.answer(index)) } else { flow.is_break().then_some(Finish::Interrupted) }
        } else {
            self.check_witness(index)
        };
        let Some(finish) = finish else { return self.begin_step(index) };
        let process = self.process(index);
        let (task, _) = process.task.take().expect("a step is part of a task");
        if matches!(finish, Finish::Refused(_) | Finish::Failed) {
            process.runs.remove(&task.run);
            process.finished.retain(|(run, _)| *run != task.run);
        }
        self.with_agenda(index, |agenda, now, reports| agenda.finish(now, finish, Usage::default(), reports));
        self.set_computing(index, false);
    }

    fn check_witness(&mut self, index: u32) -> Option<Finish> {
        let (task, _) = self.process(index).task.clone().expect("a step is part of a task");
        if self.lies(index, |lie| lie == Lie::Failure) {
            return Some(Finish::Failed);
        }
        if self.lies(index, |lie| lie == Lie::Refusal) {
            return Some(Finish::Refused(format!("worker {index} imagines a fault")));
        }
        (!model::is_valid(&task.input)).then(|| Finish::Refused("payment 7 overdraws its account".into()))
    }

    fn answer(&mut self, index: u32) -> Finish {
        let (Task { run, piece, input, .. }, challenges) = self.process(index).task.clone().expect("a task is in hand");
        let mut value = model::true_value(&input, piece, &challenges);
        if cost::is_msm(piece) {
            self.referee.batch_of(run.job).msms[run.slice as usize] += 1;
            let is_new = self.process(index).finished.insert((run, value)) || !self.referee.liars.is_empty();
            self.referee.require(is_new, "P5", || format!("worker {index} computed {piece:?} of {run:?} twice"));
        }
        let mut product = 0;
        if matches!(piece, Piece::Z | Piece::Audit) {
            product = model::true_value(&input, Piece::Audit, &challenges);
            product ^= if self.lies(index, |lie| lie == Lie::Product) { u64::from(index) + 1 } else { 0 };
        }
        if self.lies(index, |lie| lie == Lie::Piece(piece) || (lie == Lie::Commitments && cost::is_msm(piece))) {
            value ^= u64::from(index) + 1;
        }
        let is_garbage = self.lies(index, |lie| lie == Lie::Garbage(piece));
        Finish::Done(if is_garbage { Bytes::from_static(b"garbage") } else { model::encode(piece, value, product) })
    }

    fn lies(&mut self, index: u32, applies: impl Fn(Lie) -> bool) -> bool {
        let lie = self.process(index).lie.as_mut().filter(|(lie, times)| applies(*lie) && *times > 0);
        let Some((_, times)) = lie else { return false };
        *times -= 1;
        self.process(index).has_lied = true;
        self.referee.liars.insert(index);
        true
    }

    fn set_computing(&mut self, index: u32, is_computing: bool) {
        let was_computing = std::mem::replace(&mut self.process(index).is_computing, is_computing);
        self.computing = self.computing + u32::from(is_computing) - u32::from(was_computing);
    }

    fn crowding(&self) -> f64 {
        self.scenario.machines.cores.map_or(1.0, |cores| (f64::from(self.computing) / f64::from(cores)).max(1.0))
    }

    /// How long this much work takes the worker now.
    fn time_for(&mut self, index: u32, msms: f64) -> Duration {
        let (machines, crowding, worker) =
            (&self.scenario.machines, self.crowding(), &mut self.workers[index as usize]);
        if worker.spell_ends_at <= self.now {
            worker.is_noisy = self.rng.random_bool(machines.noisy_share);
            worker.spell_ends_at = self.now + machines.noisy_spell.mul_f64(-(1.0 - self.rng.random::<f64>()).ln());
        }
        let is_fetching = worker.process.as_ref().is_some_and(|process| process.is_fetching);
        let factors = [
            worker.slowness,
            if worker.is_noisy { NOISY_FACTOR } else { 1.0 },
            if self.now < worker.slow.1 { worker.slow.0 } else { 1.0 },
            if is_fetching { 2.0 } else { 1.0 },
            // The system's scheduler is fair only in the long run.
            crowding * if crowding > 1.0 { self.rng.random_range(0.3..1.7) } else { self.rng.random_range(0.95..1.05) },
        ];
        machines.msm.mul_f64(msms * factors.into_iter().product::<f64>())
    }
}

fn describe(order: &Order) -> String {
    match order {
        Order::Assign(it) => format!("{:?} rank {}: {:?}, then {:?}", it.run, it.rank, it.urgent, it.filler),
        _ => format!("{order:?}"),
    }
}
