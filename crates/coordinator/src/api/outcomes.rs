//! Batches and outcomes. Every coordinator reads them from its mirror, and none needs the leader.
//!
//! A published outcome never changes, so the confirmed view serves it, even while the archive is down. Any other answer may
//! change, and so needs a fresh view: that an id is unknown, waits or is lost, or that a list ends.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::Deserialize;
use tokio::time::timeout;
use tutti_api::{self as api, Batch, Receipt};
use tutti_ledger::View;
use tutti_records::{BatchId, Outcome, State};

use super::call::{Answer, Call};
use super::shares::Share;
use crate::limits::Turns;
use crate::outcome;
use crate::problem::Problem;

const WAIT_S_MAX: f64 = 600.0;
const PAGE_OUTCOMES_MAX: usize = 1000;
/// A page ends with the outcome that brings it to this size. A full page of the usual outcomes has 3 MiB.
const PAGE_BYTES: usize = 8 << 20;
/// Outcomes are read from the ledger this many at a time, since each may have 200 KiB.
const READ_OUTCOMES_MAX: usize = 32;
/// How often a stream with no news sends a comment, so that proxies keep it open.
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(15);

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
        .map_err(|_| Problem::unavailable(format!("the outcome of batch {id} cannot be read")))?;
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
    let (id, wait) = (call.batch_id()?, wait_of(call)?);
    let has_outcome = |state: &State| is_given_out(state, queue, id) && state.batch(queue, id).is_none();
    let mut view = node.confirmed()?;
    if !wait.is_zero() && !is_given_out(view.state(), queue, id) {
        view = call.fresh().await?;
    }
    if !wait.is_zero() && view.state().batch(queue, id).is_some() {
        hold(call, wait, node.until_confirmed(has_outcome)).await?;
        view = node.confirmed()?;
    }
    if has_outcome(view.state())
        && let Some(outcome) = call.outcome(&view, id).await?.filter(|outcome| !outcome.is_lost())
    {
        return outcome::for_clients(id, outcome);
    }
    fresh_batch_json(call, id).await
}

fn wait_of(call: &Call) -> Answer<Duration> {
    Duration::try_from_secs_f64(call.query::<Wait>()?.wait.clamp(f64::MIN, WAIT_S_MAX))
        .map_err(|_| Problem::bad_request("wait is a number of seconds, and not negative"))
}

/// Holds a request until there is news, for at most `wait`. Without contact, the news could come unnoticed.
async fn hold(Call { node, .. }: &Call, wait: Duration, news: impl Future<Output = ()>) -> Answer<()> {
    tokio::select! {
        _ = timeout(wait, news) => Ok(()),
        () = node.contact.broken() => Err(Problem::no_answer("this coordinator has lost contact with the ledger; ask another")),
    }
}

async fn fresh_batch_json(call @ Call { queue, .. }: &Call, id: BatchId) -> Answer<Bytes> {
    let view = call.fresh().await?;
    let progress = call.progress(&view)?;
    if let Some(batch) = view.state().batch(queue, id) {
        let state = if id == progress.last_published + 1 { api::State::Proving } else { api::State::Accepted };
        let (rewinds, cancelled) = (view.state().may_rewind(queue, id), batch.is_cancelled());
        return Ok(outcome::to_json(&Batch {
            batch_id: id,
            state,
            code: None,
            lost: false,
            rewinds,
            cancelled,
            key: None,
            stats: None,
        }));
    }
    if !is_given_out(view.state(), queue, id) {
        let detail = format!("no batch has id {id}; the last id given out is {}", progress.last_accepted);
        return Err(Problem::not_found(detail));
    }
    outcome::for_clients(id, call.outcome(&view, id).await?.ok_or_else(|| missing(id))?)
}

fn is_given_out(state: &State, queue: &str, id: BatchId) -> bool {
    (1..=state.progress(queue).last_accepted).contains(&id)
}

