//! Fetching the keys of one SRS to disk. The agenda says which, and how many at once.

use std::sync::Arc;
use std::time::Instant;

use tokio::task::JoinSet;
use tracing::{error, info};
use tutti_keys::{KeySet, SliceKeys};
use tutti_protocol::{KeyId, SrsId};

use crate::pools::{new_pool, run_on};
use crate::{KEY_THREAD_NICENESS, RETRY_PAUSE, Worker};

pub(crate) async fn serve(worker: Arc<Worker>, srs: SrsId) {
    let slices = || worker.sets_of(srs).iter().map(|set| set.keys.manifest.shape.active).max().unwrap_or(0);
    let mut downloads = JoinSet::new();
    loop {
        let key = worker.shared.until(|agenda| agenda.next_fetch(srs, slices())).await;
        while downloads.try_join_next().is_some() {}
        if worker.sets_of(srs).iter().any(|set| matches!(set.keys.manifest.slice_keys, SliceKeys::Stored(_))) {
            downloads.spawn(fetch_and_report(worker.clone(), key, 1));
        } else {
            // A test key is derived, which takes every core.
            fetch_and_report(worker.clone(), key, worker.threads).await;
        }
    }
}

async fn fetch_and_report(worker: Arc<Worker>, key: KeyId, threads: usize) {
    let started = Instant::now();
    if let Err(error) = fetch(&worker, key, threads).await {
        error!(slice = key.slice, "{error}");
        tokio::time::sleep(RETRY_PAUSE).await;
        worker.shared.update(|agenda, reports| agenda.on_fetch_failed(key, reports));
    } else {
        info!(slice = key.slice, ms = started.elapsed().as_millis(), "fetched a key");
        worker.shared.update(|agenda, reports| agenda.on_key_fetched(key, reports));
    }
}

async fn fetch(worker: &Worker, key: KeyId, threads: usize) -> anyhow::Result<()> {
    let (cache, sets) = (worker.cache.clone(), worker.sets_of(key.srs));
    let fetch = move || {
        // A key is of no use to a circuit without the slice's own file. But a key that other sets share must not wait
        // for it, so each of those sets fetches its file afterwards.
        if let [set] = sets.as_slice() {
            set.assets.fetch(key.slice)?;
        }
        let keys = Vec::from_iter(
            sets.iter().map(|set| KeySet { store: set.folders.lock().clone(), ..KeySet::clone(&set.keys) }),
        );
        cache.fetch(&Vec::from_iter(&keys), key.slice)
    };
    let pool = new_pool("keys", threads, worker.options.nice + KEY_THREAD_NICENESS)?;
    Ok(run_on(&pool, fetch).await?)
}
