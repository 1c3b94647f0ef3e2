//! Eight 64-bit words in one register, and the two macros that all lane code is written with.
//!
//! The methods here are safe to call only because nothing in this backend runs
//! unless [`available`] returned true. They are always inlined, and are fast only inside an
//! [`ifma!`] function. A closure that is not inlined leaves that function, so prefer [`each!`].

use std::arch::x86_64::*;
use std::ops::{Add, BitAnd, BitOr, BitXor, Sub};

use bytemuck::{Pod, Zeroable};

/// Whether this processor has every instruction that [`ifma!`] functions are compiled with.
pub(crate) fn available() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512ifma")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512cd")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// Compiles the enclosed functions for the instructions that [`available`] checks.
macro_rules! ifma {
    ($($function:item)*) => {$(
        #[target_feature(enable = "avx512f,avx512ifma,avx512vbmi,avx512vbmi2,avx512cd,avx512dq,avx512bw,avx512vl")]
        #[target_feature(enable = "bmi1,bmi2,popcnt")]
        $function
    )*};
}
pub(crate) use ifma;

/// `for i in from..to`, within 0..8, unrolled in the source so that arrays stay in registers.
macro_rules! each {
    ($i:ident in $from:tt..$to:expr => $body:expr) => {
        $crate::ifma::vector::each!(@ $i, $from..$to, $body, 0 1 2 3 4 5 6 7)
    };
    (@ $i:ident, $range:expr, $body:expr, $($index:literal)*) => {{
        let range: std::ops::Range<usize> = $range;
        $({
            let $i = $crate::ifma::vector::index($index);
            if range.start <= $i && $i < range.end {
                $body;
            }
        })*
    }};
}
pub(crate) use each;

/// Hides a constant from the lint that would find it out of bounds in a branch never taken.
#[inline(always)]
pub(crate) const fn index(i: usize) -> usize {
    i
}

/// Calls an intrinsic that works on registers alone.
macro_rules! intrinsic {
    ($intrinsics:expr) => {
        // SAFETY: these touch no memory, and the backend runs only where `available` is true.
        unsafe { $intrinsics }
    };
}

/// Eight 64-bit lanes. Sums and differences wrap, so a lane may be read as signed.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Vector(pub __m512i);

impl Vector {
    pub(crate) const ZERO: Self = Self::new([0; 8]);

    #[inline(always)]
    pub(crate) const fn new(words: [u64; 8]) -> Self {
        bytemuck::must_cast(words)
    }

    #[inline(always)]
    pub(crate) const fn words(self) -> [u64; 8] {
        bytemuck::must_cast(self)
    }

    #[inline(always)]
    pub(crate) fn splat(word: u64) -> Self {
        Self(intrinsic!(_mm512_set1_epi64(word as i64)))
    }

    /// Adds the low 52 bits of `a b`. Only the low 52 bits of each factor count.
    #[inline(always)]
    pub(crate) fn add_low(self, a: Self, b: Self) -> Self {
        Self(intrinsic!(_mm512_madd52lo_epu64(self.0, a.0, b.0)))
    }

    /// Adds the high 52 bits of `a b`. Only the low 52 bits of each factor count.
    #[inline(always)]
    pub(crate) fn add_high(self, a: Self, b: Self) -> Self {
        Self(intrinsic!(_mm512_madd52hi_epu64(self.0, a.0, b.0)))
    }

    #[inline(always)]
    pub(crate) fn shift_left(self, bits: usize) -> Self {
        Self(intrinsic!(_mm512_sllv_epi64(self.0, Self::splat(bits as u64).0)))
    }

    #[inline(always)]
    pub(crate) fn shift_right(self, bits: usize) -> Self {
        Self(intrinsic!(_mm512_srlv_epi64(self.0, Self::splat(bits as u64).0)))
    }

    /// A shift to the right that brings in the lowest bits of `high`.
    #[inline(always)]
    pub(crate) fn shift_right_from(self, high: Self, bits: usize) -> Self {
        Self(intrinsic!(_mm512_shrdv_epi64(self.0, high.0, Self::splat(bits as u64).0)))
    }

    #[inline(always)]
    pub(crate) fn shift_right_signed(self, bits: usize) -> Self {
        Self(intrinsic!(_mm512_srav_epi64(self.0, Self::splat(bits as u64).0)))
    }

    #[inline(always)]
    pub(crate) fn max_signed(self, other: Self) -> Self {
        Self(intrinsic!(_mm512_max_epi64(self.0, other.0)))
    }

    #[inline(always)]
    pub(crate) fn min(self, other: Self) -> Self {
        Self(intrinsic!(_mm512_min_epu64(self.0, other.0)))
    }

    /// A bit for each lane whose top bit is set.
    #[inline(always)]
    pub(crate) fn negative(self) -> u8 {
        intrinsic!(_mm512_movepi64_mask(self.0))
    }

    /// A bit for each lane that is not zero.
    #[inline(always)]
    pub(crate) fn nonzero(self) -> u8 {
        intrinsic!(_mm512_test_epi64_mask(self.0, self.0))
    }

    /// `self`, with the lanes named in `lanes` taken from `other`.
    #[inline(always)]
    pub(crate) fn blend(self, lanes: u8, other: Self) -> Self {
        Self(intrinsic!(_mm512_mask_mov_epi64(self.0, lanes, other.0)))
    }

    /// Lane k of the result is lane `from[k] % 8` of `self`.
    #[inline(always)]
    pub(crate) fn permute(self, from: Self) -> Self {
        Self(intrinsic!(_mm512_permutexvar_epi64(from.0, self.0)))
    }

    /// The even lanes of both in turn, and the odd ones.
    #[inline(always)]
    pub(crate) fn zip(self, other: Self) -> [Self; 2] {
        intrinsic!([Self(_mm512_unpacklo_epi64(self.0, other.0)), Self(_mm512_unpackhi_epi64(self.0, other.0))])
    }

    /// The even pairs of lanes of `self` and then of `other`, and the odd ones.
    #[inline(always)]
    pub(crate) fn unzip_pairs(self, other: Self) -> [Self; 2] {
        let (a, b) = (self.0, other.0);
        intrinsic!([
            Self(_mm512_shuffle_i64x2::<0b10_00_10_00>(a, b)),
            Self(_mm512_shuffle_i64x2::<0b11_01_11_01>(a, b))
        ])
    }

    /// Lane k of the result is lane `from[k] % 16` of `self` followed by `other`.
    #[inline(always)]
    pub(crate) fn permute_with(self, other: Self, from: Self) -> Self {
        Self(intrinsic!(_mm512_permutex2var_epi64(self.0, from.0, other.0)))
    }
}

macro_rules! operator {
    ($name:ident, $method:ident, $intrinsic:ident) => {
        impl $name for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(intrinsic!($intrinsic(self.0, other.0)))
            }
        }
    };
}
operator!(Add, add, _mm512_add_epi64);
operator!(Sub, sub, _mm512_sub_epi64);
operator!(BitAnd, bitand, _mm512_and_si512);
operator!(BitOr, bitor, _mm512_or_si512);
operator!(BitXor, bitxor, _mm512_xor_si512);
