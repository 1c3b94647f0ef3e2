//! Some of an MSM's sets of buckets, which one thread starts on and others may join.
//!
//! Threads differ in speed, by half where two share a core, and an MSM lasts as long as its slowest. So a task's
//! blocks are claimed a few at a time, and a thread that is done helps with another's, in buckets of its own.
//!
//! Split scalars take two passes over the points. The second halves are added first, and the buckets are then multiplied
//! by λ, so that the first halves can go into the same buckets. No base has to be multiplied.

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
    /// Counted over all passes.
    next_claim: AtomicUsize,
}

impl<'a, G: Group> Task<'a, G> {
    pub(super) fn new(sets: Range<usize>, all_sets: usize, digits: &'a Digits<G::ScalarField>) -> Self {
        Self { sets, all_sets, digits, next_claim: AtomicUsize::new(0) }
    }

    /// Does blocks until none is unclaimed, and gives each set's sum over those.
    pub(super) fn work(
        &self,
        bases: &[G::Point],
        copy_len: usize,
        kernels: &'static dyn Kernels<G>,
    ) -> Vec<Projective<G>> {
        let (bits, count) = (self.digits.windows().bucket_bits(), self.digits.windows().count);
        let windows = self.windows(copy_len);
        Workspace::borrow(|workspace| {
            let mut buckets = workspace.buckets::<G>(self.sets.len() << bits, bases, kernels);
            // The half whose digits the buckets hold: 1 for the second.
            let mut half = 0;
            while let Some((next_half, blocks)) = self.claim() {
                if next_half < half {
                    buckets.rotate();
                }
                half = next_half;
                for run in self.digits.runs(blocks, TURN_LEN) {
                    for &(window, first) in &windows {
                        let window = half * count + window;
                        self.digits.list(run.clone(), window, first, buckets.queue());
                        if buckets.queue().len() > BATCH_LEN - TURN_LEN / 2 {
                            buckets.advance(self.digits.rows(run.start / BLOCK_LEN + 1, window));
                        }
                    }
                }
            }
            if half == 1 {
                buckets.rotate();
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

    /// About how many scalars nobody has claimed, in all passes together.
    pub(super) fn left(&self) -> usize {
        let claims = self.digits.windows().passes() * self.claims_per_pass();
        claims.saturating_sub(self.next_claim.load(Ordering::Relaxed)) * self.digits.len()
            / self.claims_per_pass().max(1)
    }

    /// Whether another thread would make it end sooner.
    pub(super) fn wants_help(&self) -> bool {
        let windows = self.digits.windows();
        self.left() * (windows.count / self.all_sets) >= POINTS_PER_BUCKET_MIN << windows.bucket_bits()
    }

    /// A half, which is 0 for whole scalars, and some blocks.
    fn claim(&self) -> Option<(usize, Range<usize>)> {
        let claim = self.next_claim.fetch_add(1, Ordering::Relaxed);
        let pass = claim.checked_div(self.claims_per_pass())?;
        let half = self.digits.windows().passes().checked_sub(pass + 1)?;
        let first = claim % self.claims_per_pass() * CLAIM_BLOCKS;
        Some((half, first..first + CLAIM_BLOCKS))
    }

    fn claims_per_pass(&self) -> usize {
        self.digits.len().div_ceil(CLAIM_BLOCKS * BLOCK_LEN)
    }
}
