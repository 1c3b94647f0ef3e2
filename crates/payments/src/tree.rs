//! The places in the Merkle tree of accounts, and its history over a run of writes.

use std::ops::Range;
use std::sync::OnceLock;

use rayon::prelude::*;

use crate::payment::leaf_word;
use crate::{DEPTH, Funds, Leaf, PaymentField, Rules};

/// A node's height above the accounts, and its place among the nodes of that height.
pub(crate) type Place = (usize, u32);

/// The root's place.
pub(crate) const ROOT: Place = (DEPTH, 0);

/// A level with more changes than this is cut into runs of about so many, for other threads, and gets a directory.
const RUN_CHANGES: usize = 2048;

/// A leaf, as far as it is known.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry<F> {
    pub owner: Owner<F>,
    pub funds: [Funds; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Owner<F> {
    Keys([F; 2]),
    /// This is enough for a leaf that only receives.
    KeyHash(F),
}

impl<F> From<Leaf<F>> for Entry<F> {
    fn from(Leaf { keys, funds }: Leaf<F>) -> Self {
        Entry { owner: Owner::Keys(keys), funds }
    }
}

impl<F: PaymentField> Entry<F> {
    /// Changes the leaf, and gives it as it was. Keys that are not known count as zeros, and stay as they are.
    pub fn change(&mut self, apply: impl FnOnce(&mut Leaf<F>)) -> Leaf<F> {
        let keys = if let Owner::Keys(keys) = self.owner { keys } else { [F::ZERO; 2] };
        let before = Leaf { keys, funds: self.funds };
        let mut after = before;
        apply(&mut after);
        self.funds = after.funds;
        if let Owner::Keys(keys) = &mut self.owner {
            *keys = after.keys;
        }
        before
    }
}

/// A leaf's new contents. Writes at the same time count as one change to the tree.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Write<F> {
    /// The leaf's.
    pub index: u32,
    pub time: u32,
    pub entry: Entry<F>,
}

/// Every value that the nodes take as some accounts are written.
///
/// One write after another would hash one path after another, on one thread. But a node at any time depends only on
/// the level below, so this goes level by level, and all of a level's hashes are independent.
pub(crate) struct History<R: Rules> {
    /// From the leaves up.
    levels: Vec<Level<R::Field>>,
    /// One for each change to a leaf.
    key_hashes: Vec<R::Field>,
}

/// The changes to the nodes of one height.
struct Level<T> {
    /// In order.
    moments: Vec<Moment>,
    values: Vec<T>,
    /// A shift, and where the changes start for each value of an index shifted by that. A search of the whole level would
    /// miss the cache at most of its steps.
    directory: OnceLock<(u32, Vec<u32>)>,
}

impl<T> Level<T> {
    fn new(moments: Vec<Moment>, values: Vec<T>) -> Self {
        Level { moments, values, directory: OnceLock::new() }
    }

    /// Some of the changes, among which are all of one node's.
    fn around(&self, index: u32) -> Range<usize> {
        let count = self.moments.len();
        if count <= RUN_CHANGES {
            return 0..count;
        }
        let (shift, starts) = self.directory.get_or_init(|| {
            let shift = u32::BITS - (self.moments[count - 1].index() / count as u32).leading_zeros();
            let mut starts = Vec::new();
            for (at, moment) in (0..).zip(&self.moments) {
                starts.resize((moment.index() >> shift) as usize + 1, at);
            }
            (shift, starts)
        });
        let start = |bucket: usize| starts.get(bucket).map_or(count, |&start| start as usize);
        start((index >> shift) as usize)..start((index >> shift) as usize + 1)
    }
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

impl<R: Rules> History<R> {
    /// No leaf may be written twice at one time. `before` gives a node that has not been written yet.
    pub fn new(writes: Vec<Write<R::Field>>, before: impl Fn(Place) -> R::Field + Sync) -> Self {
        Self::of_leaves(writes).up_to(DEPTH, before, |time| time)
    }

    /// The same for the leaves alone.
    pub fn of_leaves(writes: Vec<Write<R::Field>>) -> Self {
        Self::several_of_leaves(vec![writes]).remove(0)
    }

    /// Adds the levels up to `top`. In those, a write counts from the time that `round_up` gives, which saves hashes.
    pub fn up_to(
        mut self,
        top: usize,
        before: impl Fn(Place) -> R::Field + Sync,
        round_up: impl Fn(u32) -> u32 + Sync,
    ) -> Self {
        for height in R::LEAF_HEIGHT + self.levels.len() - 1..top {
            let parents = self.level(height).parents(|index| before((height, index)), &round_up);
            self.levels.extend(hash_levels::<R>(vec![parents]));
        }
        self
    }

    /// Separate histories up to `top`, which share the vector lanes. `before` is told which of them asks.
    pub fn several(
        writes: Vec<Vec<Write<R::Field>>>,
        top: usize,
        before: impl Fn(usize, Place) -> R::Field + Sync,
    ) -> Vec<Self> {
        let mut histories = Self::several_of_leaves(writes);
        for height in R::LEAF_HEIGHT..top {
            let parents = |(k, history): (usize, &Self)| {
                history.level(height).parents(|index| before(k, (height, index)), |time| time)
            };
            let levels = hash_levels::<R>(histories.iter().enumerate().map(parents).collect());
            histories.iter_mut().zip(levels).for_each(|(history, level)| history.levels.push(level));
        }
        histories
    }

    /// A node once the writes at `time` are done, if it has been written by then.
    pub fn node(&self, (height, index): Place, time: u32) -> Option<R::Field> {
        let level = self.level(height);
        level.latest(index, time).map(|at| level.values[at])
    }

