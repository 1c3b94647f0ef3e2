//! What clients read of the ledger.
//!
//! A copy may hold an entry that is never confirmed, so the referee takes no copy for the truth. It goes by what coordinators
//! answer instead: no answer may deny anything that was told before its question was asked.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::timeout;
use tutti_ledger::{Error, Ledger, View};
use tutti_records::{Accepted, BatchId, Outcome, Subject, digest};

use super::news::{Answer, News, Question, Reading};
use super::opening::lead;
use super::{Step, World};
use crate::disk::Disk;
use crate::model;
use crate::paths::{Caller, Paths};
use crate::statement::Statement;

const READ_GAP_MAX: Duration = Duration::from_millis(150);
/// The same while no outcome is awaited.
const IDLE_READ_GAP_MAX: Duration = Duration::from_millis(1500);
const ELECTION_TIME_MAX: Duration = Duration::from_secs(10);

impl World<'_> {
    /// A client asks any coordinator a question.
    pub(super) fn read(&mut self) {
        let queue = self.rng.random_range(0..self.scenario.queues.len());
        let known = self.referee.known(queue);
        let gap_max = if self.referee.awaits_outcomes() { READ_GAP_MAX } else { IDLE_READ_GAP_MAX };
        let gap = gap_max.mul_f64(self.rng.random());
        self.after(gap, Step::Read);

        let is_up = |&index: &usize| self.coordinators[index].ledger.is_some();
        let Some(index) = (0..self.coordinators.len()).filter(is_up).choose(&mut self.rng) else { return };
        let any_outcome = self.rng.random_range(0..=known.last_published);
        let mut questions = vec![Question::OutcomesAfter(known.last_published); 3];
        questions.extend([Question::Progress, Question::OutcomesAfter(any_outcome)]);
        let batches = (0..self.scenario.batches.len()).filter(|&batch| self.scenario.batches[batch].queue == queue);
        questions.extend(batches.choose(&mut self.rng).map(Question::Key));
        let given = self.referee.given_ids(queue).choose(&mut self.rng);
        questions.extend(given.map(|(id, batch)| self.question_about(id, batch)));
        let question = *questions.choose(&mut self.rng).expect("there are questions");
        let ledger = self.ledger_of(index);
        self.spawn(index, async move {
            let answer = async { ask(&ledger.fresh().await?, queue, question).await };
            News::Read(Reading { queue, question, known, answer: answer.await })
        });
    }

    pub(super) fn hear(&mut self, index: usize, reading: Reading) {
        self.trace(|| format!("coordinator {index} answers {:?} with {:.300}", reading.question, describe(&reading)));
        self.referee.record.tally.answers += u32::from(reading.answer.is_ok());
        self.judge(reading);
    }

    /// Asks everything once more, of coordinators that start anew: on the disks as they are, and then on empty ones.
    pub(super) async fn check_all_that_was_told(&mut self) {
        let disks = Vec::from_iter(self.storage.disks.iter().map(|disk| disk.objects()));
        let archived = self.storage.archive.objects();
        for (what, disks) in [("the ledger", disks), ("the archive", Vec::new())] {
            let (archive, paths) =
                (Arc::new(Disk::of(archived.clone())), Arc::new(Mutex::new(Paths::sound(self.mirrors()))));
            let ledgers = Vec::from_iter((0..self.mirrors()).map(|coordinator| {
                let disk = Disk::of(disks.get(coordinator).cloned().unwrap_or_default());
                self.open_ledger(Caller { paths: paths.clone(), coordinator, life: 0 }, archive.clone(), Arc::new(disk))
            }));
            match timeout(ELECTION_TIME_MAX, select_all(ledgers.iter().map(|ledger| Box::pin(lead(ledger))))).await {
                Ok((term, ..)) => self.check_view(what, &term.view()).await,
                Err(_) => self.referee.require(false, "loss", || format!("nobody can lead from {what}")),
            }
            ledgers.iter().for_each(Ledger::close);
            (0..self.mirrors()).for_each(|coordinator| paths.lock().kill(coordinator));
        }
    }

    async fn check_view(&mut self, what: &str, view: &View) {
        let revoked = view.state().revoked();
        let is_whole = revoked.is_superset(&self.referee.revoked);
        self.referee.require(is_whole, "loss", || format!("{what} ends with the revocations {revoked:?}"));
        for queue in 0..self.scenario.queues.len() {
            let mut questions = vec![Question::Progress, Question::OutcomesAfter(0)];
            for (id, batch) in self.referee.given_ids(queue) {
                questions.extend(self.scenario.archive.map(|_| self.question_about(id, batch)));
                questions.extend(self.idempotency_key(batch).map(|_| Question::Key(batch)));
            }
            for question in questions {
                let known = self.referee.known(queue);
                let reading = Reading { queue, question, known, answer: ask(view, queue, question).await };
                let is_answered = !matches!(reading.answer, Err(_) | Ok(Answer::Key(_, None)));
                self.referee.require(is_answered, "loss", || format!("{what} ends with {}", describe(&reading)));
                self.judge(reading);
            }
            let known = self.referee.known(queue);
            let batches = self.scenario.batches.iter().filter(|batch| batch.queue == queue).count() as u64;
            self.referee.require(known.last_accepted == batches, "P1", || format!("{batches} batches got {known:?}"));
        }
    }

    fn question_about(&self, id: BatchId, batch: usize) -> Question {
        let statement = Statement::new(self.scenario, batch, 0, Duration::MAX);
        let rewinds = self.scenario.batches[batch].link.is_some_and(|link| link.rewinds);
        Question::Id(id, digest(&statement.body()), rewinds)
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
            Err(_) => false,
        };
        let what = || format!("queue {queue} had {known:?}, and answers {question:?} with {}", describe(&reading));
        self.referee.require(!denies, "loss", what);
    }

    pub(super) fn show_outcome(&mut self, queue: usize, id: BatchId, outcome: &Outcome) {
        let (Outcome::Proof(outcome) | Outcome::Failure(outcome)) = outcome else {
            return self.referee.require(false, "loss", || format!("id {id} is {outcome:?}"));
        };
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

async fn ask(view: &View, queue: usize, question: Question) -> Result<Answer, Error> {
    let (name, state) = (model::queue_name(queue), view.state());
    Ok(match question {
        Question::Progress => Answer::Progress(state.progress(&name)),
        Question::OutcomesAfter(id) => {
            let ids = id + 1..id.max(state.progress(&name).last_published) + 1;
            Answer::Outcomes(ids.clone().zip(view.outcomes(&name, ids).await?).collect())
        }
        Question::Key(batch) => {
            let key = batch.to_string();
            let earlier = view.earlier(vec![Subject::of_key(&name, &key)]).await?;
            Answer::Key(batch, earlier.key(&name, &key).map(|(id, _)| id))
        }
        Question::Id(id, digest, rewinds) => {
            let earlier = view.earlier(Subject::of_id(&name, id).into()).await?;
            Answer::Id(state.given_id(&earlier, &name, id).map(|given| given.answer(digest, rewinds)))
        }
    })
}

fn describe(reading: &Reading) -> String {
    match &reading.answer {
        Ok(Answer::Outcomes(outcomes)) => format!("outcomes {:?}", Vec::from_iter(outcomes.iter().map(|(id, _)| id))),
        answer => format!("{answer:?}"),
    }
}
