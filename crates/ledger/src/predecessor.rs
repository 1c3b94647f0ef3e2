//! The earlier version's ledger that this one was imported from. Only one of the two may give out the next id.
//!
//! The earlier program confirms nothing before it has created the next slot of its own log in the archive. So this ledger
//! creates that slot before its first id, with an object of a format that the earlier program refuses: the *fence*.

use bytes::Bytes;
use tutti_records::{Edit, Imported, digest};
use tutti_store::{Fault, Store};

use crate::entry::Slot;
use crate::error::{Error, Result};
use crate::layout::Position;
use crate::object::encode;
use crate::pack;
use crate::waiting::{PATIENCE, within};

/// The earlier program reads only format 1.
const FENCE_FORMAT: u32 = 2;
const CHECKSUM_BYTES: usize = 8;

/// The fence for the slot of this name, in the form of the earlier program's objects.
fn fence(slot: &str) -> Bytes {
    let path = slot.split_once('/').map_or(slot, |(_top, path)| path);
    let record = encode(&(path, FENCE_FORMAT));
    [&record[..], &digest(&record)[..CHECKSUM_BYTES]].concat().into()
}

/// Whether this object is the fence, even with a bad bit. Each of the earlier program's entries is far longer.
pub fn is_fence(slot: &str, object: &[u8]) -> bool {
    object.len() == fence(slot).len()
}

/// Who has taken the slot that the earlier program was to write next.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Taker {
    Nobody,
    ThisLedger,
    TheEarlierProgram,
}

async fn taker(archive: &dyn Store, slot: &str) -> Result<Taker, Fault> {
    // The earlier program deletes its old slots, so a later one counts too.
    let folder = &slot[..slot.rfind('/').map_or(0, |end| end + 1)];
    if archive.list(folder).await?.iter().any(|name| name.len() == slot.len() && **name > *slot) {
        return Ok(Taker::TheEarlierProgram);
    }
    match archive.get(slot).await {
        Ok(None) => Ok(Taker::Nobody),
        Ok(Some(object)) if is_fence(slot, &object) => Ok(Taker::ThisLedger),
        Ok(Some(_)) => Ok(Taker::TheEarlierProgram),
        Err(Fault::Damaged) => {
            Err(Fault::Down(format!("{slot} cannot be read; delete it if no earlier version has run")))
        }
        Err(fault) => Err(fault),
    }
}

/// Why the ledger is halted, if the earlier program has written to the archive since the import.
pub async fn has_gone_on(archive: &dyn Store, slot: &str) -> Result<Option<String>, Fault> {
    Ok((within(PATIENCE, taker(archive, slot)).await? == Taker::TheEarlierProgram).then(|| halt(slot)))
}

/// Succeeds once the earlier program can give out no more ids, and has given out none since the import.
pub async fn shut_out(archive: &dyn Store, slot: &str) -> Result<()> {
    if within(PATIENCE, taker(archive, slot)).await? == Taker::Nobody {
        within(PATIENCE, archive.create(slot, fence(slot))).await?;
    }
    match within(PATIENCE, taker(archive, slot)).await? {
        Taker::Nobody => Err(Error::Unavailable(format!("it has forgotten {slot}"))),
        Taker::ThisLedger => Ok(()),
        Taker::TheEarlierProgram => Err(Error::Halted(halt(slot))),
    }
}

fn halt(slot: &str) -> String {
    format!(
        "the ledger is halted, because an earlier version of Tutti has written {slot} in the archive since the import, and may \
         have given out the same ids. Stop that cluster. If this ledger has saved nothing yet, delete `chain` in the archive and \
         in each --data-dir, and import again. Otherwise run `tutti ledger restore` with the last id that either gave out, and \
         then move that object's folder away"
    )
}

/// The last epoch of the ledger that the archive's was imported from. `None` if it was not imported.
pub async fn imported_epoch(archive: &dyn Store) -> Result<Option<u64>> {
    let position = Position::default().plus(1);
    let entry = match Slot::get(archive, position).await?.slot() {
        Some(slot) => Some(slot.entry),
        None => pack::get_entries(archive, Position::default()).await?.and_then(|entries| entries.get(1).cloned()),
    };
    let entry = entry.ok_or_else(|| Error::Unavailable(format!("the archive has no sound entry {position}")))?;
    Ok(entry.edits().iter().find_map(|edit| match edit {
        Edit::Imported(Imported::Epoch(epoch)) => Some(*epoch),
        _ => None,
    }))
}
