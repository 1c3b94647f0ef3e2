//! Reading from whichever copy has a sound object. The hashes say which copy is right.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tutti_records::Digest;
use tutti_store::{Fault, Store};

use crate::chain::{Chain, Tip};
use crate::entry::{Entry, Mark, Slot};
use crate::error::Error;
use crate::landmarks::Landmarks;
use crate::layout::{Part, Position};
use crate::object;
use crate::pack::{self, Index};
use crate::waiting::{CALL_MAX, PATIENCE, within};

/// A copy that has not answered in this time is no longer waited for before the next one is asked.
const HEDGE_AFTER: Duration = Duration::from_millis(50);
/// The same for a pack that is being copied, as a multiple of the time that the last pack took.
const HEDGE_AFTER_PACKS: u32 = 4;
/// A long walk down the log asks for this many slots at once.
const READ_AHEAD_SLOTS: u64 = 32;
const READ_AHEAD_PATIENCE: Duration = Duration::from_secs(1);

/// No copy gave an object.
#[derive(Clone, Debug, Default)]
pub struct Miss {
    /// The fault of a copy that did not answer. `None` if every copy said that it has no sound object.
    pub silence: Option<Fault>,
    answered: usize,
}

/// No copy gave this entry.
#[derive(Clone, Debug)]
pub struct Hole {
    pub mark: Mark,
    pub miss: Miss,
}

impl From<Hole> for Error {
    fn from(Hole { mark, miss }: Hole) -> Self {
        let reason = miss.silence.map(|fault| format!(", and one copy cannot be used: {fault}")).unwrap_or_default();
        Error::Unavailable(format!("no copy has given the log's entry {}{reason}", mark.position))
    }
}

/// How long a read waits before it asks the next copy too, and before it gives a copy up.
#[derive(Clone, Copy)]
struct Waits {
    hedge: Duration,
    patience: Duration,
}

const USUAL: Waits = Waits { hedge: HEDGE_AFTER, patience: PATIENCE };

/// Copies to read from, the nearest first.
pub struct Sources {
    stores: Vec<Arc<dyn Store>>,
    pub pack_entries: u64,
    /// The pack that was read last, since outcomes are mostly read in order.
    last_pack: Mutex<Arc<Vec<Arc<Entry>>>>,
    last_pack_took: Mutex<Duration>,
    pub landmarks: Arc<Landmarks>,
}

impl Sources {
    pub fn new(stores: Vec<Arc<dyn Store>>, pack_entries: u64) -> Arc<Sources> {
        let (last_pack, last_pack_took, landmarks) = Default::default();
        Arc::new(Sources { stores, pack_entries, last_pack, last_pack_took, landmarks })
    }

    /// Other copies, with the same landmarks.
    pub fn among(&self, stores: Vec<Arc<dyn Store>>) -> Arc<Sources> {
        let ((last_pack, last_pack_took), landmarks) = (Default::default(), self.landmarks.clone());
        Arc::new(Sources { stores, pack_entries: self.pack_entries, last_pack, last_pack_took, landmarks })
    }

    /// The first thing that `read` finds in any copy.
    pub async fn find<T, F>(&self, read: impl Fn(Arc<dyn Store>) -> F) -> Result<T, Miss>
    where
        F: Future<Output = Result<Option<T>, Fault>>,
    {
        self.find_with(USUAL, read).await
    }

    async fn find_with<T, F>(&self, waits: Waits, read: impl Fn(Arc<dyn Store>) -> F) -> Result<T, Miss>
    where
        F: Future<Output = Result<Option<T>, Fault>>,
    {
        let (mut next, mut asked, mut miss) = (0, FuturesUnordered::new(), Miss::default());
        loop {
            asked.extend(self.stores.get(next).map(|store| within(waits.patience, read(store.clone()))));
            next += 1;
            match timeout(if next < self.stores.len() { waits.hedge } else { waits.patience }, asked.next()).await {
                Ok(Some(Ok(Some(found)))) => return Ok(found),
                Ok(Some(Ok(None))) => miss.answered += 1,
                Ok(Some(Err(fault))) => miss.silence = Some(fault),
                Ok(None) => return Err(miss),
                Err(_) => {}
            }
        }
    }

