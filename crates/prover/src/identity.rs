//! The Plonk identity, equation (3) of SPEC.md, at `X = α`. It is generic over the type of its values, so that a worker
//! evaluates it on one slice's scalars and the combiner on columns that hold all slices' values.

use std::ops::{Add, Mul, Sub};

use ark_ff::PrimeField;
use tutti_verifier::Challenges;
use tutti_verifier::domain::{column_shifts, delta, first_and_last};

/// Round 4's 16 values.
#[derive(Clone, Copy, Default)]
pub(crate) struct Values<T> {
    pub selectors: [T; 7],
    pub sigmas: [T; 3],
    pub wires: [T; 3],
    pub z: T,
    pub z_next: T,
    /// `Σ α^(kT)·H_k(α)`.
    pub h: T,
}

impl<T> From<[T; 16]> for Values<T> {
    fn from([selectors @ .., sa, sb, sc, a, b, c, z, z_next, h]: [T; 16]) -> Self {
        Values { selectors, sigmas: [sa, sb, sc], wires: [a, b, c], z, z_next, h }
    }
}

impl<T> From<Values<T>> for [T; 16] {
    fn from(values: Values<T>) -> Self {
        let Values { selectors: [qa, qb, qc, qm, qa5, qb5, qk], sigmas: [sa, sb, sc], wires: [a, b, c], .. } = values;
        [qa, qb, qc, qm, qa5, qb5, qk, sa, sb, sc, a, b, c, values.z, values.z_next, values.h]
    }
}

/// The terms of (3) that depend on which slice it is evaluated for: the slice's point `y = μ^i`, its two carries, and
/// its share of the public inputs.
pub(crate) struct SliceTerms<T> {
    pub y: T,
    pub w: T,
    pub w_next: T,
    /// `R_0(Y)·Σ x_k·L_k(α)`.
    pub public: T,
}

/// The left side of (3), without its `λ³` term.
pub(crate) fn left_side<F, T>(rows_log2: u32, challenges: &Challenges<F>, values: &Values<T>, terms: SliceTerms<T>) -> T
where
    F: PrimeField,
    T: Copy + Add<Output = T> + Sub<Output = T> + Mul<Output = T> + Add<F, Output = T> + Mul<F, Output = T>,
{
    let Challenges { eta, gamma, lambda, alpha, .. } = *challenges;
    let Values { selectors: [qa, qb, qc, qm, qa5, qb5, qk], sigmas, wires: wires @ [a, b, c], z, z_next, .. } = *values;
    let [first_row, last_row] = first_and_last(rows_log2, alpha);
    let fifth = |x: T| {
        let square = x * x;
        square * square * x
    };
    let gate = qa * a + qb * b + qc * c + qm * (a * b) + qa5 * fifth(a) + qb5 * fifth(b) + qk - terms.public;

    let of_slice = terms.y * (eta * delta::<F>());
    let (mut f, mut g) = (z, z_next + (terms.w_next - terms.w) * last_row);
    for ((wire, sigma), shift) in wires.into_iter().zip(sigmas).zip(column_shifts::<F>()) {
        f = f * (wire + of_slice + (eta * shift * alpha + gamma));
        g = g * (wire + sigma * eta + gamma);
    }
    gate + (f - g) * lambda + (z - terms.w) * (lambda.square() * first_row)
}
