//! Notes: what a packer that knows the key's cut adds to a batch, so that the leader need not hash the tree.
//!
//! ```text
//! note               0xfffffffe: u32   the length of the rest: u32   the cut, 3 bytes   word*
//! before a section   the digest after it   for each access: its old value if its entry is untouched, and its new value
//! before the end     for each branch that is touched: its old root, and its new root
//! ```
//!
//! A key with another cut, or with none, skips a note. Where a note is missing, the leader works out what it would say.
//! So any batch suits any key. A false note proves nothing false: it fails the batch.

use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES};

use crate::cut::memory::{self, Access, Memory};
use crate::tree::{Place, Tree};
use crate::{Cut, Payment, PaymentField};

/// The marker and the length.
pub(super) const START_BYTES: usize = 8;
pub(super) const EMPTY_BYTES: usize = START_BYTES + 3;
/// A payment may have a note of its own, with five words, and two branches in the last note.
pub(super) const BYTES_PER_PAYMENT_MAX: usize = EMPTY_BYTES + 9 * WORD_BYTES;

pub(super) fn name(Cut { height, entries_log2, branch_log2 }: Cut) -> [u8; 3] {
    [height, entries_log2, branch_log2]
}

/// The packer's side: makes the words of one batch's notes.
pub(crate) struct Notes<F> {
    memory: Memory<F>,
    /// Of each branch.
    old_roots: Vec<F>,
}

impl<F: PaymentField> Notes<F> {
    pub fn new(cut: Cut, tree: &Tree<F>) -> Self {
        let old_roots = (0..cut.branches()).map(|branch| tree.node(cut.root_of_branch(branch))).collect();
        Notes { memory: Memory::new(cut), old_roots }
    }

    pub fn cut(&self) -> Cut {
        self.memory.cut
    }

    /// Those of some sections. `node` gives the tree at each time from their start, and they lie between these `times`.
    pub fn before_sections(
        &mut self,
        payments: &[Payment<F>],
        times: &[u32],
        node: impl Fn(Place, u32) -> F,
    ) -> Vec<Vec<F>> {
        let first = self.memory.clock.time;
        let (accesses, clocks) = self.memory.play(payments, memory::values(self.cut(), payments, node));
        let words = |&[start, end]: &[u32; 2]| {
            let mut words = vec![clocks[end as usize / 2 - 1].digest];
            for time in start..end {
                let access = accesses.as_flattened()[time as usize];
                words.extend((access.gap == first + time).then_some(access.old));
                words.push(access.new);
            }
            words
        };
        times.array_windows().map(words).collect()
    }

    pub fn before_end(&self, tree: &Tree<F>) -> Vec<F> {
        let roots = |branch: usize| [self.old_roots[branch], tree.node(self.cut().root_of_branch(branch))];
        self.memory.touched_branches().flat_map(roots).collect()
    }
}

/// [`Memory::play`] with no hashing, from the words of the note before a section.
pub(super) fn play<F: PaymentField>(
    memory: &mut Memory<F>,
    payments: &[Payment<F>],
    mut words: Reader,
) -> Result<Vec<[Access<F>; 2]>, BatchError> {
    memory.clock.digest = words.scalar()?;
    let mut access = |account| -> Result<_, BatchError> {
        let old = if memory.has_touched(account) { F::ZERO } else { words.scalar()? };
        Ok(memory.access(account, [old, words.scalar()?]))
    };
    let accesses = payments.iter().map(|payment| Ok([access(payment.from)?, access(payment.to)?]));
    let accesses = accesses.collect::<Result<_, BatchError>>()?;
    words.finish().map(|()| accesses)
}
