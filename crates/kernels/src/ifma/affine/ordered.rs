//! Loads and stores that the compiler must leave where they are.
//!
//! It keeps arithmetic in the order of the source, but moves plain memory accesses, and drags along what feeds them.
//! It also parks constants in registers, runs short of those, and spills. Volatile accesses stay put.
//!
//! For the same reason arrays in this module start as `const { [x; N] }`. A plain `[x; N]` is a loop to the compiler,
//! which sinks the arithmetic before a loop to below it.

use crate::ifma::field::Lanes;
use crate::ifma::modulus::Modulus;
use crate::ifma::vector::{Vector, each};

#[inline(always)]
pub(super) fn read<T: Copy>(place: &T) -> T {
    // SAFETY: a reference is valid to read.
    unsafe { std::ptr::read_volatile(place) }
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
        // SAFETY: a mutable reference is valid to write.
        each!(i in 0..N => unsafe { std::ptr::write_volatile(&mut self.0[i], lanes.0[i]) });
    }
}
