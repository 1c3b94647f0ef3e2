//! A chain of entries in memory: the state at its last pack, the entries since, and the state after them.

use std::sync::Arc;

use bytes::Bytes;
use tutti_records::{Change, Checksums, Edit, Parts, State, apply};

use crate::entry::{Entry, Mark, Slot};
use crate::label::Label;
use crate::layout::Position;
use crate::object::{decode, encode};
use crate::quorum::Needs;

/// All that follows from a chain's entries, up to its last.
pub struct Tip {
    pub last: Arc<Entry>,
    pub state: State,
    /// The last entry of each earlier era on the chain.
    pub closed: Vec<Mark>,
    /// The mirrors that confirm the last entry.
    pub needs: Needs,
    checksums: Checksums,
    /// Changes whenever a queue's record does.
    pub records_version: Mark,
}

impl Tip {
    /// The tip after one or more further entries, and what they change.
    pub fn replay(from: Option<&Tip>, entries: &[Arc<Entry>]) -> (Arc<Tip>, Vec<Change>) {
        let all_edits = Vec::from_iter(entries.iter().map(|entry| entry.edits()));
        let parts = Parts::of(all_edits.iter().flatten());
        let mut state = from.map(|tip| tip.checked_state(&parts)).unwrap_or_default();
        let mut closed = from.map(|tip| tip.closed.clone()).unwrap_or_default();
        let mut needs = from.map_or(Needs::most_of(0), |tip| tip.needs);
        let mut changes = Vec::new();
        for (entry, edits) in entries.iter().zip(&all_edits) {
            let before = state.mirrors();
            changes.extend(edits.iter().flat_map(|edit| apply(&mut state, edit)));
            closed.extend(entry.parent.filter(|parent| parent.position.era != entry.position().era));
            needs = match &edits[..] {
                [Edit::Start { .. }] => Needs::most_of(state.mirrors()),
                [Edit::Gap(Some(restore))] if restore.fork.is_some() => Needs::most_of(state.mirrors()),
                [Edit::Term { .. } | Edit::Gap(_)] => needs,
                _ => Needs { before, after: state.mirrors() },
            };
        }
        let last = entries.last().expect("there is an entry to replay").clone();
        let checksums = from.map_or_else(|| Checksums::of(&state), |tip| tip.checksums.after(&state, &parts));
        let changes_a_record = |edit: &Edit| matches!(edit, Edit::Queue(_) | Edit::Imported(_));
        let unchanged = from.filter(|_| !all_edits.iter().flatten().any(changes_a_record));
        let records_version = unchanged.map_or(last.mark, |tip| tip.records_version);
        (Arc::new(Tip { checksums, records_version, last, state, closed, needs }), changes)
    }

    pub fn is_intact(&self, parts: &Parts) -> bool {
        self.checksums.hold_for(&self.state, parts)
    }

    fn checked_state(&self, parts: &Parts) -> State {
        assert!(self.is_intact(parts), "the ledger's state has changed in memory");
        self.state.clone()
    }

    pub fn position(&self) -> Position {
        self.last.position()
    }

    pub fn encode(&self) -> Bytes {
        encode(&(self.last.bytes(), self.checked_state(&Parts::All), &self.closed, self.needs))
    }

    pub fn decode(bytes: &[u8]) -> Option<Arc<Tip>> {
        let (last, state, closed, needs): (Bytes, State, _, _) = decode(bytes)?;
        let last = Entry::decode(last)?;
        Some(Arc::new(Tip { checksums: Checksums::of(&state), records_version: last.mark, last, state, closed, needs }))
    }
}

pub struct Chain {
    /// The tip at the end of the last pack, if there is a pack.
    pub base: Option<Arc<Tip>>,
    /// The entries since then. There is at least one.
    pub entries: Vec<Arc<Entry>>,
    pub tip: Arc<Tip>,
}

