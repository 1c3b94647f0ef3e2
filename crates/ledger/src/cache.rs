//! Finds the packed entry that has an id or an idempotency key. The cache is built from the packs' indexes, and is built again
//! whenever it is in doubt.
//!
//! A key that seemed absent would get a second id. So each row names the next row's key, under a checksum, and a subject is
//! absent only if a sound row passes over it.

use std::error::Error as AnyError;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use redb::backends::InMemoryBackend;
use redb::{Builder, Database, Durability, ReadableDatabase, ReadableTable, Table, TableDefinition};
use serde::{Deserialize, Serialize};
use tutti_records::{Subject, digest};

use crate::chain::Chain;
use crate::entry::Mark;
use crate::error::{Error, Result};
use crate::label::Label;
use crate::layout::Position;
use crate::object::{decode, encode};
use crate::pack::Index;
use crate::sources::Sources;
use crate::waiting::Signal;

type Key = [u8; 24];
type Failure = Box<dyn AnyError + Send + Sync>;

const ROWS: TableDefinition<&Key, &[u8]> = TableDefinition::new("rows");
/// The row with this key holds the last entry that the cache covers. It holds none while the cache is being filled.
const FIRST: Key = [0; 24];
const BEYOND: Key = [0xff; 24];
const CHECKSUM_BYTES: usize = 8;
const MEMORY_BYTES: usize = 32 << 20;
/// A transaction takes no more indexes once it has this many subjects.
const SUBJECTS_MAX: usize = 200_000;

#[derive(Serialize, Deserialize)]
struct Row {
    next: Key,
    mark: Option<Mark>,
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
    pub async fn look_up(&self, subjects: &[Subject]) -> Result<Vec<Option<Mark>>> {
        let keys = Vec::from_iter(subjects.iter().map(key_of));
        self.with_database(move |database| {
            let rows = database.begin_read()?.open_table(ROWS)?;
            if row_at_or_before(&rows, &FIRST)?.1.mark.is_none() {
                return Ok(None);
            }
            let mark_of = |key| row_at_or_before(&rows, key).map(|(found, row)| row.mark.filter(|_| found == *key));
            Ok(Some(keys.iter().map(mark_of).collect::<Result<_, _>>()?))
        })
        .await?
        .ok_or_else(being_built)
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
        // The walk goes down from the base, since only then do the hashes show that each index is the chain's own.
        let is_new = |mark: &Mark| last.is_none_or(|last| mark.position > last.position);
        let mut next = Some(base).filter(is_new);
        while next.is_some() {
            let (mut indexes, mut subjects) = (Vec::new(), 0);
            while let Some(mark) = next.filter(|_| subjects < SUBJECTS_MAX) {
                let index = sources.index_ending_in(mark).await?;
                next = index.parent.filter(is_new);
                subjects += index.subjects().count() + sources.pack_entries as usize;
                indexes.push(index);
            }
            let covers = next.is_none().then_some(base);
            self.with_database(move |database| add(database, &indexes, covers)).await?;
        }
        self.covered.set(Some((chain.label(), base.position)));
        Ok(())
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

/// A queue's ids stay in order, so that a pack touches few pages.
fn key_of(subject: &Subject) -> Key {
    let (kind, hash, id) = match subject {
        Subject::Accepted { queue, id } => (1, digest(queue.as_bytes()), Some(id)),
        Subject::Outcome { queue, id } => (2, digest(queue.as_bytes()), Some(id)),
        Subject::Key { .. } => (3, digest(&encode(subject)), None),
    };
    let mut key = [kind; 24];
    key[1..].copy_from_slice(&hash[..23]);
    if let Some(id) = id {
        key[16..].copy_from_slice(&id.to_be_bytes());
    }
    key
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
    put(&mut transaction.open_table(ROWS)?, &FIRST, &Row { next: BEYOND, mark: None })?;
    Ok(transaction.commit()?)
}

fn add(database: &Database, indexes: &[Index], covers: Option<Mark>) -> Result<(), Failure> {
    let mut added = Vec::from_iter(indexes.iter().flat_map(Index::subjects).map(|(it, mark)| (key_of(it), mark)));
    added.sort_unstable();
    let mut transaction = database.begin_write()?;
    transaction.set_durability(Durability::Immediate)?;
    // Otherwise a start after a crash would read the whole file.
    transaction.set_quick_repair(covers.is_some());
    {
        let mut rows = transaction.open_table(ROWS)?;
        for (key, mark) in added {
            let (before, row) = row_at_or_before(&rows, &key)?;
            if before != key {
                put(&mut rows, &before, &Row { next: key, mark: row.mark })?;
            }
            put(&mut rows, &key, &Row { next: row.next, mark: row.mark.filter(|_| before == key).max(Some(mark)) })?;
        }
        let next = row_at_or_before(&rows, &FIRST)?.1.next;
        put(&mut rows, &FIRST, &Row { next, mark: covers })?;
    }
    Ok(transaction.commit()?)
}
