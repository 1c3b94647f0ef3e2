//! The payment circuit. A *slot* is the rows that prove one payment. Every slice has the same slots, and each slot
//! passes a *checkpoint* on to the next: the root of the accounts' tree, and the hash of the payments so far.

use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tutti_circuit::{
    BatchError, Chain, Circuit, Layout, NoWitness, Refusal, Shape, ShapeError, SliceId, Split, Unavailable, Witness,
};

use crate::batch::{self, Entry, Input, Owner, Section, Slicing};
use crate::gadgets::{self, Slot, SlotInputs};
use crate::replay::Replay;
use crate::traffic::{sign, test_keys};
use crate::{CHAIN_ID_DEFAULT, Checkpoint, Funds, Payment, PaymentField, tree};

/// What a payment circuit's key fixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    /// A slice has `2^rows_log2` rows.
    pub rows_log2: u32,
    /// How many slices there are. Those that the capacity does not need are idle.
    pub slices: u32,
    /// The most payments in a batch. By default, as many as the slices hold.
    pub capacity: Option<u32>,
    /// How many payments each active slice has slots for. By default, as many as fit.
    pub per_slice: Option<u32>,
    /// The chain that signatures must name.
    pub chain_id: u64,
}

impl Params {
    /// Slices as full as they can be, on the default chain.
    pub fn new(rows_log2: u32, slices: u32, capacity: Option<u32>) -> Self {
        Params { rows_log2, slices, capacity, per_slice: None, chain_id: CHAIN_ID_DEFAULT }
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
        "{capacity} payments at {per_slice} a slice need {} slices, and there are {slices}; \
         use more slices, larger ones, or a lower capacity",
        .capacity.div_ceil(*.per_slice)
    )]
    Capacity { capacity: u32, per_slice: u32, slices: u32 },
}

/// The payment circuit. Its public inputs are the old root, the old payments hash, the new root and the new hash.
pub struct Payments<F: PaymentField> {
    chain: Chain<F>,
    inputs: SlotInputs,
    slicing: Slicing,
    padding: Slot<F>,
    checks_early: bool,
}

impl<F: PaymentField> Payments<F> {
    /// The circuit. It builds one slot now, and a whole slice's rows on first use.
    pub fn new(params: Params) -> Result<Self, ParamsError> {
        let Params { rows_log2, slices, capacity, per_slice, chain_id } = params;
        Shape { rows_log2, slices, active: 1, public_inputs: 0 }.checked()?;
        let (step, inputs) = gadgets::step(chain_id);
        let per_slice = per_slice.unwrap_or(step.count_max(rows_log2).max(1)).min(capacity.unwrap_or(u32::MAX));
        if per_slice == 0 {
            return Err(ParamsError::NoRoom);
        }
        let capacity = capacity.unwrap_or(per_slice.saturating_mul(slices));
        if capacity.div_ceil(per_slice) > slices {
            return Err(ParamsError::Capacity { capacity, per_slice, slices });
        }
        let chain = Chain::new(step, per_slice, rows_log2, slices, capacity.div_ceil(per_slice))?;
        let slicing = Slicing { chain_id, capacity, per_slice };
        Ok(Payments { chain, inputs, slicing, padding: padding(chain_id), checks_early: true })
    }

    /// The rows that one payment takes.
    pub fn payment_rows(chain_id: u64) -> usize {
        gadgets::step::<F>(chain_id).0.program.template().rows.len()
    }

    /// The most payments in a batch.
    pub fn capacity(&self) -> u32 {
        self.slicing.capacity
    }

    /// How many payments each active slice has slots for.
    pub fn per_slice(&self) -> u32 {
        self.slicing.per_slice
    }

    /// The chain that signatures must name.
    pub fn chain_id(&self) -> u64 {
        self.slicing.chain_id
    }

    /// For tests: the same circuit, but it makes a witness of any input that can be decoded. So only the gates and the
    /// copies stand in a bad batch's way, as they would with a dishonest prover.
    pub fn without_early_checks(self) -> Self {
        Payments { checks_early: false, ..self }
    }

    /// The slots of the payments that a slice has.
    fn real_slots(&self, slice: SliceId, input: &Input<F>) -> Result<Vec<Slot<F>>, Refusal> {
        let slots = self.slicing.slots(slice);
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
        Ok(replayed?.concat())
    }
}

impl<F: PaymentField> Circuit<F> for Payments<F> {
    fn shape(&self) -> Shape {
        self.chain.shape()
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        Ok(self.chain.layout(slice))
    }

    /// The root and the payments hash.
    fn state_length(&self) -> usize {
        2
    }

    fn batch_bytes_max(&self) -> usize {
        batch::bytes_max(self.capacity())
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        self.slicing.split(batch)
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let slots = self.slicing.slots(slice);
        let input = Input::read(slots.clone(), input)?;
        let real = self.real_slots(slice, &input)?;
        // A slice has padding only once the batch has ended, and then its input ends with the last checkpoint.
        let padding = Slot { before: input.checkpoints[input.sections.len()], ..self.padding };

        let public_inputs = input.last.map(|last| batch::public_inputs(input.checkpoints[0], last));
        let mut witness = self.chain.blank(&public_inputs.unwrap_or_default());
        for (index, values) in self.chain.steps_mut(&mut witness).enumerate() {
            self.inputs.assign(values, real.get(index).unwrap_or(&padding));
        }
        match self.chain.solve(&mut witness) {
            Err(broken) if self.checks_early => {
                let payment = slots.start + broken.instance as u64;
                Err(Refusal(format!("payment {payment} breaks the constraint `{}`", broken.label)).into())
            }
            _ => Ok(witness),
        }
    }
}

/// A valid payment of nothing, in a tree of one account.
fn padding<F: PaymentField>(chain_id: u64) -> Slot<F> {
    let key = test_keys(0..1)[0];
    let section = Section {
        first: 0,
        payments: vec![sign(Payment::default(), key, chain_id)],
        accounts: [(0, Entry { owner: Owner::Key(key), funds: Funds::default() })].into(),
        multiproof: tree::path(0).map(|place| (place, F::constants().empty[place.0])).to_vec(),
    };
    let start = Checkpoint { root: F::ZERO, payments_hash: F::ZERO };
    Slot { real: F::ZERO, ..Replay::new(&section, start, &(0..1), chain_id).slots()[0] }
}
