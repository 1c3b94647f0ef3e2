//! Which keys a worker has on disk and in memory, and which it should have.

use std::collections::BTreeSet;

use tutti_work::SliceId;

use crate::KeyChore;

#[derive(Debug)]
pub(super) struct Keys {
    own: Vec<SliceId>,
    pressing: Vec<SliceId>,
    /// Until a leader says otherwise, what is on disk.
    wanted: Vec<SliceId>,
    /// Whether `wanted` is the present leader's list.
    is_told: bool,
    on_disk: BTreeSet<SliceId>,
    in_memory: BTreeSet<SliceId>,
    /// In memory, but to be read again before they are used.
    distrusted: BTreeSet<SliceId>,
    /// How many keys fit in memory. Between batches they are its own.
    resident_max: usize,
    may_fetch_while_busy: bool,
    /// Steps through the missing keys, so that one that cannot be had does not hold up the rest.
    failures: usize,
    fetching: Option<SliceId>,
}

impl Keys {
    pub fn new(on_disk: impl IntoIterator<Item = SliceId>, resident_max: usize) -> Keys {
        let on_disk: BTreeSet<_> = on_disk.into_iter().collect();
        Keys {
            own: Vec::new(),
            pressing: Vec::new(),
            wanted: on_disk.iter().copied().collect(),
            is_told: false,
            on_disk,
            in_memory: BTreeSet::new(),
            distrusted: BTreeSet::new(),
            resident_max,
            may_fetch_while_busy: false,
            failures: 0,
            fetching: None,
        }
    }

    pub fn hold(&mut self, own: Vec<SliceId>, pressing: Vec<SliceId>, wanted: Vec<SliceId>) {
        (self.own, self.pressing, self.wanted) = (own, pressing, wanted);
        self.is_told = true;
    }

    /// Whether the key came while the leader had no use for it, and so took no note of it.
    pub fn is_news(&self, slice: SliceId) -> bool {
        self.is_on_disk(slice) && !(self.is_told && self.wanted.contains(&slice))
    }

    pub fn own(&self) -> Vec<SliceId> {
        self.own.clone()
    }

    /// The keys on disk. A new leader will count on them, so none is deleted until it says so.
    pub fn declare(&mut self) -> Vec<SliceId> {
        let unwanted: Vec<_> = self.on_disk.iter().filter(|slice| !self.wanted.contains(slice)).copied().collect();
        self.wanted.extend(unwanted);
        self.is_told = false;
        self.on_disk.iter().copied().collect()
    }

    pub fn is_own(&self, slice: SliceId) -> bool {
        self.own.contains(&slice)
    }

    pub fn is_on_disk(&self, slice: SliceId) -> bool {
        self.on_disk.contains(&slice)
    }

    /// Fetching takes the core from proving, so a busy worker gets only the keys that are needed now.
    pub fn next_chore(&mut self, is_idle: bool) -> Option<KeyChore> {
        if let Some(&slice) = self.on_disk.iter().find(|slice| !self.wanted.contains(slice)) {
            self.on_disk.remove(&slice);
            return Some(KeyChore::Delete(slice));
        }
        self.failures += usize::from(self.fetching.take().is_some());
        let later = if is_idle || self.may_fetch_while_busy { &self.wanted[..] } else { &[] };
        let needed = self.pressing.iter().chain(&self.own).chain(later);
        let missing: Vec<_> = needed.filter(|slice| !self.on_disk.contains(slice)).collect();
        self.fetching = missing.get(self.failures % missing.len().max(1)).map(|&&slice| slice);
        self.fetching.map(KeyChore::Fetch)
    }

    /// A worker that is never idle still gets its keys, one for each batch.
    pub fn allow_one_fetch(&mut self) {
        self.may_fetch_while_busy = true;
    }

    pub fn fetched(&mut self, slice: SliceId) {
        self.on_disk.insert(slice);
        (self.fetching, self.failures, self.may_fetch_while_busy) = (None, 0, false);
    }

    pub fn lost(&mut self, slice: SliceId) {
        self.on_disk.remove(&slice);
        self.in_memory.remove(&slice);
    }

    /// Takes the key as loaded, and says whether that has still to be done.
    pub fn load(&mut self, slice: SliceId) -> bool {
        self.in_memory.insert(slice)
    }

    /// One of its own keys to load ahead of time.
    pub fn preload(&mut self) -> Option<SliceId> {
        if self.in_memory.len() >= self.resident_max {
            return None;
        }
        let slice = self.resident().find(|&slice| self.is_on_disk(slice) && !self.in_memory.contains(&slice))?;
        self.in_memory.insert(slice);
        Some(slice)
    }

    /// A key to drop from memory. One of its own goes too, if the `next` slice's key needs the room.
    pub fn unload(&mut self, next: Option<SliceId>, is_in_use: impl Fn(SliceId) -> bool) -> Option<SliceId> {
        let is_full =
            self.in_memory.len() >= self.resident_max && next.is_some_and(|next| !self.in_memory.contains(&next));
        let may_go = |slice: SliceId| is_full || !self.resident().any(|resident| resident == slice);
        let is_spent = |&slice: &SliceId| Some(slice) != next && !is_in_use(slice) && may_go(slice);
        let spent = self.in_memory.iter().copied().find(is_spent);
        let slice = self.distrusted.pop_first().or(spent)?;
        self.in_memory.remove(&slice);
        Some(slice)
    }

    pub fn distrust_memory(&mut self) {
        self.distrusted.clone_from(&self.in_memory);
    }

    fn resident(&self) -> impl Iterator<Item = SliceId> {
        self.own.iter().copied().take(self.resident_max)
    }
}
