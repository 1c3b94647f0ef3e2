//! The payment circuit. A *slot* is the rows that prove one payment. Each slot passes a *checkpoint* on to the next:
//! the root of the accounts' tree, and the hash of the payments so far. An [`Arrangement`] puts the slots in slices.
//! With a [`Cut`], the slots pass on no root, and other slices hash the top of the tree.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rayon::prelude::*;
use tutti_circuit::{
    BatchError, Circuit, Example, Footprint, Layout, Link, NoWitness, RareSlices, Refusal, Shape, Size, Sizes, SliceId,
    Split, Splitter, Steps, Unavailable, Witness,
};

use crate::batch::{self, BindingInput, Entry, Input, Owner, PaymentsSplitter, Section, Sent};
use crate::cut::memory::Access;
use crate::cut::{Counts, CutKinds, LateSlices, Map};
use crate::gadgets::{
    Checked, Rows, SHARED_PER_SLOT, SignatureInputs, Signed, Slot, SlotInputs, Timing, binding_step, cut_slot_step,
    public_inputs, signature_step, slot_step,
};
use crate::layout::{Kind, Kinds};
use crate::replay::{Replay, entry_values};
use crate::signature::challenge;
use crate::slices::Slices;
use crate::traffic::{Traffic, generate, sign, test_keys};
use crate::{
    Arrangement, Checkpoint, Cut, Funds, Params, ParamsError, Payment, PaymentField, Role, State, lanes, tree,
};

/// The root and the payments hash each enter a slice, and leave it.
const CHECKPOINT_LINKS: u32 = 4;
/// Beside its records' links, a binding slice has one for each public input and start, and two for each carried value.
const BINDING_OTHER_LINKS_MAX: u32 = 7 + 4 + 2 * 5;
/// How many made-up accounts pay each other in [`Circuit::example`].
const EXAMPLE_ACCOUNTS: u32 = 1024;

/// A slot's values. Its timing counts only if the tree is cut.
type TimedSlot<F> = (Slot<F>, Timing<F>);

/// The payment circuit. Its public inputs are the old root, the old payments hash, the new root and the new hash.
///
/// With blobs, three follow: a point, the value there of the polynomial of the payments' [`words`](crate::words), and
/// the count of payments.
pub struct Payments<F: PaymentField> {
    shape: Shape,
    slices: Slices,
    chain_id: u64,
    pub(crate) slots: (Steps<F>, SlotInputs),
    /// The steps of a plain slice, if there are any.
    pub(crate) signatures: Option<(Steps<F>, SignatureInputs)>,
    /// The steps of a binding slice, if there are blobs.
    binding: Option<Steps<F>>,
    kinds: OnceLock<Kinds<F>>,
    /// If the tree is cut. Its collectors then have the binding.
    late: OnceLock<LateSlices<F>>,
    pub(crate) cut_kinds: OnceLock<CutKinds<F>>,
    pub(crate) padding: Slot<F>,
    /// The old value and the new of each of padding's accesses, if the tree is cut.
    padding_entries: Vec<[F; 2]>,
    checks_early: bool,
}

impl<F: PaymentField> Payments<F> {
    /// The circuit. It builds one slot now, and whole slices' rows on first use.
    pub fn new(params: Params) -> Result<Self, ParamsError> {
        params.check::<F>()?;
        match params.cut {
            Some(cut) => Self::with_cut(params, cut),
            None if params.sizes > 1 => Err(ParamsError::SizesWithoutCut),
            None => Self::uncut(params),
        }
    }

