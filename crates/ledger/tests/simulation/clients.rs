//! What a coordinator does with its ledger: it bids, saves clients' batches, publishes their outcomes, and answers reads.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use tutti_ledger::{Error, Result, Sealed, Term, View};
use tutti_records::{
    Batch, BatchId, Cancel, Change, Conditions, Digest, NewBatch, Outcome, QueueChange, QueueName, Reply, Request,
    Seed, StateTransition, Subject, Tip, digest,
};

use crate::cluster::{Cluster, Coordinator};
use crate::referee::{QUEUES, Told};

const IDLE: Duration = Duration::from_millis(100);

fn body_of(job: u64, bytes: u64) -> Bytes {
    let mut body = job.to_le_bytes().to_vec();
    body.resize(bytes as usize, 7);
    body.into()
}

fn seed_of(job: u64) -> Seed {
    Seed::insecure(digest(&job.to_le_bytes()))
}

/// Starts each coordinator that is down, with this chance.
pub fn revive(cluster: &Rc<Cluster>, percent: u64) {
    for number in 0..cluster.shape.hosts {
        if cluster.coordinator(number).is_none() && cluster.dice().percent(percent) {
            serve(cluster, &cluster.start(number));
        }
    }
}

/// Starts the coordinator's bidder, clients and readers.
pub fn serve(cluster: &Rc<Cluster>, coordinator: &Rc<Coordinator>) {
    let (shared, own) = (cluster.clone(), coordinator.clone());
    cluster.spawn(&coordinator.process, async move {
        let user = User { cluster: &shared, coordinator: &own };
        futures::join!(
            user.keep_bidding(),
            user.keep_sending(),
            user.keep_sending(),
            user.keep_proving(),
            user.keep_reading()
        );
    });
}

/// Uses one coordinator, and tells the referee each answer.
#[derive(Clone, Copy)]
pub struct User<'a> {
    pub cluster: &'a Cluster,
    pub coordinator: &'a Coordinator,
}

