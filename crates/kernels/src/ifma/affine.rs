//! A batch of point additions, eight at a time. Nearly all of an MSM is spent in this file's two loops.
//!
//! With dx = x2 - x1, dy = y2 - y1 and slope s = dy / dx, a sum is x3 = s^2 - x1 - x2, y3 = s (x1 - x3) - y1.
//! The forward pass multiplies the dx together, and the backward pass takes the inverse of that product apart.
//! The six products of an addition come in three pairs with a factor in common, so each pair shares a [`Ladder`].
//!
//! The processor multiplies on some pipes, and shuffles and shifts on others. The compiler keeps to the order of the
//! source, so both loops are pipelined by hand: between the rungs of one group's products go the loads, carries and
//! stores of its neighbours.
//!
//! Bounds, in multiples of p: a stored coordinate is below 3.7, a difference below 10, and a product below N + 1.

use std::arch::x86_64::*;
use std::mem::swap;

use bytemuck::{Pod, Zeroable};

use super::field::Lanes;
use super::ladder::{Ladder, Product};
use super::modulus::{LIMB_BITS, Modulus, times};
use super::transpose::{load_quads, store_quads};
use super::vector::{Vector, each, ifma};
use crate::msm::batch::{Addition, Batch, LANES};
use crate::msm::coordinate::Coordinate;

/// Offsets are worked out in 32 bits, which is enough for 2^25 points.
const ARRAY_BYTES_MAX: usize = 1 << 32;

type Point<const W: usize> = [[u64; W]; 2];
type Group = [Addition; LANES];

/// What the forward pass leaves for the backward pass, for one group.
#[derive(Clone, Copy)]
#[repr(C)]
struct Slot<F, const N: usize> {
    /// 4p - x1, loose.
    minus_x: Lanes<F, N>,
    /// 5p - y1, loose.
    minus_y: Lanes<F, N>,
    /// Carried.
    dx: Lanes<F, N>,
    /// dy, and once the forward pass is through, dy times the dx before it in its chain. Rippled.
    rise: Lanes<F, N>,
}

// SAFETY: four arrays of vectors, with no padding.
unsafe impl<F, const N: usize> Zeroable for Slot<F, N> {}
// SAFETY: as above.
unsafe impl<F: Copy + 'static, const N: usize> Pod for Slot<F, N> {}

/// Does the batch. False, with no sum written, if it may hold a doubling, a cancellation or a point at infinity.
pub(crate) fn add<F, const N: usize, const W: usize>(batch: &mut Batch<Point<W>>) -> bool
where
    F: Modulus<N> + Coordinate,
{
    if size_of_val(batch.sums).max(size_of_val(batch.bases)) > ARRAY_BYTES_MAX {
        return false;
    }
    let scratch = std::mem::take(&mut batch.scratch);
    let slots = bytemuck::cast_slice_mut::<_, Slot<F, N>>(&mut scratch[..4 * N * (batch.groups.len() + 1)]);
    let (of_bases, of_sums) = batch.groups.split_at(batch.base_groups);
    // SAFETY: the backend runs only where the processor has the features, and the indices are checked first.
    let done = unsafe {
        check_indices(of_bases, batch.sums.len(), batch.bases.len());
        check_indices(of_sums, batch.sums.len(), batch.sums.len());
        let inverses = forward(batch, slots).and_then(|products| invert(products));
        inverses.map(|inverses| backward(batch, slots, inverses)).is_some()
    };
    batch.scratch = scratch;
    done
}

