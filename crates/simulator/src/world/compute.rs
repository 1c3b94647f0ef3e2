//! A worker's compute threads. A task goes in small steps, so that a fault can strike in the middle of one.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{RunId, Task, TaskId, Usage};
use tutti_scheduler::{TaskResult, Work};

use super::World;
use super::news::WorkerStep;
use crate::model::{self, Input};
use crate::{Lie, Machines};

/// The most work in one step, in MSMs.
const STEP_MSMS: f64 = 0.1;
const EMPTY_TASK_MSMS: f32 = 0.001;
const LOAD_KEY_MSMS: f64 = 0.12;

/// A task that is running.
pub(super) struct Computing {
    pub work: Work<Rc<()>>,
    /// The run that it is for now. That changes if a later upload resumes it.
    pub run: RunId,
    /// Whether its run has been dropped since it began, so that its result is not kept.
    pub is_dropped: bool,
    /// When its present step began, and the cores that it has for that step.
    step: (Duration, f64),
    /// The time of its earlier steps by the clock, times their cores.
    core_time: Duration,
    /// In MSMs, by its true cost.
    left: f64,
    /// For a witness: the time that it has had of the worker's cores.
    used: Duration,
}

impl World<'_> {
    pub(super) fn begin_task(&mut self, index: u32, mut work: Work<Rc<()>>) {
        let keys = self.keys_of(work.run.job);
        let set = &self.scenario.keys[keys];
        let has_its_keys = work.set == model::set_id(keys) && work.key.srs == set.srs_id();
        self.referee.require(has_its_keys, "keys", || format!("worker {index} proves a batch with another's keys"));
        let task = &set.workload.tasks[work.task];
        let loaded = if task.needs_key { self.load_key(index, work.key) } else { Some(false) };
        let Some(is_loading) = loaded else {
            return self.with_agenda(index, |agenda, reports| {
                agenda.finish(work, TaskResult::KeyLost, Usage::default, reports)
            });
        };
        let has_state = work.state.is_some() || work.task == TaskId::WITNESS;
        work.state.get_or_insert_with(|| self.process(index).memory[keys].clone());
        let fits = self.fits_in_memory(index, None);
        self.referee.require(has_state, "P8", || format!("worker {index} computes without a witness"));
        self.referee.require(fits, "P6", || format!("worker {index} holds more than fits in its memory"));

        let slice = work.run.slice as usize;
        let empty_tasks = set.workload.empty_tasks[slice];
        let cost = if empty_tasks.contains(work.task) { EMPTY_TASK_MSMS } else { task.cost };
        let cost = cost + set.workload.tasks.cost_without_reuse(work.task.into(), work.computed | empty_tasks);
        let nominal = f64::from(cost * set.workload.slice_costs[slice]);
        self.make_copies(index);
        let is_cold = task.needs_key && !self.process(index).homes.has_copies(work.key);
        let slowness = self.cost_error(task) * if is_cold { self.scenario.machines.cold_slowness } else { 1.0 };
        let mut left = nominal * slowness + if is_loading { LOAD_KEY_MSMS } else { 0.0 };
        if work.task == TaskId::WITNESS {
            let Machines { msm, crash_time, witness_time_extra, away_msms, .. } = self.scenario.machines;
            left += if self.process(index).homes.has(work.key) { 0.0 } else { away_msms };
            left = match Input::of(&work.input) {
                Input::Valid | Input::Invalid => left + witness_time_extra.div_duration_f64(msm),
                Input::Fatal => left + crash_time.div_duration_f64(msm),
                Input::Endless => f64::INFINITY,
            };
        }
        self.referee.began_task(index, work.run, work.task, nominal, is_cold);
        self.computing += 1;
        self.tasks_begun += 1;
        let (number, step, core_time) = (self.tasks_begun, (self.now, 1.0), Duration::ZERO);
        self.process(index).tasks.insert(
            number,
            Computing { run: work.run, work, is_dropped: false, step, core_time, left, used: Duration::ZERO },
        );
        self.begin_step(index, number);
    }

    /// Returns whether that was the task's last step.
    pub(super) fn end_step(&mut self, index: u32, number: u64) -> bool {
        let (now, process) = (self.now, self.process(index));
        let Computing { step: (began_at, cores), core_time, .. } =
            process.tasks.get_mut(&number).expect("it is running");
        *core_time += (now - *began_at).mul_f64(*cores);
        let Computing { work, left, used, .. } = &process.tasks[&number];
        // Only a witness can be stopped half way, since it is built in another process.
        let is_overrun = work.task == TaskId::WITNESS && *used > work.witness_time_max;
        let is_stopped = is_overrun || (work.task == TaskId::WITNESS && !process.agenda.is_wanted(work));
        if *left > 0.0 && !is_stopped {
            self.begin_step(index, number);
            return false;
        }
        let Computing { work, run, is_dropped, core_time, .. } =
            self.process(index).tasks.remove(&number).expect("it was just seen");
        self.computing -= 1;
        self.process(index).homes.busy_until = now;
        let finish = if work.task != TaskId::WITNESS {
            TaskResult::Done(self.reply(index, run, &work, is_dropped), core_time)
        } else if is_stopped || Input::of(&work.input) == Input::Fatal {
            // A sound witness is also stopped when its batch has ended, which is no crash.
            let is_poisoned = matches!(Input::of(&work.input), Input::Fatal | Input::Endless);
            self.referee.batch_of(work.run.job).crashes += u32::from(is_overrun || is_poisoned);
            TaskResult::Crashed
        } else if self.lies(index, |lie| lie == Lie::Failure) {
            TaskResult::Failed
        } else if self.lies(index, |lie| lie == Lie::Refusal) || Input::of(&work.input) == Input::Invalid {
            TaskResult::Refused
        } else {
            TaskResult::Done(Bytes::new(), core_time)
        };
        if !is_dropped {
            self.process(index).note_result(run, work.task, &finish);
        }
        self.report_on(index, run.job, |world| {
            world.with_agenda(index, |agenda, reports| agenda.finish(work, finish, Usage::default, reports));
        });
        true
    }

    fn begin_step(&mut self, index: u32, number: u64) {
        let (now, job) = (self.now, self.process(index).tasks[&number].work.run.job);
        let (msm, slice_size) = (self.scenario.machines.msm, self.scenario.keys[self.keys_of(job)].slice_size);
        let share = f64::from(self.workers[index as usize].threads) / self.process(index).tasks.len() as f64;
        let computing = self.process(index).tasks.get_mut(&number).expect("a step is part of a task");
        let msms = computing.left.min(STEP_MSMS);
        computing.left -= msms;
        let cores = if computing.work.task == TaskId::WITNESS { share.min(computing.work.cores.into()) } else { share };
        computing.step = (now, cores);
        // Waiting for a core does not count, so this leaves out what slows the worker down.
        computing.used += msm.mul_f64(msms * slice_size);
        let task = computing.work.task;
        let scaling = match &self.scenario.keys[self.keys_of(job)].workload.tasks[task] {
            _ if task == TaskId::WITNESS => self.scenario.machines.scaling.witness,
            Task { needs_key: true, .. } => self.scenario.machines.scaling.msm,
            _ => self.scenario.machines.scaling.other,
        };
        let time = self.time_for(index, msms * slice_size / cores.powf(scaling));
        self.referee.computed_for(job, time.mul_f64(cores));
        self.after_for_worker(time, index, WorkerStep::Stepped(number));
    }

    fn reply(&mut self, index: u32, run: RunId, work: &Work<Rc<()>>, is_dropped: bool) -> Bytes {
        let id = work.task;
        let set = &self.scenario.keys[self.keys_of(run.job)];
        let task = &set.workload.tasks[id];
        let challenges: Vec<u64> = work.challenges[..task.challenges].iter().map(|it| model::word(it)).collect();
        let mut value = model::true_value(model::word(&work.input), id, &challenges);
        if task.needs_key {
            self.referee.computed_msm(run, value);
            let (process, needed) = (self.process(index), task.challenges);
            let is_outdated = process
                .duties
                .get(&run)
                .is_some_and(|duty| duty.challenges.get(..needed) != work.challenges.get(..needed));
            let is_new = is_dropped || is_outdated || process.finished.insert((run, needed, value));
            self.referee.require(is_new, "P5", || format!("worker {index} computed {} of {run:?} twice", task.name));
        }
        if self.lies(index, |lie| lie == Lie::Reply(id) || (lie == Lie::Commitments && task.needs_key)) {
            value = value.wrapping_add(u64::from(index) + 1);
        }
        if self.lies(index, |lie| lie == Lie::Garbage(id)) {
            // Either the scheduler or the combiner must notice, depending on the length.
            return vec![0xff; task.reply_bytes + value as usize % 2].into();
        }
        if id == model::VALUES {
            let kind = set.workload.empty_tasks[run.slice as usize].is_empty();
            let selectors = if set.has_shared_gates { model::mix([kind.into(), challenges[2]]) } else { value };
            return model::values(value, selectors);
        }
        model::padded(value, task.reply_bytes).into()
    }

    pub(super) fn lies(&mut self, index: u32, applies: impl Fn(Lie) -> bool) -> bool {
        let lie = self.process(index).lie.as_mut().filter(|(lie, times)| applies(*lie) && *times > 0);
        let Some((_, times)) = lie else { return false };
        // A lie is a fault when it is told, however long ago the worker was set to tell it. A worker that lies for ever
        // excuses no standstill, or a batch that is given back to it again and again would never count as stuck.
        if *times != u32::MAX {
            *times -= 1;
            self.client.calm_at = self.client.calm_at.max(self.now);
        }
        self.process(index).has_lied = true;
        self.referee.liars.insert(index);
        true
    }
}
