//! Finding the leader, and passing requests on to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{self, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tutti_api::{LEDGER_HEADER, TICKET_HEADER};
use tutti_records::LeaderRecord;
use tutti_scheduler::fate::LEADER_WAIT_MAX;

use super::call::{Answer, Call};
use crate::leader::Leader;
use crate::node::Node;
use crate::problem::Problem;

/// Names the term for which a standby has forwarded an upload.
pub(super) const EPOCH: &str = "tutti-epoch";
pub(super) const POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long a forwarded request waits for a coordinator that has won its term to begin it.
const BEGINNING_WAIT_MAX: Duration = Duration::from_secs(1);
/// How many answers of the archive, one after another, a request may wait for: those of fresh checks, and of a change.
const ARCHIVE_CALLS_MAX: u32 = 10;
/// How long a standby waits for a leader that it can reach. The leader's own limit is lower, however slow its archive.
const RELAY_TIME_MAX: Duration = Duration::from_secs(28);
const ARCHIVE_WAIT_MAX: Duration = Duration::from_secs(20);
const ANSWER_BYTES_MAX: usize = 64 << 20;

/// Who leads, by the confirmed view. A leader confirms its own term before it answers.
#[derive(Clone)]
pub(super) enum Route {
    Here(Arc<Leader>),
    There(LeaderRecord),
}

impl Route {
    pub fn epoch(&self) -> u64 {
        match self {
            Route::Here(leader) => leader.term.epoch(),
            Route::There(leader) => leader.epoch,
        }
    }
}

/// How far a request for the leader has come, which decides how long it may take.
#[derive(Clone, Copy)]
enum Stage {
    Seeking,
    Relayed,
    /// This coordinator leads, and its fresh check has taken this long, or is under way.
    Here(Option<Duration>),
}

/// Why a forwarded request has no answer.
pub(super) enum Unanswered {
    /// The leader has not acted on the request, and never will.
    Undelivered,
    /// The leader may have acted on the request, but its answer was lost.
    InDoubt,
}

pub(super) fn route(node: &Node) -> Result<Option<Route>, tutti_ledger::Error> {
    let view = node.confirmed()?;
    Ok(view.state().leader().and_then(|record| match node.leader() {
        Some(leader) if leader.is_leading_in(&view) => Some(Route::Here(leader)),
        _ if record.name == node.name => None,
        _ => Some(Route::There(record.clone())),
    }))
}

/// Waits until the leader is another than the one that was `tried`, or until that one is worth another try.
pub(super) async fn until_rerouted(node: &Node, tried: Option<&Route>) {
    let tried = tried.map(Route::epoch);
    until_route(node, POLL_PERIOD, |route| route.is_some_and(|route| Some(route.epoch()) != tried)).await;
}

/// Whether this coordinator leads the term that a standby has forwarded a request to. The standby may have heard of that term
/// a moment before it began.
pub(super) async fn is_meant_leader(node: &Node, epoch: Option<&HeaderValue>) -> bool {
    until_route(node, BEGINNING_WAIT_MAX, |route| route.is_some()).await;
    node.leader().is_some_and(|leader| epoch.is_none_or(|epoch| *epoch == HeaderValue::from(leader.term.epoch())))
}

async fn until_route(node: &Node, time_max: Duration, is_awaited: impl Fn(Option<Route>) -> bool) {
    let (mut leadership, mut confirmed) = (node.leadership.subscribe(), node.ledger.confirmed());
    let until_awaited = async {
        while !is_awaited(route(node).ok().flatten()) {
            tokio::select! {
                Ok(()) = leadership.changed() => {}
                Ok(()) = confirmed.changed() => {}
            }
        }
    };
    let _ = timeout(time_max, until_awaited).await;
}

/// What a coordinator that does not lead says to a forwarded request. The standby looks again; no client sees it.
pub(super) fn misdirected() -> Problem {
    Problem::new(StatusCode::MISDIRECTED_REQUEST, "this coordinator does not lead")
}

pub(super) fn no_leader() -> Problem {
    Problem::no_answer(
        "no leader answers; check that the coordinators can reach each other, and run `tutti ledger status`",
    )
    .public()
}

