//! From the steps' inputs to a batch: run the wasm, and pack the wires as those of any other circuit.
//!
//! A step cannot start until the one before it has ended, unless the inputs give its state. So the steps between two
//! given states run in turn, and all else is spread over the cores: such stretches, and the reading and checking of
//! each step's wires. The wires wait in a temporary file, since they may not fit in memory.
//!
//! Slices take the steps in order, so a slice's input can be written as soon as its own steps have run.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use ark_ff::{BigInteger, PrimeField};
use bytes::Bytes;
use rayon::prelude::*;
use serde_json::{Map, Value};
use tutti_circuit::SliceId;
use tutti_circuit::batch::{put_end_of_smaller_size, put_streamed_input};

use super::calculator::Calculation;
use super::inputs::{self, Inputs};
use super::step::{CONSTANTS, Signals};
use super::{Step, Steps, WASM_ASSET};
use crate::encoding::load;
use crate::files::wtns::{WireFile, element_bytes};
use crate::pack::hints::{self, Hints};
use crate::run::{self, Run};
use crate::{Circom, Limits, PackError, StepError};

/// What a batch of steps is given before its first step. Values are as snarkjs takes them.
#[derive(Clone, Debug)]
pub struct BatchStart {
    /// The state.
    pub step_in: Value,
    /// The values that all of the batch's steps share, if the circuit has any.
    pub batch_constants: Option<Value>,
}

impl<F: PrimeField> Circom<F> {
    /// Starts a batch of steps.
    pub fn step_packer(&self, start: &BatchStart, limits: Limits) -> Result<StepPacker<'_, F>, PackError> {
        let steps = self.params.steps.ok_or(PackError::NotSteps)?;
        let step = Step::new(&self.assets.read(WASM_ASSET)?, limits)?;
        let [state, _, constants] = step.public_signals();
        let mut first = inputs::signal(0, "step_in", Some(&start.step_in), state, &step)?;
        first.resize(steps.carried() as usize, F::ZERO);
        let constants = inputs::signal(0, CONSTANTS, start.batch_constants.as_ref(), constants, &step)?;
        let runs = (0..self.params.runs).into_par_iter().map(|number| load(&self.assets, &run::asset(number)));
        let packer = StepPacker {
            circuit: self,
            steps,
            step,
            runs: runs.collect::<Result<_, _>>()?,
            wires: WireFile { file: tempfile::tempfile()?, offset: 0 },
            state: first.clone(),
            first,
            constants,
            first_step: None,
            count: 0,
            padding: 0..0,
            unsent: self.header.to_vec(),
            next_slice: 1,
            next_slice_needs: None,
        };
        // Only the head's wires that do not depend on the batch's end are read before they are written again.
        packer.write(0, &steps.head_values(&packer.first, &packer.first, &packer.constants, 1))?;
        Ok(packer)
    }
}

/// Packs a batch of steps as they come. The batch is what each [`StepPacker::take`] gave, and then what
/// [`StepPacker::finish`] gives. Its bytes do not depend on how the steps were grouped.
pub struct StepPacker<'a, F> {
    circuit: &'a Circom<F>,
    steps: Steps,
    step: Step<F>,
    runs: Vec<Run<F>>,
    wires: WireFile,
    /// The state before the first step, and after the latest, each with the accumulators.
    first: Vec<F>,
    state: Vec<F>,
    constants: Vec<F>,
    /// The signals that the first step named, and its values for them.
    first_step: Option<(Signals, Vec<F>)>,
    /// How many steps there are.
    count: usize,
    /// The slots after the last step, once the batch has ended. They have the same values, so only the first is written.
    padding: Range<u32>,
    unsent: Vec<u8>,
    /// The first slice whose input is not written, and how many slots that takes, once this has been looked up.
    next_slice: SliceId,
    next_slice_needs: Option<u64>,
}

/// A step that has run, with the state that it started from.
struct Ran<F> {
    index: usize,
    state: Vec<F>,
    calculation: Calculation,
}

