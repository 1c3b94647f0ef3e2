//! Moves a polynomial between its coefficients and its values on the roots of unity, or on a coset of them.

use std::ops::Range;

use rayon::prelude::*;

use crate::interface::transform::{STRIP_WIDTH, Strip, Transform, reverse_bits};
use crate::{Column, Formula, Scalar, backend, batch_invert, evaluate_at};

/// The powers of a root of unity ω whose order is a power of two. Values and coefficients are in natural order.
///
/// Its tables grow with the square root of its size: 32 KiB at 2^21.
pub struct Domain<F: Scalar> {
    size_log2: u32,
    generator: F,
    generator_inverse: F,
    size_inverse: F,
    twiddles: Vec<F>,
}

impl<F: Scalar> Domain<F> {
    /// The domain of `2^size_log2` points.
    ///
    /// # Panics
    /// If the field has no root of unity of that order.
    pub fn new(size_log2: u32) -> Self {
        let generator = F::get_root_of_unity(1 << size_log2).expect("the field has a root of unity of this order");
        Self {
            size_log2,
            generator,
            generator_inverse: invert(generator),
            size_inverse: invert(F::from(1u64 << size_log2)),
            twiddles: twiddles((2 * STRIP_WIDTH).max(1 << size_log2.div_ceil(2))),
        }
    }

    /// The number of points.
    pub fn size(&self) -> usize {
        1 << self.size_log2
    }

    /// ω, as arkworks picks it.
    pub fn generator(&self) -> F {
        self.generator
    }

    /// The values at ω^j of the polynomial with these coefficients.
    pub fn evaluate(&self, coefficients: &[F]) -> Column<F> {
        self.evaluate_coset(coefficients, F::ONE)
    }

    /// The coefficients of the polynomial with these values at ω^j.
    pub fn interpolate(&self, values: &[F]) -> Column<F> {
        self.interpolate_coset(values, F::ONE)
    }

    /// The values at shift·ω^j of the polynomial with these coefficients.
    pub fn evaluate_coset(&self, coefficients: &[F], shift: F) -> Column<F> {
        self.transform(coefficients, false, [F::ONE, shift, F::ONE])
    }

    /// The coefficients of the polynomial with these values at shift·ω^j.
    ///
    /// # Panics
    /// If the shift is zero.
    pub fn interpolate_coset(&self, values: &[F], shift: F) -> Column<F> {
        self.transform(values, true, [self.size_inverse, F::ONE, invert(shift)])
    }

    /// `scale`·L_j(point) for each j. A dot product with it evaluates a polynomial from its values.
    pub fn lagrange_at(&self, point: F, scale: F) -> Column<F> {
        self.lagrange_part_at(0..self.size(), point, scale)
    }

    /// The entries of [`Domain::lagrange_at`] for these `j`.
    pub fn lagrange_part_at(&self, part: Range<usize>, point: F, scale: F) -> Column<F> {
        // L_j(x) = (x^n - 1)/n / (x·ω^-j - 1).
        let vanishing = point.pow([self.size() as u64]) - F::ONE;
        // L_(start + j)(x) = L_j(x·ω^-start).
        let point = point * self.generator_inverse.pow([part.start as u64]);
        let rows = Formula::new(part.len());
        let Some(factor) = (vanishing * self.size_inverse * scale).inverse() else {
            let gaps = (rows.geometric(F::ONE, self.generator) - point).collect();
            return Column::from_fn(part.len(), |row| if gaps[row].is_zero() { scale } else { F::ZERO });
        };
        let mut weights = (rows.geometric(point * factor, self.generator_inverse) - factor).collect();
        batch_invert(&mut weights);
        weights
    }

    /// `X[k] = scale·after^k·Σ input[j]·before^j·ω^(±jk)`, where the sign is minus if `inverse`.
    fn transform(&self, input: &[F], inverse: bool, [scale, before, after]: [F; 3]) -> Column<F> {
        assert_eq!(input.len(), self.size(), "the input has a value for each point of the domain");
        let root = if inverse { self.generator_inverse } else { self.generator };
        if input.len() < STRIP_WIDTH * STRIP_WIDTH {
            let output = |k| scale * after.pow([k]) * evaluate_at(input, before * root.pow([k]));
            return Column::from_fn(input.len(), |k| output(k as u64));
        }
        let height = 1 << (self.size_log2 / 2);
        let width = input.len() / height;
        let factors =
            |shift: F, step: usize, len| (!shift.is_one()).then(|| powers(F::ONE, shift.pow([step as u64]), len));
        let row_factors = [factors(before, width, height), factors(after, height, width)];
        let transform = Transform {
            height,
            width,
            inverse,
            twiddles: &self.twiddles,
            before: row_factors[0].as_deref(),
            twist_firsts: &powers(scale, after, height),
            twist_ratios: &powers(before, root, height),
            after: row_factors[1].as_deref(),
        };
        let passes = backend::kernels::<F::Group>().passes(&transform);
        let mut output = Column::stale(input.len());
        let bands = output.par_chunks_mut(STRIP_WIDTH * height).with_max_len(1).enumerate();
        bands.for_each(|(band, rows)| passes.first(input, band * STRIP_WIDTH, rows));
        Strip::split(&mut output, height).into_par_iter().with_max_len(1).for_each(|strip| passes.second(strip));
        output
    }
}

/// The factors of a tile's butterflies: block k of every layer uses entry k. Those of shorter tiles are a prefix.
fn twiddles<F: Scalar>(tile_len: usize) -> Vec<F> {
    let root = F::get_root_of_unity(tile_len as u64).expect("the order divides the domain's");
    let natural = powers(F::ONE, root, tile_len / 2);
    (0..natural.len()).map(|block| natural[reverse_bits(block, natural.len())]).collect()
}

fn powers<F: Scalar>(first: F, ratio: F, len: usize) -> Column<F> {
    Formula::new(len).geometric(first, ratio).collect()
}

fn invert<F: Scalar>(value: F) -> F {
    value.inverse().expect("a shift, a root of unity and a power of two are not zero")
}
