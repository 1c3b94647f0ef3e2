//! The payment circuit. A *slot* is the rows that prove one payment. Each slot passes a *checkpoint* on to the next:
//! the root of the accounts' tree, and the hash of the payments so far. An [`Arrangement`] puts the slots in slices.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tutti_circuit::{
    BatchError, Circuit, Example, Footprint, Layout, NoWitness, RareSlices, Refusal, Shape, ShapeError, SliceId, Split,
    Splitter, Steps, Unavailable, Witness,
};

use crate::batch::{self, BindingInput, Entry, Input, Owner, PaymentsSplitter, Section, Sent};
use crate::gadgets::{
    Checked, SHARED_PER_SLOT, SignatureInputs, Signed, Slot, SlotInputs, binding_step, signature_step, slot_step,
};
use crate::layout::{Kind, Kinds};
use crate::record::RECORDS_MAX;
use crate::replay::Replay;
use crate::signature::challenge;
use crate::traffic::{Traffic, generate, sign, test_keys};
use crate::{Arrangement, BLOBS_MAX, CHAIN_ID_DEFAULT, Checkpoint, Funds, Payment, PaymentField, State, lanes, tree};

/// The root and the payments hash each enter a slice, and leave it.
const CHECKPOINT_LINKS: u32 = 4;
/// Beside its records' links, a binding slice has one for each public input and start, and two for each carried value.
const BINDING_OTHER_LINKS_MAX: u32 = 7 + 4 + 2 * 5;
/// How many made-up accounts pay each other in [`Circuit::example`].
const EXAMPLE_ACCOUNTS: u32 = 1024;

/// What a payment circuit's key fixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    /// A slice has `2^rows_log2` rows.
    pub rows_log2: u32,
    /// How many slices there are. Those that the capacity does not need are idle.
    pub slices: u32,
    /// The most payments in a batch. By default, as many as the slices hold.
    pub capacity: Option<u32>,
    /// How many payments each slice has slots for, unless it is plain. By default, as many as fit.
    pub per_slice: Option<u32>,
    /// How many slices share one plain slice for their signatures, or 0 if each checks its own. By default, the best.
    pub hash_slices: Option<u32>,
    /// The chain that signatures must name.
    pub chain_id: u64,
    /// Whether a proof binds its batch to EIP-4844 blobs. That needs BLS12-381.
    // Makes a batch settle only with its payments published. Off, since it needs BLS12-381, and costs 17 rows a
    // payment and about 53,000 gas a blob. Turn it on for a rollup that keeps its data on Ethereum: journal/blobs.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub blobs: bool,
}

impl Params {
    /// Slices as full as they can be, on the default chain, and without blobs.
    pub fn new(rows_log2: u32, slices: u32, capacity: Option<u32>) -> Self {
        Params {
            rows_log2,
            slices,
            capacity,
            per_slice: None,
            hash_slices: None,
            chain_id: CHAIN_ID_DEFAULT,
            blobs: false,
        }
    }
}

/// Why no payment circuit has these parameters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum ParamsError {
    #[error(transparent)]
    Shape(#[from] ShapeError),
    #[error("a batch and a slice must have room for at least one payment")]
    NoRoom,
    #[error(
        "{capacity} payments at {per_slice} a slice need {needed} slices, and there are {slices}; \
         use more slices, larger ones, or a lower capacity"
    )]
    Capacity { capacity: u32, per_slice: u32, needed: u64, slices: u32 },
    #[error("blobs need the curve bls12-381, since they are made of its field's elements; give --curve bls12-381")]
    BlobsOnAnotherCurve,
    #[error(
        "{capacity} payments do not fit in the {BLOBS_MAX} blobs that one transaction can carry; \
         lower the capacity to {RECORDS_MAX} or less"
    )]
    TooManyBlobs { capacity: u32 },
}

/// The payment circuit. Its public inputs are the old root, the old payments hash, the new root and the new hash.
///
/// With blobs, three follow: a point, the value there of the polynomial of the payments' [`words`](crate::words), and
/// the count of payments.
pub struct Payments<F: PaymentField> {
    shape: Shape,
    arrangement: Arrangement,
    chain_id: u64,
    slots: (Steps<F>, SlotInputs),
    /// The steps of a plain slice, if there are any.
    signatures: Option<(Steps<F>, SignatureInputs)>,
    /// The steps of a binding slice, if there are blobs.
    binding: Option<Steps<F>>,
    kinds: OnceLock<Kinds<F>>,
    padding: Slot<F>,
    checks_early: bool,
}

