//! Putting back what a [stray write](crate::disk::strays) has deleted or overwritten on every member.
//!
//! etcd keeps each earlier value until a compaction, and only a guard asks for one. So that guard looks first.

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use tutti_ledger::etcd::messages::{Compare, KeyValue, Range, Txn};
use tutti_ledger::etcd::requests::{to_commit, to_rewrite};
use tutti_ledger::etcd::{CallError, Client, barrier};
use tutti_ledger::store::{Transaction, only};

use crate::Error;
use crate::disk::strays::{Bounds, Delete, Put, Reader, Stray};
use crate::upkeep::is_compacted;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);
const PAGE_ENTRIES_MAX: i64 = 64;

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
            // The write may only just have been logged.
            let now = etcd.call(barrier(), CALL_TIME_MAX).await?.header.revision;
            let undone = match stray {
                Stray::Put(put) => undo_put(etcd, put, now).await,
                Stray::Delete(delete, bounds) => undo_delete(etcd, delete, bounds, now).await,
            };
            match undone {
                Err(error) if !is_compacted(&error) => return Err(error.into()),
                _ => self.pending.pop(),
            };
            tracing::error!("a write was damaged inside etcd; test the memory of every member's machine");
        }
        Ok(())
    }
}

async fn undo_put(etcd: &Client, put: &Put, now: i64) -> Result<(), CallError> {
    let at = async |revision| {
        let range = Range { key: put.key.clone(), revision, serializable: true, ..Range::default() };
        etcd.call(range, CALL_TIME_MAX).await.map(|mut answer| answer.kvs.pop())
    };
    // A value's checksum covers its key, so one that is intact is where it belongs.
    let Some(found) = at(now).await?.filter(|found| found.value == put.value && !found.is_intact()) else {
        return Ok(());
    };
    let key = String::from_utf8_lossy(&put.key);
    let undo = match at(found.mod_revision - 1).await? {
        Some(before) if before.is_intact() => to_rewrite(&key, &found, before.value_without_checksum()),
        Some(_) => return Ok(()),
        None => {
            let compare = vec![Compare::written_at(key.to_string(), found.mod_revision); 2];
            Txn { compare, ..to_commit(&Transaction::default().delete(only(&key))) }
        }
    };
    etcd.call(undo, CALL_TIME_MAX).await.map(drop)
}

/// The log has no revisions. The deletion's is the last that took all the entries which it was not meant to.
async fn undo_delete(etcd: &Client, delete: &Delete, bounds: &Bounds, now: i64) -> Result<(), CallError> {
    let mut are_gone_next = false;
    for revision in (1..=now).rev() {
        let mut entries = Box::pin(entries_at(etcd, delete, revision));
        let mut are_gone = true;
        while let Some(entry) = entries.try_next().await? {
            if bounds.allow(&entry.key) {
                continue;
            }
            are_gone = false;
            if !are_gone_next {
                break;
            }
            if entry.is_intact() {
                let key = String::from_utf8_lossy(&entry.key);
                let put_back = Transaction::default().check(&*key, None).put(&*key, entry.value_without_checksum());
                etcd.call(to_commit(&put_back), CALL_TIME_MAX).await?;
            }
        }
        if are_gone_next && !are_gone {
            break;
        }
        are_gone_next = are_gone;
    }
    Ok(())
}

fn entries_at(etcd: &Client, keys: &Delete, revision: i64) -> impl Stream<Item = Result<KeyValue, CallError>> {
    let read_page = move |start: Option<Bytes>| async move {
        let Some(key) = start else { return Ok::<_, CallError>(None) };
        let (range_end, limit) = (keys.range_end.clone(), PAGE_ENTRIES_MAX);
        let range = Range { key, range_end, limit, revision, serializable: true, ..Range::default() };
        let page = etcd.call(range, CALL_TIME_MAX).await?;
        let next = page.kvs.last().filter(|_| page.more).map(|last| [&last.key[..], b"\0"].concat().into());
        Ok(Some((stream::iter(page.kvs.into_iter().map(Ok)), next)))
    };
    // etcd refuses to read from an empty key.
    stream::try_unfold(Some(keys.key.clone().max(Range::NO_BOUND)), read_page).try_flatten()
}
