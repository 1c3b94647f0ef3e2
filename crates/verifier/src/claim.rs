//! SPEC.md (5) and (6): the one polynomial `F` whose value settles identity (3) and the evaluations (4).

use ark_ff::PrimeField;

use crate::domain::{column_shifts, delta, first_and_last, lagranges, vanishing};
use crate::{Challenges, Evaluations, Rejected};

/// The claim that `F(β, α) = value`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim<F> {
    /// What makes `F` of the committed polynomials.
    pub weights: Weights<F>,
    /// The spec's `v`.
    pub value: F,
}

/// Each committed polynomial's weight in `F`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weights<F> {
    /// Of `Qa`, `Qb`, `Qc`, `Qm`, `Qa5`, `Qb5` and `Qk`.
    pub selectors: [F; 7],
    /// Of `Sa`, `Sb` and `Sc`.
    pub sigmas: [F; 3],
    /// Of `A`, `B` and `C`.
    pub wires: [F; 3],
    /// Of `Z`.
    pub z: F,
    /// Of `W`.
    pub w: F,
    /// Of `H_0` to `H_4`.
    pub h: [F; 5],
    /// Of `Hy`.
    pub h_y: F,
}

impl<F: Copy> Weights<F> {
    /// The weights in the order of the key's commitments, then the proof's.
    pub fn iter(&self) -> impl Iterator<Item = F> {
        let fixed = self.selectors.into_iter().chain(self.sigmas);
        fixed.chain(self.wires).chain([self.z, self.w]).chain(self.h).chain([self.h_y])
    }
}

impl<F: PrimeField> Claim<F> {
    /// The claim for a circuit of `2^slices_log2` slices of `2^rows_log2` rows.
    pub fn new(
        [rows_log2, slices_log2]: [u32; 2],
        public_inputs: &[F],
        challenges: &Challenges<F>,
        evaluations: &Evaluations<F>,
    ) -> Result<Self, Rejected> {
        let Challenges { eta, gamma, lambda, alpha, beta, nu } = *challenges;
        let Evaluations { wires: wires @ [a, b, c], sigmas: [sa, sb], z_next, w, w_next } = *evaluations;
        let (vanishing_x, vanishing_y) = (vanishing(rows_log2, alpha), vanishing(slices_log2, beta));
        if vanishing_x.is_zero() || vanishing_y.is_zero() {
            return Err(Rejected::ChallengeOnDomain);
        }
        let [first_row, last_row] = first_and_last(rows_log2, alpha);
        let [first_slice, _] = first_and_last(slices_log2, beta);

        let labels = column_shifts::<F>().map(|shift| shift * alpha + delta::<F>() * beta);
        let f: F = wires.iter().zip(labels).map(|(&wire, label)| wire + eta * label + gamma).product();
        let g = lambda * (z_next + last_row * (w_next - w)) * (a + eta * sa + gamma) * (b + eta * sb + gamma);
        let nus: [F; 7] = core::array::from_fn(|k| nu.pow([k as u64]));

        let weights = Weights {
            selectors: [a, b, c, a * b, a.pow([5]), b.pow([5]), F::ONE],
            sigmas: [nus[4], nus[5], -g * eta],
            wires: [nus[1], nus[2], nus[3]],
            z: lambda * f + lambda.square() * first_row,
            w: nus[6],
            h: core::array::from_fn(|k| -vanishing_x * (vanishing_x + F::ONE).pow([k as u64])),
            h_y: -vanishing_y,
        };
        let public = dot(public_inputs, &lagranges(rows_log2, public_inputs.len(), alpha));
        let value = first_slice * public + g * (c + gamma) + lambda.square() * first_row * w
            - lambda.pow([3]) * first_slice * (w - F::ONE)
            + dot(&nus[1..], &[a, b, c, sa, sb, w]);
        Ok(Claim { weights, value })
    }
}

fn dot<F: PrimeField>(left: &[F], right: &[F]) -> F {
    left.iter().zip(right).map(|(&x, y)| x * y).sum()
}
