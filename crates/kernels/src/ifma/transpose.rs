//! Moving numbers between scattered memory and lanes, four words at a time.

use std::arch::x86_64::*;

use super::vector::{Vector, each};

/// The lanes whose words share a vector on their way.
const PAIRS: [[usize; 2]; 4] = [[0, 2], [1, 3], [4, 6], [5, 7]];

/// The last shuffles of [`cross`].
static QUARTERS: [Vector; 2] = [Vector::new([0, 1, 8, 9, 4, 5, 12, 13]), Vector::new([2, 3, 10, 11, 6, 7, 14, 15])];

/// Word k of the result holds, in each lane, the word `offset + k` words after that lane's pointer.
///
/// # Safety
/// Those words must be readable.
#[inline(always)]
pub(crate) unsafe fn load_quads(from: &[*const u64; 8], offset: usize) -> [Vector; 4] {
    let mut pairs = const { [Vector::ZERO; 4] };
    // SAFETY: the caller vouches for these words, and the loads need no alignment.
    unsafe {
        each!(k in 0..4 => {
            let low = _mm512_castsi256_si512(_mm256_loadu_si256(from[PAIRS[k][0]].add(offset).cast()));
            pairs[k] = Vector(_mm512_inserti64x4::<1>(low, _mm256_loadu_si256(from[PAIRS[k][1]].add(offset).cast())));
        });
    }
    let ([a, b], [c, d]) = (pairs[0].zip(pairs[1]), pairs[2].zip(pairs[3]));
    let ([first, third], [second, fourth]) = (a.unzip_pairs(c), b.unzip_pairs(d));
    [first, second, third, fourth]
}

/// The reverse of [`load_quads`].
///
/// # Safety
/// Those words must be writable.
#[inline(always)]
pub(crate) unsafe fn store_quads(to: &[*mut u64; 8], offset: usize, words: [Vector; 4]) {
    // SAFETY: read through a reference. Volatile, or the compiler splits each shuffle in two before the stores.
    let pairs = cross(words, unsafe { std::ptr::read_volatile(&QUARTERS) });
    // SAFETY: the caller vouches for these words, and the stores need no alignment. They are not volatile, since the
    // compiler would pass each `Quad` through the stack.
    unsafe {
        each!(k in 0..4 => {
            _mm256_storeu_si256(to[k].add(offset).cast(), _mm512_castsi512_si256(pairs[k].0));
            _mm256_storeu_si256(to[k + 4].add(offset).cast(), _mm512_extracti64x4_epi64::<1>(pairs[k].0));
        });
    }
}

/// Transposes the four by four words in each half of four vectors.
#[inline(always)]
fn cross([a, b, c, d]: [Vector; 4], [low, high]: [Vector; 2]) -> [Vector; 4] {
    let (even, odd) = (Vector::new([0, 8, 2, 10, 4, 12, 6, 14]), Vector::new([1, 9, 3, 11, 5, 13, 7, 15]));
    let [a, b, c, d] =
        [a.permute_with(b, even), a.permute_with(b, odd), c.permute_with(d, even), c.permute_with(d, odd)];
    [a.permute_with(c, low), b.permute_with(d, low), a.permute_with(c, high), b.permute_with(d, high)]
}
