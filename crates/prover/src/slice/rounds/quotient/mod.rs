//! The quotient of SPEC.md (3). docs/internals/quotient.md explains it at length.
//!
//! Write the left side of (3) as a polynomial in `t = X^T`, whose coefficients have degree below `T` in `X`:
//!
//! ```text
//! N(t) = N_0 + N_1·t + … + N_5·t^5           H(t) = H_0 + H_1·t + … + H_4·t^4 = (N(t) − N(1)) / (t − 1)
//! ```
//!
//! On coset `j`, `t` is the constant `t_j`, so the values of `N` there give the *residue* `N(t_j)`. On the domain `t`
//! is 1. Round 3 commits to three residues, which [`low`] works out, and to `H_3` and `H_4`, which [`high`] does.
//! Neither needs the other. Round 5 needs only `N(α^T)`, which is one more residue.

pub mod high;
pub mod low;
mod polynomials;

use std::sync::Arc;

pub use polynomials::{FixedPolynomial, Polynomial};
use tutti_kernels::Scalar;

use super::basis::{Coset, OnCoset};

/// How many cosets the fifth powers are taken to.
pub const HIGH_COSETS: usize = 5;
/// How many residues round 3 commits to.
pub const LOW_COSETS: usize = 3;

/// Gives a slice's polynomials on cosets.
pub trait Cosets<F: Scalar> {
    /// The values of `polynomial` on `coset`. A task asks for a polynomial's cosets once each, from the last to the first.
    fn on(&mut self, polynomial: Polynomial, coset: Coset<F>) -> Arc<OnCoset<F>>;

    /// Whether a cache holds the values, so that they cost the task no memory.
    fn is_cached(&self, polynomial: FixedPolynomial) -> bool;
}
