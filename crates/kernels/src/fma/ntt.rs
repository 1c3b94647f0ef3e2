//! The two passes of a transform, with a column of the matrix in each lane.
//!
//! All lanes then share each twiddle, so a butterfly's product is one with a spread factor. The transform is linear, so
//! its values stay in arkworks' form.

use std::marker::PhantomData;

use super::field::{Bounds, REDUCED};
use super::product::Spread;
use super::scalars::{Kept, Scalar, Scalars, prefetch, spread_all, spread_lanes, with_scratch};
use super::vector::{Vector, in_lanes};
use crate::interface::transform::{Passes, STRIP_WIDTH, Strip, Transform};

/// A strip's rows are too far apart for the processor to see them coming.
const PREFETCH_ROWS: usize = 8;

/// A part of a tile this long stays in the first-level cache, so it is finished layer by layer.
const LEAF_LEN_MAX: usize = 64;

/// The values of a tile as it is loaded, and after each even layer: a reduced value plus a product, of up to 1.73 p.
const SETTLED: Bounds = Bounds { limb: 2010, value: 2240 };
/// The values after each odd layer, which adds a product to them without reducing them first.
const GROWN: Bounds = Bounds { limb: 3020, value: 3980 };

pub(super) struct Ntt<'a, V, F> {
    transform: &'a Transform<'a, F>,
    twiddles: Vec<Spread<f64, 5>>,
    before: Vec<Spread<f64, 5>>,
    after: Vec<Spread<f64, 5>>,
    vector: PhantomData<V>,
}

impl<'a, V: Vector, F: Scalar> Ntt<'a, V, F> {
    pub(super) fn new(transform: &'a Transform<'a, F>) -> Self {
        Self {
            transform,
            twiddles: spread_all::<V, F>(transform.twiddles),
            before: spread_all::<V, F>(transform.before.unwrap_or_default()),
            after: spread_all::<V, F>(transform.after.unwrap_or_default()),
            vector: PhantomData,
        }
    }
}

impl<V: Vector, F: Scalar> Passes<F> for Ntt<'_, V, F> {
    fn first(&self, input: &[F], column: usize, rows: &mut [F]) {
        let height = self.transform.height;
        with_scratch(height, |tile| {
            for lane in (0..STRIP_WIDTH).step_by(V::LANES) {
                self.load_input(&input[column + lane..], tile);
                self.butterflies(tile, 0, false);
                self.store_transposed(tile, &mut rows[lane * height..]);
            }
        });
    }

    fn second(&self, mut strip: Strip<F>) {
        with_scratch(self.transform.width, |tile| {
            for lane in (0..STRIP_WIDTH).step_by(V::LANES) {
                self.load_twisted(&mut strip, lane, tile);
                self.butterflies(tile, 0, false);
                self.store_output(tile, &mut strip, lane);
            }
        });
    }
}

