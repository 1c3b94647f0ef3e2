//! Opening and closing the sets of keys that the leader names.
//!
//! Each set has a task and threads of its own, and so has each SRS (`fetcher`). So one whose store hangs, or whose
//! circuit cannot be built, holds up no other.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tracing::{error, info, warn};
use tutti_keys::{AssetCache, Hash, INSECURE_WARNING, KeySet, KeyStore};
use tutti_net::{Starts, keep_running};
use tutti_protocol::{NamedKeys, SliceId, SrsId};

use crate::layouts::LayoutWatch;
use crate::pools::{new_pool, run_on};
use crate::prover::{self, SetProver};
use crate::{RETRY_PAUSE, Worker, fetcher};

/// The pause before a set is opened again doubles up to this, since every worker may be asking the key store.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(16);

/// How often a set looks whether the agenda has closed it. To wake a thousand sets at each of the agenda's changes would cost more.
const CLOSED_POLL_PERIOD: Duration = Duration::from_millis(250);
/// A set takes its memory while it is being opened, even if it then leaves.
static OPENINGS: Starts = Starts::new(2, Duration::from_secs(2));

/// The leader's first set matters most, and the largest manifest is the slowest to read. So the others ask for their turns this much later.
const FIRST_SETS_HEAD_START: Duration = Duration::from_millis(20);

/// All the folders that have one set. They change as queues with that set come and go, while the set stays open.
type Folders = Arc<Mutex<KeyStore>>;

/// A set of keys that the worker can prove with.
pub(crate) struct OpenSet {
    pub named: NamedKeys,
    pub keys: Arc<KeySet>,
    pub folders: Folders,
    pub assets: Arc<AssetCache>,
    pub prover: Box<dyn SetProver>,
}

/// The tasks that serve the sets in service. A task is aborted when its `JoinSet` is dropped.
#[derive(Default)]
struct Tasks {
    keepers: Vec<Keeper>,
    fetchers: BTreeMap<SrsId, JoinSet<()>>,
}

/// The task that keeps one set open. It is replaced if the leader names another first folder for the set.
struct Keeper {
    named: NamedKeys,
    folders: Folders,
    _task: JoinSet<()>,
}

impl Keeper {
    fn serves(&self, named: &NamedKeys) -> bool {
        self.named.manifest == named.manifest && self.named.name == named.name
    }
}

/// Follows the leader's list of the sets in service, and reports the problems of their stores.
pub(crate) async fn follow(worker: Arc<Worker>) -> Infallible {
    let (mut tasks, mut in_service, mut problems) = (Tasks::default(), Vec::new(), Vec::new());
    loop {
        let change = worker.shared.until(|agenda| agenda.key_sets().filter(|&sets| sets != in_service).map(Vec::from));
        if let Ok(sets) = tokio::time::timeout(RETRY_PAUSE, change).await {
            tasks.close_all_but(&worker, sets.clone()).await;
            let is_crowded = worker.open_sets.lock().values().any(|set| !set.prover.is_resident());
            worker.crowding.set(is_crowded);
            for named in &sets {
                tasks.start(&worker, named);
            }
            in_service = sets;
        }
        recount_runs(&worker);
        let of_store = |keeper: &Keeper| std::iter::repeat(keeper.named.id()).zip(keeper.folders.lock().problems());
        let latest = Vec::from_iter(tasks.keepers.iter().flat_map(of_store));
        if latest != problems {
            problems = latest.clone();
            worker.shared.update(|agenda, reports| agenda.set_problems(latest, reports));
        }
    }
}

impl Tasks {
    async fn close_all_but(&mut self, worker: &Arc<Worker>, sets: Vec<NamedKeys>) {
        self.keepers.retain(|keeper| sets.iter().any(|named| keeper.serves(named)));
        self.fetchers.retain(|&srs, _| sets.iter().any(|named| named.srs == srs));
        let closed = Vec::from_iter(
            worker.open_sets.lock().extract_if(.., |&set, _| sets.iter().all(|named| named.id() != set)),
        );
        // The aborted tasks let go of their sets meanwhile, so that no memory is freed on the network's thread.
        tokio::task::yield_now().await;
        let worker = worker.clone();
        let free = move || {
            drop(closed);
            worker.loaded.release_all_but(&Vec::from_iter(sets.iter().map(|named| named.srs)));
            worker.cache.keep_only(&sets);
        };
        tokio::task::spawn_blocking(free).await.expect("freeing does not panic");
    }

    /// Starts the tasks that a set needs, unless they are running.
    fn start(&mut self, worker: &Arc<Worker>, named: &NamedKeys) {
        let (for_task, srs) = (worker.clone(), named.srs);
        let fetch = move || fetcher::serve(for_task.clone(), srs);
        self.fetchers.entry(srs).or_insert_with(|| JoinSet::from_iter([keep_running("fetches keys", fetch)]));
        if self.keepers.iter().any(|keeper| keeper.named == *named) {
            return;
        }
        match (open_store(worker, named), self.keepers.iter_mut().find(|keeper| keeper.serves(named))) {
            (Ok(store), Some(keeper)) => {
                *keeper.folders.lock() = store;
                keeper.named = named.clone();
            }
            (Ok(store), None) => {
                let folders = Folders::new(store.into());
                let (worker, its_name, its_folders) = (worker.clone(), named.clone(), folders.clone());
                let open = move || keep_open(worker.clone(), its_name.clone(), its_folders.clone());
                let _task = JoinSet::from_iter([keep_running("opens a set of keys", open)]);
                self.keepers.push(Keeper { named: named.clone(), folders, _task });
            }
            (Err(error), _) => report_unable(worker, named, error.to_string()),
        }
    }
}

