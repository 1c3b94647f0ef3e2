//! Every write waits for etcd's leader, and for no other one member. So a member that is slow must not lead.

use std::convert::Infallible;
use std::io::Write;
use std::path::Path;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Duration, Instant};
use tutti_ledger::Ledger;
use tutti_ledger::delay::{DelaySamples, is_far_slower};
use tutti_ledger::etcd::messages::Status;

use crate::peers::Peers;
use crate::report::Report;
use crate::upkeep;

const STATUS_TIME_MAX: Duration = Duration::from_secs(1);
/// etcd takes no write while it hands over, so a member tries no more often than this.
const HANDOVER_GAP_MIN: Duration = Duration::from_secs(5);

/// Keeps the report's delay up to date, and hands etcd's lead to a member that is far quicker.
pub async fn keep(peers: &Peers, me: usize, ledger: &Ledger, dir: &Path, report: &watch::Sender<Report>) -> Infallible {
    let (mut samples, mut next_handover) = (DelaySamples::default(), Instant::now());
    loop {
        let mut leads = false;
        let probe = async {
            let Ok(status) = peers.etcd[me].call(Status {}, STATUS_TIME_MAX).await else { return false };
            leads = status.is_leader();
            sync_a_byte(dir).await
        };
        let delay = samples.take(probe).await.zip(ledger.delay()).map(|(own, to_others)| own.max(to_others));
        report.send_modify(|report| report.delay = delay);
        if leads && Instant::now() >= next_handover && is_far_slower(delay, Some(Duration::ZERO)) {
            let ask = |place| tokio::time::timeout(2 * STATUS_TIME_MAX, peers.report_of(place));
            let others = join_all(peers.others(me).map(ask)).await.into_iter().flatten().flatten();
            let quick =
                Vec::from_iter(others.filter(|other| is_far_slower(delay, other.delay)).map(|other| other.place));
            if !quick.is_empty() {
                tracing::warn!(?delay, "this member's network, disk or processor is slow, so another is asked to lead");
                upkeep::hand_over_to(peers, me, |place| quick.contains(&place), 3 * STATUS_TIME_MAX).await.ok();
                next_handover = Instant::now() + HANDOVER_GAP_MIN;
            }
        }
    }
}

/// The file has no name, so the folder does not change.
async fn sync_a_byte(dir: &Path) -> bool {
    let dir = dir.to_owned();
    let sync = move || tempfile::tempfile_in(dir).and_then(|mut file| file.write_all(&[0]).and(file.sync_data()));
    matches!(tokio::task::spawn_blocking(sync).await, Ok(Ok(())))
}
