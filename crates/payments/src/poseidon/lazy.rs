//! One hash's arithmetic, with few reductions. A chain of hashes fills no vector lanes, so it runs on this.
//!
//! Numbers are in Montgomery's form, and may exceed the modulus `p`. The bounds below need `p < 0.46·2^256`.

use std::hint::select_unpredictable;
use std::marker::PhantomData;
use std::ops::Add;

use tutti_kernels::Scalar;

/// A number below `2p`, the lowest word first.
pub(super) type Words = [u64; 4];

/// A factor times 2^128, times the weight of each word in turn, as plain numbers. A product with it has six words and not eight.
pub(super) type Factor = [Words; 4];

pub(super) fn factor<F: Scalar>(factor: F) -> Factor {
    [2, 3, 4, 5].map(|words| (factor * F::from(1u128 << u64::BITS).pow([words])).into_bigint().0)
}

/// `x^5`, for `x < 1.01p`. The square is below `1.47p`, and the fourth and fifth powers below `2p`.
#[inline(always)]
pub(super) fn fifth_power<F: Scalar>(x: Words) -> Words {
    const { assert!(F::MODULUS.0[3] < u64::MAX / 100 * 46) };
    reduce::<F>(product(reduce::<F>(square(reduce::<F>(square(x)))), x))
}

/// `addend + constant/2^128 + Σ a·b`, below `1.01p`.
///
/// A short sum is below `2^72·p`, so dividing it by 2^128 brings it that close to `p`.
#[inline(always)]
pub(super) fn sum<'a, F: Scalar>(
    addend: Words,
    [c0, c1, c2, c3]: Words,
    terms: impl Iterator<Item = (&'a Words, &'a Factor)>,
) -> Words {
    let mut total = [c0, c1, c2, c3, 0, 0];
    for (a, b) in terms {
        for k in 0..4 {
            total = add(total, row(a[k], b[k]));
        }
    }
    let [_, total @ ..] = clear_low_word::<F, 6>(total);
    let [_, total @ ..] = clear_low_word::<F, 5>(total);
    less_modulus::<F>(add(total, less_modulus::<F>(addend)))
}

/// The element that `x` stands for.
pub(super) fn element<F: Scalar>(x: Words) -> F {
    F::from_montgomery_words(less_modulus::<F>(x)).expect("the number was below twice the modulus")
}

/// A number below `p`, whose addition has no branch. The processor would guess half of arkworks' wrong.
#[derive(Clone, Copy)]
pub(crate) struct Reduced<F>(Words, PhantomData<F>);

impl<F: Scalar> Reduced<F> {
    #[inline(always)]
    pub fn new(element: F) -> Self {
        Reduced(element.montgomery_words(), PhantomData)
    }

    #[inline(always)]
    pub fn fifth_power(self) -> Self {
        Reduced(less_modulus::<F>(fifth_power::<F>(self.0)), PhantomData)
    }

    pub fn element(self) -> F {
        element(self.0)
    }
}

impl<F: Scalar> Add for Reduced<F> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Reduced(less_modulus::<F>(add(self.0, other.0)), PhantomData)
    }
}

/// Montgomery's reduction.
#[inline(always)]
fn reduce<F: Scalar>([a, b, c, d, high @ ..]: [u64; 8]) -> Words {
    let mut low = [a, b, c, d];
    for _ in 0..4 {
        let [_, rest @ ..] = clear_low_word::<F, 5>([low[0], low[1], low[2], low[3], 0]);
        low = rest;
    }
    add(low, high)
}

/// Adds the multiple of `p` that makes the lowest word zero.
#[inline(always)]
fn clear_low_word<F: Scalar, const N: usize>(wide: [u64; N]) -> [u64; N] {
    add(wide, row(wide[0].wrapping_mul(const { minus_inverse(F::MODULUS.0[0]) }), F::MODULUS.0))
}

