//! A prime in limbs of 52 bits, and the constants that follow from it, all worked out at compile time.

use ark_ff::{Fp, MontBackend, MontConfig, PrimeField};

use crate::element::FourWords;

/// The width of the processor's multiplier.
pub(crate) const LIMB_BITS: usize = 52;
pub(crate) const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// An arkworks field whose elements fit in `N` limbs. Lanes hold x R for R = 2^(52 N).
pub(crate) trait Modulus<const N: usize>: PrimeField {
    /// The prime.
    const P: [u64; N];
    /// -1 / p modulo 2^52.
    const NEGATED_INVERSE: u64 = negated_inverse(Self::P[0]);
    /// 2^-52 mod p.
    const JUMP: [u64; N] = power_of_two(Self::P, -(LIMB_BITS as i32));
    /// R mod p: one, in lane form.
    const R: [u64; N] = power_of_two(Self::P, (LIMB_BITS * N) as i32);
    /// 2^(52 (i + 1)) mod p, for each limb i.
    const SPREAD_FACTORS: [[u64; N]; N] = {
        let (mut factors, mut i) = ([[0; N]; N], 0);
        while i < N {
            factors[i] = power_of_two(Self::P, (LIMB_BITS * (i + 1)) as i32);
            i += 1;
        }
        factors
    };

    /// The lane form of `self`, below p.
    fn to_limbs(self) -> [u64; N] {
        self.times_limbs(Self::R)
    }

    /// `self` times an integer below p, as such an integer.
    fn times_limbs(self, factor: [u64; N]) -> [u64; N];

    /// The element whose lane form this is. The limbs must be carried and the value below p.
    fn from_limbs(limbs: [u64; N]) -> Self;
}

/// A scalar field: four words in memory, and five limbs in lanes.
pub(crate) trait Scalar: FourWords + Modulus<5> {}

impl<F: FourWords + Modulus<5>> Scalar for F {}

impl<C: MontConfig<W>, const W: usize, const N: usize> Modulus<N> for Fp<MontBackend<C, W>, W> {
    const P: [u64; N] = limbs_of(&C::MODULUS.0);

    #[inline]
    fn times_limbs(self, factor: [u64; N]) -> [u64; N] {
        limbs_of(&(self * Self::new_unchecked(ark_ff::BigInt(words_of(&factor)))).0.0)
    }

    fn from_limbs(limbs: [u64; N]) -> Self {
        let factor = const { words_of(&power_of_two::<N>(Self::P, 128 * W as i32 - (LIMB_BITS * N) as i32)) };
        Self::new_unchecked(ark_ff::BigInt(words_of(&limbs))) * Self::new_unchecked(ark_ff::BigInt(factor))
    }
}

/// Cuts a number in 64-bit words into limbs.
pub(crate) const fn limbs_of<const N: usize>(words: &[u64]) -> [u64; N] {
    regroup(words, 64, LIMB_BITS)
}

/// Joins carried limbs into 64-bit words.
pub(crate) const fn words_of<const W: usize>(limbs: &[u64]) -> [u64; W] {
    regroup(limbs, LIMB_BITS, 64)
}

#[inline(always)]
const fn regroup<const N: usize>(digits: &[u64], bits: usize, new_bits: usize) -> [u64; N] {
    let (mut out, mut i) = ([0; N], 0);
    let (mut held, mut held_bits, mut next) = (0u128, 0, 0);
    while i < N {
        while held_bits < new_bits && next < digits.len() {
            held |= (digits[next] as u128) << held_bits;
            (held_bits, next) = (held_bits + bits, next + 1);
        }
        out[i] = held as u64 & (u64::MAX >> (64 - new_bits));
        (held, held_bits, i) = (held >> new_bits, held_bits.saturating_sub(new_bits), i + 1);
    }
    out
}

/// `k` times a number, carried. `k` is below 2^12.
pub(crate) const fn times<const N: usize>(limbs: [u64; N], k: u64) -> [u64; N] {
    combine(limbs, k as i64, [0; N], 0)
}

/// `j a + k b`, carried. The top limb takes the sign.
const fn combine<const N: usize>(a: [u64; N], j: i64, b: [u64; N], k: i64) -> [u64; N] {
    let (mut sum, mut carry, mut i) = ([0; N], 0i128, 0);
    while i < N {
        carry += a[i] as i128 * j as i128 + b[i] as i128 * k as i128;
        sum[i] = if i + 1 < N { carry as u64 & LIMB_MASK } else { carry as u64 };
        (carry, i) = (carry >> LIMB_BITS, i + 1);
    }
    sum
}

/// 2^exponent mod p, one doubling or halving at a time.
pub(crate) const fn power_of_two<const N: usize>(p: [u64; N], mut exponent: i32) -> [u64; N] {
    let mut x = [0; N];
    x[0] = 1;
    while exponent > 0 {
        let reduced = combine(x, 2, p, -1);
        x = if (reduced[N - 1] as i64) < 0 { times(x, 2) } else { reduced };
        exponent -= 1;
    }
    while exponent < 0 {
        let (even, mut i) = (combine(x, 1, p, x[0] as i64 & 1), 0);
        while i < N {
            x[i] = even[i] >> 1 | if i + 1 < N { (even[i + 1] & 1) << (LIMB_BITS - 1) } else { 0 };
            i += 1;
        }
        exponent += 1;
    }
    x
}

/// Newton's iteration, which doubles the number of right bits each time.
const fn negated_inverse(odd: u64) -> u64 {
    let mut inverse = 1u64;
    while odd.wrapping_mul(inverse) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse)));
    }
    inverse.wrapping_neg() & LIMB_MASK
}
