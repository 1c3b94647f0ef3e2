//! Recoding scalars and listing their digits, in lanes.

use std::arch::x86_64::*;

use ark_ff::BigInt;

use super::field::{Columns, Lanes};
use super::modulus::{LIMB_BITS, LIMB_MASK, Modulus, Scalar, limbs_of};
use super::transpose::load_quads;
use super::vector::{Vector, each, ifma};
use crate::buffer::align_stack;
use crate::interface::batch::Addition;
use crate::interface::digits::{Block, RUN_LEN, Window};
use crate::interface::split::{Constants, Splitter};

/// Recodes the scalars that make whole runs, and says how many those are.
pub(crate) fn recode<F: Scalar>(scalars: &[F], bias: BigInt<4>, block: &mut Block) -> usize {
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    unsafe { recode_runs(scalars.as_chunks().0, bias, block) };
    scalars.len() - scalars.len() % RUN_LEN
}

/// As [`Splitter::split`].
pub(crate) fn split<F: Scalar>(scalars: &[F], splitter: &Splitter, block: &mut Block) {
    let (runs, rest) = scalars.as_chunks();
    let mut last = [F::ZERO; RUN_LEN];
    last[..rest.len()].copy_from_slice(rest);
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    unsafe {
        split_runs(runs, 0, &splitter.wide, block);
        if !rest.is_empty() {
            split_runs(&[last], runs.len(), &splitter.wide, block);
        }
    }
}

/// Lists the additions of one window.
pub(crate) fn list(window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>) {
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    unsafe { list_runs(window, first_source, first_target, list) }
}

ifma! {
    fn recode_runs<F: Scalar>(runs: &[[F; RUN_LEN]], bias: BigInt<4>, block: &mut Block) {
        align_stack();
        let bias = Lanes::<F, 5>::splat(&limbs_of(&bias.0));
        for (index, run) in runs.iter().enumerate() {
            let (scalars, mut words) = (load_run(run), [[Vector::ZERO; 4]; 2]);
            each!(group in 0..2 => words[group] = (nearest_zero::<F>(scalars[group]) + bias).carry().to_words());
            store_run(words, index, block);
        }
    }

    fn split_runs<F: Scalar>(runs: &[[F; RUN_LEN]], first: usize, constants: &Constants<5, 3>, block: &mut Block) {
        align_stack();
        for (index, run) in (first..).zip(runs) {
            let (scalars, mut words) = (load_run(run), [[Vector::ZERO; 4]; 2]);
            each!(group in 0..2 => words[group] = halves(Lanes::<F, 5>::from_words(&scalars[group]).0, constants));
            store_run(words, index, block);
        }
    }

    /// The words of a run's two groups of scalars.
    #[inline]
    fn load_run<F: Scalar>(run: &[F; RUN_LEN]) -> [[Vector; 4]; 2] {
        let mut words = [[Vector::ZERO; 4]; 2];
        each!(i in 0..8 => _mm_prefetch::<_MM_HINT_T0>(run.as_ptr().wrapping_add(8 * RUN_LEN + 2 * i).cast()));
        each!(group in 0..2 => {
            let mut scalars = [std::ptr::null(); 8];
            each!(lane in 0..8 => scalars[lane] = (&raw const run[8 * group + lane]).cast());
            // SAFETY: a scalar is four words.
            words[group] = unsafe { load_quads(&scalars, 0) };
        });
        words
    }

    /// Writes two groups' words to the rows of a block, as its run `index`.
    #[inline]
    fn store_run(words: [[Vector; 4]; 2], index: usize, block: &mut Block) {
        let even = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
        let halves = [even, _mm512_add_epi32(even, _mm512_set1_epi32(1))];
        each!(row in 0..8 => {
            let run = _mm512_permutex2var_epi32(words[0][row / 2].0, halves[row % 2], words[1][row / 2].0);
            block[row].as_chunks_mut::<RUN_LEN>().0[index] = bytemuck::must_cast(Vector(run));
        });
    }

    fn list_runs(window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>) {
        let splat = |word: usize| _mm512_set1_epi32(word as i32);
        let load = |run: &[u32; RUN_LEN]| bytemuck::must_cast::<_, Vector>(*run).0;
        let first = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
        let pairs = [first, _mm512_add_epi32(first, splat(8))];
        let lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
        let mut sources = _mm512_add_epi32(splat(first_source), lanes);
        list.reserve(window.low.len());
        let mut len = list.len();
        for (low, high) in window.low.as_chunks().0.iter().zip(window.high.as_chunks().0) {
            let low = _mm512_srlv_epi32(load(low), splat(window.shift));
            let field = _mm512_or_si512(low, _mm512_sllv_epi32(load(high), splat(32 - window.shift)));
            let field = _mm512_and_si512(field, splat((1 << window.bits) - 1));
            let digits = _mm512_sub_epi32(field, splat(1 << (window.bits - 1)));
            let in_band = _mm512_sub_epi32(_mm512_abs_epi32(digits), splat(window.band.start + 1));
            let live = _mm512_cmplt_epu32_mask(in_band, splat(window.band.len()));
            let targets = _mm512_add_epi32(in_band, splat(first_target));
            let signed = _mm512_or_si512(sources, _mm512_and_si512(digits, splat(1 << 31)));
            let kept = (_mm512_maskz_compress_epi32(live, targets), _mm512_maskz_compress_epi32(live, signed));
            each!(half in 0..2 => {
                let additions = _mm512_permutex2var_epi32(kept.0, pairs[half], kept.1);
                // SAFETY: room was reserved for every digit, and `len` counts only those before this run.
                unsafe { _mm512_storeu_si512(list.as_mut_ptr().add(len + 8 * half).cast(), additions) };
            });
            len += live.count_ones() as usize;
            sources = _mm512_add_epi32(sources, splat(RUN_LEN));
        }
        // SAFETY: the first `len` additions are written.
        unsafe { list.set_len(len) };
    }
}

