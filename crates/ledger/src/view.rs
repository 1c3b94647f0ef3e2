//! The ledger as of one confirmed entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use tutti_records::{BatchId, Digest, Earlier, Outcome, Parts, Seed, State, Subject};

use crate::body;
use crate::cache::{self, Cache};
use crate::chain::Chain;
use crate::entry::{Entry, Mark, print_of};
use crate::error::{Error, Result};
use crate::layout::Position;
use crate::sources::Sources;
use crate::waiting::Signal;

/// How long a look-up waits for a cache that is being built.
const CACHE_PATIENCE: Duration = Duration::from_secs(2);
/// How many outcomes are looked up at once.
const PAGE_IDS: u64 = 256;

/// What all views of one ledger share.
pub struct Reader {
    pub sources: Arc<Sources>,
    pub cache: Arc<Cache>,
    /// The latest chain that is known to be confirmed.
    pub latest: Signal<Option<Arc<Chain>>>,
}

/// The ledger as of one confirmed entry.
#[derive(Clone)]
pub struct View {
    pub(crate) chain: Arc<Chain>,
    pub(crate) reader: Arc<Reader>,
}

impl View {
    /// The state after the entry.
    pub fn state(&self) -> &State {
        self.chain.state()
    }

    /// Whether all that the state has to say of this queue is still as it was made.
    pub fn is_intact(&self, queue: &str) -> bool {
        self.chain.tip.is_intact(&Parts::of_queue(queue))
    }

    /// Whether no queue was added, changed or removed between the two views. It may say false all the same.
    pub fn has_same_queues_as(&self, other: &View) -> bool {
        self.chain.tip.records_version == other.chain.tip.records_version
    }

    /// The entry's place in the log.
    pub fn position(&self) -> Position {
        self.chain.position()
    }

    /// The latest edit that has each subject. After a restore, that of each idempotency key comes with its id's outcome.
    pub async fn earlier(&self, subjects: Vec<Subject>) -> Result<Earlier> {
        let mut earlier = self.look_up(subjects).await?;
        if !self.state().restores().is_empty() {
            earlier.0.extend(self.look_up(earlier.outcomes_of_keys()).await?.0);
        }
        Ok(earlier)
    }

    /// The ids that an idempotency key stood for until a restore lost their batches, each with its request's digest.
    pub async fn lost_ids(&self, queue: &str, idempotency_key: &str) -> Result<Vec<(BatchId, Digest)>> {
        let (subject, mut lost, mut before) = (Subject::of_key(queue, idempotency_key), Vec::new(), None);
        if self.state().restores().is_empty() {
            return Ok(lost);
        }
        let earlier = self.earlier(vec![subject.clone()]).await?;
        let held = self.state().key(&earlier, queue, idempotency_key).map(|(id, _)| id);
        // Only a loss frees a key, so any other id that it has had was lost.
        while !earlier.0.is_empty()
            && let Some((mark, _)) = self.places(vec![subject.clone()], before).await?.pop_first()
        {
            let edits = self.entry(mark).await?.edits();
            let uses = edits.iter().filter(|edit| edit.subjects().contains(&subject));
            lost.extend(uses.filter_map(|edit| Some(edit.key()?.1)).filter(|&(id, _)| Some(id) != held));
            before = Some(mark.position);
        }
        Ok(lost)
    }

    async fn look_up(&self, subjects: Vec<Subject>) -> Result<Earlier> {
        let mut earlier = BTreeMap::new();
        for (mark, subjects) in self.places(subjects, None).await? {
            for edit in self.entry(mark).await?.edits() {
                let found = edit.subjects().into_iter().filter(|subject| subjects.contains(subject));
                earlier.extend(found.map(|subject| (subject, edit.clone())));
            }
        }
        Ok(Earlier(earlier))
    }

    /// The latest entry that has each subject, of those before a position.
    async fn places(&self, subjects: Vec<Subject>, before: Option<Position>) -> Result<BTreeMap<Mark, Vec<Subject>>> {
        let mut wanted = BTreeSet::from_iter(subjects);
        let mut places = BTreeMap::<Mark, Vec<Subject>>::new();
        let prints = wanted.iter().map(print_of).collect();
        let entries = self.chain.entries.iter().rev().filter(|entry| before.is_none_or(|end| entry.position() < end));
        for entry in entries.filter(|entry| entry.may_have_any(&prints)) {
            for subject in entry.subjects().iter().filter_map(|subject| wanted.take(subject)) {
                places.entry(entry.mark).or_default().push(subject);
            }
        }
        if self.chain.base.is_some() && !wanted.is_empty() {
            let wanted = Vec::from_iter(wanted);
            for (mark, subject) in self.look_up_packed(&wanted, before).await?.into_iter().zip(wanted) {
                if let Some(mark) = mark {
                    places.entry(mark).or_default().push(subject);
                }
            }
        }
        Ok(places)
    }

    async fn entry(&self, mark: Mark) -> Result<Arc<Entry>> {
        match self.chain.slot_at(mark.position).filter(|slot| slot.entry.mark == mark) {
            Some(slot) => Ok(slot.entry),
            None => Ok(self.reader.sources.entry(mark).await?),
        }
    }

    async fn look_up_packed(&self, subjects: &[Subject], before: Option<Position>) -> Result<Vec<Option<Mark>>> {
        let (cache, covers) = (&self.reader.cache, |covered: &_| Cache::covers(covered, &self.chain));
        // A command's view has nobody else to fill its cache.
        if self.reader.latest.read(Option::is_none) {
            cache.catch_up(&self.chain, &self.reader.sources).await?;
        }
        timeout(CACHE_PATIENCE, cache.covered.until(covers)).await.map_err(|_| cache::being_built())?;
        let marks = cache.look_up(subjects, before, &self.reader.sources).await?;
        if cache.covered.read(covers) { Ok(marks) } else { Err(cache::being_built()) }
    }

    /// The outcomes of these ids, up to the first that has none.
    pub async fn outcomes(&self, queue: &str, ids: Range<BatchId>) -> Result<Vec<Outcome>> {
        let mut outcomes = Vec::new();
        for first in ids.clone().step_by(PAGE_IDS as usize) {
            let page = first..ids.end.min(first.saturating_add(PAGE_IDS));
            let earlier =
                self.earlier(page.clone().map(|id| Subject::Outcome { queue: queue.into(), id }).collect()).await?;
            for id in page {
                let Some(outcome) = self.state().outcome(&earlier, queue, id) else { return Ok(outcomes) };
                outcomes.push(outcome);
            }
        }
        Ok(outcomes)
    }

    /// A waiting batch's body and seed, from whichever copies have them.
    pub async fn body(&self, queue: &str, id: BatchId) -> Result<(Bytes, Seed)> {
        let body = self.state().body(queue, id).ok_or(Error::NotWaiting)?;
        let result = body::read(&self.reader.sources, body).await;
        match (result, self.reader.latest.get().map(|latest| latest.state().body(queue, id))) {
            (Err(_), Some(None)) => Err(Error::NotWaiting),
            (Err(_), Some(Some(newer))) if newer != body => body::read(&self.reader.sources, newer).await,
            (result, _) => result,
        }
    }

    /// A view for a command.
    pub(crate) fn offline(chain: Arc<Chain>, sources: Arc<Sources>, cache: Option<PathBuf>) -> View {
        let cache = Arc::new(Cache::new(cache));
        View { chain, reader: Arc::new(Reader { sources, cache, latest: Signal::default() }) }
    }
}

impl std::fmt::Debug for View {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "View({})", self.chain.head())
    }
}
