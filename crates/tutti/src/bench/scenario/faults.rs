//! A scenario's faults on a local cluster. They go by the clock, whatever the batches do, and may overlap.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::file::{Fault, Scenario};
use crate::bench::faults::{SLOWDOWN, leader, random_workers, signal, slow};
use crate::local::{Cluster, Role};

/// At one instant, faults end before others begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Edge {
    Ends,
    Begins,
}

/// Injects and repairs each fault in its time.
pub async fn inject(scenario: &Scenario, cluster: &mut Cluster, start: Instant) -> Result<()> {
    let mut injector = Injector { cluster, struck: BTreeMap::new(), slowed_zone: None };
    for (second, edge, number, fault) in timeline(scenario) {
        injector.wait_until(start + Duration::from_secs(second)).await;
        match edge {
            Edge::Begins => {
                let victims = injector.begin(number, fault).await?;
                println!("      at {:.1} s, {fault:?}: {victims}", start.elapsed().as_secs_f64());
            }
            Edge::Ends => injector.end(number).await?,
        }
    }
    Ok(())
}

/// The beginning and the end of each strike, in order, each with the strike's number.
fn timeline(scenario: &Scenario) -> Vec<(u64, Edge, usize, Fault)> {
    let mut edges = Vec::new();
    for faults in &scenario.faults {
        let period = faults.every.map_or(usize::MAX, |every| every.get() as usize);
        for at in faults.at.iter().flat_map(|&first| (first..scenario.duration).step_by(period)).map(u64::from) {
            let (number, end) = (edges.len(), at + u64::from(faults.length.get()));
            edges.extend([(at, Edge::Begins, number, faults.fault), (end, Edge::Ends, number, faults.fault)]);
        }
    }
    edges.sort_by_key(|&(second, edge, ..)| (second, edge));
    edges
}

struct Injector<'a> {
    cluster: &'a mut Cluster,
    /// The strikes that have not ended, by number, each with its nodes.
    struck: BTreeMap<usize, (Fault, Vec<usize>)>,
    /// The zone that was last slowed, until it is lost. Its coordinator may no longer lead by then.
    slowed_zone: Option<Vec<usize>>,
}

impl Injector<'_> {
    /// Meanwhile it holds the slow nodes back.
    async fn wait_until(&self, time: Instant) {
        let lost = self.nodes(|fault| fault == Fault::LoseZone);
        let mut slowed = self.nodes(|fault| matches!(fault, Fault::SlowWorker | Fault::SlowZone));
        slowed.retain(|node| !lost.contains(node));
        let done = CancellationToken::new();
        let wait = async {
            sleep_until(time).await;
            done.cancel();
        };
        tokio::join!(wait, slow(self.cluster, &slowed, SLOWDOWN, &done));
    }

    /// Returns the victims' names.
    async fn begin(&mut self, number: usize, fault: Fault) -> Result<String> {
        let nodes = match fault {
            Fault::DrainWorker | Fault::KillWorker | Fault::SlowWorker => {
                random_workers(self.cluster, 1, &self.nodes(|_| true))
            }
            Fault::KillLeader => vec![self.leader().await?],
            Fault::LoseZone if let Some(zone) = self.slowed_zone.take() => zone,
            Fault::SlowZone | Fault::LoseZone => self.zone_of(self.leader().await?),
        };
        let described = &self.cluster.description.processes;
        match fault {
            // The worker's executors must go on while it drains, so only the worker is told.
            Fault::DrainWorker => {
                kill_process(Pid::from_raw(described[nodes[0]].pid as i32).expect("it was started"), Signal::TERM)?;
            }
            Fault::KillWorker | Fault::KillLeader => signal(self.cluster, &nodes, Signal::KILL),
            Fault::LoseZone => signal(self.cluster, &nodes, Signal::STOP),
            Fault::SlowZone => self.slowed_zone = Some(nodes.clone()),
            Fault::SlowWorker => {}
        }
        let names = Vec::from_iter(nodes.iter().map(|&node| described[node].name.as_str())).join(" ");
        self.struck.insert(number, (fault, nodes));
        Ok(names)
    }

    async fn end(&mut self, number: usize) -> Result<()> {
        let (fault, nodes) = self.struck.remove(&number).expect("a strike begins before it ends");
        match fault {
            Fault::DrainWorker | Fault::KillWorker => {
                let old_disk = self.cluster.description.processes[nodes[0]].data_dir.clone();
                self.cluster.replace(nodes[0], format!("worker-{:08x}", rand::random::<u32>())).await?;
                // A worker that died at its start has none.
                let _ = tokio::fs::remove_dir_all(old_disk).await;
            }
            Fault::KillLeader => self.cluster.restart(nodes[0], &[]).await?,
            Fault::LoseZone => signal(self.cluster, &nodes, Signal::CONT),
            Fault::SlowWorker | Fault::SlowZone => {}
        }
        Ok(())
    }

    /// The nodes that such faults have struck.
    fn nodes(&self, is_meant: impl Fn(Fault) -> bool) -> Vec<usize> {
        self.struck.values().filter(|(fault, _)| is_meant(*fault)).flat_map(|(_, nodes)| nodes).copied().collect()
    }

    async fn leader(&self) -> Result<usize> {
        leader(self.cluster).await.context("no coordinator leads")
    }

    /// There is a zone for each coordinator, and the nodes of each role are dealt over the zones in turn.
    fn zone_of(&self, coordinator: usize) -> Vec<usize> {
        let of_role = |role| self.cluster.nodes(role).map(|(node, _)| node);
        let zone = of_role(Role::Coordinator).take_while(|&node| node != coordinator).count();
        let zones = of_role(Role::Coordinator).count();
        let roles = [Role::Ledger, Role::Coordinator, Role::Worker];
        roles.into_iter().flat_map(|role| of_role(role).skip(zone).step_by(zones)).collect()
    }
}