/// `a·b`. All products come before the one chain of carries, since a product on x86 spoils the carry flag.
#[inline(always)]
fn row(a: u64, b: Words) -> [u64; 5] {
    let times = |k: usize| a.carrying_mul(b[k], 0);
    let [p0, p1, p2, p3] = [times(0), times(1), times(2), times(3)];
    let [w1, w2, w3, w4] = add([p0.1, p1.1, p2.1, p3.1], [p1.0, p2.0, p3.0]);
    [p0.0, w1, w2, w3, w4]
}

/// `−1/odd` modulo 2^64. Every odd number's order divides 2^62.
const fn minus_inverse(odd: u64) -> u64 {
    odd.wrapping_pow((1 << 31) - 1).wrapping_pow((1 << 31) + 1).wrapping_neg()
}

#[inline(always)]
fn product(a: Words, b: Words) -> [u64; 8] {
    let mut wide = [0; 8];
    for i in 0..4 {
        for j in 0..4 {
            (wide[i + j], wide[i + 4]) = a[i].carrying_mul_add(b[j], wide[i + j], wide[i + 4]);
        }
    }
    wide
}

/// Ten products of words, where [`product`] takes sixteen.
#[inline(always)]
fn square(x: Words) -> [u64; 8] {
    let (mut mixed, mut squares) = ([0; 8], [0; 8]);
    for i in 0..4 {
        (squares[2 * i], squares[2 * i + 1]) = x[i].carrying_mul(x[i], 0);
        for j in i + 1..4 {
            (mixed[i + j], mixed[i + 4]) = x[i].carrying_mul_add(x[j], mixed[i + j], mixed[i + 4]);
        }
    }
    add(add(mixed, mixed), squares)
}

/// The sum must fit in the words of `long`.
#[inline(always)]
fn add<const N: usize, const M: usize>(mut long: [u64; N], short: [u64; M]) -> [u64; N] {
    let mut carry = false;
    for (k, word) in long.iter_mut().enumerate() {
        (*word, carry) = carrying_add(*word, short.get(k).copied().unwrap_or(0), carry);
    }
    debug_assert!(!carry);
    long
}

/// With the standard library's, the compiler breaks up a chain of carries on x86, and a sum takes a fifth longer.
#[inline(always)]
fn carrying_add(a: u64, b: u64, carry: bool) -> (u64, bool) {
    #[cfg(target_arch = "x86_64")]
    {
        let mut sum = 0;
        let carry = std::arch::x86_64::_addcarry_u64(carry.into(), a, b, &mut sum);
        (sum, carry != 0)
    }
    #[cfg(not(target_arch = "x86_64"))]
    a.carrying_add(b, carry)
}

/// `x − p`, or `x` if that would be negative.
#[inline(always)]
fn less_modulus<F: Scalar>(x: Words) -> Words {
    let (mut less, mut borrow) = (x, false);
    for (word, modulus) in less.iter_mut().zip(F::MODULUS.0) {
        (*word, borrow) = word.borrowing_sub(modulus, borrow);
    }
    std::array::from_fn(|k| select_unpredictable(borrow, x[k], less[k]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check<F: Scalar>() {
        let unit = F::from_montgomery_words([1, 0, 0, 0]).unwrap();
        let above_modulus = |x: F| add(x.montgomery_words(), F::MODULUS.0);
        let small = [F::ZERO, unit, F::from_montgomery_words([!0, !0, !0, F::MODULUS.0[3] / 101]).unwrap()];
        for x in small {
            assert_eq!(element::<F>(fifth_power::<F>(above_modulus(x))), x.pow([5]));
        }
        for x in small.into_iter().chain([-unit, F::ONE, F::NEG_ONE]) {
            assert_eq!(element::<F>(fifth_power::<F>(x.montgomery_words())), x.pow([5]));
            let (a, b) = (above_modulus(x), factor(x));
            let terms = [(&a, &b); 12];
            let total = sum::<F>(above_modulus(x), x.montgomery_words(), terms.into_iter());
            assert_eq!(element::<F>(total), x + x / F::from(2).pow([128]) + F::from(12) * x * x);
        }
    }

    #[test]
    fn numbers_at_their_bounds_agree_with_arkworks() {
        check::<ark_bn254::Fr>();
        check::<ark_bls12_381::Fr>();
    }
}
