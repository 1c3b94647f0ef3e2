//! Bringing the store or the archive forward, when one lacks what the other has. A coordinator's replay, a leader's
//! catch-up, and `tutti ledger restore`, `recover` and `init` all take these steps (see journal/recovery.md):
//!
//! ```text
//! gather                        plan                                install
//! store, log, files of    ─▶    pure: `carry` within one     ─▶     erases the store only if
//! outcomes, backup, halt        history, `union` across a restore   the archive has it all
//! ```
//!
//! - An id is lost only if no source has it, and only an operator's last ids let the ledger go on past a loss.
//! - One change of which no client was told may be taken back. If sources disagree on any other, both stay as they are.
//! - Nothing is decided on a read that failed.
//! - Nothing here writes to the archive. A restored ledger's first leader does that.

mod carry;
mod damaged_queues;
mod gather;
mod holes;
mod install;
mod plan;
mod queue_record;
mod records;
mod traces;
mod union;
mod unnamed;
mod waiting;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::BoxFuture;
use install::Install;
use plan::{Order, Plan, Sources, Target};
pub(crate) use records::{Kind, Records};
use tokio::time::{Instant, sleep};

use crate::archive::{Archive, Fault, History, Shelf, State, Tail, without_seeds};
use crate::computing::at_length;
use crate::high_water::Mark;
use crate::rollback::ProgressKeys;
use crate::schema::{BEAT, FORMAT, HALT, IMPORTING, LastRestore, NEW, RESTORE, REVISION, SEAT, Seat, decode};
use crate::store::MemoryStore;
use crate::{BackupError, BatchId, Error, Halt, LastIds, Ledger, Options, QueueName, check_queue_name};

/// How often a restore is planned, if the store keeps changing before the plan is written.
const PLANS_MAX: u32 = 4;

impl Ledger {
    /// Goes on after `last_ids`, from all that the store, the archive and the backup hold together. Returns the ids that
    /// none of them has, which show as lost, as in [`Ledger::restore`].
    ///
    /// It writes only to the store. If it is cut short, no coordinator uses the store until it has been run again.
    pub async fn restore_with_archive(
        &self,
        backup: Option<&Path>,
        last_ids: &LastIds,
    ) -> Result<BTreeMap<QueueName, Vec<BatchId>>, BackupError> {
        last_ids.0.keys().try_for_each(|queue| check_queue_name(queue)).map_err(BackupError::QueueName)?;
        let archive = self.archive()?;
        let (mut opened, mut records) = (None, None);
        if backup.is_some() {
            let in_memory = opened.insert(Ledger::new(Arc::new(MemoryStore::default()), Options::default()));
            in_memory.restore(backup, last_ids, archive.lost_outcome).await?;
            records = Some(in_memory.read_records().await?.records);
        }
        self.carry_out(Order { last_ids: last_ids.clone(), backup: records }, opened.as_ref()).await.map_err(Into::into)
    }

    /// Returns the ids that are lost. `backup` has the bodies of the order's backup.
    async fn carry_out(
        &self,
        order: Order,
        backup: Option<&Ledger>,
    ) -> Result<BTreeMap<QueueName, Vec<BatchId>>, Error> {
        let archive = self.archive()?;
        for _ in 0..PLANS_MAX {
            let tail = archive.probe().await.map_err(|fault| archive.error(fault))?;
            let tail = tail.ok_or_else(|| archive.holds_no_ledger())?;
            let (archive, keys) = (&archive.shelf_in(tail.top.clone()), self.progress_keys().await?);
            keys.check_readable()?;
            let sources = &self.gather_sources(archive, &keys, &tail, Some(order.clone())).await?;
            let epoch = self.epoch_above(sources).await?;
            let target = match at_length(|| sources.plan_for_store(epoch))? {
                Plan::Write(target) => target,
                Plan::Keep => return Ok(BTreeMap::new()),
                Plan::Halt { why, last_ids } => return Err(Error::WentBack(Halt { why, last_ids })),
                Plan::Refuse(fault) => return Err(archive.error(fault)),
            };
            if self.has_live_leader().await? {
                break;
            }
            if let Some(damage) = &sources.history.damage {
                let advice =
                    "That may have held an idempotency key, a revocation, a cancel or a change of a queue; check those";
                tracing::warn!("{}. {advice}", archive.describe(damage));
            }
            match (Install { ledger: self, archive, sources, backup }).run(&target, epoch).await {
                // The last write may have been refused for its own first copy.
                Ok(()) | Err(Error::Deposed) if self.holds(&target, sources).await? => return Ok(target.lost),
                Ok(()) | Err(Error::Deposed) => {}
                Err(error) => return Err(error),
            }
        }
        let advice = "To restore it all the same, first stop every coordinator";
        Err(Error::Unchanged(format!("this ledger is in use, and is left as it is. {advice}")))
    }

