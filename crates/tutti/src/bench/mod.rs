//! `tutti bench`: the wait from the start of an upload to the client holding a proof. For a batch that fills
//! over time, it is the wait from the seal.
//!
//! Every batch is fresh, and made before its clock starts. Every proof is verified, against the batch's own public
//! inputs. No batch is left out of the figures but the warm-ups, which are printed.

pub mod faults;
mod needs;
mod queue;
pub mod report;
mod scenario;
pub mod trial;
mod upload;
mod usage;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use faults::{Fault, Strike};
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use queue::Queue;
use report::Report;
use scenario::Scenario;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trial::{Record, Trial};
use tutti_client::Client;
use tutti_records::DEFAULT_QUEUE;
use upload::Upload;
use usage::Usage;

use crate::blocking::blocking;
use crate::connection::{Connection, PATIENTLY};
use crate::keys::{KEYS, Keys, generator_state};
use crate::local::{self, Cluster, Role};
use crate::roster::Roster;
use crate::words::seconds;
use crate::{Circuits, Filling, Traffic, files, logs, progress};

const SET_BY_SCENARIO: [&str; 12] = [
    "batches",
    "warmups",
    "every",
    "queue",
    "queues",
    "fill",
    "fault",
    "files",
    "fill_time",
    "circuit",
    "payments",
    "blobs",
];

#[derive(clap::Args)]
#[command(after_help = "Without --url it starts a cluster as `tutti up` does, in --dir or else a temporary folder.")]
#[command(group = clap::ArgGroup::new("keeps_time").args(["every", "scenario"]))]
pub struct Options {
    /// How many batches to time, in each queue
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    batches: u32,
    /// How many batches go first, one at a time, and are not counted
    #[arg(long, value_name = "N", default_value_t = 1)]
    warmups: usize,
    /// Send a batch this often, whatever is under way; 0 makes a backlog [default: each after the last one's proof]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    every: Option<Duration>,
    /// Play the rollups and the faults in this file, such as bench/scenarios/sixteen-rollups.toml
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = SET_BY_SCENARIO)]
    scenario: Option<PathBuf>,
    /// Multiply the scenario's payments and its workers by this
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, requires = "scenario", conflicts_with_all = SET_BY_SCENARIO)]
    scale: f64,
    /// Leave the scenario's faults out
    // Shows what the faults cost. Off, since a scenario's figures are meant to include them. Turn it on for the
    // figures to compare them with: journal/hollow-workers.md.
    #[arg(long, requires = "scenario", conflicts_with_all = SET_BY_SCENARIO)]
    calm: bool,
    /// Send to all these queues at once, and report each one's waits
    #[arg(long, value_name = "NAME", value_delimiter = ',', conflicts_with_all = ["queue", "files"])]
    queues: Vec<String>,
    /// Spread the queues' batches evenly over the period of --every. Otherwise they arrive together
    // Shows what a fleet can do when its rollups take turns: eight queues kept the minute, against five that arrive
    // together. Off, since admission assumes the worst case. Turn it on to model senders that are really spread out:
    // journal/queues.md.
    #[arg(long, requires_all = ["every", "queues"], conflicts_with_all = ["scenario", "scale", "calm", "fault", "queue", "files"])]
    stagger: bool,
    /// Fill batches over this time, at an uneven rate, sending each as it fills. Their waits count from their seals
    // Measures batches that are sent while they fill, which wait 0.65 to 0.75 times as long from the end of their
    // upload. Off, so that figures are for whole uploads. Turn it on to model a sequencer that streams:
    // journal/streaming.md.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    fill_time: Option<Duration>,
    /// With --fill-time, what the batches are in turn: `whole`, a full one sent at once, or how full one gets, in percent
    #[arg(long, value_name = "whole|PERCENT", value_delimiter = ',', value_parser = Upload::parse)]
    #[arg(default_value = "whole,100", requires = "fill_time")]
    fill: Vec<Upload>,
    /// Send or open the first timed batch at this Unix time, to keep step with faults that other machines inject
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "keeps_time", conflicts_with = "fault")]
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
    // Lets a benchmark run on a cluster that already has a chain. Off, since it breaks that chain. Turn it on only
    // where no rollup depends on the queue. There is no gain to measure: journal/chain.md.
    #[arg(long)]
    rewind: bool,
    /// A folder for the raw results: batches.jsonl, summary.json, receipts/ and timelines/
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// With --url, the top of the cluster's key store; only manifests and verifying keys are read
    #[arg(long, value_name = "STORE")]
    keys: Option<String>,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    cluster: local::Options,
}

