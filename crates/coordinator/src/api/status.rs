//! How the cluster is doing.

use std::collections::BTreeMap;

use axum::Json;
use serde::Deserialize;
use tutti_api::{Circuit, Coordinator, Queue, Shape, Snapshot, Status, Timeline, Workers};
use tutti_keys::Manifest;
use tutti_ledger::Health;
use tutti_records::Refusal;

use super::call::{Answer, Call, Leading};
use super::copies;
use super::queues::completed;
use crate::leader::QueueOverview;
use crate::node::Node;
use crate::problem::Problem;
use crate::roster::{CoordinatorRecord, OtherCoordinator};
use crate::stray;

/// The most queues that are named for one problem, and the most problems of other queues. `queues` has each queue's own.
const NAMES_MAX: usize = 3;
const OTHER_PROBLEMS_MAX: usize = 30;

#[derive(Deserialize)]
struct Wanted {
    /// Whether to leave the other queues out.
    #[serde(default)]
    alone: bool,
}

/// One queue, and the fleet as it affects that queue. Only a token for the whole fleet is told of any other problems.
pub(super) async fn status(call: Call, leader: Leading) -> Answer<Json<Status>> {
    let (Wanted { alone }, Call { node, caller, queue: name, .. }) = (call.query()?, call);
    let (mut members, member_problems) = node.members.describe().await;
    let overview = leader.overview((alone || caller.scope.is_some()).then(|| name.clone())).await;
    let QueueOverview { queue, summary, .. } = leader.queue_in(&overview, &name)?;
    let (hindrances, health) = (leader.hindrances().for_scope(caller.scope.as_ref()), node.ledger.health());
    let view = &hindrances.view;
    let record = view.state().queue(&name).ok_or_else(|| Refusal::NoSuchQueue(name.clone()))?;
    let progress = view.state().progress(&name);
    let mut copies = copies::all(&node, &health);
    let (mut summary, mut own) = (summary.clone(), queue.clone());

    summary.problems.extend(hindrances.problems(&name));
    if caller.scope.is_none() {
        summary.problems.extend(node.workers.all_serve_another().then(|| stray::SERVE_ANOTHER.into()));
        let others = overview.iter().map(|it| &it.queue).filter(|other| other.name != *name);
        let problems_of = |other: &Queue| [other.problems.clone(), hindrances.problems(&other.name)].concat();
        summary.problems.extend(name_queues(others.map(|other| (&*other.name, problems_of(other)))));
        summary.problems.extend(problems_for_operators(&node));
        summary.problems.extend(copies::problems(&node, &health).into_iter().chain(member_problems));
    } else {
        // A copy's own words can name any queue.
        let of_members = members.iter_mut().map(|member| (member.works, &mut member.detail));
        for (works, detail) in of_members.chain(copies.iter_mut().map(|copy| (copy.works, &mut copy.detail))) {
            *detail = if works { "works" } else { "does not work" }.into();
        }
    }
    hindrances.complete(&mut own);
    let current = &record.sets[record.sets.current];
    let keys = node.keyring.get(current).and_then(Result::ok);
    let is_shown = |queue: &str| caller.scope.as_ref().is_none_or(|scope| **scope == *queue);
    let removed = view.state().queues().into_iter().filter(|queue| queue.is_removed && is_shown(&queue.name));
    let removed_queues = removed.map(|queue| queue.name.to_string()).collect();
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
        queues: completed(&overview, &hindrances),
        removed_queues,
        coordinators: coordinators(&node, &health),
        ledger: members,
        ledger_id: view.state().ledger().to_string(),
        copies,
    };
    Ok(Json(status))
}

/// Each queue's problems after its name. A problem that many queues share comes once, and before the rest.
fn name_queues<'a>(queues: impl Iterator<Item = (&'a str, Vec<String>)>) -> Vec<String> {
    let mut by_problem = BTreeMap::<String, Vec<&str>>::new();
    for (name, problems) in queues {
        problems.into_iter().for_each(|problem| by_problem.entry(problem).or_default().push(name));
    }
    let (mut shared, mut lines) = (Vec::new(), Vec::new());
    for (problem, names) in by_problem {
        match names.split_at_checked(NAMES_MAX).filter(|(_, more)| !more.is_empty()) {
            Some((named, more)) => {
                shared.push(format!("queues `{}` and {} more: {problem}", named.join("`, `"), more.len()))
            }
            None => lines.extend(names.iter().map(|name| format!("queue `{name}`: {problem}"))),
        }
    }
    lines.sort();
    shared.append(&mut lines);
    if let Some(left_out) = shared.len().checked_sub(OTHER_PROBLEMS_MAX).filter(|&count| count > 0) {
        shared.truncate(OTHER_PROBLEMS_MAX);
        shared
            .push(format!("the queues have {left_out} more problems; `tutti status --queue NAME` shows a queue's own"));
    }
    shared
}

/// What is wrong with the credentials, and with the other coordinators.
fn problems_for_operators(node: &Node) -> Vec<String> {
    let mut problems = Vec::from_iter(node.credentials.problem());
    for other in node.other_coordinators().iter().filter(|other| other.is_running()) {
        problems.extend(other.why_out_of_service().map(|why| format!("{} cannot serve: {why}", other.record.name)));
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
    let mut snapshot = leader.snapshot(call.caller.scope.clone()).await;
    let hindrances = leader.hindrances().for_scope(call.caller.scope.as_ref());
    snapshot.queues.iter_mut().for_each(|queue| hindrances.complete(queue));
    let revoked = call.node.credentials.revoked().borrow().iter().cloned().collect();
    Ok(Json(Snapshot { revoked, ..snapshot }))
}

pub(super) async fn timeline(call: Call, leader: Leading) -> Answer<Json<Timeline>> {
    let detail = "only the last few batches of the present leader have timelines";
    leader.timeline(call.queue.clone(), call.batch_id()?).await.map(Json).ok_or_else(|| Problem::not_found(detail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_queues_problems_take_a_few_lines() {
        let names = Vec::from_iter((0..1000).map(|number| format!("q{number}")));
        let lines = name_queues(names.iter().map(|name| (&**name, vec!["no room".into(), format!("{name} is late")])));
        assert_eq!(lines[..2], ["queues `q0`, `q1`, `q2` and 997 more: no room", "queue `q0`: q0 is late"]);
        assert_eq!(lines.len(), OTHER_PROBLEMS_MAX + 1);
        assert!(lines[OTHER_PROBLEMS_MAX].starts_with("the queues have 971 more problems"));
    }
}
