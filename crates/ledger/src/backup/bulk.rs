//! Filling a store that no coordinator may use meanwhile, from a backup or from the archive.

use bytes::Bytes;

use crate::schema::{BINDING, Binding, RESTORING, SEAT, encode};
use crate::store::{Key, Transaction};
use crate::{Error, Ledger};

/// etcd takes 128 operations and 1.5 MiB in a transaction.
const PUTS_MAX: usize = 64;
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
}

impl<'a> BulkWrites<'a> {
    pub fn new(ledger: &'a Ledger, fenced: Transaction) -> Self {
        Self { ledger, fenced, puts: Vec::new() }
    }

    pub async fn put(&mut self, key: Key, sealed: Bytes) -> Result<(), Error> {
        self.puts.push((key, sealed));
        let bytes: usize = self.puts.iter().map(|(_, value)| value.len()).sum();
        if self.puts.len() >= PUTS_MAX || bytes >= PUTS_BYTES_MAX {
            self.flush().await?;
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> Result<(), Error> {
        let writes = Transaction { puts: std::mem::take(&mut self.puts), ..self.fenced.clone() };
        self.ledger.commit(&writes).await?.then_some(()).ok_or(Error::Deposed)
    }
}
