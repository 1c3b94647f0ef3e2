//! How many rows the steps of a cut tree take, without building them. Setup weighs hundreds of cuts.

use std::marker::PhantomData;

use tutti_circuit::{Builder, Step};

use super::{Checked, absorb, collector_step, cut_slot_step, hash, head_step, signature_step};
use crate::cut::memory::{WORDS_PER_HASH, times_per_word};
use crate::poseidon::input;
use crate::{Cut, DEPTH, PaymentField};

/// The steps of this cut are built, and the others' rows are counted from theirs.
const SMALLEST: Cut = Cut { height: 1, entries_log2: 1, branch_log2: 1 };
/// A bit's own row, and the row that adds it to its number.
const BIT_ROWS: usize = 2;
/// An entry's rows, but for the bits of its time.
const ENTRY_ROWS: usize = 15;
/// A branch shares four values with the head.
const BRANCH_PORTS: usize = 4;
/// The rows of the five values that a tree slice carries.
const TREE_SLICE_ROWS: usize = 20;
/// An exit and a return for each of three values.
const SWITCH_PORTS: usize = 6;

/// The rows of a slice of steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StepRows {
    once: usize,
    each: usize,
}

impl StepRows {
    fn of<F: PaymentField>(step: &Step<F>) -> Self {
        StepRows { once: step.rows(0), each: step.rows(1) - step.rows(0) }
    }

    /// How many steps fit in a slice, unless none does.
    pub fn count_max(self, rows_log2: u32) -> Option<u32> {
        Some(((1usize << rows_log2).saturating_sub(self.once) / self.each) as u32).filter(|&count| count > 0)
    }

    fn plus(self, rows: usize) -> Self {
        StepRows { each: self.each + rows, ..self }
    }
}

pub(crate) struct Rows<F> {
    pub signature: StepRows,
    whole_slot: StepRows,
    hash_slot: StepRows,
    collector: StepRows,
    head: StepRows,
    hash_of_2: usize,
    hash_of_5: usize,
    field: PhantomData<F>,
}

impl<F: PaymentField> Rows<F> {
    pub fn new(chain_id: u64, blobs: bool) -> Self {
        let slot = |checked| StepRows::of(&cut_slot_step::<F>(chain_id, checked, blobs, SMALLEST, 1).0);
        let mut builder = Builder::<F>::new();
        let word = builder.input();
        hash(&mut builder, input(word), input(word));
        let hash_of_2 = builder.rows();
        absorb(&mut builder, &[word]);
        Rows {
            signature: StepRows::of(&signature_step::<F>().0),
            whole_slot: slot(Checked::InTheSlot),
            hash_slot: slot(Checked::InAPlainSlice),
            collector: StepRows::of(&collector_step::<F>(1, blobs)),
            head: StepRows::of(&head_step::<F>(Cut { height: DEPTH as u8 - 1, ..SMALLEST }, 1, blobs).0),
            hash_of_2,
            hash_of_5: builder.rows() - hash_of_2,
            field: PhantomData,
        }
    }

    pub fn slot(&self, cut: Cut, time_bits: u32, checked: Checked) -> StepRows {
        let smallest = if checked == Checked::InTheSlot { self.whole_slot } else { self.hash_slot };
        let more_bits = cut.top_height() - SMALLEST.top_height() + time_bits as usize - 1;
        let more_levels = usize::from(cut.height - SMALLEST.height);
        smallest.plus(2 * more_bits * BIT_ROWS + 4 * more_levels * (self.hash_of_2 + 2))
    }

    pub fn collector(&self, slots: u32) -> StepRows {
        StepRows { each: self.collector.each * slots as usize, ..self.collector }
    }

    pub fn branch(&self, cut: Cut, time_bits: u32) -> StepRows {
        let entries = cut.entries_per_branch();
        let words = entries.div_ceil(times_per_word::<F>(time_bits));
        let of_entries = entries * (ENTRY_ROWS + time_bits as usize * BIT_ROWS) - words;
        let of_hashes = (entries - 1) * self.node() + words.div_ceil(WORDS_PER_HASH) * self.hash_of_5;
        StepRows { once: TREE_SLICE_ROWS, each: of_entries + of_hashes + BRANCH_PORTS }
    }

    pub fn head(&self, cut: Cut, sizes: u32) -> StepRows {
        let more_branches = cut.branches() - 1;
        let of_branches = more_branches * (self.node() + BRANCH_PORTS);
        let of_challenge = more_branches.div_ceil(WORDS_PER_HASH) * self.hash_of_5;
        let of_path = (DEPTH - cut.top_height()) * (self.node() - 1);
        self.head.plus(of_branches + of_challenge + of_path + (sizes as usize - 1) * SWITCH_PORTS)
    }

    fn node(&self) -> usize {
        2 * self.hash_of_2 + 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gadgets::branch_step;

    fn compare<F: PaymentField>(blobs: bool, [height, entries_log2, branch_log2]: [u8; 3], bits: u32, sizes: u32) {
        let (rows, cut) = (Rows::<F>::new(7, blobs), Cut { height, entries_log2, branch_log2 });
        for checked in [Checked::InTheSlot, Checked::InAPlainSlice] {
            assert_eq!(
                rows.slot(cut, bits, checked),
                StepRows::of(&cut_slot_step::<F>(7, checked, blobs, cut, bits).0)
            );
        }
        assert_eq!(rows.collector(sizes), StepRows::of(&collector_step::<F>(sizes, blobs)));
        assert_eq!(rows.branch(cut, bits), StepRows::of(&branch_step::<F>(cut, bits).0));
        assert_eq!(rows.head(cut, sizes), StepRows::of(&head_step::<F>(cut, sizes, blobs).0));
    }

    #[test]
    fn the_counts_are_those_of_the_steps() {
        compare::<ark_bls12_381::Fr>(true, [9, 15, 8], 17, 12);
        compare::<ark_bn254::Fr>(false, [3, 5, 2], 4, 1);
    }
}
