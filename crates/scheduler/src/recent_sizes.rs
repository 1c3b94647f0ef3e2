//! The sizes that a queue's batches have lately had, each as its count of slices.

use std::collections::VecDeque;

use tutti_protocol::KeySetId;

/// After this many small batches in a row, a queue asks for no more workers than those need. A fleet takes minutes to
/// grow again, so one quiet batch must not shrink it.
const BATCHES_KEPT: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct RecentSizes(VecDeque<(KeySetId, u32)>);

impl RecentSizes {
    pub fn push(&mut self, set: KeySetId, slices: u32) {
        self.0.push_front((set, slices));
        self.0.truncate(BATCHES_KEPT);
    }

    /// Those of the batches that had these keys.
    pub fn with(&self, set: KeySetId) -> impl Iterator<Item = u32> {
        self.0.iter().filter(move |&&(other, _)| other == set).map(|&(_, slices)| slices)
    }
}
