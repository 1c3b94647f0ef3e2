//! The curve's endomorphism, which multiplies a point's x by β.

use super::limbs::lift;
use super::points::{Point, pack};
use crate::buffer::align_stack;
use crate::ifma::field::{Lanes, Spread};
use crate::ifma::modulus::Modulus;
use crate::ifma::transpose::{load_quads, store_quads};
use crate::ifma::vector::{Vector, each, ifma};

pub(crate) fn rotate<F: Modulus<N>, const N: usize, const W: usize>(points: &mut [Point<W>], beta: F) {
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    unsafe { rotate_all(points, &Spread::<F, N>::new(beta)) }
}

ifma! {
    fn rotate_all<F: Modulus<N>, const N: usize, const W: usize>(points: &mut [Point<W>], beta: &Spread<F, N>) {
        align_stack();
        for group in points.chunks_mut(8) {
            // Spare lanes repeat the last point.
            let (start, last) = (group.as_mut_ptr(), group.len() - 1);
            let (mut from, mut to) = const { ([std::ptr::null(); 8], [std::ptr::null_mut(); 8]) };
            each!(lane in 0..8 => {
                to[lane] = start.wrapping_add(lane.min(last)).cast::<u64>();
                from[lane] = to[lane].cast_const();
            });
            // Six words are read and written as two quads that overlap.
            let mut words = const { [Vector::ZERO; W] };
            each!(quad in 0..W.div_ceil(4) => {
                let first = (4 * quad).min(W - 4);
                // SAFETY: these four words lie within the x of a point of the group.
                words[first..][..4].copy_from_slice(&unsafe { load_quads(&from, first) });
            });
            let words: [Vector; W] = pack(lift(beta.times(&Lanes::from_words(&words))).ripple());
            each!(quad in 0..W.div_ceil(4) => {
                let first = (4 * quad).min(W - 4);
                // SAFETY: as above.
                unsafe { store_quads(&to, first, [words[first], words[first + 1], words[first + 2], words[first + 3]]) };
            });
        }
    }
}
