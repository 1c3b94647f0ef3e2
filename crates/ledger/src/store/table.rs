//! The embedded engine's table in redb, and the check of its keys.
//!
//! redb checks its file only when it opens it. So each value ends in a checksum of its key, and every search is checked.
//! A damaged key can lead a search astray, but such a search ends beside that key, or beside one that is out of order.
//! So it is enough to check the entries that it passes, and the one at either side of them.

use std::ops::Range;

use bytes::Bytes;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Key, StoreError, only};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("ledger");
const CHECKSUM_BYTES: usize = 4;

/// The outer error is redb's, after which the file must be opened again. The inner one is a damaged key.
pub type Checked<T> = Result<Result<T, StoreError>, redb::Error>;

/// [`super::Store::read`].
pub fn scan(database: &Database, keys: &Range<Key>, limit: usize) -> Checked<Vec<(Key, Bytes)>> {
    search(&database.begin_read()?.open_table(TABLE)?, keys, limit)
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
pub fn holds(database: &Database, checks: &[(Key, Option<Bytes>)]) -> Checked<bool> {
    for (key, value) in checks {
        match scan(database, &only(key), 1)? {
            Ok(found) if found.first().map(|(_, found)| found) == value.as_ref() => {}
            found => return Ok(found.map(|_| false)),
        }
    }
    Ok(Ok(true))
}

/// Makes all these writes, durably, or none. Returns by how many bytes the records have shrunk.
pub fn write(database: &Database, deletes: &[Range<Key>], puts: &[(Key, Bytes)]) -> Checked<i64> {
    let bytes_of = |entries: &[(Key, Bytes)]| entries.iter().map(|it| (it.0.len() + it.1.len()) as i64).sum::<i64>();
    let mut freed_bytes = -bytes_of(puts);
    let mut write = database.begin_write()?;
    // With one sync, redb takes damage to the last commit for a torn write, and silently goes back to the one before.
    write.set_two_phase_commit(true);
    let mut table = write.open_table(TABLE)?;
    // What a put replaces is searched for too, or the new entry might be put where no later search finds it.
    let replaced = puts.iter().map(|(key, _)| only(key));
    for keys in deletes.iter().cloned().chain(replaced) {
        match search(&table, &keys, usize::MAX)? {
            Ok(doomed) => {
                doomed.iter().try_for_each(|(key, _)| table.remove(key.as_str()).map(drop))?;
                freed_bytes += bytes_of(&doomed);
            }
            Err(damage) => return Ok(Err(damage)),
        }
    }
    for (key, value) in puts {
        table.insert(key.as_str(), &*[value, &checksum(key)[..]].concat())?;
    }
    drop(table);
    write.commit()?;
    Ok(Ok(freed_bytes))
}

fn search(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    keys: &Range<Key>,
    limit: usize,
) -> Checked<Vec<(Key, Bytes)>> {
    let damage = || Ok(Err(StoreError::Damaged(format!("a key in or beside {}.. is not as written", keys.start))));
    let mut entries = Vec::new();
    // The lowest key that may come next.
    let mut next = keys.start.clone();
    let mut following = table.range(keys.start.as_str()..)?;
    while entries.len() < limit
        && next < keys.end
        && let Some(entry) = following.next()
    {
        let (key, stored) = entry?;
        let key = key.value();
        let Some(value) = value_in(key, stored.value()).filter(|_| *key >= *next) else { return damage() };
        if *key < *keys.end {
            entries.push((Key::from(key), Bytes::copy_from_slice(value)));
        }
        next = only(key).end;
    }
    if entries.first().is_none_or(|(first, _)| *first != keys.start)
        && let Some(entry) = table.range(..keys.start.as_str())?.next_back()
    {
        let (key, stored) = entry?;
        if *key.value() >= *keys.start || value_in(key.value(), stored.value()).is_none() {
            return damage();
        }
    }
    Ok(Ok(entries))
}

/// `None` if these bytes were not stored under this key.
fn value_in<'a>(key: &str, stored: &'a [u8]) -> Option<&'a [u8]> {
    stored.strip_suffix(&checksum(key))
}

fn checksum(key: &str) -> [u8; CHECKSUM_BYTES] {
    crc32c::crc32c(key.as_bytes()).to_le_bytes()
}
