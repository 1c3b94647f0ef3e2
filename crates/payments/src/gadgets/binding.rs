//! The binding: the rows that evaluate a batch's [records](crate::record) at a point, and count them.
//!
//! Each slot gives them its bit `real` and its record, which is zero for padding. The records' weights are
//! `1, 2^127, z, 2^127·z, z^2` and so on, so each weight is `z` times the last but one.

use tutti_circuit::{Accumulator, BatchValues, Builder, Step, Variable};
use tutti_kernels::evaluate_at;

use crate::{PaymentField, RECORD_BITS};

/// The public inputs before the binding's own: the batch's first checkpoint, and its last.
const CHECKPOINT_INPUTS: u32 = 4;
/// Where the count is among the values that a step carries: after the point and the sum.
pub(crate) const CARRIED_COUNT: usize = 2;
/// How many values a slot shares with the binding: `real`, and the record.
pub(crate) const SHARED_PER_SLOT: usize = 2;

/// What passes from one slot's rows to the next: field elements, or the variables that have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Evaluation<T> {
    pub point: T,
    /// The records so far, each times its weight.
    pub sum: T,
    /// How many they are.
    pub count: T,
    /// The weight of the next record, and of the one after that.
    pub weights: [T; 2],
}

impl<T: Copy> Evaluation<T> {
    /// In the order in which a step carries them.
    pub fn carried(&self) -> [T; 5] {
        [self.point, self.sum, self.count, self.weights[0], self.weights[1]]
    }
}

impl<F: PaymentField> Evaluation<F> {
    /// Before a batch's first record.
    pub fn start(point: F) -> Self {
        Evaluation { point, sum: F::ZERO, count: F::ZERO, weights: [F::ONE, F::from(1u128 << RECORD_BITS)] }
    }

    /// What the rows do with some real payments' records, which are in the two lists by turns.
    pub fn add(&mut self, records: &[Vec<F>; 2]) {
        for (weight, records) in self.weights.iter_mut().zip(records) {
            self.sum += *weight * evaluate_at(records, self.point);
            self.count += F::from(records.len() as u64);
            *weight *= self.point.pow([records.len() as u64]);
        }
        self.weights.rotate_left(records[0].len() - records[1].len());
    }
}

impl Evaluation<Variable> {
    pub(super) fn given<F: PaymentField>(builder: &mut Builder<F>) -> Self {
        let [point, sum, count, weight, next] = [(); 5].map(|()| builder.input());
        Evaluation { point, sum, count, weights: [weight, next] }
    }
}

/// The rows for some consecutive slots. They have no fifth power. The step shares each slot's `real` and its record.
///
/// Nothing here limits those two. Each must be a copy of a slot's own, or of zero.
pub(crate) fn binding_step<F: PaymentField>(slots: u32) -> Step<F> {
    let mut builder = Builder::new();
    let before @ Evaluation { point, sum, count, weights: [weight, next] } = Evaluation::given(&mut builder);
    let mut after = before;
    let mut shared = Vec::new();
    for _ in 0..slots {
        let [real, record] = [(); SHARED_PER_SLOT].map(|()| builder.input());
        after = builder.labelled("binding", |builder| add(builder, after, real, record));
        shared.extend([real, record]);
    }

    let start = Evaluation::start(F::ZERO);
    let accumulator = |start, before, after, is_public| Accumulator { start, before, after, is_public };
    let accumulators = vec![
        accumulator(start.sum, sum, after.sum, true),
        accumulator(start.count, count, after.count, true),
        accumulator(start.weights[0], weight, after.weights[0], false),
        accumulator(start.weights[1], next, after.weights[1], false),
    ];
    let batch = BatchValues { reserved: CHECKPOINT_INPUTS, inputs: vec![point], accumulators };
    Step { program: builder.finish(), state_in: vec![], state_out: vec![], batch, shared }
}

/// Ten rows. Padding leaves everything as it was.
pub(super) fn add<F: PaymentField>(
    builder: &mut Builder<F>,
    Evaluation { point, sum, count, weights: [weight, next] }: Evaluation<Variable>,
    real: Variable,
    record: Variable,
) -> Evaluation<Variable> {
    let term = builder.mul(weight, record);
    let after_next = builder.mul(weight, point);
    Evaluation {
        point,
        sum: builder.add(sum, term),
        count: builder.add(count, real),
        weights: [builder.select(real, weight, next), builder.select(real, next, after_next)],
    }
}
