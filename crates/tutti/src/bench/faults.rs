//! One fault in one batch of a local cluster, and its repair.

use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::usage;
use crate::local::{Cluster, Role};

const PAUSE: Duration = Duration::from_secs(2);
/// A slowed worker runs for about this long, and is then stopped for `SLOWDOWN - 1` times as long as it did run.
const SLOW_TURN: Duration = Duration::from_millis(3);
const SLOWDOWN: u32 = 5;
const HUNG_PERCENT: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// A calm batch, to compare with
    Calm,
    /// Pause a busy worker for 2 s
    Pause,
    /// Pause a busy worker until the proof is out
    Freeze,
    /// Kill a busy worker
    Kill,
    /// Slow a busy worker to a fifth. It stays slow for as long as this fault is repeated
    Slow,
    /// Hang the compute threads of three workers in ten, which go on answering. They stay hung while this is repeated
    Hang,
    /// Kill the leader
    KillLeader,
    /// Pause the leader until the proof is out
    PauseLeader,
}

impl Fault {
    pub fn strikes_leader(self) -> bool {
        matches!(self, Fault::KillLeader | Fault::PauseLeader)
    }

    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("no variant is skipped").get_name().to_owned()
    }
}

/// A fault that was injected.
#[derive(Clone, Debug, Serialize)]
pub struct Strike {
    pub fault: Fault,
    pub victim: String,
    /// Since the upload began.
    pub at_ms: f64,
    #[serde(skip)]
    node: usize,
}

/// Injects `fault` after `delay`, unless the batch is `done` first. `last` is the strike of the batch before.
pub async fn inject(
    cluster: &Cluster,
    fault: Fault,
    delay: Duration,
    last: Option<&Strike>,
    done: &CancellationToken,
) -> Option<Strike> {
    let start = Instant::now();
    let node = match last {
        _ if fault == Fault::Calm || fault == Fault::Hang => return None,
        Some(last) if last.fault == Fault::Slow && fault == Fault::Slow => last.node,
        _ => done.run_until_cancelled(victim(cluster, fault, delay)).await?,
    };
    let at_ms = start.elapsed().as_secs_f64() * 1e3;
    match fault {
        Fault::Kill | Fault::KillLeader => cluster.signal(node, Signal::KILL),
        Fault::Pause => pause(cluster, node, sleep(PAUSE)).await,
        Fault::Freeze | Fault::PauseLeader => pause(cluster, node, done.cancelled()).await,
        Fault::Slow | Fault::Calm | Fault::Hang => slow(cluster, node, done).await,
    }
    Some(Strike { fault, victim: cluster.description.processes[node].name.clone(), at_ms, node })
}

/// Brings the victim back, and waits until the cluster is whole.
pub async fn repair(cluster: &mut Cluster, strike: &Strike) -> Result<()> {
    if matches!(strike.fault, Fault::Kill | Fault::KillLeader) {
        cluster.restart(strike.node, &[]).await?;
    }
    cluster.ready(drop).await
}

/// The workers that [`Fault::Hang`] has struck. Unlike the other faults, it is set up between batches.
#[derive(Default)]
pub struct Hung(Vec<usize>);

impl Hung {
    /// Hangs some workers or mends them, as the next batch's fault requires. Returns that batch's strike, if it is this.
    pub async fn prepare(&mut self, cluster: &mut Cluster, fault: Fault) -> Result<Option<Strike>> {
        if fault != Fault::Hang && !self.0.is_empty() {
            restart_all(cluster, &std::mem::take(&mut self.0), &[]).await?;
        } else if fault == Fault::Hang && self.0.is_empty() {
            self.0 = cluster.nodes(Role::Worker).map(|(index, _)| index).collect();
            self.0.shuffle(&mut rand::rng());
            self.0.truncate((self.0.len() * HUNG_PERCENT).div_ceil(100).min(self.0.len() - 1));
            restart_all(cluster, &self.0, &["--misbehave=hang"]).await?;
        }
        let names: Vec<_> = self.0.iter().map(|&node| cluster.description.processes[node].name.as_str()).collect();
        Ok(self.0.first().map(|&node| Strike { fault, victim: names.join(" "), at_ms: 0.0, node }))
    }
}

async fn restart_all(cluster: &mut Cluster, nodes: &[usize], flags: &[&str]) -> Result<()> {
    for &node in nodes {
        cluster.restart(node, flags).await?;
    }
    cluster.ready(drop).await
}

async fn victim(cluster: &Cluster, fault: Fault, delay: Duration) -> usize {
    sleep(delay).await;
    loop {
        let found = if fault.strikes_leader() { leader(cluster).await } else { busy_worker(cluster) };
        match found {
            Some(node) => return node,
            None => sleep(Duration::from_millis(1)).await,
        }
    }
}

async fn leader(cluster: &Cluster) -> Option<usize> {
    let leader = cluster.client.status().await.ok()?.leader?;
    Some(cluster.nodes(Role::Coordinator).find(|(_, node)| node.name == leader)?.0)
}

/// The kernel says who is busy, so the scheduler has no say in which of its workers is hit.
fn busy_worker(cluster: &Cluster) -> Option<usize> {
    let mut workers: Vec<_> = cluster.nodes(Role::Worker).collect();
    workers.shuffle(&mut rand::rng());
    Some(workers.into_iter().find(|(_, node)| usage::is_computing(node))?.0)
}

async fn pause(cluster: &Cluster, node: usize, until: impl Future) {
    cluster.signal(node, Signal::STOP);
    until.await;
    cluster.signal(node, Signal::CONT);
}

async fn slow(cluster: &Cluster, node: usize, done: &CancellationToken) {
    while !done.is_cancelled() {
        let turn = Instant::now();
        sleep(SLOW_TURN).await;
        pause(cluster, node, sleep(turn.elapsed() * (SLOWDOWN - 1))).await;
    }
}
