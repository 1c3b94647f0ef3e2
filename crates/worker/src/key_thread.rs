//! The key thread: it deletes the keys that the leader has dropped, and keeps provers warm between batches.

use std::sync::Arc;
use std::time::Instant;

use tracing::{debug, warn};
use tutti_protocol::{KeyId, KeySetId, SliceId};
use tutti_scheduler::{Agenda, KeyAction};

use crate::Worker;
use crate::sets::OpenSet;

/// The sets after the first may take one part in this many of the room that the first has for shifted copies. The first
/// set's last copies save it little, and a small set's first copies save a tenth: journal/warm-sets.md.
const ROOM_PARTS: usize = 3;

pub(crate) fn serve(worker: &Worker) -> ! {
    let mut warm_sets = Vec::new();
    loop {
        match worker.shared.wait_for(Agenda::next_key_action) {
            KeyAction::Delete(key) => delete(worker, key),
            KeyAction::Prepare(homes) => warm_sets = prepare(worker, homes, &warm_sets),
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

/// Gives the sets that are now warm.
fn prepare(worker: &Worker, homes: Vec<(KeySetId, Vec<SliceId>)>, warm_before: &[KeySetId]) -> Vec<KeySetId> {
    let warm = sets_with_room(worker, homes);
    let ids = Vec::from_iter(warm.iter().map(|(set, _)| set.named.id()));
    for cold in warm_before.iter().filter(|id| !ids.contains(id)).filter_map(|&id| worker.open_set(id)) {
        cold.prover.set_expected_slices(&[]);
    }
    let keys = warm.iter().flat_map(|(set, slices)| slices.iter().map(|&slice| KeyId { srs: set.named.srs, slice }));
    worker.loaded.pin(&keys.collect());
    let in_spare_time = warm.iter().take_while(|_| !worker.shared.update(|agenda, _| agenda.puts_off_preparing()));
    let loaded = Vec::from_iter(in_spare_time.map(|(set, slices)| warm_up(worker, set, slices)));
    // The first set's copies take all the room that is left, so they are made last.
    worker.shared.update(|agenda, _| agenda.on_prepared(loaded.into_iter().rev().flatten().collect()));
    tutti_kernels::release_free_heap();
    ids
}

/// The first set, and those of the resident others that fit in their part of the memory with all their caches and copies.
fn sets_with_room(worker: &Worker, homes: Vec<(KeySetId, Vec<SliceId>)>) -> Vec<(Arc<OpenSet>, Vec<SliceId>)> {
    let (mut warm, mut room_bytes) = (Vec::new(), 0);
    for (id, mut slices) in homes {
        let Some(set) = worker.open_set(id) else { continue };
        // Another set with the same SRS may have more slices.
        slices.retain(|&slice| slice < set.keys.manifest.shape.active);
        slices.truncate(set.prover.runs_max(worker));
        let (without_copies, with_copies) = set.prover.memory_bytes_to_precompute(worker, slices.len()).into_inner();
        if warm.is_empty() {
            if let Err(error) = set.prover.enter_memory(worker) {
                warn!(keys = set.named.name, "not warming: {error:#}");
            }
            room_bytes = worker.budget.bytes().saturating_sub(without_copies) / ROOM_PARTS;
        } else if !slices.is_empty() && set.prover.is_resident() && with_copies <= room_bytes {
            room_bytes -= with_copies;
        } else {
            continue;
        }
        warm.push((set, slices));
    }
    warm
}

/// Loads the slices' keys and fills their caches. Gives the slices whose keys were sound.
fn warm_up(worker: &Worker, set: &OpenSet, slices: &[SliceId]) -> Vec<(KeySetId, SliceId)> {
    let started = Instant::now();
    let (loaded, lost): (Vec<_>, Vec<_>) = slices.iter().partition(|&&slice| set.prover.load_key(worker, slice));
    if slices.is_empty() && set.keys.recipe.assets.hashes().is_empty() {
        // Nearly all slices share one template, and the first and last are the likeliest not to, so take the middle
        // one. The template's caches outlast the next call, which releases the slice.
        set.prover.set_expected_slices(&[set.keys.manifest.shape.active / 2]);
    }
    set.prover.set_expected_slices(slices);
    worker.shared.update(|agenda, reports| {
        for slice in lost {
            agenda.on_key_lost(KeyId { srs: set.named.srs, slice }, reports);
        }
    });
    debug!(keys = set.named.name, slices = slices.len(), ms = started.elapsed().as_millis(), "prepared");
    loaded.into_iter().map(|slice| (set.named.id(), slice)).collect()
}

fn precompute(worker: &Worker, id: KeySetId, slice: SliceId) {
    let Some(set) = worker.open_set(id) else { return };
    if !set.prover.precompute(worker, slice) {
        debug!(slice, "precomputed");
        worker.shared.update(|agenda, _| agenda.on_precomputed());
    }
}
