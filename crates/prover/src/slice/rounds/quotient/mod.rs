//! Round 3: the five pieces of the quotient of SPEC.md (3). docs/quotient.md explains it at length.
//!
//! Write the left side of (3) as a polynomial in `t = X^T`, whose coefficients have degree below `T` in `X`:
//!
//! ```text
//! N(t) = N_0 + N_1·t + … + N_5·t^5           H(t) = H_0 + H_1·t + … + H_4·t^4 = (N(t) − N(1)) / (t − 1)
//! ```
//!
//! On coset `j`, `t` is the constant `t_j`, so the values of `N` there give the *residue* `N(t_j)`. On the domain `t`
//! is 1. `H` is linear in `N`, so each group of terms is taken only to as many cosets as its own degree needs:
//!
//! | Terms | Degree below | Cosets | Reach | Module |
//! |---|---|---|---|---|
//! | `Qa5·A^5 + Qb5·B^5` | 6T | 5 | `H_0` to `H_4` | [`high`] |
//! | `Qm·A·B`, and the running product's step | 4T | 3 | `H_0` to `H_2` | [`low`] |
//! | `Qa·A + Qb·B + Qc·C`, and the running product's start | 2T | 1 | `H_0` | [`low`] |
//! | `Qk`, and the public inputs | T | 0 | nothing | |

pub mod high;
pub mod low;
mod polynomials;

use std::array;
use std::sync::Arc;

pub use polynomials::{FixedPolynomial, Polynomial};
use tutti_kernels::{Domain, Scalar};

use super::basis::{Coset, OnCoset};

/// How many cosets the fifth powers are taken to.
pub const HIGH_COSETS: usize = 5;
/// How many cosets the other products are taken to.
pub const LOW_COSETS: usize = 3;

/// Gives a slice's polynomials on cosets.
pub trait Cosets<F: Scalar> {
    /// The values of `polynomial` on `coset`. A task asks for a polynomial's cosets once each, from the highest to 1.
    fn on(&mut self, polynomial: Polynomial, coset: Coset) -> Arc<OnCoset<F>>;

    /// The same, but only if a cache holds the values, so that they cost the task no memory.
    fn cached(&self, polynomial: FixedPolynomial, coset: Coset) -> Option<Arc<OnCoset<F>>>;
}

/// Interpolation in `t` through `t_1` to `t_N`. Each array is indexed by `j − 1`.
struct Interpolation<F, const N: usize> {
    /// `t_j`.
    nodes: [F; N],
    /// `basis[j − 1][k]` is the coefficient of `t^k` in the polynomial that is 1 at `t_j` and 0 at the other nodes.
    basis: [[F; N]; N],
}

impl<F: Scalar, const N: usize> Interpolation<F, N> {
    fn new(domain: &Domain<F>) -> Self {
        let nodes: [F; N] = array::from_fn(|index| Coset(index + 1).t(domain));
        // Π (t − other) / (node − other), over the other nodes.
        let basis = nodes.map(|node| {
            let mut product = array::from_fn(|k| F::from(k == 0));
            let mut divisor = F::ONE;
            for other in nodes.into_iter().filter(|&other| other != node) {
                let lower = |k: usize| k.checked_sub(1).map_or(F::ZERO, |k| product[k]);
                product = array::from_fn::<F, N, _>(|k| lower(k) - other * product[k]);
                divisor *= node - other;
            }
            let inverse = F::ONE / divisor;
            product.map(|coefficient| coefficient * inverse)
        });
        Interpolation { nodes, basis }
    }

    /// The weight `v_jk` of `N(t_j) − N(1)` in piece `k`, for each `j`. It follows from
    /// `H(t_j) = (N(t_j) − N(1)) / (t_j − 1)`.
    fn residue_weights(&self, k: usize) -> [F; N] {
        array::from_fn(|index| self.basis[index][k] / (self.nodes[index] - F::ONE))
    }

    /// Coefficient `k` of the polynomial that agrees with `t^power` at the nodes.
    fn coefficient_of_power(&self, power: usize, k: usize) -> F {
        self.nodes.iter().zip(&self.basis).map(|(node, basis)| node.pow([power as u64]) * basis[k]).sum()
    }
}
