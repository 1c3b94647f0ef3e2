//! Steps that the packer runs itself: their wires give hints, as those of any other circuit do.
//!
//! A step cannot start until the one before it has ended, unless the inputs give its state. So the steps between two
//! given states run in turn, and all else is spread over the cores: such stretches, and the reading and checking of
//! each step's wires. The wires wait in a temporary file, since they may not fit in memory.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use ark_ff::{BigInteger, PrimeField};
use rayon::prelude::*;
use serde_json::{Map, Value};
use tutti_circuit::SliceId;

use super::{BatchStart, Form};
use crate::calculator::Calculation;
use crate::encoding::load;
use crate::files::wtns::{WireFile, element_bytes};
use crate::hints::{self, Hints};
use crate::run::Run;
use crate::steps::inputs::{self, Inputs, at};
use crate::steps::names::Signals;
use crate::steps::{Step, WASM_ASSET};
use crate::{Circom, Limits, PackError, StepError, Steps};

pub(super) struct RunSteps<'a, F> {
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
}

/// A step that has run, with the state that it started from.
struct Ran<F> {
    index: usize,
    state: Vec<F>,
    calculation: Calculation,
}

impl<F: PrimeField> Form<F> for RunSteps<'_, F> {
    fn extend(&mut self, steps: &[Map<String, Value>]) -> Result<(), PackError> {
        let count = self.count + steps.len();
        let signals = match &self.first_step {
            Some((signals, _)) => signals.clone(),
            None => inputs::signals::<F>(&steps[0], &self.step)?,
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

    fn slots_needed(&self, slice: SliceId) -> Result<u64, PackError> {
        let hints: Hints<F> = load(&self.circuit.assets, &hints::asset(slice))?;
        Ok(hints.wires().map(|wire| self.steps.slots_needed(wire).unwrap_or(u64::MAX)).max().unwrap_or(0))
    }

    fn end(&mut self) -> Result<Vec<F>, PackError> {
        let (steps, count) = (self.steps, self.count as u32);
        if count < steps.capacity {
            // Padding needs some valid step, and runs the batch's first one again.
            let (signals, private) = self.first_step.as_ref().expect("the batch has steps");
            let step = self.read_wires(self.run(0, self.first.clone(), signals, private)?)?;
            self.write(steps.first_wire(count), &steps.slot_values(step, false, &self.state, count))?;
            self.padding = count..steps.capacity;
        }
        self.write(0, &steps.head_values(&self.first, &self.state, &self.constants, count))?;
        self.gather((1..=steps.public_inputs().into()).collect())
    }

    fn inputs(&self, slices: Range<SliceId>) -> Result<Vec<Vec<u8>>, PackError> {
        self.circuit.pack_inputs(slices, |wires| self.gather(wires))
    }
}

impl<'a, F: PrimeField> RunSteps<'a, F> {
    pub fn new(circuit: &'a Circom<F>, steps: Steps, start: &BatchStart, limits: Limits) -> Result<Self, PackError> {
        let step = Step::new(&circuit.assets.read(WASM_ASSET)?, limits)?;
        let [first, constants] = start.values(&step)?;
        let form = RunSteps {
            circuit,
            steps,
            step,
            runs: circuit.runs()?,
            wires: WireFile { file: tempfile::tempfile()?, offset: 0 },
            state: first.clone(),
            first,
            constants,
            first_step: None,
            count: 0,
            padding: 0..0,
        };
        // Only the head's wires that do not depend on the batch's end are read before they are written again.
        form.write(0, &steps.head_values(&form.first, &form.first, &form.constants, 1))?;
        Ok(form)
    }

    /// The values of some of the circuit's wires.
    fn gather(&self, wires: Vec<u64>) -> Result<Vec<F>, PackError> {
        let padding = self.steps.first_wire(self.padding.start)..self.steps.first_wire(self.padding.end);
        let in_first_slot = |wire| padding.start + (wire - padding.start) % u64::from(self.steps.slot_wires());
        let written = |wire: u64| if padding.contains(&wire) { in_first_slot(wire) } else { wire };
        self.wires.gather(wires.into_iter().map(written))
    }

    /// Returns the state after the last of the steps.
    fn write_stretch(&self, inputs: &Inputs<F>, signals: &Signals, stretch: Range<usize>) -> Result<Vec<F>, PackError> {
        let mut state = inputs.state_before(stretch.start).expect("a stretch starts from a given state").to_vec();
        let mut advance = |index: usize| {
            let mut ran = self.run(index, state.clone(), signals, &inputs.steps[index - inputs.start].private)?;
            state = ran.calculation.wires_in(1..self.steps.carried() + 1).map_err(at(index))?;
            if let Some(given) = inputs.state_before(index + 1) {
                self.steps.check_outputs(&state, given).map_err(at(index))?;
            }
            Ok::<_, PackError>(ran)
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
        self.steps.check_public_wires(&slot, &[&state[..], &self.constants].concat()).map_err(at(index))?;
        if let Some(fault) = self.circuit.broken_in(&self.runs, &slot) {
            return Err(at(index)(StepError::Failed(fault)));
        }
        self.write(self.steps.first_wire(index as u32), &slot)
    }

    fn write(&self, first_wire: u64, values: &[F]) -> Result<(), PackError> {
        let bytes: Vec<u8> = values.iter().flat_map(|value| value.into_bigint().to_bytes_le()).collect();
        Ok(self.wires.file.write_all_at(&bytes, first_wire * element_bytes::<F>())?)
    }
}
