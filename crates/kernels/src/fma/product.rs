//! Montgomery's products, a [column](super::column) at a time.
//!
//! Each kind of product only says which [`Terms`] go into a column, and by how many limbs the sum is then divided.
//! All give balanced limbs, and a value within p/2 of the sum over that power of two.

use std::ops::Mul;

use super::column::{Carry, Column};
use super::field::{Lanes, REDUCED};
use super::limb::Limb;
use super::modulus::Modulus;
use super::operand::Constant;
use super::vector::{Vector, unroll};

/// The terms of a long multiplication of `N` limbs. They have fewer than `STEPS + N` columns.
pub(super) trait Terms<V, const N: usize>: Copy {
    /// The sum is divided by 2^(B STEPS).
    const STEPS: usize;

    /// Adds the terms whose weight is 2^(B K).
    fn add_to<const K: usize>(self, column: &mut Column<V, N>);
}

/// The sum of two products of one kind.
impl<V, T: Terms<V, N>, const N: usize> Terms<V, N> for [T; 2] {
    const STEPS: usize = T::STEPS;

    #[inline(always)]
    fn add_to<const K: usize>(self, column: &mut Column<V, N>) {
        self[0].add_to::<K>(column);
        self[1].add_to::<K>(column);
    }
}

/// An element over 2^(B STEPS).
#[derive(Clone, Copy)]
pub(super) struct Divided<'a, V, F, const N: usize, const STEPS: usize>(pub &'a Lanes<V, F, N>);

impl<V: Vector, F: Modulus<N>, const N: usize, const STEPS: usize> Terms<V, N> for Divided<'_, V, F, N, STEPS> {
    const STEPS: usize = STEPS;

    #[inline(always)]
    fn add_to<const K: usize>(self, column: &mut Column<V, N>) {
        if const { K < N } {
            column.add(self.0.0[K]);
        }
    }
}

/// The product of two elements, over R.
#[derive(Clone, Copy)]
pub(super) struct Product<'a, V, F, const N: usize>(pub &'a Lanes<V, F, N>, pub &'a Lanes<V, F, N>);

impl<V: Vector, F: Modulus<N>, const N: usize> Terms<V, N> for Product<'_, V, F, N> {
    const STEPS: usize = N;

    #[inline(always)]
    fn add_to<const K: usize>(self, column: &mut Column<V, N>) {
        unroll!(i in 0..N => if const { i <= K && K < i + N } {
            column.add_product(self.0.0[i], self.1.0[K - i]);
        });
    }
}

/// The square of an element over R, given the element and its double.
#[derive(Clone, Copy)]
struct Square<'a, V, F, const N: usize>(&'a Lanes<V, F, N>, &'a Lanes<V, F, N>);

impl<V: Vector, F: Modulus<N>, const N: usize> Terms<V, N> for Square<'_, V, F, N> {
    const STEPS: usize = N;

    #[inline(always)]
    fn add_to<const K: usize>(self, column: &mut Column<V, N>) {
        unroll!(i in 0..N => if const { 2 * i <= K && K < i + N } {
            column.add_product(self.0.0[i], if K == 2 * i { self.0.0[i] } else { self.1.0[K - i] });
        });
    }
}

/// A factor w that many products will use, as w·2^(B (i + 1)) mod p for each limb i of the other factor. Such a product
/// needs one step of reduction, and not N. Each row is within [`REDUCED`].
///
/// `T` is a vector, or one double for all lanes.
pub(super) type Spread<T, const N: usize> = [[T; N]; N];

/// A limb of a [`Spread`].
pub(super) trait SpreadLimb<V>: Copy {
    fn to_vector(self) -> V;
}

impl<V: Vector> SpreadLimb<V> for V {
    #[inline(always)]
    fn to_vector(self) -> V {
        self
    }
}

impl<V: Vector> SpreadLimb<V> for f64 {
    #[inline(always)]
    fn to_vector(self) -> V {
        V::splat(self)
    }
}

/// The product of an element and a spread factor.
#[derive(Clone, Copy)]
pub(super) struct Scaled<'a, V, F, T, const N: usize>(pub &'a Lanes<V, F, N>, pub &'a Spread<T, N>);

impl<V: Vector, F: Modulus<N>, T: SpreadLimb<V>, const N: usize> Terms<V, N> for Scaled<'_, V, F, T, N> {
    const STEPS: usize = 1;

    #[inline(always)]
    fn add_to<const K: usize>(self, column: &mut Column<V, N>) {
        let size = Lanes::<V, F, N>::limb_size(REDUCED, K);
        unroll!(i in 0..N => column.add_product(self.0.0[i], Limb::within(self.1[i][K].to_vector(), size)));
    }
}

/// How many of the lowest limbs jump up together, times constants. Steps would each wait for the one before. The last
/// two limbs are left to steps, since a jump makes the sum larger.
const fn jumps(steps: usize) -> usize {
    steps.saturating_sub(2)
}

