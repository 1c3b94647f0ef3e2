//! A term proves with one set of keys, so the scheduler never meets two.
//!
//! A batch is saved under the first set that it fits. If that is not this term's set, it is *deferred*, and so is every
//! batch after it: the ledger has them, but the scheduler is not told. Once the batches before them are published, the
//! leader resigns. The next term takes the keys of the oldest waiting batch, and the workers go over to those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use tracing::info;
use tutti_circuit::BatchError;
use tutti_ledger::{BatchId, KeySetId, KeySetRecord, KeySets, Progress, Term};
use tutti_protocol::{Down, FetchedAhead, KeyPlan, NamedKeys, SliceId};
use tutti_scheduler::{LinkId, Refused, Shortage};

use super::context::TermContext;
use super::{Leader, NotSaved, State, split};
use crate::keyring::OpenKeys;
use crate::proof_system::SplitBatch;

/// A coordinator that cannot open the keys in this time gives its seat to one that has them open.
const OPEN_TIME_MAX: Duration = Duration::from_secs(3);
const BACKLOG_RETRY_AFTER: Duration = Duration::from_secs(1);
/// No circuit has more. It bounds what a worker can make the leader remember.
const SLICES_MAX: SliceId = 1 << 20;
/// The most different problems that are shown of those which workers report, and the most of each one's text.
const PROBLEMS_MAX: usize = 8;
const PROBLEM_CHARS_MAX: usize = 400;

/// The cluster's keys, which do not change during a term.
pub(crate) struct TermKeys {
    pub sets: KeySets,
    /// The set that this term proves with.
    pub id: KeySetId,
    pub open: Arc<OpenKeys>,
    /// Whether the ledger holds `sets`, as it does once a second set has been added.
    is_recorded: bool,
    /// Whether the workers may have other keys open, and so have to restart. The ledger does not say which they have.
    pub(super) workers_may_restart: bool,
}

/// By link: each follower's name, and which slices it holds of the other set in service, or why it cannot get ready.
pub(super) type Fetches = BTreeMap<LinkId, (String, Option<Result<BTreeSet<SliceId>, String>>)>;

impl TermKeys {
    /// The keys of the oldest waiting batch. With none waiting, those of the last batch, which spares the workers a
    /// restart, as long as that set still takes batches.
    pub async fn choose(context: &TermContext, term: &Term, progress: Progress) -> anyhow::Result<TermKeys> {
        let recorded = context.ledger.key_sets().await?;
        let is_recorded = recorded.is_some();
        let sets = context.keyring.or_first(recorded).await?;
        let last_batch = if is_recorded { context.ledger.batch(progress.last_published).await? } else { None };
        let last_used = last_batch.map(|batch| batch.key_set);
        let oldest_waiting = term.backlog().first().map(|(_, batch)| batch.key_set);
        let id = oldest_waiting.or(sets.taking_batches().find(|&id| Some(id) == last_used)).unwrap_or(sets.current);
        let open = tokio::time::timeout(OPEN_TIME_MAX, context.keyring.open(&sets[id].name, sets[id].manifest)).await;
        let open = open.with_context(|| format!("the keys `{}` are not open yet", sets[id].name))??;
        let workers_may_restart = sets.all.len() > 1 && (sets.taking_batches().count() > 1 || last_used != Some(id));
        Ok(TermKeys { sets, id, open, is_recorded, workers_may_restart })
    }

    /// The set in service that this term does not prove with.
    pub fn other(&self) -> Option<&KeySetRecord> {
        self.sets.in_service().find(|&id| id != self.id).map(|id| &self.sets[id])
    }
}

impl Leader {
    /// What tells a worker that this coordinator leads.
    pub fn announcement(&self) -> Down {
        let named = |set: &KeySetRecord| NamedKeys { name: set.name.clone(), manifest: set.manifest };
        let plan = KeyPlan { proving: named(&self.keys.sets[self.keys.id]), other: self.keys.other().map(named) };
        let epoch = self.term.epoch();
        if self.keys.is_recorded { Down::LeadsWith(epoch, plan) } else { Down::Leads(Some(epoch)) }
    }

