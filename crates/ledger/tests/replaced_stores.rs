//! A store that goes back, is made anew or is restored, beside a sound archive. No coordinator remembers anything.
//!
//! Each test says itself which handles have the archive, so none goes through `both_ways`.

use crate::common;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::*;
use tokio::time::timeout;
use tutti_ledger::objects::MemoryObjects;
use tutti_ledger::store::{Key, MemoryStore, Transaction};
use tutti_ledger::{Accepted, Archive, BatchId, Error, Ledger, Options};

const KEY: [u8; 32] = [1; 32];
/// On the tests' paused clock, whatever is going to happen has happened by then.
const LONG: Duration = Duration::from_secs(900);

/// A ledger that has saved batch 1, with a copy of its store and a backup from that moment.
#[derive(Clone)]
struct Rig {
    is_lone: bool,
    store: Arc<MemoryStore>,
    objects: Arc<MemoryObjects>,
    old: Vec<(Key, Bytes)>,
    dir: Arc<tempfile::TempDir>,
}

impl Rig {
    /// A lone coordinator's ledger, and a replicated one.
    async fn both() -> [Rig; 2] {
        [Rig::new(true).await, Rig::new(false).await]
    }

    async fn new(is_lone: bool) -> Rig {
        let (store, objects, old) = Default::default();
        let mut rig = Rig { is_lone, store, objects, old, dir: Arc::new(tempfile::tempdir().unwrap()) };
        rig.assert_next_id(1).await;
        rig.old = rig.entries();
        rig.without_archive().backup(&rig.backup()).await.unwrap();
        rig
    }

    /// Other disks, which are empty, with the same archive.
    fn elsewhere(&self) -> Rig {
        Rig { store: Arc::default(), ..self.clone() }
    }

    fn backup(&self) -> PathBuf {
        self.dir.path().join("backup")
    }

    fn without_archive(&self) -> Ledger {
        let ledger = Ledger::new(self.store.clone(), Options { takeover_after: None, ..Options::default() });
        if self.is_lone { ledger.alone() } else { ledger }
    }

    fn coordinator(&self) -> Ledger {
        self.without_archive().with_archive(Archive::new(self.objects.clone(), "archive", lost, is_proof))
    }

    fn entries(&self) -> Vec<(Key, Bytes)> {
        self.store.scan("a".into().."z".into(), usize::MAX)
    }

    fn replace(&self, puts: Vec<(Key, Bytes)>) {
        self.store.apply(Transaction { puts, ..Transaction::default().delete("a".into().."z".into()) });
    }

    fn go_back(&self) {
        self.replace(self.old.clone());
    }

    /// Restores to empty disks, as an operator does who forgets the archive.
    async fn restore(&self, has_backup: bool, id: BatchId) {
        self.replace(Vec::new());
        self.restore_in_place(has_backup, id).await;
    }

    async fn restore_in_place(&self, has_backup: bool, id: BatchId) {
        std::thread::sleep(Duration::from_millis(2)); // A restore's epoch is in milliseconds.
        let backup = has_backup.then(|| self.backup());
        self.without_archive().restore(backup.as_deref(), &last_id(id), lost).await.unwrap();
    }

    async fn assert_next_id(&self, id: BatchId) {
        assert_eq!(save(&self.coordinator(), id).await, Ok(Accepted::New(id)), "lone: {}", self.is_lone);
    }

    /// The batch that [`Rig::assert_next_id`] saved under this id still waits there, with its body.
    async fn assert_kept(&self, id: BatchId) {
        assert_eq!(self.coordinator().body(QUEUE, id).await, Ok(Some(batch(id, 10, None).body)));
    }

    /// Does as the message of a halt says.
    async fn restore_as_advised(&self, answer: Result<(), Error>, id: BatchId) {
        assert!(matches!(&answer, Err(Error::WentBack(halt)) if halt.last_ids == last_id(id)), "{answer:?}");
        let backup = tempfile::NamedTempFile::new().unwrap();
        self.without_archive().backup(backup.path()).await.unwrap();
        self.without_archive().restore(Some(backup.path()), &last_id(id), lost).await.unwrap();
    }
}

fn lost(_: BatchId) -> Bytes {
    "lost".into()
}

