//! Which keys of the embedded table come next to each other. This is in memory, so no damage to the file can change it.
//!
//! A damaged page can hide its entries, and leave no bad key behind. A search then passes from one key to another that
//! is not its neighbour. Each key takes about 16 bytes here.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

/// A key, or `None` for either end of the table.
type Side<'a> = Option<&'a str>;

#[derive(Default)]
pub struct Neighbours {
    pairs: HashSet<u64>,
    hasher: RandomState,
}

impl Neighbours {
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
