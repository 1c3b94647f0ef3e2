//! Notes: what a packer that knows the key's cut adds to a batch, so that the leader need not hash the tree.
//!
//! ```text
//! note               0xfffffffe: u32   the length of the rest: u32   the cut, 3 bytes   word*
//! before a section   the digest after it   in `rollup`, the chain after it
//!                    for each access: its old value if its entry is untouched, and its new value
//! before the end     for each branch that is touched: its old root, and its new root
//! ```
//!
//! A key with another cut, or with none, skips a note. Where a note is missing, the leader works out what it would say.
//! So any batch suits any key. A false note proves nothing false: it fails the batch.

use rayon::prelude::*;
use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES};

use super::Section;
use crate::clock::Access;
use crate::cut::memory::Memory;
use crate::tree::Place;
use crate::{Cut, Rules};

/// The marker and the length.
pub(super) const START_BYTES: usize = 8;
pub(super) const EMPTY_BYTES: usize = START_BYTES + 3;

/// A payment may have a note of its own, with five words and any chain, and two branches in the last note.
pub(super) fn bytes_per_payment_max<R: Rules>() -> usize {
    EMPTY_BYTES + (9 + usize::from(R::CARRIES_DOMAIN)) * WORD_BYTES
}

pub(super) fn name(Cut { height, entries_log2, branch_log2 }: Cut) -> [u8; 3] {
    [height, entries_log2, branch_log2]
}

/// The packer's side: makes the words of one batch's notes.
pub(crate) struct Notes<R: Rules> {
    memory: Memory<R::Field>,
    /// Of each branch.
    old_roots: Vec<R::Field>,
}

impl<R: Rules> Notes<R> {
    /// `node` gives the tree before the batch.
    pub fn new(cut: Cut, domain: u128, node: impl Fn(Place) -> R::Field) -> Self {
        let old_roots = (0..cut.branches()).map(|branch| node(cut.root_of_branch(branch))).collect();
        Notes { memory: Memory::new(cut, domain), old_roots }
    }

    pub fn cut(&self) -> Cut {
        self.memory.cut
    }

    /// Those of some sections, given the [values](crate::cut::memory::values) of all their accesses.
    pub fn before_sections(&mut self, sections: &[Section<R>], values: Vec<[R::Field; 2]>) -> Vec<Vec<R::Field>> {
        let moves = sections.par_iter().flat_map_iter(Section::moves).collect::<Vec<_>>();
        let mut time = self.memory.clock.time;
        let (accesses, clocks) = self.memory.play(&moves, values.into_iter());
        let mut done = 0;
        let words = |section: &Section<R>| {
            let own = done..done + section.payments.len();
            done = own.end;
            let mut words = vec![clocks[done - 1].digest];
            words.extend(R::CARRIES_DOMAIN.then_some(clocks[done - 1].chain));
            for access in accesses[own].as_flattened() {
                words.extend((access.gap == time).then_some(access.old));
                words.push(access.new);
                time += 1;
            }
            words
        };
        sections.iter().map(words).collect()
    }

    /// `node` gives the tree after the batch.
    pub fn before_end(&self, node: impl Fn(Place) -> R::Field) -> Vec<R::Field> {
        let roots = |branch: usize| [self.old_roots[branch], node(self.cut().root_of_branch(branch))];
        self.memory.touched_branches().flat_map(roots).collect()
    }
}

/// [`Memory::play`] with no hashing, from the words of the note before a section.
pub(super) fn play<R: Rules>(
    memory: &mut Memory<R::Field>,
    section: &Section<R>,
    mut words: Reader,
) -> Result<Vec<[Access<R::Field>; 2]>, BatchError> {
    let clock = &mut memory.clock;
    clock.digest = words.scalar()?;
    if R::CARRIES_DOMAIN {
        (clock.chain, clock.slots) = (words.scalar()?, section.range().end);
        clock.fees = section.payments.iter().map(R::fee).fold(clock.fees, u64::wrapping_add);
    }
    let mut access = |account| -> Result<_, BatchError> {
        let old = if memory.has_touched(account) { R::Field::default() } else { words.scalar()? };
        Ok(memory.access(account, [old, words.scalar()?]))
    };
    let accesses = section.payments.iter().map(R::accounts).map(|[from, to]| Ok([access(from)?, access(to)?]));
    let accesses = accesses.collect::<Result<_, BatchError>>()?;
    words.finish().map(|()| accesses)
}
