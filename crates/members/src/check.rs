//! The start check. A member distrusts its disk at every start, and mends it before Raft sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{FutureExt, join_all, select_all};
use tokio::time::sleep;

use crate::boot::Boot;
use crate::catalogue::{Catalogue, LABEL, Vote, blobs_of};
use crate::files::Files;
use crate::journal::{Journal, Log};
use crate::message::{Reply, Request};
use crate::peer;
use crate::storage::Storage;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A warm start moves less, so it is tried first.
const COLD_AFTER: Duration = Duration::from_millis(100);
pub const SPARES_LEDGER: &str = "its disk holds a ledger, and the other members are empty. If their disks are not mounted, mount \
                                 each and restart its member. If those disks are lost, stop every member, empty the others' \
                                 folders, and start all";

/// Gives the member a log that holds all that it may have acknowledged, and a term as high as any in which it may have
/// voted. `None` if the check must be tried again.
pub async fn start_check(storage: &Storage, files: &Arc<Files>) -> Option<()> {
    let Storage { boot, journal, catalogue } = storage;
    let warm = select_all(boot.others().map(|to| Box::pin(keep_trying(move || ask_leader(boot, to)))));
    let cold = sleep(COLD_AFTER).then(|()| keep_trying(|| ask_everyone(boot, journal)));
    let ((mut log, term), kind) = tokio::select! {
        biased;
        (found, ..) = warm => (found, "warm"),
        found = cold => (found, "cold"),
    };
    // The others may have begun anew only because their disks were not mounted. Following them would erase the ledger.
    let spares_ledger = journal.log.lock().names().any(|name| name == LABEL) && log.names().next().is_none();
    if !boot.spares_ledger.swap(spares_ledger, Ordering::Relaxed) && spares_ledger {
        tracing::warn!("this member waits, since {SPARES_LEDGER}");
    }
    (!spares_ledger).then_some(())?;
    // The member may have voted in that term, and forgotten for whom.
    log.vote = Some(Vote::new(term, boot.number));
    // A full disk needs the room before it can fetch.
    *catalogue.lock() = Catalogue::clone(&log.snapshot);
    files.sweep().await?;
    files.fetch_all(log.snapshot.blobs().iter().copied().chain(blobs_of(log.entries.values())).collect()).await?;
    let entry = log.end().index;
    journal.reset(log).await?;
    tracing::info!(kind, term, entry, "the start check has passed");
    Some(())
}

async fn keep_trying<T, F: Future<Output = Option<T>>>(attempt: impl Fn() -> F) -> T {
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

/// A leader commits a fresh entry without this member, and sends its catalogue and term from after that.
async fn ask_leader(boot: &Boot, to: u8) -> Option<(Log, u64)> {
    let Reply::Joined { catalogue, term } = peer::call(boot, to, Request::Join).await? else { return None };
    Some((Log::after(catalogue), term))
}

/// The best log and the highest term of all the disks. That log's tail may be uncommitted, so it stays a log.
///
/// A write could move from a member that has not reported yet to one that has, and the first could then lose it in a
/// restart. So each member is first asked only for its boot, and nobody may restart between the two rounds.
async fn ask_everyone(boot: &Boot, own: &Journal) -> Option<(Log, u64)> {
    let (boots, _) = reports(boot, false).await?;
    let (_, logs) = reports(boot, true).await.filter(|(again, _)| *again == boots)?;
    let mut logs: Vec<_> = logs.into_iter().collect::<Option<_>>()?;
    logs.push(own.log.lock().clone());
    let term = match logs.iter().map(Log::term).max()? {
        // A new catalogue's terms begin at the time, so that a disk from before all disks were emptied never has the best log.
        0 => boot.machine.clocks()[0].as_millis() as u64,
        term => term,
    };
    Some((logs.into_iter().max_by_key(Log::end)?, term))
}

async fn reports(boot: &Boot, with_log: bool) -> Option<(Vec<u64>, Vec<Option<Log>>)> {
    let ask = async |to| match peer::call(boot, to, Request::Report { with_log }).await? {
        Reply::Report { boot, log } => Some((boot, log)),
        _ => None,
    };
    join_all(boot.others().map(&ask)).await.into_iter().collect()
}
