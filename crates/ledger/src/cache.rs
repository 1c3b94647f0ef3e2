//! Finds the packed entry that has an id or an idempotency key. The cache is built from the packs' indexes, and is built again
//! whenever it is in doubt.
//!
//! A row holds many subjects, so that a build writes few rows. A key that seemed absent would get a second id, so
//! [`Rows`] proves each absence.
//!
//! | A row's key | The row |
//! |---|---|
//! | A kind, a queue, and an id without its last byte | That last byte of each id, with its entry's position |
//! | The first two bytes of an idempotency key's hash | More bytes of each hash, with its entry's position |
//! | A pack's first position | The pack's last entry, which vouches for the pack's index |

use std::collections::hash_map::Entry;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use redb::Builder;
use redb::backends::InMemoryBackend;
use rustc_hash::FxHashMap;
use tutti_records::{Digest, Subject, digest};

use crate::chain::Chain;
use crate::entry::Mark;
use crate::error::{Error, Result};
use crate::indexes::Indexes;
use crate::label::Label;
use crate::layout::Position;
use crate::object::{decode, encode};
use crate::pack::{Index, SubjectRef};
use crate::rows::{Failure, Key, Rows};
use crate::sources::Sources;
use crate::waiting::Signal;

const MEMORY_BYTES: usize = 32 << 20;
/// A transaction takes no more indexes once it has this much to add. Each rewrites nearly every row of idempotency keys.
const ADDED_BYTES_MAX: usize = 32 << 20;

/// The part of a subject that its row's key leaves out, and an entry that has the subject.
type Item<'a> = (&'a [u8], Position);

/// What one transaction adds to the rows.
#[derive(Default)]
struct Additions {
    rows: FxHashMap<Key, Vec<u8>>,
    bytes: usize,
    queues: QueueHashes,
}

pub struct Cache {
    /// Without a file, the cache is in memory, and uses no thread.
    file: Option<PathBuf>,
    rows: Mutex<Option<Arc<Rows>>>,
    filling: tokio::sync::Mutex<()>,
    /// The label of the chain that the cache has been checked against, and how far the cache covers that chain.
    pub covered: Signal<Option<(Label, Position)>>,
}

impl Cache {
    pub fn new(file: Option<PathBuf>) -> Cache {
        Cache { file, rows: Mutex::default(), filling: Default::default(), covered: Signal::default() }
    }

    pub fn covers(covered: &Option<(Label, Position)>, chain: &Chain) -> bool {
        let is_covered =
            |base: Mark| covered.is_some_and(|(label, last)| label == chain.label() && last >= base.position);
        chain.base_mark().is_none_or(is_covered)
    }

    /// The latest packed entry that has each subject, of those before a position.
    pub async fn look_up(
        &self,
        subjects: &[Subject],
        before: Option<Position>,
        sources: &Sources,
    ) -> Result<Vec<Option<Mark>>> {
        let (mut queues, pack_entries) = (QueueHashes::default(), sources.pack_entries);
        let keys = Vec::from_iter(subjects.iter().map(|subject| key_of(subject.into(), &encode(subject), &mut queues)));
        let rows = self.rows.lock().clone().filter(|rows| rows.last.is_some()).ok_or_else(being_built)?;
        let places = self.run(move || {
            let mut read = FxHashMap::default();
            let mut row_at = |key: Key| match read.entry(key) {
                Entry::Occupied(row) => Ok(Bytes::clone(row.get())),
                Entry::Vacant(place) => Ok(place.insert(rows.get(&key)?).clone()),
            };
            let places = keys
                .iter()
                .map(|(key, rest, length)| place_of(&mut row_at, *key, &rest[..*length], before, pack_entries));
            places.collect::<Result<Vec<_>, _>>()
        });
        let (mut marks, mut index) = (Vec::new(), None::<Index>);
        for place in places.await? {
            let Some((position, last)) = place else {
                marks.push(None);
                continue;
            };
            if !index.as_ref().is_some_and(|index| index.has(last)) {
                index = Some(sources.index_ending_in(last).await?);
            }
            marks.push(Some(index.as_ref().and_then(|index| index.mark_at(position)).ok_or_else(being_built)?));
        }
        Ok(marks)
    }

