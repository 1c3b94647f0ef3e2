//! Montgomery's products of pairs, a column of both halves at a time.
//!
//! With d for c0 - c1, the product of a and w has the halves a1 dw + da w0 and a1 dw + a0 w1.

use super::constants::{A, B, INVERSES, JUMPS, T};
use super::field::Pair;
use crate::fma::column::{Carry, Column};
use crate::fma::limb::Limb;
use crate::fma::operand::{Constant, Operand};
use crate::fma::vector::{Vector, unroll};

const A_LANES: &[Constant; 4] = &Constant::all(A, 1);
const B_LANES: &[Constant; 4] = &Constant::all(B, 1);
const T_LANES: &[Constant; 4] = &Constant::all(T, 1);
const MINUS_T_LANES: &[Constant; 4] = &Constant::all(T, -1);
const JUMP_LANES: &[[[Constant; 4]; 3]; 3] =
    &[Constant::table(JUMPS[0]), Constant::table(JUMPS[1]), Constant::table(JUMPS[2])];

/// The terms of a product: those that both halves have, and then each half's own.
trait Terms<V>: Copy {
    const STEPS: usize;
    fn common<const K: usize>(self, column: &mut Column<V, 4>);
    fn own<const K: usize>(self, half: usize, column: &mut Column<V, 4>);
}

/// A pair over 2^98.
#[derive(Clone, Copy)]
struct Divided<'a, V>(&'a Pair<V>);

impl<V: Vector> Terms<V> for Divided<'_, V> {
    const STEPS: usize = 2;

    #[inline(always)]
    fn common<const K: usize>(self, _: &mut Column<V, 4>) {}

    #[inline(always)]
    fn own<const K: usize>(self, half: usize, column: &mut Column<V, 4>) {
        if const { K < 4 } {
            column.add(self.0.0[half][K]);
        }
    }
}

/// c0, c1 and c0 - c1.
type Factor<V> = [[Limb<V>; 4]; 3];

/// The lowest `STEPS` limbs of a factor meet the first of two others, and any higher limbs the second.
#[derive(Clone, Copy)]
struct Product<'a, V, const STEPS: usize>(&'a Factor<V>, [&'a Factor<V>; 2]);

impl<V: Vector, const STEPS: usize> Terms<V> for Product<'_, V, STEPS> {
    const STEPS: usize = STEPS;

    #[inline(always)]
    fn common<const K: usize>(self, column: &mut Column<V, 4>) {
        unroll!(i in 0..4 => if const { i % STEPS <= K && K < i % STEPS + 4 } {
            column.add_product(self.0[1][i], &self.1[i / STEPS][2][K - i % STEPS]);
        });
    }

    #[inline(always)]
    fn own<const K: usize>(self, half: usize, column: &mut Column<V, 4>) {
        unroll!(i in 0..4 => if const { i % STEPS <= K && K < i % STEPS + 4 } {
            column.add_product(&self.0[2 - 2 * half][i], &self.1[i / STEPS][half][K - i % STEPS]);
        });
    }
}

/// Each half is one product: (c0 - c1)(c0 + c1), and c1 (2 c0 - c1).
#[derive(Clone, Copy)]
struct Square<'a, V>(&'a Pair<V>, &'a Pair<V>);

impl<V: Vector> Terms<V> for Square<'_, V> {
    const STEPS: usize = 4;

    #[inline(always)]
    fn common<const K: usize>(self, _: &mut Column<V, 4>) {}

    #[inline(always)]
    fn own<const K: usize>(self, half: usize, column: &mut Column<V, 4>) {
        unroll!(i in 0..4 => if const { i <= K && K < i + 4 } {
            column.add_product(&self.0.0[half][i], &self.1.0[half][K - i]);
        });
    }
}

/// Adds to column `K` one of the three products of each limb that jumps.
#[inline(always)]
fn add_jumps<V: Vector, S: Terms<V>, const K: usize>(limbs: &[Limb<V>; 4], part: usize, column: &mut Column<V, 4>) {
    unroll!(i in 0..S::STEPS - 1 => if const { K + 1 >= S::STEPS } {
        let limb = if const { S::STEPS > 2 } { (&limbs[i]).read() } else { limbs[i] };
        column.add_product(limb, &JUMP_LANES[S::STEPS - 2 - i][part][K + 1 - S::STEPS]);
    });
}

