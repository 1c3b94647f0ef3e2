//! Scalars split into two halves, by the method of Gallant, Lambert and Vanstone. These are not secret.
//!
//! `k = k₁ + λ·k₂`, where λ is what the curve's endomorphism multiplies by. The pairs that give zero form a lattice with a
//! short basis v₁, v₂. The pair (k, 0) is c₁·v₁ + c₂·v₂ for some fractions, and taking the nearest integer off each leaves
//! a pair with half the bits. Only the fractions' parts behind the point matter, and those are sums over the pieces of
//! k's words. So k is never taken out of Montgomery's form.

use ark_ff::PrimeField;
use ruint::aliases::U512;

use super::digits::{BLOCK_LEN, Block};
use crate::element::FourWords;
use crate::element::stored::Stored;

/// In a block, k₂ starts at this bit.
pub(crate) const HALF_BITS: usize = 128;

/// The limbs of [`Splitter::split`] are so narrow that eight products with 32 bits can be added up in a word.
const LIMB_BITS: usize = 28;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const LIMBS: usize = 5;

/// The scalars that go through each loop together.
const RUN_LEN: usize = 128;

/// The constants for splitting a curve's scalars, and for adding a bias to each half.
pub struct Splitter {
    /// For pieces of 32 bits, and limbs of 28.
    narrow: Constants<8, LIMBS>,
    /// For pieces and limbs of 52 bits.
    #[cfg(target_arch = "x86_64")]
    pub(crate) wide: Constants<5, 3>,
}

/// Fractions below one, by limbs, the lowest first. They have at least 12 bits more than a half has.
pub(crate) struct Constants<const PIECES: usize, const LIMBS: usize> {
    /// For c₁ and c₂, and each piece of a scalar's words: what a unit of it adds, and one limb below those.
    pub weights: [[([u64; LIMBS], u64); PIECES]; 2],
    /// For k₁ and k₂: the parts of v₁ and v₂.
    pub factors: [[Factor<LIMBS>; 2]; 2],
    /// For k₁ and k₂: the bias over 2^128, and what makes up for the halves and the signs in the products.
    pub offsets: [[u64; LIMBS]; 2],
}

/// An entry of the lattice's basis, over 2^128.
pub(crate) struct Factor<const LIMBS: usize> {
    pub size: [u64; LIMBS],
    /// A limb of ones if the entry is negative. Then `size` is multiplied by one minus the other fraction.
    pub complement: u64,
}

impl<const PIECES: usize, const LIMBS: usize> Constants<PIECES, LIMBS> {
    fn new<G: Stored>(piece_bits: usize, limb_bits: usize, bias: U512) -> Self {
        let (order, mask) = (U512::from_limbs_slice(&G::ScalarField::MODULUS.0), (1 << limb_bits) - 1);
        let fraction = |numerator: U512, denominator: U512| {
            let scaled = (numerator << ((LIMBS + 1) * limb_bits)) / denominator;
            let limb = |index: usize| (scaled >> (index * limb_bits)).as_limbs()[0] & mask;
            (std::array::from_fn(|index| limb(index + 1)), limb(0))
        };

        // The determinant is the order r, so c₁ = k·n22 / r and c₂ = -k·n12 / r. A sign of `true` is plus.
        let [n11, n12, n21, n22] = G::SCALAR_DECOMP_COEFFS;
        let weights = [n22, (!n12.0, n12.1)].map(|(is_positive, size)| {
            let size = G::ScalarField::from(size);
            let entry = if is_positive { size } else { -size };
            std::array::from_fn(|piece| {
                let words =
                    *(U512::ONE << (piece * piece_bits)).as_limbs().first_chunk().expect("there are four words");
                let unit = G::ScalarField::from_montgomery_words(words).expect("a piece's unit is below the order");
                fraction(U512::from_limbs_slice(&(unit * entry).into_bigint().0), order)
            })
        });

        let whole = U512::ONE << HALF_BITS;
        let integer = |(is_positive, size): (bool, ark_ff::BigInt<4>)| (is_positive, U512::from_limbs_slice(&size.0));
        let columns = [[n11, n21].map(integer), [n12, n22].map(integer)];
        let factor = |(is_positive, size)| Factor {
            size: fraction(size, whole).0,
            complement: if is_positive { 0 } else { mask },
        };
        // The fractions are one half too large. Another half puts the sum midway between two integers, for rounding.
        let offset = |[(_, first), (_, second)]: [(bool, U512); 2]| {
            fraction(bias + bias + U512::ONE - first - second, whole + whole).0
        };
        Self { weights, factors: columns.map(|column| column.map(factor)), offsets: columns.map(offset) }
    }
}

