//! From R1CS constraints to rows.
//!
//! In between is a list of equations `sum = 0`, each with at most one product. Every pass keeps one thing true:
//! **the values of the public wires for which the others can be chosen are the same before and after.** A pass may
//! add a wire with an equation that defines it, remove a private wire with an equation that can always be solved for
//! it, or add a multiple of one equation to another. Heuristics only choose among such moves, so a poor one costs rows
//! and never soundness. No wire changes its meaning, so an R1CS witness stays a witness.
//!
//! A run's *public* wires are those that it shares with another run or with the proof's statement.
//!
//! An audit lowers again and compares, so nothing here may depend on the order of a hash map.

mod eliminate;
mod emit;
mod import;
mod shorten;
#[cfg(test)]
mod tests;

use ark_ff::PrimeField;

pub(crate) use self::emit::{Origin, Rows};
use crate::run::Run;
use crate::sum::{Sum, Wire};

/// Lowers the runs of one circuit, on any number of threads.
pub(crate) struct Lowering<F> {
    shortener: shorten::Shortener<F>,
}

impl<F: PrimeField> Lowering<F> {
    pub fn new() -> Self {
        Lowering { shortener: shorten::Shortener::default() }
    }

    pub fn lower(&self, run: &Run<F>, is_shared: impl Fn(Wire) -> bool) -> Rows<F> {
        let is_public = run.wires.iter().map(|&wire| is_shared(wire)).collect();
        let mut system = import::import(&run.constraints().collect::<Vec<_>>(), is_public);
        eliminate::eliminate(&mut system);
        self.shortener.shorten(&mut system);
        eliminate::eliminate(&mut system);
        emit::emit(system, &run.wires)
    }
}

/// The equations, between passes.
struct System<F> {
    /// An equation that was removed stays as the empty sum.
    equations: Vec<Sum<F>>,
    /// One flag for each wire, those of `factors` included.
    is_public: Vec<bool>,
    /// The wires that lowering added, in terms of the run's.
    factors: Vec<Sum<F>>,
}
