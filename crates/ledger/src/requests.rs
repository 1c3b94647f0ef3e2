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
use crate::{BatchId, Digest, Error, Ledger, QueueName, census};

/// A pack with more keys is split. A full one has 19 kB, and each upload reads one.
const PACK_KEYS_MAX: usize = 256;
/// The most keys that one transaction moves. etcd allows 128 operations.
const STEP_KEYS_MAX: usize = 96;

/// The id and the [`crate::request_digest`] of the batch that was saved with a key.
pub(crate) type Request = (BatchId, Digest);

/// The packed keys whose hashes are above `after`, and up to `last`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pack {
    pub after: Option<Digest>,
    pub last: Digest,
    pub requests: BTreeMap<Digest, Request>,
}

/// A cursor over a queue's loose keys. An old ledger has a million, which etcd must not walk at each step.
pub(crate) struct LooseKeys {
    pages: Pages,
    /// Those that have been read, and not yet packed.
    page: Vec<(Key, Bytes)>,
}

/// A pack, and loose keys to move into it, each still under the checksum that it was read with.
pub(crate) struct Packing {
    queue: QueueName,
    pack: Bytes,
    loose: Vec<(Key, Bytes)>,
}

impl Packing {
    /// The writes that move the keys. `None` if a bit has flipped in memory.
    ///
    /// They give the only copy of many old keys a new checksum, so they are worked out twice.
    pub fn writes(&self) -> Option<Transaction> {
        let writes = self.work_out()?;
        (self.work_out()? == writes).then_some(writes)
    }

    fn work_out(&self) -> Option<Transaction> {
        let mut pack: Pack = decode("", &self.pack).ok()?;
        let mut writes = Transaction::default();
        for (key, value) in &self.loose {
            pack.requests.insert(hash_in(key).ok()?, decode(key, value).ok()?);
            // One by one, so that nothing is deleted that was not read.
            writes = writes.delete(only(key));
        }
        #[cfg(test)]
        tests::maybe_flip_a_bit_in(&mut pack);
        writes.puts.extend(pack.split().into_iter().chain([pack]).map(|pack| (pack.key(&self.queue), encode(&pack))));
        Some(writes)
    }
}

impl LooseKeys {
    pub fn of(queue: &str) -> Self {
        Self { pages: Pages::new(schema::requests(queue), STEP_KEYS_MAX), page: Vec::new() }
    }
}

impl Ledger {
    /// What was saved with this idempotency key, if anything.
    pub(crate) async fn request(&self, queue: &str, idempotency_key: &str) -> Result<Option<Request>, Error> {
        let key = schema::request(queue, idempotency_key);
        let is_known = self.known_requests.as_ref().is_some_and(|known| known.has(&key));
        if let Some(loose) = self.record(&key).await? {
            return Ok(Some(loose));
        }
        let hash = crate::digest(idempotency_key.as_bytes());
        match self.pack_for(queue, hash).await?.requests.get(&hash) {
            None if is_known => Err(census::missing(&key)),
            packed => Ok(packed.copied()),
        }
    }

    /// The next loose keys and their pack. `None` once all have been passed.
    pub(crate) async fn next_packing(&self, queue: &str, loose: &mut LooseKeys) -> Result<Option<Packing>, Error> {
        while loose.page.is_empty()
            && let Some(keys) = loose.pages.range()
        {
            loose.page = self.read_first(keys, STEP_KEYS_MAX).await?;
            loose.pages.advance(&loose.page);
        }
        let page = std::mem::take(&mut loose.page);
        let Some((first, _)) = page.first() else { return Ok(None) };
        let (pack, checksummed) = self.checksummed_pack_for(queue, hash_in(first)?).await?;
        let mut packing = Packing { queue: queue.into(), pack: checksummed, loose: Vec::new() };
        for (key, value) in page {
            if pack.covers(hash_in(&key)?) {
                decode::<Request>(&key, &value)?;
                packing.loose.push((key, value));
            } else {
                loose.page.push((key, value));
            }
        }
        Ok(Some(packing))
    }

    /// The pack whose range has this hash. It is an error if that one is missing and another is not.
    pub(crate) async fn pack_for(&self, queue: &str, hash: Digest) -> Result<Pack, Error> {
        Ok(self.checksummed_pack_for(queue, hash).await?.0)
    }

    /// As [`Ledger::pack_for`], with the bytes that it was decoded from.
    async fn checksummed_pack_for(&self, queue: &str, hash: Digest) -> Result<(Pack, Bytes), Error> {
        let all = schema::packs(queue);
        if !self.has_seen_packs(queue, !self.read_first(all.clone(), 1).await?.is_empty()) {
            return Ok((Pack::empty(), encode(&Pack::empty())));
        }
        let found = self.read_first(schema::pack(queue, hash)..all.end, 1).await?.pop();
        let (key, value) = found.ok_or_else(|| census::missing(&Pack::empty().key(queue)))?;
        match decode::<Pack>(&key, &value)? {
            Pack { after: Some(before), .. } if hash <= before => Err(census::missing(&schema::pack(queue, before))),
            pack => Ok((pack, value)),
        }
    }

    /// No change deletes a queue's last pack. So a leader that has seen one does not take its loss for a queue that never had any.
    fn has_seen_packs(&self, queue: &str, sees_now: bool) -> bool {
        let Some(known) = &self.known_requests else { return sees_now };
        let last = Pack::empty().key(queue);
        known.add(sees_now.then_some(&last));
        known.has(&last)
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

    fn covers(&self, hash: Digest) -> bool {
        self.after < Some(hash) && hash <= self.last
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use super::*;
    use crate::store::MemoryStore;
    use crate::{KeySetRecord, NewBatch, Options, QueueChange, Seed};

    thread_local! {
        static IS_FLIP_DUE: Cell<bool> = const { Cell::new(false) };
    }

    pub fn maybe_flip_a_bit_in(pack: &mut Pack) {
        if IS_FLIP_DUE.take() {
            pack.requests.first_entry().unwrap().get_mut().0 ^= 8;
        }
    }

    #[tokio::test]
    async fn a_bit_that_flips_in_a_decoded_pack_gets_no_new_checksum() {
        let ledger = Ledger::new(Arc::new(MemoryStore::default()), Options::default());
        let term = ledger.campaign("a", "").await;
        let add = QueueChange::Add { settings: Default::default(), keys: KeySetRecord::default() };
        term.change_queue("q", add).await.unwrap();
        for id in 1..=2 {
            let batch = NewBatch {
                queue: "q".into(),
                job: id,
                idempotency_key: Some(id.to_string()),
                digest: crate::digest(b"body"),
                rewinds: false,
                conditions: Default::default(),
                body: "body".into(),
                accepted_at_ms: 0,
                sealed_at_ms: 0,
                link: None,
                key_set: 0,
                seed: Seed::insecure([0; 32]),
            };
            term.accept(batch).await.unwrap();
            term.publish("q", id, "proof".into(), true, false).await.unwrap();
        }
        IS_FLIP_DUE.set(true);
        let pruned = term.prune("q", 1).await;
        for id in 1..=2 {
            assert_eq!(ledger.request("q", &id.to_string()).await, Ok(Some((id, crate::digest(b"body")))));
        }
        assert!(pruned == Err(Error::Deposed) && term.bad_memory().is_some());
    }
}
