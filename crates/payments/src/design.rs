//! What sets one circuit's rows apart from another's. The cut tree, the sizes and the splitter are written once, over
//! [`Design`].

use rayon::prelude::*;
use tutti_circuit::{Builder, Ports, Refusal, ShapeError, SliceId, Step, Steps, Template, Variable, Witness};

use crate::batch::{Input, Section};
use crate::cut::memory::{Clock, hash_rows};
use crate::gadgets::{
    self, Bits, Checked, SignatureInputs, Signed, Slot, SlotInputs, StepRows, Timing, signature_step,
};
use crate::poseidon::input;
use crate::replay::{Filled, Replay};
use crate::signature::challenge;
use crate::traffic::{sign, test_keys};
use crate::{Checkpoint, Cut, Invalid, Leaf, Packable, Params, Payment, PaymentField, Payments, tree};

/// How many made-up accounts pay each other in [`Circuit::example`](tutti_circuit::Circuit::example).
const EXAMPLE_ACCOUNTS: u32 = 1024;

/// The rows that prove some [`Rules`](crate::Rules). Only this crate can implement it.
#[allow(private_interfaces, reason = "other crates only name the trait, as a bound")]
pub trait Design: Packable {
    /// The variables of a step of slots.
    #[doc(hidden)]
    type SlotInputs: Send + Sync;
    /// What padding is made from.
    #[doc(hidden)]
    type Padding: Send + Sync;
    /// The rows of a plain slice.
    #[doc(hidden)]
    type Plain: Send + Sync;

    /// Slices have whole steps.
    #[doc(hidden)]
    const SLOTS_PER_STEP: u32;
    /// How many values a slot shares with its plain slice.
    #[doc(hidden)]
    const CLAIM_VALUES: usize;
    /// Which of those must be zero in a place that no slot feeds.
    #[doc(hidden)]
    const MULTIPLIERS: std::ops::Range<usize>;
    /// Whether collectors keep a [`Tally`](crate::gadgets::Tally). Such a circuit is always cut, and has blobs.
    #[doc(hidden)]
    const HAS_TALLY: bool;
    /// Whether setup picks the cut that suits a full batch, which is what a fleet is sized for. Otherwise it goes by the
    /// mean over the sizes.
    #[doc(hidden)]
    const IS_CUT_FOR_A_FULL_BATCH: bool;
    /// How many words each hash of [`Design::absorb`] takes, beside the hash before it.
    #[doc(hidden)]
    const WORDS_PER_HASH: usize;
    /// How many values pass from slot to slot when the tree is cut: the first so many of [`slot_state`].
    #[doc(hidden)]
    const SLOT_STATE: usize = if Self::CARRIES_DOMAIN { 6 } else { 3 };

    /// The hash of each list of words. The lists have one length, which the circuit fixes, and is not zero.
    #[doc(hidden)]
    fn absorb(lists: &[Vec<Self::Field>]) -> Vec<Self::Field>;
    #[doc(hidden)]
    fn absorb_rows(builder: &mut Builder<Self::Field>, words: &[Variable]) -> Variable;
    #[doc(hidden)]
    fn hash_rows(builder: &mut Builder<Self::Field>, left: Variable, right: Variable) -> Variable;
    /// A number below `2^bits` that the prover chooses: its inputs, and itself.
    #[doc(hidden)]
    fn number(builder: &mut Builder<Self::Field>, label: &str, bits: usize) -> (Bits, Variable);

    /// The cut comes with the bits of a time. For each slot the step shares its claim, if a plain slice checks that, and
    /// then what a collector or a binding slice takes.
    #[doc(hidden)]
    fn slot_step(params: Params, checked: Checked, cut: Option<(Cut, u32)>) -> (Step<Self::Field>, Self::SlotInputs);
    #[doc(hidden)]
    fn padding(chain_id: u64) -> Self::Padding;
    /// Sets the inputs among one step's values.
    #[doc(hidden)]
    fn assign(circuit: &Payments<Self>, values: &mut [Self::Field], slots: &[Filled<Self>]);
    /// Checks a signature for its hash slice, unless it is for the plain slice to name a bad one.
    #[doc(hidden)]
    fn check_signature(chain_id: u64, operation: &Self::Operation, sender: &Leaf<Self::Field>) -> Result<(), Invalid>;

