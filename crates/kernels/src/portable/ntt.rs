//! The two passes of a transform, one scalar at a time.

use std::array;

use crate::element::FourWords;
use crate::interface::transform::{Passes, STRIP_WIDTH, Strip, Transform};

pub(crate) struct Ntt<'a, F>(pub &'a Transform<'a, F>);

impl<F: FourWords> Passes<F> for Ntt<'_, F> {
    fn first(&self, input: &[F], column: usize, rows: &mut [F]) {
        let Transform { height, width, before, .. } = *self.0;
        let load = |row| scaled(array::from_fn(|lane| input[row * width + column + lane]), before, row);
        let mut tile: Vec<_> = (0..height).map(load).collect();
        self.butterflies(&mut tile, 0);
        for index in 0..height {
            let values = tile[self.0.slot(index, height)];
            rows[index..].iter_mut().step_by(height).zip(values).for_each(|(cell, value)| *cell = value);
        }
    }

    fn second(&self, mut strip: Strip<F>) {
        let Transform { width, twist_firsts, twist_ratios, after, .. } = *self.0;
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
            *strip.row(row) = scaled(tile[self.0.slot(row, width)], after, row);
        }
    }
}

impl<F: FourWords> Ntt<'_, F> {
    fn butterflies(&self, tile: &mut [[F; STRIP_WIDTH]], block: usize) {
        if tile.len() == 1 {
            return;
        }
        let (low, high) = tile.split_at_mut(tile.len() / 2);
        for (a, b) in low.as_flattened_mut().iter_mut().zip(high.as_flattened_mut()) {
            let product = if block == 0 { *b } else { *b * self.0.twiddles[block] };
            (*a, *b) = (a.plus(product), a.minus(product));
        }
        self.butterflies(low, 2 * block);
        self.butterflies(high, 2 * block + 1);
    }
}

fn scaled<F: FourWords>(values: [F; STRIP_WIDTH], factors: Option<&[F]>, row: usize) -> [F; STRIP_WIDTH] {
    factors.map_or(values, |factors| values.map(|value| value * factors[row]))
}