impl<F: PrimeField> StepPacker<'_, F> {
    /// Runs and checks some more steps, each `{"signal": value, ...}`. A step may give its `"step_out"`, so that the next
    /// can start without waiting for it. After an error, none of these steps is in the batch.
    pub fn extend(&mut self, steps: &[Map<String, Value>]) -> Result<(), PackError> {
        let count = self.count + steps.len();
        if steps.len() > self.room() {
            return Err(PackError::StepCount { steps: count, capacity: self.steps.capacity });
        }
        let Some(first) = steps.first() else { return Ok(()) };
        let signals = match &self.first_step {
            Some((signals, _)) => signals.clone(),
            None => inputs::signals(first, &self.step)?,
        };
        let inputs = Inputs::parse(self.count, self.state.clone(), steps, &signals, &self.step)?;
        let starts: Vec<_> = inputs.range().filter(|&index| inputs.state_before(index).is_some()).collect();
        let stretch =
            |k: usize| self.write_stretch(&inputs, &signals, starts[k]..starts.get(k + 1).copied().unwrap_or(count));
        let ends: Vec<_> = (0..starts.len()).into_par_iter().map(stretch).collect();
        // In order, so that of several bad stretches the first is named.
        self.state = ends.into_iter().collect::<Result<Vec<_>, _>>()?.pop().expect("the first step starts a stretch");
        self.count = count;
        self.first_step.get_or_insert_with(|| (signals, inputs.steps[0].private.clone()));
        Ok(())
    }

    /// How many more steps fit.
    pub fn room(&self) -> usize {
        self.steps.capacity as usize - self.count
    }

    /// The next bytes of the batch: the inputs of the slices that the steps so far have filled.
    pub fn take(&mut self) -> Result<Bytes, PackError> {
        let start = self.next_slice;
        let active = self.active_slices();
        while self.next_slice < active {
            let needs = match self.next_slice_needs {
                Some(needs) => needs,
                None => self.slots_needed(self.next_slice)?,
            };
            if needs > self.count as u64 {
                self.next_slice_needs = Some(needs);
                break;
            }
            self.next_slice += 1;
            self.next_slice_needs = None;
        }
        for input in self.circuit.pack_inputs(start..self.next_slice, |wires| self.gather(wires))? {
            put_streamed_input::<F>(&mut self.unsent, &[], &input);
        }
        Ok(std::mem::take(&mut self.unsent).into())
    }

    /// Ends the batch, and gives the rest of its bytes.
    pub fn finish(mut self) -> Result<Bytes, PackError> {
        let (steps, count) = (self.steps, self.count as u32);
        let Some((signals, private)) = &self.first_step else {
            return Err(PackError::StepCount { steps: 0, capacity: steps.capacity });
        };
        if count < steps.capacity {
            // Padding needs some valid step, and runs the batch's first one again.
            let step = self.read_wires(self.run(0, self.first.clone(), signals, private)?)?;
            self.write(steps.first_wire(count), &steps.slot_values(step, false, &self.state, count))?;
            self.padding = count..steps.capacity;
        }
        self.write(0, &steps.head_values(&self.first, &self.state, &self.constants, count))?;

        let mut unsent = std::mem::take(&mut self.unsent);
        let gather = |wires| self.gather(wires);
        let active = self.active_slices();
        for input in self.circuit.pack_inputs(self.next_slice..active, gather)? {
            put_streamed_input::<F>(&mut unsent, &[], &input);
        }
        if active < self.circuit.params.shape.active {
            put_end_of_smaller_size(&mut unsent);
        }
        let public_inputs = gather((1..=steps.public_inputs().into()).collect())?;
        put_streamed_input(&mut unsent, &public_inputs, &self.circuit.pack_inputs(0..1, gather)?[0]);
        Ok(unsent.into())
    }

    /// Those of the smallest size that holds the steps so far.
    fn active_slices(&self) -> u32 {
        self.circuit.params.sizes().smallest_for(self.count as u64).expect("the steps fit the capacity").active
    }

    /// The values of some of the circuit's wires.
    fn gather(&self, wires: Vec<u64>) -> Result<Vec<F>, PackError> {
        let padding = self.steps.first_wire(self.padding.start)..self.steps.first_wire(self.padding.end);
        let in_first_slot = |wire| padding.start + (wire - padding.start) % u64::from(self.steps.slot_wires());
        let written = |wire: u64| if padding.contains(&wire) { in_first_slot(wire) } else { wire };
        self.wires.gather(wires.into_iter().map(written))
    }

    /// How many slots must be filled for a slice. It is more than any batch has if the slice must wait for the end.
    fn slots_needed(&self, slice: SliceId) -> Result<u64, PackError> {
        let hints: Hints<F> = load(&self.circuit.assets, &hints::asset(slice))?;
        Ok(hints.wires().map(|wire| self.steps.slots_needed(wire).unwrap_or(u64::MAX)).max().unwrap_or(0))
    }

    /// Returns the state after the last of the steps.
    fn write_stretch(&self, inputs: &Inputs<F>, signals: &Signals, stretch: Range<usize>) -> Result<Vec<F>, PackError> {
        let mut state = inputs.state_before(stretch.start).expect("a stretch starts from a given state").to_vec();
        let mut advance = |index: usize| {
            let mut ran = self.run(index, state.clone(), signals, &inputs.steps[index - inputs.start].private)?;
            state = ran.calculation.wires_in(1..self.steps.carried() + 1).map_err(at(index))?;
            let is_as_given = inputs.state_before(index + 1).is_none_or(|given| given == state);
            is_as_given.then_some(ran).ok_or_else(|| at(index)(StepError::OtherStepOut))
        };
        let mut has_failed = false;
        let in_turn =
            stretch.map_while(|index| (!has_failed).then(|| advance(index).inspect_err(|_| has_failed = true)));
        in_turn.par_bridge().try_for_each(|ran| self.write_slot(ran?))?;
        Ok(state)
    }

    fn run(&self, index: usize, state: Vec<F>, signals: &Signals, private: &[F]) -> Result<Ran<F>, PackError> {
        let calculation = self.step.run(&state, &self.constants, signals, private);
        Ok(Ran { index, state, calculation: calculation.map_err(at(index))? })
    }

    fn read_wires(&self, Ran { index, mut calculation, .. }: Ran<F>) -> Result<Vec<F>, PackError> {
        calculation.wires_in(0..self.steps.step_wires).map_err(at(index))
    }

    /// The wasm is only advice, so its wires are checked against the constraints.
    fn write_slot(&self, ran: Ran<F>) -> Result<(), PackError> {
        let index = ran.index;
        let state = ran.state.clone();
        let slot = self.steps.slot_values(self.read_wires(ran)?, true, &state, index as u32);
        let public_inputs = [&state[..], &self.constants].concat();
        if slot[0] != F::ONE || !slot[1 + state.len()..].starts_with(&public_inputs) {
            return Err(at(index)(StepError::Failed(
                "the wasm's wires do not start with 1, the outputs and the public inputs".into(),
            )));
        }
        for run in &self.runs {
            let values: Vec<F> = run.wires.iter().map(|&wire| slot[wire as usize]).collect();
            if let Some(position) = run.first_broken(&values) {
                return Err(at(index)(StepError::Failed(self.circuit.explain(run, position))));
            }
        }
        self.write(self.steps.first_wire(index as u32), &slot)
    }

    fn write(&self, first_wire: u64, values: &[F]) -> Result<(), PackError> {
        let bytes: Vec<u8> = values.iter().flat_map(|value| value.into_bigint().to_bytes_le()).collect();
        Ok(self.wires.file.write_all_at(&bytes, first_wire * element_bytes::<F>())?)
    }
}

pub(super) fn at(step: usize) -> impl Fn(StepError) -> PackError {
    move |error| PackError::Step { step, error }
}
