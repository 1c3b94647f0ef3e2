//! Eight additions under way, and the steps that they go through.
//!
//! Bounds are in multiples of p. A stored coordinate is below 3.7, and that of a base below 1. A product from
//! [`pair_of_products`] is below N + 2, and any other below 2.

use bytemuck::{Pod, Zeroable};

use super::ladder::pair_of_products;
use super::ordered::read;
use super::points::lift;
use crate::ifma::field::{Columns, Lanes};
use crate::ifma::modulus::Modulus;
use crate::ifma::vector::each;

/// The steps come in the order of the methods, and some fields change their meaning on the way. The last steps take
/// `K` slots in lockstep.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Slot<F, const N: usize> {
    /// 4p - x2, loose. From `find_x` on it is x3.
    x: Lanes<F, N>,
    /// -y2, loose.
    minus_y: Lanes<F, N>,
    /// x1 - x2, carried. From `find_x` on it is x3 - x2, rippled.
    run: Lanes<F, N>,
    /// Rippled: y1 - y2, then that times the runs before it, and then minus the slope.
    rise: Lanes<F, N>,
}

// SAFETY: four arrays of vectors, with no padding.
unsafe impl<F, const N: usize> Zeroable for Slot<F, N> {}
// SAFETY: as above.
unsafe impl<F: Copy + 'static, const N: usize> Pod for Slot<F, N> {}

impl<F: Modulus<N>, const N: usize> Slot<F, N> {
    #[inline(always)]
    pub(super) fn prepare(&mut self, [x1, y1]: [Lanes<F, N>; 2], [x2, minus_y2]: [Lanes<F, N>; 2]) {
        let minus_x2 = Lanes::p_times::<4>() - x2;
        self.x.set(minus_x2);
        self.run.set((x1 + minus_x2).carry());
        self.minus_y.set(minus_y2);
        self.rise.set((y1 + minus_y2).ripple());
    }

    /// Multiplies the rise by `chain`, and `chain` by the run.
    ///
    /// Forwards, `chain` is the product of the runs before this one. Backwards, it is minus the inverse of the product
    /// of those and this one, so the rise becomes minus the slope.
    #[inline(always)]
    pub(super) fn multiply(&mut self, chain: &mut Lanes<F, N>) {
        let [longer, rise] = pair_of_products(chain.get(), [&self.run, &self.rise]);
        chain.set(longer);
        self.rise.set(rise.ripple());
    }

    /// x3 = s² - (x1 - x2) - 2 x2, which is from -3.7 to 6 before it is lifted.
    #[inline(always)]
    pub(super) fn find_x<const K: usize>(slots: &mut [Self; K]) {
        let mut squares = const { [Columns::<F, N>::before_clearing(N); K] };
        each!(k in 0..K => squares[k].start_with_square(&slots[k].rise.get()));
        each!(i in 0..N => each!(k in 0..K => squares[k].clear(i)));
        let mut x3 = const { [Lanes::<F, N>::ZERO; K] };
        each!(k in 0..K => {
            let minus_x2 = slots[k].x.get();
            x3[k] = lift(squares[k].finish() + (minus_x2 + minus_x2 - slots[k].run.get()));
        });
        each!(k in 0..K => {
            let minus_x2 = slots[k].x.get();
            slots[k].x.set(x3[k]);
            slots[k].run.set((x3[k] + minus_x2).ripple());
        });
    }

    /// x3, loose.
    #[inline(always)]
    pub(super) fn x(&self) -> Lanes<F, N> {
        self.x.get()
    }

    /// y3, loose, and less than 2 above -y2.
    #[inline(always)]
    pub(super) fn find_y<const K: usize>(slots: &[Self; K]) -> [Lanes<F, N>; K] {
        let mut products = const { [Columns::<F, N>::before_clearing(N); K] };
        let (mut minus_slopes, mut y3) = const { ([Lanes::<F, N>::ZERO; K], [Lanes::<F, N>::ZERO; K]) };
        each!(k in 0..K => {
            minus_slopes[k] = slots[k].rise.get();
            products[k].start_column(N, read(&slots[k].minus_y.0[0]));
        });
        each!(i in 0..N => {
            each!(k in 0..K => {
                // Each limb of -y2 is read just before its column is reached, which spares registers.
                if i + 1 < N {
                    products[k].start_column(N + i + 1, read(&slots[k].minus_y.0[i + 1]));
                }
                products[k].add_row(i, read(&slots[k].run.0[i]), &minus_slopes[k]);
            });
            each!(k in 0..K => products[k].clear(i));
        });
        each!(k in 0..K => y3[k] = products[k].finish());
        y3
    }
}
