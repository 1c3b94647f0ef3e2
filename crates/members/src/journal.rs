//! Raft's vote, snapshot and log, in memory and on disk.
//!
//! ```text
//! journal          "tuttimem" | format: u8 | the format's complement: u8 | frame(Record) ...
//! snapshot-NUMBER  frame(Catalogue)
//! frame            length: u32 | CRC-32C: u32 | postcard
//! ```
//!
//! A snapshot is written beside the journal, so appends do not wait for it. The journal is then replaced by one that
//! names the snapshot, and holds only later entries. A torn or damaged journal is read up to its first bad frame, and is
//! then just an old disk. One that does not even lead to its snapshot is *unreadable*, which is not the same as empty.
//! If its reads have succeeded, it is damaged for good, and the member has forgotten. If one has failed, nothing is known.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::boot::Boot;
use crate::catalogue::{Catalogue, Entry, LogId, Vote};

const JOURNAL: &str = "journal";
const SNAPSHOTS: &str = "snapshot-";
const MAGIC: &[u8] = b"tuttimem";
const FORMAT: u8 = 1;
const WRITES_PER_SYNC_MAX: usize = 256;

/// All that Raft keeps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Log {
    pub vote: Option<Vote>,
    pub snapshot: Arc<Catalogue>,
    pub purged: LogId,
    pub entries: BTreeMap<u64, Entry>,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// The first record: the number of the snapshot's file.
    Snapshot(u64),
    Vote(Vote),
    Append(Entry),
    TruncateFrom(u64),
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
            Record::Snapshot(_) => {}
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Append(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Record::TruncateFrom(index) => drop(self.entries.split_off(&index)),
        }
    }
}

/// The journal is of this format, which a later release wrote.
pub struct LaterFormat(pub u8);

/// What to write, and whom to tell once it is synced.
pub struct Write {
    bytes: Vec<u8>,
    replaces_journal: bool,
    then: Box<dyn FnOnce() + Send>,
}

pub struct Journal {
    boot: Arc<Boot>,
    pub log: Mutex<Log>,
    /// Set until a start check replaces a journal that could not be read.
    is_unreadable: AtomicBool,
    has_failed_read: bool,
    /// Raft bounds it: a leader waits for each append, and a member whose disk is hung takes no requests.
    queue: mpsc::UnboundedSender<Write>,
    /// The snapshots' files on the disk. The lock lets one snapshot be saved at a time.
    snapshots: tokio::sync::Mutex<Vec<String>>,
}

impl Journal {
    /// Reads the disk, which has these files. Nothing may be appended before a [`Self::reset`].
    pub async fn open(boot: &Arc<Boot>, files: &[String]) -> Option<Result<Arc<Self>, LaterFormat>> {
        let mut has_failed_read = false;
        let mut read = async |name: String| {
            let (is_listed, bytes) = (files.contains(&name), boot.read(name).await?);
            has_failed_read |= is_listed && bytes.is_err();
            Some(bytes.unwrap_or_default())
        };
        let bytes = read(JOURNAL.into()).await?;
        let mut rest = match bytes.strip_prefix(MAGIC) {
            Some([FORMAT, _, rest @ ..]) => rest,
            Some(&[format, complement, ..]) if format == !complement => return Some(Err(LaterFormat(format))),
            _ => &[],
        };
        let mut snapshot = None;
        if let Some(Record::Snapshot(number)) = unframe(&mut rest) {
            snapshot = unframe(&mut &read(snapshot_file(number)).await?[..]);
        }
        let has_snapshot = snapshot.is_some();
        let mut log = Log::after(snapshot.unwrap_or_default());
        while let Some(record) = unframe(&mut rest) {
            if has_snapshot || matches!(record, Record::Vote(_)) {
                log.apply(record);
            }
        }
        let (queue, writes) = mpsc::unbounded_channel();
        tokio::spawn(write_in_order(boot.clone(), writes));
        let snapshots = Vec::from_iter(files.iter().filter(|name| name.starts_with(SNAPSHOTS)).cloned()).into();
        let is_unreadable = (!has_snapshot && files.iter().any(|name| name == JOURNAL)).into();
        let (boot, log) = (boot.clone(), log.tidied().into());
        Some(Ok(Arc::new(Self { boot, log, is_unreadable, has_failed_read, queue, snapshots })))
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
        self.queue.send(Write { bytes, replaces_journal: false, then: Box::new(then) }).ok();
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
        let (number, mut bytes) = (self.boot.machine.random(), Vec::new());
        frame(&snapshot, &mut bytes);
        self.boot.write(snapshot_file(number), bytes.into()).await?;
        let (done, synced) = oneshot::channel();
        {
            let (mut log, mut bytes) = (self.log.lock(), [MAGIC, &[FORMAT, !FORMAT]].concat());
            change(&mut log);
            let head = [Record::Snapshot(number)].into_iter().chain(log.vote.map(Record::Vote));
            let records = head.chain(log.tidied().entries.into_values().map(Record::Append));
            records.for_each(|record| frame(&record, &mut bytes));
            self.queue.send(Write { bytes, replaces_journal: true, then: Box::new(|| _ = done.send(())) }).ok();
        }
        synced.await.ok()?;
        for file in std::mem::replace(files, vec![snapshot_file(number)]) {
            self.boot.delete(file).await?;
        }
        Some(())
    }
}

/// Syncs all the writes that wait at once.
async fn write_in_order(boot: Arc<Boot>, mut queue: mpsc::UnboundedReceiver<Write>) -> Option<()> {
    let mut writes = Vec::new();
    while boot.fenced(queue.recv_many(&mut writes, WRITES_PER_SYNC_MAX)).await? > 0 {
        let whole = writes.iter().rposition(|write| write.replaces_journal);
        let bytes =
            Bytes::from(Vec::from_iter(writes[whole.unwrap_or(0)..].iter().map(|write| &*write.bytes)).concat());
        match whole {
            Some(_) => boot.write(JOURNAL.into(), bytes).await?,
            None => boot.on_disk(|disk| async move { disk.append(JOURNAL, bytes).await }).await?,
        }
        writes.drain(..).for_each(|write| (write.then)());
    }
    Some(())
}

fn snapshot_file(number: u64) -> String {
    format!("{SNAPSHOTS}{number:016x}")
}

fn frame(value: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([0; 8]);
    *out = postcard::to_extend(value, std::mem::take(out)).expect("every record has a known length");
    let (head, body) = out[start..].split_at_mut(8);
    head[..4].copy_from_slice(&u32::try_from(body.len()).expect("a catalogue is under 4 GiB").to_be_bytes());
    head[4..].copy_from_slice(&crc32c::crc32c(body).to_be_bytes());
}

fn unframe<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
    *bytes = rest;
    (crc32c::crc32c(body) == u32::from_be_bytes(*checksum)).then(|| postcard::from_bytes(body).ok())?
}
