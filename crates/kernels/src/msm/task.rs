//! Some of an MSM's sets of buckets, which one thread starts on and others may join.
//!
//! Threads differ in speed, by half where two share a core, and an MSM lasts as long as its slowest. So a task's
//! blocks are claimed a few at a time, and a thread that is done helps with another's, in buckets of its own.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use ark_ec::short_weierstrass::Projective;

use super::buckets::{QUEUE_LEN_MAX, Workspace};
use super::digits::{Digits, Offsets};
use crate::Group;
use crate::interface::Kernels;
use crate::interface::batch::BATCH_LEN;
use crate::interface::digits::BLOCK_LEN;

/// The scalars whose digits are queued at a time. Windows that are filled side by side take turns this often.
const TURN_LEN: usize = 256;
const _: () = assert!(BATCH_LEN + TURN_LEN <= QUEUE_LEN_MAX);

/// The blocks that a thread claims at a time.
const CLAIM_BLOCKS: usize = 2;

/// A helper does half of what is left and then folds its buckets, which pays from this many points a bucket on.
const POINTS_PER_BUCKET_MIN: usize = 4;

pub(super) struct Task<'a, G: Group> {
    pub sets: Range<usize>,
    /// How many sets the whole MSM has.
    all_sets: usize,
    digits: &'a Digits<G::ScalarField>,
    next_block: AtomicUsize,
}

impl<'a, G: Group> Task<'a, G> {
    pub(super) fn new(sets: Range<usize>, all_sets: usize, digits: &'a Digits<G::ScalarField>) -> Self {
        Self { sets, all_sets, digits, next_block: AtomicUsize::new(0) }
    }

    /// Does blocks until none is unclaimed, and gives each set's sum over those.
    pub(super) fn work(
        &self,
        bases: &[G::Point],
        copy_len: usize,
        kernels: &'static dyn Kernels<G>,
    ) -> Vec<Projective<G>> {
        let bits = self.digits.windows().bucket_bits();
        let windows = self.windows(copy_len);
        Workspace::borrow(|workspace| {
            let mut buckets = workspace.buckets::<G>(self.sets.len() << bits, bases, kernels);
            for run in std::iter::from_fn(|| self.claim()).flat_map(|blocks| self.digits.runs(blocks, TURN_LEN)) {
                for &(window, first) in &windows {
                    self.digits.list(run.clone(), window, first, buckets.queue());
                    if buckets.queue().len() > BATCH_LEN - TURN_LEN / 2 {
                        buckets.advance(self.digits.rows(run.start / BLOCK_LEN + 1, window));
                    }
                }
            }
            buckets.weighted_sums(bits)
        })
    }

    /// The windows that add to this task's sets.
    fn windows(&self, copy_len: usize) -> Vec<(usize, Offsets)> {
        let windows = self.digits.windows();
        let own = (0..windows.count).filter(|window| self.sets.contains(&(window % self.all_sets)));
        let offsets = |window: usize| Offsets {
            source: window / self.all_sets * copy_len,
            target: (window % self.all_sets - self.sets.start) << windows.bucket_bits(),
        };
        own.map(|window| (window, offsets(window))).collect()
    }

    /// The scalars that nobody has claimed.
    pub(super) fn left(&self) -> usize {
        self.digits.len().saturating_sub(self.next_block.load(Ordering::Relaxed) * BLOCK_LEN)
    }

    /// Whether another thread would make it end sooner.
    pub(super) fn wants_help(&self) -> bool {
        let windows = self.digits.windows();
        self.left() * (windows.count / self.all_sets) >= POINTS_PER_BUCKET_MIN << windows.bucket_bits()
    }

    fn claim(&self) -> Option<Range<usize>> {
        let first = self.next_block.fetch_add(CLAIM_BLOCKS, Ordering::Relaxed);
        (first * BLOCK_LEN < self.digits.len()).then_some(first..first + CLAIM_BLOCKS)
    }
}
