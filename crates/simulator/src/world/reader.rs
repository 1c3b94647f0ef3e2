//! What clients read of a ledger that has an archive.
//!
//! Such a store may hold a change that is later taken back, so the referee cannot take it for the truth. It goes by what
//! coordinators answer instead: no answer may deny anything that was told before its question was asked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tutti_ledger::objects::MemoryObjects;
use tutti_ledger::{Accepted, BatchId, Digest, Error, Ledger, Progress};

use super::coordinator::News;
use super::{Step, World};
use crate::history::{Entries, History};
use crate::{Defect, model};

const READ_GAP_MAX: Duration = Duration::from_millis(150);
/// The same while no outcome is awaited.
const IDLE_READ_GAP_MAX: Duration = Duration::from_millis(1500);
const ELECTION_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub(super) enum Question {
    Progress,
    OutcomesAfter(BatchId),
    /// Which id has this batch's idempotency key?
    Key(usize),
    /// Does the batch with this request have this id?
    Id(BatchId, Digest, bool),
}

#[derive(Debug)]
enum Answer {
    Progress(Progress),
    Outcomes(Vec<(BatchId, Bytes)>),
    Key(usize, Option<BatchId>),
    Id(Option<Accepted>),
}

pub(super) struct Reading {
    queue: usize,
    question: Question,
    asked_at: Duration,
    /// How far clients knew the queue to be by then.
    known: Progress,
    answer: Result<Answer, Error>,
}