impl<V: Vector> Pair<V> {
    /// All but the last of the limbs to clear jump up, times constants. The last takes a step of Montgomery's.
    #[inline(always)]
    fn montgomery<S: Terms<V>>(terms: S) -> Self {
        let (mut jumped, mut m) = const { ([[Self::ZERO_LIMB; 4]; 3], [Self::ZERO_LIMB; 2]) };
        let (mut result, mut carries) = const { (Self::ZERO, [Carry::ZERO; 2]) };
        unroll!(k in 0..S::STEPS + 3 => {
            let mut first = Column::new();
            terms.common::<k>(&mut first);
            add_jumps::<V, S, k>(&jumped[1], 2, &mut first);
            let mut second = first;
            terms.own::<k>(0, &mut first);
            add_jumps::<V, S, k>(&jumped[2], 0, &mut first);
            terms.own::<k>(1, &mut second);
            add_jumps::<V, S, k>(&jumped[0], 1, &mut second);
            if const { k + 1 < S::STEPS } {
                (jumped[0][k], carries[0]) = first.finish(carries[0]);
                (jumped[1][k], carries[1]) = second.finish(carries[1]);
                jumped[2][k] = jumped[0][k] - jumped[1][k];
            } else if const { k < S::STEPS } {
                m[0] = first.low_product(carries[0], INVERSES[0]) + second.low_product(carries[1], INVERSES[1]);
                first.add_product(m[0], &A_LANES[0]);
                second.add_product(m[0], &T_LANES[0]);
                (m[1], carries[0]) = first.clear(Carry::ZERO, -T[0], INVERSES[2]);
                carries[1] = second.cleared_by(m[1], B[0]);
            } else {
                let j = k + 1 - S::STEPS;
                first.add_product(m[0], &A_LANES[j]);
                if const { k == S::STEPS } {
                    second.add_product(m[0], &T_LANES[1]);
                    first.add_product(m[1], &MINUS_T_LANES[1]);
                }
                second.add_product(m[1], &B_LANES[j]);
                (result.0[0][j - 1], carries[0]) = first.finish(carries[0]);
                (result.0[1][j - 1], carries[1]) = second.finish(carries[1]);
            }
        });
        unroll!(half in 0..2 => result.0[half][3] = carries[half].onto(Self::ZERO_LIMB));
        result
    }

    #[inline(always)]
    fn factor(self) -> Factor<V> {
        let [a, b] = self.0;
        [a, b, [a[0] - b[0], a[1] - b[1], a[2] - b[2], a[3] - b[3]]]
    }

    #[inline(always)]
    pub(super) fn square(self) -> Self {
        let ([a, b, difference], mut other) = (self.factor(), Self::ZERO);
        unroll!(i in 0..4 => (other.0[0][i], other.0[1][i]) = (a[i] + b[i], a[i] + difference[i]));
        Self::montgomery(Square(&Self([difference, b]), &other))
    }

    /// The product over R.
    #[inline(always)]
    pub(super) fn times(self, other: Self) -> Self {
        let other = &other.factor();
        Self::montgomery(Product::<V, 4>(&self.factor(), [other, other]))
    }

    /// Prepares a factor of two products.
    #[inline(always)]
    pub(super) fn share(self) -> Shared<V> {
        Shared { low: Self::montgomery(Divided(&self)).factor(), whole: self.factor() }
    }
}

/// A factor w beside w / 2^98, which spares each product with it two of its four steps of reduction.
pub(super) struct Shared<V> {
    low: Factor<V>,
    whole: Factor<V>,
}

impl<V: Vector> Shared<V> {
    /// As [`Pair::times`], but further from zero.
    #[inline(always)]
    pub(super) fn times(&self, other: Pair<V>) -> Pair<V> {
        Pair::montgomery(Product::<V, 2>(&other.factor(), [&self.low, &self.whole]))
    }
}
