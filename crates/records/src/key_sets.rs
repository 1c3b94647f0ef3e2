//! Which keys a queue proves with, and has proven with.
//!
//! At most two sets are in service: the current one, and an alternate. A change of keys goes like this:
//!
//! ```text
//!             add B                switch to B                   remove A
//!  A current ───────▶ A current ──────────────▶ B current ──────────────────▶ B current
//!            ◀─────── B next                    A previous
//!            remove B                           (switching to A goes back)
//! ```
//!
//! A next set takes no batches. A previous set takes those that do not fit the current one.

use serde::{Deserialize, Serialize};

use crate::{BatchId, Digest};

/// All the sets are in one edit, and a verifying key has up to 1,120 bytes.
const SETS_MAX: usize = 200;

/// A set's place in [`KeySets::all`]. A queue's first set is 0.
pub type KeySetIndex = u32;

/// What the ledger knows of one set of keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySetRecord {
    /// Its name in the key store.
    pub name: String,
    /// The digest of its manifest.
    pub manifest: Digest,
    /// Kept here so that old receipts can be checked after the set has left the key store.
    pub verifying_key: Vec<u8>,
    /// Whether these are test keys.
    pub is_insecure: bool,
    /// No batch for its circuit is longer.
    pub batch_bytes_max: u64,
    /// Sets with the same digest here carry the same kind of state, so their batches form one chain.
    pub chain: Digest,
    /// Sets with the same number here come from one ceremony and one shape, and so share their slices' keys.
    pub srs: u64,
    /// How many slices its circuit uses.
    pub slices: u32,
    /// The id at which it first took over. No earlier batch is for these keys.
    pub first_id: Option<BatchId>,
}

/// Every set of keys that a queue has had, and which are in service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySets {
    /// In the order in which they were added. A set that has been current stays here for ever.
    pub all: Vec<KeySetRecord>,
    /// The set that a new batch is saved under, if it fits.
    pub current: KeySetIndex,
    /// The other set in service.
    pub alternate: Option<Alternate>,
}

/// The set that is in service beside the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Alternate {
    /// It was added, and has not been switched to since.
    Next(KeySetIndex),
    /// It was current until the last switch.
    Previous(KeySetIndex),
}

/// A step in changing keys. Repeating one changes nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyChange {
    /// Puts a set into service as the next.
    Add(KeySetRecord),
    /// Makes the alternate set of this name the current one.
    Switch(String),
    /// Takes the alternate set of this name out of service.
    Remove(String),
}

impl Alternate {
    /// Which set it is.
    pub fn id(self) -> KeySetIndex {
        let (Alternate::Next(id) | Alternate::Previous(id)) = self;
        id
    }
}

impl std::ops::Index<KeySetIndex> for KeySets {
    type Output = KeySetRecord;

    fn index(&self, id: KeySetIndex) -> &KeySetRecord {
        &self.all[id as usize]
    }
}

impl KeySets {
    /// A queue whose keys have never been changed.
    pub fn only(first: KeySetRecord) -> Self {
        KeySets { all: vec![KeySetRecord { first_id: Some(1), ..first }], current: 0, alternate: None }
    }

    /// The current set, and then the alternate.
    pub fn in_service(&self) -> impl Iterator<Item = KeySetIndex> + use<> {
        std::iter::once(self.current).chain(self.alternate.map(Alternate::id))
    }

    /// The sets that take new batches, in the order in which a batch is tried against them.
    pub fn taking_batches(&self) -> impl Iterator<Item = KeySetIndex> + use<> {
        let previous = self.alternate.filter(|alternate| matches!(alternate, Alternate::Previous(_)));
        std::iter::once(self.current).chain(previous.map(Alternate::id))
    }

