//! `tutti demo`: a small cluster, a few batches of payments, and one machine lost on the way.

use std::io::{IsTerminal, stderr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tutti_api::{BatchView, Cause, SliceView, Snapshot};
use tutti_client::Client;

use crate::bench::faults::Fault;
use crate::bench::trial::Trial;
use crate::bench::{report, run_with_fault};
use crate::keys::GENERATOR_STATE;
use crate::local::{self, Cluster};
use crate::{Circuits, Request, Traffic, logs, progress};

const FAULTS: [Fault; 4] = [Fault::Calm, Fault::Calm, Fault::Calm, Fault::Kill];
/// The circuit has five kinds of slice.
const SLICES_MIN: u32 = 8;
const SLICES_MAX: u32 = 16;
const ROUNDS: [&str; 5] = ["wires", "product", "quotient", "values", "opening"];
const LEGEND: &str = "\
wait              from sending a batch to holding its proof
saved             until the cluster said that the batch was safe on its disk
wires to opening  the five rounds of a proof, in ms
CPU               the processor time of all the workers together
÷ balanced        the wait, over what it would be if no core were ever idle
bytes/worker      the most that one worker sent
stand-ins         how often a worker took over tasks from a late or lost one";

const WATCH_POLL_PERIOD: Duration = Duration::from_millis(40);

pub async fn run(logs: &logs::Options, circuits: &Arc<dyn Circuits>) -> Result<()> {
    let cores = std::thread::available_parallelism()?.get() as u32;
    let busy_workers = (1 << cores.ilog2()).clamp(2, SLICES_MAX);
    let (slices, workers) = (busy_workers.max(SLICES_MIN), busy_workers + busy_workers.div_ceil(4));
    let circuit = Request { circuit: Some("rollup".into()), slices: Some(slices), ..Request::default() };
    let options = local::Options { circuit, workers: Some(workers), ..local::Options::default() };
    let dir = tempfile::Builder::new().prefix("tutti-demo-").tempdir()?;

    println!("Starting a coordinator and {workers} workers, each a process of its own, on {cores} cores.");
    let cluster = Cluster::start(dir.path(), &options, logs, circuits).await?;
    println!("They prove {}. The last batch loses a worker.", cluster.keys);
    cluster.keys.warning().iter().for_each(|warning| println!("{warning}."));
    report::print_heading();

    let mut last_wait = Duration::ZERO;
    for fault in FAULTS {
        let batch = cluster.keys.generate(&dir.path().join(GENERATOR_STATE), Traffic::full(rand::random()))?;
        let trial = Trial::new(&cluster.keys, batch)?;
        let record = tokio::select! {
            record = run_with_fault(&cluster, &trial, fault, last_wait / 3, None) => record?,
            never = watch(&cluster.client, cluster.keys.shape().active) => match never {},
        };
        report::print(&record, cluster.fleet.cores, "verified");
        last_wait = record.wait();
    }
    cluster.stop().await;
    println!("\n{LEGEND}\n\nEach proof is 1,152 bytes, whatever the batch's size.");
    println!("For a cluster that stays, with a dashboard:");
    println!("  cargo run --release -- up --dir cluster --circuit rollup");
    Ok(())
}

/// Shows a column for each slice, which rises with every round. Without a terminal, it names each round instead.
async fn watch(client: &Client, slices: u32) -> std::convert::Infallible {
    let bar = stderr().is_terminal().then(|| progress::bar("Proving", 5 * u64::from(slices)));
    let mut named = None;
    loop {
        if let Ok(Snapshot { batches, .. }) = client.snapshot().await
            && let Some(BatchView { slices, .. }) = batches.first()
        {
            let round = slices.iter().map(|slice| usize::from(slice.rounds_done)).min().unwrap_or_default().min(4);
            let title = format!("round {} of 5: {}", round + 1, ROUNDS[round]);
            if let Some(bar) = &bar {
                bar.set_position(slices.iter().map(|slice| u64::from(slice.rounds_done)).sum());
                bar.set_message(format!(
                    "{} {title}",
                    slices.iter().map(|slice| column(slice, round)).collect::<String>()
                ));
            } else if named.replace(round) != Some(round) {
                eprintln!("        … {title}");
            }
        }
        tokio::time::sleep(WATCH_POLL_PERIOD).await;
    }
}

fn column(slice: &SliceView, round: usize) -> char {
    let rounds_done = usize::from(slice.rounds_done);
    let lost = slice.stand_in == Some(Cause::Lost) && rounds_done <= round;
    if lost { '!' } else { ['▁', '▂', '▄', '▅', '▇', '█'][rounds_done.min(5)] }
}
