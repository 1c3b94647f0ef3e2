//! The two passes over a batch. Each is a pipeline: while one group is multiplied, its neighbours do other steps in the
//! gaps, a [piece](super::pieces) at a time.

use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1};
use std::hint::black_box;

use super::limbs::{Ripple, Words};
use super::pieces::Pieces;
use super::points::{Fetching, Loading, Offsets, Point, Storing};
use super::slot::{Filling, FindingX, FindingY, Slot, Squaring};
use crate::buffer::{align_stack, prefetch};
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{Modulus, times};
use crate::ifma::vector::{Vector, ifma};
use crate::interface::batch::{Addition, LANES};

/// The pipelines run past a batch's last group, into so many more slots and offsets. Nothing comes of those slots.
pub(super) const SPARE_GROUPS: usize = 3;

/// A batch's points, where each addition finds its two, and what to fetch for the next batch.
pub(super) struct Passes<'a, const W: usize> {
    pub sums: &'a mut [Point<W>],
    pub bases: &'a [Point<W>],
    pub groups: &'a [[Addition; LANES]],
    pub base_groups: usize,
    /// For each group, and then the last group's again for each spare one.
    pub offsets: &'a [Offsets],
    /// One for each group, of the next batch.
    pub later: &'a [Offsets],
    /// Digits that will be read next.
    pub words: &'a [u32],
}

