//! Scalars in lanes: the way from arkworks' layout and back, and the reductions that keep them in bounds.
//!
//! Arkworks holds x 2^256 and lanes hold x 2^260, so loading is a shift by four bits and costs no product.
//! Bounds are in multiples of p.

use std::arch::x86_64::*;
use std::cell::RefCell;

use super::field::{Columns, Lanes, Spread};
use super::modulus::{LIMB_BITS, LIMB_MASK, Scalar};
use super::transpose::load_quads;
use super::vector::{Vector, each};

/// Eight scalars.
pub(super) type Scalars<F> = Lanes<F, 5>;

/// The bound of what [`Scalars::load`] gives.
pub(super) const LOADED_BOUND: u64 = 16;
/// The bound of what [`Scalars::shrink`] gives.
pub(super) const SHRUNK_BOUND: u64 = 2;
/// The bound of a product with a spread constant.
pub(super) const SCALED_BOUND: u64 = 6;

impl<F: Scalar> Scalars<F> {
    /// The greatest bound that a factor may have: 84 on BN254, 35 on BLS12-381.
    pub(super) const FACTOR_BOUND: u64 = (1 << LIMB_BITS) / (F::P[4] + 1);

    /// Gives carried lanes.
    #[inline(always)]
    pub(super) fn load(cells: &[F; 8]) -> Self {
        // SAFETY: eight scalars are 32 words, with no padding.
        let lines = unsafe { cells.as_ptr().cast::<[Vector; 4]>().read_unaligned() };
        let (a, b) = (transpose_four(lines[0], lines[1]), transpose_four(lines[2], lines[3]));
        let (low, high) = (zip::<4>(a[0], b[0]), zip::<4>(a[1], b[1]));
        Self::from_arkworks([low[0], low[1], high[0], high[1]])
    }

    /// As [`Self::load`], for scalars that lie anywhere.
    #[inline(always)]
    pub(super) fn load_each(cells: [&F; 8]) -> Self {
        let mut from = const { [std::ptr::null(); 8] };
        each!(lane in 0..8 => from[lane] = std::ptr::from_ref(cells[lane]).cast());
        // SAFETY: a scalar is four words.
        Self::from_arkworks(unsafe { load_quads(&from, 0) })
    }

    /// Takes what [`Self::shrink`] takes.
    #[inline(always)]
    pub(super) fn store(self, cells: &mut [F; 8]) {
        // SAFETY: as in `load`.
        unsafe { cells.as_mut_ptr().cast::<[Vector; 4]>().write_unaligned(self.lines()) }
    }

    /// The four cache lines of eight scalars in a row.
    #[inline(always)]
    fn lines(self) -> [Vector; 4] {
        let words = self.to_arkworks();
        let (low, high) = (zip::<4>(words[0], words[1]), zip::<4>(words[2], words[3]));
        let (a, b) = (transpose_four(low[0], high[0]), transpose_four(low[1], high[1]));
        [a[0], a[1], b[0], b[1]]
    }

    /// Two neighbours from each of eight rows, `stride` scalars apart. Each row goes to a lane.
    #[inline(always)]
    pub(super) fn load_across(cells: &[F], stride: usize) -> [Self; 2] {
        let (cells, mut lines) = (&cells[..7 * stride + 2], [Vector::ZERO; 8]);
        let start = cells.as_ptr();
        // SAFETY: two scalars are eight words, and the slice reaches past the last two.
        each!(row in 0..8 => lines[row] = unsafe { start.add(row * stride).cast::<Vector>().read_unaligned() });
        let [a, b, c, d, e, f, g, h] = transpose(lines);
        [Self::from_arkworks([a, b, c, d]), Self::from_arkworks([e, f, g, h])]
    }

