//! What sets one circuit's rows apart from another's. The cut tree, the sizes and the splitter are written once, over
//! [`Gates`].

use tutti_circuit::{Builder, Ports, ShapeError, Step, Steps, Template, Variable};

use super::{Bits, Checked, SignatureInputs, SlotInputs, absorb, any_slot_step, hash, signature_step};
use crate::clock::Clock;
use crate::poseidon::input;
use crate::rules::WORDS_PER_HASH;
use crate::{Cut, Invalid, Leaf, Params, Payment, PaymentField, Rules};

/// The rows that prove some [`Rules`]. Only this crate can implement it.
#[allow(private_interfaces, reason = "other crates cannot name the trait")]
pub trait Gates: Rules {
    /// The variables of a step of slots.
    #[doc(hidden)]
    type SlotInputs: Send + Sync;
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
    /// How many words each hash of [`Rules::absorb`] takes, beside the hash before it.
    #[doc(hidden)]
    const WORDS_PER_HASH: usize;
    /// How many values pass from slot to slot when the tree is cut: the first so many of [`slot_state`].
    #[doc(hidden)]
    const SLOT_STATE: usize = if Self::CARRIES_DOMAIN { 6 } else { 3 };

    /// The rows of [`Rules::absorb`].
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
}

/// The rows of a slice of steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StepRows {
    pub once: usize,
    pub each: usize,
}

impl StepRows {
    pub fn of<F: PaymentField>(step: &Step<F>) -> Self {
        StepRows { once: step.rows(0), each: step.rows(1) - step.rows(0) }
    }

    /// How many steps fit in a slice, unless none does.
    pub fn count_max(self, rows_log2: u32) -> Option<u32> {
        Some(((1usize << rows_log2).saturating_sub(self.once) / self.each) as u32).filter(|&count| count > 0)
    }

    pub(super) fn plus(self, rows: usize) -> Self {
        StepRows { each: self.each + rows, ..self }
    }
}

/// What passes from slot to slot when the tree is cut.
pub(crate) fn slot_state<R: Gates>(payments_hash: R::Field, clock: Clock<R::Field>) -> impl Iterator<Item = R::Field> {
    let Clock { digest, time, chain, fees, domain, slots: _ } = clock;
    [payments_hash, digest, time.into(), chain, fees.into(), domain.into()].into_iter().take(R::SLOT_STATE)
}

#[allow(private_interfaces, reason = "as for the trait")]
impl<F: PaymentField> Gates for F {
    type SlotInputs = SlotInputs;
    type Plain = (Steps<F>, SignatureInputs);

    const SLOTS_PER_STEP: u32 = 1;
    const CLAIM_VALUES: usize = 5;
    const MULTIPLIERS: std::ops::Range<usize> = 0..0;
    const HAS_TALLY: bool = false;
    const IS_CUT_FOR_A_FULL_BATCH: bool = false;
    const WORDS_PER_HASH: usize = WORDS_PER_HASH;

    fn absorb_rows(builder: &mut Builder<F>, words: &[Variable]) -> Variable {
        absorb(builder, words)
    }

    fn hash_rows(builder: &mut Builder<F>, left: Variable, right: Variable) -> Variable {
        hash(builder, input(left), input(right))
    }

    fn number(builder: &mut Builder<F>, label: &str, bits: usize) -> (Bits, Variable) {
        Bits::with_number(builder, label, bits)
    }

    fn slot_step(params: Params, checked: Checked, cut: Option<(Cut, u32)>) -> (Step<F>, SlotInputs) {
        any_slot_step(params.chain_id, checked, params.blobs, cut)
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
}
