//! Scalars in lanes: the way from arkworks' layout and back.
//!
//! Arkworks holds x·2^256, and a product of lanes divides by R = 2^255. Sums, and products with a spread factor, keep
//! whatever form they are given, so they take arkworks' words as they are. Other products need one factor in *lane
//! form*, x·R, which is half of arkworks' words.

use std::cell::RefCell;

use super::field::Lanes;
use super::limb::Limb;
use super::modulus::Modulus;
use super::product::Spread;
use super::vector::{Vector, in_lanes};
use super::words;
use crate::buffer::Line;
use crate::element::FourWords;

/// A scalar field: four words in memory, and five limbs in lanes.
pub(super) trait Scalar: FourWords + Modulus<5> {}

impl<F: FourWords + Modulus<5>> Scalar for F {}

pub(super) type Scalars<V, F> = Lanes<V, F, 5>;

/// Scalars in memory, without their ranges.
pub(super) type Kept<V> = [V; 5];

impl<V: Vector, F: Scalar> Scalars<V, F> {
    /// The words of `cells[lane * stride]`, in each lane.
    #[inline(always)]
    pub(super) fn load(cells: &[F], stride: usize) -> Self {
        Self::from_words(words_of(cells, stride), 0)
    }

    /// The reverse of [`Self::load`]. Takes what [`Self::reduce`] takes.
    #[inline(always)]
    pub(super) fn store(self, cells: &mut [F], stride: usize) {
        let start = cells[..=(V::LANES - 1) * stride].as_mut_ptr();
        // SAFETY: the slice reaches to the last lane's scalar, which is four words.
        unsafe { words::store::<V, 4>(|lane| start.add(lane * stride).cast(), self.to_words()) }
    }

    /// As [`Self::load`], but in lane form, and within [`REDUCED`](super::field::REDUCED).
    #[inline(always)]
    pub(super) fn load_halved(cells: &[F], stride: usize) -> Self {
        let words = words_of(cells, stride);
        Self::constant(F::HALF).scale_add(Limb::from_bits(words[0], 1), Self::from_words(words, 1)).carry()
    }
}

#[inline(always)]
fn words_of<V: Vector, F: Scalar>(cells: &[F], stride: usize) -> [V; 4] {
    let start = cells[..=(V::LANES - 1) * stride].as_ptr();
    // SAFETY: the slice reaches to the last lane's scalar, which is four words.
    unsafe { words::load(|lane| start.add(lane * stride).cast()) }
}

/// Spreads each of some factors, for use in all lanes.
pub(super) fn spread_all<V: Vector, F: Scalar>(factors: &[F]) -> Vec<Spread<f64, 5>> {
    let mut spread = Vec::with_capacity(factors.len());
    for factors in factors.chunks(V::LANES) {
        let mut padded = [F::ZERO; 8];
        padded[..factors.len()].copy_from_slice(factors);
        let rows = spread_lanes::<V, F>(&padded);
        spread.extend((0..factors.len()).map(|lane| rows.map(|row| row.map(|limb| limb.lanes()[lane]))));
    }
    spread
}

/// Spreads the first factors, one to a lane.
pub(super) fn spread_lanes<V: Vector, F: Scalar>(factors: &[F]) -> Spread<V, 5> {
    in_lanes!(V, Scalars::<V, F>::load_halved(factors, 1).spread())
}

/// Asks for the cache lines of a vector's scalars from `start` on, which may be past the end.
#[inline(always)]
pub(super) fn prefetch<V: Vector, F>(start: *const F) {
    for line in 0..V::LANES / 2 {
        V::prefetch(start.wrapping_add(2 * line));
    }
}

/// Lends this thread's scratch space, which holds whatever it last held. `work` must not call rayon.
pub(super) fn with_scratch<V: Vector, T>(len: usize, work: impl FnOnce(&mut [Kept<V>]) -> T) -> T {
    thread_local!(static SCRATCH: RefCell<Vec<Line>> = const { RefCell::new(Vec::new()) });
    SCRATCH.with_borrow_mut(|lines| {
        let bytes = len * size_of::<Kept<V>>();
        lines.resize(bytes.div_ceil(size_of::<Line>()).max(lines.len()), bytemuck::Zeroable::zeroed());
        work(bytemuck::cast_slice_mut(&mut bytemuck::must_cast_slice_mut::<_, u8>(lines)[..bytes]))
    })
}
