//! The states of some consecutive slots, which give all the circuit's wires there but the steps' own.

use ark_ff::PrimeField;

use super::Steps;
use crate::sum::Wire;

pub(crate) struct Chain<F> {
    pub first_slot: u32,
    /// How many steps the batch has. Those after the last slot count only if the head's wires are read.
    pub count: u32,
    pub constants: Vec<F>,
    /// The state before the first slot, and after each slot that has a step, with the accumulators.
    pub states: Vec<Vec<F>>,
}

/// A wire of one step, and its place in a list of values.
pub(crate) type Wanted = (Wire, usize);

impl<F: PrimeField> Chain<F> {
    /// The values of some of the circuit's wires, as far as the states give them. The others are wanted from the steps:
    /// there is a list for each step, and a last one for the step that pads the slots after those.
    pub fn gather(&self, steps: &Steps, wires: impl Iterator<Item = u64>) -> (Vec<F>, Vec<Vec<Wanted>>) {
        let mut wanted = vec![Vec::new(); self.states.len()];
        let value = |(place, wire): (usize, u64)| {
            let Some(offset) = wire.checked_sub(steps.head_wires().into()) else {
                return self.head_value(steps, wire as Wire);
            };
            let slot_wires = u64::from(steps.slot_wires());
            let (slot, wire) = ((offset / slot_wires) as u32, (offset % slot_wires) as Wire);
            match wire.checked_sub(steps.slot_states().start) {
                Some(k) => self.entering(slot + k / (steps.carried() + 1), k % (steps.carried() + 1)),
                None if wire == steps.step_wires => (slot < self.count).into(),
                None => {
                    wanted[self.steps_before(slot)].push((wire, place));
                    F::ZERO
                }
            }
        };
        (wires.enumerate().map(value).collect(), wanted)
    }

    /// The public inputs, if the chain is the whole batch's.
    pub fn public_inputs(&self, steps: &Steps) -> Vec<F> {
        (1..=steps.public_inputs()).map(|wire| self.head_value(steps, wire)).collect()
    }

    fn head_value(&self, steps: &Steps, wire: Wire) -> F {
        let mut carried = 0..=steps.carried();
        if wire == 0 {
            F::ONE
        } else if steps.head_constants().contains(&wire) {
            self.constants[(wire - steps.head_constants().start) as usize]
        } else if let Some(k) = carried.clone().find(|&k| steps.head_first(k) == wire) {
            self.entering(0, k)
        } else if let Some(k) = carried.find(|&k| steps.head_last(k) == wire) {
            self.entering(steps.capacity, k)
        } else {
            F::from(self.count).inverse().unwrap_or_default()
        }
    }

    /// The `k`th carried value as it enters a slot. The count follows the carried values.
    fn entering(&self, slot: u32, k: u32) -> F {
        let state = &self.states[self.steps_before(slot)];
        state.get(k as usize).copied().unwrap_or_else(|| slot.min(self.count).into())
    }

    /// How many of the chain's steps come before a slot.
    fn steps_before(&self, slot: u32) -> usize {
        ((slot - self.first_slot) as usize).min(self.states.len() - 1)
    }
}
