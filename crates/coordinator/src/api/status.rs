//! How the cluster is doing.

use axum::Json;
use tutti_api::{Circuit, Coordinator, Shape, Snapshot, Status, Timeline, Workers};
use tutti_keys::Manifest;
use tutti_ledger::Health;
use tutti_records::QueueRecord;

use super::call::{Answer, Call, Leading};
use super::copies;
use super::queues::complete;
use crate::leader::{Leader, Overview, QueueOverview};
use crate::node::Node;
use crate::problem::Problem;
use crate::roster::{CoordinatorRecord, OtherCoordinator};
use crate::stray;

/// One queue, and the fleet as it affects that queue. Only a token for the whole fleet is told of any other problems.
pub(super) async fn status(Call { node, caller, queue: name, .. }: Call, leader: Leading) -> Answer<Json<Status>> {
    let (mut members, member_problems) = node.members.describe().await;
    let overview = leader.overview().await;
    let QueueOverview { record, queue, summary, .. } = leader.queue_in(&overview, &name)?;
    let (view, health) = (leader.term.view(), node.ledger.health());
    let progress = view.state().progress(&name);
    let mut copies = copies::all(&node, &health);
    let (mut summary, mut own, mut queues) = (summary.clone(), queue.clone(), overview.queues());
    queues.retain(|queue| caller.sees(&queue.name));

    summary.problems.extend(daemon_problems(&node, &leader, record));
    if caller.scope.is_none() {
        summary.problems.extend(node.workers.all_serve_another().then(|| stray::SERVE_ANOTHER.into()));
        summary.problems.extend(problems_for_operators(&node, &leader, &name, &overview));
        summary.problems.extend(copies::problems(&node, &health).into_iter().chain(member_problems));
    } else {
        // A copy's own words can name any queue.
        let of_members = members.iter_mut().map(|member| (member.works, &mut member.detail));
        for (works, detail) in of_members.chain(copies.iter_mut().map(|copy| (copy.works, &mut copy.detail))) {
            *detail = if works { "works" } else { "does not work" }.into();
        }
    }
    leader.add_own_refusals(&overview, &mut own);
    complete(&leader, &overview, &mut queues);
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
        backlog: view.state().batches(&name).count() as u64,
        last_accepted: progress.last_accepted,
        last_published: progress.last_published,
        last_pruned: view.state().last_deleted(&name),
        problems: summary.problems,
        notices: Vec::new(),
        keys: keys.as_ref().map(|keys| keys.manifest.kind()),
        insecure_keys: current.is_insecure,
        credentials: Some(node.credentials.status(&node.workers)),
        circuit: keys.map(|keys| circuit(&keys.manifest, keys.proof_system.state_length())),
        queues,
        coordinators: coordinators(&node, &health),
        ledger: members,
        ledger_id: view.state().ledger().to_string(),
        copies,
    };
    Ok(Json(status))
}

/// What is wrong with the queues other than `shown`, with the credentials, and with the other coordinators.
fn problems_for_operators(node: &Node, leader: &Leader, shown: &str, overview: &Overview) -> Vec<String> {
    let mut problems = Vec::new();
    for QueueOverview { queue: other, record, .. } in overview.0.iter().filter(|it| it.queue.name != shown) {
        let its_own = [other.problems.clone(), daemon_problems(node, leader, record)].concat();
        problems.extend(its_own.iter().map(|problem| format!("queue `{}`: {problem}", other.name)));
    }
    problems.extend(node.credentials.problem());
    for other in node.other_coordinators().iter().filter(|other| other.is_running()) {
        problems.extend(other.why_out_of_service().map(|why| format!("{} cannot serve: {why}", other.record.name)));
    }
    problems
}

/// What is wrong with a queue that the scheduler cannot see: with its bodies, its room in the ledger, its keys, or its checks.
fn daemon_problems(node: &Node, leader: &Leader, record: &QueueRecord) -> Vec<String> {
    let mut problems = leader.lost_body_problems(&record.name);
    problems.extend(leader.obstacle().into_iter().chain(leader.why_no_room(&record.name)));
    for index in record.sets.in_service() {
        match node.keyring.get(&record.sets[index]) {
            Some(Ok(keys)) => {
                problems.extend(keys.flaw.clone().into_iter().chain(keys.splitters.problem()));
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
/// thief's. So a URL is given only while its coordinator is heard, and so still has valid ones.
fn coordinators(node: &Node, health: &Health) -> Vec<Coordinator> {
    let describe = |CoordinatorRecord { name, url, release, workers_linked, .. }, up: bool, silent_ms| Coordinator {
        name,
        url: if up { url } else { String::new() },
        release,
        workers_linked,
        up,
        silent_ms,
    };
    let others = OtherCoordinator::all(health).map(|other| {
        let up = other.is_up();
        describe(other.record, up, other.peer.silence.as_millis() as u64)
    });
    let mut all = Vec::from_iter(others.chain([describe(node.own_record(), node.why_unfit().is_none(), 0)]));
    all.sort_by(|a, b| a.name.cmp(&b.name));
    all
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
    complete(&leader, &overview, &mut snapshot.queues);
    let revoked = call.node.credentials.revoked().borrow().iter().cloned().collect();
    Ok(Json(Snapshot { revoked, ..snapshot }))
}

pub(super) async fn timeline(call: Call, leader: Leading) -> Answer<Json<Timeline>> {
    let detail = "only the last few batches of the present leader have timelines";
    leader.timeline(call.queue.clone(), call.batch_id()?).await.map(Json).ok_or_else(|| Problem::not_found(detail))
}
