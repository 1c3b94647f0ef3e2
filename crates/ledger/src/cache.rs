//! Finds the packed entry that has an id or an idempotency key. The cache is built from the packs' indexes, and is built again
//! whenever it is in doubt.
//!
//! A row holds many subjects, so that a build writes few rows. A key that seemed absent would get a second id. So each row
//! names the next row's key, under a checksum, and a row is absent only if a sound row passes over it.
//!
//! | A row's key | The row |
//! |---|---|
//! | A kind, a queue, and an id without its last byte | That last byte of each id, with its entry's position |
//! | The first two bytes of an idempotency key's hash | More bytes of each hash, with its entry's position |
//! | A pack's first position | The pack's last entry, which vouches for the pack's index |

use std::error::Error as AnyError;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use redb::backends::InMemoryBackend;
use redb::{Builder, Database, Durability, ReadableDatabase, ReadableTable, Table, TableDefinition};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tutti_records::{Digest, Subject, digest};

use crate::chain::Chain;
use crate::entry::Mark;
use crate::error::{Error, Result};
use crate::indexes::Indexes;
use crate::label::Label;
use crate::layout::Position;
use crate::object::{decode, encode};
use crate::pack::{Index, SubjectRef};
use crate::sources::Sources;
use crate::waiting::Signal;

type Key = [u8; 24];
type Failure = Box<dyn AnyError + Send + Sync>;

const ROWS: TableDefinition<&Key, &[u8]> = TableDefinition::new("subjects");
/// The row with this key holds the last entry that the cache covers. It holds none while the cache is being filled.
const FIRST: Key = [0; 24];
const BEYOND: Key = [0xff; 24];
const CHECKSUM_BYTES: usize = 8;
const MEMORY_BYTES: usize = 32 << 20;
/// A transaction takes no more indexes once it has this much to add. Each rewrites nearly every row of idempotency keys.
const ADDED_BYTES_MAX: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
struct Row {
    next: Key,
    mark: Option<Mark>,
    /// Any number of [`Item`]s, one after another.
    items: Bytes,
}

/// The part of a subject that its row's key leaves out, and an entry that has the subject.
type Item<'a> = (&'a [u8], Position);

/// What one transaction adds to the rows.
#[derive(Default)]
struct Additions {
    rows: FxHashMap<Key, (Option<Mark>, Vec<u8>)>,
    bytes: usize,
    queues: QueueHashes,
}

pub struct Cache {
    /// Without a file, the cache is in memory, and uses no thread.
    file: Option<PathBuf>,
    database: Mutex<Option<Arc<Database>>>,
    filling: tokio::sync::Mutex<()>,
    /// The label of the chain that the cache has been checked against, and how far the cache covers that chain.
    pub covered: Signal<Option<(Label, Position)>>,
}

impl Cache {
    pub fn new(file: Option<PathBuf>) -> Cache {
        Cache { file, database: Mutex::default(), filling: Default::default(), covered: Signal::default() }
    }

    pub fn covers(covered: &Option<(Label, Position)>, chain: &Chain) -> bool {
        let is_covered =
            |base: Mark| covered.is_some_and(|(label, last)| label == chain.label() && last >= base.position);
        chain.base_mark().is_none_or(is_covered)
    }

