//! The log: entries in slots 1, 2, 3…, each written only if its slot is free. The last entry is never deleted.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_protocol::LedgerId;

use super::bad_bit::without_bad_bit;
use super::{Fault, Shelf, append_checksum, hex, missing, number_in, verify_checksum, within};
use crate::Digest;
use crate::high_water::Mark;
use crate::revision::Revision;
use crate::store::Key;

const FOLDER: &str = "log";
/// The version of all that an archive holds. Every entry begins with it.
const FORMAT: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub ledger: LedgerId,
    /// That of the term which wrote the entry.
    pub epoch: u64,
    /// How far the ledger had got with this entry. It has the last id of every queue.
    pub mark: Mark,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// The writes that lead here from the revision `after`, which is that of the slot before. They hold no seed.
    Change { after: Revision, deletes: Vec<Range<Key>>, puts: Vec<(Key, Bytes)> },
    /// The digest of a whole state, which takes the place of all before it.
    State(Digest),
}

/// The end of a log that is not empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tail {
    /// The top folder that the log is in.
    pub top: Arc<str>,
    /// The last slot that is taken.
    pub slot: u64,
    /// That slot's entry, or why it cannot be read.
    pub entry: Result<Entry, Fault>,
}

impl Entry {
    /// The object for `slot`.
    pub fn checksummed(&self, slot: u64) -> Bytes {
        append_checksum(&path(slot), &(FORMAT, self))
    }
}

impl Shelf {
    /// The end of the log, unless that is before the slot `first`.
    pub(super) async fn read_tail(&self, first: u64) -> Result<Option<Tail>, Fault> {
        let (time_max, listed) = (self.patience() / 2, AtomicU64::new(0));
        let found = self.call(time_max, || self.list_and_read_tail(first, &listed)).await;
        let (Err(Fault::Failing(_)), slot @ 1..) = (&found, listed.load(Relaxed)) else { return found };
        // The listing has worked. If the entry before can be read too, only the last object is at fault.
        let read = async |slot| within(time_max, self.get_bytes(&path(slot))).await;
        let entry = match tokio::join!(biased; read(slot - 1), read(slot)) {
            (_, Ok(Some(object))) => open(slot, &object),
            (Ok(_), Err(Fault::Failing(why))) => Err(Fault::Failing(format!("its last entry, {}: {why}", path(slot)))),
            _ => return found,
        };
        Ok(Some(Tail { top: self.top.clone(), slot, entry }))
    }

    /// One try at [`Shelf::read_tail`]. The last slot goes to `listed` as soon as it is known.
    async fn list_and_read_tail(&self, first: u64, listed: &AtomicU64) -> Result<Option<Tail>, Fault> {
        // The log seldom grows between two probes, so the entry that was last is fetched beside the listing.
        let first_path = path(first);
        let known = async { if first == 0 { Ok(None) } else { self.get_bytes(&first_path).await } };
        let list = async {
            let slots = self.slots_from(first).await?;
            listed.store(slots.last().copied().unwrap_or(0), Relaxed);
            Ok::<_, Fault>(slots)
        };
        // A read that fails does not cut the listing short.
        let (mut slots, known) = tokio::try_join!(list, async { Ok(known.await) })?;
        let known = known?;
        let Some(slot) = slots.pop() else { return Ok(None) };
        let object = if slot == first && known.is_some() { known } else { self.get_bytes(&path(slot)).await? };
        let object = object.ok_or_else(|| Fault::Failing("its log changed while it was read".into()))?;
        Ok(Some(Tail { top: self.top.clone(), slot, entry: open(slot, &object) }))
    }

    pub(crate) async fn entry(&self, slot: u64) -> Result<Entry, Fault> {
        self.entry_if_any(slot).await?.ok_or_else(|| missing(&path(slot)))
    }