    /// Makes the cache cover the chain's packs.
    pub async fn catch_up(&self, chain: &Chain, sources: &Sources) -> Result<()> {
        let _filling = self.filling.lock().await;
        let Some(base) = chain.base_mark().filter(|_| !self.covered.read(|covered| Cache::covers(covered, chain)))
        else {
            return Ok(());
        };
        let mut rows = self.open().await?;
        let is_on_chain = match rows.last {
            Some(last) => sources.is_on(chain, last).await?,
            None => false,
        };
        if !is_on_chain {
            self.covered.set(None);
            rows = self.replace(rows, Rows::cleared).await?;
        }
        let last = rows.last;
        let mut indexes = Indexes::new(sources, Some(base), last.map_or(Position::default(), |it| it.position.plus(1)));
        while !indexes.has_ended() {
            let mut additions = Additions::default();
            while additions.bytes < ADDED_BYTES_MAX
                && let Some((index, last)) = indexes.next().await?
            {
                additions.take(&index, last)?;
            }
            let covers = indexes.has_ended().then_some(base);
            rows = self.replace(rows, move |rows| rows.extended(additions.rows, covers)).await?;
        }
        // A look-up may have thrown the rows away meanwhile.
        let current = self.rows.lock();
        current.as_ref().map(|_| self.covered.set(Some((chain.label(), base.position)))).ok_or_else(being_built)
    }

    /// Waits for the end of any attempt to fill the cache.
    pub async fn until_idle(&self) {
        drop(self.filling.lock().await);
    }

    /// Opens the database, or makes a new one.
    async fn open(&self) -> Result<Arc<Rows>> {
        if let Some(rows) = self.rows.lock().clone() {
            return Ok(rows);
        }
        let file = self.file.clone();
        let opened = self.run(move || {
            let mut builder = Builder::new();
            builder.set_cache_size(MEMORY_BYTES);
            Rows::open(Arc::new(match file {
                Some(file) => builder.create(file)?,
                None => builder.create_with_backend(InMemoryBackend::new())?,
            }))
        });
        let rows = Arc::new(opened.await?);
        Ok(self.rows.lock().insert(rows).clone())
    }

    /// Writes the next version of the rows. Look-ups read the last one meanwhile.
    async fn replace(
        &self,
        rows: Arc<Rows>,
        write: impl FnOnce(&Rows) -> Result<Rows, Failure> + Send + 'static,
    ) -> Result<Arc<Rows>> {
        let next = Arc::new(self.run(move || write(&rows)).await?);
        self.rows.lock().as_mut().map(|rows| *rows = next.clone()).ok_or_else(being_built)?;
        Ok(next)
    }

    /// After any failure the cache is thrown away. A damaged page can make redb panic.
    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T, Failure> + Send + 'static) -> Result<T> {
        let result = match &self.file {
            Some(_) => tokio::task::spawn_blocking(work).await.unwrap_or_else(|panic| Err(panic.to_string().into())),
            None => work(),
        };
        let failure = match result {
            Ok(value) => return Ok(value),
            Err(failure) => failure,
        };
        tracing::warn!("the ledger's cache cannot be used, and will be built again: {failure}");
        // Both go before any wait, since the caller may be dropped at one.
        let rows = {
            let mut rows = self.rows.lock();
            self.covered.set(None);
            rows.take()
        };
        if let Some(file) = self.file.clone() {
            let discard = move || std::fs::remove_file(file).map(|()| drop(rows));
            // The next attempt reports a file that could not be removed.
            drop(tokio::task::spawn_blocking(discard).await);
        }
        Err(Error::Unavailable(format!("the cache in --data-dir cannot be used: {failure}")))
    }
}

pub fn being_built() -> Error {
    Error::Unavailable("this coordinator is still building its cache of ids and idempotency keys".into())
}

