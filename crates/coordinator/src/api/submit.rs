//! `PUT /v1/batches/ID` and `POST /v1/batches`.
//!
//! The body is passed on as it comes, to the leader, and from its start to the next leader if that one is lost. Nothing
//! is saved before its end.
//!
//! An answer is always true: 202 means saved, and a refusal means that this request saved nothing. If the leader is
//! lost during the write, the upload is *in doubt*: it may or may not be saved. It is then sent to the next leader
//! under the same id or idempotency key, which finds it or saves it. If neither a leader nor the ledger tells in time, the
//! connection is closed with no answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::http::{self, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use http_body_util::StreamBody;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::sleep;
use tutti_api::Rewind;
use tutti_circuit::BatchError;
use tutti_ledger::{Error, View};
use tutti_records::{BatchId, LeaderRecord, Refusal, Unmet};

use super::call::{Answer, Call};
use super::connection::HangUp;
use super::forward::{self, LEADER_WAIT_MAX, POLL_PERIOD, Route, Unanswered};
use super::repeat::{self, Repeat};
use crate::leader::{Leader, NotSaved};
use crate::node::Node;
use crate::problem::Problem;
use crate::splitters;
use crate::upload::{Claim, IdempotencyKey, QueueUploads, Received, Terms, Upload};

const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// Names the term for which a standby has forwarded an upload.
const EPOCH: &str = "tutti-epoch";
/// For how many milliseconds a standby has had the upload that it forwards.
const AGE: &str = "tutti-age";
/// How long an upload that may or may not have been saved waits for a leader that can tell.
const DOUBT_TIME_MAX: Duration = Duration::from_secs(15);
/// How long after its seal is passed on a forwarded upload waits for the leader's answer, beyond the time that its splits may take. A
/// leader that is lost, or a link that is dead, shows far sooner.
const FORWARD_TIME_MAX: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Options {
    #[serde(default)]
    rewind: bool,
    rewind_from: Option<String>,
}

pub(super) async fn submit(call: Call, body: Body) -> Response {
    let response = receive(&call, body).await.into_response();
    let Call { node, caller, queue, .. } = call;
    if caller.via.is_none() && !response.status().is_success() && node.uploads.of(&queue).is_some() {
        node.metrics.refused(&queue, response.status().as_u16());
    }
    response
}

async fn receive(call @ Call { node, queue, .. }: &Call, body: Body) -> Answer<Response> {
    let (began, length) = (began_at(call), body.size_hint().exact());
    // A coordinator that is shutting down waits for this token. A body of known length ends soon, so it holds one from
    // the start. Any other takes one at its seal, below.
    let _whole = length.map(|_| node.uploads.near_answer.token());
    let (mut terms, view) = (terms(call)?, node.confirmed()?);
    let uploads = match uploads_of(call, &view) {
        Ok(uploads) if length.is_none_or(|bytes| uploads.fits(bytes)) => uploads,
        _ => fresh_uploads(call).await?,
    };
    // A repeat needs neither the leader nor room in memory. If this coordinator cannot look it up, the leader does.
    if terms.id.is_none() && terms.key.is_none() {
        terms = Terms::new(None, Some(IdempotencyKey::random()), terms.rewind, terms.claim);
    } else if let Ok(Some(repeat)) = Repeat::find(view, queue, &terms).await
        && !repeat.needs_leader().await
    {
        return answer_repeat(call, &uploads, &terms, body).await;
    }
    let room = Arc::new(match terms.id {
        Some(id) => uploads.room_for_id(length, until_next(call, id)).await?,
        None => uploads.room_for(length).await?,
    });
    let (sender, received) = watch::channel(Received::default());
    let upload = Upload::new(queue.clone(), terms, began, length, received, room.clone());
    // The body is read while it is passed on. Reading never finishes, so only an answer ends the `select!`.
    let receive = async {
        uploads.receive(body, &upload.terms, &room, &sender, async { fresh_uploads(call).await.map(drop) }).await;
        let _sealed = node.uploads.near_answer.token();
        std::future::pending().await
    };
    let answer = tokio::select! {
        never = receive => never,
        answer = save_forwarded(call, &upload), if call.caller.via.is_some() => answer,
        answer = send_to_leader(call, &upload), if call.caller.via.is_none() => answer,
    }?;
    // A client takes such a refusal as final, and it may have come before the seal, where the copy is checked.
    if answer.status().is_client_error() && answer.status() != StatusCode::TOO_MANY_REQUESTS {
        upload.check_before_refusal().await?;
    }
    Ok(answer)
}

