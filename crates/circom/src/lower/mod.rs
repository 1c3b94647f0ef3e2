//! From R1CS constraints to rows.
//!
//! In between is a list of equations `sum = 0`, each with at most one product. Every pass keeps one thing true:
//! **the values of the public wires for which the others can be chosen are the same before and after.** A pass may
//! add a wire with an equation that defines it, remove a private wire with an equation that can always be solved for
//! it, or add a multiple of one equation to another. Heuristics only choose among such moves, so a poor one costs rows
//! and never soundness. No wire changes its meaning, so an R1CS witness stays a witness.
//!
//! Keys depend on the rows, so nothing here may depend on the order of a hash map.

mod eliminate;
mod emit;
mod import;
mod shorten;
#[cfg(test)]
pub(crate) mod tests;

use ark_ff::PrimeField;
use tutti_circuit::{Program, Variable};

use crate::r1cs::Constraint;
use crate::sum::{Sum, Wire};

/// Lowers constraints over `wires` wires. The program's inputs come from the [`Wiring`], and it works out the rest.
pub(crate) fn lower<F: PrimeField>(
    constraints: &[Constraint<F>],
    wires: u32,
    public: &[Wire],
) -> (Program<F>, Wiring<F>) {
    let mut system = import::import(constraints, wires, public);
    eliminate::eliminate(&mut system);
    shorten::shorten(&mut system);
    eliminate::eliminate(&mut system);
    emit::emit(system, public)
}

/// The equations, between passes.
struct System<F> {
    /// An equation that was removed stays as the empty sum.
    equations: Vec<Sum<F>>,
    /// One flag for each wire, those of `factors` included.
    is_public: Vec<bool>,
    factors: Vec<Sum<F>>,
}

/// Which wire each of a program's inputs is. Variable `k + 1` is public wire `k`.
pub(crate) struct Wiring<F> {
    /// The wires that lowering added, in terms of the R1CS's.
    factors: Vec<Sum<F>>,
    inputs: Vec<(Variable, Wire)>,
}

impl<F: PrimeField> Wiring<F> {
    /// Sets the program's inputs among its `values`, given the wires of the R1CS.
    pub fn assign(&self, mut wires: Vec<F>, values: &mut [F]) {
        for factor in &self.factors {
            wires.push(factor.evaluate(&wires));
        }
        for &(variable, wire) in &self.inputs {
            values[variable as usize] = wires[wire as usize];
        }
    }
}
