//! The queues: `GET /v1/queues`, and adding, changing and removing one.
//!
//! A success means that the ledger has the change. A request may be repeated, and then changes nothing.

use std::sync::Arc;

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use tracing::info;
use tutti_api::{Fit, Queue};
use tutti_keys::FIRST_KEYS;
use tutti_ledger::Error;
use tutti_records::{
    DEFAULT_QUEUE, Digest, KeyChange, KeySets, QueueChange, QueueName, QueueRecord, QueueSettings, State,
};

use super::call::{Answer, Call, Leading};
use super::key_change::{check_may_follow, vet};
use super::ticket;
use crate::keyring::OpenKeys;
use crate::leader::{Hindrances, Leader, Overview};
use crate::node::Node;
use crate::problem::Problem;

/// What a request sets. A setting that it leaves out stays as it is, or for a new queue follows the coordinators' flag.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    /// The folder of a new queue's keys, if that is not the queue's own name.
    keys: Option<String>,
    cadence: Option<std::num::NonZeroU32>,
    deadline: Option<std::num::NonZeroU32>,
    background: Option<bool>,
    backlog_max: Option<std::num::NonZeroU32>,
    /// It changes nothing, since the ledger keeps every outcome.
    #[serde(rename = "keep_outcomes")]
    _keep_outcomes: Option<std::num::NonZeroU64>,
    /// Only say whether the queue would fit.
    #[serde(default)]
    dry_run: bool,
    /// Make the change even if the queue does not fit, or its keys may not follow those that it had.
    #[serde(default)]
    force: bool,
    /// No queue of this name has given out an id that the ledger does not know of.
    #[serde(default)]
    new: bool,
}

impl Wanted {
    fn over(&self, old: QueueSettings) -> QueueSettings {
        QueueSettings {
            cadence_s: self.cadence.map(u32::from).or(old.cadence_s),
            deadline_s: self.deadline.map(u32::from).or(old.deadline_s),
            // To give a background queue a deadline is to bring it out of the background.
            is_background: self.background.unwrap_or(old.is_background && self.deadline.is_none()),
            backlog_max: self.backlog_max.map(u32::from).or(old.backlog_max),
        }
    }
}

pub(super) async fn list(call: Call, leader: Leading) -> Answer<Json<Vec<Queue>>> {
    let overview = leader.overview(call.caller.scope.clone()).await;
    Ok(Json(completed(&overview, &leader.hindrances().for_scope(call.caller.scope.as_ref()))))
}

/// The scheduler's view of these queues, with what it does not know.
pub(super) fn completed(overview: &Overview, hindrances: &Hindrances) -> Vec<Queue> {
    let mut queues = Vec::from_iter(overview.iter().map(|it| it.queue.clone()));
    queues.iter_mut().for_each(|queue| hindrances.complete(queue));
    queues
}

pub(super) async fn add(call: Call, leader: Leading) -> Answer<Json<Fit>> {
    let (wanted, Call { node, queue, .. }) = (call.query::<Wanted>()?, &call);
    let view = leader.term.view();
    if !wanted.new {
        check_not_forgotten(view.state(), queue)?;
    }
    let earlier = view.state().queue(queue);
    let keys = match &wanted.keys {
        Some(folder) => open_folder(node, folder).await?,
        None => open_own_keys(node, queue, earlier).await?,
    };
    check_no_tokens_are_left(node, queue, earlier, &keys)?;
    if let Some(removed) = earlier.filter(|earlier| earlier.is_removed && !wanted.force) {
        check_may_follow(node, &removed.sets, &keys).await?;
    }
    if !wanted.force && leader.queue(queue).is_err() {
        vet(node, &keys).await?;
        check_a_worker_can_open(&leader, &keys)?;
    }
    let settings = wanted.over(QueueSettings::default());
    let fit = leader.view(|scheduler, _| scheduler.fit(queue, &settings, &keys.record, &keys.proof_system.workload()));
    // A queue that is there already is no new load. The ledger says whether this request repeats the one that added it.
    let must_fit = !wanted.force && leader.queue(queue).is_err();
    if !wanted.dry_run {
        refuse_unless(fit.fits || !must_fit, fit)?;
        change(&call, &leader, QueueChange::Add { settings, keys: keys.record.clone() }).await?;
    }
    Ok(Json(fit))
}

