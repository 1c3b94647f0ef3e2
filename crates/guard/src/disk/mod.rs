//! What a member's disk holds, read as etcd would read it at its next start.
//!
//! The newest snapshot that the log vouches for gives the members at some index; the log's entries after it give the
//! rest. Only [`confirm_promotion`] changes a file of etcd's.

mod database;
mod deletions;
mod format;
pub mod length;
mod pulse;
pub mod roster;
mod segment;
pub mod strays;
#[cfg(test)]
mod tests;
mod tree;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use database::{Expected, Progress};
use format::{ConfChange, Entry, HardState, Metadata, Record, Request, SnapshotFile, SnapshotMark};
use prost::Message;
pub use pulse::hangs;
use roster::{Members, Roster};
use serde::{Deserialize, Serialize};
use tutti_ledger::etcd::barrier;
use tutti_ledger::etcd::messages::{KeyValue, Operation, Txn};
use tutti_ledger::{Milestone, is_erasure, is_heartbeat};
use writes::Transactions;

/// Where a copy has its database.
pub const DATABASE: &str = "member/snap/db";
/// No ledger holds so many elections, and a member's id, which is random, is almost surely higher.
const TERM_MAX: u64 = 1 << 32;

/// What a guard finds in its data folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    Blank,
    Damaged(String),
    Holds(Log),
}

/// Enough of a member's log to tell whether it should start, and with whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Log {
    /// New with each `tutti ledger init`.
    pub cluster_id: u64,
    pub member_id: u64,
    /// The term and index of the last entry. Raft compares logs by this.
    pub end: (u64, u64),
    /// The index after which the log holds only heartbeats, reads and compactions.
    pub last_write: u64,
    /// The members as far as this disk knows the log to be committed. etcd would start with these.
    pub members: Members,
    /// The members if the whole log is committed. That is at most one change more.
    pub members_at_end: Members,
}

impl Log {
    /// Whether etcd would stand for election. A learner does not until it knows that its promotion is committed.
    pub fn can_lead(&self) -> bool {
        self.members.get(&self.member_id).is_some_and(|member| member.votes)
    }

    /// Whether this log holds every write of `other`'s that may have been acknowledged. Of two logs that end in the same
    /// term, the shorter is the start of the longer.
    pub fn covers(&self, other: &Log) -> bool {
        self.end >= other.end || (self.end.0 == other.end.0 && self.end.1 >= other.last_write)
    }

    pub fn votes_at_end(&self) -> bool {
        self.members_at_end.get(&self.member_id).is_some_and(|member| member.votes)
    }
}

/// Reads etcd's data folder. While etcd runs, the answer may be out of date, or `Damaged` by a file that has moved.
pub async fn load(dir: &Path) -> Disk {
    let dir = dir.to_owned();
    tokio::task::spawn_blocking(move || read(&dir)).await.unwrap_or_else(|error| Disk::Damaged(error.to_string()))
}

/// What a check of a database has shown.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Sound,
    Flawed(String),
    /// Neither the database nor the log can be relied on, though both may be sound once they can be read whole.
    Unknown(String),
}

impl Verdict {
    fn unchecked(why: impl std::fmt::Display) -> Self {
        Self::Unknown(format!("etcd's database cannot be checked: {why}"))
    }
}

/// Reads the whole of a stopped member's database, and holds it against the log.
pub async fn check(dir: &Path) -> Verdict {
    let dir = dir.join("member");
    let check = move || {
        let log = replay(&dir)?;
        let (own, leaders) = (dir.join("snap/db"), log.leaders_database(&dir));
        if !leaders.try_exists()? {
            return Ok(database::verdict(&own, &log.expected()));
        }
        io::Result::Ok(match database::verdict(&own, &Expected { applied: 0..=log.end.1, ..log.expected() }) {
            Verdict::Sound => database::verdict(&leaders, &Expected::ANYTHING),
            other => other,
        })
    };
    let check = move || check().unwrap_or_else(Verdict::unchecked);
    tokio::task::spawn_blocking(check).await.unwrap_or_else(Verdict::unchecked)
}

