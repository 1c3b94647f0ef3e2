//! The worker daemon: a thin shell of sockets, threads and disk around the scheduler's [`Agenda`].
//!
//! Three kinds of thread share one agenda (`shared`). The network task keeps a link to every coordinator, and takes
//! orders from the leader (`uplink`). The compute threads run tasks (`compute`). The key thread fetches and loads keys
//! (`key_thread`). None of them waits for another's work, so a busy worker still answers probes, and work goes on while
//! the leader changes.
//!
//! A process proves with one set of keys. During a change of keys, `ahead` prefetches the next set to disk, and
//! `switch` restarts the process with it.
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

mod ahead;
mod compute;
mod fault;
mod key_thread;
mod loaded;
mod memory;
mod options;
mod pools;
mod shared;
mod switch;
mod uplink;
mod usage;
mod watchdog;

use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};
use tutti_kernels::Backend;
use tutti_keys::{Cache, Catalog, CurveName, FIRST_KEYS, INSECURE_WARNING, KeySet, KeyStore, NamedCurve};
use tutti_net::credentials::workers;
use tutti_net::{Connector, host};
use tutti_protocol::{Hello, NamedKeys};
use tutti_prover::{Bls12_381, Bn254, Prover, Task};
use tutti_scheduler::{Agenda, Machine};

use crate::ahead::Ahead;
use crate::compute::Compute;
pub use crate::fault::Fault;
use crate::fault::FaultInjector;
use crate::loaded::LoadedKeys;
pub use crate::memory::{PROGRAM_MIB, default_mib, machine_mib, prover_bytes, useful_mib};
pub use crate::options::Options;
use crate::pools::Pools;
use crate::shared::SharedAgenda;

/// How long a worker that was asked to stop waits for the leader to take its slices away.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(80);
const STORE_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// At this niceness, fetching keys and warming caches get about a tenth of a core that is also proving. At a lower
/// priority, other programs could starve them.
const KEY_THREAD_NICENESS: i32 = 10;
/// What an order may hold besides a slice's input.
const ORDER_EXTRA_BYTES_MAX: usize = 1 << 20;

/// Runs a worker until it is dismissed. SIGTERM drains it first; SIGINT, or a second SIGTERM, stops it at once.
///
/// To go over to other keys, it executes this same program again, with the same arguments.
pub async fn run(options: Options, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    tutti_kernels::unmap_large_blocks_when_freed();
    switch::restore_process_name();
    let name = options.name.clone().or_else(|| workers::own_name(&options.credentials)).unwrap_or_else(host::name);
    let (credentials, own_name) = (options.credentials.clone(), name.clone());
    let connector = Connector::reloading(move || workers::identity(&credentials, &own_name))?;
    let first_keys = open_keys(KeyStore::open(&options.keys)?.with_own_copy(&options.data_dir)?).await?;
    let hello = Hello {
        keys: first_keys.manifest.digest().0,
        name,
        host: options.host.clone().unwrap_or_else(host::name),
        kernels: Backend::current().name().into(),
        release: tutti_protocol::RELEASE.into(),
    };
    let keys_name = switch::remembered(&options.data_dir);
    let worker = Worker { options, catalog, connector, hello, first_keys, keys_name };
    let Worker { options, connector, hello, keys_name, .. } = &worker;
    let wanted = match worker.open_and_serve().await {
        Ok(Ending::Stopped) => return Ok(()),
        Ok(Ending::Hung) => anyhow::bail!(
            "a task has hung for {} s; start the worker again, or raise --hang-limit if it was only slow",
            options.hang_limit
        ),
        Ok(Ending::OtherKeysWanted(name)) if name == *keys_name => Err(tutti_keys::Error::Replaced(name))?,
        Ok(Ending::OtherKeysWanted(name)) => name,
        Err(error) => {
            let wanted = loop {
                let wanted = switch::ask_leader(connector, &options.coordinators, hello).await;
                if wanted.is_some() || !may_be_wrong_keys(&error) {
                    break wanted;
                }
                warn!("cannot open the keys `{keys_name}`; waiting for a leader to name the right ones: {error:#}");
                tokio::time::sleep(STORE_RETRY_PAUSE).await;
            };
            wanted.filter(|name| name != keys_name).ok_or(error)?
        }
    };
    switch::restart_with(&wanted, &options.data_dir)
}

