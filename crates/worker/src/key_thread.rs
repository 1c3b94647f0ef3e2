//! The key thread: it deletes the keys that the leader has dropped, and keeps one set's prover warm between batches.

use std::time::Instant;

use tracing::debug;
use tutti_protocol::{KeyId, KeySetId, SliceId};
use tutti_scheduler::{Agenda, KeyAction};

use crate::Worker;

pub(crate) fn serve(worker: &Worker) -> ! {
    let mut warm_set = None;
    loop {
        match worker.shared.wait_for(Agenda::next_key_action) {
            KeyAction::Delete(key) => delete(worker, key),
            KeyAction::Prepare(set, slices) => {
                let before = warm_set.replace(set).filter(|&before| before != set);
                if let Some(before) = before.and_then(|before| worker.open_set(before)) {
                    before.prover.set_expected_slices(&[]);
                }
                prepare(worker, set, slices);
            }
            KeyAction::Precompute(set, slice) => precompute(worker, set, slice),
        }
    }
}

fn delete(worker: &Worker, key: KeyId) {
    worker.cache.remove(key);
    for set in worker.sets_of(key.srs) {
        set.assets.remove(key.slice);
    }
}

fn prepare(worker: &Worker, id: KeySetId, mut slices: Vec<SliceId>) {
    let Some(set) = worker.open_set(id) else { return };
    let (started, srs, active) = (Instant::now(), set.named.srs, set.keys.manifest.shape.active);
    // Another set with the same SRS may have more slices.
    slices.retain(|&slice| slice < active);
    slices.truncate(set.prover.runs_max(worker));
    worker.loaded.pin(srs, &slices);
    let (loaded, lost): (Vec<_>, Vec<_>) = slices.iter().partition(|&&slice| set.prover.load_key(worker, slice));
    if slices.is_empty() && set.keys.recipe.assets.hashes().is_empty() {
        // Nearly all slices share one template, and the first and last are the likeliest not to, so take the middle
        // one. The template's caches outlast the next call, which releases the slice.
        set.prover.set_expected_slices(&[active / 2]);
    }
    set.prover.set_expected_slices(&slices);
    worker.shared.update(|agenda, reports| {
        for slice in lost {
            agenda.on_key_lost(KeyId { srs, slice }, reports);
        }
        agenda.on_prepared(loaded);
    });
    tutti_kernels::release_free_heap();
    debug!(keys = set.named.name, slices = slices.len(), ms = started.elapsed().as_millis(), "prepared");
}

fn precompute(worker: &Worker, id: KeySetId, slice: SliceId) {
    let Some(set) = worker.open_set(id) else { return };
    if !set.prover.precompute(worker, slice) {
        debug!(slice, "precomputed");
        worker.shared.update(|agenda, _| agenda.on_precomputed());
    }
}
