//! Keeping a coordinator in step with the ledger, whether or not it leads and whether or not a client asks.
//!
//! It reads the ledger's progress a few times a second. So a standby's high-water mark is as fresh as the leader's, and
//! a ledger that has gone back is halted as soon as it answers. The records that seldom change are read every second.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::time::sleep;
use tracing::{error, info, warn};
use tutti_guard::MemberStatus;
use tutti_ledger::{CoordinatorRecord, Error};

use crate::archive;
use crate::node::{Node, OtherCoordinator};

const PROGRESS_PERIOD: Duration = Duration::from_millis(250);
const RECORDS_PERIOD: Duration = Duration::from_secs(1);
/// Instead of those two, while somebody waits for news.
const AWAITED_PERIOD: Duration = Duration::from_millis(50);
const MEMBERS_PERIOD: Duration = Duration::from_secs(2);

/// Waits until the ledger answers, starts to watch it, and opens the keys. It is an error if the ledger is another
/// cluster's, or if no queue's keys can be opened, as when this program builds another circuit.
pub(crate) async fn start(node: &Arc<Node>) -> anyhow::Result<()> {
    let is_replicated = !node.options.ledger.is_empty();
    if is_replicated {
        spawn(node, watch_members);
    }
    loop {
        match read_progress(node, true).await {
            Ok(()) => break,
            // The coordinator runs, to tell its clients what is wrong. An embedded ledger's file must be free for the
            // restore, so there it is an error.
            Err(Error::WentBack(_)) if is_replicated => break,
            Err(error @ (Error::Undeclared | Error::Restoring)) if is_replicated => warn!("{error}"),
            Err(error @ (Error::Unavailable(_) | Error::Archive(_) | Error::Full)) => {
                if matches!(error, Error::Archive(_)) {
                    archive::require_choice(&node.options, "this ledger has had an archive")?;
                }
                warn!("{}", explain(node, &error));
                let _ = check_in(node).await;
            }
            Err(Error::OtherKey(digest)) if node.keyring.find_first(&digest).await => {
                warn!("restarting with the ledger's keys, since the first mirror that answered has others");
                let error = node.restarts.restart();
                return Err(error).context("cannot execute this program again; start it again");
            }
            Err(error) => return Err(error.into()),
        }
        sleep(PROGRESS_PERIOD).await;
    }
    spawn(node, watch_progress);
    spawn(node, watch_archive);
    if until_answered(|| node.ledger.has_had_archive()).await? {
        archive::require_choice(&node.options, "this ledger has had an archive")?;
    }
    // No term begins on a ledger whose list of queues is damaged.
    if let Ok(queues) = until_answered(|| node.ledger.queues()).await {
        if queues.iter().any(|queue| queue.sets.in_service().any(|set| !queue.sets[set].is_insecure)) {
            crate::real_keys::check(&node.options, "a queue has real keys")?;
        }
        if queues.is_empty() {
            let was_restored = node.ledger_identity.borrow().is_some_and(|identity| identity.restore_epoch > 0);
            node.keyring.open_for_default(was_restored).await?;
        }
        node.keyring.open_any(&queues, &node.ledger).await?;
    }
    spawn(node, watch_records);
    node.contact.wait_for_rollback_checks().await;
    Ok(())
}

/// A ledger that is silent has not said no.
async fn until_answered<T, F: Future<Output = Result<T, Error>>>(read: impl Fn() -> F) -> Result<T, Error> {
    loop {
        match read().await {
            Err(error @ Error::Unavailable(_)) => warn!("{error}"),
            answer => return answer,
        }
        sleep(PROGRESS_PERIOD).await;
    }
}

/// The ledger keeps what this finds, for the status.
async fn watch_archive(node: Arc<Node>) {
    loop {
        let _ = node.ledger.recheck_archive().await;
        sleep(RECORDS_PERIOD).await;
    }
}

fn spawn<F: Future<Output = ()> + Send + 'static>(node: &Arc<Node>, watch: fn(Arc<Node>) -> F) {
    let node = node.clone();
    tokio::spawn(tutti_net::keep_running("watches the ledger", move || watch(node.clone())));
}

async fn watch_progress(node: Arc<Node>) {
    let mut trouble = None;
    loop {
        let is_awaited = node.published.receiver_count() > 0 && node.leader().is_none();
        sleep(if is_awaited { AWAITED_PERIOD } else { PROGRESS_PERIOD }).await;
        let error = read_progress(&node, trouble.is_some()).await.err();
        if matches!(error, Some(Error::WentBack(_))) {
            node.published.send_replace(Default::default()); // The restore may take outcomes back.
        }
        let explanation = error.map(|error| explain(&node, &error));
        match &explanation {
            _ if explanation == trouble => {}
            Some(explanation) => error!("{explanation}"),
            None => info!("the ledger works again"),
        }
        trouble = explanation;
    }
}

