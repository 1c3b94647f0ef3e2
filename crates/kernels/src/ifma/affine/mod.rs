//! A batch of sums of points, eight at a time. Nearly all of an MSM is spent in this module's loops.
//!
//! With dx = x1 - x2 and the slope s = (y1 - y2) / dx, a sum (x1, y1) and a term (x2, y2) give
//!
//! ```text
//! x3 = s² - x1 - x2          -y3 = s (x3 - x2) + y2
//! ```
//!
//! A sum stays in its lane from its first term to its last, so only terms are loaded, and nothing is stored between.
//!
//! A turn multiplies its dx together, and the next takes the inverse of that product apart, in the opposite order. It
//! does so a *block* of groups at a time, and has the block ready for the turn after before it leaves the first-level
//! cache. Each step is a plain loop of one or two products, which is all that the registers have room for.

mod ahead;
mod ladder;
mod ordered;
mod points;
mod slot;

use std::mem::{replace, swap};
use std::ops::Range;

use bytemuck::Zeroable;

use self::ahead::{Ahead, BlockTerms, prefetch_point};
use self::slot::Slot;
use super::field::Lanes;
use super::modulus::Modulus;
use super::vector::{Vector, ifma};
use crate::buffer::prefetch;
use crate::element::coordinate::Coordinate;
use crate::interface::batch::{BATCH_LEN_MAX, Batch, LANES};

type Point<const W: usize> = [[u64; W]; 2];

/// The groups in a block.
const BLOCK_LEN: usize = 16;

/// A slot for each group.
pub(crate) const fn scratch_lines(limbs: usize) -> usize {
    4 * limbs * BATCH_LEN_MAX / LANES
}

/// Does the batch. False, with any sums written, if it may hold a doubling, a cancellation or a point at infinity.
pub(crate) fn sum<F, const N: usize, const W: usize>(batch: &mut Batch<Point<W>>) -> bool
where
    F: Modulus<N> + Coordinate<Words = [u64; W]>,
{
    // The bounds that are asserted do not hold for damaged points.
    if cfg!(debug_assertions) && is_damaged::<F, W>(batch) {
        return false;
    }
    let scratch = std::mem::take(&mut batch.scratch);
    let slots = bytemuck::cast_slice_mut(&mut scratch[..4 * N * batch.groups.len()]);
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    let is_done = unsafe { Adder::<F, N, W>::run(batch, slots) };
    batch.scratch = scratch;
    is_done
}

fn is_damaged<F: Coordinate<Words = [u64; W]>, const W: usize>(batch: &Batch<Point<W>>) -> bool {
    let terms = batch.groups.iter().flat_map(|group| (0..group.len).flat_map(|turn| group.terms(batch.terms, turn)));
    terms.flat_map(|term| batch.points[term.index()]).any(|words| F::from_words(words).words() != words)
}

struct Adder<'a, 'b, F, const N: usize, const W: usize> {
    batch: &'a mut Batch<'b, Point<W>>,
    slots: &'a mut [Slot<F, N>],
    /// Of the dx of the coming turn so far. Even and odd groups have one each, so that none waits for the one before.
    products: [Lanes<F, N>; 2],
    /// In each lane, the least of the lowest limbs of every term's y. Only infinity is likely to make it zero.
    lowest_y: Vector,
}

/// Some groups in one turn.
#[derive(Clone, Default)]
struct Block {
    groups: Range<usize>,
    /// The groups before this one have a term in the next turn too.
    going_on: usize,
    turn: u32,
}

/// The blocks of one turn. Each turn goes the other way.
fn blocks<P>(batch: &Batch<P>, turn: u32) -> impl Iterator<Item = Block> + use<P> {
    let (groups, next_groups) = (batch.groups_in(turn), batch.groups_in(turn + 1));
    let count = groups.div_ceil(BLOCK_LEN);
    (0..count).map(move |index| {
        let first = BLOCK_LEN * if turn % 2 == 1 { count - 1 - index } else { index };
        let end = groups.min(first + BLOCK_LEN);
        Block { groups: first..end, going_on: next_groups.clamp(first, end), turn }
    })
}

