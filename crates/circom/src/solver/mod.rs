//! Solving a step from its R1CS alone, which is several times as fast as circom's wasm.
//!
//! Setup [plans](plan) an order in which the constraints give each wire, from the step's inputs. Each action takes the
//! only value that the constraints allow, with one exception: a wire that no other constraint reads, and that is no
//! output, is 0 if any value would do. A sum may have [two sets of bits](aliases), and then the constraints must refuse one.
//!
//! So the solver never chooses an output. If the constraints leave one open there is no plan, or the solver gives that
//! step up, and the wasm decides. A step's wires depend on its inputs alone, and not on the steps solved beside it.

mod aliases;
mod constraints;
mod plan;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use ark_ff::{BigInteger, PrimeField, serial_batch_inversion_and_mul};
use serde::{Deserialize, Serialize};
use tutti_circuit::scaled;

use self::aliases::Cones;
pub(crate) use self::constraints::Constraints;
use crate::encoding::Stored;
use crate::sum::Wire;

#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Solver<F> {
    wires: u32,
    first_input: Wire,
    actions: Vec<Action>,
    scales: Vec<Stored<F>>,
    /// Worked out from the actions when it is first needed.
    #[serde(skip)]
    cones: OnceLock<Cones>,
}

#[derive(Serialize, Deserialize)]
enum Action {
    Linear {
        wire: Wire,
        value: Scaled,
    },
    /// The wire's coefficient in the constraint, its *divisor*, depends on other wires.
    Divide {
        wire: Wire,
        constraint: u32,
        if_zero: IfZero,
    },
    /// Each wire is the bit of `sum` at its place.
    Bits {
        sum: Scaled,
        places: Box<[(Wire, u8)]>,
    },
}

/// A constraint's residue while its unknown wires are still zero, times one of the solver's `scales`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Scaled {
    constraint: u32,
    scale: u32,
}

/// What a wire is if its divisor is zero.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum IfZero {
    /// Only the wasm knows.
    Unknown,
    /// Nothing depends on the wire, as with the inverse in circomlib's `IsZero`.
    Unread,
    /// Another constraint has the same divisor as a factor, and so becomes linear, as for the output of `IsZero`.
    Linear(Scaled),
}

/// One step, while it is being solved.
struct Lane<F> {
    wires: Vec<F>,
    is_given_up: bool,
}

impl<F: PrimeField> Solver<F> {
    /// The wires of some steps, from each one's inputs. `None` for a step unless every constraint holds.
    ///
    /// The steps advance together, so that they share their inversions.
    pub fn solve(&self, constraints: &Constraints<F>, inputs: &[&[F]]) -> Vec<Option<Vec<F>>> {
        let mut lanes: Vec<_> = inputs.iter().map(|inputs| self.lane(inputs)).collect();
        for stretch in self.actions.split_inclusive(|action| matches!(action, Action::Divide { .. })) {
            for lane in lanes.iter_mut().filter(|lane| !lane.is_given_up) {
                lane.is_given_up = self.follow_to_division(constraints, stretch, &mut lane.wires).is_none();
            }
            if let Some(&Action::Divide { wire, constraint, if_zero }) = stretch.last() {
                self.divide(constraints, wire as usize, constraint, if_zero, &mut lanes);
            }
        }
        let holds = |lane: &Lane<F>| !lane.is_given_up && constraints.first_broken(&lane.wires).is_none();
        lanes.into_iter().map(|lane| holds(&lane).then_some(lane.wires)).collect()
    }

    fn lane(&self, inputs: &[F]) -> Lane<F> {
        let mut wires = vec![F::ZERO; self.wires as usize];
        wires[0] = F::ONE;
        wires[self.first_input as usize..][..inputs.len()].copy_from_slice(inputs);
        Lane { wires, is_given_up: false }
    }

    /// `None` if the constraints may allow two sets of bits for a sum.
    fn follow_to_division(&self, constraints: &Constraints<F>, actions: &[Action], wires: &mut [F]) -> Option<()> {
        for action in actions {
            match action {
                Action::Linear { wire, value } => wires[*wire as usize] = self.evaluate(constraints, *value, wires),
                Action::Bits { sum, places } => {
                    let sum = self.evaluate(constraints, *sum, wires).into_bigint();
                    self.rule_out_alias(constraints, sum, places, wires)?;
                    set_bits(sum, places, wires);
                }
                Action::Divide { .. } => break,
            }
        }
        Some(())
    }

    fn divide(
        &self,
        constraints: &Constraints<F>,
        wire: usize,
        constraint: u32,
        if_zero: IfZero,
        lanes: &mut [Lane<F>],
    ) {
        let (mut dividends, mut divisors) = (Vec::new(), Vec::new());
        for Lane { wires, is_given_up } in lanes.iter_mut().filter(|lane| !lane.is_given_up) {
            // The residue is `rest + divisor·x`.
            let rest = constraints.residue(constraint, wires);
            wires[wire] = F::ONE;
            let divisor = constraints.residue(constraint, wires) - rest;
            wires[wire] = F::ZERO;
            if divisor.is_zero() {
                match if_zero {
                    IfZero::Unknown => *is_given_up = true,
                    IfZero::Unread => {}
                    IfZero::Linear(value) => wires[wire] = self.evaluate(constraints, value, wires),
                }
            } else if !rest.is_zero() {
                wires[wire] = rest;
                dividends.push(&mut wires[wire]);
                divisors.push(divisor);
            }
        }
        if !divisors.is_empty() {
            serial_batch_inversion_and_mul(&mut divisors, &-F::ONE);
            dividends.into_iter().zip(divisors).for_each(|(dividend, inverse)| *dividend *= inverse);
        }
    }

    #[inline]
    fn evaluate(&self, constraints: &Constraints<F>, Scaled { constraint, scale }: Scaled, wires: &[F]) -> F {
        scaled(self.scales[scale as usize].0, constraints.residue(constraint, wires))
    }
}

fn set_bits<F: PrimeField>(number: F::BigInt, places: &[(Wire, u8)], wires: &mut [F]) {
    let ones = places.iter().filter(|&&(_, place)| number.get_bit(place.into()));
    ones.for_each(|&(wire, _)| wires[wire as usize] = F::ONE);
}

impl Action {
    /// The wires that it gives.
    fn wires(&self) -> impl Iterator<Item = Wire> {
        let (one, several) = match self {
            Action::Linear { wire, .. } | Action::Divide { wire, .. } => (Some(*wire), &[][..]),
            Action::Bits { places, .. } => (None, &places[..]),
        };
        one.into_iter().chain(several.iter().map(|&(wire, _)| wire))
    }
}
