//! From steps to a batch. Slices take the steps in order, so a slice's input can be written as soon as its own have come.
//!
//! All of a batch's inputs have one form. Where the constraints leave a wire free, a worker may choose another value than
//! the wasm does, so a slice of steps beside a slice of hints could break a copy.

mod given;
mod hints;
mod witnesses;

use std::ops::Range;

use ark_ff::PrimeField;
use bytes::Bytes;
use serde_json::{Map, Value};
use tutti_circuit::SliceId;
use tutti_circuit::batch::{Output, put_end_of_smaller_size, put_streamed_input};

use self::given::GivenSteps;
use self::hints::RunSteps;
use crate::steps::inputs::{self, gives_state};
use crate::steps::names::{CONSTANTS, Names};
use crate::{Circom, Limits, PackError, Steps};

/// What a batch of steps is given before its first step. Values are as snarkjs takes them.
#[derive(Clone, Debug)]
pub struct BatchStart {
    /// The state.
    pub step_in: Value,
    /// The values that all of the batch's steps share, if the circuit has any.
    pub batch_constants: Option<Value>,
}

impl BatchStart {
    /// The state with the accumulators, and the constants.
    fn values<F: PrimeField>(&self, names: &dyn Names) -> Result<[Vec<F>; 2], PackError> {
        let [state, (_, accumulators), constants] = names.public_signals();
        let mut first = inputs::signal(0, "step_in", Some(&self.step_in), state, names)?;
        first.resize(accumulators.end as usize, F::ZERO);
        Ok([first, inputs::signal(0, CONSTANTS, self.batch_constants.as_ref(), constants, names)?])
    }
}

/// Who runs a batch's steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunBy {
    /// The workers, if the keys allow that and the steps give their states. A bad step then fails the batch in the
    /// cluster. Otherwise this is [`RunBy::Packer`], with the default limits.
    Cluster,
    /// The same, but the workers solve a step from its constraints if they can, and so skip its `assert`s on signals.
    // The default is `Cluster`, for the reasons beside `--skip-asserts` in crates/tutti/src/commands/circom.rs, which
    // says what this gains and when to use it: journal/circom-in-the-cluster.md.
    ClusterSkippingAsserts,
    /// This process, which refuses a bad step.
    Packer(Limits),
}

impl From<Limits> for RunBy {
    fn from(limits: Limits) -> Self {
        RunBy::Packer(limits)
    }
}

/// A batch's steps so far, kept as one form of input needs them.
trait Form<F>: Send + Sync {
    /// Adds one step or more, which fit. After an error, none of them is added.
    fn extend(&mut self, steps: &[Map<String, Value>]) -> Result<(), PackError>;

    /// How many slots must be filled for a slice. It is more than any batch has if the slice must wait for the end.
    fn slots_needed(&self, slice: SliceId) -> Result<u64, PackError>;

    /// Ends a batch that has steps, and returns its public inputs.
    fn end(&mut self) -> Result<Vec<F>, PackError>;

    /// The inputs of some slices, without the public inputs.
    fn inputs(&self, slices: Range<SliceId>) -> Result<Vec<Vec<u8>>, PackError>;
}

