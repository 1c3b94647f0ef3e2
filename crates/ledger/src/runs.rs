//! Numbers the *runs* of a chain: its packs, and the loose ends of the closed eras among them. A run keeps its number as the
//! chain grows, so nothing has to be listed to find it.

use std::ops::{Range, RangeInclusive};

use crate::chain::Chain;
use crate::layout::{Part, Position};

#[derive(Clone)]
pub struct Runs {
    /// The last position of each era, up to the chain's last pack.
    ends: Vec<Position>,
    pack_entries: u64,
}

impl Runs {
    pub fn of(chain: &Chain, pack_entries: u64) -> Runs {
        let base = chain.base_mark().map(|base| base.position);
        let ends = chain.era_ends().filter_map(|end| base.filter(|base| end.era <= base.era).map(|base| end.min(base)));
        Runs { ends: ends.collect(), pack_entries }
    }

    pub fn count(&self) -> u64 {
        self.ends.iter().map(|&end| self.count_in(end)).sum()
    }

    /// How many runs lie in the eras before this.
    pub fn count_before(&self, era: u64) -> u64 {
        self.ends.iter().filter(|end| end.era < era).map(|&end| self.count_in(end)).sum()
    }

    /// The positions of a run. The oldest has the number 0.
    pub fn nth(&self, mut number: u64) -> RangeInclusive<Position> {
        for &end in &self.ends {
            if number < self.count_in(end) {
                let first = Position { slot: number * self.pack_entries, ..end };
                return first..=end.min(first.plus(self.pack_entries - 1));
            }
            number -= self.count_in(end);
        }
        panic!("the chain has no such run");
    }

    pub fn is_pack(&self, number: u64) -> bool {
        self.nth(number).end().ends_a_pack(self.pack_entries)
    }

    /// The first slot of each pack.
    pub fn packs_newest_first(&self) -> impl Iterator<Item = Position> + Send + use<> {
        let pack_entries = self.pack_entries;
        self.ends.clone().into_iter().rev().flat_map(move |end| {
            (0..(end.slot + 1) / pack_entries).rev().map(move |pack| Position { slot: pack * pack_entries, ..end })
        })
    }

    /// The first slots of the two packs that keep their states.
    pub fn with_states(&self) -> Vec<Position> {
        self.packs_newest_first().take(2).collect()
    }

    /// The name of each object of the packs. It begins at a pack that `start` picks, and goes down from there.
    pub fn objects(self, start: u64) -> impl Iterator<Item = String> + Send {
        let (count, with_states, pack_entries) = (self.count(), self.with_states(), self.pack_entries);
        let numbers = (0..count).rev().map(move |number| (number + start % count) % count);
        let runs = numbers.map(move |number| self.nth(number));
        let firsts = runs.filter(move |run| run.end().ends_a_pack(pack_entries)).map(|run| *run.start());
        firsts.flat_map(move |first| {
            let has_state = with_states.contains(&first);
            Part::ALL
                .into_iter()
                .filter(move |&part| part != Part::State || has_state)
                .map(move |part| first.part(part))
        })
    }

    fn count_in(&self, end: Position) -> u64 {
        end.slot / self.pack_entries + 1
    }
}

/// The range, in pieces of at most this length.
pub fn pieces(range: Range<u64>, length: u64) -> impl DoubleEndedIterator<Item = Range<u64>> {
    let count = range.end.saturating_sub(range.start).div_ceil(length);
    (0..count).map(move |nth| range.start + nth * length).map(move |start| start..range.end.min(start + length))
}