    /// The hash of a leaf's keys, likewise.
    pub fn key_hash(&self, leaf: u32, time: u32) -> Option<R::Field> {
        self.levels[0].latest(leaf, time).map(|at| self.key_hashes[at])
    }

    fn level(&self, height: usize) -> &Level<R::Field> {
        &self.levels[height - R::LEAF_HEIGHT]
    }

    fn several_of_leaves(mut writes: Vec<Vec<Write<R::Field>>>) -> Vec<Self> {
        let moment = |write: &Write<_>| Moment::new(write.index, write.time);
        writes.iter_mut().for_each(|writes| writes.sort_by_cached_key(moment));
        let owners = Vec::from_iter(writes.iter().flatten().map(|write| write.entry.owner));
        let mut key_hashes = &hash_owners::<R>(&owners)[..];
        let leaves = writes.iter().map(|writes| {
            let key_hashes = key_hashes.split_off(..writes.len()).expect("each write has an owner").to_vec();
            let values = writes.iter().zip(&key_hashes).map(|(write, &hash)| [hash, leaf_word(write.entry.funds)]);
            (Level::new(writes.iter().map(moment).collect(), values.collect()), key_hashes)
        });
        let (leaves, key_hashes): (_, Vec<_>) = leaves.unzip();
        let history = |(leaves, key_hashes)| History { levels: vec![leaves], key_hashes };
        hash_levels::<R>(leaves).into_iter().zip(key_hashes).map(history).collect()
    }
}

/// The hash of each owner's keys. A run of the same owner is hashed once.
fn hash_owners<R: Rules>(owners: &[Owner<R::Field>]) -> Vec<R::Field> {
    let runs = || owners.chunk_by(PartialEq::eq);
    let keys =
        runs().filter_map(|run| if let Owner::Keys([left, right]) = run[0] { Some((left, right)) } else { None });
    let (left, right): (Vec<_>, Vec<_>) = keys.unzip();
    let mut hashes = R::hash_columns(&left, &right).into_iter();
    let mut hash = |owner| match owner {
        Owner::Keys(_) => hashes.next().expect("each run of keys has a hash"),
        Owner::KeyHash(hash) => hash,
    };
    runs().flat_map(|run| std::iter::repeat_n(hash(run[0]), run.len())).collect()
}

impl<F: PaymentField> Level<F> {
    /// Which change is a node's latest at `time`.
    fn latest(&self, index: u32, time: u32) -> Option<usize> {
        let around = self.around(index);
        let earlier = self.moments[around.clone()].partition_point(|&moment| moment <= Moment::new(index, time));
        let latest = around.start + earlier.checked_sub(1)?;
        (self.moments[latest].index() == index).then_some(latest)
    }

    /// The changes to the level above, each with the two children that it is the hash of. It merges siblings by time.
    fn parents(&self, before: impl Fn(u32) -> F + Sync, round_up: impl Fn(u32) -> u32 + Sync) -> Level<[F; 2]> {
        let count = self.moments.len();
        if count <= RUN_CHANGES {
            return self.parents_of(0..count, before, round_up);
        }
        let start_of_family = |at: usize| {
            let first = self.moments.get(at).map(|moment| Moment::new(moment.index() & !1, 0));
            first.map_or(count, |first| self.moments.partition_point(|&moment| moment < first))
        };
        let runs = (0..count)
            .into_par_iter()
            .step_by(RUN_CHANGES)
            .map(|at| start_of_family(at)..start_of_family(at + RUN_CHANGES));
        let (moments, values): (Vec<_>, Vec<_>) =
            runs.map(|run| self.parents_of(run, &before, &round_up)).map(|run| (run.moments, run.values)).unzip();
        Level::new(moments.concat(), values.concat())
    }

    /// The same for a run of changes that parts no siblings.
    fn parents_of(&self, run: Range<usize>, before: impl Fn(u32) -> F, round_up: impl Fn(u32) -> u32) -> Level<[F; 2]> {
        let mut parents = Level::new(Vec::with_capacity(run.len()), Vec::with_capacity(run.len()));
        let mut start = run.start;
        for family in self.moments[run].chunk_by(|one, other| one.index() / 2 == other.index() / 2) {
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

fn hash_levels<R: Rules>(levels: Vec<Level<[R::Field; 2]>>) -> Vec<Level<R::Field>> {
    let mut columns = (Vec::new(), Vec::new());
    levels.iter().for_each(|level| columns.extend(level.values.iter().map(|&[left, right]| (left, right))));
    let hashes = R::hash_columns(&columns.0, &columns.1);
    let mut rest = &hashes[..];
    let hashed = |Level { moments, .. }| {
        let values = rest.split_off(..moments.len()).expect("each change has a hash").to_vec();
        Level::new(moments, values)
    };
    levels.into_iter().map(hashed).collect()
}

/// The siblings of an account's path, from the bottom.
pub(crate) fn path(index: u32) -> [Place; DEPTH] {
    std::array::from_fn(|height| (height, (index >> height) ^ 1))
}

/// The nodes that, with these leaves, determine the root. The leaves are distinct and in order, as is the result.
pub(crate) fn multiproof<R: Rules>(leaves: impl IntoIterator<Item = u32>) -> Vec<Place> {
    let mut known: Vec<u32> = leaves.into_iter().collect();
    let mut needed = Vec::new();
    for height in R::LEAF_HEIGHT..DEPTH {
        let alone = known.chunk_by(|left, right| left / 2 == right / 2).filter(|family| family.len() == 1);
        needed.extend(alone.map(|family| (height, family[0] ^ 1)));
        known.iter_mut().for_each(|index| *index /= 2);
        known.dedup();
    }
    needed
}
