//! Knowing an upload that was saved before, by its id or by its idempotency key, and the answers to an upload.

use std::time::Duration;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::future::OptionFuture;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tutti_api::Acknowledgement;
use tutti_ledger::{Accepted, BatchId, DEFAULT_QUEUE, Digest, Error, GivenId, Ledger, Term, Unmet, request_digest};

use super::call::Answer;
use super::connection::HangUp;
use crate::problem::Problem;
use crate::upload::Terms;

/// A repeat has no room in memory, so only this many at once may read the saved body.
static BODY_CHECKS: Semaphore = Semaphore::const_new(2);
/// How long a repeat looks for a body that was not found before. A silent member would hold each look up for seconds.
const SECOND_LOOK_TIME_MAX: Duration = Duration::from_secs(1);

/// The saved batch that has an upload's id or its idempotency key.
#[derive(Clone, Copy)]
pub(super) enum Earlier {
    WithId(GivenId),
    /// The id and the request's digest. A key in quotes has two names, and an earlier release may have saved a batch under each.
    WithKey {
        saved: (BatchId, Digest),
        other: Option<(BatchId, Digest)>,
    },
}

impl Earlier {
    /// A key that was seen before decides, whatever id the upload names.
    pub async fn find(ledger: &Ledger, queue: &str, terms: &Terms) -> Result<Option<Self>, Error> {
        // The id is read first, so a key that was saved with it is not missed.
        let given = OptionFuture::from(terms.id.map(|id| ledger.given_id(queue, id))).await.transpose()?.flatten();
        let mut found = Vec::new();
        if let Some(key) = &terms.key {
            for name in key.all_names() {
                found.extend(ledger.find(queue, &name).await?);
            }
        }
        let with_key = found.first().map(|&saved| Earlier::WithKey { saved, other: found.get(1).copied() });
        Ok(with_key.or(given.map(Earlier::WithId)))
    }

    /// The upload's key, if it has not been seen before. It gets the id only once the leader has saved it too.
    pub fn new_key(self, terms: &Terms) -> Option<&str> {
        terms.key.as_ref().filter(|_| matches!(self, Earlier::WithId(_))).map(|key| &*key.name)
    }

    /// Saves the [`Earlier::new_key`] of an upload whose body has this digest, if the upload is a repeat.
    pub async fn keep_key(
        self,
        ledger: &Ledger,
        term: &Term,
        queue: &str,
        terms: &Terms,
        digest: Digest,
    ) -> Answer<Self> {
        let (Earlier::WithId(given), Some(key)) = (self, self.new_key(terms)) else { return Ok(self) };
        let Accepted::Repeat(id) = given.answer(digest, terms.rewinds()) else { return Ok(self) };
        terms.check_intact()?;
        term.save_key(queue, key, (id, request_digest(digest, terms.rewinds()))).await?;
        let saved = ledger.find(queue, key).await?;
        let gone = || Problem::unavailable("the ledger changed while it was read; send the batch again").public();
        saved.map(|saved| Earlier::WithKey { saved, other: None }).ok_or_else(gone)
    }

    /// The batch's id, if this coordinator could reach no copy of its body when it last looked. The leader then needs the bytes.
    pub fn id_of_lost_body(self, ledger: &Ledger, queue: &str) -> Option<BatchId> {
        let id = match self {
            Earlier::WithId(given) => given.id(),
            Earlier::WithKey { saved: (id, _), .. } => id,
        };
        ledger.is_body_wanted(queue, id).then_some(id)
    }

    /// As [`Earlier::answer`], or else the id of the batch, if the leader should first save the upload's bytes again.
    pub async fn answer_unless_body_is_wanted(
        self,
        ledger: &Ledger,
        queue: &str,
        terms: &Terms,
        digest: Digest,
    ) -> Result<Answer<Response>, BatchId> {
        let wanted = async {
            loop {
                sleep(SECOND_LOOK_TIME_MAX).await;
                if let Some(id) = self.id_of_lost_body(ledger, queue) {
                    return id;
                }
            }
        };
        let answer = tokio::select! {
            biased;
            answer = self.answer(ledger, queue, terms, digest) => answer,
            id = wanted => return Err(id),
        };
        let is_settled = answer.as_ref().map_or_else(Problem::is_final, |response| response.status().is_success());
        self.id_of_lost_body(ledger, queue).filter(|_| !is_settled).map_or(Ok(answer), Err)
    }

