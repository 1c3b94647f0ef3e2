//! Elements on their way from 64-bit words in memory to limbs in lanes, and back.

use super::field::Lanes;
use super::limb::Limb;
use super::modulus::Modulus;
use super::vector::{Vector, unroll};

/// Reads a number of `W` words from the address that `at` gives for each lane.
///
/// # Safety
/// Those words must be readable.
#[inline(always)]
pub(super) unsafe fn load<V: Vector, const W: usize>(at: impl Fn(usize) -> *const u64) -> [V; W] {
    let mut words: [V; W] = bytemuck::Zeroable::zeroed();
    // SAFETY: the caller vouches for the words.
    unroll!(i in 0..W / 2 => [words[2 * i], words[2 * i + 1]] = unsafe { V::load_pair(|lane| at(lane).add(2 * i)) });
    words
}

/// The reverse of [`load`]. Lanes that share an address must have the same number.
///
/// # Safety
/// Those words must be writable.
#[inline(always)]
pub(super) unsafe fn store<V: Vector, const W: usize>(at: impl Fn(usize) -> *mut u64, words: [V; W]) {
    // SAFETY: the caller vouches for the words.
    unroll!(i in 0..W / 2 => unsafe { V::store_pair(|lane| at(lane).add(2 * i), [words[2 * i], words[2 * i + 1]]) });
}

impl<V: Vector, F: Modulus<N>, const N: usize> Lanes<V, F, N> {
    /// Cuts numbers into limbs that are not negative, leaving out their lowest `skipped` bits.
    #[inline(always)]
    pub(super) fn cut<const W: usize>(words: [V; W], skipped: u32) -> Self {
        let mut lanes = Self::zero();
        unroll!(i in 0..N => {
            let start = skipped + F::BITS * i as u32;
            let bits = if i + 1 < N { F::BITS } else { 64 * W as u32 - start };
            let word = start as usize / 64;
            let mut field = words[word].shift_right(start % 64);
            if start % 64 + bits > 64 {
                field = field.or(words[word + 1].shift_left(64 - start % 64));
            }
            lanes.0[i] = Limb::from_bits(field, bits);
        });
        lanes
    }

    /// As [`Self::cut`], where the caller vouches that the top limbs are no more than that of p.
    #[inline(always)]
    pub(super) fn from_words<const W: usize>(words: [V; W], skipped: u32) -> Self {
        let mut lanes = Self::cut(words, skipped);
        lanes.0[N - 1].max = F::P[N - 1] >> skipped;
        lanes
    }

    /// The words of the representative from 0 to p - 1. Takes what [`Self::reduce`] takes.
    #[inline(always)]
    pub(super) fn to_words<const W: usize>(self) -> [V; W] {
        let rest = self.remainder();
        // Adding zero turns a negative zero into a plain one.
        if rest.0[N - 1].lanes.add(V::splat(0.0)).any_negative() {
            std::hint::cold_path();
            return rest.plus_p_if_negative().join();
        }
        rest.join()
    }

    /// As [`Self::to_words`], a little more slowly, for a value that comes from a secret.
    #[inline(always)]
    pub(super) fn to_words_without_branch<const W: usize>(self) -> [V; W] {
        self.remainder().plus_p_if_negative().join()
    }

    /// The representative from 0 to p - 1, or rarely that less p, carried down.
    #[inline(always)]
    fn remainder(self) -> Self {
        // Taking off a little less than half makes the rounded quotient the floor, unless the value is just below a
        // multiple of p. Then it is one too large. An exact multiple, as zero is, comes out right.
        let (top, p_top) = (self.0[N - 1], F::P[N - 1]);
        assert!(top.size() / p_top < 1 << 10, "the quotient's error may exceed that margin");
        let lowered = top.lanes.sub(V::splat((p_top / 2 - (p_top >> 30)) as f64));
        let quotient = Self::quotient(lowered, (top.size() + p_top / 2).into());
        self.minus_p_times(quotient, p_top).carry_down()
    }

    /// Corrects a [`Self::remainder`].
    #[inline(always)]
    fn plus_p_if_negative(self) -> Self {
        let [_, minus_one_if_negative] = self.0[N - 1].split_down(52);
        let minus_one_if_negative = Limb::new(minus_one_if_negative.lanes, -1, 0);
        self.minus_p_times(minus_one_if_negative, F::P[N - 1] + 2).carry_down()
    }

    /// The same value, with every limb but the top one from 0 to 2^B - 1.
    #[inline(always)]
    pub(super) fn carry_down(mut self) -> Self {
        unroll!(i in 0..N - 1 => {
            let [remainder, quotient] = self.0[i].split_down(F::BITS);
            self.0[i] = remainder;
            self.0[i + 1] = self.0[i + 1] + quotient;
        });
        self
    }

    /// Joins limbs that were carried down. The value must not be negative, and must fit.
    #[inline(always)]
    pub(super) fn join<const W: usize>(self) -> [V; W] {
        Limb::new(self.0[N - 1].lanes, 0, (1 << (64 * W as u32 - F::BITS * (N as u32 - 1))) - 1).debug_check();
        let mut words: [V; W] = bytemuck::Zeroable::zeroed();
        unroll!(i in 0..N => {
            let start = F::BITS * i as u32;
            let word = start as usize / 64;
            let bits = self.0[i].to_bits().and(V::splat_bits((1 << 52) - 1));
            words[word] = words[word].or(bits.shift_left(start % 64));
            if start % 64 + F::BITS > 64 && word + 1 < W {
                words[word + 1] = bits.shift_right(64 - start % 64);
            }
        });
        words
    }
}
