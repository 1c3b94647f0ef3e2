//! `POST /v1/batches/ID/cancel`. 200 means that the batch has no proof, and that the ledger will never take one.

use axum::Json;
use tutti_api::Acknowledgement;
use tutti_ledger::{Cancellation, Error};

use super::call::{Answer, Call, Leading};
use crate::outcome;
use crate::problem::Problem;

pub(super) async fn cancel(call: Call, leader: Leading) -> Answer<Json<Acknowledgement>> {
    let (id, Call { node, queue, .. }) = (call.batch_id()?, call);
    let why_not = match leader.term.cancel(&queue, id).await {
        Ok(Cancellation::Recorded) => None,
        // A batch that has failed gets 200 too, so that a repeated request gets the answer of the first.
        Ok(Cancellation::HasOutcome) => match node.ledger.outcome(&queue, id).await? {
            Some(json) => outcome::why_not_cancelled(&json),
            None => Some(outcome::LOST), // Its outcome shows only in its turn.
        },
        Ok(Cancellation::NoSuchBatch) => {
            return Err(Problem::not_found(format!("no batch has id {id}")));
        }
        Err(Error::Deposed) => {
            let detail = format!("the leader changed, so batch {id} may or may not be cancelled; ask again");
            return Err(Problem::unavailable(detail).public());
        }
        Err(error) => return Err(error.into()),
    };
    if let Some(why_not) = why_not {
        return Err(Problem::conflict(format!("batch {id} {why_not}")));
    }
    Ok(Json(Acknowledgement { batch_id: id }))
}
