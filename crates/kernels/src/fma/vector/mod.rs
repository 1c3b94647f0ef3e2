//! What the backend needs of an instruction set, and the two macros that all its code is written with.
//!
//! A vector's methods are safe to call only because nothing in this backend runs unless [`Vector::available`] is true.
//! They are always inlined, and are fast only inside [`in_lanes!`], so every function and closure between the two must
//! be inlined as well.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512;
#[cfg(target_arch = "aarch64")]
pub(crate) mod neon;
mod pair;

use bytemuck::Pod;

/// Some lanes of 64 bits, read as doubles or as bits. Arithmetic rounds to nearest, as Rust's always does.
pub(crate) trait Vector: Pod + Send + Sync {
    /// The vector for long chains of products: a [`Pair`](pair::Pair) of these, unless one keeps the processor busy.
    type Interleaved: Vector;

    /// How many lanes there are. It divides 8.
    const LANES: usize = size_of::<Self>() / 8;

    /// Whether [factors](super::operand) are better read from memory than kept in registers. Two vectors in lockstep
    /// share each constant that is loaded, and are slower if they read it.
    const HAS_FEW_REGISTERS: bool = false;

    /// Whether this processor has the instructions.
    fn available() -> bool;

    /// Calls `work` from a function that is compiled for the instructions.
    fn enter<T>(work: impl FnOnce() -> T) -> T;

    fn splat(value: f64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    /// `self * factor + addend`, rounded once.
    fn mul_add(self, factor: Self, addend: Self) -> Self;
    fn floor(self) -> Self;

    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn shift_left(self, bits: u32) -> Self;
    fn shift_right(self, bits: u32) -> Self;
    /// Whether the sign bit of any lane is set.
    fn any_negative(self) -> bool;

    /// Reads two words from the address that `at` gives for each lane.
    ///
    /// # Safety
    /// Those words must be readable.
    unsafe fn load_pair(at: impl Fn(usize) -> *const u64) -> [Self; 2];

    /// The reverse of [`Vector::load_pair`].
    ///
    /// # Safety
    /// Those words must be writable.
    unsafe fn store_pair(at: impl Fn(usize) -> *mut u64, words: [Self; 2]);

    /// Asks for a cache line, at any address.
    fn prefetch<T>(address: *const T);

    #[inline(always)]
    fn splat_bits(bits: u64) -> Self {
        Self::splat(f64::from_bits(bits))
    }

    #[inline(always)]
    fn lanes(&self) -> &[f64] {
        bytemuck::must_cast_slice(std::slice::from_ref(self))
    }
}

/// Runs a block with the instructions of the vector type `$V`.
macro_rules! in_lanes {
    ($V:ident, $work:expr) => {
        $V::enter(
            #[inline(always)]
            || $work,
        )
    };
}
pub(crate) use in_lanes;

/// `for i in 0..to`, unrolled in the source: within 0..8, or 0..15 for a `column`.
/// The limits are constants, and so is `i`.
macro_rules! unroll {
    ($i:ident in 0..$to:expr => $body:expr) => {
        $crate::fma::vector::unroll!(@ $i, $to, $body, 0 1 2 3 4 5 6 7)
    };
    (column $i:ident in 0..$to:expr => $body:expr) => {
        $crate::fma::vector::unroll!(@ $i, $to, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14)
    };
    (@ $i:ident, $to:expr, $body:expr, $($index:literal)*) => {{$(
        // The lints would find faults in the copies that are never run.
        #[allow(non_upper_case_globals, unconditional_panic, arithmetic_overflow, unused_assignments, unused_comparisons, clippy::all)]
        {
            const $i: usize = $index;
            if const { $i < $to } {
                $body;
            }
        }
    )*}};
}
pub(crate) use unroll;

/// Implements methods of [`Vector`] that are one intrinsic on registers.
macro_rules! intrinsics {
    ($(fn $name:ident($($argument:tt)*) -> $output:ty = $body:expr;)*) => {$(
        #[inline(always)]
        fn $name($($argument)*) -> $output {
            // SAFETY: no memory is touched, and the backend runs only where `available` is true.
            unsafe { $body }
        }
    )*};
}
use intrinsics;
