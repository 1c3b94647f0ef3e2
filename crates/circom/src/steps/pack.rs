//! From the steps' inputs to a batch: run the wasm, and pack the wires as those of any other circuit.
//!
//! A step cannot start until the one before it has ended, unless the inputs give its state. So the steps between two
//! given states run in turn, and all else is spread over the cores: such stretches, and the reading and checking of
//! each step's wires. The wires wait in a temporary file, since they may not fit in memory.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use ark_ff::{BigInteger, PrimeField};
use bytes::Bytes;
use rayon::prelude::*;

use super::calculator::Calculation;
use super::inputs::Inputs;
use super::{Step, Steps, WASM_ASSET};
use crate::encoding::load;
use crate::files::wtns::{WireFile, element_bytes};
use crate::run::{self, Run};
use crate::{Circom, Limits, PackError, StepError};

impl<F: PrimeField> Circom<F> {
    /// Packs `{"step_in": [...], "steps": [{"signal": value, ...}, ...]}`, with values as snarkjs takes them, if every
    /// step is valid. A step may give its `"step_out"`, so that the next can start without waiting for it.
    pub fn pack_steps(&self, json: &[u8], limits: Limits) -> Result<Bytes, PackError> {
        let steps = self.params.steps.ok_or(PackError::NotSteps)?;
        let step = Step::new(&self.assets.read(WASM_ASSET)?, limits)?;
        let inputs = Inputs::parse(json, &step, steps)?;
        let runs = (0..self.params.runs).into_par_iter().map(|number| load(&self.assets, &run::asset(number)));
        let runs = runs.collect::<Result<_, _>>()?;
        let wires = WireFile { file: tempfile::tempfile()?, offset: 0 };
        let packer = Packer { circuit: self, steps, step: &step, inputs, runs, wires };
        packer.write_wires()?;

        // All the spare slots have the same values, so only the first was written.
        let padding = steps.first_wire(packer.inputs.steps.len() as u32);
        let written =
            |wire: u64| wire.checked_sub(padding).map_or(wire, |n| padding + n % u64::from(steps.slot_wires()));
        self.pack_wires(|wires| packer.wires.gather(wires.into_iter().map(written)))
    }
}

struct Packer<'a, F> {
    circuit: &'a Circom<F>,
    steps: Steps,
    step: &'a Step<F>,
    inputs: Inputs<F>,
    runs: Vec<Run<F>>,
    wires: WireFile,
}

/// A step that has run, with the state that it started from.
struct Ran<F> {
    index: usize,
    state: Vec<F>,
    calculation: Calculation,
}

impl<F: PrimeField> Packer<'_, F> {
    fn write_wires(&self) -> Result<(), PackError> {
        let Inputs { first, steps, .. } = &self.inputs;
        let starts: Vec<_> = (0..steps.len()).filter(|&index| self.inputs.state_before(index).is_some()).collect();
        let stretch = |k: usize| self.write_stretch(starts[k]..starts.get(k + 1).copied().unwrap_or(steps.len()));
        let ends: Vec<_> = (0..starts.len()).into_par_iter().map(stretch).collect();
        // In order, so that of several bad stretches the first is named.
        let last = ends.into_iter().collect::<Result<Vec<_>, _>>()?.pop().expect("the first step starts a stretch");

        let count = steps.len() as u32;
        if count < self.steps.capacity {
            // A spare slot needs some valid step, and the batch's first is one.
            let step = self.read_wires(self.run(0, first.clone())?)?;
            self.write(self.steps.first_wire(count), &self.steps.slot_values(step, false, &last, count))?;
        }
        self.write(0, &self.steps.head_values(first, &last, count))
    }

    /// Returns the state after the last of the steps.
    fn write_stretch(&self, stretch: Range<usize>) -> Result<Vec<F>, PackError> {
        let mut state = self.inputs.state_before(stretch.start).expect("a stretch starts from a given state").to_vec();
        let mut advance = |index: usize| {
            let mut ran = self.run(index, state.clone())?;
            state = ran.calculation.wires_in(1..self.steps.state_length + 1).map_err(at(index))?;
            let is_as_given = self.inputs.state_before(index + 1).is_none_or(|given| given == state);
            is_as_given.then_some(ran).ok_or_else(|| at(index)(StepError::OtherStepOut))
        };
        let mut has_failed = false;
        let in_turn =
            stretch.map_while(|index| (!has_failed).then(|| advance(index).inspect_err(|_| has_failed = true)));
        in_turn.par_bridge().try_for_each(|ran| self.write_slot(ran?))?;
        Ok(state)
    }

    fn run(&self, index: usize, state: Vec<F>) -> Result<Ran<F>, PackError> {
        let calculation = self.step.run(&state, &self.inputs.signals, &self.inputs.steps[index].private);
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
        if slot[0] != F::ONE || slot[1 + state.len()..][..state.len()] != state {
            return Err(at(index)(StepError::Failed(
                "the wasm's wires do not start with 1, step_out and step_in".into(),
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
