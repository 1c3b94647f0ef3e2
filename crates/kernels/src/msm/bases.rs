//! A vector of points to commit with.

use std::io::{self, Read, Write};
use std::ops::{Deref, Range};

use ark_ec::short_weierstrass::{Affine, Projective};
use rayon::prelude::*;
use zeroize::Zeroize;

use super::multiples::Multiplier;
use super::{msm, plain_plan, stored_adder, sums};
use crate::buffer::Buffer;
use crate::interface::digits::BLOCK_LEN;
use crate::{Column, Group, threads};

/// Points of G1, laid out for the kernels. Their bytes are the same on every backend and processor.
pub struct Bases<G: Group> {
    pub(crate) points: Points<G>,
}

pub(crate) enum Points<G: Group> {
    Own(Buffer<G::Point>),
    /// So many points in a column's memory, which goes back to the pool.
    Pooled(Column<G::ScalarField>, usize),
}

impl<G: Group> Deref for Points<G> {
    type Target = [G::Point];

    fn deref(&self) -> &[G::Point] {
        match self {
            Points::Own(points) => points,
            Points::Pooled(memory, len) => bytemuck::cast_slice(&memory.bytes()[..len * size_of::<G::Point>()]),
        }
    }
}

impl<G: Group> Bases<G> {
    /// The bytes that [`Bases::write`] takes for each point.
    pub const POINT_BYTES: usize = size_of::<G::Point>();

    /// The generator times each scalar: the work of making a key.
    pub fn multiples_of_generator(scalars: &[G::ScalarField]) -> Self {
        Self { points: Points::Own(Multiplier::<G>::new(scalars.len(), usize::MAX).times(scalars)) }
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
        Self { points: Points::Own(Buffer::zeroed(len)) }
    }

    pub(crate) fn points_mut(&mut self) -> &mut [G::Point] {
        match &mut self.points {
            Points::Own(points) => points,
            Points::Pooled(memory, len) => {
                bytemuck::cast_slice_mut(&mut memory.bytes_mut()[..*len * Self::POINT_BYTES])
            }
        }
    }

    /// Copies these points.
    pub fn from_points(points: &[Affine<G>]) -> Self {
        let mut stored = Buffer::zeroed(points.len());
        stored.par_iter_mut().zip(points).for_each(|(stored, point)| *stored = G::store(point));
        Self { points: Points::Own(stored) }
    }

    /// Reads `len` points as [`Bases::write`] wrote them. Damaged bytes give wrong sums, so check their hash.
    pub fn read(len: usize, mut reader: impl Read) -> io::Result<Self> {
        let mut points = Buffer::<G::Point>::zeroed(len);
        reader.read_exact(bytemuck::cast_slice_mut(&mut points))?;
        Ok(Self { points: Points::Own(points) })
    }

    /// The sum of each of some small sets of these points. Set `k` has those at `members[bounds[k]..bounds[k + 1]]`.
    ///
    /// # Panics
    /// If a set is empty, or there are more than [`Bases::sums_max`].
    pub fn sums(&self, bounds: &[u32], members: &[u32]) -> Self {
        assert!(bounds.is_sorted_by(|start, end| start < end), "no set is empty");
        let (mut memory, len) = (Column::stale(self.len()), bounds.len().saturating_sub(1));
        let points = bytemuck::cast_slice_mut(&mut memory.bytes_mut()[..len * Self::POINT_BYTES]);
        sums::of_sets::<G>(&stored_adder(), &self.points, bounds, members, points);
        Self { points: Points::Pooled(memory, len) }
    }

    /// How many sums fit in the memory of a column with a scalar for each point, which is what they are given.
    pub fn sums_max(&self) -> usize {
        self.len() * size_of::<G::ScalarField>() / Self::POINT_BYTES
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
        msm(&stored_adder(), &self.points, self.len(), scalars, plan)
    }
}
