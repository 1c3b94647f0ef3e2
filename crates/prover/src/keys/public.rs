//! The keys again, from a ceremony's public points and no secret. Here a commitment is an MSM.

use std::array;

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::{Affine, Projective};
use ark_ff::Field;
use tutti_circuit::{Circuit, Shape, SliceId, Unavailable};
use tutti_kernels::{Bases, Column, Domain, Formula, Scalar, dot};
use tutti_verifier::Point;
use tutti_verifier::domain::{column_shifts, delta, powers, root_of_unity, vanishing};

use super::SliceKey;
use crate::Curve;
use crate::fixed::{Relabelling, Tables};

/// How many of the ten fixed columns are selectors. The permutation's three follow them.
pub(super) const SELECTORS: usize = 7;

/// What a finalised table gives the coordinator, whatever the circuit.
pub struct PublicPowers<C: Curve> {
    /// `[τy^k]₁`, for k below 5M.
    pub in_y: Bases<C::G1>,
    /// `[τx·τy^k]₁`, for k below 5M.
    pub in_xy: Bases<C::G1>,
    /// `[R_i(τy)]₁`, for each slice.
    pub weights: Bases<C::G1>,
    /// `[τx]₂`, `[τx²]₂` and `[τy]₂`.
    pub g2: [Affine<C::G2>; 3],
}

impl<C: Curve> PublicPowers<C> {
    /// The idle slices' part of [`FixedColumns::open`]. There `S = u^s·X + δ·μ^i`, whose quotient is `u^s`.
    pub fn open_idle_slices(&self, shape: &Shape, weights: &[C::Scalar; 10]) -> Projective<C::G1> {
        self.idle_weight(shape) * dot(&weights[SELECTORS..], &column_shifts())
    }

    /// The sum of `[R_i(τy)]₁` over the idle slices.
    pub(super) fn idle_weight(&self, shape: &Shape) -> Projective<C::G1> {
        self.weights.msm(&only_idle(shape, C::Scalar::ONE))
    }

    /// The sums of the idle slices' commitments to `Sa`, `Sb` and `Sc`.
    pub(super) fn idle_sigmas(&self, shape: &Shape) -> [Projective<C::G1>; 3] {
        let slices_log2 = shape.slices.ilog2();
        let x = self.in_xy.msm(&Domain::new(slices_log2).interpolate(&only_idle(shape, C::Scalar::ONE)));
        let y = self.weights.msm(&only_idle(shape, root_of_unity::<C::Scalar>(slices_log2)));
        column_shifts::<C::Scalar>().map(|shift| x * shift + y * delta::<C::Scalar>())
    }
}

/// `base^i` for each idle slice i, and zero for the others.
fn only_idle<F: Scalar>(shape: &Shape, base: F) -> Vec<F> {
    (0..shape.slices)
        .zip(powers(base))
        .map(|(slice, power)| if slice < shape.active { F::ZERO } else { power })
        .collect()
}

/// What the coordinator's key needs of one active slice.
#[derive(Clone, Copy, Debug)]
pub struct SliceCommitments<C: Curve> {
    /// Whether no gate has a fifth power.
    pub plain: bool,
    /// To the seven selectors, and then to `Sa`, `Sb` and `Sc`.
    pub fixed: [Point<C>; 10],
}

/// An active slice's ten fixed columns. Only one is in memory at a time.
pub struct FixedColumns<F> {
    tables: Tables<F>,
    relabelling: Relabelling<F>,
}

impl<F: Scalar> FixedColumns<F> {
    /// Lays the slice out.
    pub fn new(circuit: &dyn Circuit<F>, slice: SliceId) -> Result<Self, Unavailable> {
        let shape = circuit.shape();
        let layout = circuit.layout(slice)?;
        let tables = Tables::new(layout.template.clone(), shape.rows_log2);
        Ok(FixedColumns { relabelling: Relabelling::new(&shape, slice, &layout, &tables), tables })
    }

    /// Commits to each column.
    pub fn commit<C: Curve<Scalar = F>>(&self, key: &SliceKey<C>) -> SliceCommitments<C> {
        let fixed = array::from_fn(|k| key.bases.msm(&self.column(k)).into_affine());
        SliceCommitments { plain: self.tables.plain, fixed }
    }

    /// Commits to `(q − q(α)) / (X − α)`, where q is the weighted sum of the columns and α is outside the domain.
    pub fn open<C: Curve<Scalar = F>>(&self, key: &SliceKey<C>, weights: &[F; 10], alpha: F) -> Point<C> {
        let mut sum = Column::zeros(self.tables.rows());
        for (k, &weight) in weights.iter().enumerate() {
            let column = self.column(k);
            (Formula::new(column.len()).column(&column) * weight).add_to(&mut sum);
        }
        // The Lagrange polynomials hold the inverses already: 1 / (ω^j − α) = L_j(α)·ω^-j·T / (1 − α^T).
        let domain = Domain::new(self.tables.rows_log2);
        let lagranges = domain.lagrange_at(alpha, F::ONE);
        let scale = -F::from(sum.len() as u64) / vanishing(self.tables.rows_log2, alpha);
        let rows = Formula::new(sum.len());
        let inverses = rows.column(&lagranges) * rows.geometric(scale, F::ONE / domain.generator());
        key.bases.msm(&((rows.column(&sum) - dot(&sum, &lagranges)) * inverses).collect()).into_affine()
    }

    fn column(&self, k: usize) -> Column<F> {
        let rows = Formula::new(self.tables.rows());
        let Some(wire) = k.checked_sub(SELECTORS) else {
            return rows.lookup(&self.tables.selector_table[k], &self.tables.gates).collect();
        };
        let mut sigma = (self.tables.sigma(&rows, wire) + self.relabelling.offset).collect();
        for &(cell, change) in self.relabelling.links.iter().filter(|(cell, _)| cell.column as usize == wire) {
            sigma[cell.row as usize] += change;
        }
        sigma
    }
}
