//! Pippenger's buckets: the points are sorted by their digits, each bucket's points are summed, and the sums are folded.

use std::ops::Range;

use ark_ec::short_weierstrass::Projective;
use ark_ff::AdditiveGroup;

use super::digits::{Digits, Offsets};
use super::plan::Plan;
use super::sort::{self, RUN_LEN};
use super::sums::{Sets, Summing};
use crate::Group;
use crate::interface::batch::Term;
use crate::interface::digits::BLOCK_LEN;

/// An MSM whose scalars are recoded.
pub(super) struct Buckets<'a, G: Group> {
    /// As many copies of `copy_len` points as the plan reads.
    pub points: &'a [G::Point],
    pub copy_len: usize,
    pub digits: &'a Digits<G::ScalarField>,
    pub plan: &'a Plan,
}

impl<G: Group> Buckets<'_, G> {
    /// For each of these sets of buckets, the sum of each point times its digit. `terms` is room for sorting.
    pub(super) fn sums(&self, sets: Range<usize>, terms: &mut [Term]) -> Vec<Projective<G>> {
        let Self { points, copy_len, digits, plan } = *self;
        let bits = plan.windows.bucket_bits();
        let list = |consume: &mut dyn FnMut(&[_])| {
            let mut additions = Vec::with_capacity(RUN_LEN);
            for set in sets.clone() {
                for (copy, window) in (set..plan.windows.count).step_by(plan.sets).enumerate() {
                    let first = Offsets { source: copy * copy_len, target: (set - sets.start) << bits };
                    for run in digits.runs(0..digits.len().div_ceil(BLOCK_LEN), RUN_LEN) {
                        additions.clear();
                        digits.list(run, window, first, &mut additions);
                        consume(&additions);
                    }
                }
            }
        };
        sort::by_target(sets.len() << bits, list, terms, |bounds, terms| {
            Summing::of(Sets { points, bounds, terms }, |buckets| fold(buckets, sets.len(), bits))
        })
    }
}

/// For each set of 2^bits buckets, the sum of bucket i times i + 1, in two additions a bucket.
///
/// Lay a set out as a matrix, with `i = row·width + column`. The sum is then
///
/// ```text
/// Σ_row row·width·(the row's sum) + Σ_column (column + 1)·(the column's sum)
/// ```
///
/// Those sums are few, so each is simply added to the total of every bit that its weight has.
fn fold<G: Group>(buckets: &mut Summing<G>, sets: usize, bits: usize) -> Vec<Projective<G>> {
    let (height, width) = (1 << (bits / 2), 1 << bits.div_ceil(2));
    let lines = height + width;
    let buckets_of = |line: usize| {
        let (first, line) = ((line / lines) << bits, line % lines);
        let (start, len, count) = if line < height { (line * width, width, 1) } else { (line - height, 1, height) };
        (0..count).map(move |row| first + start + row * width).map(move |start| start..start + len)
    };
    buckets.regroup((0..sets * lines).map(buckets_of));
    buckets.finish();

    let weight = |line: usize| if line < height { line * width } else { line - height + 1 };
    let lines_with = |(set, bit): (usize, usize)| {
        let of_set = (0..lines).filter(move |&line| weight(line) >> bit & 1 == 1);
        of_set.map(move |line| set * lines + line).map(|line| line..line + 1)
    };
    buckets.regroup((0..sets * bits).map(|index| (index / bits, index % bits)).map(lines_with));
    buckets.finish();

    let total = |set: usize, bit: usize| G::load(&buckets.sum(set * bits + bit));
    let by_bits = |set| (0..bits).rev().fold(Projective::ZERO, |higher, bit| higher.double() + total(set, bit));
    (0..sets).map(by_bits).collect()
}
