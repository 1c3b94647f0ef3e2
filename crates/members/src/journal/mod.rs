//! Raft's vote, snapshot and log, in memory and on disk, and the bodies' bytes.
//!
//! A body is appended to the journal with no sync, so the sync of the entry that names it is the only one. It is erased in place.
//!
//! A snapshot is written beside the journal, so appends do not wait for it. The journal is then replaced by one that names the
//! snapshot, and holds only later entries. If an unreadable journal's reads have succeeded, it is damaged for good, and the member
//! has forgotten. If one has failed, nothing is known.

mod earlier;
mod format;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use openraft::impls::EntryPayload;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use self::format::{
    Contents, FORMAT, HEAD_BYTES, JOURNAL, MAGIC, OLD_JOURNALS, Reader, SNAPSHOTS, frame, snapshot_file,
};
pub use self::format::{Record, framed, unframe};
use self::writer::{Job, Layout, Writer};
use crate::blob::Blob;
use crate::boot::Boot;
use crate::catalogue::{Catalogue, Entry, LogId, Vote};

/// A start makes one read for each large body in the journal, so a longer one is replaced.
const JOURNAL_BYTES_MAX: u64 = 128 << 20;

/// All that Raft keeps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Log {
    pub vote: Option<Vote>,
    pub snapshot: Arc<Catalogue>,
    pub purged: LogId,
    pub entries: BTreeMap<u64, Entry>,
}

impl Log {
    pub fn after(snapshot: Catalogue) -> Self {
        Self { vote: None, purged: snapshot.applied, snapshot: snapshot.into(), entries: BTreeMap::new() }
    }

    pub fn term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }

    pub fn end(&self) -> LogId {
        self.entries.values().next_back().map_or(self.purged, |entry| entry.log_id)
    }

    /// The catalogue after all the entries, whether or not they are committed.
    pub fn applied(&self) -> Catalogue {
        let mut catalogue = Catalogue::clone(&self.snapshot);
        self.tidied().entries.values().for_each(|entry| _ = catalogue.apply(entry));
        catalogue
    }

    /// The last entry that this log alone shows to be committed.
    pub fn last_committed(&self) -> LogId {
        let said = self.entries.values().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => Some(command.committed),
            _ => None,
        });
        said.max().and_then(|index| self.entries.get(&index)).map_or(self.purged, |entry| entry.log_id)
    }

    /// The same log, with the entries up to that one in its snapshot. Most blobs that they name are deleted by then.
    pub fn compacted(mut self) -> Self {
        let entries = self.entries.split_off(&(self.last_committed().index + 1));
        Self { vote: self.vote, entries, ..Self::after(self.applied()) }
    }

    /// The same log, with only the entries that follow on from the snapshot.
    pub fn tidied(&self) -> Self {
        let base = self.snapshot.applied;
        let has_forked = self.entries.get(&base.index).is_some_and(|entry| entry.log_id != base);
        let tail = self.entries.range(base.index + 1..).zip(base.index + 1..);
        let tail = tail.take_while(|&((&index, entry), next)| !has_forked && index == next && entry.log_id > base);
        let entries = tail.map(|((_, entry), index)| (index, entry.clone())).collect();
        Self { vote: self.vote, snapshot: self.snapshot.clone(), purged: base, entries }
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Snapshot(_) | Record::Body(_) | Record::Held(_) | Record::Synced => {}
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Append(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Record::TruncateFrom(index) => drop(self.entries.split_off(&index)),
        }
    }
}

/// The journal is of this format, which a later release wrote.
pub struct LaterFormat(pub u8);

pub struct Journal {
    boot: Arc<Boot>,
    pub log: Mutex<Log>,
    /// Set until a start check replaces a journal that could not be read.
    is_unreadable: AtomicBool,
    has_failed_read: bool,
    layout: Arc<Mutex<Layout>>,
    /// The leader bounds it: it waits for each append and has few pushes under way. A member whose disk is hung takes no requests.
    queue: mpsc::UnboundedSender<Job>,
    /// The snapshots' files on the disk. The lock lets one snapshot be saved at a time.
    snapshots: tokio::sync::Mutex<Vec<String>>,
    /// The numbers of the journals that this boot has found.
    found: BTreeSet<u64>,
}

impl Journal {
    /// Reads the disk, which has these files. Nothing may be appended before a [`Self::reset`].
    pub async fn open(boot: &Arc<Boot>, files: &[String]) -> Option<Result<Arc<Self>, LaterFormat>> {
        let mut reader = Reader::new(boot, files);
        let head = reader.part(0, HEAD_BYTES as u64).await?;
        let format = match head.strip_prefix(MAGIC) {
            Some(&[format, complement]) if format == !complement => Some(format),
            _ => None,
        };
        let Contents { number, length, tail, log, has_snapshot, places } = match format {
            Some(FORMAT) => reader.contents().await?,
            // A conversion writes. A member that cannot must still answer the others' cold start, as one whose read has failed does.
            Some(earlier::FORMAT) if boot.disk.trouble().is_some() => {
                reader.has_failed = true;
                Contents::nothing()
            }
            Some(earlier::FORMAT) => earlier::contents(&mut reader).await?,
            Some(later) => return Some(Err(LaterFormat(later))),
            None => Contents::nothing(),
        };
        let (has_failed_read, layout) = (reader.has_failed, Layout { number, length, synced_at: None, places });
        let is_readable = has_snapshot && !has_failed_read;
        let numbers = files.iter().filter_map(|name| u64::from_str_radix(name.strip_prefix(OLD_JOURNALS)?, 16).ok());
        let layout = Arc::new(Mutex::new(layout));
        let journal = Arc::new(Self {
            boot: boot.clone(),
            log: log.clone().into(),
            is_unreadable: (!is_readable && files.iter().any(|name| name == JOURNAL)).into(),
            has_failed_read,
            queue: Writer::spawn(boot.clone(), layout.clone(), tail),
            layout,
            snapshots: Vec::from_iter(files.iter().filter(|name| name.starts_with(SNAPSHOTS)).cloned()).into(),
            found: numbers.chain([number]).collect(),
        });
        if is_readable && format == Some(earlier::FORMAT) {
            journal.reset(log).await?;
        }
        Some(Ok(journal))
    }

