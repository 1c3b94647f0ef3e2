//! The worker daemon: a thin shell of sockets, threads and disk around the scheduler's [`Agenda`].
//!
//! All its threads share one agenda (`shared`). The network's thread keeps a link to every coordinator, and takes orders
//! from the leader (`uplink`). The compute threads run tasks (`compute`). Others open the sets of keys that the leader
//! names (`sets`), fetch the slices' keys (`fetcher`), and keep sets warm (`key_thread`). None of them waits for
//! another's work, so a busy worker still answers probes, and work goes on while the leader changes. A circuit's own
//! code, which may crash or hang on an input, runs in child processes ([`tutti_executor`]).
//!
//! A worker proves with any number of sets of keys, on both curves at once (`prover`), within one budget (`memory`). Only
//! some are in memory at a time (`residence`).
//!
//! A worker's disk is safe to lose: it fetches its keys again.
//!
//! This crate knows nothing of coordinators' insides or batch ids. Of ledgers it knows only which one each coordinator
//! keeps, so that it serves no more than one (`ledgers`).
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
//!     // The worker starts this same program again to build witnesses.
//!     if tutti_executor::is_executor() {
//!         tutti_executor::serve(&*circuits);
//!     }
//!     tutti_worker::run(cli.options, circuits).await
//! }
//!
//! let line = "worker --coordinators alpha:7701 --keys keys --credentials credentials --data-dir data";
//! let cli = Cli::try_parse_from(line.split(' '))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod compute;
mod crew;
mod fault;
mod fetcher;
mod key_thread;
mod layouts;
mod ledgers;
mod loaded;
mod memory;
mod options;
mod pools;
mod prover;
mod ready;
mod residence;
mod restart;
mod sets;
mod shared;
mod speed;
mod stop;
mod uplink;
mod usage;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tracing::{info, warn};
use tutti_kernels::Backend;
use tutti_keys::{Cache, Catalog, KeyStore};
use tutti_net::credentials::workers;
use tutti_net::{Connector, Joiner, host, keep_running};
use tutti_protocol::{Hello, KeySetId, SrsId};
use tutti_prover::Budget;
use tutti_scheduler::{Agenda, Machine};

use crate::crew::Crew;
pub use crate::fault::Fault;
use crate::fault::FaultInjector;
use crate::loaded::LoadedKeys;
pub use crate::memory::{default_mib, fixed_slack_mib, machine_mib, mib_with_slack, prover_bytes, useful_mib};
pub use crate::options::Options;
use crate::pools::new_pool;
use crate::residence::Crowding;
use crate::sets::OpenSet;
pub use crate::shared::{RunState, SharedAgenda};
use crate::uplink::{Dialler, Uplink};

/// The pause before the key store is asked again for something that it did not give.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// At this niceness, fetching keys and warming caches get about a tenth of a core that is also proving. At a lower
/// priority, other programs could starve them.
const KEY_THREAD_NICENESS: i32 = 10;

/// Runs a worker until it is dismissed. SIGTERM drains it first; SIGINT, or a second SIGTERM, stops it at once.
///
/// It starts this same program again to build witnesses, so `main` must first ask [`tutti_executor::is_executor`].
/// If the leader doubts its memory, it executes this program again, with the same arguments and process id.
pub async fn run(options: Options, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    tutti_kernels::unmap_large_blocks_when_freed();
    options.ready_file.as_deref().map(ready::clear).transpose()?;
    let name = options.name.clone().or(workers::own_name(&options.credentials)?).unwrap_or_else(host::name);
    let dialler = dialler(&options.credentials, options.join_token_file.as_deref(), &name)?;
    let hello = Hello {
        name,
        host: options.host.clone().unwrap_or_else(host::name),
        kernels: Backend::current().name().into(),
        release: tutti_protocol::RELEASE.into(),
        zone: options.zone.clone().unwrap_or_default(),
        ..Hello::default()
    };
    // The store is not read until a leader names its keys, but a mistake in its address should show at the start.
    KeyStore::open(&options.keys)?;

    let boot = restart::boot();
    let worker = Worker::start(options, catalog, boot)?;
    let hello = Hello { memory_mib: worker.memory_mib as u64, threads: worker.threads as u32, ..hello };
    dial(&worker.shared, &worker.options.coordinators, |address| Uplink {
        address,
        dialler: dialler.clone(),
        credentials: worker.options.credentials.clone(),
        hello: hello.clone(),
        trust_poll_period: uplink::TRUST_POLL_PERIOD,
    });
    let hang_limit = worker.options.hang_limit;
    tokio::select! {
        stopped = stop::until_asked(&worker.shared, worker.options.drain_timeout) => stopped,
        () = worker.shared.until(|agenda| agenda.must_restart().then_some(())) => {
            warn!("restarting, since the leader doubts this worker's replies; if this recurs, test this machine's memory");
            Err(restart::restart(boot)).context("cannot execute this program again; start it again")
        }
        Err(error) = ready::announce(worker.options.ready_file.as_deref(), &worker.shared) => Err(error),
        never = sets::follow(worker.clone()) => match never {},
        () = worker.shared.until_hung(hang_limit) => anyhow::bail!(
            "a task has hung for {hang_limit} s; start the worker again, or raise --hang-limit if it was only slow"
        ),
    }
}

