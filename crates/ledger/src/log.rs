//! What this process knows to be confirmed. That only ever moves along one chain, unless a restore has abandoned entries.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tutti_records::{LastIds, LedgerId};

use crate::cache::Cache;
use crate::chain::{Chain, Tip};
use crate::entry::{Entry, Mark};
use crate::error::{Error, Result};
use crate::sources::{Hole, Sources};
use crate::view::{Reader, View};
use crate::waiting::Signal;

/// A confirmed entry, and the ids that had been given out by then.
#[derive(Clone, Serialize, Deserialize)]
pub struct Memory {
    pub ledger: LedgerId,
    pub mark: Mark,
    pub last_ids: LastIds,
}

impl Memory {
    pub fn of(chain: &Chain) -> Memory {
        Memory { ledger: chain.state().ledger(), mark: chain.head(), last_ids: chain.state().last_ids() }
    }

    /// Whether the chain is long enough to tell if it keeps this memory.
    fn is_reached_by(&self, chain: &Chain) -> bool {
        self.ledger != chain.state().ledger() || self.mark.position <= chain.position()
    }
}

pub struct Log {
    pub reader: Arc<Reader>,
    pub views: watch::Sender<Option<View>>,
    /// What `--mark-file` held at the start, until a chain is known to keep it.
    pub remembered: Mutex<Option<Memory>>,
    /// The ids that an earlier version has given out.
    pub earlier_ids: LastIds,
}

impl Log {
    pub fn new(sources: Arc<Sources>, cache: Option<PathBuf>) -> Log {
        let reader = Arc::new(Reader { sources, cache: Cache::new(cache), latest: Signal::default() });
        Log { reader, views: watch::Sender::new(None), remembered: Mutex::default(), earlier_ids: LastIds::default() }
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
            let is_kept = mark.position.era < known.label().era || sources.is_on(known, mark).await?;
            return if is_kept {
                Ok(())
            } else {
                Err(self.halt(format!("two histories are confirmed at the entry {mark}"), read))
            };
        }
        let traced = sources.trace(mark, known.as_slice(), read).await;
        self.take(traced.map_err(|hole| self.halt_at(hole, read))?, sources).await
    }

    /// Takes a confirmed chain, if it is the longest that is known.
    pub async fn take(&self, chain: Arc<Chain>, sources: &Sources) -> Result<()> {
        loop {
            let known = self.chain();
            if known.as_ref().is_some_and(|known| known.position() >= chain.position()) {
                return Ok(());
            }
            self.check_keeps_memory(&chain, sources).await?;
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
                self.remembered.lock().take_if(|memory| memory.is_reached_by(&chain));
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

    /// Halts unless the chain has each earlier entry that this process remembers, or a restore has abandoned that entry and
    /// skipped its ids.
    pub async fn check_keeps_memory(&self, chain: &Chain, sources: &Sources) -> Result<()> {
        if self.chain().is_none() && !chain.state().last_ids().covers(&self.earlier_ids) {
            return Err(Error::Halted(format!(
                "the ledger is halted, because an earlier version's mark or `ledger.redb` on this machine shows ids that the \
                 ledger lacks ({}). If the ledger has saved nothing yet, stop the coordinators, delete `chain` in the archive \
                 and in each --data-dir, and run `tutti ledger init` with that --data-dir. If those ids are of no use any \
                 more, move both files away",
                self.earlier_ids
            )));
        }
        let known = self.chain().filter(|known| chain.has(known.head()) != Some(true)).map(|known| Memory::of(&known));
        let remembered = self.remembered.lock().clone();
        for memory in known.into_iter().chain(remembered).filter(|memory| memory.is_reached_by(chain)) {
            if memory.ledger != chain.state().ledger() {
                if chain.state().last_ids().covers(&memory.last_ids) {
                    continue;
                }
                let why = "--mark-file shows that an earlier ledger gave out ids that this one has not skipped";
                return Err(self.halt(why.into(), &[]));
            }
            let restore = chain.state().restores().last().filter(|restore| restore.era > memory.mark.position.era);
            let is_skipped = restore.is_some_and(|restore| restore.last_ids.covers(&memory.last_ids));
            if !is_skipped && !sources.is_on(chain, memory.mark).await? {
                return Err(
                    self.halt(format!("the log no longer has the confirmed entry {}", memory.mark), &chain.entries)
                );
            }
        }
        Ok(())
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
        let mut last_ids = self.chain().map(|chain| chain.state().last_ids()).unwrap_or_default();
        last_ids.extend(self.remembered.lock().iter().flat_map(|memory| memory.last_ids.iter()));
        last_ids.extend(read.iter().flat_map(|entry| entry.edits()).flat_map(|edit| edit.last_ids()));
        Error::Halted(format!(
            "the ledger is halted, because {why}. Bring back any copy that is missing. Otherwise run `tutti ledger restore` \
             with the last id that any client was given, which is at least {last_ids}"
        ))
    }
}
