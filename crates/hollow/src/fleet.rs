//! Hollow workers: a real worker's links and agenda, with a sleep for each task and no disk.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tutti_protocol::{Hello, RELEASE, Usage};
use tutti_prover::{Bn254, Task};
use tutti_scheduler::{Agenda, Machine, TaskResult};
use tutti_worker::SharedAgenda;

use crate::Options;
use crate::replies::Replies;

/// `n` cores on one task are `n` to this power times as fast as one: 5.3 times for eight.
const SPEED_UP_EXPONENT: f64 = 0.8;
/// A task takes up to this share more or less than its cost says.
const JITTER: f64 = 0.05;
/// Memory and disk are never short.
const RUNS_MAX: usize = 4096;
const DISK_BYTES: u64 = 1 << 44;

/// What one batch would take if the leader and the network took no time, and the balance were perfect.
pub fn arithmetic(options: &Options) -> Duration {
    let slices_a_core = f64::from(options.slices) / f64::from(options.workers) / f64::from(options.cores);
    let slice_msms: f32 = Task::ALL.map(Task::cost_msms).iter().sum();
    let msm = Duration::from_millis(options.msm_ms.into());
    msm.mul_f32(slice_msms).mul_f64(slices_a_core.max(slices_a_core.powf(SPEED_UP_EXPONENT)))
}

/// Starts the workers, which run until the process ends.
pub fn start(
    options: &Options,
    rows: usize,
    coordinators: &[String],
    credentials: &Path,
    replies: Replies,
) -> Result<()> {
    let (replies, msm) = (Arc::new(replies), Duration::from_millis(options.msm_ms.into()));
    let point_ns = (msm / rows as u32).as_nanos().max(1) as u32;
    for thread in 0..options.threads {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        for index in (thread..options.workers).step_by(options.threads as usize) {
            let _in_runtime = runtime.enter();
            let name = format!("worker-{index}");
            let hello = Hello { host: name.clone(), name, kernels: "hollow".into(), release: RELEASE.into() };
            let machine = Machine { cores: options.cores, disk_bytes: DISK_BYTES, point_ns };
            let agenda = Agenda::new(machine, rand::random(), []);
            let shared = tutti_worker::link(agenda, hello, coordinators, credentials)?;
            tokio::spawn(open_sets(shared.clone()));
            tokio::spawn(fetch_keys(shared.clone()));
            tokio::spawn(run_tasks(shared, msm, replies.clone()));
        }
        let serve = move || runtime.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name("hollow".into()).spawn(serve)?;
    }
    Ok(())
}

async fn open_sets(shared: Arc<SharedAgenda>) -> Infallible {
    let tasks = Arc::new(Task::table::<Bn254>(false));
    loop {
        let closed = shared.until(|agenda| agenda.key_sets()?.iter().map(|it| it.id()).find(|&it| !agenda.is_open(it)));
        let set = closed.await;
        shared.update(|agenda, reports| agenda.on_opened(set, tasks.clone(), RUNS_MAX, reports));
    }
}

async fn fetch_keys(shared: Arc<SharedAgenda>) -> Infallible {
    loop {
        // Every queue has the same keys.
        let key = shared.until(|agenda| agenda.next_fetch(agenda.key_sets()?.first()?.srs, u32::MAX)).await;
        shared.update(|agenda, reports| agenda.on_key_fetched(key, reports));
    }
}

async fn run_tasks(shared: Arc<SharedAgenda>, msm: Duration, replies: Arc<Replies>) -> Infallible {
    loop {
        let mut work = shared.until(Agenda::next_work).await;
        let task = Task::ALL[work.task.index()];
        let speed = f64::from(work.cores).powf(SPEED_UP_EXPONENT) * rand::random_range(1.0 - JITTER..1.0 + JITTER);
        let time = msm.mul_f32(task.cost_msms()).div_f64(speed);
        let core_time = time * work.cores;
        let (sleep, shared, replies) = (tokio::time::sleep(time), shared.clone(), replies.clone());
        tokio::spawn(async move {
            let reply = replies.of(work.run.slice, task, &work.input, &work.challenges);
            sleep.await;
            work.state = Some(Box::new(()));
            let result = reply.map_or(TaskResult::Refused, |reply| TaskResult::Done(reply, core_time));
            shared.update(|agenda, reports| agenda.finish(work, result, Usage::default, reports));
        });
    }
}