impl<V: Vector, F: Modulus<N>, const N: usize> Lanes<V, F, N> {
    /// The sum of `terms` over 2^(B STEPS), modulo p.
    #[inline(always)]
    pub(super) fn montgomery<T: Terms<V, N>>(terms: T) -> Self {
        let [mut multiples, mut result] = [Self::zero(), Self::zero()];
        let mut carry = Carry::ZERO;
        unroll!(column k in 0..T::STEPS + N - 1 => {
            let mut column = Column::new();
            terms.add_to::<k>(&mut column);
            multiples.add_multiples::<T, k>(&mut column);
            if const { k < jumps(T::STEPS) } {
                (multiples.0[k], carry) = column.finish(carry);
            } else if const { k < T::STEPS } {
                (multiples.0[k], carry) = column.clear(carry, F::P[0], F::NEGATED_INVERSE);
            } else {
                (result.0[k - T::STEPS], carry) = column.finish(carry);
            }
        });
        result.0[N - 1] = carry.onto(result.0[N - 1]);
        result
    }

    /// Adds to column `K` its share of the limbs that jumped, and of the multiples of p that cleared the next ones.
    #[inline(always)]
    fn add_multiples<T: Terms<V, N>, const K: usize>(&self, column: &mut Column<V, N>) {
        let jumps = const { jumps(T::STEPS) };
        let (p_lanes, jump_lanes) = const { (&Constant::all(F::P, 1), &Constant::table(F::JUMPS)) };
        unroll!(i in 0..self::jumps(T::STEPS) => if const { self::jumps(T::STEPS) <= K && K < self::jumps(T::STEPS) + N } {
            column.add_product(self.0[i], &jump_lanes[jumps - i][K - jumps]);
        });
        unroll!(i in 0..T::STEPS => if const { self::jumps(T::STEPS) <= i && i < K && K < i + N } {
            column.add_product(self.0[i], &p_lanes[K - i]);
        });
    }

    /// `self`² / R.
    #[inline(always)]
    pub(super) fn square(self) -> Self {
        Self::montgomery(Square(&self, &(self + self)))
    }

    /// `self` times the factor that was spread.
    #[inline(always)]
    pub(super) fn times(self, factor: &Spread<impl SpreadLimb<V>, N>) -> Self {
        Self::montgomery(Scaled(&self, factor))
    }

    /// Spreads the factor `self` / R. It must be within [`REDUCED`].
    #[inline(always)]
    pub(super) fn spread(self) -> Spread<V, N> {
        let mut rows = [self.keep(REDUCED); N];
        for i in (1..N).rev() {
            rows[i - 1] = Self::montgomery(Divided::<V, F, N, 1>(&Self::recall(&rows[i], REDUCED))).keep(REDUCED);
        }
        rows
    }

    /// Prepares a factor of two products.
    #[inline(always)]
    pub(super) fn share(self) -> Shared<V, F, N> {
        Shared { whole: self, low: Self::montgomery(SharedLow(&self)) }
    }
}

impl<V: Vector, F: Modulus<N>, const N: usize> Mul for Lanes<V, F, N> {
    type Output = Self;

    /// The product over R.
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self::montgomery(Product(&self, &other))
    }
}

/// A factor w beside w / 2^(B k), for k = N/2, which spares each product with it k of its N steps of reduction.
pub(super) struct Shared<V, F, const N: usize> {
    whole: Lanes<V, F, N>,
    low: Lanes<V, F, N>,
}

impl<V: Vector, F: Modulus<N>, const N: usize> Shared<V, F, N> {
    /// As `whole * other`. If N is even, it may be p/4 further from zero.
    #[inline(always)]
    pub(super) fn times(&self, other: Lanes<V, F, N>) -> Lanes<V, F, N> {
        Lanes::montgomery(SharedProduct(self, &other))
    }
}

/// An element over 2^(B k).
#[derive(Clone, Copy)]
struct SharedLow<'a, V, F, const N: usize>(&'a Lanes<V, F, N>);

impl<V: Vector, F: Modulus<N>, const N: usize> Terms<V, N> for SharedLow<'_, V, F, N> {
    const STEPS: usize = N / 2;

    #[inline(always)]
    fn add_to<const K: usize>(self, column: &mut Column<V, N>) {
        Divided::<V, F, N, 0>(self.0).add_to::<K>(column);
    }
}

/// The lowest k limbs of the other factor meet `low`, and the rest meet `whole`.
#[derive(Clone, Copy)]
struct SharedProduct<'a, V, F, const N: usize>(&'a Shared<V, F, N>, &'a Lanes<V, F, N>);

impl<V: Vector, F: Modulus<N>, const N: usize> Terms<V, N> for SharedProduct<'_, V, F, N> {
    const STEPS: usize = N - N / 2;

    #[inline(always)]
    fn add_to<const K: usize>(self, column: &mut Column<V, N>) {
        unroll!(i in 0..N - N / 2 => if const { i <= K && K < i + N } {
            if const { i < N / 2 } {
                column.add_product(self.1.0[i], self.0.low.0[K - i]);
            }
            column.add_product(self.1.0[N / 2 + i], self.0.whole.0[K - i]);
        });
    }
}
