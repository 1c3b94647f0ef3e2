//! `tutti bench`: the wait from the start of an upload to the client holding a proof.
//!
//! Every batch is fresh, and made before the clock starts. Every proof is verified, against the batch's own public
//! inputs. No batch is left out of the figures but the warm-ups, which are printed.

pub mod faults;
pub mod report;
mod sizing;
pub mod trial;
mod usage;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use faults::{Fault, Strike};
use futures::{StreamExt, TryStreamExt, stream};
use report::Report;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trial::{Record, Trial};
use tutti_client::Client;
use usage::Usage;

use crate::blocking::blocking;
use crate::connection::{Connection, PATIENTLY};
use crate::keys::{GENERATOR_STATE, Keys};
use crate::local::{self, Cluster, Role};
use crate::roster::Roster;
use crate::{Circuits, Traffic, files, logs, progress};

#[derive(clap::Args)]
#[command(after_help = "Without --url it starts a cluster as `tutti up` does, in --dir or else a temporary folder.")]
pub struct Options {
    /// How many batches to time
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    batches: u32,
    /// How many batches go first, one at a time, and are not counted
    #[arg(long, value_name = "N", default_value_t = 1)]
    warmups: usize,
    /// Send a batch this often, whatever is under way; 0 makes a backlog [default: each after the last one's proof]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    every: Option<Duration>,
    /// Send the first timed batch at this Unix time, to keep step with faults that other machines inject
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "every")]
    start_at: Option<Duration>,
    /// Faults for the batches to take in turn, each at a random moment, such as calm,pause,kill
    #[arg(long, value_enum, value_delimiter = ',', conflicts_with = "every")]
    fault: Vec<Fault>,
    /// The first batch's seed [default: a random one]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Send these files, warm-ups first, in place of generated batches
    #[arg(long, value_name = "FILE", num_args = 1..)]
    files: Vec<PathBuf>,
    /// Let the first batch, and each of --files, start anywhere. That breaks the chain of any other client's batches,
    /// so it is the default only with test keys
    #[arg(long)]
    rewind: bool,
    /// A folder for the raw results: batches.jsonl, summary.json, receipts/ and timelines/
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// With --url, the cluster's key store; only its manifest and verifying key are read
    #[arg(long, value_name = "STORE")]
    keys: Option<String>,
    /// Start no cluster. Time this machine, and say how many like it the job needs on each curve: give --payments, or
    /// --circuit random and --rows. --threads and --worker-memory stand for a smaller machine
    #[arg(long, conflicts_with_all = ["fault", "every", "files", "workers", "slices", "rows_log2"])]
    size: bool,
    /// With --size, the wait to stay under while machines fail
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "60")]
    deadline: Duration,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    cluster: local::Options,
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

impl Options {
    pub async fn run(self, logs: &logs::Options, circuits: &Arc<dyn Circuits>) -> Result<()> {
        if self.size {
            let circuits = circuits.clone();
            return blocking(move || sizing::run(&self.cluster, self.deadline, &*circuits)).await;
        }
        let scratch = tempfile::Builder::new().prefix("tutti-bench-").tempdir()?;
        let dir = self.connection.dir.as_deref().unwrap_or(scratch.path());
        if !self.connection.url.is_empty() {
            ensure!(self.fault.is_empty(), "--fault works only on a cluster that the benchmark starts; drop --url");
            let store = self.keys.as_ref().context("--url needs --keys, to make batches and to check their proofs")?;
            let (client, keys) = (self.connection.client(PATIENTLY)?, Keys::open(store, circuits).await?);
            return self.measure(&client, &keys, dir, None).await;
        }

        let strikes_leader = self.fault.iter().any(|fault| fault.strikes_leader());
        ensure!(!strikes_leader || self.cluster.coordinators == Some(3), "a leader's fault needs --coordinators 3");
        ensure!(self.fault.is_empty() || self.warmups > 0, "faults are timed by a calm batch, so keep a warm-up");
        let start = Instant::now();
        let mut cluster = Cluster::start(dir, &self.cluster, logs, circuits).await?;
        eprintln!("The cluster was ready in {:.1} s.", start.elapsed().as_secs_f64());
        println!("{}\n", cluster.keys.forecast(cluster.fleet)?);
        let (client, keys) = (cluster.client.clone(), cluster.keys.clone());
        // A client would wait for a dead coordinator for minutes.
        let watched =
            cluster.nodes(Role::Coordinator).filter(|_| !strikes_leader).map(|(_, node)| node.clone()).collect();
        let result = tokio::select! {
            result = self.measure(&client, &keys, dir, Some(&mut cluster)) => result,
            node = usage::first_to_end(watched) => Err(anyhow!("{} ended by itself; see its log", node.name)),
        };
        cluster.stop().await;
        if result.is_err() && self.connection.dir.is_none() {
            eprintln!("The nodes' logs are kept in {}/logs.", scratch.keep().display());
        }
        result
    }