impl Options {
    pub async fn run(self, logs: &logs::Options, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let scenario = self.scenario.as_deref().map(|path| self.read_scenario(path)).transpose()?;
        let names = self.queue_names(scenario.as_ref());
        ensure!(BTreeSet::from_iter(&names).len() == names.len(), "--queues names a queue twice");
        ensure!(self.fault.is_empty() || names == [DEFAULT_QUEUE], "--fault works only on the queue `default`");
        let fills_in_time = self.fill_time.zip(self.every).is_none_or(|(fill_time, every)| fill_time <= every);
        ensure!(fills_in_time, "--fill-time must be at most --every, since one batch fills at a time");
        let scratch = tempfile::Builder::new().prefix("tutti-bench-").tempdir()?;
        let dir = self.connection.dir.as_deref().unwrap_or(scratch.path());
        let measure = async |queues: Vec<Queue>, cluster: Option<&mut Cluster>| match &scenario {
            Some(scenario) => self.play(scenario, queues, dir, cluster).await,
            None => self.measure(&queues, dir, cluster).await,
        };
        if !self.connection.api.url.is_empty() {
            ensure!(self.fault.is_empty(), "--fault works only on a cluster that the benchmark starts; drop --url");
            let store = self.keys.as_ref().context("--url needs --keys, to make batches and to check their proofs")?;
            let client = self.connection.client(PATIENTLY)?;
            if let Some(scenario) = &scenario {
                scenario::queues::prepare_running_cluster(scenario, &client).await?;
            }
            let queues = open_queues(&names, &client, store, circuits).await?;
            return measure(queues, None).await;
        }

        ensure!(self.fault.is_empty() || self.warmups > 0, "faults are timed by a calm batch, so keep a warm-up");
        let start = Instant::now();
        let mut cluster = match &scenario {
            Some(scenario) => self.start_for(scenario, dir, logs, circuits).await?,
            None => {
                Cluster::start(dir, &needs::cluster_for(&self.fault, self.cluster.clone())?, logs, circuits).await?
            }
        };
        needs::check_workers(&self.fault, cluster.fleet.workers)?;
        eprintln!("The cluster was ready in {:.1} s.", start.elapsed().as_secs_f64());
        println!("{}\n", cluster.keys.forecast(cluster.fleet)?);
        let queues = open_queues(&names, &cluster.client, &cluster.dir.join(KEYS).to_string_lossy(), circuits).await?;
        let faults = scenario.as_ref().map_or_else(|| self.fault.clone(), Scenario::kinds_of_fault);
        let strikes_leader = faults.into_iter().any(Fault::strikes_leader);
        // A client would wait for a dead coordinator for minutes.
        let watched =
            cluster.nodes(Role::Coordinator).filter(|_| !strikes_leader).map(|(_, node)| node.clone()).collect();
        let result = tokio::select! {
            result = measure(queues, Some(&mut cluster)) => result,
            node = usage::first_to_end(watched) => Err(anyhow!("{} ended by itself; see its log", node.name)),
        };
        cluster.stop().await;
        if result.is_err() && self.connection.dir.is_none() {
            eprintln!("The nodes' logs are kept in {}/logs.", scratch.keep().display());
        }
        result
    }

    fn queue_names<'a>(&'a self, scenario: Option<&'a Scenario>) -> Vec<&'a str> {
        if let Some(scenario) = scenario {
            return scenario.rollups.iter().flat_map(|rollups| &rollups.queues).map(String::as_str).collect();
        }
        if self.queues.is_empty() {
            return vec![self.connection.queue.as_deref().unwrap_or(DEFAULT_QUEUE)];
        }
        self.queues.iter().map(String::as_str).collect()
    }

