//! A step's witness calculator, with the names of its signals.

use std::marker::PhantomData;

use ark_ff::PrimeField;

use super::calculator::{Calculation, Calculator};
use crate::files::r1cs::R1cs;
use crate::{Limits, SetupError, StepError, Steps};

/// What Nova-Scotia calls the state that enters a step, and what Sonobe does.
const STATE_IN_NAMES: [&str; 2] = ["step_in", "ivc_input"];
const NAME_CHARS_SHOWN: usize = 80;

/// A step circuit, ready to run.
pub(crate) struct Step<F> {
    calculator: Calculator,
    state_in: &'static str,
    state_length: u32,
    private_inputs: usize,
    wires: u32,
    field: PhantomData<F>,
}

/// The private input signals in some order, with how many values each takes. A step's inputs follow that order.
pub(super) struct Signals(pub Vec<(String, usize)>);

impl<F: PrimeField> Step<F> {
    /// Compiles the wasm.
    pub fn new(wasm: &[u8], limits: Limits) -> Result<Self, SetupError> {
        let calculator = Calculator::new(wasm, limits)?;
        let ask = || {
            let mut probe = calculator.start()?;
            let state_in = STATE_IN_NAMES[usize::from(probe.signal_length(STATE_IN_NAMES[0])? == 0)];
            Ok((probe.is_over::<F>()?, state_in, probe.signal_length(state_in)?, probe.inputs()?, probe.wires()?))
        };
        let (same_field, state_in, state_length, inputs, wires) = ask().map_err(SetupError::Start)?;
        let private_inputs = inputs.checked_sub(state_length).filter(|_| same_field).ok_or(SetupError::Mismatch)?;
        let private_inputs = private_inputs as usize;
        Ok(Step { calculator, state_in, state_length, private_inputs, wires, field: PhantomData })
    }

    /// Checks that the R1CS is this step's.
    pub fn repeated(&self, r1cs: &R1cs, capacity: u32) -> Result<Steps, SetupError> {
        let R1cs { wires, outputs, public_inputs, .. } = *r1cs;
        if wires != self.wires {
            Err(SetupError::Mismatch)
        } else if outputs == 0 || outputs != self.state_length || public_inputs != self.state_length {
            Err(SetupError::NotAStep { outputs, public_inputs, step_in: self.state_length })
        } else if capacity == 0 {
            Err(SetupError::NoSteps)
        } else {
            Ok(Steps { capacity, state_length: self.state_length, step_wires: wires })
        }
    }

    /// Looks up the private input signals by name, and checks that none is missing.
    pub(super) fn signals(&self, names: impl IntoIterator<Item = String>) -> Result<Signals, StepError> {
        let mut probe = self.calculator.start()?;
        let signal = |name: String| match probe.signal_length(&name)? {
            length if length > 0 && name != self.state_in => Ok((name, length as usize)),
            _ => Err(StepError::UnknownSignal(name.chars().take(NAME_CHARS_SHOWN).collect())),
        };
        let signals = names.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
        match signals.iter().map(|(_, length)| length).sum() {
            actual if actual == self.private_inputs => Ok(Signals(signals)),
            actual => Err(StepError::InputCount { expected: self.private_inputs, actual }),
        }
    }

    /// Runs one step. The wires of what it returns are 1, `step_out`, `step_in` and the others, unchecked.
    pub(super) fn run(&self, step_in: &[F], signals: &Signals, mut inputs: &[F]) -> Result<Calculation, StepError> {
        let mut calculation = self.calculator.start()?;
        calculation.set(self.state_in, step_in)?;
        for (name, length) in &signals.0 {
            calculation.set(name, inputs.split_off(..*length).expect("the signals take all the inputs"))?;
        }
        Ok(calculation)
    }
}
