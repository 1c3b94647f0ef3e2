//! Eight lanes of AVX-512F, for the processors that have it without IFMA: Skylake, Cascade Lake and Cooper Lake.

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, must_cast};

use super::avx2::Avx2;
use super::{Vector, intrinsics, unroll};
use crate::buffer::align_stack;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Avx512(__m512d);

/// A method of the closure, since the compiler then builds it with the closure's module: in parallel with the others.
trait WithAvx512<T> {
    unsafe fn with_avx512(self) -> T;
}

impl<T, Work: FnOnce() -> T> WithAvx512<T> for Work {
    #[target_feature(enable = "avx512f")]
    #[inline(never)]
    unsafe fn with_avx512(self) -> T {
        align_stack();
        self()
    }
}

impl Vector for Avx512 {
    type Interleaved = Self;

    fn available() -> bool {
        is_x86_feature_detected!("avx512f")
    }

    #[inline(always)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        // SAFETY: the backend runs only where `available` is true.
        unsafe { work.with_avx512() }
    }

    intrinsics! {
        fn splat(value: f64) -> Self = Self(_mm512_set1_pd(value));
        fn add(self, other: Self) -> Self = Self(_mm512_add_pd(self.0, other.0));
        fn sub(self, other: Self) -> Self = Self(_mm512_sub_pd(self.0, other.0));
        fn mul(self, other: Self) -> Self = Self(_mm512_mul_pd(self.0, other.0));
        fn mul_add(self, factor: Self, addend: Self) -> Self = Self(_mm512_fmadd_pd(self.0, factor.0, addend.0));
        fn floor(self) -> Self = Self(_mm512_roundscale_pd::<{ _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC }>(self.0));
        fn and(self, other: Self) -> Self = must_cast(_mm512_and_si512(must_cast(self), must_cast(other)));
        fn or(self, other: Self) -> Self = must_cast(_mm512_or_si512(must_cast(self), must_cast(other)));
        fn shift_left(self, bits: u32) -> Self =
            must_cast(_mm512_sllv_epi64(must_cast(self), _mm512_set1_epi64(bits.into())));
        fn shift_right(self, bits: u32) -> Self =
            must_cast(_mm512_srlv_epi64(must_cast(self), _mm512_set1_epi64(bits.into())));
        fn any_negative(self) -> bool = _mm512_cmplt_epi64_mask(must_cast(self), _mm512_setzero_si512()) != 0;
    }

    #[inline(always)]
    unsafe fn load_pair(at: impl Fn(usize) -> *const u64) -> [Self; 2] {
        // SAFETY: the caller vouches for these words, and the loads need no alignment.
        unsafe {
            let mut parities = [_mm512_setzero_pd(); 2];
            unroll!(k in 0..2 => {
                let low = _mm256_loadu2_m128d(at(k + 2).cast(), at(k).cast());
                let high = _mm256_loadu2_m128d(at(k + 6).cast(), at(k + 4).cast());
                parities[k] = _mm512_insertf64x4::<1>(_mm512_castpd256_pd512(low), high);
            });
            let [even, odd] = parities;
            [Self(_mm512_unpacklo_pd(even, odd)), Self(_mm512_unpackhi_pd(even, odd))]
        }
    }

    #[inline(always)]
    unsafe fn store_pair(at: impl Fn(usize) -> *mut u64, [first, second]: [Self; 2]) {
        // SAFETY: the caller vouches for these words, and the stores need no alignment.
        unsafe {
            let parities = [_mm512_unpacklo_pd(first.0, second.0), _mm512_unpackhi_pd(first.0, second.0)];
            unroll!(k in 0..2 => {
                _mm256_storeu2_m128d(at(k + 2).cast(), at(k).cast(), _mm512_castpd512_pd256(parities[k]));
                _mm256_storeu2_m128d(at(k + 6).cast(), at(k + 4).cast(), _mm512_extractf64x4_pd::<1>(parities[k]));
            });
        }
    }

    #[inline(always)]
    fn prefetch<T>(address: *const T) {
        Avx2::prefetch(address);
    }
}
