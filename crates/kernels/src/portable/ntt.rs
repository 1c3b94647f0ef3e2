//! The two passes of a transform, one scalar at a time.

use std::array;

use crate::Scalar;
use crate::domain::transform::{Passes, STRIP_WIDTH, Strip, Transform};

pub(crate) struct Ntt<'a, F: Scalar> {
    pub transform: &'a Transform<F>,
    pub twiddles: &'a [F],
}

impl<F: Scalar> Passes<F> for Ntt<'_, F> {
    fn first(&self, input: &[F], column: usize, rows: &mut [F]) {
        let Transform { height, width, ref before, .. } = *self.transform;
        let load = |row| scaled(array::from_fn(|lane| input[row * width + column + lane]), before.as_deref(), row);
        let mut tile: Vec<_> = (0..height).map(load).collect();
        self.butterflies(&mut tile, 0);
        for index in 0..height {
            let values = tile[self.transform.slot(index, height)];
            rows[index..].iter_mut().step_by(height).zip(values).for_each(|(cell, value)| *cell = value);
        }
    }

    fn second(&self, mut strip: Strip<F>) {
        let Transform { width, ref twist_firsts, ref twist_ratios, ref after, .. } = *self.transform;
        let mut tile: Vec<_> = (0..width).map(|row| *strip.row(row)).collect();
        let mut twists: [F; STRIP_WIDTH] = array::from_fn(|lane| twist_firsts[strip.column + lane]);
        for row in &mut tile {
            for ((value, twist), ratio) in row.iter_mut().zip(&mut twists).zip(&twist_ratios[strip.column..]) {
                *value *= *twist;
                *twist *= ratio;
            }
        }
        self.butterflies(&mut tile, 0);
        for row in 0..width {
            *strip.row(row) = scaled(tile[self.transform.slot(row, width)], after.as_deref(), row);
        }
    }
}

impl<F: Scalar> Ntt<'_, F> {
    fn butterflies(&self, tile: &mut [[F; STRIP_WIDTH]], block: usize) {
        if tile.len() == 1 {
            return;
        }
        let (low, high) = tile.split_at_mut(tile.len() / 2);
        for (a, b) in low.as_flattened_mut().iter_mut().zip(high.as_flattened_mut()) {
            let product = if block == 0 { *b } else { *b * self.twiddles[block] };
            (*a, *b) = (a.plus(product), a.minus(product));
        }
        self.butterflies(low, 2 * block);
        self.butterflies(high, 2 * block + 1);
    }
}

fn scaled<F: Scalar>(values: [F; STRIP_WIDTH], factors: Option<&[F]>, row: usize) -> [F; STRIP_WIDTH] {
    factors.map_or(values, |factors| values.map(|value| value * factors[row]))
}