ifma! {
    fn check_indices(groups: &[Group], targets: usize, sources: usize) {
        let mut largest = _mm512_setzero_si512();
        for group in groups {
            largest = _mm512_max_epu32(largest, (bytemuck::must_cast::<_, Vector>(*group) & Vector::splat(!0 >> 1)).0);
        }
        let largest: Group = bytemuck::must_cast(Vector(largest));
        assert!(groups.is_empty() || largest.iter().all(|a| a.target() < targets && a.source() < sources));
    }

    /// Fills the slots. Gives the products of the dx, in two chains that groups take in turn, the last group's first.
    ///
    /// # Safety
    /// There must be at least one group, and its indices must be in bounds.
    #[inline(never)]
    unsafe fn forward<F: Modulus<N>, const N: usize, const W: usize>(
        batch: &Batch<Point<W>>,
        slots: &mut [Slot<F, N>],
    ) -> Option<[Lanes<F, N>; 2]> {
        let mut products = [Lanes::splat(&F::R); 2];
        let [mut product, mut other] = products.each_mut();
        let (mut lowest_y, last) = (Vector::splat(!0), batch.groups.len() - 1);
        // SAFETY: the caller's promise.
        unsafe { each!(part in 0..4 => Operands::of(batch, 0).load(part, &mut slots[0], &mut lowest_y)) };
        for index in 0..=last {
            let [slot, next, ..] = &mut slots[index..] else { unreachable!("there is a slot past the last group's") };
            let operands = Operands::of(batch, last.min(index + 1));
            let mut ladder = Ladder::new(*product);
            let (mut longer, mut rise) = (Product::new(), Product::new());
            each!(rung in 0..N => {
                let factor = ladder.rung(rung);
                longer.add(rung, &factor, &slot.dx);
                rise.add(rung, &factor, &slot.rise);
                // SAFETY: the caller's promise.
                unsafe { operands.load(rung, next, &mut lowest_y) };
            });
            (*product, slot.rise) = (longer.finish(), rise.finish().ripple());
            swap(&mut product, &mut other);
        }
        (lowest_y.nonzero() == u8::MAX).then_some([*other, *product])
    }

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
        Some([inverses * b, inverses * a])
    }

    /// Writes the sums. The inverses are negated, and so are the slopes: y3 = -s (x3 - x1) - y1 takes fewer steps.
    ///
    /// # Safety
    /// As for `forward`.
    #[inline(never)]
    unsafe fn backward<F: Modulus<N>, const N: usize, const W: usize>(
        batch: &mut Batch<Point<W>>,
        slots: &[Slot<F, N>],
        mut inverses: [Lanes<F, N>; 2],
    ) {
        let [mut inverse, mut other] = inverses.each_mut();
        let mut slopes = [[Lanes::ZERO; N]; 2];
        let [mut slope_rungs, mut earlier_rungs] = slopes.each_mut();
        let (mut x, mut y, mut x_words) = (Lanes::<F, N>::ZERO, Lanes::<F, N>::ZERO, const { [Vector::ZERO; W] });
        let last = batch.groups.len() - 1;
        // Each turn starts one group, takes the one before to its y, and stores the one before that. The first two
        // turns store rubbish in the sums of the last group, which the third overwrites.
        for turn in 0..last + 3 {
            let [slot, earlier] = [&slots[last.saturating_sub(turn)], &slots[last.min((last + 1).saturating_sub(turn))]];
            let targets = addresses(batch.sums.as_mut_ptr(), &batch.groups[last.min(last + 2 - turn)], TARGET);
            fetch_ahead(batch, turn);

            let y_words = pack::<F, N, W>(lift(y).ripple());
            let mut ladder = Ladder::new(*inverse);
            let (mut slope, mut shorter, mut run) = (Product::new(), Product::new(), Lanes::ZERO);
            each!(rung in 0..N => {
                let factor = ladder.rung(rung);
                slope.add(rung, &factor, &slot.rise);
                shorter.add(rung, &factor, &slot.dx);
                match rung {
                    // SAFETY: the caller's promise.
                    1 => unsafe { store(&targets, W, y_words) },
                    // SAFETY: the caller's promise.
                    2 => unsafe { store(&targets, 0, x_words) },
                    3 => x = lift(x),
                    4 => run = (x + earlier.minus_x).ripple(),
                    _ => {}
                }
            });
            let slope = slope.finish();
            *inverse = shorter.finish();
            x_words = pack(x.ripple());

            let mut ladder = Ladder::new(slope);
            let mut square = Product::plus(slot.minus_x + slot.minus_x - slot.dx);
            let mut height = Product::plus(earlier.minus_y);
            each!(rung in 0..N => {
                height.add(rung, &earlier_rungs[rung], &run);
                slope_rungs[rung] = ladder.rung(rung);
                square.add(rung, &slope_rungs[rung], &slope_rungs[0]);
            });
            (y, x) = (height.finish(), square.finish());
            swap(&mut inverse, &mut other);
            swap(&mut slope_rungs, &mut earlier_rungs);
        }
    }
}