    /// The reverse of [`Self::load_across`].
    #[inline(always)]
    pub(super) fn store_across(pair: [Self; 2], cells: &mut [F], stride: usize) {
        let ([a, b, c, d], [e, f, g, h]) = (pair[0].to_arkworks(), pair[1].to_arkworks());
        let (start, lines) = (cells[..7 * stride + 2].as_mut_ptr(), transpose([a, b, c, d, e, f, g, h]));
        // SAFETY: as in `load_across`.
        each!(row in 0..8 => unsafe { start.add(row * stride).cast::<Vector>().write_unaligned(lines[row]) });
    }

    /// The scalar in each lane.
    #[inline(always)]
    pub(super) fn to_array(self) -> [F; 8] {
        let mut cells = [F::ZERO; 8];
        self.store(&mut cells);
        cells
    }

    /// Takes a loose value below 4096 p whose limbs are within 2^62. Gives a carried one below 1.001 p: 10 IFMA.
    #[inline(always)]
    pub(super) fn shrink(self) -> Self {
        debug_assert!(self.is_below(4095));
        let rest = self.minus_p_times(self.quotient());
        debug_assert!(rest.is_below(SHRUNK_BOUND));
        rest
    }

    /// Never above the value over p, and below it by at most 1.001.
    #[inline(always)]
    fn quotient(self) -> Vector {
        // A carry of up to 2^10 may still come from the lower limbs, so subtract more than that.
        let top = self.0[4].shift_right_signed(10) - Vector::splat(2);
        let reciprocal = Vector::splat(const { ((1 << 94) / (F::P[4] as u128 + 1)) as u64 });
        Vector::ZERO.add_high(top.max_signed(Vector::ZERO), reciprocal).shift_right(32)
    }

    /// The difference must lie in 0..2^260, since it is found as a sum with q (2^260 - p).
    #[inline(always)]
    fn minus_p_times(mut self, q: Vector) -> Self {
        let negated = Self::splat(&const { negated(F::P) });
        each!(i in 0..5 => self.0[i] = self.0[i].add_low(q, negated.0[i]));
        each!(i in 1..5 => self.0[i] = self.0[i].add_high(q, negated.0[i - 1]));
        self = self.carry();
        self.0[4] = self.0[4] & Vector::splat(LIMB_MASK);
        self
    }

    #[inline(always)]
    fn from_arkworks(words: [Vector; 4]) -> Self {
        let mut limbs = [words[0].shift_left(4); 5];
        each!(i in 1..4 => limbs[i] = words[i - 1].shift_right(60 - 12 * i) | words[i].shift_left(4 + 12 * i));
        each!(i in 0..4 => limbs[i] = limbs[i] & Vector::splat(LIMB_MASK));
        limbs[4] = words[3].shift_right(12);
        Self::new(limbs)
    }

    #[inline(always)]
    fn to_arkworks(self) -> [Vector; 4] {
        // p is 1 modulo 16, so the greatest q that matches the low four bits leaves 16 times the answer.
        const { assert!(F::P[0] % 16 == 1) };
        let raised = self + Self::p_times::<16>();
        let q = raised.quotient();
        let mut rest = raised.minus_p_times(q - ((q - raised.0[0]) & Vector::splat(15)));
        // The quotient falls short only just above a multiple of p, which in practice means zero.
        if (Vector::splat(16 * F::P[4] - 1) - rest.0[4]).negative() != 0 {
            rest = rest.reduce::<16>();
        }
        debug_assert!(rest.is_below(16));
        let mut words = [Vector::ZERO; 4];
        each!(i in 0..4 => words[i] = rest.0[i].shift_right(4 + 12 * i) | rest.0[i + 1].shift_left(48 - 12 * i));
        words
    }
}

/// A [`Spread`] with another constant in each lane.
#[derive(Clone, Copy)]
pub(super) struct SpreadLanes<F>([Scalars<F>; 5]);

impl<F: Scalar> SpreadLanes<F> {
    #[inline(always)]
    pub(super) fn new(constants: Scalars<F>) -> Self {
        let mut rows = [constants.shrink(); 5];
        for i in (0..4).rev() {
            let mut columns = Columns::before_clearing(1);
            columns.add_row(0, Vector::splat(1), &rows[i + 1]);
            columns.clear(0);
            rows[i] = columns.finish().carry();
        }
        Self(rows)
    }

