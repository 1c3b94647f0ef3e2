//! Step 2: checking a table, and taking an upload into a ceremony.
//!
//! Each file is one job. It checks the half of (10) in τx for its own strips, with a ρ and a σ of its own, drawn once it
//! has read them. That implies the sum over all strips, needs no randomness shared between machines, and names the
//! file at fault. The half in τy needs only each strip's first point, which the jobs leave behind.

use std::sync::atomic::{AtomicBool, Ordering};

use ark_ec::AffineRepr;
use ark_ff::Field;
use tutti_kernels::{Bases, Formula};
use tutti_verifier::Point;
use tutti_verifier::domain::powers;

use crate::algebra::{G2Powers, fresh, is_multiple};
use crate::checked::Checked;
use crate::jobs::Step;
use crate::table::{File, Table};
use crate::{Ceremony, Chain, Curve, Error, Invalid, Runner, Store};

const CHECKSUM_BYTES: usize = size_of::<tutti_keys::Hash>();

impl<C: Curve> Ceremony<C> {
    /// Checks the last contribution's table. `work` keeps what a killed run had done, so only this side may write to it.
    pub fn check(&self, work: &Store, runner: &Runner) -> Result<(), Error> {
        check(self.table()?, &self.chain, work, runner, |checked| {
            checked.compare(&checked.table, &checked.noted, "Reading the files that had passed before", runner)
        })
    }

    /// [`Ceremony::check`], for a ceremony that others may be adding to. Each contribution deletes the table before it,
    /// so this then starts again with the new one. It returns the ceremony whose table has passed.
    pub fn check_latest(mut self, work: &Store, runner: &Runner) -> Result<Self, Error> {
        // The chain grows in each turn, and has a limit.
        while let Err(error) = self.check(work, runner) {
            let before = self.chain.as_bytes();
            let has_grown = |now: &Self| now.chain.as_bytes().strip_prefix(before).is_some_and(|new| !new.is_empty());
            self = Self::open(self.store.clone()).ok().filter(has_grown).ok_or(error)?;
        }
        Ok(self)
    }

    /// Checks an upload, and if it passes, makes it this ceremony's last contribution. If it does not, nothing changes.
    pub fn accept(&self, upload: &Ceremony<C>, work: &Store, runner: &Runner) -> Result<(), Error> {
        let [before, after] = [self, upload].map(|ceremony| ceremony.chain.as_bytes());
        let grew = Invalid::Rewritten.unless(after.starts_with(before));
        let grew = grew.and(Invalid::NotOneRecord.unless(after.len() == before.len() + Chain::<C>::RECORD_BYTES));
        grew.map_err(|reason| reason.at(&upload.store))?;

        let next = Ceremony { store: self.store.clone(), chain: upload.chain.clone() };
        check(upload.table()?, &next.chain, work, runner, |checked| next.save(checked, runner))
    }
}

/// Checks a table, and hands it to `then` if it passes. A run for one part only does its jobs.
pub(crate) fn check<C: Curve>(
    table: Table<C>,
    chain: &Chain<C>,
    work: &Store,
    runner: &Runner,
    then: impl FnOnce(&Checked<C>) -> Result<(), Error>,
) -> Result<(), Error> {
    let outputs = work.within(format_args!("check-{:.32}", chain.state()));
    let is_read = Vec::from_iter(table.files.iter().map(|_| AtomicBool::new(false)));
    let job = |number: usize| {
        is_read[number].store(true, Ordering::Relaxed);
        check_file(&table, &table.files[number])
    };
    let done = runner.run(&Step { title: "Checking the table", outputs: &outputs, sizes: table.sizes(), job: &job });
    if runner.part.is_some() {
        return done;
    }
    let noted = Vec::from_iter((0..is_read.len()).filter(|&number| !is_read[number].load(Ordering::Relaxed)));
    let checksums = done.and_then(|()| runner.install(|| gather(&table, &outputs)));
    let result = checksums.and_then(|checksums| then(&Checked { table, checksums, noted }));
    // After a verdict the next check starts afresh, since the files may have changed by then.
    if !matches!(result, Err(Error::Store { .. })) {
        outputs.discard();
    }
    result
}