/// Whether the keys that the worker tried do not exist. They may have been removed, or their name damaged on its disk.
fn may_be_wrong_keys(error: &anyhow::Error) -> bool {
    use tutti_keys::Error::{Asset, Missing, Name};
    matches!(error.downcast_ref(), Some(Name(_) | Missing(_) | Asset(_)))
}

/// The settings and handles of a worker that do not depend on the curve. The curve is known once the keys are open.
struct Worker {
    options: Options,
    catalog: Arc<dyn Catalog>,
    connector: Connector,
    hello: Hello,
    /// The keys at the top of the store.
    first_keys: KeySet,
    /// The name of the keys that this process proves with.
    keys_name: String,
}

/// Why a worker has stopped serving.
enum Ending {
    Stopped,
    Hung,
    /// The leader proves with the keys of this name.
    OtherKeysWanted(String),
}

impl Worker {
    async fn open_and_serve(&self) -> anyhow::Result<Ending> {
        let keys = match self.keys_name.as_str() {
            FIRST_KEYS => self.first_keys.clone(),
            // A store may never say that a name is wrong, so the leader is asked meanwhile.
            name => tokio::select! {
                keys = open_keys(self.first_keys.store.named(name)?) => keys?,
                wanted = self.until_leader_names_other_keys() => return Ok(Ending::OtherKeysWanted(wanted)),
            },
        };
        if keys.manifest.is_insecure() {
            warn!("{INSECURE_WARNING}");
        }
        match keys.manifest.curve {
            CurveName::Bn254 => self.serve::<Bn254>(&keys.into()).await,
            CurveName::Bls12_381 => self.serve::<Bls12_381>(&keys.into()).await,
        }
    }

    async fn until_leader_names_other_keys(&self) -> String {
        loop {
            tokio::time::sleep(STORE_RETRY_PAUSE).await;
            let wanted = switch::ask_leader(&self.connector, &self.options.coordinators, &self.hello).await;
            if let Some(name) = wanted.filter(|name| *name != self.keys_name) {
                return name;
            }
        }
    }

    async fn serve<C: NamedCurve>(&self, keys: &Arc<KeySet>) -> anyhow::Result<Ending> {
        let (ahead, batch_bytes_max) = start::<C>(self, keys)?;
        let shared = ahead.shared.clone();
        let frame_bytes_max = batch_bytes_max.saturating_add(ORDER_EXTRA_BYTES_MAX);
        for address in self.options.coordinators.clone() {
            let uplink = uplink::Uplink {
                address,
                connector: self.connector.clone(),
                hello: self.hello.clone(),
                frame_bytes_max,
            };
            tokio::spawn(uplink.maintain(shared.clone()));
        }
        tokio::spawn(report_store_problems(keys.store.clone(), shared.clone()));
        tokio::select! {
            ending = until_asked_to_stop(&shared) => ending,
            () = shared.watchdog.until_hung(self.options.hang_limit) => Ok(Ending::Hung),
            Err(error) = ahead.follow_plans() => Err(error),
        }
    }
}

async fn open_keys(store: KeyStore) -> Result<KeySet, tutti_keys::Error> {
    loop {
        match KeySet::open(store.clone()).await {
            Err(error @ tutti_keys::Error::Unreachable { .. }) => warn!("{error}"),
            opened => return opened,
        }
        tokio::time::sleep(STORE_RETRY_PAUSE).await;
    }
}

