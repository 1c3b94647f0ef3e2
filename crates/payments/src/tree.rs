//! The Merkle tree of accounts, and its history over a run of writes.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::field::hash_all;
use crate::{DEPTH, Funds, PaymentField};

/// A node's height above the leaves, and its place among the nodes of that height.
pub(crate) type Place = (usize, u32);

/// The root's place.
pub(crate) const ROOT: Place = (DEPTH, 0);

/// A tree whose leaves fill it from the left. The other leaves are zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tree<F> {
    /// By height, the nodes that have a leaf in use below them.
    pub levels: Vec<Vec<F>>,
}

impl<F: PaymentField> Tree<F> {
    pub fn new(leaves: Vec<F>) -> Self {
        let mut levels = vec![leaves];
        for (height, &empty) in F::constants().empty[..DEPTH].iter().enumerate() {
            let children = levels[height].par_chunks(2).map(|pair| (pair[0], pair.get(1).copied().unwrap_or(empty)));
            levels.push(hash_all(children));
        }
        Tree { levels }
    }

    pub fn node(&self, (height, index): Place) -> F {
        self.levels[height].get(index as usize).copied().unwrap_or_else(|| F::constants().empty[height])
    }

    /// Moves on to the end of a history that started from this tree.
    pub fn advance(&mut self, history: &History<F>) {
        for (level, writes) in self.levels.iter_mut().zip(&history.levels) {
            writes
                .moments
                .iter()
                .zip(&writes.values)
                .for_each(|(moment, &value)| level[moment.index() as usize] = value);
        }
    }
}

/// An account's new funds. Writes at the same time count as one change to the tree.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Write {
    pub index: u32,
    pub time: u32,
    pub funds: Funds,
}

/// Every value that the nodes take as some accounts are written.
///
/// One write after another would hash one path after another, on one thread. But a node at any time depends only on
/// the level below, so this goes level by level, and all of a level's hashes are independent.
pub(crate) struct History<F> {
    levels: Vec<Level<F>>,
}

/// The changes to the nodes of one height.
struct Level<T> {
    /// In order.
    moments: Vec<Moment>,
    values: Vec<T>,
}

/// A node's index, and below that the time of a change to it. One number makes a search quick.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment(u64);

impl Moment {
    fn new(index: u32, time: u32) -> Self {
        Moment(u64::from(index) << u32::BITS | u64::from(time))
    }

    fn index(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }

    fn time(self) -> u32 {
        self.0 as u32
    }
}

impl<F: PaymentField> History<F> {
    /// No account may be written twice at one time. `before` gives a node that has not been written yet.
    pub fn new(writes: Vec<Write>, key_hashes: &FxHashMap<u32, F>, before: impl Fn(Place) -> F) -> Self {
        Self::of_leaves(writes, key_hashes).up_to(DEPTH, before, |time| time)
    }

    /// The same for the leaves alone.
    pub fn of_leaves(writes: Vec<Write>, key_hashes: &FxHashMap<u32, F>) -> Self {
        History { levels: hash_levels(vec![Level::of_leaves(writes, key_hashes)]) }
    }

    /// Adds the levels up to `top`. In those, a write counts from the time that `round_up` gives, which saves hashes.
    pub fn up_to(mut self, top: usize, before: impl Fn(Place) -> F, round_up: impl Fn(u32) -> u32) -> Self {
        for height in self.levels.len() - 1..top {
            let parents = self.levels[height].parents(|index| before((height, index)), &round_up);
            self.levels.extend(hash_levels(vec![parents]));
        }
        self
    }

    /// Separate histories up to `top`, which share the vector lanes. `before` is told which of them asks.
    pub fn several<'a>(
        writes: impl Iterator<Item = (Vec<Write>, &'a FxHashMap<u32, F>)>,
        top: usize,
        before: impl Fn(usize, Place) -> F,
    ) -> Vec<Self> {
        let leaves = hash_levels(writes.map(|(writes, key_hashes)| Level::of_leaves(writes, key_hashes)).collect());
        let mut histories = Vec::from_iter(leaves.into_iter().map(|leaves| History { levels: vec![leaves] }));
        for height in 0..top {
            let parents = |(k, history): (usize, &Self)| {
                history.levels[height].parents(|index| before(k, (height, index)), |time| time)
            };
            let levels = hash_levels(histories.iter().enumerate().map(parents).collect());
            histories.iter_mut().zip(levels).for_each(|(history, level)| history.levels.push(level));
        }
        histories
    }

