//! The sizes that a queue's batches have lately had, each as its count of slices.

use std::collections::VecDeque;
use std::time::Duration;

use tutti_protocol::KeySetId;

/// After this many small batches in a row, a queue asks for no more workers than those need. A fleet takes minutes to
/// grow again, so one quiet batch must not shrink it.
const BATCHES_KEPT: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct RecentSizes {
    /// The latest comes first.
    proven: VecDeque<(KeySetId, u32)>,
    /// Earlier means, each with the time at which it ended. Only those are kept that are below all the later ones.
    lows: Vec<Sample>,
    /// At most one for each cadence, since a client sends a refused batch again and again. The latest comes first.
    refused: VecDeque<Sample>,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    set: KeySetId,
    slices: u32,
    at: Duration,
}

impl RecentSizes {
    pub fn push(&mut self, set: KeySetId, slices: u32, now: Duration) {
        if let Some(mean) = mean(self.with(set)) {
            self.push_low(set, mean, now);
        }
        self.proven.push_front((set, slices));
        self.proven.truncate(BATCHES_KEPT);
    }

    /// Until `now`, the mean was this.
    pub fn push_low(&mut self, set: KeySetId, slices: u32, now: Duration) {
        self.lows.retain(|low| low.set == set && low.slices < slices);
        self.lows.push(Sample { set, slices, at: now });
    }

    pub fn push_refused(&mut self, set: KeySetId, slices: u32, cadence: Duration, now: Duration) {
        match self.refused.front_mut().filter(|last| last.set == set && now < last.at + cadence) {
            Some(last) => last.slices = slices.max(last.slices),
            None => self.refused.push_front(Sample { set, slices, at: now }),
        }
        self.refused.truncate(BATCHES_KEPT);
    }

    /// Those of the proven batches that had these keys.
    pub fn with(&self, set: KeySetId) -> impl Iterator<Item = u32> {
        self.proven.iter().filter(move |&&(other, _)| other == set).map(|&(_, slices)| slices)
    }

    /// Those of the batches that were refused in as many cadences as the proven ones cover.
    pub fn refused(&self, set: KeySetId, cadence: Duration, now: Duration) -> impl Iterator<Item = u32> {
        let is_recent = move |it: &&Sample| it.set == set && now < it.at + cadence * BATCHES_KEPT as u32;
        self.refused.iter().filter(is_recent).map(|it| it.slices)
    }

    /// The lowest of the earlier means that ended within this `time`.
    pub fn lowest_mean(&self, set: KeySetId, time: Duration, now: Duration) -> Option<u32> {
        self.lows.iter().find(|low| low.set == set && now < low.at + time).map(|low| low.slices)
    }
}

pub(crate) fn mean(sizes: impl Iterator<Item = u32>) -> Option<u32> {
    let (sum, count) = sizes.fold((0_u32, 0), |(sum, count), size| (sum + size, count + 1));
    sum.checked_div(count)
}
