//! Whether this coordinator takes uploads. One function decides what `/readyz` says, what the status says, and what an upload gets.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use tutti_api::{Queue, Snapshot, Status};

use super::access::Caller;
use super::call::Answer;
use crate::node::Node;
use crate::problem::Problem;
use crate::stray;

/// Every start has a moment in which a coordinator is not ready, so an upload waits this long before it is refused.
const UPLOAD_WAIT_MAX: Duration = Duration::from_secs(2);
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// Why a load balancer should send this coordinator nothing. Too few workers, or a full backlog, leave a coordinator ready: those
/// are the same on all, and outcomes can be read.
pub(super) fn why_unready(node: &Node) -> Option<Problem> {
    let own_words = |detail: &str| Some(Problem::no_answer(detail).public());
    if node.watchdog.is_stalled() {
        return own_words("this coordinator is stuck, and will restart; ask another");
    }
    if !node.has_started() {
        return own_words("this coordinator is starting, and waits for its ledger or its keys; ask another");
    }
    let stray = || stray::why_unready(node).map(String::from);
    if let Some(why) = node.ledger.health().trouble.or_else(|| node.why_out_of_service()).or_else(stray) {
        return Some(Problem::unavailable(why));
    }
    (!node.contact.is_working()).then(super::forward::no_leader)
}

/// Why this coordinator passes no upload on. A leader passes none on, and its own admission decides.
pub(super) fn why_not_passing_on(node: &Node) -> Option<Problem> {
    node.leader().is_none().then(|| why_unready(node)).flatten()
}

/// Refuses an upload that this coordinator does not pass on, unless that changes in a moment.
pub(super) async fn check_passes_on(node: &Node) -> Answer<()> {
    let deadline = Instant::now() + UPLOAD_WAIT_MAX;
    while let Some(problem) = why_not_passing_on(node) {
        if Instant::now() >= deadline {
            return Err(problem);
        }
        sleep(POLL_PERIOD).await;
    }
    Ok(())
}

/// An answer in which the leader says whether batches are admitted.
pub(super) trait TellsOfAdmission: Serialize + DeserializeOwned {
    fn refuse(&mut self, why: &str);
}

impl TellsOfAdmission for Vec<Queue> {
    fn refuse(&mut self, why: &str) {
        for queue in self {
            queue.admitting = false;
            queue.problems.push(why.into());
        }
    }
}

impl TellsOfAdmission for Status {
    fn refuse(&mut self, why: &str) {
        (self.admitting, self.ready) = (false, false);
        self.problems.push(why.into());
        self.queues.refuse(why);
    }
}

impl TellsOfAdmission for Snapshot {
    fn refuse(&mut self, why: &str) {
        (self.summary.admitting_full, self.summary.ready) = (false, false);
        self.queues.refuse(why);
    }
}

/// Middleware. A standby that passes no upload on corrects the leader's answer, which is then true of the coordinator that was asked.
pub(super) async fn correct<T: TellsOfAdmission>(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let response = next.run(request).await;
    let Some(problem) = why_not_passing_on(&node).filter(|_| response.status().is_success()) else {
        return Ok(response);
    };
    let (mut head, body) = response.into_parts();
    let json = axum::body::to_bytes(body, usize::MAX).await.map_err(Problem::unavailable)?;
    let mut answer: T = serde_json::from_slice(&json).map_err(|_| problem.clone())?;
    let why = if caller.scope.is_none() { problem.public() } else { problem };
    answer.refuse(&format!("{} passes no batch on to the leader: {}", node.name, why.public_detail()));
    head.headers.remove(header::CONTENT_LENGTH);
    Ok(Response::from_parts(head, serde_json::to_vec(&answer).expect("it was JSON before").into()))
}
