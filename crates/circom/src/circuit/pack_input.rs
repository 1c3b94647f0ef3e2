//! From a plain circuit's `input.json` to a batch, by its wasm.

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_files::json::{Exact, Object};
use tutti_files::text;

use crate::calculator::{Calculation, Calculator};
use crate::files::WASM_ASSET;
use crate::signals::{Named, check_length, flatten, shown};
use crate::{Circom, Limits, PackError, SetupError, StepError};

impl<F: PrimeField> Circom<F> {
    /// Computes the witness for `{"signal": value, ...}`, as snarkjs would, and packs it if every constraint holds.
    /// Without a `wasm`, it takes the one in the keys.
    pub fn pack_input(&self, json: &[u8], wasm: Option<Bytes>, limits: Limits) -> Result<Bytes, PackError> {
        if self.params.steps.is_some() {
            return Err(PackError::Steps);
        }
        self.check_may_pack()?;
        let Object::<Exact>(signals) = serde_json::from_str(&text::decode(json)).map_err(PackError::InputJson)?;
        let mut named = Named::new();
        for (name, Exact(value)) in &signals {
            flatten::<F>(name, value, &mut named).map_err(PackError::Input)?;
        }
        let wasm = match wasm {
            Some(wasm) => wasm,
            None if self.assets.hashes().contains_key(WASM_ASSET) => self.assets.read(WASM_ASSET)?,
            None => return Err(PackError::NoWasm),
        };
        let mut calculation = Calculator::new(&wasm, limits)?.start().map_err(SetupError::Start)?;
        if calculation.is_over::<F>() != Ok(true) || calculation.wires() != Ok(self.params.wires) {
            return Err(SetupError::Mismatch.into());
        }
        set_all(&mut calculation, &named).map_err(PackError::Input)?;
        let wires: Vec<F> = calculation.wires_in(0..self.params.wires).map_err(PackError::Input)?;
        drop(calculation);
        if wires[0] != F::ONE {
            return Err(SetupError::Mismatch.into());
        }

        let gather = |wanted: Vec<u64>| Ok(wanted.into_iter().map(|wire| wires[wire as usize]).collect());
        match self.first_broken(gather)? {
            Some(fault) => Err(PackError::Input(StepError::Failed(fault))),
            None => self.pack_wires(gather),
        }
    }
}

/// Sets every input, which runs the circuit.
fn set_all<F: PrimeField>(calculation: &mut Calculation, named: &Named<F>) -> Result<(), StepError> {
    for (name, values) in named {
        match calculation.signal_length(name)? {
            0 => return Err(StepError::Failed(format!("the circuit has no input named `{}`", shown(name)))),
            length => check_length(name, length as usize, values)?,
        }
    }
    let (expected, actual) = (calculation.inputs()? as usize, named.values().map(Vec::len).sum::<usize>());
    if expected != actual {
        let why = format!("the circuit takes {expected} input values, not {actual}; give every input signal");
        return Err(StepError::Failed(why));
    }
    named.iter().try_for_each(|(name, values)| calculation.set(name, values))
}