async fn answer_repeat(call: &Call, uploads: &QueueUploads, terms: &Terms, body: Body) -> Answer<Response> {
    let again = |why| Problem::unavailable(format!("{why}; send it again")).public();
    let digest = match uploads.digest(body, &terms.claim).await {
        // A standby may be in doubt about this very upload, and any other refusal would tell it that it was not saved.
        Err(_) if call.caller.via.is_some() => return Err(again("the batch did not reach the leader whole")),
        digest => digest?,
    };
    let repeat = Repeat::find(call.fresh().await?, &call.queue, terms).await?;
    call.check_intact()?;
    repeat.ok_or_else(|| again("the ledger was restored while the batch came"))?.answer(digest)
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

/// Sends an upload to the leader, which may be this coordinator, and to the next leader if that one is lost.
async fn send_to_leader(call @ Call { node, .. }: &Call, upload: &Upload) -> Answer<Response> {
    // The last epoch that may have saved the upload. Only an id, or a look-up in a later epoch, ends the doubt.
    let mut doubt: Option<u64> = None;
    // An open upload waits for a leader for as long as it stays open.
    let (began, mut deadline) = (Instant::now(), None);
    loop {
        let (epoch, answer) = match forward::route(node) {
            Ok(Some(Route::Here(leader))) => (leader.term.epoch(), save(node, &leader, upload).await),
            Ok(Some(Route::There(leader))) => (leader.epoch, pass_on(call, &leader, upload).await),
            Err(error @ Error::Halted(_)) if doubt.is_none() => return Err(error.into()),
            _ => (0, Err(Unanswered::Undelivered)),
        };
        let seal = upload.end().transpose()?;
        // An earlier term can write no more, so the ledger can tell, even if the new leader can do nothing.
        if doubt.is_some_and(|doubt| epoch > doubt)
            && !answer.as_ref().is_ok_and(|answer| ends_doubt(answer, true))
            && let Ok(view) = node.ledger.fresh().await
            && let Ok(None) = Repeat::find(view, &upload.queue, &upload.terms).await
            && upload.check_head().is_ok()
        {
            doubt = None;
        }
        match answer {
            Ok(answer) if doubt.is_none_or(|doubt| ends_doubt(&answer, epoch > doubt)) => return Ok(answer),
            Err(Unanswered::InDoubt) if seal.is_some() => {
                if doubt.replace(epoch).is_none() {
                    deadline = Some(Instant::now() + DOUBT_TIME_MAX);
                }
            }
            Ok(_) | Err(_) => deadline = deadline.or(seal.map(|seal| seal.at.max(began) + LEADER_WAIT_MAX)),
        }
        if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return doubt.map(|_| HangUp.into_response()).ok_or_else(forward::no_leader);
        }
        sleep(POLL_PERIOD).await;
    }
}

