//! Each point times a scalar of its own, with the same steps and the same memory accesses for every scalar.
//!
//! A scalar comes as two [`Halves`], one for P and one for its image `φ(P) = (β·x, y)`, so they share 124 doublings.
//! Every digit is odd, so none is skipped, and picking a digit's multiple reads the whole table.

use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::{AdditiveGroup, Field};

use super::jacobian::{Affine, Jacobian};
use super::normalize::Results;
use super::{X, Y, constant, load};
use crate::element::halves::{DIGIT_BITS, DIGITS, Halves};
use crate::element::stored::Stored;
use crate::interface::coordinates::Coordinates;

const TABLE_LEN: usize = 1 << (DIGIT_BITS - 1);

#[inline(always)]
pub(in crate::interface) fn multiply<G: Stored, C: Coordinates<G>>(points: &mut [G::Point], scalars: &[Halves]) {
    assert_eq!(points.len(), scalars.len());
    let beta = constant::<G, C>(<G as GLVConfig>::ENDO_COEFFS[0]);
    let zero = constant::<G, C>(G::BaseField::ZERO);
    let one = constant::<G, C>(G::BaseField::ONE);

    let mut results = Results::<C>::new(points.len());
    for (group, scalars) in points.chunks(C::LANES).zip(scalars.chunks(C::LANES)) {
        let point = Affine { x: load::<G, C>(group, X), y: load::<G, C>(group, Y) };
        let table = Table::new(point, beta, one);
        let mut result = table.times(scalars, zero, one);
        let uncovered = result.z.zeros();
        result.y = result.y.blend(uncovered, zero);
        result.z = result.z.blend(uncovered, one);
        results.push(result);
    }
    results.store(points);
}

/// P, 3P, … 15P and their images under φ, all with one Z. Without it, they are affine points of an isomorphic curve.
struct Table<C> {
    /// Those of the multiples, and then those of their images.
    x: [[C; TABLE_LEN]; 2],
    y: [C; TABLE_LEN],
    z: C,
}

impl<C> Table<C> {
    #[inline(always)]
    fn new<G: Stored>(point: Affine<C>, beta: C, one: C) -> Self
    where
        C: Coordinates<G>,
    {
        // On the curve where 2P is affine, each multiple is one mixed addition from the last.
        let double = Jacobian { x: point.x, y: point.y, z: one }.double();
        let first = point.scaled(double.z);
        let mut multiples = [Jacobian { x: first.x, y: first.y, z: one }; TABLE_LEN];
        let mut z_ratios = [one; TABLE_LEN];
        for k in 1..TABLE_LEN {
            (multiples[k], z_ratios[k]) = multiples[k - 1].add(Affine { x: double.x, y: double.y });
        }

        let z = C::product(multiples[TABLE_LEN - 1].z.factor(), double.z.factor());
        let mut table = Table { x: [[one; TABLE_LEN]; 2], y: [one; TABLE_LEN], z };
        let mut to_last_z = one;
        for k in (0..TABLE_LEN).rev() {
            let multiple = Affine { x: multiples[k].x, y: multiples[k].y }.scaled(to_last_z);
            table.x[0][k] = multiple.x;
            table.x[1][k] = C::product(multiple.x.factor(), beta.factor());
            table.y[k] = multiple.y;
            to_last_z = C::product(to_last_z.factor(), z_ratios[k].factor());
        }
        table
    }

    #[inline(always)]
    fn times<G: Stored>(&self, scalars: &[Halves], zero: C, one: C) -> Jacobian<C>
    where
        C: Coordinates<G>,
    {
        let first = self.pick(scalars, 0, DIGITS - 1, zero);
        let mut sum = Jacobian { x: first.x, y: first.y, z: one };
        for step in 1..2 * DIGITS {
            let half = step % 2;
            for _ in 0..if half == 0 { DIGIT_BITS } else { 0 } {
                sum = sum.double();
            }
            sum = sum.add(self.pick(scalars, half, DIGITS - 1 - step / 2, zero)).0;
        }
        Jacobian { z: C::product(sum.z.factor(), self.z.factor()), ..sum }
    }

    /// In each lane, the multiple that one digit of its scalar names.
    #[inline(always)]
    fn pick<G: Stored>(&self, scalars: &[Halves], half: usize, digit: usize, zero: C) -> Affine<C>
    where
        C: Coordinates<G>,
    {
        // Byte k gathers bit k of each lane's digit. The multiplier moves the digit's four bits a byte apart.
        let mut gathered = 0u32;
        for (lane, scalar) in scalars.iter().enumerate() {
            gathered |= ((scalar.digit(half, digit) * 0x0020_4081) & 0x0101_0101) << lane;
        }
        let [bit0, bit1, bit2, is_positive] = gathered.to_le_bytes();
        // The digit m stands for 2m - 15: entry m - 8 if that is positive, and otherwise minus entry 7 - m.
        let index = [bit0 ^ !is_positive, bit1 ^ !is_positive, bit2 ^ !is_positive];
        let y = entry(&self.y, index);
        Affine { x: entry(&self.x[half], index), y: zero.minus::<2>(y).blend(is_positive, y) }
    }
}

/// In each lane, the entry whose index has these bits, lowest first.
#[inline(always)]
fn entry<G: Stored, C: Coordinates<G>>(table: &[C; TABLE_LEN], [bit0, bit1, bit2]: [u8; 3]) -> C {
    let low = table[0].blend(bit0, table[1]).blend(bit1, table[2].blend(bit0, table[3]));
    let high = table[4].blend(bit0, table[5]).blend(bit1, table[6].blend(bit0, table[7]));
    low.blend(bit2, high)
}
