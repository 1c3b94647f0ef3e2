//! Loads and stores that the compiler must leave where they are.
//!
//! It keeps arithmetic in the order of the source, but moves plain memory accesses, and drags along what feeds them.
//! It also parks constants in registers, runs short of those, and spills. Volatile accesses stay put. Where other work
//! comes between a product's rows, it sinks those rows below that work, unless their sums are [pinned](pin).
//!
//! For the same reason arrays in this module start as `const { [x; N] }`. A plain `[x; N]` is a loop to the compiler,
//! which sinks the arithmetic before a loop to below it.

use std::arch::asm;

use crate::ifma::field::Lanes;
use crate::ifma::modulus::Modulus;
use crate::ifma::vector::{Vector, each};

#[inline(always)]
pub(super) fn read<T: Copy>(place: &T) -> T {
    // SAFETY: a reference is valid to read.
    unsafe { std::ptr::read_volatile(place) }
}

#[inline(always)]
pub(super) fn write<T: Copy>(place: &mut T, value: T) {
    // SAFETY: a mutable reference is valid to write.
    unsafe { std::ptr::write_volatile(place, value) }
}

/// Has the vector worked out by this point, and in a register. It takes no instruction.
#[inline(always)]
pub(super) fn pin(vector: &mut Vector) {
    #[target_feature(enable = "avx512f")]
    #[inline]
    fn pinned(mut vector: Vector) -> Vector {
        // SAFETY: the assembly is empty.
        unsafe { asm!("/* {} */", inout(zmm_reg) vector.0, options(nostack, preserves_flags)) };
        vector
    }
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    *vector = unsafe { pinned(*vector) };
}

/// A word in every lane, read here and now. Zen 4 does that faster than it reads a whole vector.
#[inline(always)]
pub(super) fn broadcast(word: &u64) -> Vector {
    Vector::splat(read(word))
}

/// A word in every lane, read from memory where it is used.
macro_rules! constant {
    ($word:expr) => {
        $crate::ifma::affine::ordered::read(const { &$crate::ifma::vector::Vector::new([$word; 8]) })
    };
}
pub(super) use constant;

impl<F: Modulus<N>, const N: usize> Lanes<F, N> {
    /// As `splat`, at compile time.
    pub(super) const fn constant(limbs: [u64; N]) -> Self {
        let (mut vectors, mut i) = ([Vector::ZERO; N], 0);
        while i < N {
            (vectors[i], i) = (Vector::new([limbs[i]; 8]), i + 1);
        }
        Self::new(vectors)
    }

    #[inline(always)]
    pub(super) fn get(&self) -> Self {
        let mut lanes = Self::ZERO;
        each!(i in 0..N => lanes.0[i] = read(&self.0[i]));
        lanes
    }

    #[inline(always)]
    pub(super) fn set(&mut self, lanes: Self) {
        each!(i in 0..N => write(&mut self.0[i], lanes.0[i]));
    }
}
