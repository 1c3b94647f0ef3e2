//! The key thread: it keeps on disk the keys that the leader named, and gets the prover ready between batches.

use std::time::{Duration, Instant};

use tracing::{debug, error, info};
use tutti_keys::NamedCurve;
use tutti_protocol::SliceId;
use tutti_scheduler::{Agenda, KeyChore};

use crate::compute::Compute;

const RETRY_PAUSE: Duration = Duration::from_secs(2);

pub(crate) fn serve<C: NamedCurve>(compute: &Compute<C>) -> ! {
    loop {
        match compute.shared.wait_for(Agenda::next_key_chore) {
            KeyChore::Delete(slice) => compute.keys.cache.remove(slice),
            KeyChore::Fetch(slice) => fetch(compute, slice),
            KeyChore::Prepare(slices) => prepare(compute, slices),
            KeyChore::Precompute(slice) => precompute(compute, slice),
        }
    }
}

fn fetch<C: NamedCurve>(compute: &Compute<C>, slice: SliceId) {
    let started = Instant::now();
    if let Err(error) = compute.keys.cache.fetch::<C>(slice) {
        error!(slice, "{error}");
        return std::thread::sleep(RETRY_PAUSE);
    }
    info!(slice, ms = started.elapsed().as_millis(), "fetched a key");
    compute.shared.update(|agenda, reports| agenda.on_key_fetched(slice, reports));
}

fn prepare<C: NamedCurve>(Compute { shared, prover, keys, .. }: &Compute<C>, mut slices: Vec<SliceId>) {
    let started = Instant::now();
    slices.truncate(prover.runs_max());
    keys.pin(&slices);
    prover.expect(&slices);
    shared.update(|agenda, _| agenda.set_runs_beside_caches(prover.runs_beside_caches()));
    let (loaded, lost): (Vec<_>, Vec<_>) = slices.iter().partition(|&&slice| keys.get(slice).is_some());
    shared.update(|agenda, reports| {
        lost.into_iter().for_each(|slice| agenda.on_key_lost(slice, reports));
        agenda.on_prepared(loaded);
    });
    debug!(slices = slices.len(), ms = started.elapsed().as_millis(), "prepared");
}

fn precompute<C: NamedCurve>(Compute { shared, prover, keys, .. }: &Compute<C>, slice: SliceId) {
    let has_more = keys.get(slice).is_some_and(|key| prover.precompute(slice, &key));
    let runs_beside_caches = prover.runs_beside_caches();
    shared.update(|agenda, _| {
        agenda.set_runs_beside_caches(runs_beside_caches);
        if !has_more {
            debug!(slice, "precomputed");
            agenda.on_precomputed();
        }
    });
}
