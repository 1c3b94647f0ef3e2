//! All that a single-party setup does with its secrets. Neither its steps nor its memory accesses depend on them.
//!
//! The secrets only ever multiply points, by the kernels that a ceremony's contributor uses. Each product is published, or
//! is among those that a ceremony would publish. The rest of the keys is made from those points, with no secret.

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::Field;
use tutti_circuit::{Shape, SliceId};
use tutti_kernels::{Bases, Branchless, Secret};
use tutti_prover::PublicPowers;
use tutti_verifier::Point;
use tutti_verifier::domain::root_of_unity;
use tutti_verifier::encoding::{self, Reader};
use zeroize::Zeroizing;

use crate::NamedCurve;

/// The coordinator's key has this many powers of `τy` for each slice.
const Y_POWERS_PER_SLICE: usize = 5;

/// `τx` and `τy`, for keys of one shape.
pub(crate) struct SingleParty<C: NamedCurve> {
    tau_x: Secret<C::Scalar>,
    tau_y: Secret<C::Scalar>,
    shape: Shape,
    /// `[L_j(τx)]₁` for each row, as [`Bases::write`] gives them.
    lagranges: Vec<u8>,
}

impl<C: NamedCurve> SingleParty<C> {
    /// Draws new secrets.
    pub fn new(shape: Shape) -> Self {
        let (tau_x, tau_y) = (Secret::random(), Secret::random());
        let powers = Self::powers(shape.rows(), &one(), &tau_x);
        SingleParty { tau_x, tau_y, shape, lagranges: publish_points(powers.inverse_fft(1)) }
    }

    /// What the coordinator's key needs, whatever the circuit.
    pub fn public_powers(&self) -> PublicPowers<C>
    where
        C::G2: SWCurveConfig<BaseField: Branchless, ZeroFlag = ()>,
    {
        let slices = self.shape.slices as usize;
        let in_g2 = |secret: &Secret<C::Scalar>| publish_g2_point::<C>(secret.times_point(Affine::generator()));
        PublicPowers {
            in_y: Self::powers(Y_POWERS_PER_SLICE * slices, &one(), &self.tau_y),
            in_xy: Self::powers(Y_POWERS_PER_SLICE * slices, &self.tau_x, &self.tau_y),
            weights: Self::powers(slices, &one(), &self.tau_y).inverse_fft(1),
            g2: [&self.tau_x, &self.tau_x.pow(2), &self.tau_y].map(in_g2),
        }
    }

    /// A slice's key as it is stored: `[R_i(τy)·L_j(τx)]₁` for each row.
    pub fn slice_key(&self, slice: SliceId) -> Vec<u8> {
        let lagranges = read::<C>(&self.lagranges);
        publish_points(lagranges.times_powers(self.shape.rows(), 1, &self.slice_weight(slice), &one()))
    }

    /// `R_i(τy) = (1/M)·Σ (τy/μ^i)^k`, over k below M. That is `(1/M)·Π (1 + (τy/μ^i)^k)`, over the powers of two.
    fn slice_weight(&self, slice: SliceId) -> Secret<C::Scalar> {
        let slices = self.shape.slices;
        let turn = root_of_unity::<C::Scalar>(slices.ilog2()).pow([u64::from(slices - slice)]);
        let mut weight = Zeroizing::new(C::Scalar::ONE / C::Scalar::from(slices));
        for k in (0..slices.ilog2()).map(|bit| 1 << bit) {
            *weight = weight.times(one().reveal_plus(turn.pow([k as u64]), &self.tau_y.pow(k)));
        }
        Secret::known(*weight)
    }

    /// `[first·base^k]₁`, for k below `count`.
    fn powers(count: usize, first: &Secret<C::Scalar>, base: &Secret<C::Scalar>) -> Bases<C::G1> {
        let generators = Bases::from_points(&vec![Point::<C>::generator(); count]);
        read::<C>(&publish_points(generators.times_powers(count, 1, first, base)))
    }
}

fn one<F: tutti_kernels::Scalar>() -> Secret<F> {
    Secret::known(F::ONE)
}

fn read<C: NamedCurve>(bytes: &[u8]) -> Bases<C::G1> {
    Bases::read(bytes.len() / Bases::<C::G1>::POINT_BYTES, bytes).expect("the bytes hold so many points")
}

#[inline(never)]
fn publish_points<G: tutti_kernels::Group>(points: Bases<G>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(points.len() * Bases::<G>::POINT_BYTES);
    points.write(&mut bytes).expect("a Vec takes any bytes");
    declassify(&mut bytes);
    bytes
}

#[inline(never)]
fn publish_g2_point<C: NamedCurve>(point: Affine<C::G2>) -> Affine<C::G2> {
    let mut bytes = Vec::from_iter(encoding::g2_point::<C>(point));
    declassify(&mut bytes);
    let point = Reader::new(&bytes, bytes.len(), "a point").and_then(|mut reader| reader.g2_point::<C>());
    point.expect("a multiple of the generator is a point")
}

/// Does nothing. The test for constant time replaces it, to learn that these bytes are no longer secret.
#[inline(never)]
fn declassify(bytes: &mut [u8]) {
    std::hint::black_box(bytes);
}
