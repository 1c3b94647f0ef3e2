//! A step's witness calculator, with the names of its signals.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use ark_ff::PrimeField;

use super::names::{ACCUMULATORS_IN, CONSTANTS, Names, STATE_IN_NAMES, SignalTable, Signals, public_signals};
use crate::calculator::{Calculation, Calculator};
use crate::files::r1cs::R1cs;
use crate::{Limits, SetupError, StepError, Steps};

/// A step circuit, ready to run.
pub(crate) struct Step<F> {
    calculator: Calculator,
    state_in: &'static str,
    state_length: u32,
    accumulators: u32,
    constants: u32,
    private_inputs: usize,
    wires: u32,
    /// What [`Step::places`] has found so far.
    known_places: Mutex<BTreeMap<String, Range<u32>>>,
    field: PhantomData<F>,
}

impl<F: PrimeField> Step<F> {
    /// Compiles the wasm.
    pub fn new(wasm: &[u8], limits: Limits) -> Result<Self, SetupError> {
        let calculator = Calculator::new(wasm, limits)?;
        let ask = || {
            let mut probe = calculator.start()?;
            let state_in = STATE_IN_NAMES[usize::from(probe.signal_length(STATE_IN_NAMES[0])? == 0)];
            let lengths = [
                probe.signal_length(state_in)?,
                probe.signal_length(ACCUMULATORS_IN)?,
                probe.signal_length(CONSTANTS)?,
            ];
            Ok((probe.is_over::<F>()?, state_in, lengths, probe.inputs()?, probe.wires()?))
        };
        let (same_field, state_in, lengths, inputs, wires) = ask().map_err(SetupError::Start)?;
        let private_inputs = lengths.into_iter().try_fold(inputs, u32::checked_sub);
        let private_inputs = private_inputs.filter(|_| same_field).ok_or(SetupError::Mismatch)?;
        let [state_length, accumulators, constants] = lengths;
        let private_inputs = private_inputs as usize;
        Ok(Step {
            calculator,
            state_in,
            state_length,
            accumulators,
            constants,
            private_inputs,
            wires,
            known_places: Mutex::default(),
            field: PhantomData,
        })
    }

    /// Checks that the R1CS is this step's.
    pub fn repeated(&self, r1cs: &R1cs, capacity: u32) -> Result<Steps, SetupError> {
        let R1cs { wires, outputs, public_inputs, .. } = *r1cs;
        let Step { state_length, accumulators, constants, .. } = *self;
        let carried = state_length + accumulators;
        if wires != self.wires {
            Err(SetupError::Mismatch)
        } else if state_length == 0 || outputs != carried || public_inputs != carried + constants {
            Err(SetupError::NotAStep { outputs, public_inputs, step_in: state_length })
        } else if capacity == 0 {
            Err(SetupError::NoSteps)
        } else {
            self.check_public_inputs()?;
            Ok(Steps { capacity, state_length, accumulators, constants, step_wires: wires })
        }
    }

    /// The slots chain whichever inputs are public. If those were others of the same lengths, the state would be free.
    fn check_public_inputs(&self) -> Result<(), SetupError> {
        for (name, places) in self.public_signals().into_iter().filter(|(_, places)| !places.is_empty()) {
            match self.places(name).map_err(SetupError::Start)? {
                None => return Err(SetupError::PrivateInput(name)),
                Some(found) if found != places => return Err(SetupError::SignalOrder),
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// The table of the step's input signals, if its `.sym` file lists them.
    pub fn table(&self, sym: &Path, steps: &Steps) -> Option<SignalTable> {
        SignalTable::new::<F>(sym, steps, &self.calculator)
    }

    /// The memory with which the wasm starts.
    pub fn instance_bytes(&self) -> Result<usize, StepError> {
        Ok(self.calculator.start()?.memory_bytes())
    }

    /// Runs one step, from `step_in` and `batch_in`, which `carried` has. The wires that it gives are unchecked.
    pub(crate) fn run(
        &self,
        carried: &[F],
        constants: &[F],
        signals: &Signals,
        mut inputs: &[F],
    ) -> Result<Calculation, StepError> {
        let mut calculation = self.calculator.start()?;
        let (state, accumulators) = carried.split_at(self.state_length as usize);
        for (name, values) in [(self.state_in, state), (ACCUMULATORS_IN, accumulators), (CONSTANTS, constants)] {
            calculation.set(name, values)?;
        }
        for (name, length) in &signals.0 {
            calculation.set(name, inputs.split_off(..*length).expect("the signals take all the inputs"))?;
        }
        Ok(calculation)
    }
}

impl<F: PrimeField> Names for Step<F> {
    fn public_signals(&self) -> [(&'static str, Range<u32>); 3] {
        public_signals(self.state_in, [self.state_length, self.accumulators, self.constants])
    }

    /// The wasm does not say. So this gives the signal's first value a mark, and looks for the wire that has it.
    fn places(&self, name: &str) -> Result<Option<Range<u32>>, StepError> {
        if let Some(places) = self.known_places.lock().expect("no holder panics").get(name) {
            return Ok(Some(places.clone()));
        }
        let mut probe = self.calculator.start()?;
        let length = probe.signal_length(name)?;
        let carried = self.state_length + self.accumulators;
        // Setting a step's only input would run it, and it may refuse the mark.
        let first = if length == 0 {
            None
        } else if probe.inputs()? == 1 {
            Some(0)
        } else {
            probe.set(name, &[-F::ONE])?;
            let public_inputs = probe.wires_in::<F>(1 + carried..1 + 2 * carried + self.constants)?;
            (0..).zip(public_inputs).find(|&(_, value)| value == -F::ONE).map(|(place, _)| place)
        };
        let places = first.map(|first: u32| first..first.saturating_add(length));
        self.known_places.lock().expect("no holder panics").extend(places.clone().map(|places| (name.into(), places)));
        Ok(places)
    }

    fn lengths(&self, names: &[String]) -> Result<Vec<u32>, StepError> {
        let mut probe = self.calculator.start()?;
        names.iter().map(|name| probe.signal_length(name)).collect()
    }

    fn private_inputs(&self) -> usize {
        self.private_inputs
    }
}
