//! A collector's rows: the fingerprints of the slots' accesses, and with blobs the binding of their records.

use tutti_circuit::{BatchValues, Builder, Gate, Step, Variable};

use super::{Evaluation, Gates, TALLY_VALUES, Tally, binding};
use crate::PaymentField;
use crate::cut::memory::Products;

/// How many values a slot shares for its accesses: the tag and the value of two reads and two writes.
pub(crate) const TUPLE_VALUES: usize = 8;

/// How many values a slot shares with its collector.
pub(crate) fn collected_values(blobs: bool, tally: bool) -> usize {
    1 + usize::from(blobs) + usize::from(tally) * TALLY_VALUES + TUPLE_VALUES
}

/// The rows for some consecutive slots. The step carries the [`Products`], with `blobs` an [`Evaluation`], and any
/// [`Tally`]. For each slot it shares `real`, with `blobs` the record, any values for the tally, and then the tuples.
/// Only a tally's rows have fifth powers.
///
/// Nothing here limits what is shared. All but the tuples must each be a copy of a slot's own, or of zero.
pub(crate) fn collector_step<R: Gates>(slots: u32, blobs: bool, time_bits: u32) -> Step<R::Field> {
    let mut builder = Builder::new();
    let mut products = Products::given(&mut builder);
    let mut evaluation = blobs.then(|| Evaluation::given(&mut builder));
    let tally = R::HAS_TALLY.then(|| Tally::given(&mut builder));
    let carried = |products: Products<_>, evaluation: Option<Evaluation<_>>, tally: Option<Tally<_>>| {
        let others = evaluation.iter().flat_map(Evaluation::carried).chain(tally.iter().flat_map(Tally::carried));
        Vec::from_iter(products.carried().into_iter().chain(others))
    };
    let state_in = carried(products, evaluation, tally);
    let (mut shared, mut tallied) = (Vec::new(), Vec::new());
    for _ in 0..slots {
        let real = builder.input();
        shared.push(real);
        if let Some(evaluation) = &mut evaluation {
            let record = builder.input();
            shared.push(record);
            *evaluation = builder.labelled("collector", |builder| binding::add(builder, *evaluation, real, record));
            if R::HAS_TALLY {
                let values = [(); TALLY_VALUES].map(|()| builder.input());
                shared.extend(values);
                tallied.push((record, values));
            }
        }
        let tuples = [(); TUPLE_VALUES].map(|()| builder.input());
        shared.extend(tuples);
        builder.labelled("collector", |builder| {
            for &[read, old, written, new] in tuples.as_chunks().0 {
                let [read, written] = [read, written].map(|tag| builder.add(products.r, tag));
                products.multiply_if(builder, real, [[read, old], [written, new]]);
            }
        });
    }
    let tally =
        tally.zip(evaluation).map(|(tally, end)| tally.after::<R>(&mut builder, end.point, time_bits, &tallied));
    let state_out = carried(products, evaluation, tally);
    Step { program: builder.finish(), state_in, state_out, batch: BatchValues::default(), shared }
}

impl Products<Variable> {
    pub(super) fn given<F: PaymentField>(builder: &mut Builder<F>) -> Self {
        let [r, s, reads, writes] = [(); 4].map(|()| builder.input());
        Products { r, s, reads, writes }
    }

    /// Takes in a read and a write if `bit` is 1, and nothing if it is 0. Each is `r + tag`, and a value. Eight rows.
    pub(super) fn multiply_if<F: PaymentField>(
        &mut self,
        builder: &mut Builder<F>,
        bit: Variable,
        tuples: [[Variable; 2]; 2],
    ) {
        for (product, [r_and_tag, value]) in [&mut self.reads, &mut self.writes].into_iter().zip(tuples) {
            let scaled = builder.mul(self.s, value);
            let fingerprint = builder.add(r_and_tag, scaled);
            let factor = builder.compute(Gate::ZERO.qm(1).qa(-1).qk(1), bit, fingerprint);
            *product = builder.mul(*product, factor);
        }
    }
}
