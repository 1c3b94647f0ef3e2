//! `POST /v1/batches/ID/cancel`. 200 means that the batch has no proof, and that the ledger will never take one.
//! 409 means that it has one, and 410 that the ledger no longer knows.

use axum::Json;
use axum::http::StatusCode;
use tutti_api::{Acknowledgement, Batch, NO_SUCH_BATCH, State};
use tutti_ledger::{Cancellation, Error};

use super::call::{Answer, Call, Leading};
use crate::problem::Problem;

pub(super) async fn cancel(call: Call, leader: Leading) -> Answer<Json<Acknowledgement>> {
    let (id, Call { node, queue, .. }) = (call.batch_id()?, call);
    let confirmation = Json(Acknowledgement { batch_id: id });
    let in_doubt = Problem::new(
        StatusCode::GONE,
        format!(
            "batch {id} will get no new proof, but may have been proven before the ledger was restored; a receipt that \
             was published for it is still valid"
        ),
    );
    match leader.term.cancel(&queue, id).await {
        Ok(Cancellation::Recorded) => Ok(confirmation),
        Ok(Cancellation::InDoubt) => Err(in_doubt),
        Ok(Cancellation::HasOutcome) => {
            // The outcome that a restore gave to a lost id shows only in its turn.
            let Some(json) = node.ledger.outcome(&queue, id).await? else { return Err(in_doubt) };
            let outcome = serde_json::from_slice(&json)
                .map_err(|_| Error::Damaged(format!("the outcome of batch {id} cannot be read")))?;
            match outcome {
                Batch { lost: true, .. } => Err(in_doubt),
                // A batch that has failed gets 200 too, so that a repeated request gets the answer of the first.
                Batch { state: State::Failed { .. }, .. } => Ok(confirmation),
                _ => Err(Problem::conflict(format!(
                    "batch {id} is published; to leave its proof behind, submit the next batch with rewind"
                ))),
            }
        }
        Ok(Cancellation::NoSuchBatch) => Err(Problem::not_found(format!("{NO_SUCH_BATCH} {id}"))),
        Err(Error::Deposed) => {
            let detail = format!("the leader changed, so batch {id} may or may not be cancelled; ask again");
            Err(Problem::unavailable(detail).public())
        }
        Err(error) => Err(error.into()),
    }
}