async fn pass_on(call: &Call, leader: &LeaderRecord, upload: &Upload) -> Result<Response, Unanswered> {
    let (queue, query) = (&upload.queue, upload.terms.rewind.to_query());
    let mut request = match upload.terms.id {
        Some(id) => http::Request::put(format!("/v1/queues/{queue}/batches/{id}?{query}")),
        None => http::Request::post(format!("/v1/queues/{queue}/batches?{query}")),
    };
    if let Some(key) = &upload.terms.key {
        request = request.header(IDEMPOTENCY_KEY, &key.spelling);
    }
    if let Some((name, value)) = upload.terms.claim.header() {
        request = request.header(name, value);
    }
    request = request.header(EPOCH, leader.epoch).header(AGE, upload.began.elapsed().as_millis() as u64);
    if let Some(length) = upload.length {
        request = request.header(http::header::CONTENT_LENGTH, length);
    }
    let overdue = async {
        if upload.sealed().await.is_ok() {
            upload.wait_for_earlier().await;
            sleep(FORWARD_TIME_MAX.saturating_add(splitters::refusal_time_max(&call.node.options))).await;
        }
    };
    let (break_off, broke_off) = watch::channel(None);
    let body = Body::new(StreamBody::new(upload.frames_in_turn().map_err(move |problem| {
        break_off.send_replace(Some(problem));
        "the upload broke off"
    })));
    let answer = tokio::select! {
        answer = forward::ask(call, leader, request, body) => answer,
        () = overdue => Err(Unanswered::InDoubt),
    };
    // It was this coordinator that kept the leader waiting, and not the client.
    if answer.as_ref().is_ok_and(|answer| answer.status() == StatusCode::REQUEST_TIMEOUT)
        && upload.end().is_some_and(|end| end.is_ok())
    {
        let detail = "batch not saved: it waited too long behind earlier uploads; send it again";
        return Ok(Problem::unavailable(detail).public().into_response());
    }
    // If the body ended in an error, the leader has seen no seal, and so has saved nothing.
    let problem = broke_off.borrow().clone();
    problem.map_or(answer, |problem| Ok(problem.into_response()))
}

/// Whether an answer settles if an earlier attempt saved the upload. A success does. So does a refusal by a later term,
/// which has looked the id or the key up. But a 503 may mean only that the ledger could not be read, and a 410 says that the
/// ledger no longer knows which batch had the id.
fn ends_doubt(answer: &Response, is_later_epoch: bool) -> bool {
    let cannot_tell = matches!(answer.status(), StatusCode::SERVICE_UNAVAILABLE | StatusCode::GONE);
    answer.status().is_success() || (is_later_epoch && !cannot_tell)
}

/// Saves an upload only in the term that the standby meant. Otherwise a delayed copy could be saved by a later term
/// that has already refused the upload, after the client was told that nothing was saved.
async fn save_forwarded(Call { node, head, .. }: &Call, upload: &Upload) -> Answer<Response> {
    match forward::route(node) {
        Ok(Some(Route::Here(leader))) if head.headers.get(EPOCH) == Some(&leader.term.epoch().into()) => {
            save(node, &leader, upload).await.or_else(|unanswered| match unanswered {
                Unanswered::InDoubt => Ok(HangUp.into_response()),
                Unanswered::Undelivered => Err(forward::misdirected()),
            })
        }
        _ => Err(forward::misdirected()),
    }
}

async fn save(node: &Node, leader: &Arc<Leader>, upload: &Upload) -> Result<Response, Unanswered> {
    // An earlier term could have saved the upload until this term began.
    match Repeat::find(leader.term.view(), &upload.queue, &upload.terms).await {
        Ok(None) => {}
        Ok(Some(_)) => {
            if let Err(problem) = upload.sealed().await {
                return Ok(problem.into_response());
            }
            let unconfirmed = Problem::no_answer("the ledger cannot confirm this repeat; send it again").public();
            return refuse_unless_saved(node, leader, upload, |_| unconfirmed.clone()).await;
        }
        Err(error) => return Ok(Problem::from(error).into_response()),
    }
    let refusal: Problem = match leader.submit(upload.clone()).await {
        Ok(accepted) => return Ok(repeat::answer(&upload.queue, accepted).into_response()),
        Err(NotSaved::OutOfTurn) => {
            return refuse_unless_saved(node, leader, upload, |view| out_of_turn(view, upload)).await;
        }
        Err(NotSaved::Unsealed(problem)) => return Ok(problem.into_response()),
        Err(NotSaved::InDoubt) => return Err(Unanswered::InDoubt),
        Err(NotSaved::Deposed) => return Err(Unanswered::Undelivered),
        Err(NotSaved::Refused(problem)) => problem,
        Err(NotSaved::Invalid(error @ BatchError::OtherCircuit(_))) => {
            blame_replaced_keys(node, leader, upload).await.unwrap_or(error.into())
        }
        Err(NotSaved::Invalid(error)) => error.into(),
        Err(NotSaved::Trouble) => Problem::unavailable(
            "batch not saved: the leader could not split it, which may be no fault of the batch; send it again",
        )
        .public(),
        Err(NotSaved::KeysChanged) => Refusal::KeysChanged.into(),
    };
    refuse_unless_saved(node, leader, upload, |_| refusal.clone()).await
}