/// Reads the whole of a running member's database, for damage that its etcd does not meet, but one that copies it would.
pub async fn check_in_use(dir: &Path) -> Verdict {
    let path = dir.join(DATABASE);
    tokio::task::spawn_blocking(move || database::verdict_in_use(&path)).await.unwrap_or_else(Verdict::unchecked)
}

/// The sound records of these keys in the database of a copy that is not in use, whatever else is wrong with it.
pub async fn records(dir: &Path, keys: BTreeSet<Bytes>) -> io::Result<Vec<KeyValue>> {
    let path = dir.join(DATABASE);
    tokio::task::spawn_blocking(move || database::records(&path, &keys)).await?
}

/// Whether a stopped member's database holds a ledger that this release refuses. Its entries would all seem damaged.
pub async fn holds_older_ledger(dir: &Path) -> bool {
    let path = dir.join("member/snap/db");
    tokio::task::spawn_blocking(move || database::holds_older_ledger(&path)).await.unwrap_or(false)
}

/// The last milestones in a copy that is not in use: its database's, and its log's, which may be further on. `None` if
/// damage may hide a later one. `shared_flaw` is the damage that all the running members have, if any.
pub async fn milestones(dir: &Path, shared_flaw: Option<&str>) -> Option<Vec<Milestone>> {
    let (dir, shared_flaw) = (dir.join("member"), shared_flaw.map(String::from));
    let read = move || {
        let has_log = dir.join("wal").try_exists().ok()?;
        let log = if has_log { Some(replay(&dir).ok()?) } else { None };
        let applied = applied_progress(&dir, log.as_ref(), shared_flaw.as_deref());
        let in_log = log.and_then(|log| log.milestones.into_values().reduce(Milestone::or_further));
        match applied {
            Ok(applied) => Some(applied.into_iter().filter_map(|progress| progress.milestone).chain(in_log).collect()),
            Err(_) => in_log.map(|milestone| vec![milestone]),
        }
    };
    tokio::task::spawn_blocking(read).await.ok()?
}

/// Whether a copy that is not in use has any of these keys, in its database or in its log. In doubt it has.
pub async fn may_hold_any(dir: &Path, keys: Vec<String>) -> bool {
    let dir = dir.join("member");
    let look = move || {
        if dir.join("wal").try_exists()? && replay(&dir)?.transactions.keys().any(|key| keys.contains(key)) {
            return Ok(true);
        }
        database::holds_any(&dir.join("snap/db"), &keys)
    };
    !matches!(tokio::task::spawn_blocking(look).await, Ok(Ok(false)))
}

/// How far a copy's database has come, and the leader's if that is about to take its place.
fn applied_progress(dir: &Path, log: Option<&Replay>, shared_flaw: Option<&str>) -> io::Result<Vec<Progress>> {
    let databases = [dir.join("snap/db")].into_iter().chain(log.map(|log| log.leaders_database(dir)));
    databases.map(|path| database::progress(&path, shared_flaw)).collect()
}

/// Whether one of the copies in `kept` is as good to go on from as the one in `dir`, and is sound but for `shared_flaw`.
/// None may be in use.
pub async fn is_superseded(dir: &Path, kept: Vec<PathBuf>, shared_flaw: Option<&str>) -> bool {
    let (dir, shared_flaw) = (dir.join("member"), shared_flaw.map(String::from));
    let compare = move || {
        let (log, shared_flaw) = (replay(&dir).ok()?, shared_flaw.as_deref());
        let applied = applied_progress(&dir, Some(&log), shared_flaw).ok()?;
        Some(kept.iter().any(|kept| supersedes(&kept.join("member"), &applied, &log, shared_flaw).unwrap_or(false)))
    };
    matches!(tokio::task::spawn_blocking(compare).await, Ok(Some(true)))
}