    fn uncut(params: Params) -> Result<Self, ParamsError> {
        let Params { rows_log2, slices, chain_id, blobs, .. } = params;
        let arrangement = Arrangement::choose::<F>(params);
        let Arrangement { capacity, per_slice, hash_slices, .. } = arrangement;
        let checked = Checked::of(hash_slices);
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
            slices: Slices::Uncut(arrangement),
            chain_id,
            slots: (slots, slot_inputs),
            signatures,
            binding,
            padding_entries: Vec::new(),
            kinds: OnceLock::new(),
            late: OnceLock::new(),
            cut_kinds: OnceLock::new(),
            padding: padding(chain_id),
            checks_early: true,
        })
    }

    fn with_cut(params: Params, cut: Cut) -> Result<Self, ParamsError> {
        let Params { rows_log2, slices, chain_id, blobs, .. } = params;
        let (Some(capacity), Some(per_slice), true) = (params.capacity, params.per_slice, cut.is_possible()) else {
            return Err(ParamsError::Cut);
        };
        let checked = Checked::of(params.hash_slices.unwrap_or(1));
        let (slot, slot_inputs) = cut_slot_step(chain_id, checked, blobs, cut, crate::cut::time_bits(capacity));
        let slots = Steps::new(slot, per_slice).within(rows_log2)?;
        let mut signatures = None;
        if checked == Checked::InAPlainSlice {
            let (signature, inputs) = signature_step();
            let count = signature.count_max(rows_log2);
            signatures = Some((Steps::new(signature, count).within(rows_log2)?, inputs));
        }
        let counts = Counts::new(&Rows::<F>::new(chain_id, blobs), params, cut, [capacity, per_slice], checked)
            .ok_or(ParamsError::Cut)?;
        if counts.active() > slices.into() {
            return Err(ParamsError::Capacity { capacity, per_slice, needed: counts.active(), slices });
        }
        let (active, public_inputs) = (counts.active() as u32, public_inputs(blobs));
        Ok(Payments {
            shape: Shape { rows_log2, slices, active, public_inputs },
            slices: Slices::Cut(Arc::new(Map::new(cut, counts, blobs))),
            chain_id,
            slots: (slots, slot_inputs),
            signatures,
            binding: None,
            padding_entries: entry_values(&[padding_section(chain_id)], cut, |_| false),
            kinds: OnceLock::new(),
            late: OnceLock::new(),
            cut_kinds: OnceLock::new(),
            padding: padding(chain_id),
            checks_early: true,
        })
    }

    /// The rows that one payment takes, if the tree is not cut.
    pub fn payment_rows(chain_id: u64) -> usize {
        slot_step::<F>(chain_id, Checked::InTheSlot, false).0.program.template().rows.len()
    }

    /// Which slice proves what, unless the tree is cut.
    pub fn arrangement(&self) -> Option<Arrangement> {
        if let Slices::Uncut(arrangement) = self.slices { Some(arrangement) } else { None }
    }

    /// Where the tree is cut.
    pub fn cut(&self) -> Option<Cut> {
        self.slices.map().map(|map| map.cut)
    }

    /// What an active slice proves. A binding slice counts as a collector.
    pub fn role(&self, slice: SliceId) -> Role {
        self.slices.role(slice)
    }

    /// The gates and copies of a slice in one of the sizes, which count from the smallest.
    pub(crate) fn layout_in(&self, size: usize, slice: SliceId) -> Layout<F> {
        let plain = self.signatures.as_ref().map(|(steps, _)| steps);
        if let Some((map, late)) = self.cut_parts() {
            let kinds = self.cut_kinds.get_or_init(|| CutKinds::new(late, &self.slots.0, plain));
            return kinds.layout(map, &late.head.1, size, slice);
        }
        let kinds = self.kinds.get_or_init(|| Kinds {
            slots: Kind::new(&self.slots.0),
            plain: plain.map(Kind::new),
            binding: self.binding.as_ref().map(Kind::new),
        });
        kinds.layout(&self.arrangement().expect("the tree is not cut"), slice)
    }

    pub(crate) fn cut_parts(&self) -> Option<(&Map, &LateSlices<F>)> {
        let map = self.slices.map()?;
        let build = || {
            let values = &self.padding_entries;
            LateSlices::new(map, [0, 1].map(|k| Access { entry: 0, gap: 0, old: values[k][0], new: values[k][1] }))
        };
        Some((map, self.late.get_or_init(build)))
    }

    /// The most payments in a batch.
    pub fn capacity(&self) -> u32 {
        self.slices.capacity()
    }

    /// How many payments each slice has slots for, unless it is plain.
    pub fn per_slice(&self) -> u32 {
        self.slots.0.count()
    }

    /// The chain that signatures must name.
    pub fn chain_id(&self) -> u64 {
        self.chain_id
    }

    /// Whether a proof binds its batch to blobs.
    pub fn has_blobs(&self) -> bool {
        self.slices.has_blobs()
    }

    /// For tests: the same circuit, but it makes a witness of any input that can be decoded. So only the gates and the
    /// copies stand in a bad batch's way, as they would with a dishonest prover.
    pub fn without_early_checks(self) -> Self {
        Payments { checks_early: false, ..self }
    }

    /// The witness of a slice that has slots.
    fn slots_witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (steps, inputs) = &self.slots;
        let input = Input::read(slice, self.slices.slots(slice), self.cut().is_some(), input)?;
        let slots = self.slots(slice, &input)?;

        let public_inputs = input.last.map(|last| batch::public_inputs(input.checkpoints[0], last));
        let mut witness = steps.blank(&public_inputs.unwrap_or_default());
        for (values, (slot, timing)) in steps.values_mut(&mut witness).zip(&slots) {
            inputs.assign(values, slot);
            inputs.accesses.iter().for_each(|accesses| accesses.assign(values, *timing));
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
        let sent = batch::read_plain_input::<F>(self.slices.slots(slice), input)?;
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
        let slots = self.slices.slots(slice);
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
                let slot = self.slices.slots(slice).start + broken.instance as u64;
                Err(Refusal(format!("the payment in slot {slot} breaks the constraint `{}`", broken.label)).into())
            }
            _ => Ok(witness),
        }
    }

    /// All of a slice's slots: its payments, and padding wherever it has none.
    fn slots(&self, slice: SliceId, input: &Input<F>) -> Result<Vec<TimedSlot<F>>, Refusal> {
        let slots = self.slices.slots(slice);
        let replayed = input.sections.par_iter().enumerate().map(|(k, section)| {
            let replay = Replay::new(section, input.checkpoints[k], &slots, self.chain_id());
            if self.checks_early {
                replay.check(&[input.checkpoints[k], input.checkpoints[k + 1]], self.cut())?;
            }
            let mut timings = Vec::new();
            if let Some(cut) = self.cut() {
                timings = replay.timings(&input.accesses[k], input.clocks[k]);
                if self.checks_early {
                    replay.check_note(cut, &input.accesses[k], &timings, input.clocks[k + 1])?;
                }
            }
            let timings = timings.into_iter().chain(std::iter::repeat(Timing::default()));
            Ok(Vec::from_iter(replay.slots().into_iter().zip(timings)))
        });
        // Collected in order first, so that the refusal is the same however the threads ran.
        let replayed: Result<Vec<_>, Refusal> = replayed.collect::<Vec<_>>().into_iter().collect();

        let padding = |k: usize| {
            let timing = Timing { before: input.clocks.get(k).copied().unwrap_or_default(), gaps: [0; 2] };
            (Slot { before: input.checkpoints[k], ..self.padding }, timing)
        };
        let mut all = Vec::new();
        for (k, (section, real)) in input.sections.iter().zip(replayed?).enumerate() {
            all.resize(section.first.saturating_sub(slots.start) as usize, padding(k));
            all.extend(real);
        }
        all.resize((slots.end - slots.start) as usize, padding(input.sections.len()));
        Ok(all)
    }
}

