//! What Raft replicates: each name's bytes, or the blob that holds them.
//!
//! The catalogue itself has only the *recent* names: the log's, the bodies', and the last few hundred of those that last. All
//! others are on its *shelf*, a tree of [pages](crate::pages) of which it keeps the root. Applying an entry reads no page. The
//! leader looks a lasting name up, and the entry says what it saw.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use openraft::impls::{EmptyNode, EntryPayload};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::vote::leader_id_std;
use serde::{Deserialize, Serialize};
use tutti_store::BODIES;

use crate::blob::{Blob, Line, Named, Serial};
use crate::runtime::Runtime;
use crate::terms::Terms;

openraft::declare_raft_types!(
    /// Each change's answer is whether it wrote, or `None` if it came too late for the floor or for the shelf.
    pub Types: D = Command, R = Vec<Option<bool>>, NodeId = u8, Node = EmptyNode,
    LeaderId = leader_id_std::LeaderId<u64, u8>, AsyncRuntime = Runtime
);
/// An entry of Raft's log.
pub type Entry = EntryOf<Types>;
pub type LogId = LogIdOf<Types>;
pub type Vote = VoteOf<Types>;

/// What a name stands for.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// The bytes themselves.
    Inline(Bytes),
    /// A file on each member.
    Blob(Blob),
}

impl Value {
    pub(crate) fn blob(&self) -> Option<Blob> {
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

/// What the leader found under a lasting name: a blob, and the call that wrote it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// The index of the last entry that the leader had applied.
    pub at: u64,
    pub found: Option<(Blob, u64)>,
}

/// One step of an entry.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "only the simulation sees it")]
pub enum Change {
    Write(Arc<str>, Value, Writer, Option<Seen>),
    Delete(Arc<str>, Option<Seen>),
    /// A shelf that has all the lasting names as of that index, and those of its pages that are new.
    Shelve {
        root: Option<Line>,
        as_of: u64,
        pages: Vec<Named>,
    },
}

impl Change {
    fn blobs(&self) -> Vec<Named> {
        match self {
            Self::Write(name, Value::Blob(blob), ..) => vec![(name.clone(), *blob)],
            Self::Write(..) | Self::Delete(..) => Vec::new(),
            Self::Shelve { pages, .. } => pages.clone(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// They share one sync. A starting member has a command with none committed, to learn that the leader still leads.
    pub changes: Vec<Change>,
    /// The leader has proposed, or given up, each of its blobs below this.
    pub floor: Serial,
    /// The log was committed up to this index. A cold start learns from that which entries the best log must have.
    pub committed: u64,
}

/// Raft logs its commands, and bodies' names and bytes are secret.
impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} changes", self.changes.len())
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
/// The log's small objects stay in the catalogue. They are few, since packs replace them.
pub const INLINE_PREFIXES: [&str; 4] = [LABEL, "chain/confirmed", "chain/eras/", "chain/log/"];

/// Whether such names pile up over the years. They stand for blobs, and go onto the shelf.
pub fn is_lasting(name: &str) -> bool {
    name != IDENTITY && !INLINE_PREFIXES.iter().chain(&[BODIES]).any(|prefix| name.starts_with(prefix))
}

/// What an entry does.
pub fn changes_of(entry: &Entry) -> &[Change] {
    if let EntryPayload::Normal(command) = &entry.payload { &command.changes } else { &[] }
}

/// The names that these entries write, and who writes each.
pub fn writes_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> impl Iterator<Item = (&'a str, Writer)> {
    entries.into_iter().flat_map(changes_of).filter_map(|change| match change {
        Change::Write(name, _, writer, _) => Some((&**name, *writer)),
        _ => None,
    })
}

/// The blobs that these entries name.
pub fn blobs_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Named> {
    entries.into_iter().flat_map(changes_of).flat_map(Change::blobs).collect()
}

/// The last change of a name that is not on the shelf yet.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Recent {
    /// `None` if a lasting name was deleted, which hides it on the shelf.
    pub value: Option<Value>,
    pub call: u64,
    index: u64,
}

impl Recent {
    pub fn found(&self) -> Option<(Blob, u64)> {
        Some((self.value.as_ref()?.blob()?, self.call))
    }
}

/// The result of some committed entries.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Catalogue {
    pub(crate) applied: LogId,
    /// No blob below this can enter the catalogue any more.
    floor: Serial,
    recent: BTreeMap<Arc<str>, Recent>,
    /// The blobs of the recent names.
    blobs: BTreeSet<Blob>,
    shelf: Option<Line>,
    /// The index of the entry that made this shelf.
    shelved_at: u64,
    /// How many names are taken, on the shelf too.
    count: u64,
    pub(crate) terms: Terms,
}

/// The same on every member, so that nobody has to initialize Raft.
impl Default for Catalogue {
    fn default() -> Self {
        Self::of_shelf(LogId::new(leader_id_std::CommittedLeaderId::new(0), 0), Serial::default(), None, 0)
    }
}

impl Catalogue {
    /// A catalogue with only the `count` names on this shelf.
    pub(crate) fn of_shelf(applied: LogId, floor: Serial, shelf: Option<Line>, count: u64) -> Self {
        let (recent, blobs, terms) = Default::default();
        Self { applied, floor, recent, blobs, shelf, shelved_at: applied.index, count, terms }
    }