impl Chain {
    pub fn new(base: Option<Arc<Tip>>, entries: Vec<Arc<Entry>>) -> Arc<Chain> {
        Arc::new(Chain { tip: Tip::replay(base.as_deref(), &entries).0, base, entries })
    }

    pub fn extended(&self, entries: &[Arc<Entry>]) -> (Arc<Chain>, Vec<Change>) {
        let (tip, changes) = Tip::replay(Some(&self.tip), entries);
        (Arc::new(Chain { base: self.base.clone(), entries: [&self.entries, entries].concat(), tip }), changes)
    }

    /// The chain with one more entry, in the next slot.
    pub fn followed_by(&self, edits: Vec<Edit>) -> (Arc<Chain>, Vec<Change>) {
        self.extended(&[Entry::new(self.state().ledger(), self.position().plus(1), Some(self.head()), edits)])
    }

    /// The same chain, with the entries up to `base` left to the packs.
    pub fn packed_to(&self, base: Arc<Tip>) -> Arc<Chain> {
        let entries = self.entries.iter().filter(|entry| entry.position() > base.position()).cloned().collect();
        Arc::new(Chain { base: Some(base), entries, tip: self.tip.clone() })
    }

    pub fn state(&self) -> &State {
        &self.tip.state
    }

    pub fn head(&self) -> Mark {
        self.tip.last.mark
    }

    pub fn position(&self) -> Position {
        self.tip.position()
    }

    pub fn base_mark(&self) -> Option<Mark> {
        self.base.as_ref().map(|base| base.last.mark)
    }

    /// The label that a copy of this chain has at least.
    pub fn label(&self) -> Label {
        Label { ledger: self.state().ledger(), era: self.state().restores().last().map_or(0, |restore| restore.era) }
    }

    /// Whether a restore has abandoned entries, and no batch has been saved since. No leader may have searched those yet.
    pub fn is_just_restored(&self) -> bool {
        self.state()
            .restores()
            .last()
            .is_some_and(|restore| restore.era > 0 && restore.last_ids.covers(&self.state().last_ids()))
    }

    /// The markers that close this chain's earlier eras.
    pub fn markers(&self) -> Vec<u64> {
        self.tip.closed.iter().map(|last| last.position.era + 1).collect()
    }

    /// The last position of each era on the chain.
    pub fn era_ends(&self) -> impl Iterator<Item = Position> {
        self.tip.closed.iter().map(|last| last.position).chain([self.position()])
    }

    /// Whether the chain has any entry at this position.
    pub fn passes(&self, position: Position) -> bool {
        self.era_ends().any(|end| end.era == position.era && position.slot <= end.slot)
    }

    /// Whether the chain has this position in a pack. The last entries of a closed era may stay loose for ever.
    pub fn has_packed(&self, position: Position, pack_entries: u64) -> bool {
        let last = position.pack(pack_entries).plus(pack_entries - 1);
        self.passes(last) && self.base.as_ref().is_some_and(|base| last <= base.position())
    }

    /// Whether this entry is on the chain. `None` if only the packs can tell.
    pub fn has(&self, mark: Mark) -> Option<bool> {
        if !self.passes(mark.position) {
            return Some(false);
        }
        let known = self.slot_at(mark.position).map(|slot| slot.entry.mark);
        known.or(self.base_mark().filter(|base| base.position == mark.position)).map(|known| known == mark)
    }

    pub fn slot_at(&self, position: Position) -> Option<Slot> {
        self.entries.binary_search_by_key(&position, |entry| entry.position()).ok().map(|index| self.slot(index))
    }

    /// The slot of `entries[index]`.
    pub fn slot(&self, index: usize) -> Slot {
        let base = || self.base.as_ref().map(|base| &base.last);
        let parent = index.checked_sub(1).map(|before| &self.entries[before]).or_else(base);
        Slot { entry: self.entries[index].clone(), parent: parent.cloned() }
    }

    pub fn last_slot(&self) -> Slot {
        self.slot(self.entries.len() - 1)
    }
}