/// Starts as a coordinator does, and saves one batch.
async fn save(ledger: &Ledger, job: u64) -> Result<Accepted, Error> {
    ledger.bind(KEY).await?;
    timeout(LONG, lead(ledger, "a", "")).await.expect("no term begins").accept(batch(job, 10, None)).await
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_has_gone_back_reuses_no_id_while_all_who_remember_are_away() {
    for rig in Rig::both().await {
        rig.assert_next_id(2).await;
        rig.go_back();
        rig.assert_next_id(3).await;
        rig.assert_kept(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_new_or_was_restored_with_too_few_ids_gets_them_all_back() {
    for restore in [None, Some((false, 1)), Some((true, 1)), Some((false, 2)), Some((true, 2))] {
        for rig in Rig::both().await {
            rig.assert_next_id(2).await;
            match restore {
                Some((has_backup, id)) => rig.restore(has_backup, id).await,
                None => rig.replace(Vec::new()),
            }
            rig.assert_next_id(3).await;
            rig.assert_kept(2).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_ledger_that_was_begun_without_the_archive_gives_no_id_with_it() {
    for last_reused in [1, 3] {
        for rig in Rig::both().await {
            rig.assert_next_id(2).await;
            let mistake = rig.elsewhere();
            for job in 1..=last_reused {
                save(&mistake.without_archive(), 10 + job).await.unwrap();
            }
            let refusal = save(&mistake.coordinator(), 20).await.unwrap_err();
            assert!(refusal.to_string().contains("holds another ledger"), "{refusal}");
            rig.assert_next_id(3).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_from_before_a_restore_goes_on_after_the_ids_of_the_restored_one() {
    for (has_backup, skipped) in [(true, 1), (false, 1), (true, 9), (false, 9)] {
        for rig in Rig::both().await {
            let restored = rig.elsewhere();
            restored.restore(has_backup, skipped).await;
            restored.assert_next_id(skipped + 1).await;
            rig.assert_next_id(skipped + 2).await;
            rig.assert_kept(skipped + 1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_trial_restore_without_the_archive_disturbs_no_ledger() {
    for rig in Rig::both().await {
        let trial = rig.elsewhere();
        trial.restore(true, 9).await;
        assert_eq!(save(&trial.without_archive(), 10).await, Ok(Accepted::New(10)));
        rig.assert_next_id(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_went_back_and_grew_again_without_its_archive_is_halted() {
    for (was_restored, last) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
        for rig in Rig::both().await {
            if was_restored {
                rig.restore(true, 1).await;
            }
            rig.assert_next_id(2).await;
            rig.go_back();
            for id in 2..=last {
                let term = lead(&rig.without_archive(), "a", "").await;
                term.leave_archive_behind().await.unwrap();
                assert_eq!(term.accept(batch(10 + id, 10, None)).await, Ok(Accepted::New(id)));
            }
            rig.restore_as_advised(rig.coordinator().bind(KEY).await, last).await;
            // Each has the only copy of a batch 2, so neither may replace the other.
            let refusal = rig.coordinator().bind(KEY).await.unwrap_err().to_string();
            assert!(refusal.contains("on batch 2 of `default`") && refusal.contains("--new-archive"), "{refusal}");
            let rig = Rig { objects: Arc::default(), ..rig };
            rig.coordinator().forget_archive().await.unwrap();
            rig.assert_next_id(last + 1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_that_grew_past_the_ids_of_the_first_without_the_archive_gives_no_answer() {
    for had_backup in [true, false] {
        for rig in Rig::both().await {
            rig.restore(had_backup, 1).await;
            rig.assert_next_id(2).await;
            rig.restore(true, 1).await;
            for id in 2..=3 {
                let term = lead(&rig.without_archive(), "a", "").await;
                assert_eq!(term.accept(batch(10 + id, 10, None)).await, Ok(Accepted::New(id)));
            }
            let answer = rig.coordinator().bind(KEY).await;
            assert!(matches!(&answer, Err(Error::Archive(why)) if why.contains("lost in a restore")), "{answer:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_that_lacks_the_ids_of_the_first_reuses_none() {
    for had_backup in [true, false] {
        for rig in Rig::both().await {
            rig.restore(had_backup, 1).await;
            rig.assert_next_id(2).await;
            rig.restore(true, 1).await;
            rig.assert_next_id(3).await;
            rig.assert_kept(2).await;
        }
    }
}

/// The first restore's clock is fast, so the second looks like an earlier one.
#[tokio::test(start_paused = true)]
async fn a_restore_after_one_with_a_fast_clock_is_not_halted_and_reuses_no_id() {
    for last in [2, 3] {
        for rig in Rig::both().await {
            // A restore's epoch is its clock, unless it finds a higher one. This is a vacant seat with a very high one.
            let append_checksum = |bytes: Vec<u8>| Bytes::from([&bytes, &tutti_ledger::digest(&bytes)[..8]].concat());
            let [seat, restoring] = [postcard::to_stdvec(&(0u8, 1u64 << 50)).unwrap(), vec![0]].map(append_checksum);
            rig.replace(vec![("seat".into(), seat), ("binding".into(), restoring)]);
            rig.restore_in_place(true, 2).await;
            rig.assert_next_id(3).await;

            rig.restore(true, last).await;
            rig.assert_next_id(4).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_with_damaged_progress_does_not_make_its_ledger_look_new() {
    for rig in Rig::both().await {
        rig.assert_next_id(2).await;
        rig.store.apply(Transaction::default().put("progress/queue/default", "damaged".into()));
        let before = rig.entries();
        assert_eq!(rig.coordinator().bind(KEY).await, Ok(()));
        assert_eq!(rig.entries(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn no_series_of_restores_halts_a_sound_ledger() {
    for rig in Rig::both().await {
        for (id, has_backup) in (2..).zip([true, false, true, true, false, false, true]) {
            rig.assert_next_id(id).await;
            rig.restore(has_backup, id).await;
        }
        rig.assert_next_id(9).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_in_use_skips_the_ids_of_a_restored_one_only_once_that_has_had_a_leader() {
    for (has_backup, skipped) in [(true, 2), (false, 2), (true, 3), (false, 3)] {
        for rig in Rig::both().await {
            rig.assert_next_id(2).await;
            let restored = rig.elsewhere();
            restored.restore(has_backup, skipped).await;
            restored.coordinator().bind(KEY).await.unwrap();
            assert_eq!(rig.coordinator().progress(QUEUE).await.unwrap().last_accepted, 2);
            drop(restored.coordinator().campaign("b", "").await);
            rig.assert_next_id(skipped + 1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_has_only_grown_and_been_pruned_since_it_was_archived_is_not_halted() {
    for rig in Rig::both().await {
        let term = lead(&rig.without_archive(), "a", "").await;
        term.leave_archive_behind().await.unwrap();
        term.accept(batch(2, 10, None)).await.unwrap();
        for id in 1..=2 {
            prove(&term, id, "proof".into()).await.unwrap();
        }
        term.prune(QUEUE, 1).await.unwrap();
        drop(term);
        // As happens to all but the last 30,000.
        rig.store.apply(Transaction::default().delete("revision/".into().."revision/0000000000000004".into()));
        rig.assert_next_id(3).await;
    }
}
