//! Steps that are cut into pieces, so that those of different groups can take turns.
//!
//! The processor looks only about a hundred vector operations ahead. So it leaves the multipliers idle through any longer
//! stretch of loads, shuffles and carries, and the other units idle through a product.

use crate::ifma::vector::each;

/// A step in as many pieces as an element has limbs.
pub(super) trait Pieces {
    /// Does piece `k`. Each comes once, in order.
    fn piece(&mut self, k: usize);

    /// Does all `count` pieces.
    #[inline(always)]
    fn run(&mut self, count: usize) {
        each!(k in 0..count => self.piece(k));
    }
}

/// Two steps that take turns.
impl<A: Pieces, B: Pieces> Pieces for (A, B) {
    #[inline(always)]
    fn piece(&mut self, k: usize) {
        self.0.piece(k);
        self.1.piece(k);
    }
}