    /// Has this handle leave an empty store as it is, until an operator's command has filled it or
    /// [declared it new](Ledger::declare_new). Members start an empty store only for such a command, which may know of
    /// later ids than the archive does.
    pub fn awaiting_restore(mut self) -> Self {
        self.awaits_restore = true;
        self
    }

    /// The waiting batches for which a recovery has found no body.
    pub async fn batches_without_bodies(&self) -> Result<Vec<(QueueName, BatchId)>, Error> {
        let waiting = self.read_records().await?.records.waiting()?.into_iter();
        let without_bodies = waiting.filter(|(.., record)| record.chunks == 0 && record.batch.bytes > 0);
        Ok(without_bodies.map(|(queue, id, _)| (queue, id)).collect())
    }

    /// Takes one step towards `tail`, from the store that has `keys`. The caller compares again.
    pub(crate) fn import(
        &self,
        archive: &Arc<Archive>,
        keys: &ProgressKeys,
        tail: Tail,
    ) -> BoxFuture<'static, Result<(), Error>> {
        // A reader that gives up must not leave the work half done, or a crowd of readers would each begin it.
        let (ledger, archive, keys) = (self.clone(), archive.shelf_in(tail.top.clone()), keys.clone());
        let Tail { top, slot, .. } = tail;
        let import = async move {
            let _importing = archive.watch.importing.lock().await;
            // Another import may have ended meanwhile, and have left the store with the very same keys.
            let Ok(Some(tail)) = archive.archive.probe().await else { return Ok(()) };
            if tail.top != top || tail.slot < slot || ledger.progress_keys().await? != keys {
                return Ok(());
            }
            ledger.import_alone(&archive, &keys, &tail).await
        };
        tokio::spawn(import).map(|ended| ended.unwrap_or_else(|stop| Err(Error::Unavailable(stop.to_string())))).boxed()
    }

    async fn import_alone(&self, archive: &Shelf, keys: &ProgressKeys, tail: &Tail) -> Result<(), Error> {
        if self.awaits_restore && !keys.has(FORMAT) && !keys.has(IMPORTING) && self.get(NEW).await?.is_none() {
            return Err(Error::Restoring);
        }
        let sources = &self.gather_sources(archive, keys, tail, None).await?;
        let (epoch, archived) = (self.epoch_above(sources).await?, sources.archived());
        match at_length(|| sources.plan_for_store(epoch)) {
            Ok(Plan::Write(target)) => {
                if self.is_of_a_rival(&archived) {
                    archive.watch.known().rival_seen_at = Some(Instant::now());
                }
                let (held, archived) = (keys.mark()?.revision.number, archived.revision.number);
                tracing::warn!(held, archived, "the ledger lacks changes that its archive has; replaying the archive");
                match (Install { ledger: self, archive, sources, backup: None }).run(&target, epoch).await {
                    Err(Error::Deposed) => Ok(()),
                    written => written,
                }
            }
            // The records were not all of one revision.
            _ if self.progress_keys().await? != *keys => Ok(()),
            Ok(Plan::Keep) => Ok(()),
            Ok(Plan::Halt { why, last_ids }) => Err(match keys.record::<Halt>(HALT)? {
                Some(halt) if last_ids.first_beyond(&halt.last_ids).is_none() => Error::WentBack(halt),
                _ => self.halt(keys, &archived, why, last_ids).await,
            }),
            Ok(Plan::Refuse(fault)) => Err(archive.refusal(fault)),
            Err(error) => Err(error),
        }
    }

    /// The state that is to follow the slot `last`, in an archive that the store has passed. No change may be made
    /// meanwhile. The outer error is the store's.
    pub(crate) async fn state_to_export(
        &self,
        archive: &Shelf,
        keys: &ProgressKeys,
        last: u64,
        history: History,
    ) -> Result<Result<State, Fault>, Error> {
        let (restore, places) = (keys.mark()?.restore, self.archive_places().await?);
        let has_run_elsewhere = keys.has(REVISION) && places.first().is_some_and(|last| *last != archive.location);
        let history = async {
            if last == 0 {
                return Ok(history);
            }
            if restore.epoch > 0 && history.last.as_ref().is_none_or(|entry| entry.mark.restore != restore) {
                if has_run_elsewhere {
                    return Err(Fault::InUse);
                }
                archive.claim(restore.epoch).await?;
            }
            Ok(history)
        };
        let planned = match history.await {
            Ok(history) => {
                let sources = self.sources(archive, keys, last, history).await?;
                at_length(|| sources.plan_for_archive())?
            }
            Err(fault) => Err(fault),
        };
        Ok(match planned {
            Ok(records) => Ok(State::new(at_length(|| without_seeds(records.0.into_iter().collect()))?)),
            Err(fault) => Err(fault),
        })
    }

    /// Once a lone coordinator has led, it makes every change itself. So its high-water mark has them all, even if its disk has gone back.
    fn is_of_a_rival(&self, archived: &Mark) -> bool {
        let own = self.high_water.mark();
        let has_led_alone = self.is_embedded && self.last_bid.load(Relaxed) > 0;
        has_led_alone && archived.restore == own.restore && archived.revision.number > own.revision.number
    }

    /// An epoch above the sources', the seat's, and any that workers may have seen. No ledger goes through a term a
    /// millisecond, so the clock is above them all.
    async fn epoch_above(&self, sources: &Sources) -> Result<u64, Error> {
        let seat = self.get(SEAT).await?.and_then(|seat| decode::<Seat>(SEAT, &seat).ok());
        let backup = sources.backup().map(|backup| backup.or_default::<LastRestore>(RESTORE));
        let known = [
            seat.map(|seat| seat.epoch()),
            backup.transpose()?.map(|restore| restore.epoch),
            sources.history.last.as_ref().map(|entry| entry.epoch.max(entry.mark.restore.epoch)),
            Some(sources.keys.mark()?.restore.epoch),
        ];
        Ok(known.into_iter().flatten().fold((self.options.new_id)().made_ms, u64::max).saturating_add(1))
    }

    /// A seat that is held shows little, since old disks have one too. A leader that lives also beats.
    async fn has_live_leader(&self) -> Result<bool, Error> {
        // Whoever has opened an embedded store has it to itself.
        if self.is_embedded || !matches!(self.record(SEAT).await?, Some(Seat::Held(_))) {
            return Ok(false);
        }
        let Some(silence) = self.options.takeover_after else { return Ok(true) };
        let before = self.get(BEAT).await?;
        sleep(silence).await;
        Ok(self.get(BEAT).await? != before)
    }

    /// Whether the store has had this restore, and reads back with all that it was to hold. A leader may have begun since.
    async fn holds(&self, target: &Target, sources: &Sources) -> Result<bool, Error> {
        let held = self.read_records().await?.records;
        let known = sources.known_in(&held)?;
        Ok(held.0.get(RESTORE) == target.records.0.get(RESTORE)
            && sources.known_in(&target.records)?.first_beyond(&known, &known.last_pruned()).is_none())
    }
}

impl Shelf {
    /// An archive that has gone back, or is no longer mounted, makes objects look absent.
    async fn has_reached(&self, slot: u64) -> Result<bool, Error> {
        Ok(self.archive.probe().await.map_err(|fault| self.error(fault))?.is_some_and(|tail| tail.slot >= slot))
    }

    /// The error for a fault that stops a recovery, which the status then names too.
    fn refusal(&self, fault: Fault) -> Error {
        let fault = match fault {
            Fault::Failing(what) => {
                Fault::Failing(format!("{what}. If an object is unreadable for good, move it out of the archive"))
            }
            Fault::Damaged(what) => Fault::Damaged(format!(
                "{what}. To go on from all else that it holds, run `tutti ledger restore` with --archive and --last-id, \
                 and with --from if there is a backup"
            )),
            fault => fault,
        };
        self.watch.known().compare_fault = Some(fault.clone());
        self.error(fault)
    }
}
