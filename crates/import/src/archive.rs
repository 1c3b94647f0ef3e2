//! An old archive. A coordinator's second copies of pruned outcomes are laid out as an archive that has only those.
//!
//! Every object is in a top folder, a *shelf*, that is named `ledger-ID`. All but a body's parts begin with their own path,
//! and end in a checksum.
//!
//! ```text
//! log/SLOT                        one change, or the name of a whole state
//! states/SLOT.DIGEST              that state
//! checkpoints/SLOT                the state at that slot
//! bodies/QUEUE.JOB.DIGEST.list    a waiting batch's seed, and the digests of its parts, which lie beside the list
//! outcomes/QUEUE.INDEX            a segment: the outcomes and the records of 64 ids
//! epochs/EPOCH.CHECKSUM           the latest epoch that has had a leader
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tutti_ledger::predecessor::is_fence;
use tutti_records::{BatchId, Digest, LedgerId, Seed};
use tutti_store::Store;

use crate::error::Flaw;
use crate::keyed;
use crate::old::{Kind, Old, Stored};
use crate::schema::{Mark, Record, Revision, SeedOrZeros, decode};

/// Segment k has the ids from k times this, plus 1.
pub const SEGMENT_IDS: u64 = 64;
pub const CALLS_IN_FLIGHT: usize = 16;
const FORMAT: u32 = 1;

type State = BTreeMap<String, Bytes>;

pub struct Shelf {
    /// As messages call it.
    pub name: String,
    pub ledger: LedgerId,
    /// Whether a ledger that was imported from this one has given out ids.
    pub is_fenced: bool,
    store: Arc<dyn Store>,
    top: String,
    /// Those of its objects, without the top folder.
    paths: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Entry {
    _ledger: LedgerId,
    epoch: u64,
    mark: Mark,
    content: Content,
}

#[derive(Deserialize)]
enum Content {
    Change { after: Revision, deletes: Vec<Range<String>>, puts: Vec<(String, Bytes)> },
    State(Digest),
}

/// The id of the ledger whose shelf has this name.
pub fn ledger_of(top: &str) -> Option<LedgerId> {
    let (made_ms, random) = top.strip_prefix("ledger-")?.split_once('-')?;
    Some(LedgerId { made_ms: u64::from_str_radix(made_ms, 16).ok()?, random: u64::from_str_radix(random, 16).ok()? })
}

impl Shelf {
    pub async fn all_in(place: &str, store: Arc<dyn Store>) -> Result<Vec<Shelf>, Flaw> {
        let mut tops = BTreeMap::<_, BTreeSet<_>>::new();
        for name in store.list("").await? {
            if let Some((top, path)) = name.split_once('/')
                && let Some(ledger) = ledger_of(top)
            {
                tops.entry((top.to_owned(), ledger)).or_default().insert(path.to_owned());
            }
        }
        let shelf = |((top, ledger), paths)| Shelf {
            name: format!("{top} in {place}"),
            ledger,
            store: store.clone(),
            top,
            paths,
            is_fenced: false,
        };
        let mut shelves = Vec::from_iter(tops.into_iter().map(shelf));
        for shelf in &mut shelves {
            let Some(last) = shelf.last_number("log/").map(|slot| format!("log/{slot:016x}")) else { continue };
            shelf.is_fenced = shelf.get(&last).await?.is_some_and(|it| is_fence(&format!("{}/{last}", shelf.top), &it));
            shelf.paths.retain(|path| !shelf.is_fenced || *path != last);
        }
        Ok(shelves)
    }

    /// Whether it shows that its ledger has changed at all.
    pub fn has_history(&self) -> bool {
        self.is_fenced
            || ["log/", "checkpoints/", "outcomes/"].iter().any(|folder| self.names_in(folder).next().is_some())
    }

    /// The name of the entry that the earlier program would write next.
    pub fn next_slot(&self) -> Option<String> {
        Some(format!("{}/log/{:016x}", self.top, self.last_number("log/")?.checked_add(1)?))
    }

    /// The last id of the queue's last segment. A segment is written only once all its ids have outcomes.
    pub fn last_filed(&self, queue: &str) -> Option<BatchId> {
        Some(self.last_number(&format!("outcomes/{queue}."))?.saturating_add(1).saturating_mul(SEGMENT_IDS))
    }

    /// The ledger at the end of the log. `None` if there is no log.
    pub async fn replay(&self) -> Result<Option<Old>, Flaw> {
        let Some(last) = self.last_number("log/").max(self.last_number("checkpoints/")) else { return Ok(None) };
        let mut earlier = stream::iter((1..=last).rev()).map(|slot| self.entry(slot)).buffered(CALLS_IN_FLIGHT);
        let (mut changes, mut epoch) = (Vec::new(), 0);
        let (mut state, mut mark) = loop {
            let (slot, entry) = earlier.try_next().await?.ok_or_else(|| Flaw::damaged("its log has no state"))?;
            epoch = epoch.max(entry.epoch);
            match self.state_of(slot, &entry).await? {
                Some(state) => break (state, entry.mark),
                None => changes.push(entry),
            }
        };
        for entry in changes.into_iter().rev() {
            match entry.content {
                Content::Change { after, deletes, puts }
                    if (after, &entry.mark.restore) == (mark.revision, &mark.restore) =>
                {
                    deletes.into_iter().for_each(|keys| state.extract_if(keys, |_, _| true).for_each(drop));
                    state.extend(puts);
                }
                _ => return Err(Flaw::damaged("an entry of its log does not follow the one before it")),
            }
            mark = entry.mark;
        }
        let mut old = keyed::open(&self.name, Kind::Archive, state, None)?;
        if let Some(Old { head, .. }) = &mut old {
            head.epoch = self.names_in("epochs/").filter_map(epoch_in).fold(epoch, u64::max);
        }
        Ok(old)
    }