    /// All that the disk can still give, unless another read may give more.
    pub fn surviving_log(&self) -> Option<Log> {
        self.readable_log().or_else(|| (!self.has_failed_read).then(|| self.log.lock().tidied()))
    }

    /// What the disk holds, if that is known.
    pub fn readable_log(&self) -> Option<Log> {
        (!self.is_unreadable.load(Ordering::Relaxed)).then(|| self.log.lock().tidied())
    }

    /// Changes the log at once, and calls `then` when the change is synced.
    pub fn submit(&self, records: impl IntoIterator<Item = Record>, then: impl FnOnce() + Send + 'static) {
        let (mut log, mut bytes) = (self.log.lock(), Vec::new());
        for record in records {
            frame(&record, &mut bytes);
            log.apply(record);
        }
        self.queue.send(Job::Records(bytes.into(), Box::new(then))).ok();
    }

    pub async fn save(&self, record: Record) -> Option<()> {
        let (done, synced) = oneshot::channel();
        self.submit([record], || _ = done.send(()));
        synced.await.ok()
    }

    /// Saves a snapshot, unless the log has a later one.
    pub async fn save_snapshot(&self, snapshot: Arc<Catalogue>) -> Option<()> {
        let mut files = self.snapshots.lock().await;
        if snapshot.applied <= self.log.lock().snapshot.applied {
            return Some(());
        }
        self.rewrite(&mut files, snapshot.clone(), |log| log.snapshot = snapshot).await
    }

    /// Replaces all that the disk has, atomically.
    pub async fn reset(&self, new: Log) -> Option<()> {
        self.rewrite(&mut *self.snapshots.lock().await, new.snapshot.clone(), |log| *log = new).await?;
        self.is_unreadable.store(false, Ordering::Relaxed);
        Some(())
    }

    async fn rewrite(
        &self,
        files: &mut Vec<String>,
        snapshot: Arc<Catalogue>,
        change: impl FnOnce(&mut Log),
    ) -> Option<()> {
        let number = self.boot.machine.random();
        self.boot.write(snapshot_file(number), framed(&snapshot)).await?;
        let replaced = {
            let (mut log, mut frames) = (self.log.lock(), Vec::new());
            change(&mut log);
            let entries = log.tidied().entries.into_values().map(Record::Append);
            log.vote.map(Record::Vote).into_iter().chain(entries).for_each(|record| frame(&record, &mut frames));
            self.ask(|done| Job::Replace(number, frames, done))
        };
        replaced.await.ok()?;
        self.boot.delete(std::mem::replace(files, vec![snapshot_file(number)])).await
    }

    fn ask(&self, job: impl FnOnce(oneshot::Sender<()>) -> Job) -> oneshot::Receiver<()> {
        let (done, answer) = oneshot::channel();
        self.queue.send(job(done)).ok();
        answer
    }

    pub fn is_too_long(&self) -> bool {
        self.layout.lock().length > JOURNAL_BYTES_MAX
    }

    pub fn has_synced_within(&self, time: Duration) -> bool {
        self.layout.lock().synced_at.is_some_and(|at| at.elapsed() < time)
    }

    /// The bodies that have not been erased, and after a start some that have.
    pub fn bodies(&self) -> Vec<Blob> {
        self.layout.lock().places.iter().map(|place| place.blob).collect()
    }

    /// Appends a body. It is durable once any later record is.
    pub async fn write_body(&self, blob: Blob, bytes: Bytes) -> Option<()> {
        self.ask(|done| Job::Body(blob, bytes, done)).await.ok()
    }

    /// What stands in each of the body's places that is not erased. It may be damaged.
    pub async fn read_body(&self, blob: Blob) -> Option<Vec<Bytes>> {
        let (mut places, mut copies) = (self.layout.lock().places_of(blob), Vec::new());
        while let Some(&place) = places.last() {
            let file = self.layout.lock().file(place.journal);
            let bytes = self.boot.read_part(file.clone(), place.offset, blob.length).await?;
            // Otherwise the journal has been replaced meanwhile.
            if file == self.layout.lock().file(place.journal) {
                copies.extend(bytes.ok().filter(|bytes| blob.matches(bytes) || bytes.iter().any(|&byte| byte != 0)));
                places.pop();
            }
        }
        Some(copies)
    }

    pub async fn erase(&self, blobs: Vec<Blob>) -> Option<()> {
        self.ask(|done| Job::Erase(blobs, done)).await.ok()
    }

    /// Erases the bodies that the replaced journals of earlier boots have in vain: torn ones, and those that a power cut brought back.
    pub async fn tidy(&self) -> Option<()> {
        let current = self.layout.lock().number;
        for &number in self.found.iter().filter(|&&number| number != current) {
            self.ask(|done| Job::Tidy(number, done)).await.ok()?;
        }
        Some(())
    }
}