    /// Splits an upload for the first set that it fits. If it fits none, the error is that of the set that it came
    /// nearest to fitting, or else of the current one.
    pub(super) async fn split_upload(&self, body: &Bytes) -> Result<(KeySetId, Arc<dyn SplitBatch>), NotSaved> {
        let mut errors = Vec::new();
        for id in self.keys.sets.taking_batches() {
            let KeySetRecord { name, manifest, .. } = &self.keys.sets[id];
            let keys = self.context.keyring.open(name, *manifest).await.map_err(NotSaved::KeysUnopened)?;
            match split(&keys, body.clone()).await {
                Ok(split_batch) => return Ok((id, split_batch)),
                Err(error) => errors.push(error),
            }
        }
        let error = errors.into_iter().min_by_key(|error| match error {
            BatchError::Malformed(_) => 0,
            BatchError::TooLarge(_) => 1,
            BatchError::OtherCircuit(_) => 2,
        });
        Err(NotSaved::Invalid(error.expect("the current set takes batches")))
    }

    /// The id from which batches are deferred to a later term, if there is one yet.
    pub(super) fn first_deferred(&self) -> Option<BatchId> {
        self.term.first_batch_not_for(self.keys.id)
    }

    /// Ends the term if the oldest waiting batch is for other keys.
    pub(super) fn resign_if_next_is_deferred(self: &Arc<Self>) {
        if let Some(batch) = self.first_deferred().filter(|&id| id <= *self.context.published.borrow() + 1) {
            info!(batch, "the next batch is for other keys, so it needs a new term");
            let leader = self.clone();
            tokio::spawn(async move { leader.term.resign().await });
        }
    }

    /// The scheduler's admission, except that deferred batches count towards the backlog too.
    pub(super) fn admission(&self, state: &State) -> Result<(), Refused> {
        state.scheduler.admission()?;
        let batches = state.jobs.len() as u32 + u32::from(state.is_publishing);
        if batches >= self.keys.open.config.backlog_max {
            return Err(Refused { why: Shortage::Backlog { batches }, retry_after: BACKLOG_RETRY_AFTER });
        }
        Ok(())
    }

    /// Takes a follower's word on what it has fetched ahead.
    pub fn note_fetched(&self, link: LinkId, fetched: FetchedAhead) {
        if self.keys.other().is_none_or(|other| other.manifest != fetched.manifest) {
            return;
        }
        let mut state = self.lock();
        let Some((_, known)) = state.fetches.get_mut(&link) else { return };
        let mut held = known.take().and_then(Result::ok).unwrap_or_default();
        *known = Some(fetched.slices.map(|slices| {
            held.extend(slices.into_iter().filter(|&slice| slice < SLICES_MAX));
            held
        }));
    }

    /// How far the workers have got with the other set in service. `workers_wanted` of them must have their shares.
    pub(super) fn fetch_progress(&self, fetches: &Fetches, workers_wanted: u32) -> Option<tutti_api::FetchProgress> {
        let other = self.keys.other()?;
        let mut workers_ready = 0;
        let mut held = BTreeSet::new();
        let mut troubled = BTreeMap::<&str, Vec<&str>>::new();
        for (worker, fetched) in fetches.values() {
            match fetched {
                Some(Ok(slices)) => {
                    workers_ready += 1;
                    held.extend(slices.iter().copied());
                }
                Some(Err(problem)) => troubled.entry(problem).or_default().push(worker),
                None => {}
            }
        }
        let describe = |(problem, workers): (&str, Vec<&str>)| {
            let more = if workers.len() > 1 { format!(" and {} more", workers.len() - 1) } else { String::new() };
            let problem = String::from_iter(problem.chars().filter(|c| !c.is_control()).take(PROBLEM_CHARS_MAX));
            format!("{}{more}: cannot get ready for the keys `{}`: {problem}", workers[0], other.name)
        };
        let mut problems = Vec::from_iter(troubled.into_iter().take(PROBLEMS_MAX).map(describe));
        let open = self.context.keyring.get(other);
        problems.extend(open.iter().flat_map(|keys| keys.store.problems()));
        let slices_missing = open.map(|keys| (0..keys.config.slices()).filter(|it| !held.contains(it)).count() as u32);
        if slices_missing.is_none() {
            problems.push(format!("the leader has not opened the keys `{}`; if that lasts, see its log", other.name));
        }
        let ready = slices_missing == Some(0) && workers_ready >= workers_wanted;
        Some(tutti_api::FetchProgress {
            name: other.name.clone(),
            ready,
            workers_ready,
            workers_wanted,
            slices_missing,
            problems,
        })
    }
}