    /// The answer to an upload whose body has this digest.
    pub async fn answer(self, ledger: &Ledger, queue: &str, terms: &Terms, digest: Digest) -> Answer<Response> {
        let accepted = match self {
            Earlier::WithId(given) => given.answer(digest, terms.rewinds()),
            Earlier::WithKey { saved, other } => {
                let answer = |saved| terms.conditions().answer_to_key(saved, request_digest(digest, terms.rewinds()));
                answer(other.filter(|_| answer(saved) == Accepted::Conflict).unwrap_or(saved))
            }
        };
        terms.check_intact()?;
        answer_once_copied(ledger, queue, accepted).await
    }
}

/// As [`answer`], for a batch whose body the archive may lack. While too few disks have the body, neither an id nor a refusal
/// would be true, so the client gets no answer.
pub(super) async fn answer_once_copied(ledger: &Ledger, queue: &str, accepted: Accepted) -> Answer<Response> {
    let (Accepted::New(id) | Accepted::Repeat(id)) = accepted else { return answer(queue, accepted) };
    let copied = async {
        if accepted == Accepted::Repeat(id) && ledger.is_waiting(queue, id).await? {
            let _turn = BODY_CHECKS.acquire().await;
            ledger.body(queue, id).await?;
        }
        ledger.wait_for_copies(queue, id).await
    };
    match copied.await {
        Ok(()) => answer(queue, accepted),
        Err(Error::BodyLost(..)) => {
            let detail =
                format!("batch {id} has lost its body, and this request has not saved it again; send it again");
            Err(Problem::unavailable(detail).public())
        }
        Err(error) => {
            tracing::warn!(queue, batch = id, %error, "cannot acknowledge a saved batch yet");
            Ok(HangUp.into_response())
        }
    }
}

pub(super) fn answer(queue: &str, accepted: Accepted) -> Answer<Response> {
    match accepted {
        Accepted::New(id) | Accepted::Repeat(id) => Ok(acknowledge(queue, id)),
        Accepted::Conflict => {
            let detail = "this Idempotency-Key was used for another batch, or with another id or value of rewind; \
                          give each request a key of its own";
            Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
        }
        Accepted::Unmet(unmet) => Err(refusal(unmet)),
    }
}

fn acknowledge(queue: &str, id: BatchId) -> Response {
    let prefix = if queue == DEFAULT_QUEUE { String::new() } else { format!("/queues/{queue}") };
    let location = [(header::LOCATION, format!("/v1{prefix}/batches/{id}"))];
    (StatusCode::ACCEPTED, location, Json(Acknowledgement { batch_id: id })).into_response()
}

fn refusal(unmet: Unmet) -> Problem {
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
        Unmet::IdMayComeBack { waiting } => Problem::unavailable(format!(
            "this request saved nothing: its id was given out before a restore, and has no outcome while batch {waiting} \
             waits; send it again, and not yet under a new id"
        ))
        .public(),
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
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tutti_api::Rewind;
    use tutti_ledger::store::MemoryStore;
    use tutti_ledger::{KeySetRecord, NewBatch, Options, QueueChange, Seed, digest};

    use super::*;

    #[tokio::test]
    async fn a_key_that_an_earlier_release_saved_with_its_quotes_still_finds_its_batch() {
        let ledger = Ledger::new(Arc::new(MemoryStore::default()), Options::default());
        let term = ledger.campaign("a", "").await;
        let add = QueueChange::Add { settings: Default::default(), keys: KeySetRecord::default() };
        term.change_queue("q", add).await.unwrap();
        let keys = [r#""abc""#, "abc"];
        for key in keys {
            let batch = NewBatch {
                queue: "q".into(),
                job: 1,
                idempotency_key: Some(key.into()),
                conditions: Default::default(),
                digest: digest(b"body"),
                rewinds: false,
                body: "body".into(),
                accepted_at_ms: 0,
                sealed_at_ms: 0,
                link: None,
                key_set: 0,
                seed: Seed::random(),
            };
            term.accept(batch).await.unwrap();
        }
        for (saved, key) in (1..).zip(keys) {
            let terms = Terms::new(None, Some(key.parse().unwrap()), Rewind::No, crate::upload::Claim::None);
            let found = Earlier::find(&ledger, "q", &terms).await.unwrap();
            assert!(matches!(found, Some(Earlier::WithKey { saved: (id, _), .. }) if id == saved), "{key}");
        }
    }
}
