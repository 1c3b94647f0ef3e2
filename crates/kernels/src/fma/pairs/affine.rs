//! A batch of additions on pairs, by the passes of [the adder on whole elements](crate::fma::affine).
//!
//! Here dx is x1 - x2, and a slot's `dx` holds x3 once that is known.

use ark_bls12_381::Fq;
use ark_ff::Field;
use bytemuck::Zeroable;

use super::Point;
use super::field::{COORDINATE, Kept, Pair};
use super::words::{decode, encode};
use crate::buffer::{Line, prefetch_soon};
use crate::element::coordinate::Coordinate;
use crate::fma::affine::{CHAINS, LOAD_AHEAD, Pass};
use crate::fma::limb::Limb;
use crate::fma::vector::{Vector, in_lanes, unroll};
use crate::fma::words;
use crate::interface::batch::{Addition, BATCH_LEN_MAX, Batch, LANES};

type Slot<V> = crate::fma::affine::Slot<V, 8>;

/// A difference of coordinates, in tenths of A.
const DIFFERENCE: i64 = 13;
/// A product of those.
const CHAIN: i64 = 66;
/// A slope.
const SLOPE: i64 = 115;

pub(super) const SCRATCH_LINES: usize = BATCH_LEN_MAX * size_of::<Slot<f64>>() / size_of::<Line>();

/// Does a batch. False, with no sum written, if it may hold a doubling, a cancellation or a point at infinity.
pub(super) fn add<V: Vector>(batch: &mut Batch<Point>) -> bool {
    let additions = batch.groups.as_flattened();
    let bytes = additions.len() / V::LANES * size_of::<Slot<V>>();
    let slots = bytemuck::cast_slice_mut(&mut bytemuck::must_cast_slice_mut::<_, u8>(batch.scratch)[..bytes]);
    let (of_bases, of_sums) = additions.split_at(batch.base_groups * LANES);
    let (base_slots, sum_slots) = slots.split_at_mut(of_bases.len() / V::LANES);
    if !load::<V>(batch.sums, batch.bases, of_bases, base_slots) || !load(batch.sums, batch.sums, of_sums, sum_slots) {
        return false;
    }
    let Some(inverses) = invert(multiply::<V, DIFFERENCE, CHAIN>(slots, from_elements(&[Fq::ONE]), Pass::forward()))
    else {
        return false;
    };
    multiply::<V, CHAIN, SLOPE>(slots, inverses, Pass::backward(batch.sums, batch.bases, batch.ahead));
    finish(slots, additions, batch.sums);
    true
}

/// Multiplies each rise by its chain, and then the chain by dx. The constants bound the rises.
fn multiply<V: Vector, const BEFORE: i64, const AFTER: i64>(
    slots: &mut [Slot<V>],
    mut chains: [Kept<V>; CHAINS],
    pass: Pass<6>,
) -> [Kept<V>; CHAINS] {
    in_lanes!(V, {
        for turn in 0..slots.len() {
            let index = pass.take_turn::<V>(turn, slots.len());
            let (slot, chain) = (&mut slots[index], &mut chains[index % CHAINS]);
            let shared = Pair::recall(chain, CHAIN).share();
            *chain = shared.times(Pair::recall(&slot.dx, DIFFERENCE)).keep(CHAIN);
            slot.rise = shared.times(Pair::recall(&slot.rise, BEFORE)).keep(AFTER);
        }
        chains
    })
}

/// Loads the points and takes their differences. False if some y may be zero.
fn load<V: Vector>(sums: &[Point], sources: &[Point], additions: &[Addition], slots: &mut [Slot<V>]) -> bool {
    in_lanes!(V, {
        let mut later = additions.chunks_exact(V::LANES).skip(LOAD_AHEAD);
        for (additions, slot) in additions.chunks_exact(V::LANES).zip(slots) {
            if let Some(later) = later.next() {
                unroll!(lane in 0..V::LANES => prefetch_soon(sums.as_ptr().wrapping_add(later[lane].target())));
                unroll!(lane in 0..V::LANES => prefetch_soon(sources.as_ptr().wrapping_add(later[lane].source())));
            }
            let (mut firsts, mut seconds) = const { ([&[[0; 6]; 2]; LANES], [&[[0; 6]; 2]; LANES]) };
            unroll!(lane in 0..V::LANES => {
                (firsts[lane], seconds[lane]) = (&sums[additions[lane].target()], &sources[additions[lane].source()]);
            });
            // Each coordinate is put away before the next is loaded, which spares registers.
            let x1 = load_coordinate::<V>(&firsts, 0);
            slot.x1 = x1.keep(COORDINATE);
            slot.dx = x1.minus(load_coordinate(&seconds, 0)).carry().keep(DIFFERENCE);
            let y1 = load_coordinate::<V>(&firsts, 1);
            slot.y1 = y1.keep(COORDINATE);
            let y2 = load_coordinate::<V>(&seconds, 1);
            let signs: V = bytemuck::pod_read_unaligned(bytemuck::must_cast_slice(additions));
            let signs = Limb::within(signs.and(V::splat(-0.0)).or(V::splat(1.0)), 1);
            slot.rise = y2.scale_add(-signs, y1).carry().keep(DIFFERENCE);
            // The square of an integer is below one only if it is zero, however it is rounded.
            let lowest = y1.0[0][0].lanes.mul(y2.0[0][0].lanes);
            if lowest.mul_add(lowest, V::splat(-1.0)).any_negative() {
                return false;
            }
        }
        true
    })
}

