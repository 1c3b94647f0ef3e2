//! `POST /v1/workers/NAME/revoke`. 200 means that the ledger holds the revocation, and the leader has acted on it.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use tracing::warn;
use tutti_api::Revoked;
use tutti_ledger::Error;

use crate::leader::Leader;
use crate::node::Node;
use crate::problem::Problem;

pub(super) async fn revoke(
    State(node): State<Arc<Node>>,
    Extension(leader): Extension<Arc<Leader>>,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Revoked>, Problem> {
    let Path(name) = name?;
    if !tutti_net::is_name(&name) {
        return Err(Problem::new(StatusCode::BAD_REQUEST, "no worker can have this name; /v1/cluster lists them"));
    }
    let was_connected = node.credentials.is_linked(&name);
    match leader.term.revoke(&name).await {
        Err(Error::Refused(why)) => return Err(Problem::new(StatusCode::CONFLICT, why)),
        saved => saved?,
    }
    node.credentials.add_revoked([name.clone()]);
    warn!(worker = name, "revoked");
    Ok(Json(Revoked { revoked: name, was_connected }))
}
