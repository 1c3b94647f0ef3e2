//! Which keys of the embedded table come next to each other. This is in memory, so no damage to the file can change it.
//!
//! A damaged page can hide its entries, and leave no bad key behind. A search then passes from one key to another that
//! is not its neighbour. A damaged pointer can lead to an earlier version of a page, so each value is noted too. An entry
//! takes about 32 bytes here.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;

use crate::schema::verify_checksum;

/// A key, or `None` for either end of the table.
type Side<'a> = Option<&'a str>;

#[derive(Default)]
pub struct Neighbours {
    pairs: HashSet<u64>,
    entries: HashSet<u64>,
    hasher: RandomState,
}

impl Neighbours {
    pub fn note_value(&mut self, key: &str, value: &[u8]) {
        self.entries.insert(self.hasher.hash_one((key, value)));
    }

    pub fn forget_value(&mut self, key: &str, value: &[u8]) {
        self.entries.remove(&self.hasher.hash_one((key, value)));
    }

    /// A value that fails its own checksum is left to its reader, so that it costs only that record.
    pub fn check_value(&self, key: &str, value: &[u8]) -> Result<(), redb::Error> {
        match self.entries.contains(&self.hasher.hash_one((key, value)))
            || verify_checksum(key, &Bytes::copy_from_slice(value)).is_err()
        {
            true => Ok(()),
            false => Err(redb::Error::Corrupted(format!("{key} has gone back to an earlier value"))),
        }
    }

    pub fn join(&mut self, before: Side, after: Side) {
        self.pairs.insert(self.hasher.hash_one((before, after)));
    }

    pub fn check(&self, before: Side, after: Side) -> Result<(), redb::Error> {
        match self.pairs.contains(&self.hasher.hash_one((before, after))) {
            true => Ok(()),
            false => {
                Err(redb::Error::Corrupted(format!("entries are missing after {}", before.unwrap_or("its start"))))
            }
        }
    }

    /// Fails unless the two were neighbours.
    pub fn part(&mut self, before: Side, after: Side) -> Result<(), redb::Error> {
        self.check(before, after)?;
        self.pairs.remove(&self.hasher.hash_one((before, after)));
        Ok(())
    }
}