/// Middleware for requests that only the leader can answer, have no body, and are safe to repeat.
pub(super) async fn to_leader(call: Call, _: Request, next: Next) -> Answer<Response> {
    let (node, mut head) = (&call.node, call.head.clone());
    let stage = Mutex::new(Stage::Seeking);
    let check = async || {
        let began = Instant::now();
        *stage.lock() = Stage::Here(None);
        let view = call.fresh().await;
        *stage.lock() = Stage::Here(Some(began.elapsed()));
        view
    };
    let is_in_doubt = AtomicBool::new(false);
    let answer = async {
        loop {
            let tried = route(node)?;
            match tried.clone() {
                Some(Route::Here(leader)) if leader.is_leading_in(&check().await?) => {
                    leader.catch_up().await; // The scheduler must know all that any coordinator has shown.
                    head.extensions.insert(leader.clone());
                    let response = next.clone().run(Request::from_parts(head.clone(), Body::empty())).await;
                    // The ledger has confirmed a change that succeeded. A term that has ended forgets its workers and batches.
                    let is_change = !head.method.is_safe() && !response.status().is_client_error();
                    if is_change || !leader.term.has_ended() {
                        return Ok(response);
                    }
                }
                _ if call.caller.via.is_some() => return Err(misdirected()),
                Some(Route::There(leader)) => {
                    let mut request = http::Request::builder().method(&head.method).uri(&head.uri);
                    if let Some(ticket) = head.headers.get(TICKET_HEADER) {
                        request = request.header(TICKET_HEADER, ticket);
                    }
                    *stage.lock() = Stage::Relayed;
                    let was_in_doubt = is_in_doubt.swap(true, Relaxed);
                    let answer = ask(&call, &leader, request, Body::empty()).await;
                    is_in_doubt.store(was_in_doubt || matches!(answer, Err(Unanswered::InDoubt)), Relaxed);
                    if let Ok(response) = answer {
                        return Ok(response);
                    }
                    *stage.lock() = Stage::Seeking;
                }
                Some(Route::Here(_)) | None => {}
            }
            until_rerouted(node, tried.as_ref()).await;
        }
    };
    let response = tokio::select! {
        biased;
        answer = call.caller.share.leader.in_turn(answer) => answer.into_response(),
        () = until_overdue(node, &stage) => no_leader().into_response(),
    };
    // A refusal speaks only for its own try, and may be due to the very change that an earlier try has made.
    if !call.head.method.is_safe() && !response.status().is_success() && is_in_doubt.load(Relaxed) {
        let detail = "the leader's answer was lost, so the change may have been made; look, or send it again";
        return Err(Problem::unavailable(detail).public());
    }
    Ok(response)
}

/// A leader that waits for a slow archive is not missing. Only it knows how slow its own is, so a standby leaves the limit to it.
async fn until_overdue(node: &Node, stage: &Mutex<Stage>) {
    let time_max = || {
        let answer_time = match *stage.lock() {
            Stage::Relayed if node.leader_contact.is_flawless() => return RELAY_TIME_MAX,
            Stage::Here(check_time) => check_time.unwrap_or(ARCHIVE_WAIT_MAX),
            Stage::Seeking | Stage::Relayed => Duration::ZERO,
        };
        let answer_time = answer_time.max(node.ledger.health().delay.unwrap_or_default());
        LEADER_WAIT_MAX + ARCHIVE_WAIT_MAX.min(ARCHIVE_CALLS_MAX * answer_time)
    };
    let began = Instant::now();
    sleep(LEADER_WAIT_MAX).await;
    while began.elapsed() < time_max() {
        sleep(POLL_PERIOD).await;
    }
}

/// Sends a request to `leader`, and gives up as soon as the ledger says that it has been replaced.
pub(super) async fn ask(
    Call { node, caller, .. }: &Call,
    leader: &LeaderRecord,
    request: http::request::Builder,
    body: Body,
) -> Result<Response, Unanswered> {
    // Another ledger's coordinator may have taken the leader's address.
    let request =
        node.ledger_id.borrow().iter().fold(request, |request, id| request.header(LEDGER_HEADER, id.to_string()));
    let mut request = request.body(body).map_err(|_| Unanswered::Undelivered)?;
    for (name, value) in caller.headers(&node.name) {
        request.headers_mut().insert(name, value);
    }
    let mut failure = Unanswered::Undelivered;
    let exchange = async {
        let stream = node.connector.connect(&leader.address).await?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let _connection = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(connection));
        failure = Unanswered::InDoubt;
        let (head, body) = sender.send_request(request).await?.into_parts();
        anyhow::Ok(Response::from_parts(head, axum::body::to_bytes(Body::new(body), ANSWER_BYTES_MAX).await?.into()))
    };
    let answer = tokio::select! {
        answer = exchange => answer.ok(),
        () = node.until_confirmed(|state| state.leader() != Some(leader)) => None,
    };
    match answer {
        Some(answer) if answer.status() == StatusCode::MISDIRECTED_REQUEST => Err(Unanswered::Undelivered),
        answer => answer.ok_or(failure),
    }
}
