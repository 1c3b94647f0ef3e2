//! Which copies have which packs, on the chain or off it. A copy's packs are mostly in long rows, and only their ends are kept.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tutti_store::{Fault, Page, Store};

use crate::chain::Chain;
use crate::layout::{self, PACKS, Part, Position};
use crate::waiting::thrice;

/// So many names are listed, and the packs that follow them are then asked for by their numbers.
const PAGE_NAMES: usize = 4000;
/// So many packs are asked for in one call. A row ends where the copy has none of so many.
const PACKS_IN_A_CALL: u64 = 480;
const CALLS_AT_ONCE_MAX: u64 = 8;

/// Which of a copy's packs are looked for.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    pub pack_entries: u64,
    /// With a chain, only the packs beyond the ends of its eras are, and nothing is listed. That misses a pack which lies far from
    /// those ends, and far beyond the copy's own last slot of its era.
    pub beyond: Option<&'a Chain>,
}

#[derive(Clone, Default)]
pub struct Holdings(Vec<Held>);

#[derive(Clone)]
struct Held {
    store: Arc<dyn Store>,
    pack_entries: u64,
    /// The first slots of the first and the last pack of each row, in order.
    rows: Vec<RangeInclusive<Position>>,
}

impl Holdings {
    /// Adds the packs whose entries the copy has, and returns the eras in which it may have packs. `loose` is its listing.
    pub async fn add(
        &mut self,
        store: &Arc<dyn Store>,
        loose: &BTreeSet<Position>,
        search: Search<'_>,
    ) -> Result<BTreeSet<u64>, Fault> {
        let mut held = Held { store: store.clone(), pack_entries: search.pack_entries, rows: Vec::new() };
        let eras = match search.beyond {
            Some(chain) => held.find_beyond(chain, loose).await?,
            None => held.find_all().await?,
        };
        self.0.push(held);
        Ok(eras)
    }

    /// The copies that have the entries of the pack that begins here.
    pub fn holders(&self, first: Position) -> Vec<Arc<dyn Store>> {
        self.0.iter().filter(|held| held.before(first.plus(1)) == Some(first)).map(|it| it.store.clone()).collect()
    }

    /// The first slot of each pack that begins before `end`.
    pub fn newest_first(&self, end: Position) -> impl Iterator<Item = Position> {
        let before = |end| self.0.iter().filter_map(|held| held.before(end)).max();
        std::iter::successors(before(end), move |&first| before(first))
    }

    pub fn newest(&self) -> Option<Position> {
        self.0.iter().filter_map(|held| Some(*held.rows.last()?.end())).max()
    }
}

impl Held {
    fn before(&self, end: Position) -> Option<Position> {
        let row = self.rows[..self.rows.partition_point(|row| *row.start() < end)].last()?;
        Some(if *row.end() < end { *row.end() } else { Position { slot: end.slot - 1, ..end }.pack(self.pack_entries) })
    }

    /// Adds a pack that begins no earlier than any other.
    fn push(&mut self, first: Position) {
        match self.rows.last_mut() {
            Some(row) if first <= row.end().plus(self.pack_entries) => *row = *row.start()..=first,
            _ => self.rows.push(first..=first),
        }
    }

    async fn find_all(&mut self) -> Result<BTreeSet<u64>, Fault> {
        let (mut eras, mut after) = (BTreeSet::new(), String::new());
        loop {
            let page = Page { after: &after, names_max: PAGE_NAMES, ..Page::all(PACKS) };
            // A cold disk may take minutes over a folder with millions of names, and each try warms it.
            let names = thrice(|| self.store.list_page(page, Duration::MAX)).await?;
            let parts = names.iter().filter_map(|name| Position::of_part(name));
            let parts = Vec::from_iter(parts.filter(|(first, _)| first.slot.is_multiple_of(self.pack_entries)));
            eras.extend(parts.iter().map(|(first, _)| first.era));
            parts.iter().filter(|(_, part)| *part == Part::Entries).for_each(|&(first, _)| self.push(first));
            let Some(last) = names.get(PAGE_NAMES - 1) else { return Ok(eras) };
            after = match parts.last() {
                Some(&(first, _)) => self.follow(first, first).await?.part(Part::State).max(last.clone()),
                // This folder is full of names that are no pack's.
                None => format!("{}z", last.trim_end_matches(|it| it != '/')).max(last.clone()),
            };
        }
    }

    async fn find_beyond(&mut self, chain: &Chain, loose: &BTreeSet<Position>) -> Result<BTreeSet<u64>, Fault> {
        let closed = layout::markers(&*self.store).await?.into_iter().filter_map(|era| era.checked_sub(1));
        let eras = BTreeSet::from_iter(chain.era_ends().chain(loose.iter().copied()).map(|it| it.era).chain(closed));
        for &era in eras.range(..chain.label().era) {
            let start = chain.era_ends().find(|end| end.era == era).map_or(Position::start_of(era), |end| end.plus(1));
            let last = loose.range(..Position::start_of(era + 1)).next_back().copied().unwrap_or_default();
            self.follow(start.pack(self.pack_entries), last).await?;
        }
        Ok(eras)
    }

    /// Adds the packs from `first` on, up to `least` and then as far as they go. Returns the last that it has asked for.
    async fn follow(&mut self, mut first: Position, least: Position) -> Result<Position, Fault> {
        let mut calls = 1;
        loop {
            let firsts = Vec::from_iter((0..calls * PACKS_IN_A_CALL).map(|nth| first.plus(nth * self.pack_entries)));
            let names = Vec::from_iter(firsts.iter().map(|first| first.part(Part::Entries)));
            let asked = names.chunks(PACKS_IN_A_CALL as usize).map(|names| self.store.has_each(names, Duration::MAX));
            let has = try_join_all(asked).await?.concat();
            firsts.iter().zip(&has).filter(|(_, has)| **has).for_each(|(&first, _)| self.push(first));
            let last = firsts[firsts.len() - 1];
            if last >= least && !has[has.len() - PACKS_IN_A_CALL as usize..].iter().skip(1).any(|&has| has) {
                return Ok(last);
            }
            (first, calls) = (last.plus(self.pack_entries), CALLS_AT_ONCE_MAX.min(2 * calls));
        }
    }
}