/// A refusal rests on what this term remembers, so a fresh view must bear the term out. And another copy of the upload may
/// have been saved while this one was open, and may even be what fills the backlog.
async fn refuse_unless_saved(
    node: &Node,
    leader: &Arc<Leader>,
    upload: &Upload,
    refusal: impl Fn(&View) -> Problem,
) -> Result<Response, Unanswered> {
    let view = match node.ledger.fresh().await {
        Ok(view) if leader.is_leading_in(&view) => view,
        Ok(_) => return Err(Unanswered::Undelivered),
        // Neither 503 says whether another copy was saved, and the refusal names what stopped this one.
        Err(error) => {
            let own = Some(refusal(&leader.term.view())).filter(Problem::is_unavailable);
            return Ok(own.unwrap_or_else(|| error.into()).into_response());
        }
    };
    let answer = async {
        match Repeat::find(view.clone(), &upload.queue, &upload.terms).await? {
            Some(repeat) => repeat.complete(leader, &upload.sealed().await?).await,
            None => Err(refusal(&view)),
        }
    };
    Ok(answer.await.into_response())
}

/// The refusal of a batch for another circuit, if its queue's keys were replaced in the key store. Packing the batch
/// again is no cure then. The queue keeps to the keys that the ledger names, since its saved batches fit only those.
async fn blame_replaced_keys(node: &Node, leader: &Leader, upload: &Upload) -> Option<Problem> {
    let sets = leader.queue(&upload.queue).ok()?.sets;
    let keys = node.keyring.get(&sets[sets.current])?.ok()?;
    let detail = format!(
        "the batch is for another circuit: the keys `{}` were replaced in the key store, but this queue still has the \
         earlier ones; put those back, or copy the new keys to a folder NAME in the key store, and run \
         `tutti keys add NAME` and `tutti keys switch NAME`",
        keys.record.name
    );
    keys.are_replaced_in_store().await.then(|| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
}

/// A client may take a gap for a ledger that has gone back. So only a fresh view says that there is one.
fn out_of_turn(view: &View, upload: &Upload) -> Problem {
    let last_accepted = view.state().progress(&upload.queue).last_accepted;
    if upload.terms.id.is_some_and(|id| id - 1 > last_accepted) {
        return repeat::refusal(Unmet::IdIsAhead { last_accepted });
    }
    Problem::unavailable("batch not saved: the batch before it came late; send it again").public()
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

fn terms(call: &Call) -> Answer<Terms> {
    let id = (call.head.method == Method::PUT).then(|| call.batch_id()).transpose()?;
    if id == Some(0) {
        return Err(Problem::bad_request("ids count from 1"));
    }
    // A header that is not ASCII is refused as an empty one is.
    let key = call.head.headers.get(IDEMPOTENCY_KEY).map(|key| key.to_str().unwrap_or_default().parse());
    let rewind = match call.query()? {
        Options { rewind_from: Some(words), .. } => Rewind::from_words(&words).map_err(Problem::bad_request)?,
        Options { rewind: true, .. } => Rewind::Yes,
        Options { rewind: false, .. } => Rewind::No,
    };
    Ok(Terms::new(id, key.transpose().map_err(Problem::bad_request)?, rewind, Claim::of(&call.head.headers)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_term_that_knows_the_ids_batch_ends_a_doubt_with_a_refusal() {
        let answer = |unmet| repeat::refusal(unmet).into_response();
        let taken = answer(Unmet::IdIsTaken { last_accepted: 7 });
        assert!(ends_doubt(&taken, true) && !ends_doubt(&taken, false));
        assert!(!ends_doubt(&answer(Unmet::IdIsForgotten { last_accepted: 7 }), true));
    }
}
