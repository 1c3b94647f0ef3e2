//! The second factor of a product of limbs, which is used twice.
//!
//! An FMA overwrites one of its operands, and AVX2 has too few registers for a long multiplication. Left to itself, the
//! compiler loads both factors, copies one, and spills to make room: over seven instructions for four operations. With a
//! factor that is read from memory at each use, the load serves as the copy, and the second read is part of its FMA.

use super::limb::Limb;
use super::vector::Vector;

pub(super) trait Operand<V>: Copy {
    fn read(self) -> Limb<V>;
}

/// A limb that the compiler may keep wherever it likes.
impl<V: Vector> Operand<V> for Limb<V> {
    #[inline(always)]
    fn read(self) -> Self {
        self
    }
}

/// A limb that stays in memory, if registers are few.
impl<V: Vector> Operand<V> for &Limb<V> {
    #[inline(always)]
    fn read(self) -> Limb<V> {
        if const { !V::HAS_FEW_REGISTERS } {
            return *self;
        }
        // SAFETY: a reference is valid to read.
        Limb { lanes: unsafe { std::ptr::read_volatile(&self.lanes) }, min: self.min, max: self.max }
    }
}

/// An integer in every lane of the widest vector. AVX2's arithmetic cannot spread one double from memory.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Constant([f64; 8]);

impl Constant {
    /// Each limb times `sign`.
    pub(super) const fn all<const N: usize>(limbs: [i64; N], sign: i64) -> [Self; N] {
        let (mut constants, mut i) = ([Self([0.0; 8]); N], 0);
        while i < N {
            (constants[i], i) = (Self([(sign * limbs[i]) as f64; 8]), i + 1);
        }
        constants
    }

    /// The limbs of several numbers.
    pub(super) const fn table<const N: usize, const M: usize>(numbers: [[i64; N]; M]) -> [[Self; N]; M] {
        let (mut constants, mut k) = ([[Self([0.0; 8]); N]; M], 0);
        while k < M {
            (constants[k], k) = (Self::all(numbers[k], 1), k + 1);
        }
        constants
    }
}

impl<V: Vector> Operand<V> for &Constant {
    #[inline(always)]
    fn read(self) -> Limb<V> {
        const { assert!(size_of::<V>() <= size_of::<Constant>() && align_of::<V>() <= align_of::<Constant>()) };
        let limb = Limb::constant(self.0[0] as i64);
        if const { !V::HAS_FEW_REGISTERS } {
            return limb;
        }
        // SAFETY: a vector is plain data, and a constant is as large and as aligned as one.
        Limb { lanes: unsafe { std::ptr::read_volatile(self.0.as_ptr().cast()) }, ..limb }
    }
}
