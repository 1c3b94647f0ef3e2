//! `tutti bench --scenario`: many rollups at once, with faults, as a file describes them.
//!
//! `file` reads the description, `queues` adds its queues, a `sender` plays each rollup, and `faults` strikes the cluster meanwhile.

mod faults;
mod file;
pub mod queues;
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
use tutti_keys::Secrecy;

use super::queue::Queue;
use super::report::{self, Report};
use super::{Options, needs};
use crate::keys::{KEYS, Keys, generator_state};
use crate::local::{self, Cluster};
use crate::{Circuits, Request};

/// A scaled fleet has at least two workers in each of three zones.
const WORKERS_MIN: u32 = 6;
/// A scaled rollup gets only so many sizes that its smallest holds this many payments.
const SMALLEST_SIZE_PAYMENTS_MIN: u32 = 4;

impl Options {
    /// The scenario in a file, without its faults if it is to be calm.
    pub(super) fn read_scenario(&self, path: &Path) -> Result<Scenario> {
        ensure!(self.scale > 0.0, "--scale must be above 0");
        let mut scenario = Scenario::read(path)?;
        if self.calm {
            scenario.faults.clear();
        }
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
        let faults = scenario.kinds_of_fault();
        let options = local::Options {
            circuit: self.circuit_of(&scenario.rollups[0]),
            workers: self.cluster.workers.or(Some(workers)),
            coordinators: self
                .cluster
                .coordinators
                .or(faults.iter().any(|it| it.strikes_leader() || it.strikes_zone()).then_some(3)),
            ..self.cluster.clone()
        };
        let options = needs::cluster_for(&faults, options)?;
        let mut cluster = Cluster::start(dir, &options, logs, circuits).await?;
        for rollups in &scenario.rollups[1..] {
            self.make_keys(rollups, &cluster, circuits).await?;
        }
        queues::add(scenario, &cluster.client).await?;
        while !queues::have_their_keys(scenario, &cluster.client).await? {
            cluster.ready(drop).await?;
            sleep(queues::POLL_PERIOD).await;
        }
        Ok(cluster)
    }

    /// Makes test keys, unless an earlier run has.
    async fn make_keys(&self, rollups: &Rollups, cluster: &Cluster, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let request = Request { fleet: Some(cluster.fleet), ..self.circuit_of(rollups) };
        let folder = cluster.dir.join(KEYS).join(&rollups.queues[0]);
        let store = folder.to_string_lossy();
        if tutti_files::exists(folder.join("manifest.json"))? {
            let are_right = Keys::open(&store, circuits).await?.are_for(&request)?;
            ensure!(are_right, "{store} holds keys for another scenario or scale; use a new --dir");
        } else {
            Keys::make(&store, &request, Secrecy::TestSeed, circuits).await?;
        }
        Ok(())
    }

    fn circuit_of(&self, rollups: &Rollups) -> Request {
        let (flags, payments) = (&self.cluster.circuit, self.scaled(rollups.payments));
        // The smallest of K sizes holds a K²th of the payments.
        let sizes = rollups.sizes.map(|sizes| sizes.min((payments / SMALLEST_SIZE_PAYMENTS_MIN).isqrt()));
        Request {
            circuit: rollups.circuit.clone(),
            payments: Some(payments),
            blobs: rollups.blobs,
            sizes: flags.sizes.or(sizes.filter(|&sizes| sizes > 1)),
            ..flags.clone()
        }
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
        faults::announce(scenario, cluster.is_none(), self.out.as_deref())?;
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
