//! Knowing an upload that was saved before, by its id or by its idempotency key, and the answers to an upload.

use std::sync::Arc;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;
use tutti_api::Acknowledgement;
use tutti_ledger::{Error, Ledger, View};
use tutti_records::{
    Accepted, BatchId, DEFAULT_QUEUE, Digest, GivenId, QueueName, Request, Seed, Subject, Unmet, request_digest,
};

use super::call::Answer;
use super::connection::HangUp;
use crate::leader::Leader;
use crate::problem::Problem;
use crate::upload::{IdempotencyKey, Seal, Terms};

/// A repeat has no room in memory, so only this many at once may read the saved body.
static BODY_CHECKS: Semaphore = Semaphore::const_new(2);

/// An upload whose id or idempotency key is taken in one view of the ledger.
pub(super) struct Repeat<'a> {
    view: View,
    queue: &'a QueueName,
    terms: &'a Terms,
    saved: Saved,
    lost: LostIds,
}

/// The ids that an idempotency key had until a restore lost their batches, each with its request's digest.
pub(super) struct LostIds(Vec<(BatchId, Digest)>);

enum Saved {
    UnderId(GivenId),
    /// The id and the request's digest, for each of [`IdempotencyKey::stored_names`] that is taken.
    UnderKey(Vec<(BatchId, Digest)>),
}

impl<'a> Repeat<'a> {
    /// A key that was seen before decides, whatever id the upload names.
    pub async fn find(view: View, queue: &'a QueueName, terms: &'a Terms) -> Result<Option<Self>, Error> {
        let names = Vec::from_iter(terms.key.iter().flat_map(IdempotencyKey::stored_names));
        let of_id = terms.id.into_iter().flat_map(|id| Subject::of_id(queue, id));
        let subjects = of_id.chain(names.iter().map(|name| Subject::of_key(queue, name))).collect();
        let earlier = view.earlier(subjects).await?;
        let saved = match Vec::from_iter(names.iter().filter_map(|name| view.state().key(&earlier, queue, name))) {
            by_key if !by_key.is_empty() => Some(Saved::UnderKey(by_key)),
            _ => terms.id.and_then(|id| view.state().given_id(&earlier, queue, id)).map(Saved::UnderId),
        };
        let Some(saved) = saved else { return Ok(None) };
        let lost = LostIds::of(&view, queue, terms).await?;
        Ok(Some(Repeat { view, queue, terms, saved, lost }))
    }

    /// Whether the leader may have to save something of the upload: a key that is new, or a body that is lost.
    pub async fn needs_leader(&self) -> bool {
        let id = match &self.saved {
            Saved::UnderId(given) => given.id(),
            Saved::UnderKey(saved) => saved[0].0,
        };
        self.new_key().is_some() || self.lost_body(id).await.is_some()
    }

    /// The answer to an upload whose body has this digest. The view must be fresh.
    pub async fn answer(&self, ledger: &Ledger, digest: Digest) -> Answer<Response> {
        let accepted = self.judge(digest);
        self.terms.check_intact()?;
        answer(ledger, self.queue, accepted, self.lost.of_body(digest)).await
    }

    /// As [`Repeat::answer`], once the leader has saved what the ledger lacks of the upload.
    pub async fn complete(mut self, ledger: &Ledger, leader: &Arc<Leader>, seal: &Seal) -> Answer<Response> {
        if let (Accepted::Repeat(id), Some(key)) = (self.judge(seal.digest), self.new_key()) {
            self.terms.check_intact()?;
            let saved = (id, request_digest(seal.digest, self.terms.rewinds()));
            let request = Request::Key { queue: self.queue.clone(), key: key.name.clone(), saved };
            self.saved = Saved::UnderKey(vec![leader.term.submit(request).await?.key()?]);
        }
        if let Accepted::Repeat(id) = self.judge(seal.digest)
            && let Some(seed) = self.lost_body(id).await
        {
            match leader.save_body_again(self.queue, id, seal, seed).await {
                Err(Error::InDoubt) => return Ok(HangUp.into_response()),
                saved => saved??,
            }
        }
        self.answer(ledger, seal.digest).await
    }

