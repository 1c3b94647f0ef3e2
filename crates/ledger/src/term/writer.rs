//! Making one durable change at a time, and learning for certain whether it was made.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use super::archived_bodies::OwnBodies;
use super::arriving::Arrivals;
use super::head::{Head, Queue};
use super::requests::Requests;
use super::uploads::Uploads;
use crate::archive::{BodyName, Shelf};
use crate::checksummed::Checksummed;
use crate::high_water::Mark;
use crate::revision::Revision;
use crate::schema::{self, LastRestore, REVISION, SEAT, decode, encode};
use crate::store::{Key, StoreError, Transaction};
use crate::{BatchId, Change, Error, LastIds, Ledger, QueueName};

const DAMAGE_RECHECK_PERIOD: std::time::Duration = std::time::Duration::from_secs(5);

/// How often a change that does not read back is written again.
const REWRITES_MAX: u32 = 3;

/// The state of a term that its tasks share.
pub struct Writer {
    pub ledger: Ledger,
    pub epoch: u64,
    /// The value that this term wrote under `seat`. Every write checks that it is still there.
    pub seat: Bytes,
    /// Locked for the whole of each change, so that the result of at most one is ever unknown.
    pub head: tokio::sync::Mutex<Head>,
    /// The queues that could not be read. Nothing of theirs is written or deleted.
    pub damaged: BTreeMap<QueueName, Error>,
    pub over: CancellationToken,
    /// What has shown that this process's memory is damaged, if anything has.
    pub bad_memory: OnceLock<&'static str>,
    /// The size of the bodies that are being written.
    pub arriving_bytes: AtomicU64,
    pub arrivals: Mutex<Arrivals>,
    pub sweep_wanted: Notify,
    /// This ledger's part of its archive, if it has one.
    pub shelf: Option<Shelf>,
    /// Whether the head's `archived` is set, for those who do not hold its lock.
    pub is_archiving: AtomicBool,
    pub archive_has_moved: Notify,
    /// Whether the store may have a change that is yet to be [reported](Writer::report).
    pub is_report_due: watch::Sender<bool>,
    /// How often this term has recorded that the archive is behind.
    pub times_behind: AtomicU64,
    /// How often it has had to bring the archive level, which may have lost bodies then.
    pub catch_ups: AtomicU64,
    pub own_bodies: Mutex<OwnBodies>,
    /// By queue, the last id whose outcome this term has copied to the archive.
    pub copied_outcomes: Mutex<BTreeMap<QueueName, BatchId>>,
    pub restore: LastRestore,
    pub requests: Requests,
    /// Whether the store has been seen to lack a record, so that the next audit should come early.
    pub is_audit_wanted: AtomicBool,
    uploads: Mutex<Uploads>,
    /// By queue, the last id that a pruning which has failed was to delete.
    failed_prunings: Mutex<BTreeMap<QueueName, BatchId>>,
    /// The job of each batch whose change has been begun, and whose caller has not had a definite answer.
    jobs_in_doubt: Mutex<BTreeSet<u64>>,
    changes: UnboundedSender<Change>,
}

impl Writer {
    /// Reads what the term inherits, and reports it to `changes`.
    pub async fn begin(
        mut ledger: Ledger,
        epoch: u64,
        seat: Bytes,
        changes: UnboundedSender<Change>,
    ) -> Result<Self, Error> {
        let (queues, damaged) = Queue::read_all(&ledger).await?;
        let mut head = Head::new(ledger.record(REVISION).await?);
        // If a later term has begun meanwhile, its writes may have come between those reads, which then do not agree.
        if ledger.get(SEAT).await?.as_ref() != Some(&seat) {
            return Err(Error::Deposed);
        }
        for (queue, error) in &damaged {
            tracing::error!(%queue, %error, "this queue is stopped; the others go on");
        }
        // Reading the queues has compared the ledger with the mark, but raises that only as far as the archive has got.
        let (shelf, restore) = match &ledger.archive {
            Some(archive) => ledger.id_and_restore().await.map(|(id, restore)| (Some(archive.shelf(id)), restore))?,
            None => (None, ledger.high_water.mark().restore),
        };
        let mut own_bodies = OwnBodies::new();
        let mut uploads = Uploads::new(epoch, ledger.clone());
        for queue in queues {
            let name = &queue.record.name;
            head.put(queue.checksummed());
            uploads.set_in_service(name, !queue.record.is_removed);
            uploads.set_crowding(name, queue.crowding(&restore, &ledger));
            if !queue.record.is_removed {
                let _ = changes.send(queue.to_change());
            }
            for (&id, record) in &queue.backlog {
                own_bodies.entry(BodyName::of(name, &record.batch)).or_default();
                uploads.inherit(name, record.upload, record.batch.bytes);
                let _ = changes.send(Change::Saved { queue: name.clone(), id, batch: record.batch });
            }
        }
        let over = CancellationToken::new();
        let (head, uploads, bad_memory, arriving_bytes) = (head.into(), uploads.into(), OnceLock::new(), 0.into());
        let requests = Requests::default();
        ledger.known_requests = Some(requests.known.clone());
        Ok(Self {
            ledger,
            epoch,
            seat,
            head,
            damaged,
            over,
            bad_memory,
            arriving_bytes,
            arrivals: Mutex::default(),
            sweep_wanted: Notify::new(),
            shelf,
            is_archiving: false.into(),
            archive_has_moved: Notify::new(),
            is_report_due: watch::Sender::default(),
            times_behind: 0.into(),
            catch_ups: 0.into(),
            own_bodies: own_bodies.into(),
            copied_outcomes: Mutex::default(),
            restore,
            requests,
            is_audit_wanted: false.into(),
            uploads,
            failed_prunings: Mutex::default(),
            jobs_in_doubt: Mutex::default(),
            changes,
        })
    }

