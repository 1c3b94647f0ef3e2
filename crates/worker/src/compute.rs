//! The compute threads: each takes the agenda's next task, runs it, and gives it back.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tracing::{debug, debug_span};
use tutti_protocol::RunId;
use tutti_prover::Task;
use tutti_scheduler::TaskResult;

use crate::Worker;
use crate::crew::Crew;
use crate::shared::Work;

/// The pause after a failure, so that a leader that asks again at once causes no tight loop.
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

/// One compute thread's loop.
pub(crate) fn serve(worker: &Worker, crew: &Crew) -> ! {
    loop {
        let Some(mut work) = worker.shared.next_work() else {
            // The task is taken only once this thread has stopped helping, since another may be free sooner.
            crew.help_until(|| worker.shared.wait_for(|agenda| agenda.has_work().then_some(())));
            continue;
        };
        let (RunId { job, slice }, task, cores) = (work.run, Task::ALL[work.task.index()], work.cores);
        let span = debug_span!("round", job = job.0, round = ?task.round()).entered();
        debug!(slice, task = task.name(), cores, "computing");
        let started = Instant::now();
        let (result, core_time) = crew.timed(|| run(worker, task, &mut work));
        let result = match result {
            // Nobody can help an executor.
            Ok(reply) if task == Task::Witness => TaskResult::Done(reply, core_time.min(started.elapsed() * cores)),
            Ok(reply) => TaskResult::Done(reply, core_time),
            Err(result) => result,
        };
        debug!(slice, task = task.name(), ms = started.elapsed().as_millis(), "computed");
        drop(span);
        if result == TaskResult::Failed {
            std::thread::sleep(FAILURE_PAUSE);
        }
        worker.shared.finish(work, result);
    }
}

fn run(worker: &Worker, task: Task, work: &mut Work) -> Result<Bytes, TaskResult> {
    if let Some(fault_injector) = &worker.fault_injector {
        fault_injector.before_task(work.run, &worker.shared)?;
    }
    // The agenda has dropped the runs of a set that is closed, so it will ignore this error.
    let set = worker.open_set(work.set).ok_or_else(|| TaskResult::Unable("they are closed".into()))?;
    let reply = set.prover.run(worker, task, work)?;
    Ok(match &worker.fault_injector {
        Some(fault_injector) => fault_injector.corrupt_reply(task, reply),
        None => reply,
    })
}
