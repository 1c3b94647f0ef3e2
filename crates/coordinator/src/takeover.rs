//! When a standby bids for the lead. Nothing else decides that. Workers dial every coordinator, and tell each one which
//! leader they follow. Paused or dead workers say nothing, so a mere shortage deposes nobody.
//!
//! **The seat is vacant.** The leader has resigned, or most coordinators hear no able one: it is paused, its machine is gone,
//! or it cannot save. The ledger says when that is so.
//!
//! **The leader's process has died.** The kernel closes its connections, so its workers have no leader. A standby then
//! dials the leader's port. If the kernel there refuses, nothing listens on it any more. Neither sign is enough alone:
//! workers may be cut off from a live leader, and a firewall may refuse only this standby. Workers also have no leader
//! whenever a term begins, so the first sign counts only once they have had one in this epoch. Otherwise two
//! coordinators with a firewall between them could depose each other for ever.
//!
//! **The leader is cut off from the workers.** Its heartbeat goes on, and has its own count of linked workers, since
//! some of those may not reach this standby. So leadership moves only to a coordinator with more workers, and cannot
//! go round for ever.
//!
//! **The leader is slow.** It answers most coordinators' heartbeats far later than they answer each other's. The ledger
//! says when that is so too (journal/slow-leader.md).

use std::io::ErrorKind;
use std::time::Duration;

use futures::FutureExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};
use tutti_ledger::Ledger;
use tutti_records::LeaderRecord;

use crate::linked_workers::{Counts, LinkedWorkers};
use crate::roster::OtherCoordinator;

/// How often a standby looks at its leader. That asks no other node.
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// One attempt to reach the leader's port takes this long unless it is refused, which bounds how often it is dialled.
const DIAL_TIME: Duration = Duration::from_millis(150);
/// How long a leader must have been short of workers before it is replaced. Workers find a new leader in less.
const SHORTAGE_TIME_MIN: Duration = Duration::from_secs(2);
/// A leader with the workers that it needs is replaced only to gain this many. Otherwise one faulty worker could
/// depose each leader in turn, by linking only to the standbys.
const GAIN_MIN: u32 = 2;

pub(crate) struct Takeover {
    workers_needed: u32,
    workers_expected: u32,
    /// The last epoch in which most workers said that they had a leader, and the most that said so.
    most_led: Option<(u64, u32)>,
    /// Dials that epoch's leader, and tells whether it was refused.
    dial: Option<AbortOnDropHandle<bool>>,
    /// The epoch whose leader is short of workers, and since when.
    shortage: Option<(u64, Instant)>,
}

impl Takeover {
    pub fn new(workers_needed: u32, workers_expected: u32) -> Self {
        Takeover { workers_needed, workers_expected, most_led: None, dial: None, shortage: None }
    }

    /// Returns when this coordinator should bid.
    pub async fn until_due(&mut self, ledger: &Ledger, workers: &LinkedWorkers) {
        (self.most_led, self.dial, self.shortage) = (None, None, None);
        let has_other_reason = async {
            // The pause comes first, so that a bid which has failed is not repeated at once.
            sleep(DIAL_TIME).await;
            while !self.should_replace_leader(ledger, workers) {
                sleep(POLL_PERIOD).await;
            }
        };
        tokio::select! {
            () = ledger.vacancy() => {}
            () = has_other_reason => {}
        }
    }

    fn should_replace_leader(&mut self, ledger: &Ledger, workers: &LinkedWorkers) -> bool {
        let health = ledger.health();
        let leader = ledger.confirmed().borrow().as_ref().and_then(|view| view.state().leader().cloned());
        let heard = OtherCoordinator::leader(&health).filter(|_| health.trouble.is_none());
        let Some((leader, heard)) = leader.zip(heard).filter(|(leader, heard)| leader.name == heard.record.name) else {
            self.shortage = None;
            return false;
        };
        let (linked_to_leader, here) = (heard.record.workers_linked, workers.counts(leader.epoch));
        if self.has_lost_workers(&leader, linked_to_leader, here) {
            return true;
        }
        let is_slow = has_nearly_as_many(here.linked, linked_to_leader) && ledger.is_leader_slow();
        if is_slow {
            warn!(leader = leader.name, "the leader's network or machine is slow");
        }
        is_slow
    }

    fn has_lost_workers(&mut self, leader: &LeaderRecord, linked_to_leader: u32, here: Counts) -> bool {
        let is_short = self.is_short(Counts { led: here.led.max(linked_to_leader), ..here });
        self.shortage.take_if(|(epoch, _)| !is_short || *epoch != leader.epoch);
        let is_cut_off =
            is_short && self.shortage.get_or_insert((leader.epoch, Instant::now())).1.elapsed() >= SHORTAGE_TIME_MIN;
        self.has_died(leader, here) || is_cut_off
    }

