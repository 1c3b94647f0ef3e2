//! What one process knows of the archive. Every read of the ledger needs the log's end, so readers share their *probes*.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use super::{Archive, Content, Entry, Fault, Tail};
use crate::{BatchId, QueueName};

/// A caller that can do with an older probe starts a new one once the last is this old.
const REFRESH_PERIOD: Duration = Duration::from_secs(1);

/// The end of the log, or `None` if the log is empty.
pub type Probed = Result<Option<Tail>, Fault>;

#[derive(Default)]
pub struct Watch {
    /// Held for the whole of each probe.
    probing: Arc<tokio::sync::Mutex<()>>,
    /// Held for the whole of each import.
    pub importing: tokio::sync::Mutex<()>,
    /// Set once the archive has passed [`super::Shelf::test_conditional_writes`].
    pub has_conditional_writes: tokio::sync::OnceCell<()>,
    /// Told when the archive may have lost files, so that the pruned outcomes are surveyed at once.
    pub survey_wanted: tokio::sync::Notify,
    /// When a refused body's size may be tried again. Held for the whole of each try.
    pub(super) size_test_due_at: tokio::sync::Mutex<Option<Instant>>,
    pub(super) link: super::link::Link,
    known: Mutex<Known>,
}

#[derive(Default)]
pub struct Known {
    probes_begun: u64,
    probe_began_at: Option<Instant>,
    /// The last probe that has ended.
    last: Option<Probe>,
    /// The top folder and the slot at which the log was last known to end.
    pub(super) end: Option<(Arc<str>, u64)>,
    /// Whether the store was found to have all that the last probe showed, so that background reads may go by that probe.
    pub has_compared: bool,
    /// Why this process could not write to the archive, until it has done so.
    pub write_fault: Option<Fault>,
    /// Why the archive last refused a body, until it takes one of any size.
    pub body_fault: Option<Fault>,
    /// By queue, the same with that body's size and the queue's last id, until it would take one as large, or any leader
    /// has saved a later batch.
    pub refused_bodies: BTreeMap<QueueName, (Fault, u64, BatchId)>,
    pub(super) write_failed_at: Option<Instant>,
    pub(super) lag: Option<super::health::Lag>,
    /// Where the ledger's archive is now, if this one is a copy that a move has left behind.
    pub(super) moved_to: Option<String>,
    pub(super) continuity: super::continuity::Continuity,
    /// What the last comparison found wrong with the archive.
    pub compare_fault: Option<Fault>,
    /// What this process's work in the background has found wrong.
    pub upkeep: super::upkeep::Faults,
    /// Until when the archive is refused for having failed the test of its conditional writes.
    pub refused_until: Option<Instant>,
    /// When this process last found changes in the archive that another ledger had made while it ran.
    pub rival_seen_at: Option<Instant>,
    /// Whether the log cannot be replayed, though its end is sound. A new state mends that.
    pub is_broken: bool,
    /// The epoch of the store's last restore, once the store has been read.
    pub(super) store_restore: Option<u64>,
    pub(super) standstill: Option<super::old_copy::Standstill>,
}

struct Probe {
    number: u64,
    ended_at: Instant,
    took: Duration,
    found: Probed,
}

impl Watch {
    pub fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder of the lock panics")
    }
}

impl Archive {
    /// The end of the log as of some moment during the call.
    pub(crate) async fn probe(self: &Arc<Self>) -> Probed {
        let (begun_before, ended_before) = {
            let known = self.watch.known();
            (known.probes_begun, known.last.as_ref().map_or(0, |last| last.number))
        };
        let _probing = self.watch.probing.lock().await;
        // The failure of the probe that was under way serves too, so that no caller waits for two.
        let serves = |last: &&Probe| last.number > if last.found.is_err() { ended_before } else { begun_before };
        let shared = self.watch.known().last.as_ref().filter(serves).map(|last| last.found.clone());
        match shared {
            Some(found) => found,
            None => self.probe_alone().await,
        }
    }

    /// What the last probe found, with no wait. It starts another if that one is old.
    pub(super) fn last_probed(self: &Arc<Self>) -> Option<Probed> {
        let (ended_at, found) = self.watch.known().last.as_ref().map(|last| (last.ended_at, last.found.clone()))?;
        if ended_at.elapsed() >= REFRESH_PERIOD
            && let Ok(probing) = self.watch.probing.clone().try_lock_owned()
        {
            let archive = self.clone();
            tokio::spawn(async move {
                let _probing = probing;
                archive.probe_alone().await
            });
        }
        Some(found)
    }

    /// See [`crate::Ledger::archive_delay`].
    pub(super) fn delay(&self) -> Duration {
        let is_probing = self.watch.probing.try_lock().is_err();
        let known = self.watch.known();
        let so_far = known.probe_began_at.filter(|_| is_probing).map_or(Duration::ZERO, |at| at.elapsed());
        let last = known.last.as_ref().filter(|last| last.found.is_ok());
        last.map_or(Duration::ZERO, |last| last.took.max(so_far).min(self.patience() / 2))
    }

    async fn probe_alone(self: &Arc<Self>) -> Probed {
        let began_at = Instant::now();
        let (number, end) = {
            let mut known = self.watch.known();
            known.probes_begun += 1;
            known.probe_began_at = Some(began_at);
            (known.probes_begun, known.end.clone())
        };
        let found = self.find_tail(end).await;
        let mut known = self.watch.known();
        if let Ok(Some(tail)) = &found {
            let before = known.end.replace((tail.top.clone(), tail.slot));
            let is_new_state =
                |slot| tail.slot > slot && matches!(tail.entry, Ok(Entry { content: Content::State(_), .. }));
            if before.is_some_and(|(_, slot)| tail.slot < slot.saturating_sub(1) || is_new_state(slot)) {
                self.watch.survey_wanted.notify_one();
            }
        }
        known.last = Some(Probe { number, ended_at: Instant::now(), took: began_at.elapsed(), found: found.clone() });
        found
    }

    /// The one log that the archive has. It is looked for at `end` first.
    async fn find_tail(self: &Arc<Self>, end: Option<(Arc<str>, u64)>) -> Probed {
        if self.watch.known().refused_until > Some(Instant::now()) {
            return Err(Fault::NoConditionalWrites);
        }
        let read_tail = async |top, first| self.shelf_in(top).read_tail(first).await;
        if let Some((top, slot)) = end
            && let Some(tail) = read_tail(top, slot).await?
        {
            return Ok(Some(tail));
        }
        let mut logs = Vec::new();
        for top in self.call(self.patience() / 2, || self.tops()).await? {
            logs.extend(read_tail(top, 0).await?);
        }
        if logs.len() > 1 { Err(Fault::SeveralLedgers) } else { Ok(logs.pop()) }
    }
}