impl Splitter {
    /// The bias must bring every half into 128 bits.
    pub(crate) fn new<G: Stored>(bias: ark_ff::BigInt<4>) -> Self {
        let bias = U512::from_limbs_slice(&bias.0);
        Self {
            narrow: Constants::new::<G>(32, LIMB_BITS, bias),
            #[cfg(target_arch = "x86_64")]
            wide: Constants::new::<G>(52, 52, bias),
        }
    }

    /// Writes each scalar's halves, each plus the bias, to a block. Zeros fill the last run.
    ///
    /// These are plain loops, and are always inlined, so that the compiler puts them into the caller's lanes.
    #[inline(always)]
    pub(crate) fn split<F: FourWords>(&self, scalars: &[F], block: &mut Block) {
        let (mut pieces, mut fractions) = ([[0; RUN_LEN]; 8], [[[0; RUN_LEN]; LIMBS]; 2]);
        for (start, run) in (0..BLOCK_LEN).step_by(RUN_LEN).zip(scalars.chunks(RUN_LEN)) {
            if run.len() < RUN_LEN {
                pieces = [[0; RUN_LEN]; 8];
            }
            for (i, scalar) in (0..RUN_LEN).zip(run) {
                for (index, word) in scalar.montgomery_words().into_iter().enumerate() {
                    pieces[2 * index][i] = word;
                    pieces[2 * index + 1][i] = word >> 32;
                }
            }
            for (which, fractions) in fractions.iter_mut().enumerate() {
                self.find_fractions(which, &pieces, fractions);
            }
            for (half, rows) in block.as_chunks_mut().0.iter_mut().enumerate() {
                self.find_half(half, &fractions, rows, start);
            }
        }
    }

    /// c₁ or c₂, plus one half, modulo 1. Only the low 32 bits of a piece count.
    #[inline(always)]
    fn find_fractions(&self, which: usize, pieces: &[[u64; RUN_LEN]; 8], fractions: &mut [[u64; RUN_LEN]; LIMBS]) {
        let mut sums = [0; RUN_LEN];
        for limb in 0..=LIMBS {
            let weights =
                self.narrow.weights[which].map(|(limbs, below)| if limb == 0 { below } else { limbs[limb - 1] });
            let half = if limb == LIMBS { 1 << (LIMB_BITS - 1) } else { 0 };
            for i in 0..RUN_LEN {
                sums[i] = (sums[i] >> LIMB_BITS) + half;
                for (pieces, weight) in pieces.iter().zip(weights) {
                    sums[i] += narrow_product(pieces[i], weight);
                }
                fractions[limb.saturating_sub(1)][i] = sums[i] & LIMB_MASK;
            }
        }
    }

    /// Writes k₁ or k₂, plus the bias, to its rows from `start` on.
    #[inline(always)]
    fn find_half(
        &self,
        half: usize,
        fractions: &[[[u64; RUN_LEN]; LIMBS]; 2],
        rows: &mut [[u32; BLOCK_LEN]; 4],
        start: usize,
    ) {
        for i in 0..RUN_LEN {
            // Column j is worth limb j - 1. The products below the first add less than 2^-136.
            let mut columns = [0; LIMBS + 1];
            for (factor, fractions) in self.narrow.factors[half].iter().zip(fractions) {
                for j in 0..LIMBS {
                    for k in 0..LIMBS {
                        if j + k + 1 >= LIMBS {
                            columns[j + k + 1 - LIMBS] +=
                                narrow_product(fractions[j][i] ^ factor.complement, factor.size[k]);
                        }
                    }
                }
            }
            let (mut limbs, mut sum) = ([0; LIMBS], columns[0]);
            for limb in 0..LIMBS {
                sum = (sum >> LIMB_BITS) + columns[limb + 1] + self.narrow.offsets[half][limb];
                limbs[limb] = sum & LIMB_MASK;
            }
            // The half is the top 128 bits of those, and each of its rows lies within two limbs.
            for (index, row) in rows.iter_mut().enumerate() {
                let shift = LIMBS * LIMB_BITS - HALF_BITS + (32 - LIMB_BITS) * index;
                row[start + i] = ((limbs[index + 1] << LIMB_BITS | limbs[index]) >> shift) as u32;
            }
        }
    }
}

/// The product of the low 32 bits of each, which is one instruction in lanes.
#[inline(always)]
fn narrow_product(a: u64, b: u64) -> u64 {
    u64::from(a as u32) * u64::from(b as u32)
}
