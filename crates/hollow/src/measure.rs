//! The trials, and the table of what they took.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ark_bn254::Fr;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hex::FromHex;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};
use tutti_api::Stats;
use tutti_circuit::Recipe;
use tutti_circuit::random::{self, Random};
use tutti_client::{Client, QueueSettings, Rewind};
use tutti_keys::{CurveName, FIRST_KEYS, KeySet, KeyStore, Secrecy};
use tutti_protocol::SrsId;
use tutti_prover::{Bn254, CoordinatorKey};

use crate::circuit::{self, Circuits, Level};
use crate::cluster::{Cluster, cpu_of};
use crate::filling::Filling;
use crate::replies::Replies;
use crate::{Options, fleet};

const READY_POLL_PERIOD: Duration = Duration::from_millis(100);
/// The leader is killed when this share of a calm trial's wait has passed.
const KILL_AT: f64 = 0.6;
/// The keys of the small queues.
const SMALL_FOLDER: &str = "small";
const SMALL_SLICES: u32 = 96;
const ADDED_AT_ONCE: usize = 8;

/// Makes a batch from a seed.
type Generator = Box<dyn Fn(u64) -> Bytes>;

pub async fn run(options: &Options) -> Result<()> {
    let scratch = tempfile::Builder::new().prefix("tutti-hollow-").tempdir()?;
    let dir = options.dir.as_deref().unwrap_or(scratch.path());
    let large = Keys::make(options, &dir.join("keys"), FIRST_KEYS, options.slices).await?;
    let mut kinds = vec![(large.clone(), options.queues)];
    if options.small_queues > 0 {
        let small = Keys::make(options, &dir.join("keys").join(SMALL_FOLDER), SMALL_FOLDER, SMALL_SLICES).await?;
        anyhow::ensure!(small.srs != large.srs, "with --small-queues, give --slices of another power of two");
        kinds.push((small, options.small_queues));
    }

    let (began, patience) = (Instant::now(), Duration::from_secs(options.patience));
    let start = async {
        let mut cluster = Cluster::start(
            dir,
            if options.kill_leader || options.fill_time.is_some() { 3 } else { 1 },
            options.workers,
        )
        .await?;
        if options.real_workers {
            cluster.start_real_workers(options.workers, options.cores)?;
        } else {
            let replies = BTreeMap::from_iter(kinds.iter().map(|(keys, _)| (keys.srs, Replies::new(&keys.key))));
            fleet::start(options, large.key.shape().rows(), &cluster.listening, &cluster.credentials(), replies)?;
        }
        let queues = open_queues(&cluster, &kinds, options.idle_queues, patience).await?;
        anyhow::Ok((cluster, queues))
    };
    let (cluster, queues) = timeout(patience, start).await.context("the cluster did not get ready; see --dir")??;
    println!("The cluster was ready in {:.1} s.", began.elapsed().as_secs_f64());

    let mut bench = Bench { cluster, queues, options, patience };
    let sending = bench.queues.len();
    println!("{:8}{}", "trial", HEADINGS.map(|(heading, _)| format!("  {heading}")).concat());
    print_row("warm-up", bench.trial(if options.small_queues > 0 { sending } else { 1 }, None).await?);
    if options.fill_time.is_some() {
        let outcomes = Filling::new(options, &mut bench.cluster).await?.run(&large.generate).await?;
        let count = outcomes.len();
        outcomes.into_iter().try_for_each(|outcome| large.verify(outcome).map(drop))?;
        println!("All {count} proofs verify.");
        return Ok(());
    }
    let mut rows = Vec::new();
    for trial in 1..=options.trials {
        rows.push(bench.trial(sending, None).await?);
        print_row(&trial.to_string(), rows[rows.len() - 1]);
    }
    let median: Row = std::array::from_fn(|column| {
        rows.sort_by(|a, b| a[column].total_cmp(&b[column]));
        rows[rows.len() / 2][column]
    });
    print_row("median", median);
    if options.kill_leader {
        let kill_after = Duration::from_secs_f64(median[WAIT] * KILL_AT);
        let killed = bench.trial(sending, Some(kill_after)).await?;
        print_row("killed", killed);
        println!("The leader's death added {:.3} s.", killed[WAIT] - median[WAIT]);
    }
    println!("All {} proofs verify.", bench.queues.iter().map(|queue| queue.last_id).sum::<u64>());
    Ok(())
}

