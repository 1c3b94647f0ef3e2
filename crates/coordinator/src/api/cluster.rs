//! The cluster itself: its health and its workers.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use tutti_api::{Circuit, Draining, LedgerMember, Shape, Snapshot, Status, Timeline, Workers};
use tutti_guard::MemberStatus;
use tutti_keys::Manifest;
use tutti_ledger::BatchId;
use tutti_scheduler::Event;

use super::forward;
use crate::health::Health;
use crate::leader::Leader;
use crate::node::Node;
use crate::problem::Problem;

pub(super) async fn status(
    State(node): State<Arc<Node>>,
    Extension(leader): Extension<Arc<Leader>>,
    headers: HeaderMap,
) -> Result<Json<Status>, Problem> {
    let last_pruned = node.ledger.last_pruned().await?;
    let progress = node.ledger.progress().await?;
    let Health { mut summary, admitting, oldest_batch_age, fetching } = leader.health();
    if oldest_batch_age > node.deadline {
        let (id, seconds) = (progress.last_published + 1, oldest_batch_age.as_secs());
        summary
            .problems
            .push(format!("batch {id} has waited {seconds} s: the dashboard shows which slices hold it up"));
    }
    summary.problems.extend(node.credentials.problem());
    summary.problems.extend(leader.keys.open.checker.problem());
    summary.problems.extend(leader.keys.open.store.problems());
    summary.problems.extend(fetching.into_iter().flat_map(|fetching| fetching.problems));
    let members = node.ledger_members.borrow().clone();
    let has_slack = tutti_guard::spare_members(&members) > 0;
    let advice = if has_slack { "the ledger can spare only one more member" } else { "stop no other ledger member" };
    for member in members.iter().filter(|member| !member.works) {
        summary.problems.push(format!("{advice}: {member}"));
    }
    if !leader.term.has_room() {
        summary.problems.insert(0, tutti_ledger::Error::Full.to_string());
    }
    let asked = headers.get(forward::VIA).map_or(node.name.as_bytes(), |name| name.as_bytes());
    let manifest = &leader.keys.open.manifest;
    Ok(Json(Status {
        name: String::from_utf8_lossy(asked).into_owned(),
        leader: node.name.clone(),
        epoch: leader.term.epoch(),
        admitting,
        deadline_ms: node.deadline.as_millis() as u64,
        ready: summary.ready,
        workers: Workers {
            alive: summary.alive,
            needed: summary.needed,
            for_cadence: summary.for_cadence,
            expected: summary.expected,
            quarantined: summary.quarantined,
        },
        keys_missing: summary.keys_missing,
        backlog: progress.last_accepted - progress.last_published,
        last_accepted: progress.last_accepted,
        last_published: progress.last_published,
        last_pruned,
        problems: summary.problems,
        keys: manifest.kind(),
        insecure_keys: manifest.is_insecure(),
        credentials: Some(node.credentials.status()),
        circuit: circuit(manifest),
        coordinators: node.coordinators(),
        ledger: node.ledger_members.borrow().iter().map(ledger_member).collect(),
    }))
}

fn ledger_member(member: &MemberStatus) -> LedgerMember {
    LedgerMember {
        address: format!("{}:{}", member.address.host, member.address.client_port),
        release: member.release.clone(),
        works: member.works,
        detail: member.detail.clone(),
    }
}

fn circuit(manifest: &Manifest) -> Circuit {
    let tutti_circuit::Shape { rows_log2, slices, active, public_inputs } = manifest.shape;
    Circuit {
        kind: manifest.circuit.clone(),
        curve: manifest.curve.to_string(),
        params: manifest.params.clone(),
        shape: Shape { rows_log2, slices, active, public_inputs },
    }
}

pub(super) async fn snapshot(Extension(leader): Extension<Arc<Leader>>) -> Json<Snapshot> {
    Json(leader.view(|scheduler, now| scheduler.snapshot(now)))
}

pub(super) async fn timeline(
    Extension(leader): Extension<Arc<Leader>>,
    id: Result<Path<BatchId>, PathRejection>,
) -> Result<Json<Timeline>, Problem> {
    let detail = "only the last few batches of the present leader have timelines";
    leader.timeline(id?.0).map(Json).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, detail))
}

pub(super) async fn drain(
    Extension(leader): Extension<Arc<Leader>>,
    name: Result<Path<String>, PathRejection>,
) -> Result<impl IntoResponse, Problem> {
    let Path(name) = name?;
    if !leader.view(|scheduler, _| scheduler.knows_worker(&name)) {
        return Err(Problem::new(StatusCode::NOT_FOUND, format!("no worker is named {name}; /v1/cluster lists them")));
    }
    leader.handle(Event::Drain(name.clone()));
    Ok((StatusCode::ACCEPTED, Json(Draining { draining: name })))
}
