//! Four lanes of AVX2 with FMA: Intel from Haswell on, and AMD from Zen on.

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, must_cast};

use super::pair::Pair;
use super::{Vector, intrinsics};
use crate::buffer::align_stack;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Avx2(__m256d);

/// A method of the closure, since the compiler then builds it with the closure's module: in parallel with the others.
trait WithAvx2<T> {
    unsafe fn with_avx2(self) -> T;
}

impl<T, Work: FnOnce() -> T> WithAvx2<T> for Work {
    #[target_feature(enable = "avx2,fma")]
    #[inline(never)]
    unsafe fn with_avx2(self) -> T {
        align_stack();
        self()
    }
}

impl Vector for Avx2 {
    type Interleaved = Pair<Self>;

    const HAS_FEW_REGISTERS: bool = true;

    fn available() -> bool {
        is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
    }

    #[inline(always)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        // SAFETY: the backend runs only where `available` is true.
        unsafe { work.with_avx2() }
    }

    intrinsics! {
        fn splat(value: f64) -> Self = Self(_mm256_set1_pd(value));
        fn add(self, other: Self) -> Self = Self(_mm256_add_pd(self.0, other.0));
        fn sub(self, other: Self) -> Self = Self(_mm256_sub_pd(self.0, other.0));
        fn mul(self, other: Self) -> Self = Self(_mm256_mul_pd(self.0, other.0));
        fn mul_add(self, factor: Self, addend: Self) -> Self = Self(_mm256_fmadd_pd(self.0, factor.0, addend.0));
        fn floor(self) -> Self = Self(_mm256_floor_pd(self.0));
        fn and(self, other: Self) -> Self = Self(_mm256_and_pd(self.0, other.0));
        fn or(self, other: Self) -> Self = Self(_mm256_or_pd(self.0, other.0));
        fn shift_left(self, bits: u32) -> Self =
            must_cast(_mm256_sllv_epi64(must_cast(self), _mm256_set1_epi64x(bits.into())));
        fn shift_right(self, bits: u32) -> Self =
            must_cast(_mm256_srlv_epi64(must_cast(self), _mm256_set1_epi64x(bits.into())));
        fn any_negative(self) -> bool = _mm256_movemask_pd(self.0) != 0;
    }

    #[inline(always)]
    unsafe fn load_pair(at: impl Fn(usize) -> *const u64) -> [Self; 2] {
        // SAFETY: the caller vouches for these words, and the loads need no alignment.
        unsafe {
            let even = _mm256_loadu2_m128d(at(2).cast(), at(0).cast());
            let odd = _mm256_loadu2_m128d(at(3).cast(), at(1).cast());
            [Self(_mm256_unpacklo_pd(even, odd)), Self(_mm256_unpackhi_pd(even, odd))]
        }
    }

    #[inline(always)]
    unsafe fn store_pair(at: impl Fn(usize) -> *mut u64, [first, second]: [Self; 2]) {
        // SAFETY: the caller vouches for these words, and the stores need no alignment.
        unsafe {
            _mm256_storeu2_m128d(at(2).cast(), at(0).cast(), _mm256_unpacklo_pd(first.0, second.0));
            _mm256_storeu2_m128d(at(3).cast(), at(1).cast(), _mm256_unpackhi_pd(first.0, second.0));
        }
    }

    #[inline(always)]
    fn prefetch<T>(address: *const T) {
        // SAFETY: a prefetch is only a hint, at any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
    }
}
