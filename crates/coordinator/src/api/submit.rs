//! `POST /v1/batches`.
//!
//! An answer is always true: 202 means saved, and a refusal means that this request saved nothing. If the leader is
//! lost during the write, the upload is *in doubt*: it may or may not be saved. It is then sent to the next leader
//! under the same idempotency key, which finds it or saves it. If no leader answers in time, the connection is closed
//! with no answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, Request, State};
use axum::http::{self, HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use tutti_api::Acknowledgement;
use tutti_ledger::{Accepted, BatchId, Digest};

use super::connection::HangUp;
use super::forward::{self, Forwarded, LEADER_WAIT_MAX, POLL_PERIOD, Route, Unanswered};
use crate::leader::{Leader, NotSaved, Upload};
use crate::node::Node;
use crate::problem::Problem;

const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// Names the term for which a standby has forwarded an upload.
const EPOCH: &str = "tutti-epoch";
const KEY_BYTES_MAX: usize = 255;
/// How long an upload that may or may not have been saved waits for a leader that can tell.
const DOUBT_TIME_MAX: Duration = Duration::from_secs(15);
const FORWARD_TIME_MAX: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
struct Options {
    #[serde(default)]
    rewind: bool,
}

pub(super) async fn submit(State(node): State<Arc<Node>>, request: Request) -> Response {
    let is_forwarded = request.extensions().get::<Forwarded>().is_some();
    let response = receive(&node, request, is_forwarded).await.into_response();
    if !is_forwarded && !response.status().is_success() {
        node.metrics.refused(response.status().as_u16());
    }
    response
}

async fn receive(node: &Node, request: Request, is_forwarded: bool) -> Result<Response, Problem> {
    let began = Instant::now();
    let (head, body) = request.into_parts();
    let key = idempotency_key(&head.headers)?;
    let Query(Options { rewind }) = Query::try_from_uri(&head.uri)?;
    if !node.uploads.surely_fits(&body) {
        node.reads.in_turn(node.key_sets()).await?; // Keys for larger batches may have been added a moment ago.
    }
    node.uploads.declared_bytes(&body)?;
    // An upload that repeats a saved one gets its id whatever state the cluster is in. It needs neither the leader nor
    // room in memory.
    if let Some(key) = &key
        && let Some((id, digest)) = node.ledger.find(key).await?
    {
        return answer_repeat(id, digest, node.uploads.stream(body, |_| ()).await?);
    }
    let (body, digest, memory_permit) = node.uploads.read(body).await?;
    let idempotency_key = key.unwrap_or_else(|| format!("tutti-{:032x}", rand::random::<u128>()));
    let upload = Upload { idempotency_key, body, digest, rewind, began, memory_permit: memory_permit.into() };
    if is_forwarded { save_forwarded(node, &upload, &head.headers).await } else { send_to_leader(node, &upload).await }
}

/// Sends an upload to the leader, which may be this coordinator, and to the next leader if that one is lost.
async fn send_to_leader(node: &Node, upload: &Upload) -> Result<Response, Problem> {
    // The last epoch that may have saved the upload. Only an id, or a later epoch's refusal, ends the doubt.
    let mut doubt: Option<u64> = None;
    let mut deadline = Instant::now() + LEADER_WAIT_MAX;
    loop {
        let (epoch, answer) = match forward::route(node).await {
            Ok(Some(Route::Here(leader))) => (leader.term.epoch(), save(node, &leader, upload).await),
            Ok(Some(Route::There(leader))) => {
                let request = http::Request::post(format!("/v1/batches?rewind={}", upload.rewind));
                let request = request.header(IDEMPOTENCY_KEY, &upload.idempotency_key).header(EPOCH, leader.epoch);
                let answer = timeout(FORWARD_TIME_MAX, forward::ask(node, &leader, request, upload.body.clone())).await;
                (leader.epoch, answer.unwrap_or(Err(Unanswered::InDoubt)))
            }
            Err(error @ tutti_ledger::Error::WentBack(_)) if doubt.is_none() => return Err(error.into()),
            _ => (0, Err(Unanswered::Undelivered)),
        };
        match answer {
            Ok(answer) if doubt.is_none_or(|doubt| ends_doubt(&answer, epoch > doubt)) => return Ok(answer),
            Err(Unanswered::InDoubt) => {
                if doubt.replace(epoch).is_none() {
                    deadline = Instant::now() + DOUBT_TIME_MAX;
                }
            }
            Ok(_) | Err(Unanswered::Undelivered) => {}
        }
        if Instant::now() >= deadline {
            return doubt.map(|_| HangUp.into_response()).ok_or_else(forward::no_leader);
        }
        sleep(POLL_PERIOD).await;
    }
}

/// Whether an answer settles if an earlier attempt saved the upload. A success does. So does a refusal by a later term,
/// which has looked the idempotency key up, unless it is a 503: that may mean only that the ledger could not be read.
fn ends_doubt(answer: &Response, is_later_epoch: bool) -> bool {
    answer.status().is_success() || (is_later_epoch && answer.status() != StatusCode::SERVICE_UNAVAILABLE)
}

/// Saves an upload only in the term that the standby meant. Otherwise a delayed copy could be saved by a later term
/// that has already refused the upload, after the client was told that nothing was saved.
async fn save_forwarded(node: &Node, upload: &Upload, headers: &HeaderMap) -> Result<Response, Problem> {
    match forward::route(node).await {
        Ok(Some(Route::Here(leader))) if headers.get(EPOCH) == Some(&leader.term.epoch().into()) => {
            Ok(save(node, &leader, upload).await.unwrap_or_else(|_| HangUp.into_response()))
        }
        _ => Err(forward::misdirected()),
    }
}

async fn save(node: &Node, leader: &Arc<Leader>, upload: &Upload) -> Result<Response, Unanswered> {
    // The idempotency key is looked up again here, because an earlier term could have saved it until this term began.
    let answer = match node.ledger.find(&upload.idempotency_key).await {
        Err(error) => Err(error.into()),
        Ok(Some((id, digest))) => answer_repeat(id, digest, upload.digest),
        Ok(None) => match leader.submit(upload.clone()).await {
            Ok(Accepted::New(id) | Accepted::Repeat(id)) => Ok(acknowledge(id)),
            Ok(Accepted::Conflict) => Err(conflict()),
            Err(NotSaved::Refused(refused)) => Err(refused.into()),
            Err(NotSaved::Invalid(error)) => Err(error.into()),
            Err(NotSaved::KeysUnopened(error)) => Err(error.into()),
            Err(NotSaved::Ledger(tutti_ledger::Error::Deposed)) => return Err(Unanswered::InDoubt),
            Err(NotSaved::Ledger(error)) => Err(error.into()),
        },
    };
    Ok(answer.into_response())
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Problem> {
    let Some(key) = headers.get(IDEMPOTENCY_KEY) else { return Ok(None) };
    let key = key.to_str().ok().filter(|key| (1..=KEY_BYTES_MAX).contains(&key.len()));
    let detail = || format!("an Idempotency-Key has 1 to {KEY_BYTES_MAX} printable ASCII characters");
    key.map(|key| Some(key.to_owned())).ok_or_else(|| Problem::new(StatusCode::BAD_REQUEST, detail()))
}

fn answer_repeat(id: BatchId, saved: Digest, sent: Digest) -> Result<Response, Problem> {
    if saved == sent { Ok(acknowledge(id)) } else { Err(conflict()) }
}

fn acknowledge(id: BatchId) -> Response {
    let location = [(http::header::LOCATION, format!("/v1/batches/{id}"))];
    (StatusCode::ACCEPTED, location, Json(Acknowledgement { batch_id: id })).into_response()
}

fn conflict() -> Problem {
    let detail = "this Idempotency-Key was used for another batch; give each batch a key of its own";
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail)
}
