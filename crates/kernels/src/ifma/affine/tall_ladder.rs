//! A [ladder](super::ladder) with one rung for every two limbs: w, w / 2^104, w / 2^208 and so on.
//!
//! Each product then takes two reduction steps of its own, but only half as many rungs are rippled. At eight limbs that
//! is 14 more IFMA for a pair, and 57 fewer other operations.

use super::limbs::Ripple;
use super::ordered::{broadcast, constant, pin, read};
use super::pieces::Pieces;
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{LIMB_BITS, LIMB_MASK, Modulus};
use crate::ifma::vector::{Vector, each};

/// The column sums of a product, for up to eight limbs.
type Sums = [Vector; 10];

/// As [`super::ladder::pair_of_products`], for an even N and a prime whose top limb is short.
///
/// Each rung after the first is below 2p, and adds as much to a product. The first meets the other factor's top limbs,
/// and adds next to nothing. The last two steps add 2p.
#[inline(always)]
pub(super) fn pair_of_products<F: Modulus<N>, const N: usize>(
    factor: Lanes<F, N>,
    others: [&Lanes<F, N>; 2],
    aside: &mut impl Pieces,
) -> [Lanes<F, N>; 2] {
    const { assert!(N % 2 == 1 || F::P[N - 1] * (N as u64 + 3) < 1 << (LIMB_BITS / 2)) };
    let (mut w, mut sums) = (factor.0, const { [[Vector::ZERO; 10]; 2] });
    each!(rung in 0..N / 2 => {
        let mut pairs = const { [[Vector::ZERO; 2]; 2] };
        each!(k in 0..2 => pairs[k] = [read(&others[k].0[N - 2 - 2 * rung]), read(&others[k].0[N - 1 - 2 * rung])]);
        // Each limb is used as soon as it is rippled, and the next rung takes its place, which spares registers.
        let (mut ripple, mut division) = (Ripple::NEW, Division::NONE);
        let mut limb = ripple.next(0, w[0]);
        each!(j in 0..N => {
            each!(k in 0..2 => add_limb(&mut sums[k], j, limb, pairs[k], rung == 0 && j + 1 == N));
            if j + 1 < N {
                limb = ripple.next(j + 1, w[j + 1]);
            }
            if rung + 1 < N / 2 {
                descend::<F, N>(&mut w, j, limb, &mut division);
            }
            if (j + 1).is_multiple_of(N / 2) {
                aside.piece(2 * rung + j / (N / 2));
            }
        });
    });
    [finish(&sums[0]), finish(&sums[1])]
}

/// Adds limb `j` of a rung times two limbs of the other factor. The product of two top limbs has no high half.
#[inline(always)]
fn add_limb(sums: &mut Sums, j: usize, limb: Vector, [lower, upper]: [Vector; 2], are_top: bool) {
    sums[j] = sums[j].add_low(lower, limb);
    sums[j + 1] = sums[j + 1].add_high(lower, limb).add_low(upper, limb);
    if !are_top {
        sums[j + 2] = sums[j + 2].add_high(upper, limb);
    }
    pin(&mut sums[j]);
    pin(&mut sums[j + 1]);
}

/// Part `j` of replacing a rung by the next. `rippled` is the old rung's limb `j + 1`.
#[inline(always)]
fn descend<F: Modulus<N>, const N: usize>(w: &mut [Vector; N], j: usize, rippled: Vector, division: &mut Division) {
    if j == 0 {
        *division = Division::new::<F, N>(w[0], rippled);
        return;
    }
    w[j - 1] = division.limb::<F, N>(j - 1, if j + 1 < N { w[j + 1] } else { Vector::ZERO });
    pin(&mut w[j - 1]);
    if j + 1 == N {
        w[j] = division.limb::<F, N>(j, Vector::ZERO);
        pin(&mut w[j]);
    }
}

#[inline(always)]
fn finish<F: Modulus<N>, const N: usize>(sums: &Sums) -> Lanes<F, N> {
    let division = Division::new::<F, N>(sums[0], sums[1] + sums[0].shift_right(LIMB_BITS));
    let mut product = Lanes::ZERO;
    each!(j in 0..N => product.0[j] = division.limb::<F, N>(j, sums[j + 2]));
    product
}

/// Divides by 2^104 modulo p, which adds less than 2p: 4 N IFMA. The lowest column is moved up by a product with 2^-52, and a
/// multiple m p clears the next.
struct Division {
    lowest: Vector,
    m: Vector,
    carry: Vector,
}

impl Division {
    const NONE: Self = Division { lowest: Vector::ZERO, m: Vector::ZERO, carry: Vector::ZERO };

    /// Takes the two lowest columns, rippled. Neither is negative.
    #[inline(always)]
    fn new<F: Modulus<N>, const N: usize>(lowest: Vector, next: Vector) -> Self {
        let next = next.add_low(lowest, constant!(F::JUMP[0]));
        let m = Vector::ZERO.add_low(next, constant!(F::NEGATED_INVERSE));
        Division { lowest, m, carry: (next + constant!(LIMB_MASK)).shift_right(LIMB_BITS) }
    }

    /// Limb `j` of the quotient, loose, from column `j + 2`.
    #[inline(always)]
    fn limb<F: Modulus<N>, const N: usize>(&self, j: usize, column: Vector) -> Vector {
        let (p, jump) = const { (&F::P, &F::JUMP) };
        let mut sum = if j == 0 { column + self.carry } else { column }.add_high(self.lowest, broadcast(&jump[j]));
        if j + 1 < N {
            sum = sum.add_low(self.lowest, broadcast(&jump[j + 1])).add_low(self.m, broadcast(&p[j + 1]));
        }
        sum.add_high(self.m, broadcast(&p[j]))
    }
}
