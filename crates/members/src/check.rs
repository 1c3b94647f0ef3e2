//! The start check. A member distrusts its disk at every start, and mends it before Raft sees it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{FutureExt, join_all, select_all};
use tokio::time::sleep;
use tutti_store::{BODIES, Fault};

use crate::boot::Boot;
use crate::catalogue::{Catalogue, Value, Vote, blobs_of};
use crate::files::{Files, Home};
use crate::journal::{Journal, Log};
use crate::lineage::{self, Lineage};
use crate::message::{Reply, Request, UNREADABLE_REQUEST};
use crate::pages::{Miss, Walk};
use crate::peer;
use crate::shelf::Shelf;
use crate::status::Role;
use crate::storage::Storage;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A warm start moves less, so it is tried first.
const COLD_AFTER: Duration = Duration::from_millis(100);
const READ_AGAIN_AFTER: Duration = Duration::from_secs(3);
const SPARES_LEDGER: &str = "its disk holds a ledger that the other members lack. If their disks are not mounted, mount \
                                 each and restart its member. If those disks are lost, stop every member, empty the others' \
                                 folders, and start all";
const TWO_LEDGERS: &str = "the members' disks hold different ledgers, and equally many hold each. If a disk is not mounted, mount \
                           it and restart its member. Otherwise move aside the folders of those whose ledger is out of date";
const OWN_FORK: &str = "its disk has the latest term, but lacks what most members have saved. If that disk is not mounted, mount \
                        it and restart this member. If it is out of date, move this member's folder aside, and restart it";
const OTHERS_FORK: &str = "another member's disk has the latest term, but lacks what most members have saved. Keep this \
                           member's folder, and see what that member says";
const UNREADABLE: &str = "its journal cannot be read. If its disk is damaged for good, move this member's folder aside, and \
                          restart it";
const OTHERS_UNREADABLE: &str = "most members' journals cannot be read. This member's is sound, so keep its folder";
const OTHER_RELEASE: &str = "another member runs another release. Start this release on every member, without waiting for \
                             this one";

/// Gives the member a log that holds all that it may have acknowledged, and a term as high as any in which it may have
/// voted. `None` if the check must be tried again.
pub async fn start_check(storage: &Storage, files: &Arc<Files>, shelf: &Shelf) -> Option<()> {
    let Storage { boot, journal, catalogue } = storage;
    let warm = select_all(boot.others().map(|to| Box::pin(keep_trying(move || ask_leader(boot, to)))));
    let cold = sleep(COLD_AFTER).then(|()| keep_trying(|| ask_everyone(boot, journal)));
    let ((mut log, term), kind) = tokio::select! {
        biased;
        (found, ..) = warm => (found, "warm"),
        found = cold => (found, "cold"),
    };
    // The others may have begun anew only because their disks were not mounted. Following them would erase the ledger.
    let chosen = Lineage::of(&log);
    match journal.readable_log() {
        None if chosen.is_blank() => wait(boot, journal, UNREADABLE).await?,
        Some(own) if Lineage::of(&own).has_another_ledger_than(chosen) => match chosen.has_ledger() {
            true => set_aside(boot, files, &own).await?,
            false => wait(boot, journal, SPARES_LEDGER).await?,
        },
        _ => {}
    }
    *boot.waits_because.lock() = None;
    // The member may have voted in that term, and forgotten for whom.
    log.vote = Some(Vote::new(term, boot.number));
    // A full disk needs the room before it can fetch.
    *catalogue.lock() = Catalogue::clone(&log.snapshot);
    files.sweep(term, &shelf.whole()).await?;
    // The journal takes nothing until it is replaced.
    files.fetch_all([log.snapshot.named_blobs(), blobs_of(log.entries.values())].concat(), |_| Home::File).await?;
    shelf.fill(log.snapshot.shelf()).await?;
    let entry = log.end().index;
    journal.reset(log).await?;
    tracing::info!(kind, term, entry, "the start check has passed");
    Some(())
}

/// Says why the check does not pass. A journal that could not be read is read again, in another boot.
async fn wait<T>(boot: &Boot, journal: &Journal, why: &'static str) -> Option<T> {
    if boot.waits_because.lock().replace(why) != Some(why) {
        tracing::warn!("this member waits, since {why}");
    }
    if journal.readable_log().is_none() {
        sleep(READ_AGAIN_AFTER).await;
        boot.end();
    }
    None
}

