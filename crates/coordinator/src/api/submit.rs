//! `PUT /v1/batches/ID`, `POST /v1/batches`, and the `PATCH` that resumes either.
//!
//! The body is passed on as it comes, to the leader, and again to the next leader if that one is lost. Nothing is saved before
//! its end. An answer is always true: 202 means saved, and a refusal means that this request saved nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tokio::sync::watch;
use tutti_ledger::View;
use tutti_records::{BatchId, Refusal};

use super::call::{Answer, Call};
use super::delivery::deliver;
use super::pass_on::AGE;
use super::repeat::Repeat;
use super::{readiness, resume};
use crate::problem::Problem;
use crate::upload::{IdempotencyKey, Prefix, QueueUploads, Received, Terms, Upload};

pub(super) async fn submit(call: Call, body: Body) -> Response {
    let response = receive(&call, body).await.into_response();
    let Call { node, caller, queue, .. } = call;
    if caller.via.is_none() && !response.status().is_success() && node.uploads.of(&queue).is_some() {
        node.metrics.refused(&queue, response.status().as_u16());
    }
    response
}

async fn receive(call @ Call { node, queue, .. }: &Call, body: Body) -> Answer<Response> {
    let (began, rest) = (began_at(call), body.size_hint().exact());
    // A coordinator that is shutting down waits for this token. A body of known length ends soon, so it holds one from
    // the start. Any other takes one at its seal, below.
    let _whole = rest.map(|_| node.uploads.near_answer.token());
    let (mut terms, view) = (call.terms()?, node.confirmed()?);
    let prefix = resume::prefix(call, &terms).await?;
    let (length, body) = (rest.map(|rest| rest.saturating_add(prefix.len())), (prefix, body));
    // The fresh check refuses at once if the archive is known to be out of reach.
    let may_be_cut_off = readiness::why_not_passing_on(node).is_some();
    let (uploads, view) = match uploads_of(call, &view) {
        Ok(uploads) if !may_be_cut_off && length.is_none_or(|bytes| uploads.fits(bytes)) => (uploads, view),
        // A body that is too large now may be the repeat of a batch that only a fresh view has.
        _ => {
            let view = call.fresh().await?;
            (uploads_of(call, &view)?, view)
        }
    };
    // A repeat needs neither the leader nor room in memory. If this coordinator cannot look it up, the leader does.
    if terms.id.is_none() && terms.key.is_none() {
        terms = Terms::new(None, Some(IdempotencyKey::random()), terms.rewind, terms.claim);
    } else if let Ok(Some(repeat)) = Repeat::find(view, queue, &terms).await
        && !repeat.needs_leader().await
    {
        return answer_repeat(call, &uploads, &terms, body).await;
    }
    readiness::check_passes_on(node).await?;
    let room = Arc::new(match terms.id {
        Some(id) => uploads.room_for_id(length, until_next(call, id)).await?,
        None => uploads.room_for(length).await?,
    });
    let (sender, received) = watch::channel(Received::default());
    let owner = resume::owner(call, &terms);
    let upload = Upload::new(queue.clone(), terms, owner, began, length, received, room.clone());
    // The body is read until the request has its answer, so every wait for the seal ends with the body, or at its deadline.
    let receive = async {
        uploads.receive(body, &upload.terms, &room, &sender, async { fresh_uploads(call).await.map(drop) }).await;
        let _sealed = node.uploads.near_answer.token();
        std::future::pending().await
    };
    tokio::select! {
        biased; // The prefix is in place before the first try.
        never = receive => never,
        answer = answer_upload(call, &upload) => answer,
    }
}

async fn answer_upload(call: &Call, upload: &Upload) -> Answer<Response> {
    let answer = deliver(call, upload).await?;
    // A client takes such a refusal as final, and it may have come before the seal, where the copy is checked.
    let is_transient = matches!(answer.status(), StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS);
    if answer.status().is_client_error() && !is_transient {
        upload.check_before_refusal().await?;
    }
    Ok(answer)
}

async fn answer_repeat(call: &Call, uploads: &QueueUploads, terms: &Terms, body: (Prefix, Body)) -> Answer<Response> {
    let again = |why| Problem::unavailable(format!("{why}; send it again")).public();
    let digest = match uploads.digest(body, &terms.claim).await {
        // A standby may be in doubt about this very upload, and any other refusal would tell it that it was not saved.
        Err(_) if call.caller.via.is_some() => return Err(again("the batch did not reach the leader whole")),
        digest => digest?,
    };
    let repeat = Repeat::find(call.fresh().await?, &call.queue, terms).await?;
    call.check_intact()?;
    repeat.ok_or_else(|| again("the ledger was restored while the batch came"))?.answer(&call.node.ledger, digest).await
}

/// Resolves once every id before this one has been given out.
async fn until_next(Call { node, queue, .. }: &Call, id: BatchId) {
    node.until_confirmed(|state| id - 1 <= state.progress(queue).last_accepted).await;
}

/// The queue's uploads, with room for the batches of all the keys that it has in this view.
fn uploads_of(Call { node, queue, .. }: &Call, view: &View) -> Answer<Arc<QueueUploads>> {
    Ok(node.uploads.allow_for(view.state().queue(queue).ok_or_else(|| Refusal::NoSuchQueue(queue.clone()))?))
}

/// The queue, or keys for larger batches, may be only a moment old.
async fn fresh_uploads(call: &Call) -> Answer<Arc<QueueUploads>> {
    uploads_of(call, &call.fresh().await?)
}

/// When the client began its upload. Of two with one id or key the later is the live one, in whichever order their
/// standbys pass them on.
fn began_at(Call { head, caller, .. }: &Call) -> Instant {
    let now = Instant::now();
    if caller.via.is_some()
        && let Some(age) = head.headers.get(AGE)
        && let Some(age_ms) = age.to_str().ok().and_then(|age| age.parse().ok())
    {
        return now.checked_sub(Duration::from_millis(age_ms)).unwrap_or(now);
    }
    now
}
