//! The payment circuit. A *slot* is the rows that prove one payment. Each slot passes a *checkpoint* on to the next:
//! the root of the accounts' tree, and the hash of the payments so far. An [`Arrangement`] puts the slots in slices.
//! With a [`Cut`], the slots pass on no root, and other slices hash the top of the tree.

mod choose;
mod cut_layout;
mod design;
mod late;
mod layout;
pub(crate) mod traffic;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rayon::prelude::*;
use tutti_circuit::{
    BatchError, Circuit, Example, Footprint, Layout, Link, NoWitness, RareSlices, Refusal, Shape, Size, Sizes, SliceId,
    Split, Splitter, Steps, Unavailable, Witness,
};

use self::cut_layout::CutKinds;
pub use self::design::Design;
pub(crate) use self::late::LateSlices;
use self::layout::{Kind, Kinds};
use self::traffic::{Traffic, generate};
use crate::batch::replay::Replay;
use crate::batch::{self, BindingInput, Input, PaymentsSplitter};
use crate::clock::{Access, Clock};
use crate::filled::Filled;
use crate::gadgets::{Checked, Rows, SHARED_PER_SLOT, TUPLE_VALUES, binding_step, public_inputs, slot_step};
use crate::slices::{Counts, Map, Slices, time_bits};
use crate::{Arrangement, Checkpoint, Cut, Params, ParamsError, PaymentField, Role, State, lanes};

/// The root and the payments hash each enter a slice, and leave it.
const CHECKPOINT_LINKS: u32 = 4;
/// Beside its records' links, a binding slice has one for each public input and start, and two for each carried value.
const BINDING_OTHER_LINKS_MAX: u32 = 7 + 4 + 2 * 5;
/// How many made-up accounts pay each other in [`Circuit::example`](tutti_circuit::Circuit::example).
const EXAMPLE_ACCOUNTS: u32 = 1024;

/// A payment circuit: `Payments<F>` is `payments` over the field `F`. Its public inputs are the old root, the old payments hash, the new root and the new hash.
///
/// With blobs, three follow: a point, the value there of the polynomial of the payments' [`words`](crate::words), and
/// the count of payments.
pub struct Payments<R: Design> {
    shape: Shape,
    slices: Slices,
    chain_id: u64,
    pub(crate) slots: (Steps<R::Field>, R::SlotInputs),
    /// The rows of a plain slice, if there are any.
    pub(crate) signatures: Option<R::Plain>,
    /// The steps of a binding slice, if there are blobs.
    binding: Option<Steps<R::Field>>,
    kinds: OnceLock<Kinds<R::Field>>,
    /// If the tree is cut. Its collectors then have the binding.
    late: OnceLock<LateSlices<R::Field>>,
    pub(crate) cut_kinds: OnceLock<CutKinds<R::Field>>,
    pub(crate) padding: R::Padding,
    checks_early: bool,
}

impl<F: PaymentField> Payments<F> {
    /// The rows that one payment takes, if the tree is not cut.
    pub fn payment_rows(chain_id: u64) -> usize {
        slot_step::<F>(chain_id, Checked::InTheSlot, false).0.program.template().rows.len()
    }
}

impl<R: Design> Payments<R> {
    /// The circuit. It builds one slot now, and whole slices' rows on first use.
    pub fn new(params: Params) -> Result<Self, ParamsError> {
        params.check::<R>()?;
        match params.cut {
            Some(cut) => Self::with_cut(params, cut),
            None if R::HAS_TALLY => Err(ParamsError::RollupDoesNotFit { rows_log2: params.rows_log2 }),
            None if params.sizes > 1 => Err(ParamsError::SizesWithoutCut),
            None => Self::uncut(params),
        }
    }

