//! A walk down the packed part of a chain. It goes from the newest pack to the oldest, since only then do the hashes show that
//! each index is the chain's own.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::entry::Mark;
use crate::layout::Position;
use crate::pack::Index;
use crate::sources::{Hole, Sources};

const INDEXES_AT_ONCE: u64 = 64;
/// A pack has about 100 kB, and at most 32 MiB.
const PACKS_AT_ONCE_MAX: usize = 8;
const QUICK: Duration = Duration::from_secs(5);
const SLOW: Duration = Duration::from_secs(15);
/// A walk that fails has to begin again. So for each so many indexes that it has read, it tries once more while a copy is silent.
const INDEXES_FOR_A_RETRY: u64 = 1000;
const RETRIES_MAX: u64 = 60;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Indexes<'a> {
    sources: &'a Sources,
    next: Option<Mark>,
    floor: Position,
    /// What some copy has for the next packs, oldest first. Nothing shows yet that these are the chain's.
    read: Vec<Option<Index>>,
    count: u64,
    /// The size of the last batch, and when the caller got it.
    batch: Option<(usize, Instant)>,
}

impl<'a> Indexes<'a> {
    /// A walk from the pack that ends in `last`, down to the pack that begins at `floor`.
    pub fn new(sources: &'a Sources, last: Option<Mark>, floor: Position) -> Self {
        let next = last.filter(|last| last.position >= floor);
        Self { sources, next, floor, read: Vec::new(), count: 0, batch: None }
    }

    pub fn has_ended(&self) -> bool {
        self.next.is_none()
    }

    /// Describes the next pack, or the loose end of a closed era, and names its last entry.
    pub async fn next(&mut self) -> Result<Option<(Index, Mark)>, Hole> {
        let Some(last) = self.next else { return Ok(None) };
        if self.read.is_empty() && last.position.ends_a_pack(self.sources.pack_entries) {
            self.read = self.read_ahead(last.position).await;
        }
        let index = match self.read.pop().flatten().filter(|index| index.last() == Some(last)) {
            Some(index) => index,
            None => self.insist(last).await?,
        };
        self.next = index.parent.filter(|parent| parent.position >= self.floor);
        self.count += 1;
        Ok(Some((index, last)))
    }

    /// The next pack, and those that were read with it. It is empty only at the walk's end.
    pub async fn all_at_hand(&mut self) -> Result<Vec<(Index, Mark)>, Hole> {
        let mut all = Vec::from_iter(self.next().await?);
        while !self.read.is_empty()
            && let Some(next) = self.next().await?
        {
            all.push(next);
        }
        Ok(all)
    }

    /// As many of the next wanted packs as the caller should read at once. It is empty only at the walk's end.
    pub async fn batch(&mut self, is_wanted: impl Fn(Position) -> bool) -> Result<Vec<(Index, Mark)>, Hole> {
        let size = self.batch.map_or(1, |(size, since)| next_batch_size(size, since.elapsed()).min(PACKS_AT_ONCE_MAX));
        let mut batch = Vec::new();
        while batch.len() < size
            && let Some(next) = self.next().await?
        {
            batch.extend(is_wanted(next.0.first).then_some(next));
        }
        self.batch = Some((size, Instant::now()));
        Ok(batch)
    }

    async fn insist(&self, last: Mark) -> Result<Index, Hole> {
        for _ in 0..RETRIES_MAX.min(self.count / INDEXES_FOR_A_RETRY) {
            match self.sources.index_ending_in(last).await {
                Err(hole) if hole.miss.silence.is_some() => sleep(RETRY_PAUSE).await,
                result => return result,
            }
        }
        self.sources.index_ending_in(last).await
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

/// Large objects that share a narrow link all end late. So a batch is twice as large after a quick one, and half after a slow one.
pub fn next_batch_size(size: usize, took: Duration) -> usize {
    match took {
        _ if took < QUICK => 2 * size,
        _ if took > SLOW => size.div_ceil(2),
        _ => size,
    }
}
