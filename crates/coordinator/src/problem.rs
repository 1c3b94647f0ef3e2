//! The API's errors, as RFC 9457's problem documents.
//!
//! A 4xx says what is wrong with the request. A 5xx says what is wrong with the cluster, in words that come from
//! anywhere and may name any queue. So only a token for the whole fleet is shown those, unless they are marked
//! [`Problem::public`].

use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use tutti_api::{UPLOAD_COMPLETE, UPLOAD_OFFSET};
use tutti_circuit::BatchError;
use tutti_ledger::Error;
use tutti_records::{BatchId, Refusal};
use tutti_scheduler::{Refused, Shortage};

const WITHHELD: &str = "the cluster cannot answer now; if that lasts, `tutti status` says why to a token for all queues, such as the operator's";

/// About as long as a change of leader takes.
const RETRY_SOON: Duration = Duration::from_secs(1);

/// A refusal that says what to do. The request has changed nothing.
#[derive(Clone, Debug)]
pub(crate) struct Problem {
    status: StatusCode,
    detail: String,
    retry_after: Option<Duration>,
    /// The ticket to send the request with.
    ticket: Option<String>,
    batch: Option<NamedBatch>,
    /// Where to resume the upload.
    offset: Option<u64>,
    /// Whether any caller may read `detail`.
    is_public: bool,
    /// Whether the cause may be the ledger's state, which `api::gate` knows better.
    pub blames_ledger: bool,
}

/// An id that a program needs in order to act on a refusal.
#[derive(Clone, Copy, Debug)]
enum NamedBatch {
    LastAccepted(BatchId),
    LastProof(BatchId),
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        let is_public = status.is_client_error();
        Problem {
            status,
            detail: detail.to_string(),
            retry_after: None,
            ticket: None,
            batch: None,
            offset: None,
            is_public,
            blames_ledger: false,
        }
    }

    pub fn bad_request(detail: impl ToString) -> Self {
        Problem::new(StatusCode::BAD_REQUEST, detail)
    }

    pub fn not_found(detail: impl ToString) -> Self {
        Problem::new(StatusCode::NOT_FOUND, detail)
    }

    pub fn conflict(detail: impl ToString) -> Self {
        Problem::new(StatusCode::CONFLICT, detail)
    }

    pub fn needs_ticket(ticket: String) -> Self {
        let detail = "the request's ticket is out of date; if the change is still wanted, send it with this answer's";
        Problem { ticket: Some(ticket), ..Problem::new(StatusCode::PRECONDITION_FAILED, detail) }
    }

    /// An error that should pass in a moment. The response has a short `Retry-After`.
    pub fn transient(status: StatusCode, detail: impl ToString) -> Self {
        Problem { retry_after: Some(RETRY_SOON), ..Problem::new(status, detail) }
    }

    pub fn unavailable(detail: impl ToString) -> Self {
        Problem::transient(StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    /// The ledger, or the leader that it should name, gave no answer.
    pub fn no_answer(detail: impl ToString) -> Self {
        Problem { blames_ledger: true, ..Problem::unavailable(detail) }
    }

    pub fn is_unavailable(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }

    pub fn damaged_state() -> Self {
        Problem::unavailable("this coordinator's memory is damaged, and it will restart; ask another").public()
    }

    /// Any link on its way may be at fault, so this is not final.
    pub fn upload_broke_off() -> Self {
        Problem::new(StatusCode::REQUEST_TIMEOUT, "batch not saved: the upload broke off; send it again")
    }

    /// The refusal of a resumed upload, which says nothing of its batch.
    pub fn not_held(offset: u64) -> Self {
        let detail = "this coordinator does not hold the bytes that the request leaves out; send the body from its start, or \
                      from this answer's Upload-Offset";
        Problem { offset: Some(offset), ..Problem::conflict(detail) }
    }

    pub fn with_last_accepted(self, id: BatchId) -> Self {
        Problem { batch: Some(NamedBatch::LastAccepted(id)), ..self }
    }

    pub fn with_last_proof(self, id: BatchId) -> Self {
        Problem { batch: Some(NamedBatch::LastProof(id)), ..self }
    }

    /// Shows the detail to any caller. It must tell of no queue but the one that the request is for.
    pub fn public(self) -> Self {
        Problem { is_public: true, ..self }
    }

    /// What any caller may be told.
    pub fn public_detail(&self) -> &str {
        if self.is_public { &self.detail } else { WITHHELD }
    }
}

/// The response is fit for any caller. It carries the problem, so that `api::gate` can tell an operator more.
impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let (last_accepted, last_proof) = match self.batch {
            Some(NamedBatch::LastAccepted(id)) => (Some(id), None),
            Some(NamedBatch::LastProof(id)) => (None, Some(id)),
            None => (None, None),
        };
        let body = tutti_api::Problem {
            kind: "about:blank".into(),
            title: self.status.canonical_reason().unwrap_or_default().into(),
            status: self.status.as_u16(),
            detail: self.public_detail().into(),
            source: tutti_api::PROBLEM_SOURCE.into(),
            last_accepted,
            last_proof,
        };
        let retry_after = self.retry_after.map(|wait| [(header::RETRY_AFTER, wait.as_secs())]);
        let challenge = (self.status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let content_type = [(header::CONTENT_TYPE, "application/problem+json")];
        let ticket = self.ticket.clone().map(|ticket| [(tutti_api::TICKET_HEADER, ticket)]);
        let offset = self.offset.map(|offset| [(UPLOAD_OFFSET, offset.to_string()), (UPLOAD_COMPLETE, "?0".into())]);
        (self.status, content_type, retry_after, challenge, ticket, offset, Extension(self), Json(body)).into_response()
    }
}

impl From<Refused> for Problem {
    fn from(refused: Refused) -> Self {
        let status = match refused.why {
            Shortage::Backlog { .. } => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        let problem = Problem::new(status, format!("batch not saved: {refused}")).public();
        Problem { retry_after: Some(refused.retry_after), ..problem }
    }
}

impl From<BatchError> for Problem {
    fn from(error: BatchError) -> Self {
        let status = match error {
            BatchError::Malformed(_) => StatusCode::BAD_REQUEST,
            BatchError::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            BatchError::OtherCircuit(_) => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Problem::new(status, error)
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(_) => Problem::no_answer(error),
            Error::Full | Error::Deposed | Error::InDoubt | Error::WrongDigest => Problem::unavailable(error).public(),
            _ => Problem::unavailable(error),
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NoSuchQueue(_) => Problem::not_found(refusal),
            Refusal::Unchanged(_) => Problem::conflict(refusal),
            Refusal::Full | Refusal::KeysChanged | Refusal::UploadIsOver => Problem::unavailable(refusal).public(),
            _ => Problem::unavailable(refusal),
        }
    }
}

/// Trouble with the ledger or with the key store.
impl From<anyhow::Error> for Problem {
    fn from(error: anyhow::Error) -> Self {
        match error.downcast::<Error>() {
            Ok(error) => error.into(),
            Err(error) => Problem::unavailable(format!("{error:#}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn trouble_with_the_cluster_is_withheld_unless_it_is_marked_public() {
        let body = async |problem: Problem| axum::body::to_bytes(problem.into_response().into_body(), 999).await;
        let tells = async |problem| String::from_utf8_lossy(&body(problem).await.unwrap()).contains("inkwell");
        assert!(!tells(Error::Halted("inkwell".into()).into()).await);
        assert!(!tells(Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "inkwell")).await);
        assert!(tells(Problem::unavailable("inkwell").public()).await);
    }
}