impl<F: PaymentField> Circuit<F> for Payments<F> {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        Ok(self.layout_in(self.slices.map().map_or(0, |map| map.sizes.len() - 1), slice))
    }

    fn sizes(&self) -> Sizes {
        let capacity = self.capacity().into();
        let Some(map) = self.slices.map() else { return Sizes::one(Size { active: self.shape.active, capacity }) };
        let sizes = map.sizes.iter().map(|size| Size { active: size.active, capacity: size.slots.min(capacity) });
        Sizes::choose(sizes, map.counts.sizes).expect("the map has as many sizes as it was asked for")
    }

    fn links_at(&self, active: u32, slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        let size = self.slices.map().and_then(|map| map.sizes.iter().position(|size| size.active == active));
        let may_differ = matches!(self.role(slice), Role::Head | Role::Collector);
        let Some(size) = size.filter(|_| may_differ) else { return Ok(None) };
        let links = self.layout_in(size, slice).links;
        Ok((links != self.layout(slice)?.links).then_some(links))
    }

    fn plain_slices(&self) -> u32 {
        (0..self.shape.active).filter(|&slice| matches!(self.role(slice), Role::Collector | Role::Signatures)).count()
            as u32
    }

    fn footprint(&self) -> Footprint {
        if let Some(map) = self.slices.map() {
            return map.footprint(&self.shape);
        }
        let shared = |steps: &Steps<F>| steps.count() * steps.step().shared.len() as u32;
        let mut footprint = Footprint::typical(&self.shape);
        if let Some((signatures, _)) = &self.signatures {
            footprint.templates += 1;
            footprint.links = footprint.links.max(shared(signatures));
        }
        if let Some(binding) = &self.binding {
            let links = self.slices.first_early() * (shared(binding) + BINDING_OTHER_LINKS_MAX);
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
        batch::bytes_max(self.capacity(), self.has_blobs()) + batch::notes_bytes_max(self.capacity())
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        let mut splitter = Box::new(PaymentsSplitter::new(self.slices.clone(), self.chain_id));
        splitter.expect_saved();
        splitter.finish(batch)
    }

    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<F>> {
        Box::new(PaymentsSplitter::new(self.slices.clone(), self.chain_id))
    }

    fn splits_early(&self) -> bool {
        true
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        match (self.role(slice), self.cut_parts(), &self.binding, &self.signatures) {
            (Role::Head, Some((map, late)), ..) => late.head_witness(map, self.shape, input),
            (Role::Tree, Some((map, late)), ..) => late.tree_witness(map, slice, input),
            (Role::Collector, Some((map, late)), ..) => late.collector_witness(map, slice, input),
            (Role::Collector, _, Some(binding), _) => self.binding_witness(slice, binding, input),
            (Role::Signatures, _, _, Some(signatures)) => self.signatures_witness(slice, signatures, input),
            _ => self.slots_witness(slice, input),
        }
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        let accounts = self.cut().map_or(EXAMPLE_ACCOUNTS, |cut| cut.accounts_max().min(EXAMPLE_ACCOUNTS));
        Ok(Example::Batch(generate(&mut State::for_tests(accounts, self.chain_id), self, Traffic::default())))
    }
}

fn padding<F: PaymentField>(chain_id: u64) -> Slot<F> {
    let start = Checkpoint { root: F::ZERO, payments_hash: F::ZERO };
    Slot { real: F::ZERO, ..Replay::new(&padding_section(chain_id), start, &(0..1), chain_id).slots()[0] }
}

/// A valid payment of nothing, in a tree of one account.
fn padding_section<F: PaymentField>(chain_id: u64) -> Section<F> {
    let key = test_keys(0..1)[0];
    Section {
        first: 0,
        padding_before: 0,
        payments: vec![sign(Payment::default(), key, chain_id)],
        accounts: [(0, Entry { owner: Owner::Key(key), funds: Funds::default() })].into(),
        multiproof: tree::path(0).map(|place| (place, F::constants().empty[place.0])).to_vec(),
    }
}
