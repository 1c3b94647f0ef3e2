//! The trials, and the table of what they took.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ark_bn254::Fr;
use bytes::Bytes;
use futures::future::try_join_all;
use hex::FromHex;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};
use tutti_api::Stats;
use tutti_circuit::Recipe;
use tutti_circuit::random::{self, Random};
use tutti_client::{Client, Rewind};
use tutti_keys::{CurveName, KeySet, KeyStore, Secrecy};
use tutti_prover::Bn254;

use crate::circuit::{self, Circuits, Level};
use crate::cluster::{Cluster, cpu_of};
use crate::filling::Filling;
use crate::replies::Replies;
use crate::{Options, fleet};

const READY_POLL_PERIOD: Duration = Duration::from_millis(100);
/// The leader is killed when this share of a calm trial's wait has passed.
const KILL_AT: f64 = 0.6;

/// Makes a batch from a seed.
type Generator = Box<dyn Fn(u64) -> Bytes>;

pub async fn run(options: &Options) -> Result<()> {
    let scratch = tempfile::Builder::new().prefix("tutti-hollow-").tempdir()?;
    let dir = options.dir.as_deref().unwrap_or(scratch.path());
    let (recipe, generate) = circuit_for(options)?;
    std::fs::create_dir_all(dir.join("keys"))?;
    let store = KeyStore::open(&dir.join("keys").to_string_lossy())?;
    tutti_keys::setup(&store, CurveName::Bn254, &recipe, &Circuits, Secrecy::TestSeed, |_, _| {}).await?;
    let key = KeySet::open(store).await?.coordinator_key::<Bn254>().await?;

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
            fleet::start(options, key.shape().rows(), &cluster.listening, &cluster.credentials(), Replies::new(&key))?;
        }
        let queues = open_queues(&cluster, options.queues, patience).await?;
        anyhow::Ok((cluster, queues))
    };
    let (cluster, queues) = timeout(patience, start).await.context("the cluster did not get ready; see --dir")??;
    println!("The cluster was ready in {:.1} s.", began.elapsed().as_secs_f64());

    let arithmetic = (!options.real_workers).then(|| fleet::arithmetic(options));
    let mut bench = Bench { cluster, queues, generate, verifying_key: key.verifying_key(), arithmetic, patience };
    println!("{:8}{}", "trial", HEADINGS.map(|(heading, _)| format!("  {heading}")).concat());
    print_row("warm-up", bench.trial(1, None).await?);
    if options.fill_time.is_some() {
        let outcomes = Filling::new(options, &mut bench.cluster).await?.run(&bench.generate).await?;
        let count = outcomes.len();
        outcomes.into_iter().try_for_each(|outcome| bench.verify(outcome).map(drop))?;
        println!("All {count} proofs verify.");
        return Ok(());
    }
    let mut rows = Vec::new();
    for trial in 1..=options.trials {
        rows.push(bench.trial(options.queues as usize, None).await?);
        print_row(&trial.to_string(), rows[rows.len() - 1]);
    }
    let median: Row = std::array::from_fn(|column| {
        rows.sort_by(|a, b| a[column].total_cmp(&b[column]));
        rows[rows.len() / 2][column]
    });
    print_row("median", median);
    if options.kill_leader {
        let kill_after = Duration::from_secs_f64(median[WAIT] * KILL_AT);
        let killed = bench.trial(options.queues as usize, Some(kill_after)).await?;
        print_row("killed", killed);
        println!("The leader's death added {:.3} s.", killed[WAIT] - median[WAIT]);
    }
    println!("All {} proofs verify.", bench.queues.iter().map(|queue| queue.last_id).sum::<u64>());
    Ok(())
}

fn circuit_for(options: &Options) -> Result<(Recipe, Generator)> {
    let slices = options.slices;
    if options.real_workers {
        let params = random::Params { rows_log2: 4, slices, plain: false };
        let circuit = Random::<Fr>::new(params)?;
        return Ok((Recipe::new(params.kind(), &params), Box::new(move |seed| circuit.generate(seed))));
    }
    let input_bytes = options.body_mb * 1_000_000 / slices.max(1) as usize;
    let params = circuit::Params { slices, input_bytes, split_ms: options.split_ms };
    let circuit = Level::new(params)?;
    Ok((params.recipe(), Box::new(move |seed| circuit.generate(seed))))
}

