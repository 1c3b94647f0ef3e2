//! Coordinates on their way from points in memory to lanes, and back.

use std::arch::x86_64::_mm_prefetch;

use super::limbs::{Ripple, Words};
use super::ordered::{pin, read};
use super::pieces::Pieces;
use super::slot::Slot;
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{LIMB_BITS, Modulus};
use crate::ifma::transpose::{load_quads, store_quads};
use crate::ifma::vector::{Vector, each};

pub(super) type Point<const W: usize> = [[u64; W]; 2];

/// For each lane, where its [`TARGET`] and its source lie in their arrays, in bytes.
pub(super) type Offsets = [[u32; 2]; 8];
const TARGET: usize = 0;

/// Asks for the points of the lanes from `FROM` to `TO`, as a `HINT` says. In one burst they would fill the processor's
/// queues and stall it.
pub(super) struct Fetching<
    'a,
    const N: usize,
    const W: usize,
    const HINT: i32,
    const FROM: usize,
    const TO: usize,
    const ARRAYS: usize = 2,
> {
    /// That of the targets, and that of the sources if they are wanted too.
    pub arrays: [*const Point<W>; ARRAYS],
    pub offsets: &'a Offsets,
}

impl<const N: usize, const W: usize, const HINT: i32, const FROM: usize, const TO: usize, const ARRAYS: usize> Pieces
    for Fetching<'_, N, W, HINT, FROM, TO, ARRAYS>
{
    #[inline(always)]
    fn piece(&mut self, k: usize) {
        each!(lane in FROM..TO => each!(half in 0..ARRAYS => if (2 * (lane - FROM) + half) * N / (2 * (TO - FROM)) == k {
            let point = self.arrays[half].wrapping_byte_add(read(&self.offsets[lane][half]) as usize);
            each!(line in 0..size_of::<Point<W>>().div_ceil(64) => {
                // SAFETY: a prefetch is only a hint, at any address.
                unsafe { _mm_prefetch::<HINT>(point.wrapping_byte_add(64 * line).cast()) };
            });
        }));
    }
}

/// Moves a group's points into lanes, four words in each piece.
pub(super) struct Loading<'a, const W: usize> {
    arrays: [*const Point<W>; 2],
    offsets: &'a Offsets,
    words: &'a mut Words<W>,
}

impl<'a, const W: usize> Loading<'a, W> {
    /// # Safety
    /// The offsets must be those of points in the arrays of the targets and of the sources, which must outlive this.
    #[inline(always)]
    pub(super) unsafe fn new(arrays: [*const Point<W>; 2], offsets: &'a Offsets, words: &'a mut Words<W>) -> Self {
        Loading { arrays, offsets, words }
    }
}

impl<const W: usize> Pieces for Loading<'_, W> {
    #[inline(always)]
    fn piece(&mut self, k: usize) {
        if k >= W {
            return;
        }
        let (half, first, mut from) = (k / (W / 2), k % (W / 2) * 4, const { [std::ptr::null(); 8] });
        let points = self.arrays[half];
        each!(lane in 0..8 => from[lane] = points.wrapping_byte_add(read(&self.offsets[lane][half]) as usize).cast());
        // SAFETY: the caller of `new` vouches for the points, and these four words lie within each.
        let loaded = unsafe { load_quads(&from, first) };
        each!(j in 0..4 => self.words[half][(first + j) / W][(first + j) % W] = loaded[j]);
    }
}

/// Stores a slot's sum as each lane's target. Where lanes share a target, all of its words are the last lane's.
pub(super) struct Storing<'a, F, const N: usize, const W: usize> {
    points: *mut Point<W>,
    offsets: &'a Offsets,
    slot: &'a Slot<F, N>,
    ripple: Ripple,
    rippled: Lanes<F, N>,
    words: [[Vector; W]; 2],
}

impl<'a, F: Modulus<N>, const N: usize, const W: usize> Storing<'a, F, N, W> {
    /// # Safety
    /// The targets' offsets must be those of points in the array, which must outlive this, and have no other user.
    #[inline(always)]
    pub(super) unsafe fn new(points: *mut Point<W>, offsets: &'a Offsets, slot: &'a Slot<F, N>) -> Self {
        Storing {
            points,
            offsets,
            slot,
            ripple: Ripple::NEW,
            rippled: Lanes::ZERO,
            words: const { [[Vector::ZERO; W]; 2] },
        }
    }
}

impl<F: Modulus<N>, const N: usize, const W: usize> Storing<'_, F, N, W> {
    /// The pieces for x, if `COORDINATE` is 0. Those for y must follow.
    #[inline(always)]
    pub(super) fn of<const COORDINATE: usize>(&mut self) -> impl Pieces {
        Coordinate::<F, N, W, COORDINATE>(self)
    }
}

struct Coordinate<'a, 'b, F, const N: usize, const W: usize, const COORDINATE: usize>(&'a mut Storing<'b, F, N, W>);

impl<F: Modulus<N>, const N: usize, const W: usize, const COORDINATE: usize> Pieces
    for Coordinate<'_, '_, F, N, W, COORDINATE>
{
    /// The coordinate is rippled, then joined into words, and the quads that it completes come last.
    #[inline(always)]
    fn piece(&mut self, k: usize) {
        let Storing { points, offsets, slot, ripple, rippled, words } = &mut *self.0;
        let words_of_one = &mut words[COORDINATE];
        each!(i in 0..N => if i / 2 == k {
            rippled.0[i] = ripple.next(i, read(&slot.sum()[COORDINATE].0[i]));
            each!(word in 0..W => if ((64 * word + 63) / LIMB_BITS).min(N - 1) == i {
                words_of_one[word] = pack_word(rippled, word);
                pin(&mut words_of_one[word]);
            });
        });
        each!(quad in 0..W / 2 => if (4 * quad + 3) / W == COORDINATE && k == N - 1 - (W / 2 - 1 - quad) * 2 * COORDINATE {
            let (mut to, mut four) = const { ([std::ptr::null_mut(); 8], [Vector::ZERO; 4]) };
            each!(lane in 0..8 => to[lane] = points.wrapping_byte_add(read(&offsets[lane][TARGET]) as usize).cast());
            each!(j in 0..4 => four[j] = words[(4 * quad + j) / W][(4 * quad + j) % W]);
            // SAFETY: the caller of `new` vouches for the points, and these four words lie within each.
            unsafe { store_quads(&to, 4 * quad, four) };
        });
    }
}

/// Joins rippled limbs into words.
#[inline(always)]
pub(super) fn pack<F: Modulus<N>, const N: usize, const W: usize>(value: Lanes<F, N>) -> [Vector; W] {
    let mut words = const { [Vector::ZERO; W] };
    each!(word in 0..W => words[word] = pack_word(&value, word));
    words
}

/// One of those words. A limb is first shifted to the top of its lane, which drops the junk above it.
#[inline(always)]
fn pack_word<F, const N: usize>(value: &Lanes<F, N>, word: usize) -> Vector {
    let (limb, bit) = (64 * word / LIMB_BITS, 64 * word % LIMB_BITS);
    let low = value.0[limb].shift_left(64 - LIMB_BITS);
    if 2 * LIMB_BITS - bit >= 64 {
        low.shift_right_from(value.0[limb + 1], 64 - LIMB_BITS + bit)
    } else {
        let two_limbs = low.shift_right_from(value.0[limb + 1], LIMB_BITS);
        two_limbs.shift_right_from(value.0[limb + 2], 64 + bit - 2 * LIMB_BITS)
    }
}
