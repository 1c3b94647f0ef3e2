//! How the cluster is doing.

use std::time::{Duration, Instant};

use axum::{Extension, Json};
use tutti_api::{Circuit, Coordinator, LedgerMember, Shape, Snapshot, Status, Timeline, Workers};
use tutti_guard::MemberStatus;
use tutti_keys::Manifest;
use tutti_ledger::{BatchId, CoordinatorRecord, Error, QueueRecord};

use super::call::{Answer, Call, Leading};
use super::forward::Compared;
use super::queues::{complete, was_restored};
use crate::leader::{Leader, Overview, QueueOverview};
use crate::node::{Node, OtherCoordinator};
use crate::problem::Problem;

/// From this share of its room on, the status names the ledger as a problem.
const FILL_RATIO_TO_NAME: f64 = 0.7;
/// How long a status waits to learn whether a ledger member still runs.
const MEMBER_WAIT_MAX: Duration = Duration::from_millis(250);

/// One queue, and the fleet as it affects that queue. Only a token for the whole fleet is told of any other problems.
pub(super) async fn status(
    Call { node, caller, queue: name, .. }: Call,
    leader: Leading,
) -> Answer<(Extension<Compared>, Json<Status>)> {
    let in_ledger = async { Ok::<_, Error>((node.ledger.last_gone(&name).await?, node.ledger.progress(&name).await?)) };
    let (in_ledger, mut members) = tokio::join!(in_ledger, members_now(&node));
    let overview = leader.overview().await;
    let QueueOverview { record, queue, summary, .. } = leader.queue_in(&overview, &name)?;
    let (last_pruned, progress) = in_ledger?;
    let (mut summary, mut own, mut queues) = (summary.clone(), queue.clone(), overview.queues());
    queues.retain(|queue| caller.sees(&queue.name));

    summary.problems.extend(daemon_problems(&node, &leader, record, progress.last_published));
    if caller.scope.is_none() {
        summary.problems.splice(..0, node.workers.ledger_conflicts());
        summary.problems.extend(problems_for_operators(&node, &leader, &name, &overview));
        summary.problems.extend(member_problems(&members));
    } else {
        // A member's own words can name any queue's records.
        for member in &mut members {
            member.detail = if member.works { "works" } else { "does not work" }.into();
        }
    }
    leader.add_own_refusals(&overview, &mut own);
    complete(&node, &leader, &overview, &mut queues).await?;
    let backlog = match was_restored(&node) {
        true => node.ledger.count_waiting(&name, progress).await?,
        false => progress.last_accepted - progress.last_published,
    };
    let current = &record.sets[record.sets.current];
    let keys = node.keyring.get(current).and_then(Result::ok);
    let status = Status {
        name: caller.via.unwrap_or_else(|| node.name.clone()),
        leader: node.name.clone(),
        epoch: leader.term.epoch(),
        queue: own.name,
        admitting: own.admitting,
        deadline_ms: u64::from(own.deadline_s.unwrap_or(0)) * 1000,
        deadlines_missed: own.deadlines_missed,
        ready: summary.ready,
        workers: Workers {
            alive: summary.alive,
            needed: summary.needed,
            wanted: summary.wanted,
            for_cadence: summary.for_cadence,
            expected: summary.expected,
            quarantined: summary.quarantined,
        },
        keys_missing: summary.keys_missing,
        backlog,
        last_accepted: progress.last_accepted,
        last_published: progress.last_published,
        last_pruned,
        problems: summary.problems,
        notices: notices(&node),
        keys: keys.as_ref().map(|keys| keys.manifest.kind()),
        insecure_keys: current.is_insecure,
        credentials: Some(node.credentials.status(&node.workers)),
        circuit: keys.map(|keys| circuit(&keys.manifest, keys.proof_system.state_length())),
        queues,
        coordinators: coordinators(&node),
        ledger: members.iter().map(ledger_member).collect(),
    };
    Ok((Extension(Compared), Json(status))) // Reading the progress has compared them.
}

/// What is wrong with the queues other than `shown`, with the credentials, the marks, the archive, and the ledger's room.
fn problems_for_operators(node: &Node, leader: &Leader, shown: &str, overview: &Overview) -> Vec<String> {
    let mut problems = Vec::new();
    for QueueOverview { queue: other, record, .. } in overview.0.iter().filter(|it| it.queue.name != shown) {
        let its_own = [other.problems.clone(), daemon_problems(node, leader, record, other.last_published)].concat();
        problems.extend(its_own.iter().map(|problem| format!("queue `{}`: {problem}", other.name)));
    }
    for (damaged, error) in leader.term.damaged_queues() {
        problems.push(format!("queue `{damaged}`: {error}"));
    }
    problems.extend(node.credentials.problem());
    let others = node.other_coordinators.lock().clone();
    for OtherCoordinator { record, .. } in others.iter().filter(|other| other.is_running()) {
        problems.extend(record.why_out_of_service.iter().map(|why| format!("{} cannot serve: {why}", record.name)));
    }
    let up = others.into_iter().filter(OtherCoordinator::is_up).map(|other| other.record);
    for CoordinatorRecord { name, why_mark_is_unsaved, archive, .. } in up.chain([node.own_record()]) {
        problems.extend(archive.problems.iter().map(|problem| format!("on {name}, {problem} (see docs/archive.md)")));
        if let Some(why) = why_mark_is_unsaved {
            problems.push(format!("{name} could not save its latest high-water mark in {why}; check that disk"));
        }
    }
    if let Some(ratio) = node.ledger_fill_ratio().filter(|&ratio| ratio >= FILL_RATIO_TO_NAME) {
        let advice =
            "prune it into an --archive, lower --keep-outcomes, or raise its members' --memory-mib or --quota-mib";
        problems.push(format!("the ledger is {:.0}% full, and refuses batches at 100%; {advice}", ratio * 100.0));
    }
    problems
}

