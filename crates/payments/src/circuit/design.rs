//! What sets one circuit's witnesses apart from another's.

use rayon::prelude::*;
use tutti_circuit::{Refusal, SliceId, Witness};

use crate::batch::replay::Replay;
use crate::batch::{Input, Section};
use crate::filled::Filled;
use crate::gadgets::{Gates, Signed, Slot, Timing};
use crate::signature::challenge;
use crate::test_accounts::{sign, test_keys};
use crate::{Checkpoint, Leaf, Packable, Payment, PaymentField, Payments, tree};

/// The rows that prove some [`Rules`](crate::Rules), and how they are filled in. Only this crate can implement it.
#[allow(private_interfaces, reason = "other crates only name the trait, as a bound")]
pub trait Design: Gates + Packable {
    /// What padding is made from.
    #[doc(hidden)]
    type Padding: Send + Sync;

    #[doc(hidden)]
    fn padding(chain_id: u64) -> Self::Padding;
    /// Sets the inputs among one step's values.
    #[doc(hidden)]
    fn assign(circuit: &Payments<Self>, values: &mut [Self::Field], slots: &[Filled<Self>]);
    /// A plain slice's witness, and why its gates do not hold, if they do not.
    #[doc(hidden)]
    fn plain_witness(
        circuit: &Payments<Self>,
        plain: &Self::Plain,
        slice: SliceId,
        input: &Input<Self>,
    ) -> (Witness<Self::Field>, Result<(), Refusal>);
}

#[allow(private_interfaces, reason = "as for the trait")]
impl<F: PaymentField> Design for F {
    type Padding = Slot<F>;

    /// A valid payment of nothing, in a tree of one account.
    fn padding(chain_id: u64) -> Slot<F> {
        let key = test_keys(0..1)[0];
        let section = Section::<F> {
            first: 0,
            padding_before: 0,
            payments: vec![sign(Payment::default(), key, chain_id)],
            leaves: [(0, Leaf { keys: key, ..Leaf::default() }.into())].into(),
            multiproof: tree::path(0).map(|place| (place, F::constants().empty[place.0])).to_vec(),
        };
        let before = Checkpoint { root: F::ZERO, payments_hash: F::ZERO };
        let filled = Replay::new(&section, before, &(0..1)).slots(None).remove(0);
        Slot { real: F::ZERO, ..Slot::of(&filled, chain_id).expect("the slot has a payment") }
    }

    fn assign(circuit: &Payments<F>, values: &mut [F], slots: &[Filled<F>]) {
        let (inputs, filled) = (&circuit.slots.1, &slots[0]);
        let slot = Slot::of(filled, circuit.chain_id()).unwrap_or(Slot { before: filled.before, ..circuit.padding });
        inputs.assign(values, &slot);
        let timing = Timing { before: filled.clock, gaps: filled.played.map_or([0; 2], |played| played.gaps) };
        inputs.accesses.iter().for_each(|accesses| accesses.assign(values, timing));
    }

    /// A bad signature is refused in better words by its hash slice, which comes first.
    fn plain_witness(
        circuit: &Payments<F>,
        (steps, inputs): &Self::Plain,
        slice: SliceId,
        input: &Input<F>,
    ) -> (Witness<F>, Result<(), Refusal>) {
        let signed = input.moves().into_par_iter().map(|played| {
            let Some(played) = played else { return circuit.padding.signed() };
            let (payment, key) = (played.operation, played.sender.unwrap_or_default().keys);
            let challenge = challenge(payment.signature.r8, key, payment.message(circuit.chain_id())).into_bigint();
            Signed { key, signature: payment.signature, challenge }
        });
        let mut signed: Vec<_> = signed.collect();
        // The last group may have fewer slots than its plain slice has steps.
        signed.resize(steps.count() as usize, circuit.padding.signed());

        let mut witness = steps.blank(&[]);
        for (values, signed) in steps.values_mut(&mut witness).zip(&signed) {
            inputs.assign(values, signed);
        }
        let verdict = circuit.solve(slice, steps, &mut witness);
        (witness, verdict)
    }
}
