//! A step's witness calculator, with the names of its signals.

use std::marker::PhantomData;

use ark_ff::PrimeField;

use super::calculator::{Calculation, Calculator};
use crate::files::r1cs::R1cs;
use crate::{Limits, SetupError, StepError, Steps};

/// What Nova-Scotia calls the state that enters a step, and what Sonobe does.
pub(super) const STATE_IN_NAMES: [&str; 2] = ["step_in", "ivc_input"];
pub(super) const STATE_OUT_NAMES: [&str; 2] = ["step_out", "ivc_output"];
/// The signals for the values that belong to one batch. A step need have none.
pub(super) const ACCUMULATORS_OUT: &str = "batch_out";
pub(super) const ACCUMULATORS_IN: &str = "batch_in";
pub(super) const CONSTANTS: &str = "batch_constants";
const NAME_CHARS_SHOWN: usize = 80;

/// A step circuit, ready to run.
pub(crate) struct Step<F> {
    calculator: Calculator,
    state_in: &'static str,
    state_length: u32,
    accumulators: u32,
    constants: u32,
    private_inputs: usize,
    wires: u32,
    field: PhantomData<F>,
}

/// The private input signals in some order, with how many values each takes. A step's inputs follow that order.
#[derive(Clone)]
pub(super) struct Signals(pub Vec<(String, usize)>);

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
            Ok(Steps { capacity, state_length, accumulators, constants, step_wires: wires })
        }
    }

    /// Looks up the private input signals by name, and checks that none is missing.
    pub(super) fn signals(&self, names: impl IntoIterator<Item = String>) -> Result<Signals, StepError> {
        let mut probe = self.calculator.start()?;
        let signal = |name: String| match probe.signal_length(&name)? {
            length if length > 0 && ![self.state_in, ACCUMULATORS_IN, CONSTANTS].contains(&name.as_str()) => {
                Ok((name, length as usize))
            }
            _ => Err(StepError::UnknownSignal(name.chars().take(NAME_CHARS_SHOWN).collect())),
        };
        let signals = names.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
        match signals.iter().map(|(_, length)| length).sum() {
            actual if actual == self.private_inputs => Ok(Signals(signals)),
            actual => Err(StepError::InputCount { expected: self.private_inputs, actual }),
        }
    }

    /// Runs one step, from `step_in` and `batch_in`, which `carried` has. The wires that it gives are unchecked.
    pub(super) fn run(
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
