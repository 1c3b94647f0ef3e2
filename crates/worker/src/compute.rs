//! The compute threads: each takes the agenda's next task, runs it, and gives it back.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tracing::{debug, debug_span, error, warn};
use tutti_circuit::NoWitness;
use tutti_keys::NamedCurve;
use tutti_protocol::RunId;
use tutti_prover::{Prover, SliceKey, SliceRun, Task};
use tutti_scheduler::{Agenda, TaskResult, Work};

use crate::fault::FaultInjector;
use crate::loaded::LoadedKeys;
use crate::pools::Pools;
use crate::shared::SharedAgenda;

/// The pause after a failure, so that a leader that asks again at once causes no tight loop.
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

/// What is in memory for one slice of one batch.
pub(crate) struct RunState<C: NamedCurve> {
    /// This field is declared first so that it is dropped first: the key must be freed before `run` gives up its room
    /// in the memory budget.
    key: Option<Arc<SliceKey<C>>>,
    run: SliceRun<C>,
}

/// What the compute threads and the key thread share.
pub(crate) struct Compute<C: NamedCurve> {
    pub shared: Arc<SharedAgenda<C>>,
    pub prover: Prover<C>,
    pub keys: Arc<LoadedKeys<C>>,
    pub pools: Pools,
    pub fault_injector: Option<FaultInjector>,
}

impl<C: NamedCurve> Compute<C> {
    /// One compute thread's loop. It is the only thread of its own rayon pool.
    pub fn serve(&self) -> ! {
        loop {
            let mut work = self.shared.wait_for(Agenda::next_work);
            let (RunId { job, slice }, task, cores) = (work.run, Task::ALL[work.task.index()], work.cores);
            let span = debug_span!("round", job = job.0, round = ?task.round()).entered();
            debug!(slice, task = task.name(), cores, "computing");
            let started = Instant::now();
            let watched = self.shared.watchdog.watch();
            let result = match self.pools.run(cores as usize, || self.run(task, &mut work)) {
                Ok(reply) => TaskResult::Done(reply, started.elapsed()),
                Err(result) => result,
            };
            drop(watched);
            debug!(slice, task = task.name(), ms = started.elapsed().as_millis(), "computed");
            drop(span);
            if result == TaskResult::Failed {
                std::thread::sleep(FAILURE_PAUSE);
            }
            self.shared.finish(work, result);
        }
    }

    fn run(&self, task: Task, work: &mut Work<RunState<C>>) -> Result<Bytes, TaskResult> {
        let RunId { job, slice } = work.run;
        if let Some(fault_injector) = &self.fault_injector {
            fault_injector.before_task(work.run, &self.shared)?;
        }
        let state = match &mut work.state {
            Some(state) => state,
            empty => empty.insert(RunState { key: None, run: self.start(work.run, &work.input)? }),
        };
        if task.needs_key() && state.key.is_none() {
            state.key = Some(self.keys.get(slice).ok_or(TaskResult::KeyLost)?);
        }
        let reply = state.run.run(task, state.key.as_deref(), &work.challenges).map_err(|error| {
            error!(job = job.0, slice, task = task.name(), %error, "cannot run a task");
            TaskResult::Failed
        })?;
        Ok(self.fault_injector.iter().fold(reply, |reply, fault_injector| fault_injector.corrupt_reply(task, reply)))
    }

    fn start(&self, RunId { job, slice }: RunId, input: &[u8]) -> Result<SliceRun<C>, TaskResult> {
        // A circuit may be a rollup's own code. A panic in it must fail the batch, not each worker in turn.
        match catch_unwind(AssertUnwindSafe(|| self.prover.start(slice, input))) {
            Ok(Ok(run)) => Ok(run),
            Ok(Err(NoWitness::Unavailable(error))) => {
                error!(job = job.0, slice, %error, "cannot start a slice");
                Err(TaskResult::Failed)
            }
            Ok(Err(NoWitness::Refused(refusal))) => {
                warn!(job = job.0, slice, "refused an input: {refusal}");
                Err(TaskResult::Refused)
            }
            Err(_panic) => Err(TaskResult::Refused),
        }
    }
}
