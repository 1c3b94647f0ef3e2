//! How a leader's changes get into the log. An entry costs every disk a sync, so changes that are in no hurry ride with the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::blob::{Blob, Serial};
use crate::catalogue::{Catalogue, Change, Command};
use crate::files::Files;
use crate::storage::Raft;

/// How long deletions, and a staged part of a body, wait for an entry before they get one of their own.
const DELETES_WAIT_MAX: Duration = Duration::from_millis(500);
const STAGED_WAIT_MAX: Duration = Duration::from_secs(3);
/// This bounds the leader's memory, and the bytes that a disk has not synced.
const STAGED_MAX: usize = 16;

pub struct Proposals {
    raft: Raft,
    catalogue: Arc<Mutex<Catalogue>>,
    files: Arc<Files>,
    uploads: Arc<Mutex<Uploads>>,
    riders: Mutex<Vec<Rider>>,
    has_new_rider: Notify,
}

#[derive(Default)]
struct Uploads {
    next: u64,
    unfinished: BTreeSet<u64>,
}

/// A blob that is on its way into the log. It keeps the floor from passing the blob, and the blob's bytes in memory.
pub struct Upload {
    pub blob: Blob,
    pub bytes: Bytes,
    uploads: Arc<Mutex<Uploads>>,
    files: Arc<Files>,
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.uploads.lock().unfinished.remove(&self.blob.serial.number);
        self.files.in_memory.lock().remove(&self.blob);
    }
}

struct Rider {
    changes: Vec<Change>,
    due: Instant,
    upload: Option<Upload>,
    /// Is told whether every change was taken.
    done: Option<oneshot::Sender<bool>>,
}

impl Proposals {
    pub fn new(raft: Raft, catalogue: Arc<Mutex<Catalogue>>, files: Arc<Files>) -> Self {
        Self { raft, catalogue, files, uploads: Arc::default(), riders: Mutex::default(), has_new_rider: Notify::new() }
    }

    /// A term that this member has led. Only a term's leader may number blobs in it, since only its floor sweeps them.
    pub fn own_term(&self) -> Option<u64> {
        Some(self.raft.as_leader().ok()?.leader_id().term)
    }

    /// Numbers a blob in one of this member's own terms.
    pub fn begin_upload(&self, term: u64, bytes: Bytes) -> Upload {
        let number = {
            let mut uploads = self.uploads.lock();
            let number = uploads.next;
            uploads.next += 1;
            uploads.unfinished.insert(number);
            number
        };
        let blob = Blob::of(Serial { term, number }, &bytes);
        self.files.in_memory.lock().insert(blob, bytes.clone());
        Upload { blob, bytes, uploads: self.uploads.clone(), files: self.files.clone() }
    }

    /// Commits these changes, after those that wait, and returns whether each wrote. `None` if any must be tried again.
    pub async fn propose(&self, own: Vec<Change>) -> Option<Vec<bool>> {
        let mut riders = std::mem::take(&mut *self.riders.lock());
        riders.retain(|rider| rider.done.as_ref().is_none_or(|done| !done.is_closed()));
        let term = self.own_term()?;
        let number = {
            let uploads = self.uploads.lock();
            uploads.unfinished.first().copied().unwrap_or(uploads.next)
        };
        let changes = riders.iter().flat_map(|rider| rider.changes.clone()).chain(own).collect();
        let committed = self.catalogue.lock().applied.index;
        let command = Command { changes, floor: Serial { term, number }, committed };
        let (raft, is_alone) = (self.raft.clone(), riders.is_empty());
        let written = async move {
            let mut answers = raft.client_write(command).await.ok()?.data.into_iter();
            for Rider { changes, done, .. } in riders {
                let are_taken = answers.by_ref().take(changes.len()).flatten().count() == changes.len();
                done.map(|done| done.send(are_taken));
            }
            answers.collect()
        };
        // The riders must not depend on this caller's patience.
        if is_alone { written.await } else { tokio::spawn(written).await.ok()? }
    }

    /// Returns once these deletions are committed.
    pub async fn delete_soon(&self, changes: Vec<Change>) -> Option<()> {
        let (done, are_taken) = oneshot::channel();
        self.add(Rider { changes, due: Instant::now() + DELETES_WAIT_MAX, upload: None, done: Some(done) })?;
        are_taken.await.ok()?.then_some(())
    }

    /// Leaves the write of a blob that most members have to the next entry. It is forgotten if this member's term ends first.
    pub async fn stage(&self, change: Change, upload: Upload) -> Option<()> {
        let due = Instant::now() + STAGED_WAIT_MAX;
        self.add(Rider { changes: vec![change], due, upload: Some(upload), done: None })?;
        if self.riders.lock().iter().filter(|rider| rider.upload.is_some()).count() >= STAGED_MAX {
            self.propose(Vec::new()).await?;
        }
        Some(())
    }

    fn add(&self, rider: Rider) -> Option<()> {
        self.own_term()?;
        self.riders.lock().push(rider);
        self.has_new_rider.notify_one();
        Some(())
    }

    pub async fn keep_proposing_late_riders(&self) {
        loop {
            let due = self.riders.lock().iter().map(|rider| rider.due).min();
            match due {
                None => self.has_new_rider.notified().await,
                Some(due) if due > Instant::now() => drop(timeout_at(due, self.has_new_rider.notified()).await),
                Some(_) => drop(self.propose(Vec::new()).await),
            }
        }
    }
}
