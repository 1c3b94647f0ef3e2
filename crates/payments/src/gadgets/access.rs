//! A slot's two accesses to the entries: their tags, and their hash into the digest.

use tutti_circuit::{Builder, Gate, Variable};

use super::{Bits, hash};
use crate::PaymentField;
use crate::clock::{Clock, GAPS_SHIFT, REAL_SHIFT, TIME_BITS_MAX, TIME_SHIFT};
use crate::payment::shifted;
use crate::poseidon::input;

/// What a prover chooses for a slot's accesses. Their entries and values follow from the rest of the slot.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Timing<F> {
    pub before: Clock<F>,
    pub gaps: [u32; 2],
}

/// The variables of a slot's accesses.
pub(crate) struct Accesses {
    /// The digest and the time.
    pub(super) before: [Variable; 2],
    pub(super) after: [Variable; 2],
    /// As [`Access::tuples`](crate::cut::memory::Access::tuples) orders them.
    pub(super) tuples: Vec<Variable>,
    pub(crate) gaps: [Bits; 2],
}

impl Accesses {
    /// `changes` has the debit's entry, old value and new value, and then the credit's. `data` holds both entries.
    pub(super) fn new<F: PaymentField>(
        builder: &mut Builder<F>,
        time_bits: u32,
        [real, data]: [Variable; 2],
        changes: [[Variable; 3]; 2],
    ) -> Self {
        assert!(time_bits <= TIME_BITS_MAX, "the gaps would overlap in the digest");
        let [digest, time] = [(); 2].map(|()| builder.input());
        let gaps = [(); 2].map(|()| Bits::with_number(builder, "gap", time_bits as usize));
        let (sum, tick) = (Gate::ZERO.qa(1), shifted::<F>(1, TIME_SHIFT));

        let mut tuples = Vec::new();
        for (([entry, old, new], &(_, gap)), ticks) in changes.into_iter().zip(&gaps).zip([tick, tick.double()]) {
            builder.labelled("tags", |builder| {
                let written = builder.compute(sum.qb(tick).qk(ticks), entry, time);
                // One tick more than the gap, or an access could read its own write.
                let read = builder.compute(sum.qb(-tick).qk(-tick), written, gap);
                tuples.extend([read, old, written, new]);
            });
        }

        let extended = builder.labelled("digest", |builder| {
            let both_gaps = builder.add_scaled(gaps[0].1, shifted::<F>(1, TIME_BITS_MAX), gaps[1].1);
            let with_gaps = builder.add_scaled(data, shifted::<F>(1, GAPS_SHIFT), both_gaps);
            let mut inputs = vec![(sum.qb(shifted::<F>(1, REAL_SHIFT)), with_gaps, real)];
            inputs.extend(changes.into_iter().flat_map(|[_, old, new]| [old, new]).map(input));
            let of_payment = F::constants().poseidon5.gadget(builder, &inputs);
            hash(builder, input(digest), input(of_payment))
        });
        let after = builder
            .labelled("clock", |builder| [builder.select(real, digest, extended), builder.add_scaled(time, 2, real)]);
        Accesses { before: [digest, time], after, tuples, gaps: gaps.map(|(bits, _)| bits) }
    }

    /// Sets the inputs among one slot's values.
    pub fn assign<F: PaymentField>(&self, values: &mut [F], Timing { before, gaps }: Timing<F>) {
        values[self.before[0] as usize] = before.digest;
        values[self.before[1] as usize] = before.time.into();
        self.gaps.iter().zip(gaps).for_each(|(bits, gap)| bits.assign(values, gap.into()));
    }
}