/// One set of keys, and its batches.
struct Keys {
    folder: &'static str,
    srs: SrsId,
    slices: u32,
    key: CoordinatorKey<Bn254>,
    generate: Generator,
}

impl Keys {
    async fn make(options: &Options, dir: &std::path::Path, folder: &'static str, slices: u32) -> Result<Rc<Keys>> {
        let (recipe, generate) = circuit_for(options, slices)?;
        std::fs::create_dir_all(dir)?;
        let store = KeyStore::open(&dir.to_string_lossy())?;
        tutti_keys::setup(&store, CurveName::Bn254, &recipe, &Circuits, Secrecy::TestSeed, |_, _| {}).await?;
        let set = KeySet::open(store).await?;
        Ok(Rc::new(Keys { folder, srs: set.manifest.srs(), slices, key: set.coordinator_key().await?, generate }))
    }

    fn verify(&self, mut batch: tutti_api::Batch) -> Result<Stats> {
        let (stats, state) = (batch.stats.take(), batch.state.clone());
        let receipt = batch.into_receipt().with_context(|| format!("a batch has no proof: {state:?}"))?;
        let words = receipt.public_inputs.iter().map(|word| FromHex::from_hex(word.trim_start_matches("0x")));
        let proof = hex::decode(receipt.proof.trim_start_matches("0x"))?;
        let public_inputs = words.collect::<Result<Vec<_>, _>>()?;
        tutti_verifier::verify_bytes(&self.key.verifying_key(), receipt.batch_id, &public_inputs, &proof)?;
        stats.context("a proof has no statistics")
    }
}

fn circuit_for(options: &Options, slices: u32) -> Result<(Recipe, Generator)> {
    if options.real_workers {
        let params = random::Params { rows_log2: 4, slices, plain: false };
        let circuit = Random::<Fr>::new(params)?;
        return Ok((Recipe::new(params.kind(), &params), Box::new(move |seed| circuit.generate(seed))));
    }
    let input_bytes = options.body_mb * 1_000_000 / options.slices.max(1) as usize;
    let params = circuit::Params { slices, input_bytes, split_ms: options.split_ms };
    let circuit = Level::new(params)?;
    Ok((params.recipe(), Box::new(move |seed| circuit.generate(seed))))
}

/// Adds so many queues for each set of keys, and the idle ones. Returns all but those, once every worker holds its keys.
async fn open_queues(
    cluster: &Cluster,
    kinds: &[(Rc<Keys>, u32)],
    idle: u32,
    patience: Duration,
) -> Result<Vec<Queue>> {
    let client = &cluster.client()?.with_patience(patience);
    let until_ready = async |client: &Client| {
        while !client.status().await.is_ok_and(|status| status.ready) || !client.unready().await.is_empty() {
            sleep(READY_POLL_PERIOD).await;
        }
    };
    until_ready(client).await;
    let sending = Vec::from_iter(kinds.iter().flat_map(|(keys, count)| (0..*count).map(move |_| keys)));
    let all = sending.iter().copied().chain((0..idle).map(|_| &kinds[kinds.len() - 1].0));
    let add = async |(k, keys): (usize, &Rc<Keys>)| {
        let settings = QueueSettings { keys: Some(keys.folder.into()), force: true, ..QueueSettings::default() };
        client.add_queue(&format!("queue-{k}"), &settings).await
    };
    stream::iter(all.enumerate().skip(1)).map(add).buffered(ADDED_AT_ONCE).try_collect::<Vec<_>>().await?;
    let mut queues = Vec::new();
    for (k, keys) in sending.into_iter().enumerate() {
        let client = if k == 0 { client.clone() } else { client.clone().for_queue(&format!("queue-{k}")) };
        queues.push(Queue { client, keys: keys.clone(), last_id: 0 });
    }
    for queue in [&queues[0], &queues[queues.len() - 1]] {
        until_ready(&queue.client).await;
    }
    Ok(queues)
}

/// Each column's heading and decimals.
const HEADINGS: [(&str, usize); 13] = [
    (" wait s", 3),
    ("arithmetic s", 3),
    (" ratio", 2),
    ("  id s", 3),
    ("leader CPU s", 2),
    ("scheduler's", 2),
    ("peak MiB", 0),
    ("statuses", 0),
    ("combining s", 3),
    ("  moves", 0),
    ("false alarms", 0),
    ("bytes/worker", 0),
    ("own CPU s", 2),
];
const WAIT: usize = 0;
type Row = [f64; HEADINGS.len()];

