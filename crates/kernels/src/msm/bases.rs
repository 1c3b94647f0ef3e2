//! A vector of points to commit with.

use std::io::{self, Read, Write};
use std::ops::Range;

use ark_ec::short_weierstrass::{Affine, Projective};
use rayon::prelude::*;
use zeroize::Zeroize;

use super::multiples::Multiplier;
use super::{msm, plain_plan, stored_adder};
use crate::buffer::Buffer;
use crate::interface::digits::BLOCK_LEN;
use crate::{Column, Group, threads};

/// Points of G1, laid out for the kernels. Their bytes are the same on every backend and processor.
pub struct Bases<G: Group> {
    pub(crate) points: Buffer<G::Point>,
}

impl<G: Group> Bases<G> {
    /// The bytes that [`Bases::write`] takes for each point.
    pub const POINT_BYTES: usize = size_of::<G::Point>();

    /// The generator times each scalar: the work of making a key.
    pub fn multiples_of_generator(scalars: &[G::ScalarField]) -> Self {
        Self { points: Multiplier::<G>::new(scalars.len(), usize::MAX).times(scalars) }
    }

    /// Writes [`Bases::multiples_of_generator`] for `len` scalars, a part at a time, and wipes each part's scalars.
    ///
    /// It holds a table, which is faster with a `table_bytes_max` of up to 26 MiB, and under 1 MiB for each thread.
    ///
    /// # Panics
    /// May panic if `table_bytes_max` is under 1 MiB.
    pub fn write_multiples_of_generator(
        len: usize,
        scalars_of: impl Fn(Range<usize>) -> Column<G::ScalarField>,
        table_bytes_max: usize,
        mut writer: impl Write,
    ) -> io::Result<()> {
        let multiplier = Multiplier::<G>::new(len, table_bytes_max);
        // Not a power of two, so that a part's memory is not kept in the pool of columns.
        let part_len = 3 * BLOCK_LEN * rayon::current_num_threads();
        for start in (0..len).step_by(part_len) {
            let mut scalars = scalars_of(start..len.min(start + part_len));
            let points = multiplier.times(&scalars);
            scalars.iter_mut().zeroize();
            writer.write_all(bytemuck::cast_slice(&points))?;
        }
        Ok(())
    }

    /// So many points at infinity.
    pub(crate) fn zeroed(len: usize) -> Self {
        Self { points: Buffer::zeroed(len) }
    }

    pub(crate) fn points_mut(&mut self) -> &mut [G::Point] {
        &mut self.points
    }

    /// Copies these points.
    pub fn from_points(points: &[Affine<G>]) -> Self {
        let mut stored = Buffer::zeroed(points.len());
        stored.par_iter_mut().zip(points).for_each(|(stored, point)| *stored = G::store(point));
        Self { points: stored }
    }

    /// Reads `len` points as [`Bases::write`] wrote them. Damaged bytes give wrong sums, so check their hash.
    pub fn read(len: usize, mut reader: impl Read) -> io::Result<Self> {
        let mut points = Buffer::<G::Point>::zeroed(len);
        reader.read_exact(bytemuck::cast_slice_mut(&mut points))?;
        Ok(Self { points })
    }

    /// Writes the points, and nothing else.
    pub fn write(&self, mut writer: impl Write) -> io::Result<()> {
        writer.write_all(bytemuck::cast_slice(&self.points))
    }

    /// The number of points.
    pub fn len(&self) -> usize {
        self.points.len()
    }

    /// Whether there are no points.
    pub fn is_empty(&self) -> bool {
        self.points.is_empty()
    }

    /// The point at `index`.
    pub fn point(&self, index: usize) -> Affine<G> {
        G::load(&self.points[index])
    }

    /// The sum of each point times its scalar. Zeros and small values of either sign are cheap. It borrows a column.
    ///
    /// # Panics
    /// If a scalar other than zero has no point.
    pub fn msm(&self, scalars: &[G::ScalarField]) -> Projective<G> {
        let plan = |len, are_long| plain_plan::<G>(len, are_long, threads::share());
        msm(&stored_adder(), &self.points, self.len(), scalars, scalars.len(), plan)
    }
}
