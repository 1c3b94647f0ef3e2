//! Sets of mirrors, and whether a set is enough to confirm an entry.

use serde::{Deserialize, Serialize};

/// The most mirrors that a ledger can have.
pub const MIRRORS_MAX: u8 = 5;

/// A set of mirrors' numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MirrorSet(u8);

impl MirrorSet {
    pub fn first(count: u8) -> Self {
        Self::from_iter(0..count)
    }

    pub fn has(self, number: u8) -> bool {
        number < MIRRORS_MAX && self.0 & (1 << number) != 0
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// The mirrors that are not in this set.
    pub fn others(self) -> Self {
        Self::first(MIRRORS_MAX).without(self)
    }

    /// Every subset, the largest first.
    pub fn subsets(self) -> Vec<Self> {
        let mut subsets = Vec::from_iter((0..=self.0).filter(|subset| subset & !self.0 == 0).map(Self));
        subsets.sort_by_key(|subset| subset.0.count_zeros());
        subsets
    }
}

impl FromIterator<u8> for MirrorSet {
    fn from_iter<I: IntoIterator<Item = u8>>(numbers: I) -> Self {
        Self(numbers.into_iter().filter(|&number| number < MIRRORS_MAX).fold(0, |set, number| set | (1 << number)))
    }
}

/// An entry needs most of the first `before` mirrors, and most of the first `after`. The two differ only while the number of
/// mirrors changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    pub before: u8,
    pub after: u8,
}

impl Needs {
    pub fn most_of(count: u8) -> Self {
        Self { before: count, after: count }
    }

    pub fn is_met_by(self, mirrors: MirrorSet) -> bool {
        let is_most = |count| 2 * MirrorSet::first(count).without(mirrors).len() < u32::from(count);
        is_most(self.before) && is_most(self.after)
    }

    /// The mirrors whose word counts. One that has just started may have an old disk, and counts only if all answer.
    pub fn counting(self, answering: MirrorSet, settled: MirrorSet) -> MirrorSet {
        if self.all().meets(answering.others()) { settled } else { answering }
    }

    pub fn all(self) -> MirrorSet {
        MirrorSet::first(self.before.max(self.after))
    }
}