    /// Whether the leader is under a threshold that this coordinator reaches. There are three: the workers that are
    /// needed, three quarters of those that are expected, and half of those linked to this coordinator.
    fn is_short(&self, Counts { linked, led }: Counts) -> bool {
        let needed = self.workers_needed;
        let thresholds = [needed, (self.workers_expected * 3).div_ceil(4), linked.div_ceil(2)];
        let is_under_threshold = thresholds.iter().any(|&threshold| led < threshold && threshold <= linked);
        let is_worth_it = led < needed.max(1) || linked.saturating_sub(led) >= GAIN_MIN;
        needed <= linked && is_under_threshold && is_worth_it
    }

    fn has_died(&mut self, leader: &LeaderRecord, Counts { linked, led }: Counts) -> bool {
        if 2 * led > linked {
            let before = self.most_led.filter(|&(epoch, _)| epoch == leader.epoch);
            self.most_led = before.max(Some((leader.epoch, led)));
        }
        // A worker that has only just linked here has no leader yet either, and that is no loss.
        let has_lost_its_workers =
            self.most_led.is_some_and(|(epoch, most)| epoch == leader.epoch && 2 * led < most.min(linked));
        if !has_lost_its_workers {
            self.dial = None;
            return false;
        }
        if let Some(ended) = self.dial.take_if(|dial| dial.is_finished())
            && matches!(ended.now_or_never(), Some(Ok(true)))
        {
            info!(leader = leader.name, epoch = leader.epoch, "the leader's process has died");
            return true;
        }
        self.dial.get_or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(is_refused(leader.address.clone()))));
        false
    }
}

/// A few workers may always be on their way in or out. But a standby with many fewer than the leader would lose the seat again.
fn has_nearly_as_many(linked: u32, linked_to_leader: u32) -> bool {
    linked >= linked_to_leader - linked_to_leader / 8
}

async fn is_refused(address: String) -> bool {
    let end = Instant::now() + DIAL_TIME;
    let dialled = timeout_at(end, TcpStream::connect(address)).await.map(|stream| stream.map(drop));
    if matches!(dialled, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused) {
        return true;
    }
    sleep_until(end).await;
    false
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_leader_is_dead_only_if_it_has_lost_its_workers_and_its_port_refuses() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let closed = TcpSocket::new_v4().unwrap();
        closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let [open, closed] = [listener.local_addr(), closed.local_addr()].map(|address| address.unwrap().to_string());
        let mut takeover = Takeover::new(1, 3);
        // Polls until an attempt to dial has ended, or none is made.
        let mut has_died = async |address: &String, epoch, counts| {
            let leader = LeaderRecord { name: "leader".into(), address: address.clone(), epoch };
            assert!(!takeover.has_died(&leader, counts));
            while takeover.dial.as_ref().is_some_and(|dial| !dial.is_finished()) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            takeover.has_died(&leader, counts)
        };
        let of_three = |led| Counts { linked: 3, led };
        assert!(!has_died(&closed, 1, Counts { linked: 0, led: 0 }).await, "no worker is linked");
        assert!(!has_died(&closed, 1, of_three(0)).await, "its term is only beginning");
        assert!(!has_died(&closed, 1, Counts { linked: 1, led: 1 }).await, "its first worker has it");
        assert!(!has_died(&closed, 1, of_three(1)).await, "the others have only just linked");
        assert!(!has_died(&closed, 1, of_three(3)).await, "only this standby cannot reach it");
        assert!(!has_died(&closed, 1, of_three(2)).await, "it has lost only one worker");
        assert!(has_died(&closed, 1, of_three(1)).await);
        assert!(!has_died(&open, 1, of_three(1)).await, "it still listens");
        assert!(!has_died(&closed, 2, of_three(1)).await, "the next term is only beginning");
    }

    #[test]
    fn a_slow_leader_is_replaced_only_by_a_standby_with_its_workers() {
        assert!(has_nearly_as_many(15, 16) && !has_nearly_as_many(10, 16));
    }

    #[test]
    fn one_worker_deposes_only_a_leader_that_lacks_the_workers_it_needs() {
        let is_short = |led, linked| Takeover::new(1, 4).is_short(Counts { linked, led });
        assert!(!is_short(4, 4) && !is_short(3, 4) && !is_short(2, 3));
        assert!(is_short(2, 4) && is_short(0, 1));
    }
}
