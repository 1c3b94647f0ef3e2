//! From a step's inputs to its wires, by the wasm. If the batch allows it, the solver tries first.
//!
//! Only the wasm refuses a step, so the solver changes no reason, and fails nothing. But the solver passes a step that
//! breaks only an `assert`, and circom's files do not show whether a circuit has one.

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::{Assets, Unavailable};

use crate::calculator::{Calculator, with_traps_unblocked};
use crate::explain::explain;
use crate::solver::{Constraints, Solver};
use crate::steps::names::SignalTable;
use crate::{Limits, StepError, Steps};

/// The common asset: all that a node needs to run steps, so that it keeps one file and can do without the key store.
#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Kit<F> {
    wasm: Bytes,
    /// The memory with which an instance of the wasm starts.
    pub(crate) instance_bytes: usize,
    pub signals: SignalTable,
    constraints: Constraints<F>,
    pub(crate) solver: Option<Solver<F>>,
    /// The assets with the signals' names.
    names: Vec<(String, Bytes)>,
}

impl<F: PrimeField> Kit<F> {
    pub fn new(
        steps: &Steps,
        wasm: Bytes,
        instance_bytes: usize,
        signals: SignalTable,
        constraints: Constraints<F>,
        names: Vec<(String, Bytes)>,
    ) -> Self {
        let first_input = 1 + steps.carried();
        let plan = || Solver::new(&constraints, steps.step_wires, first_input..first_input + signals.inputs());
        // The compiler drops an input that must equal another. Only the wasm then sees that the two differ.
        let solver = signals.are_all_wires.then(plan).flatten();
        Kit { wasm, instance_bytes, signals, constraints, solver, names }
    }
}

/// A step, as a batch has it.
pub(crate) struct GivenStep<F> {
    /// Its index in the batch.
    pub index: usize,
    /// The state, the accumulators, the constants, and the private inputs.
    pub inputs: Vec<F>,
    pub outputs: Vec<F>,
}

pub(crate) struct Runner<F> {
    kit: Kit<F>,
    steps: Steps,
    calculator: Calculator,
}

impl<F: PrimeField> Runner<F> {
    /// Compiles the wasm, and starts it once, so that a machine on which no wasm runs blames no batch.
    pub(crate) fn new(mut kit: Kit<F>, steps: Steps, limits: Limits) -> Result<Self, Unavailable> {
        let calculator = Calculator::new(&std::mem::take(&mut kit.wasm), limits)
            .map_err(|error| Unavailable(format!("this machine cannot compile the step's wasm: {error}")))?;
        if let Err(error @ StepError::Machine(_)) = with_traps_unblocked(|| calculator.start()) {
            return Err(Unavailable(error.to_string()));
        }
        Ok(Runner { kit, steps, calculator })
    }

    /// Each step's wires. The error is that of the first bad step, after its index.
    pub(crate) fn run(&self, steps: &[GivenStep<F>], may_solve: bool) -> Result<Vec<Vec<F>>, (usize, StepError)> {
        let solved = match self.kit.solver.as_ref().filter(|_| may_solve) {
            Some(solver) => solver.solve(&self.kit.constraints, &Vec::from_iter(steps.iter().map(|it| &it.inputs[..]))),
            None => vec![None; steps.len()],
        };
        let finish = |step: &GivenStep<F>, solved: Option<Vec<F>>| {
            let if_as_given = |wires: Vec<F>| self.steps.check_outputs(&wires[1..], &step.outputs).map(|()| wires);
            match solved.map(if_as_given) {
                Some(Ok(wires)) => Ok(wires),
                _ => self.run_wasm(&step.inputs).and_then(if_as_given),
            }
        };
        steps.iter().zip(solved).map(|(step, solved)| finish(step, solved).map_err(|why| (step.index, why))).collect()
    }

    /// One step's wires, if they keep every constraint.
    pub(crate) fn run_wasm(&self, inputs: &[F]) -> Result<Vec<F>, StepError> {
        let Kit { signals, constraints, names, .. } = &self.kit;
        let wires = with_traps_unblocked(|| {
            let mut calculation = self.calculator.start()?;
            for (name, places) in &signals.plain {
                calculation.set(name, &inputs[places.start as usize..places.end as usize])?;
            }
            calculation.wires_in(0..self.steps.step_wires)
        })?;
        self.steps.check_public_wires(&wires, &inputs[..signals.public_inputs() as usize])?;
        let Some(broken) = constraints.first_broken(&wires) else { return Ok(wires) };
        let names = Assets::from_iter(names.iter().cloned());
        Err(StepError::Failed(explain(constraints.indices[broken as usize], constraints.get(broken), &names)))
    }
}
