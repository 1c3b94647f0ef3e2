//! Hollow workers: a real worker's links and agenda, with a sleep for each task and no disk.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tokio::time::{Instant, sleep_until};
use tutti_protocol::{Hello, RELEASE, SrsId, TaskId, Usage};
use tutti_prover::{Bn254, Task};
use tutti_scheduler::{Agenda, Machine, TaskResult, Work};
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

/// What so many slices would take if the leader and the network took no time, and the balance were perfect.
pub fn arithmetic(options: &Options, slices: u32) -> Duration {
    let slices_a_core = f64::from(slices) / f64::from(options.workers) / f64::from(options.cores);
    let slice_msms: f32 = Task::ALL.map(Task::cost_msms::<Bn254>).iter().sum();
    let msm = Duration::from_millis(options.msm_ms.into());
    msm.mul_f32(slice_msms).mul_f64(slices_a_core.max(slices_a_core.powf(SPEED_UP_EXPONENT)))
}

/// Starts the workers, which run until the process ends.
pub fn start(
    options: &Options,
    rows: usize,
    coordinators: &[String],
    credentials: &Path,
    replies: BTreeMap<SrsId, Replies>,
) -> Result<()> {
    let (replies, msm) = (Arc::new(replies), Duration::from_millis(options.msm_ms.into()));
    let point_ns = (msm / rows as u32).as_nanos().max(1) as u32;
    for thread in 0..options.threads {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        for index in (thread..options.workers).step_by(options.threads as usize) {
            let _in_runtime = runtime.enter();
            let name = format!("worker-{index}");
            let hello = Hello {
                host: name.clone(),
                name,
                kernels: "hollow".into(),
                release: RELEASE.into(),
                ..Hello::default()
            };
            let machine = Machine { cores: options.cores, disk_bytes: DISK_BYTES, point_ns };
            let agenda = Agenda::new(machine, rand::random(), []);
            let shared = tutti_worker::link(agenda, hello, coordinators, credentials)?;
            tokio::spawn(open_sets(shared.clone()));
            replies.keys().for_each(|&srs| _ = tokio::spawn(fetch_keys(shared.clone(), srs)));
            tokio::spawn(run_tasks(shared, options.cores, msm, replies.clone()));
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

async fn fetch_keys(shared: Arc<SharedAgenda>, srs: SrsId) -> Infallible {
    loop {
        let key = shared.until(|agenda| agenda.next_fetch(srs, u32::MAX)).await;
        shared.update(|agenda, reports| agenda.on_key_fetched(key, reports));
    }
}

/// A task that a worker sleeps for.
struct Sleeping<S> {
    work: Work<S>,
    reply: Result<Bytes>,
    /// The seconds that one core would still take.
    left: f64,
    /// Its time so far, times its cores.
    core_time: Duration,
}

impl<S> Sleeping<S> {
    /// As on a real worker, idle cores help the tasks that are running, but a witness gains none after its start.
    fn cores(&self, even_share: f64) -> f64 {
        if self.work.task == TaskId::WITNESS { even_share.min(self.work.cores.into()) } else { even_share }
    }

    fn speed(&self, even_share: f64) -> f64 {
        self.cores(even_share).powf(SPEED_UP_EXPONENT)
    }
}

async fn run_tasks(
    shared: Arc<SharedAgenda>,
    cores: u32,
    msm: Duration,
    replies: Arc<BTreeMap<SrsId, Replies>>,
) -> Infallible {
    let (mut tasks, mut counted_until) = (Vec::<Sleeping<_>>::new(), Instant::now());
    loop {
        let even_share = f64::from(cores) / tasks.len().max(1) as f64;
        let first_end = tasks.iter().map(|task| Duration::from_secs_f64(task.left / task.speed(even_share))).min();
        let begun = tokio::select! {
            biased;
            work = shared.until(Agenda::next_work) => Some(work),
            () = sleep_until(counted_until + first_end.unwrap_or_default()), if first_end.is_some() => None,
        };
        let slept = counted_until.elapsed();
        counted_until += slept;
        for task in &mut tasks {
            // A timer that fires late is no part of a task's time.
            let (seconds, speed) = (slept.as_secs_f64(), task.speed(even_share));
            task.core_time += Duration::from_secs_f64(seconds.min(task.left / speed) * task.cores(even_share));
            task.left -= seconds * speed;
        }
        for Sleeping { work, reply, core_time, .. } in tasks.extract_if(.., |task| task.left <= 0.0) {
            let result = reply.map_or(TaskResult::Refused, |reply| TaskResult::Done(reply, core_time));
            shared.update(|agenda, reports| agenda.finish(work, result, Usage::default, reports));
        }
        if let Some(mut work) = begun {
            let task = Task::ALL[work.task.index()];
            let left =
                msm.mul_f32(task.cost_msms::<Bn254>()).as_secs_f64() * rand::random_range(1.0 - JITTER..1.0 + JITTER);
            let reply = replies[&work.key.srs].of(work.run.slice, task, &work.input, &work.challenges);
            work.state = Some(Box::new(()));
            tasks.push(Sleeping { work, reply, left, core_time: Duration::ZERO });
        }
    }
}