/// The integer from about -p/2 to p/2 that arkworks' words stand for. Loose.
#[inline(always)]
fn nearest_zero<F: Scalar>(words: [Vector; 4]) -> Lanes<F, 5> {
    // The words are x 2^256, so 16 times them, over 2^260, is x. A small x may come out as p + x, which is high.
    let mut columns = Columns::<F, 5>::before_clearing(5);
    columns.add_row(0, Vector::splat(16), &Lanes::from_words(&words));
    each!(i in 0..5 => columns.clear(i));
    let value = columns.finish();
    let high = (Vector::splat(<F as Modulus<5>>::P[4] / 2) - value.0[4]).negative();
    value.blend(high, value - Lanes::p_times::<1>())
}

/// The words of k₁ and then of k₂, each plus the bias, from the limbs of arkworks' words.
#[inline(always)]
fn halves(pieces: [Vector; 5], constants: &Constants<5, 3>) -> [Vector; 4] {
    let ripple =
        |limbs: &mut [Vector; 3]| each!(i in 1..3 => limbs[i] = limbs[i] + limbs[i - 1].shift_right(LIMB_BITS));

    // c₁ and c₂, plus one half, modulo 1.
    let mut fractions = const { [[Vector::ZERO, Vector::ZERO, Vector::new([1 << (LIMB_BITS - 1); 8])]; 2] };
    each!(piece in 0..5 => each!(which in 0..2 => {
        let (weight, below) = &constants.weights[which][piece];
        each!(i in 0..3 => {
            let lower = if i == 0 { *below } else { weight[i - 1] };
            let sum = fractions[which][i].add_low(pieces[piece], Vector::splat(weight[i]));
            fractions[which][i] = sum.add_high(pieces[piece], Vector::splat(lower));
        });
    }));
    each!(which in 0..2 => ripple(&mut fractions[which]));

    let mut words = const { [Vector::ZERO; 4] };
    each!(half in 0..2 => {
        let mut limbs = const { [Vector::ZERO; 3] };
        each!(i in 0..3 => limbs[i] = Vector::splat(constants.offsets[half][i]));
        each!(which in 0..2 => {
            let factor = &constants.factors[half][which];
            add_upper_product(&mut limbs, &fractions[which], factor.complement, &factor.size);
        });
        ripple(&mut limbs);
        // The half is the top 128 of these 156 bits.
        let mask = Vector::splat(LIMB_MASK);
        words[2 * half] = (limbs[0] & mask).shift_right(28) | limbs[1].shift_left(24);
        words[2 * half + 1] = (limbs[1] & mask).shift_right(40) | limbs[2].shift_left(12);
    });
    words
}

/// Adds the upper three limbs of `(fraction ^ complement)·size`.
///
/// It is a function of its own since each level of [`each!`] makes eight copies of the source, whatever its range.
#[inline(always)]
fn add_upper_product(limbs: &mut [Vector; 3], fraction: &[Vector; 3], complement: u64, size: &[u64; 3]) {
    each!(i in 0..3 => {
        let fraction = fraction[i] ^ Vector::splat(complement);
        each!(j in 0..3 => {
            if i + j >= 3 {
                limbs[i + j - 3] = limbs[i + j - 3].add_low(fraction, Vector::splat(size[j]));
            }
            if i + j >= 2 {
                limbs[i + j - 2] = limbs[i + j - 2].add_high(fraction, Vector::splat(size[j]));
            }
        });
    });
}