/// More workers of the same kind would be no cure, so this is not left to [`Fit`]. With no worker, nothing is known.
fn check_a_worker_can_open(leader: &Leader, keys: &OpenKeys) -> Answer<()> {
    let lacks = |(has, threads)| {
        Some((has, keys.proof_system.worker_mib_min(threads))).filter(|&(has, needs)| (1..needs).contains(&has))
    };
    let lacking: Option<Vec<_>> = leader.machines().into_iter().map(lacks).collect();
    let Some((has, needs)) = lacking.into_iter().flatten().min_by_key(|(has, needs)| needs - has) else {
        return Ok(());
    };
    Err(Problem::conflict(format!(
        "no worker can open the keys `{}`: a slice needs --memory {needs} or more, and the nearest worker has {has}. Give the \
         workers more memory, make keys with a smaller --rows-log2, or force it",
        keys.record.name
    )))
}

/// Opens the keys in the folder that has the queue's name, unless the queue has changed from those to another folder's.
async fn open_own_keys(node: &Node, queue: &str, earlier: Option<&QueueRecord>) -> Answer<Arc<OpenKeys>> {
    if queue == FIRST_KEYS {
        let why =
            format!("no folder of keys can have the name `{FIRST_KEYS}`, which stands for the top of the key store");
        return Err(Problem::conflict(format!("{why}; choose another name, or give --keys-folder")));
    }
    let folder = if queue == DEFAULT_QUEUE { FIRST_KEYS } else { queue };
    let Some(sets) = earlier.map(|record| &record.sets).filter(|sets| sets[sets.current].name != folder) else {
        return open_folder(node, folder).await;
    };
    let current = &sets[sets.current];
    match manifest_in(node, folder).await {
        Ok(manifest) if is_new_in(folder, manifest, sets)? => return open(node, folder, manifest).await,
        Ok(_) | Err(tutti_keys::Error::Missing(_)) => {}
        Err(error) => return Err(cannot_read(error)),
    }
    // This node could open its own copy of keys that no worker can fetch any more.
    if manifest_in(node, &current.name).await.map_err(cannot_read)? != current.manifest {
        return Err(Problem::conflict(format!(
            "this queue last had the keys in `{}`, which has others now; say which you mean, with --keys-folder",
            current.name
        )));
    }
    open(node, &current.name, current.manifest).await
}

/// Whether a folder has been given this manifest since a queue changed from that folder to another.
fn is_new_in(folder: &str, manifest: Digest, sets: &KeySets) -> Answer<bool> {
    if let Some(in_service) = sets.in_service().map(|index| &sets[index]).find(|set| set.name == folder) {
        return Ok(in_service.manifest != manifest);
    }
    let current = &sets[sets.current];
    if current.manifest == manifest || sets.all.iter().all(|set| set.manifest != manifest) {
        return Ok(true);
    }
    // The ledger does not say which of a folder's sets was there last, nor when another folder's was copied there.
    if sets.all.iter().any(|set| (set.name == folder) != (set.manifest == manifest)) {
        let current = &current.name;
        return Err(Problem::conflict(format!(
            "the folder `{folder}` has keys that this queue had before it changed to `{current}`; say which you mean, \
             with --keys-folder {current} or --keys-folder {folder}"
        )));
    }
    Ok(false)
}

/// A restore is given the last id of each queue in service. Any other may have been added after the backup, or added again.
fn check_not_forgotten(state: &State, queue: &str) -> Answer<()> {
    let is_removed = state.queue(queue).is_some_and(|record| record.is_removed);
    if state.restores().is_empty() || (state.standing(queue).is_some() && !is_removed) {
        return Ok(());
    }
    let next_id = state.progress(queue).last_accepted.saturating_add(1);
    Err(Problem::conflict(format!(
        "this ledger was restored, and the ids of `{queue}` would begin at {next_id}. If no queue of that name has given \
         out that id, add it with --new. Otherwise choose another name, or back up and restore again with --last-id \
         {queue}=ID"
    )))
}

pub(super) async fn set(call: Call, leader: Leading) -> Answer<Json<Fit>> {
    let (wanted, Call { node, queue, .. }) = (call.query::<Wanted>()?, &call);
    if wanted.keys.is_some() {
        return Err(Problem::bad_request("a queue's keys are changed with `tutti keys`"));
    }
    let _turn = leader.changing_settings.lock().await;
    let record = leader.queue(queue)?;
    let keys = node.keyring.open_soon(&record.sets[record.sets.current]).await?;
    let (settings, workload) = (wanted.over(record.settings), keys.proof_system.workload());
    let [before, fit] = [record.settings, settings]
        .map(|settings| leader.view(|scheduler, _| scheduler.fit(queue, &settings, &keys.record, &workload)));
    if !wanted.dry_run {
        // On a fleet that is too small already, a change that asks for no more is allowed.
        refuse_unless(fit.fits || wanted.force || fit.workers_needed <= before.workers_needed, fit)?;
        change(&call, &leader, QueueChange::Set(settings)).await?;
    }
    Ok(Json(fit))
}

