//! The API's errors, as RFC 9457's problem documents.

use std::time::Duration;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tutti_circuit::BatchError;
use tutti_scheduler::{Refused, Shortage};

/// Why a coordinator that has not started yet answers few requests.
pub(crate) const STARTING: &str =
    "this coordinator is starting, and waits for its ledger or its keys; ask another, and see its log";

/// About as long as a change of leader takes.
const RETRY_SOON: Duration = Duration::from_secs(1);

/// A refusal that says what to do. The request has changed nothing.
#[derive(Clone, Debug)]
pub(crate) struct Problem {
    status: StatusCode,
    detail: String,
    retry_after: Option<Duration>,
    blames_ledger: bool,
}

/// Marks a response whose cause may be the ledger's state, which `readiness::explain` knows better.
#[derive(Clone, Copy)]
pub(crate) struct BlamesLedger;

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        Problem { status, detail: detail.to_string(), retry_after: None, blames_ledger: false }
    }

    /// An error that should pass in a moment. The response has a short `Retry-After`.
    pub fn transient(status: StatusCode, detail: impl ToString) -> Self {
        Problem { retry_after: Some(RETRY_SOON), ..Problem::new(status, detail) }
    }

    /// The ledger, or the leader that it should name, gave no answer.
    pub fn no_answer(detail: impl ToString) -> Self {
        Problem { blames_ledger: true, ..Problem::transient(StatusCode::SERVICE_UNAVAILABLE, detail) }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let Problem { status, detail, retry_after, blames_ledger } = self;
        let body = tutti_api::Problem {
            kind: "about:blank".into(),
            title: status.canonical_reason().unwrap_or_default().into(),
            status: status.as_u16(),
            detail,
        };
        let retry_after = retry_after.map(|wait| [(header::RETRY_AFTER, wait.as_secs())]);
        let challenge = (status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let content_type = [(header::CONTENT_TYPE, "application/problem+json")];
        let blame = blames_ledger.then_some(axum::Extension(BlamesLedger));
        (status, content_type, retry_after, challenge, blame, axum::Json(body)).into_response()
    }
}

impl From<Refused> for Problem {
    fn from(refused: Refused) -> Self {
        let status = match refused.why {
            Shortage::Backlog { .. } => StatusCode::TOO_MANY_REQUESTS,
            Shortage::Workers { .. } | Shortage::Connecting { .. } | Shortage::Keys { .. } => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        };
        Problem {
            retry_after: Some(refused.retry_after),
            ..Problem::new(status, format!("batch not saved: {refused}"))
        }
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

impl From<tutti_ledger::Error> for Problem {
    fn from(error: tutti_ledger::Error) -> Self {
        match error {
            tutti_ledger::Error::Pruned(_) => Problem::new(StatusCode::GONE, error),
            tutti_ledger::Error::Unavailable(_) => Problem::no_answer(error),
            _ => Problem::transient(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}

/// Trouble with the ledger or with the key store.
impl From<anyhow::Error> for Problem {
    fn from(error: anyhow::Error) -> Self {
        match error.downcast::<tutti_ledger::Error>() {
            Ok(error) => error.into(),
            Err(error) => Problem::transient(StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")),
        }
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Problem::new(StatusCode::BAD_REQUEST, rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Problem::new(StatusCode::BAD_REQUEST, rejection.body_text())
    }
}