    /// The sets after a change, or why it cannot be made. `next_id` is the id that the next batch will get, and
    /// `waiting` has the id and the set of each batch without an outcome.
    pub(crate) fn after(
        mut self,
        change: KeyChange,
        next_id: BatchId,
        waiting: impl Iterator<Item = (BatchId, KeySetIndex)>,
    ) -> Result<Self, String> {
        let alternate_named = |name: &str| self.alternate.map(Alternate::id).filter(|&id| self[id].name == name);
        match change {
            KeyChange::Add(set) => self.add(set)?,
            KeyChange::Switch(name) if self[self.current].name == name => {}
            KeyChange::Switch(name) => {
                let id = alternate_named(&name).ok_or(format!("add the keys first, with `tutti keys add {name}`"))?;
                self.alternate = Some(Alternate::Previous(self.current));
                self.current = id;
                self.all[id as usize].first_id.get_or_insert(next_id);
            }
            KeyChange::Remove(name) if self[self.current].name == name => {
                return Err(format!("`{name}` is the current set of keys; switch to another first"));
            }
            KeyChange::Remove(name) => {
                let Some(id) = alternate_named(&name) else { return Ok(self) };
                if let Some((batch, _)) = waiting.filter(|&(_, set)| set == id).last() {
                    return Err(format!("batch {batch} is saved under `{name}`; wait for its outcome, or cancel it"));
                }
                self.retire_alternate();
            }
        }
        Ok(self)
    }

    /// The sets of a removed queue that is added again with `keys`. Any but its current ones are then the only ones
    /// in service.
    ///
    /// Unlike a change of keys, this lets a name stand for other keys than it once did: a queue's folder in the key store
    /// has the queue's name, whatever keys it holds now.
    pub(crate) fn resumed_with(mut self, keys: KeySetRecord, next_id: BatchId) -> Result<Self, String> {
        let replaces_alternate = self.alternate.is_some_and(|alternate| self[alternate.id()].name == keys.name);
        if self[self.current].manifest == keys.manifest && !replaces_alternate {
            self.all[self.current as usize].name = keys.name;
            return Ok(self);
        }
        self.retire_alternate();
        match self.all.iter().position(|known| known.manifest == keys.manifest) {
            Some(known) => {
                self.all[known].name = keys.name;
                self.current = known as KeySetIndex;
            }
            None => self.current = self.push(KeySetRecord { first_id: Some(next_id), ..keys })?,
        }
        Ok(self)
    }

    fn retire_alternate(&mut self) {
        self.alternate = None;
        self.all.retain(|set| set.first_id.is_some()); // An unused set is the last, so no index changes.
    }

    fn push(&mut self, set: KeySetRecord) -> Result<KeySetIndex, String> {
        if self.all.len() >= SETS_MAX {
            return Err(format!("a queue has at most {SETS_MAX} sets of keys in its life; add another queue"));
        }
        self.all.push(set);
        Ok(self.all.len() as KeySetIndex - 1)
    }

    fn add(&mut self, set: KeySetRecord) -> Result<(), String> {
        let is_same = |known: &KeySetRecord| known.name == set.name && known.manifest == set.manifest;
        if self.in_service().any(|id| is_same(&self[id])) {
            return Ok(());
        }
        if let Some(alternate) = self.alternate {
            let name = &self[alternate.id()].name;
            return Err(format!("two sets of keys are in service already; run `tutti keys remove {name}` first"));
        }
        let known = self.all.iter().position(is_same);
        let has_name = |known: &KeySetRecord| known.name == set.name;
        if has_name(&self[self.current]) || (known.is_none() && self.all.iter().any(has_name)) {
            return Err(format!("other keys have had the name `{}`; move these to another folder", set.name));
        }
        let index = match (known, self.all.iter().find(|known| known.manifest == set.manifest)) {
            (Some(known), _) => known as KeySetIndex,
            (None, Some(KeySetRecord { name, .. })) => {
                return Err(format!("this queue knows these keys as `{name}`; use that name"));
            }
            (None, None) => self.push(KeySetRecord { first_id: None, ..set })?,
        };
        self.alternate = Some(Alternate::Next(index));
        Ok(())
    }
}
