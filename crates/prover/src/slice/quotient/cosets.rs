//! Columns on the cosets where the quotient is worked out, and the weights that bring its pieces back from there.
//!
//! Write a polynomial as `N = Σ N_k·X^(kT)`, with each `N_k` of degree below `T`. On coset `j`, which is the domain
//! times `u^j`, `X^T` is the constant `t_j = u^(jT)`. So the values there give the *residue* `r_j = Σ N_k·t_j^k`: one
//! value of `N` seen as a polynomial in `t`. Coset 0 is the domain itself, where values cost no NTT.

use std::borrow::Cow;

use tutti_kernels::{Column, Scalar};

use crate::slice::Slice;
use crate::slice::stage::{Meter, NTT_COST};

/// What coset `j` is the domain times.
pub(in crate::slice) fn shift<F: Scalar>(coset: usize) -> F {
    F::GENERATOR.pow([coset as u64])
}

/// `t_j`.
pub(super) fn node<F: Scalar>(rows: usize, coset: usize) -> F {
    shift::<F>(coset).pow([rows as u64])
}

/// For an `N` of `PARTS` parts, `weights[k][j]` is the weight of `r_j` in piece `k` of `⌊N / (X^T − 1)⌋`.
pub(super) fn quotient_weights<F: Scalar, const PARTS: usize>(rows: usize) -> Vec<[F; PARTS]> {
    // In t, the quotient is (N(t) − r_0) / (t − 1). Interpolate it through t_1, t_2, …
    let nodes: [F; PARTS] = std::array::from_fn(|coset| node(rows, coset));
    let mut weights = vec![[F::ZERO; PARTS]; PARTS - 1];
    for j in 1..PARTS {
        let (mut basis, mut divisor) = (vec![F::ONE], nodes[j] - F::ONE);
        for other in (1..PARTS).filter(|&other| other != j).map(|other| nodes[other]) {
            basis.insert(0, F::ZERO);
            (1..basis.len()).for_each(|k| basis[k - 1] = basis[k - 1] - basis[k] * other);
            divisor *= nodes[j] - other;
        }
        for (piece, coefficient) in weights.iter_mut().zip(basis) {
            piece[j] = coefficient / divisor;
            piece[0] -= coefficient / divisor;
        }
    }
    weights
}

/// A column, to be read on one coset after another, from the highest down.
pub(super) struct Extension<'a, F: Scalar> {
    slice: &'a Slice<F>,
    /// Gives the values on the domain.
    values: Box<dyn Fn() -> Cow<'a, Column<F>> + Send + 'a>,
    coefficients: Option<Column<F>>,
    /// The values on the lowest cosets, if they are at hand.
    known: Vec<Cow<'a, Column<F>>>,
}

impl<'a, F: Scalar> Extension<'a, F> {
    /// Of the column that `values` computes on the domain.
    pub fn new(slice: &'a Slice<F>, values: impl Fn() -> Column<F> + Send + 'a) -> Self {
        Extension { slice, values: Box::new(move || Cow::Owned(values())), coefficients: None, known: Vec::new() }
    }

    /// Of a column that is at hand.
    pub fn of(slice: &'a Slice<F>, values: &'a Column<F>) -> Self {
        Extension { slice, values: Box::new(move || Cow::Borrowed(values)), coefficients: None, known: Vec::new() }
    }

    pub fn wire(slice: &'a Slice<F>, column: usize, known: Vec<Column<F>>) -> Self {
        Extension { known: known.into_iter().map(Cow::Owned).collect(), ..Self::new(slice, move || slice.wire(column)) }
    }

    pub fn selector(slice: &'a Slice<F>, selector: usize) -> Self {
        let known = slice.prepared.cache().into_iter().flat_map(|cache| &cache.selectors[selector]).map(Cow::Borrowed);
        Extension { known: known.collect(), ..Self::new(slice, move || slice.prepared.selector(selector)) }
    }

    /// The values on `coset`, which is one below that of the call before.
    pub async fn on(&mut self, coset: usize, meter: &Meter) -> Cow<'a, Column<F>> {
        if coset == self.known.len() {
            return self.known.remove(coset - 1);
        }
        let cost = if self.coefficients.is_some() { NTT_COST } else { 2.0 * NTT_COST };
        let coefficients = self.coefficients.take().unwrap_or_else(|| self.slice.domain.interpolate(&(self.values)()));
        let values = self.slice.domain.evaluate_coset(&coefficients, shift(coset));
        self.coefficients = Some(coefficients).filter(|_| !self.slice.room.is_short() && coset > self.known.len() + 1);
        meter.spent(cost).await;
        Cow::Owned(values)
    }
}