    pub(crate) async fn entry_if_any(&self, slot: u64) -> Result<Option<Entry>, Fault> {
        let mend = |object| if self.mends_entries { without_bad_bit(object) } else { object };
        self.get_bytes(&path(slot)).await?.map(|object| open(slot, &mend(object))).transpose()
    }

    /// The log's true end, if the object in its last `slot` is an earlier entry, whole, with one bad bit in its name.
    ///
    /// A real entry that has got another's bytes must not pass for that. So the other's name must be free, and there must
    /// be a gap before `slot`, which no write leaves.
    pub(super) async fn tail_before_misnamed(&self, slot: u64) -> Result<Option<Tail>, Fault> {
        let (object, mut listed) = (self.get_bytes(&path(slot)).await?, self.slots_from(0).await?);
        listed.retain(|&other| other < slot);
        let (Some(object), Some(&last_listed)) = (object, listed.last()) else { return Ok(None) };
        let misnamed = one_bit_away(slot).find_map(|own| Some((own, open(own, &object).ok()?)));
        let Some((own, entry)) = misnamed else { return Ok(None) };
        let last = last_listed.max(own);
        if listed.contains(&own) || last >= slot - 1 {
            return Ok(None);
        }
        let entry = if last == own { entry } else { self.entry(last).await? };
        Ok(Some(Tail { top: self.top.clone(), slot: last, entry: Ok(entry) }))
    }

    /// Writes a [checksummed](Entry::checksummed) entry. If that succeeds, no other entry has had this slot or a later one.
    pub(crate) async fn append(&self, slot: u64, entry: Bytes) -> Result<(), Fault> {
        if !self.create(&path(slot), entry).await? {
            return Err(Fault::Overtaken);
        }
        // The slot may have been free because the log has been trimmed past it, or because the archive has gone back.
        let slots = self.slots_from(slot - 1).await?;
        if slots.last().is_some_and(|&last| last > slot) {
            return Err(Fault::Overtaken);
        }
        // This ledger's log is not here at all. A bucket takes any path, so the entry would begin one.
        if slot > 1 && slots == [slot] && self.slots_from(0).await? == [slot] {
            self.delete(&path(slot)).await?;
            return Err(Fault::Empty);
        }
        self.watch.known().end = Some((self.top.clone(), slot));
        let expected = Vec::from_iter((slot - 1).max(1)..=slot);
        (slots == expected).then_some(()).ok_or_else(|| missing(&path(slot - 1)))
    }

    /// Deletes the entries before `slot`.
    pub(super) async fn trim_log(&self, slot: u64) -> Result<(), Fault> {
        for old in self.slots_from(0).await?.into_iter().take_while(|&old| old < slot) {
            self.delete(&path(old)).await?;
        }
        Ok(())
    }

    /// The slots that are taken, from `first` on.
    pub(super) async fn slots_from(&self, first: u64) -> Result<Vec<u64>, Fault> {
        let after = first.checked_sub(1).map(hex).unwrap_or_default();
        let names = self.list(FOLDER, &after).await?;
        Ok(names.iter().filter_map(|name| number_in(name).filter(|&slot| *name == hex(slot))).collect())
    }
}

fn open(slot: u64, object: &Bytes) -> Result<Entry, Fault> {
    match verify_checksum::<u32>(&path(slot), object)? {
        FORMAT => Ok(verify_checksum::<(u32, Entry)>(&path(slot), object)?.1),
        _ => Err(Fault::NewerFormat),
    }
}

/// The slots whose names differ from this one's in one bit.
fn one_bit_away(slot: u64) -> impl Iterator<Item = u64> {
    let name = hex(slot).into_bytes();
    (0..name.len() * 8).filter_map(move |bit| {
        let mut other = name.clone();
        other[bit / 8] ^= 1 << (bit % 8);
        number_in(str::from_utf8(&other).ok()?)
    })
}

fn path(slot: u64) -> String {
    format!("{FOLDER}/{}", hex(slot))
}
