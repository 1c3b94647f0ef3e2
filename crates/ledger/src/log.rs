//! What this process knows to be confirmed. That only ever moves along one chain, unless a restore has abandoned entries.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::cache::Cache;
use crate::chain::{Chain, Tip};
use crate::entry::{Entry, Mark};
use crate::error::{Error, Result};
use crate::evidence::Evidence;
use crate::sources::{Hole, Sources};
use crate::view::{Reader, View};
use crate::waiting::Signal;

pub struct Log {
    pub reader: Arc<Reader>,
    pub views: watch::Sender<Option<View>>,
    /// What `--mark-file` held at the start, until a chain is known to keep it.
    pub remembered: Mutex<Option<Evidence>>,
    /// All other evidence, by its name. `None` once a chain is known to keep it.
    evidence: Mutex<BTreeMap<String, Option<Evidence>>>,
    /// Set at each halt, until the evidence goes out to the copies.
    pub has_lacked: Signal<bool>,
}

impl Log {
    pub fn new(sources: Arc<Sources>, cache: Option<PathBuf>) -> Log {
        let cache = Arc::new(Cache::new(cache));
        sources.landmarks.cache.get_or_init(|| cache.clone());
        let reader = Arc::new(Reader { sources, cache, latest: Signal::default() });
        let (remembered, evidence, has_lacked) = Default::default();
        Log { reader, views: watch::Sender::new(None), remembered, evidence, has_lacked }
    }

    /// From now on, the log takes no chain that does not keep this.
    pub fn note(&self, all: impl IntoIterator<Item = Evidence>) {
        for evidence in all {
            self.evidence.lock().entry(evidence.name()).or_insert(Some(evidence));
        }
    }

    /// The evidence that no chain is known to keep yet.
    pub fn open_evidence(&self) -> Vec<Evidence> {
        let remembered = self.remembered.lock().clone();
        self.evidence.lock().values().flatten().cloned().chain(remembered).collect()
    }

    /// Whether the known chain is long enough to keep some evidence, and has not been found to.
    pub fn has_unjudged_evidence(&self) -> bool {
        self.chain().is_some_and(|chain| self.open_evidence().iter().any(|evidence| evidence.is_reached_by(&chain)))
    }

    pub fn chain(&self) -> Option<Arc<Chain>> {
        self.reader.latest.get()
    }

    pub fn view_of(&self, chain: Arc<Chain>) -> View {
        View { chain, reader: self.reader.clone() }
    }

    /// Waits for a confirmed chain of which `holds` is true.
    pub async fn until(&self, mut holds: impl FnMut(&Chain) -> bool) -> Arc<Chain> {
        self.reader.latest.find(|latest| latest.as_ref().filter(|chain| holds(chain)).cloned()).await
    }

    /// Learns that this entry is confirmed. `read` has entries that need not be fetched again.
    pub async fn confirm(&self, mark: Mark, sources: &Sources, read: &[Arc<Entry>]) -> Result<()> {
        let known = self.chain();
        if let Some(known) = known.as_ref().filter(|known| known.position() >= mark.position) {
            if mark.position.era < known.label().era || sources.is_on(known, mark).await? {
                return Ok(());
            }
            let other = match sources.trace(mark, &[], read).await {
                Ok(other) => Evidence::of_last_change(&other, sources).await,
                Err(_) => Evidence::among(known.state().ledger(), mark, read),
            };
            self.note([Evidence::of_last_change(known, sources).await, other]);
            return Err(self.halt(format!("two histories are confirmed at the entry {mark}"), read));
        }
        match sources.trace(mark, known.as_slice(), read).await {
            Ok(chain) => self.take(chain, sources).await,
            Err(hole) => {
                let shows_it = |entry: &&Arc<Entry>| entry.attested() == Some(mark) && hole.miss.silence.is_none();
                self.note(read.iter().find(shows_it).map(|entry| Evidence::among(entry.ledger, mark, read)));
                Err(self.halt_at(hole, read))
            }
        }
    }

