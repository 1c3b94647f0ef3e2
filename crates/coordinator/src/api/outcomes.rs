//! Batches and outcomes. Every coordinator reads them from the ledger, so none is stale and none needs the leader.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use serde::Deserialize;
use tutti_api::{self as api, Batch};
use tutti_ledger::BatchId;

use crate::node::Node;
use crate::problem::Problem;

const WAIT_S_MAX: f64 = 600.0;
const PAGE_OUTCOMES_MAX: usize = 1000;

#[derive(Deserialize)]
pub(super) struct Wait {
    #[serde(default)]
    wait: f64,
}

#[derive(Deserialize)]
pub(super) struct Page {
    #[serde(default)]
    after: BatchId,
    limit: Option<usize>,
}

pub(super) async fn batch(
    State(node): State<Arc<Node>>,
    id: Result<Path<BatchId>, PathRejection>,
    query: Result<Query<Wait>, QueryRejection>,
) -> Result<Response, Problem> {
    let (Path(id), Query(Wait { wait })) = (id?, query?);
    let wait = Duration::try_from_secs_f64(wait.min(WAIT_S_MAX))
        .map_err(|_| Problem::new(StatusCode::BAD_REQUEST, "wait is a number of seconds, and not negative"))?;

    let mut progress = node.reads.in_turn(node.ledger.progress()).await?;
    if !(1..=progress.last_accepted).contains(&id) {
        let detail = format!("no batch has id {id}; the last id given out is {}", progress.last_accepted);
        return Err(Problem::new(StatusCode::NOT_FOUND, detail));
    }
    if id > progress.last_published && !wait.is_zero() {
        if let Ok(Err(silence)) = tokio::time::timeout(wait, published(&node, id)).await {
            return Err(silence.into());
        }
        progress = node.reads.in_turn(node.ledger.progress()).await?;
    }
    if id <= progress.last_published
        && let Some(outcome) = node.reads.in_turn(node.ledger.outcome(id)).await?
    {
        return Ok(raw_json(outcome));
    }
    let state = if id == progress.last_published + 1 { api::State::Proving } else { api::State::Accepted };
    Ok(Json(Batch { batch_id: id, state, key: None, stats: None }).into_response())
}

pub(super) async fn list(
    State(node): State<Arc<Node>>,
    query: Result<Query<Page>, QueryRejection>,
) -> Result<Response, Problem> {
    let Query(Page { after, limit }) = query?;
    let limit = limit.unwrap_or(usize::MAX).min(PAGE_OUTCOMES_MAX);
    let outcomes = node.reads.in_turn(node.ledger.outcomes_after(after, limit)).await?;
    let outcomes: Vec<Bytes> = outcomes.into_iter().map(|(_, outcome)| outcome).collect();
    Ok(raw_json([b"[".as_slice(), &outcomes.join(&b','), b"]"].concat().into()))
}

/// Server-sent events, each with its batch's id. The stream ends if the ledger cannot be read, and the client resumes
/// on any coordinator with `Last-Event-ID`.
pub(super) async fn stream(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    query: Result<Query<Page>, QueryRejection>,
) -> Result<Response, Problem> {
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok());
    let after: BatchId = resumed.unwrap_or(query?.after);
    node.note_published(node.reads.in_turn(node.ledger.progress()).await?.last_published);
    node.reads.in_turn(node.ledger.outcomes_after(after, 1)).await?; // An error if the first is pruned.

    let pages = stream::try_unfold((node, after), async |(node, after)| {
        if published(&node, after.saturating_add(1)).await.is_err() {
            return Ok(None);
        }
        let page = node.ledger.outcomes_after(after, PAGE_OUTCOMES_MAX).await?;
        let last = page.last().map_or(after, |&(id, _)| id);
        let event =
            |(id, json): (BatchId, Bytes)| Event::default().id(id.to_string()).data(String::from_utf8_lossy(&json));
        let events = stream::iter(page.into_iter().map(event).map(Ok::<_, tutti_ledger::Error>));
        Ok::<_, tutti_ledger::Error>(Some((events, (node, last))))
    });
    Ok(Sse::new(pages.try_flatten()).keep_alive(KeepAlive::default()).into_response())
}

/// Waits for an id's outcome, unless contact with the ledger breaks: the outcome could then come and go unnoticed.
async fn published(node: &Node, id: BatchId) -> Result<(), tutti_ledger::Error> {
    let mut published = node.published.subscribe();
    tokio::select! {
        _ = published.wait_for(|&last| last >= id) => Ok(()),
        why = node.contact.broken() => Err(why),
    }
}

fn raw_json(json: Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], json).into_response()
}
