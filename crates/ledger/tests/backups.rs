//! Neither a backup nor a restore destroys the only copy of anything, and both cope with a ledger of any age.

use crate::both_ways;
use crate::common;

use std::fs;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use tokio::sync::oneshot;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::*;

const KEY: Digest = [1; 32];

type Entries = Vec<(Key, Bytes)>;

/// A store that counts its work as etcd would do it, and can hold a reader up.
#[derive(Default)]
struct Watched {
    store: MemoryStore,
    /// etcd walks every key in a range, whatever the limit.
    keys_walked: AtomicUsize,
    pause: Mutex<Option<Pause>>,
}

struct Pause {
    at: Key,
    reached: oneshot::Sender<oneshot::Sender<()>>,
}

#[async_trait]
impl Store for Watched {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Entries, StoreError> {
        let pause = self.pause.lock().unwrap().take_if(|pause| keys.contains(&pause.at));
        if let Some(pause) = pause {
            let (resume, resumed) = oneshot::channel();
            pause.reached.send(resume).unwrap();
            let _ = resumed.await;
        }
        let mut entries = self.store.scan(keys, usize::MAX);
        self.keys_walked.fetch_add(entries.len(), Relaxed);
        entries.truncate(limit);
        Ok(entries)
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        Ok(self.store.apply(transaction))
    }
}

struct Rig {
    store: Arc<Watched>,
    dir: tempfile::TempDir,
}

impl Rig {
    fn empty() -> Self {
        Rig { store: Arc::default(), dir: tempfile::tempdir().unwrap() }
    }

    /// Batch 1 is proven, and batch 2 waits.
    async fn new(key: Digest, first_job: u64) -> Self {
        let rig = Rig::empty();
        rig.ledger().bind(key).await.unwrap();
        let term = rig.term().await;
        for job in [first_job, first_job + 1] {
            term.accept(batch(job, 10, Some(&job.to_string()))).await.unwrap();
        }
        prove(&term, 1, "one".into()).await.unwrap();
        rig
    }

    fn ledger(&self) -> Ledger {
        both_ways::open(self.store.clone(), Options { takeover_after: None, ..Options::default() })
    }

    async fn term(&self) -> Term {
        lead(&self.ledger(), "a", "").await
    }

    fn file(&self) -> PathBuf {
        self.dir.path().join("backup")
    }

    async fn back_up(&self) -> Result<LastIds, BackupError> {
        self.ledger().backup(&self.file()).await
    }

    async fn restore(&self, backup: &Path, id: BatchId) -> Result<(), BackupError> {
        both_ways::restore(&self.ledger(), Some(backup), &last_id(id)).await
    }

    fn entries(&self) -> Entries {
        both_ways::snapshot(self.store.clone(), &self.store.store)
    }

    fn go_back_to(&self, puts: Entries) {
        both_ways::put_back(self.store.clone(), &self.store.store, puts);
    }

    /// Loses one more change, and has a coordinator notice.
    async fn halt(&self) {
        let (before, observer) = (self.entries(), self.ledger());
        observer.campaign("a", "").await.revoke("lost").await.unwrap();
        self.go_back_to(before);
        assert!(matches!(observer.all_progress().await, Err(Error::WentBack(_))));
    }

    /// Starts a backup, and holds it up before it reads this key. It goes on when the sender is dropped.
    async fn backup_held_at(
        &self,
        key: &str,
    ) -> (oneshot::Sender<()>, tokio::task::JoinHandle<Result<LastIds, BackupError>>) {
        let (reached, is_reached) = oneshot::channel();
        *self.store.pause.lock().unwrap() = Some(Pause { at: key.into(), reached });
        let (ledger, file) = (self.ledger(), self.file());
        let backup = tokio::spawn(async move { ledger.backup(&file).await });
        (is_reached.await.unwrap(), backup)
    }
}

const CHANGES: [&str; 7] = ["batch", "outcome", "cancel", "settings", "keys", "queue", "revocation"];

async fn make(change: &str, rig: &Rig) {
    let term = rig.term().await;
    let settings = QueueSettings { cadence_s: Some(5), ..QueueSettings::default() };
    match change {
        "batch" => term.accept(batch(7, 10, None)).await.map(drop),
        "outcome" => prove(&term, 2, "two".into()).await,
        "cancel" => term.cancel(QUEUE, 2).await.map(drop),
        "settings" => term.change_queue(QUEUE, QueueChange::Set(settings)).await.map(drop),
        "keys" => term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("next")))).await.map(drop),
        "queue" => term.change_queue("other", add(keys("k"))).await.map(drop),
        _ => term.revoke("worker").await,
    }
    .unwrap();
}

