//! Multi-scalar multiplication, in steps that a caller can stop between.

mod bases;
mod group;

use ark_ec::VariableBaseMSM;
use ark_ec::short_weierstrass::Projective;
use ark_ff::{AdditiveGroup, PrimeField};
use rayon::prelude::*;

pub use bases::Bases;
pub use group::Group;

const STEPS: usize = 4;

/// A sum of points times scalars, under way. It borrows nothing, so it can be put aside and taken up later.
pub struct Msm<G: Group> {
    scalars: Vec<<G::ScalarField as PrimeField>::BigInt>,
    done: usize,
    sum: Projective<G>,
}

impl<G: Group> Msm<G> {
    /// Takes a copy of the scalars. Zeros and small values, of either sign, make the steps cheap.
    pub fn start(scalars: &[G::ScalarField]) -> Self {
        Self {
            scalars: scalars.par_iter().map(|scalar| scalar.into_bigint()).collect(),
            done: 0,
            sum: Projective::ZERO,
        }
    }

    /// Does the next share of the work on all threads, and gives the sum once none is left.
    ///
    /// Every step needs the same `bases`, with at least as many points as there are scalars.
    pub fn step(&mut self, bases: &Bases<G>) -> Option<Projective<G>> {
        let end = self.scalars.len().min(self.done + self.scalars.len().div_ceil(STEPS));
        let share = (end - self.done).div_ceil(rayon::current_num_threads()).max(1);
        let shares = bases.points[self.done..end].par_chunks(share).zip(self.scalars[self.done..end].par_chunks(share));
        self.sum += shares
            .map(|(points, scalars)| Projective::msm_bigint(&points.iter().map(G::load).collect::<Vec<_>>(), scalars))
            .sum::<Projective<G>>();
        self.done = end;
        (end == self.scalars.len()).then_some(self.sum)
    }

    /// The share of the steps that is done, from 0 to 1.
    pub fn progress(&self) -> f32 {
        if self.scalars.is_empty() { 1.0 } else { self.done as f32 / self.scalars.len() as f32 }
    }
}
