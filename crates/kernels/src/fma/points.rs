//! A vector of coordinates at a time, for the algorithms on single points.
//!
//! R is only a few times p here, so every factor is brought nearest zero first. Values are signed, and need no multiple
//! of p before a subtraction. Each product is a function of its own, which keeps the formulas' loops small.

use std::marker::PhantomData;

use super::field::{Bounds, Lanes, REDUCED};
use super::limb::Limb;
use super::modulus::{Modulus, nearest_zero, power_of_two};
use super::product::Product;
use super::vector::{Vector, in_lanes, unroll};
use super::words;
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;
use crate::interface::coordinates::Coordinates;
use crate::interface::points::PointJob;

/// A product of factors, or the sum of two.
const PRODUCT: Bounds = Bounds { limb: 1001, value: 700 };
/// A sum or difference of five of those, which is the most that [`Coordinates`] is asked for.
const SUM: Bounds = Bounds { limb: 5 * PRODUCT.limb, value: 5 * PRODUCT.value };

pub(super) fn run<V: Vector, G, const N: usize, const W: usize>(job: PointJob<G>)
where
    G: Stored<BaseField: Modulus<N> + Coordinate<Words = [u64; W]>>,
{
    job.run::<Sum<V, G::BaseField, N, W>>();
}

/// Limbs within [`SUM`], of elements that take `W` words in memory.
#[derive(Clone, Copy)]
struct Sum<V, F, const N: usize, const W: usize>([V; N], PhantomData<F>);

impl<V: Vector, F: Modulus<N>, const N: usize, const W: usize> Sum<V, F, N, W> {
    #[inline(always)]
    fn of_product(product: Lanes<V, F, N>) -> Self {
        Sum(product.keep(PRODUCT), PhantomData)
    }

    #[inline(always)]
    fn reduced(self) -> Lanes<V, F, N> {
        Lanes::recall(&self.0, SUM).carry().reduce()
    }

    /// The limbs of 2^exponent.
    const fn two_to(exponent: u32) -> [i64; N] {
        nearest_zero(power_of_two(F::WORDS, exponent as i32), F::WORDS, F::BITS)
    }
}

impl<V: Vector, G, const N: usize, const W: usize> Coordinates<G> for Sum<V, G::BaseField, N, W>
where
    G: Stored<BaseField: Modulus<N> + Coordinate<Words = [u64; W]>>,
{
    /// Within [`REDUCED`].
    type Factor = [V; N];

    const LANES: usize = V::LANES;

    /// Through a closure of this module, so that a loop is compiled together with the products that it calls. Apart from
    /// them, it is up to 18% slower.
    #[inline(always)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        in_lanes!(V, work())
    }

    #[inline(always)]
    fn load(words: &[[u64; W]; 8]) -> Self {
        in_lanes!(V, {
            // SAFETY: there are words for every lane.
            let stored = Lanes::cut(unsafe { words::load::<V, W>(|lane| words[lane].as_ptr()) }, 0).carry().reduce();
            let to_lanes = const { Self::two_to(2 * <G::BaseField as Modulus<N>>::BITS * N as u32 - G::FORM_BITS) };
            Self::of_product(stored * Lanes::constant(to_lanes))
        })
    }

    #[inline(always)]
    fn store(self) -> [[u64; W]; 8] {
        in_lanes!(V, {
            let stored = self.reduced() * Lanes::constant(const { Self::two_to(G::FORM_BITS) });
            let mut words = [[0; W]; 8];
            let start = words.as_mut_ptr();
            // SAFETY: there are words for every lane.
            unsafe { words::store(|lane| start.add(lane).cast(), stored.to_words_without_branch::<W>()) };
            words
        })
    }

    #[inline(always)]
    fn plus(mut self, other: Self) -> Self {
        unroll!(i in 0..N => self.0[i] = self.0[i].add(other.0[i]));
        self
    }

    #[inline(always)]
    fn minus<const K: u64>(mut self, other: Self) -> Self {
        unroll!(i in 0..N => self.0[i] = self.0[i].sub(other.0[i]));
        self
    }

    #[inline(always)]
    fn factor(self) -> [V; N] {
        self.reduced().keep(REDUCED)
    }

    #[inline(always)]
    fn product(a: [V; N], b: [V; N]) -> Self {
        in_lanes!(V, Self::of_product(Lanes::recall(&a, REDUCED) * Lanes::recall(&b, REDUCED)))
    }

    #[inline(always)]
    fn square(a: [V; N]) -> Self {
        in_lanes!(V, Self::of_product(Lanes::recall(&a, REDUCED).square()))
    }

    #[inline(always)]
    fn sum_of_products(a: [V; N], b: [V; N], c: [V; N], d: [V; N]) -> Self {
        in_lanes!(V, {
            let first = [Lanes::<V, G::BaseField, N>::recall(&a, REDUCED), Lanes::recall(&b, REDUCED)];
            let second = [Lanes::recall(&c, REDUCED), Lanes::recall(&d, REDUCED)];
            Self::of_product(Lanes::montgomery([Product(&first[0], &first[1]), Product(&second[0], &second[1])]))
        })
    }

    /// Each side is multiplied by 0 or 1. A table of masks would be read at an address that depends on `lanes`.
    #[inline(always)]
    fn blend(mut self, lanes: u8, other: Self) -> Self {
        const BITS: [u64; 8] = [1, 2, 4, 8, 16, 32, 64, 128];
        const INVERSES: [f64; 8] = [1.0, 0.5, 0.25, 0.125, 0.0625, 0.03125, 0.015625, 0.0078125];
        let bits: V = bytemuck::pod_read_unaligned(bytemuck::must_cast_slice(&BITS[..V::LANES]));
        let inverses: V = bytemuck::pod_read_unaligned(bytemuck::must_cast_slice(&INVERSES[..V::LANES]));
        let taken = Limb::from_bits(V::splat_bits(lanes.into()).and(bits), 8).lanes.mul(inverses);
        let kept = V::splat(1.0).sub(taken);
        unroll!(i in 0..N => self.0[i] = other.0[i].mul_add(taken, self.0[i].mul(kept)));
        self
    }

    #[inline(always)]
    fn zeros(self) -> u8 {
        let value = self.reduced().carry_down();
        let mut any = V::splat(0.0);
        unroll!(i in 0..N => any = any.or(value.0[i].lanes));
        let mut zeros = 0;
        for (lane, limbs) in any.lanes().iter().enumerate() {
            // The top bit is the sign, which a zero may have.
            zeros |= u8::from(limbs.to_bits() << 1 == 0) << lane;
        }
        zeros
    }
}
