//! `POST /v1/batches/ID/cancel`. 200 means that the batch has no proof, and that the ledger will never take one.
//! 409 means that it has one, and 410 that the ledger no longer knows.

use axum::Json;
use axum::http::StatusCode;
use tutti_api::Acknowledgement;
use tutti_ledger::Error;
use tutti_records::{Cancel, Cancellation, Outcome, Request};

use super::call::{Answer, Call, Leading};
use crate::problem::Problem;

pub(super) async fn cancel(call: Call, leader: Leading) -> Answer<Json<Acknowledgement>> {
    let id = call.batch_id()?;
    let confirmation = Json(Acknowledgement { batch_id: id, lost_batch_id: None });
    let in_doubt = Problem::new(
        StatusCode::GONE,
        format!(
            "batch {id} will get no new proof, but may have been proven before the ledger was restored; a receipt that \
             was published for it is still valid"
        ),
    );
    let reply = match leader.term.submit(Request::Cancel { queue: call.queue.clone(), id, reason: Cancel::Asked }).await
    {
        Err(Error::InDoubt) => {
            let detail = format!("the leader changed, so batch {id} may or may not be cancelled; ask again");
            return Err(Problem::unavailable(detail).public());
        }
        reply => reply?,
    };
    call.node.ledger.until_vouched().await;
    match reply.cancellation()? {
        Cancellation::Recorded => Ok(confirmation),
        Cancellation::InDoubt => Err(in_doubt),
        Cancellation::HasOutcome => match call.outcome(&leader.term.view(), id).await? {
            // A batch that has failed gets 200 too, so that a repeated request gets the answer of the first.
            Some(Outcome::Failure(_)) => Ok(confirmation),
            Some(Outcome::Proof(_)) => Err(Problem::conflict(format!(
                "batch {id} is published; to leave its proof behind, submit the next batch with rewind"
            ))),
            Some(deleted @ Outcome::Deleted { .. }) => crate::outcome::for_clients(id, deleted).and(Err(in_doubt)),
            Some(Outcome::Lost(_)) | None => Err(in_doubt),
        },
        Cancellation::NoSuchBatch => Err(Problem::not_found(format!("no batch has id {id}"))),
    }
}
