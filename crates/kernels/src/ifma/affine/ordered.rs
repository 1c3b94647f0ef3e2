//! Loads and stores that the compiler must leave where they are.
//!
//! It keeps arithmetic in the order of the source, but gathers plain memory accesses at the top of a loop, and drags
//! what feeds them along. That undoes a pipeline built by hand. Volatile accesses stay put.

use crate::ifma::field::Lanes;
use crate::ifma::modulus::Modulus;
use crate::ifma::vector::{Vector, each};

#[inline(always)]
pub(super) fn read<T: Copy>(place: &T) -> T {
    // SAFETY: a reference is valid to read.
    unsafe { std::ptr::read_volatile(place) }
}

impl<F: Modulus<N>, const N: usize> Lanes<F, N> {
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

/// A constant in every lane, read from memory where it is used, so that it holds no register through the loop.
macro_rules! constant {
    ($limbs:expr) => {
        const { &$crate::ifma::affine::ordered::in_every_lane($limbs) }
    };
}
pub(super) use constant;

pub(super) const fn in_every_lane<const N: usize>(limbs: [u64; N]) -> [Vector; N] {
    let (mut vectors, mut i) = ([Vector::ZERO; N], 0);
    while i < N {
        (vectors[i], i) = (Vector::new([limbs[i]; 8]), i + 1);
    }
    vectors
}

#[inline(always)]
pub(super) fn get<F: Modulus<N>, const N: usize>(limbs: &[Vector; N]) -> Lanes<F, N> {
    let mut lanes = Lanes::ZERO;
    each!(i in 0..N => lanes.0[i] = read(&limbs[i]));
    lanes
}
