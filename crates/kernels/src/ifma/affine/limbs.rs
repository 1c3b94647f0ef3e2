//! A coordinate's limbs: cut from its stored words, rippled, and brought back into range.

use super::ordered::read;
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{LIMB_BITS, LIMB_MASK, Modulus, times};
use crate::ifma::vector::{Vector, each};

/// The words of x and y, of a group's targets and of its sources.
pub(super) type Words<const W: usize> = [[[Vector; W]; 2]; 2];

/// Limb `i` of a number in words, carried.
#[inline(always)]
pub(super) fn limb<const W: usize>(words: &[Vector; W], i: usize) -> Vector {
    let (word, bit) = (LIMB_BITS * i / 64, LIMB_BITS * i % 64);
    let (low, mask) = (words[word], Vector::splat(LIMB_MASK));
    match (bit + LIMB_BITS > 64, words.get(word + 1)) {
        (true, Some(&high)) => low.shift_right_from(high, bit) & mask,
        (true, None) => low.shift_right(bit),
        (false, _) => low.shift_right(bit) & mask,
    }
}

/// [`Lanes::ripple`], a limb at a time.
pub(super) struct Ripple(Vector);

impl Ripple {
    pub(super) const NEW: Self = Ripple(Vector::ZERO);

    /// Limb `i`, with the carry from the one below.
    #[inline(always)]
    pub(super) fn next(&mut self, i: usize, limb: Vector) -> Vector {
        self.0 = if i == 0 { limb } else { limb + self.0.shift_right_signed(LIMB_BITS) };
        self.0
    }
}

/// Brings a loose value from -4p to 14p into 0 to 3.7p, by the multiple of p that its top three bits pick.
#[inline(always)]
pub(super) fn lift<F: Modulus<N>, const N: usize>(mut value: Lanes<F, N>) -> Lanes<F, N> {
    let choice = lift_choice::<F, N>(value.0[N - 1]);
    each!(i in 0..N => value.0[i] = value.0[i] + lift_limb::<F, N>(choice, i));
    value
}

/// Those three bits, from the top limb.
#[inline(always)]
pub(super) fn lift_choice<F: Modulus<N>, const N: usize>(top: Vector) -> Vector {
    top.shift_right(const { lift_shift(F::P) })
}

/// Limb `i` of that multiple.
#[inline(always)]
pub(super) fn lift_limb<F: Modulus<N>, const N: usize>(choice: Vector, i: usize) -> Vector {
    read(&const { &lift_table(F::P) }[i]).permute(choice)
}

/// The unit of those three bits, in the top limb: the power of two from 2p to 4p.
const fn lift_shift<const N: usize>(p: [u64; N]) -> usize {
    p[N - 1].ilog2() as usize + 2
}

const fn lift_table<const N: usize>(p: [u64; N]) -> [Vector; N] {
    /// More than the carries that a loose value has yet to pass to its top limb.
    const MARGIN: i64 = 1 << 8;
    let (mut table, mut units) = ([Vector::ZERO; N], -2);
    while units < 6 {
        let k = (MARGIN - (units << lift_shift(p))).div_euclid(p[N - 1] as i64) + 1;
        let (multiple, mut limb) = (times(p, k.unsigned_abs()), 0);
        while limb < N {
            let mut words = table[limb].words();
            words[units as usize % 8] = (k.signum() * multiple[limb] as i64) as u64;
            (table[limb], limb) = (Vector::new(words), limb + 1);
        }
        units += 1;
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ifma::vector::available;

    /// Tries both sides of every step of the table, with carries owed to the top limb and by it.
    fn check_lift<F: Modulus<N>, const N: usize>() {
        let element = |value: Lanes<F, N>| {
            let positive = value + Lanes::p_times::<8>();
            positive.reduce::<16>().reduce::<8>().reduce::<4>().reduce::<2>().canonical().lane(0)
        };
        for (units, side) in (-2..6i64).flat_map(|units| [(units, 0), (units + 1, -1)]) {
            for lower in [-64 << LIMB_BITS, 0, 64i64 << LIMB_BITS] {
                let mut limbs = [lower as u64; N];
                limbs[N - 1] = ((units << lift_shift(F::P)) + side) as u64;
                let value = Lanes::<F, N>::splat(&limbs);
                let lifted = lift(value).carry();
                assert!(lifted.lane(0)[N - 1] < F::P[N - 1] / 10 * 37, "{limbs:x?} is lifted out of bounds");
                assert_eq!(element(lifted), element(value));
            }
        }
    }

    #[test]
    fn a_lift_keeps_the_value_and_bounds_it() {
        if available() {
            check_lift::<ark_bn254::Fq, 5>();
            check_lift::<ark_bls12_381::Fq, 8>();
        }
    }
}