impl<F: PaymentField> Payments<F> {
    /// The circuit. It builds one slot now, and whole slices' rows on first use.
    pub fn new(params: Params) -> Result<Self, ParamsError> {
        let Params { rows_log2, slices, chain_id, blobs, .. } = params;
        Shape { rows_log2, slices, active: 1, public_inputs: 0 }.checked()?;
        if params.capacity == Some(0) || params.per_slice == Some(0) {
            return Err(ParamsError::NoRoom);
        }
        if blobs && F::NAME != ark_bls12_381::Fr::NAME {
            return Err(ParamsError::BlobsOnAnotherCurve);
        }
        if let Some(capacity) = params.capacity.filter(|&capacity| blobs && capacity > RECORDS_MAX) {
            return Err(ParamsError::TooManyBlobs { capacity });
        }
        let arrangement = Arrangement::choose::<F>(params);
        let Arrangement { capacity, per_slice, hash_slices, .. } = arrangement;
        let checked = if hash_slices == 0 { Checked::InTheSlot } else { Checked::InAPlainSlice };
        let (slot, slot_inputs) = slot_step(chain_id, checked, blobs);
        let slots = Steps::new(slot, per_slice).within(rows_log2)?;
        let mut signatures = None;
        if checked == Checked::InAPlainSlice {
            let (signature, inputs) = signature_step();
            signatures =
                Some((Steps::new(signature, hash_slices.saturating_mul(per_slice)).within(rows_log2)?, inputs));
        }
        let mut binding = None;
        if blobs {
            binding = Some(Steps::new(binding_step(per_slice), arrangement.binding_steps()).within(rows_log2)?);
        }
        if arrangement.active() > u64::from(slices) {
            return Err(ParamsError::Capacity { capacity, per_slice, needed: arrangement.active(), slices });
        }
        let active = arrangement.active() as u32;
        let public_inputs = binding.as_ref().unwrap_or(&slots).public_inputs();
        Ok(Payments {
            shape: Shape { rows_log2, slices, active, public_inputs },
            arrangement,
            chain_id,
            slots: (slots, slot_inputs),
            signatures,
            binding,
            kinds: OnceLock::new(),
            padding: padding(chain_id),
            checks_early: true,
        })
    }

    /// The rows that one payment takes.
    pub fn payment_rows(chain_id: u64) -> usize {
        slot_step::<F>(chain_id, Checked::InTheSlot, false).0.program.template().rows.len()
    }

    /// Which slice proves what.
    pub fn arrangement(&self) -> Arrangement {
        self.arrangement
    }

    /// The most payments in a batch.
    pub fn capacity(&self) -> u32 {
        self.arrangement.capacity
    }

    /// How many payments each slice has slots for, unless it is plain.
    pub fn per_slice(&self) -> u32 {
        self.arrangement.per_slice
    }

    /// The chain that signatures must name.
    pub fn chain_id(&self) -> u64 {
        self.chain_id
    }

    /// Whether a proof binds its batch to blobs.
    pub fn has_blobs(&self) -> bool {
        self.binding.is_some()
    }

    /// For tests: the same circuit, but it makes a witness of any input that can be decoded. So only the gates and the
    /// copies stand in a bad batch's way, as they would with a dishonest prover.
    pub fn without_early_checks(self) -> Self {
        Payments { checks_early: false, ..self }
    }

    /// The witness of a slice that has slots.
    fn slots_witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (steps, inputs) = &self.slots;
        let input = Input::read(slice, self.arrangement.payments(slice), input)?;
        let slots = self.slots(slice, &input)?;