/// The store is opened afresh, so that it shares no threads or connections with another set's.
fn open_store(worker: &Worker, named: &NamedKeys) -> Result<KeyStore, tutti_keys::Error> {
    let top = KeyStore::open(&worker.options.keys)?;
    let first = top.named(&named.name)?.with_own_copy(&worker.cache.set_dir(named))?;
    named.other_folders.iter().try_fold(first, |store, folder| Ok(store.or(top.named(folder)?)))
}

/// Opens a set, and opens it again whenever the worker has been unable to prove with it.
async fn keep_open(worker: Arc<Worker>, named: NamedKeys, folders: Folders) {
    let (mut pause, watch) = (RETRY_PAUSE, Arc::new(LayoutWatch::default()));
    if worker.shared.view(|agenda| agenda.key_sets().and_then(<[_]>::first) != Some(&named)) {
        tokio::time::sleep(FIRST_SETS_HEAD_START).await;
    }
    loop {
        match open_and_serve(&worker, &named, &folders, &watch).await {
            Ok(()) => pause = RETRY_PAUSE,
            Err(error) => report_unable(&worker, &named, format!("{error:#}")),
        }
        worker.open_sets.lock().remove(&named.id());
        tokio::time::sleep(pause).await;
        watch.until_none_is_overdue().await;
        pause = RETRY_PAUSE_MAX.min(2 * pause);
    }
}

/// Each resident set takes some memory even while it is idle, so the room for runs changes as sets come and go.
fn recount_runs(worker: &Worker) {
    let counts = Vec::from_iter(worker.open_sets.lock().iter().map(|(&id, set)| (id, set.prover.runs_max(worker))));
    worker.shared.update(|agenda, reports| {
        for (id, runs_max) in counts {
            agenda.set_runs_max(id, runs_max, reports);
        }
    });
}

fn report_unable(worker: &Worker, named: &NamedKeys, reason: String) {
    error!(keys = named.name, "cannot open the keys: {reason}");
    worker.shared.update(|agenda, reports| agenda.on_unable(named.id(), reason, reports));
}

/// Opens a set, and returns once the agenda has closed it.
async fn open_and_serve(
    worker: &Arc<Worker>,
    named: &NamedKeys,
    folders: &Folders,
    watch: &Arc<LayoutWatch>,
) -> Result<()> {
    let store = folders.lock().clone();
    let keys = KeySet::open_with_digest(store, Hash(named.manifest)).await?;
    if keys.manifest.is_insecure() {
        warn!(keys = named.name, "{INSECURE_WARNING}");
    }
    // A set is open only once the circuit's files are on disk for the keys that are held, since the leader may give the worker any
    // of those slices. They come first, so that the set takes no memory while its store hangs.
    let (dir, held) = (worker.cache.set_dir(named), worker.shared.view(|agenda| agenda.held_slices(named.srs)));
    let open_assets = move || {
        let mut keys = keys;
        let assets = AssetCache::open(&dir, &mut keys, &held);
        fetch_assets(&assets, &held).map(|()| (Arc::new(keys), assets))
    };
    let (keys, assets) = run_on(&new_pool("keys", 1, worker.options.nice)?, open_assets).await?;
    let prover = OPENINGS.turn().await.run(open_prover(worker.clone(), keys.clone(), watch.clone())).await?;
    let set = Arc::new(OpenSet { named: named.clone(), keys, folders: folders.clone(), assets, prover });
    let (id, runs_max) = (set.named.id(), set.prover.runs_max(worker));
    info!(keys = set.named.name, runs_max, "ready to prove");
    worker.open_sets.lock().insert(id, set.clone());
    worker.shared.update(|agenda, reports| agenda.on_opened(id, set.prover.tasks(), runs_max, reports));

    let until_closed = async {
        while worker.shared.view(|agenda| agenda.is_open(id)) {
            tokio::time::sleep(CLOSED_POLL_PERIOD).await;
        }
    };
    recount_runs(worker);
    tokio::select! {
        () = until_closed => Ok(()),
        Err(error) = fetch_assets_of_new_keys(worker, &set), if !set.keys.recipe.assets.hashes().is_empty() => Err(error),
    }
}

async fn open_prover(worker: Arc<Worker>, keys: Arc<KeySet>, watch: Arc<LayoutWatch>) -> Result<Box<dyn SetProver>> {
    let pool = Arc::new(new_pool("keys", worker.threads, worker.options.nice)?);
    let for_executors = pool.clone();
    let open = move || {
        let opened = catch_unwind(AssertUnwindSafe(|| prover::open(&worker, keys, watch, for_executors)));
        tutti_kernels::release_free_heap();
        opened
    };
    run_on(&pool, open).await.map_err(|_| anyhow!("the circuit's code panicked; see the log"))?
}

async fn fetch_assets_of_new_keys(worker: &Worker, set: &OpenSet) -> Result<Infallible> {
    let mut covered = Vec::new();
    loop {
        let held =
            worker.shared.until(|agenda| Some(agenda.held_slices(set.named.srs)).filter(|held| *held != covered));
        let (held, assets) = (held.await, set.assets.clone());
        let fetch = move || fetch_assets(&assets, &held).map(|()| held);
        match run_on(&new_pool("keys", 1, worker.options.nice)?, fetch).await {
            Ok(held) => covered = held,
            Err(error) => {
                error!(keys = set.named.name, "{error}");
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }
}

fn fetch_assets(assets: &AssetCache, slices: &[SliceId]) -> Result<(), tutti_keys::Error> {
    slices.iter().try_for_each(|&slice| assets.fetch(slice))
}