fn print_row(name: &str, row: Row) {
    let cell = |(value, (heading, decimals)): (f64, (&str, usize))| format!("  {value:0$.decimals$}", heading.len());
    println!("{name:8}{}", row.into_iter().zip(HEADINGS).map(cell).collect::<String>());
}

struct Bench<'a> {
    cluster: Cluster,
    queues: Vec<Queue>,
    options: &'a Options,
    patience: Duration,
}

struct Queue {
    client: Client,
    keys: Rc<Keys>,
    last_id: u64,
}

/// A batch that has its outcome.
struct Ended {
    saved_at: Instant,
    batch: tutti_api::Batch,
}

impl Bench<'_> {
    /// Sends a fresh batch to each of the first `queues` at once, and waits for all their proofs.
    async fn trial(&mut self, queues: usize, kill_after: Option<Duration>) -> Result<Row> {
        let (cluster, queues) = (&mut self.cluster, &mut self.queues[..queues]);
        let bodies = Vec::from_iter(queues.iter().map(|queue| (queue.keys.generate)(rand::random())));
        for queue in queues.iter() {
            queue.client.prefer_leader().await;
        }
        let leader = cluster.place_of(&queues[0].client.status().await?.leader)?;
        let (reader, scheduler_cpu, mut statuses) = (queues[0].client.clone(), cluster.scheduler_cpu()?, 0);
        let (alarms, cpu, own_cpu) = (cluster.alarms()?, cluster.cpu()?, cpu_of(std::process::id())?);

        let began = Instant::now();
        let prove = try_join_all(queues.iter_mut().zip(bodies).map(|(queue, body)| queue.prove(body)));
        let kill = async {
            if let Some(delay) = kill_after {
                sleep(delay).await;
                cluster.signal(leader, Signal::KILL)?;
            }
            Ok(())
        };
        let read = async {
            loop {
                statuses += u32::from(reader.queues().await.is_ok());
            }
        };
        let ended = tokio::select! {
            ended = timeout(self.patience, async { tokio::try_join!(prove, kill) }) => ended,
            never = read, if self.options.read_status => never,
        };
        let wait = began.elapsed().as_secs_f64();
        let (cpu, own_cpu) = (cluster.cpu()? - cpu, cpu_of(std::process::id())? - own_cpu);
        let (alarms, scheduler_cpu) =
            (cluster.alarms()? - alarms, cluster.scheduler_cpu()?.saturating_sub(scheduler_cpu));
        let gave_up = || format!("gave up after {wait:.0} s, {cpu:.1?} of the leader's CPU and {alarms} false alarms");
        let (ended, ()) = ended.with_context(gave_up)?.with_context(gave_up)?;

        let saved = ended.iter().map(|it| it.saved_at - began).max().unwrap_or_default();
        let stats = ended
            .into_iter()
            .zip(&*queues)
            .map(|(it, queue)| queue.keys.verify(it.batch))
            .collect::<Result<Vec<_>>>()?;
        let sum = |figure: fn(&Stats) -> f64| stats.iter().map(figure).sum::<f64>();
        let reported = sum(|it| it.proving.balanced_ms / 1e3);
        let ideal = fleet::arithmetic(self.options, queues.iter().map(|queue| queue.keys.slices).sum());
        let arithmetic = if self.options.real_workers { reported } else { ideal.as_secs_f64() };
        Ok([
            wait,
            arithmetic,
            wait / arithmetic,
            saved.as_secs_f64(),
            cpu.as_secs_f64(),
            scheduler_cpu.as_secs_f64(),
            cluster.memory_peak_mib()? as f64,
            statuses.into(),
            sum(|it| it.proving.combining_ms / 1e3),
            sum(|it| it.proving.stand_ins.into()),
            alarms as f64,
            sum(|it| it.sent.bytes_per_worker_max as f64),
            own_cpu.as_secs_f64(),
        ])
    }
}

impl Queue {
    async fn prove(&mut self, body: Bytes) -> Result<Ended> {
        self.last_id += 1;
        self.client.submit_as(self.last_id, body, Rewind::No).await?;
        let saved_at = Instant::now();
        Ok(Ended { saved_at, batch: self.client.outcome(self.last_id).await? })
    }
}
