//! What callers are told when the ledger is out of reach.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Router, middleware};

use crate::node::Node;
use crate::problem::{BlamesLedger, Problem, STARTING};

/// `GET /readyz`, for a load balancer. It needs no token, so it costs the ledger nothing and gives no details.
///
/// Too few workers, or a full backlog, leave a coordinator ready: they are the same on all, and outcomes can be read.
pub(super) async fn readyz(State(node): State<Arc<Node>>) -> Result<&'static str, Problem> {
    let detail = "this coordinator cannot use the ledger; ask another, and run `tutti status`";
    node.contact
        .is_working()
        .then_some("ok\n")
        .ok_or_else(|| Problem::transient(StatusCode::SERVICE_UNAVAILABLE, detail))
}

/// The routes of a coordinator that has not started yet, most likely for want of its ledger. Only a caller with a token is told why.
pub(crate) fn routes_while_starting(node: Arc<Node>) -> Router {
    // The real routes will be served on other connections.
    let close = async |response: Response| ([(header::CONNECTION, "close")], response);
    super::routes_that_need_no_ledger()
        .route("/v1/key", get(super::keys::first_key))
        .route("/v1/{*rest}", any(Problem::no_answer(STARTING)))
        .fallback(Problem::transient(StatusCode::SERVICE_UNAVAILABLE, STARTING))
        .layer(middleware::map_response_with_state(node.clone(), explain))
        .layer(middleware::map_response(close))
        .with_state(node)
}

/// Middleware. Where a request knows only that the ledger or the leader was silent, this adds why, if that is known.
pub(super) async fn explain(State(node): State<Arc<Node>>, mut response: Response) -> Response {
    let Some(BlamesLedger) = response.extensions_mut().remove() else { return response };
    let fullness = || node.ledger.is_full().then(|| tutti_ledger::Error::Full.to_string());
    match node.ledger_outage().or_else(fullness) {
        Some(cause) => Problem::transient(StatusCode::SERVICE_UNAVAILABLE, cause).into_response(),
        None => response,
    }
}
