//! What every request passes on its way in and out: whether it may be answered, and how much it is told of a problem.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tutti_ledger::DEFAULT_QUEUE;

use super::access::{Caller, authorize, split_path};
use super::call::Answer;
use super::shares::Share;
use crate::node::Node;
use crate::problem::Problem;

/// Middleware. Only a token for the whole fleet is told what is wrong with the cluster. Where the request knows only
/// that the ledger or the leader was silent, that token is told why, if that is known.
pub(super) async fn pass(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let is_operator = request.extensions().get::<Caller>().is_some_and(|caller| caller.scope.is_none());
    // Only a read can be refused once it has been carried out. The other answers are small.
    let reader = request.extensions().get::<Caller>().filter(|_| request.method() == Method::GET).cloned();
    let is_of_batch =
        split_path(request.uri().path()).is_some_and(|(_, route)| matches!(route[..], ["batches", _, ..]));
    let why_in_doubt = node.workers.why_in_doubt().filter(|_| is_of_batch && request.method() != Method::PUT);
    let is_of_default =
        split_path(request.uri().path()).is_some_and(|(queue, _)| queue.is_none_or(|it| it == DEFAULT_QUEUE));
    let awaits_default = is_of_default && node.leader().is_none() && node.queues.borrow().is_empty();
    let mut response = match (admit(&node, &request), reader) {
        (Ok(()), Some(reader)) => count_memory(next.run(request).await, &reader.share).await.into_response(),
        (Ok(()), None) => next.run(request).await,
        (Err(problem), _) => problem.into_response(),
    };
    if let Some(why) = why_in_doubt.filter(|_| response.status() == StatusCode::NOT_FOUND) {
        response = Problem::unavailable(why).into_response();
    }
    // A 404 that a leader has given comes with no `Problem`, and stands.
    if awaits_default && response.status() == StatusCode::NOT_FOUND && response.extensions().get::<Problem>().is_some()
    {
        let detail = "the ledger has no queue until its first leader adds one; if that lasts, run `tutti status`";
        response = Problem::no_answer(detail).public().into_response();
    }
    let Some(problem) = response.extensions_mut().remove::<Problem>().filter(|_| is_operator) else { return response };
    let fullness = || node.ledger.is_full().then(|| tutti_ledger::Error::Full.to_string());
    match node.ledger_outage().or_else(fullness) {
        Some(cause) if problem.blames_ledger => Problem::unavailable(cause).public().into_response(),
        _ => problem.public().into_response(),
    }
}

/// Counts a whole answer against its token. A stream counts its own pieces.
async fn count_memory(response: Response, share: &Share) -> Answer<Response> {
    if response.body().size_hint().exact().is_none() {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let answer = axum::body::to_bytes(body, usize::MAX).await.map_err(Problem::unavailable)?;
    Ok(Response::from_parts(head, Body::from(share.hold(answer)?)))
}

fn admit(node: &Node, request: &Request) -> Answer<()> {
    authorize(request.extensions().get(), request.method(), request.uri().path())?;
    check_origin(request)?;
    let Some((_, route)) = split_path(request.uri().path()) else { return Ok(()) };
    match route[..] {
        // These routes can give the first verifying keys without the ledger. They make the check themselves for any others.
        ["key" | "verifying-keys"] => return Ok(()),
        // A coordinator that no worker serves still describes itself, so that an operator can see why.
        ["status" | "cluster"] => return check_started(node),
        _ => check_may_answer(node)?,
    }
    let is_direct = request.extensions().get::<Caller>().is_none_or(|caller| caller.via.is_none());
    if is_direct
        && matches!(route[..], ["batches", ..])
        && let Some(why) = node.why_unfit()
    {
        return Err(Problem::unavailable(why));
    }
    Ok(())
}

/// A page of another origin may only `GET`. A browser does not see to that: once it may send the token to a URL with
/// `GET`, it sends it with `POST` too. But it says where the page is from.
fn check_origin(request: &Request) -> Answer<()> {
    let header = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let is_own = |origin: &str| origin.split_once("://").is_some_and(|(_, host)| Some(host) == header(header::HOST));
    if request.method() == Method::GET || header(header::ORIGIN).is_none_or(is_own) {
        return Ok(());
    }
    Err(Problem::new(StatusCode::FORBIDDEN, "a web page of another origin may only send GET"))
}

/// Whether this coordinator may answer from its ledger. One whose ledger no worker serves neither gives out ids nor says
/// what became of one, since the cluster's ids are another ledger's.
pub(super) fn check_may_answer(node: &Node) -> Answer<()> {
    check_started(node)?;
    node.workers.why_unserved().map_or(Ok(()), |why| Err(Problem::unavailable(why)))
}

fn check_started(node: &Node) -> Answer<()> {
    let detail = "this coordinator is starting, and waits for its ledger or its keys; ask another, and see its log";
    if node.has_started() { Ok(()) } else { Err(Problem::no_answer(detail).public()) }
}

/// `GET /readyz`, for a load balancer. It needs no token, so it costs the ledger nothing and gives no details.
///
/// Too few workers, or a full backlog, leave a coordinator ready: they are the same on all, and outcomes can be read.
pub(super) async fn readyz(State(node): State<Arc<Node>>) -> Answer<&'static str> {
    if node.watchdog.is_stalled() {
        return Err(Problem::unavailable("this coordinator is stuck, and will restart; ask another").public());
    }
    let detail = "this coordinator cannot use the ledger; ask another, and run `tutti status`";
    let is_ready = node.has_started()
        && node.can_read_ledger()
        && node.workers.why_unserved().is_none()
        && node.why_unfit().is_none()
        && !node.workers.awaits_worker();
    if is_ready && node.can_take_batches() { Ok("ok\n") } else { Err(Problem::unavailable(detail).public()) }
}
