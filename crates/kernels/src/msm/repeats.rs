//! Scalars that occur more than once. Their points are added first, at one addition each, where an MSM would spend one
//! in every window. Only the sums then go through an MSM, without shifted copies.

use std::iter::successors;
use std::mem::replace;

use ark_ec::short_weierstrass::Projective;
use ark_ff::AdditiveGroup;

use super::{Bases, msm, plain_plan, sums};
use crate::interface::form::Adder;
use crate::{Column, Group, Scalar, threads};

/// The most points in one set. Adding up the sets takes one batch of additions for each point of the largest.
const SET_LEN_MAX: usize = 64;
const LONG_SET_LEN_MIN: usize = 5;

/// The sum of the terms whose scalars repeat, or of most of them. Those scalars are set to zero. Only as many count as
/// there are points. It borrows three columns.
pub(super) fn take<G: Group>(adder: &Adder<G>, points: &[G::Point], scalars: &mut [G::ScalarField]) -> Projective<G> {
    // Whole columns, so that their memory comes from the pool.
    let column_len = scalars.len();
    if column_len == 0 {
        return Projective::ZERO;
    }
    let mut lists = Column::<G::ScalarField>::stale(column_len);
    let (table, rest) = bytemuck::cast_slice_mut::<_, u32>(lists.bytes_mut()).split_at_mut(2 * column_len);
    let (earlier, rest) = rest.split_at_mut(column_len);
    let (members, bounds) = rest.split_at_mut(column_len);
    let scalars = &mut scalars[..points.len()];
    if link(scalars, &mut table[..scalars.len().next_power_of_two()], earlier) == 0 {
        return Projective::ZERO;
    }

    let mut values = Column::<G::ScalarField>::stale(column_len);
    let sets_max = size_of_val(&values[..]) / Bases::<G>::POINT_BYTES;
    let (mut sets, mut taken) = (0, 0);
    bounds[0] = 0;
    // Long sets come first, so that the batches which only they need are full.
    for len_min in [LONG_SET_LEN_MIN, 2] {
        for last in (0..scalars.len() as u32).rev() {
            let chain = || successors(Some(last), |&at| Some(earlier[at as usize]).filter(|&earlier| earlier != at));
            if earlier[last as usize] == last || sets == sets_max || chain().nth(len_min - 1).is_none() {
                continue;
            }
            values[sets] = scalars[last as usize];
            for member in chain().take(SET_LEN_MAX) {
                (scalars[member as usize], members[taken]) = (G::ScalarField::ZERO, member);
                taken += 1;
            }
            members[bounds[sets] as usize..taken].iter().for_each(|&member| earlier[member as usize] = member);
            sets += 1;
            bounds[sets] = taken as u32;
        }
    }

    let mut memory = Column::<G::ScalarField>::stale(column_len);
    let of_sets = bytemuck::cast_slice_mut(&mut memory.bytes_mut()[..sets * Bases::<G>::POINT_BYTES]);
    sums::of_sets(adder, points, &bounds[..=sets], members, of_sets);
    drop(lists);
    let plan = |len, are_long| plain_plan::<G>(len, are_long, threads::share());
    msm(adder, of_sets, sets, &values[..sets], column_len, plan)
}

/// Gives each scalar the place of an `earlier` one that equals it, or else its own, and counts the first kind. No two
/// get the same earlier one, and no zero gets any.
///
/// The `table` has the latest place for each hash, under more bits of the hash. It forgets a scalar when another takes
/// its entry, which only costs that repeat its saving.
fn link<F: Scalar>(scalars: &[F], table: &mut [u32], earlier: &mut [u32]) -> usize {
    let (place_bits, mut links) = (table.len() as u32 - 1, 0);
    table.fill(0);
    for ((place, scalar), earlier) in (0..).zip(scalars).zip(earlier) {
        *earlier = place;
        // In Montgomery's form, even small numbers have words that look random.
        let hash = (scalar.montgomery_words()[1] >> 16) as u32;
        if hash == 0 {
            continue;
        }
        let entry = replace(&mut table[(hash & place_bits) as usize], hash & !place_bits | place);
        if (entry ^ hash) & !place_bits == 0 && entry != 0 && scalars[(entry & place_bits) as usize] == *scalar {
            *earlier = entry & place_bits;
            links += 1;
        }
    }
    links
}