#[tokio::test]
async fn a_backup_replaces_an_earlier_one_but_not_a_later_one() {
    for change in CHANGES {
        let rig = Rig::new(KEY, 1).await;
        let before = rig.entries();
        rig.back_up().await.unwrap();
        make(change, &rig).await;
        rig.back_up().await.unwrap();
        let later = fs::read(rig.file()).unwrap();

        rig.go_back_to(before);
        assert!(rig.back_up().await.is_err(), "{change}");
        assert!(fs::read(rig.file()).unwrap() == later, "{change}");
        assert_eq!(fs::read_dir(rig.dir.path()).unwrap().count(), 1);
    }
}

#[tokio::test]
async fn a_backup_replaces_nothing_that_is_not_from_its_own_past() {
    let rig = Rig::new(KEY, 1).await;
    let before = rig.entries();
    make("batch", &rig).await;
    rig.back_up().await.unwrap();
    rig.go_back_to(before);
    for job in 10..15 {
        rig.term().await.accept(batch(job, 10, None)).await.unwrap();
    }
    assert!(rig.back_up().await.is_err(), "id 3 is another batch now");

    Rig::new([2; 32], 1).await.ledger().backup(&rig.dir.path().join("another cluster's")).await.unwrap();
    fs::write(rig.dir.path().join("no backup"), "something else").unwrap();
    for name in ["another cluster's", "no backup"] {
        assert!(rig.ledger().backup(&rig.dir.path().join(name)).await.is_err(), "{name}");
    }
}

#[tokio::test]
async fn routine_backups_go_on_after_pruning_and_after_a_restore() {
    let rig = Rig::new(KEY, 1).await;
    fs::write(rig.file(), "").unwrap();
    rig.back_up().await.unwrap();
    make("outcome", &rig).await;
    rig.term().await.prune(QUEUE, 1).await.unwrap();
    rig.back_up().await.unwrap();
    rig.go_back_to(Vec::new());
    rig.restore(&rig.file(), 9).await.unwrap();
    make("settings", &rig).await;
    assert_eq!(rig.back_up().await.unwrap(), last_id(9));
}

#[tokio::test(start_paused = true)]
async fn two_backups_at_once_leave_a_whole_file() {
    let rig = Rig::new(KEY, 1).await;
    let (hold, slow) = rig.backup_held_at("revoked/worker").await;
    make("batch", &rig).await;
    let quick = rig.back_up().await;
    drop(hold);
    let confirmed = [quick, slow.await.unwrap()].into_iter().flatten().map(|last_ids| last_ids.of(QUEUE)).max();

    let restored = Rig::empty();
    restored.restore(&rig.file(), 3).await.unwrap();
    assert!(restored.ledger().batch(QUEUE, confirmed.unwrap()).await.unwrap().is_some());
}

#[tokio::test]
async fn a_restore_erases_nothing_that_its_file_lacks() {
    // A restore keeps the ledger's revocations.
    for change in CHANGES.into_iter().filter(|&change| change != "revocation") {
        let rig = Rig::new(KEY, 1).await;
        rig.back_up().await.unwrap();
        make(change, &rig).await;
        rig.halt().await;
        let halted = rig.entries();
        assert!(rig.restore(&rig.file(), 9).await.is_err(), "{change}");
        assert!(rig.entries() == halted, "{change}");

        let last_ids = rig.back_up().await.unwrap();
        both_ways::restore(&rig.ledger(), Some(&rig.file()), &last_ids).await.unwrap();
    }
}

#[tokio::test]
async fn a_halted_ledger_takes_a_later_backup_of_its_own_and_no_other_ledgers() {
    let rig = Rig::new(KEY, 1).await;
    let before = rig.entries();
    for change in ["batch", "outcome", "keys"] {
        make(change, &rig).await;
    }
    rig.back_up().await.unwrap();
    rig.go_back_to(before);
    rig.halt().await;
    let halted = rig.entries();

    for key in [KEY, [2; 32]] {
        let other = Rig::new(key, 5).await;
        make("batch", &other).await;
        make("outcome", &other).await;
        prove(&other.term().await, 3, "three".into()).await.unwrap();
        other.term().await.prune(QUEUE, 2).await.unwrap();
        other.back_up().await.unwrap();
        assert!(rig.restore(&other.file(), 9).await.is_err());
        assert!(rig.entries() == halted);
    }
    rig.restore(&rig.file(), 9).await.unwrap();
}