/// Reports to the leader the problems that fetches have met in the key store, whenever they change.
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
fn start<C: NamedCurve>(worker: &Worker, keys: &Arc<KeySet>) -> anyhow::Result<(Ahead<C>, usize)> {
    let Worker { options, catalog, .. } = worker;
    // Everything runs in some pool of ours. Rayon's global one would have a thread for each core, in each of a host's
    // workers.
    let setup_pool = pools::new_pool("setup", options.threads.unwrap_or_default(), options.nice)?;
    let cache = Arc::new(Cache::open(&options.data_dir, options.shared_dir.as_deref(), keys.clone())?);
    let circuit = setup_pool.install(|| cache.key_set().checked_circuit::<C>(&**catalog))?;
    let batch_bytes_max = circuit.batch_bytes_max();
    let shape = circuit.shape();
    let threads = setup_pool.current_num_threads();
    let footprint = circuit.footprint();
    let budget_bytes = memory::budget_bytes::<C>(options, &*circuit, threads)?;
    let prover = setup_pool.install(|| Prover::<C>::new(circuit, budget_bytes, threads));
    if !footprint.own_templates {
        // Warm the caches before any slice is assigned. Nearly all slices share one template, and the first and last
        // are the likeliest not to, so take the middle one. The caches outlast the second call, which releases the
        // slice.
        setup_pool.install(|| prover.set_expected_slices(&[shape.active / 2]));
        setup_pool.install(|| prover.set_expected_slices(&[]));
    }
    info!(threads, runs_max = prover.runs_max(), "ready to prove");

    let (runs_max, runs_max_with_caches) = (prover.runs_max(), prover.runs_max_with_caches());
    let machine = Machine { cores: threads as u32, runs_max, runs_max_with_caches };
    // The agenda always has the full table. If the circuit has no fifth powers, the leader never asks for `h3` and
    // `h4`.
    let agenda = Agenda::new(Arc::new(Task::table::<C>(false)), machine, rand::random(), cache.held());
    let own_keys = NamedKeys { name: worker.keys_name.clone(), manifest: keys.manifest.digest().0 };
    let keys = Arc::new(LoadedKeys::new(cache.clone()));
    let shared = Arc::new(SharedAgenda::new(agenda, keys.clone(), own_keys));
    let (pools, fault_injector) = (Pools::default(), options.misbehave.map(FaultInjector::new));
    let compute = Arc::new(Compute { shared: shared.clone(), prover, keys, pools, fault_injector });
    // Each compute thread is a rayon pool of one thread. The pool's handle can be dropped, since a pool lives until its
    // job returns. A panic in the job stops the process.
    for _ in 0..threads {
        let compute = compute.clone();
        pools::new_pool("prove", 1, options.nice)?.spawn(move || compute.serve());
    }
    pools::new_pool("keys", threads, options.nice + KEY_THREAD_NICENESS)?.spawn(move || key_thread::serve(&compute));
    let ahead = Ahead {
        options: options.clone(),
        catalog: catalog.clone(),
        store: worker.first_keys.store.clone(),
        shared,
        in_use: cache,
        threads,
        runtime: tokio::runtime::Handle::current(),
    };
    Ok((ahead, batch_bytes_max))
}

async fn until_asked_to_stop<C: NamedCurve>(shared: &SharedAgenda<C>) -> anyhow::Result<Ending> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let drain_or_switch = async {
        tokio::select! {
            biased;
            _ = terminate.recv() => {}
            name = shared.other_keys_wanted() => return Ending::OtherKeysWanted(name),
        }
        if shared.has_leader() {
            info!("draining");
            shared.update(Agenda::drain);
            tokio::select! {
                _ = tokio::time::timeout(DRAIN_TIME_MAX, terminate.recv()) => {}
                _ = shared.other_keys_wanted() => {}
            }
        }
        Ending::Stopped
    };
    tokio::select! {
        () = shared.dismissed() => info!("dismissed"),
        ending = drain_or_switch => return Ok(ending),
        _ = interrupt.recv() => {}
    }
    Ok(Ending::Stopped)
}
