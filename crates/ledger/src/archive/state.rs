//! A state is all of the store that the archive keeps, at one revision: no seat, no body and no seed.
//!
//! The state at any slot follows from the last whole state before it, and the changes since. A checkpoint saves that
//! work. The two latest are kept, with the log from the older one on, so one damaged checkpoint loses nothing.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;

use super::{Content, Fault, Shelf, Unreadable, append_checksum, hex, number_in};
use crate::computing::at_length;
use crate::recovery::Records;
use crate::schema::{self, BINDING, FORMAT, RESTORE, RESTORED_AGAIN, RESTORED_FROM, REVISION, Record, decode, encode};
use crate::store::{Key, MemoryStore, Transaction};
use crate::{BatchId, Digest, Error, Ledger, Options, QueueName};

const STATES: &str = "states";
const CHECKPOINTS: &str = "checkpoints";
/// The single keys of a state. An import writes them last.
pub const SINGLE_KEYS: [&str; 6] = [BINDING, FORMAT, RESTORE, RESTORED_AGAIN, RESTORED_FROM, REVISION];

type Entries = Vec<(Key, Bytes)>;

pub struct State(Arc<MemoryStore>);

impl State {
    pub fn new(puts: Entries) -> Self {
        let state = Self(Arc::default());
        state.apply(Transaction { puts, ..Transaction::default() });
        state
    }

    pub fn apply(&self, writes: Transaction) {
        self.0.apply(writes);
    }

    pub fn entries(&self) -> Entries {
        self.0.scan(String::new()..char::MAX.to_string(), usize::MAX)
    }

    /// A ledger that reads this state.
    pub fn as_ledger(&self) -> Ledger {
        Ledger::new(self.0.clone(), Options::default())
    }
}

impl Content {
    /// The entry's content for a change, whose values must each match their checksum.
    pub fn of_change(after: crate::revision::Revision, change: &Transaction) -> Result<Self, Error> {
        Ok(Self::Change { after, deletes: change.deletes.clone(), puts: without_seeds(change.puts.clone())? })
    }
}

impl Ledger {
    /// The batches that wait for an outcome, in the queues that are `wanted`.
    pub(crate) async fn waiting(
        &self,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<(QueueName, BatchId, Record)>, Error> {
        let mut waiting = Vec::new();
        for (queue, standing) in self.standings().await? {
            if wanted(&queue) {
                let backlog = self.backlog(&queue, standing?.progress).await?;
                waiting.extend(backlog.into_iter().map(|(id, record)| (queue.clone(), id, record)));
            }
        }
        Ok(waiting)
    }
}

impl Shelf {
    /// Writes a state for the entry that is to take `slot`, and returns that entry's content.
    pub(crate) async fn put_state(&self, slot: u64, state: &State) -> Result<Content, Fault> {
        let entries = at_length(|| state.entries());
        let digest = at_length(|| crate::checksum(&entries));
        let path = state_path(slot, digest);
        self.put(&path, at_length(|| append_checksum(&path, &entries))).await?;
        Ok(Content::State(digest))
    }

    /// The state at `slot`. It is an error if any entry or state that leads there is damaged.
    pub(crate) async fn state_at(&self, slot: u64) -> Result<State, Fault> {
        let history = self.history(slot, Unreadable::Fail).await?;
        match at_length(|| Records::of_history(&history)) {
            Ok((records, true)) if history.damage.is_none() => Ok(State::new(records.0.into_iter().collect())),
            _ => Err(history.why_not_whole()),
        }
    }

    /// Saves the state at `slot`, and deletes what only the checkpoints before the last one need.
    pub(crate) async fn put_checkpoint(&self, slot: u64, state: &State) -> Result<(), Fault> {
        let path = checkpoint_path(slot);
        self.put(&path, at_length(|| append_checksum(&path, &state.entries()))).await?;
        let Some(kept) = self.checkpoints().await?.into_iter().rfind(|&earlier| earlier < slot) else { return Ok(()) };
        self.trim_log(kept).await?;
        for folder in [CHECKPOINTS, STATES] {
            for name in self.list(folder, "").await? {
                if number_in(&name).is_some_and(|old| old < kept) {
                    self.delete(&format!("{folder}/{name}")).await?;
                }
            }
        }
        Ok(())
    }

    /// The paths of the states for these slots.
    pub(super) async fn state_paths(&self, slots: RangeInclusive<u64>) -> Result<Vec<String>, Fault> {
        let mut names = self.list(STATES, "").await?;
        names.retain(|name| number_in(name).is_some_and(|slot| slots.contains(&slot)));
        Ok(names.iter().map(|name| format!("{STATES}/{name}")).collect())
    }

    /// The slots that have a checkpoint, in order.
    pub(crate) async fn checkpoints(&self) -> Result<Vec<u64>, Fault> {
        Ok(self.list(CHECKPOINTS, "").await?.iter().filter_map(|name| number_in(name)).collect())
    }
}

/// The same entries with no seed. It is an error if one is damaged, which must not spread to the archive.
pub fn without_seeds(mut entries: Entries) -> Result<Entries, Error> {
    for (key, value) in &mut entries {
        schema::verify_checksum(key, value)?;
        if schema::batches().contains(key) {
            let mut record: Record = decode(key, value)?;
            record.batch.seed = None; // The seed lies with the body, and is deleted with it.
            *value = encode(&record);
        }
    }
    Ok(entries)
}

pub(super) fn state_path(slot: u64, digest: Digest) -> String {
    format!("{STATES}/{}.{}", hex(slot), ::hex::encode(digest))
}

pub(super) fn checkpoint_path(slot: u64) -> String {
    format!("{CHECKPOINTS}/{}", hex(slot))
}
