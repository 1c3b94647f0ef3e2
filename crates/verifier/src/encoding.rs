//! SPEC.md's "Bytes". Each value has one encoding, and decoding refuses every other.

use alloc::vec::Vec;

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::{Field, PrimeField};

pub use crate::curve::WORD_BYTES;
use crate::{Curve, Point, Rejected};

/// A scalar or a count, big-endian.
pub type Word = [u8; WORD_BYTES];

/// Encodes a scalar.
pub fn word<F: PrimeField>(scalar: F) -> Word {
    let mut word = [0; WORD_BYTES];
    write_element(scalar, &mut word);
    word
}

/// Encodes scalars, one after another.
pub fn words<F: PrimeField>(scalars: impl IntoIterator<Item = F>) -> Vec<u8> {
    scalars.into_iter().flat_map(word).collect()
}

/// Encodes points of G1, one after another.
pub fn points<C: Curve>(points: impl IntoIterator<Item = Point<C>>) -> Vec<u8> {
    let coordinates = points.into_iter().flat_map(|point| <[_; 2]>::from(point.xy().unwrap_or_default()));
    padded::<C, _>(coordinates)
}

/// Encodes a point of G2.
pub fn g2_point<C: Curve>(point: Affine<C::G2>) -> Vec<u8> {
    let parts = <[_; 2]>::from(point.xy().unwrap_or_default()).into_iter().flat_map(|coordinate| {
        let mut parts: Vec<_> = coordinate.to_base_prime_field_elements().collect();
        if C::IMAGINARY_FIRST {
            parts.reverse();
        }
        parts
    });
    padded::<C, _>(parts)
}

fn padded<C: Curve, F: PrimeField>(coordinates: impl Iterator<Item = F>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for coordinate in coordinates {
        let start = bytes.len();
        bytes.resize(start + C::COORDINATE_BYTES, 0);
        write_element(coordinate, &mut bytes[start..]);
    }
    bytes
}

fn write_element<F: PrimeField>(element: F, zeros: &mut [u8]) {
    for (limb, bytes) in element.into_bigint().as_ref().iter().zip(zeros.rchunks_exact_mut(8)) {
        bytes.copy_from_slice(&limb.to_be_bytes());
    }
}

/// Decodes a scalar.
pub fn scalar<F: PrimeField>(word: &Word) -> Result<F, Rejected> {
    read_element(word)
}

fn read_element<F: PrimeField>(bytes: &[u8]) -> Result<F, Rejected> {
    let mut number = F::BigInt::default();
    let mut limbs = bytes.as_rchunks::<8>().1.iter().rev().map(|limb| u64::from_be_bytes(*limb));
    number.as_mut().iter_mut().zip(&mut limbs).for_each(|(to, limb)| *to = limb);
    let padded_with_zeros = limbs.all(|limb| limb == 0);
    F::from_bigint(number).filter(|_| padded_with_zeros).ok_or(Rejected::OutOfRange)
}

/// Decodes words and points from the front of a byte string.
pub struct Reader<'a> {
    bytes: &'a [u8],
    what: &'static str,
}

impl<'a> Reader<'a> {
    /// Starts on `bytes`, which must be `expected` long. `what` names them in errors.
    pub fn new(bytes: &'a [u8], expected: usize, what: &'static str) -> Result<Self, Rejected> {
        if bytes.len() != expected {
            return Err(Rejected::Length { what, expected, actual: bytes.len() });
        }
        Ok(Reader { bytes, what })
    }

    /// The next `count` bytes, undecoded.
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Rejected> {
        let short = Rejected::Length { what: self.what, expected: count, actual: self.bytes.len() };
        self.bytes.split_off(..count).ok_or(short)
    }

    /// A word that holds a number in `range`.
    pub fn count(&mut self, range: core::ops::RangeInclusive<u32>) -> Result<u32, Rejected> {
        let count = self.take(WORD_BYTES)?.iter().try_fold(0u32, |n, &byte| Some(n.checked_mul(256)? | byte as u32));
        count.filter(|count| range.contains(count)).ok_or(Rejected::OutOfRange)
    }

    /// A scalar.
    pub fn scalar<F: PrimeField>(&mut self) -> Result<F, Rejected> {
        read_element(self.take(WORD_BYTES)?)
    }

    /// `N` scalars.
    pub fn scalars<F: PrimeField, const N: usize>(&mut self) -> Result<[F; N], Rejected> {
        self.several(Self::scalar)
    }

    /// A point of G1.
    pub fn point<C: Curve>(&mut self) -> Result<Point<C>, Rejected> {
        in_subgroup(self.curve_point::<C>()?)
    }

    /// A point of G1's curve that may be outside the subgroup: on BLS12-381, far cheaper to read than [`Self::point`].
    pub fn curve_point<C: Curve>(&mut self) -> Result<Point<C>, Rejected> {
        let [x, y] = self.several(Self::coordinate::<C, _>)?;
        if (x, y) == Default::default() { Ok(Affine::identity()) } else { finite(x, y) }
    }

    /// `N` items, each decoded by `read`.
    pub fn several<T: Copy + Default, const N: usize>(
        &mut self,
        mut read: impl FnMut(&mut Self) -> Result<T, Rejected>,
    ) -> Result<[T; N], Rejected> {
        let mut items = [T::default(); N];
        for item in &mut items {
            *item = read(self)?;
        }
        Ok(items)
    }

    /// A point of G2 other than infinity.
    pub fn g2_point<C: Curve>(&mut self) -> Result<Affine<C::G2>, Rejected> {
        let [x, y] = self.several(|reader| {
            let mut parts: [_; 2] = reader.several(Self::coordinate::<C, _>)?;
            if C::IMAGINARY_FIRST {
                parts.reverse();
            }
            Field::from_base_prime_field_elems(parts).ok_or(Rejected::OutOfRange)
        })?;
        in_subgroup(finite(x, y)?)
    }

    fn coordinate<C: Curve, F: PrimeField>(&mut self) -> Result<F, Rejected> {
        read_element(self.take(C::COORDINATE_BYTES)?)
    }
}

fn finite<G: SWCurveConfig>(x: G::BaseField, y: G::BaseField) -> Result<Affine<G>, Rejected> {
    // arkworks reads (0, 0) as infinity, and counts that as on the curve.
    let point = Affine::new_unchecked(x, y);
    if point.is_on_curve() && !point.is_zero() { Ok(point) } else { Err(Rejected::OffCurve) }
}

fn in_subgroup<G: SWCurveConfig>(point: Affine<G>) -> Result<Affine<G>, Rejected> {
    if point.is_in_correct_subgroup_assuming_on_curve() { Ok(point) } else { Err(Rejected::OutsideSubgroup) }
}