/// Whether the copy in `dir` has every change of another copy, whose database has reached `applied`, and whose log is `other`.
fn supersedes(dir: &Path, applied: &[Progress], other: &Replay, shared_flaw: Option<&str>) -> io::Result<bool> {
    let log = replay(dir)?;
    // A recovery cannot go on from a learner's copy.
    if !log.summary()?.can_lead() && other.summary()?.can_lead() {
        return Ok(false);
    }
    // A write that failed is in both logs, and in neither database.
    let not_logged = other.milestones.iter().filter(|&(index, milestone)| log.milestones.get(index) != Some(milestone));
    let not_logged = not_logged.map(|(_, milestone)| milestone);
    let wanted = Vec::from_iter(not_logged.chain(applied.iter().filter_map(|progress| progress.milestone.as_ref())));
    let Some(own) = database::progress_past(&dir.join("snap/db"), &log.expected(), &wanted, shared_flaw)? else {
        return Ok(false);
    };
    // A copy that a restore has erased has passed its milestones, but no longer holds what they stand for.
    let may_be_erased = own.is_erased || log.has_erasure;
    let latest = applied.iter().rfind(|progress| progress.is_erased || progress.milestone.is_some());
    Ok(!may_be_erased || latest.is_some_and(|progress| progress.is_erased))
}

/// Notes in a stopped learner's log that its promotion, which that log must hold, is committed. No entry changes.
pub async fn confirm_promotion(dir: &Path) -> io::Result<()> {
    let dir = dir.join("member");
    let confirm = move || {
        let log = replay(&dir)?;
        // A torn write may have taken the state that began the last entry's term.
        let (term, vote) = if log.term < log.end.0 { (log.end.0, 0) } else { (log.term, log.vote) };
        let state = HardState { term, vote, commit: log.promotion()?.max(log.commit) };
        log.tail.append(Record::STATE, state.encode_to_vec().into())
    };
    tokio::task::spawn_blocking(confirm).await?
}

fn read(copy: &Path) -> Disk {
    let dir = copy.join("member");
    match dir.join("wal").try_exists() {
        Ok(false) => Disk::Blank,
        // Its log must not count: if that were the best, every round would pick an etcd that cannot start.
        _ if database::is_ruined(&dir.join("snap/db")) => Disk::Damaged("etcd's database has no header".into()),
        _ => replay(&dir)
            .and_then(|log| length::check(copy).and(log.summary()))
            .map_or_else(|error| Disk::Damaged(error.to_string()), Disk::Holds),
    }
}

fn replay(dir: &Path) -> io::Result<Replay> {
    let segments = files(&dir.join("wal"), "wal")?;
    // A crash can leave a snapshot that the log does not vouch for. etcd then takes the one before, or none.
    let snapshots = files(&dir.join("snap"), "snap")?.into_iter().rev().filter_map(|(_, path)| Base::read(&path).ok());
    for base in snapshots.chain([Base::default()]) {
        let Some(first) = segments.iter().rposition(|&(first_index, _)| first_index <= base.index) else { continue };
        let mut replay = Replay::new(base);
        replay.tail = segment::read_all(segments[first..].iter().map(|(_, path)| path), |record| replay.add(record))?;
        if replay.is_base_marked && replay.commit >= replay.base.index {
            return Ok(replay);
        }
    }
    Err(invalid("no snapshot matches the log"))
}

/// The files named SOMETHING-INDEX.`extension` in order, each with its index.
fn files(dir: &Path, extension: &str) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut paths = dir.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    let index = |path: &Path| {
        let (stem, _) = path.file_name()?.to_str()?.split_once('.').filter(|&(_, found)| found == extension)?;
        u64::from_str_radix(stem.split_once('-')?.1, 16).ok()
    };
    Ok(paths.into_iter().filter_map(|path| Some((index(&path)?, path))).collect())
}

