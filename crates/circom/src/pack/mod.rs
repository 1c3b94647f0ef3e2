//! From a witness to a batch, on all cores.
//!
//! The witness is checked against the R1CS itself and not against the rows, so that an error can name the constraint
//! as its author wrote it.

mod explain;
pub(crate) mod hints;

use std::ops::Range;
use std::path::Path;

use ark_ff::PrimeField;
use bytes::Bytes;
use rayon::prelude::*;
use tutti_circuit::SliceId;

use self::hints::Hints;
use crate::encoding::load;
use crate::files::wtns::Wtns;
use crate::run::{self, Run};
use crate::{Circom, PackError};

impl<F: PrimeField> Circom<F> {
    /// Packs a `.wtns` file, if every constraint holds.
    pub fn pack_witness(&self, path: &Path) -> Result<Bytes, PackError> {
        if self.params.steps.is_some() {
            return Err(PackError::Steps);
        }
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
        let input = |slice| load::<Hints<F>>(&self.assets, &hints::asset(slice))?.pack(&gather);
        slices.into_par_iter().map(input).collect()
    }

    fn check(&self, witness: &Wtns) -> Result<(), PackError> {
        let check_run = |number| {
            let run: Run<F> = load(&self.assets, &run::asset(number))?;
            let present = run.wires.iter().map(|&wire| u64::from(wire)).take_while(|&wire| wire < witness.present);
            let broken = run.first_broken(&witness.wires.gather(present)?);
            Ok(broken.map(|position| (run.indices[position], number, position)))
        };
        let broken = (0..self.params.runs).into_par_iter().map(check_run).collect::<Result<Vec<_>, PackError>>()?;

        let Wtns { declared, present, .. } = *witness;
        let wires = u64::from(self.params.wires);
        let mut faults = Vec::new();
        if declared != wires {
            faults.push(format!("the witness is for another circuit: it has {declared} wires, and this one {wires}"));
        } else if present < wires {
            faults.push(format!("the witness is cut short: it has {present} of its {wires} wires"));
        } else if witness.wires.gather::<F>([0].into_iter())? != [F::ONE] {
            faults.push("the witness does not start with the constant 1".to_owned());
        }
        if let Some((_, number, position)) = broken.into_iter().flatten().min() {
            faults.push(self.explain(&load(&self.assets, &run::asset(number))?, position));
        }
        if faults.is_empty() { Ok(()) } else { Err(PackError::Witness { fault: faults.join(", and ") }) }
    }
}