/// Links an agenda to the coordinators, and does nothing else that a worker does. The caller opens the sets of keys,
/// fetches keys and runs tasks. This is for benchmarks that put many workers into one process. An open link does
/// not notice a rotation of the credentials.
pub fn link(
    agenda: Agenda<RunState>,
    hello: Hello,
    coordinators: &[String],
    credentials: &Path,
) -> anyhow::Result<Arc<SharedAgenda>> {
    let shared = Arc::new(SharedAgenda::new(agenda, Arc::default(), coordinators));
    let dialler = dialler(credentials, None, &hello.name)?;
    dial(&shared, coordinators, |address| Uplink {
        address,
        dialler: dialler.clone(),
        credentials: credentials.into(),
        hello: hello.clone(),
        // Each poll checks a signature, which for thousands of links takes whole cores.
        trust_poll_period: Duration::MAX,
    });
    Ok(shared)
}

fn dialler(credentials: &Path, join_token_file: Option<&Path>, name: &str) -> anyhow::Result<Dialler> {
    if let Some(file) = join_token_file {
        return Ok(Dialler::JoinToken(Joiner::new(credentials, file, name)?.into()));
    }
    let (credentials, name) = (credentials.to_owned(), name.to_owned());
    Ok(Dialler::Certificate(Connector::reloading(move || workers::identity(&credentials, &name))?))
}

fn dial(shared: &Arc<SharedAgenda>, coordinators: &[String], uplink_to: impl Fn(String) -> Uplink) {
    for address in coordinators {
        let (uplink, shared) = (uplink_to(address.clone()), shared.clone());
        tokio::spawn(keep_running("dials a coordinator", move || uplink.clone().maintain(shared.clone())));
    }
}

/// What all of a worker's threads share.
struct Worker {
    options: Options,
    catalog: Arc<dyn Catalog>,
    threads: usize,
    memory_mib: usize,
    /// The part of that memory which all the sets' provers and keys share.
    budget: Budget,
    crowding: Crowding,
    shared: Arc<SharedAgenda>,
    cache: Arc<Cache>,
    loaded: Arc<LoadedKeys>,
    /// A set is put here before the agenda hears that it is open, and taken out after the agenda has closed it.
    open_sets: Mutex<BTreeMap<KeySetId, Arc<OpenSet>>>,
    fault_injector: Option<FaultInjector>,
}

impl Worker {
    /// Looks at the machine and its disk, and starts the compute threads and the key thread.
    fn start(options: Options, catalog: Arc<dyn Catalog>, boot: u32) -> anyhow::Result<Arc<Worker>> {
        let key_pool = new_pool("keys", options.threads.unwrap_or_default(), options.nice + KEY_THREAD_NICENESS)?;
        let threads = key_pool.current_num_threads();
        let memory_mib = options.memory.map_or_else(|| default_mib(threads), Ok)?;
        let cache = Arc::new(Cache::open(&options.data_dir, options.shared_dir.as_deref())?);
        let point_ns = new_pool("speed", 1, options.nice)?.install(speed::point_ns);
        info!(threads, point_ns, "started");

        let disk_bytes = cache.room_bytes().min(options.disk.map_or(u64::MAX, |mib| mib.saturating_mul(1 << 20)));
        let machine = Machine { cores: threads as u32, disk_bytes, point_ns };
        let agenda = Agenda::new(machine, boot, cache.held());
        let loaded = Arc::new(LoadedKeys::default());
        let worker = Arc::new(Worker {
            shared: Arc::new(SharedAgenda::new(agenda, loaded.clone(), &options.coordinators)),
            fault_injector: options.misbehave.map(FaultInjector::new),
            budget: Budget::new(memory::budget_bytes(threads, memory_mib), threads),
            crowding: Crowding::default(),
            open_sets: Mutex::default(),
            options,
            catalog,
            threads,
            memory_mib,
            cache,
            loaded,
        });
        let for_crew = worker.clone();
        Crew::start(threads, worker.options.nice, move |crew| compute::serve(&for_crew, crew))?;
        let for_thread = worker.clone();
        key_pool.spawn(move || key_thread::serve(&for_thread));
        Ok(worker)
    }

    fn open_set(&self, set: KeySetId) -> Option<Arc<OpenSet>> {
        self.open_sets.lock().get(&set).cloned()
    }

    /// The open sets that use this SRS.
    fn sets_of(&self, srs: SrsId) -> Vec<Arc<OpenSet>> {
        self.open_sets.lock().values().filter(|set| set.named.srs == srs).cloned().collect()
    }
}
