//! A batch of point additions, a vector at a time.
//!
//! With dx = x2 - x1, dy = y2 - y1 and slope s = dy / dx, a sum is x3 = s² - x1 - x2, y3 = s (x1 - x3) - y1.
//! A forward pass multiplies the dx together, and a backward pass takes the inverse of that product apart.
//!
//! Coordinates stay in their stored form, which a slope does not see. Slopes are in lane form, so a slope times a
//! coordinate is in stored form again. Only a slope's square has to be shifted into it.

use std::marker::PhantomData;

use bytemuck::{Pod, Zeroable};

use super::field::{Bounds, Lanes};
use super::limb::Limb;
use super::modulus::{Modulus, power_of_two, resize};
use super::vector::{Vector, in_lanes, unroll};
use super::words;
use crate::buffer::{Line, prefetch_soon};
use crate::element::coordinate::Coordinate;
use crate::interface::batch::{Addition, Ahead, BATCH_LEN_MAX, Batch, LANES};

type Point<const W: usize> = [[u64; W]; 2];

/// Vectors take turns at this many chains of products, so that none waits for the one before.
pub(super) const CHAINS: usize = 2;

/// Points are fetched into the first-level cache this many vectors before they are loaded.
pub(super) const LOAD_AHEAD: usize = 2;

/// A coordinate, as it is cut from its words.
const COORDINATE: Bounds = Bounds { limb: 2001, value: 1001 };
/// A difference of coordinates, or a product of those.
const FACTOR: Bounds = Bounds { limb: 1001, value: 1001 };
/// dy, where y2 may have been negated.
const RISE: Bounds = Bounds { limb: 1001, value: 2001 };
/// A product with dy.
const SLOPE: Bounds = Bounds { limb: 1001, value: 1300 };

/// What each pass leaves for the next, for one vector of additions.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Slot<V, const N: usize> {
    pub x1: [V; N],
    pub y1: [V; N],
    pub dx: [V; N],
    /// First dy, then dy times the dx before it in its lane, and then the slope.
    pub rise: [V; N],
}

// SAFETY: four arrays of vectors, with no padding.
unsafe impl<V: Pod, const N: usize> Zeroable for Slot<V, N> {}
// SAFETY: as above.
unsafe impl<V: Pod, const N: usize> Pod for Slot<V, N> {}

/// One of the two passes over a batch. They do the same arithmetic, so they share a loop, which is compiled once.
pub(super) struct Pass<'a, const W: usize> {
    is_backward: bool,
    sums: &'a [Point<W>],
    bases: &'a [Point<W>],
    ahead: Ahead<'a>,
}

impl<'a, const W: usize> Pass<'a, W> {
    /// Multiplies the dx together.
    pub(super) fn forward() -> Self {
        Self { is_backward: false, sums: &[], bases: &[], ahead: Ahead::default() }
    }

    /// Takes the inverses apart into slopes. This pass makes little use of memory, so it fetches for the next batch.
    pub(super) fn backward(sums: &'a [Point<W>], bases: &'a [Point<W>], ahead: Ahead<'a>) -> Self {
        Self { is_backward: true, sums, bases, ahead }
    }

    /// Does a turn's share of the fetching, and says which of `len` slots has that turn.
    #[inline(always)]
    pub(super) fn take_turn<V: Vector>(&self, turn: usize, len: usize) -> usize {
        if let Some(later) = self.ahead.additions.get(turn * V::LANES..(turn + 1) * V::LANES) {
            unroll!(lane in 0..V::LANES => Self::prefetch::<V>(self.bases, later[lane].source()));
            unroll!(lane in 0..V::LANES => Self::prefetch::<V>(self.sums, later[lane].target()));
        }
        if let Some(word) = self.ahead.words.get(turn * (size_of::<Line>() / 4)) {
            V::prefetch(word);
        }
        if self.is_backward { len - 1 - turn } else { turn }
    }

    #[inline(always)]
    fn prefetch<V: Vector>(points: &[Point<W>], index: usize) {
        for line in 0..size_of::<Point<W>>().div_ceil(size_of::<Line>()) {
            V::prefetch(points.as_ptr().wrapping_add(index).wrapping_byte_add(line * size_of::<Line>()));
        }
    }
}

/// The additions on a curve over the field `F`, whose elements take `N` limbs and `W` words.
pub(super) struct Adder<V, F, const N: usize, const W: usize>(PhantomData<(V, F)>);

impl<V: Vector, F: Modulus<N> + Coordinate<Words = [u64; W]>, const N: usize, const W: usize> Adder<V, F, N, W> {
    pub(super) const SCRATCH_LINES: usize = BATCH_LEN_MAX / V::LANES * size_of::<Slot<V, N>>() / size_of::<Line>();

