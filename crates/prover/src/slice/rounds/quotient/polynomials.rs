//! The polynomials that the quotient reads on cosets.

use tutti_circuit::Cell;
use tutti_kernels::{Column, Domain, Formula, Scalar, batch_invert};

use crate::slice::rounds::Fixed;
use crate::slice::rounds::basis::{Coset, OnCoset, OnDomain};

/// A link is a cell whose copy constraint goes on in another slice, and it changes that slice's `S`. With up to this
/// many links in a column, each is added as one more term on every row, and the column's `S` stays the template's, which
/// many slices share. With more, those terms would cost more than the NTTs that sharing saves.
const LINKS_OUTSIDE_SIGMA_MAX: usize = 16;

/// One of a slice's polynomials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Polynomial {
    /// A, B or C.
    Wire(usize),
    /// The running product `z`.
    Product,
    Fixed(FixedPolynomial),
}

/// A polynomial that no batch changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FixedPolynomial {
    /// `Qa`, `Qb` or `Qc`.
    Linear(usize),
    Qm,
    /// `Qa5` or `Qb5`.
    Fifth(usize),
    /// `Sa`, `Sb` or `Sc`, without the slice's offset `δ·μ^i`, and without [`Fixed::links_outside_sigma`].
    Sigma(usize),
    /// `L_0`. Every other `L_row` is a rotation of it.
    FirstRow,
}

impl FixedPolynomial {
    /// Those that a slice's quotient reads.
    pub fn all(plain_gates: bool) -> impl Iterator<Item = Self> {
        use FixedPolynomial::*;
        let fifths = if plain_gates { 0..0 } else { 0..2 };
        (0..3).map(Linear).chain([Qm]).chain((0..3).map(Sigma)).chain(fifths.map(Fifth)).chain([FirstRow])
    }

    /// Whether the quotient reads it on the first of its cosets alone.
    pub fn is_linear(self) -> bool {
        matches!(self, Self::Linear(_))
    }

    pub fn on_domain<F: Scalar>(self, fixed: &Fixed<F>) -> OnDomain<F> {
        let tables = fixed.tables();
        let selector = |index: usize| {
            Column::from_fn(tables.rows(), |row| tables.selector_table[index][tables.gates[row] as usize])
        };
        OnDomain(match self {
            Self::Linear(wire) => selector(wire),
            Self::Qm => selector(3),
            Self::Fifth(wire) => selector(4 + wire),
            Self::FirstRow => Column::from_fn(tables.rows(), |row| F::from(row == 0)),
            Self::Sigma(column) => {
                let mut sigma = tables.sigma(&Formula::new(tables.rows()), column).collect();
                if fixed.has_own_sigma(column) {
                    fixed.links_of(column).for_each(|(cell, change)| sigma[cell.row as usize] += change);
                }
                sigma
            }
        })
    }

    /// Its values on a coset, if a closed form gives them for less than an NTT.
    pub fn closed_form<F: Scalar>(self, domain: &Domain<F>, coset: Coset<F>) -> Option<OnCoset<F>> {
        (self == Self::FirstRow).then(|| {
            // L_0(x) = (x^T − 1) / (T·(x − 1)).
            let scale = F::from(domain.size() as u64) / (coset.t(domain) - F::ONE);
            let rows = Formula::new(domain.size());
            let mut values = (rows.geometric(scale * coset.shift, domain.generator()) - scale).collect();
            batch_invert(&mut values);
            OnCoset { coset, values }
        })
    }
}

impl<F: Scalar> Fixed<F> {
    /// Whether a column has so many links that its [`FixedPolynomial::Sigma`] holds them, and is not the template's.
    pub fn has_own_sigma(&self, column: usize) -> bool {
        self.links_of(column).nth(LINKS_OUTSIDE_SIGMA_MAX).is_some()
    }

    /// The links that [`FixedPolynomial::Sigma`] leaves out. Each adds `change·L_row` to its column's `S`.
    pub fn links_outside_sigma(&self) -> impl Iterator<Item = &(Cell, F)> {
        (0..3).filter(|&column| !self.has_own_sigma(column)).flat_map(|column| self.links_of(column))
    }

    fn links_of(&self, column: usize) -> impl Iterator<Item = &(Cell, F)> {
        self.relabelling.links.iter().filter(move |(cell, _)| cell.column as usize == column)
    }
}
