//! Steps that come as one `.wtns` file each. The hints are read from those files, so no wasm runs.

use std::path::Path;

use ark_ff::PrimeField;
use bytes::Bytes;
use rayon::prelude::*;
use tutti_circuit::batch::Output;

use crate::files::wtns::Wtns;
use crate::run::Run;
use crate::steps::chain::Chain;
use crate::{Circom, PackError, Steps};

impl<F: PrimeField> Circom<F> {
    /// Packs the steps' `.wtns` files, if every constraint holds, and each step starts where the one before it ended.
    pub fn pack_step_witnesses(&self, paths: &[impl AsRef<Path> + Sync]) -> Result<Bytes, PackError> {
        let steps = self.params.steps.ok_or(PackError::NotSteps)?;
        self.check_may_pack()?;
        if !(1..=steps.capacity as usize).contains(&paths.len()) {
            return Err(PackError::StepCount { steps: paths.len(), capacity: steps.capacity });
        }
        let paths: Vec<_> = paths.iter().map(AsRef::as_ref).collect();
        let chain = self.chain_of(&steps, &paths)?;
        let gather = |wires: Vec<u64>| {
            let (mut values, wanted) = chain.gather(&steps, wires.into_iter());
            // The first step pads the spare slots.
            for (path, wanted) in paths.iter().chain(&paths[..1]).zip(wanted).filter(|(_, wanted)| !wanted.is_empty()) {
                let found = Wtns::open::<F>(path)?.wires.gather(wanted.iter().map(|&(wire, _)| wire.into()))?;
                wanted.iter().zip(found).for_each(|(&(_, place), value)| values[place] = value);
            }
            Ok(values)
        };
        let inputs = |slices| self.pack_inputs(slices, gather);
        self.seal(Output::new(&self.header), 1, paths.len(), &chain.public_inputs(&steps), inputs)
    }

    fn chain_of(&self, steps: &Steps, paths: &[&Path]) -> Result<Chain<F>, PackError> {
        let runs = self.runs()?;
        let checked: Vec<_> = paths.par_iter().map(|path| self.public_wires_if_valid(steps, &runs, path)).collect();
        let mut chain = Chain { first_slot: 0, count: paths.len() as u32, constants: Vec::new(), states: Vec::new() };
        for (step, wires) in checked.into_iter().enumerate() {
            let blame = |error| PackError::StepWitness { step, path: paths[step].into(), error: Box::new(error) };
            let wires = wires.map_err(blame)?;
            let (outputs, inputs) = wires.split_at(steps.carried() as usize);
            let (state, constants) = inputs.split_at(outputs.len());
            if step == 0 {
                let mut first = state[..steps.state_length as usize].to_vec();
                first.resize(state.len(), F::ZERO);
                chain.states.push(first);
                chain.constants = constants.to_vec();
            }
            if state != chain.states[step] || constants != chain.constants {
                return Err(blame(PackError::NotInChain));
            }
            chain.states.push(outputs.to_vec());
        }
        Ok(chain)
    }

    /// A step's outputs, and then its public inputs.
    fn public_wires_if_valid(&self, steps: &Steps, runs: &[Run<F>], path: &Path) -> Result<Vec<F>, PackError> {
        let witness = Wtns::open::<F>(path)?;
        if let Some(fault) = witness.fault_of_form::<F>(steps.step_wires)? {
            return Err(PackError::Witness { fault });
        }
        let wires: Vec<F> = witness.wires.gather(0..steps.step_wires.into())?;
        let public = wires[1..steps.step_constants().end as usize].to_vec();
        let carried = steps.carried() as usize;
        match self.broken_in(runs, &steps.slot_values(wires, true, &public[carried..2 * carried], 0)) {
            Some(fault) => Err(PackError::Witness { fault }),
            None => Ok(public),
        }
    }
}
