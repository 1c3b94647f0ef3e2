//! The two passes of a transform, with a column of the matrix in each lane.
//!
//! All lanes then share each twiddle, so a butterfly's product is one with a spread constant: 60 IFMA.

use std::hint::black_box;

use super::field::Spread;
use super::modulus::Scalar;
use super::scalars::{
    LOADED_BOUND, SCALED_BOUND, SHRUNK_BOUND, Scalars, SpreadLanes, prefetch, prefetch_across, with_scratch,
};
use super::vector::ifma;
use crate::buffer::align_stack;
use crate::interface::transform::{Passes, STRIP_WIDTH, Strip, Transform};

/// A strip's rows are too far apart for the processor to see them coming.
const PREFETCH_ROWS: usize = 8;

/// A part of a tile this long stays in the first-level cache, so it is finished layer by layer.
const LEAF_LEN_MAX: usize = 64;

/// A row's twist is that of its run of so many rows, times a power of the ratio. Both are spread, so the two products
/// take 120 IFMA, where a running twist and a plain product with it would take 160.
const TWIST_RUN_LEN: usize = 8;

pub(crate) struct Ntt<'a, F: Scalar> {
    transform: &'a Transform<'a, F>,
    twiddles: Vec<Spread<F, 5>>,
    before: Vec<Spread<F, 5>>,
    after: Vec<Spread<F, 5>>,
}

impl<'a, F: Scalar> Ntt<'a, F> {
    pub(crate) fn new(transform: &'a Transform<'a, F>) -> Self {
        // SAFETY: the vector backend is only chosen on a processor that has its features.
        let spread = |factors: Option<&[F]>| unsafe { spread_all(factors.unwrap_or_default()) };
        let twiddles = spread(Some(transform.twiddles));
        Self { transform, twiddles, before: spread(transform.before), after: spread(transform.after) }
    }
}

/// Memory that is needed after a tile's butterflies, which use none themselves: eight scalars in each of some rows.
struct Ahead<F> {
    next: *const F,
    stride: usize,
    rows_left: usize,
}

impl<F> Ahead<F> {
    #[inline(always)]
    fn fetch_row(&mut self) {
        if self.rows_left > 0 {
            prefetch::<F, STRIP_WIDTH>(self.next);
            self.next = self.next.wrapping_add(self.stride);
            self.rows_left -= 1;
        }
    }
}

impl<F: Scalar> Passes<F> for Ntt<'_, F> {
    fn first(&self, input: &[F], column: usize, rows: &mut [F]) {
        // SAFETY: the vector backend is only chosen on a processor that has its features.
        with_scratch(self.transform.height, |tile| unsafe {
            self.load_input(&input[column..], tile);
            let next_strip = input.as_ptr().wrapping_add(column + STRIP_WIDTH);
            let ahead = [
                Ahead { next: next_strip, stride: self.transform.width, rows_left: tile.len() },
                Ahead { next: rows.as_ptr(), stride: STRIP_WIDTH, rows_left: tile.len() },
            ];
            self.butterflies(tile, if self.before.is_empty() { LOADED_BOUND } else { SCALED_BOUND }, ahead);
            self.store_transposed(tile, rows);
        });
    }

    fn second(&self, mut strip: Strip<F>) {
        // SAFETY: the vector backend is only chosen on a processor that has its features.
        with_scratch(self.transform.width, |tile| unsafe {
            self.load_twisted(&mut strip, tile);
            let next = strip.address(0).wrapping_add(STRIP_WIDTH);
            let ahead = [tile.len(), 0].map(|rows_left| Ahead { next, stride: self.transform.height, rows_left });
            self.butterflies(tile, SCALED_BOUND, ahead);
            self.store_output(tile, &mut strip);
        });
    }
}

