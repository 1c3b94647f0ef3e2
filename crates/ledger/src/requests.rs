//! Idempotency keys, which are kept for good.
//!
//! Each is saved with its batch, in an entry of its own. But etcd has an index of all its entries in memory. So
//! pruning moves these *loose* keys into *packs*, each of which holds all those whose hashes are in one range. Together
//! a queue's packs cover every hash.
//!
//! One transaction moves a key, and none moves it back. So a reader that looks for a loose key first misses none.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hex::FromHex;
use serde::{Deserialize, Serialize};

use crate::pages::Pages;
use crate::schema::{self, decode, encode};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Digest, Error, Ledger, census};

/// A pack with more keys is split. A full one has 19 kB, and each upload reads one.
const PACK_KEYS_MAX: usize = 256;
/// The most keys that one transaction moves. etcd allows 128 operations.
const STEP_KEYS_MAX: usize = 96;

/// The id and the [`crate::request_digest`] of the batch that was saved with a key.
pub(crate) type Request = (BatchId, Digest);

/// The packed keys whose hashes are above `after`, and up to `last`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pack {
    after: Option<Digest>,
    pub last: Digest,
    pub requests: BTreeMap<Digest, Request>,
}

/// A cursor over a queue's loose keys. An old ledger has a million, which etcd must not walk at each step.
pub(crate) struct LooseKeys {
    pages: Pages,
    /// Those that have been read, and not yet packed.
    page: Vec<(Key, Bytes)>,
}

impl LooseKeys {
    pub fn of(queue: &str) -> Self {
        Self { pages: Pages::new(schema::requests(queue), STEP_KEYS_MAX), page: Vec::new() }
    }
}

impl Ledger {
    /// What was saved with this idempotency key, if anything.
    pub(crate) async fn request(&self, queue: &str, idempotency_key: &str) -> Result<Option<Request>, Error> {
        if let Some(loose) = self.record(&schema::request(queue, idempotency_key)).await? {
            return Ok(Some(loose));
        }
        let hash = crate::digest(idempotency_key.as_bytes());
        Ok(self.pack_for(queue, hash).await?.requests.get(&hash).copied())
    }

    /// The writes that move the next loose keys into their pack. There are none once all have been passed.
    pub(crate) async fn packing_step(&self, queue: &str, loose: &mut LooseKeys) -> Result<Transaction, Error> {
        while loose.page.is_empty()
            && let Some(keys) = loose.pages.range()
        {
            loose.page = self.read_first(keys, STEP_KEYS_MAX).await?;
            loose.pages.advance(&loose.page);
        }
        let mut step = Transaction::default();
        let page = std::mem::take(&mut loose.page);
        let Some((first, _)) = page.first() else { return Ok(step) };
        let mut pack = self.pack_for(queue, hash_in(first)?).await?;
        for (key, value) in page {
            let hash = hash_in(&key)?;
            if hash <= pack.last {
                pack.requests.insert(hash, decode(&key, &value)?);
                // One by one, so that nothing is deleted that was not read.
                step = step.delete(only(&key));
            } else {
                loose.page.push((key, value));
            }
        }
        step.puts.extend(pack.split().into_iter().chain([pack]).map(|pack| (pack.key(queue), encode(&pack))));
        Ok(step)
    }

    /// The pack whose range has this hash. It is an error if that one is missing and another is not.
    pub(crate) async fn pack_for(&self, queue: &str, hash: Digest) -> Result<Pack, Error> {
        let all = schema::packs(queue);
        if self.read_first(all.clone(), 1).await?.is_empty() {
            return Ok(Pack::empty());
        }
        let found = self.read_first(schema::pack(queue, hash)..all.end, 1).await?.pop();
        let (key, value) = found.ok_or_else(|| census::missing(&Pack::empty().key(queue)))?;
        match decode::<Pack>(&key, &value)? {
            Pack { after: Some(before), .. } if hash <= before => Err(census::missing(&schema::pack(queue, before))),
            pack => Ok(pack),
        }
    }

    async fn read_first(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, Error> {
        let mut entries = self.retry(|| self.store.read(keys.clone(), limit)).await?;
        self.replace_damaged(&mut entries).await?;
        Ok(entries)
    }
}

impl Pack {
    /// A queue's first pack, which covers every hash.
    pub fn empty() -> Self {
        Self { after: None, last: [u8::MAX; 32], requests: BTreeMap::new() }
    }

    pub fn key(&self, queue: &str) -> Key {
        schema::pack(queue, self.last)
    }

    /// If this pack has too many keys, makes another of the first part of its range.
    pub fn split(&mut self) -> Option<Pack> {
        if self.requests.len() <= PACK_KEYS_MAX {
            return None;
        }
        let requests = BTreeMap::from_iter(std::iter::from_fn(|| self.requests.pop_first()).take(PACK_KEYS_MAX / 2));
        let last = *requests.keys().next_back()?;
        Some(Pack { after: self.after.replace(last), last, requests })
    }
}

/// The hash that a key ends in.
pub(crate) fn hash_in(key: &str) -> Result<Digest, Error> {
    Digest::from_hex(schema::last_part(key)).map_err(|_| Error::Damaged(format!("the key {key} holds no hash")))
}
