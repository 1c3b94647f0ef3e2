//! Steps that go into the batch as they are given, for the cluster to run.

use std::collections::BTreeMap;
use std::ops::Range;

use ark_ff::PrimeField;
use rayon::prelude::*;
use serde_json::{Map, Value};
use tutti_circuit::SliceId;

use super::{BatchStart, Form, RunBy};
use crate::encoding::load;
use crate::steps::chain::Chain;
use crate::steps::cluster::{GivenStep, SIGNALS_ASSET, STEPS_FOLLOW, STEPS_TO_SOLVE_FOLLOW, write_input};
use crate::steps::inputs::{self, Inputs};
use crate::steps::names::{SignalTable, Signals};
use crate::{Circom, PackError, Steps};

pub(super) struct GivenSteps<'a, F> {
    circuit: &'a Circom<F>,
    steps: Steps,
    /// The byte that names the form of each input.
    form: u8,
    table: SignalTable,
    /// Those that the first step named.
    signals: Option<Signals>,
    chain: Chain<F>,
    /// Each step's private inputs, in the order of the table.
    private: Vec<Vec<F>>,
}

impl<'a, F: PrimeField> GivenSteps<'a, F> {
    pub fn new(circuit: &'a Circom<F>, steps: Steps, start: &BatchStart, run_by: RunBy) -> Result<Self, PackError> {
        let table: SignalTable = load(&circuit.assets, SIGNALS_ASSET)?;
        let [first, constants] = start.values(&table)?;
        let chain = Chain { first_slot: 0, count: 0, constants, states: vec![first] };
        let form = if run_by == RunBy::ClusterSkippingAsserts { STEPS_TO_SOLVE_FOLLOW } else { STEPS_FOLLOW };
        Ok(GivenSteps { circuit, steps, form, table, signals: None, chain, private: Vec::new() })
    }

    fn push(&mut self, private: Vec<F>, state: Option<Vec<F>>) -> Result<(), PackError> {
        let state = state.map_or_else(|| self.run_next(&private), Ok)?;
        self.chain.states.push(state);
        self.private.push(private);
        Ok(())
    }

    /// Runs the next step, to find the state after it.
    fn run_next(&self, private: &[F]) -> Result<Vec<F>, PackError> {
        let Chain { states, constants, .. } = &self.chain;
        let (runner, next) = (self.circuit.runner()?, self.private.len());
        let error = match runner.run_wasm(&[&states[next], constants, private].concat()) {
            Ok(wires) => return Ok(wires[1..=states[next].len()].to_vec()),
            Err(error) => error,
        };
        // Nothing has checked the earlier steps, and one of those may have given a wrong state.
        let earlier = (0..next).into_par_iter().find_map_first(|index| {
            let inputs = [&states[index][..], constants, &self.private[index]].concat();
            runner
                .run(
                    &[GivenStep { index, inputs, outputs: states[index + 1].clone() }],
                    self.form == STEPS_TO_SOLVE_FOLLOW,
                )
                .err()
        });
        let (step, error) = earlier.unwrap_or((next, error));
        Err(PackError::Step { step, error })
    }

    /// For each private input in the order of the table, its place in the order of `signals`.
    fn order(&self, signals: &Signals) -> Vec<usize> {
        let places = signals.0.iter().flat_map(|(name, _)| self.table.places[name].clone());
        BTreeMap::from_iter(places.zip(0..)).into_values().collect()
    }
}

impl<F: PrimeField> Form<F> for GivenSteps<'_, F> {
    fn extend(&mut self, steps: &[Map<String, Value>]) -> Result<(), PackError> {
        let signals = match &self.signals {
            Some(signals) => signals.clone(),
            None => inputs::signals::<F>(&steps[0], &self.table)?,
        };
        let order = self.order(&signals);
        let count = self.private.len();
        let inputs = Inputs::parse(count, self.chain.states[count].clone(), steps, &signals, &self.table)?;
        for step in inputs.steps {
            if let Err(error) = self.push(order.iter().map(|&given| step.private[given]).collect(), step.step_out) {
                self.private.truncate(count);
                self.chain.states.truncate(count + 1);
                return Err(error);
            }
        }
        self.signals = Some(signals);
        self.chain.count = self.private.len() as u32;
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
        let input = |slice| write_input(self.form, &self.circuit.placement(slice), &self.chain, &self.private);
        Ok(slices.into_par_iter().map(input).collect())
    }
}
