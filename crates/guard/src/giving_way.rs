//! Every write waits for etcd's leader, and for no other one member. So a member that is slow must not lead.
//!
//! Behind a slow network, asking the others who can take over takes seconds. So the leader's guard always has an heir in mind.

use std::convert::Infallible;
use std::io::Write;
use std::path::Path;

use futures::future::join;
use tokio::sync::watch;
use tokio::time::{Duration, Instant, sleep, timeout};
use tutti_ledger::Ledger;
use tutti_ledger::delay::{DelaySamples, is_far_slower};
use tutti_ledger::etcd::Client;
use tutti_ledger::etcd::messages::{MoveLeader, Status};

use crate::peers::Peers;
use crate::plan::Report;
use crate::upkeep::{Heir, find_heir};

const STATUS_TIME_MAX: Duration = Duration::from_secs(1);
/// For each step of the search for an heir.
const STEP_TIME_MAX: Duration = Duration::from_secs(3);
const SEARCH_PERIOD: Duration = Duration::from_secs(1);
/// An heir is remembered for a period, and for as long again as it can take to notice a slow network.
const HEIR_AGE_MAX: Duration = Duration::from_secs(5);
/// etcd gives a handover up after its election timeout, 500 ms, and does not tell the caller. A lost packet can cause that.
const TRY_TIME: Duration = Duration::from_millis(600);
const TRIES_MAX: u32 = 4;
/// etcd takes no write while it hands over, so a member begins no more often than this.
const HANDOVER_GAP_MIN: Duration = Duration::from_secs(5);

/// The last heir that was found, and when.
type LastHeir = watch::Sender<Option<(Heir, Instant)>>;

/// Keeps the report's delay up to date, and hands etcd's lead to a member that is far quicker.
pub async fn keep(peers: &Peers, me: usize, ledger: &Ledger, dir: &Path, report: &watch::Sender<Report>) -> Infallible {
    let last_heir = LastHeir::default();
    join(keep_measuring(peers, me, ledger, dir, report, &last_heir), keep_finding_heirs(peers, me, &last_heir)).await.0
}

async fn keep_finding_heirs(peers: &Peers, me: usize, last_heir: &LastHeir) -> Infallible {
    loop {
        sleep(SEARCH_PERIOD).await;
        if let Ok(Some(heir)) = find_heir(peers, me, |heir| heir.delay.is_some(), STEP_TIME_MAX).await {
            last_heir.send_replace(Some((heir, Instant::now())));
        }
    }
}

async fn keep_measuring(
    peers: &Peers,
    me: usize,
    ledger: &Ledger,
    dir: &Path,
    report: &watch::Sender<Report>,
    last_heir: &LastHeir,
) -> Infallible {
    let (mut samples, mut next_handover) = (DelaySamples::default(), Instant::now());
    loop {
        let mut leads = false;
        let probe = async {
            let Ok(status) = peers.etcd[me].call(Status {}, STATUS_TIME_MAX).await else { return false };
            leads = status.is_leader();
            sync_a_byte(dir).await
        };
        let own = samples.take(probe).await;
        let delay = own.zip(ledger.delay()).map(|(own, to_others)| own.max(to_others));
        report.send_modify(|report| report.delay = delay);
        if !leads || Instant::now() < next_handover || !is_far_slower(delay, Some(Duration::ZERO)) {
            continue;
        }
        let is_far_quicker = |heir: &Heir| is_far_slower(delay, heir.delay);
        // If this machine is what is slow, the others may have become as busy, and can be asked soon enough.
        let remembered = last_heir.borrow().filter(|(_, at)| at.elapsed() < HEIR_AGE_MAX && is_far_slower(delay, own));
        let heir = match remembered {
            Some((heir, _)) => Some(heir).filter(is_far_quicker),
            None if is_far_slower(own, Some(Duration::ZERO)) || is_far_slower(delay, own) => {
                find_heir(peers, me, is_far_quicker, STEP_TIME_MAX).await.ok().flatten()
            }
            None => None, // The network is becoming slow, and a search would hold up the next samples.
        };
        if let Some(heir) = heir {
            tracing::warn!(?delay, "this member's network, disk or processor is slow, so another is asked to lead");
            hand_over_to(heir, &peers.etcd[me]).await;
            next_handover = Instant::now() + HANDOVER_GAP_MIN;
        }
    }
}

async fn hand_over_to(heir: Heir, own: &Client) {
    for _ in 0..TRIES_MAX {
        if timeout(TRY_TIME, own.call_to_its_end(MoveLeader { target_id: heir.id }, STEP_TIME_MAX)).await.is_ok() {
            return;
        }
    }
}

/// The file has no name, so the folder does not change.
async fn sync_a_byte(dir: &Path) -> bool {
    let dir = dir.to_owned();
    let sync = move || tempfile::tempfile_in(dir).and_then(|mut file| file.write_all(&[0]).and(file.sync_data()));
    matches!(tokio::task::spawn_blocking(sync).await, Ok(Ok(())))
}