/// Copies a ledger into a folder that has an archive's layout. Bodies are left out, since nothing would ever delete them there.
async fn set_aside(boot: &Boot, files: &Files, log: &Log) -> Option<()> {
    let catalogue = log.applied();
    let folder = format!("set-aside-{:x}-{:x}", catalogue.applied.leader_id.term, catalogue.applied.index);
    tracing::warn!(folder, "the other members have another catalogue; this disk's ledger is being set aside");
    let copy = async |name: &str, value| {
        let bytes = match value {
            Value::Inline(bytes) => bytes,
            Value::Blob(blob) => match files.read_own(blob).await {
                Ok(bytes) | Err(Miss::Lost(Some(bytes))) => bytes,
                Err(miss) => return (miss != Miss::Unknown).then_some(()),
            },
        };
        boot.write(format!("{folder}/{name}"), bytes).await
    };
    let mut walk = Walk::new(catalogue.shelf().clone());
    loop {
        match walk.next(files, "").await {
            Ok(Some(it)) if !catalogue.recent().contains_key(&it.name) => copy(&it.name, Value::Blob(it.blob)).await?,
            Ok(None) => break,
            Err(Miss::Unknown) => return None,
            _ => {}
        }
    }
    for (name, recent) in Vec::from_iter(catalogue.recent_from("", "")) {
        if let Some(value) = recent.value.clone().filter(|_| !name.starts_with(BODIES)) {
            copy(name, value).await?;
        }
    }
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

/// The best log of the commonest ledger, and the highest term of all the disks. That log's tail may be uncommitted, so it stays a log.
///
/// A write could move from a member that has not reported yet to one that has, and the first could then lose it in a
/// restart. So each member is first asked only for its boot, and nobody may restart between the two rounds.
async fn ask_everyone(boot: &Boot, own: &Journal) -> Option<(Log, u64)> {
    let (boots, _) = reports(boot, own, false).await?;
    let (_, logs) = reports(boot, own, true).await.filter(|(again, _)| *again == boots)?;
    let logs = boot.others().zip(logs).chain([(boot.number, own.surviving_log())]);
    let (numbers, logs): (Vec<u8>, Vec<Log>) = logs.filter_map(|(number, log)| Some((number, log?))).unzip();
    if logs.len() <= usize::from(boot.members / 2) {
        return wait(boot, own, if numbers.contains(&boot.number) { OTHERS_UNREADABLE } else { UNREADABLE }).await;
    }
    let lineages = Vec::from_iter(logs.iter().map(Lineage::of));
    let Some(belongs) = lineage::of_commonest_ledger(&lineages) else { return wait(boot, own, TWO_LEDGERS).await };
    let best = (0..logs.len()).filter(|&it| belongs[it]).max_by_key(|&it| (logs[it].end(), logs[it].purged))?;
    let peers = Vec::from_iter((0..logs.len()).filter(|&it| belongs[it]).map(|it| &logs[it]));
    if lineage::has_forked_from_most(&logs[best], &peers, boot.members) {
        return wait(boot, own, if numbers[best] == boot.number { OWN_FORK } else { OTHERS_FORK }).await;
    }
    // Raft cannot tell catalogues apart, so a member that runs on another could be elected.
    let is_rival =
        |&it: &usize| logs[it].end() > logs[best].end() || lineages[it].has_another_ledger_than(lineages[best]);
    for rival in (0..logs.len()).filter(|&it| !belongs[it] && numbers[it] != boot.number).filter(is_rival) {
        let Reply::Standing(standing) = peer::call(boot, numbers[rival], Request::Standing).await? else { return None };
        if standing.role != Role::Checking {
            return wait(boot, own, SPARES_LEDGER).await;
        }
    }
    let term = match logs.iter().map(Log::term).max()?.max(own.log.lock().term()) {
        // A new catalogue's terms begin at the time, so that a disk from before all disks were emptied never has the best log.
        0 => boot.machine.clocks()[0].as_millis() as u64,
        term => term,
    };
    Some((logs.into_iter().nth(best)?.compacted(), term))
}

async fn reports(boot: &Boot, own: &Journal, with_log: bool) -> Option<(Vec<u64>, Vec<Option<Log>>)> {
    let ask = async |to| match peer::try_call(boot, to, Request::Report { with_log }).await? {
        Ok(Reply::Report { boot, log }) => Some((boot, log)),
        Err(Fault::Down(why)) if why == UNREADABLE_REQUEST => wait(boot, own, OTHER_RELEASE).await,
        _ => None,
    };
    join_all(boot.others().map(&ask)).await.into_iter().collect()
}
