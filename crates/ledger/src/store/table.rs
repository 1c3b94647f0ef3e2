//! The embedded engine's table in redb, and the check of its keys.
//!
//! redb checks its file only when it opens it. So each value ends in a checksum of its key, and every search is checked.
//! A damaged key can lead a search astray, but such a search ends beside that key, or beside one that is out of order.
//! So it is enough to check the entries that it passes, and the one at either side of them. A page that hides its
//! entries is found by the table's [`Neighbours`].

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use super::neighbours::Neighbours;
use super::{Key, StoreError, only};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("ledger");
const CHECKSUM_BYTES: usize = 4;

/// The outer error is redb's, after which the file must be opened again. The inner one is a damaged key.
pub type Checked<T> = Result<Result<T, StoreError>, redb::Error>;

pub struct Table {
    pub database: Database,
    neighbours: Neighbours,
}

impl Table {
    /// Reads every key of a file that redb has just checked.
    pub fn new(database: Database) -> Result<Self, redb::Error> {
        let (mut neighbours, mut last) = (Neighbours::default(), None::<Key>);
        for entry in database.begin_read()?.open_table(TABLE)?.iter()? {
            let (key, stored) = entry?;
            let (key, stored) = (Key::from(key.value()), stored.value());
            neighbours.note_value(&key, value_in(&key, stored).unwrap_or(stored));
            neighbours.join(last.as_deref(), Some(&key));
            last = Some(key);
        }
        neighbours.join(last.as_deref(), None);
        Ok(Self { database, neighbours })
    }
}

/// Gives a file its table, unless it has one.
pub fn create(database: Database) -> Result<Database, redb::Error> {
    let write = begin_write(&database)?;
    write.open_table(TABLE)?;
    write.commit()?;
    Ok(database)
}

/// [`super::Store::read`].
pub fn scan(table: &Table, keys: &Range<Key>, limit: usize) -> Checked<Vec<(Key, Bytes)>> {
    search(&table.database.begin_read()?.open_table(TABLE)?, &table.neighbours, keys, limit)
}

/// The entries in `keys` of a file in any format. An earlier one has no checksums of keys.
pub fn scan_unchecked(database: &Database, keys: Range<Key>) -> Result<Vec<(Key, Bytes)>, redb::Error> {
    let mut entries = Vec::new();
    for entry in database.begin_read()?.open_table(TABLE)?.range(keys.start.as_str()..keys.end.as_str())? {
        let (key, stored) = entry?;
        let (key, stored) = (key.value(), stored.value());
        entries.push((key.into(), Bytes::copy_from_slice(value_in(key, stored).unwrap_or(stored))));
    }
    Ok(entries)
}

/// Whether each key has exactly this value, or is absent.
pub fn holds(table: &Table, checks: &[(Key, Option<Bytes>)]) -> Checked<bool> {
    for (key, value) in checks {
        match scan(table, &only(key), 1)? {
            Ok(found) if found.first().map(|(_, found)| found) == value.as_ref() => {}
            found => return Ok(found.map(|_| false)),
        }
    }
    Ok(Ok(true))
}

/// Makes all these writes, durably, or none. Returns by how many bytes the records have shrunk.
pub fn write(
    Table { database, neighbours }: &mut Table,
    deletes: &[Range<Key>],
    puts: &[(Key, Bytes)],
) -> Checked<i64> {
    let bytes_of = |entries: &[(Key, Bytes)]| entries.iter().map(|it| (it.0.len() + it.1.len()) as i64).sum::<i64>();
    let mut freed_bytes = -bytes_of(puts);
    let write = begin_write(database)?;
    let mut table = write.open_table(TABLE)?;
    // What a put replaces is searched for too, or the new entry might be put where no later search finds it.
    let (replaced, mut doomed) = (puts.iter().map(|(key, _)| only(key)), BTreeMap::new());
    for keys in deletes.iter().cloned().chain(replaced) {
        match search(&table, neighbours, &keys, usize::MAX)? {
            Ok(found) => doomed.extend(found),
            Err(damage) => return Ok(Err(damage)),
        }
    }
    let doomed = Vec::from_iter(doomed);
    freed_bytes += bytes_of(&doomed);
    for (key, value) in &doomed {
        neighbours.forget_value(key, value);
        table.remove(key.as_str())?;
        let [before, after] = sides_of(&table, key)?;
        neighbours.part(before.as_deref(), Some(key))?;
        neighbours.part(Some(key), after.as_deref())?;
        neighbours.join(before.as_deref(), after.as_deref());
    }
    for (key, value) in puts {
        neighbours.note_value(key, value);
        if table.insert(key.as_str(), &*[value, &checksum(key)[..]].concat())?.is_none() {
            let [before, after] = sides_of(&table, key)?;
            neighbours.part(before.as_deref(), after.as_deref())?;
            neighbours.join(before.as_deref(), Some(key));
            neighbours.join(Some(key), after.as_deref());
        }
    }
    drop(table);
    write.commit()?;
    Ok(Ok(freed_bytes))
}

fn begin_write(database: &Database) -> Result<WriteTransaction, redb::Error> {
    let mut write = database.begin_write()?;
    // With one sync, redb takes damage to the last commit for a torn write, and silently goes back to the one before.
    write.set_two_phase_commit(true);
    Ok(write)
}

/// The keys just before and just after this one.
fn sides_of(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    key: &str,
) -> Result<[Option<Key>; 2], redb::Error> {
    let before = table.range(..key)?.next_back().transpose()?;
    let after = table.range(only(key).end.as_str()..)?.next().transpose()?;
    Ok([before, after].map(|entry| entry.map(|(key, _)| key.value().into())))
}

fn search(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    neighbours: &Neighbours,
    keys: &Range<Key>,
    limit: usize,
) -> Checked<Vec<(Key, Bytes)>> {
    let damage = || Ok(Err(StoreError::Damaged(format!("a key in or beside {}.. is not as written", keys.start))));
    let mut entries = Vec::new();
    // The lowest key that may come next.
    let mut next = keys.start.clone();
    let mut following = table.range(keys.start.as_str()..)?;
    // Every key that the search has seen, in order. `None` is an end of the table.
    let mut passed = Vec::new();
    while entries.len() < limit && next < keys.end {
        let Some((key, stored)) = following.next().transpose()? else {
            passed.push(None);
            break;
        };
        let key = key.value();
        let Some(value) = value_in(key, stored.value()).filter(|_| *key >= *next) else { return damage() };
        if *key < *keys.end {
            neighbours.check_value(key, value)?;
            entries.push((Key::from(key), Bytes::copy_from_slice(value)));
        }
        passed.push(Some(Key::from(key)));
        next = only(key).end;
    }
    if entries.first().is_none_or(|(first, _)| *first != keys.start) {
        let before = table.range(..keys.start.as_str())?.next_back().transpose()?;
        if let Some((key, stored)) = &before
            && (*key.value() >= *keys.start || value_in(key.value(), stored.value()).is_none())
        {
            return damage();
        }
        passed.insert(0, before.map(|(key, _)| key.value().into()));
    }
    passed.windows(2).try_for_each(|pair| neighbours.check(pair[0].as_deref(), pair[1].as_deref()))?;
    Ok(Ok(entries))
}

/// `None` if these bytes were not stored under this key.
fn value_in<'a>(key: &str, stored: &'a [u8]) -> Option<&'a [u8]> {
    stored.strip_suffix(&checksum(key))
}

fn checksum(key: &str) -> [u8; CHECKSUM_BYTES] {
    crc32c::crc32c(key.as_bytes()).to_le_bytes()
}
