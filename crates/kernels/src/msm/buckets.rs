//! Pippenger's buckets, filled in batches with no sorting, and then folded.
//!
//! A batch can add only one point to a bucket. A point whose bucket is taken is copied to a *spare*,
//! and the next such point is added to that spare in the same batch. Spares come back as input to
//! the batch after. So a popular bucket turns into a tree of additions, and batches stay full under any skew.
//!
//! Each batch is planned before the one ahead of it is run, so that its points are fetched meanwhile.

use std::mem::{replace, swap};

use ark_ec::short_weierstrass::Projective;
use ark_ff::AdditiveGroup;

use super::Group;
use super::batch::{Addition, Ahead, BATCH_LEN, Batch, LANES, pad, scratch_lines};
use crate::Backend;
use crate::buffer::{Buffer, Line};

/// The most additions that may be queued for one batch.
pub(crate) const QUEUE_LEN_MAX: usize = BATCH_LEN + BATCH_LEN / 4;

/// A batch makes at most one spare for each queued addition and each returning spare.
const SPARES_MAX: usize = 2 * QUEUE_LEN_MAX;

/// The memory that a thread keeps from one task to the next.
#[derive(Default)]
pub(crate) struct Workspace {
    /// Scratch, buckets and spares, together so as to share huge pages.
    lines: Option<Buffer<Line>>,
    lists: Lists,
}

#[derive(Default)]
struct Lists {
    /// For each bucket: zero if no point was planned for it, else the last batch that has one, modulo 255.
    tags: Vec<u8>,
    /// For each bucket: whether it holds a point.
    filled: Vec<bool>,
    /// For each bucket: a spare that has no addition yet. Stale unless `owners` agrees.
    open: Vec<u16>,
    /// The bucket of each spare of the waiting batch.
    owners: Vec<u32>,
    /// The same for the batch before.
    returning: Vec<u32>,
    /// Additions of bases that are not planned yet.
    queue: Vec<Addition>,
    /// Those of them that can go straight into the next batch, and the others.
    ready: Vec<Addition>,
    blocked: Vec<Addition>,
    /// The batch that is waiting to be run.
    waiting: Vec<Addition>,
}

/// Buckets, and the additions on their way into them.
pub(crate) struct Buckets<'a, G: Group> {
    backend: Backend,
    bases: &'a [G::Point],
    /// The buckets, and then two sets of spares that batches use in turn.
    sums: &'a mut [G::Point],
    scratch: &'a mut [Line],
    lists: &'a mut Lists,
    /// How many groups of the waiting batch add bases.
    base_groups: usize,
    /// The tag of the waiting batch.
    tag: u8,
    /// Where the spares of the waiting batch start, and those of the one before.
    spares: [usize; 2],
}

impl Workspace {
    /// `count` empty buckets for sums of `bases`.
    pub(crate) fn buckets<'a, G: Group>(
        &'a mut self,
        count: usize,
        bases: &'a [G::Point],
        backend: Backend,
    ) -> Buckets<'a, G> {
        let (scratch_len, sums_len) = Self::lines::<G>(count);
        self.lines.take_if(|lines| lines.len() < scratch_len + sums_len);
        let lines = self.lines.get_or_insert_with(|| Buffer::zeroed(scratch_len + sums_len));
        let (scratch, sums) = lines.split_at_mut(scratch_len);
        let sums = bytemuck::cast_slice_mut(&mut sums[..sums_len]);

        let lists = &mut self.lists;
        refill(&mut lists.tags, count, 0);
        refill(&mut lists.filled, count, false);
        lists.open.resize(count, 0);
        lists.owners.clear();
        lists.queue.clear();
        lists.waiting.clear();
        Buckets { backend, bases, sums, scratch, lists, base_groups: 0, tag: 1, spares: [count, count + SPARES_MAX] }
    }

    /// Takes and touches the memory for `count` buckets.
    pub(crate) fn warm<G: Group>(&mut self, count: usize) {
        let buckets = self.buckets::<G>(count, &[], Backend::Portable);
        bytemuck::fill_zeroes(buckets.scratch);
        bytemuck::fill_zeroes(buckets.sums);
    }

    /// The lines of scratch, and of buckets and spares.
    pub(crate) fn lines<G: Group>(count: usize) -> (usize, usize) {
        let sums_len = (count + 2 * SPARES_MAX).next_multiple_of(2) * size_of::<G::Point>() / size_of::<Line>();
        (scratch_lines::<G>(usize::MAX), sums_len)
    }
}

fn refill<T: Copy>(list: &mut Vec<T>, len: usize, value: T) {
    list.clear();
    list.resize(len, value);
}