impl<const W: usize> Passes<'_, W> {
    ifma! {
        /// Fills a slot for each group. Even and odd groups each multiply their runs into a product of their own, so
        /// that none waits for the one before. Gives both products, or None if some y may be zero.
        ///
        /// # Safety
        /// The offsets must be those of points in the arrays.
        #[inline(never)]
        pub(super) unsafe fn forward<F: Modulus<N>, const N: usize>(
            &self,
            slots: &mut [Slot<F, N>],
        ) -> Option<[Lanes<F, N>; 2]> {
            align_stack();
            let (mut products, mut lowest_y) = ([Lanes::splat(&F::R); 2], Vector::splat(!0));
            let (mut words, last) = (const { [[[[Vector::ZERO; W]; 2]; 2]; 2] }, self.groups.len() - 1);
            // SAFETY: the caller vouches for the offsets.
            unsafe {
                if const { N <= 5 } {
                    // A short ladder hides too little to pay for the words' way through memory.
                    for index in 0..=last + 1 {
                        if index <= last {
                            self.loading::<N>(index, &mut words[0]).0.run(N);
                            self.filling(index, &words[0], &mut slots[index], &mut lowest_y).run(N);
                        }
                        let mut fetching = self.loading::<N>(index, &mut words[1]).1;
                        if let Some(before) = index.checked_sub(1) {
                            slots[before].multiply(&mut products[before % 2], &mut fetching);
                        }
                    }
                } else {
                    for (index, words) in words.iter_mut().enumerate() {
                        self.loading::<N>(index, words).run(N);
                    }
                    self.filling(0, &words[0], &mut slots[0], &mut lowest_y).run(N);
                    for index in 0..=last {
                        let [slot, next] = slots[index..].first_chunk_mut().expect("there are spare slots");
                        let [even, odd] = &mut words;
                        // Without the box, the compiler makes this choice again for every address.
                        let (newer, older) = black_box(if index % 2 == 0 { (even, odd) } else { (odd, even) });
                        let filling = self.filling((index + 1).min(last), older, next, &mut lowest_y);
                        slot.multiply(&mut products[index % 2], &mut (self.loading::<N>(index + 2, newer), filling));
                    }
                }
            }
            (lowest_y.nonzero() == u8::MAX).then_some(products)
        }

        /// Takes minus the inverses of those products apart, and writes the sums.
        ///
        /// The spare slots' sums go to the last group's targets, before that group's own.
        ///
        /// # Safety
        /// The targets' offsets must be those of points in `sums`.
        #[inline(never)]
        pub(super) unsafe fn backward<F: Modulus<N>, const N: usize>(
            &mut self,
            slots: &mut [Slot<F, N>],
            mut inverses: [Lanes<F, N>; 2],
        ) {
            align_stack();
            let (sums, mut square) = (self.sums.as_mut_ptr(), Lanes::ZERO);
            // The next batch's sources are taken for bases.
            let arrays = [sums.cast_const(), self.bases.as_ptr()];
            for (index, offsets) in self.later.iter().enumerate().rev() {
                let [slot, squared, done] = slots[index..].first_chunk_mut().expect("there are spare slots");
                prefetch(self.words.as_ptr().wrapping_add(self.words.len().min(16 * index)));
                let fetching = Fetching::<N, W, _MM_HINT_T1, 0, 4> { arrays, offsets };
                slot.multiply(&mut inverses[index % 2], &mut (FindingX::new(squared, &square), fetching));

                // SAFETY: the caller vouches for the offsets.
                let mut storing = unsafe { Storing::new(sums, &self.offsets[index + 2], done) };
                let finding_y = FindingY::new(squared, index + 1 < self.base_groups);
                let fetching = Fetching::<N, W, _MM_HINT_T1, 4, 8> { arrays, offsets };
                if const { N > 5 } {
                    (finding_y, (storing.of::<0>(), fetching)).run(N);
                    // The next stores would wait for lines that have left the first-level cache since the forward pass.
                    let (arrays, offsets) = ([arrays[0]], &self.offsets[index + 1]);
                    let targets = Fetching::<N, W, _MM_HINT_T0, 0, 8, 1> { arrays, offsets };
                    (Squaring::new(slot, &mut square), (storing.of::<1>(), targets)).run(N);
                } else {
                    // Five limbs are too few sums to keep the multipliers busy, so two products go in lockstep.
                    ((finding_y, Squaring::new(slot, &mut square)), (storing.of::<0>(), fetching)).run(N);
                    storing.of::<1>().run(N);
                }
            }
            FindingX::new(&mut slots[0], &square).run(N);
            FindingY::new(&mut slots[0], self.base_groups > 0).run(N);
            for index in [1, 0] {
                // SAFETY: as above.
                let mut storing = unsafe { Storing::new(sums, &self.offsets[index], &slots[index]) };
                storing.of::<0>().run(N);
                storing.of::<1>().run(N);
            }
        }
    }

    /// Loads a group, and asks for the next one's points to be in the first-level cache.
    ///
    /// # Safety
    /// The offsets must be those of points in the arrays.
    #[inline(always)]
    unsafe fn loading<'a, const N: usize>(
        &'a self,
        index: usize,
        words: &'a mut Words<W>,
    ) -> (Loading<'a, W>, Fetching<'a, N, W, _MM_HINT_T0, 0, 8>) {
        let has_bases = index.min(self.groups.len() - 1) < self.base_groups;
        let arrays = [self.sums.as_ptr(), if has_bases { self.bases } else { &*self.sums }.as_ptr()];
        let [offsets, next] = self.offsets[index..].first_chunk().expect("there are spare offsets");
        // SAFETY: the caller vouches for the offsets, and a spare group has the last one's array.
        (unsafe { Loading::new(arrays, offsets, words) }, Fetching { arrays, offsets: next })
    }

    #[inline(always)]
    fn filling<'a, F: Modulus<N>, const N: usize>(
        &self,
        index: usize,
        words: &'a Words<W>,
        slot: &'a mut Slot<F, N>,
        lowest_y: &'a mut Vector,
    ) -> Filling<'a, F, N, W> {
        let bounds = const { &[Lanes::<F, N>::constant(times(F::P, 4)), Lanes::<F, N>::constant(F::P)] };
        let subtracts = bytemuck::must_cast::<_, Vector>(self.groups[index]).negative();
        let bound = &bounds[usize::from(index < self.base_groups)];
        Filling { slot, words, subtracts, bound, lowest_y, ripples: [Ripple::NEW; 2] }
    }
}
