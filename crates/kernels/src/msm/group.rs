//! The curves that the kernels work on, and the one form in which their points are stored.

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::{AdditiveGroup, BigInt, BigInteger, Fp, MontBackend, MontConfig, MontFp};
use bytemuck::Pod;
use crypto_bigint::{Odd, Uint};

use super::batch::Batch;
use crate::Scalar;

/// The group G1 of a supported curve.
pub trait Group: SWCurveConfig<ScalarField: Scalar> + Stored {}

impl Group for ark_bn254::g1::Config {}
impl Group for ark_bls12_381::g1::Config {}

/// How a curve's points lie in memory and in files. The crate does not export it, which seals [`Group`].
///
/// Coordinates are in the Montgomery form of the vector backend. Read as arkworks' elements, they are
/// the true ones times a power of two, the *scale*.
pub trait Stored: SWCurveConfig<BaseField: Coordinate> {
    /// x and then y. A y of zero marks the point at infinity. Those of a sum may be a few times p.
    type Point: Pod + Send + Sync + AsRef<[Words<Self>]> + AsMut<[Words<Self>]>;

    /// One over the scale.
    const UNSCALE: Self::BaseField;

    /// Multiplies by the scale.
    fn scale(value: Self::BaseField) -> Self::BaseField;

    /// Does a batch in lanes. False, with nothing written, if some addition is not of the common kind.
    #[cfg(target_arch = "x86_64")]
    fn add_in_lanes(batch: &mut Batch<Self::Point>) -> bool;

    /// The stored form of a point.
    fn store(point: &Affine<Self>) -> Self::Point {
        Self::join(point.xy().map_or([Self::BaseField::ZERO; 2], |(x, y)| [x, y].map(Self::scale)))
    }

    /// The point that was stored.
    fn load(point: &Self::Point) -> Affine<Self> {
        let [x, y] = Self::split(point);
        if y == Self::BaseField::ZERO {
            Affine::identity()
        } else {
            Affine::new_unchecked(x * Self::UNSCALE, y * Self::UNSCALE)
        }
    }

    /// The scaled coordinates.
    #[inline(always)]
    fn split(point: &Self::Point) -> [Self::BaseField; 2] {
        [Coordinate::from_words(point.as_ref()[0]), Coordinate::from_words(point.as_ref()[1])]
    }

    /// The point with these scaled coordinates.
    #[inline(always)]
    fn join([x, y]: [Self::BaseField; 2]) -> Self::Point {
        let mut point = <Self::Point as bytemuck::Zeroable>::zeroed();
        point.as_mut().copy_from_slice(&[x.words(), y.words()]);
        point
    }
}

type Words<G> = <<G as ark_ec::CurveConfig>::BaseField as Coordinate>::Words;

impl Stored for ark_bn254::g1::Config {
    type Point = [[u64; 4]; 2];

    const UNSCALE: ark_bn254::Fq =
        MontFp!("12312136615409592312513603231707217237391675025980025810262583815737939742328");

    #[inline(always)]
    fn scale(value: ark_bn254::Fq) -> ark_bn254::Fq {
        value * const { MontFp!("16") as ark_bn254::Fq }
    }

    #[cfg(target_arch = "x86_64")]
    fn add_in_lanes(batch: &mut Batch<Self::Point>) -> bool {
        crate::ifma::affine::add::<ark_bn254::Fq, 5, 4>(batch)
    }
}

impl Stored for ark_bls12_381::g1::Config {
    type Point = [[u64; 6]; 2];

    const UNSCALE: ark_bls12_381::Fq = MontFp!(
        "4002226336656582029087256104932590323395596554049799347740589821185271874195946455303686366462020333114954887637676"
    );

    #[inline(always)]
    fn scale(value: ark_bls12_381::Fq) -> ark_bls12_381::Fq {
        value * const { MontFp!("4294967296") as ark_bls12_381::Fq }
    }

    #[cfg(target_arch = "x86_64")]
    fn add_in_lanes(batch: &mut Batch<Self::Point>) -> bool {
        crate::ifma::affine::add::<ark_bls12_381::Fq, 8, 6>(batch)
    }
}

/// A base field, with access to the words of its Montgomery form.
pub trait Coordinate: ark_ff::Field {
    /// Little-endian words.
    type Words: Pod;

    /// The element with these words, which may be p or more.
    fn from_words(words: Self::Words) -> Self;

    /// The element's words, below p.
    fn words(self) -> Self::Words;

    /// As `inverse`, in a third of the time.
    fn inverse_quickly(self) -> Option<Self>;
}

impl<C: MontConfig<W>, const W: usize> Coordinate for Fp<MontBackend<C, W>, W> {
    type Words = [u64; W];

    #[inline(always)]
    fn from_words(words: [u64; W]) -> Self {
        let mut value = BigInt(words);
        while value >= C::MODULUS {
            value.sub_with_borrow(&C::MODULUS);
        }
        Self::new_unchecked(value)
    }

    #[inline(always)]
    fn words(self) -> [u64; W] {
        self.0.0
    }

    fn inverse_quickly(self) -> Option<Self> {
        let p = Odd::new(Uint::from_words(C::MODULUS.0)).expect("the prime is odd");
        let inverse = Uint::from_words(self.0.0).invert_odd_mod_vartime(&p).into_option()?;
        // The words are x R, so their inverse is 1 / (x R). `new` multiplies by R, and so does the product.
        Some(Self::new(BigInt(inverse.to_words())) * Self::new_unchecked(C::R2))
    }
}