        let public_inputs = input.last.map(|last| batch::public_inputs(input.checkpoints[0], last));
        let mut witness = steps.blank(&public_inputs.unwrap_or_default());
        for (values, slot) in steps.values_mut(&mut witness).zip(&slots) {
            inputs.assign(values, slot);
        }
        self.solved(slice, steps, witness)
    }

    /// The witness of a plain slice. A bad signature is refused in better words by its hash slice, which comes first.
    fn signatures_witness(
        &self,
        slice: SliceId,
        (steps, inputs): &(Steps<F>, SignatureInputs),
        input: &[u8],
    ) -> Result<Witness<F>, NoWitness> {
        let sent = batch::read_plain_input::<F>(self.arrangement.payments(slice), input)?;
        let signed = sent.par_iter().map(|sent| {
            let Some(Sent { payment, key }) = *sent else { return self.padding.signed() };
            let challenge = challenge(payment.signature.r8, key, payment.message(self.chain_id)).into_bigint();
            Signed { key, signature: payment.signature, challenge }
        });
        let mut signed: Vec<_> = signed.collect();
        // The last group may have fewer slots than its plain slice has steps.
        signed.resize(steps.count() as usize, self.padding.signed());

        let mut witness = steps.blank(&[]);
        for (values, signed) in steps.values_mut(&mut witness).zip(&signed) {
            inputs.assign(values, signed);
        }
        self.solved(slice, steps, witness)
    }

    /// The witness of a binding slice. Any records satisfy its gates: it is the copies that make them the slots' own.
    fn binding_witness(&self, slice: SliceId, steps: &Steps<F>, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let slots = self.arrangement.payments(slice);
        let input = BindingInput::read(self.shape, slice, slots.end - slots.start, input)?;
        let mut witness = steps.blank(&input.public_inputs);
        for (values, records) in steps.values_mut(&mut witness).zip(input.records.chunks(self.per_slice() as usize)) {
            for (&[real, variable], &record) in steps.step().shared.as_chunks::<SHARED_PER_SLOT>().0.iter().zip(records)
            {
                values[real as usize] = F::from(record != 0);
                values[variable as usize] = F::from(record);
            }
        }
        steps.run(&mut witness, &input.entering)?;
        Ok(witness)
    }

    fn solved(&self, slice: SliceId, steps: &Steps<F>, mut witness: Witness<F>) -> Result<Witness<F>, NoWitness> {
        match lanes::solve(steps, &mut witness) {
            Err(broken) if self.checks_early => {
                let slot = self.arrangement.payments(slice).start + broken.instance as u64;
                Err(Refusal(format!("the payment in slot {slot} breaks the constraint `{}`", broken.label)).into())
            }
            _ => Ok(witness),
        }
    }

    /// All of a slice's slots: its payments, and padding wherever it has none.
    fn slots(&self, slice: SliceId, input: &Input<F>) -> Result<Vec<Slot<F>>, Refusal> {
        let slots = self.arrangement.payments(slice);
        let sections = input.sections.par_iter().zip(input.checkpoints.par_windows(2));
        let replayed = sections.map(|(section, claims)| {
            let replay = Replay::new(section, claims[0], &slots, self.chain_id());
            if self.checks_early {
                replay.check(&[claims[0], claims[1]])?;
            }
            Ok(replay.slots())
        });
        // Collected in order first, so that the refusal is the same however the threads ran.
        let replayed: Result<Vec<_>, Refusal> = replayed.collect::<Vec<_>>().into_iter().collect();

        let padding = |before| Slot { before, ..self.padding };
        let mut all = Vec::new();
        for ((section, &before), real) in input.sections.iter().zip(&input.checkpoints).zip(replayed?) {
            all.resize(section.first.saturating_sub(slots.start) as usize, padding(before));
            all.extend(real);
        }
        all.resize((slots.end - slots.start) as usize, padding(input.checkpoints[input.sections.len()]));
        Ok(all)
    }
}

impl<F: PaymentField> Circuit<F> for Payments<F> {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let kinds = self.kinds.get_or_init(|| Kinds {
            slots: Kind::new(&self.slots.0),
            plain: self.signatures.as_ref().map(|(steps, _)| Kind::new(steps)),
            binding: self.binding.as_ref().map(Kind::new),
        });
        Ok(kinds.layout(&self.arrangement, slice))
    }

    fn plain_slices(&self) -> u32 {
        self.arrangement.plain_slices() + self.arrangement.binding_slices
    }

    fn footprint(&self) -> Footprint {
        let shared = |steps: &Steps<F>| steps.count() * steps.step().shared.len() as u32;
        let mut footprint = Footprint::typical(&self.shape);
        if let Some((signatures, _)) = &self.signatures {
            footprint.templates += 1;
            footprint.links = footprint.links.max(shared(signatures));
        }
        if let Some(binding) = &self.binding {
            let links = self.arrangement.binding_slices * (shared(binding) + BINDING_OTHER_LINKS_MAX);
            footprint.rare = Some(RareSlices { links });
            footprint.links = footprint.links.max(shared(&self.slots.0) + CHECKPOINT_LINKS);
            footprint.variables = footprint.variables.max(binding.variables());
        }
        footprint
    }

    /// The root and the payments hash.
    fn state_length(&self) -> usize {
        2
    }

    fn batch_bytes_max(&self) -> usize {
        batch::bytes_max(self.capacity(), self.has_blobs())
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        Box::new(PaymentsSplitter::new(self.arrangement, self.chain_id)).finish(batch)
    }

    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<F>> {
        Box::new(PaymentsSplitter::new(self.arrangement, self.chain_id))
    }

    fn splits_early(&self) -> bool {
        true
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        match (&self.binding, &self.signatures) {
            (Some(binding), _) if self.arrangement.is_binding(slice) => self.binding_witness(slice, binding, input),
            (_, Some(signatures)) if self.arrangement.is_plain(slice) => {
                self.signatures_witness(slice, signatures, input)
            }
            _ => self.slots_witness(slice, input),
        }
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        Ok(Example::Batch(generate(&mut State::for_tests(EXAMPLE_ACCOUNTS, self.chain_id), self, Traffic::default())))
    }
}

/// A valid payment of nothing, in a tree of one account.
fn padding<F: PaymentField>(chain_id: u64) -> Slot<F> {
    let key = test_keys(0..1)[0];
    let section = Section {
        first: 0,
        padding_before: 0,
        payments: vec![sign(Payment::default(), key, chain_id)],
        accounts: [(0, Entry { owner: Owner::Key(key), funds: Funds::default() })].into(),
        multiproof: tree::path(0).map(|place| (place, F::constants().empty[place.0])).to_vec(),
    };
    let start = Checkpoint { root: F::ZERO, payments_hash: F::ZERO };
    Slot { real: F::ZERO, ..Replay::new(&section, start, &(0..1), chain_id).slots()[0] }
}