    /// Does a batch whose coordinates are stored times 2^FORM_BITS. False, with no sum written, if it may hold a
    /// doubling, a cancellation, a point at infinity, or a coordinate above p.
    pub(super) fn add<const FORM_BITS: u32>(batch: &mut Batch<Point<W>>) -> bool {
        let additions = batch.groups.as_flattened();
        let bytes = additions.len() / V::LANES * size_of::<Slot<V, N>>();
        let slots = bytemuck::cast_slice_mut(&mut bytemuck::must_cast_slice_mut::<_, u8>(batch.scratch)[..bytes]);
        let (of_bases, of_sums) = additions.split_at(batch.base_groups * LANES);
        let (base_slots, sum_slots) = slots.split_at_mut(of_bases.len() / V::LANES);
        if !Self::load(batch.sums, batch.bases, of_bases, base_slots)
            || !Self::load(batch.sums, batch.sums, of_sums, sum_slots)
        {
            return false;
        }
        let ones = in_lanes!(V, [Lanes::<V, F, N>::constant(F::JUMPS[0]).keep(FACTOR); CHAINS]);
        let Some(inverses) = Self::invert(Self::multiply(slots, ones, Pass::forward())) else {
            return false;
        };
        Self::multiply(slots, inverses, Pass::backward(batch.sums, batch.bases, batch.ahead));
        Self::finish::<FORM_BITS>(slots, additions, batch.sums);
        true
    }

    /// Loads the points and takes their differences. False if some y may be zero, or some coordinate is above p.
    fn load(sums: &[Point<W>], sources: &[Point<W>], additions: &[Addition], slots: &mut [Slot<V, N>]) -> bool {
        in_lanes!(V, {
            let mut later = additions.chunks_exact(V::LANES).skip(LOAD_AHEAD);
            for (additions, slot) in additions.chunks_exact(V::LANES).zip(slots) {
                if let Some(later) = later.next() {
                    unroll!(lane in 0..V::LANES => prefetch_soon(sums.as_ptr().wrapping_add(later[lane].target())));
                    unroll!(lane in 0..V::LANES => prefetch_soon(sources.as_ptr().wrapping_add(later[lane].source())));
                }
                let [x1, y1] = Self::load_points(|lane| &sums[additions[lane].target()]);
                let [x2, y2] = Self::load_points(|lane| &sources[additions[lane].source()]);
                let [p_top, one] = [Limb::constant(F::P[N - 1]), Limb::constant(1)];
                let x_room = (p_top - x1.0[N - 1]).lanes.or((p_top - x2.0[N - 1]).lanes);
                let y_room = (p_top - y1.0[N - 1]).lanes.or((p_top - y2.0[N - 1]).lanes);
                if x_room.or(y_room).or((y1.0[0] - one).lanes).or((y2.0[0] - one).lanes).any_negative() {
                    return false;
                }
                // An addition's top bit says that it subtracts, and is where a double has its sign.
                let signs: V = bytemuck::pod_read_unaligned(bytemuck::must_cast_slice(additions));
                let signs = Limb::within(signs.and(V::splat(-0.0)).or(V::splat(1.0)), 1);
                slot.x1 = x1.keep(COORDINATE);
                slot.y1 = y1.keep(COORDINATE);
                slot.dx = (x2 - x1).carry().keep(FACTOR);
                slot.rise = y2.scale_add(signs, -y1).carry().keep(RISE);
            }
            true
        })
    }