impl Additions {
    fn take(&mut self, index: &Index, last: Mark) -> Result<()> {
        self.rows.insert(key_of_pack(index.first), encode(&last).into());
        let visited = index.visit_subjects(|subject, bytes, position| {
            let (key, rest, length) = key_of(subject, bytes, &mut self.queues);
            let (item, mut buffer): (Item, _) = ((&rest[..length], position), [0; 64]);
            let item = postcard::to_slice(&item, &mut buffer).expect("an item has at most 42 bytes");
            self.rows.entry(key).or_default().extend_from_slice(item);
            self.bytes += item.len();
        });
        visited.map_err(|_| Error::Unavailable(format!("the index of the pack {} cannot be decoded", index.first)))
    }
}

type QueueHashes = FxHashMap<String, Digest>;

/// A subject's row, and the bytes that tell the subject from the others there, with their count.
fn key_of(subject: SubjectRef, encoded: &[u8], queues: &mut QueueHashes) -> (Key, [u8; 21], usize) {
    let mut of_id = |kind, queue: &str, id: u64| {
        let known = queues.get(queue).copied();
        let hash = known.unwrap_or_else(|| *queues.entry(queue.into()).or_insert(digest(queue.as_bytes())));
        let (mut key, id) = ([kind; 24], id.to_be_bytes());
        key[1..17].copy_from_slice(&hash[..16]);
        key[17..].copy_from_slice(&id[..7]);
        (key, [id[7]; 21], 1)
    };
    match subject {
        SubjectRef::Accepted { queue, id } => of_id(1, queue, id),
        SubjectRef::Outcome { queue, id } => of_id(2, queue, id),
        SubjectRef::Key { .. } => {
            let (mut key, hash) = ([3; 24], digest(encoded));
            key[1..3].copy_from_slice(&hash[..2]);
            (key, *hash[2..].first_chunk().expect("a hash is longer"), 21)
        }
    }
}

fn key_of_pack(first: Position) -> Key {
    let mut key = [4; 24];
    key[8..16].copy_from_slice(&first.era.to_be_bytes());
    key[16..].copy_from_slice(&first.slot.to_be_bytes());
    key
}

/// The position of the latest entry that has a subject, and the last entry of that pack.
fn place_of(
    row_at: &mut impl FnMut(Key) -> Result<Bytes, Failure>,
    key: Key,
    rest: &[u8],
    before: Option<Position>,
    pack_entries: u64,
) -> Result<Option<(Position, Mark)>, Failure> {
    let row = row_at(key)?;
    let (mut items, mut latest) = (&row[..], None);
    while !items.is_empty() {
        let ((found, position), others) = postcard::take_from_bytes::<Item>(items)?;
        let counts = found == rest && before.is_none_or(|end| position < end);
        (items, latest) = (others, latest.max(counts.then_some(position)));
    }
    let Some(position) = latest else { return Ok(None) };
    let last = decode(&row_at(key_of_pack(position.pack(pack_entries)))?);
    Ok(Some((position, last.ok_or("a pack's row is missing")?)))
}

#[cfg(test)]
mod tests {
    use tutti_records::LedgerId;

    use super::*;

    /// The pool has one thread, which a task holds while the look-up waits for the file to go.
    #[test]
    fn a_caller_that_is_dropped_while_the_cache_is_thrown_away_leaves_it_uncovered() {
        let folder = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let cache = Cache::new(Some(folder.path().join("cache.redb")));
            cache.open().await.unwrap();
            cache
                .covered
                .set(Some((Label { ledger: LedgerId { made_ms: 1, random: 1 }, era: 0 }, Position::default())));
            let (_release, released) = std::sync::mpsc::channel::<()>();
            let mut failing = Box::pin(cache.run::<()>(|| {
                tokio::task::spawn_blocking(move || released.recv());
                Err("damage".into())
            }));
            while cache.rows.lock().is_some() {
                assert!(futures::poll!(&mut failing).is_pending());
                tokio::task::yield_now().await;
            }
            drop(failing);
            assert!(cache.covered.get().is_none());
        });
    }
}