/// A snapshot: the point from which the log is read.
#[derive(Default)]
struct Base {
    term: u64,
    index: u64,
    roster: Roster,
}

impl Base {
    fn read(path: &Path) -> io::Result<Self> {
        let file = SnapshotFile::decode(segment::read_bounded(path)?)?;
        if crc32c::crc32c(&file.data) != file.crc {
            return Err(invalid("a snapshot's checksum is wrong"));
        }
        let snapshot = format::Snapshot::decode(file.data)?;
        let roster = Roster::from_snapshot(&snapshot.data)?;
        Ok(Self { term: snapshot.metadata.term, index: snapshot.metadata.index, roster })
    }
}

/// The log's records, taken in the order in which they were written.
struct Replay {
    base: Base,
    is_base_marked: bool,
    metadata: Option<Metadata>,
    term: u64,
    vote: u64,
    commit: u64,
    tail: segment::Tail,
    end: (u64, u64),
    /// The changes of membership after the base, by index.
    changes: BTreeMap<u64, ConfChange>,
    /// The milestones after the base, by index. A transaction's are here even if its conditions did not hold.
    milestones: BTreeMap<u64, Milestone>,
    /// The indexes after the base of all entries but heartbeats, reads and compactions.
    writes: BTreeSet<u64>,
    transactions: Transactions,
    /// The request in each entry that was read, even from before the base.
    requests: BTreeMap<u64, Bytes>,
    /// Whether the transactions do not tell what was written, since there is an alarm or some other kind of write.
    is_unclear: bool,
    /// Whether a restore has tried to erase the ledger.
    has_erasure: bool,
}

impl Replay {
    fn new(base: Base) -> Self {
        let end = (base.term, base.index);
        Self {
            base,
            is_base_marked: false,
            metadata: None,
            term: 1,
            vote: 0,
            commit: 0,
            tail: segment::Tail::default(),
            end,
            changes: BTreeMap::new(),
            milestones: BTreeMap::new(),
            writes: BTreeSet::new(),
            transactions: Transactions::default(),
            requests: BTreeMap::new(),
            is_unclear: false,
            has_erasure: false,
        }
    }

    /// No checksum covers a record's kind. A record that is read as another kind has fields that fit nothing before it.
    fn add(&mut self, record: Record) -> io::Result<()> {
        match record.kind {
            Record::CRC => require(record.data.is_empty())?,
            Record::METADATA => {
                let metadata = Metadata::decode(record.data)?;
                require(self.metadata.is_none_or(|known| known == metadata))?;
                self.metadata = Some(metadata);
            }
            _ if self.metadata.is_none() => require(false)?,
            Record::STATE => {
                let HardState { term, vote, commit } = HardState::decode(record.data)?;
                require((self.term..TERM_MAX).contains(&term))?;
                (self.term, self.vote, self.commit) = (term, vote, commit);
            }
            Record::SNAPSHOT => {
                let mark = SnapshotMark::decode(record.data)?;
                self.is_base_marked |= (mark.term, mark.index) == (self.base.term, self.base.index);
            }
            Record::ENTRY => self.add_entry(Entry::decode(record.data)?)?,
            _ => require(false)?,
        }
        Ok(())
    }

    /// An entry replaces the one at its index, and all after it.
    fn add_entry(&mut self, entry: Entry) -> io::Result<()> {
        require((1..TERM_MAX).contains(&entry.term) && (1..=self.end.1.saturating_add(1)).contains(&entry.index))?;
        self.requests.split_off(&entry.index);
        if entry.kind != Entry::CONF_CHANGE {
            self.requests.insert(entry.index, entry.data.clone());
        }
        if entry.index > self.base.index {
            self.end = (entry.term, entry.index);
            self.changes.split_off(&entry.index);
            self.milestones.split_off(&entry.index);
            self.writes.split_off(&entry.index);
            self.writes.insert(entry.index);
            self.transactions.truncate(entry.index);
            if entry.kind == Entry::CONF_CHANGE {
                self.changes.insert(entry.index, ConfChange::decode(entry.data)?);
            } else if let Ok(request) = Request::decode(entry.data) {
                self.add_request(entry.index, &request);
            }
        }
        Ok(())
    }