fn missing(id: BatchId) -> Problem {
    Problem::unavailable(format!("this coordinator cannot find the outcome of batch {id}; ask another")).public()
}

pub(super) async fn list(call: Call) -> Answer<Response> {
    let (Page { after, limit }, Call { node, queue, .. }) = (call.query()?, &call);
    let (limit, wait) = (limit.unwrap_or(usize::MAX).min(PAGE_OUTCOMES_MAX), wait_of(&call)?);
    if !wait.is_zero() {
        if call.progress(&node.confirmed()?).is_err() {
            call.progress(&call.fresh().await?)?;
        }
        hold(&call, wait, node.until_outcome_after(queue, after)).await?;
    }
    let mut view = node.confirmed()?;
    if view.state().progress(queue).last_published < after.saturating_add(limit.max(1) as u64) {
        view = call.fresh().await?;
    }
    call.progress(&view)?;
    let read = |after, limit| outcomes_after(&call, view.clone(), after, limit);
    let page =
        call.caller.share.reads.in_turn(read_page(after, limit, |after, limit| node.reads.in_turn(read(after, limit))));
    Ok(raw_json(page.await?))
}

/// Up to `limit` of the view's outcomes, in order and with no gaps.
async fn outcomes_after(call: &Call, view: View, after: BatchId, limit: usize) -> Answer<Vec<(BatchId, Bytes)>> {
    let last = view.state().progress(&call.queue).last_published.min(after.saturating_add(limit as u64));
    if last <= after {
        return Ok(Vec::new());
    }
    let ids = after + 1..last.saturating_add(1);
    let mut outcomes = view.outcomes(&call.queue, ids.clone()).await?;
    if outcomes.iter().any(Outcome::is_lost) {
        outcomes = call.fresh().await?.outcomes(&call.queue, ids.clone()).await?;
    }
    call.check_intact()?;
    if outcomes.len() as u64 != last - after {
        return Err(missing(ids.start + outcomes.len() as u64));
    }
    ids.zip(outcomes).map(|(id, outcome)| Ok((id, outcome::for_clients(id, outcome)?))).collect()
}

/// A JSON array of up to `limit` outcomes, and of fewer if they are large.
async fn read_page<F>(mut after: BatchId, mut limit: usize, read: impl Fn(BatchId, usize) -> F) -> Answer<Bytes>
where
    F: Future<Output = Answer<Vec<(BatchId, Bytes)>>>,
{
    let mut page = vec![b'['];
    'page: loop {
        let outcomes = read(after, limit.min(READ_OUTCOMES_MAX)).await?;
        limit -= outcomes.len();
        for (id, json) in &outcomes {
            if page.len() > 1 {
                page.push(b',');
            }
            page.extend_from_slice(json);
            if page.len() >= PAGE_BYTES {
                break 'page;
            }
            after = *id;
        }
        if outcomes.len() < READ_OUTCOMES_MAX || limit == 0 {
            break;
        }
    }
    page.push(b']');
    Ok(page.into_boxed_slice().into())
}