impl<G: Group> Buckets<'_, G> {
    /// Where to put additions of bases to buckets, up to [`QUEUE_LEN_MAX`] of them.
    pub(crate) fn queue(&mut self) -> &mut Vec<Addition> {
        &mut self.lists.queue
    }

    /// Runs the waiting batch, and makes the queue the next one. `words` are fetched meanwhile.
    pub(crate) fn advance(&mut self, words: &[u32]) {
        while self.lists.owners.len() > QUEUE_LEN_MAX {
            let queue = std::mem::take(&mut self.lists.queue);
            self.advance_once(&[]);
            self.lists.queue = queue;
        }
        self.advance_once(words);
    }

    fn advance_once(&mut self, words: &[u32]) {
        self.tag = self.tag % 255 + 1;
        self.sort_queue();
        self.run_waiting(words);

        let lists = &mut *self.lists;
        lists.queue.clear();
        swap(&mut lists.waiting, &mut lists.ready);
        swap(&mut lists.owners, &mut lists.returning);
        lists.owners.clear();
        self.spares.reverse();

        for index in 0..self.lists.blocked.len() {
            let addition = self.lists.blocked[index];
            self.place(addition, |buckets| addition.operand::<G>(buckets.bases));
        }
        pad(&mut self.lists.waiting);
        self.base_groups = self.lists.waiting.len() / LANES;
        self.return_spares();
    }

    /// Takes a bucket for each queued addition that can have one. There is no branch to mispredict.
    fn sort_queue(&mut self) {
        let Lists { tags, queue, ready, blocked, .. } = &mut *self.lists;
        ready.resize(queue.len(), Addition::new(0, 0, false));
        blocked.resize(queue.len(), Addition::new(0, 0, false));
        let (tags, ready_slots, blocked_slots) = (&mut tags[..], &mut ready[..], &mut blocked[..]);
        let mut ready_len = 0;
        for (index, &addition) in queue.iter().enumerate() {
            let tag = replace(&mut tags[addition.target()], self.tag);
            ready_slots[ready_len] = addition;
            blocked_slots[index - ready_len] = addition;
            ready_len += usize::from((tag != 0) & (tag != self.tag));
        }
        ready.truncate(ready_len);
        blocked.truncate(queue.len() - ready_len);
    }

    /// Finds a place for a point that cannot simply be added: its empty bucket, an open spare, or a new spare.
    #[inline(always)]
    fn place(&mut self, addition: Addition, point: impl Fn(&Self) -> G::Point) {
        let (bucket, lists) = (addition.target(), &mut *self.lists);
        if !replace(&mut lists.filled[bucket], true) {
            self.sums[bucket] = point(self);
        } else if lists.owners.get(usize::from(lists.open[bucket])) == Some(&(bucket as u32)) {
            let spare = self.spares[0] + usize::from(replace(&mut lists.open[bucket], u16::MAX));
            lists.waiting.push(Addition::new(spare, addition.source(), addition.subtracts()));
        } else {
            let spare = lists.owners.len();
            lists.open[bucket] = spare as u16;
            lists.owners.push(bucket as u32);
            self.sums[self.spares[0] + spare] = point(self);
        }
    }

    fn return_spares(&mut self) {
        for index in 0..self.lists.returning.len() {
            let addition = Addition::new(self.lists.returning[index] as usize, self.spares[1] + index, false);
            if replace(&mut self.lists.tags[addition.target()], self.tag) == self.tag {
                self.place(addition, |buckets| buckets.sums[addition.source()]);
            } else {
                self.lists.waiting.push(addition);
            }
        }
    }

    fn run_waiting(&mut self, words: &[u32]) {
        pad(&mut self.lists.waiting);
        let Self { bases, sums, scratch, lists, base_groups, .. } = self;
        let (groups, ahead) = (lists.waiting.as_chunks().0, Ahead { additions: &lists.queue, words });
        Batch { sums, bases, groups, base_groups: *base_groups, scratch, ahead }.run::<G>(self.backend);
        lists.waiting.clear();
    }

    /// Finishes every addition. Then gives, for each set of 2^bits buckets, the sum of bucket i times i + 1.
    pub(crate) fn weighted_sums(mut self, bits: usize) -> Vec<Projective<G>> {
        while !(self.lists.queue.is_empty() && self.lists.waiting.is_empty() && self.lists.owners.is_empty()) {
            self.advance(&[]);
        }
        self.base_groups = 0;
        let sets = || (0..self.lists.filled.len()).step_by(1 << bits);
        let sets: Vec<usize> = sets().collect();
        for level in (0..bits).rev() {
            for set in &sets {
                let starts = (level + 1..bits).map(|bit| 1 << bit).chain([0]);
                starts.for_each(|start| self.fold(set + start, 1 << level));
            }
            self.run_waiting(&[]);
        }
        let weighted_sum = |set: usize| {
            let by_bits = (0..bits).rev().fold(Projective::ZERO, |sum, bit| self.plus(sum.double(), set + (1 << bit)));
            self.plus(by_bits, set)
        };
        sets.into_iter().map(weighted_sum).collect()
    }

    /// Adds the `half` buckets after `start + half` to those before it, and leaves them as they were.
    ///
    /// Done to a set again and again, it leaves the total in bucket 0. Done also to each upper half that
    /// it leaves behind, it leaves in bucket 2^j the total of those whose index has bit j.
    fn fold(&mut self, start: usize, half: usize) {
        for start in (start..start + half).step_by(BATCH_LEN / 4) {
            let Lists { filled, waiting, .. } = &mut *self.lists;
            let targets = start..start + half.min(BATCH_LEN / 4);
            let full = |start: usize| filled[start..][..targets.len()].iter().fold(true, |all, filled| all & filled);
            if full(start) && full(start + half) {
                waiting.extend(targets.map(|target| Addition::new(target, target + half, false)));
            } else {
                for target in targets {
                    if !filled[target + half] {
                    } else if replace(&mut filled[target], true) {
                        waiting.push(Addition::new(target, target + half, false));
                    } else {
                        self.sums[target] = self.sums[target + half];
                    }
                }
            }
            if waiting.len() >= BATCH_LEN {
                self.run_waiting(&[]);
            }
        }
    }

    fn plus(&self, sum: Projective<G>, bucket: usize) -> Projective<G> {
        if self.lists.filled[bucket] { sum + G::load(&self.sums[bucket]) } else { sum }
    }
}
