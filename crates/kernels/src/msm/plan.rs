//! How an MSM is cut into windows, and the windows into tasks.

use std::ops::Range;

use ark_ff::BigInt;

/// The narrowest window in which the biased digits of every scalar still fit.
const WINDOW_BITS_MIN: usize = 5;

/// Wider windows would save additions only from 2^22 points on, and their buckets fall out of the caches.
const WINDOW_BITS_MAX: usize = 17;

/// Narrow windows are filled side by side, up to about this many buckets, so that few additions in a batch collide.
const TASK_BUCKETS: usize = 1 << 15;

/// A scalar's bits, cut into windows whose widths differ by at most one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Windows {
    pub bits: usize,
    pub count: usize,
}

impl Windows {
    /// Every way to cut `bits` into windows no wider than `window_bits_max`.
    pub(crate) fn all(bits: usize, window_bits_max: usize) -> impl Iterator<Item = Self> {
        (bits.div_ceil(window_bits_max)..=bits / WINDOW_BITS_MIN).map(move |count| Self { bits, count })
    }

    /// The bits of one window.
    pub(crate) fn span(self, window: usize) -> Range<usize> {
        window * self.bits / self.count..(window + 1) * self.bits / self.count
    }

    /// Signed digits halve the buckets: the widest window has 2 to this power.
    pub(crate) fn bucket_bits(self) -> usize {
        self.bits.div_ceil(self.count) - 1
    }

    /// The buckets of all windows together.
    pub(crate) fn buckets(self) -> usize {
        (0..self.count).map(|window| 1 << (self.span(window).len() - 1)).sum()
    }

    /// Half of each window. Added to a scalar, it lets each signed digit be read with no carry from the one below.
    pub(crate) fn bias(self) -> BigInt<4> {
        let half = |window| BigInt::one() << (self.span(window).end - 1) as u32;
        (0..self.count).fold(BigInt::zero(), |bias, window| bias | half(window))
    }
}

/// The windows of an MSM, and which of them each task fills side by side.
#[derive(Debug)]
pub(crate) struct Plan {
    pub windows: Windows,
    pub tasks: Vec<Range<usize>>,
}

impl Plan {
    /// The plan with the fewest additions.
    pub(crate) fn new(len: usize, bits: usize, threads: usize) -> Self {
        let cost = |windows: &Windows| {
            // Where windows do not share out evenly, threads help each other, and each folds one more task's buckets.
            let helpers = if windows.count.is_multiple_of(threads) { 0 } else { threads };
            let helper_buckets = windows.buckets() / Self::task_count(*windows, threads);
            // Folding takes two additions for a bucket, and its first point is only copied, at about half the cost.
            windows.count * len + 3 * (windows.buckets() + helpers * helper_buckets) / 2
        };
        let windows = Windows::all(bits, WINDOW_BITS_MAX).min_by_key(cost).expect("a scalar has several windows");
        let tasks = Self::task_count(windows, threads);
        let first_window = |task: usize| task * windows.count / tasks;
        Self { windows, tasks: (0..tasks).map(|task| first_window(task)..first_window(task + 1)).collect() }
    }

    /// The buckets that the largest task fills.
    pub(crate) fn task_buckets(&self) -> usize {
        self.tasks.iter().map(Range::len).max().unwrap_or(0) << self.windows.bucket_bits()
    }

    fn task_count(windows: Windows, threads: usize) -> usize {
        let side_by_side = (TASK_BUCKETS >> windows.bucket_bits()).max(1);
        windows.count.div_ceil(side_by_side).next_multiple_of(threads).min(windows.count)
    }
}
