//! Fetching the keys of one SRS to disk, one at a time.

use std::sync::Arc;
use std::time::Instant;

use tracing::{error, info};
use tutti_protocol::{KeyId, SrsId};

use crate::pools::{new_pool, run_on};
use crate::{KEY_THREAD_NICENESS, RETRY_PAUSE, Worker};

pub(crate) async fn serve(worker: Arc<Worker>, srs: SrsId) {
    let slices = || worker.sets_of(srs).iter().map(|set| set.keys.manifest.shape.active).max().unwrap_or(0);
    loop {
        let key = worker.shared.until(|agenda| agenda.next_fetch(srs, slices())).await;
        let started = Instant::now();
        if let Err(error) = fetch(&worker, key).await {
            error!(slice = key.slice, "{error}");
            tokio::time::sleep(RETRY_PAUSE).await;
        } else {
            info!(slice = key.slice, ms = started.elapsed().as_millis(), "fetched a key");
            worker.shared.update(|agenda, reports| agenda.on_key_fetched(key, reports));
        }
    }
}

async fn fetch(worker: &Worker, key: KeyId) -> anyhow::Result<()> {
    let (cache, sets) = (worker.cache.clone(), worker.sets_of(key.srs));
    let fetch = move || {
        // A key is of no use to a circuit without the slice's own file. But a key that other sets share must not wait
        // for it, so each of those sets fetches its file afterwards.
        if let [set] = sets.as_slice() {
            set.assets.fetch(key.slice)?;
        }
        cache.fetch(&Vec::from_iter(sets.iter().map(|set| &set.keys)), key.slice)
    };
    let pool = new_pool("keys", worker.threads, worker.options.nice + KEY_THREAD_NICENESS)?;
    Ok(run_on(&pool, fetch).await?)
}
