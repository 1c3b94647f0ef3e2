//! The worker daemon: a thin shell of sockets, threads and disk around the scheduler's [`Agenda`].
//!
//! Three parties use one `SharedAgenda`. The network task talks to every coordinator and obeys the leader.
//! The compute threads run tasks. The key thread fills the disk. None of them waits for another's work, so a busy
//! worker still answers, and work goes on while the leader changes.
//!
//! A worker saves nothing that matters: with an empty disk it fetches its keys again.
//!
//! This crate knows nothing of coordinators' insides, the ledger or batch ids.
//!
//! # Example
//!
//! A program that is only a worker. `tutti::main` does this for `tutti worker`.
//!
//! ```
//! use std::sync::Arc;
//! use clap::Parser;
//!
//! #[derive(Parser)]
//! struct Cli {
//!     #[command(flatten)]
//!     options: tutti_worker::Options,
//! }
//!
//! async fn serve(cli: Cli, circuits: Arc<dyn tutti_keys::Catalog>) -> anyhow::Result<()> {
//!     tutti_worker::run(cli.options, circuits).await
//! }
//!
//! let line = "worker --coordinators alpha:7701 --keys keys --credentials credentials --data-dir data";
//! let cli = Cli::try_parse_from(line.split(' '))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod compute;
mod fault;
mod fetch;
mod loaded;
mod memory;
mod options;
mod pools;
mod shared;
mod uplink;
mod usage;
mod watchdog;

use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};
use tutti_kernels::Backend;
use tutti_keys::{Cache, Catalog, CurveName, INSECURE_WARNING, KeySet, KeyStore, NamedCurve};
use tutti_net::credentials::workers;
use tutti_net::{Connector, host};
use tutti_protocol::Hello;
use tutti_prover::{Bls12_381, Bn254, Prover, Task};
use tutti_scheduler::{Agenda, Machine};

use crate::compute::Compute;
pub use crate::fault::Fault;
use crate::fault::Saboteur;
use crate::loaded::LoadedKeys;
pub use crate::memory::{default_mib, machine_mib};
pub use crate::options::Options;
use crate::pools::Pools;
use crate::shared::SharedAgenda;

/// How long a worker that was asked to stop waits for the leader to take its slices away.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(80);
const STORE_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// The part of the memory budget that is not the prover's: stacks, links and buffers.
pub const PROCESS_MIB: usize = 6;
/// Fetching keys and warming up take a tenth of a core that is proving. With less, other programs could starve them.
const KEY_THREAD_NICENESS: i32 = 10;
/// What an order may hold besides a slice's input.
const ORDER_EXTRA_BYTES_MAX: usize = 1 << 20;

/// Runs a worker until it is dismissed. SIGTERM drains it first; SIGINT, or a second SIGTERM, stops it at once.
pub async fn run(mut options: Options, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    tutti_kernels::unmap_large_blocks_when_freed();
    let credentials = options.credentials.clone();
    let name = options.name.get_or_insert_with(|| workers::own_name(&credentials).unwrap_or_else(host::name)).clone();
    let connector = Connector::reloading(move || workers::identity(&credentials, &name))?;
    let keys = Arc::new(open_keys(&options).await?);
    if keys.manifest.is_insecure() {
        warn!("{INSECURE_WARNING}");
    }
    match keys.manifest.curve {
        CurveName::Bn254 => serve::<Bn254>(options, connector, &keys, &*catalog).await,
        CurveName::Bls12_381 => serve::<Bls12_381>(options, connector, &keys, &*catalog).await,
    }
}

async fn serve<C: NamedCurve>(
    options: Options,
    connector: Connector,
    keys: &Arc<KeySet>,
    catalog: &dyn Catalog,
) -> anyhow::Result<()> {
    let (shared, batch_bytes_max) = start::<C>(&options, keys, catalog)?;
    let hello = Hello {
        keys: keys.manifest.digest().0,
        name: options.name.expect("`run` has chosen it"),
        host: options.host.unwrap_or_else(host::name),
        kernels: Backend::current().name().into(),
        release: tutti_protocol::RELEASE.into(),
    };
    let frame_bytes_max = batch_bytes_max.saturating_add(ORDER_EXTRA_BYTES_MAX);
    for address in options.coordinators {
        let uplink = uplink::Uplink { address, connector: connector.clone(), hello: hello.clone(), frame_bytes_max };
        tokio::spawn(uplink.maintain(shared.clone()));
    }
    tokio::spawn(report_store_problems(keys.store.clone(), shared.clone()));
    let seconds = options.hang_limit;
    tokio::select! {
        stopped = stop_when_asked(&shared) => stopped,
        () = shared.watchdog.until_hung(seconds) => {
            anyhow::bail!("a task has hung for {seconds} s; start the worker again, or raise --hang-limit if it was only slow")
        }
    }
}

