//! How many rows the steps of a cut tree take, without building them. Setup weighs hundreds of cuts.

use std::marker::PhantomData;

use tutti_circuit::{Builder, Variable};

use super::tally::timings_per_word;
use super::{Checked, Gates, StepRows, collector_step, head_step};
use crate::clock::{TIME_BITS_MAX, times_per_word};
use crate::{Cut, DEPTH, Params, PaymentField};

/// The steps of this cut are built, and the others' rows are counted from theirs.
const SMALLEST: Cut = Cut { height: 1, entries_log2: 1, branch_log2: 1 };
/// An entry's rows, but for the range of its time.
const ENTRY_ROWS: usize = 16;
/// A branch shares four values with the head.
const BRANCH_PORTS: usize = 4;
/// The rows of the five values that a tree slice carries.
const TREE_SLICE_ROWS: usize = 20;

pub(crate) struct Rows<R> {
    pub signature: StepRows,
    whole_slot: StepRows,
    hash_slot: StepRows,
    /// What one more level below the cut adds to a step of slots.
    level: usize,
    collector: [StepRows; 2],
    head: StepRows,
    hash: usize,
    /// Those of absorbing one hash's words, and those that each further hash adds.
    absorb: [usize; 2],
    /// Those of a number, by its bits.
    numbers: Vec<usize>,
    design: PhantomData<R>,
}

impl<R: Gates> Rows<R> {
    pub fn new(params: Params) -> Self {
        let slot = |checked, cut| StepRows::of(&R::slot_step(params, checked, Some((cut, 1))).0);
        let hash_slot = slot(Checked::InAPlainSlice, SMALLEST);
        let absorb = |words| count(|builder, word| R::absorb_rows(builder, &vec![word; words]));
        let number = |bits| if bits == 0 { 0 } else { count(|builder, _| R::number(builder, "", bits).1) };
        Rows {
            signature: R::plain_rows(),
            whole_slot: slot(Checked::InTheSlot, SMALLEST),
            hash_slot,
            level: slot(Checked::InAPlainSlice, Cut { height: 2, ..SMALLEST }).each - hash_slot.each,
            collector: [1, 2].map(|slots| StepRows::of(&collector_step::<R>(slots, params.blobs, 1))),
            head: StepRows::of(&head_step::<R>(Cut { height: DEPTH as u8 - 1, ..SMALLEST }, 1, params.blobs).0),
            hash: count(|builder, word| R::hash_rows(builder, word, word)),
            absorb: [absorb(1), absorb(1 + R::WORDS_PER_HASH) - absorb(1)],
            numbers: (0..=TIME_BITS_MAX as usize).map(number).collect(),
            design: PhantomData,
        }
    }

    /// Those of [`Gates::SLOTS_PER_STEP`] slots.
    pub fn slot(&self, cut: Cut, time_bits: u32, checked: Checked) -> StepRows {
        let smallest = if checked == Checked::InTheSlot { self.whole_slot } else { self.hash_slot };
        let of_numbers =
            self.numbers[usize::from(cut.entries_log2)] + self.numbers[time_bits as usize] - 2 * self.numbers[1];
        smallest
            .plus(2 * R::SLOTS_PER_STEP as usize * of_numbers + usize::from(cut.height - SMALLEST.height) * self.level)
    }

    pub fn collector(&self, slots: u32, time_bits: u32) -> StepRows {
        let ([one, two], slots) = (self.collector, slots as usize);
        let more_words = if R::HAS_TALLY { (slots - 1) / timings_per_word::<R::Field>(time_bits) } else { 0 };
        // A timing that starts a word is not added to the one before.
        one.plus((slots - 1) * (two.each - one.each) + more_words * (self.absorb[1] - 1))
    }

    pub fn branch(&self, cut: Cut, time_bits: u32) -> StepRows {
        let entries = cut.entries_per_branch();
        let words = entries.div_ceil(times_per_word::<R::Field>(time_bits));
        let of_entries = entries * (ENTRY_ROWS + self.numbers[time_bits as usize]) - words;
        let of_hashes = (entries - 1) * self.node() + self.absorb[0] + (words - 1) / R::WORDS_PER_HASH * self.absorb[1];
        StepRows { once: TREE_SLICE_ROWS, each: of_entries + of_hashes + BRANCH_PORTS }
    }

    pub fn head(&self, cut: Cut, sizes: u32) -> StepRows {
        let more_branches = cut.branches() - 1;
        let of_branches = more_branches * (self.node() + BRANCH_PORTS);
        let of_challenge = more_branches.div_ceil(R::WORDS_PER_HASH) * self.absorb[1];
        let of_path = (DEPTH - cut.top_height()) * (self.node() - 1);
        // Each size has an exit and a return for each value of the slots' state.
        self.head.plus(of_branches + of_challenge + of_path + (sizes as usize - 1) * 2 * R::SLOT_STATE)
    }

    fn node(&self) -> usize {
        2 * self.hash + 4
    }
}

/// The rows that `build` adds, given an input.
fn count<F: PaymentField>(build: impl FnOnce(&mut Builder<F>, Variable) -> Variable) -> usize {
    let mut builder = Builder::new();
    let word = builder.input();
    build(&mut builder, word);
    builder.rows()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gadgets::branch_step;

    fn compare<R: Gates>(blobs: bool, [height, entries_log2, branch_log2]: [u8; 3], bits: u32, sizes: u32) {
        let params = Params { blobs, ..Params::new(0, 0, None) };
        let (rows, cut) = (Rows::<R>::new(params), Cut { height, entries_log2, branch_log2 });
        for checked in [Checked::InTheSlot, Checked::InAPlainSlice] {
            assert_eq!(
                rows.slot(cut, bits, checked),
                StepRows::of(&R::slot_step(params, checked, Some((cut, bits))).0)
            );
        }
        assert_eq!(rows.collector(sizes, bits), StepRows::of(&collector_step::<R>(sizes, blobs, bits)));
        assert_eq!(rows.branch(cut, bits), StepRows::of(&branch_step::<R>(cut, bits).0));
        assert_eq!(rows.head(cut, sizes), StepRows::of(&head_step::<R>(cut, sizes, blobs).0));
    }

    #[test]
    fn the_counts_are_those_of_the_steps() {
        compare::<ark_bls12_381::Fr>(true, [9, 15, 8], 17, 12);
        compare::<ark_bn254::Fr>(false, [3, 5, 2], 4, 1);
        compare::<crate::RollupRules>(true, [8, 16, 8], 17, 134);
        compare::<crate::RollupRules>(true, [1, 5, 2], 4, 2);
    }
}
