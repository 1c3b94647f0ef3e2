//! A waiting batch of whose body no sound copy is found. Its client can send the bytes again. If none does, the batch fails.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tracing::{error, warn};
use tutti_ledger::{Error, Ledger, Term};
use tutti_records::{BatchId, Cancel, QueueName, Refusal, Request, Seed, State, UploadId};

use super::{Leader, hints};
use crate::upload::Seal;

const HINT: &str = "missing-bodies";
/// Time for a client to repeat its upload, or a disk to be put back.
const ABSENCE_MAX: Duration = Duration::from_secs(600);
/// The most that one look counts for, so that a pause of this process is left out.
const LOOK_GAP_MAX: Duration = Duration::from_secs(10);

/// The bodies that leaders have failed to read.
#[derive(Default)]
pub(super) struct LostBodies(Mutex<Vec<Absence>>);

#[derive(Serialize, Deserialize)]
struct Absence {
    upload: UploadId,
    /// For how long every copy has said that it lacks the body, in all terms together.
    time: Duration,
    /// Whether every copy answered at the last look.
    is_certain: bool,
    #[serde(skip)]
    looked_at: Option<Instant>,
}

impl LostBodies {
    pub fn inherited(ledger: &Ledger) -> Self {
        LostBodies(Mutex::new(hints::get(ledger, HINT).unwrap_or_default()))
    }

    /// Notes a look that found no copy, and says whether the batch has waited long enough.
    fn note(&self, upload: UploadId, is_certain: bool, now: Instant) -> bool {
        let mut all = self.0.lock();
        let known = all.iter().position(|absence| absence.upload == upload).map(|place| all.swap_remove(place));
        let mut time = known.as_ref().map_or(Duration::ZERO, |known| known.time);
        if let Some(Absence { is_certain: true, looked_at: Some(before), .. }) = known.filter(|_| is_certain) {
            time += (now - before).min(LOOK_GAP_MAX);
        }
        all.push(Absence { upload, time, is_certain, looked_at: Some(now) });
        is_certain && time >= ABSENCE_MAX
    }

    /// Notes that a batch's body was not found. After [`ABSENCE_MAX`] it cancels the batch, which would hold its queue for good.
    async fn note_or_cancel(
        &self,
        term: &Term,
        (queue, id, upload): (&QueueName, BatchId, UploadId),
        is_certain: bool,
    ) {
        let is_due = self.note(upload, is_certain, Instant::now());
        if is_due && term.view().state().body(queue, id).is_some_and(|body| body.upload == upload) {
            error!(%queue, batch = id, "no copy of the body has turned up, so the batch fails");
            if let Err(error) =
                term.submit(Request::Cancel { queue: queue.clone(), id, reason: Cancel::BodyLost }).await
            {
                error!(%queue, batch = id, "cannot fail a batch that has lost its body: {error}");
            }
        }
    }

    /// The batches that wait for their bodies, each with whether every copy has answered.
    pub fn of<'a>(&self, state: &'a State) -> Vec<(&'a str, BatchId, bool)> {
        let all = self.0.lock();
        if all.is_empty() {
            return Vec::new();
        }
        let find = |upload| all.iter().find(|absence| absence.upload == upload);
        state.waiting().filter_map(|(queue, id, body)| Some((queue, id, find(body.upload)?.is_certain))).collect()
    }
}

impl Leader {
    pub(super) async fn note_lost_body(&self, queue: &QueueName, id: BatchId, upload: UploadId, is_certain: bool) {
        self.lost_bodies.note_or_cancel(&self.term, (queue, id, upload), is_certain).await;
        self.pass_on_lost_bodies(None);
    }

    /// Forgets a body that has been `found`, so that a later loss gets the whole time, and those that no batch waits on.
    pub(super) fn pass_on_lost_bodies(&self, found: Option<UploadId>) {
        let (mut all, view) = (self.lost_bodies.0.lock(), self.term.view());
        if !all.is_empty() {
            all.retain(|it| {
                Some(it.upload) != found && view.state().waiting().any(|(.., body)| body.upload == it.upload)
            });
            hints::set(&self.term, HINT, &*all);
        }
    }