async fn read_progress(node: &Node, had_trouble: bool) -> Result<(), Error> {
    // Another ledger may have taken its place meanwhile. So check it, and learn which one it is, for the workers.
    // A halt and its restore may also both have come between two polls.
    let was_restored =
        node.ledger_identity.borrow().is_some_and(|known| node.ledger.is_known_to_be_restored_since(known));
    if had_trouble || was_restored || !node.contact.is_working() {
        node.ledger.bind(node.keyring.first_key_digest()).await?;
        let identity = Some(node.ledger.identity().await?);
        // This comes first, so that no worker takes a new ledger for a used one.
        let has_ids = node.ledger.all_progress().await?.iter().any(|(_, progress)| progress.last_accepted > 0);
        let unused = identity.filter(|identity| !has_ids && identity.restore_epoch == 0);
        node.unused_ledger.send_if_modified(|known| std::mem::replace(known, unused) != unused);
        node.ledger_identity.send_if_modified(|known| std::mem::replace(known, identity) != identity);
    }
    let known = node.published.borrow().clone();
    let all_progress = node.ledger.all_progress().await?;
    node.context.read_ahead(&all_progress, node.has_started() && node.leader().is_none());
    for (queue, progress) in all_progress {
        // Only a restore takes outcomes back.
        if known.get(&queue).is_some_and(|&known| known > progress.last_published) {
            node.published.send_modify(|published| _ = published.remove(&queue));
        }
        node.note_published(&queue, progress.last_published);
        if progress.last_accepted > 0 {
            node.unused_ledger.send_if_modified(|known| known.take().is_some());
            node.workers.note_ledger_in_use();
        }
    }
    node.contact.note_answer();
    Ok(())
}

fn explain(node: &Node, error: &Error) -> String {
    node.ledger_outage().filter(|_| matches!(error, Error::Unavailable(_))).unwrap_or_else(|| error.to_string())
}

/// This has a task of its own, so that a slow answer here does not look like a break in contact. It ignores errors,
/// since [`watch_progress`] logs why the ledger does not work.
async fn watch_records(node: Arc<Node>) {
    loop {
        let _ = tokio::join!(node.read_revocations(), read_queues(&node), check_in(&node));
        let awaits_first_queue = !node.has_started() && node.queues.borrow().is_empty();
        sleep(if awaits_first_queue { AWAITED_PERIOD } else { RECORDS_PERIOD }).await;
    }
}

/// Gives each queue its room for uploads, its metrics and its keys.
async fn read_queues(node: &Node) -> Result<(), Error> {
    let queues = node.ledger.queues().await?;
    for queue in &queues {
        node.uploads.allow_for(queue);
        node.metrics.start_counting(&queue.name);
    }
    node.keyring.start_opening_all(&queues);
    // Only after a change, so that a set which is being opened to be added is left alone.
    if *node.queues.borrow() != queues {
        node.keyring.close_unused(&queues);
        node.queues.send_replace(queues);
    }
    Ok(())
}

/// Tells the other coordinators that this one is up, or that its archive keeps it from serving, and learns of them.
async fn check_in(node: &Node) -> Result<(), Error> {
    let (own, is_up) = (node.own_record(), node.has_started() && node.contact.is_working());
    if !node.options.ledger.is_empty() && (is_up || own.why_out_of_service.is_some()) {
        let others = node.ledger.check_in(own.clone()).await?;
        let keepers = if node.ledger.has_lost_roster().await? { u32::MAX } else { others.len() as u32 + 1 };
        node.ledger_keepers.send_if_modified(|known| std::mem::replace(known, keepers) != keepers);
        let mut known = node.other_coordinators.lock();
        *known = others.into_iter().map(|other| hear_of(other, &known, own.at_ms)).collect();
    }
    Ok(())
}

/// Another coordinator is heard from when its record changes. Its clock may be wrong, so that serves only at first sight.
fn hear_of(record: CoordinatorRecord, known: &[OtherCoordinator], now_ms: u64) -> OtherCoordinator {
    let now = Instant::now();
    match known.iter().find(|before| before.record.name == record.name) {
        Some(before) if before.record == record => before.clone(),
        Some(_) => OtherCoordinator { record, heard_at: now, was_seen_alive: true },
        None => {
            let heard_at = now.checked_sub(Duration::from_millis(now_ms.saturating_sub(record.at_ms))).unwrap_or(now);
            OtherCoordinator { record, heard_at, was_seen_alive: false }
        }
    }
}

/// Nothing else would notice a member that is down, since the ledger works until too many are.
async fn watch_members(node: Arc<Node>) {
    let ledger =
        tutti_guard::Cluster { members: node.options.ledger.clone(), credentials: node.options.credentials.clone() };
    let hear = |members: Vec<MemberStatus>| {
        let limiting = || tutti_guard::limiting_members(&members);
        // One member that is over its quota stops them all. If none says, the last figure must not refuse batches for ever.
        node.ledger.note_free_bytes(limiting().filter_map(|member| member.free_bytes).min().unwrap_or(u64::MAX));
        node.ledger.note_crowded(limiting().any(|member| member.is_crowded));
        *node.ledger_members.lock() = members;
    };
    let _ = tutti_guard::watch(&ledger, MEMBERS_PERIOD, hear).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coordinator_is_heard_from_when_its_record_changes_whatever_its_clock_says() {
        let record = |at_ms| CoordinatorRecord { name: "behind".into(), at_ms, ..CoordinatorRecord::default() };
        let earlier = Instant::now();
        let known = [OtherCoordinator { record: record(1_000), heard_at: earlier, was_seen_alive: false }];
        assert_eq!(hear_of(record(1_000), &known, 1_000).heard_at, earlier);
        assert!(hear_of(record(2_000), &known, 60_000).heard_at >= earlier);
    }
}
