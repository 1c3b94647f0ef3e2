//! A polynomial of degree below `T` in each of its three bases, and the NTTs between them.
//!
//! ```text
//!            interpolate                   on_coset
//! OnDomain ───────────────▶ Coefficients ─────────────▶ OnCoset
//!          ◀───────────────              ◀─────────────
//!             on_domain                   interpolate
//! ```
//!
//! Each arrow is one NTT. A commitment takes values on the domain, since the key is in the Lagrange basis.

use std::ops::{Deref, DerefMut};

use tutti_kernels::{Column, Domain, Scalar};

/// The coefficients, lowest first.
pub struct Coefficients<F: Scalar>(pub Column<F>);

/// The values at `ω^row`.
pub struct OnDomain<F: Scalar>(pub Column<F>);

/// The values at `shift·ω^row`.
#[derive(Clone)]
pub struct OnCoset<F: Scalar> {
    pub coset: Coset<F>,
    pub values: Column<F>,
}

/// The domain times `shift`, as one of a list of cosets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coset<F> {
    pub shift: F,
    /// Its place in the list, from 0.
    pub index: usize,
}

impl<F: Scalar> Coset<F> {
    /// Cosets 1 to `count`. Coset `j` is the domain times `u^j`.
    pub fn first(count: usize) -> Vec<Self> {
        (0..count).map(|index| Coset { shift: F::GENERATOR.pow([index as u64 + 1]), index }).collect()
    }

    /// Just the coset that `point` is in.
    pub fn through(point: F) -> Vec<Self> {
        vec![Coset { shift: point, index: 0 }]
    }

    /// The one value that `X^T` has on this coset.
    pub fn t(self, domain: &Domain<F>) -> F {
        self.shift.pow([domain.size() as u64])
    }
}

impl<F: Scalar> Coefficients<F> {
    pub fn on_domain(&self, domain: &Domain<F>) -> OnDomain<F> {
        OnDomain(domain.evaluate(self))
    }

    pub fn on_coset(&self, domain: &Domain<F>, coset: Coset<F>) -> OnCoset<F> {
        OnCoset { coset, values: domain.evaluate_coset(self, coset.shift) }
    }
}

impl<F: Scalar> OnDomain<F> {
    pub fn interpolate(&self, domain: &Domain<F>) -> Coefficients<F> {
        Coefficients(domain.interpolate(self))
    }
}

impl<F: Scalar> OnCoset<F> {
    /// If the values are those of a polynomial of higher degree, this gives its residue modulo `X^T − t`.
    pub fn interpolate(&self, domain: &Domain<F>) -> Coefficients<F> {
        Coefficients(domain.interpolate_coset(self, self.coset.shift))
    }
}

/// Formulas read and write every basis as a plain slice.
macro_rules! deref_to_slice {
    ($($Basis:ident.$column:tt),*) => {$(
        impl<F: Scalar> Deref for $Basis<F> {
            type Target = [F];

            fn deref(&self) -> &[F] {
                &self.$column
            }
        }

        impl<F: Scalar> DerefMut for $Basis<F> {
            fn deref_mut(&mut self) -> &mut [F] {
                &mut self.$column
            }
        }
    )*};
}
deref_to_slice!(Coefficients.0, OnDomain.0, OnCoset.values);
