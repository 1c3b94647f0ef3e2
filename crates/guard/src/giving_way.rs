//! Every write waits for etcd's leader, and for no other one member. So a member that is slow must not lead.
//!
//! Behind a slow network, asking the others who can take over takes seconds. So the leader's guard always has an heir in mind.

use std::convert::Infallible;
use std::io::Write;
use std::path::Path;

use futures::future::join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{Duration, Instant, sleep};
use tutti_ledger::Ledger;
use tutti_ledger::delay::{DelaySamples, is_far_slower};
use tutti_ledger::etcd::messages::{MoveLeader, Status, StatusAnswer};

use crate::peers::Peers;
use crate::process::Pausable;
use crate::quorum;
use crate::report::Report;
use crate::upkeep::{Heir, find_heir};

const STATUS_TIME_MAX: Duration = Duration::from_secs(1);
/// For each step of the search for an heir.
const STEP_TIME_MAX: Duration = Duration::from_secs(3);
const SEARCH_PERIOD: Duration = Duration::from_secs(1);
/// An heir is remembered for a period, and for as long again as it can take to notice a slow network.
const HEIR_AGE_MAX: Duration = Duration::from_secs(5);
/// etcd gives a handover up after its election timeout, 500 ms, and does not tell the caller.
const HANDOVER_TIME_MAX: Duration = Duration::from_millis(600);
/// The others elect a leader within a second of the last heartbeat, which may itself be seconds on its way.
const PAUSE_MAX: Duration = Duration::from_secs(6);
const ELECTION_POLL_PERIOD: Duration = Duration::from_millis(100);
/// etcd takes no write while it hands over, so a member begins no more often than this.
const HANDOVER_GAP_MIN: Duration = Duration::from_secs(5);

pub struct GivingWay<'a> {
    pub peers: &'a Peers,
    pub me: usize,
    pub ledger: &'a Ledger,
    pub dir: &'a Path,
    pub report: &'a watch::Sender<Report>,
    pub etcd: Pausable,
}

/// The last heir that was found, and when.
type LastHeir = watch::Sender<Option<(Heir, Instant)>>;

impl GivingWay<'_> {
    /// Keeps the report's delay up to date, and hands etcd's lead to a member that is far quicker.
    pub async fn run(&self) -> Infallible {
        let heir = LastHeir::default();
        join(self.keep_measuring(&heir), self.keep_finding_heirs(&heir)).await.0
    }

    async fn keep_finding_heirs(&self, last_heir: &LastHeir) -> Infallible {
        loop {
            sleep(SEARCH_PERIOD).await;
            if let Ok(Some(heir)) = find_heir(self.peers, self.me, |heir| heir.delay.is_some(), STEP_TIME_MAX).await {
                last_heir.send_replace(Some((heir, Instant::now())));
            }
        }
    }

    async fn keep_measuring(&self, last_heir: &LastHeir) -> Infallible {
        let (mut samples, mut next_handover) = (DelaySamples::default(), Instant::now());
        loop {
            let mut leads = None;
            let probe = async {
                leads = self.leads().await;
                leads.is_some() && sync_a_byte(self.dir).await
            };
            let own = samples.take(probe).await;
            let delay = own.zip(self.ledger.delay()).map(|(own, to_others)| own.max(to_others));
            self.report.send_modify(|report| report.delay = delay);
            if leads != Some(true) || Instant::now() < next_handover {
                continue;
            }
            let is_far_quicker = |heir: &Heir| is_far_slower(delay, heir.delay);
            let (is_network_slow, is_machine_slow) =
                (is_far_slower(delay, own), is_far_slower(own, Some(Duration::ZERO)));
            let remembered = last_heir.borrow().filter(|(_, at)| at.elapsed() < HEIR_AGE_MAX);
            let heir = match remembered {
                Some((heir, _)) if is_network_slow => Some(heir).filter(is_far_quicker),
                // The other machines may have become as busy as this one, so they are asked afresh.
                _ if is_network_slow || is_machine_slow => {
                    find_heir(self.peers, self.me, is_far_quicker, STEP_TIME_MAX).await.ok().flatten()
                }
                _ => None,
            };
            if let Some(heir) = heir {
                tracing::warn!(?delay, "this member's network, disk or processor is slow, so another is asked to lead");
                self.hand_over(heir, is_network_slow).await;
                next_handover = Instant::now() + HANDOVER_GAP_MIN;
            }
        }
    }

    /// etcd hands over only to a member that catches up within 500 ms, which none may do over a congested path. etcd has
    /// no other call that makes a leader step down.
    async fn hand_over(&self, heir: Heir, may_pause: bool) {
        self.peers.etcd[self.me].call(MoveLeader { target_id: heir.id }, HANDOVER_TIME_MAX).await.ok();
        let votes = |place| self.status_of(place).map(|status| status.is_some_and(|status| !status.is_learner));
        if !may_pause || !can_elect(self.peers.others(self.me).map(votes).collect()).await {
            return;
        }
        let Some(own) = self.status_of(self.me).await.filter(StatusAnswer::is_leader) else { return };
        tracing::warn!("the network is too slow for a handover, so this member pauses while the others elect a leader");
        // A member that fails ends the pause too, if the others needed it.
        let has_moved_on = async |place| loop {
            match self.status_of(place).await {
                Some(status) if status.raft_term <= own.raft_term => sleep(ELECTION_POLL_PERIOD).await,
                status => return status.is_some(),
            }
        };
        tokio::select! {
            () = self.etcd.pause(PAUSE_MAX) => {}
            _ = can_elect(self.peers.others(self.me).map(has_moved_on).collect()) => {}
        }
    }

    async fn status_of(&self, place: usize) -> Option<StatusAnswer> {
        self.peers.etcd[place].own_status(STEP_TIME_MAX).await.ok()
    }

    /// `None` if this member's etcd does not answer.
    async fn leads(&self) -> Option<bool> {
        self.peers.etcd[self.me].call(Status {}, STATUS_TIME_MAX).await.ok().map(|status| status.is_leader())
    }
}

/// Whether the other members, each of which says if it votes, are a majority without this one. A pause would otherwise
/// stop the ledger: journal/bugs/a-needed-member-paused-itself.md.
async fn can_elect(mut others: FuturesUnordered<impl Future<Output = bool>>) -> bool {
    let mut lacking = quorum(others.len() + 1);
    while (1..=others.len()).contains(&lacking) {
        lacking -= usize::from(others.next().await == Some(true));
    }
    lacking == 0
}

/// The file has no name, so the folder does not change.
async fn sync_a_byte(dir: &Path) -> bool {
    let dir = dir.to_owned();
    let sync = move || tempfile::tempfile_in(dir).and_then(|mut file| file.write_all(&[0]).and(file.sync_data()));
    matches!(tokio::task::spawn_blocking(sync).await, Ok(Ok(())))
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_member_that_the_majority_needs_may_not_pause() {
        for (others, voters, may_pause) in [(2, 2, true), (2, 1, false), (4, 3, true), (4, 2, false)] {
            let answers = (0..others).map(|other| ready(other < voters)).collect();
            assert_eq!(can_elect(answers).await, may_pause, "{voters} of {others} others vote");
        }
    }
}