/// Gives the file's checksum, and then the first point of each of its strips, compressed.
fn check_file<C: Curve>(table: &Table<C>, file: &File) -> Result<Vec<u8>, Error> {
    let bytes = table.bytes(file)?;
    let checksum = tutti_keys::Hash::of(&bytes);
    let points = table.decode(file, bytes)?;
    check_steps_in_x::<C>(&points, file.width, table.index.g2).map_err(|reason| table.invalid(file, reason))?;
    Ok([checksum.0.as_slice(), &column(&points, file.width, 0).compress()].concat())
}

/// Finishes the check from the jobs' outputs, and gives each file's checksum.
fn gather<C: Curve>(table: &Table<C>, outputs: &Store) -> Result<Vec<tutti_keys::Hash>, Error> {
    let mut checksums = Vec::new();
    let mut firsts = Vec::new();
    for file in &table.files {
        let output = outputs.read(&file.name, CHECKSUM_BYTES + file.strips.len() * Bases::<C::G1>::COMPRESSED_BYTES)?;
        let (checksum, points) = output.split_first_chunk().expect("the length is checked");
        checksums.push(tutti_keys::Hash(*checksum));
        firsts.extend_from_slice(points);
    }
    let firsts = Bases::decompress(&firsts).map_err(|bad| Invalid::from(bad).at(outputs))?;
    check_steps_in_y::<C>(&firsts, table.index.g2).map_err(|reason| reason.at(&table.store))?;
    Ok(checksums)
}

/// The first half of (10), for strips of n = `width` points that lie end to end. With `S_i = Σ_j ρ^j·P_ij`,
///
/// ```text
/// Σ σ^i·(S_i − P_i,0) = τx·Σ σ^i·(ρ·S_i − ρ^n·P_i,n−1)
/// ```
pub(crate) fn check_steps_in_x<C: Curve>(
    strips: &Bases<C::G1>,
    width: usize,
    [tau_x, ..]: G2Powers<C>,
) -> Result<(), Invalid> {
    let rho: C::Scalar = fresh();
    let of_strips: Vec<C::Scalar> = powers(fresh()).take(strips.len() / width).collect();
    let mut weights = Formula::new(width).geometric(C::Scalar::ONE, rho).collect();
    if of_strips.len() > 1 {
        weights = tutti_kernels::Column::from_fn(strips.len(), |at| of_strips[at / width] * weights[at % width]);
    }
    let sum = strips.msm(&weights);
    let tails = sum - column(strips, width, 0).msm(&of_strips);
    let heads = sum * rho - column(strips, width, width - 1).msm(&of_strips) * rho.pow([width as u64]);
    Invalid::StepInX.unless(is_multiple::<C>(tails, heads, tau_x))
}

/// The second half of (10), `Σ σ^i·P_i+1,0 = τy·Σ σ^i·P_i,0`, and that the first point is the generator.
pub(crate) fn check_steps_in_y<C: Curve>(firsts: &Bases<C::G1>, [.., tau_y]: G2Powers<C>) -> Result<(), Invalid> {
    Invalid::NoGenerator.unless(firsts.point(0) == Point::<C>::generator())?;
    let weights: Vec<C::Scalar> = powers(fresh()).take(firsts.len() - 1).collect();
    let shifted = [&[C::Scalar::from(0u8)], weights.as_slice()].concat();
    Invalid::StepInY.unless(is_multiple::<C>(firsts.msm(&shifted), firsts.msm(&weights), tau_y))
}

/// Point `index` of each strip.
pub(crate) fn column<G: tutti_kernels::Group>(strips: &Bases<G>, width: usize, index: usize) -> Bases<G> {
    Bases::from_points(&Vec::from_iter((index..strips.len()).step_by(width).map(|at| strips.point(at))))
}
