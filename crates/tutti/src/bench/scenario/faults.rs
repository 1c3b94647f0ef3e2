//! A scenario's faults. They go by the clock, whatever the batches do, and may overlap.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::file::Scenario;
use crate::bench::faults::{Fault, SLOWDOWN, churn, leader, outside_leaders_zone, signal, slow, start_successor};
use crate::files;
use crate::local::{Cluster, Node, Role, is_spot};

/// One fault, from one second of the scenario to another.
#[derive(Clone, Copy)]
struct Planned {
    begins: u64,
    ends: u64,
    fault: Fault,
}

/// At one instant, faults end before others begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Edge {
    Ends,
    Begins,
}

/// Writes down when each fault is due, for a scenario that starts now. On other machines, their operator injects them.
pub fn announce(scenario: &Scenario, is_elsewhere: bool, out: Option<&Path>) -> Result<()> {
    let (now, plan) = (UNIX_EPOCH.elapsed()?.as_secs_f64(), plan(scenario));
    if is_elsewhere && !plan.is_empty() {
        println!(
            "      No fault is injected into a cluster at --url. These are due, in seconds from Unix time {now:.0}:"
        );
        plan.iter().for_each(|it| println!("      from {} to {}: {}", it.begins, it.ends, it.fault.name()));
    }
    let Some(out) = out else { return Ok(()) };
    let faults =
        Vec::from_iter(plan.iter().map(|it| json!({ "fault": it.fault, "begins": it.begins, "ends": it.ends })));
    files::publish_json(
        &out.join("faults.json"),
        &json!({ "start_unix_s": now, "injected": !is_elsewhere, "faults": faults }),
    )
}

/// Injects and repairs each fault in its time.
pub async fn inject(scenario: &Scenario, cluster: &mut Cluster, start: Instant) -> Result<()> {
    let mut edges = Vec::new();
    for (number, Planned { begins, ends, fault }) in plan(scenario).into_iter().enumerate() {
        edges.extend([(begins, Edge::Begins, number, fault), (ends, Edge::Ends, number, fault)]);
    }
    edges.sort();
    let mut injector = Injector { cluster, struck: BTreeMap::new(), slowed_zone: None };
    for (second, edge, number, fault) in edges {
        injector.wait_until(start + Duration::from_secs(second)).await;
        match edge {
            Edge::Begins => {
                let victims = injector.begin(number, fault).await?;
                println!("      at {:.1} s, {}: {victims}", start.elapsed().as_secs_f64(), fault.name());
            }
            Edge::Ends => injector.end(number).await?,
        }
    }
    Ok(())
}

/// Every strike, the earliest first.
fn plan(scenario: &Scenario) -> Vec<Planned> {
    let mut plan = Vec::new();
    for faults in &scenario.faults {
        let period = faults.every.map_or(usize::MAX, |every| every.get() as usize);
        for begins in faults.at.iter().flat_map(|&first| (first..scenario.duration).step_by(period)).map(u64::from) {
            plan.push(Planned { begins, ends: begins + u64::from(faults.length.get()), fault: faults.fault.into() });
        }
    }
    plan.sort_by_key(|it| it.begins);
    plan.iter_mut().filter(|it| it.fault == Fault::Churn).zip(churn()).for_each(|(it, way)| it.fault = way);
    plan
}

struct Injector<'a> {
    cluster: &'a mut Cluster,
    /// The strikes that have not ended, by number, each with its nodes.
    struck: BTreeMap<usize, (Fault, Vec<usize>)>,
    /// A node of the zone that was last slowed, until that is lost. Its coordinator may no longer lead by then.
    slowed_zone: Option<usize>,
}

impl Injector<'_> {
    /// Meanwhile it holds the slow nodes back.
    async fn wait_until(&self, time: Instant) {
        let frozen = self.frozen();
        let mut slowed = self.nodes(|fault| matches!(fault, Fault::Slow | Fault::SlowZone));
        slowed.retain(|node| !frozen.contains(node));
        let done = CancellationToken::new();
        let wait = async {
            sleep_until(time).await;
            done.cancel();
        };
        tokio::join!(wait, slow(self.cluster, &slowed, SLOWDOWN, &done));
    }

    /// Returns the victims' names.
    async fn begin(&mut self, number: usize, fault: Fault) -> Result<String> {
        let victim = match fault {
            Fault::Leave | Fault::Vanish => self.unstruck_worker(is_spot),
            Fault::LoseZone if self.slowed_zone.is_some() => self.slowed_zone.take(),
            Fault::LoseOtherZone => Some(outside_leaders_zone(self.cluster).await.context("no coordinator leads")?),
            _ if fault.strikes_leader() => Some(leader(self.cluster).await.context("no coordinator leads")?),
            _ => self.unstruck_worker(|_| true),
        };
        let Some(victim) = victim else { return Ok("nobody, since other faults have struck every such worker".into()) };
        let nodes = if fault.strikes_zone() { self.cluster.zone_of(victim) } else { vec![victim] };
        match fault {
            Fault::Leave => self.cluster.give_notice(victim),
            Fault::KillLeader => self.cluster.signal(victim, Signal::KILL),
            Fault::SlowZone => self.slowed_zone = Some(victim),
            _ => {}
        }
        let names = Vec::from_iter(nodes.iter().map(|&node| &*self.cluster.description.processes[node].name)).join(" ");
        self.struck.insert(number, (fault, nodes));
        signal(self.cluster, &self.frozen(), Signal::STOP);
        Ok(names)
    }

    async fn end(&mut self, number: usize) -> Result<()> {
        let Some((fault, nodes)) = self.struck.remove(&number) else { return Ok(()) };
        match fault {
            Fault::Leave | Fault::Vanish => start_successor(self.cluster, nodes[0]).await?,
            Fault::KillLeader => self.cluster.restart(nodes[0], &[]).await?,
            _ => {}
        }
        // A successor in a lost zone waits for the zone, and a worker that has vanished does not wake with it.
        let frozen = self.frozen();
        for node in nodes {
            self.cluster.signal(node, if frozen.contains(&node) { Signal::STOP } else { Signal::CONT });
        }
        Ok(())
    }

    fn unstruck_worker(&self, is_meant: impl Fn(&Node) -> bool) -> Option<usize> {
        let struck = self.nodes(|_| true);
        let workers =
            self.cluster.nodes(Role::Worker).filter(|(index, node)| is_meant(node) && !struck.contains(index));
        Some(workers.choose(&mut rand::rng())?.0)
    }

    /// A machine that is lost closes no connection, so its nodes are frozen, and not killed.
    fn frozen(&self) -> Vec<usize> {
        self.nodes(|fault| matches!(fault, Fault::Vanish | Fault::LoseZone | Fault::LoseOtherZone))
    }

    /// The nodes that such faults have struck.
    fn nodes(&self, is_meant: impl Fn(Fault) -> bool) -> Vec<usize> {
        self.struck.values().filter(|(fault, _)| is_meant(*fault)).flat_map(|(_, nodes)| nodes).copied().collect()
    }
}
