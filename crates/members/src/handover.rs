//! When a leader gives the lead away: its links are slow, or its disk is far slower than another member's.

use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use crate::boot::hedge;
use crate::leader::Leader;
use crate::message::{Reply, Request};
use crate::peer;
use crate::status::Role;

/// A leader whose disk has taken this long over one call looks for a member with a quicker one.
const DISK_DELAY_MAX: Duration = Duration::from_millis(400);
/// That member's slowest recent call must have been so many times as quick. A glance would find an equal disk idle now and then.
const QUICKER_MIN: u32 = 4;
/// If nobody else has been elected by now, a silent leader speaks again.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const WATCH_EVERY: Duration = Duration::from_millis(20);

impl Leader {
    /// When this member sent the last message that most members have answered, if it leads.
    pub fn heard_most_at(&self) -> Option<Instant> {
        let at = self.raft.metrics().borrow_watched().last_quorum_acked?;
        self.raft.is_leader().then(|| Instant::now() - openraft::Instant::elapsed(&*at))
    }

    /// A leader whose lease has lapsed refuses writes, and yet its late heartbeats keep the others from electing. It cannot
    /// tell which of them has fast links. So it falls silent, and the fastest wins.
    pub async fn fall_silent_when_links_are_slow(&self) {
        let (boot, lease) = (&self.storage.boot, Duration::from_millis(self.raft.config().election_timeout_max));
        let mut heard = Instant::now();
        loop {
            sleep(WATCH_EVERY).await;
            if !self.raft.is_leader() || heard.elapsed() > SILENCE_MAX {
                heard = Instant::now();
            } else if !boot.withholds_appends.load(Ordering::Relaxed) {
                heard = self.heard_most_at().map_or(heard, |at| at.max(heard));
            }
            boot.withholds_appends.store(heard.elapsed() > lease, Ordering::Relaxed);
        }
    }

    /// Every blob waits for the leader's disk.
    pub async fn hand_over_when_disk_is_slow(&self) {
        let boot = &self.storage.boot;
        let if_well = async |to| match peer::call(boot, to, Request::Standing).await? {
            Reply::Standing(it) if it.role == Role::Follower && it.disk_delay * QUICKER_MIN < boot.disk.delay() => {
                Some(to)
            }
            _ => None,
        };
        loop {
            sleep(DISK_DELAY_MAX / 4).await;
            if self.raft.is_leader()
                && boot.disk.delay() > DISK_DELAY_MAX
                && let Ok(Some(to)) =
                    timeout(DISK_DELAY_MAX, hedge(boot.others().map(&if_well).collect(), Duration::ZERO)).await
            {
                tracing::warn!(to, "the disk is slow; handing over");
                self.raft.trigger().transfer_leader(to).await.ok();
            }
        }
    }
}
