//! Batches and outcomes. Every coordinator reads them from the ledger, so none is stale and none needs the leader.

use std::time::Duration;

use axum::Json;
use axum::http::header;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use serde::Deserialize;
use tutti_api::{self as api, Batch, Receipt};
use tutti_ledger::{BatchId, Progress};

use super::call::{Answer, Call};
use crate::node::Node;
use crate::outcome;
use crate::problem::Problem;

const WAIT_S_MAX: f64 = 600.0;
const PAGE_OUTCOMES_MAX: usize = 1000;

#[derive(Deserialize)]
struct Wait {
    #[serde(default)]
    wait: f64,
}

#[derive(Deserialize)]
struct Page {
    #[serde(default)]
    after: BatchId,
    limit: Option<usize>,
}

pub(super) async fn batch(call: Call) -> Answer<Response> {
    Ok(raw_json(batch_json(&call).await?))
}

/// A proven batch's three fields, without the times, which can tell something of the witness.
pub(super) async fn receipt(call: Call) -> Answer<Json<Receipt>> {
    let id = call.batch_id()?;
    let batch: Batch = serde_json::from_slice(&batch_json(&call).await?)
        .map_err(|_| tutti_ledger::Error::Damaged(format!("the outcome of batch {id} cannot be read")))?;
    // A failure's reason can quote the witness, so it is left out too.
    let why_none = match batch.state.is_final() {
        true if batch.lost => outcome::LOST,
        true => "has failed",
        false => "is not proven yet; ask again, with `wait`",
    };
    batch.into_receipt().map(Json).ok_or_else(|| Problem::conflict(format!("batch {id} {why_none}")))
}

/// A [`Batch`] in JSON. An outcome is given as it was stored.
async fn batch_json(call @ Call { node, queue, .. }: &Call) -> Answer<Bytes> {
    let (id, Wait { wait }) = (call.batch_id()?, call.query()?);
    let wait = Duration::try_from_secs_f64(wait.min(WAIT_S_MAX))
        .map_err(|_| Problem::bad_request("wait is a number of seconds, and not negative"))?;

    let mut progress = read_progress(node, queue).await?;
    if !(1..=progress.last_accepted).contains(&id) {
        let detail = format!("no batch has id {id}; the last id given out is {}", progress.last_accepted);
        return Err(Problem::not_found(detail));
    }
    if id > progress.last_published && !wait.is_zero() {
        if let Ok(Err(silence)) = tokio::time::timeout(wait, published(node, queue, id)).await {
            return Err(silence.into());
        }
        progress = read_progress(node, queue).await?;
    }
    if id <= progress.last_published
        && let Some(outcome) = node.reads.in_turn(node.ledger.outcome(queue, id)).await?
    {
        return Ok(outcome);
    }
    let state = if id == progress.last_published + 1 { api::State::Proving } else { api::State::Accepted };
    Ok(outcome::to_json(&Batch { batch_id: id, state, lost: false, key: None, stats: None }))
}

pub(super) async fn list(call: Call) -> Answer<Response> {
    let (Page { after, limit }, Call { node, queue, .. }) = (call.query()?, call);
    let limit = limit.unwrap_or(usize::MAX).min(PAGE_OUTCOMES_MAX);
    let outcomes = node.reads.in_turn(node.ledger.outcomes_after(&queue, after, limit)).await?;
    let outcomes: Vec<Bytes> = outcomes.into_iter().map(|(_, outcome)| outcome).collect();
    Ok(raw_json([b"[".as_slice(), &outcomes.join(&b','), b"]"].concat().into()))
}

/// Server-sent events, each with its batch's id. The stream ends if the ledger cannot be read, and the client resumes
/// on any coordinator with `Last-Event-ID`.
pub(super) async fn stream(call: Call) -> Answer<Response> {
    let resumed = call.head.headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok());
    let after: BatchId = resumed.unwrap_or(call.query::<Page>()?.after);
    let Call { node, queue, .. } = call;
    node.note_published(&queue, read_progress(&node, &queue).await?.last_published);
    node.reads.in_turn(node.ledger.outcomes_after(&queue, after, 1)).await?; // An error if the first is pruned.

    let pages = stream::try_unfold((node, queue, after), async |(node, queue, after)| {
        if published(&node, &queue, after.saturating_add(1)).await.is_err() {
            return Ok(None);
        }
        let page = node.ledger.outcomes_after(&queue, after, PAGE_OUTCOMES_MAX).await?;
        let last = page.last().map_or(after, |&(id, _)| id);
        let event =
            |(id, json): (BatchId, Bytes)| Event::default().id(id.to_string()).data(String::from_utf8_lossy(&json));
        let events = stream::iter(page.into_iter().map(event).map(Ok::<_, tutti_ledger::Error>));
        Ok::<_, tutti_ledger::Error>(Some((events, (node, queue, last))))
    });
    Ok(Sse::new(pages.try_flatten()).keep_alive(KeepAlive::default()).into_response())
}

async fn read_progress(node: &Node, queue: &str) -> Answer<Progress> {
    node.reads.in_turn(node.ledger.progress(queue)).await
}

/// Waits for an id's outcome, unless contact with the ledger breaks: the outcome could then come and go unnoticed.
async fn published(node: &Node, queue: &str, id: BatchId) -> Result<(), tutti_ledger::Error> {
    let mut published = node.published.subscribe();
    tokio::select! {
        _ = published.wait_for(|published| published.get(queue).is_some_and(|&last| last >= id)) => Ok(()),
        why = node.contact.broken() => Err(why),
    }
}

fn raw_json(json: Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], json).into_response()
}