    fn new_key(&self) -> Option<&'a IdempotencyKey> {
        self.terms.key.as_ref().filter(|_| matches!(self.saved, Saved::UnderId(_)))
    }

    fn judge(&self, digest: Digest) -> Accepted {
        match &self.saved {
            Saved::UnderId(given) => given.answer(digest, self.terms.rewinds()),
            Saved::UnderKey(saved) => {
                let request = request_digest(digest, self.terms.rewinds());
                let mut answers = saved.iter().map(|&saved| self.terms.conditions().answer_to_key(saved, request));
                answers.find(|answer| *answer != Accepted::Conflict).unwrap_or(Accepted::Conflict)
            }
        }
    }

    /// `Some` if the batch waits to be proven and no sound copy of its body is found. It holds the seed, if that is.
    async fn lost_body(&self, id: BatchId) -> Option<Option<Seed>> {
        self.view.state().batch(self.queue, id).filter(|batch| !batch.is_cancelled())?;
        let _turn = BODY_CHECKS.acquire().await;
        let Err(Error::BodyLost { seed, .. }) = self.view.body(self.queue, id).await else { return None };
        Some(seed)
    }
}

impl LostIds {
    pub async fn of(view: &View, queue: &str, terms: &Terms) -> Result<LostIds, Error> {
        let mut lost = Vec::new();
        for name in Vec::from_iter(terms.key.iter().flat_map(IdempotencyKey::stored_names)) {
            lost.extend(view.lost_ids(queue, &name).await?);
        }
        Ok(LostIds(lost))
    }

    /// The latest that was the same batch. A lost batch may well be sent again with another value of rewind.
    pub fn of_body(&self, body: Digest) -> Option<BatchId> {
        let is_same = |request| [false, true].into_iter().any(|rewinds| request_digest(body, rewinds) == request);
        self.0.iter().filter(|&&(_, request)| is_same(request)).map(|&(id, _)| id).max()
    }
}

pub(super) async fn answer(
    ledger: &Ledger,
    queue: &str,
    accepted: Accepted,
    lost_id: Option<BatchId>,
) -> Answer<Response> {
    match accepted {
        Accepted::New(id) | Accepted::Repeat(id) => {
            if accepted == Accepted::Repeat(id) {
                ledger.secure(queue, id).await?;
            }
            ledger.until_vouched().await;
            Ok(acknowledge(queue, id, lost_id))
        }
        Accepted::Conflict => {
            let detail = "this Idempotency-Key was used for another batch, or with another id or value of rewind; \
                          give each request a key of its own";
            Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
        }
        Accepted::Unmet(unmet) => Err(refusal(unmet)),
    }
}

fn acknowledge(queue: &str, id: BatchId, lost_id: Option<BatchId>) -> Response {
    let prefix = if queue == DEFAULT_QUEUE { String::new() } else { format!("/queues/{queue}") };
    let location = [(header::LOCATION, format!("/v1{prefix}/batches/{id}"))];
    // The lost id's proof may have returned during the upload, which is then a repeat of that id.
    let lost_batch_id = lost_id.filter(|&lost| lost != id);
    (StatusCode::ACCEPTED, location, Json(Acknowledgement { batch_id: id, lost_batch_id })).into_response()
}

pub(super) fn refusal(unmet: Unmet) -> Problem {
    match unmet {
        Unmet::IdIsAhead { last_accepted } => Problem::conflict(format!(
            "batch not saved: the last id given out is {last_accepted}, and ids have no gaps; send the batches between \
             first. If the cluster has acknowledged one of those, its ledger has gone back"
        ))
        .with_last_accepted(last_accepted),
        Unmet::IdIsTaken { last_accepted } => Problem::conflict(format!(
            "batch not saved: its id belongs to another batch, or to this one with another value of rewind; the last id \
             given out is {last_accepted}"
        ))
        .with_last_accepted(last_accepted),
        Unmet::IdIsForgotten { last_accepted } => {
            let detail = format!(
                "this request saved nothing: its id was given out, but that batch has been pruned or lost in a restore, \
                 so the ledger cannot tell whether it was this one; the last id given out is {last_accepted}"
            );
            Problem::new(StatusCode::GONE, detail).with_last_accepted(last_accepted)
        }
        Unmet::ChainMayMove { waiting } => {
            let detail = format!(
                "batch not saved: rewind-from cannot be checked until batch {waiting} has its outcome; wait for that, \
                 or cancel it"
            );
            Problem::transient(StatusCode::TOO_MANY_REQUESTS, detail)
        }
        Unmet::ChainEndsElsewhere { last_proof } => Problem::conflict(format!(
            "batch not saved: the last proof, that of batch {last_proof}, does not end at the state in rewind-from; \
             check that this is the right queue, and read that batch's receipt"
        ))
        .with_last_proof(last_proof),
        Unmet::ChainEndIsUnknown { lost } => Problem::conflict(format!(
            "batch not saved: a restore has lost batch {lost}, which may have been proven, so rewind-from cannot be \
             checked; find out where your chain ends, and send the batch with plain rewind"
        )),
    }
}
