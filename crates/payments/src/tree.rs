//! The Merkle tree of accounts, and its history over a run of writes.

use rayon::prelude::*;

use crate::field::hash;
use crate::{DEPTH, PaymentField};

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
            let parents = levels[height].par_chunks(2).map(|pair| hash(pair[0], pair.get(1).copied().unwrap_or(empty)));
            levels.push(parents.collect());
        }
        Tree { levels }
    }

    pub fn node(&self, (height, index): Place) -> F {
        self.levels[height].get(index as usize).copied().unwrap_or_else(|| F::constants().empty[height])
    }

    /// Moves on to the end of a history that started from this tree.
    pub fn advance(&mut self, history: &History<F>) {
        for (level, writes) in self.levels.iter_mut().zip(&history.levels) {
            writes.iter().for_each(|write| level[write.index as usize] = write.value);
        }
    }
}

/// A node's new value. Writes at the same time count as one change to the tree.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Write<F> {
    pub index: u32,
    pub time: u32,
    pub value: F,
}

/// Every value that the nodes take as some leaves are written.
///
/// One write after another would hash one path after another, on one thread. But a node at any time depends only on
/// the level below, so this goes level by level, and all of a level's hashes are independent.
pub(crate) struct History<F> {
    /// By height, the writes in order of index and then time.
    levels: Vec<Vec<Write<F>>>,
}

impl<F: PaymentField> History<F> {
    /// No leaf may be written twice at one time. `before` gives a node that has not been written yet.
    pub fn new(mut leaves: Vec<Write<F>>, before: impl Fn(Place) -> F + Sync) -> Self {
        leaves.sort_unstable_by_key(|write| (write.index, write.time));
        let mut history = History { levels: vec![leaves] };
        for height in 0..DEPTH {
            let mut parents: Vec<_> =
                history.levels[height].iter().map(|write| (write.index / 2, write.time)).collect();
            parents.sort();
            parents.dedup();
            let child = |index, time| history.node((height, index), time).unwrap_or_else(|| before((height, index)));
            let parents = parents.into_par_iter().map(|(index, time)| Write {
                index,
                time,
                value: hash(child(2 * index, time), child(2 * index + 1, time)),
            });
            let parents = parents.collect();
            history.levels.push(parents);
        }
        history
    }

    /// A node once the writes at `time` are done, if it has been written by then.
    pub fn node(&self, (height, index): Place, time: u32) -> Option<F> {
        let level = &self.levels[height];
        let done = level.partition_point(|write| (write.index, write.time) <= (index, time));
        level[..done].last().filter(|write| write.index == index).map(|write| write.value)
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