    /// Applies the next entry, and returns its answers.
    pub fn apply(&mut self, entry: &Entry) -> Vec<Option<bool>> {
        if entry.log_id.leader_id != self.applied.leader_id {
            self.terms.begin(entry.log_id.leader_id.term, entry.log_id.index);
        }
        writes_of([entry]).for_each(|(_, writer)| self.terms.note_write(entry.log_id.index, writer.call));
        self.applied = entry.log_id;
        self.floor = self.floor.max(Serial { term: entry.log_id.leader_id.term, number: 0 });
        let EntryPayload::Normal(command) = &entry.payload else { return Vec::new() };
        let answers = command.changes.iter().map(|change| self.change(change)).collect();
        self.floor = self.floor.max(command.floor);
        answers
    }

    fn change(&mut self, change: &Change) -> Option<bool> {
        change.blobs().iter().all(|(_, blob)| blob.serial >= self.floor).then_some(())?;
        match change {
            Change::Write(name, value, writer, seen) => self.set(name, Some(value), *writer, *seen),
            Change::Delete(name, seen) => self.set(name, None, Writer { call: 0, replaces: true }, *seen),
            Change::Shelve { root, as_of, .. } => {
                (*as_of >= self.shelved_at).then_some(())?;
                let is_shelved = |name: &Arc<str>, recent: &mut Recent| recent.index <= *as_of && is_lasting(name);
                for (blob, _) in self.recent.extract_if(.., is_shelved).filter_map(|(_, recent)| recent.found()) {
                    self.blobs.remove(&blob);
                }
                (self.shelf, self.shelved_at) = (root.clone(), self.applied.index);
                Some(true)
            }
        }
    }

    /// Whatever has happened to the name since it was seen is among the recent names, unless the shelf has changed.
    pub(crate) fn set(
        &mut self,
        name: &Arc<str>,
        value: Option<&Value>,
        writer: Writer,
        seen: Option<Seen>,
    ) -> Option<bool> {
        seen.is_none_or(|seen| seen.at >= self.shelved_at).then_some(())?;
        let taken_by = match self.recent.get(name) {
            Some(recent) => recent.value.as_ref().map(|_| recent.call),
            None => seen.and_then(|seen| seen.found).map(|(_, call)| call),
        };
        match taken_by {
            Some(call) if !writer.replaces => return Some(call == writer.call),
            None if value.is_none() => return Some(true),
            _ => self.count = self.count + u64::from(value.is_some()) - u64::from(taken_by.is_some()),
        }
        if let Some((blob, _)) = self.recent.remove(name).and_then(|recent| recent.found()) {
            self.blobs.remove(&blob);
        }
        self.blobs.extend(value.and_then(Value::blob));
        if value.is_some() || is_lasting(name) {
            let recent = Recent { value: value.cloned(), call: writer.call, index: self.applied.index };
            self.recent.insert(name.clone(), recent);
        }
        Some(true)
    }

    /// The names that are not on the shelf, or have changed since.
    pub fn recent(&self) -> &BTreeMap<Arc<str>, Recent> {
        &self.recent
    }

    /// The root of the shelf.
    pub fn shelf(&self) -> &Option<Line> {
        &self.shelf
    }

    pub(crate) fn call_of(&self, name: &str) -> Option<u64> {
        self.recent.get(name).map(|recent| recent.call)
    }

    /// The recent names from `first` on that begin with `prefix`, in order.
    pub(crate) fn recent_from<'a>(
        &'a self,
        first: &str,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a Arc<str>, &'a Recent)> + use<'a> {
        let names = self.recent.range::<str, _>((Bound::Included(first), Bound::Unbounded));
        names.take_while(move |(name, _)| name.starts_with(prefix)).filter(|(name, _)| &***name != IDENTITY)
    }

    /// The recent names that are to go onto the shelf, or to leave it.
    pub(crate) fn unshelved(&self) -> impl Iterator<Item = (&Arc<str>, &Recent)> {
        self.recent.iter().filter(|(name, _)| is_lasting(name))
    }

    pub(crate) fn count(&self) -> u64 {
        self.count - u64::from(self.recent.contains_key(IDENTITY))
    }

    /// The blobs that recent names stand for.
    pub fn blobs(&self) -> &BTreeSet<Blob> {
        &self.blobs
    }

    /// The same, with their names.
    pub(crate) fn named_blobs(&self) -> Vec<Named> {
        self.recent.iter().filter_map(|(name, recent)| Some((name.clone(), recent.found()?.0))).collect()
    }

    /// Whether the blob is either on the shelf or *buried*, so that no catalogue will name it again.
    pub(crate) fn has_passed(&self, blob: &Blob) -> bool {
        blob.serial < self.floor && !self.blobs.contains(blob)
    }
}
