//! Moves a polynomial between its coefficients and its values on the roots of unity, or on a coset of them.

use ark_poly::{EvaluationDomain, Radix2EvaluationDomain};

use crate::{Column, Formula, Scalar, batch_invert};

/// The powers of a root of unity ω whose order is a power of two. Values and coefficients are in natural order.
pub struct Domain<F: Scalar> {
    library: Radix2EvaluationDomain<F>,
}

impl<F: Scalar> Domain<F> {
    /// The domain of `2^size_log2` points.
    ///
    /// # Panics
    /// If the field has no such root of unity.
    pub fn new(size_log2: u32) -> Self {
        Self { library: Radix2EvaluationDomain::new(1 << size_log2).expect("the field has a root of this order") }
    }

    /// The number of points.
    pub fn size(&self) -> usize {
        self.library.size()
    }

    /// ω, as arkworks picks it.
    pub fn generator(&self) -> F {
        self.library.group_gen
    }

    /// The values at ω^j of the polynomial with these coefficients.
    pub fn evaluate(&self, coefficients: &[F]) -> Column<F> {
        self.evaluate_coset(coefficients, F::ONE)
    }

    /// The coefficients of the polynomial with these values at ω^j.
    pub fn interpolate(&self, values: &[F]) -> Column<F> {
        self.interpolate_coset(values, F::ONE)
    }

    /// The values at shift·ω^j of the polynomial with these coefficients. The shift must not be zero.
    pub fn evaluate_coset(&self, coefficients: &[F], shift: F) -> Column<F> {
        assert_eq!(coefficients.len(), self.size());
        Column::from_slice(&self.library.get_coset(shift).expect("the shift is not zero").fft(coefficients))
    }

    /// The coefficients of the polynomial with these values at shift·ω^j. The shift must not be zero.
    pub fn interpolate_coset(&self, values: &[F], shift: F) -> Column<F> {
        assert_eq!(values.len(), self.size());
        Column::from_slice(&self.library.get_coset(shift).expect("the shift is not zero").ifft(values))
    }

    /// `scale`·L_j(point) for each j. Its dot product with a polynomial's values is `scale` times the value at `point`.
    pub fn lagrange_at(&self, point: F, scale: F) -> Column<F> {
        // L_j(x) = (x^n - 1)/n / (x·ω^-j - 1).
        let vanishing = point.pow([self.size() as u64]) - F::ONE;
        let rows = Formula::new(self.size());
        let Some(factor) = (vanishing * self.library.size_inv * scale).inverse() else {
            let gaps = (rows.geometric(F::ONE, self.generator()) - point).collect();
            return Column::from_fn(self.size(), |row| if gaps[row].is_zero() { scale } else { F::ZERO });
        };
        let mut weights = (rows.geometric(point * factor, self.library.group_gen_inv) - factor).collect();
        batch_invert(&mut weights);
        weights
    }
}
