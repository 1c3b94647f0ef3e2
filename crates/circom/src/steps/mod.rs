//! Step circuits: one R1CS that maps `step_in` to `step_out`, repeated with each step's end as the next one's start.
//!
//! The key has a fixed number of *slots*. A slot takes `state` to `next`, and has a private bit `real`. The step's own
//! constraints always hold. If `real` is 1, the step starts from `state` and ends at `next`. If it is 0, `next` is
//! `state`, and the step is tied to nothing: any valid one will do. So a batch need not be full. The state ends with a
//! count of the real slots so far, which starts at zero and must not end there.
//!
//! ```text
//! a slot's wires        the step's, real, state and count, next and count
//! the head's wires      1, first state, last state, last count, first count, the last count's inverse
//! the circuit's wires   the head's, and then each slot's
//! ```
//!
//! Setup lowers one slot. From there on the slots are just a large circuit, and only `pack` runs the wasm.

mod calculator;
mod inputs;
mod pack;
mod step;

use std::ops::Range;

use ark_ff::PrimeField;
use serde::{Deserialize, Serialize};

pub use self::calculator::Limits;
pub(crate) use self::step::Step;
use crate::SetupError;
use crate::run::{Constraint, Run};
use crate::sum::{Sum, Term, Wire};

pub(crate) const WASM_ASSET: &str = "step.wasm";

/// How a step is repeated. The public inputs are the first `step_in`, the last `step_out`, and the count of steps
/// between them, which is from 1 to `capacity`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    /// How many steps a batch has room for.
    pub capacity: u32,
    /// The length of `step_in`, and of `step_out`.
    pub state_length: u32,
    pub(crate) step_wires: u32,
}

impl Steps {
    pub(crate) fn public_inputs(&self) -> u32 {
        2 * self.state_length + 1
    }

    /// A slot's wires for `state` and for `next`, each with its count.
    pub(crate) fn slot_states(&self) -> Range<Wire> {
        self.step_wires + 1..self.slot_wires()
    }

    pub(crate) fn slot_wires(&self) -> u32 {
        self.step_wires + 1 + 2 * (self.state_length + 1)
    }

    fn head_wires(&self) -> u32 {
        self.public_inputs() + 3
    }

    /// What a slot adds to its step.
    pub(crate) fn slot_constraints<F: PrimeField>(&self) -> Vec<Constraint<F>> {
        let n = self.state_length;
        let state = |k| self.slot_states().start + k;
        let next = |k| state(n + 1 + k);
        let less = |x, y| Sum::wire(x).plus(-F::ONE, &Sum::wire(y));
        let real_times = |b, c| Constraint { a: Sum::wire(self.step_wires), b, c };

        let mut constraints = vec![real_times(Sum::wire(self.step_wires), Sum::wire(self.step_wires))];
        for k in 0..n {
            constraints.push(real_times(less(1 + n + k, state(k)), Sum::default()));
            constraints.push(real_times(less(1 + k, state(k)), less(next(k), state(k))));
        }
        constraints.push(real_times(Sum::of(Term::One, F::ONE), less(next(n), state(n))));
        constraints
    }

    /// The count starts at zero, and ends at something that has an inverse.
    pub(crate) fn head_constraints<F: PrimeField>(&self) -> Vec<Constraint<F>> {
        let [last, first, inverse] = [0, 1, 2].map(|offset| Sum::wire(self.public_inputs() + offset));
        vec![
            Constraint { a: Sum::default(), b: Sum::default(), c: first },
            Constraint { a: last, b: inverse, c: Sum::of(Term::One, F::ONE) },
        ]
    }

    /// Which of the circuit's wires a slot's wire is. This is what chains the slots: each one's `state` is the `next`
    /// of the one before, and both ends are the head's.
    pub(crate) fn circuit_wire(&self, slot: u32, wire: Wire) -> u64 {
        let n = self.state_length;
        let is_first = slot == 0;
        let is_last = slot == self.capacity - 1;
        match wire.checked_sub(self.slot_states().start) {
            Some(k) if k < n && is_first => (1 + k).into(),
            Some(k) if k == n && is_first => (self.public_inputs() + 1).into(),
            Some(k) if k <= n => self.circuit_wire(slot - 1, wire + n + 1),
            Some(k) if is_last => k.into(),
            _ => self.first_wire(slot) + u64::from(wire),
        }
    }

    fn first_wire(&self, slot: u32) -> u64 {
        u64::from(self.head_wires()) + u64::from(slot) * u64::from(self.slot_wires())
    }

    /// The values of a slot's wires, from those of its step.
    fn slot_values<F: PrimeField>(&self, mut step: Vec<F>, is_real: bool, state: &[F], steps_before: u32) -> Vec<F> {
        let next = if is_real { step[1..=state.len()].to_vec() } else { state.to_vec() };
        step.push(is_real.into());
        step.extend(state);
        step.push(steps_before.into());
        step.extend(next);
        step.push((steps_before + u32::from(is_real)).into());
        step
    }

    fn head_values<F: PrimeField>(&self, first: &[F], last: &[F], count: u32) -> Vec<F> {
        let count = F::from(count);
        [&[F::ONE], first, last, &[count, F::ZERO, count.inverse().expect("a batch has steps")]].concat()
    }

    /// Refuses a step in which constraints of the form `x = y` lead from all of `step_in` to `step_out`.
    pub(crate) fn check_that_state_changes<F: PrimeField>(
        &self,
        runs: impl Iterator<Item = Result<Run<F>, SetupError>>,
    ) -> Result<(), SetupError> {
        // A union-find forest, with path halving.
        let mut parents: Vec<Wire> = (0..self.slot_wires()).collect();
        let root = |parents: &mut [Wire], mut wire: Wire| {
            while parents[wire as usize] != wire {
                parents[wire as usize] = parents[parents[wire as usize] as usize];
                wire = parents[wire as usize];
            }
            wire
        };
        for run in runs {
            let run = run?;
            for Constraint { c, .. } in run.constraints().filter(|Constraint { a, b, .. }| a.is_zero() || b.is_zero()) {
                if let [(Term::Linear(x), j), (Term::Linear(y), k)] = c.iter().collect::<Vec<_>>()[..]
                    && j == -k
                {
                    let joined = root(&mut parents, run.wires[x as usize]);
                    parents[joined as usize] = root(&mut parents, run.wires[y as usize]);
                }
            }
        }
        let n = self.state_length;
        let changes = (1..=n).any(|k| root(&mut parents, k) != root(&mut parents, n + k));
        changes.then_some(()).ok_or(SetupError::UnchangingStep)
    }
}
