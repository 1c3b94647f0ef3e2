//! How an MSM is cut into windows, and the windows into tasks.

use std::ops::Range;

use ark_ff::BigInt;

use super::digits::BLOCK_LEN;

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

/// One thread's share of a step: some windows of some blocks of scalars.
#[derive(Clone, Debug)]
pub(crate) struct Task {
    pub windows: Range<usize>,
    pub blocks: Range<usize>,
}

/// The windows and tasks of an MSM.
#[derive(Debug)]
pub(crate) struct Plan {
    pub windows: Windows,
    pub tasks: Vec<Task>,
}

impl Plan {
    /// The plan in which the busiest thread does the fewest additions.
    pub(crate) fn new(len: usize, bits: usize, threads: usize) -> Self {
        let blocks = len.div_ceil(BLOCK_LEN);
        // Where the windows do not share out evenly, the points are cut into parts too, each with its own buckets.
        let choices = Windows::all(bits, WINDOW_BITS_MAX)
            .flat_map(|windows| (1..=threads.min(blocks).max(1)).map(move |parts| (windows, parts)));
        // Folding takes two additions for a bucket, and its first point is only copied, at about half the cost.
        let cost = |&(windows, parts): &(Windows, usize)| {
            (windows.count * parts).div_ceil(threads) * (len / parts + 3 * windows.buckets() / (2 * windows.count))
        };
        let (windows, parts) = choices.min_by_key(cost).expect("a scalar has several windows");

        // Windows go side by side in as few groups as keep no thread waiting longer.
        let groups_min = windows.count.div_ceil((TASK_BUCKETS >> windows.bucket_bits()).max(1));
        let plans = (groups_min..=windows.count).map(|groups| {
            let tasks = cut(windows.count, groups)
                .flat_map(|group| cut(blocks, parts).map(move |blocks| Task { windows: group.clone(), blocks }));
            Self { windows, tasks: tasks.collect() }
        });
        plans.min_by_key(|plan| plan.turns(threads)).expect("each window can be its own group")
    }

    /// The windows of each step's widest task, summed.
    fn turns(&self, threads: usize) -> usize {
        self.tasks.chunks(threads).filter_map(|step| step.iter().map(|task| task.windows.len()).max()).sum()
    }

    /// The buckets that the largest task fills.
    pub(crate) fn task_buckets(&self) -> usize {
        self.tasks.iter().map(|task| task.windows.len()).max().unwrap_or(0) << self.windows.bucket_bits()
    }
}

/// `0..len` in nearly equal parts.
fn cut(len: usize, parts: usize) -> impl Iterator<Item = Range<usize>> {
    (0..parts).map(move |part| part * len / parts..(part + 1) * len / parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_cover_each_window_of_each_block_once_and_share_out_evenly() {
        for (len, threads) in [0, 5, 3000, 1 << 16, 1 << 21].into_iter().flat_map(|len| (1..40).map(move |t| (len, t)))
        {
            let plan = Plan::new(len, 254, threads);
            let mut visits = vec![vec![0; len.div_ceil(BLOCK_LEN)]; plan.windows.count];
            for task in &plan.tasks {
                visits[task.windows.clone()]
                    .iter_mut()
                    .flat_map(|row| &mut row[task.blocks.clone()])
                    .for_each(|n| *n += 1);
            }
            assert!(visits.concat().iter().all(|&visits| visits == 1), "{len} points, {threads} threads");

            let size = |task: &Task| task.windows.len() * task.blocks.len();
            let longest: usize = plan.tasks.chunks(threads).filter_map(|step| step.iter().map(size).max()).sum();
            assert!(len < 1 << 21 || 4 * longest * threads <= 5 * visits.concat().len(), "{threads} threads");
        }
    }
}
