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
use super::plan::KEPT_BUCKETS_MAX;
use crate::interface::batch::{BATCH_LEN, LONG_BATCH_LEN};
use crate::interface::digits::BLOCK_LEN;
use crate::interface::form::Adder;
use crate::{Column, Group};

/// The scalars whose digits are queued at a time. Windows that are filled side by side take turns this often.
const TURN_LEN: usize = 256;
const _: () = assert!(LONG_BATCH_LEN + TURN_LEN <= QUEUE_LEN_MAX);

/// With fewer buckets, a long batch loses more to collisions than it saves in inversions.
const BUCKETS_PER_ADDITION_MIN: usize = 16;

/// The blocks that a thread claims at a time.
const CLAIM_BLOCKS: usize = 2;

/// A helper does its share of what is left and then folds its buckets, which pays from this many points a bucket on.
const POINTS_PER_BUCKET_MIN: usize = 1;

pub(super) struct Task<'a, G: Group> {
    pub sets: Range<usize>,
    /// The buckets that it fills in each set. Their number is a power of two.
    band: Range<usize>,
    /// How many sets the whole MSM has.
    all_sets: usize,
    digits: &'a Digits<G::ScalarField>,
    /// Copies of `copy_len` points, end to end.
    bases: &'a [G::Point],
    copy_len: usize,
    adder: &'a Adder<G>,
    /// Counted over all passes.
    next_claim: AtomicUsize,
    /// How many threads have begun on it.
    threads: AtomicUsize,
}

impl<'a, G: Group> Task<'a, G> {
    pub(super) fn new(
        sets: Range<usize>,
        band: Range<usize>,
        all_sets: usize,
        digits: &'a Digits<G::ScalarField>,
        bases: &'a [G::Point],
        copy_len: usize,
        adder: &'a Adder<G>,
    ) -> Self {
        Self { sets, band, all_sets, digits, bases, copy_len, adder, next_claim: 0.into(), threads: 0.into() }
    }

    /// Does blocks until none is unclaimed, and gives each set's sum over those. It calls `on_claim` before each few.
    pub(super) fn work(&self, on_claim: &dyn Fn()) -> Vec<Projective<G>> {
        self.threads.fetch_add(1, Ordering::Relaxed);
        let (bits, count) = (self.band.len().ilog2() as usize, self.digits.windows().count);
        let windows = self.windows();
        let len = self.sets.len() << bits;
        let batch_len = self.adder.kernels.batch_len().min(BATCH_LEN.max(len / BUCKETS_PER_ADDITION_MIN));
        // A bucket takes three scalars' memory at most, and a fourth leaves room for the spares.
        let borrow = || Column::<G::ScalarField>::stale(self.digits.column_len().max(4 * len));
        let mut column = (len > KEPT_BUCKETS_MAX).then(borrow);
        Workspace::borrow(|workspace| {
            let memory = column.as_mut().map(|column| bytemuck::cast_slice_mut(column.bytes_mut()));
            let mut buckets = workspace.buckets_in::<G>(memory, len, self.bases, self.adder);
            // The half whose digits the buckets hold: 1 for the second.
            let mut half = 0;
            while let Some((next_half, blocks)) = self.claim() {
                on_claim();
                if next_half < half {
                    buckets.rotate();
                }
                half = next_half;
                for run in self.digits.runs(blocks, TURN_LEN) {
                    for &(window, first) in &windows {
                        let window = half * count + window;
                        self.digits.list(run.clone(), window, self.band.clone(), first, buckets.queue());
                        if buckets.queue().len() > batch_len - TURN_LEN / 2 {
                            buckets.advance(self.digits.rows(run.start / BLOCK_LEN + 1, window));
                        }
                    }
                }
            }
            if half == 1 {
                buckets.rotate();
            }
            buckets.weighted_sums(bits, self.band.start)
        })
    }

    /// The windows that add to this task's sets.
    fn windows(&self) -> Vec<(usize, Offsets)> {
        let windows = self.digits.windows();
        let own = (0..windows.count).filter(|window| self.sets.contains(&(window % self.all_sets)));
        let offsets = |window: usize| Offsets {
            source: window / self.all_sets * self.copy_len,
            target: (window % self.all_sets - self.sets.start) * self.band.len(),
        };
        own.map(|window| (window, offsets(window))).collect()
    }

    /// About how many scalars nobody has claimed, in all passes together.
    fn left(&self) -> usize {
        let claims = self.digits.windows().passes() * self.claims_per_pass();
        claims.saturating_sub(self.next_claim.load(Ordering::Relaxed)) * self.digits.len()
            / self.claims_per_pass().max(1)
    }

    /// How many of those one more thread would get.
    pub(super) fn share_of_helper(&self) -> usize {
        self.left() / (self.threads.load(Ordering::Relaxed).max(1) + 1)
    }

    /// Whether another thread would make it end sooner.
    pub(super) fn wants_help(&self) -> bool {
        let windows = self.digits.windows();
        self.share_of_helper() * (windows.count / self.all_sets) >= POINTS_PER_BUCKET_MIN * self.band.len()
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