    /// The payload of the object with this name and this hash.
    pub async fn payload(&self, name: &str, hash: Digest) -> Result<Bytes, Miss> {
        self.find(|store| async move {
            Ok(object::get(&*store, name).await?.readable().filter(|it| it.hash == hash).map(|it| it.payload))
        })
        .await
    }

    pub async fn entry(&self, mark: Mark) -> Result<Arc<Entry>, Hole> {
        let mut around = self.around(mark, USUAL).await?.into_iter();
        Ok(around.find(|entry| entry.mark == mark).expect("the entry is among those that came with it"))
    }

    /// This entry, and those that are stored with it: in its own slot, in its pack, or in its child's slot.
    async fn around(&self, mark: Mark, waits: Waits) -> Result<Vec<Arc<Entry>>, Hole> {
        let has_it = |entries: &Vec<Arc<Entry>>| entries.iter().any(|entry| entry.mark == mark);
        let remembered = self.last_pack.lock().clone();
        if has_it(&remembered) {
            return Ok(remembered.to_vec());
        }
        let found = self.find_with(waits, |store| async move {
            let (store, began) = (&*store, Instant::now());
            let in_slot = |position| async move {
                let slot = Slot::get(store, position).await?.slot();
                Ok::<_, Fault>(slot.map(|slot| Vec::from_iter(slot.entries())).filter(has_it))
            };
            if let Some(entries) = in_slot(mark.position).await? {
                return Ok(Some(entries));
            }
            if let Some(entries) = pack::get_entries(store, mark.position.pack(self.pack_entries)).await?.filter(has_it)
            {
                *self.last_pack.lock() = Arc::new(entries.clone());
                *self.last_pack_took.lock() = began.elapsed();
                return Ok(Some(entries));
            }
            in_slot(mark.position.plus(1)).await
        });
        found.await.map_err(|miss| Hole { mark, miss })
    }

    /// The entries from `first` up to `last`, which is in the same era.
    pub async fn run(&self, first: Position, last: Mark) -> Result<Vec<Arc<Entry>>, Hole> {
        Walk::down_from(last, &[]).down_to(self, first).await
    }

    /// The same, for a caller that copies the pack. That may be large, and its link narrow.
    pub async fn run_to_copy(&self, first: Position, last: Mark) -> Result<Vec<Arc<Entry>>, Hole> {
        let hedge = (HEDGE_AFTER_PACKS * *self.last_pack_took.lock()).clamp(HEDGE_AFTER, CALL_MAX / 2);
        Walk { waits: Waits { hedge, patience: CALL_MAX }, ..Walk::down_from(last, &[]) }.down_to(self, first).await
    }

    /// The state of the pack that ends in this entry.
    pub async fn tip(&self, last: Mark) -> Result<Arc<Tip>, Miss> {
        let name = &last.position.pack(self.pack_entries).part(Part::State);
        self.find(|store| async move {
            let stored = object::get(&*store, name).await?.readable();
            Ok(stored.and_then(|opened| Tip::decode(&opened.payload)).filter(|tip| tip.last.mark == last))
        })
        .await
    }

