//! When a leader forwards its replies to the standbys, and how long a new leader keeps those that it was forwarded.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Scheduler;
use crate::Action;
use crate::forwarding::Parcel;
use crate::leftovers::KEEP_TIME;

/// The least time between two parcels. Workers hold their own reports for longer.
const PARCEL_GAP_MIN: Duration = Duration::from_millis(20);

impl Scheduler {
    /// Gives each batch the inherited replies that fit it. This must come before the batch is planned.
    pub(super) fn inherit_replies(&mut self) {
        if self.inheritance.is_empty() {
            return;
        }
        if self.now > self.began_at + KEEP_TIME {
            self.inheritance.retain(|job| self.queues.set_of(job).is_some());
        }
        self.queues.proving_mut().for_each(|batch| batch.inherit(&mut self.inheritance, self.now));
    }

    pub(super) fn forward_replies(&mut self) {
        if self.now < self.forwarded_at + PARCEL_GAP_MIN {
            return;
        }
        self.forwarded_at = self.now;
        let news = self.queues.proving_mut().filter_map(|it| Some((it.job, it.set, it.take_unforwarded()?)));
        let news = Vec::from_iter(news);
        if !news.is_empty() {
            let mut live = BTreeSet::from_iter(self.queues.live_jobs().chain(self.inheritance.jobs()));
            self.queues.proving().filter(|it| !it.has_trusted_replies()).for_each(|it| _ = live.remove(&it.job));
            self.out.push(Action::Forward(Parcel { live, news }.encode()));
        }
    }
}