impl User<'_> {
    async fn keep_bidding(self) {
        loop {
            self.coordinator.ledger.vacancy().await;
            if self.cluster.is_fenced.get() || !self.coordinator.may_bid.get() {
                sleep(IDLE).await;
            } else if let Ok(term) = self.bid().await {
                follow_changes(&term).await;
            }
        }
    }

    pub async fn bid(self) -> Result<Term> {
        let (cluster, id) = (self.cluster, self.coordinator.process.id);
        if self.coordinator.is_bidding.replace(true) {
            sleep(IDLE).await;
            return Err(Error::Unavailable("a process makes one bid at a time".into()));
        }
        cluster.trace(format_args!("p{id} bids"));
        let floor = cluster.referee.floor();
        let term = self.coordinator.ledger.bid().await;
        self.coordinator.is_bidding.set(false);
        let term = term.inspect_err(|why| cluster.trace(format_args!("p{id} lost: {why}")))?;
        cluster.trace(format_args!("p{id} leads"));
        cluster.referee.hear_fresh(&term.view(), floor);
        self.coordinator.term.replace(Some(term.clone()));
        Ok(term)
    }

    /// The coordinator's term, once it has one and there is work.
    async fn busy_term(self, pause_ms_max: u64) -> Term {
        loop {
            sleep(self.cluster.dice().millis(1..=pause_ms_max)).await;
            match self.coordinator.term().filter(|_| self.cluster.is_busy.get()) {
                Some(term) => return term,
                None => sleep(IDLE).await,
            }
        }
    }

    pub async fn submit(self, term: &Term, request: Request) -> Result<Reply> {
        let floor = self.cluster.referee.floor();
        let reply = term.submit(request.clone()).await?;
        self.cluster.referee.hear_reply(&request, &reply, &term.view(), floor);
        Ok(reply)
    }

    async fn keep_sending(self) {
        loop {
            let (term, dice) = (self.busy_term(250).await, self.cluster.dice());
            let (view, queue) = (term.view(), dice.one_of(QUEUES));
            let near_the_end = view.state().progress(queue).last_accepted.saturating_sub(dice.number(0..=2)) + 1;
            let repeated = dice.any(self.cluster.batches.borrow().iter().cloned());
            let _failure = match (dice.number(0..=19), repeated) {
                (0..=2, Some(batch)) => self.send(&term, batch).await.map(drop),
                (3 | 4, _) if self.cluster.has_cancels.get() => {
                    let cancel = Request::Cancel { queue: queue.into(), id: near_the_end - 1, reason: Cancel::Asked };
                    self.submit(&term, cancel).await.map(drop)
                }
                (5, _) => self.submit(&term, Request::Revoke(format!("worker-{}", dice.number(0..=9)))).await.map(drop),
                (6, _) => self.save_again(&term, queue).await,
                (7, _) => self.upload(&term, 0, 8).await.map(drop),
                _ => self.send(&term, self.any_batch(&view, queue, near_the_end)).await.map(drop),
            };
        }
    }

    /// A batch that demands nothing.
    pub fn new_batch(self, queue: &str) -> NewBatch {
        let mut batches = self.cluster.batches.borrow_mut();
        let (job, bytes) =
            (batches.len() as u64, if self.cluster.dice().number(0..=1999) == 0 { 1_100_000 } else { 40 });
        let batch =
            NewBatch { queue: queue.into(), job, digest: digest(&body_of(job, bytes)), bytes, ..Default::default() };
        batches.push(batch.clone());
        batch
    }

    fn any_batch(self, view: &View, queue: &str, id: BatchId) -> NewBatch {
        let (dice, mut batch) = (self.cluster.dice(), self.new_batch(queue));
        batch.idempotency_key =
            dice.percent(60).then(|| format!("key-{}", batch.job.saturating_sub(dice.number(0..=9) / 9)));
        batch.conditions = Conditions { id: dice.percent(25).then(|| id + dice.number(0..=1)), chain_end: None };
        if queue == QUEUES[0] {
            let waiting =
                view.state().batches(queue).next_back().and_then(|(_, batch)| batch.link).map(|link| link.end);
            let start = waiting.unwrap_or(end_of(tip(view, queue)));
            batch.rewinds = dice.percent(30);
            batch.link = Some(StateTransition { start, end: batch.digest, rewinds: batch.rewinds });
            batch.conditions.chain_end = (batch.rewinds && dice.percent(30)).then_some(start);
        }
        self.cluster.batches.borrow_mut()[batch.job as usize] = batch.clone();
        batch
    }

    pub async fn upload(self, term: &Term, job: u64, bytes: u64) -> Result<Sealed> {
        let (mut upload, body) = (term.upload(), body_of(job, bytes));
        upload.push(body.clone());
        upload.seal(digest(&body), seed_of(job)).await
    }

    pub async fn add_queue(self, term: &Term, queue: &str) -> Result<()> {
        if term.view().state().queue(queue).is_none() {
            let change = QueueChange::Add { settings: Default::default(), keys: Default::default() };
            self.submit(term, Request::Queue { queue: queue.into(), change }).await?;
        }
        Ok(())
    }

    pub async fn send(self, term: &Term, batch: NewBatch) -> Result<Reply> {
        self.add_queue(term, &batch.queue).await?;
        let sealed = self.upload(term, batch.job, batch.bytes).await?;
        self.submit(term, Request::Accept(NewBatch { body: sealed.body(), ..batch })).await
    }

    async fn save_again(self, term: &Term, queue: &str) -> Result<()> {
        let view = term.view();
        let Some((id, batch)) = view.state().batches(queue).next_back() else { return Ok(()) };
        let sealed = self.upload(term, batch.job, batch.bytes).await?;
        let request =
            Request::Body { queue: queue.into(), id, digest: batch.digest, body: sealed.body(), is_seed_new: false };
        self.submit(term, request).await.map(drop)
    }

    /// Behind a slow prover, many batches wait.
    async fn keep_proving(self) {
        let pause_ms_max = self.cluster.dice().one_of([120, 120, 1000]);
        loop {
            let term = self.busy_term(pause_ms_max).await;
            let _failure = self.prove(&term, self.cluster.dice().one_of(QUEUES)).await;
        }
    }

    /// Gives the queue's oldest waiting batch its outcome, which depends only on the batch, its cancel and its chain.
    pub async fn prove(self, term: &Term, queue: &str) -> Result<()> {
        let view = term.view();
        let Some((id, &batch)) = view.state().batches(queue).next() else { return Ok(()) };
        let name = QueueName::from(queue);
        let breaks_chain = batch.link.is_some_and(|link| !tip(&view, queue).admits(link));
        let outcome = if batch.is_cancelled() || breaks_chain {
            Outcome::Failure(format!("failure of job {}", batch.job).into())
        } else {
            let is_excused =
                view.state().body(queue, id).is_some_and(|it| it.upload.epoch < self.cluster.bodies_kept_from.get());
            match read_body(&view, queue, id, &batch).await {
                Err(Error::BodyLost { is_certain: true, .. }) if is_excused => {
                    return self
                        .submit(term, Request::Cancel { queue: name, id, reason: Cancel::BodyLost })
                        .await
                        .map(drop);
                }
                result => result?,
            }
            Outcome::Proof(format!("proof of job {} as {id}", batch.job).into())
        };
        self.submit(term, Request::Publish { queue: name, id, outcome, is_late: false }).await.map(drop)
    }

    async fn keep_reading(self) {
        loop {
            sleep(self.cluster.dice().millis(1..=600)).await;
            let confirmed = self.coordinator.ledger.confirmed().borrow().clone();
            let _failure = match confirmed {
                _ if !self.cluster.is_busy.get() => Ok(()),
                Some(view) if self.cluster.dice().percent(25) => {
                    self.read(&view, &self.cluster.referee.hear(&view), 3).await
                }
                _ => self.read_fresh(3).await.map(drop),
            };
        }
    }

    /// Takes a fresh view, and checks up to so many of its outcomes, and a key.
    pub async fn read_fresh(self, outcomes: u64) -> Result<Rc<Told>> {
        let floor = self.cluster.referee.floor();
        let view = self.coordinator.ledger.fresh().await?;
        let told = self.cluster.referee.hear_fresh(&view, floor);
        self.read(&view, &told, outcomes).await.map(|()| told)
    }

    async fn read(self, view: &View, told: &Told, outcomes: u64) -> Result<()> {
        let (dice, queue) = (self.cluster.dice(), self.cluster.dice().one_of(QUEUES));
        let first = dice.number(1..=(told.state.progress(queue).last_accepted + 2).saturating_sub(outcomes).max(1));
        let ids = first..first + outcomes;
        let key =
            Subject::of_key(queue, &format!("key-{}", dice.number(0..=self.cluster.batches.borrow().len() as u64)));
        let (outcomes, earlier) = (view.outcomes(queue, ids.clone()).await?, view.earlier(vec![key.clone()]).await?);
        // A view's cache is the coordinator's, and may know what a later entry has done.
        self.cluster.hear_all();
        let head = self.cluster.referee.head().expect("a view has been heard");
        let later = if head.follows(told) { &head } else { told };
        let known = ids.clone().map_while(|id| told.outcome(queue, id)).count();
        assert!(outcomes.len() >= known, "WRONG OUTCOMES: {view:?} ends {queue} {ids:?} early, with {outcomes:?}");
        for (outcome, id) in outcomes.into_iter().map(Some).zip(ids) {
            let is_right = outcome == told.outcome(queue, id)
                || later.chain().any(|it| it.follows(told) && outcome == it.outcome(queue, id));
            assert!(is_right, "WRONG OUTCOMES: {view:?} gives {outcome:?} for {id} of {queue}");
        }
        let key = [key];
        let mut since = later.chain().take_while(|it| it.mark.position >= told.mark.position);
        assert!(since.any(|it| earlier == it.earlier(&key)), "WRONG KEY: {view:?} gives {earlier:?}");
        Ok(())
    }
}