#[tokio::test]
async fn a_halted_ledger_that_has_given_out_no_id_takes_any_backup_of_its_keys_or_none() {
    let lost = Rig::new(KEY, 1).await;
    lost.back_up().await.unwrap();
    for backup in [Some(lost.file()), None] {
        let rig = Rig::empty();
        rig.ledger().bind(KEY).await.unwrap();
        rig.term().await;
        rig.halt().await;
        both_ways::restore(&rig.ledger(), backup.as_deref(), &last_id(2)).await.unwrap();
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_restored_to_its_end_erases_nothing() {
    let rig = Rig::new(KEY, 1).await;
    rig.back_up().await.unwrap();
    rig.halt().await;
    let halted = rig.entries();
    // The body is changed under a valid hash, as bad memory would do it.
    let (mut bytes, body) = (fs::read(rig.file()).unwrap(), batch(2, 10, None).body);
    let at = bytes.windows(body.len()).position(|bytes| bytes == body).unwrap();
    bytes[at] ^= 1;
    bytes.truncate(bytes.len() - 32);
    fs::write(rig.file(), [&bytes[..], &digest(&bytes)].concat()).unwrap();
    assert!(rig.restore(&rig.file(), 9).await.is_err());
    assert!(rig.entries() == halted);
}

#[tokio::test]
async fn an_empty_store_is_no_ledger_until_it_is_restored_or_declared_new() {
    for is_new in [false, true] {
        let rig = Rig::empty();
        let coordinator = rig.ledger().awaiting_declaration();
        assert_eq!(coordinator.bind(KEY).await, Err(Error::Undeclared));
        assert_eq!(rig.entries(), []);
        if is_new {
            rig.ledger().declare_new().await.unwrap();
        } else {
            both_ways::restore(&rig.ledger(), None, &last_id(5)).await.unwrap();
        }
        coordinator.bind(KEY).await.unwrap();
        assert_eq!(rig.term().await.accept(batch(1, 10, None)).await, Ok(Accepted::New(if is_new { 1 } else { 6 })));
    }
}

/// A ledger with this many outcomes of a kilobyte, each with a batch and an idempotency key.
async fn aged(batches: u64) -> Rig {
    let rig = Rig::empty();
    rig.ledger().bind(KEY).await.unwrap();
    let term = rig.term().await;
    for id in 1..=batches {
        term.accept(batch(id, 0, Some(&id.to_string()))).await.unwrap();
        prove(&term, id, vec![0; 1000].into()).await.unwrap();
    }
    rig
}

#[tokio::test(start_paused = true)]
async fn a_backup_writes_as_it_reads_and_pruning_may_overtake_it() {
    let rig = aged(2000).await;
    let (hold, backup) = rig.backup_held_at(&format!("outcome/default/{:016x}", 1000)).await;
    let written = fs::read_dir(rig.dir.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
    assert!(written.sum::<u64>() > 500_000, "half of the outcomes have been read");
    make("batch", &rig).await;
    prove(&rig.term().await, 2001, "proof".into()).await.unwrap();
    rig.term().await.prune(QUEUE, 2000).await.unwrap();
    drop(hold);
    assert_eq!(backup.await.unwrap().unwrap(), last_id(2000));

    let restored = Rig::empty();
    restored.restore(&rig.file(), 2000).await.unwrap();
    let last_pruned = restored.ledger().last_pruned(QUEUE).await.unwrap();
    let outcomes = restored.ledger().outcomes_after(QUEUE, last_pruned, usize::MAX).await.unwrap();
    assert_eq!(outcomes.last().unwrap().0, 2000);
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_every_idempotency_key_though_they_are_packed_between_its_pages() {
    let rig = aged(1000).await;
    let (hold, backup) = rig.backup_held_at("request-pack/default/f").await;
    rig.term().await.prune(QUEUE, 1).await.unwrap();
    drop(hold);
    backup.await.unwrap().unwrap();

    let restored = Rig::empty();
    restored.restore(&rig.file(), 1000).await.unwrap();
    for id in 1..=1000 {
        assert_eq!(restored.ledger().find(QUEUE, &id.to_string()).await.unwrap().map(|(id, _)| id), Some(id));
    }
}

#[tokio::test]
async fn checking_and_backing_up_take_work_in_proportion_to_the_ledger() {
    const OUTCOMES: usize = 100_000;
    let rig = Rig::empty();
    both_ways::restore(&rig.ledger(), None, &last_id(OUTCOMES as u64)).await.unwrap();
    rig.ledger().bind(KEY).await.unwrap();
    assert_eq!(rig.ledger().scrub().await, Ok(Vec::new()));
    rig.back_up().await.unwrap();
    // If each page went to the end of the keys, each of the two would walk a key 195 times on average.
    let walks_per_key = rig.store.keys_walked.load(Relaxed) / OUTCOMES;
    assert!(walks_per_key < 40, "{walks_per_key}");
}

#[tokio::test]
async fn packing_the_keys_of_an_old_ledger_takes_work_in_proportion_to_them() {
    const KEYS: usize = 20_000;
    let rig = aged(2).await;
    let (_, value) = rig.entries().into_iter().find(|(key, _)| key.starts_with("request/")).unwrap();
    // The second time, there are packs already.
    for round in 0..2 {
        let key = |index| format!("request/{QUEUE}/{}", blake3::hash(format!("{round} {index}").as_bytes()));
        let puts = (0..KEYS).map(|index| (key(index), value.clone())).collect();
        rig.store.commit(Transaction { puts, ..Transaction::default() }).await.unwrap();
        let term = rig.term().await;
        rig.store.keys_walked.store(0, Relaxed);
        term.prune(QUEUE, 1).await.unwrap();
        // If each step read to the end of the keys, it would walk a key over 100 times on average.
        let walks_per_key = rig.store.keys_walked.load(Relaxed) / KEYS;
        assert!(walks_per_key < 40, "{walks_per_key}");
        assert!(!rig.entries().iter().any(|(key, _)| key.starts_with("request/")));
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_owner_can_read_a_ledger_its_mark_and_its_backup() {
    let dir = tempfile::tempdir().unwrap();
    let [mark, backup] = ["mark", "backup"].map(|name| dir.path().join(name));
    // A crash may have left these, and the umask may hide a fault otherwise.
    for left in [&mark, &backup].map(|path| path.with_added_extension("partial")) {
        fs::write(&left, "").unwrap();
        fs::set_permissions(left, fs::Permissions::from_mode(0o644)).unwrap();
    }
    let ledger = both_ways::open_embedded(dir.path()).unwrap().with_mark_file(&mark, KEY);
    ledger.bind(KEY).await.unwrap();
    lead(&ledger, "a", "").await.accept(batch(1, 10, None)).await.unwrap();
    ledger.backup(&backup).await.unwrap();
    assert!(mark.exists());
    let mut paths = vec![dir.path().to_owned()];
    while let Some(path) = paths.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{}", path.display()),
        }
    }
}

#[tokio::test]
async fn a_backup_goes_where_a_link_leads() {
    let dir = tempfile::tempdir().unwrap();
    let [link, volume] = ["link", "volume"].map(|name| dir.path().join(name));
    std::os::unix::fs::symlink("volume/backup", &link).unwrap();
    let ledger = both_ways::open(Arc::new(MemoryStore::default()), Options::default());
    ledger.bind(KEY).await.unwrap();
    let term = lead(&ledger, "a", "").await;
    assert!(ledger.backup(&link).await.is_err(), "the volume is not there");

    fs::create_dir(&volume).unwrap();
    let mut earlier = Vec::new();
    for number in [1, 2] {
        term.accept(batch(number, 10, None)).await.unwrap();
        ledger.backup(&link).await.unwrap();
        let kept = fs::read(volume.join("backup")).unwrap();
        assert!(link.is_symlink() && kept.len() > earlier.len());
        earlier = kept;
    }
}

#[tokio::test]
async fn a_backup_has_the_verifying_keys_that_outcomes_name() {
    let (rig, restored) = (Rig::new(KEY, 1).await, Rig::empty());
    rig.term().await.keep_verifying_key("0x01", b"key").await.unwrap();
    rig.back_up().await.unwrap();
    restored.restore(&rig.file(), 2).await.unwrap();
    assert_eq!(restored.ledger().verifying_key("0x01").await, Ok(Some("key".into())));
    assert_eq!(restored.ledger().verifying_key("0x02").await, Ok(None));
    // A key that names no queue is not hidden once one queue has it.
    restored.term().await.keep_verifying_key_of("b", "0x01", b"key").await.unwrap();
    let kept = restored.ledger().verifying_key_of("a", "0x01").await;
    assert_eq!(kept, Ok(Some(tutti_ledger::KeptKey::OfSomeQueue("key".into()))));
}
