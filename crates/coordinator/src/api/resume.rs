//! `GET` and `PATCH /v1/uploads/ID`: how much of an upload this coordinator holds, and the rest of it.

use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::TryStreamExt;
use http_body_util::{BodyExt, Limited};
use tokio::time::timeout;
use tutti_api::{PREFIX_DIGEST, TRIAL_BYTES, UPLOAD_COMPLETE, UPLOAD_OFFSET};
use tutti_records::{Digest, checksum};

use super::call::{Answer, Call};
use crate::partials;
use crate::problem::Problem;
use crate::upload::{Prefix, Terms};

const TRIAL_TIME_MAX: Duration = Duration::from_secs(30);
const ONLY_THE_REST: &str = "to resume an upload, PATCH /v1/uploads with all the rest of its body, and with the headers \
                             `Upload-Complete: ?1`, `Upload-Offset: BYTES` and `Tutti-Prefix-Digest: sha-256=:DIGEST:`";

pub(super) async fn offset(call: Call) -> Answer<Response> {
    // The queue may be only a moment old.
    if call.progress(&call.node.confirmed()?).is_err() {
        call.progress(&call.fresh().await?)?;
    }
    let offset: usize = held(&call, &call.terms()?)?.iter().map(Bytes::len).sum();
    let headers = [(UPLOAD_COMPLETE, "?0"), (header::CACHE_CONTROL.as_str(), "no-store")];
    Ok((StatusCode::NO_CONTENT, [(UPLOAD_OFFSET, offset)], headers).into_response())
}

/// `POST /v1/trial` reads a short body and drops it, so that a client can see whether to move a slow upload here.
pub(super) async fn trial(body: Body) -> Answer<StatusCode> {
    let read = Limited::new(body, TRIAL_BYTES).into_data_stream().try_for_each(async |_| Ok(()));
    match timeout(TRIAL_TIME_MAX, read).await {
        Ok(Ok(())) => Ok(StatusCode::NO_CONTENT),
        _ => Err(Problem::bad_request(format!("a trial has at most {TRIAL_BYTES} bytes, within {TRIAL_TIME_MAX:?}"))),
    }
}

/// What the request leaves out of its body.
pub(super) async fn prefix(call: &Call, terms: &Terms) -> Answer<Prefix> {
    let headers = &call.head.headers;
    if call.head.method != Method::PATCH {
        // Such a body would be saved as if it were whole.
        let is_part = headers.get(UPLOAD_OFFSET).is_some_and(|it| it != "0") || text(headers, UPLOAD_COMPLETE) == "?0";
        return if is_part { Err(Problem::bad_request(ONLY_THE_REST)) } else { Ok(Prefix::default()) };
    }
    let (Ok(length), Ok(digest), "?1") =
        (text(headers, UPLOAD_OFFSET).parse(), text(headers, PREFIX_DIGEST).parse(), text(headers, UPLOAD_COMPLETE))
    else {
        return Err(Problem::bad_request(ONLY_THE_REST));
    };
    let chunks = held(call, terms)?;
    let bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
    let prefix = call.caller.share.reads.in_turn(async {
        let hashed = tokio::task::spawn_blocking(move || Prefix::of(chunks, length, digest)).await;
        hashed.map_err(Problem::unavailable)
    });
    prefix.await?.ok_or_else(|| Problem::not_held(if bytes < length { bytes } else { 0 }))
}

/// The same for every copy of an upload that one token sends, and for no other.
pub(super) fn owner(Call { caller, queue, .. }: &Call, terms: &Terms) -> Digest {
    checksum(&(&caller.share.token_id, queue, terms.name_of_copies()))
}

fn held(call @ Call { node, .. }: &Call, terms: &Terms) -> Answer<Vec<Bytes>> {
    if terms.id.is_none() && terms.key.is_none() {
        return Err(Problem::bad_request("name the upload by its id in the path, or by its Idempotency-Key"));
    }
    node.partials.follow(partials::labels(&node.ledger), node.confirmed()?.state(), Instant::now());
    Ok(node.partials.longest(owner(call, terms)).map(|(_, chunks)| chunks).unwrap_or_default())
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}
