//! Recoding scalars and listing their digits, in lanes.

use ark_ff::BigInt;

use super::product::Divided;
use super::scalars::{Scalar, Scalars, prefetch};
use super::vector::{Vector, in_lanes};
use super::words;
use crate::interface::batch::Addition;
use crate::interface::digits::{Block, RUN_LEN, Window};

/// Recodes the scalars that make whole runs, and says how many those are. The bias is below p.
pub(super) fn recode<V: Vector, F: Scalar>(scalars: &[F], bias: BigInt<4>, block: &mut Block) -> usize {
    assert!(bias < F::MODULUS);
    let runs = scalars.as_chunks::<RUN_LEN>().0;
    in_lanes!(V, {
        // SAFETY: the bias is four words.
        let bias = Scalars::<V, F>::from_words(unsafe { words::load::<V, 4>(|_| bias.0.as_ptr()) }, 0);
        for (index, run) in runs.iter().enumerate() {
            let mut recoded = [[0u64; 4]; RUN_LEN];
            for (cells, recoded) in run.chunks_exact(V::LANES).zip(recoded.chunks_exact_mut(V::LANES)) {
                prefetch::<V, F>(cells.as_ptr().wrapping_add(8 * RUN_LEN));
                // Dividing the lane form by R gives the integer itself, and within a hair of p/2 from zero.
                let value = Scalars::<V, F>::montgomery(Divided::<V, F, 5, 5>(&Scalars::load_halved(cells, 1)));
                let start = recoded.as_mut_ptr();
                // SAFETY: there are four words for each lane.
                unsafe { words::store(|lane| start.add(lane).cast(), (value + bias).carry_down().join::<4>()) };
            }
            let recoded: &[[u32; 8]; RUN_LEN] = bytemuck::must_cast_ref(&recoded);
            for (k, row) in block.iter_mut().enumerate() {
                row.as_chunks_mut::<RUN_LEN>().0[index] = recoded.map(|words| words[k]);
            }
        }
    });
    runs.len() * RUN_LEN
}

/// Lists the additions of one window. These are plain loops, which the compiler puts into lanes.
pub(super) fn list<V: Vector>(window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>) {
    let &Window { low, high, shift, bits, ref band } = window;
    let (lowest, band_len) = (band.start as u32 + 1, band.len() as u32);
    let in_band = move |digit: i32| digit.unsigned_abs().wrapping_sub(lowest);
    let digit = move |(&low, &high): (&u32, &u32)| {
        let field = low >> shift | high << 1 << (31 - shift);
        (field & ((1 << bits) - 1)) as i32 - (1 << (bits - 1))
    };
    let digits = || low.iter().zip(high).map(digit);
    let start = list.len();
    list.resize(start + low.len(), bytemuck::Zeroable::zeroed());
    let listed = &mut list[start..];
    let len = in_lanes!(V, {
        let mut strays = 0u32;
        for (index, (addition, digit)) in listed.iter_mut().zip(digits()).enumerate() {
            let target = (first_target as u32).wrapping_add(in_band(digit));
            *addition = Addition::new(target as usize, first_source + index, digit < 0);
            strays += u32::from(in_band(digit) >= band_len);
        }
        if strays > 0 && (strays as usize) < listed.len() {
            let mut kept = 0;
            for index in 0..listed.len() {
                let addition = listed[index];
                listed[kept] = addition;
                kept += usize::from((addition.target() as u32).wrapping_sub(first_target as u32) < band_len);
            }
        }
        listed.len() - strays as usize
    });
    list.truncate(start + len);
}
