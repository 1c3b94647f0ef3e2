//! The slices that wait for the seal: their steps, and their witnesses.
//!
//! None of them refuses a batch that the leader could split. Their gates hold for any such batch, and a false claim
//! breaks only copies. So the refusal that a client sees is always that of the slice with the payment at fault.

use tutti_circuit::{NoWitness, Shape, SliceId, Steps, Variable, Witness};

use crate::batch::{Collected, CollectorInput, HeadInput, TreeInput};
use crate::clock::Access;
use crate::cut::memory::{Products, Tuples};
use crate::gadgets::{BranchInputs, Gates, Head, branch_step, collector_step, head_step, slot_state, timing};
use crate::slices::Map;
use crate::{PaymentField, lanes};

pub(crate) struct LateSlices<F> {
    pub head: (Steps<F>, Head),
    pub collector: Steps<F>,
    pub tree: (Steps<F>, BranchInputs),
    /// The accesses of a slot that is padding.
    padding: [Access<F>; 2],
}

impl<F: PaymentField> LateSlices<F> {
    /// Builds the steps, which the map has room for.
    pub fn new<R: Gates<Field = F>>(map: &Map, padding: [Access<F>; 2]) -> Self {
        let (head, head_variables) = head_step::<R>(map.cut, map.counts.sizes, map.blobs);
        let (branch, branch_inputs) = branch_step::<R>(map.cut, map.time_bits());
        LateSlices {
            head: (Steps::new(head, 1), head_variables),
            collector: Steps::new(
                collector_step::<R>(map.counts.per_slice, map.blobs, map.time_bits()),
                map.counts.steps_per_collector(),
            ),
            tree: (Steps::new(branch, map.branches_per_slice() as u32), branch_inputs),
            padding,
        }
    }

    pub fn head_witness<R: Gates<Field = F>>(
        &self,
        map: &Map,
        shape: Shape,
        input: &[u8],
    ) -> Result<Witness<F>, NoWitness> {
        let ((steps, head), input) = (&self.head, HeadInput::read::<R>(map, shape, input)?);
        let mut witness = steps.blank(&input.public_inputs);
        let values = steps.values_mut(&mut witness).next().expect("the head is one step");
        set(values, &head.claimed_roots, [input.public_inputs[0], input.public_inputs[2]]);
        set(values, head.branches.as_flattened(), input.branches);
        set(values, &head.nodes[1..], input.nodes);
        set(values, head.path.as_flattened(), input.path);
        set(values, &head.hashed, [input.public_inputs[1], input.timings_hash]);
        // The sizes above the batch's own end as the batch does. No copy says so, but a batch's witness must never change:
        // its seed would then mask two.
        let (mut ends, mut end) = (input.ends.into_iter(), Vec::new());
        for ([exit, back], size) in head.switchboard.iter().zip(&map.sizes) {
            if let Some((payments_hash, clock)) = ends.next() {
                end = Vec::from_iter(slot_state::<R>(payments_hash, R::pad(clock, size.slots)));
            }
            [exit, back, &head.end].into_iter().for_each(|ports| set(values, ports, end.iter().copied()));
        }
        steps.run(&mut witness, &[])?;
        Ok(witness)
    }

    pub fn collector_witness(&self, map: &Map, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (steps, slots) = (&self.collector, map.slots(slice));
        let input = CollectorInput::read(map, steps.step().state_in.len(), slots.end - slots.start, input)?;
        let mut time = input.time;
        let mut shared = Vec::new();
        for slot in input.slots.into_iter().chain(std::iter::repeat(None)).take(input.slots_fed) {
            let padding = Collected { record: 0, bridge_key: None, accesses: self.padding };
            let Collected { record, bridge_key, accesses } = slot.unwrap_or(padding);
            shared.push(F::from(slot.is_some()));
            shared.extend(map.blobs.then(|| F::from(record)));
            if map.has_tally {
                let timing =
                    if slot.is_some() { timing(accesses.map(|access| access.gap), map.time_bits()) } else { 0 };
                shared.extend([timing.into(), bridge_key.is_some().into(), bridge_key.unwrap_or_default()]);
            }
            shared.extend(Access::tuples(accesses, time).as_flattened());
            time = time.wrapping_add(2 * u32::from(slot.is_some()));
        }
        let (mut witness, variables) = (steps.blank(&[]), &steps.step().shared);
        for (values, shared) in steps.values_mut(&mut witness).zip(shared.chunks(variables.len())) {
            set(values, variables, shared.iter().copied());
        }
        steps.run(&mut witness, &input.entering)?;
        Ok(witness)
    }

    pub fn tree_witness(&self, map: &Map, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (steps, inputs) = &self.tree;
        let input = TreeInput::<F>::read(map.cut, steps.step().state_in.len(), map.branches(slice).len(), input)?;
        let mut witness = steps.blank(&[]);
        // What enters each step is worked out here, so that the steps can be solved side by side.
        let [r, s, reads, writes] = *input.entering.first_chunk().expect("a branch carries the products");
        let (mut products, mut branches) = (Products { r, s, reads, writes }, input.branches.into_iter());
        let first_entries = (map.branches(slice).start..).map(|branch| branch * inputs.entries.len());
        for (values, first_entry) in steps.values_mut(&mut witness).zip(first_entries) {
            set(values, &steps.step().state_in, products.carried().into_iter().chain([F::from(first_entry as u64)]));
            let mut tuples = Tuples::default();
            for (number, change) in branches.next().unwrap_or_default() {
                values[inputs.nodes[number] as usize] = change.old;
                let Some(index) = number.checked_sub(inputs.entries.len()) else { continue };
                inputs.entries[index].time.assign(values, change.time.into());
                values[inputs.entries[index].change as usize] = change.new - change.old;
                if change.time > 0 {
                    tuples.push_change((first_entry + index) as u32, change);
                }
            }
            products.multiply(&tuples);
        }
        lanes::solve(steps, &mut witness)?;
        Ok(witness)
    }
}

fn set<F>(values: &mut [F], variables: &[Variable], to: impl IntoIterator<Item = F>) {
    variables.iter().zip(to).for_each(|(&variable, value)| values[variable as usize] = value);
}
