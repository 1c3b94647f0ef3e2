//! The start check. A member distrusts its disk at every start, and mends it before Raft sees it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use crate::boot::{Boot, hedge};
use crate::catalogue::{Catalogue, Vote, blobs_of};
use crate::files::Files;
use crate::journal::Log;
use crate::message::{Reply, Request};
use crate::peer;
use crate::storage::Storage;

/// Gives the member a log that holds all that it may have acknowledged, and a term as high as any in which it may have
/// voted. `None` if the check must be tried again.
pub async fn start_check(storage: &Storage, files: &Arc<Files>) -> Option<()> {
    let Storage { boot, journal, catalogue } = storage;
    let (mut log, term, kind) = match ask_leader(boot).await {
        Some((catalogue, term)) => (Log::after(catalogue), term, "warm"),
        None => {
            let own = journal.log.lock().clone();
            let (log, term) = ask_everyone(boot, own).await?;
            (log, term, "cold")
        }
    };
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

/// A leader commits a fresh entry without this member, and sends its catalogue and term from after that.
async fn ask_leader(boot: &Boot) -> Option<(Catalogue, u64)> {
    let ask = async |to| match peer::call(boot, to, Request::Join).await? {
        Reply::Joined { catalogue, term } => Some((catalogue, term)),
        _ => None,
    };
    hedge(boot.others().map(&ask).collect(), Duration::ZERO).await
}

/// The best log and the highest term of all the disks. That log's tail may be uncommitted, so it stays a log.
///
/// With one round, a write could move from a member that has not reported yet to one that has, and the first could then
/// lose it in a restart. So there are two, and nobody may restart between them.
async fn ask_everyone(boot: &Boot, own: Log) -> Option<(Log, u64)> {
    let (boots, _) = reports(boot).await?;
    let (_, mut logs) = reports(boot).await.filter(|(again, _)| *again == boots)?;
    logs.push(own);
    let term = match logs.iter().map(Log::term).max()? {
        // A new catalogue's terms begin at the time, so that a disk from before all disks were emptied never has the best log.
        0 => boot.machine.clocks()[0].as_millis() as u64,
        term => term,
    };
    Some((logs.into_iter().max_by_key(Log::end)?, term))
}

async fn reports(boot: &Boot) -> Option<(Vec<u64>, Vec<Log>)> {
    let ask = async |to| match peer::call(boot, to, Request::Report).await? {
        Reply::Report { boot, log } => Some((boot, log)),
        _ => None,
    };
    join_all(boot.others().map(&ask)).await.into_iter().collect()
}
