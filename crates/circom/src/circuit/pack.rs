//! From a witness to a batch, on all cores.
//!
//! The witness is checked against the R1CS itself and not against the rows, so that an error can name the constraint
//! as its author wrote it.

use std::ops::Range;
use std::path::Path;

use ark_ff::PrimeField;
use bytes::Bytes;
use rayon::prelude::*;
use tutti_circuit::{SliceId, Unavailable};

use crate::encoding::load;
use crate::explain::explain;
use crate::files::wtns::Wtns;
use crate::hints::{self, Hints};
use crate::run::{self, Run};
use crate::steps::cluster::HINTS_FOLLOW;
use crate::{Circom, PackError};

impl<F: PrimeField> Circom<F> {
    /// Packs a `.wtns` file, if every constraint holds.
    pub fn pack_witness(&self, path: &Path) -> Result<Bytes, PackError> {
        if self.params.steps.is_some() {
            return Err(PackError::Steps);
        }
        self.check_may_pack()?;
        let witness = Wtns::open::<F>(path)?;
        self.check(&witness)?;
        self.pack_wires(|wires| witness.wires.gather(wires.into_iter()))
    }

    /// `gather` gives the values of some wires of the whole circuit, in which all constraints hold.
    pub(crate) fn pack_wires(
        &self,
        gather: impl Fn(Vec<u64>) -> Result<Vec<F>, PackError> + Sync,
    ) -> Result<Bytes, PackError> {
        let shape = self.params.shape;
        let inputs = self.pack_inputs(0..shape.active, &gather)?;
        Ok(self.header.pack(&gather((1..=shape.public_inputs.into()).collect())?, &inputs))
    }

    /// The inputs of some slices, without the public inputs.
    pub(crate) fn pack_inputs(
        &self,
        slices: Range<SliceId>,
        gather: impl Fn(Vec<u64>) -> Result<Vec<F>, PackError> + Sync,
    ) -> Result<Vec<Vec<u8>>, PackError> {
        let input = |slice| load::<Hints<F>>(&self.assets, &hints::asset(slice))?.pack(self.before_hints(), &gather);
        slices.into_par_iter().map(input).collect()
    }

    /// What an input has between any public inputs and its hints.
    pub(crate) fn before_hints(&self) -> Vec<u8> {
        self.params.in_cluster.iter().map(|_| HINTS_FOLLOW).collect()
    }

    fn check(&self, witness: &Wtns) -> Result<(), PackError> {
        let present = |wires: Vec<u64>| witness.wires.gather(wires.into_iter().take_while(|&it| it < witness.present));
        let broken = self.first_broken(present)?;
        let faults = Vec::from_iter(witness.fault_of_form::<F>(self.params.wires)?.into_iter().chain(broken));
        if faults.is_empty() { Ok(()) } else { Err(PackError::Witness { fault: faults.join(", and ") }) }
    }

    /// The first constraint that does not hold, in words. Only a few runs are in memory at once.
    pub(super) fn first_broken(
        &self,
        gather: impl Fn(Vec<u64>) -> Result<Vec<F>, PackError> + Sync,
    ) -> Result<Option<String>, PackError> {
        let check_run = |number| {
            let run: Run<F> = load(&self.assets, &run::asset(number))?;
            let broken = run.first_broken(&gather(run.wires.iter().map(|&wire| wire.into()).collect())?);
            Ok(broken.map(|position| (run.indices[position], number, position)))
        };
        let broken = (0..self.params.runs).into_par_iter().map(check_run).collect::<Result<Vec<_>, PackError>>()?;
        let Some((_, number, position)) = broken.into_iter().flatten().min() else { return Ok(None) };
        Ok(Some(self.explain(&load(&self.assets, &run::asset(number))?, position)))
    }

    /// All the runs, which for steps are one slot's.
    pub(crate) fn runs(&self) -> Result<Vec<Run<F>>, Unavailable> {
        (0..self.params.runs).into_par_iter().map(|number| load(&self.assets, &run::asset(number))).collect()
    }

    /// A constraint of these runs that does not hold, in words.
    pub(crate) fn broken_in(&self, runs: &[Run<F>], wires: &[F]) -> Option<String> {
        runs.iter().find_map(|run| {
            let values: Vec<F> = run.wires.iter().map(|&wire| wires[wire as usize]).collect();
            Some(self.explain(run, run.first_broken(&values)?))
        })
    }

    /// [`explain`], for one of a run's constraints.
    fn explain(&self, run: &Run<F>, position: usize) -> String {
        let constraint = run.constraints().nth(position).expect("the run has this constraint");
        explain(run.indices[position], run.over_circuits_wires(constraint), &self.assets)
    }
}