/// Where the points of a group lie.
struct Operands<'a, const W: usize> {
    group: &'a Group,
    sums: *const Point<W>,
    sources: *const Point<W>,
}

impl<'a, const W: usize> Operands<'a, W> {
    #[inline(always)]
    fn of(batch: &Batch<'a, Point<W>>, index: usize) -> Self {
        let sources = if index < batch.base_groups { batch.bases.as_ptr() } else { batch.sums.as_ptr() };
        Self { group: &batch.groups[index], sums: batch.sums.as_ptr(), sources }
    }

    /// Does one of the four parts of filling a slot.
    ///
    /// # Safety
    /// The group's indices must be in bounds.
    #[inline(always)]
    unsafe fn load<F: Modulus<N>, const N: usize>(&self, part: usize, slot: &mut Slot<F, N>, lowest_y: &mut Vector) {
        let from = match part {
            0 | 1 => addresses(self.sums.cast_mut(), self.group, TARGET),
            2 | 3 => addresses(self.sources.cast_mut(), self.group, SOURCE),
            _ => return,
        };
        // SAFETY: the caller's promise.
        let value = unsafe { load::<F, N, W>(&from, part % 2 * W) };
        if part % 2 == 1 {
            *lowest_y = lowest_y.min(value.0[0]);
        }
        match part {
            0 => slot.minus_x = Lanes::p_times::<4>() - value,
            1 => slot.minus_y = Lanes::p_times::<5>() - value,
            2 => slot.dx = (slot.minus_x + value).carry(),
            _ => {
                let subtract = bytemuck::must_cast::<_, Vector>(*self.group).negative();
                slot.rise = (slot.minus_y + value).blend(subtract, slot.minus_y - value).ripple();
            }
        }
    }
}

const TARGET: usize = 0;
const SOURCE: usize = 1;

/// The points that one half of each addition names. The product wraps, which drops the sign.
#[inline(always)]
fn addresses<const W: usize>(points: *mut Point<W>, group: &Group, half: usize) -> [*mut u64; 8] {
    let (halves, mut addresses) = (bytemuck::must_cast_ref::<_, [[u32; 2]; 8]>(group), const { [std::ptr::null_mut(); 8] });
    each!(lane in 0..8 => {
        let index = halves[lane][half];
        addresses[lane] = points.wrapping_byte_add(index.wrapping_mul(size_of::<Point<W>>() as u32) as usize).cast();
    });
    addresses
}

#[inline(always)]
fn fetch_ahead<const W: usize>(batch: &Batch<Point<W>>, turn: usize) {
    // SAFETY: a prefetch touches no memory, and any address will do.
    let fetch = |address: *const u64| unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) };
    let group = batch.ahead.additions.as_chunks().0.get(turn).unwrap_or(&batch.groups[0]);
    let sums = addresses(batch.sums.as_ptr().cast_mut(), group, TARGET);
    let bases = addresses(batch.bases.as_ptr().cast_mut(), group, SOURCE);
    each!(lane in 0..8 => {
        fetch(sums[lane]);
        fetch(bases[lane]);
        if W > 4 {
            fetch(sums[lane].wrapping_add(2 * W - 1));
            fetch(bases[lane].wrapping_add(2 * W - 1));
        }
    });
    let words = batch.ahead.words;
    fetch(words.as_ptr().wrapping_add(words.len().min(16 * turn)).cast());
}

