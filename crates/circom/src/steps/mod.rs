//! Step circuits: one R1CS that maps `step_in` to `step_out`, repeated with each step's end as the next one's start.
//!
//! The key has a fixed number of *slots*. A slot takes `state` to `next`, and has a private bit `real`. The step's own
//! constraints always hold. If `real` is 1, the step starts from `state` and ends at `next`. If it is 0, `next` is
//! `state`, and the step may start anywhere: any valid one will do. So a batch need not be full. The state ends with a
//! count of the real slots so far, which starts at zero and must not end there.
//!
//! A step may also have values that belong to one batch. Its *accumulators* go from `batch_in` to `batch_out`. A slot
//! carries them as it does the state, but they start at zero. Its `batch_constants` are the head's own wires.
//!
//! ```text
//! a step's wires        1, step_out, batch_out, step_in, batch_in, batch_constants, the others
//! a slot's wires        the step's, real, (state, accumulators, count) as they enter, and as they leave
//! the public wires      first state, last state, last count, constants, last accumulators
//! the head's wires      1, the public wires, first count, the last count's inverse, first accumulators
//! the circuit's wires   the head's, and then each slot's
//! ```
//!
//! Setup lowers one slot. From there on the slots are just a large circuit, whose steps are run by the
//! [cluster] or by `pack`.

pub(crate) mod chain;
pub(crate) mod cluster;
pub(crate) mod inputs;
pub(crate) mod names;
mod order;
mod step;

use std::ops::Range;

use ark_ff::PrimeField;
use serde::{Deserialize, Serialize};

pub use self::cluster::{InCluster, STEP_ROWS_MAX};
pub(crate) use self::order::Renaming;
pub(crate) use self::step::Step;
use crate::run::{Constraint, Run};
use crate::sum::{Sum, Term, Wire};
use crate::{SetupError, StepError};

pub(crate) const WASM_ASSET: &str = "step.wasm";

/// How a step is repeated. The public inputs are the first `step_in`, the last `step_out`, and the count of steps
/// between them, which is from 1 to `capacity`. Any `batch_constants` follow, and then the last `batch_out`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    /// How many steps a batch has room for.
    pub capacity: u32,
    /// The length of `step_in`, and of `step_out`.
    pub state_length: u32,
    /// The length of `batch_in`, and of `batch_out`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub accumulators: u32,
    /// The length of `batch_constants`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub constants: u32,
    pub(crate) step_wires: u32,
}

fn is_zero(length: &u32) -> bool {
    *length == 0
}

impl Steps {
    pub(crate) fn public_inputs(&self) -> u32 {
        2 * self.state_length + 1 + self.constants + self.accumulators
    }

    /// How many values a step takes from the one before: the state, and the accumulators.
    pub(crate) fn carried(&self) -> u32 {
        self.state_length + self.accumulators
    }

    /// Whether a slot's wire is also the head's, or another slot's.
    pub(crate) fn is_exposed(&self, wire: Wire) -> bool {
        self.slot_states().contains(&wire) || self.step_constants().contains(&wire)
    }

    pub(crate) fn step_constants(&self) -> Range<Wire> {
        let first = 1 + 2 * self.carried();
        first..first + self.constants
    }

    fn head_constants(&self) -> Range<Wire> {
        let first = 2 * self.state_length + 2;
        first..first + self.constants
    }

    /// The head's wire for the `k`th carried value as the batch starts. The count follows the carried values.
    fn head_first(&self, k: u32) -> Wire {
        match k.checked_sub(self.state_length) {
            None => 1 + k,
            Some(accumulator) if accumulator < self.accumulators => self.public_inputs() + 3 + accumulator,
            Some(_) => self.public_inputs() + 1,
        }
    }

    /// The head's wire for the same value as the batch ends.
    fn head_last(&self, k: u32) -> Wire {
        match k.checked_sub(self.state_length) {
            None => 1 + self.state_length + k,
            Some(accumulator) if accumulator < self.accumulators => self.head_constants().end + accumulator,
            Some(_) => 1 + 2 * self.state_length,
        }
    }

    /// A slot's wires for `state` and for `next`, each with its accumulators and its count.
    fn slot_states(&self) -> Range<Wire> {
        self.step_wires + 1..self.slot_wires()
    }

    pub(crate) fn slot_wires(&self) -> u32 {
        self.step_wires + 1 + 2 * (self.carried() + 1)
    }

    fn head_wires(&self) -> u32 {
        self.public_inputs() + 3 + self.accumulators
    }

