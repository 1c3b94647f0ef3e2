//! Step 3: from the table's corner to each slice's key, `E_j = [R_i(τy)·L_j(τx)]₁`. There is no secret here.
//!
//! The FFT across strips has one job for each block of columns, and leaves a row for each active slice. The FFT along a
//! strip gathers its row from every block. The table's hashes do not cover such ranges, so each result is checked
//! against the chain's G2 points, by (10) or (11), which leave it no freedom.

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::Affine;
use ark_ff::Field;
use tutti_circuit::{Shape, SliceId};
use tutti_kernels::{Bases, Formula, batch_invert};
use tutti_prover::PublicPowers;
use tutti_verifier::Point;
use tutti_verifier::domain::{root_of_unity, vanishing};

use crate::algebra::{fresh, is_multiple};
use crate::check::{check_steps_in_x, check_steps_in_y, column};
use crate::header::STRIPS_PER_SLICE;
use crate::jobs::Step;
use crate::store::numbered;
use crate::table::Table;
use crate::{Curve, Error, Invalid, Runner, Store};

/// A corner is cut into this many blocks, so that a fleet has a few for each machine, if these bounds allow it.
const BLOCKS_WANTED: usize = 256;
/// Fewer points would not fill the kernels' batches.
const BLOCK_POINTS_MIN: usize = 1 << 13;
/// The FFT holds a block twice, which is 192 MiB on BLS12-381.
const BLOCK_POINTS_MAX: usize = 1 << 20;

/// The part of a table that one shape needs.
pub(crate) struct Corner<C: Curve> {
    table: Table<C>,
    shape: Shape,
    /// The outputs of the FFT across strips.
    blocks: Store,
    block_columns: usize,
    /// The coordinator's powers.
    pub powers: PublicPowers<C>,
}

impl<C: Curve> Corner<C> {
    /// Reads and checks the first two points of 5M strips.
    pub fn open(table: Table<C>, shape: Shape, blocks: Store) -> Result<Self, Error> {
        let slices = shape.slices as usize;
        let g2 @ [.., tau_y] = table.index.g2;
        let pairs = table.corner(STRIPS_PER_SLICE * slices, 0..2)?;
        let in_y = column(&pairs, 2, 0);
        let weights = Bases::from_points(&Vec::from_iter((0..slices).map(|strip| in_y.point(strip)))).inverse_fft(1);
        let checked = check_steps_in_x::<C>(&pairs, 2, g2).and_then(|()| check_steps_in_y::<C>(&in_y, g2));
        let checked = checked.and(Invalid::WrongWeights.unless(is_lagrange::<C>(&weights, Affine::generator(), tau_y)));
        checked.map_err(|reason| reason.at(&table.store))?;

        let block_points = (slices * shape.rows() / BLOCKS_WANTED).clamp(BLOCK_POINTS_MIN, BLOCK_POINTS_MAX);
        let block_columns = (block_points / slices).clamp(1, shape.rows());
        let powers = PublicPowers { in_y, in_xy: column(&pairs, 2, 1), weights, g2 };
        Ok(Corner { table, shape, blocks, block_columns, powers })
    }

    /// Takes the inverse FFT down every column, or waits for the machines that do.
    pub fn transform_across(&self, runner: &Runner) -> Result<(), Error> {
        let job = |block: usize| {
            let columns = block * self.block_columns..(block + 1) * self.block_columns;
            let points = self.table.corner(self.shape.slices as usize, columns)?.inverse_fft(self.block_columns);
            let mut bytes = Vec::new();
            points.write(&mut bytes).expect("a Vec takes any bytes");
            bytes.truncate(self.shape.active as usize * self.row_bytes());
            Ok(bytes)
        };
        let sizes = vec![1; self.block_count()];
        runner.run_to_the_end(&Step { title: "Finalising across strips", outputs: &self.blocks, sizes, job: &job })
    }

    /// An active slice's key, checked by (11). It needs [`Corner::transform_across`].
    pub fn slice_key(&self, slice: SliceId) -> Result<Bases<C::G1>, Error> {
        let row = slice as usize * self.row_bytes()..(slice as usize + 1) * self.row_bytes();
        let bytes = self.blocks.read_ranges((0..self.block_count()).map(|block| (numbered(block), row.clone())))?;
        let strip = Bases::read(self.shape.rows(), bytes.as_slice()).expect("each range has its length");
        drop(bytes);
        let key = strip.inverse_fft(1);
        if is_lagrange::<C>(&key, self.powers.weights.point(slice as usize), self.powers.g2[0]) {
            return Ok(key);
        }
        Err(Invalid::WrongSliceKey(slice).at(&self.table.store))
    }

    fn block_count(&self) -> usize {
        self.shape.rows() / self.block_columns
    }

    fn row_bytes(&self) -> usize {
        self.block_columns * Bases::<C::G1>::POINT_BYTES
    }
}

/// (11): whether these n points are `L_j(τ)·base`. With `V = Σ E_j / (ρ − ω^j)` and `c = n / (ρ^n − 1)`,
///
/// ```text
/// ρ·V − c·E_0 − base = τ·(V − c·E_0)
/// ```
fn is_lagrange<C: Curve>(points: &Bases<C::G1>, base: Point<C>, tau: Affine<C::G2>) -> bool {
    let size_log2 = points.len().ilog2();
    let rho: C::Scalar = fresh();
    let roots = Formula::new(points.len());
    let mut weights = (roots.geometric(-C::Scalar::ONE, root_of_unity(size_log2)) + rho).collect();
    batch_invert(&mut weights);
    let total = points.msm(&weights);
    let first = points.point(0) * (C::Scalar::from(points.len() as u64) / vanishing(size_log2, rho));
    is_multiple::<C>(total * rho - first - base, total - first, tau)
}

#[cfg(test)]
mod tests {
    use ark_ec::CurveGroup;
    use tutti_prover::Bn254;
    use tutti_verifier::domain::lagranges;

    use super::*;

    #[test]
    fn only_the_right_key_in_the_right_order_passes() {
        let [tau, weight] = [1234, 77].map(ark_bn254::Fr::from);
        let passes = |logs: &[ark_bn254::Fr]| {
            let base = (Affine::generator() * weight).into_affine();
            is_lagrange::<Bn254>(&Bases::multiples_of_generator(logs), base, (Affine::generator() * tau).into_affine())
        };
        let right: Vec<_> = lagranges(3, 8, tau).into_iter().map(|value| value * weight).collect();
        assert!(passes(&right));
        assert!(!passes(&Vec::from_iter(right.iter().copied().rev())));
        assert!(!passes(&lagranges(3, 8, tau)));
        for index in 0..right.len() {
            let mut wrong = right.clone();
            wrong[index] += weight;
            assert!(!passes(&wrong));
        }
    }
}
