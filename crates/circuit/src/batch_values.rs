//! Values that belong to one batch, beside the state that passes from one batch to the next.

use crate::Variable;

/// The values of a [`Step`](crate::Step) that belong to one batch. The public ones follow the two states in the public
/// inputs, in the order of these fields. A cluster does not compare them between batches.
#[derive(Clone, Debug, Default)]
pub struct BatchValues<F> {
    /// How many public inputs no step reads. They are for a circuit that ties them to other slices by itself: a
    /// [`Chain`](crate::Chain) would leave them free.
    pub reserved: u32,
    /// Inputs of the program that are public, and the same in all of a batch's steps: a block's time, or a challenge.
    pub inputs: Vec<Variable>,
    /// Values that each step passes to the next, and that start afresh in each batch: the total of its fees, say.
    pub accumulators: Vec<Accumulator<F>>,
}

/// A value that passes from step to step within one batch.
#[derive(Clone, Copy, Debug)]
pub struct Accumulator<F> {
    /// Its value before a batch's first step. The gates fix it.
    pub start: F,
    /// The input of the program that has its value before the step.
    pub before: Variable,
    /// The variable that has its value after the step.
    pub after: Variable,
    /// Whether its value after a batch's last step is a public input.
    pub is_public: bool,
}

impl<F> BatchValues<F> {
    /// How many of them are public.
    pub(crate) fn public_inputs(&self) -> usize {
        let results = self.accumulators.iter().filter(|accumulator| accumulator.is_public).count();
        self.reserved as usize + self.inputs.len() + results
    }
}