    /// The chain that ends in `head`. It is read back to one of the `known` chains, to a pack's state, or to the first entry.
    pub async fn trace(&self, head: Mark, known: &[Arc<Chain>], read: &[Arc<Entry>]) -> Result<Arc<Chain>, Hole> {
        let mut walk = Walk::down_from(head, read);
        let floor = known.iter().map(|chain| chain.position()).filter(|&it| it < head.position).max();
        while let Some(next) = walk.next {
            if let Some(chain) = known.iter().find(|chain| chain.head() == next) {
                return Ok(if next == head { chain.clone() } else { chain.extended(&walk.oldest_first()).0 });
            }
            if next.position.ends_a_pack(self.pack_entries) && walk.entries.len() as u64 >= self.pack_entries {
                match self.tip(next).await {
                    Ok(base) => return Ok(Chain::new(Some(base), walk.oldest_first())),
                    Err(miss) if miss.answered == 0 => return Err(Hole { mark: next, miss }),
                    Err(_) => {}
                }
            }
            walk.step(self, floor.map_or(Position::default(), |floor| floor.plus(1))).await?;
        }
        Ok(Chain::new(None, walk.oldest_first()))
    }

    /// Describes the pack that ends in `last`, or else the loose end of a closed era. The result's parent is the next to ask
    /// for, in a walk down the packed part of a chain.
    pub async fn index_ending_in(&self, last: Mark) -> Result<Index, Hole> {
        let first = last.position.pack(self.pack_entries);
        if last.position.ends_a_pack(self.pack_entries) {
            let stored =
                self.find(|store| async move { Ok(Index::get(&*store, first).await?.filter(|it| it.has(last))) });
            if let Ok(index) = stored.await {
                return Ok(index);
            }
        }
        Ok(Index::of(&self.run(first, last).await?))
    }
}

/// Follows the parents' hashes down from one entry.
struct Walk {
    next: Option<Mark>,
    /// Newest first.
    entries: Vec<Arc<Entry>>,
    /// Entries that have been read, and may be on the way.
    read: BTreeMap<Mark, Arc<Entry>>,
    asked_ahead: BTreeSet<Position>,
    waits: Waits,
}

impl Walk {
    fn down_from(head: Mark, read: &[Arc<Entry>]) -> Walk {
        let read = read.iter().map(|entry| (entry.mark, entry.clone())).collect();
        Walk { next: Some(head), entries: Vec::new(), read, asked_ahead: BTreeSet::new(), waits: USUAL }
    }

    async fn down_to(mut self, sources: &Sources, first: Position) -> Result<Vec<Arc<Entry>>, Hole> {
        while self.next.is_some_and(|next| next.position >= first) {
            self.step(sources, first).await?;
        }
        Ok(self.oldest_first())
    }

    /// Adds the next entry. The walk is not expected to go below `floor`.
    async fn step(&mut self, sources: &Sources, floor: Position) -> Result<(), Hole> {
        let mark = self.next.expect("the walk has not ended");
        if !self.read.contains_key(&mark) {
            let around = sources.around(mark, self.waits).await?;
            let is_loose = around.len() <= 2;
            self.read.extend(around.into_iter().map(|entry| (entry.mark, entry)));
            if is_loose && self.entries.len() >= 4 {
                self.read_ahead(sources, mark.position, floor.max(mark.position.pack(sources.pack_entries))).await;
            }
        }
        let entry = self.read.remove(&mark).expect("the entry has been read");
        self.next = entry.parent;
        self.entries.push(entry);
        Ok(())
    }

    async fn read_ahead(&mut self, sources: &Sources, from: Position, floor: Position) {
        // Each slot repeats its parent, so every second one is enough.
        let slots = (1..=READ_AHEAD_SLOTS).filter_map(|pair| from.slot.checked_sub(2 * pair));
        let positions = slots.map(|slot| Position { slot, ..from });
        let positions = Vec::from_iter(positions.filter(|&it| it >= floor && self.asked_ahead.insert(it)));
        let reads = positions.into_iter().map(|position| {
            let read = sources.find(move |store| async move { Ok(Slot::get(&*store, position).await?.slot()) });
            timeout(READ_AHEAD_PATIENCE, read)
        });
        let slots = join_all(reads).await.into_iter().flatten().flatten();
        self.read.extend(slots.flat_map(Slot::entries).map(|entry| (entry.mark, entry)));
    }

    fn oldest_first(mut self) -> Vec<Arc<Entry>> {
        self.entries.reverse();
        self.entries
    }
}
