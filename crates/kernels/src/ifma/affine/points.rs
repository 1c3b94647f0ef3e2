//! Coordinates on their way from points in memory to lanes, and back.

use super::ordered::read;
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{LIMB_BITS, Modulus, times};
use crate::ifma::transpose::{load_quads, store_quads};
use crate::ifma::vector::{Vector, each};

pub(super) type Point<const W: usize> = [[u64; W]; 2];

/// For each lane, where its [`TARGET`] and its [`SOURCE`] lie in their arrays, in bytes.
pub(super) type Offsets = [[u32; 2]; 8];
pub(super) const TARGET: usize = 0;
pub(super) const SOURCE: usize = 1;

/// Loads each lane's target or source, as carried x and y.
///
/// # Safety
/// The offsets must be those of points in the array.
#[inline(always)]
pub(super) unsafe fn load<F: Modulus<N>, const N: usize, const W: usize>(
    points: *const Point<W>,
    offsets: &Offsets,
    half: usize,
) -> [Lanes<F, N>; 2] {
    let (mut words, mut from) = const { ([[Vector::ZERO; W]; 2], [std::ptr::null(); 8]) };
    each!(lane in 0..8 => from[lane] = points.wrapping_byte_add(read(&offsets[lane][half]) as usize).cast());
    each!(quad in 0..W / 2 => {
        // SAFETY: the caller vouches for the points, and these four words lie within each.
        let loaded = unsafe { load_quads(&from, 4 * quad) };
        each!(k in 0..4 => words[(4 * quad + k) / W][(4 * quad + k) % W] = loaded[k]);
    });
    [Lanes::from_words(&words[0]), Lanes::from_words(&words[1])]
}

/// Stores a loose x and y as each lane's target. Where lanes share a target, all of its words are the last lane's.
///
/// # Safety
/// The offsets must be those of points in the array.
#[inline(always)]
pub(super) unsafe fn store<F: Modulus<N>, const N: usize, const W: usize>(
    points: *mut Point<W>,
    offsets: &Offsets,
    [x, y]: [Lanes<F, N>; 2],
) {
    let words: [[Vector; W]; 2] = [pack(x.ripple()), pack(y.ripple())];
    let mut to = const { [std::ptr::null_mut(); 8] };
    each!(lane in 0..8 => to[lane] = points.wrapping_byte_add(read(&offsets[lane][TARGET]) as usize).cast());
    each!(quad in 0..W / 2 => {
        let mut four = const { [Vector::ZERO; 4] };
        each!(k in 0..4 => four[k] = words[(4 * quad + k) / W][(4 * quad + k) % W]);
        // SAFETY: the caller vouches for the points, and these four words lie within each.
        unsafe { store_quads(&to, 4 * quad, four) };
    });
}

/// Joins rippled limbs into words. A limb is first shifted to the top of its lane, which drops the junk above it.
#[inline(always)]
pub(super) fn pack<F: Modulus<N>, const N: usize, const W: usize>(value: Lanes<F, N>) -> [Vector; W] {
    let mut words = const { [Vector::ZERO; W] };
    each!(word in 0..W => {
        let (limb, bit) = (64 * word / LIMB_BITS, 64 * word % LIMB_BITS);
        let low = value.0[limb].shift_left(64 - LIMB_BITS);
        words[word] = if 2 * LIMB_BITS - bit >= 64 {
            low.shift_right_from(value.0[limb + 1], 64 - LIMB_BITS + bit)
        } else {
            let two_limbs = low.shift_right_from(value.0[limb + 1], LIMB_BITS);
            two_limbs.shift_right_from(value.0[limb + 2], 64 + bit - 2 * LIMB_BITS)
        };
    });
    words
}

/// Brings a loose value from -4p to 14p into 0 to 3.7p, by the multiple of p that its top three bits pick.
#[inline(always)]
pub(super) fn lift<F: Modulus<N>, const N: usize>(mut value: Lanes<F, N>) -> Lanes<F, N> {
    let (table, top) = (const { &lift_table(F::P) }, value.0[N - 1].shift_right(const { lift_shift(F::P) }));
    each!(i in 0..N => value.0[i] = value.0[i] + read(&table[i]).permute(top));
    value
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
