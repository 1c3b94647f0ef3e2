//! A standby passes an upload on to the leader, from where that leader's partial upload ends.

use std::time::Duration;

use axum::body::Body;
use axum::http::request::Builder;
use axum::http::{self, HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use http_body_util::StreamBody;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tutti_api::{CONTENT_DIGEST, PREFIX_DIGEST, REPR_DIGEST, RESUMABLE_BYTES_MIN, UPLOAD_COMPLETE, UPLOAD_OFFSET};
use tutti_records::LeaderRecord;

use super::call::{Call, IDEMPOTENCY_KEY};
use super::forward::{self, EPOCH, Unanswered};
use crate::problem::Problem;
use crate::splitters;
use crate::upload::{Claim, Skipped, Upload};

/// For how many milliseconds a standby has had the upload that it forwards.
pub(super) const AGE: &str = "tutti-age";
/// How long after its seal is passed on a forwarded upload waits for the leader's answer, beyond the time that its splits may take. A
/// leader that is lost, or a link that is dead, shows far sooner.
const FORWARD_TIME_MAX: Duration = Duration::from_secs(60);
/// A leader that takes longer to say what it holds is sent the whole body.
const OFFSET_WAIT_MAX: Duration = Duration::from_secs(2);

pub(super) async fn pass_on(call: &Call, leader: &LeaderRecord, upload: &Upload) -> Result<Response, Unanswered> {
    if let Some(skipped) = held_by(call, leader, upload).await? {
        let answer = send(call, leader, upload, Some(skipped)).await?;
        if offset_in(answer.headers()).is_none() {
            return Ok(answer);
        }
    }
    send(call, leader, upload, None).await
}

/// The first bytes that the leader says it holds, if they are worth leaving out.
async fn held_by(call: &Call, leader: &LeaderRecord, upload: &Upload) -> Result<Option<Skipped>, Unanswered> {
    // A leader takes the last byte of a stated length for the seal, which must wait for its turn. So one is always sent.
    let bytes_max = upload.read(<[u8]>::len).saturating_sub(1);
    if bytes_max < RESUMABLE_BYTES_MIN || matches!(upload.terms.claim, Claim::InTrailer(_)) {
        return Ok(None);
    }
    let question = request(Method::GET, "uploads", "", leader, upload);
    let Ok(answer) = timeout(OFFSET_WAIT_MAX, forward::ask(call, leader, question, Body::empty())).await else {
        return Ok(None);
    };
    let offset = offset_in(answer.map_err(|_| Unanswered::Undelivered)?.headers()).filter(|&offset| offset > 0);
    let (upload, Some(offset)) = (upload.clone(), offset) else { return Ok(None) };
    Ok(tokio::task::spawn_blocking(move || upload.skip(offset.min(bytes_max))).await.ok())
}

async fn send(
    call: &Call,
    leader: &LeaderRecord,
    upload: &Upload,
    skipped: Option<Skipped>,
) -> Result<Response, Unanswered> {
    let query = upload.terms.rewind.to_query();
    let mut request = match (&skipped, upload.terms.id) {
        (Some(skipped), _) => request(Method::PATCH, "uploads", &query, leader, upload)
            .header(UPLOAD_COMPLETE, "?1")
            .header(UPLOAD_OFFSET, skipped.len())
            .header(PREFIX_DIGEST, skipped.digest.to_string()),
        (None, Some(_)) => request(Method::PUT, "batches", &query, leader, upload),
        (None, None) => request(Method::POST, "batches", &query, leader, upload),
    };
    if let Some((name, value)) = upload.terms.claim.header(if skipped.is_some() { REPR_DIGEST } else { CONTENT_DIGEST })
    {
        request = request.header(name, value);
    }
    request = request.header(AGE, upload.began.elapsed().as_millis() as u64);
    if let Some(length) = upload.length {
        request = request.header(http::header::CONTENT_LENGTH, length - skipped.as_ref().map_or(0, Skipped::len));
    }
    let overdue = async {
        if upload.sealed().await.is_ok() {
            upload.wait_for_earlier().await;
            sleep(FORWARD_TIME_MAX.saturating_add(splitters::refusal_time_max(&call.node.options))).await;
        }
    };
    let (break_off, broke_off) = watch::channel(None);
    let body = Body::new(StreamBody::new(upload.frames_in_turn(skipped).map_err(move |problem| {
        break_off.send_replace(Some(problem));
        "the upload broke off"
    })));
    let answer = tokio::select! {
        answer = forward::ask(call, leader, request, body) => answer,
        () = overdue => Err(Unanswered::InDoubt),
    };
    // It was this coordinator or its link that failed the leader, and not the client.
    if answer.as_ref().is_ok_and(|answer| answer.status() == StatusCode::REQUEST_TIMEOUT)
        && upload.end().is_some_and(|end| end.is_ok())
    {
        let detail = "batch not saved: it broke off, or waited too long, on its way to the leader; send it again";
        return Ok(Problem::unavailable(detail).public().into_response());
    }
    // If the body ended in an error, the leader has seen no seal, and so has saved nothing.
    let problem = broke_off.borrow().clone();
    problem.map_or(answer, |problem| Ok(problem.into_response()))
}

/// A request that names the upload, for this leader's term alone.
fn request(method: Method, route: &str, query: &str, leader: &LeaderRecord, upload: &Upload) -> Builder {
    let id = upload.terms.id.map(|id| format!("/{id}")).unwrap_or_default();
    let request =
        http::Request::builder().method(method).uri(format!("/v1/queues/{}/{route}{id}?{query}", upload.queue));
    let keys = upload.terms.key.iter();
    keys.fold(request.header(EPOCH, leader.epoch), |request, key| request.header(IDEMPOTENCY_KEY, &key.spelling))
}

fn offset_in(headers: &HeaderMap) -> Option<usize> {
    headers.get(UPLOAD_OFFSET)?.to_str().ok()?.parse().ok()
}
