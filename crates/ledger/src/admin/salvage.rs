//! Adds a late backup's abandoned entries to the archive, where the leader finds their proofs.

use std::sync::Arc;

use tutti_records::Edit;
use tutti_store::Store;

use super::reach::{attested, identify, label};
use crate::abandoned::{Pool, backup_end};
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies};
use crate::copying::Bounded;
use crate::entry::{Entry, Slot};
use crate::error::{Error, Result};
use crate::label::replace;
use crate::layout::Position;
use crate::log::Log;
use crate::pack::Pack;
use crate::sources::Sources;

/// Copies the entries of these backups that a restore has abandoned into the archive, and returns how many there are.
pub async fn add_abandoned(copies: &Copies, from: Vec<Arc<dyn Store>>) -> Result<usize> {
    let ledger = identify(copies).await?.ledger;
    let copies = copies.of_ledger(ledger);
    let (survey, chain) = attested(&copies, &Log::new(copies.sources(), None)).await?;
    survey.archive.as_ref().map_err(Error::clone)?;
    for backup in &from {
        if label(&**backup).await?.is_none_or(|label| label.ledger != ledger) {
            return Err(Error::Refused("--from is no backup of this ledger".into()));
        }
        if backup_end(&**backup).await?.is_some_and(|end| end.position > chain.position()) {
            let advice = "run the restore with --last-id, and the last id that any client was given";
            return Err(Error::Refused(format!(
                "the backup is ahead of the ledger, which has therefore gone back; {advice}"
            )));
        }
    }
    copy_abandoned(&copies, &chain, &from).await.map_err(|error| error.of(ARCHIVE))
}

pub(super) async fn copy_abandoned(copies: &Copies, chain: &Chain, from: &[Arc<dyn Store>]) -> Result<usize> {
    let is_abandoned = |position: Position| position.era < chain.label().era && !chain.passes(position);
    let (archive, mut pool, mut count) = (Bounded(copies.archive.clone()), Pool::default(), 0);
    for store in from {
        pool.add(&(Arc::new(Bounded(store.clone())) as Arc<dyn Store>), is_abandoned).await?;
    }
    for &first in pool.packs.keys().filter(|first| is_abandoned(first.plus(copies.pack_entries - 1))) {
        let entries = pool.pack(first).await?;
        count += entries.iter().filter(|entry| is_abandoned(entry.position())).count();
        if !entries.is_empty() {
            Pack { entries, tip: None }.write(&archive).await?;
        }
    }
    let mut slots = Vec::new();
    for entry in pool.entries.values() {
        let parent = match entry.parent {
            Some(mark) if !pool.entries.contains_key(&mark) => {
                Sources::new(from.to_vec(), copies.pack_entries).entry(mark).await.ok()
            }
            parent => parent.map(|mark| pool.entries[&mark].clone()),
        };
        // An entry whose parent is lost is still there in its child's slot.
        slots.extend(parent.map(|parent| Slot { entry: entry.clone(), parent: Some(parent) }));
    }
    // A backup's last entry was confirmed, but only the backup's own end says so. A `Note` says as much in the log.
    let ends = pool.vouched.iter().filter_map(|end| pool.entries.get(end));
    let notes = ends.map(|end| Slot {
        entry: Entry::new(end.ledger, end.position().plus(1), Some(end.mark), vec![Edit::Note]),
        parent: Some(end.clone()),
    });
    for slot in slots.iter().cloned().chain(notes) {
        let name = slot.entry.position().name();
        if !archive.create(&name, slot.object()).await?
            && Slot::get(&archive, slot.entry.position()).await?.slot().is_none()
        {
            replace(&archive, &name, slot.object()).await?;
        }
    }
    Ok(count + slots.len())
}
