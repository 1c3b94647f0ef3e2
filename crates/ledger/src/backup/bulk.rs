//! Filling a store that no coordinator may use meanwhile, from a backup or from the archive.

use std::ops::Range;

use bytes::Bytes;

use crate::schema::{self, BINDING, Binding, RESTORING, SEAT, encode};
use crate::store::{Key, Transaction, only};
use crate::{Error, Ledger};

/// etcd takes 128 operations and 1.5 MiB in a transaction.
const PUTS_MAX: usize = 64;
const DELETES_MAX: usize = 32;
const PUTS_BYTES_MAX: usize = 512 << 10;

/// A transaction that is applied only while the restore that took this seat is under way.
pub fn restore_fence(seat: Bytes) -> Transaction {
    let fence = Transaction::default().check(SEAT, Some(seat.clone())).check(RESTORING, Some(seat));
    fence.check(BINDING, Some(encode(&Binding::Restoring)))
}

/// Puts many values, several to a transaction. Once the fence no longer holds, that is [`Error::Deposed`].
pub struct BulkWrites<'a> {
    ledger: &'a Ledger,
    fenced: Transaction,
    puts: Vec<(Key, Bytes)>,
    steps: u64,
}

impl<'a> BulkWrites<'a> {
    pub fn new(ledger: &'a Ledger, fenced: Transaction) -> Self {
        Self { ledger, fenced, puts: Vec::new(), steps: 0 }
    }

    pub async fn put(&mut self, key: Key, checksummed: Bytes) -> Result<(), Error> {
        self.puts.push((key, checksummed));
        let bytes: usize = self.puts.iter().map(|(_, value)| value.len()).sum();
        if self.puts.len() >= PUTS_MAX || bytes >= PUTS_BYTES_MAX {
            self.flush(Vec::new()).await?;
        }
        Ok(())
    }

    /// Deletes these ranges, after every put so far.
    pub async fn delete(&mut self, ranges: Vec<Range<Key>>) -> Result<(), Error> {
        for deletes in ranges.chunks(DELETES_MAX) {
            self.flush(deletes.into()).await?;
        }
        Ok(())
    }

    /// Writes what is left. It returns the start of the transaction that opens the ledger, which holds only if the store
    /// has every write.
    pub async fn finish(mut self) -> Result<Transaction, Error> {
        self.flush(Vec::new()).await?;
        Ok(self.after_last_step().delete(schema::restore_steps()).delete(only(RESTORING)))
    }

    async fn flush(&mut self, deletes: Vec<Range<Key>>) -> Result<(), Error> {
        let writes = Transaction { deletes, puts: std::mem::take(&mut self.puts), ..self.after_last_step() };
        self.steps += 1;
        let writes = writes.put(schema::restore_step(self.steps), encode(&()));
        self.ledger.commit(&writes).await?.then_some(()).ok_or(Error::Deposed)
    }

    /// The fence still holds in a store that has gone back to the middle of the work. So each step checks the last.
    fn after_last_step(&self) -> Transaction {
        match self.steps {
            0 => self.fenced.clone(),
            last => self.fenced.clone().check(schema::restore_step(last), Some(encode(&()))),
        }
    }
}