    async fn measure(&self, queues: &[Queue], dir: &Path, cluster: Option<&mut Cluster>) -> Result<()> {
        let trials = self.prepare(queues, dir).await?;
        let cores = cores(queues, cluster.as_deref()).await?;
        let are_several = queues.len() > 1;
        let reports = queues.iter().map(|queue| Report::new(queue, are_several, cores, self.out.as_deref()));
        let mut reports = reports.collect::<Result<Vec<_>>>()?;
        report::print_heading();
        let mut calm = Duration::ZERO;
        for ((queue, trials), report) in queues.iter().zip(&trials).zip(&reports) {
            for trial in &trials[..self.warmups] {
                queue.client.prefer_leader().await;
                let record = trial.run(&queue.client, &queue.keys).await?;
                calm = record.wait();
                report.show(&record, "warm-up");
            }
        }
        self.wait_for_start().await?;
        let timed = Vec::from_iter(trials.iter().map(|trials| &trials[self.warmups..]));
        match cluster {
            Some(cluster) if !self.fault.is_empty() => {
                self.with_faults(cluster, timed[0], calm, &mut reports[0]).await?
            }
            cluster => {
                let before = cluster.as_deref().map(Usage::of);
                self.side_by_side(queues, &timed, &mut reports).await?;
                // The kernel cannot tell one queue's work from another's.
                if let [only] = &mut reports[..] {
                    only.usage = cluster.zip(before).map(|(cluster, before)| Usage::of(cluster).since(before));
                }
            }
        }
        reports.iter().try_for_each(Report::finish)?;
        if are_several { report::finish_several(&reports, self.out.as_deref()) } else { Ok(()) }
    }

    async fn wait_for_start(&self) -> Result<()> {
        if let Some(start) = self.start_at {
            let wait = start.checked_sub(SystemTime::UNIX_EPOCH.elapsed()?);
            tokio::time::sleep(wait.context("the batches were not ready by --start-at; give a later time")?).await;
        }
        Ok(())
    }

    /// Each queue's trials, warm-ups first.
    async fn prepare(&self, queues: &[Queue], dir: &Path) -> Result<Vec<Vec<Trial>>> {
        let mut trials = if self.files.is_empty() {
            self.generate(queues, dir).await?
        } else {
            ensure!(self.files.len() > self.warmups, "--files must hold more than the {} warm-ups", self.warmups);
            let read = |(k, file): (usize, &PathBuf)| {
                let (keys, body) = (&queues[0].keys, files::read(file)?.into());
                match self.filling(k, self.seed.unwrap_or_else(rand::random).wrapping_add(k as u64)) {
                    None => Trial::new(keys, body),
                    Some((Upload::FULL, filling)) => Trial::filled(keys, Upload::FULL, filling.spread(&body)),
                    Some(_) => Err(anyhow!("--files are as full as they are, so --fill takes only whole and 100")),
                }
            };
            vec![self.files.iter().enumerate().map(read).collect::<Result<_>>()?]
        };
        for (queue, trials) in queues.iter().zip(&mut trials) {
            let may_rewind = self.rewind || queue.keys.warning().is_some();
            for (k, trial) in trials.iter_mut().enumerate() {
                // Made-up batches follow on from each other, but the first need not follow the queue's last proof.
                trial.rewinds = may_rewind && (k == 0 || !self.files.is_empty());
                trial.next_keys = queue.next_keys.clone();
            }
        }
        Ok(trials)
    }

    /// Makes each queue's batches on a thread of its own. No two batches have the same seed.
    async fn generate(&self, queues: &[Queue], dir: &Path) -> Result<Vec<Vec<Trial>>> {
        let (first, count) = (self.seed.unwrap_or_else(rand::random), self.warmups as u64 + u64::from(self.batches));
        let total = count * queues.len() as u64;
        let bar = progress::bar(&format!("Making {total} batches from seed {first}"), total);
        let for_queue = async |(queue, place): (&Queue, u64)| {
            let mut trials = Vec::new();
            for k in 0..count {
                let (keys, state) = (queue.keys.clone(), generator_state(dir, &queue.name));
                let traffic = Traffic::full(first.wrapping_add(place * count + k));
                let filling = self.filling(k as usize, traffic.seed);
                trials.push(blocking(move || make_trial(&keys, &state, traffic, filling)).await?);
                bar.inc(1);
            }
            Ok(trials)
        };
        try_join_all(queues.iter().zip(0..).map(for_queue)).await
    }

    /// How the `k`th batch fills, unless it is sent whole. Warm-ups are.
    fn filling(&self, k: usize, seed: u64) -> Option<(Upload, Filling)> {
        let fill_time = self.fill_time?;
        let upload = self.fill[k.checked_sub(self.warmups)? % self.fill.len()];
        (upload != Upload::Whole).then(|| (upload, Filling::new(fill_time, seed)))
    }

