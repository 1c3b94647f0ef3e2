//! Steps that go into the batch as they are given, for the cluster to run.

use std::ops::Range;

use ark_ff::PrimeField;
use rayon::prelude::*;
use serde_json::{Map, Value};
use tutti_circuit::SliceId;

use super::{BatchStart, Form};
use crate::encoding::load;
use crate::signals::shown;
use crate::steps::chain::Chain;
use crate::steps::cluster::{SIGNALS_ASSET, write_input};
use crate::steps::inputs::{self, Inputs, at};
use crate::steps::names::{Names, SignalTable, Signals};
use crate::{Circom, PackError, StepError, Steps};

pub(super) struct GivenSteps<'a, F> {
    circuit: &'a Circom<F>,
    steps: Steps,
    table: SignalTable,
    /// Those that the first step named.
    signals: Option<Signals>,
    chain: Chain<F>,
    /// Each step's private inputs, in the order of the table.
    private: Vec<Vec<F>>,
}

impl<'a, F: PrimeField> GivenSteps<'a, F> {
    pub fn new(circuit: &'a Circom<F>, steps: Steps, start: &BatchStart) -> Result<Self, PackError> {
        let table: SignalTable = load(&circuit.assets, SIGNALS_ASSET)?;
        let [first, constants] = start.values(&table)?;
        let chain = Chain { first_slot: 0, count: 0, constants, states: vec![first] };
        Ok(GivenSteps { circuit, steps, table, signals: None, chain, private: Vec::new() })
    }

    /// For each private input in the order of the table, its place in the order of `signals`.
    fn order(&self, signals: &Signals) -> Result<Vec<usize>, StepError> {
        let mut order = vec![None; self.table.private_inputs()];
        let places = signals.0.iter().flat_map(|(name, _)| self.table.places[name].clone().map(move |at| (name, at)));
        for (given, (name, place)) in places.enumerate() {
            let place = place.checked_sub(self.table.public_inputs());
            let place = place.ok_or_else(|| StepError::UnknownSignal(shown(name)))?;
            if order[place as usize].replace(given).is_some() {
                return Err(StepError::Repeated(shown(name)));
            }
        }
        Ok(order.into_iter().map(|given| given.expect("the signals have as many values as there are places")).collect())
    }
}

impl<F: PrimeField> Form<F> for GivenSteps<'_, F> {
    fn extend(&mut self, steps: &[Map<String, Value>]) -> Result<(), PackError> {
        let signals = match &self.signals {
            Some(signals) => signals.clone(),
            None => inputs::signals::<F>(&steps[0], &self.table)?,
        };
        let order = self.order(&signals).map_err(at(0))?;
        let count = self.private.len();
        let inputs = Inputs::parse(count, self.chain.states[count].clone(), steps, &signals, &self.table)?;
        let (mut states, mut private) = (Vec::new(), Vec::new());
        for (index, step) in inputs.range().zip(inputs.steps) {
            let ordered: Vec<F> = order.iter().map(|&given| step.private[given]).collect();
            let state = match step.step_out {
                Some(given) => given,
                None => {
                    let all = [states.last().unwrap_or(&inputs.first), &self.chain.constants[..], &ordered].concat();
                    self.circuit.runner()?.run_wasm(&all).map_err(at(index))?[1..=inputs.first.len()].to_vec()
                }
            };
            states.push(state);
            private.push(ordered);
        }
        self.signals = Some(signals);
        self.chain.count += steps.len() as u32;
        self.chain.states.extend(states);
        self.private.extend(private);
        Ok(())
    }

    fn slots_needed(&self, slice: SliceId) -> Result<u64, PackError> {
        let placement = self.circuit.placement(slice);
        Ok(if placement.has_head { u64::MAX } else { placement.slots.end.into() })
    }

    fn end(&mut self) -> Result<Vec<F>, PackError> {
        Ok(self.chain.public_inputs(&self.steps))
    }

    fn inputs(&self, slices: Range<SliceId>) -> Result<Vec<Vec<u8>>, PackError> {
        let input = |slice| write_input(&self.circuit.placement(slice), &self.chain, &self.private);
        Ok(slices.into_par_iter().map(input).collect())
    }
}
