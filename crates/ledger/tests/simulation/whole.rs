//! The referee's look at the copies themselves.

use std::collections::BTreeSet;

use tutti_ledger::Position;
use tutti_records::State;

use crate::cluster::Cluster;
use crate::referee::Told;
use crate::stored::{self, ERAS, LABEL, Objects};

/// Panics unless some copy has each object of each waiting body, with at most one bad bit.
pub fn check_bodies(cluster: &Cluster) {
    cluster.hear_all();
    let Some(head) = cluster.referee.floor().filter(|head| head.state.waiting().next().is_some()) else { return };
    let (written, stores) = (cluster.network.written.lock(), cluster.stores());
    for (queue, id, body) in head.state.waiting().filter(|(.., it)| it.upload.epoch >= cluster.bodies_kept_from.get()) {
        for (name, object) in written.body(body) {
            let get = |store: &dyn tutti_store::Store| futures::FutureExt::now_or_never(store.get(name))?.ok()?;
            let is_kept = stores.iter().filter_map(|store| get(&**store)).any(|held| held.len() == object.len());
            assert!(is_kept, "LOST BODY: no copy has {name} of batch {id} of {queue}");
        }
    }
}

/// Why the copies are not all whole, and the same, up to the last entry of which anybody has heard.
pub fn lack(cluster: &Cluster) -> Result<(), String> {
    cluster.hear_all();
    let head = cluster.referee.head().ok_or("nothing is confirmed")?;
    for (index, store) in cluster.stores().iter().enumerate() {
        let name = index.checked_sub(1).map_or("the archive".into(), |number| format!("mirror {number}"));
        let objects = store.snapshot();
        let lack = lack_of_heading(&objects, &head)
            .and_then(|()| lack_of_entries(&objects, &head, cluster.shape.pack_entries))
            .and_then(|()| lack_of_bodies(&objects, &head.state, cluster));
        lack.map_err(|lack| format!("{name} {lack}"))?;
    }
    Ok(())
}

fn require(holds: bool, lack: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(lack()) }
}

fn lack_of_heading(objects: &Objects, head: &Told) -> Result<(), String> {
    let restored = head.state.restores().last().map_or(0, |restore| restore.era);
    require(stored::restore_in_label(objects) == Some(restored), || format!("lacks the right {LABEL}"))?;
    let markers = BTreeSet::from_iter(objects.keys().filter_map(|name| name.strip_prefix(ERAS)?.parse::<u64>().ok()));
    let era = head.mark.position.era;
    require(markers.last().is_none_or(|&last| last <= era), || format!("has the markers {markers:?} in era {era}"))?;
    let mut closed = head.chain().map(|told| told.mark.position.era).filter(|&closed| closed < era);
    require(closed.all(|closed| markers.contains(&(closed + 1))), || format!("has only the markers {markers:?}"))?;
    let last = objects.keys().filter_map(|name| stored::position_of_slot(name)).max();
    require(last == Some(head.mark.position), || format!("ends at {last:?}, and the log at {}", head.mark))
}

fn lack_of_entries(objects: &Objects, head: &Told, pack_entries: u64) -> Result<(), String> {
    let mut chain = Vec::from_iter(head.chain().map(|told| told.mark));
    chain.reverse();
    let pack_of = |position: Position| Position { slot: position.slot - position.slot % pack_entries, ..position };
    let (mut following, mut last_pack) = (chain.len() as u64, None);
    for marks in chain.chunk_by(|one, other| pack_of(one.position) == pack_of(other.position)) {
        following -= marks.len() as u64;
        let first = marks[0].position;
        // A restore may have given up the entries after which a pack became due.
        let is_packed =
            following >= pack_entries || head.restored() > 0 && !objects.contains_key(&stored::slot_name(first));
        if marks.len() as u64 == pack_entries && is_packed {
            let hashes = Some(Vec::from_iter(marks.iter().map(|mark| mark.hash)));
            let part = |part| objects.get(&stored::pack_name(first, part));
            require(part("index").and_then(|it| stored::hashes_in_index(it)) == hashes, || {
                format!("lacks the index {first}")
            })?;
            require(part("entries").and_then(|it| stored::hashes_in_pack(it)) == hashes, || {
                format!("lacks the pack {first}")
            })?;
            let is_freed = marks.iter().all(|mark| !objects.contains_key(&stored::slot_name(mark.position)));
            require(is_freed || following < pack_entries, || format!("has not freed the slots of the pack {first}"))?;
            last_pack = Some((first, part("state")));
            continue;
        }
        for mark in marks {
            let held = objects.get(&stored::slot_name(mark.position)).and_then(|object| stored::entry_in_slot(object));
            require(held.is_some_and(|(held, _)| held == *mark), || format!("lacks the entry {mark}"))?;
        }
    }
    let Some((first, state)) = last_pack else { return Ok(()) };
    require(state.and_then(|state| stored::open::<()>(state)).is_some(), || format!("lacks the state {first}"))
}

fn lack_of_bodies(objects: &Objects, state: &State, cluster: &Cluster) -> Result<(), String> {
    let written = cluster.network.written.lock();
    let mut waiting = state.waiting().flat_map(|(.., body)| written.body(body));
    waiting.try_for_each(|(name, object)| require(objects.get(name) == Some(object), || format!("lacks {name}")))?;
    let is_waiting = |upload| state.waiting().any(|(.., body)| body.upload == upload);
    // A leader knows nothing of its twin's uploads, which only a later `Drop` or `Term` condemns.
    let is_left_over = |upload| if cluster.referee.has_twins() { state.condemns(upload) } else { !is_waiting(upload) };
    let left_over = objects.keys().find(|name| stored::upload_of(name).is_some_and(is_left_over));
    left_over.map_or(Ok(()), |name| Err(format!("still has {name}, on which no batch waits")))
}
