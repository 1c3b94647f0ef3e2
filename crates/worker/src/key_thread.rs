//! The key thread: it keeps on disk the keys that the leader named, and gets the prover ready between batches.

use std::time::{Duration, Instant};

use tracing::{debug, error, info};
use tutti_keys::NamedCurve;
use tutti_protocol::SliceId;
use tutti_scheduler::{Agenda, KeyAction};

use crate::compute::Compute;

const RETRY_PAUSE: Duration = Duration::from_secs(2);

pub(crate) fn serve<C: NamedCurve>(compute: &Compute<C>) -> ! {
    loop {
        match compute.shared.wait_for(Agenda::next_key_action) {
            KeyAction::Delete(slice) => compute.keys.cache.remove(slice),
            KeyAction::Fetch(slice) => fetch(compute, slice),
            KeyAction::Prepare(slices) => prepare(compute, slices),
            KeyAction::Precompute(slice) => precompute(compute, slice),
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
    prover.set_expected_slices(&slices);
    shared.update(|agenda, _| agenda.set_runs_max_with_caches(prover.runs_max_with_caches()));
    let (loaded, lost): (Vec<_>, Vec<_>) = slices.iter().partition(|&&slice| keys.get(slice).is_some());
    shared.update(|agenda, reports| {
        lost.into_iter().for_each(|slice| agenda.on_key_lost(slice, reports));
        agenda.on_prepared(loaded);
    });
    debug!(slices = slices.len(), ms = started.elapsed().as_millis(), "prepared");
}

fn precompute<C: NamedCurve>(Compute { shared, prover, keys, .. }: &Compute<C>, slice: SliceId) {
    let has_more = keys.get(slice).is_some_and(|key| prover.precompute(slice, &key));
    let runs_max_with_caches = prover.runs_max_with_caches();
    shared.update(|agenda, _| {
        agenda.set_runs_max_with_caches(runs_max_with_caches);
        if !has_more {
            debug!(slice, "precomputed");
            agenda.on_precomputed();
        }
    });
}