pub(super) async fn remove(call: Call, leader: Leading) -> Answer<StatusCode> {
    change(&call, &leader, QueueChange::Remove).await
}

/// A removed queue's name with other keys than it last had in service may be another tenant's, whom the old tokens must not reach.
fn check_no_tokens_are_left(node: &Node, queue: &str, earlier: Option<&QueueRecord>, keys: &OpenKeys) -> Answer<()> {
    let earlier = earlier.filter(|record| record.is_removed);
    if earlier
        .is_none_or(|earlier| earlier.sets.in_service().any(|set| earlier.sets[set].manifest == keys.record.manifest))
    {
        return Ok(());
    }
    let tokens = node.tokens.borrow();
    let left = tokens.grants().filter(|(_, grant)| grant.queue.as_deref() == Some(queue));
    match Vec::from_iter(left.map(|(name, _)| name)).join(", ") {
        names if names.is_empty() => Ok(()),
        names => Err(Problem::conflict(format!(
            "an earlier queue `{queue}` had other keys, and these tokens for it are still listed: {names}; remove them \
             with `tutti credentials remove-token` first, or choose another name"
        ))),
    }
}

/// Opens the keys that are now in this folder of the key store.
pub(super) async fn open_folder(node: &Node, name: &str) -> Answer<Arc<OpenKeys>> {
    open(node, name, manifest_in(node, name).await.map_err(cannot_read)?).await
}

/// A node keeps to the manifest at the top of the store, which names the cluster. Any other folder may have new keys.
async fn manifest_in(node: &Node, folder: &str) -> Result<Digest, tutti_keys::Error> {
    let store = node.keyring.first.store.named(folder)?;
    let manifest = if folder == FIRST_KEYS { store.manifest().await } else { store.manifest_in_mirrors().await };
    Ok(manifest?.digest().0)
}

fn cannot_read(error: tutti_keys::Error) -> Problem {
    cannot_open(matches!(error, tutti_keys::Error::Unreachable { .. }), error.to_string())
}

async fn open(node: &Node, folder: &str, manifest: Digest) -> Answer<Arc<OpenKeys>> {
    node.keyring.open(folder, manifest).await.map_err(|error| cannot_open(error.may_pass, error.to_string()))
}

fn cannot_open(may_pass: bool, why: String) -> Problem {
    if may_pass { Problem::unavailable(why) } else { Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why) }
}

pub(super) async fn change(call: &Call, leader: &Arc<Leader>, change: QueueChange) -> Answer<StatusCode> {
    if let QueueChange::Add { keys, .. } | QueueChange::Keys(KeyChange::Add(keys)) = &change
        && !keys.is_insecure
    {
        let running =
            call.node.other_coordinators().into_iter().filter(|other| other.is_running()).map(|other| other.record);
        crate::real_keys::check_may_add(&call.node.options, running).map_err(Problem::conflict)?;
    }
    ticket::redeem(call, leader, "", write(leader, &call.queue, change)).await
}

async fn write(leader: &Arc<Leader>, queue: &QueueName, change: QueueChange) -> Answer<StatusCode> {
    match leader.change_queue(queue, change).await {
        Ok(changed) => {
            let record = changed?;
            let sets = &record.sets;
            let (keys, alternate) = (&sets[sets.current].name, sets.alternate.map(|other| &sets[other.id()].name));
            info!(queue = &**queue, keys, alternate, settings = ?record.settings, record.is_removed, "a queue has changed");
            Ok(StatusCode::NO_CONTENT)
        }
        Err(Error::InDoubt) => {
            let detail = "the leader changed, so the queue may or may not have changed; ask again";
            Err(Problem::unavailable(detail).public())
        }
        Err(error) => Err(error.into()),
    }
}

fn refuse_unless(is_allowed: bool, fit: Fit) -> Answer<()> {
    let advice = "add workers, give it a longer cadence or deadline, put it in the background, or force it";
    if is_allowed { Ok(()) } else { Err(Problem::conflict(format!("{fit}; {advice}"))) }
}