/// Until the term ends, the changes that a scheduler hears must add up to the batches that wait.
async fn follow_changes(term: &Term) {
    let (mut changes, mut waiting) = (term.changes(), BTreeMap::new());
    while let Some(change) = changes.recv().await {
        match change {
            Change::Saved { queue, id, batch } => drop(waiting.insert((queue, id), batch.is_cancelled())),
            Change::Cancelled { queue, id } => drop(waiting.insert((queue, id), true)),
            Change::Published { queue, last_published, .. } => {
                waiting.retain(|it, _| it.0 != queue || it.1 > last_published)
            }
            Change::Queue { .. } => {}
        }
        let view = term.view();
        let of_queue = |queue: &'static str| {
            view.state().batches(queue).map(move |(id, it)| ((queue.into(), id), it.is_cancelled()))
        };
        assert!(
            !changes.is_empty() || waiting == QUEUES.into_iter().flat_map(of_queue).collect(),
            "WRONG CHANGES at {view:?}"
        );
    }
}

async fn read_body(view: &View, queue: &str, id: BatchId, batch: &Batch) -> Result<()> {
    let (body, seed) = view.body(queue, id).await?;
    assert!(body == body_of(batch.job, batch.bytes) && seed == seed_of(batch.job), "WRONG BODY for {id} of {queue}");
    Ok(())
}

fn tip(view: &View, queue: &str) -> Tip {
    view.state().standing(queue).and_then(|standing| standing.tips.values().next().copied()).unwrap_or_default()
}

fn end_of(tip: Tip) -> Digest {
    if let Tip::Proof { end, .. } = tip { end } else { Digest::default() }
}
