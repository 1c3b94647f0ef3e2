//! Two lanes of NEON, which every 64-bit Arm processor has. It is tested under emulation, and has never been timed.

use std::arch::aarch64::*;

use bytemuck::{Pod, Zeroable, must_cast};

use super::pair::Pair;
use super::{Vector, intrinsics};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Neon(float64x2_t);

impl Vector for Neon {
    type Interleaved = Pair<Self>;

    fn available() -> bool {
        std::arch::is_aarch64_feature_detected!("neon")
    }

    #[inline(never)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    intrinsics! {
        fn splat(value: f64) -> Self = Self(vdupq_n_f64(value));
        fn add(self, other: Self) -> Self = Self(vaddq_f64(self.0, other.0));
        fn sub(self, other: Self) -> Self = Self(vsubq_f64(self.0, other.0));
        fn mul(self, other: Self) -> Self = Self(vmulq_f64(self.0, other.0));
        fn mul_add(self, factor: Self, addend: Self) -> Self = Self(vfmaq_f64(addend.0, self.0, factor.0));
        fn floor(self) -> Self = Self(vrndmq_f64(self.0));
        fn and(self, other: Self) -> Self = must_cast(vandq_u64(must_cast(self), must_cast(other)));
        fn or(self, other: Self) -> Self = must_cast(vorrq_u64(must_cast(self), must_cast(other)));
        fn shift_left(self, bits: u32) -> Self = must_cast(vshlq_u64(must_cast(self), vdupq_n_s64(bits.into())));
        fn shift_right(self, bits: u32) -> Self = must_cast(vshlq_u64(must_cast(self), vdupq_n_s64(-i64::from(bits))));
        fn any_negative(self) -> bool = vaddvq_u64(vshrq_n_u64::<63>(must_cast(self))) != 0;
    }

    #[inline(always)]
    unsafe fn load_pair(at: impl Fn(usize) -> *const u64) -> [Self; 2] {
        // SAFETY: the caller vouches for these words.
        unsafe {
            let [even, odd] = [vld1q_f64(at(0).cast()), vld1q_f64(at(1).cast())];
            [Self(vzip1q_f64(even, odd)), Self(vzip2q_f64(even, odd))]
        }
    }

    #[inline(always)]
    unsafe fn store_pair(at: impl Fn(usize) -> *mut u64, [first, second]: [Self; 2]) {
        // SAFETY: the caller vouches for these words.
        unsafe {
            vst1q_f64(at(0).cast(), vzip1q_f64(first.0, second.0));
            vst1q_f64(at(1).cast(), vzip2q_f64(first.0, second.0));
        }
    }

    /// Stable Rust has no intrinsic for it.
    #[inline(always)]
    fn prefetch<T>(_: *const T) {}
}
