//! Eight additions under way, and the steps that they go through in a turn.
//!
//! Bounds are in multiples of p. A term's coordinates are at most 1, a sum's x is below 3.7 and its -y below 3. A
//! product from [`pair_of_products`] is below 7, and any other below 2.

use bytemuck::{Pod, Zeroable};

use super::ladder::pair_of_products;
use super::points::lift;
use crate::ifma::field::{Columns, Lanes};
use crate::ifma::modulus::Modulus;
use crate::ifma::vector::each;

/// The steps come in the order of the methods, and some fields change their meaning on the way.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Slot<F, const N: usize> {
    /// p - x2, loose. From `find_x` on it is x3.
    x: Lanes<F, N>,
    /// y2, loose.
    y: Lanes<F, N>,
    /// x1 - x2, carried. From `find_x` on it is x3 - x2, rippled.
    run: Lanes<F, N>,
    /// Rippled: y2 - y1, then that times the runs before it, and from `find_slope` on the slope.
    rise: Lanes<F, N>,
}

// SAFETY: four arrays of vectors, with no padding.
unsafe impl<F, const N: usize> Zeroable for Slot<F, N> {}
// SAFETY: as above.
unsafe impl<F: Copy + 'static, const N: usize> Pod for Slot<F, N> {}

impl<F: Modulus<N>, const N: usize> Slot<F, N> {
    /// Begins to add a term to a sum, whose y comes negated.
    #[inline(always)]
    pub(super) fn prepare(&mut self, [x1, minus_y1]: [Lanes<F, N>; 2], [x2, y2]: [Lanes<F, N>; 2]) {
        debug_assert!(x1.is_below(4) && minus_y1.is_below(3) && x2.is_below(1) && y2.is_below(2));
        let minus_x2 = Lanes::p_times::<1>() - x2;
        self.x.set(minus_x2);
        self.run.set((x1 + minus_x2).carry());
        self.y.set(y2);
        self.rise.set((minus_y1 + y2).ripple());
    }

    /// Takes `product`, that of the runs before this one, into the rise, and this run into the product.
    #[inline(always)]
    pub(super) fn multiply(&mut self, product: &mut Lanes<F, N>) {
        let [longer, rise] = pair_of_products(product.get(), [&self.run, &self.rise]);
        debug_assert!(longer.is_below(7) && rise.is_below(7));
        product.set(longer);
        self.rise.set(rise.ripple());
    }

    /// Takes minus the inverse of the runs up to this one, and leaves that of those before. The step is the same.
    #[inline(always)]
    pub(super) fn find_slope(&mut self, inverse: &mut Lanes<F, N>) {
        self.multiply(inverse);
    }

    /// x3 = s² - (x1 - x2) - 2 x2, which is from -3.7 to 3 before it is lifted.
    #[inline(always)]
    pub(super) fn find_x(&mut self) {
        let mut square = Columns::before_clearing(N);
        square.start_with_square(&self.rise.get());
        each!(i in 0..N => square.clear(i));
        let minus_x2 = self.x.get();
        let x3 = lift(square.finish() + (minus_x2 + minus_x2 - self.run.get()));
        self.x.set(x3);
        self.run.set((x3 + minus_x2).ripple());
    }

    /// x3 and -y3, loose.
    #[inline(always)]
    pub(super) fn sum(&self) -> [Lanes<F, N>; 2] {
        let minus_y3 = self.run.get().times_plus(&self.rise.get(), self.y.get());
        [self.x.get(), minus_y3]
    }
}
