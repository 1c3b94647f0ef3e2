//! Coordinates on their way from points in memory to lanes, and back.

use std::arch::x86_64::*;

use super::Point;
use super::ordered::read;
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{Modulus, times};
use crate::ifma::transpose::{load_quads, store_quads};
use crate::ifma::vector::{Vector, each};
use crate::interface::batch::{LANES, Term};

/// The terms' x, carried, and their y, loose. `lowest_y` takes the least of it and the lowest limb of the stored y.
#[inline(always)]
pub(super) fn load<F: Modulus<N>, const N: usize, const W: usize>(
    points: &[Point<W>],
    terms: &[Term; LANES],
    lowest_y: &mut Vector,
) -> [Lanes<F, N>; 2] {
    let mut from = const { [std::ptr::null(); LANES] };
    each!(lane in 0..8 => from[lane] = std::ptr::from_ref(&points[read(&terms[lane]).index()]).cast());
    let mut words = const { [[Vector::ZERO; W]; 2] };
    each!(quad in 0..W / 2 => {
        // SAFETY: these four words lie within each point.
        let loaded = unsafe { load_quads(&from, 4 * quad) };
        each!(k in 0..4 => words[(4 * quad + k) / W][(4 * quad + k) % W] = loaded[k]);
    });
    let y = Lanes::from_words(&words[1]);
    *lowest_y = lowest_y.min(y.0[0]);
    // SAFETY: no memory is touched, and the vector backend is only chosen where the instruction exists.
    let negative = unsafe { _mm256_movepi32_mask(bytemuck::must_cast(*terms)) };
    [Lanes::from_words(&words[0]), y.blend(negative, Lanes::p_times::<1>() - y)]
}

/// Stores sums, given a loose x below 4p and a loose -y below 3p.
#[inline(always)]
pub(super) fn store<F: Modulus<N>, const N: usize, const W: usize>(
    [x, minus_y]: [Lanes<F, N>; 2],
    sums: &mut [Point<W>; LANES],
) {
    let y = Lanes::p_times::<3>() - minus_y;
    let words: [[Vector; W]; 2] = [x.reduce::<2>().canonical().to_words(), y.reduce::<2>().canonical().to_words()];
    let (first, mut to) = (sums.as_mut_ptr(), const { [std::ptr::null_mut(); LANES] });
    each!(lane in 0..8 => to[lane] = first.wrapping_add(lane).cast());
    each!(quad in 0..W / 2 => {
        let mut four = const { [Vector::ZERO; 4] };
        each!(k in 0..4 => four[k] = words[(4 * quad + k) / W][(4 * quad + k) % W]);
        // SAFETY: these four words lie within each sum.
        unsafe { store_quads(&to, 4 * quad, four) };
    });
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
    use crate::ifma::modulus::LIMB_BITS;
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