    /// Sends to all the queues at once, each as if it were alone.
    async fn side_by_side(&self, queues: &[Queue], trials: &[&[Trial]], reports: &mut [Report<'_>]) -> Result<()> {
        let start = Instant::now();
        let send = async |(place, report): (usize, &mut Report<'_>)| {
            let Some(period) = self.every else { return back_to_back(&queues[place], trials[place], report).await };
            let delay = if self.stagger { period * place as u32 / queues.len() as u32 } else { Duration::ZERO };
            let first_seal = start + delay + self.fill_time.unwrap_or_default();
            at_a_cadence(&queues[place], trials[place], first_seal, period, report).await
        };
        try_join_all(reports.iter_mut().enumerate().map(send)).await.map(drop)
    }

    /// Each fault falls at a uniform moment of the filling and the last calm wait, and is repaired before the next batch.
    async fn with_faults(
        &self,
        cluster: &mut Cluster,
        trials: &[Trial],
        mut calm: Duration,
        report: &mut Report<'_>,
    ) -> Result<()> {
        let mut last = None;
        let mut hung = faults::Hung::default();
        let mut churn = faults::churn();
        let faults =
            self.fault.iter().cycle().map_while(|&it| if it == Fault::Churn { churn.next() } else { Some(it) });
        for (trial, fault) in trials.iter().zip(faults) {
            let hang = hung.prepare(cluster, fault).await?;
            cluster.client.prefer_leader().await;
            let delay = (trial.fill_time() + calm).mul_f64(rand::random());
            let mut record = run_with_fault(cluster, trial, fault, delay, last.as_ref()).await?;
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

async fn open_queues(names: &[&str], client: &Client, store: &str, circuits: &Arc<dyn Circuits>) -> Result<Vec<Queue>> {
    try_join_all(names.iter().map(|name| Queue::open(name, client, store, circuits))).await
}

/// The cores of all the workers.
async fn cores(queues: &[Queue], cluster: Option<&Cluster>) -> Result<u32> {
    match cluster {
        Some(cluster) => Ok(cluster.fleet.cores),
        None => Ok(Roster::of(&queues[0].client).await?.cores()),
    }
}

fn make_trial(keys: &Keys, state: &Path, traffic: Traffic, filling: Option<(Upload, Filling)>) -> Result<Trial> {
    let Some((upload, filling)) = filling else { return Trial::new(keys, keys.generate(state, traffic)?) };
    let fill = match upload {
        Upload::Whole | Upload::FULL => None,
        Upload::Filled { percent } => {
            let capacity = keys.recipe().params.get("capacity").and_then(|capacity| capacity.as_u64());
            let capacity = capacity.context("only a batch of payments can be part full; give --fill whole,100")?;
            Some((capacity * u64::from(percent) / 100) as u32)
        }
    };
    Trial::filled(keys, upload, keys.generate_over_time(state, Traffic { fill, ..traffic }, &filling)?)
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

async fn back_to_back(queue: &Queue, trials: &[Trial], report: &mut Report<'_>) -> Result<()> {
    let Queue { client, keys, .. } = queue;
    for trial in trials {
        client.prefer_leader().await;
        report.add(trial.run(client, keys).await?, "").await?;
    }
    Ok(())
}

/// Each batch is sealed, or sent whole, a `period` after the last. Uploads go in order. One that is held up by the one before has the delay counted in its wait.
async fn at_a_cadence<'a>(
    queue: &Queue,
    trials: &'a [Trial],
    start: Instant,
    period: Duration,
    report: &mut Report<'_>,
) -> Result<()> {
    let Queue { client, keys, .. } = queue;
    let submit = async |(trial, turn): (&'a Trial, u32)| {
        let due = start + period * turn;
        tokio::time::sleep_until(due - trial.fill_time()).await;
        client.prefer_leader().await;
        Trial::submit(trial, client, due).await
    };
    let saved = stream::iter(trials.iter().zip(0..)).then(submit);
    report_as_they_end(saved.map_ok(|saved| saved.finish(client, keys)).try_buffered(trials.len()), report).await
}

/// Reporting does not hold up the clocks that still run.
async fn report_as_they_end(records: impl Stream<Item = Result<Record>>, report: &mut Report<'_>) -> Result<()> {
    let (sender, mut receiver) = futures::channel::mpsc::unbounded();
    let reporting = async {
        while let Some(record) = receiver.next().await {
            report.add(record, "").await?;
        }
        Ok(())
    };
    tokio::try_join!(records.forward(futures::SinkExt::sink_err_into(sender)), reporting).map(drop)
}