impl<'b, F: Modulus<N> + Coordinate, const N: usize, const W: usize> Adder<'_, 'b, F, N, W> {
    ifma! {
        fn run(batch: &mut Batch<Point<W>>, slots: &mut [Slot<F, N>]) -> bool {
            let turns = batch.groups.first().map_or(0, |longest| longest.len);
            let blocks = Vec::from_iter((1..turns).flat_map(|turn| blocks(batch, turn)).chain([Block::default()]));
            let one = [Lanes::splat(&F::R); 2];
            let mut adder = Adder { batch, slots, products: one, lowest_y: Vector::splat(!0) };
            adder.start();
            let mut both_terms: [BlockTerms; 2] = Zeroable::zeroed();
            let [mut terms, mut next_terms] = both_terms.each_mut();
            adder.ahead(&blocks[0], terms).finish();
            let (mut turn, mut inverses) = (0, one);
            for [block, next] in blocks.array_windows() {
                if replace(&mut turn, block.turn) != block.turn {
                    let Some(of_turn) = invert(replace(&mut adder.products, one)) else {
                        return false;
                    };
                    inverses = of_turn;
                }
                adder.add(block, terms, &mut inverses, adder.ahead(next, next_terms));
                swap(&mut terms, &mut next_terms);
            }
            adder.lowest_y.nonzero() == u8::MAX
        }

        /// Makes each sum its first term, and prepares turn 1. It has little to do but wait for memory, so it asks for
        /// the lists of terms well ahead, and for their points half as far.
        #[inline(never)]
        fn start(&mut self) {
            let Batch { points, terms, groups, .. } = *self.batch;
            for ahead in 0..groups.len() + BLOCK_LEN {
                if let Some(group) = groups.get(ahead) {
                    for start in group.starts {
                        prefetch(terms.as_ptr().wrapping_add(start as usize));
                        prefetch(terms.as_ptr().wrapping_add(start as usize + group.len as usize - 1));
                    }
                }
                if let Some(group) = groups.get(ahead.wrapping_sub(BLOCK_LEN / 2)) {
                    for turn in 0..group.len.min(2) {
                        group.terms(terms, turn).iter().for_each(|&term| prefetch_point(points, term));
                    }
                }
                let Some(index) = ahead.checked_sub(BLOCK_LEN) else { continue };
                let (group, slot) = (&groups[index], &mut self.slots[index]);
                let [x, y] = points::load(points, &group.terms(terms, 0), &mut self.lowest_y);
                let sum = [x, Lanes::p_times::<1>() - y];
                if group.len > 1 {
                    slot.prepare(sum, points::load(points, &group.terms(terms, 1), &mut self.lowest_y));
                    slot.multiply(&mut self.products[index % 2]);
                } else {
                    points::store(sum, &mut self.batch.sums[index]);
                }
            }
        }

        /// Ends a block's additions. Then it prepares those of the next turn, whose `terms` it is given, and stores the
        /// sums that have no more.
        #[inline(never)]
        fn add(&mut self, block: &Block, terms: &BlockTerms, inverses: &mut [Lanes<F, N>; 2], ahead: Ahead<W>) {
            let (mut ahead, points, slots) = (ahead, self.batch.points, &mut self.slots[block.groups.clone()]);
            for (index, slot) in slots.iter_mut().enumerate().rev() {
                ahead.step();
                slot.find_slope(&mut inverses[index % 2]);
            }
            for slot in slots.iter_mut() {
                ahead.step();
                slot.find_x();
            }
            let (going_on, ending) = slots.split_at_mut(block.going_on - block.groups.start);
            let mut lowest_y = self.lowest_y;
            for (slot, terms) in going_on.iter_mut().zip(terms) {
                ahead.step();
                slot.prepare(slot.sum(), points::load(points, terms, &mut lowest_y));
            }
            self.lowest_y = lowest_y;
            for (index, slot) in going_on.iter_mut().enumerate() {
                ahead.step();
                slot.multiply(&mut self.products[index % 2]);
            }
            for (slot, sums) in ending.iter().zip(&mut self.batch.sums[block.going_on..]) {
                points::store(slot.sum(), sums);
            }
            ahead.finish();
        }
    }

    /// What fetches the terms that `block` will prepare.
    fn ahead<'f>(&self, block: &Block, found: &'f mut BlockTerms) -> Ahead<'f, W>
    where
        'b: 'f,
    {
        let Batch { points, terms, groups, .. } = *self.batch;
        let groups = &groups[block.groups.start..block.going_on];
        Ahead { points, terms, groups, turn: block.turn as usize + 1, found, len: 0 }
    }
}

ifma! {
    /// Minus the inverses of sixteen lanes, for one inversion. None if any lane is zero.
    #[inline(never)]
    fn invert<F: Modulus<N> + Coordinate, const N: usize>([a, b]: [Lanes<F, N>; 2]) -> Option<[Lanes<F, N>; 2]> {
        let (a, b) = (a.carry(), b.carry());
        let (mut all, mut others) = ((a * b).carry(), Lanes::splat(&F::R));
        for bit in [1, 2, 4] {
            let partner = all.permute(Vector::new(std::array::from_fn(|lane| lane as u64 ^ bit)));
            (all, others) = ((all * partner).carry(), (others * partner).carry());
        }
        let inverse = -F::from_limbs(all.canonical().lane(0)).inverse_quickly()?;
        let inverses = (others * Lanes::splat(&inverse.to_limbs())).carry();
        Some([(inverses * b).carry(), (inverses * a).carry()])
    }
}