    /// A term serves no queue that it found damaged. The damage may since have been repaired, or have been only in that read.
    pub async fn end_once_a_queue_is_mended(&self) -> Result<(), Error> {
        while !self.damaged.is_empty() {
            tokio::time::sleep(DAMAGE_RECHECK_PERIOD).await;
            let (sound, _) = Queue::read_all(&self.ledger).await.unwrap_or_default();
            if sound.iter().any(|queue| self.damaged.contains_key(&queue.record.name)) {
                return Err(Error::Unavailable("the next term reads the queues that are mended".into()));
            }
        }
        Ok(())
    }

    /// A copy of a queue, to change and give to [`Writer::advance_queue`].
    pub fn queue(&self, head: &Head, name: &str) -> Result<Queue, Error> {
        let queue =
            head.get(name).map_err(|_| self.distrust_memory("its copy of a queue does not match its checksum"))?;
        queue.ok_or_else(|| self.unknown(name))
    }

    /// Whether this id was given out before the ledger was last restored.
    pub fn predates_restore(&self, queue: &str, id: BatchId) -> bool {
        id <= self.restore.last_ids.of(queue)
    }

    /// Ends the term, because something shows that this process's memory is damaged.
    pub fn distrust_memory(&self, why: &'static str) -> Error {
        let _ = self.bad_memory.set(why);
        self.over.cancel();
        Error::Deposed
    }

    /// The error for a queue that this term does not serve.
    fn unknown(&self, name: &str) -> Error {
        self.damaged.get(name).cloned().unwrap_or_else(|| Error::NoSuchQueue(name.into()))
    }

    /// Saves the standing of `queue` together with `writes`, which must hold whatever else has changed in it.
    pub async fn advance_queue(&self, head: &mut Head, queue: &Queue, writes: Transaction) -> Result<(), Error> {
        let name = &queue.record.name;
        let checksummed = queue.checksummed();
        let last_ids = LastIds::from([(name.clone(), queue.standing.progress.last_accepted)]);
        self.advance(head, writes.put(schema::standing(name), encode(&queue.standing)), last_ids).await?;
        head.put(checksummed);
        let mut uploads = self.uploads();
        uploads.set_in_service(name, !queue.record.is_removed);
        uploads.set_crowding(name, queue.crowding(&self.restore, &self.ledger));
        Ok(())
    }

    /// Makes a durable change, and is the only way to make one. A single transaction holds `writes` and raises the
    /// revision. It learns for certain whether that was applied and archived, or else ends the term.
    ///
    /// `writes` must have no checks of its own. `last_ids` must have any id that the change gives out.
    pub async fn advance(&self, head: &mut Head, writes: Transaction, last_ids: LastIds) -> Result<(), Error> {
        self.check_may_go_on(head)?;
        let unchanged = self.fenced().check(REVISION, head.revision.as_ref().map(encode));
        let change = Transaction { checks: unchanged.checks, ..writes };
        let revision = head.revision.unwrap_or_default().after(&change);
        let mut change = revision.record_in(change);
        let mark = Mark { restore: self.restore.clone(), revision, last_ids };
        let entry = self.next_entry(head, &mut change, &mark)?;
        let meant = Checksummed::new(&change.puts);
        self.is_report_due.send_replace(true);
        let patient = self.ledger.patient();
        let commit = self.ledger.unless_cut_off(patient.commit(&change));
        let (answer, is_next) = tokio::join!(biased; commit, self.is_next(entry.as_ref()));
        let answer = match answer {
            Err(StoreError::Unavailable(why)) => return Err(self.end(Error::Unavailable(why))),
            answer => answer,
        };
        // The store may have sent the transaction more than once, and an earlier copy may have been applied though this
        // one was not. No copy can be applied from now on. Only this transaction leads to `revision`, so reading
        // that settles the matter.
        let key = schema::revision(revision.number);
        let found = self.ledger.unless_cut_off(patient.record(&key));
        if answer != Ok(true) && found.await.map_err(|error| self.end(error))? != Some(revision) {
            return Err(answer.map_or_else(Error::from, |_| self.end(Error::Deposed)));
        }
        let mend = self.ledger.unless_cut_off(self.mend(&patient, (head.revision, revision), &meant));
        let is_whole = mend.await.map_err(|error| self.end(error))?;
        head.revision = Some(revision);
        self.requests.follow(&change);
        if is_whole {
            self.archive_change(head, entry, is_next).await?;
            self.check_may_go_on(head)?;
        } else if self.ledger.archive.is_some() {
            return Err(self.end(Error::Deposed));
        }
        let was_restored_since = self.ledger.high_water.mark().restore.epoch > self.restore.epoch;
        // The change is marked on this coordinator's own disk before any client hears of it.
        self.ledger.high_water.raise(mark).await;
        // This process has slept through a restore, which may have taken the change back.
        if was_restored_since || !is_whole { Err(self.end(Error::Deposed)) } else { Ok(()) }
    }