    /// The latest packed entry that has each subject.
    pub async fn look_up(&self, subjects: &[Subject], sources: &Sources) -> Result<Vec<Option<Mark>>> {
        let (mut queues, pack_entries) = (QueueHashes::default(), sources.pack_entries);
        let keys = Vec::from_iter(subjects.iter().map(|subject| key_of(subject.into(), &encode(subject), &mut queues)));
        let places = self.with_database(move |database| {
            let rows = database.begin_read()?.open_table(ROWS)?;
            if row_at_or_before(&rows, &FIRST)?.1.mark.is_none() {
                return Ok(None);
            }
            let places = keys.iter().map(|(key, rest, length)| place_of(&rows, key, &rest[..*length], pack_entries));
            Ok(Some(places.collect::<Result<Vec<_>, _>>()?))
        });
        let (mut marks, mut index) = (Vec::new(), None::<Index>);
        for place in places.await?.ok_or_else(being_built)? {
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
        let mut last = self.open().await?;
        if let Some(mark) = last
            && !sources.is_on(chain, mark).await?
        {
            last = None;
        }
        if last.is_none() {
            self.covered.set(None);
            self.with_database(clear).await?;
        }
        let mut indexes = Indexes::new(sources, Some(base), last.map_or(Position::default(), |it| it.position.plus(1)));
        while !indexes.has_ended() {
            let mut additions = Additions::default();
            while additions.bytes < ADDED_BYTES_MAX
                && let Some((index, last)) = indexes.next().await?
            {
                additions.take(&index, last)?;
            }
            let covers = indexes.has_ended().then_some(base);
            self.with_database(move |database| add(database, additions, covers)).await?;
        }
        self.covered.set(Some((chain.label(), base.position)));
        Ok(())
    }

    /// Waits for the end of any attempt to fill the cache.
    pub async fn until_idle(&self) {
        drop(self.filling.lock().await);
    }

    /// Opens the database, or makes a new one, and returns the last entry that it covers.
    async fn open(&self) -> Result<Option<Mark>> {
        let last =
            |database: &Database| Ok(row_at_or_before(&database.begin_read()?.open_table(ROWS)?, &FIRST)?.1.mark);
        if self.database.lock().is_none() {
            let file = self.file.clone();
            let opened = self.run(move || {
                let mut builder = Builder::new();
                builder.set_cache_size(MEMORY_BYTES);
                let is_new = file.as_ref().is_none_or(|file| !file.exists());
                let database = match file {
                    Some(file) => builder.create(file)?,
                    None => builder.create_with_backend(InMemoryBackend::new())?,
                };
                if is_new { clear(&database).map(|()| database) } else { Ok(database) }
            });
            let database = Arc::new(opened.await?);
            *self.database.lock() = Some(database);
        }
        self.with_database(last).await
    }

    async fn with_database<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T> {
        let database = self.database.lock().clone().ok_or_else(being_built)?;
        self.run(move || work(&database)).await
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
        let database = self.database.lock().take();
        if let Some(file) = self.file.clone() {
            let discard = move || std::fs::remove_file(file).map(|()| drop(database));
            // The next attempt reports a file that could not be removed.
            drop(tokio::task::spawn_blocking(discard).await);
        }
        self.covered.set(None);
        Err(Error::Unavailable(format!("the cache in --data-dir cannot be used: {failure}")))
    }
}

pub fn being_built() -> Error {
    Error::Unavailable("this coordinator is still building its cache of ids and idempotency keys".into())
}

impl Additions {
    fn take(&mut self, index: &Index, last: Mark) -> Result<()> {
        self.rows.entry(key_of_pack(index.first)).or_default().0 = Some(last);
        let visited = index.visit_subjects(|subject, bytes, position| {
            let (key, rest, length) = key_of(subject, bytes, &mut self.queues);
            let (item, mut buffer): (Item, _) = ((&rest[..length], position), [0; 64]);
            let item = postcard::to_slice(&item, &mut buffer).expect("an item has at most 42 bytes");
            self.rows.entry(key).or_default().1.extend_from_slice(item);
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
    rows: &impl ReadableTable<&'static Key, &'static [u8]>,
    key: &Key,
    rest: &[u8],
    pack_entries: u64,
) -> Result<Option<(Position, Mark)>, Failure> {
    let row_at = |key: &Key| row_at_or_before(rows, key).map(|(found, row)| (found == *key).then_some(row));
    let Some(row) = row_at(key)? else { return Ok(None) };
    let (mut items, mut latest) = (&row.items[..], None);
    while !items.is_empty() {
        let ((found, position), others) = postcard::take_from_bytes::<Item>(items)?;
        (items, latest) = (others, latest.max((found == rest).then_some(position)));
    }
    let Some(position) = latest else { return Ok(None) };
    let last = row_at(&key_of_pack(position.pack(pack_entries)))?.and_then(|row| row.mark);
    Ok(Some((position, last.ok_or("a pack's row is missing")?)))
}

fn checksum(key: &Key, row: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::Hasher::new().update(key).update(row).finalize().as_bytes().first_chunk().expect("a hash is longer")
}

/// The row with this key, or else the row that passes over it.
fn row_at_or_before(rows: &impl ReadableTable<&'static Key, &'static [u8]>, key: &Key) -> Result<(Key, Row), Failure> {
    let (found, value) = rows.range(..=key)?.next_back().ok_or("its first row is missing")??;
    let (found, value) = (*found.value(), value.value());
    let row = value.split_last_chunk().filter(|(row, sum)| checksum(&found, row) == **sum);
    let row = row.and_then(|(row, _)| decode::<Row>(row)).filter(|row| found <= *key && *key < row.next);
    Ok((found, row.ok_or("a row is damaged or missing")?))
}

fn put(rows: &mut Table<&Key, &[u8]>, key: &Key, row: &Row) -> Result<(), Failure> {
    let row = encode(row);
    rows.insert(key, &*[&row[..], &checksum(key, &row)].concat())?;
    Ok(())
}

fn clear(database: &Database) -> Result<(), Failure> {
    let transaction = database.begin_write()?;
    transaction.delete_table(ROWS)?;
    put(&mut transaction.open_table(ROWS)?, &FIRST, &Row { next: BEYOND, mark: None, items: Bytes::new() })?;
    Ok(transaction.commit()?)
}

fn add(database: &Database, additions: Additions, covers: Option<Mark>) -> Result<(), Failure> {
    let mut added = Vec::from_iter(additions.rows);
    added.sort_unstable_by_key(|&(key, _)| key);
    let mut transaction = database.begin_write()?;
    transaction.set_durability(Durability::Immediate)?;
    // Otherwise a start after a crash would read the whole file.
    transaction.set_quick_repair(covers.is_some());
    {
        let mut rows = transaction.open_table(ROWS)?;
        for (key, (mark, items)) in added {
            let (before, row) = row_at_or_before(&rows, &key)?;
            let (next, held) = (row.next, if before == key { row.items.clone() } else { Bytes::new() });
            if before != key {
                put(&mut rows, &before, &Row { next: key, ..row })?;
            }
            put(&mut rows, &key, &Row { next, mark, items: [&held[..], &items].concat().into() })?;
        }
        let first = row_at_or_before(&rows, &FIRST)?.1;
        put(&mut rows, &FIRST, &Row { mark: covers, ..first })?;
    }
    Ok(transaction.commit()?)
}
