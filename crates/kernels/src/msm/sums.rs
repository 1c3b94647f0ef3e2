//! Sums of points that will all get the same scalar. Each costs one addition here, and saves one in every window.

use std::mem::swap;

use ark_ec::short_weierstrass::Affine;
use rayon::prelude::*;

use super::buckets::Workspace;
use crate::Group;
use crate::buffer::prefetch_all;
use crate::interface::batch::{Addition, Ahead, BATCH_LEN, Batch, pad};
use crate::interface::form::Adder;

/// How many sets are summed side by side.
const SETS_PER_TASK: usize = 2 * BATCH_LEN;

/// Writes the sum of each set, with coordinates below p. Set `k` is `members[bounds[k]..bounds[k + 1]]`.
pub(super) fn of_sets<G: Group>(
    adder: &Adder<G>,
    bases: &[G::Point],
    bounds: &[u32],
    members: &[u32],
    sums: &mut [G::Point],
) {
    sums.par_chunks_mut(SETS_PER_TASK).enumerate().for_each(|(task, sums)| {
        Workspace::borrow(|workspace| {
            let scratch = workspace.scratch(adder);
            let bounds = &bounds[task * SETS_PER_TASK..][..=sums.len()];
            let member = |set: usize, turn: u32| members[(bounds[set] + turn) as usize] as usize;
            let mut sets = Vec::from_iter(0..sums.len());
            let mut list = |turn: u32, additions: &mut Vec<Addition>| {
                sets.retain(|&set| bounds[set] + turn < bounds[set + 1]);
                additions.clear();
                additions.extend(sets.iter().map(|&set| Addition::new(set, member(set, turn), false)));
                pad(additions);
            };
            let (mut additions, mut next) = (Vec::new(), Vec::new());
            list(1, &mut next);
            for (set, sum) in sums.iter_mut().enumerate() {
                if let Some(addition) = next.get(set) {
                    prefetch_all(&bases[addition.source()]);
                }
                *sum = bases[member(set, 0)];
            }
            for turn in 2.. {
                if next.is_empty() {
                    break;
                }
                swap(&mut additions, &mut next);
                list(turn, &mut next);
                let (groups, ahead) = (additions.as_chunks().0, Ahead { additions: &next, words: &[] });
                adder.run(Batch { sums, bases, groups, base_groups: groups.len(), scratch, ahead });
            }
            adder.reduce(sums);
        });
    });
}

/// The sum of all of these points, of which there is at least one.
pub(super) fn of_all<G: Group>(adder: &Adder<G>, bases: &[G::Point]) -> Affine<G> {
    let (first, rest) = bases.split_at(bases.len().min(BATCH_LEN));
    let (mut sums, scratch) = (first.to_vec(), &mut adder.scratch());
    let mut add = |sums: &mut [G::Point], bases: &[G::Point]| {
        let mut additions = (0..bases.len()).map(|index| Addition::new(index, index, false)).collect();
        pad(&mut additions);
        let groups = additions.as_chunks().0;
        adder.run(Batch { sums, bases, groups, base_groups: groups.len(), scratch, ahead: Ahead::default() });
    };
    rest.chunks(BATCH_LEN).for_each(|bases| add(&mut sums, bases));
    while sums.len() > 1 {
        let mut upper = sums.split_off(sums.len().div_ceil(2));
        adder.reduce(&mut upper);
        add(&mut sums, &upper);
    }
    adder.load(&sums[0])
}