    /// What the status says of a queue's missing bodies.
    pub fn lost_body_problems(&self, queue: &str) -> Vec<String> {
        let view = self.term.view();
        let describe = |(_, id, is_certain)| match is_certain {
            true => format!(
                "no copy of the body of batch {id} is left. Send the same upload again, with its id or idempotency key, or \
                 cancel the batch. Otherwise it fails after {} minutes",
                ABSENCE_MAX.as_secs() / 60
            ),
            false => format!(
                "no copy of the ledger that answers has a sound body of batch {id}. Start the other coordinators, or send \
                 the same upload again, with its id or idempotency key"
            ),
        };
        self.lost_bodies.of(view.state()).into_iter().filter(|it| it.0 == queue).map(describe).collect()
    }

    /// Saves a repeat's bytes as the body of a waiting batch. `seed` is the batch's, if a copy of that could be read.
    pub async fn save_body_again(
        self: &Arc<Self>,
        queue: &QueueName,
        id: BatchId,
        seal: &Seal,
        seed: Option<Seed>,
    ) -> Result<Result<(), Refusal>, Error> {
        let seed = seed.or_else(|| self.lock().saved_job(queue, id)?.loaded.as_ref()?.seed());
        let mut upload = self.term.upload();
        upload.push(seal.body.clone());
        let sealed = upload.seal(seal.digest, seed.unwrap_or_else(Seed::random)).await?;
        let (queue, body, is_seed_new) = (queue.clone(), sealed.body(), seed.is_none());
        let request = Request::Body { queue: queue.clone(), id, digest: seal.digest, body, is_seed_new };
        Ok(match self.term.submit(request).await?.changed() {
            Err(refusal @ Refusal::SeedIsLost) => {
                warn!(%queue, batch = id, "{refusal}");
                self.term
                    .submit(Request::Cancel { queue, id, reason: Cancel::BodyLost })
                    .await?
                    .cancellation()
                    .map(drop)
            }
            saved => saved.map(drop),
        })
    }
}

#[cfg(test)]
mod tests {
    use tutti_ledger::admin::{self, Copies};
    use tutti_records::{KeySetRecord, LedgerId, NewBatch, QueueChange, QueueSettings, digest};
    use tutti_store::Memory;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_batch_is_cancelled_once_its_present_body_has_been_missing_for_ten_minutes() {
        let (archive, queue) = (Arc::new(Memory::default()), QueueName::from("queue"));
        admin::init(&Copies::new(archive.clone()), LedgerId { made_ms: 1, random: 1 }, 1, None).await.unwrap();
        let ledger = Ledger::open(archive, Arc::new(Memory::default()), Default::default(), Default::default());
        ledger.vacancy().await;
        let term = ledger.bid().await.unwrap();
        let change = QueueChange::Add { settings: QueueSettings::default(), keys: KeySetRecord::default() };
        term.submit(Request::Queue { queue: queue.clone(), change }).await.unwrap();
        let replaced = term.upload().id();
        let sealed = term.upload().seal(digest(b""), Seed::random()).await.unwrap();
        let batch = NewBatch { queue: queue.clone(), body: sealed.body(), ..NewBatch::default() };
        term.submit(Request::Accept(batch)).await.unwrap();

        let lost = LostBodies::default();
        for (upload, looks, reason) in
            [(replaced, 99, None), (sealed.body().upload, 60, None), (sealed.body().upload, 1, Some(Cancel::BodyLost))]
        {
            for _ in 0..looks {
                lost.note_or_cancel(&term, (&queue, 1, upload), true).await;
                tokio::time::sleep(LOOK_GAP_MAX).await;
            }
            assert_eq!(term.view().state().batch(&queue, 1).unwrap().cancel, reason);
        }
    }

    /// How many looks it takes, a second apart, until the batch is given up.
    fn looks_until_due(lost: &LostBodies, is_certain: impl Fn(u64) -> bool, looks_max: u64) -> Option<u64> {
        let start = Instant::now();
        (0..looks_max).find(|&look| lost.note(UploadId::default(), is_certain(look), start + Duration::from_secs(look)))
    }

    #[test]
    fn only_the_time_in_which_every_copy_lacks_the_body_counts_and_it_adds_up_over_terms() {
        assert_eq!(looks_until_due(&LostBodies::default(), |_| true, 9999), Some(600));
        assert_eq!(looks_until_due(&LostBodies::default(), |look| look >= 5000, 9999), Some(5600));

        let first_term = LostBodies::default();
        assert_eq!(looks_until_due(&first_term, |_| true, 401), None);
        let hint = serde_json::to_vec(&*first_term.0.lock()).unwrap();
        let next_term = LostBodies(Mutex::new(serde_json::from_slice(&hint).unwrap()));
        assert_eq!(looks_until_due(&next_term, |_| true, 9999), Some(200));
    }
}
