//! Every path of recovery, with each of its calls spoilt in turn, in each way.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tempfile::NamedTempFile;
use tokio::time::{sleep, timeout};
use tutti_ledger::objects::Objects;
use tutti_ledger::store::{Key, Store, StoreError, Transaction};
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Fails,
    Hangs,
    /// A read of the archive finds nothing.
    Empties,
    /// A read has a bad bit.
    Damages,
    /// A write is made, and its answer is lost.
    LosesAnswer,
    /// The process dies.
    Kills,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Path {
    /// A coordinator, `init`, `recover` or a restore with no last id replays the archive to empty disks.
    EmptyDisks,
    /// The same on old disks, which have the only copy of a body.
    OldDisks,
    /// The old disks also have the only copy of a change.
    OldDisksAndDamagedLog,
    /// A restore with last ids, to the same disks.
    Restore,
    /// A restore to empty disks, from a backup that has those only copies.
    RestoreWithBackup,
    /// A coordinator starts on that backup, which was restored without the archive.
    RestoredBackup,
    /// A leader catches up an archive that has the only copy of an outcome.
    CatchUp,
}

/// A ledger that needs a recovery, and what clients must see after it.
struct Case {
    site: Site,
    backup: NamedTempFile,
    expected: View,
}

const LAST_SAVED: BatchId = 4;
const LAST_GIVEN: BatchId = 6;

impl Case {
    async fn new(kind: Kind, path: Path) -> Self {
        let (site, backup) = (Site::new(kind), NamedTempFile::new().unwrap());
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let first_outcome = site.paths_in("log/").pop().unwrap();
        save(&term, 2).await;
        save(&term, 3).await;
        ledger.backup(backup.path()).await.unwrap();
        let (old_disks, old_archive) = (site.disks(), site.archived());
        prove(&term, 2, proof(2)).await.unwrap();
        term.revoke("thief").await.unwrap();
        save(&term, LAST_SAVED).await;
        let mut expected = view(&ledger).await;
        drop(term);

        if !matches!(path, Path::EmptyDisks | Path::CatchUp) {
            site.objects.all().retain(|path, _| !path.contains("/bodies/default.0000000000000003."));
        }
        if !matches!(path, Path::EmptyDisks | Path::OldDisks | Path::CatchUp) {
            site.objects.all().insert(first_outcome, "damaged".into());
        }
        match path {
            Path::OldDisks | Path::OldDisksAndDamagedLog | Path::Restore => site.put_disks_back(old_disks),
            Path::EmptyDisks | Path::RestoreWithBackup | Path::RestoredBackup => site.put_disks_back(Vec::new()),
            Path::CatchUp => {
                *site.objects.all() = old_archive;
                site.store.apply(Transaction::default().delete(store::only("outcome/default/0000000000000001")));
            }
        }
        if path == Path::RestoredBackup {
            site.without_archive().restore(Some(backup.path()), &last_id(LAST_GIVEN), lost).await.unwrap();
        }
        if matches!(path, Path::Restore | Path::RestoreWithBackup | Path::RestoredBackup) {
            expected.progress.last_accepted = LAST_GIVEN;
            expected.keys.resize(LAST_GIVEN as usize, None);
        }
        Self { site, backup, expected }
    }

    fn copy(&self) -> Site {
        let site = Site { objects: Default::default(), ..self.site.twin() };
        *site.objects.all() = self.site.archived();
        site
    }

    /// Takes the path, and says whether that was reported as a success.
    async fn recover(&self, path: Path, ledger: &Ledger) -> bool {
        match path {
            Path::Restore | Path::RestoreWithBackup => {
                let backup = (path == Path::RestoreWithBackup).then(|| self.backup.path());
                let Ok(lost) = ledger.restore_with_archive(backup, &last_id(LAST_GIVEN)).await else { return false };
                assert!(lost.values().all(|ids| *ids == Vec::from_iter(LAST_SAVED + 1..=LAST_GIVEN)), "{lost:?}");
                true
            }
            Path::CatchUp => {
                if ledger.bind(KEY).await.is_ok() {
                    drop(timeout(Duration::from_secs(30), ledger.campaign("a", "")).await);
                }
                false // A leader reports nothing.
            }
            _ => ledger.replay_archive().await.is_ok(),
        }
    }
}

