//! `POST /v1/batches/ID/cancel`. 200 means that the batch has no proof, and that the ledger will never take one.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use tutti_api::Acknowledgement;
use tutti_ledger::{BatchId, Cancellation, Error};

use crate::leader::Leader;
use crate::node::Node;
use crate::outcome;
use crate::problem::Problem;

pub(super) async fn cancel(
    State(node): State<Arc<Node>>,
    Extension(leader): Extension<Arc<Leader>>,
    id: Result<Path<BatchId>, PathRejection>,
) -> Result<Json<Acknowledgement>, Problem> {
    let Path(id) = id?;
    let is_proven = match leader.cancel(id).await {
        Ok(Cancellation::Recorded) => false,
        // A batch that has failed gets 200 too, so that a repeated request gets the answer of the first.
        Ok(Cancellation::HasOutcome) => node.ledger.outcome(id).await?.is_none_or(|json| outcome::is_proof(&json)),
        Ok(Cancellation::NoSuchBatch) => {
            return Err(Problem::new(StatusCode::NOT_FOUND, format!("no batch has id {id}")));
        }
        Err(Error::Deposed) => {
            let detail = format!("the leader changed, so batch {id} may or may not be cancelled; ask again");
            return Err(Problem::transient(StatusCode::SERVICE_UNAVAILABLE, detail));
        }
        Err(error) => return Err(error.into()),
    };
    if is_proven {
        let detail = format!("batch {id} is published; to leave its proof behind, submit the next batch with rewind");
        return Err(Problem::new(StatusCode::CONFLICT, detail));
    }
    Ok(Json(Acknowledgement { batch_id: id }))
}
