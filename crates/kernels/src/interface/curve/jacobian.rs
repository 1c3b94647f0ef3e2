//! Doubling and adding in Jacobian coordinates, `(X / Z², Y / Z³)`, on a curve `y² = x³ + b`.
//!
//! The formulas do not mention b, so they hold on every curve `(x·f², y·f³)` as well. They do not cover infinity, nor a
//! sum of equal or opposite points. Those cases give Z = 0, which then stays.
//!
//! Bounds, in multiples of p: X and x are below 6, Y and y at most 4, and Z below 2. The comments give the others.

use crate::element::stored::Stored;
use crate::interface::coordinates::Coordinates;

#[derive(Clone, Copy)]
pub(super) struct Affine<C> {
    pub x: C,
    pub y: C,
}

#[derive(Clone, Copy)]
pub(super) struct Jacobian<C> {
    pub x: C,
    pub y: C,
    pub z: C,
}

impl<C> Affine<C> {
    /// `(x·f², y·f³)`, each below 1.2.
    #[inline(always)]
    pub fn scaled<G: Stored>(self, f: C) -> Self
    where
        C: Coordinates<G>,
    {
        let square = C::square(f.factor()).factor();
        let cube = C::product(square, f.factor()).factor();
        Affine { x: C::product(self.x.factor(), square), y: C::product(self.y.factor(), cube) }
    }
}

impl<C> Jacobian<C> {
    /// With M = 3X² and V = 4XY², the double is `(M² - 2V, M·(V - X') - 8Y⁴, 2YZ)`.
    #[inline(always)]
    pub fn double<G: Stored>(self) -> Self
    where
        C: Coordinates<G>,
    {
        let xx = C::square(self.x.factor()); // 1.45
        let yy = C::square(self.y.factor()); // 1.2
        let z = C::product(self.y.plus(self.y).factor(), self.z.factor()); // 1.2
        let m = xx.plus(xx).plus(xx).factor(); // 4.35
        let two_yy = yy.plus(yy);
        let four_yy = two_yy.plus(two_yy);
        let v = C::product(self.x.factor(), four_yy.factor()); // 1.36
        let x = C::square(m).minus::<3>(v.plus(v)); // 4.24
        let minus_two_yy = two_yy.minus::<5>(four_yy); // 5
        let y = C::sum_of_products(m, v.minus::<5>(x).factor(), four_yy.factor(), minus_two_yy.factor()); // 1.7
        Jacobian { x, y, z }
    }

    /// With H and R the differences of x and of y, and V = X·H², the sum is `(R² - H³ - 2V, R·(V - X') - Y·H³, Z·H)`.
    /// Gives H too, which is below 7.1.
    #[inline(always)]
    pub fn add<G: Stored>(self, other: Affine<C>) -> (Self, C)
    where
        C: Coordinates<G>,
    {
        let other = other.scaled(self.z); // 1.1
        let h = other.x.minus::<6>(self.x); // 7.1
        let r = other.y.minus::<4>(self.y).factor(); // 5.1
        let hh = C::square(h.factor()).factor(); // 1.64
        let z = C::product(self.z.factor(), h.factor()); // 1.2
        let hhh = C::product(hh, h.factor()); // 1.15
        let v = C::product(hh, self.x.factor()); // 1.13
        let x = C::square(r).minus::<4>(hhh.plus(v).plus(v)); // 5.33
        let minus_hhh = hhh.minus::<3>(hhh.plus(hhh)); // 3
        let y = C::sum_of_products(r, v.minus::<6>(x).factor(), self.y.factor(), minus_hhh.factor()); // 1.61
        (Jacobian { x, y, z }, h)
    }
}