/// Loads the coordinate that starts `offset` words into each point. One of six words takes two overlapping loads.
#[inline(always)]
unsafe fn load<F: Modulus<N>, const N: usize, const W: usize>(from: &[*mut u64; 8], offset: usize) -> Lanes<F, N> {
    let (mut words, mut points) = (const { [Vector::ZERO; W] }, const { [std::ptr::null(); 8] });
    each!(lane in 0..8 => points[lane] = from[lane].cast_const());
    each!(quad in 0..W.div_ceil(4) => {
        // SAFETY: the caller's promise.
        let loaded = unsafe { load_quads(&points, offset + quad * (W - 4)) };
        each!(k in 0..4 => words[quad * (W - 4) + k] = loaded[k]);
    });
    Lanes::from_words(&words)
}

#[inline(always)]
unsafe fn store<const W: usize>(to: &[*mut u64; 8], offset: usize, words: [Vector; W]) {
    each!(quad in 0..W.div_ceil(4) => {
        let at = quad * (W - 4);
        // SAFETY: the caller's promise.
        unsafe { store_quads(to, offset + at, [words[at], words[at + 1], words[at + 2], words[at + 3]]) };
    });
}

/// Joins rippled limbs into words.
#[inline(always)]
fn pack<F: Modulus<N>, const N: usize, const W: usize>(value: Lanes<F, N>) -> [Vector; W] {
    let mut words = const { [Vector::ZERO; W] };
    each!(word in 0..W => {
        let (limb, bit) = (64 * word / LIMB_BITS, 64 * word % LIMB_BITS);
        let (low, high) = (value.0[limb].shift_right(bit), value.0[limb + 1].shift_left(LIMB_BITS - bit));
        words[word] = select(LIMB_BITS - bit, low, high);
        if 2 * LIMB_BITS - bit < 64 {
            words[word] = select(2 * LIMB_BITS - bit, words[word], value.0[limb + 2].shift_left(2 * LIMB_BITS - bit));
        }
    });
    words
}

/// The lowest `bits` bits of `low`, under the others of `high`.
#[inline(always)]
fn select(bits: usize, low: Vector, high: Vector) -> Vector {
    // SAFETY: no memory is touched.
    Vector(unsafe { _mm512_ternarylogic_epi64::<0xe4>(low.0, high.0, Vector::splat((1 << bits) - 1).0) })
}

/// Brings a loose value from -4p to 14p into 0 to 3.7p, by the multiple of p that its top three bits pick.
#[inline(always)]
fn lift<F: Modulus<N>, const N: usize>(value: Lanes<F, N>) -> Lanes<F, N> {
    let table = const { Lanes::<F, N>::new(lift_table(F::P)) };
    value + table.permute(value.0[N - 1].shift_right(const { lift_shift(F::P) }))
}

/// The unit of those three bits, in the top limb: the power of two from 2p to 4p.
const fn lift_shift<const N: usize>(p: [u64; N]) -> usize {
    p[N - 1].ilog2() as usize + 2
}

const fn lift_table<const N: usize>(p: [u64; N]) -> [Vector; N] {
    /// More than the carries that a loose value has yet to pass to its top limb.
    const MARGIN: i64 = 1 << 8;
    let (mut table, mut units) = ([Vector::ZERO; N], -2);
    while units < 6 {
        let k = (MARGIN - (units << lift_shift(p))).div_euclid(p[N - 1] as i64) + 1;
        let (multiple, mut limb) = (times(p, k.unsigned_abs()), 0);
        while limb < N {
            let mut words = table[limb].words();
            words[units as usize % 8] = (k.signum() * multiple[limb] as i64) as u64;
            (table[limb], limb) = (Vector::new(words), limb + 1);
        }
        units += 1;
    }
    table
}