    fn add_request(&mut self, index: u64, request: &Request) {
        if is_idle(request) {
            self.writes.remove(&index);
        }
        self.is_unclear |= request.alarm.or(request.put).or(request.delete_range).is_some();
        let Some(txn) = &request.txn else { return };
        self.transactions.add(index, txn);
        for put in txn.success.iter().filter_map(|operation| operation.put.as_ref()) {
            let value = KeyValue { value: put.value.clone(), ..KeyValue::default() }.value_without_checksum();
            self.milestones.extend(Milestone::of_entry(put.key.as_bytes(), &value).map(|found| (index, found)));
            self.has_erasure |= is_erasure(put.key.as_bytes(), &value);
        }
    }

    /// etcd saves an entry in its log before it applies it, and its database before it takes a snapshot.
    fn expected(&self) -> Expected<'_> {
        let transactions = (!self.is_unclear).then_some(&self.transactions);
        Expected { applied: self.base.index..=self.end.1, transactions, requests: Some(&self.requests) }
    }

    /// Where the database that came with the leader's snapshot lies, until etcd puts it in the place of its own.
    fn leaders_database(&self, dir: &Path) -> PathBuf {
        dir.join(format!("snap/{:016x}.snap.db", self.base.index))
    }

    /// The index of the entry that makes this log's member a voter.
    fn promotion(&self) -> io::Result<u64> {
        let (id, mut roster) = (self.summary()?.member_id, self.base.roster.clone());
        for (&index, change) in &self.changes {
            roster.apply(change)?;
            if roster.members.get(&id).is_some_and(|member| member.votes) {
                return Ok(index);
            }
        }
        Err(invalid("the log holds no promotion"))
    }

    fn summary(&self) -> io::Result<Log> {
        let (mut committed, mut at_end) = (self.base.roster.clone(), self.base.roster.clone());
        for (index, change) in &self.changes {
            at_end.apply(change)?;
            if *index <= self.commit {
                committed.apply(change)?;
            }
        }
        let (members, members_at_end) = (committed.members, at_end.members);
        let last_write = self.writes.last().copied().unwrap_or(self.base.index);
        let Metadata { cluster_id, member_id } = self.metadata.ok_or_else(|| invalid("the log names no member"))?;
        Ok(Log { cluster_id, member_id, end: self.end, last_write, members, members_at_end })
    }
}

/// Whether a request is sure to change nothing but heartbeats.
fn is_idle(request: &Request) -> bool {
    request.compaction.is_some() || request.txn.as_ref().is_some_and(is_idle_txn)
}

fn is_idle_txn(txn: &Txn) -> bool {
    let barrier_key = barrier().success.pop().and_then(|operation| operation.delete_range).map(|delete| delete.key);
    let is_idle =
        |operation: &Operation| match (&operation.range, &operation.put, &operation.delete_range, &operation.txn) {
            (Some(_), None, None, None) => true,
            (None, Some(put), None, None) => is_heartbeat(&put.key),
            (None, None, Some(delete), None) => {
                delete.range_end.is_empty() && Some(&delete.key) == barrier_key.as_ref()
            }
            (None, None, None, Some(inner)) => is_idle_txn(inner),
            _ => false,
        };
    // With no condition, a transaction cannot fail.
    txn.success.iter().all(is_idle) && (txn.compare.is_empty() || txn.failure.iter().all(is_idle))
}

fn require(fits: bool) -> io::Result<()> {
    if fits { Ok(()) } else { Err(invalid("a record in the log does not follow from those before it")) }
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