async fn spoil_each_call(path: Path) {
    let harms = [Harm::Fails, Harm::Hangs, Harm::Empties, Harm::Damages, Harm::LosesAnswer, Harm::Kills];
    for kind in KINDS {
        let case = Case::new(kind, path).await;
        for harm in harms {
            for call in 0.. {
                let (site, at) = (case.copy(), format!("{kind:?}: call {call} {harm:?}"));
                let (ledger, tap) = Tap::process(&site, harm, call, Duration::ZERO);
                let is_done = case.recover(path, &ledger).await;
                let was_spoilt = tap.calls_left.swap(i64::MIN / 2, SeqCst) < 0;
                if path != Path::CatchUp {
                    assert!(is_done || case.recover(path, &site.process().0).await, "{at}: a second try fails");
                    assert_eq!(view(&site.without_archive()).await, case.expected, "{at}");
                }
                let (_, term) = site.start().await;
                until("the archive is level", async || term.is_archiving()).await;
                until("the archive is whole", async || site.process().0.check_archive().await.is_ok()).await;
                let has_body = |job: &u64| site.paths_in(&format!("bodies/default.{job:016x}")).len() == 2;
                until("it has both bodies", async || [3, 4].iter().all(has_body)).await;
                assert_eq!(site.restored().await, case.expected, "{at}");
                save(&term, case.expected.progress.last_accepted + 1).await;
                if !was_spoilt {
                    break;
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_spoilt_call_makes_a_replay_to_empty_disks_lose_anything() {
    spoil_each_call(Path::EmptyDisks).await;
}

#[tokio::test(start_paused = true)]
async fn no_spoilt_call_makes_a_replay_to_old_disks_lose_anything() {
    spoil_each_call(Path::OldDisks).await;
}

#[tokio::test(start_paused = true)]
async fn no_spoilt_call_makes_a_replay_past_a_damaged_entry_lose_anything() {
    spoil_each_call(Path::OldDisksAndDamagedLog).await;
}

#[tokio::test(start_paused = true)]
async fn no_spoilt_call_makes_a_restore_lose_anything() {
    spoil_each_call(Path::Restore).await;
}

#[tokio::test(start_paused = true)]
async fn no_spoilt_call_makes_a_restore_with_a_backup_lose_anything() {
    spoil_each_call(Path::RestoreWithBackup).await;
}

#[tokio::test(start_paused = true)]
async fn no_spoilt_call_makes_the_start_of_a_restored_backup_lose_anything() {
    spoil_each_call(Path::RestoredBackup).await;
}

#[tokio::test(start_paused = true)]
async fn no_spoilt_call_makes_a_catch_up_lose_anything() {
    spoil_each_call(Path::CatchUp).await;
}

/// The twin's term is as good as a snapshot of the first one's memory, from the middle of an upload.
#[tokio::test(start_paused = true)]
async fn a_leader_that_is_resumed_during_an_upload_deletes_no_acknowledged_body() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        let resumed = begin(&Tap::slow(&site.twin())).await;
        let (large, mut open) = (batch(1, (2 << 20) + 9, Some("key 1")), resumed.arriving_body(QUEUE, 1));
        open.push(&large.body);
        term.accept(large).await.unwrap();
        let before = view(&ledger).await;
        drop((term, open));
        resumed.lost().await;
        assert!(site.restored().await == before, "the body has changed");
    }
}

/// One process's way to the store and the archive, which spoils one call.
pub struct Tap {
    /// Every read fails of the objects whose paths begin with this.
    pub unreadable: Mutex<Option<String>>,
    site: Site,
    harm: Harm,
    calls_left: AtomicI64,
    /// How long a listing of the log takes.
    log_delay: Duration,
}

impl Tap {
    pub fn slow(site: &Site) -> Ledger {
        Self::process(site, Harm::Fails, i64::MAX, Duration::from_millis(200)).0
    }

    pub fn sound(site: &Site) -> (Ledger, Arc<Self>) {
        Self::process(site, Harm::Fails, i64::MAX, Duration::ZERO)
    }

    fn process(site: &Site, harm: Harm, sound_calls: i64, log_delay: Duration) -> (Ledger, Arc<Self>) {
        let tap = Arc::new(Self {
            site: site.clone(),
            harm,
            calls_left: sound_calls.into(),
            log_delay,
            unreadable: Mutex::default(),
        });
        (site.without_archive_in(tap.clone()).with_archive(Archive::new(tap.clone(), "ARCHIVE", lost, is_proof)), tap)
    }

    /// `spoil` empties or damages an answer.
    async fn call<T>(&self, call: impl Future<Output = io::Result<T>>, spoil: impl Fn(&mut T)) -> io::Result<T> {
        tokio::task::yield_now().await;
        match (self.calls_left.fetch_sub(1, SeqCst), self.harm) {
            (0, Harm::Fails) | (..=0, Harm::Kills) => Err(io::Error::other("refused")),
            (0, Harm::Hangs) => std::future::pending().await,
            (0, Harm::LosesAnswer) => call.await.and(Err(io::Error::other("cut off"))),
            (0, _) => {
                let mut answer = call.await?;
                spoil(&mut answer);
                Ok(answer)
            }
            _ => call.await,
        }
    }

    fn spoil_listing(&self, names: &mut Vec<String>) {
        names.retain(|_| self.harm != Harm::Empties);
    }

    fn spoil_bytes(&self, bytes: &mut Bytes) {
        if self.harm == Harm::Damages {
            let mut flipped = bytes.to_vec();
            flipped[bytes.len() / 2] ^= 4;
            *bytes = flipped.into();
        }
    }
}

#[async_trait]
impl Store for Tap {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        let read = async { Ok(self.site.store.scan(keys, limit)) };
        let spoil =
            |entries: &mut Vec<(Key, Bytes)>| entries.iter_mut().take(1).for_each(|it| self.spoil_bytes(&mut it.1));
        self.call(read, spoil).await.map_err(|error| StoreError::Unavailable(error.to_string()))
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        let commit = async { Ok(self.site.store.apply(transaction)) };
        self.call(commit, |_| ()).await.map_err(|error| StoreError::Unavailable(error.to_string()))
    }
}

#[async_trait]
impl Objects for Tap {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        if self.unreadable.lock().unwrap().as_ref().is_some_and(|unreadable| path.starts_with(unreadable)) {
            return Err(io::Error::other("bad sector"));
        }
        let spoil = |object: &mut Option<Bytes>| {
            object.take_if(|_| self.harm == Harm::Empties);
            object.iter_mut().for_each(|bytes| self.spoil_bytes(bytes));
        };
        self.call(self.site.objects.get(path), spoil).await
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        self.call(self.site.objects.create(path, object), |_| ()).await
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        self.call(self.site.objects.put(path, object), |_| ()).await
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        self.call(self.site.objects.delete(path), |_| ()).await
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        self.call(self.site.objects.tops(), |names| self.spoil_listing(names)).await
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        if folder.ends_with("/log") && !self.log_delay.is_zero() {
            sleep(self.log_delay).await;
        }
        self.call(self.site.objects.list(folder, after), |names| self.spoil_listing(names)).await
    }
}
