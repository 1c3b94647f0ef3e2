//! Fault injection (`--misbehave`), so that tests can show that a real cluster copes with a faulty worker.

use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tutti_protocol::{Done, Report, RunId, Tag, TaskId};
use tutti_prover::Task;
use tutti_scheduler::TaskResult;

use crate::shared::SharedAgenda;

/// How often [`Fault::NearlyThere`] repeats its false report.
const FALSE_PROGRESS_PERIOD: Duration = Duration::from_millis(5);

/// A way to misbehave, every time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Flip the lowest bit of the reply, as bad memory would.
    Flip(Task),
    /// Give the reply that was right the time before.
    Stale(Task),
    /// Give the first reply for ever. Unlike stale replies, these never add up to the right sum.
    Stuck(Task),
    /// Say of every input that it is invalid.
    Refuse,
    /// Stop computing at the first task, for ever. The network's thread goes on answering.
    Hang,
    /// Stop computing for ever, while reporting again and again that the witness is built.
    NearlyThere,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let task = |name: &str| Task::ALL.into_iter().find(|task| task.name().eq_ignore_ascii_case(name));
        let fault = match text.split_once(':') {
            Some(("flip", name)) => task(name).map(Fault::Flip),
            Some(("stale", name)) => task(name).map(Fault::Stale),
            Some(("stuck", name)) => task(name).map(Fault::Stuck),
            None if text == "refuse" => Some(Fault::Refuse),
            None if text == "hang" => Some(Fault::Hang),
            None if text == "nearly-there" => Some(Fault::NearlyThere),
            _ => None,
        };
        fault.ok_or_else(|| {
            format!(
                "give refuse, hang, nearly-there, or flip:TASK, stale:TASK or stuck:TASK, with one of {:?}",
                Task::ALL.map(Task::name)
            )
        })
    }
}

pub(crate) struct FaultInjector {
    fault: Fault,
    last_reply: Mutex<Option<Bytes>>,
}

impl FaultInjector {
    pub fn new(fault: Fault) -> Self {
        tracing::warn!(?fault, "this worker misbehaves on purpose");
        FaultInjector { fault, last_reply: Mutex::default() }
    }

    /// Called before each task. An error is the task's result, and the task is not run. It never returns if the fault
    /// is to hang.
    pub fn before_task(&self, run: RunId, shared: &SharedAgenda) -> Result<(), TaskResult> {
        match self.fault {
            Fault::Flip(_) | Fault::Stale(_) | Fault::Stuck(_) => Ok(()),
            Fault::Refuse => Err(TaskResult::Refused),
            Fault::Hang => loop {
                std::thread::park();
            },
            Fault::NearlyThere => loop {
                let tag = Tag::first(run);
                let progress = Done { tag, task: TaskId::WITNESS, busy_us: 1000, reply: Bytes::new(), usage: None };
                shared.update(|_, reports| reports.push(Report::Done(progress)));
                std::thread::sleep(FALSE_PROGRESS_PERIOD);
            },
        }
    }

    pub fn corrupt_reply(&self, task: Task, reply: Bytes) -> Bytes {
        if self.fault == Fault::Flip(task) {
            let mut reply = reply.to_vec();
            if let Some(byte) = reply.last_mut() {
                *byte ^= 1;
            }
            reply.into()
        } else if self.fault == Fault::Stale(task) {
            self.last_reply.lock().replace(reply.clone()).unwrap_or(reply)
        } else if self.fault == Fault::Stuck(task) {
            self.last_reply.lock().get_or_insert(reply).clone()
        } else {
            reply
        }
    }
}
