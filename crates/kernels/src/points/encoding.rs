//! Points as bytes that other programs can read.
//!
//! A *compressed* point is x, big-endian, with the top bit set if y is odd. A *plain* point is x and then y, big-endian,
//! each padded in front with zeros. In both, infinity is all zeros.

use ark_ff::{BigInteger, Field, PrimeField};
use bytemuck::Zeroable;
use rayon::prelude::*;

use super::is_marked;
use crate::backend::kernels;
use crate::element::coordinate::Coordinate;
use crate::element::stored::Words;
use crate::interface::points::{JOB_POINTS_MAX, PointJob};
use crate::{Bases, Group};

const ODD_Y: u8 = 0x80;

/// The first point that could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("point {index} {flaw}")]
pub struct BadPoint {
    /// Its place, from 0.
    pub index: usize,
    /// What is wrong with it.
    pub flaw: Flaw,
}

/// Why bytes are no point of the subgroup other than infinity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Flaw {
    #[error("has a coordinate out of range")]
    OutOfRange,
    #[error("is infinity")]
    Infinity,
    #[error("is not on the curve")]
    OffCurve,
    #[error("is outside the subgroup")]
    OutsideSubgroup,
}

impl<G: Group> Bases<G> {
    /// The bytes of a compressed point.
    pub const COMPRESSED_BYTES: usize = size_of::<Words<G>>();

    /// Reads compressed points, and checks that each is on the curve, in the subgroup, and not infinity.
    ///
    /// # Panics
    /// If the bytes end inside a point.
    pub fn decompress(bytes: &[u8]) -> Result<Self, BadPoint> {
        assert!(bytes.len().is_multiple_of(Self::COMPRESSED_BYTES), "the bytes are whole points");
        let mut bases = Self::zeroed(bytes.len() / Self::COMPRESSED_BYTES);
        let jobs = bases.points_mut().par_chunks_mut(JOB_POINTS_MAX);
        let jobs = jobs.zip(bytes.par_chunks(JOB_POINTS_MAX * Self::COMPRESSED_BYTES)).enumerate();
        let bad = jobs.find_map_first(|(job, (points, bytes))| {
            decompress::<G>(bytes, points).err().map(|bad| BadPoint { index: job * JOB_POINTS_MAX + bad.index, ..bad })
        });
        bad.map_or(Ok(bases), Err)
    }

    /// The points, compressed.
    pub fn compress(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len() * Self::COMPRESSED_BYTES];
        let jobs = bytes.par_chunks_mut(JOB_POINTS_MAX * Self::COMPRESSED_BYTES);
        jobs.zip(self.points.par_chunks(JOB_POINTS_MAX)).for_each(|(bytes, points)| {
            for (bytes, point) in bytes.chunks_mut(Self::COMPRESSED_BYTES).zip(integers::<G>(points)) {
                write_integer::<G>(&point.as_ref()[0], bytes);
                bytes[0] |= if is_odd::<G>(&point.as_ref()[1]) { ODD_Y } else { 0 };
            }
        });
        bytes
    }

    /// Hands the plain points to `take`, in order and a few at a time, with each coordinate in `coordinate_bytes`.
    pub fn encode_plain(&self, coordinate_bytes: usize, mut take: impl FnMut(&[u8])) {
        let mut bytes = vec![0; 2 * coordinate_bytes * self.len().min(JOB_POINTS_MAX)];
        for points in self.points.chunks(JOB_POINTS_MAX) {
            let integers = integers::<G>(points);
            for (bytes, words) in bytes.chunks_mut(coordinate_bytes).zip(integers.iter().flat_map(AsRef::as_ref)) {
                write_integer::<G>(words, bytes);
            }
            take(&bytes[..2 * coordinate_bytes * points.len()]);
        }
    }
}

fn decompress<G: Group>(bytes: &[u8], points: &mut [G::Point]) -> Result<(), BadPoint> {
    let encodings = || bytes.chunks(size_of::<Words<G>>());
    for (index, (point, bytes)) in points.iter_mut().zip(encodings()).enumerate() {
        point.as_mut()[0] = read_x::<G>(bytes).map_err(|flaw| BadPoint { index, flaw })?;
    }
    let unless_marked = |points: &[G::Point], flaw| {
        points.iter().position(is_marked::<G>).map_or(Ok(()), |index| Err(BadPoint { index, flaw }))
    };
    let kernels = kernels::<G>();
    kernels.map_points(PointJob::Scale(points, radix::<G>()));
    kernels.map_points(PointJob::Solve(points));
    unless_marked(points, Flaw::OffCurve)?;

    let roots = integers::<G>(points);
    for ((point, root), bytes) in points.iter_mut().zip(roots).zip(encodings()) {
        let is_other_root = is_odd::<G>(&root.as_ref()[1]) != (bytes[0] & ODD_Y != 0);
        let y = &mut point.as_mut()[1];
        *y = G::BaseField::from_words(*y).negated_if(is_other_root).words();
    }
    kernels.map_points(PointJob::CheckSubgroup(points));
    unless_marked(points, Flaw::OutsideSubgroup)
}

/// What a stored coordinate's words are, as an integer, when the coordinate is 1.
fn radix<G: Group>() -> G::BaseField {
    let words = [G::root_scale(G::root_scale(G::BaseField::ONE)).words()];
    G::BaseField::from_le_bytes_mod_order(bytemuck::cast_slice(&words))
}

/// The same points, with the coordinates themselves in place of their stored form.
fn integers<G: Group>(points: &[G::Point]) -> Vec<G::Point> {
    let mut one = Words::<G>::zeroed();
    bytemuck::cast_slice_mut::<_, u64>(std::slice::from_mut(&mut one))[0] = 1;
    let radix_inverse = G::BaseField::from_words(one) * G::UNSCALE;
    let mut integers = points.to_vec();
    kernels::<G>().map_points(PointJob::Scale(&mut integers, radix_inverse));
    integers
}

fn read_x<G: Group>(bytes: &[u8]) -> Result<Words<G>, Flaw> {
    let mut x = <G::BaseField as PrimeField>::BigInt::default();
    for (word, bytes) in x.as_mut().iter_mut().zip(bytes.as_chunks().0.iter().rev()) {
        *word = u64::from_be_bytes(*bytes);
    }
    if x.is_zero() {
        return Err(Flaw::Infinity);
    }
    *x.as_mut().last_mut().expect("a number has words") &= !(u64::from(ODD_Y) << 56);
    if x >= G::BaseField::MODULUS {
        return Err(Flaw::OutOfRange);
    }
    Ok(bytemuck::cast_slice(x.as_ref())[0])
}

/// Writes to the end of `bytes`, and leaves the padding as it is.
fn write_integer<G: Group>(integer: &Words<G>, bytes: &mut [u8]) {
    for (word, bytes) in words::<G>(integer).iter().zip(bytes.rchunks_exact_mut(8)) {
        bytes.copy_from_slice(&word.to_be_bytes());
    }
}

fn is_odd<G: Group>(integer: &Words<G>) -> bool {
    words::<G>(integer)[0] & 1 == 1
}

fn words<G: Group>(integer: &Words<G>) -> &[u64] {
    bytemuck::cast_slice(std::slice::from_ref(integer))
}
