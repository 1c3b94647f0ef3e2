//! The curves that the kernels work on, and the one form in which their points are stored.

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::{BigInt, MontFp};
use bytemuck::Pod;

use crate::Scalar;

/// The group G1 of a supported curve.
pub trait Group: SWCurveConfig<ScalarField: Scalar> + Stored {}

impl Group for ark_bn254::g1::Config {}
impl Group for ark_bls12_381::g1::Config {}

/// How a curve's points lie in memory and in files. The crate does not export it, which seals [`Group`].
pub trait Stored: SWCurveConfig {
    /// x and then y, in little-endian words and in the Montgomery form of the vector backend.
    /// All zero is the point at infinity.
    type Point: Pod + Send + Sync;

    /// The stored form of a point.
    fn store(point: &Affine<Self>) -> Self::Point;

    /// The point that was stored.
    fn load(point: &Self::Point) -> Affine<Self>;
}

macro_rules! stored {
    ($curve:ident, words: $words:literal, scale: $scale:literal, unscale: $unscale:literal) => {
        impl Stored for $curve::g1::Config {
            type Point = [[u64; $words]; 2];

            fn store(point: &Affine<Self>) -> Self::Point {
                const SCALE: $curve::Fq = MontFp!($scale);
                point.xy().map_or([[0; $words]; 2], |(x, y)| [x, y].map(|coordinate| (coordinate * SCALE).0.0))
            }

            fn load(point: &Self::Point) -> Affine<Self> {
                const UNSCALE: $curve::Fq = MontFp!($unscale);
                if point[1] == [0; $words] {
                    return Affine::identity();
                }
                let [x, y] = point.map(|words| $curve::Fq::new_unchecked(BigInt(words)) * UNSCALE);
                Affine::new_unchecked(x, y)
            }
        }
    };
}
stored!(ark_bn254, words: 4, scale: "16", unscale: "12312136615409592312513603231707217237391675025980025810262583815737939742328");
stored!(ark_bls12_381, words: 6, scale: "4294967296", unscale: "4002226336656582029087256104932590323395596554049799347740589821185271874195946455303686366462020333114954887637676");
