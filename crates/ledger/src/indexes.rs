//! A walk down the packed part of a chain. It goes from the newest pack to the oldest, since only then do the hashes show that
//! each index is the chain's own.

use futures::future::join_all;

use crate::entry::Mark;
use crate::layout::Position;
use crate::pack::Index;
use crate::sources::{Hole, Sources};

const INDEXES_AT_ONCE: u64 = 64;

pub struct Indexes<'a> {
    sources: &'a Sources,
    next: Option<Mark>,
    floor: Position,
    /// What some copy has for the next packs, oldest first. Nothing shows yet that these are the chain's.
    read: Vec<Option<Index>>,
}

impl<'a> Indexes<'a> {
    /// A walk from the pack that ends in `last`, down to the pack that begins at `floor`.
    pub fn new(sources: &'a Sources, last: Option<Mark>, floor: Position) -> Self {
        Self { sources, next: last.filter(|last| last.position >= floor), floor, read: Vec::new() }
    }

    pub fn has_ended(&self) -> bool {
        self.next.is_none()
    }

    /// Describes the next pack, or the loose end of a closed era, and names its last entry.
    pub async fn next(&mut self) -> Result<Option<(Index, Mark)>, Hole> {
        let Some(last) = self.next else { return Ok(None) };
        if self.read.is_empty() {
            self.read = self.read_ahead(last.position).await;
        }
        let index = match self.read.pop().flatten().filter(|index| index.last() == Some(last)) {
            Some(index) => index,
            None => self.sources.index_ending_in(last).await?,
        };
        self.next = index.parent.filter(|parent| parent.position >= self.floor);
        Ok(Some((index, last)))
    }

    async fn read_ahead(&self, last: Position) -> Vec<Option<Index>> {
        let (sources, newest) = (self.sources, last.pack(self.sources.pack_entries));
        let slots =
            (0..INDEXES_AT_ONCE).rev().filter_map(|packs| newest.slot.checked_sub(packs * sources.pack_entries));
        let firsts = slots.map(|slot| Position { slot, ..newest }).filter(|&first| first >= self.floor);
        let read =
            |first| async move { sources.find(|store| async move { Index::get(&*store, first).await }).await.ok() };
        join_all(firsts.map(read)).await
    }
}