    /// A bit that flips on the way to the store spoils every copy of an entry. So the entries of the change that led to
    /// `revision` are read back, and written again if they are not as they were `meant`. It says whether they are
    /// now, which cannot be brought about if the term has been deposed, or the store has gone back.
    async fn mend(
        &self,
        ledger: &Ledger,
        (before, revision): (Option<Revision>, Revision),
        meant: &Checksummed<Vec<(Key, Bytes)>>,
    ) -> Result<bool, Error> {
        let mut rewrites = 0;
        loop {
            let puts =
                meant.get().ok_or_else(|| self.distrust_memory("its copy of a change does not match its checksum"))?;
            if ledger.reads_back(&puts).await? {
                return Ok(true);
            }
            // A store that has gone back lacks the entries too. Written there, they would hide the gap before them.
            let found = ledger.get(REVISION).await?.map(|found| decode::<Revision>(REVISION, &found));
            if found.is_none_or(|found| found.is_ok_and(|found| found != revision)) {
                return Ok(false);
            }
            if rewrites == REWRITES_MAX {
                return Err(self.distrust_memory("a change is damaged each time that it is saved"));
            }
            // A late copy of this must not undo the next change.
            let again = Transaction { puts, ..self.fenced().check(schema::revision(revision.number + 1), None) };
            let again = match before {
                Some(before) => again.check(schema::revision(before.number), Some(encode(&before))),
                None => again,
            };
            if !ledger.commit(&again).await? {
                return Ok(false);
            }
            tracing::warn!("a change was damaged as it was saved, and is saved again; test this machine's memory");
            rewrites += 1;
        }
    }

    /// Tells the leader of a change. Call it before unlocking the head, so that changes are reported in order.
    pub fn report(&self, change: Change) {
        let _ = self.changes.send(change); // The reader may have gone, at the end of the term.
        self.is_report_due.send_replace(false);
    }

    /// Some changes get no report. Whoever has just locked the head knows that none is still to come.
    pub fn note_all_reported(&self, _just_locked: &Head) {
        self.is_report_due.send_replace(false);
    }

    pub async fn revoke(&self, worker: &str) -> Result<(), Error> {
        let mut head = self.head.lock().await;
        let writes = self.ledger.revocation(worker).await?;
        self.advance(&mut head, writes, LastIds::default()).await
    }

    pub async fn put_unless_there(&self, key: Key, value: Bytes) -> Result<(), Error> {
        if self.ledger.get(&key).await?.as_ref() == Some(&value) {
            return Ok(());
        }
        self.advance(&mut *self.head.lock().await, Transaction::default().put(key, value), LastIds::default()).await
    }

    /// A transaction that only this term can commit.
    pub fn fenced(&self) -> Transaction {
        Transaction::default().check(SEAT, Some(self.seat.clone()))
    }

    pub fn end(&self, why: Error) -> Error {
        tracing::warn!(epoch = self.epoch, %why, "the term is over");
        self.over.cancel();
        Error::Deposed
    }

    /// The uploads, for a caller that will write or delete chunks on their word.
    pub fn intact_uploads(&self) -> Result<MutexGuard<'_, Uploads>, Error> {
        let uploads = Some(self.uploads()).filter(|uploads| uploads.is_intact());
        uploads.ok_or_else(|| self.distrust_memory("its list of saved bodies does not match its checksum"))
    }

    pub fn failed_prunings(&self) -> MutexGuard<'_, BTreeMap<QueueName, BatchId>> {
        self.failed_prunings.lock().expect("no holder of the lock panics")
    }

    pub fn jobs_in_doubt(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.jobs_in_doubt.lock().expect("no holder of the lock panics")
    }

    pub fn uploads(&self) -> MutexGuard<'_, Uploads> {
        self.uploads.lock().expect("no holder of the lock panics")
    }
}
