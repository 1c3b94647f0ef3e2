//! One hash's arithmetic, with few reductions. A chain of hashes fills no vector lanes, so it runs on this.
//!
//! Numbers are in Montgomery's form, and may exceed the modulus `p`. The bounds below need `p < 0.46·2^256`.

use std::hint::select_unpredictable;

use tutti_kernels::Scalar;

/// A number below `2p`, the lowest word first.
pub(super) type Words = [u64; 4];

/// [`sum`] divides its constant and its products by two to this power.
pub(super) const EXTRA_BITS: u32 = u64::BITS;

/// `x^5`, for `x < 1.01p`. The square is below `1.47p`, and the fourth and fifth powers below `2p`.
#[inline(always)]
pub(super) fn fifth_power<F: Scalar>(x: Words) -> Words {
    const { assert!(F::MODULUS.0[3] < u64::MAX / 100 * 46) };
    reduce::<F>(product(reduce::<F>(square(reduce::<F>(square(x)))), x))
}

/// `addend + (constant + Σ a·b) / 2^EXTRA_BITS`, below `1.01p`. The extra division brings any short sum that close to `p`.
#[inline(always)]
pub(super) fn sum<F: Scalar>(addend: Words, constant: Words, terms: impl Iterator<Item = [Words; 2]>) -> Words {
    let mut total = [0; 9];
    total[4..8].copy_from_slice(&constant); // A product has the radix 2^256 twice.
    for [a, b] in terms {
        total = add(total, product(a, b));
    }
    less_modulus::<F>(add(clear_low_words::<F, 9>(total), less_modulus::<F>(addend)))
}

/// The element that `x` stands for.
pub(super) fn element<F: Scalar>(x: Words) -> F {
    F::from_montgomery_words(less_modulus::<F>(x)).expect("the number was below twice the modulus")
}

#[inline(always)]
fn reduce<F: Scalar>(wide: [u64; 8]) -> Words {
    clear_low_words::<F, 8>(wide)
}

/// Montgomery's reduction: adds the multiple of `p` that clears all but the top four words, and gives those.
#[inline(always)]
fn clear_low_words<F: Scalar, const N: usize>(mut wide: [u64; N]) -> Words {
    let mut overflow = false;
    for low in 0..N - 4 {
        let (multiple, mut carry) = (wide[low].wrapping_mul(const { minus_inverse(F::MODULUS.0[0]) }), 0);
        for k in 0..4 {
            (wide[low + k], carry) = multiple.carrying_mul_add(F::MODULUS.0[k], wide[low + k], carry);
        }
        (wide[low + 4], overflow) = wide[low + 4].carrying_add(carry, overflow);
    }
    debug_assert!(!overflow);
    [wide[N - 4], wide[N - 3], wide[N - 2], wide[N - 1]]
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
        (*word, carry) = word.carrying_add(short.get(k).copied().unwrap_or(0), carry);
    }
    debug_assert!(!carry);
    long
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
            let terms = [[above_modulus(x), x.montgomery_words()]; 12];
            let total = sum::<F>(above_modulus(x), x.montgomery_words(), terms.into_iter());
            assert_eq!(element::<F>(total), x + (x + F::from(12) * x * x) / F::from(1u128 << EXTRA_BITS));
        }
    }

    #[test]
    fn numbers_at_their_bounds_agree_with_arkworks() {
        check::<ark_bn254::Fr>();
        check::<ark_bls12_381::Fr>();
    }
}
