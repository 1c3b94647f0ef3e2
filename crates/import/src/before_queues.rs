//! A backup of format 1, from before there were queues.
//!
//! Its outcomes, idempotency keys and the ends of its chains become those of the queue `default`, and its revocations stay.
//! Its keys may not suit this release, so the first coordinator binds the ledger and adds that queue with its own. For the
//! same reason, no batch may be waiting.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tutti_records::{
    BatchId, DEFAULT_QUEUE, Digest, FIRST_KEYS_CHAIN, Progress, Standing, StateTransition, Tip, Tips, request_digest,
};

use crate::backup::{Items, malformed};
use crate::error::Flaw;
use crate::old::{Contents, Head, Kind, Old, Queue, Requests, Stored};
use crate::schema::{self, Request};

/// The outcomes were JSON, in which no string can hold this.
const PROOF_MARKER: &[u8] = br#""state":"published""#;

#[derive(Deserialize)]
enum Item {
    Head { _binding: (u8, Digest), epoch: u64, last_accepted: BatchId },
    Body { _id: BatchId, _body: Bytes },
    Entry { key: String, value: Bytes },
}

#[derive(Deserialize)]
struct KeySet {
    _name: String,
    _manifest: Digest,
    _verifying_key: Vec<u8>,
    _is_insecure: bool,
    _batch_bytes_max: u64,
    chain: Digest,
    _first_id: Option<BatchId>,
}

#[derive(Default)]
struct Ledger {
    last_pruned: BatchId,
    /// Each batch's states, and its set of keys.
    batches: BTreeMap<BatchId, (Option<StateTransition>, u32)>,
    outcomes: BTreeMap<BatchId, Bytes>,
    /// These have their bodies' digests, and not their requests'.
    requests: BTreeMap<Digest, Request>,
    revoked: Vec<String>,
    /// Every set of keys, and the current one. There are none unless the keys were ever changed.
    sets: (Vec<KeySet>, u32),
}

pub fn open(name: &str, items: &Items) -> Result<Old, Flaw> {
    let (salt, mut items) = (items.hash, items.all());
    let Some((_, Item::Head { epoch, last_accepted, .. }, _)) = items.next().transpose()? else {
        return Err(malformed());
    };
    let mut ledger = Ledger::default();
    for item in items {
        if let (_, Item::Entry { key, value }, _) = item? {
            ledger.add(&key, schema::payload(&key, &value)?)?;
        }
    }
    if let Some(&id) = ledger.batches.keys().find(|id| !ledger.outcomes.contains_key(id)) {
        return Err(Flaw::WaitsBeforeQueues(id));
    }
    let progress = Progress { last_accepted, last_published: last_accepted };
    let standing = Standing { progress, tips: ledger.tips(), deadlines_missed: 0 };
    let queue = Queue { record: None, standing, last_pruned: ledger.last_pruned, last_gone: Some(ledger.last_pruned) };
    let (queues, revoked) = ([(DEFAULT_QUEUE.into(), queue)].into(), std::mem::take(&mut ledger.revoked));
    let head = Head { salt, epoch, queues, revoked, ..Head::default() };
    Ok(Old { name: name.into(), kind: Kind::Backup, head, contents: Box::new(ledger) })
}

impl Ledger {
    fn add(&mut self, key: &str, value: Bytes) -> Result<(), Flaw> {
        let rest = &mut &value[..];
        match key.split_once('/').unwrap_or((key, "")) {
            ("progress", "format") => {}
            ("progress", "pruned") => self.last_pruned = take(rest)?,
            ("keys", "") => self.sets = take(rest)?,
            ("batch", _) => {
                let (_job, _digest, _bytes, _accepted_at_ms, _upload, _chunks): (u64, Digest, u64, u64, [u64; 2], u32) =
                    take(rest)?;
                // These were added one by one, so a record may end before any of them.
                let (link, _is_cancelled, set) =
                    (take(rest).unwrap_or(None), take::<bool>(rest), take(rest).unwrap_or(0));
                self.batches.insert(schema::id_in(key)?, (link, set));
            }
            ("outcome", _) => _ = self.outcomes.insert(schema::id_in(key)?, value.clone()),
            ("request", hash) => _ = self.requests.insert(schema::hash_in(hash)?, take(rest)?),
            ("revoked", worker) => self.revoked.push(worker.into()),
            _ => return Err(malformed()),
        }
        Ok(())
    }

    /// Such a ledger never pruned the last proof of a chain in service, nor any later outcome.
    fn tips(&self) -> Tips {
        let (sets, current) = &self.sets;
        let chain_of = |set: u32| sets.get(set as usize).map(|set| set.chain);
        let mut tips = Tips::new();
        for (&id, &(link, set)) in &self.batches {
            let is_proof = self.outcomes[&id].windows(PROOF_MARKER.len()).any(|text| text == PROOF_MARKER);
            let first_keys = (chain_of(set) == chain_of(*current)).then_some(FIRST_KEYS_CHAIN);
            for chain in chain_of(set).into_iter().chain(first_keys) {
                let tip: &mut Tip = tips.entry(chain).or_default();
                *tip = tip.after(id, link, is_proof);
            }
        }
        tips
    }
}

impl Contents for Ledger {
    fn ids(&self, _: &str, ids: RangeInclusive<BatchId>) -> Result<BTreeMap<BatchId, Stored>, Flaw> {
        let stored = |(&id, outcome): (_, &Bytes)| (id, Stored { record: None, outcome: Some(outcome.clone()) });
        Ok(self.outcomes.range(ids).map(stored).collect())
    }

    fn requests<'a>(&'a self, _: &'a str) -> Requests<'a> {
        Box::new(self.requests.iter().map(|(&hash, &(id, body))| {
            let rewinds = self.batches.get(&id).and_then(|&(link, _)| link).is_some_and(|link| link.rewinds);
            Ok((hash, (id, request_digest(body, rewinds))))
        }))
    }
}

/// Reads a field off the front of a record.
fn take<T: DeserializeOwned>(record: &mut &[u8]) -> Result<T, Flaw> {
    let (field, rest) = postcard::take_from_bytes(record).map_err(|_| malformed())?;
    *record = rest;
    Ok(field)
}