/// Server-sent events, each with its batch's id. The stream ends if contact with the ledger breaks, or if the token has too
/// much that is unread. The client resumes on any coordinator with `Last-Event-ID`.
pub(super) async fn stream(call: Call) -> Answer<Response> {
    let resumed = call.head.headers.get("last-event-id").filter(|id| !id.is_empty());
    let resumed = resumed.map(|id| id.to_str().unwrap_or_default().parse()).transpose();
    let resumed =
        resumed.map_err(|_| Problem::bad_request("Last-Event-ID is a batch's id, which is a whole number"))?;
    let after: BatchId = resumed.unwrap_or(call.query::<Page>()?.after);
    let mut view = call.node.confirmed()?;
    if view.state().progress(&call.queue).last_published <= after {
        view = call.fresh().await?;
    }
    call.progress(&view)?;
    if after < view.state().last_deleted(&call.queue) {
        outcomes_after(&call, view, after, 1).await?; // An error if the first is pruned.
    }

    let events = stream::unfold((call, after), async |(call, after)| {
        let Call { node, caller, queue, .. } = &call;
        tokio::select! {
            biased;
            () = node.until_outcome_after(queue, after) => {}
            () = node.contact.broken() => return None,
        }
        let read = async { outcomes_after(&call, node.confirmed()?, after, READ_OUTCOMES_MAX).await };
        let next = next_events(&caller.share, &node.reads, read).await;
        let last = next.as_ref().ok().and_then(|&(_, last)| last).unwrap_or(after);
        Some((next.map(|(events, _)| events).map_err(|_| "the stream cannot go on"), (call, last)))
    });
    let kept_alive = stream::unfold(Box::pin(events), async |mut events| {
        let next = timeout(KEEP_ALIVE_PERIOD, events.next()).await.unwrap_or(Some(Ok(":\n\n".into())));
        Some((next?, events))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
        // Otherwise nginx passes nothing on until its buffer is full.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(kept_alive)).into_response())
}

/// The next few events of a stream, and the last one's id. Every stream wakes at each outcome, so they take turns.
async fn next_events(
    share: &Share,
    all_reads: &Turns,
    read: impl Future<Output = Answer<Vec<(BatchId, Bytes)>>>,
) -> Answer<(Bytes, Option<BatchId>)> {
    let _turns = (share.reads.wait().await, all_reads.wait().await);
    let outcomes = read.await?;
    let event = |(id, json): &(BatchId, Bytes)| [format!("id: {id}\ndata: ").as_bytes(), json, b"\n\n"].concat();
    let events = Vec::from_iter(outcomes.iter().map(event)).concat();
    Ok((share.hold(events.into())?, outcomes.last().map(|&(id, _)| id)))
}

fn raw_json(json: Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], json).into_response()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// The ids in a page from a ledger of 2,000 outcomes of this size.
    async fn ids(after: BatchId, limit: usize, outcome_bytes: usize) -> Vec<BatchId> {
        let outcome = |id: BatchId| (id, Bytes::from(id.to_string() + &" ".repeat(outcome_bytes)));
        let read = |after: BatchId, limit| {
            assert!(limit * outcome_bytes < PAGE_BYTES, "one read of the ledger is larger than a page");
            std::future::ready(Ok((after + 1..=2000).take(limit).map(outcome).collect()))
        };
        serde_json::from_slice(&read_page(after, limit, read).await.unwrap()).unwrap()
    }

    #[tokio::test]
    async fn a_page_is_bounded_in_bytes_and_has_no_gaps() {
        assert_eq!(ids(7, 1000, 3000).await, Vec::from_iter(8..=1007));
        assert_eq!(ids(7, 1000, 200 << 10).await, Vec::from_iter(8..=48));
        assert_eq!(ids(1936, 1000, 1).await, Vec::from_iter(1937..=2000));
        assert!(ids(7, 0, 1).await.is_empty() && ids(2000, 9, 1).await.is_empty());
    }

    #[test]
    fn streams_take_turns_at_the_ledger_and_one_tokens_crowd_holds_up_no_other() {
        let (crowd, other, all_reads) = (Share::default(), Share::default(), Turns::new());
        let begun = std::cell::RefCell::new(Vec::new());
        let read = async |stream: usize| {
            begun.borrow_mut().push(stream);
            std::future::pending().await
        };
        let stream = |k| Box::pin(next_events(if k < 100 { &crowd } else { &other }, &all_reads, read(k)));
        let mut streams = Vec::from_iter((0..=100).map(stream));
        for stream in &mut streams {
            assert!(stream.now_or_never().is_none());
        }
        assert_eq!(begun.borrow().len(), 16);
        streams.drain(..16); // Their clients hang up.
        for stream in &mut streams {
            assert!(stream.now_or_never().is_none());
        }
        assert!(begun.borrow().contains(&100));
    }
}