    fn uncut(params: Params) -> Result<Self, ParamsError> {
        let Params { rows_log2, slices, chain_id, blobs, .. } = params;
        let arrangement = Arrangement::choose::<R::Field>(params);
        let Arrangement { capacity, per_slice, hash_slices, .. } = arrangement;
        let checked = Checked::of(hash_slices);
        let (slot, slot_inputs) = R::slot_step(params, checked, None);
        let slots = Steps::new(slot, per_slice).within(rows_log2)?;
        let places = (checked == Checked::InAPlainSlice).then(|| hash_slices.saturating_mul(per_slice));
        let signatures = places.map(|places| R::plain(places, rows_log2)).transpose()?;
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
            kinds: OnceLock::new(),
            late: OnceLock::new(),
            cut_kinds: OnceLock::new(),
            padding: R::padding(chain_id),
            checks_early: true,
        })
    }

    fn with_cut(params: Params, cut: Cut) -> Result<Self, ParamsError> {
        let Params { rows_log2, slices, chain_id, blobs, .. } = params;
        let per_slice = params.per_slice.filter(|count| count.is_multiple_of(R::SLOTS_PER_STEP));
        let (Some(capacity), Some(per_slice), true) = (params.capacity, per_slice, cut.is_possible()) else {
            return Err(ParamsError::Cut);
        };
        let checked = Checked::of(params.hash_slices.unwrap_or(1));
        let (slot, slot_inputs) = R::slot_step(params, checked, Some((cut, time_bits(capacity))));
        let slots = Steps::new(slot, per_slice / R::SLOTS_PER_STEP).within(rows_log2)?;
        let counts = Counts::new(&Rows::<R>::new(params), params, cut, [capacity, per_slice], checked)
            .ok_or(ParamsError::Cut)?;
        let signatures = counts.per_plain.map(|places| R::plain(places, rows_log2)).transpose()?;
        if counts.active() > slices.into() {
            return Err(ParamsError::Capacity { capacity, per_slice, needed: counts.active(), slices });
        }
        let (active, public_inputs) = (counts.active() as u32, public_inputs::<R>(blobs));
        Ok(Payments {
            shape: Shape { rows_log2, slices, active, public_inputs },
            slices: Slices::Cut(Arc::new(Map::new::<R>(cut, counts, blobs))),
            chain_id,
            slots: (slots, slot_inputs),
            signatures,
            binding: None,
            kinds: OnceLock::new(),
            late: OnceLock::new(),
            cut_kinds: OnceLock::new(),
            padding: R::padding(chain_id),
            checks_early: true,
        })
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
    pub(crate) fn layout_in(&self, size: usize, slice: SliceId) -> Layout<R::Field> {
        let plain = self.signatures.as_ref();
        if let Some((map, late)) = self.cut_parts() {
            let kinds = self.cut_kinds.get_or_init(|| CutKinds::new::<R>(late, &self.slots.0, plain));
            return kinds.layout(map, &late.head.1, size, slice);
        }
        let kinds = self.kinds.get_or_init(|| Kinds {
            slots: Kind::new(&self.slots.0),
            plain: plain.map(R::lay_out_plain).map(Kind::of),
            binding: self.binding.as_ref().map(Kind::new),
        });
        kinds.layout(&self.arrangement().expect("the tree is not cut"), slice)
    }

    pub(crate) fn cut_parts(&self) -> Option<(&Map, &LateSlices<R::Field>)> {
        let map = self.slices.map()?;
        Some((map, self.late.get_or_init(|| LateSlices::new::<R>(map, self.accesses_of_padding()))))
    }

    /// What the rows make of a slot that is padding.
    fn accesses_of_padding(&self) -> [Access<R::Field>; 2] {
        let (step, zero) = (self.slots.0.step(), R::Field::default());
        let padding =
            Filled { before: Checkpoint { root: zero, payments_hash: zero }, clock: Clock::default(), played: None };
        let mut values = vec![zero; step.program.template().variables as usize];
        R::assign(self, &mut values, &vec![padding; R::SLOTS_PER_STEP as usize]);
        step.program.solve(&mut values).expect("padding breaks no gate");
        let tuples = step.shared.last_chunk::<TUPLE_VALUES>().expect("a slot shares its tuples last");
        let [_, old, _, new, _, second_old, _, second_new] = tuples.map(|variable| values[variable as usize]);
        [(old, new), (second_old, second_new)].map(|(old, new)| Access { entry: 0, gap: 0, old, new })
    }

    /// The most payments in a batch.
    pub fn capacity(&self) -> u32 {
        self.slices.capacity()
    }

    /// How many payments each slice has slots for, unless it is plain.
    pub fn per_slice(&self) -> u32 {
        self.slots.0.count() * R::SLOTS_PER_STEP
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
    fn slots_witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<R::Field>, NoWitness> {
        let (steps, input) = (&self.slots.0, Input::<R>::read(&self.slices, slice, input)?);
        let slots = self.slots(slice, &input)?;

        let public_inputs = input.last.map(|last| batch::public_inputs(input.checkpoints[0], last));
        let mut witness = steps.blank(&public_inputs.unwrap_or_default());
        let each = Vec::from_iter(steps.values_mut(&mut witness).zip(slots.chunks(R::SLOTS_PER_STEP as usize)));
        each.into_par_iter().for_each(|(values, slots)| R::assign(self, values, slots));
        let verdict = self.solve(slice, steps, &mut witness);
        self.unless_refused((witness, verdict))
    }

    /// The witness of a binding slice. Any records satisfy its gates: it is the copies that make them the slots' own.
    fn binding_witness(
        &self,
        slice: SliceId,
        steps: &Steps<R::Field>,
        input: &[u8],
    ) -> Result<Witness<R::Field>, NoWitness> {
        let slots = self.slices.slots(slice);
        let input = BindingInput::read(self.shape, slice, slots.end - slots.start, input)?;
        let mut witness = steps.blank(&input.public_inputs);
        for (values, records) in steps.values_mut(&mut witness).zip(input.records.chunks(self.per_slice() as usize)) {
            for (&[real, variable], &record) in steps.step().shared.as_chunks::<SHARED_PER_SLOT>().0.iter().zip(records)
            {
                values[real as usize] = R::Field::from(record != 0);
                values[variable as usize] = R::Field::from(record);
            }
        }
        steps.run(&mut witness, &input.entering)?;
        Ok(witness)
    }

    /// Solves a slice whose steps have their inputs, and names the first slot at fault.
    pub(crate) fn solve(
        &self,
        slice: SliceId,
        steps: &Steps<R::Field>,
        witness: &mut Witness<R::Field>,
    ) -> Result<(), Refusal> {
        lanes::solve(steps, witness).map_err(|broken| {
            let slot = self.slices.slots(slice).start + broken.instance as u64 * u64::from(R::SLOTS_PER_STEP);
            let or_next = if R::SLOTS_PER_STEP > 1 { " or the next" } else { "" };
            Refusal(format!("the {} in slot {slot}{or_next} breaks the constraint `{}`", R::NOUN, broken.label))
        })
    }

    fn unless_refused<T>(&self, (witness, verdict): (T, Result<(), Refusal>)) -> Result<T, NoWitness> {
        match verdict {
            Err(refusal) if self.checks_early => Err(refusal.into()),
            _ => Ok(witness),
        }
    }

    /// All of a slice's slots: its payments, and padding wherever it has none.
    fn slots(&self, slice: SliceId, input: &Input<R>) -> Result<Vec<Filled<R>>, Refusal> {
        let (slots, cut) = (self.slices.slots(slice), self.cut());
        let replayed = input.sections.par_iter().enumerate().map(|(k, section)| {
            let replay = Replay::new(section, input.checkpoints[k], &slots);
            if self.checks_early {
                replay.check(&[input.checkpoints[k], input.checkpoints[k + 1]], cut, self.chain_id)?;
            }
            let filled = replay.slots(cut.map(|_| (input.clocks[k], &input.accesses[k][..])));
            if let Some(cut) = cut.filter(|_| self.checks_early) {
                replay.check_note(cut, &input.accesses[k], &filled, input.clocks[k + 1])?;
            }
            Ok(filled)
        });
        // Collected in order first, so that the refusal is the same however the threads ran.
        let replayed: Result<Vec<_>, Refusal> = replayed.collect::<Vec<_>>().into_iter().collect();

        let mut clocks = input.clocks.clone();
        Ok(input.by_slot(replayed?, |k, slot| {
            clocks[k] = R::pad(clocks[k], slot);
            Filled { before: input.checkpoints[k], clock: clocks[k], played: None }
        }))
    }
}

impl<R: Design> Circuit<R::Field> for Payments<R> {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<R::Field>, Unavailable> {
        Ok(self.layout_in(self.slices.map().map_or(0, |map| map.sizes.len() - 1), slice))
    }

    fn sizes(&self) -> Sizes {
        let capacity = self.capacity().into();
        let Some(map) = self.slices.map() else { return Sizes::one(Size { active: self.shape.active, capacity }) };
        let sizes = map.sizes.iter().map(|size| Size { active: size.active, capacity: size.slots.min(capacity) });
        Sizes::choose(sizes, map.counts.sizes).expect("the map has as many sizes as it was asked for")
    }

    fn links_at(&self, active: u32, slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        let Some(map) = self.slices.map() else { return Ok(None) };
        let differs = |&size: &usize| match map.role(slice) {
            Role::Head => size + 1 < map.sizes.len(),
            Role::Collector => map.sizes[size].slots < map.slots(slice).end,
            Role::Tree | Role::Slots | Role::Signatures => false,
        };
        let size = map.sizes.iter().position(|size| size.active == active).filter(differs);
        Ok(size.map(|size| self.layout_in(size, slice).links))
    }

    fn plain_slices(&self) -> u32 {
        let is_plain = |role| role == Role::Signatures || (role == Role::Collector && !R::HAS_TALLY);
        (0..self.shape.active).map(|slice| self.role(slice)).filter(|&role| is_plain(role)).count() as u32
    }

    fn footprint(&self) -> Footprint {
        if let Some(map) = self.slices.map() {
            let footprint = map.footprint::<R>(&self.shape);
            let of_payments = self.slots.0.variables().max(self.signatures.as_ref().map_or(0, R::plain_variables));
            return Footprint { variables: footprint.variables.max(of_payments), ..footprint };
        }
        let shared = |steps: &Steps<R::Field>| steps.count() * steps.step().shared.len() as u32;
        let mut footprint = Footprint::typical(&self.shape);
        if let Some(arrangement) = self.arrangement().filter(|arrangement| arrangement.hash_slices > 0) {
            footprint.templates += 1;
            footprint.links =
                footprint.links.max(arrangement.hash_slices * arrangement.per_slice * R::CLAIM_VALUES as u32);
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
        batch::bytes_max::<R>(self.capacity(), self.has_blobs()) + batch::notes_bytes_max::<R>(self.capacity())
    }

    fn split(&self, batch: &Bytes) -> Result<Split<R::Field>, BatchError> {
        let mut splitter = Box::new(PaymentsSplitter::<R>::new(self.slices.clone(), self.chain_id));
        splitter.expect_saved();
        splitter.finish(batch)
    }

    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<R::Field>> {
        Box::new(PaymentsSplitter::<R>::new(self.slices.clone(), self.chain_id))
    }

    fn splits_early(&self) -> bool {
        true
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<R::Field>, NoWitness> {
        match (self.role(slice), self.cut_parts(), &self.binding, &self.signatures) {
            (Role::Head, Some((map, late)), ..) => late.head_witness::<R>(map, self.shape, input),
            (Role::Tree, Some((map, late)), ..) => late.tree_witness(map, slice, input),
            (Role::Collector, Some((map, late)), ..) => late.collector_witness(map, slice, input),
            (Role::Collector, _, Some(binding), _) => self.binding_witness(slice, binding, input),
            (Role::Signatures, _, _, Some(plain)) => {
                self.unless_refused(R::plain_witness(self, plain, slice, &Input::read(&self.slices, slice, input)?))
            }
            _ => self.slots_witness(slice, input),
        }
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        let mut state = State::for_tests(example_accounts(self.cut()), self.chain_id());
        Ok(Example::Batch(generate(&mut state, self, Traffic::default())))
    }
}

/// The accounts for [`Circuit::example`](tutti_circuit::Circuit::example).
fn example_accounts(cut: Option<Cut>) -> u32 {
    cut.map_or(EXAMPLE_ACCOUNTS, |cut| cut.accounts_max().min(EXAMPLE_ACCOUNTS))
}