    /// The ids of one segment. It is empty if there is no such object.
    pub async fn segment(&self, queue: &str, index: u64) -> Result<BTreeMap<BatchId, Stored>, Flaw> {
        keyed::by_id(self.entries(&format!("outcomes/{queue}.{index:016x}")).await?.unwrap_or_default())
    }

    /// A waiting batch's seed and body, as far as they are here and sound. The caller checks the body.
    pub async fn body(&self, queue: &str, record: &Record) -> Result<(Option<Seed>, Option<Bytes>), Flaw> {
        let path = |digest: Digest| format!("bodies/{queue}.{:016x}.{}", record.job, hex::encode(digest));
        let list_path = format!("{}.list", path(record.digest));
        // No message names these objects: whoever has a body's digest can test guesses at it.
        let list =
            self.get(&list_path).await?.and_then(|list| open::<(SeedOrZeros, Vec<Digest>)>(&list_path, &list).ok());
        let Some((seed, parts)) = list else { return Ok((None, None)) };
        let parts = stream::iter(parts).map(async |part| self.get(&path(part)).await).buffered(CALLS_IN_FLIGHT);
        let parts: Option<Vec<Bytes>> = parts.try_collect::<Vec<_>>().await?.into_iter().collect();
        Ok((seed.seed(), parts.map(|parts| parts.concat().into())))
    }

    async fn entry(&self, slot: u64) -> Result<(u64, Entry), Flaw> {
        let path = format!("log/{slot:016x}");
        let object = self.get(&path).await?.ok_or_else(|| missing(&path))?;
        match open(&path, &object)? {
            FORMAT => Ok((slot, open::<(u32, Entry)>(&path, &object)?.1)),
            format => Err(Flaw::UnknownFormat(format)),
        }
    }

    /// The whole state after this entry, if there is one. The log before a checkpoint serves in place of a bad one.
    async fn state_of(&self, slot: u64, entry: &Entry) -> Result<Option<State>, Flaw> {
        let is_of_entry = |state: &State| {
            let revision = state.get("progress/revision").map_or(Ok(Revision::default()), |value| decode("", value));
            revision.is_ok_and(|revision| revision == entry.mark.revision)
        };
        match self.entries(&format!("checkpoints/{slot:016x}")).await {
            Ok(Some(state)) if is_of_entry(&state) => return Ok(Some(state)),
            Ok(_) | Err(Flaw::Damaged(_)) => {}
            Err(flaw) => return Err(flaw),
        }
        let Content::State(digest) = entry.content else { return Ok(None) };
        let path = format!("states/{slot:016x}.{}", hex::encode(digest));
        self.entries(&path).await?.filter(is_of_entry).map(Some).ok_or_else(|| missing(&path))
    }

    /// An object that holds keys and values. The values share its memory.
    async fn entries(&self, path: &str) -> Result<Option<State>, Flaw> {
        let Some(object) = self.get(path).await? else { return Ok(None) };
        let entries: Vec<(String, &[u8])> = open(path, &object)?;
        Ok(Some(entries.into_iter().map(|(key, value)| (key, object.slice_ref(value))).collect()))
    }

    /// `None` if the listing lacked it.
    async fn get(&self, path: &str) -> Result<Option<Bytes>, Flaw> {
        if !self.paths.contains(path) {
            return Ok(None);
        }
        let object = self.store.get(&format!("{}/{path}", self.top)).await?;
        object.map(Some).ok_or(Flaw::InUse)
    }

    fn names_in(&self, prefix: &str) -> impl Iterator<Item = &str> {
        self.paths.range(prefix.to_owned()..).map_while(move |path| path.strip_prefix(prefix))
    }

    fn last_number(&self, prefix: &str) -> Option<u64> {
        self.names_in(prefix)
            .filter(|name| name.len() == 16)
            .filter_map(|name| u64::from_str_radix(name, 16).ok())
            .max()
    }
}

fn open<'a, T: Deserialize<'a>>(path: &str, object: &'a [u8]) -> Result<T, Flaw> {
    let (written_as, value): (&str, T) = decode(path, object)?;
    (written_as == path).then_some(value).ok_or_else(|| Flaw::damaged(format!("{path} has another object's bytes")))
}

fn epoch_in(name: &str) -> Option<u64> {
    let epoch = u64::from_str_radix(name.split_once('.')?.0, 16).ok()?;
    (name == format!("{epoch:016x}.{:08x}", crc32c::crc32c(&epoch.to_be_bytes()))).then_some(epoch)
}

fn missing(path: &str) -> Flaw {
    Flaw::damaged(format!("{path} is missing"))
}
