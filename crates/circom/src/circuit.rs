//! Steps laid out over slices.

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::batch::{HEADER_BYTES, Header, malformed};
use tutti_circuit::{
    BatchError, Chain, Circuit, Layout, NoWitness, Recipe, Refusal, Shape, SliceId, Split, Unavailable, Witness,
};

use crate::batch::{self, Outline, Part, SliceInput, numbers};
use crate::lower::Wiring;
use crate::{Files, Limits, LoadError, Step, slot};

/// The [`Recipe::kind`] of circom circuits.
pub const KIND: &str = "circom";
const R1CS: &str = "step.r1cs";
const WASM: &str = "step.wasm";

/// All that a circuit depends on besides its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    /// A slice has `2^rows_log2` rows.
    pub rows_log2: u32,
    /// How many slices the key has, a power of two.
    pub slices: u32,
    /// How many steps a batch must have room for; slices beyond that need no worker. By default, all that fit.
    pub steps: Option<u32>,
    /// What one step may use.
    pub limits: Limits,
}

impl Params {
    /// The recipe that [`Circom::from_recipe`] reads.
    pub fn recipe(&self, files: Files) -> Recipe {
        let assets = [(R1CS.to_owned(), files.r1cs), (WASM.to_owned(), files.wasm)].into_iter().collect();
        Recipe { assets, ..Recipe::new(KIND, self) }
    }
}

/// A chain of steps. Its public inputs are the first `step_in`, the last `step_out`, and the count of steps.
pub struct Circom<F> {
    pub(crate) step: Step<F>,
    chain: Chain<F>,
    wiring: Wiring<F>,
    pub(crate) header: Header,
}

impl<F: PrimeField> Circom<F> {
    /// Loads the step, lowers it, and checks that it fits.
    pub fn new(params: Params, files: &Files) -> Result<Self, LoadError> {
        let Params { rows_log2, slices, steps, limits } = params;
        let step = Step::new(files, limits)?;
        let (slot, wiring) = slot::rows(&step.r1cs);
        let fit = slot.count_max(rows_log2);
        if fit == 0 {
            let rows = slot.program.template().rows.len();
            let rows_log2_min = (rows + 2 * step.state_length() + 2).next_power_of_two().ilog2();
            return Err(LoadError::StepTooLarge { rows, rows_log2, rows_log2_min });
        }
        // A padded slice costs as much as a full one, so the steps take as few slices as they can.
        let active = steps.map_or(slices, |steps| steps.div_ceil(fit).max(1));
        let slots = steps.map_or(fit, |steps| steps.div_ceil(active));
        let chain = Chain::new(slot, slots, rows_log2, slices, active)?.counting();
        let header = Header::new::<F>(KIND, &[&step.digest[..], &slots.to_le_bytes()].concat());
        Ok(Circom { step, chain, wiring, header })
    }

    /// Makes the circuit again from what [`Params::recipe`] gave.
    pub fn from_recipe(recipe: &Recipe) -> Result<Self, LoadError> {
        let params = Params::deserialize(&recipe.params).map_err(|error| LoadError::Recipe(error.to_string()))?;
        let asset = |name| recipe.assets.read(name).map_err(|error| LoadError::Recipe(error.to_string()));
        Self::new(params, &Files { r1cs: asset(R1CS)?, wasm: asset(WASM)? })
    }

    /// The step that the circuit repeats.
    pub fn step(&self) -> &Step<F> {
        &self.step
    }

    /// How many rows a step takes, with those that let it be padding.
    pub fn rows_per_step(&self) -> usize {
        self.chain.step().program.template().rows.len()
    }

    /// How many steps a slice has room for.
    pub fn steps_per_slice(&self) -> usize {
        self.chain.steps_per_slice() as usize
    }

    /// How many steps would fit in a slice of another size.
    pub fn fit(&self, rows_log2: u32) -> u32 {
        self.chain.step().count_max(rows_log2)
    }

    /// How many steps a batch has room for.
    pub fn capacity(&self) -> usize {
        self.steps_per_slice() * self.shape().active as usize
    }

