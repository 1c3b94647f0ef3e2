//! What setup keeps of a step's witness calculator, for `pack` and for the cluster.

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::Shape;

use super::Lowered;
use crate::files::r1cs::R1cs;
use crate::files::{sym, unreadable};
use crate::run::{self, Run};
use crate::steps::Renaming;
use crate::steps::Step;
use crate::steps::cluster::{Kit, STEP_ROWS_MAX};
use crate::{Files, InCluster, Limits, SetupError, Steps};

/// A step's wasm, which has been found to go with its `.r1cs`.
pub(super) struct CheckedStep<F> {
    pub wasm: Bytes,
    pub steps: Steps,
    step: Step<F>,
}

impl<F: PrimeField> CheckedStep<F> {
    pub fn new(files: &Files, r1cs: &R1cs, capacity: u32, renaming: Renaming) -> Result<Self, SetupError> {
        let wasm = std::fs::read(&files.wasm).map_err(unreadable(&files.wasm))?;
        let step = Step::<F>::new(&wasm, Limits::default())?;
        let steps = step.repeated(r1cs, capacity)?;
        steps.check_order(&files.sym, renaming)?;
        Ok(CheckedStep { wasm: wasm.into(), steps, step })
    }
}

impl<F: PrimeField> Lowered<F> {
    /// `None` if the step is too large for any cluster to run, or if its `.sym` file does not list its inputs.
    pub(super) fn make_kit(&self, files: &Files, checked: CheckedStep<F>) -> Result<Option<Kit<F>>, SetupError> {
        let CheckedStep { wasm, steps, step } = checked;
        let signals = (self.body_rows() <= STEP_ROWS_MAX).then(|| step.table(&files.sym, &steps)).flatten();
        let Some(signals) = signals else { return Ok(None) };
        let runs = self.scratch.numbered(run::asset).into_iter().map(|(_, extent)| self.scratch.load(extent));
        let runs: Vec<Run<F>> = runs.collect::<Result<_, _>>()?;
        let names = self.scratch.numbered(sym::asset).into_iter();
        let names = names.map(|(name, extent)| Ok((name, self.scratch.bytes(extent)?)));
        let names = names.collect::<Result<_, SetupError>>()?;
        let instance_bytes = step.instance_bytes().map_err(SetupError::Start)?;
        let constraints = runs.iter().flat_map(Run::constraints_of_file).collect();
        Ok(Some(Kit::new(&steps, wasm, instance_bytes, signals, constraints, names)))
    }

    /// The size of the smallest slices in which the cluster runs the steps, if there are any.
    pub fn rows_log2_to_run_steps(&self) -> Option<u32> {
        let runs_steps = |&rows_log2: &u32| self.shape(rows_log2, None).is_ok_and(|it| self.in_cluster(it).is_some());
        (0..=STEP_ROWS_MAX.ilog2()).find(runs_steps)
    }

    /// How the cluster runs the steps in this shape, if it does.
    pub(super) fn in_cluster(&self, shape: Shape) -> Option<InCluster> {
        InCluster::new(self.kit.as_ref()?, self.steps.as_ref()?, self.body_rows(), shape)
    }
}
