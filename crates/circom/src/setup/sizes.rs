//! The smaller sizes of a circuit of steps.
//!
//! A size has room for the slots that lie whole in its slices, and the last of those ends the batch. The rest of its last
//! slice has the start of one more slot. That slot takes its state from the batch's end and gives nothing back, so
//! padding satisfies it, and no values in it can change what is proven.

use std::collections::BTreeMap;

use ark_ff::PrimeField;
use tutti_circuit::{Link, Shape, Size, Sizes};

use super::Lowered;
use super::assemble::Crossing;
use super::assemble::Name;
use super::link::{self, Port};
use crate::SetupError;
use crate::slice::LinksBySize;

impl<F: PrimeField> Lowered<F> {
    /// The sizes that the circuit has in this shape.
    pub fn sizes(&self, shape: Shape) -> Result<Sizes, SetupError> {
        let whole = Size { active: shape.active, capacity: self.steps.map_or(1, |steps| steps.capacity.into()) };
        let head_rows = self.rows() - whole.capacity * self.body_rows();
        let size = |active| {
            let rows = (u64::from(active) << shape.rows_log2).saturating_sub(head_rows);
            Size { active, capacity: rows.checked_div(self.body_rows()).unwrap_or(0) }
        };
        let mut possible = Vec::from_iter((1..shape.active).map(size).filter(|size| size.capacity > 0).chain([whole]));
        possible.dedup_by_key(|size| size.capacity);
        Ok(Sizes::choose(possible, self.sizes)?)
    }

    /// For each slice, its links at the sizes where they are not those of its `crossings` in the whole circuit.
    pub(super) fn other_links(
        &self,
        sizes: &Sizes,
        ports: &[Vec<Port>],
        crossings: &[Vec<Crossing>],
    ) -> Vec<LinksBySize> {
        let mut by_slice = vec![LinksBySize::new(); ports.len()];
        let Some(steps) = self.steps else { return by_slice };
        let links = |crossings: &[Crossing]| -> Vec<Link> { crossings.iter().map(|crossing| crossing.link).collect() };
        for size in sizes.smaller() {
            let ends = steps.wires_that_end_a_batch_at(size.capacity as u32 - 1);
            let aliases =
                BTreeMap::from_iter(ends.map(|(of_slot, of_head)| (Name::Wire(of_slot), Name::Wire(of_head))));
            let at_size = link::connect(&ports[..size.active as usize], &aliases);
            for ((other_links, at_size), in_whole) in by_slice.iter_mut().zip(&at_size).zip(crossings) {
                if links(at_size) != links(in_whole) {
                    other_links.insert(size.active, links(at_size));
                }
            }
        }
        by_slice
    }
}
