//! The Merkle tree of accounts, and its history over a run of writes.

use std::collections::HashMap;

use rayon::prelude::*;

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
            writes.moments.iter().zip(&writes.values).for_each(|(&(index, _), &value)| level[index as usize] = value);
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
struct Level<F> {
    /// Each change's index and time, in that order.
    moments: Vec<(u32, u32)>,
    values: Vec<F>,
}

impl<F: PaymentField> History<F> {
    /// No account may be written twice at one time. `before` gives a node that has not been written yet.
    pub fn new(writes: Vec<Write>, key_hashes: &HashMap<u32, F>, before: impl Fn(Place) -> F + Sync) -> Self {
        Self::of_leaves(writes, key_hashes).up_to(DEPTH, before, |time| time)
    }

    /// The same for the leaves alone.
    pub fn of_leaves(mut writes: Vec<Write>, key_hashes: &HashMap<u32, F>) -> Self {
        writes.sort_unstable_by_key(|write| (write.index, write.time));
        let values = hash_all(writes.par_iter().map(|write| (key_hashes[&write.index], write.funds.word())));
        let moments = writes.iter().map(|write| (write.index, write.time)).collect();
        History { levels: vec![Level { moments, values }] }
    }

    /// Adds the levels up to `top`. In those, a write counts from the time that `round_up` gives, which saves hashes.
    pub fn up_to(mut self, top: usize, before: impl Fn(Place) -> F + Sync, round_up: impl Fn(u32) -> u32) -> Self {
        for height in self.levels.len() - 1..top {
            let mut moments: Vec<_> =
                self.levels[height].moments.iter().map(|&(index, time)| (index / 2, round_up(time))).collect();
            moments.sort();
            moments.dedup();
            let child = |index, time| self.node((height, index), time).unwrap_or_else(|| before((height, index)));
            let children =
                moments.par_iter().map(|&(index, time)| (child(2 * index, time), child(2 * index + 1, time)));
            let values = hash_all(children);
            self.levels.push(Level { moments, values });
        }
        self
    }

    /// A node once the writes at `time` are done, if it has been written by then.
    pub fn node(&self, (height, index): Place, time: u32) -> Option<F> {
        let Level { moments, values } = &self.levels[height];
        let latest = moments.partition_point(|&moment| moment <= (index, time)).checked_sub(1)?;
        (moments[latest].0 == index).then(|| values[latest])
    }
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
