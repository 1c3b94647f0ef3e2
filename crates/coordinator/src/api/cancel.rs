//! `POST /v1/batches/ID/cancel`. 200 means that the batch has no proof, and that the ledger will never take one.

use axum::Json;
use tutti_api::Acknowledgement;
use tutti_ledger::{Cancellation, Error};

use super::call::{Answer, Call, Leading};
use crate::outcome;
use crate::problem::Problem;

pub(super) async fn cancel(call: Call, leader: Leading) -> Answer<Json<Acknowledgement>> {
    let (id, Call { node, queue, .. }) = (call.batch_id()?, call);
    let is_proven = match leader.term.cancel(&queue, id).await {
        Ok(Cancellation::Recorded) => false,
        // A batch that has failed gets 200 too, so that a repeated request gets the answer of the first.
        Ok(Cancellation::HasOutcome) => {
            node.ledger.outcome(&queue, id).await?.is_none_or(|json| outcome::is_proof(&json))
        }
        Ok(Cancellation::NoSuchBatch) => {
            return Err(Problem::not_found(format!("no batch has id {id}")));
        }
        Err(Error::Deposed) => {
            let detail = format!("the leader changed, so batch {id} may or may not be cancelled; ask again");
            return Err(Problem::unavailable(detail).public());
        }
        Err(error) => return Err(error.into()),
    };
    if is_proven {
        let detail = format!("batch {id} is published; to leave its proof behind, submit the next batch with rewind");
        return Err(Problem::conflict(detail));
    }
    Ok(Json(Acknowledgement { batch_id: id }))
}
