//! The work on uploads that were never sealed. Workers keep it for a short time, since the client usually sends the same
//! body again: after a lost connection, or to the next leader.
//!
//! The leader does not know whether an input is the same the second time. It only sends the slice back to the worker
//! that had it, and that worker compares the two inputs.

use std::time::Duration;

use tutti_protocol::{JobId, KeySetId};

/// Several times what a client takes to notice a lost leader and send a full batch again.
pub(crate) const KEEP_TIME: Duration = Duration::from_secs(15);
/// The most uploads whose work is kept for each set of keys, so that one queue's push out no other's. A further one
/// replaces the oldest.
const JOBS_MAX: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Leftovers {
    /// The oldest first, each with its keys and the time until which it is kept.
    jobs: Vec<(JobId, KeySetId, Duration)>,
}

impl Leftovers {
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().map(|&(job, ..)| job)
    }

    /// Whether this is an unsealed upload whose work could serve a batch with these keys.
    pub fn may_serve(&self, job: JobId, set: KeySetId) -> bool {
        self.jobs.iter().any(|&(kept, its_set, _)| kept == job && its_set == set)
    }

    pub fn keep(&mut self, job: JobId, set: KeySetId, now: Duration) {
        if self.jobs().any(|kept| kept == job) {
            return;
        }
        let of_set = Vec::from_iter((0..self.jobs.len()).filter(|&index| self.jobs[index].1 == set));
        if of_set.len() == JOBS_MAX {
            self.jobs.remove(of_set[0]);
        }
        self.jobs.push((job, set, now + KEEP_TIME));
    }

    pub fn drop_expired(&mut self, now: Duration) {
        self.jobs.retain(|&(.., until)| now < until);
    }
}
