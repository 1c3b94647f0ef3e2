//! `?at-least=ID`, which any read may carry. A client names an id that it was given, and is then never answered from a
//! ledger that has gone back to before that id, or from another cluster's.

use std::sync::Arc;

use axum::extract::{Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use tutti_ledger::View;
use tutti_records::{BatchId, DEFAULT_QUEUE, check_queue_name};

use super::access::{Caller, split_path};
use super::call::Answer;
use crate::node::Node;
use crate::problem::Problem;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Options {
    #[serde(default)]
    at_least: BatchId,
}

/// Middleware for requests that have passed the gate. A route of the whole fleet counts the ids of the token's own
/// queue, or else those of `default`.
pub(super) async fn check(State(node): State<Arc<Node>>, request: Request, next: Next) -> Answer<Response> {
    if matches!(*request.method(), Method::GET | Method::HEAD)
        && let Some((named, _)) = split_path(request.uri().path())
        && let Some(caller) = request.extensions().get::<Caller>()
    {
        let Query(Options { at_least }) = Query::try_from_uri(request.uri()).map_err(Problem::bad_request)?;
        if at_least > 0 {
            let queue = named.or(caller.scope.as_deref()).unwrap_or(DEFAULT_QUEUE);
            check_given_out(&node, queue, at_least).await?;
        }
    }
    Ok(next.run(request).await)
}

async fn check_given_out(node: &Node, queue: &str, id: BatchId) -> Answer<()> {
    check_queue_name(queue).map_err(Problem::not_found)?;
    let last_in = |view: View| view.state().progress(queue).last_accepted;
    if last_in(node.confirmed()?) >= id {
        return Ok(());
    }
    let last_accepted = last_in(node.ledger.fresh().await?);
    if last_accepted >= id {
        return Ok(());
    }
    let detail = format!(
        "the request asks for at least id {id}, and the last that `{queue}` has given out is {last_accepted}. If {id} was \
         acknowledged, this is another cluster or queue, or its ledger has gone back"
    );
    Err(Problem::unavailable(detail).public().with_last_accepted(last_accepted))
}