impl<F: Scalar> Ntt<'_, F> {
    ifma! {
        fn load_input(&self, input: &[F], tile: &mut [Scalars<F>]) {
            let width = self.transform.width;
            for (row, slot) in tile.iter_mut().enumerate() {
                prefetch::<F, STRIP_WIDTH>(input.as_ptr().wrapping_add((row + PREFETCH_ROWS) * width));
                let values = Scalars::load(eight(input, row * width));
                *slot = match self.before.get(row) {
                    Some(factor) => factor.times(&values),
                    None => values,
                };
            }
        }

        fn store_transposed(&self, tile: &[Scalars<F>], rows: &mut [F]) {
            let len = tile.len();
            for index in (0..len).step_by(2) {
                prefetch_across(rows.as_ptr().wrapping_add(index + PREFETCH_ROWS), len);
                let pair = [tile[self.transform.slot(index, len)], tile[self.transform.slot(index + 1, len)]];
                Scalars::store_across(pair, &mut rows[index..], len);
            }
        }

        fn load_twisted(&self, strip: &mut Strip<F>, tile: &mut [Scalars<F>]) {
            align_stack();
            // `powers[k]` is the ratios to the power k + 1.
            let mut power = Scalars::load(eight(self.transform.twist_ratios, strip.column));
            let mut powers = [SpreadLanes::new(power); TWIST_RUN_LEN];
            for k in 1..TWIST_RUN_LEN {
                power = powers[0].times(&power).carry();
                powers[k] = SpreadLanes::new(power);
            }
            let mut firsts = Scalars::load(eight(self.transform.twist_firsts, strip.column));
            for (run, slots) in tile.chunks_mut(TWIST_RUN_LEN).enumerate() {
                let of_run = SpreadLanes::new(firsts);
                firsts = powers[TWIST_RUN_LEN - 1].times(&firsts).carry();
                for (k, slot) in slots.iter_mut().enumerate() {
                    let row = run * TWIST_RUN_LEN + k;
                    prefetch::<F, STRIP_WIDTH>(strip.address(row + PREFETCH_ROWS));
                    *slot = of_run.times(&Scalars::load(strip.row(row)));
                }
                for (slot, power) in slots[1..].iter_mut().zip(&powers) {
                    *slot = power.times(&slot.ripple());
                }
            }
        }

        fn store_output(&self, tile: &[Scalars<F>], strip: &mut Strip<F>) {
            for row in 0..tile.len() {
                prefetch::<F, STRIP_WIDTH>(strip.address(row + PREFETCH_ROWS));
                let mut values = tile[self.transform.slot(row, tile.len())];
                if let Some(factor) = self.after.get(row) {
                    values = factor.times(&values.ripple());
                }
                values.store(strip.row(row));
            }
        }

        /// Natural order in, bit-reversed out. Takes loose values below `bound`, and gives loose factors.
        fn butterflies(&self, tile: &mut [Scalars<F>], bound: u64, mut ahead: [Ahead<F>; 2]) {
            if tile.len().ilog2().is_multiple_of(2) {
                return self.descend(tile, 0, bound, &mut ahead);
            }
            let (low, high) = tile.split_at_mut(tile.len() / 2);
            for (a, b) in low.iter_mut().zip(high.iter_mut()) {
                [*a, *b] = butterfly(*a, times_one(*b, bound));
            }
            self.descend(low, 0, bound + bound.min(SCALED_BOUND), &mut ahead);
            self.descend(high, 1, bound + SCALED_BOUND, &mut ahead);
        }

        /// Finishes a block whose length is a power of four, depth first.
        fn descend(&self, values: &mut [Scalars<F>], mut block: usize, mut bound: u64, ahead: &mut [Ahead<F>; 2]) {
            let mut quarter = values.len() / 4;
            if values.len() > LEAF_LEN_MAX {
                bound = self.two_layers(values, quarter, block, bound, ahead);
                for (index, part) in values.chunks_exact_mut(quarter).enumerate() {
                    self.descend(part, 4 * block + index, bound, ahead);
                }
                return;
            }
            while quarter > 0 {
                bound = self.two_layers(values, quarter, block, bound, ahead);
                (quarter, block) = (quarter / 4, 4 * block);
            }
        }

        /// Runs two layers on each block of four quarters, from `first_block` on, and returns the new bound.
        #[inline(never)]
        fn two_layers(
            &self,
            values: &mut [Scalars<F>],
            quarter: usize,
            first_block: usize,
            bound: u64,
            ahead: &mut [Ahead<F>; 2],
        ) -> u64 {
            align_stack();
            // Only the first quarter is never multiplied, so it alone carries the bound on to the next layers.
            debug_assert!(bound + SCALED_BOUND <= Scalars::<F>::FACTOR_BOUND);
            debug_assert!(values.iter().all(|value| value.is_below(bound + 1)));
            let shrink = bound + 3 * SCALED_BOUND > Scalars::<F>::FACTOR_BOUND;
            for (values, block) in values.chunks_exact_mut(4 * quarter).zip(first_block..) {
                if block == 0 {
                    self.block::<true>(values, block, bound, shrink, ahead);
                } else {
                    self.block::<false>(values, block, bound, shrink, ahead);
                }
            }
            2 * SCALED_BOUND + if shrink { SHRUNK_BOUND } else { bound }
        }
    }

    /// In the `FIRST` block three twiddles of four are one.
    #[inline(always)]
    fn block<const FIRST: bool>(
        &self,
        values: &mut [Scalars<F>],
        block: usize,
        bound: u64,
        shrink: bool,
        ahead: &mut [Ahead<F>; 2],
    ) {
        let quarter = values.len() / 4;
        let (low, high) = values.split_at_mut(2 * quarter);
        let ((a, b), (c, d)) = (low.split_at_mut(quarter), high.split_at_mut(quarter));
        let twiddles = (&self.twiddles[block], &self.twiddles[2 * block], &self.twiddles[2 * block + 1]);
        for (((a, b), c), d) in a.iter_mut().zip(b).zip(c).zip(d) {
            // Otherwise the compiler copies all 75 broadcasts to the stack for each block.
            let (outer, left, right) = black_box(twiddles);
            ahead[0].fetch_row();
            let [b1, d1] = butterfly(*b, if FIRST { times_one(*d, bound) } else { outer.times(&d.ripple()) });
            let a0 = if shrink { a.shrink() } else { *a };
            let [a1, c1] = butterfly(a0, if FIRST { times_one(*c, bound) } else { outer.times(&c.ripple()) });
            ahead[1].fetch_row();
            [*a, *b] = butterfly(a1, if FIRST { times_one(b1, 2 * bound) } else { left.times(&b1.ripple()) });
            [*c, *d] = butterfly(c1, right.times(&d1.ripple()));
        }
    }
}

/// A value below `bound`, brought within the bound of a product.
#[inline(always)]
fn times_one<F: Scalar>(value: Scalars<F>, bound: u64) -> Scalars<F> {
    if bound <= SCALED_BOUND { value } else { value.shrink() }
}

/// The sum and the difference with a product. Each is at most the product's bound above `a`.
#[inline(always)]
fn butterfly<F: Scalar>(a: Scalars<F>, product: Scalars<F>) -> [Scalars<F>; 2] {
    debug_assert!(product.is_below(SCALED_BOUND));
    [a + product, a + Scalars::p_times::<SCALED_BOUND>() - product]
}

#[inline(always)]
fn eight<F>(cells: &[F], start: usize) -> &[F; 8] {
    cells[start..].first_chunk().expect("a strip is inside its matrix")
}

ifma! {
    fn spread_all<F: Scalar>(constants: &[F]) -> Vec<Spread<F, 5>> {
        let mut spread = Vec::with_capacity(constants.len());
        for constants in constants.as_chunks().0 {
            let lanes = SpreadLanes::new(Scalars::load(constants));
            spread.extend((0..8).map(|lane| lanes.lane(lane)));
        }
        spread
    }
}