    #[inline(always)]
    pub(super) fn lane(&self, lane: usize) -> Spread<F, 5> {
        let mut rows = [[0; 5]; 5];
        each!(i in 0..5 => rows[i] = self.0[i].lane(lane));
        bytemuck::must_cast(rows)
    }

    /// As [`Spread::times`].
    #[inline(always)]
    pub(super) fn times(&self, other: &Scalars<F>) -> Scalars<F> {
        let mut columns = Columns::before_clearing(1);
        each!(i in 0..5 => columns.add_row(0, other.0[i], &self.0[i]));
        columns.clear(0);
        columns.finish()
    }
}

/// Asks for the cache lines of the `N` scalars from `start` on, which may be past the end.
#[inline(always)]
pub(super) fn prefetch<F, const N: usize>(start: *const F) {
    // SAFETY: a prefetch is only a hint, at any address.
    each!(line in 0..N / 2 => unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(2 * line).cast()) });
}

/// Asks for what [`Scalars::load_across`] would read at `start`.
#[inline(always)]
pub(super) fn prefetch_across<F>(start: *const F, stride: usize) {
    each!(row in 0..8 => prefetch::<F, 2>(start.wrapping_add(row * stride)));
}

/// Lends this thread's scratch space, which holds whatever it last held. `work` must not call rayon.
pub(super) fn with_scratch<F: Scalar, T>(len: usize, work: impl FnOnce(&mut [Scalars<F>]) -> T) -> T {
    thread_local!(static SCRATCH: RefCell<Vec<[Vector; 5]>> = const { RefCell::new(Vec::new()) });
    SCRATCH.with_borrow_mut(|scratch| {
        scratch.resize(len.max(scratch.len()), [Vector::ZERO; 5]);
        work(bytemuck::must_cast_slice_mut(&mut scratch[..len]))
    })
}

/// 2^260 minus an odd number.
const fn negated([a, b, c, d, e]: [u64; 5]) -> [u64; 5] {
    [(a ^ LIMB_MASK) + 1, b ^ LIMB_MASK, c ^ LIMB_MASK, d ^ LIMB_MASK, e ^ LIMB_MASK]
}

/// Transposes four scalars of four words, held in two vectors.
#[inline(always)]
fn transpose_four(a: Vector, b: Vector) -> [Vector; 2] {
    let (low, high) = ([0, 4, 8, 12, 1, 5, 9, 13], [2, 6, 10, 14, 3, 7, 11, 15]);
    [a.permute_with(b, Vector::new(low)), a.permute_with(b, Vector::new(high))]
}

/// Swaps the odd runs of `RUN` words in `a` with the even ones in `b`.
#[inline(always)]
fn zip<const RUN: u64>(a: Vector, b: Vector) -> [Vector; 2] {
    let (mut low, mut high) = ([0; 8], [0; 8]);
    each!(lane in 0..8 => low[lane] = if lane as u64 & RUN == 0 { lane as u64 } else { 8 + lane as u64 - RUN });
    each!(lane in 0..8 => high[lane] = low[lane] + RUN);
    [a.permute_with(b, Vector::new(low)), a.permute_with(b, Vector::new(high))]
}

#[inline(always)]
fn transpose(mut rows: [Vector; 8]) -> [Vector; 8] {
    each!(i in 0..8 => if i & 1 == 0 { [rows[i], rows[i ^ 1]] = zip::<1>(rows[i], rows[i ^ 1]) });
    each!(i in 0..8 => if i & 2 == 0 { [rows[i], rows[i ^ 2]] = zip::<2>(rows[i], rows[i ^ 2]) });
    each!(i in 0..8 => if i & 4 == 0 { [rows[i], rows[i ^ 4]] = zip::<4>(rows[i], rows[i ^ 4]) });
    rows
}
