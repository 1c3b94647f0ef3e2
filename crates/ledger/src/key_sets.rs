//! Which keys the cluster proves with, and has proven with. The ledger holds this once an operator has added a second set.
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

/// All the sets are one value, and a verifying key has up to 1,120 bytes.
const SETS_MAX: usize = 200;

/// A set's place in [`KeySets::all`]. The cluster's first set is 0.
pub type KeySetId = u32;

/// What the ledger knows of one set of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The id at which it first took over. No earlier batch is for these keys.
    pub first_id: Option<BatchId>,
}

/// Every set of keys that the cluster has had, and which are in service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySets {
    /// In the order in which they were added. A set that has been current stays here for ever.
    pub all: Vec<KeySetRecord>,
    /// The set that a new batch is saved under, if it fits.
    pub current: KeySetId,
    /// The other set in service.
    pub alternate: Option<Alternate>,
}

/// The set that is in service beside the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Alternate {
    /// It was added, and has not been switched to since.
    Next(KeySetId),
    /// It was current until the last switch.
    Previous(KeySetId),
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
    pub fn id(self) -> KeySetId {
        let (Alternate::Next(id) | Alternate::Previous(id)) = self;
        id
    }
}

impl std::ops::Index<KeySetId> for KeySets {
    type Output = KeySetRecord;

    fn index(&self, id: KeySetId) -> &KeySetRecord {
        &self.all[id as usize]
    }
}

impl KeySets {
    /// A cluster whose keys have never been changed.
    pub fn only(first: KeySetRecord) -> Self {
        KeySets { all: vec![KeySetRecord { first_id: Some(1), ..first }], current: 0, alternate: None }
    }

    /// The current set, and then the alternate.
    pub fn in_service(&self) -> impl Iterator<Item = KeySetId> + use<> {
        std::iter::once(self.current).chain(self.alternate.map(Alternate::id))
    }

    /// The sets that take new batches, in the order in which a batch is tried against them.
    pub fn taking_batches(&self) -> impl Iterator<Item = KeySetId> + use<> {
        let previous = self.alternate.filter(|alternate| matches!(alternate, Alternate::Previous(_)));
        std::iter::once(self.current).chain(previous.map(Alternate::id))
    }

    /// The sets after a change, or why it cannot be made. `next_id` is the id that the next batch will get, and
    /// `waiting` has the id and the set of each batch without an outcome.
    pub(crate) fn after(
        mut self,
        change: KeyChange,
        next_id: BatchId,
        waiting: impl Iterator<Item = (BatchId, KeySetId)>,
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
                self.alternate = None;
                self.all.retain(|set| set.first_id.is_some()); // Only the last can have gone unused.
            }
        }
        Ok(self)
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
        if known.is_none() {
            if self.all.iter().any(|known| known.name == set.name) {
                return Err(format!("other keys have had the name `{}`; move these to another folder", set.name));
            }
            if let Some(KeySetRecord { name, .. }) = self.all.iter().find(|known| known.manifest == set.manifest) {
                return Err(format!("the cluster knows these keys as `{name}`; use that name"));
            }
            if self.all.len() >= SETS_MAX {
                return Err(format!("a ledger holds at most {SETS_MAX} sets of keys; start a new one"));
            }
            self.all.push(KeySetRecord { first_id: None, ..set });
        }
        self.alternate = Some(Alternate::Next(known.unwrap_or(self.all.len() - 1) as KeySetId));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn set(number: u8) -> KeySetRecord {
        let name = (number % 3).to_string();
        let manifest = [number; 32];
        KeySetRecord {
            name,
            manifest,
            verifying_key: vec![number],
            is_insecure: false,
            batch_bytes_max: 0,
            chain: [0; 32],
            first_id: None,
        }
    }

    fn changes() -> impl Strategy<Value = KeyChange> {
        prop_oneof![
            (0..5u8).prop_map(|number| KeyChange::Add(set(number))),
            (0..3u8).prop_map(|number| KeyChange::Switch(number.to_string())),
            (0..3u8).prop_map(|number| KeyChange::Remove(number.to_string())),
        ]
    }

    proptest! {
        #[test]
        fn a_batch_keeps_its_keys_and_a_repeated_change_does_nothing(
            steps in prop::collection::vec((changes(), any::<bool>()), 0..24),
        ) {
            let mut sets = KeySets::only(set(0));
            // A batch is saved before each change, and waits through it.
            let mut batches = Vec::new();
            for (id, (change, fits_current)) in (1..).zip(steps) {
                let under = if fits_current { sets.current } else { sets.taking_batches().last().unwrap() };
                batches.push((id, under, sets[under].manifest));
                let apply = |sets: &KeySets| sets.clone().after(change.clone(), id + 1, [(id, under)].into_iter());
                let Ok(after) = apply(&sets) else { continue };
                prop_assert_eq!(apply(&after), Ok(after.clone()));
                sets = after;
                prop_assert!(sets.in_service().any(|id| id == under));
                for &(id, under, manifest) in &batches {
                    prop_assert_eq!(sets[under].manifest, manifest);
                    prop_assert!(sets[under].first_id.unwrap() <= id);
                }
            }
        }
    }
}