/// x, or y if `which` is 1, of each lane's point.
#[inline(always)]
fn load_coordinate<V: Vector>(points: &[&Point; LANES], which: usize) -> Pair<V> {
    // SAFETY: each address is that of a coordinate of six words.
    Pair::from_words(unsafe { words::load(|lane| points[lane][which].as_ptr()) })
}

/// A vector of elements for each chain. The last element fills the lanes that are left.
fn from_elements<V: Vector>(elements: &[Fq]) -> [Kept<V>; CHAINS] {
    let words = Vec::from_iter(elements.iter().map(|&element| encode(element)));
    let mut chains: [Kept<V>; CHAINS] = Zeroable::zeroed();
    in_lanes!(V, {
        for (index, chain) in chains.iter_mut().enumerate() {
            // SAFETY: each address is that of six words.
            let words = unsafe { words::load(|lane| words[(index * V::LANES + lane).min(words.len() - 1)].as_ptr()) };
            *chain = Pair::from_words(words).keep(CHAIN);
        }
    });
    chains
}

/// The inverse of each lane, for one inversion. None if any is zero.
fn invert<V: Vector>(chains: [Kept<V>; CHAINS]) -> Option<[Kept<V>; CHAINS]> {
    let words = &mut [[0u64; 6]; CHAINS * LANES][..CHAINS * V::LANES];
    in_lanes!(V, {
        for (words, chain) in words.chunks_exact_mut(V::LANES).zip(&chains) {
            let start = words.as_mut_ptr();
            // SAFETY: there are words for every lane.
            unsafe { words::store(|lane| start.add(lane).cast(), Pair::recall(chain, CHAIN).reduce().1) };
        }
    });
    let (mut elements, mut before) = (Vec::from_iter(words.iter().map(decode)), [Fq::ONE; CHAINS * LANES + 1]);
    for (index, element) in elements.iter().enumerate() {
        before[index + 1] = before[index] * element;
    }
    let mut inverse = before[elements.len()].inverse_quickly()?;
    for (element, before) in elements.iter_mut().zip(before).rev() {
        (*element, inverse) = (inverse * before, inverse * *element);
    }
    Some(from_elements(&elements))
}

/// Works out the sums from their slopes, and stores them.
fn finish<V: Vector>(slots: &mut [Slot<V>], additions: &[Addition], sums: &mut [Point]) {
    assert!(additions.iter().all(|addition| addition.target() < sums.len()));
    let start = sums.as_mut_ptr();
    in_lanes!(V, {
        for (slot, additions) in slots.iter_mut().zip(additions.chunks_exact(V::LANES)) {
            let x1 = Pair::recall(&slot.x1, COORDINATE);
            let both = x1.scale_add(Limb::constant(-2), Pair::recall(&slot.dx, DIFFERENCE));
            let (x3, words) = Pair::recall(&slot.rise, SLOPE).square().scale_add(Limb::constant(1), both).reduce();
            slot.dx = x3.keep(COORDINATE);
            // SAFETY: each target is a point of `sums`.
            unsafe { words::store(|lane| start.add(additions[lane].target()).cast(), words) };
        }
    });
    in_lanes!(V, {
        for (slot, additions) in slots.iter().zip(additions.chunks_exact(V::LANES)) {
            let run = Pair::recall(&slot.x1, COORDINATE).minus(Pair::recall(&slot.dx, COORDINATE));
            let product = Pair::recall(&slot.rise, SLOPE).times(run);
            let (_, words) = product.minus(Pair::recall(&slot.y1, COORDINATE)).reduce();
            // SAFETY: each target is a point of `sums`.
            unsafe { words::store(|lane| start.add(additions[lane].target()).cast::<u64>().add(6), words) };
        }
    });
}

/// The curve's endomorphism, which multiplies each point's x by ω.
pub(super) fn rotate<V: Vector>(points: &mut [Point]) {
    in_lanes!(V, {
        for group in points.chunks_mut(V::LANES) {
            // Spare lanes repeat the last point.
            let (start, last) = (group.as_mut_ptr(), group.len() - 1);
            let place = |lane: usize| start.wrapping_add(lane.min(last)).cast::<u64>();
            // SAFETY: each place is the x of a point of the group.
            unsafe {
                let [c0, c1] = Pair::<V>::from_words(words::load(|lane| place(lane))).0;
                let zero = Pair::ZERO.0[0];
                words::store(place, Pair([zero, c0]).minus(Pair([c1, c1])).reduce().1);
            }
        }
    });
}
