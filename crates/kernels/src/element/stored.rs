//! The one form in which points are stored. Only prepared and shifted bases may have [another](crate::interface::form).

use ark_ec::AffineRepr;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::{AdditiveGroup, MontFp, PrimeField};
use bytemuck::Pod;

use super::FourWords;
use super::branchless::Branchless;
use super::coordinate::Coordinate;

/// How a curve's points lie in memory and in key files, whichever backend made them.
///
/// A coordinate x is stored as x·2^260 mod p on BN254, and x·2^416 mod p on BLS12-381. Read as arkworks' elements,
/// the words are the true coordinates times a power of two, the *scale*.
pub trait Stored:
    SWCurveConfig<BaseField: Coordinate + PrimeField, ScalarField: FourWords, ZeroFlag = ()> + GLVConfig
{
    /// x and then y. A y of zero marks the point at infinity. Those of a sum may be up to 4p.
    type Point: Pod + Send + Sync + AsRef<[Words<Self>]> + AsMut<[Words<Self>]>;

    /// The size of the curve's parameter z, if the curve has points outside the subgroup.
    const SUBGROUP_TEST: Option<u64>;

    /// A coordinate is stored times two to this power.
    const FORM_BITS: u32;

    /// One over the scale.
    const UNSCALE: Self::BaseField;

    /// Multiplies by the scale's square root.
    fn root_scale(value: Self::BaseField) -> Self::BaseField;

    /// The stored form of a point.
    fn store(point: &Affine<Self>) -> Self::Point {
        let scale = |coordinate| Self::root_scale(Self::root_scale(coordinate));
        Self::join(point.xy().map_or([Self::BaseField::ZERO; 2], |(x, y)| [scale(x), scale(y)]))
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

/// A coordinate in memory.
pub type Words<G> = <<G as ark_ec::CurveConfig>::BaseField as Coordinate>::Words;

impl Stored for ark_bn254::g1::Config {
    type Point = [[u64; 4]; 2];

    const SUBGROUP_TEST: Option<u64> = None;
    const FORM_BITS: u32 = 260;
    const UNSCALE: ark_bn254::Fq =
        MontFp!("12312136615409592312513603231707217237391675025980025810262583815737939742328");

    #[inline(always)]
    fn root_scale(value: ark_bn254::Fq) -> ark_bn254::Fq {
        let double = value.plus(value);
        double.plus(double)
    }
}

impl Stored for ark_bls12_381::g1::Config {
    type Point = [[u64; 6]; 2];

    const SUBGROUP_TEST: Option<u64> = Some(0xd201_0000_0001_0000);
    const FORM_BITS: u32 = 416;
    const UNSCALE: ark_bls12_381::Fq = MontFp!(
        "4002226336656582029087256104932590323395596554049799347740589821185271874195946455303686366462020333114954887637676"
    );

    #[inline(always)]
    fn root_scale(value: ark_bls12_381::Fq) -> ark_bls12_381::Fq {
        const ROOT: ark_bls12_381::Fq = MontFp!("65536");
        value.times(ROOT)
    }
}
