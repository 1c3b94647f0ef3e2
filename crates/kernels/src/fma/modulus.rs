//! A prime in balanced limbs, and the constants that follow from it, all worked out at compile time.

use ark_ff::{Fp, MontBackend, MontConfig, PrimeField};

/// An arkworks field in `N` limbs of B bits. Montgomery's products divide by R = 2^(B N).
///
/// A limb is *balanced* if it is within 2^(B - 1) of zero. The top limb has no such limit.
pub(super) trait Modulus<const N: usize>: PrimeField {
    /// B.
    const BITS: u32 = limb_bits(N);
    /// The prime, in words.
    const WORDS: Words;
    /// The prime.
    const P: [i64; N] = balanced(Self::WORDS, Self::BITS);
    /// -1 / p modulo 2^B, balanced.
    const NEGATED_INVERSE: i64 = negated_inverse(Self::P[0], Self::BITS);
    /// 1/2 modulo p, as (1 - p) / 2.
    const HALF: [i64; N] = nearest_zero(power_of_two(Self::WORDS, -1), Self::WORDS, Self::BITS);
    /// Entry k is 2^(-B k) modulo p, nearest zero.
    const JUMPS: [[i64; N]; N] = {
        let mut jumps = [[0; N]; N];
        let mut k = 0;
        while k < N {
            let power = power_of_two(Self::WORDS, -(Self::BITS as i32) * k as i32);
            jumps[k] = nearest_zero(power, Self::WORDS, Self::BITS);
            k += 1;
        }
        jumps
    };
}

impl<C: MontConfig<W>, const W: usize, const N: usize> Modulus<N> for Fp<MontBackend<C, W>, W> {
    const WORDS: Words = resize(C::MODULUS.0);
}

/// Five limbs need all the 51 bits that a double can round at. Eight have bits to spare, and so carry less often.
/// Four are half of a [pair](super::pairs).
pub(super) const fn limb_bits(limbs: usize) -> u32 {
    match limbs {
        4 => 49,
        5 => 51,
        _ => 48,
    }
}

/// A number in little-endian words, with room for twice the largest prime.
pub(super) type Words = [u64; 7];

/// The same number in more words, or in fewer if it fits.
pub(super) const fn resize<const FROM: usize, const TO: usize>(words: [u64; FROM]) -> [u64; TO] {
    let mut resized = [0; TO];
    let mut i = 0;
    while i < FROM && i < TO {
        resized[i] = words[i];
        i += 1;
    }
    resized
}

/// 2^exponent mod p, one doubling or halving at a time.
pub(super) const fn power_of_two(p: Words, mut exponent: i32) -> Words {
    let mut x = resize([1]);
    while exponent > 0 {
        let less = combine(x, 2, p, -1);
        x = if is_negative(less) { combine(x, 2, p, 0) } else { less };
        exponent -= 1;
    }
    while exponent < 0 {
        x = halve(combine(x, 1, p, x[0] as i128 & 1));
        exponent += 1;
    }
    x
}

/// Half of an even number in two's complement.
pub(super) const fn halve(mut x: Words) -> Words {
    let mut i = 0;
    while i + 1 < x.len() {
        x[i] = x[i] >> 1 | x[i + 1] << 63;
        i += 1;
    }
    x[i] = (x[i] as i64 >> 1) as u64;
    x
}

/// The limbs of x or of x - p, whichever is nearer zero.
pub(super) const fn nearest_zero<const N: usize>(x: Words, p: Words, bits: u32) -> [i64; N] {
    balanced(if is_negative(combine(x, 2, p, -1)) { x } else { combine(x, 1, p, -1) }, bits)
}

/// The balanced limbs of a number in two's complement.
pub(super) const fn balanced<const N: usize>(words: Words, bits: u32) -> [i64; N] {
    let mut limbs = [0; N];
    let mut carry = 0;
    let mut i = 0;
    while i < N {
        let at = bits as usize * i;
        let window = (((words[at / 64 + 1] as u128) << 64 | words[at / 64] as u128) >> (at % 64)) as i64;
        if i + 1 < N {
            let limb = (window & ((1 << bits) - 1)) + carry;
            carry = (limb >= 1 << (bits - 1)) as i64;
            limbs[i] = limb - (carry << bits);
        } else {
            limbs[i] = window + carry;
        }
        i += 1;
    }
    limbs
}

/// `j a + k b`, in two's complement.
pub(super) const fn combine(a: Words, j: i128, b: Words, k: i128) -> Words {
    let mut sum = a;
    let mut carry = 0;
    let mut i = 0;
    while i < sum.len() {
        carry += a[i] as i128 * j + b[i] as i128 * k;
        sum[i] = carry as u64;
        carry >>= 64;
        i += 1;
    }
    sum
}

pub(super) const fn is_negative(words: Words) -> bool {
    (words[words.len() - 1] as i64) < 0
}

/// Newton's iteration, which doubles the number of right bits each time.
pub(super) const fn negated_inverse(odd: i64, bits: u32) -> i64 {
    let mut inverse = 1i64;
    while odd.wrapping_mul(inverse) != 1 {
        inverse = inverse.wrapping_mul(2i64.wrapping_sub(odd.wrapping_mul(inverse)));
    }
    inverse.wrapping_neg() << (64 - bits) >> (64 - bits)
}
