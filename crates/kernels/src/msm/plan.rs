//! How an MSM is cut into windows, and the windows into tasks.

use std::ops::Range;

use ark_ff::BigInt;

/// The narrowest window in which the biased digits of every scalar still fit.
const WINDOW_BITS_MIN: usize = 5;

/// Wider windows would save additions only from 2^22 points on, and their buckets fall out of the caches.
const WINDOW_BITS_MAX: usize = 17;

/// With shifted copies of 2 to this power of points, windows of so many bits save a tenth of the additions.
const WIDE_WINDOW_BITS: usize = 20;

/// The most buckets that a thread keeps. A wide window's band has more, and borrows a column for them.
pub(super) const KEPT_BUCKETS_MAX: usize = 1 << (WINDOW_BITS_MAX - 1);

/// Narrow windows are filled side by side, up to about this many buckets, so that few additions in a batch collide.
const TASK_BUCKETS: usize = 1 << 15;

/// In a narrower band, too many additions of a batch would collide.
const BAND_BITS_MIN: usize = 13;

/// The buckets of a wider band would not fit in a column.
const BAND_BITS_MAX: usize = WIDE_WINDOW_BITS - 2;

/// An addition takes about as long as reading so many digits.
const DIGITS_PER_ADDITION: usize = 160;

/// A scalar's bits, cut into windows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Windows {
    pub bits: usize,
    /// The bits that are cut. The last window loses those past `bits`.
    padded_bits: usize,
    pub count: usize,
    /// Whether the scalar is [split](crate::interface::split). Then the other fields are those of each half.
    pub is_split: bool,
}

impl Windows {
    /// Every way to cut `bits` into windows no wider than `window_bits_max`, whose widths differ by at most one.
    pub(crate) fn all(bits: usize, window_bits_max: usize) -> impl Iterator<Item = Self> {
        (bits.div_ceil(window_bits_max)..=bits / WINDOW_BITS_MIN).map(move |count| Self {
            bits,
            padded_bits: bits,
            count,
            is_split: false,
        })
    }

    /// As [`Windows::all`], for the two halves of a scalar of `bits`.
    pub(crate) fn all_split(bits: usize) -> impl Iterator<Item = Self> {
        Self::all(bits.div_ceil(2), WINDOW_BITS_MAX).map(|windows| Self { is_split: true, ..windows })
    }

    /// The ways to cut `bits` into windows of one width, but for the last, that may suit `len` points.
    pub(crate) fn even(bits: usize, len: usize) -> impl Iterator<Item = Self> {
        let width_max = (len.max(1).ilog2() as usize).clamp(WINDOW_BITS_MIN + 3, WINDOW_BITS_MAX);
        (WINDOW_BITS_MIN..=width_max)
            .map(move |width| Self::of_width(bits, width))
            .filter(|windows| windows.span(windows.count - 1).len() >= WINDOW_BITS_MIN)
    }

    /// Windows that are wider than any of those, if they may suit `len` points.
    pub(crate) fn wide(bits: usize, len: usize) -> Option<Self> {
        (len >= 1 << WIDE_WINDOW_BITS).then(|| Self::of_width(bits, WIDE_WINDOW_BITS))
    }

    fn of_width(bits: usize, width: usize) -> Self {
        Self { bits, padded_bits: bits.next_multiple_of(width), count: bits.div_ceil(width), is_split: false }
    }

    /// How many digits a scalar has in each window.
    pub(crate) fn passes(self) -> usize {
        if self.is_split { 2 } else { 1 }
    }

    /// The bits of one window.
    pub(crate) fn span(self, window: usize) -> Range<usize> {
        window * self.padded_bits / self.count..self.bits.min((window + 1) * self.padded_bits / self.count)
    }

    /// Signed digits halve the buckets: the widest window has 2 to this power.
    pub(crate) fn bucket_bits(self) -> usize {
        self.padded_bits.div_ceil(self.count) - 1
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

/// The windows of an MSM, their sets of buckets, and which sets each task fills side by side.
#[derive(Debug)]
pub(crate) struct Plan {
    pub windows: Windows,
    /// Window w adds copy `w / sets` of the points to set `w % sets`. Without copies, each window has its own set.
    pub sets: usize,
    /// Each set is cut into bands of 2 to this power of buckets, and a task fills one band of each of its sets. Threads that
    /// share a set by bands all read its digits, but fold each bucket only once between them.
    band_bits: usize,
    /// The sets of each task, for the first band.
    groups: Vec<Range<usize>>,
}

impl Plan {
    /// The plan without copies that has the fewest additions, with whole scalars unless it `may_split` them.
    pub(crate) fn new(len: usize, bits: usize, may_split: bool, threads: usize) -> Self {
        let all = Windows::all(bits, WINDOW_BITS_MAX).chain(Windows::all_split(bits).filter(|_| may_split));
        let plans = all.map(|windows| Self::shifted(windows, windows.count, threads));
        plans.min_by_key(|plan| plan.additions(len, threads)).expect("a scalar has several windows")
    }

    /// The plan for these windows in so many sets.
    pub(crate) fn shifted(windows: Windows, sets: usize, threads: usize) -> Self {
        // So many that the bands of all sets go round the threads, and evenly if they can.
        let bands_log2 =
            threads.trailing_zeros().saturating_sub(sets.trailing_zeros()).max((threads / sets).max(1).ilog2());
        let set_bits = windows.bucket_bits();
        let band_bits = set_bits.saturating_sub(bands_log2 as usize).clamp(BAND_BITS_MIN, BAND_BITS_MAX).min(set_bits);
        let side_by_side = (TASK_BUCKETS >> band_bits).max(1);
        let groups = sets.div_ceil(side_by_side).next_multiple_of((threads >> (set_bits - band_bits)).max(1)).min(sets);
        let first_set = |group: usize| group * sets / groups;
        Self {
            windows,
            sets,
            band_bits,
            groups: (0..groups).map(|group| first_set(group)..first_set(group + 1)).collect(),
        }
    }

    /// Each task's sets, and its band of their buckets.
    pub(crate) fn tasks(&self) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        let bands = (0..self.bands()).map(|band| band << self.band_bits..(band + 1) << self.band_bits);
        bands.flat_map(|band| self.groups.iter().map(move |sets| (sets.clone(), band.clone())))
    }

    fn bands(&self) -> usize {
        1 << (self.windows.bucket_bits() - self.band_bits)
    }

    /// About how many additions it takes, on all threads together.
    pub(crate) fn additions(&self, len: usize, threads: usize) -> usize {
        let buckets = self.windows.buckets() * self.sets / self.windows.count;
        // Where bands do not share out evenly, threads help each other, and each folds one more task's buckets.
        let helpers = if (self.sets * self.bands()).is_multiple_of(threads) { 0 } else { threads };
        let buckets = buckets + helpers * (buckets / self.groups.len() / self.bands());
        // Folding takes two additions for a bucket, and its first point is only copied, at about half the cost.
        let digits = self.windows.passes() * self.windows.count * len;
        let additions = digits + 3 * buckets / 2 + (self.bands() - 1) * digits / DIGITS_PER_ADDITION;
        // Splitting a scalar and rotating a bucket each cost about an eighth of one.
        if self.windows.is_split { additions + (len + buckets) / 8 } else { additions }
    }

    /// The buckets that the largest task fills.
    pub(crate) fn task_buckets(&self) -> usize {
        self.groups.iter().map(Range::len).max().unwrap_or(0) << self.band_bits
    }
}