    /// The caller must check that the top limbs are no more than that of p, before it relies on their ranges.
    #[inline(always)]
    fn load_points<'a>(point: impl Fn(usize) -> &'a Point<W>) -> [Lanes<V, F, N>; 2] {
        // SAFETY: each address is that of a coordinate of `W` words.
        let [x, y] = unsafe {
            [words::load::<V, W>(|lane| point(lane)[0].as_ptr()), words::load::<V, W>(|lane| point(lane)[1].as_ptr())]
        };
        [Lanes::from_words(x, 0), Lanes::from_words(y, 0)]
    }

    /// R² over each product, for one inversion. None if any is zero.
    fn invert(mut chains: [[V; N]; CHAINS]) -> Option<[[V; N]; CHAINS]> {
        let words = &mut [[0; W]; CHAINS * LANES][..CHAINS * V::LANES];
        in_lanes!(V, {
            for (words, products) in words.chunks_exact_mut(V::LANES).zip(&chains) {
                let start = words.as_mut_ptr();
                let products = Lanes::<V, F, N>::recall(products, FACTOR).to_words::<W>();
                // SAFETY: there are words for every lane.
                unsafe { words::store(|lane| start.add(lane).cast(), products) };
            }
        });
        let mut before = [F::ONE; CHAINS * LANES + 1];
        for (index, &words) in words.iter().enumerate() {
            before[index + 1] = before[index] * F::from_words(words);
        }
        // Arkworks inverts words w to 2^(128 W) / w. These words turn that factor into R².
        let correction = const { resize(power_of_two(F::WORDS, (2 * F::BITS as usize * N - 64 * W) as i32)) };
        let mut inverse = before[words.len()].inverse_quickly()? * F::from_words(correction);
        for (words, before) in words.iter_mut().zip(before).rev() {
            let product = F::from_words(*words);
            *words = (inverse * before).words();
            inverse *= product;
        }
        in_lanes!(V, {
            for (words, inverses) in words.chunks_exact(V::LANES).zip(&mut chains) {
                // SAFETY: there are words for every lane.
                let words = unsafe { words::load::<V, W>(|lane| words[lane].as_ptr()) };
                *inverses = Lanes::<V, F, N>::from_words(words, 0).carry().keep(FACTOR);
            }
        });
        Some(chains)
    }

    /// Multiplies each rise by its chain, and then the chain by dx.
    fn multiply(slots: &mut [Slot<V, N>], mut chains: [[V; N]; CHAINS], pass: Pass<W>) -> [[V; N]; CHAINS] {
        in_lanes!(V, {
            for turn in 0..slots.len() {
                let index = pass.take_turn::<V>(turn, slots.len());
                let (slot, chain) = (&mut slots[index], &mut chains[index % CHAINS]);
                let shared = Lanes::<V, F, N>::recall(chain, FACTOR).share();
                *chain = shared.times(Lanes::recall(&slot.dx, FACTOR)).keep(FACTOR);
                slot.rise = shared.times(Lanes::recall(&slot.rise, RISE)).keep(SLOPE);
            }
            chains
        })
    }

    /// Works out the sums from their slopes, and stores them with coordinates below p.
    fn finish<const FORM_BITS: u32>(slots: &mut [Slot<V, N>], additions: &[Addition], sums: &mut [Point<W>]) {
        in_lanes!(V, {
            for slot in slots.iter_mut() {
                let slope = Lanes::<V, F, N>::recall(&slot.rise, SLOPE);
                // x1 - x3 = 3 x1 + dx - s².
                let addend =
                    Lanes::recall(&slot.x1, COORDINATE).scale_add(Limb::constant(3), Lanes::recall(&slot.dx, FACTOR));
                slot.dx = slope.square().shifted_from(FORM_BITS - F::BITS * N as u32, addend).keep(FACTOR);
            }
            for slot in slots.iter_mut() {
                let slope = Lanes::<V, F, N>::recall(&slot.rise, SLOPE);
                slot.rise = (slope * Lanes::recall(&slot.dx, FACTOR)).keep(SLOPE);
            }
            for (slot, additions) in slots.iter().zip(additions.chunks_exact(V::LANES)) {
                let x3 = Lanes::<V, F, N>::recall(&slot.x1, COORDINATE) - Lanes::recall(&slot.dx, FACTOR);
                let y3 = Lanes::<V, F, N>::recall(&slot.rise, SLOPE) - Lanes::recall(&slot.y1, COORDINATE);
                assert!(additions.iter().all(|addition| addition.target() < sums.len()));
                let start = sums.as_mut_ptr();
                // SAFETY: each target is a point of `sums`. Lanes with the same target have the same addition.
                unsafe {
                    let target = |lane: usize| start.add(additions[lane].target()).cast::<u64>();
                    words::store(target, x3.to_words::<W>());
                    words::store(|lane| target(lane).add(W), y3.to_words::<W>());
                }
            }
        });
    }

    /// The curve's endomorphism, which multiplies each point's x by β.
    pub(super) fn rotate(points: &mut [Point<W>], beta: F) {
        let lane_one = const { resize(power_of_two(F::WORDS, (F::BITS as usize * N) as i32)) };
        let beta = (beta * F::from_words(lane_one)).words();
        in_lanes!(V, {
            // SAFETY: there are `W` words.
            let beta = unsafe { words::load::<V, W>(|_| beta.as_ptr()) };
            let beta = Lanes::<V, F, N>::from_words(beta, 0).carry().reduce().spread();
            for group in points.chunks_mut(V::LANES) {
                // Spare lanes repeat the last point.
                let (start, last) = (group.as_mut_ptr(), group.len() - 1);
                let place = |lane: usize| start.wrapping_add(lane.min(last)).cast::<u64>();
                // SAFETY: each place is the x of a point of the group.
                unsafe {
                    let x = Lanes::<V, F, N>::cut(words::load::<V, W>(|lane| place(lane)), 0).carry().reduce();
                    words::store(place, x.times(&beta).to_words::<W>());
                }
            }
        });
    }
}
