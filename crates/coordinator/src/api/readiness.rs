//! What callers are told when the ledger is out of reach.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};

use crate::node::Node;
use crate::problem::{BlamesLedger, Problem};

/// `GET /readyz`, for a load balancer. It needs no token, so it costs the ledger nothing and gives no details.
///
/// Too few workers, or a full backlog, leave a coordinator ready: they are the same on all, and outcomes can be read.
pub(super) async fn readyz(State(node): State<Arc<Node>>) -> Result<&'static str, Problem> {
    let detail = "this coordinator cannot use the ledger; ask another, and run `tutti status`";
    node.contact.is_working().then_some("ok\n").ok_or_else(|| Problem::passing(StatusCode::SERVICE_UNAVAILABLE, detail))
}

/// Middleware. Where a request knows only that the ledger or the leader was silent, this adds why, if that is known.
pub(super) async fn explain(State(node): State<Arc<Node>>, mut response: Response) -> Response {
    let Some(BlamesLedger) = response.extensions_mut().remove() else { return response };
    let fullness = || node.ledger.is_full().then(|| tutti_ledger::Error::Full.to_string());
    match node.ledger_outage().or_else(fullness) {
        Some(cause) => Problem::passing(StatusCode::SERVICE_UNAVAILABLE, cause).into_response(),
        None => response,
    }
}
