//! Roots of unity, their Lagrange polynomials, and the constants of the cells' labels.

use alloc::vec::Vec;

use ark_ff::{PrimeField, batch_inversion_and_mul};

use crate::transcript::keccak256;

/// The spec's `ω` or `μ`: the generator of the domain of `2^size_log2` points.
///
/// # Panics
/// If the field has no such domain. Both curves have one of every size that a key may name.
pub fn root_of_unity<F: PrimeField>(size_log2: u32) -> F {
    assert!(size_log2 <= F::TWO_ADICITY, "no domain has 2^{size_log2} points");
    (size_log2..F::TWO_ADICITY).fold(F::TWO_ADIC_ROOT_OF_UNITY, |root, _| root.square())
}

/// `x^n - 1` for the domain of `n = 2^size_log2` points.
pub fn vanishing<F: PrimeField>(size_log2: u32, x: F) -> F {
    x.pow([1 << size_log2]) - F::ONE
}

/// `1, base, base², …`
pub fn powers<F: PrimeField>(base: F) -> impl Iterator<Item = F> {
    core::iter::successors(Some(F::ONE), move |power| Some(*power * base))
}

/// The domain's first `count` Lagrange polynomials, at an `x` outside it.
pub fn lagranges<F: PrimeField>(size_log2: u32, count: usize, x: F) -> Vec<F> {
    // L_k(x) = (x^n - 1) / (n·(x·ω^-k - 1)), and ω^-1 = ω^(n-1).
    let size = 1u64 << size_log2;
    let (n, step) = (F::from(size), root_of_unity::<F>(size_log2).pow([size - 1]));
    let mut values: Vec<F> = powers(step).take(count).map(|turn| n * (x * turn - F::ONE)).collect();
    batch_inversion_and_mul(&mut values, &vanishing(size_log2, x));
    values
}

/// The domain's first and last Lagrange polynomials, at an `x` outside it.
pub fn first_and_last<F: PrimeField>(size_log2: u32, x: F) -> [F; 2] {
    // L_(n-1)(x) = L_0(ωx).
    [x, x * root_of_unity::<F>(size_log2)].map(|x| lagranges(size_log2, 1, x)[0])
}

/// `u^s`, which keeps apart the labels of the three columns.
pub fn column_shifts<F: PrimeField>() -> [F; 3] {
    [F::ONE, F::GENERATOR, F::GENERATOR.square()]
}

/// `δ`, which keeps apart the labels of the slices.
pub fn delta<F: PrimeField>() -> F {
    F::from_be_bytes_mod_order(&keccak256([b"tutti/v1/delta".as_slice()]))
}