impl<F: PrimeField> Circom<F> {
    /// Starts a batch of steps.
    pub fn step_packer(&self, start: &BatchStart, run_by: impl Into<RunBy>) -> Result<StepPacker<'_, F>, PackError> {
        let steps = self.params.steps.ok_or(PackError::NotSteps)?;
        self.check_may_pack()?;
        let in_cluster = self.params.in_cluster.filter(|_| !self.has_unnamed_wasm());
        let (form, start): (Box<dyn Form<F>>, _) = match (run_by.into(), in_cluster) {
            (RunBy::Packer(limits), _) => (Box::new(RunSteps::new(self, steps, start, limits)?), None),
            (run_by, Some(_)) => (Box::new(GivenSteps::new(self, steps, start, run_by)?), Some(start.clone())),
            (_, None) => (Box::new(RunSteps::new(self, steps, start, Limits::default())?), None),
        };
        let output = Output::new(&self.header);
        Ok(StepPacker { circuit: self, steps, form, start, count: 0, output, next_slice: 1, next_slice_needs: None })
    }

    /// Those of the smallest size that holds this many steps.
    fn active_slices(&self, count: usize) -> u32 {
        self.params.sizes().smallest_for(count as u64).expect("the steps fit the capacity").active
    }

    /// Ends a batch of `count` steps, which has the inputs of the slices from 1 up to `next_slice`.
    fn seal(
        &self,
        mut output: Output,
        next_slice: SliceId,
        count: usize,
        public_inputs: &[F],
        inputs: impl Fn(Range<SliceId>) -> Result<Vec<Vec<u8>>, PackError>,
    ) -> Result<Bytes, PackError> {
        let (active, batch) = (self.active_slices(count), &mut output.unsent);
        for input in inputs(next_slice..active)? {
            put_streamed_input::<F>(batch, &[], &input);
        }
        if active < self.params.shape.active {
            put_end_of_smaller_size(batch);
        }
        put_streamed_input(batch, public_inputs, &inputs(0..1)?[0]);
        Ok(output.finish())
    }
}

/// Packs a batch of steps as they come. The batch is what each [`StepPacker::take`] gave, and then what
/// [`StepPacker::finish`] gives. Its bytes do not depend on how the steps were grouped.
pub struct StepPacker<'a, F> {
    circuit: &'a Circom<F>,
    steps: Steps,
    form: Box<dyn Form<F> + 'a>,
    /// If the steps are meant for the cluster: what to start again from, should the first give no state.
    start: Option<BatchStart>,
    /// How many steps there are.
    count: usize,
    output: Output,
    /// The first slice whose input is not written, and how many slots that takes, once this has been looked up.
    next_slice: SliceId,
    next_slice_needs: Option<u64>,
}

impl<F: PrimeField> StepPacker<'_, F> {
    /// Adds some more steps, each `{"signal": value, ...}`, which may give its `"step_out"`. After an error, none of
    /// these steps is in the batch.
    ///
    /// With [`RunBy::Cluster`], the batch's first step decides. If that gives its state, only the later steps that give
    /// none are run here, to find theirs. Otherwise every step is run and checked here.
    pub fn extend(&mut self, steps: &[Map<String, Value>]) -> Result<(), PackError> {
        let count = self.count + steps.len();
        if steps.len() > self.room() {
            return Err(PackError::StepCount { steps: count, capacity: self.steps.capacity });
        }
        let Some(first) = steps.first() else { return Ok(()) };
        match &self.start {
            Some(start) if self.count == 0 && !gives_state(first) => {
                let mut form = RunSteps::new(self.circuit, self.steps, start, Limits::default())?;
                form.extend(steps)?;
                self.form = Box::new(form);
            }
            _ => self.form.extend(steps)?,
        }
        self.count = count;
        Ok(())
    }

    /// How many more steps fit.
    pub fn room(&self) -> usize {
        self.steps.capacity as usize - self.count
    }

    /// The next bytes of the batch: the inputs of the slices that the steps so far have filled.
    pub fn take(&mut self) -> Result<Bytes, PackError> {
        let start = self.next_slice;
        let active = self.circuit.active_slices(self.count);
        while self.next_slice < active {
            let needs = match self.next_slice_needs {
                Some(needs) => needs,
                // The form may yet change.
                None if self.count == 0 => break,
                None => self.form.slots_needed(self.next_slice)?,
            };
            if needs > self.count as u64 {
                self.next_slice_needs = Some(needs);
                break;
            }
            self.next_slice += 1;
            self.next_slice_needs = None;
        }
        for input in self.form.inputs(start..self.next_slice)? {
            put_streamed_input::<F>(&mut self.output.unsent, &[], &input);
        }
        Ok(self.output.take())
    }

    /// Ends the batch, and gives the rest of its bytes.
    pub fn finish(mut self) -> Result<Bytes, PackError> {
        if self.count == 0 {
            return Err(PackError::StepCount { steps: 0, capacity: self.steps.capacity });
        }
        let public_inputs = self.form.end()?;
        self.circuit.seal(self.output, self.next_slice, self.count, &public_inputs, |slices| self.form.inputs(slices))
    }
}
