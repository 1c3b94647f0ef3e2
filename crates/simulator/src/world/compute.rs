//! A worker's compute threads. A task goes in small steps, so that a fault can strike in the middle of one.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{TaskId, Usage};
use tutti_scheduler::{TaskResult, Work};

use super::worker::WorkerStep;
use super::{Step, World};
use crate::model::{self, Input};
use crate::{Fault, Lie, Target};

/// The most work in one step, in MSMs.
const STEP_MSMS: f64 = 0.1;
const LOAD_KEY_MSMS: f64 = 0.12;
/// A task on `n` threads is `n` to this power times faster: 5.3 times on eight, as measured.
const THREAD_SCALING: f64 = 0.8;
/// How long a worker that a batch has crashed takes to be restarted.
const RESTART_AFTER: Duration = Duration::from_secs(1);

/// A task that is running.
pub(super) struct Computing {
    work: Work<Rc<()>>,
    began_at: Duration,
    /// In MSMs, by its true cost.
    left: f64,
}

impl World<'_> {
    pub(super) fn begin_task(&mut self, index: u32, mut work: Work<Rc<()>>) {
        let task = &self.scenario.config.tasks[work.task];
        let loaded = if task.needs_key { self.load_key(index, work.run.slice) } else { Some(false) };
        let Some(is_loading) = loaded else {
            return self.with_agenda(index, |agenda, reports| {
                agenda.finish(work, TaskResult::KeyLost, Usage::default, reports)
            });
        };
        let runs_max = self.scenario.machines.runs_max * self.workers[index as usize].threads as usize;
        let has_state = work.state.is_some() || work.task == TaskId::WITNESS;
        work.state.get_or_insert_with(|| self.process(index).memory.clone());
        let fits = self.process(index).runs_in_memory() <= runs_max;
        self.referee.require(has_state, "P8", || format!("worker {index} computes without a witness"));
        self.referee.require(fits, "P6", || format!("worker {index} holds more than fits in its memory"));

        let nominal = f64::from(task.cost * self.scenario.config.slice_costs[work.run.slice as usize]);
        let left = nominal * self.cost_errors[work.task.index()] + if is_loading { LOAD_KEY_MSMS } else { 0.0 };
        self.referee.batch_of(work.run.job).work += nominal;
        let (job, is_fatal) = (work.run.job, Input::of(&work.input) == Input::Fatal);
        self.computing += 1;
        self.tasks_begun += 1;
        let (number, began_at) = (self.tasks_begun, self.now);
        self.process(index).tasks.insert(number, Computing { work, began_at, left });
        if is_fatal && !self.scenario.machines.crash_time.is_zero() {
            self.referee.batch_of(job).deaths += 1;
            self.crash_slowly(index);
        }
        self.begin_step(index, number);
    }

    /// Returns whether that was the task's last step.
    pub(super) fn end_step(&mut self, index: u32, number: u64) -> bool {
        if self.process(index).tasks[&number].left > 0.0 {
            self.begin_step(index, number);
            return false;
        }
        let Computing { work, began_at, .. } = self.process(index).tasks.remove(&number).expect("it was just seen");
        self.computing -= 1;
        let finish = if work.task != TaskId::WITNESS {
            TaskResult::Done(self.reply(index, &work), self.now - began_at)
        } else if Input::of(&work.input) == Input::Fatal {
            self.referee.batch_of(work.run.job).deaths += 1;
            self.note_absence(index, RESTART_AFTER);
            self.stop_worker(index, RESTART_AFTER, false);
            return false;
        } else if self.lies(index, |lie| lie == Lie::Failure) {
            TaskResult::Failed
        } else if self.lies(index, |lie| lie == Lie::Refusal) || Input::of(&work.input) == Input::Invalid {
            TaskResult::Refused
        } else {
            TaskResult::Done(Bytes::new(), self.now - began_at)
        };
        if !matches!(finish, TaskResult::Done(..)) {
            self.process(index).finished.retain(|(run, _)| *run != work.run);
        }
        self.report_on(index, work.run.job, |world| {
            world.with_agenda(index, |agenda, reports| agenda.finish(work, finish, Usage::default, reports));
        });
        true
    }

    /// The process stops before its last reports are out, and its connection stays open for a while.
    fn crash_slowly(&mut self, index: u32) {
        let (target, length) = (Target::Worker(index), self.scenario.machines.crash_time);
        let kill = Fault::Kill { target, down: RESTART_AFTER, loses_disk: false, is_quiet: false };
        self.lose_reports(index);
        self.strike(Fault::Pause { target, length: length + RESTART_AFTER });
        self.after(length, Step::Fault(kill));
    }

    fn begin_step(&mut self, index: u32, number: u64) {
        let computing = self.process(index).tasks.get_mut(&number).expect("a step is part of a task");
        let msms = computing.left.min(STEP_MSMS);
        computing.left -= msms;
        let (job, cores) = (computing.work.run.job, computing.work.cores);
        let time = self.time_for(index, msms / f64::from(cores).powf(THREAD_SCALING));
        self.referee.batch_of(job).busy += time * cores;
        self.after_for_worker(time, index, WorkerStep::Stepped(number));
    }

    fn reply(&mut self, index: u32, work: &Work<Rc<()>>) -> Bytes {
        let (run, id, task) = (work.run, work.task, &self.scenario.config.tasks[work.task]);
        let challenges: Vec<u64> = work.challenges[..task.challenges].iter().map(|it| model::word(it)).collect();
        let mut value = model::true_value(model::word(&work.input), id, &challenges);
        if task.needs_key {
            self.referee.batch_of(run.job).msms[run.slice as usize] += 1;
            let is_excused =
                !self.referee.liars.is_empty() || self.referee.cancelled.contains(&self.referee.jobs[&run.job]);
            let is_new = self.process(index).finished.insert((run, value)) || is_excused;
            self.referee.require(is_new, "P5", || format!("worker {index} computed {} of {run:?} twice", task.name));
        }
        if self.lies(index, |lie| lie == Lie::Reply(id) || (lie == Lie::Commitments && task.needs_key)) {
            value ^= u64::from(index) + 1;
        }
        if self.lies(index, |lie| lie == Lie::Garbage(id)) {
            // Either the scheduler or the combiner must notice, depending on the length.
            return vec![0xff; task.reply_bytes + value as usize % 2].into();
        }
        model::padded(value, task.reply_bytes).into()
    }

    fn lies(&mut self, index: u32, applies: impl Fn(Lie) -> bool) -> bool {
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
