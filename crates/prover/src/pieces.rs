//! The quotient's five pieces, from what a slice commits to in round 3. docs/internals/quotient.md has the whole method.
//!
//! Write `t` for `X^T`, so that the left side of SPEC.md (3) is `N(t) = (t − 1)·(H_0 + H_1·t + … + H_4·t^4)`. A slice
//! commits to five *parts*: the residues `R_j = N(t_j)` for `j` = 1, 2, 3, and `H_3` and `H_4`. Since
//!
//! ```text
//! H_0 + H_1·t_j + H_2·t_j² = R_j / (t_j − 1) − H_3·t_j³ − H_4·t_j⁴
//! ```
//!
//! each piece is a weighted sum of the parts, and its commitment is the same sum of theirs.

use std::array;

use ark_ff::PrimeField;

use crate::Task;

/// The tasks that commit to the parts, in the order of the weights here.
pub(crate) const PARTS: [Task; 5] = [Task::R1, Task::R2, Task::R3, Task::H3, Task::H4];

/// `weights[k][part]` is the weight of a part in `H_k`.
pub(crate) fn weights_in_pieces<F: PrimeField>(rows_log2: u32) -> [[F; 5]; 5] {
    let interpolation = Interpolation::<F, 3>::new(rows_log2);
    array::from_fn(|k| {
        if k >= 3 {
            return array::from_fn(|part| F::from(part == k));
        }
        let [r1, r2, r3] = interpolation.residue_weights(k);
        [r1, r2, r3, -interpolation.coefficient_of_power(3, k), -interpolation.coefficient_of_power(4, k)]
    })
}

/// The weight of each part in `Σ factors[k]·H_k`.
pub(crate) fn weights_in_sum<F: PrimeField>(rows_log2: u32, factors: [F; 5]) -> [F; 5] {
    let in_pieces = weights_in_pieces::<F>(rows_log2);
    array::from_fn(|part| in_pieces.iter().zip(factors).map(|(weights, factor)| weights[part] * factor).sum())
}

/// Interpolation in `t` through `t_1` to `t_N`, where `t_j = u^(jT)`. Each array is indexed by `j − 1`.
pub(crate) struct Interpolation<F, const N: usize> {
    /// `t_j`.
    nodes: [F; N],
    /// `basis[j − 1][k]` is the coefficient of `t^k` in the polynomial that is 1 at `t_j` and 0 at the other nodes.
    basis: [[F; N]; N],
}

impl<F: PrimeField, const N: usize> Interpolation<F, N> {
    pub fn new(rows_log2: u32) -> Self {
        let nodes: [F; N] = array::from_fn(|index| F::GENERATOR.pow([(index as u64 + 1) << rows_log2]));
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
    pub fn residue_weights(&self, k: usize) -> [F; N] {
        array::from_fn(|index| self.basis[index][k] / (self.nodes[index] - F::ONE))
    }

    /// Coefficient `k` of the polynomial that agrees with `t^power` at the nodes.
    fn coefficient_of_power(&self, power: usize, k: usize) -> F {
        self.nodes.iter().zip(&self.basis).map(|(node, basis)| node.pow([power as u64]) * basis[k]).sum()
    }
}