impl World<'_> {
    /// A client asks any coordinator a question.
    pub(super) fn read(&mut self) {
        let queue = self.rng.random_range(0..self.scenario.queues.len());
        let known = self.referee.known(queue);
        let gap_max = if self.referee.awaits_outcomes() { READ_GAP_MAX } else { IDLE_READ_GAP_MAX };
        let gap = gap_max.mul_f64(self.rng.random());
        self.after(gap, Step::Read);

        let is_up = |&index: &usize| self.coordinators[index].is_up();
        let Some(index) = (0..self.coordinators.len()).filter(is_up).choose(&mut self.rng) else { return };
        let any_outcome = self.rng.random_range(0..=known.last_published);
        let mut questions = vec![Question::OutcomesAfter(known.last_published); 3];
        questions.extend([Question::Progress, Question::OutcomesAfter(any_outcome)]);
        let batches = (0..self.scenario.batches.len()).filter(|&batch| self.scenario.batches[batch].queue == queue);
        questions.extend(batches.choose(&mut self.rng).map(Question::Key));
        let given = self.referee.given_ids(queue).choose(&mut self.rng);
        questions.extend(given.map(|(id, batch)| self.question_about(id, batch)));
        let question = *questions.choose(&mut self.rng).expect("there are questions");
        let reading = ask(self.ledger_of(index), queue, question, self.now, known);
        self.spawn(index, async move { News::Read(reading.await) });
    }

    pub(super) fn hear(&mut self, index: usize, reading: Reading) {
        self.trace(|| format!("coordinator {index} answers {:?} with {:.300}", reading.question, describe(&reading)));
        let has_compared = matches!(reading.answer, Ok(Answer::Progress(_) | Answer::Outcomes(_)));
        if has_compared && index < self.scenario.coordinators {
            self.storage.stale_since.take_if(|since| *since < reading.asked_at);
        }
        self.referee.record.tally.answers += u32::from(reading.answer.is_ok());
        self.judge(reading);
    }

    /// Asks everything once more: of the cluster as it is, and of one that has nothing but the archive.
    pub(super) async fn check_all_that_was_told(&mut self) {
        let disks = self.disk.lock().memory.entries();
        for (what, disks) in [("the ledger", disks), ("the archive", Entries::new())] {
            let objects = Arc::new(MemoryObjects::default());
            *objects.all() = BTreeMap::from_iter(self.storage.bucket.lock().objects.entries());
            let ledger = self.open_ledger(History::of(disks).present, objects);
            let bound = ledger.bind(model::KEY).await;
            // A change may have been on its way to the archive, and only a term brings the archive level.
            let term = tokio::time::timeout(ELECTION_TIME_MAX, ledger.campaign("last", "nowhere")).await;
            self.referee.require(term.is_ok(), "loss", || format!("nobody can lead from {what}: {bound:?}"));
            let revoked = ledger.revoked().await;
            let is_whole = revoked.as_ref().is_ok_and(|revoked| revoked.is_superset(&self.referee.revoked));
            self.referee.require(is_whole, "loss", || format!("{what} ends with the revocations {revoked:?}"));
            for queue in 0..self.scenario.queues.len() {
                self.check_queue(what, &ledger, queue).await;
            }
            if self.scenario.defect == Some(Defect::NoArchive) {
                break;
            }
        }
    }

    async fn check_queue(&mut self, what: &str, ledger: &Ledger, queue: usize) {
        let mut questions = vec![Question::Progress, Question::OutcomesAfter(0)];
        for (id, batch) in self.referee.given_ids(queue) {
            questions.push(self.question_about(id, batch));
            questions.extend(self.idempotency_key(batch).map(|_| Question::Key(batch)));
        }
        for question in questions {
            let reading = ask(ledger.clone(), queue, question, self.now, self.referee.known(queue)).await;
            let is_answered = !matches!(reading.answer, Err(_) | Ok(Answer::Key(_, None)));
            self.referee.require(is_answered, "loss", || format!("{what} ends with {}", describe(&reading)));
            self.judge(reading);
        }
        let (name, known) = (model::queue_name(queue), self.referee.known(queue));
        let batches = self.scenario.batches.iter().filter(|batch| batch.queue == queue).count() as u64;
        self.referee.require(known.last_accepted == batches, "P1", || format!("{batches} batches got {known:?}"));
        self.referee.record.queues[queue].last_pruned = ledger.last_pruned(&name).await.unwrap_or_default();
    }

    fn question_about(&self, id: BatchId, batch: usize) -> Question {
        let statement = model::Statement::new(self.scenario, batch, 0, Duration::MAX);
        let rewinds = self.scenario.batches[batch].link.is_some_and(|link| link.rewinds);
        Question::Id(id, tutti_ledger::digest(&statement.body()), rewinds)
    }

    fn judge(&mut self, reading: Reading) {
        let Reading { queue, question, known, .. } = reading;
        let denies = match &reading.answer {
            Ok(Answer::Progress(found)) => {
                self.referee.shown_last_id(queue, found.last_accepted);
                found.last_accepted < known.last_accepted || found.last_published < known.last_published
            }
            Ok(Answer::Outcomes(outcomes)) => {
                outcomes.iter().for_each(|(id, outcome)| self.show_outcome(queue, *id, outcome));
                matches!(question, Question::OutcomesAfter(id) if id + (outcomes.len() as u64) < known.last_published)
            }
            // A coordinator that does not find a key tells nobody so, but sends the batch on to the leader.
            Ok(Answer::Key(batch, id)) => {
                id.iter().for_each(|&id| self.referee.acknowledged(queue, *batch, id));
                false
            }
            Ok(Answer::Id(answer)) => !matches!(answer, Some(Accepted::Repeat(_))),
            Err(Error::NoSuchQueue(_)) => known.last_accepted > 0,
            Err(error) => matches!(error, Error::Pruned(_)),
        };
        let what = || format!("queue {queue} had {known:?}, and answers {question:?} with {}", describe(&reading));
        self.referee.require(!denies, "loss", what);
    }

    fn show_outcome(&mut self, queue: usize, id: BatchId, outcome: &Bytes) {
        let Some(&job) = self.publications.get(&(queue, id, outcome.clone())) else {
            return self.referee.require(false, "P3", || format!("id {id} has an outcome that nobody published"));
        };
        self.referee.acknowledged(queue, self.referee.statement(job).index, id);
        if id > self.referee.last_published(queue) {
            self.learn_outcome(queue, id, job, outcome.clone());
        } else {
            self.referee.published(queue, id, job, outcome.clone());
        }
    }
}

async fn ask(ledger: Ledger, queue: usize, question: Question, asked_at: Duration, known: Progress) -> Reading {
    let name = model::queue_name(queue);
    let answer = match question {
        Question::Progress => ledger.progress(&name).await.map(Answer::Progress),
        Question::OutcomesAfter(id) => ledger.outcomes_after(&name, id, usize::MAX).await.map(Answer::Outcomes),
        Question::Key(batch) => {
            ledger.find(&name, &batch.to_string()).await.map(|found| Answer::Key(batch, found.map(|(id, _)| id)))
        }
        Question::Id(id, digest, rewinds) => {
            ledger.given_id(&name, id).await.map(|given| Answer::Id(given.map(|given| given.answer(digest, rewinds))))
        }
    };
    Reading { queue, question, asked_at, known, answer }
}

fn describe(reading: &Reading) -> String {
    match &reading.answer {
        Ok(Answer::Outcomes(outcomes)) => format!("outcomes {:?}", Vec::from_iter(outcomes.iter().map(|(id, _)| id))),
        answer => format!("{answer:?}"),
    }
}
