//! Coordinates on their way from points in memory to lanes, and back.

use std::arch::x86_64::_mm_prefetch;

use super::ordered::{pin, read};
use super::pieces::Pieces;
use super::slot::{Ripple, Slot};
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{LIMB_BITS, LIMB_MASK, Modulus, times};
use crate::ifma::transpose::{load_quads, store_quads};
use crate::ifma::vector::{Vector, each};

pub(super) type Point<const W: usize> = [[u64; W]; 2];

/// For each lane, where its [`TARGET`] and its source lie in their arrays, in bytes.
pub(super) type Offsets = [[u32; 2]; 8];
const TARGET: usize = 0;

/// The words of x and y, of a group's targets and of its sources.
pub(super) type Words<const W: usize> = [[[Vector; W]; 2]; 2];

/// Asks for the points of the lanes from `FROM` to `TO`, as a `HINT` says. In one burst they would fill the processor's
/// queues and stall it.
pub(super) struct Fetching<'a, const N: usize, const W: usize, const HINT: i32, const FROM: usize, const TO: usize> {
    /// That of the targets, and that of the sources.
    pub arrays: [*const Point<W>; 2],
    pub offsets: &'a Offsets,
}

impl<const N: usize, const W: usize, const HINT: i32, const FROM: usize, const TO: usize> Pieces
    for Fetching<'_, N, W, HINT, FROM, TO>
{
    #[inline(always)]
    fn piece(&mut self, k: usize) {
        each!(lane in FROM..TO => each!(half in 0..2 => if (2 * (lane - FROM) + half) * N / (2 * (TO - FROM)) == k {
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
