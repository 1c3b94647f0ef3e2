//! What Raft replicates: each name's bytes, or the blob that holds them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use openraft::impls::{EmptyNode, EntryPayload};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::vote::leader_id_std;
use serde::{Deserialize, Serialize};

use crate::runtime::Runtime;

openraft::declare_raft_types!(
    /// An entry's answer is whether it wrote, or `None` if its blob came too late.
    pub Types: D = Command, R = Option<bool>, NodeId = u8, Node = EmptyNode,
    LeaderId = leader_id_std::LeaderId<u64, u8>, AsyncRuntime = Runtime
);
/// An entry of Raft's log.
pub type Entry = EntryOf<Types>;
pub type LogId = LogIdOf<Types>;
pub type Vote = VoteOf<Types>;

/// Numbers the blobs of a term's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    pub term: u64,
    pub number: u64,
}

/// The bytes of one attempt to write. At most one entry names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Blob {
    pub(crate) serial: Serial,
    pub(crate) length: u64,
    pub(crate) checksum: u32,
}

impl Blob {
    pub(crate) fn of(serial: Serial, bytes: &[u8]) -> Self {
        Self { serial, length: bytes.len() as u64, checksum: crc32c::crc32c(bytes) }
    }

    /// Whether these are the blob's bytes.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        *self == Self::of(self.serial, bytes)
    }

    /// The name of its file.
    pub fn file(&self) -> String {
        format!("blob-{:x}-{:x}-{:x}-{:x}", self.serial.term, self.serial.number, self.length, self.checksum)
    }

    /// The blob in the file of that name.
    pub fn in_file(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix("blob-")?.split('-').map(|part| u64::from_str_radix(part, 16).ok());
        let serial = Serial { term: parts.next()??, number: parts.next()?? };
        let blob = Self { serial, length: parts.next()??, checksum: parts.next()??.try_into().ok()? };
        (blob.file() == name).then_some(blob)
    }
}

/// What a name stands for.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// The bytes themselves.
    Inline(Bytes),
    /// A file on each member.
    Blob(Blob),
}

impl Value {
    fn blob(&self) -> Option<Blob> {
        if let Self::Blob(blob) = self { Some(*blob) } else { None }
    }
}

/// Who writes, and whether the write may replace another.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Writer {
    /// The same in each attempt of one call, so that a repeated create learns that it won.
    pub call: u64,
    pub replaces: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Changes no name. A starting member has it committed, to learn that the leader still leads.
    Barrier,
    Write(Arc<str>, Value, Writer),
    Delete(Arc<str>),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Command {
    pub change: Change,
    /// The leader has proposed, or given up, each of its blobs below this.
    pub floor: Serial,
}

/// Raft logs its commands, and bodies' names and bytes are secret.
impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self.change {
            Change::Barrier => "barrier",
            Change::Write(..) => "write",
            Change::Delete(_) => "delete",
        })
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// The name that a ledger gets last, and never deletes.
pub const LABEL: &str = "chain/label";
/// The members' own name, which no list shows. The call that wrote it is the catalogue's identity.
pub const IDENTITY: &str = "identity";

/// What these entries write.
pub fn writes_of<'a>(
    entries: impl IntoIterator<Item = &'a Entry>,
) -> impl Iterator<Item = (&'a str, &'a Value, Writer)> {
    entries.into_iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(Command { change: Change::Write(name, value, writer), .. }) => {
            Some((&**name, value, *writer))
        }
        _ => None,
    })
}

/// The blobs that these entries name.
pub fn blobs_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Blob> {
    writes_of(entries).filter_map(|(_, value, _)| value.blob()).collect()
}

/// The result of some committed entries.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Catalogue {
    pub(crate) applied: LogId,
    /// No blob below this can enter the catalogue any more.
    floor: Serial,
    /// Each name's value, and the call that wrote it.
    names: BTreeMap<Arc<str>, (Value, u64)>,
    blobs: BTreeSet<Blob>,
}

/// The same on every member, so that nobody has to initialize Raft.
impl Default for Catalogue {
    fn default() -> Self {
        let applied = LogId::new(leader_id_std::CommittedLeaderId::new(0), 0);
        Self { applied, floor: Serial::default(), names: BTreeMap::new(), blobs: BTreeSet::new() }
    }
}

impl Catalogue {
    /// Applies the next entry, and returns its answer.
    pub fn apply(&mut self, entry: &Entry) -> Option<bool> {
        self.applied = entry.log_id;
        self.floor = self.floor.max(Serial { term: entry.log_id.leader_id.term, number: 0 });
        let EntryPayload::Normal(command) = &entry.payload else { return Some(false) };
        let answer = match &command.change {
            Change::Barrier => Some(false),
            Change::Write(_, Value::Blob(blob), _) if blob.serial < self.floor => None,
            Change::Write(name, value, writer) => Some(self.write(name, value, *writer)),
            Change::Delete(name) => {
                self.remove(name);
                Some(true)
            }
        };
        self.floor = self.floor.max(command.floor);
        answer
    }

    fn write(&mut self, name: &Arc<str>, value: &Value, writer: Writer) -> bool {
        if let Some((_, call)) = self.names.get(name).filter(|_| !writer.replaces) {
            return *call == writer.call;
        }
        self.remove(name);
        self.blobs.extend(value.blob());
        self.names.insert(name.clone(), (value.clone(), writer.call));
        true
    }

    fn remove(&mut self, name: &str) {
        if let Some((Value::Blob(blob), _)) = self.names.remove(name) {
            self.blobs.remove(&blob);
        }
    }

    /// The name's value, if it is taken.
    pub fn get(&self, name: &str) -> Option<Value> {
        self.names.get(name).map(|(value, _)| value.clone())
    }

    pub(crate) fn call_of(&self, name: &str) -> Option<u64> {
        self.names.get(name).map(|&(_, call)| call)
    }

    /// The names that begin with `prefix` and come after `after`, in order.
    pub(crate) fn names<'a>(&'a self, prefix: &'a str, after: Option<&'a str>) -> impl Iterator<Item = &'a str> {
        let from = after.map_or(Bound::Included(prefix), Bound::Excluded);
        let names = self.names.range::<str, _>((from, Bound::Unbounded)).map(|(name, _)| &**name);
        names.take_while(move |name| name.starts_with(prefix)).filter(|&name| name != IDENTITY)
    }

    pub(crate) fn count(&self) -> usize {
        self.names.len() - usize::from(self.names.contains_key(IDENTITY))
    }

    /// The blobs that names stand for.
    pub fn blobs(&self) -> &BTreeSet<Blob> {
        &self.blobs
    }

    /// Whether neither this catalogue nor any later one names the blob.
    pub(crate) fn has_buried(&self, blob: &Blob) -> bool {
        blob.serial < self.floor && !self.blobs.contains(blob)
    }
}
