//! Putting back what a [stray write](crate::disk::strays) has overwritten on every member.
//!
//! etcd keeps each earlier value until a compaction, and only a guard asks for one. So that guard looks first.
//! A stray deletion is only logged, since its entries may be rightly gone: journal/bugs/bad-bit-inside-etcd.md.

use std::path::PathBuf;
use std::time::Duration;

use tutti_ledger::etcd::messages::{Compare, Range, Txn};
use tutti_ledger::etcd::requests::{to_commit, to_rewrite};
use tutti_ledger::etcd::{CallError, Client, barrier};
use tutti_ledger::store::{Transaction, only};

use crate::Error;
use crate::disk::strays::{Put, Reader, Stray};
use crate::upkeep::unless_compacted;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Undo {
    dir: PathBuf,
    log: Reader,
    pending: Vec<Stray>,
}

impl Undo {
    /// `dir` is etcd's data folder.
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, log: Reader::default(), pending: Vec::new() }
    }

    /// Undoes each stray write that this member had applied before the call.
    pub async fn catch_up(&mut self, etcd: &Client) -> Result<(), Error> {
        self.pending.extend(self.log.read_on(&self.dir).await?);
        while let Some(stray) = self.pending.last() {
            match stray {
                Stray::Put { put, is_also_deleted } => unless_compacted(undo_put(etcd, put, *is_also_deleted).await)?,
                Stray::Delete(keys) => {
                    tracing::error!(from = ?keys.key, to = ?keys.range_end, "entries may have been wrongly deleted");
                }
            }
            self.pending.pop();
            tracing::error!("a write was damaged inside etcd; test the memory of every member's machine");
        }
        Ok(())
    }
}

async fn undo_put(etcd: &Client, put: &Put, is_also_deleted: bool) -> Result<(), CallError> {
    // The write may only just have been logged.
    let now = etcd.call(barrier(), CALL_TIME_MAX).await?.header.revision;
    let at = async |revision| {
        let range = Range { key: put.key.clone(), revision, serializable: true, ..Range::default() };
        etcd.call(range, CALL_TIME_MAX).await.map(|mut answer| answer.kvs.pop())
    };
    // A value's checksum covers its key, so one that is intact is where it belongs.
    let Some(found) = at(now).await?.filter(|found| found.value == put.value && !found.is_intact()) else {
        return Ok(());
    };
    let key = String::from_utf8_lossy(&put.key);
    let undo = match at(found.mod_revision - 1).await?.filter(|_| !is_also_deleted) {
        Some(before) if before.is_intact() => to_rewrite(&key, &found, before.value_without_checksum()),
        Some(_) => return Ok(()),
        None => {
            let compare = vec![Compare::written_at(key.to_string(), found.mod_revision); 2];
            Txn { compare, ..to_commit(&Transaction::default().delete(only(&key))) }
        }
    };
    etcd.call(undo, CALL_TIME_MAX).await.map(drop)
}