    /// Takes a confirmed chain, if it is the longest that is known.
    pub async fn take(&self, chain: Arc<Chain>, sources: &Sources) -> Result<()> {
        loop {
            let known = self.chain();
            if known.as_ref().is_some_and(|known| known.position() >= chain.position()) {
                return Ok(());
            }
            let kept = self.check_keeps_memory(&chain, sources).await?;
            let is_taken = self.replace(|latest| {
                // The base may have moved on while the chain was being extended.
                let is_later =
                    |base: &Arc<Tip>| chain.slot_at(base.position()).is_some_and(|it| it.entry.mark == base.last.mark);
                let base = latest.and_then(|latest| latest.base.clone()).filter(is_later);
                let base = base.filter(|base| base.position() < chain.position());
                let is_unchanged = latest.map(|it| it.head()) == known.as_ref().map(|it| it.head());
                is_unchanged.then(|| base.map_or_else(|| chain.clone(), |base| chain.packed_to(base)))
            });
            if is_taken {
                self.close(&kept);
                return Ok(());
            }
        }
    }

    /// Leaves the entries up to `base` to the packs.
    pub fn pack_to(&self, base: Arc<Tip>) {
        let has_base =
            |chain: &&Arc<Chain>| chain.slot_at(base.position()).is_some_and(|it| it.entry.mark == base.last.mark);
        self.replace(|latest| latest.filter(has_base).map(|chain| chain.packed_to(base.clone())));
    }

    fn replace(&self, next: impl FnOnce(Option<&Arc<Chain>>) -> Option<Arc<Chain>>) -> bool {
        let is_replaced =
            self.reader.latest.change(|latest| next(latest.as_ref()).map(|chain| *latest = Some(chain)).is_some());
        // A caller may ask for the chain while it borrows a view, so the two locks are taken only in that order.
        if is_replaced {
            self.views.send_modify(|view| *view = self.chain().map(|chain| self.view_of(chain)));
        }
        is_replaced
    }

    /// Halts unless the chain keeps the one that is known, and all the evidence that it reaches. Returns that evidence.
    pub async fn check_keeps_memory(&self, chain: &Chain, sources: &Sources) -> Result<Vec<Evidence>> {
        let known = self.chain().filter(|known| chain.has(known.head()) != Some(true));
        let mut reached = Vec::from_iter(known.as_deref().map(Evidence::of).into_iter().chain(self.open_evidence()));
        reached.retain(|evidence| evidence.is_reached_by(chain));
        for evidence in &reached {
            if !evidence.is_found_kept_by(chain, sources).await? {
                // The known chain keeps its own evidence, and that must go out all the same.
                let lasting = match known.filter(|known| known.head() == evidence.mark) {
                    Some(known) => Evidence::of_last_change(&known, sources).await,
                    None => evidence.clone(),
                };
                self.evidence.lock().insert(lasting.name(), Some(lasting));
                return Err(self.halt(evidence.complaint(chain), &chain.entries));
            }
        }
        Ok(reached)
    }

    /// Holds the evidence that has come since against the chain that is known.
    pub async fn check_evidence(&self, sources: &Sources) -> Result<()> {
        let Some(chain) = self.chain() else { return Ok(()) };
        self.check_keeps_memory(&chain, sources).await.map(|kept| self.close(&kept))
    }

    fn close(&self, kept: &[Evidence]) {
        for name in kept.iter().map(Evidence::name) {
            self.remembered.lock().take_if(|remembered| remembered.name() == name);
            self.evidence.lock().entry(name).and_modify(|evidence| *evidence = None);
        }
    }

    /// A hole is a loss only if every copy that was asked has answered.
    pub fn halt_at(&self, hole: Hole, read: &[Arc<Entry>]) -> Error {
        match hole.miss.silence {
            Some(_) => hole.into(),
            None => self.halt(format!("no copy has a sound entry {}", hole.mark.position), read),
        }
    }

    /// The error for a loss. It names the highest ids that this process knows of, and those in the entries that it has `read`.
    pub fn halt(&self, why: String, read: &[Arc<Entry>]) -> Error {
        self.has_lacked.set(true);
        let mut last_ids = self.chain().map(|chain| chain.state().last_ids()).unwrap_or_default();
        last_ids.extend(self.open_evidence().iter().flat_map(|evidence| evidence.last_ids.iter()));
        last_ids.extend(read.iter().flat_map(|entry| entry.edits()).flat_map(|edit| edit.last_ids()));
        Error::Halted(format!(
            "the ledger is halted, because {why}. Bring back any copy that is missing. Otherwise run `tutti ledger restore` \
             with the last id that any client was given, which is at least {last_ids}"
        ))
    }
}