    async fn measure(&self, client: &Client, keys: &Keys, dir: &Path, cluster: Option<&mut Cluster>) -> Result<()> {
        let mut trials = self.prepare(keys, dir).await?;
        if self.rewind || keys.warning().is_some() {
            // Made-up batches follow on from each other, but the first need not follow the cluster's last proof.
            let rewinding = if self.files.is_empty() { 1 } else { trials.len() };
            trials.iter_mut().take(rewinding).for_each(|trial| trial.rewinds = true);
        }
        ensure!(trials.len() > self.warmups, "--files must hold more than the {} warm-ups", self.warmups);
        let (warmups, trials) = trials.split_at(self.warmups);
        let cores = match &cluster {
            Some(cluster) => cluster.fleet.cores,
            None => Roster::of(client).await?.cores(),
        };
        let mut report = Report::new(keys, client, cores, self.out.as_deref())?;
        let mut calm = Duration::ZERO;
        for trial in warmups {
            client.prefer_leader().await;
            let record = trial.run(client, keys).await?;
            calm = record.wait();
            report::print(&record, cores, "warm-up");
        }
        if let Some(start) = self.start_at {
            let wait = start.checked_sub(SystemTime::UNIX_EPOCH.elapsed()?);
            tokio::time::sleep(wait.context("the batches were not ready by --start-at; give a later time")?).await;
        }
        match cluster {
            Some(cluster) if !self.fault.is_empty() => self.with_faults(cluster, trials, calm, &mut report).await?,
            cluster => {
                let before = cluster.as_deref().map(Usage::of);
                match self.every {
                    Some(period) => at_a_cadence(client, keys, trials, period, &mut report).await?,
                    None => back_to_back(client, keys, trials, &mut report).await?,
                }
                report.usage = cluster.zip(before).map(|(cluster, before)| Usage::of(cluster).since(before));
            }
        }
        report.finish()
    }

    async fn prepare(&self, keys: &Keys, dir: &Path) -> Result<Vec<Trial>> {
        if !self.files.is_empty() {
            return self.files.iter().map(|file| Trial::new(keys, files::read(file)?.into())).collect();
        }
        let (first, count) = (self.seed.unwrap_or_else(rand::random), self.warmups as u64 + u64::from(self.batches));
        let bar = progress::bar(&format!("Making {count} batches from seed {first}"), count);
        let mut trials = Vec::new();
        for k in bar.wrap_iter(0..count) {
            trials.push(Trial::new(
                keys,
                keys.generate(&dir.join(GENERATOR_STATE), Traffic::full(first.wrapping_add(k)))?,
            )?);
            tokio::task::yield_now().await; // Lets Ctrl-C in.
        }
        Ok(trials)
    }

    /// Each fault falls at a uniform moment of the last calm wait, and is repaired before the next batch.
    async fn with_faults(
        &self,
        cluster: &mut Cluster,
        trials: &[Trial],
        mut calm: Duration,
        report: &mut Report<'_>,
    ) -> Result<()> {
        let mut last = None;
        let mut hung = faults::Hung::default();
        for (trial, &fault) in trials.iter().zip(self.fault.iter().cycle()) {
            let hang = hung.prepare(cluster, fault).await?;
            cluster.client.prefer_leader().await;
            let mut record = run_with_fault(cluster, trial, fault, calm.mul_f64(rand::random()), last.as_ref()).await?;
            record.strike = record.strike.or(hang);
            last = record.strike.clone();
            calm = if last.is_none() { record.wait() } else { calm.min(record.wait()) };
            let missed = fault != Fault::Calm && last.is_none();
            report.add(record, if missed { "done before its fault, so counted as calm" } else { "" }).await?;
            if let Some(strike) = &last {
                faults::repair(cluster, strike).await?;
            }
        }
        Ok(())
    }
}

/// Runs one trial, and injects `fault` after `delay`.
pub async fn run_with_fault(
    cluster: &Cluster,
    trial: &Trial,
    fault: Fault,
    delay: Duration,
    last: Option<&Strike>,
) -> Result<Record> {
    let done = CancellationToken::new();
    let prove = async {
        let _cancels = done.drop_guard_ref();
        trial.run(&cluster.client, &cluster.keys).await
    };
    let (record, strike) = tokio::join!(prove, faults::inject(cluster, fault, delay, last, &done));
    Ok(Record { strike, ..record? })
}

async fn back_to_back(client: &Client, keys: &Keys, trials: &[Trial], report: &mut Report<'_>) -> Result<()> {
    for trial in trials {
        client.prefer_leader().await;
        report.add(trial.run(client, keys).await?, "").await?;
    }
    Ok(())
}

/// Uploads go in order. One that is held up by the one before has the delay counted in its wait.
async fn at_a_cadence(
    client: &Client,
    keys: &Keys,
    trials: &[Trial],
    period: Duration,
    report: &mut Report<'_>,
) -> Result<()> {
    let start = Instant::now();
    let submit = async |(trial, turn): (_, u32)| {
        let due = start + period * turn;
        tokio::time::sleep_until(due).await;
        client.prefer_leader().await;
        Trial::submit(trial, client, due).await
    };
    let saved = stream::iter(trials.iter().zip(0..)).then(submit);
    let records = saved.map_ok(|saved| saved.finish(client, keys)).try_buffered(trials.len());

    // Reporting must not hold up the clocks that still run.
    let (sender, mut receiver) = futures::channel::mpsc::unbounded();
    let reporting = async {
        while let Some(record) = receiver.next().await {
            report.add(record, "").await?;
        }
        Ok(())
    };
    tokio::try_join!(records.forward(futures::SinkExt::sink_err_into(sender)), reporting).map(drop)
}