    /// Each step of these is one place for a signature.
    #[doc(hidden)]
    fn plain_rows() -> StepRows;
    #[doc(hidden)]
    fn plain(places: u32, rows_log2: u32) -> Result<Self::Plain, ShapeError>;
    #[doc(hidden)]
    fn plain_variables(plain: &Self::Plain) -> u32;
    #[doc(hidden)]
    fn lay_out_plain(plain: &Self::Plain) -> (Template<Self::Field>, Ports);
    /// A plain slice's witness, and why its gates do not hold, if they do not.
    #[doc(hidden)]
    fn plain_witness(
        circuit: &Payments<Self>,
        plain: &Self::Plain,
        slice: SliceId,
        input: &Input<Self>,
    ) -> (Witness<Self::Field>, Result<(), Refusal>);
}

/// The accounts for [`Circuit::example`](tutti_circuit::Circuit::example).
pub(crate) fn example_accounts(cut: Option<Cut>) -> u32 {
    cut.map_or(EXAMPLE_ACCOUNTS, |cut| cut.accounts_max().min(EXAMPLE_ACCOUNTS))
}

/// What passes from slot to slot when the tree is cut.
pub(crate) fn slot_state<R: Design>(payments_hash: R::Field, clock: Clock<R::Field>) -> impl Iterator<Item = R::Field> {
    let Clock { digest, time, chain, fees, domain, slots: _ } = clock;
    [payments_hash, digest, time.into(), chain, fees.into(), domain.into()].into_iter().take(R::SLOT_STATE)
}

#[allow(private_interfaces, reason = "as for the trait")]
impl<F: PaymentField> Design for F {
    type SlotInputs = SlotInputs;
    type Padding = Slot<F>;
    type Plain = (Steps<F>, SignatureInputs);

    const SLOTS_PER_STEP: u32 = 1;
    const CLAIM_VALUES: usize = 5;
    const MULTIPLIERS: std::ops::Range<usize> = 0..0;
    const HAS_TALLY: bool = false;
    const IS_CUT_FOR_A_FULL_BATCH: bool = false;
    const WORDS_PER_HASH: usize = gadgets::WORDS_PER_HASH;

    fn absorb(lists: &[Vec<F>]) -> Vec<F> {
        (0..lists[0].len()).step_by(Self::WORDS_PER_HASH).fold(vec![F::ZERO; lists.len()], |so_far, start| {
            let row = |(list, so_far): (&Vec<F>, F)| {
                let word = |k| list.get(start + k).copied().unwrap_or(F::ZERO);
                [so_far, word(0), word(1), word(2), word(3)]
            };
            hash_rows(&Vec::from_iter(lists.iter().zip(so_far).map(row)))
        })
    }

    fn absorb_rows(builder: &mut Builder<F>, words: &[Variable]) -> Variable {
        gadgets::absorb(builder, words)
    }

    fn hash_rows(builder: &mut Builder<F>, left: Variable, right: Variable) -> Variable {
        gadgets::hash(builder, input(left), input(right))
    }

    fn number(builder: &mut Builder<F>, label: &str, bits: usize) -> (Bits, Variable) {
        Bits::with_number(builder, label, bits)
    }

    fn slot_step(params: Params, checked: Checked, cut: Option<(Cut, u32)>) -> (Step<F>, SlotInputs) {
        gadgets::any_slot_step(params.chain_id, checked, params.blobs, cut)
    }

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

    fn check_signature(chain_id: u64, payment: &Payment<F>, sender: &Leaf<F>) -> Result<(), Invalid> {
        payment.signature.verify(sender.keys, payment.message(chain_id))
    }

    fn plain_rows() -> StepRows {
        StepRows::of(&signature_step::<F>().0)
    }

    fn plain(places: u32, rows_log2: u32) -> Result<Self::Plain, ShapeError> {
        let (signature, inputs) = signature_step();
        Ok((Steps::new(signature, places).within(rows_log2)?, inputs))
    }

    fn plain_variables((steps, _): &Self::Plain) -> u32 {
        steps.variables()
    }

    fn lay_out_plain((steps, _): &Self::Plain) -> (Template<F>, Ports) {
        steps.lay_out()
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