async fn open_keys(options: &Options) -> Result<KeySet, tutti_keys::Error> {
    let store = KeyStore::open(&options.keys)?.with_own_copy(&options.data_dir)?;
    loop {
        match KeySet::open(store.clone()).await {
            Err(error @ tutti_keys::Error::Unreachable { .. }) => warn!("{error}"),
            opened => return opened,
        }
        tokio::time::sleep(STORE_RETRY_PAUSE).await;
    }
}

/// Passes on what the fetches have found wrong with the key store. Nothing is sent unless that changes.
async fn report_store_problems<C: NamedCurve>(store: KeyStore, shared: Arc<SharedAgenda<C>>) {
    let mut reported = Vec::new();
    loop {
        let problems = store.problems();
        if problems != reported {
            reported = problems.clone();
            shared.update(|agenda, reports| agenda.set_problems(problems, reports));
        }
        tokio::time::sleep(STORE_RETRY_PAUSE).await;
    }
}

/// Readies the prover and starts the threads, so that the worker is of use from the moment that it joins.
fn start<C: NamedCurve>(
    options: &Options,
    keys: &Arc<KeySet>,
    catalog: &dyn Catalog,
) -> anyhow::Result<(Arc<SharedAgenda<C>>, usize)> {
    // Everything runs in some pool of ours. Rayon's global one would have a thread for each core, in each of a host's
    // workers.
    let setup_pool = pools::new_pool("setup", options.threads.unwrap_or_default(), options.nice)?;
    let cache = Arc::new(Cache::open(&options.data_dir, options.shared_dir.as_deref(), keys.clone())?);
    let circuit = setup_pool.install(|| cache.key_set().checked_circuit::<C>(catalog))?;
    let batch_bytes_max = circuit.batch_bytes_max();
    let shape = circuit.shape();
    let threads = setup_pool.current_num_threads();
    let footprint = circuit.footprint();
    let needed_mib =
        Prover::<C>::memory_bytes_useful(&shape, footprint, 1, threads).start().div_ceil(1 << 20) + PROCESS_MIB;
    let memory_mib = options.memory.map_or_else(|| memory::default_mib(threads), Ok)?;
    anyhow::ensure!(memory_mib >= needed_mib, "a slice of this circuit needs --memory {needed_mib} or more");
    let budget_bytes = (memory_mib - PROCESS_MIB).saturating_mul(1 << 20);
    let prover = setup_pool.install(|| Prover::<C>::new(circuit, budget_bytes, threads));
    if !footprint.own_templates {
        // Nearly all slices are alike, and the first and last are the likeliest not to be.
        setup_pool.install(|| prover.expect(&[shape.active / 2]));
        setup_pool.install(|| prover.expect(&[]));
    }
    info!(threads, runs_max = prover.runs_max(), "ready to prove");

    let (runs_max, runs_beside_caches) = (prover.runs_max(), prover.runs_beside_caches());
    let machine = Machine { cores: threads as u32, runs_max, runs_beside_caches };
    // The leader knows whether the gates are plain, and then asks for fewer of these tasks.
    let agenda = Agenda::new(Arc::new(Task::table::<C>(false)), machine, rand::random(), cache.held());
    let keys = Arc::new(LoadedKeys::new(cache));
    let shared = Arc::new(SharedAgenda::new(agenda, keys.clone()));
    let (pools, saboteur) = (Pools::default(), options.misbehave.map(Saboteur::new));
    let compute = Arc::new(Compute { shared: shared.clone(), prover, keys, pools, saboteur });
    // A pool lives as long as a job that it runs, and a panic in the job stops the process.
    for _ in 0..threads {
        let compute = compute.clone();
        pools::new_pool("prove", 1, options.nice)?.spawn(move || compute.serve());
    }
    pools::new_pool("keys", threads, options.nice + KEY_THREAD_NICENESS)?.spawn(move || fetch::serve(&compute));
    Ok((shared, batch_bytes_max))
}

async fn stop_when_asked<C: NamedCurve>(shared: &SharedAgenda<C>) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let drain = async {
        terminate.recv().await;
        if shared.has_leader() {
            info!("draining");
            shared.update(Agenda::drain);
            let _ = tokio::time::timeout(DRAIN_TIME_MAX, terminate.recv()).await;
        }
    };
    tokio::select! {
        () = shared.dismissed() => info!("dismissed"),
        () = drain => {}
        _ = interrupt.recv() => {}
    }
    Ok(())
}