    /// What a slot adds to its step.
    pub(crate) fn slot_constraints<F: PrimeField>(&self) -> Vec<Constraint<F>> {
        let n = self.carried();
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

    /// The accumulators and the count start at zero, and the count ends at something that has an inverse.
    pub(crate) fn head_constraints<F: PrimeField>(&self) -> Vec<Constraint<F>> {
        let is_zero = |k| Constraint { a: Sum::default(), b: Sum::default(), c: Sum::wire(self.head_first(k)) };
        let mut constraints: Vec<_> = (self.state_length..=self.carried()).map(is_zero).collect();
        let [count, inverse] = [self.head_last(self.carried()), self.public_inputs() + 2].map(Sum::wire);
        constraints.push(Constraint { a: count, b: inverse, c: Sum::of(Term::One, F::ONE) });
        constraints
    }

    /// Which of the circuit's wires a slot's wire is. This is what chains the slots: each one's `state` is the `next`
    /// of the one before, and both ends are the head's.
    pub(crate) fn circuit_wire(&self, slot: u32, wire: Wire) -> u64 {
        if self.step_constants().contains(&wire) {
            return (self.head_constants().start + wire - self.step_constants().start).into();
        }
        let n = self.carried();
        let is_first = slot == 0;
        let is_last = slot == self.capacity - 1;
        match wire.checked_sub(self.slot_states().start) {
            Some(k) if k <= n && is_first => self.head_first(k).into(),
            Some(k) if k <= n => self.circuit_wire(slot - 1, wire + n + 1),
            Some(k) if is_last => self.head_last(k - n - 1).into(),
            _ => self.first_wire(slot) + u64::from(wire),
        }
    }

    /// The pairs of the circuit's wires that must be equal for a batch to end after this slot: the slot's, and the head's.
    pub(crate) fn wires_that_end_a_batch_at(self, slot: u32) -> impl Iterator<Item = (u64, u64)> {
        let next = self.slot_states().start + self.carried() + 1;
        (0..=self.carried()).map(move |k| (self.circuit_wire(slot, next + k), self.head_last(k).into()))
    }

    pub(crate) fn first_wire(&self, slot: u32) -> u64 {
        u64::from(self.head_wires()) + u64::from(slot) * u64::from(self.slot_wires())
    }

    /// How many slots must be filled for one of the circuit's wires to be known. `None` if the batch must have ended.
    pub(crate) fn slots_needed(&self, wire: u64) -> Option<u64> {
        match wire.checked_sub(self.head_wires().into()) {
            Some(offset) => Some(offset / u64::from(self.slot_wires()) + 1),
            None => {
                let wire = wire as Wire;
                let is_first = (0..=self.carried()).any(|k| self.head_first(k) == wire);
                (wire == 0 || is_first || self.head_constants().contains(&wire)).then_some(0)
            }
        }
    }

    /// Checks that the wires which a wasm gave are those of a step with these public inputs.
    pub(crate) fn check_public_wires<F: PrimeField>(&self, wires: &[F], public_inputs: &[F]) -> Result<(), StepError> {
        if wires[0] == F::ONE && wires[1 + self.carried() as usize..].starts_with(public_inputs) {
            return Ok(());
        }
        Err(StepError::Failed("the wasm's wires do not start with 1, the outputs and the public inputs".into()))
    }

    /// Checks that a step's outputs are the ones that its inputs give.
    pub(crate) fn check_outputs<F: PrimeField>(&self, outputs: &[F], given: &[F]) -> Result<(), StepError> {
        match outputs.iter().zip(given).position(|(output, given)| output != given) {
            None => Ok(()),
            Some(place) if place < self.state_length as usize => Err(StepError::OtherStepOut),
            Some(_) => Err(StepError::OtherBatchOut),
        }
    }

    /// The values of a slot's wires, from those of its step. `state` includes the accumulators.
    pub(crate) fn slot_values<F: PrimeField>(
        &self,
        mut step: Vec<F>,
        is_real: bool,
        state: &[F],
        steps_before: u32,
    ) -> Vec<F> {
        let next = if is_real { step[1..=state.len()].to_vec() } else { state.to_vec() };
        step.push(is_real.into());
        step.extend(state);
        step.push(steps_before.into());
        step.extend(next);
        step.push((steps_before + u32::from(is_real)).into());
        step
    }

    /// `first` and `last` include the accumulators.
    pub(crate) fn head_values<F: PrimeField>(&self, first: &[F], last: &[F], constants: &[F], count: u32) -> Vec<F> {
        let [(first_state, zeros), (last_state, accumulators)] =
            [first, last].map(|carried| carried.split_at(self.state_length as usize));
        let count = F::from(count);
        let inverse = count.inverse().expect("a batch has steps");
        [&[F::ONE], first_state, last_state, &[count], constants, accumulators, &[F::ZERO, inverse], zeros].concat()
    }

    /// Refuses a step in which constraints of the form `x = y` lead from all that it takes to what it gives.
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
        let n = self.carried();
        let changes = (1..=n).any(|k| root(&mut parents, k) != root(&mut parents, n + k));
        changes.then_some(()).ok_or(SetupError::UnchangingStep)
    }
}
