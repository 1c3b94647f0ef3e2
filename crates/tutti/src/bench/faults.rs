//! One fault in one batch of a local cluster, and its repair.

use std::time::Duration;

use anyhow::Result;
use rand::seq::{IteratorRandom, SliceRandom};
use rustix::process::Signal;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::usage;
use crate::local::{Cluster, Role, is_spot};

const PAUSE: Duration = Duration::from_secs(2);
/// A slowed worker runs for about this long, and is then stopped for a multiple of the time that it did run.
const SLOW_TURN: Duration = Duration::from_millis(3);
pub(super) const SLOWDOWN: u32 = 5;
const HUNG_PERCENT: usize = 30;
const KILLED_PERCENT: usize = 5;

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
    /// Kill 5% of the workers at once, at least one of them busy
    KillMany,
    /// Slow a busy worker to a fifth. It stays slow for as long as this fault is repeated
    Slow,
    /// Hold a third of the workers to half speed for the whole batch, and another third the next time
    Uneven,
    /// Hang the compute threads of three workers in ten, which go on answering. They stay hung while this is repeated
    Hang,
    /// Kill the leader
    KillLeader,
    /// Pause the leader until the proof is out
    PauseLeader,
    /// Give a spot worker notice. Its successor has a new name and an empty disk
    Leave,
    /// The same, but the worker falls silent with no notice
    Vanish,
    /// `leave` three times in five, and `vanish` twice
    Churn,
    /// Slow the leader's zone to a fifth until the proof is out
    SlowZone,
    /// Freeze the leader's zone until the proof is out
    LoseZone,
    /// Freeze another zone until the proof is out
    LoseOtherZone,
}

impl Fault {
    pub fn strikes_leader(self) -> bool {
        matches!(self, Fault::KillLeader | Fault::PauseLeader | Fault::SlowZone | Fault::LoseZone)
    }

    pub fn strikes_zone(self) -> bool {
        matches!(self, Fault::SlowZone | Fault::LoseZone | Fault::LoseOtherZone)
    }

    pub fn strikes_spot(self) -> bool {
        matches!(self, Fault::Leave | Fault::Vanish | Fault::Churn)
    }

    /// Whether a worker is gone until the proof is out.
    pub fn takes_a_worker(self) -> bool {
        self.strikes_spot()
            || matches!(self, Fault::Freeze | Fault::Kill | Fault::KillMany | Fault::LoseZone | Fault::LoseOtherZone)
    }

    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("no variant is skipped").get_name().to_owned()
    }
}

/// The ways in which spot workers go, in turn.
pub(super) fn churn() -> impl Iterator<Item = Fault> {
    [Fault::Leave, Fault::Vanish, Fault::Leave, Fault::Vanish, Fault::Leave].into_iter().cycle()
}

/// A fault that was injected.
#[derive(Clone, Debug, Serialize)]
pub struct Strike {
    pub fault: Fault,
    pub victim: String,
    /// Since the upload began.
    pub at_ms: f64,
    /// The share of the fleet's processor time that [`Fault::Uneven`] withheld. No balancing can win that back.
    pub share_withheld: f64,
    #[serde(skip)]
    nodes: Vec<usize>,
}

impl Strike {
    fn new(cluster: &Cluster, fault: Fault, nodes: Vec<usize>, at_ms: f64) -> Strike {
        let names: Vec<_> = nodes.iter().map(|&node| cluster.description.processes[node].name.as_str()).collect();
        Strike { fault, victim: names.join(" "), at_ms, share_withheld: 0.0, nodes }
    }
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
    let last_victims = last.filter(|last| last.fault == fault).map(|last| last.nodes.clone()).unwrap_or_default();
    let workers = cluster.fleet.workers as usize;
    let nodes = match fault {
        Fault::Calm | Fault::Hang => return None,
        Fault::Slow if !last_victims.is_empty() => last_victims,
        Fault::Uneven => random_workers(cluster, workers.div_ceil(3), &last_victims),
        _ if fault.strikes_zone() => cluster.zone_of(done.run_until_cancelled(victim(cluster, fault, delay)).await?),
        _ => {
            let mut nodes = vec![done.run_until_cancelled(victim(cluster, fault, delay)).await?];
            if fault == Fault::KillMany {
                nodes.extend(random_workers(cluster, (workers * KILLED_PERCENT).div_ceil(100) - 1, &nodes));
            }
            nodes
        }
    };
    let mut strike = Strike::new(cluster, fault, nodes, start.elapsed().as_secs_f64() * 1e3);
    let nodes = &strike.nodes;
    match fault {
        Fault::Kill | Fault::KillMany | Fault::KillLeader => signal(cluster, nodes, Signal::KILL),
        Fault::Pause => pause(cluster, nodes, sleep(PAUSE)).await,
        Fault::Leave => cluster.give_notice(nodes[0]),
        Fault::Vanish => signal(cluster, nodes, Signal::STOP),
        Fault::Freeze | Fault::PauseLeader | Fault::LoseZone | Fault::LoseOtherZone => {
            pause(cluster, nodes, done.cancelled()).await
        }
        Fault::Slow | Fault::SlowZone => _ = slow(cluster, nodes, SLOWDOWN, done).await,
        Fault::Uneven => {
            strike.share_withheld = slow(cluster, nodes, 2, done).await * nodes.len() as f64 / workers as f64
        }
        Fault::Calm | Fault::Hang => {}
        Fault::Churn => unreachable!("the caller picks the way in which a worker goes"),
    }
    Some(strike)
}

