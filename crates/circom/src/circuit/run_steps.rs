//! A slice's witness, from [steps that the cluster runs](crate::steps::cluster).

use std::ops::Range;
use std::sync::Arc;

use ark_ff::PrimeField;
use rayon::prelude::*;
use tutti_circuit::{COMMON_ASSET, NoWitness, Refusal, SliceId, Unavailable, Witness, slice_asset};

use crate::encoding::load;
use crate::hints::Hints;
use crate::slice::Slice;
use crate::steps::chain::Wanted;
use crate::steps::cluster::{GivenStep, Placement, Runner, SliceSteps, lanes, read_input};
use crate::{Circom, InCluster, StepError, Steps};

impl<F: PrimeField> Circom<F> {
    /// A slice's witness, from the steps in its input.
    pub(crate) fn witness_from_steps(
        &self,
        slice: SliceId,
        public_inputs: &[F],
        input: &[u8],
        may_solve: bool,
    ) -> Result<Witness<F>, NoWitness> {
        let (steps, in_cluster) = self.in_cluster();
        let SliceSteps { chain, given } = read_input(input, &self.placement(slice), &steps, in_cluster.private_inputs)
            .ok_or_else(|| {
                Refusal("its steps' values are too few, too many or too large; pack the batch again".into())
            })?;
        let runner = self.runner()?;
        let (stored, hints) = load::<(Slice<F>, Hints<F>)>(&self.assets, &slice_asset(slice))?;
        let (mut wires, wanted) = chain.gather(&steps, hints.wires());

        let run = |(given, wanted): &(&[GivenStep<F>], &[Vec<Wanted>])| {
            let ran = runner.run(given, may_solve).map_err(|(step, error)| match error {
                StepError::Machine(_) => NoWitness::from(Unavailable(error.to_string())),
                _ => Refusal(format!("step {step}: {error}")).into(),
            })?;
            let found = ran
                .iter()
                .zip(*wanted)
                .flat_map(|(step, wanted)| wanted.iter().map(|&(wire, place)| (place, step[wire as usize])));
            Ok(Vec::from_iter(found))
        };
        let lanes = lanes::<F>(&steps);
        let groups: Vec<_> = given.chunks(lanes).zip(wanted.chunks(lanes)).collect();
        for at_once in groups.chunks(rayon::current_num_threads()) {
            // In order, so that the same step is named on any number of threads.
            for found in at_once.par_iter().map(run).collect::<Vec<Result<_, NoWitness>>>() {
                found?.into_iter().for_each(|(place, value)| wires[place] = value);
            }
        }
        Ok(stored.solve_from_all(public_inputs, hints.all(wires)))
    }

    /// Compiles the wasm, the first time.
    pub(crate) fn runner(&self) -> Result<Arc<Runner<F>>, Unavailable> {
        let mut runner = self.runner.lock().expect("no holder panics");
        if runner.is_none() {
            let (steps, in_cluster) = self.in_cluster();
            *runner = Some(Arc::new(Runner::new(load(&self.assets, COMMON_ASSET)?, steps, in_cluster.limits)?));
        }
        Ok(runner.clone().expect("it has been made"))
    }

    pub(super) fn placement(&self, slice: SliceId) -> Placement {
        let (steps, InCluster { step_rows, .. }) = self.in_cluster();
        let head_rows = self.params.rows - step_rows * u64::from(steps.capacity);
        let [start, end] = [slice, slice + 1].map(|slice| u64::from(slice) << self.params.shape.rows_log2);
        let rows: Range<u64> = start.saturating_sub(head_rows)..end.min(self.params.rows).saturating_sub(head_rows);
        let slots = (rows.start / step_rows) as u32..rows.end.div_ceil(step_rows) as u32;
        Placement { slots, has_head: start < head_rows }
    }

    fn in_cluster(&self) -> (Steps, InCluster) {
        self.params.steps.zip(self.params.in_cluster).expect("the cluster runs these keys' steps")
    }
}