/// Returns once every worker holds its keys.
async fn open_queues(cluster: &Cluster, count: u32, patience: Duration) -> Result<Vec<Queue>> {
    let client = cluster.client()?.with_patience(patience);
    while !client.status().await.is_ok_and(|status| status.ready) || !client.unready().await.is_empty() {
        sleep(READY_POLL_PERIOD).await;
    }
    let mut queues = vec![Queue { client: client.clone(), last_id: 0 }];
    for name in (1..count).map(|k| format!("queue-{k}")) {
        cluster.add_queue(&name).await?;
        queues.push(Queue { client: client.clone().for_queue(&name), last_id: 0 });
    }
    Ok(queues)
}

/// Each column's heading and decimals.
const HEADINGS: [(&str, usize); 10] = [
    (" wait s", 3),
    ("arithmetic s", 3),
    (" ratio", 2),
    ("  id s", 3),
    ("leader CPU s", 2),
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

struct Bench {
    cluster: Cluster,
    queues: Vec<Queue>,
    generate: Generator,
    verifying_key: Vec<u8>,
    /// That of one batch. For real workers it is what they report.
    arithmetic: Option<Duration>,
    patience: Duration,
}

struct Queue {
    client: Client,
    last_id: u64,
}

/// A batch that has its outcome.
struct Ended {
    saved_at: Instant,
    batch: tutti_api::Batch,
}

impl Bench {
    /// Sends a fresh batch to each of the first `queues` at once, and waits for all their proofs.
    async fn trial(&mut self, queues: usize, kill_after: Option<Duration>) -> Result<Row> {
        let (cluster, queues) = (&mut self.cluster, &mut self.queues[..queues]);
        let bodies = Vec::from_iter(queues.iter().map(|_| (self.generate)(rand::random())));
        for queue in queues.iter() {
            queue.client.prefer_leader().await;
        }
        let leader = cluster.place_of(&queues[0].client.status().await?.leader)?;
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
        let ended = timeout(self.patience, async { tokio::try_join!(prove, kill) }).await;
        let wait = began.elapsed().as_secs_f64();
        let (cpu, own_cpu) = (cluster.cpu()? - cpu, cpu_of(std::process::id())? - own_cpu);
        let alarms = cluster.alarms()? - alarms;
        let gave_up = || format!("gave up after {wait:.0} s, {cpu:.1?} of the leader's CPU and {alarms} false alarms");
        let (ended, ()) = ended.with_context(gave_up)?.with_context(gave_up)?;

        let saved = ended.iter().map(|it| it.saved_at - began).max().unwrap_or_default();
        let stats = ended.into_iter().map(|it| self.verify(it.batch)).collect::<Result<Vec<_>>>()?;
        let sum = |figure: fn(&Stats) -> f64| stats.iter().map(figure).sum::<f64>();
        let reported = sum(|it| it.proving.balanced_ms / 1e3);
        let arithmetic = self.arithmetic.map_or(reported, |each| each.as_secs_f64() * stats.len() as f64);
        Ok([
            wait,
            arithmetic,
            wait / arithmetic,
            saved.as_secs_f64(),
            cpu.as_secs_f64(),
            sum(|it| it.proving.combining_ms / 1e3),
            sum(|it| it.proving.stand_ins.into()),
            alarms as f64,
            sum(|it| it.sent.bytes_per_worker_max as f64),
            own_cpu.as_secs_f64(),
        ])
    }

    fn verify(&self, mut batch: tutti_api::Batch) -> Result<Stats> {
        let (stats, state) = (batch.stats.take(), batch.state.clone());
        let receipt = batch.into_receipt().with_context(|| format!("a batch has no proof: {state:?}"))?;
        let words = receipt.public_inputs.iter().map(|word| FromHex::from_hex(word.trim_start_matches("0x")));
        let proof = hex::decode(receipt.proof.trim_start_matches("0x"))?;
        let public_inputs = words.collect::<Result<Vec<_>, _>>()?;
        tutti_verifier::verify_bytes(&self.verifying_key, receipt.batch_id, &public_inputs, &proof)?;
        stats.context("a proof has no statistics")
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
