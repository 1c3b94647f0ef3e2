//! The workers that follow this term, and the bytes that they have written.

use std::collections::{BTreeSet, HashMap};

use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tutti_api::BytesSent;
use tutti_net::ByteCount;
use tutti_protocol::{Down, JobId, Order, RunId};
use tutti_scheduler::LinkId;

/// The leader's end of a link.
#[derive(Clone)]
pub(crate) struct Follower {
    pub outbox: mpsc::Sender<Down>,
    pub hang_up: CancellationToken,
    pub received: ByteCount,
}

#[derive(Default)]
pub(super) struct Followers {
    /// Each follower, with the runs that it has been assigned since its bytes were last counted.
    links: HashMap<LinkId, (Follower, BTreeSet<RunId>)>,
    links_made: u64,
}

impl Followers {
    pub fn add(&mut self, follower: Follower) -> LinkId {
        follower.received.take();
        self.links_made += 1;
        self.links.insert(LinkId(self.links_made), (follower, BTreeSet::new()));
        LinkId(self.links_made)
    }

    /// Queues an order. A worker that has stopped reading is cut off, and starts afresh when it dials again.
    pub fn send(&mut self, link: LinkId, order: Order) {
        let Some((follower, served)) = self.links.get_mut(&link) else { return };
        if let Order::Assign(assignment) = &order {
            served.insert(assignment.run);
        }
        if follower.outbox.try_send(Down::Order(order)).is_err() {
            follower.hang_up.cancel();
        }
    }

    pub fn remove(&mut self, link: LinkId) -> Option<Follower> {
        self.links.remove(&link).map(|(follower, _)| follower)
    }

    /// Returns the bytes that workers have sent since the last call, which are counted as the cost of `job`.
    pub fn take_byte_counts(&mut self, job: JobId) -> BytesSent {
        let mut sent = BytesSent::default();
        for (follower, served) in self.links.values_mut() {
            let bytes = follower.received.take();
            let slices = served.extract_if(.., |run| run.job == job).count().max(1);
            sent.bytes += bytes;
            sent.bytes_per_worker_max = sent.bytes_per_worker_max.max(bytes);
            sent.bytes_per_slice_max = sent.bytes_per_slice_max.max(bytes / slices as u64);
        }
        sent
    }

    /// Forgets what was written while no proof ran, and what was served for batches that were withdrawn.
    pub fn reset_byte_counts(&mut self) {
        for (follower, served) in self.links.values_mut() {
            follower.received.take();
            served.clear();
        }
    }
}
