//! The cut tree: a batch hashes the top of the accounts' tree twice, and not four times for each payment.
//!
//! ```text
//!               root               the head hashes from the branches' roots up, before the batch and after it
//!           /    |    \
//!       branch branch branch       a tree slice hashes a few branches, likewise
//!       / | \  / | \  / | \
//!      e  e  e e e e  e  e  e      the cut: its nodes are the *entries*
//!     /\ /\ /\ ...                 a slot hashes from its two accounts up to their entries
//! ```
//!
//! The entries are a [memory](memory) that each slot reads and writes twice. *Collectors* and tree slices multiply the
//! fingerprints of all reads, and of all writes, and the two products must agree. docs/internals/cut-tree.md says why that is sound.

pub(crate) mod memory;
#[cfg(test)]
pub(crate) mod tests;

use serde::{Deserialize, Serialize};

use crate::tree::Place;
use crate::{DEPTH, Invalid};

/// Bounds what a packer and a leader keep for each open batch, at about 140 bytes an entry.
pub(crate) const ENTRIES_LOG2_MAX: u8 = 18;

/// Where a circuit cuts the tree of accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// How far the entries are above the leaves.
    pub height: u8,
    /// There are `2^entries_log2` entries, from the left. No payment can name an account beyond them.
    pub entries_log2: u8,
    /// A branch has `2^branch_log2` entries.
    pub branch_log2: u8,
}

impl Cut {
    /// Payments can name the accounts below this index.
    pub fn accounts_max(self) -> u32 {
        1 << self.top_height()
    }

    /// Both of a payment's accounts must be below an entry.
    pub(crate) fn check(self, [from, to]: [u32; 2]) -> Result<(), Invalid> {
        let (index, accounts_max) = (from.max(to), self.accounts_max());
        if index < accounts_max { Ok(()) } else { Err(Invalid::BeyondTheKeys { index, accounts_max }) }
    }

    pub(crate) fn is_possible(self) -> bool {
        self.height > 0
            && (1..=self.entries_log2).contains(&self.branch_log2)
            && self.entries_log2 <= ENTRIES_LOG2_MAX
            && self.top_height() <= DEPTH
    }

    pub(crate) fn entries(self) -> usize {
        1 << self.entries_log2
    }

    pub(crate) fn branches(self) -> usize {
        self.entries() >> self.branch_log2
    }

    pub(crate) fn entries_per_branch(self) -> usize {
        1 << self.branch_log2
    }

    /// The height of the lowest node that is above all the entries.
    pub(crate) fn top_height(self) -> usize {
        usize::from(self.height) + usize::from(self.entries_log2)
    }

    /// The entry above an account.
    pub(crate) fn entry_of(self, account: u32) -> Place {
        (self.height.into(), account >> self.height)
    }

    pub(crate) fn root_of_branch(self, branch: usize) -> Place {
        ((self.height + self.branch_log2).into(), branch as u32)
    }
}
