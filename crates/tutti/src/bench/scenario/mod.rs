//! `tutti bench --scenario`: many rollups at once, with faults, as a file describes them.
//!
//! `file` reads the description, a `sender` plays each rollup, and `faults` strikes the cluster meanwhile.

mod faults;
mod file;
mod sender;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use file::Rollups;
pub use file::Scenario;
use futures::future::try_join_all;
use sender::Sender;
use tokio::time::{Instant, sleep};
use tutti_client::{Client, QueueSettings};
use tutti_keys::{FIRST_KEYS, Secrecy};

use super::Options;
use super::queue::Queue;
use super::report::{self, Report};
use crate::keys::{KEYS, Keys, generator_state};
use crate::local::{self, Cluster};
use crate::{Circuits, Request};

/// A scaled fleet has at least two workers in each of three zones.
const WORKERS_MIN: u32 = 6;
const READY_POLL_PERIOD: Duration = Duration::from_millis(100);

impl Options {
    /// The scenario in a file, without its faults if it is to be calm.
    pub(super) fn read_scenario(&self, path: &Path) -> Result<Scenario> {
        ensure!(self.scale > 0.0, "--scale must be above 0");
        let mut scenario = Scenario::read(path)?;
        if self.calm {
            scenario.faults.clear();
        }
        let can_strike = scenario.faults.is_empty() || self.connection.api.url.is_empty();
        ensure!(can_strike, "a scenario's faults work only on a cluster that the benchmark starts; add --calm");
        let has_standbys = self.cluster.coordinators != Some(1);
        ensure!(has_standbys || !scenario.strikes_leader(), "a leader's fault needs --coordinators 3");
        Ok(scenario)
    }

    /// Starts a cluster that has the scenario's queues.
    pub(super) async fn start_for(
        &self,
        scenario: &Scenario,
        dir: &Path,
        logs: &crate::logs::Options,
        circuits: &Arc<dyn Circuits>,
    ) -> Result<Cluster> {
        let workers = self.scaled(scenario.workers).max(WORKERS_MIN.min(scenario.workers));
        let options = local::Options {
            circuit: self.circuit_of(&scenario.rollups[0]),
            workers: self.cluster.workers.or(Some(workers)),
            coordinators: self.cluster.coordinators.or(scenario.strikes_leader().then_some(3)),
            ..self.cluster.clone()
        };
        let mut cluster = Cluster::start(dir, &options, logs, circuits).await?;
        for (place, rollups) in scenario.rollups.iter().enumerate() {
            let folder = if place == 0 { FIRST_KEYS } else { self.make_keys(rollups, &cluster, circuits).await? };
            add_queues(rollups, folder, &cluster.client).await?;
        }
        for name in scenario.rollups.iter().flat_map(|rollups| &rollups.queues) {
            while !cluster.client.clone().for_queue(name).status().await?.ready {
                cluster.ready(drop).await?;
                sleep(READY_POLL_PERIOD).await;
            }
        }
        Ok(cluster)
    }

    /// Makes test keys, unless an earlier run has. Returns their folder.
    async fn make_keys<'a>(
        &self,
        rollups: &'a Rollups,
        cluster: &Cluster,
        circuits: &Arc<dyn Circuits>,
    ) -> Result<&'a str> {
        let request = Request { fleet: Some(cluster.fleet), ..self.circuit_of(rollups) };
        let folder = cluster.dir.join(KEYS).join(&rollups.queues[0]);
        let store = folder.to_string_lossy();
        if folder.join("manifest.json").exists() {
            let are_right = Keys::open(&store, circuits).await?.are_for(&request)?;
            ensure!(are_right, "{store} holds keys for another scenario or scale; use a new --dir");
        } else {
            Keys::make(&store, &request, Secrecy::TestSeed, circuits).await?;
        }
        Ok(&rollups.queues[0])
    }

    fn circuit_of(&self, rollups: &Rollups) -> Request {
        Request { payments: Some(self.scaled(rollups.payments)), blobs: rollups.blobs, ..self.cluster.circuit.clone() }
    }

    fn scaled(&self, count: u32) -> u32 {
        (f64::from(count) * self.scale).round().max(1.0) as u32
    }

    /// Plays the scenario on a cluster that has its queues.
    pub(super) async fn play(
        &self,
        scenario: &Scenario,
        queues: Vec<Queue>,
        dir: &Path,
        cluster: Option<&mut Cluster>,
    ) -> Result<()> {
        let cores = super::cores(&queues, cluster.as_deref()).await?;
        let senders = self.senders(scenario, queues, dir).await?;
        let reports = senders.iter().map(|sender| Report::new(&sender.queue, true, cores, self.out.as_deref()));
        let mut reports = reports.collect::<Result<Vec<_>>>()?;
        report::print_heading();
        let mut firsts = Vec::new();
        for (sender, report) in senders.iter().zip(&reports) {
            firsts.push(sender.warm_up(scenario, self.rewind, report).await?);
        }
        self.wait_for_start().await?;

        let start = Instant::now();
        let sending = senders.iter().zip(firsts).zip(&mut reports);
        let sending =
            try_join_all(sending.map(|((sender, first), report)| sender.send(scenario, first, start, report)));
        let striking = try_join_all(cluster.map(|cluster| faults::inject(scenario, cluster, start)));
        let (made_late, _) = tokio::try_join!(sending, striking)?;
        report::finish_scenario(&reports, made_late.iter().sum(), self.out.as_deref())
    }

    async fn senders(&self, scenario: &Scenario, queues: Vec<Queue>, dir: &Path) -> Result<Vec<Sender>> {
        let seed = self.seed.unwrap_or_else(rand::random);
        eprintln!("The traffic is made from seed {seed}.");
        let places = scenario.rollups.iter().flat_map(|it| (0..it.queues.len() as u32).map(move |place| (it, place)));
        let mut senders = Vec::new();
        for (queue, (rollups, place)) in queues.into_iter().zip(places) {
            let cadence = Duration::from_secs(rollups.cadence.get().into());
            senders.push(Sender {
                cadence,
                offset: if rollups.stagger { cadence * place / rollups.queues.len() as u32 } else { Duration::ZERO },
                state: generator_state(dir, &queue.name),
                seed: seed.wrapping_add((senders.len() as u64) << 32),
                first_id: queue.client.status().await?.last_accepted + 1,
                queue,
            });
        }
        Ok(senders)
    }
}

/// A queue is added even if it does not fit, since the benchmark is there to find that out.
async fn add_queues(rollups: &Rollups, folder: &str, client: &Client) -> Result<()> {
    let (cadence, deadline) = (Some(rollups.cadence.get()), Some(rollups.deadline));
    let settings = QueueSettings { cadence, deadline, force: true, ..QueueSettings::default() };
    let existing = client.queues().await?;
    for name in &rollups.queues {
        if existing.iter().any(|queue| queue.name == *name) {
            client.set_queue(name, &settings).await?;
        } else {
            client.add_queue(name, &QueueSettings { keys: Some(folder.into()), ..settings.clone() }).await?;
        }
    }
    Ok(())
}