/// Brings the victims back, and waits until the cluster is whole.
pub async fn repair(cluster: &mut Cluster, strike: &Strike) -> Result<()> {
    match strike.fault {
        Fault::Kill | Fault::KillMany | Fault::KillLeader => restart_all(cluster, &strike.nodes, &[]).await,
        Fault::Leave | Fault::Vanish => {
            start_successor(cluster, strike.nodes[0]).await?;
            cluster.ready(drop).await
        }
        // They stay hung until `Hung::prepare` mends them, and a cluster with hung workers is not whole.
        Fault::Hang => Ok(()),
        _ => cluster.ready(drop).await,
    }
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
            let workers = cluster.fleet.workers as usize;
            self.0 = random_workers(cluster, (workers * HUNG_PERCENT).div_ceil(100).min(workers - 1), &[]);
            restart_all(cluster, &self.0, &["--misbehave=hang"]).await?;
        }
        Ok((!self.0.is_empty()).then(|| Strike::new(cluster, fault, self.0.clone(), 0.0)))
    }
}

/// Ends a worker, and starts one with a new name and an empty disk in its zone.
pub(super) async fn start_successor(cluster: &mut Cluster, worker: usize) -> Result<()> {
    let old_disk = cluster.description.processes[worker].data_dir.clone();
    cluster.replace(worker, format!("worker-{:08x}", rand::random::<u32>())).await?;
    // A worker that died at its start has none.
    let _ = tokio::fs::remove_dir_all(old_disk).await;
    Ok(())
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
        let found = match fault {
            Fault::LoseOtherZone => outside_leaders_zone(cluster).await,
            _ if fault.strikes_leader() => leader(cluster).await,
            _ => busy_worker(cluster, fault.strikes_spot()),
        };
        match found {
            Some(node) => return node,
            None => sleep(Duration::from_millis(1)).await,
        }
    }
}

pub(super) async fn leader(cluster: &Cluster) -> Option<usize> {
    let leader = cluster.client.status().await.ok()?.leader;
    Some(cluster.nodes(Role::Coordinator).find(|(_, node)| node.name == leader)?.0)
}

pub(super) async fn outside_leaders_zone(cluster: &Cluster) -> Option<usize> {
    let zone = cluster.zone_of(leader(cluster).await?);
    (0..cluster.description.processes.len()).filter(|node| !zone.contains(node)).choose(&mut rand::rng())
}

/// The kernel says who is busy, so the scheduler has no say in which of its workers is hit.
fn busy_worker(cluster: &Cluster, must_be_spot: bool) -> Option<usize> {
    let mut workers: Vec<_> = cluster.nodes(Role::Worker).filter(|(_, node)| !must_be_spot || is_spot(node)).collect();
    workers.shuffle(&mut rand::rng());
    Some(workers.into_iter().find(|(_, node)| usage::is_computing(node))?.0)
}

/// `count` workers. Those in `spared` are taken only if the others are too few.
pub(super) fn random_workers(cluster: &Cluster, count: usize, spared: &[usize]) -> Vec<usize> {
    let mut workers: Vec<_> = cluster.nodes(Role::Worker).map(|(index, _)| index).collect();
    workers.shuffle(&mut rand::rng());
    workers.sort_by_key(|worker| spared.contains(worker));
    workers.truncate(count);
    workers
}

pub(super) fn signal(cluster: &Cluster, nodes: &[usize], signal: Signal) {
    nodes.iter().for_each(|&node| cluster.signal(node, signal));
}

async fn pause(cluster: &Cluster, nodes: &[usize], until: impl Future) {
    signal(cluster, nodes, Signal::STOP);
    until.await;
    signal(cluster, nodes, Signal::CONT);
}

/// Stops and continues `nodes` by turns until the batch is `done`. Returns the share of the time that they stood still.
pub(super) async fn slow(cluster: &Cluster, nodes: &[usize], slowdown: u32, done: &CancellationToken) -> f64 {
    let start = Instant::now();
    let mut stopped = Duration::ZERO;
    while !done.is_cancelled() {
        sleep(SLOW_TURN).await;
        // A timer always overshoots, so each stop is as long as the totals so far call for.
        let due = (start.elapsed() - stopped) * (slowdown - 1);
        let stop = Instant::now();
        pause(cluster, nodes, sleep(due.saturating_sub(stopped))).await;
        stopped += stop.elapsed();
    }
    stopped.div_duration_f64(start.elapsed().max(SLOW_TURN))
}
