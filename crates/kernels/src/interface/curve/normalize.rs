//! Taking many Jacobian points back to affine ones, for one inversion.

use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};

use super::jacobian::{Affine, Jacobian};
use super::{X, Y, constant, power, store};
use crate::element::stored::Stored;
use crate::interface::coordinates::Coordinates;

/// Groups of results, each as many as there are lanes.
pub(super) struct Results<C> {
    /// Each group, beside the product of the Z of all the groups before it.
    groups: Vec<(Jacobian<C>, C)>,
    all_z: C,
}

impl<C> Results<C> {
    #[inline(always)]
    pub(super) fn new<G: Stored>(points: usize) -> Self
    where
        C: Coordinates<G>,
    {
        Self { groups: Vec::with_capacity(points.div_ceil(C::LANES)), all_z: constant::<G, C>(G::BaseField::ONE) }
    }

    /// No Z may be zero.
    #[inline(always)]
    pub(super) fn push<G: Stored>(&mut self, group: Jacobian<C>)
    where
        C: Coordinates<G>,
    {
        self.groups.push((group, self.all_z));
        self.all_z = C::product(self.all_z.factor(), group.z.factor());
    }

    /// Stores the results, and wipes them, since a Z may depend on a secret. An inversion by Fermat's power takes the
    /// same steps for any value, so it needs no blinding.
    #[inline(always)]
    pub(super) fn store<G: Stored>(mut self, points: &mut [G::Point])
    where
        C: Coordinates<G>,
    {
        let mut exponent = G::BaseField::MODULUS;
        exponent.sub_with_borrow(&2u8.into());
        let [mut inverse] = power([self.all_z], exponent);
        for (group, (result, before)) in points.chunks_mut(C::LANES).zip(&self.groups).rev() {
            let point = Affine { x: result.x, y: result.y }.scaled(C::product(inverse.factor(), before.factor()));
            inverse = C::product(inverse.factor(), result.z.factor());
            store(point.x, group, X);
            store(point.y, group, Y);
        }
        let zero = constant::<G, C>(G::BaseField::ZERO);
        self.groups.fill((Jacobian { x: zero, y: zero, z: zero }, zero));
        zeroize::optimization_barrier(self.groups.as_slice());
    }
}
