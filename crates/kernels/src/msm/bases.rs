//! A vector of points to commit with.

use std::io::{self, Read, Write};

use ark_ec::short_weierstrass::{Affine, Projective};
use rayon::prelude::*;

use super::{Group, Msm, multiples};
use crate::buffer::Buffer;

/// Points of G1, laid out for the kernels. Their bytes are the same on every backend and processor.
pub struct Bases<G: Group> {
    pub(crate) points: Buffer<G::Point>,
}

impl<G: Group> Bases<G> {
    /// The bytes that [`Bases::write`] takes for each point.
    pub const POINT_BYTES: usize = size_of::<G::Point>();

    /// The generator times each scalar: the work of making a key.
    pub fn multiples_of_generator(scalars: &[G::ScalarField]) -> Self {
        Self { points: multiples::of_generator::<G>(scalars) }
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

    /// The sum of each point times its scalar, in one go. There may be fewer scalars than points.
    pub fn msm(&self, scalars: &[G::ScalarField]) -> Projective<G> {
        let mut msm = Msm::start(scalars);
        loop {
            if let Some(sum) = msm.step(self) {
                return sum;
            }
        }
    }
}
