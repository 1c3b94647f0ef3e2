//! Making a voter of a learner that has caught up. The learner's etcd is stopped meanwhile, for two reasons.
//!
//! A learner that runs can store its promotion, and a write after it, before it hears that the promotion is committed.
//! That write may be acknowledged from a disk that cannot lead. A learner that starts afterwards is sent its promotion
//! together with the news that it is committed, and saves both before it confirms any later write.
//!
//! And etcd serves no client until it has applied an announcement of itself, which it repeats only every 6 s. The first
//! is often inside the copy that the leader sends, and so is never applied. At a second start it comes through the log.
//!
//! journal/promotion.md has the figures.

use std::path::Path;
use std::time::Duration;

use tokio::time::sleep;
use tutti_ledger::etcd::messages::{MemberList, MemberPromote, Status};
use tutti_ledger::etcd::{Client, barrier};

use crate::disk::{self, Disk};
use crate::peers::Peers;

const CALL_TIME_MAX: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// The member whose disk is in `dir`, if that holds its enrolment. It then holds every write from before.
///
/// etcd 3.4.23 cannot be left to judge: it would promote a learner that has not even started.
pub async fn enrolled_id(dir: &Path) -> Option<u64> {
    let Disk::Holds(log) = disk::load(dir).await else { return None };
    log.members.contains_key(&log.member_id).then_some(log.member_id)
}

/// Any id ends the wait, since a learner that has been [relieved](crate::relief) may take up its placeholder's.
pub async fn wait_until_enrolled(dir: &Path) {
    while enrolled_id(dir).await.is_none() {
        sleep(POLL_PERIOD).await;
    }
}

/// A learner answers only once it has applied all that was in the log when it started.
pub async fn wait_until_current(learner: &Client) {
    while learner.call(Status {}, CALL_TIME_MAX).await.is_err() {
        sleep(POLL_PERIOD).await;
    }
}

/// Asks the members at `working` to promote the stopped learner `id`, and says whether they have. etcd refuses if the
/// learner has confirmed less than nine tenths of the log.
pub async fn promote(peers: &Peers, working: &[usize], id: u64) -> bool {
    let mut members = working.iter().cycle().map(|&place| &peers.etcd[place]);
    loop {
        let etcd = members.next().expect("a quorum is not empty");
        // The answer may be lost, so the list decides.
        etcd.call(MemberPromote { id }, CALL_TIME_MAX).await.ok();
        // Every later leader has this barrier, and so knows that the promotion is committed. If a voter has just died, no
        // barrier passes until the new one runs.
        let is_list_current = etcd.call(barrier(), CALL_TIME_MAX).await.is_ok();
        if let Ok(list) = etcd.call(MemberList {}, CALL_TIME_MAX).await {
            let votes = list.members.iter().any(|member| member.id == id && !member.is_learner);
            if votes || is_list_current {
                return votes;
            }
        }
        sleep(POLL_PERIOD).await;
    }
}