    /// Checks the form of a batch, and nothing that grows with its steps.
    fn parts<'a>(&self, batch: &'a [u8]) -> Result<(Outline<'a>, Vec<Part<'a>>), BatchError> {
        let mut rest = self.header.open(batch)?.rest();
        let outline: Outline = batch::take(&mut rest)?;
        if outline.steps > self.capacity() as u64 {
            return Err(BatchError::TooLarge(format!("{} steps, with room for {}", outline.steps, self.capacity())));
        }
        let parts = (0..outline.steps.div_ceil(self.steps_per_slice() as u64)).map(|_| batch::take(&mut rest));
        let parts = parts.collect::<Result<Vec<Part>, _>>()?;
        // These bound each slice's input, so that the inputs together are not much larger than a full batch.
        let step_bytes_max = self.step.private_inputs() * batch::NUMBER_BYTES_MAX;
        let oversized = outline.names.len() > batch::NAMES_BYTES_MAX
            || outline.filler.len() > step_bytes_max
            || parts.iter().any(|part| part.inputs.len() > self.steps_per_slice() * step_bytes_max);
        if oversized || parts.is_empty() || !rest.is_empty() {
            return Err(malformed("it has no steps, or more bytes than its steps can take"));
        }
        Ok((outline, parts))
    }
}

impl<F: PrimeField> Circuit<F> for Circom<F> {
    fn shape(&self) -> Shape {
        self.chain.shape()
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        Ok(self.chain.layout(slice))
    }

    fn state_length(&self) -> usize {
        self.step.state_length()
    }

    fn batch_bytes_max(&self) -> usize {
        let states = (1 + self.shape().active as usize) * self.step.state_length();
        let numbers = (1 + self.capacity()) * self.step.private_inputs() + states;
        let framing = (1 + self.shape().active as usize) * batch::FRAMING_BYTES_MAX;
        HEADER_BYTES + batch::NAMES_BYTES_MAX + framing + numbers * batch::NUMBER_BYTES_MAX
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        let (outline, parts) = self.parts(batch)?;
        let state = |bytes| numbers::<F>(bytes, self.step.state_length());
        parts.iter().try_for_each(|part| state(part.end).map(drop))?;
        let batch_end = parts[parts.len() - 1].end;
        let public_inputs = [state(outline.start)?, state(batch_end)?, vec![outline.steps.into()]].concat();

        let mut start = outline.start;
        let input = |slice: usize| {
            let part = parts.get(slice).copied().unwrap_or(Part { inputs: &[], end: batch_end });
            let is_full = (slice + 1) * self.steps_per_slice() <= outline.steps as usize;
            let outline = Outline { filler: if is_full { &[] } else { outline.filler }, ..outline };
            batch::encode(&SliceInput { outline, start: std::mem::replace(&mut start, part.end), part, batch_end })
                .into()
        };
        Ok(Split { public_inputs, inputs: (0..self.shape().active as usize).map(input).collect() })
    }

    fn witness(&self, slice: SliceId, mut input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let SliceInput { outline, start, part, batch_end } = batch::take(&mut input)?;
        let (n, width) = (self.step.state_length(), self.step.private_inputs());
        let first = slice as usize * self.steps_per_slice();
        let steps = self.steps_per_slice().min((outline.steps as usize).saturating_sub(first));
        let signals =
            self.step.signals(outline.names.split_whitespace()).map_err(|error| Refusal(error.to_string()))?;
        let public = [numbers(outline.start, n)?, numbers(batch_end, n)?, vec![outline.steps.into()]];
        let inputs = numbers(part.inputs, steps * width)?;

        let mut witness = self.chain.blank(&if slice == 0 { public.concat() } else { Vec::new() });
        let mut slots = self.chain.steps_mut(&mut witness);
        let mut state = numbers(start, n)?;
        for (index, slot) in (0..steps).zip(&mut slots) {
            let wires = self.step.wires(&state, &signals, &inputs[index * width..][..width]);
            let wires = wires.map_err(|error| Refusal(format!("step {}: {error}", first + index)))?;
            self.wiring.assign(slot::wires(wires, true, &mut state, (first + index) as u64), slot);
        }
        if state != numbers(part.end, n)? {
            let last = (first + steps).saturating_sub(1);
            return Err(Refusal(format!("step {last}: its step_out is not the one that the batch claims")).into());
        }
        if let Some(padding) = slots.next() {
            let wires = self.step.wires(&public[0], &signals, &numbers(outline.filler, width)?);
            let wires = wires.map_err(|error| Refusal(format!("step 0, repeated as padding: {error}")))?;
            self.wiring.assign(slot::wires(wires, false, &mut state, outline.steps), padding);
            slots.for_each(|slot| slot.copy_from_slice(padding));
        }
        self.chain.solve(&mut witness)?;
        Ok(witness)
    }
}
