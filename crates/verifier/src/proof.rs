//! The proof.

use alloc::vec::Vec;

use crate::encoding::{self, Reader};
use crate::{Curve, Point, Rejected};

/// A proof, with its fields in the order of its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Proof<C: Curve> {
    /// `[A]`, `[B]` and `[C]`.
    pub wires: [Point<C>; 3],
    /// `[Z]`, the running product.
    pub z: Point<C>,
    /// `[W]`, the carries between slices.
    pub w: Point<C>,
    /// `[H_0]` to `[H_4]`, the quotient in X.
    pub h: [Point<C>; 5],
    /// `[Hy]`, the quotient in Y.
    pub h_y: Point<C>,
    /// SPEC.md (4).
    pub evaluations: Evaluations<C::Scalar>,
    /// `[Πx]`, `[Πy]` and `[Πw]`.
    pub openings: [Point<C>; 3],
}

/// SPEC.md (4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Evaluations<F> {
    /// `A`, `B` and `C` at `(β, α)`.
    pub wires: [F; 3],
    /// `Sa` and `Sb` at `(β, α)`.
    pub sigmas: [F; 2],
    /// `Z(β, ωα)`.
    pub z_next: F,
    /// `W(β)`.
    pub w: F,
    /// `W(μβ)`.
    pub w_next: F,
}

impl<F: Copy> Evaluations<F> {
    /// The evaluations in the order of the proof's bytes.
    pub fn to_array(self) -> [F; 8] {
        let Evaluations { wires: [a, b, c], sigmas: [sa, sb], z_next, w, w_next } = self;
        [a, b, c, sa, sb, z_next, w, w_next]
    }
}

impl<F> From<[F; 8]> for Evaluations<F> {
    fn from([a, b, c, sa, sb, z_next, w, w_next]: [F; 8]) -> Self {
        Evaluations { wires: [a, b, c], sigmas: [sa, sb], z_next, w, w_next }
    }
}

impl<C: Curve> Proof<C> {
    /// Decodes a proof, and checks each of its points and scalars.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejected> {
        let mut reader = Reader::new(bytes, C::PROOF_BYTES, "the proof")?;
        Ok(Proof {
            wires: reader.several(Reader::point::<C>)?,
            z: reader.point::<C>()?,
            w: reader.point::<C>()?,
            h: reader.several(Reader::point::<C>)?,
            h_y: reader.point::<C>()?,
            evaluations: reader.scalars()?.into(),
            openings: reader.several(Reader::point::<C>)?,
        })
    }

    /// Encodes the proof.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encoding::points::<C>(self.commitments());
        bytes.extend(encoding::words(self.evaluations.to_array()));
        bytes.extend(encoding::points::<C>(self.openings));
        bytes
    }

    /// The eleven points before the evaluations.
    pub fn commitments(&self) -> impl Iterator<Item = Point<C>> {
        self.wires.into_iter().chain([self.z, self.w]).chain(self.h).chain([self.h_y])
    }
}