/// The risks that the operator has chosen.
fn notices(node: &Node) -> Vec<String> {
    let others = node.other_coordinators.lock().clone();
    let running = others.into_iter().filter(OtherCoordinator::is_running).map(|other| other.record);
    let chosen = running.chain([node.own_record()]).filter(|record| record.archive.may_serve_without);
    let mut names = Vec::from_iter(chosen.map(|record| record.name));
    names.sort();
    let risk = "while the archive is down, batches are acknowledged that only the ledger's own disks have";
    Vec::from_iter(
        (!names.is_empty()).then(|| format!("--serve-without-archive is set on {}: {risk}", names.join(", "))),
    )
}

/// The last survey of the ledger's members, corrected for those that have stopped since. An operator who has just
/// stopped one must not be told that another can be spared.
async fn members_now(node: &Node) -> Vec<MemberStatus> {
    let mut members = node.ledger_members.lock().clone();
    let working = Vec::from_iter((0..members.len()).filter(|&place| members[place].works));
    for (place, why) in node.ledger.unreachable_members(&working, MEMBER_WAIT_MAX).await {
        members[place].works = false;
        members[place].detail = format!("has just stopped answering ({why})");
    }
    members
}

fn member_problems(members: &[MemberStatus]) -> Vec<String> {
    let mut problems = Vec::new();
    let has_slack = tutti_guard::spare_members(members) > 0;
    let advice = if has_slack { "the ledger can spare only one more member" } else { "stop no other ledger member" };
    for member in members.iter().filter(|member| !member.works) {
        problems.push(format!("{advice}: {member}"));
    }
    for member in members.iter().filter(|member| member.works && member.was_mended) {
        problems.push(format!("the ledger's member {member}"));
    }
    problems
}

/// What is wrong with a queue that the scheduler cannot see: with its bodies, its room in the ledger, its keys, or its checks.
fn daemon_problems(node: &Node, leader: &Leader, record: &QueueRecord, last_published: BatchId) -> Vec<String> {
    let lost = node.ledger.lost_bodies(&record.name, last_published).into_iter();
    let mut problems = Vec::from_iter(lost.map(|id| Error::BodyLost(record.name.clone(), id).to_string()));
    for id in node.ledger.bodies_out_of_reach(&record.name, last_published) {
        problems.push(format!(
            "no ledger member that answers has a sound copy of the body of batch {id}. Start the other members, or send the \
             same upload again, with its id or idempotency key"
        ));
    }
    problems.extend(leader.obstacle());
    if !leader.term.has_room(&record.name) {
        problems.push(Error::Full.to_string());
    }
    problems.extend(crate::twin_keys::problem(&node.keyring, &record.sets));
    for index in record.sets.in_service() {
        match node.keyring.get(&record.sets[index]) {
            Some(Ok(keys)) => {
                problems.extend(keys.vetting.problem().into_iter().chain(keys.splitters.problem()));
                problems.extend(keys.checker.problem().into_iter().chain(keys.store.problems()));
            }
            Some(Err(unopened)) => problems.push(unopened.to_string()),
            None => {}
        }
    }
    problems
}

/// Every coordinator, this one too, by name.
///
/// The dashboard sends its token to these URLs. A record outlives the credentials that wrote it, which may have been a
/// thief's. So a URL is given only while its coordinator is seen to write, and so still has valid ones.
fn coordinators(node: &Node) -> Vec<Coordinator> {
    let mut all = node.other_coordinators.lock().clone();
    all.push(OtherCoordinator { record: node.own_record(), heard_at: Instant::now(), was_seen_alive: true });
    all.sort_by(|a, b| a.record.name.cmp(&b.record.name));
    let describe = |other: OtherCoordinator| {
        let up = other.is_up();
        let OtherCoordinator { record, heard_at, was_seen_alive } = other;
        let CoordinatorRecord { name, url, release, workers_linked, .. } = record;
        let silent_ms = heard_at.elapsed().as_millis() as u64;
        let url = if up && was_seen_alive { url } else { String::new() };
        Coordinator { name, url, release, workers_linked, up, silent_ms }
    };
    all.into_iter().map(describe).collect()
}

fn ledger_member(member: &MemberStatus) -> LedgerMember {
    LedgerMember {
        address: format!("{}:{}", member.address.host, member.address.client_port),
        release: member.release.clone(),
        works: member.works,
        detail: member.detail.clone(),
    }
}

fn circuit(manifest: &Manifest, state_length: usize) -> Circuit {
    let tutti_circuit::Shape { rows_log2, slices, active, public_inputs } = manifest.shape;
    Circuit {
        kind: manifest.circuit.clone(),
        curve: manifest.curve.to_string(),
        params: manifest.params.clone(),
        shape: Shape { rows_log2, slices, active, public_inputs },
        state_length: Some(state_length as u32),
    }
}

pub(super) async fn snapshot(call: Call, leader: Leading) -> Answer<Json<Snapshot>> {
    let (mut snapshot, overview) = leader.snapshot(call.caller.scope.clone()).await;
    complete(&call.node, &leader, &overview, &mut snapshot.queues).await?;
    let revoked = call.node.credentials.revoked().borrow().iter().cloned().collect();
    Ok(Json(Snapshot { revoked, ..snapshot }))
}

pub(super) async fn timeline(call: Call, leader: Leading) -> Answer<Json<Timeline>> {
    let detail = "only the last few batches of the present leader have timelines";
    leader.timeline(call.queue.clone(), call.batch_id()?).await.map(Json).ok_or_else(|| Problem::not_found(detail))
}