    /// A node once the writes at `time` are done, if it has been written by then.
    pub fn node(&self, (height, index): Place, time: u32) -> Option<F> {
        let Level { moments, values } = &self.levels[height];
        let latest = moments.partition_point(|&moment| moment <= Moment::new(index, time)).checked_sub(1)?;
        (moments[latest].index() == index).then(|| values[latest])
    }
}

impl<F: PaymentField> Level<F> {
    /// What each written leaf is the hash of.
    fn of_leaves(mut writes: Vec<Write>, key_hashes: &FxHashMap<u32, F>) -> Level<[F; 2]> {
        let moment = |write: &Write| Moment::new(write.index, write.time);
        writes.sort_unstable_by_key(moment);
        let values = writes.iter().map(|write| [key_hashes[&write.index], write.funds.word()]).collect();
        Level { moments: writes.iter().map(moment).collect(), values }
    }

    /// The changes to the level above, each with the two children that it is the hash of. It merges siblings by time.
    fn parents(&self, before: impl Fn(u32) -> F, round_up: impl Fn(u32) -> u32) -> Level<[F; 2]> {
        let count_max = self.moments.len();
        let mut parents = Level { moments: Vec::with_capacity(count_max), values: Vec::with_capacity(count_max) };
        let mut start = 0;
        for family in self.moments.chunk_by(|one, other| one.index() / 2 == other.index() / 2) {
            let parent = family[0].index() / 2;
            let ends = [start + family.partition_point(|moment| moment.index() % 2 == 0), start + family.len()];
            let firsts = [start, ends[0]];
            let mut next = firsts;
            let time_of = |next: [usize; 2], side: usize| Some(self.moments[next[side]..ends[side]].first()?.time());
            while let Some(time) = (0..2).filter_map(|side| time_of(next, side)).min().map(&round_up) {
                parents.moments.push(Moment::new(parent, time));
                parents.values.push([0, 1].map(|side| {
                    while time_of(next, side).is_some_and(|written| written <= time) {
                        next[side] += 1;
                    }
                    if next[side] == firsts[side] {
                        before(2 * parent + side as u32)
                    } else {
                        self.values[next[side] - 1]
                    }
                }));
            }
            start = ends[1];
        }
        parents
    }
}

fn hash_levels<F: PaymentField>(levels: Vec<Level<[F; 2]>>) -> Vec<Level<F>> {
    let mut columns = (Vec::new(), Vec::new());
    levels.iter().for_each(|level| columns.extend(level.values.iter().map(|&[left, right]| (left, right))));
    let hashes = F::constants().poseidon2.hash_columns(&[&columns.0, &columns.1]);
    let mut rest = &hashes[..];
    let hashed = |Level { moments, .. }| {
        let values = rest.split_off(..moments.len()).expect("each change has a hash").to_vec();
        Level { moments, values }
    };
    levels.into_iter().map(hashed).collect()
}

/// The siblings of a leaf's path, from the bottom.
pub(crate) fn path(index: u32) -> [Place; DEPTH] {
    std::array::from_fn(|height| (height, (index >> height) ^ 1))
}

/// The nodes that, with these leaves, determine the root. The leaves are distinct and in order, as is the result.
pub(crate) fn multiproof(leaves: impl IntoIterator<Item = u32>) -> Vec<Place> {
    let mut known: Vec<u32> = leaves.into_iter().collect();
    let mut needed = Vec::new();
    for height in 0..DEPTH {
        let alone = known.chunk_by(|left, right| left / 2 == right / 2).filter(|family| family.len() == 1);
        needed.extend(alone.map(|family| (height, family[0] ^ 1)));
        known.iter_mut().for_each(|index| *index /= 2);
        known.dedup();
    }
    needed
}
