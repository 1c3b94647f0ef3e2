//! Reading a backup from before there were queues, which is the way off such a ledger.
//!
//! Its outcomes, idempotency keys and the ends of its chains become those of the queue `default`, and its revocations
//! stay. Its keys may not suit this release, so the first coordinator binds the ledger and adds that queue with its own.
//! For the same reason, no batch may be waiting.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::BackupError;
use super::file::{Head, Item, Reader, SavedQueue};
use crate::schema::{self, Standing};
use crate::tip::FIRST_KEYS_CHAIN;
use crate::{BatchId, DEFAULT_QUEUE, Digest, KeySetIndex, Progress, QueueName, StateTransition, Tips, request_digest};

/// The format in the title of every such backup.
pub const TITLE_FORMAT: u32 = 1;
const CHECKSUM_BYTES: usize = 8;
/// The outcomes were JSON, in which no string can hold this.
const PROOF_MARKER: &[u8] = br#""state":"published""#;

#[derive(Deserialize)]
enum OldItem {
    Head { _binding: (u8, Digest), epoch: u64, last_accepted: BatchId },
    Body { _id: BatchId, _body: Bytes },
    Entry { key: String, value: Bytes },
}

#[derive(Deserialize)]
struct OldKeySet {
    _name: String,
    _manifest: Digest,
    _verifying_key: Vec<u8>,
    _is_insecure: bool,
    _batch_bytes_max: u64,
    chain: Digest,
    _first_id: Option<BatchId>,
}

/// What is carried over.
#[derive(Default)]
struct OldLedger {
    last_pruned: BatchId,
    batches: BTreeMap<BatchId, (Option<StateTransition>, KeySetIndex)>,
    outcomes: BTreeMap<BatchId, Bytes>,
    requests: BTreeMap<String, (BatchId, Digest)>,
    revoked: BTreeSet<String>,
    /// Every set of keys, and the current one. There are none unless the keys were ever changed.
    sets: (Vec<OldKeySet>, KeySetIndex),
}

/// The same backup, as this release would have written it.
pub fn convert(mut file: Reader, lost_outcome: impl Fn(BatchId) -> Bytes) -> Result<Vec<Item>, BackupError> {
    let Some((OldItem::Head { epoch, last_accepted, .. }, _)) = file.item_of_any_format()? else {
        return Err(BackupError::NotABackup);
    };
    let mut old = OldLedger::default();
    while let Some((item, _)) = file.item_of_any_format()? {
        if let OldItem::Entry { key, value } = item {
            old.add(&key, &value).ok_or(BackupError::NotABackup)?;
        }
    }
    if let Some(&id) = old.batches.keys().find(|id| !old.outcomes.contains_key(id)) {
        return Err(BackupError::WaitsInOlderFormat { id });
    }
    let queue = || QueueName::from(DEFAULT_QUEUE);
    let progress = Progress { last_accepted, last_published: last_accepted };
    let standing = Standing { progress, tips: old.tips(), deadlines_missed: 0 };

    let mut items = vec![Item::Head(Head { epoch, ..Head::default() })];
    for (id, outcome) in old.outcomes.into_iter().rev() {
        let outcome = if old.batches.contains_key(&id) { outcome } else { lost_outcome(id) };
        items.push(Item::Batch { queue: queue(), id, record: None, outcome: Some(outcome), has_cancel: false });
    }
    items.push(Item::Queue {
        name: queue(),
        queue: SavedQueue { record: None, standing, last_pruned: old.last_pruned },
    });
    for (hash, (id, body)) in old.requests {
        let rewinds = old.batches.get(&id).and_then(|&(link, _)| link).is_some_and(|link| link.rewinds);
        items.push(Item::Request { queue: queue(), hash, id, digest: request_digest(body, rewinds) });
    }
    items.extend(old.revoked.into_iter().map(|worker| Item::Revocation { worker }));
    Ok(items)
}

impl OldLedger {
    /// `None` if the entry cannot be read.
    fn add(&mut self, key: &str, checksummed: &Bytes) -> Option<()> {
        let value = checksummed.slice(..checksummed.len().checked_sub(CHECKSUM_BYTES)?);
        if !crate::digest(&value).starts_with(&checksummed[value.len()..]) {
            return None;
        }
        let rest = &mut &value[..];
        match key.split_once('/').unwrap_or((key, "")) {
            ("progress", "format") => {}
            ("progress", "pruned") => self.last_pruned = take(rest)?,
            ("keys", "") => self.sets = take(rest)?,
            ("batch", _) => {
                let (_job, _digest, _bytes, _accepted_at_ms, _upload, _chunks): (u64, Digest, u64, u64, [u64; 2], u32) =
                    take(rest)?;
                // These were added one by one, so a record may end before any of them.
                let (link, _is_cancelled, set) = (take(rest).flatten(), take::<bool>(rest), take(rest).unwrap_or(0));
                self.batches.insert(schema::id_in(key).ok()?, (link, set));
            }
            ("outcome", _) => _ = self.outcomes.insert(schema::id_in(key).ok()?, value.clone()),
            ("request", hash) => _ = self.requests.insert(hash.into(), take(rest)?),
            ("revoked", worker) => _ = self.revoked.insert(worker.into()),
            _ => return None,
        }
        Some(())
    }

    /// Such a ledger never pruned the last proof of a chain in service, nor any later outcome.
    fn tips(&self) -> Tips {
        let (sets, current) = &self.sets;
        let chain_of = |set: KeySetIndex| sets.get(set as usize).map(|set| set.chain);
        let mut tips = Tips::new();
        for (&id, &(link, set)) in &self.batches {
            let is_proof = self.outcomes[&id].windows(PROOF_MARKER.len()).any(|text| text == PROOF_MARKER);
            let first_keys = (chain_of(set) == chain_of(*current)).then_some(FIRST_KEYS_CHAIN);
            for chain in chain_of(set).into_iter().chain(first_keys) {
                let tip = tips.entry(chain).or_default();
                *tip = tip.after(id, link, is_proof);
            }
        }
        tips
    }
}

/// Reads a field off the front of a record.
fn take<T: DeserializeOwned>(record: &mut &[u8]) -> Option<T> {
    let (field, rest) = postcard::take_from_bytes(record).ok()?;
    *record = rest;
    Some(field)
}
