//! What every request passes on its way in and out: whether it may be answered, and how much it is told of a problem.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tutti_api::{LEDGER_HEADER, ROLE_HEADER, Role, UPLOAD_COMPLETE};
use tutti_ledger::{Error, Peer};
use tutti_records::{DEFAULT_QUEUE, LedgerId};

use super::access::{Caller, authorize, split_path};
use super::call::Answer;
use super::shares::Share;
use super::{forward, readiness};
use crate::node::Node;
use crate::problem::Problem;
use crate::roster::SILENCE_MAX;
use crate::stray;

/// The time of three heartbeats.
const CATCH_UP_TIME: Duration = Duration::from_millis(300);

/// A little less than the others take to replace a silent leader.
const CUT_OFF_AFTER: Duration = Duration::from_millis(300);

/// Middleware. Only a token for the whole fleet is told what is wrong with the cluster. Where the request knows only
/// that the ledger or the leader was silent, that token is told why, if that is known.
pub(super) async fn pass(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let has_token = request.extensions().get::<Caller>().is_some();
    let is_operator = request.extensions().get::<Caller>().is_some_and(|caller| caller.scope.is_none());
    // Only a read can be refused once it has been carried out. The other answers are small.
    let reader = request.extensions().get::<Caller>().filter(|_| request.method() == Method::GET).cloned();
    let is_of_batch =
        split_path(request.uri().path()).is_some_and(|(_, route)| matches!(route[..], ["batches", _, ..]));
    let why_in_doubt = (is_of_batch && request.method() != Method::PUT).then(|| stray::why_in_doubt(&node)).flatten();
    let queue = split_path(request.uri().path()).map(|(queue, _)| queue.unwrap_or(DEFAULT_QUEUE).to_owned());
    let is_of_default = queue.as_deref() == Some(DEFAULT_QUEUE);
    let awaits_default = is_of_default && node.leader().is_none() && node.queues.borrow().is_empty();
    let is_resumed = request.method() == Method::PATCH
        && split_path(request.uri().path()).is_some_and(|(_, route)| matches!(route[..], ["uploads", ..]));
    let is_forwarded = request.extensions().get::<Caller>().is_some_and(|caller| caller.via.is_some());
    // The leader that a standby still knows of may have been started again at the same address. Whatever else is amiss with
    // this coordinator is then no answer to the request.
    let epoch = request.headers().get(forward::EPOCH).cloned();
    if is_forwarded && !(forward::is_meant_leader(&node, epoch.as_ref()).await && node.has_started()) {
        return forward::misdirected().into_response();
    }
    let mut response = match (admit(&node, &request), reader) {
        (Ok(()), Some(reader)) => count_memory(next.run(request).await, &reader.share).await.into_response(),
        (Ok(()), None) => next.run(request).await,
        (Err(problem), _) => problem.into_response(),
    };
    if let Some(why) = why_in_doubt.filter(|_| response.status() == StatusCode::NOT_FOUND) {
        response = Problem::unavailable(why).into_response();
    }
    // A client takes a refusal as final, and most rest on the ledger's state in memory.
    let is_final = matches!(response.status().as_u16(), 404 | 409 | 410 | 413 | 422);
    let is_damaged = |queue: String| node.confirmed().is_ok_and(|view| !view.is_intact(&queue));
    if is_final && has_token && queue.is_some_and(is_damaged) {
        response = Problem::damaged_state().into_response();
    }
    // A 404 that a leader has given comes with no `Problem`, and stands.
    if awaits_default && response.status() == StatusCode::NOT_FOUND && response.extensions().get::<Problem>().is_some()
    {
        let detail = "the ledger has no queue until its first leader adds one; if that lasts, run `tutti status`";
        response = Problem::no_answer(detail).public().into_response();
    }
    if let Some(problem) = response.extensions_mut().remove::<Problem>().filter(|_| is_operator) {
        let cause = problem.blames_ledger.then(|| node.ledger.health().trouble).flatten();
        response = cause.map_or(problem, Problem::unavailable).public().into_response();
    }
    if is_resumed {
        response.headers_mut().entry(UPLOAD_COMPLETE).or_insert(HeaderValue::from_static("?1"));
    }
    if let Some(id) = node.ledger_id.borrow().filter(|_| has_token) {
        response.headers_mut().insert(LEDGER_HEADER, id.to_string().parse().expect("an id is hexadecimal digits"));
    }
    response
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
    let is_direct = request.extensions().get::<Caller>().is_none_or(|caller| caller.via.is_none());
    check_ledger_is_meant(node, request)?;
    match route[..] {
        // These routes can give the first verifying keys without the ledger. They make the check themselves for any others.
        ["key" | "verifying-keys"] => return Ok(()),
        // A coordinator that no worker serves still describes itself, so that an operator can see why.
        ["status" | "cluster"] => return check_started(node),
        _ => check_may_answer(node)?,
    }
    if is_direct
        && matches!(route[..], ["batches" | "uploads", ..])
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

/// Every ledger gives out the same ids, so a client may name the one that it means. Another coordinator may keep that one.
fn check_ledger_is_meant(node: &Node, request: &Request) -> Answer<()> {
    for named in request.headers().get_all(LEDGER_HEADER) {
        let named: LedgerId = named.to_str().unwrap_or_default().parse().map_err(Problem::bad_request)?;
        let detail = match *node.ledger_id.borrow() {
            Some(own) if own == named => continue,
            Some(own) => {
                format!("the request is for the ledger {named}, and this coordinator keeps {own}; ask another")
            }
            None => "this coordinator has not found its ledger yet; ask another".into(),
        };
        return Err(Problem::unavailable(detail).public());
    }
    Ok(())
}

/// Whether this coordinator may answer from its ledger.
pub(super) fn check_may_answer(node: &Node) -> Answer<()> {
    check_started(node)?;
    stray::why_unserved(node).map_or(Ok(()), |why| Err(Problem::unavailable(why)))
}

fn check_started(node: &Node) -> Answer<()> {
    if let Some(halt) = node.ledger.health().halt {
        return Err(Error::Halted(halt).into());
    }
    let detail = "this coordinator is starting, and waits for its ledger or its keys; ask another, and see its log";
    if node.has_started() { Ok(()) } else { Err(Problem::no_answer(detail).public()) }
}

/// `GET /readyz`, for a load balancer. It needs no token, so it costs the ledger nothing and gives no details. A caller
/// with a token is told the coordinator's role.
pub(super) async fn readyz(State(node): State<Arc<Node>>, caller: Option<Extension<Caller>>) -> Answer<Response> {
    let detail = match node.watchdog.is_stalled() {
        true => "this coordinator is stuck, and will restart; ask another",
        false => "this coordinator cannot use the ledger; ask another, and run `tutti status`",
    };
    let answer = healthy_if(readiness::why_unready(&node).is_none(), detail)?;
    Ok((caller.map(|_| [(ROLE_HEADER, role(&node).name())]), answer).into_response())
}

fn role(node: &Node) -> Role {
    let heard = node.ledger.health().others.values().filter(|other| other.silence < CUT_OFF_AFTER).count();
    match node.leader() {
        _ if 2 * (heard + 1) <= node.confirmed().map_or(0, |view| view.state().mirrors().into()) => Role::CutOff,
        Some(_) => Role::Leader,
        None => Role::Standby,
    }
}

/// `GET /healthz/disk`, which depends on no other node. Kubernetes may delete every pod that is not ready at once.
pub(super) async fn own_disk(State(node): State<Arc<Node>>) -> Answer<&'static str> {
    healthy_if(node.ledger.health().disk_trouble.is_none(), "this coordinator's disk does not work; see its log")
}

/// `GET /healthz/others`: whether the other mirrors could do without this one.
pub(super) async fn other_mirrors(State(node): State<Arc<Node>>) -> Answer<&'static str> {
    // A busy ledger is always an entry further here than in the others' last heartbeats.
    let reached = node.ledger.health().confirmed;
    tokio::time::sleep(CATCH_UP_TIME).await;
    let works = |peer: &&Peer| {
        peer.silence < SILENCE_MAX && peer.trouble.is_none() && peer.disk_trouble.is_none() && peer.confirmed >= reached
    };
    let working = node.ledger.health().others.values().filter(works).count();
    healthy_if(working + 1 >= node.options.coordinators.len(), "another coordinator's mirror is down or behind")
}

fn healthy_if(is_healthy: bool, detail: &str) -> Answer<&'static str> {
    if is_healthy { Ok("ok\n") } else { Err(Problem::unavailable(detail).public()) }
}
