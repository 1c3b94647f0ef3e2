//! The clients. Each asks any coordinator that would answer, and tells the referee what it hears.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use tokio::time::timeout;
use tutti_ledger::{
    Accepted, BatchId, Cancellation, Conditions, DEFAULT_QUEUE as QUEUE, Error, Ledger, NewBatch, StateTransition,
};

use super::coordinator::Leader;
use super::copies;
use super::referee::require;
use super::site::Site;

const ANSWER_DEADLINE: Duration = Duration::from_secs(3);

impl Site {
    /// Sends each batch until it has an id. Now and then, it also cancels that batch or revokes a name.
    pub async fn keep_submitting(self: Rc<Self>) {
        let mut unanswered = None;
        loop {
            self.pause(&[20, 200]).await;
            let Some(leader) = self.leaders().into_iter().choose(&mut *self.rng.borrow_mut()) else { continue };
            if unanswered.is_none() && self.batches_due.get() > 0 {
                self.batches_due.update(|due| due - 1);
                // This job is never uploaded. Its number names the batch.
                let uploads = &mut self.referee.borrow_mut().uploads;
                uploads.push(*unanswered.insert(uploads.len() as u64));
            }
            let Some(batch) = unanswered else { continue };
            let Ok(Ok(Some(id))) = timeout(ANSWER_DEADLINE, self.submit(&leader, batch)).await else { continue };
            unanswered = None;
            if self.chance(0.1) {
                _ = timeout(ANSWER_DEADLINE, self.cancel(&leader, id)).await;
            } else if self.chance(0.1) {
                _ = timeout(ANSWER_DEADLINE, self.revoke(&leader, format!("<<worker {batch}>>"))).await;
            }
        }
    }

    async fn submit(&self, leader: &Leader, batch: u64) -> Result<Option<BatchId>, Error> {
        let (job, losses) = (self.referee.borrow().uploads.len() as u64, self.referee.borrow().losses);
        self.referee.borrow_mut().uploads.push(batch);
        let named = if self.names_ids { Some(leader.term.last_accepted(QUEUE).await? + 1) } else { None };
        let (body, key) = (Bytes::from(copies::body(batch)), batch.to_string());
        let state = copies::record(job, batch).into_bytes().try_into().expect("the tag has 32 bytes");
        let new = NewBatch {
            queue: QUEUE.into(),
            job,
            idempotency_key: Some(key.clone()),
            conditions: Conditions { id: named, chain_end: None },
            digest: tutti_ledger::digest(&body),
            rewinds: true,
            body,
            accepted_at_ms: 0,
            sealed_at_ms: 0,
            link: Some(StateTransition { start: state, end: [0; 32], rewinds: true }),
            key_set: 0,
            seed: copies::seed(job),
        };
        let mut arriving = leader.term.arriving_body(QUEUE, job);
        arriving.push(&new.body);
        let accepted = leader.term.accept(new).await;
        self.trace(|| format!("coordinator {} answers batch {batch}, job {job}: {accepted:?}", leader.machine));
        let (id, is_repeat) = match accepted? {
            Accepted::New(id) => (Some(id), false),
            Accepted::Repeat(id) => (Some(id), true),
            // An earlier try has named another id.
            Accepted::Conflict => (leader.ledger.find(QUEUE, &key).await?.map(|(id, _)| id), true),
            Accepted::Unmet(_) => (None, false),
        };
        let Some(id) = id else { return Ok(None) };
        // As in the API, a repeat is not acknowledged while its body is lost, and saves that body again.
        if is_repeat && let Err(error) = leader.ledger.body(QUEUE, id).await {
            if matches!(error, Error::BodyLost(..)) {
                leader.term.save_body_again(QUEUE, id, copies::body(batch).into()).await?;
            }
            return Err(error);
        }
        self.judge(|referee| referee.acknowledged(batch, id, is_repeat, losses));
        Ok(Some(id))
    }

    pub async fn cancel(&self, leader: &Leader, id: BatchId) {
        let losses = self.referee.borrow().losses;
        self.referee.borrow_mut().cancels_asked.insert(id);
        let answer = leader.term.cancel(QUEUE, id).await;
        self.trace(|| format!("coordinator {} cancels id {id}: {answer:?}", leader.machine));
        if answer == Ok(Cancellation::Recorded) {
            self.judge(|referee| referee.promised_to_fail(id, losses));
        }
    }

    async fn revoke(&self, leader: &Leader, name: String) {
        let losses = self.referee.borrow().losses;
        let answer = leader.term.revoke(&name).await;
        self.trace(|| format!("coordinator {} revokes {name}: {answer:?}", leader.machine));
        if answer.is_ok() && losses == self.referee.borrow().losses {
            self.referee.borrow_mut().revoked.insert(name);
        }
    }

    pub async fn keep_reading(self: Rc<Self>) {
        let mut last_read = 0;
        loop {
            self.pause(&[100, 600]).await;
            let Some((_, ledger)) = self.serving().into_iter().choose(&mut *self.rng.borrow_mut()) else { continue };
            let after = self.pick(&[last_read, last_read, self.up_to(last_read)]);
            if let Ok(Ok(outcomes)) = timeout(ANSWER_DEADLINE, self.read(&ledger, after, 16)).await {
                last_read = last_read.max(after + outcomes.len() as u64);
            }
        }
    }

    pub async fn read(&self, ledger: &Ledger, after: BatchId, limit: usize) -> Result<Vec<(BatchId, Bytes)>, Error> {
        let (losses, last_id, kept) = {
            let referee = self.referee.borrow();
            (referee.losses, referee.last_id, referee.kept())
        };
        let last_accepted = ledger.progress(QUEUE).await?.last_accepted;
        self.judge(|referee| {
            referee.last_id = referee.last_id.max(last_accepted);
            require(last_accepted >= last_id, "loss", || {
                format!("id {last_id} was given out, and the last is {last_accepted}")
            })
        });
        let outcomes = ledger.outcomes_after(QUEUE, after, limit).await;
        if outcomes != Ok(Vec::new()) {
            self.trace(|| format!("a client reads after {after}: {outcomes:?}"));
        }
        self.judge(|referee| match &outcomes {
            Ok(outcomes) => outcomes.iter().try_for_each(|(id, outcome)| referee.shown(*id, outcome, losses, &kept)),
            // A list has no gaps, so one id that is gone fails it.
            Err(Error::Pruned(last)) => {
                let are_kept =
                    (after + 1..=(after + limit as u64).min(*last)).all(|id| kept.contains(&id) && referee.is_kept(id));
                require(!are_kept, "loss", || format!("the ids after {after} are called gone, and have copies"))
            }
            Err(_) => Ok(()),
        });
        outcomes
    }
}
