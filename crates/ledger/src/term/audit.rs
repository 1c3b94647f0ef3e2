//! The leader's *audit*: it replays the archive as a restore would, compares the result with the store, record by record,
//! and mends whichever of the two lacks something.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::head::Head;
use super::writer::Writer;
use crate::archive::{Chore, Differences, Fault, Shelf, within};
use crate::store::Transaction;
use crate::{Error, LastIds};

/// How often the leader looks whether an audit is due, and how soon it first repeats one that has failed.
const POLL_PERIOD: Duration = Duration::from_secs(1);
/// The pause after a failed audit doubles, up to this.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);
/// How often the whole archive, but for its old outcomes, is read and checked.
const AUDIT_PERIOD: Duration = Duration::from_secs(600);
/// A checkpoint is made after this many entries. Every probe of a folder lists up to twice as many.
const CHECKPOINT_SLOTS: u64 = 256;
/// How many records one change puts back. Each may have 256 KiB, and etcd takes 1.5 MiB at once.
const MENDED_RECORDS_MAX: usize = 4;

/// Why an audit did not get to its end.
enum Failure {
    /// The log cannot be replayed.
    Replay(Fault),
    Archive(Fault),
    Store(Error),
}

/// Takes the faults that only a leader can see mended out of the status, when the term ends.
struct LeadersFaults(Shelf);

impl Writer {
    pub(super) async fn keep_auditing(&self, archive: Shelf) -> Result<(), Error> {
        let _faults = LeadersFaults(archive.clone());
        let (mut due_at, mut due_slot, mut pause) = (Instant::now(), 0, None::<Duration>);
        let mut may_hurry_at = Instant::now();
        loop {
            sleep(POLL_PERIOD).await;
            let Some(slot) = last_slot(&*self.head.lock().await) else {
                (due_at, pause) = (if pause.is_some() { Instant::now() } else { due_at }, None);
                continue;
            };
            if Instant::now() >= may_hurry_at && self.is_audit_wanted.swap(false, Relaxed) {
                (due_at, may_hurry_at) = (Instant::now(), Instant::now() + RETRY_PAUSE_MAX);
            }
            if Instant::now() < due_at && slot < due_slot {
                continue;
            }
            let failure = self.audit(&archive, slot).await.err();
            let is_repeat = pause.is_some();
            pause = failure.as_ref().map(|_| pause.map_or(POLL_PERIOD, |last| RETRY_PAUSE_MAX.min(last * 2)));
            (due_at, due_slot) = (Instant::now() + pause.unwrap_or(AUDIT_PERIOD), slot + CHECKPOINT_SLOTS);
            // A store that checks what it reads gives an error for a damaged object, for good. A new state makes every
            // earlier entry needless, and erases none, so it is safe to write one without knowing which case this is.
            if let Some(Failure::Replay(fault)) = &failure {
                archive.watch.known().is_broken |= is_repeat || matches!(fault, Fault::Damaged(_));
            }
            match failure {
                None => archive.note(Chore::Audit, None),
                Some(Failure::Replay(fault) | Failure::Archive(fault)) => {
                    tracing::warn!("{}", archive.describe(&fault));
                    archive.note(Chore::Audit, is_repeat.then_some(fault));
                }
                Some(Failure::Store(error)) => tracing::warn!(%error, "cannot check the archive yet"),
            }
        }
    }

    async fn audit(&self, archive: &Shelf, slot: u64) -> Result<(), Failure> {
        let state = archive.state_at(slot).await.map_err(Failure::Replay)?;
        self.requests.learn_from(&state);
        // Each step is taken though another fails: a refused delete must not keep a lost record from being put back.
        let checkpointed = async {
            let last_checkpoint = archive.checkpoints().await?.into_iter().rfind(|&at| at <= slot).unwrap_or(0);
            if slot - last_checkpoint >= CHECKPOINT_SLOTS {
                archive.put_checkpoint(slot, &state).await?;
            }
            archive.tidy().await?;
            Ok(archive.test_conditional_writes().await?)
        };
        let bodies = async {
            self.export_bodies(archive).await??;
            Ok(self.adopt_stray_bodies(archive).await??)
        };
        let records = async { self.mend_records(archive, self.ledger.differences_from(&state, slot).await?).await };
        checkpointed.await.and(bodies.await).and(records.await)
    }

    async fn mend_records(&self, archive: &Shelf, mut differences: Differences) -> Result<(), Failure> {
        let mut has_mended = false;
        while !differences.is_empty() {
            // Nearly always the changes since explain every difference, and no change waits while they are read.
            let Some(slot) = last_slot(&*self.head.lock().await) else { break };
            differences.allow_for_changes(archive, slot).await?;
            let mut head = self.head.lock().await;
            let Some(slot) = last_slot(&head) else { break };
            within(POLL_PERIOD, differences.allow_for_changes(archive, slot)).await?;

            if let Some(key) = std::mem::take(&mut differences.lost_by_archive).first() {
                tracing::warn!(key, "the archive lacks a record that the ledger has, and gets the whole ledger again");
                archive.watch.known().is_broken = true;
            }
            let lost = std::iter::from_fn(|| differences.lost_by_store.pop_first());
            let puts = Vec::from_iter(lost.take(MENDED_RECORDS_MAX));
            if let Some((key, _)) = puts.first() {
                tracing::error!(key, "the ledger has lost a record, and gets the archive's; test its disks and memory");
                self.advance(&mut head, Transaction { puts, ..Transaction::default() }, LastIds::default()).await?;
                has_mended = true;
            }
        }
        if has_mended && !self.damaged.is_empty() {
            return Err(self.end(Error::Unavailable("the next term reads the queues that are mended".into())).into());
        }
        Ok(())
    }
}

/// The slot of the head's revision, unless the archive is behind.
fn last_slot(head: &Head) -> Option<u64> {
    head.archived.as_ref().map(|level| level.slot)
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::Archive(fault)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

impl Drop for LeadersFaults {
    fn drop(&mut self) {
        self.0.watch.known().upkeep.end_term();
    }
}
