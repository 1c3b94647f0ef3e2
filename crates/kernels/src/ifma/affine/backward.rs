//! The second pass over a batch: take the inverse apart into slopes, and write the sums.
//!
//! The inverses are negated, and so are the slopes, since y3 = -s (x3 - x1) - y1 takes fewer steps.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::mem::swap;

use super::Slot;
use super::ladder::{Chores, Ladder, Product, pair_of_products};
use super::ordered::read;
use super::points::{Offsets, Point, SOURCE, lift, pack, store};
use crate::ifma::field::Lanes;
use crate::ifma::modulus::Modulus;
use crate::ifma::vector::{Vector, each, ifma};

/// What to fetch for the next batch.
pub(super) struct Ahead<'a, const W: usize> {
    /// Two more than there are groups.
    pub offsets: &'a [Offsets],
    pub bases: &'a [Point<W>],
    pub words: &'a [u32],
}

/// What one turn of the loop leaves for the next.
struct Pending<F, const N: usize> {
    /// x3 and y3 before their lift.
    x: Lanes<F, N>,
    y: Lanes<F, N>,
    /// x3 - x1, rippled.
    run: Lanes<F, N>,
}

ifma! {
    /// Writes the sums, from the last group to the first.
    ///
    /// # Safety
    /// The targets' offsets must be those of points in `sums`.
    #[inline(never)]
    pub(super) unsafe fn run<F: Modulus<N>, const N: usize, const W: usize>(
        sums: &mut [Point<W>],
        offsets: &[Offsets],
        slots: &[Slot<F, N>],
        mut inverses: [Lanes<F, N>; 2],
        ahead: &Ahead<W>,
    ) {
        let [mut inverse, mut other] = inverses.each_mut();
        let mut rungs = [Lanes::ZERO; N];
        let mut pending = Pending { x: Lanes::ZERO, y: Lanes::ZERO, run: Lanes::ZERO };
        let mut nowhere: Point<W> = [[0; W]; 2];
        let (sums, nowhere, len) = (sums.as_mut_ptr(), &raw mut nowhere, offsets.len());
        // A turn works on three groups: it finds x3 for one, y3 for the previous one, and stores y3 for the one before.
        // In the first and last turns some of those do not exist, and their results go to the dummy point `nowhere`.
        for (turn, later) in ahead.offsets.iter().enumerate() {
            let group = len.wrapping_sub(turn + 1);
            let (slot, earlier) = (&slots[group.min(len)], &slots[group.wrapping_add(1).min(len)]);
            let mut targets = [(nowhere, &[[0; 2]; 8]), (nowhere, &[[0; 2]; 8])];
            each!(age in 1..3 => if let Some(offsets) = offsets.get(group.wrapping_add(age)) {
                targets[age - 1] = (sums, offsets);
            });

            let mut storer = Storer::new(&mut pending, earlier, targets);
            let [slope, shorter] = pair_of_products(inverse.get(), [&slot.rise, &slot.dx], &mut storer);
            inverse.set(shorter);
            swap(&mut inverse, &mut other);

            let mut ladder = Ladder::new(slope);
            let minus_x = slot.minus_x.get();
            let mut square = Product::plus(minus_x + minus_x - slot.dx.get());
            let mut height = Product::plus(earlier.minus_y.get());
            each!(rung in 0..N => {
                let factor = ladder.rung();
                height.add(&rungs[rung].get(), read(&pending.run.0[N - 1 - rung]));
                rungs[rung].set(factor);
                if rung + 1 < N {
                    ladder.descend();
                } else {
                    pending.y.set(height.finish());
                }
                each!(lane in 0..8 => if lane * N / 8 == rung { ahead.fetch(sums, later, lane) });
                square.add(&factor, read(&rungs[0].0[N - 1 - rung]));
            });
            ahead.fetch_words(turn);
            pending.x.set(square.finish());
        }
    }
}

impl<const W: usize> Ahead<'_, W> {
    #[inline(always)]
    pub(super) fn fetch(&self, sums: *const Point<W>, offsets: &Offsets, lane: usize) {
        each!(half in 0..2 => {
            let points = if half == SOURCE { self.bases.as_ptr() } else { sums };
            let point = points.wrapping_byte_add(read(&offsets[lane][half]) as usize);
            each!(line in 0..size_of::<Point<W>>().div_ceil(64) => prefetch(point.wrapping_byte_add(64 * line)));
        });
    }

    #[inline(always)]
    pub(super) fn fetch_words(&self, line: usize) {
        prefetch(self.words.as_ptr().wrapping_add(self.words.len().min(16 * line)));
    }
}

#[inline(always)]
fn prefetch<T>(address: *const T) {
    // SAFETY: a prefetch is only a hint, at any address.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

/// Brings the pending x3 and y3 into bounds, and stores them.
struct Storer<'a, F, const N: usize, const W: usize> {
    pending: &'a mut Pending<F, N>,
    /// The slot of the group that x3 belongs to.
    slot: &'a Slot<F, N>,
    /// Where x3 goes, and where y3 does.
    targets: [(*mut Point<W>, &'a Offsets); 2],
    value: Lanes<F, N>,
    words: [Vector; W],
}

impl<'a, F: Modulus<N>, const N: usize, const W: usize> Storer<'a, F, N, W> {
    #[inline(always)]
    fn new(pending: &'a mut Pending<F, N>, slot: &'a Slot<F, N>, targets: [(*mut Point<W>, &'a Offsets); 2]) -> Self {
        Self { pending, slot, targets, value: Lanes::ZERO, words: const { [Vector::ZERO; W] } }
    }

    #[inline(always)]
    fn store(&self, coordinate: usize) {
        let (points, offsets) = self.targets[coordinate];
        // SAFETY: `run` pairs `sums` with offsets that its caller vouches for, and its dummy point with zeros.
        unsafe { store(points, offsets, coordinate, self.words) }
    }
}

impl<F: Modulus<N>, const N: usize, const W: usize> Chores for Storer<'_, F, N, W> {
    #[inline(always)]
    fn chore(&mut self, step: usize) {
        match step {
            0 => self.value = lift(self.pending.y.get()),
            2 => self.value = self.value.ripple(),
            4 => self.words = pack(self.value),
            5 => self.store(1),
            7 => self.value = lift(self.pending.x.get()),
            10 => self.pending.run.set((self.value + self.slot.minus_x.get()).ripple()),
            11 => self.value = self.value.ripple(),
            14 => self.words = pack(self.value),
            16 => self.store(0),
            _ => {}
        }
    }
}