impl<V: Vector, F: Scalar> Ntt<'_, V, F> {
    fn load_input(&self, input: &[F], tile: &mut [Kept<V>]) {
        let width = self.transform.width;
        in_lanes!(V, {
            for (row, slot) in tile.iter_mut().enumerate() {
                prefetch::<V, F>(input.as_ptr().wrapping_add((row + PREFETCH_ROWS) * width));
                let values = Scalars::<V, F>::load(&input[row * width..], 1);
                *slot = match self.before.get(row) {
                    Some(factor) => values.carry().times(factor).keep(SETTLED),
                    None => values.keep(SETTLED),
                };
            }
        });
    }

    fn store_transposed(&self, tile: &[Kept<V>], rows: &mut [F]) {
        let len = tile.len();
        in_lanes!(V, {
            for index in 0..len {
                (0..V::LANES)
                    .for_each(|lane| V::prefetch(rows.as_ptr().wrapping_add(lane * len + index + PREFETCH_ROWS)));
                Scalars::<V, F>::recall(&tile[self.transform.slot(index, len)], GROWN).store(&mut rows[index..], len);
            }
        });
    }

    /// Loads the columns of a strip from `lane` on.
    fn load_twisted(&self, strip: &mut Strip<F>, lane: usize, tile: &mut [Kept<V>]) {
        let column = strip.column + lane;
        let ratios = spread_lanes::<V, F>(&self.transform.twist_ratios[column..]);
        in_lanes!(V, {
            let mut next = Scalars::<V, F>::load_halved(&self.transform.twist_firsts[column..], 1).keep(REDUCED);
            for (row, slot) in tile.iter_mut().enumerate() {
                prefetch::<V, F>(strip.address(row + PREFETCH_ROWS).wrapping_add(lane));
                let twists = Scalars::<V, F>::recall(&next, REDUCED);
                next = twists.times(&ratios).reduce().keep(REDUCED);
                *slot = (Scalars::load(&strip.row(row)[lane..], 1).carry() * twists).keep(SETTLED);
            }
        });
    }

    fn store_output(&self, tile: &[Kept<V>], strip: &mut Strip<F>, lane: usize) {
        in_lanes!(V, {
            for row in 0..tile.len() {
                prefetch::<V, F>(strip.address(row + PREFETCH_ROWS).wrapping_add(lane));
                let mut values = tile[self.transform.slot(row, tile.len())];
                if let Some(factor) = self.after.get(row) {
                    values = Scalars::<V, F>::recall(&values, GROWN).reduce().times(factor).keep(GROWN);
                }
                Scalars::<V, F>::recall(&values, GROWN).store(&mut strip.row(row)[lane..], 1);
            }
        });
    }

    /// Finishes a block, depth first: natural order in, and bit-reversed out. It is within [`SETTLED`] unless `grown`.
    fn butterflies(&self, values: &mut [Kept<V>], mut block: usize, mut grown: bool) {
        let mut half = values.len() / 2;
        while half > 0 {
            if grown {
                self.layer::<true>(values, half, block);
            } else {
                self.layer::<false>(values, half, block);
            }
            block *= 2;
            grown = !grown;
            if values.len() > LEAF_LEN_MAX {
                let (low, high) = values.split_at_mut(half);
                self.butterflies(low, block, grown);
                return self.butterflies(high, block + 1, grown);
            }
            half /= 2;
        }
    }

    /// Runs one layer on each block of two halves, from `first_block` on.
    fn layer<const IS_GROWN: bool>(&self, values: &mut [Kept<V>], half: usize, first_block: usize) {
        in_lanes!(V, {
            for (values, block) in values.chunks_exact_mut(2 * half).zip(first_block..) {
                let (low, high) = values.split_at_mut(half);
                if block == 0 {
                    for (a, b) in low.iter_mut().zip(high) {
                        Self::butterfly::<IS_GROWN>(a, b, None);
                    }
                } else {
                    let twiddle = &self.twiddles[block];
                    for (a, b) in low.iter_mut().zip(high) {
                        // Otherwise the compiler copies all 25 broadcasts to the stack for each block.
                        Self::butterfly::<IS_GROWN>(a, b, Some(std::hint::black_box(twiddle)));
                    }
                }
            }
        });
    }

    /// No twiddle stands for one.
    #[inline(always)]
    fn butterfly<const IS_GROWN: bool>(a: &mut Kept<V>, b: &mut Kept<V>, twiddle: Option<&Spread<f64, 5>>) {
        let [before, after] = if IS_GROWN { [GROWN, SETTLED] } else { [SETTLED, GROWN] };
        let mut product = Scalars::<V, F>::recall(b, before).reduce();
        if let Some(twiddle) = twiddle {
            product = product.times(twiddle);
        }
        let mut first = Scalars::<V, F>::recall(a, before);
        if IS_GROWN {
            first = first.reduce();
        }
        *a = (first + product).keep(after);
        *b = (first - product).keep(after);
    }
}
