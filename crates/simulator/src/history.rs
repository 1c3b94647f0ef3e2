//! A map that remembers its past, so that a disk or the archive can be put back to any instant.

use std::sync::Arc;

use bytes::Bytes;
use tokio::time::Instant;
use tutti_ledger::store::{Key, MemoryStore, Transaction};

pub type Entries = Vec<(Key, Bytes)>;

#[derive(Default)]
pub struct History {
    pub present: Arc<MemoryStore>,
    /// Every write, those that put an earlier state back too. So a past that was undone can return.
    writes: Vec<(Instant, Transaction)>,
}

impl History {
    pub fn of(entries: Entries) -> History {
        let mut history = History::default();
        history.replace(entries);
        history
    }

    pub fn apply(&mut self, transaction: Transaction) -> bool {
        let is_applied = self.present.apply(transaction.clone());
        if is_applied {
            self.writes.push((Instant::now(), Transaction { checks: Vec::new(), ..transaction }));
        }
        is_applied
    }

    pub fn replace(&mut self, puts: Entries) {
        self.apply(Transaction { puts, ..Transaction::default().delete(Key::new()..char::MAX.into()) });
    }

    pub fn get(&self, key: &str) -> Option<Bytes> {
        self.present.scan(tutti_ledger::store::only(key), 1).pop().map(|(_, value)| value)
    }

    pub fn entries(&self) -> Entries {
        entries(&self.present)
    }

    pub fn entries_at(&self, instant: Instant) -> Entries {
        let past = MemoryStore::default();
        for (_, writes) in self.writes.iter().take_while(|(at, _)| *at <= instant) {
            past.apply(writes.clone());
        }
        entries(&past)
    }
}

fn entries(store: &MemoryStore) -> Entries {
    store.scan(Key::new()..char::MAX.into(), usize::MAX)
}
