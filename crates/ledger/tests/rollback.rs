//! A store that goes back, under coordinators that remember more or less of it.

use crate::both_ways::{self, lead};
use crate::common;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::*;
use tokio::time::{sleep, timeout};
use tutti_ledger::store::{Key, MemoryStore};
use tutti_ledger::{Accepted, BackupError, Cancellation, Error, Ledger, NewBatch, Options, Progress, StateTransition};

const KEY: [u8; 32] = [1; 32];

/// A store that holds a queue (change 1) and its batch 1 (change 2), and a copy of it in that state.
struct Rig {
    store: Arc<MemoryStore>,
    old: Vec<(Key, Bytes)>,
    dir: tempfile::TempDir,
}

impl Rig {
    async fn new() -> Self {
        let mut rig = Rig { store: Arc::default(), old: Vec::new(), dir: tempfile::tempdir().unwrap() };
        let ledger = rig.forgetful();
        ledger.bind(KEY).await.unwrap();
        accept(&ledger, 1).await;
        rig.old = rig.snapshot();
        rig
    }

    fn forgetful(&self) -> Ledger {
        both_ways::open(self.store.clone(), Options { takeover_after: None, ..Options::default() })
    }

    /// A new process of the coordinator that has a disk.
    fn restarted(&self) -> Ledger {
        self.forgetful().with_mark_file(&self.dir.path().join("mark"), KEY)
    }

    fn snapshot(&self) -> Vec<(Key, Bytes)> {
        both_ways::snapshot(self.store.clone(), &self.store)
    }

    fn replace(&self, puts: Vec<(Key, Bytes)>) {
        both_ways::put_back(self.store.clone(), &self.store, puts);
    }

    fn go_back(&self) {
        self.replace(self.old.clone());
    }

    async fn restore(&self, backup: Option<&Path>, id: u64) -> Result<(), BackupError> {
        both_ways::restore(&self.forgetful(), backup, &last_id(id)).await
    }
}

async fn accept(ledger: &Ledger, job: u64) -> Accepted {
    lead(ledger, "a", "").await.accept(batch(job, 10, None)).await.unwrap()
}

#[track_caller]
fn assert_halted<T: std::fmt::Debug>(answer: Result<T, Error>, why: &str, id: u64) {
    let Err(Error::WentBack(halt)) = answer else { panic!("{answer:?}") };
    assert!(halt.why.contains(why) && halt.last_ids == last_id(id), "{halt:?}");
}

#[tokio::test]
async fn an_observer_deposes_a_forgetful_leader_and_the_best_observer_names_the_id() {
    let rig = Rig::new().await;
    let standby = rig.forgetful();
    accept(&rig.restarted(), 2).await;
    standby.progress(QUEUE).await.unwrap();
    accept(&rig.restarted(), 3).await;
    rig.go_back();

    let term = rig.forgetful().campaign("b", "").await;
    assert_halted(standby.progress(QUEUE).await, "only up to 2", 2);
    assert_eq!(term.accept(batch(9, 10, None)).await, Err(Error::Deposed));
    assert_halted(rig.forgetful().leader().await, "only up to 2", 2);
    assert_halted(rig.restarted().bind(KEY).await, "only up to 2", 3);
    assert_halted(rig.forgetful().bind(KEY).await, "only up to 2", 3);
}

#[tokio::test]
async fn a_lost_outcome_is_a_rollback_too() {
    let rig = Rig::new().await;
    rig.restarted().campaign("a", "").await.publish(QUEUE, 1, "one".into(), true, false).await.unwrap();
    rig.go_back();
    assert_halted(rig.restarted().bind(KEY).await, "change 3 was saved", 1);
}

#[tokio::test]
async fn a_lost_change_that_moves_no_id_is_a_rollback_too() {
    for is_revocation in [true, false] {
        let rig = Rig::new().await;
        let standby = rig.forgetful();
        let term = rig.restarted().campaign("a", "").await;
        if is_revocation {
            term.revoke("worker").await.unwrap();
        } else {
            term.cancel(QUEUE, 1).await.unwrap();
        }
        standby.progress(QUEUE).await.unwrap();
        rig.go_back();
        assert_halted(rig.restarted().bind(KEY).await, "change 3 was saved", 1);
        rig.go_back();
        assert_halted(standby.progress(QUEUE).await, "change 3 was saved", 1);
    }
}

#[tokio::test]
async fn a_lost_revocation_is_noticed_after_other_changes_have_taken_its_place() {
    for others in 1..=2 {
        let rig = Rig::new().await;
        rig.restarted().campaign("a", "").await.revoke("worker").await.unwrap();
        rig.go_back();
        for job in 0..others {
            accept(&rig.forgetful(), 10 + job).await;
        }
        assert_halted(rig.restarted().bind(KEY).await, "change 3 is not the one", 1 + others);
    }
}

#[tokio::test]
async fn a_ledger_from_before_the_last_restore_is_refused_though_it_has_every_id() {
    let mut rig = Rig::new().await;
    rig.replace(Vec::new());
    rig.restore(None, 1).await.unwrap();
    rig.restarted().bind(KEY).await.unwrap();
    rig.old = rig.snapshot();

    rig.replace(Vec::new());
    assert_halted(rig.restarted().bind(KEY).await, "it is empty", 1);
    rig.restore(None, 1).await.unwrap();
    rig.restarted().bind(KEY).await.unwrap();
    rig.restarted().campaign("a", "").await.revoke("worker").await.unwrap();
    rig.go_back();
    assert_halted(rig.restarted().bind(KEY).await, "before the last restore", 1);
}

#[tokio::test]
async fn a_ledger_that_went_back_and_grew_again_is_noticed() {
    for last in [2, 3] {
        let rig = Rig::new().await;
        accept(&rig.restarted(), 2).await;
        rig.go_back();
        for id in 2..=last {
            accept(&rig.forgetful(), 10 + id).await;
        }
        assert_halted(rig.restarted().bind(KEY).await, "change 3 is not the one", last);
    }
}

#[tokio::test]
async fn a_restore_is_trusted_only_if_it_skips_every_id_that_was_seen() {
    let rig = Rig::new().await;
    let backup = rig.dir.path().join("backup");
    rig.forgetful().backup(&backup).await.unwrap();
    accept(&rig.restarted(), 2).await;
    rig.restarted().campaign("a", "").await.publish(QUEUE, 1, "one".into(), true, false).await.unwrap();

    rig.replace(Vec::new());
    rig.restore(Some(&backup), 1).await.unwrap();
    assert_halted(rig.restarted().bind(KEY).await, "only up to 1", 2);
    assert!(matches!(rig.restore(None, 2).await, Err(BackupError::OlderBackup { held: 1, .. })));
    assert!(matches!(rig.restore(Some(&backup), 1).await, Err(BackupError::IdSeen { seen: 2, .. })));
    rig.restore(Some(&backup), 2).await.unwrap();
    assert_eq!(rig.restarted().progress(QUEUE).await, Ok(Progress { last_accepted: 2, last_published: 0 }));
    assert_eq!(accept(&rig.restarted(), 3).await, Accepted::New(3));

    rig.go_back();
    assert_halted(rig.restarted().bind(KEY).await, "before the last restore", 3);
}

#[tokio::test]
async fn a_mark_for_another_key_or_in_a_bad_file_stops_nothing() {
    let rig = Rig::new().await;
    let file = rig.dir.path().join("mark");
    accept(&rig.restarted(), 2).await;
    rig.replace(Vec::new());
    rig.forgetful().with_mark_file(&file, [2; 32]).bind([2; 32]).await.unwrap();

    rig.go_back();
    std::fs::write(&file, "damaged").unwrap();
    rig.restarted().bind(KEY).await.unwrap();
    let unwritable = rig.forgetful().with_mark_file(&file.join("not-a-folder"), KEY);
    assert_eq!(accept(&unwritable, 2).await, Accepted::New(2));
}

#[tokio::test]
async fn a_lost_queue_is_a_rollback_and_a_restore_must_skip_its_ids_too() {
    let rig = Rig::new().await;
    let backup = rig.dir.path().join("backup");
    rig.forgetful().backup(&backup).await.unwrap();
    let term = rig.restarted().campaign("a", "").await;
    term.change_queue("other", add(keys("k"))).await.unwrap();
    term.accept(batch_for("other", 1, 10, None)).await.unwrap();
    term.accept(batch(2, 10, None)).await.unwrap();
    rig.go_back();

    let halt = rig.restarted().all_progress().await.unwrap_err();
    assert!(halt.to_string().contains("--last-id default=2 --last-id other=1`"), "{halt}");
    assert!(matches!(rig.restore(Some(&backup), 2).await, Err(BackupError::IdSeen { seen: 1, .. })));
    let Error::WentBack(halt) = halt else { panic!("{halt}") };
    both_ways::restore(&rig.forgetful(), Some(&backup), &halt.last_ids).await.unwrap();

    let term = rig.restarted().campaign("a", "").await;
    term.change_queue("other", add(keys("k"))).await.unwrap();
    assert_eq!(term.accept(batch_for("other", 3, 10, None)).await, Ok(Accepted::New(2)));
}

#[tokio::test]
async fn a_mark_that_has_waited_for_a_slow_disk_is_still_saved() {
    let rig = Rig::new().await;
    let term = rig.restarted().campaign("a", "").await;
    let is_marked = async |id| {
        let empty = both_ways::open(Arc::new(MemoryStore::default()), Options::default());
        let found = empty.with_mark_file(&rig.dir.path().join("mark"), KEY).all_progress().await;
        matches!(found, Err(Error::WentBack(halt)) if halt.last_ids == last_id(id))
    };
    let marked = async |id| {
        while !is_marked(id).await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    marked(1).await;

    // Opening a pipe blocks, as a slow disk does, until its other end is open.
    let [pipe, moved] = ["mark.partial", "pipe"].map(|name| rig.dir.path().join(name));
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
    for job in 2..=3 {
        term.accept(batch(job, 10, None)).await.unwrap();
    }
    std::fs::rename(pipe, &moved).unwrap();
    let _other_end = std::fs::File::options().read(true).write(true).open(moved).unwrap();
    timeout(Duration::from_secs(30), marked(3)).await.expect("the latest mark reaches the disk");
}

/// A ledger keeps its last 30,000 revisions.
#[tokio::test]
async fn a_lost_cancel_is_noticed_however_far_the_ledger_has_grown_since() {
    for is_lost in [false, true] {
        let rig = Rig::new().await;
        let observer = rig.forgetful();
        observer.campaign("a", "").await.cancel(QUEUE, 1).await.unwrap();
        if is_lost {
            rig.go_back();
        }
        let term = rig.forgetful().campaign("a", "").await;
        for _ in 0..30_010 {
            term.revoke("worker").await.unwrap();
        }
        assert_eq!(matches!(observer.progress(QUEUE).await, Err(Error::WentBack(_))), is_lost);
    }
}

/// Does as the message of a halt says.
async fn restore_as_advised(rig: &Rig, answer: Result<(), Error>) {
    let Err(Error::WentBack(halt)) = answer else { panic!("{answer:?}") };
    let backup = tempfile::NamedTempFile::new().unwrap();
    rig.forgetful().backup(backup.path()).await.unwrap();
    both_ways::restore(&rig.forgetful(), Some(backup.path()), &halt.last_ids).await.unwrap();
}

#[tokio::test]
async fn a_cancel_knows_the_restored_ids_of_a_queue_that_is_not_yet_added() {
    let rig = Rig::new().await;
    rig.replace(Vec::new());
    rig.restore(None, 2).await.unwrap();
    let term = both_ways::bound(rig.forgetful()).await.campaign("a", "").await;
    assert_eq!(term.cancel(QUEUE, 2).await, Ok(Cancellation::HasOutcome));
    assert_eq!(term.cancel(QUEUE, 3).await, Err(Error::NoSuchQueue(QUEUE.into())));
}

#[tokio::test]
async fn a_halted_ledger_gives_no_id_for_a_repeated_idempotency_key() {
    let rig = Rig::new().await;
    let ledger = rig.forgetful();
    lead(&ledger, "a", "").await.accept(batch(2, 10, Some("k"))).await.unwrap();
    let old = rig.snapshot();
    accept(&ledger, 3).await;
    rig.replace(old);
    // The first remembers batch 3. The second finds the halt that the first has written.
    for ledger in [ledger, rig.forgetful()] {
        let found = ledger.find(QUEUE, "k").await;
        assert!(matches!(found, Err(Error::WentBack(_))), "{found:?}");
    }
}

#[tokio::test]
async fn a_batch_that_was_proven_after_the_backup_cannot_be_cancelled() {
    let rig = Rig::new().await;
    let backup = rig.dir.path().join("backup");
    rig.forgetful().backup(&backup).await.unwrap();
    prove(&lead(&rig.forgetful(), "a", "").await, 1, "proof".into()).await.unwrap();
    rig.replace(Vec::new());
    rig.restore(Some(&backup), 1).await.unwrap();
    for _ in 0..2 {
        let term = lead(&rig.forgetful(), "a", "").await;
        assert_eq!(term.cancel(QUEUE, 1).await, Ok(Cancellation::InDoubt));
        assert_eq!(prove(&term, 1, "proof".into()).await, Err(Error::Cancelled));
    }
}

#[tokio::test]
async fn a_cancel_keeps_its_answer_through_every_restore_and_only_a_doubtful_one_puts_later_batches_in_doubt() {
    let rig = Rig::new().await;
    let lose_and_restore = async |last_id| {
        let backup = tempfile::NamedTempFile::new().unwrap();
        rig.forgetful().backup(backup.path()).await.unwrap();
        rig.replace(Vec::new());
        rig.restore(Some(backup.path()), last_id).await.unwrap();
        lead(&rig.forgetful(), "a", "").await
    };
    for job in 2..=6 {
        accept(&rig.forgetful(), job).await;
    }
    let term = lead(&rig.forgetful(), "a", "").await;
    for id in [1, 4] {
        term.cancel(QUEUE, id).await.unwrap();
    }
    lose_and_restore(6).await.cancel(QUEUE, 3).await.unwrap();
    let term = lose_and_restore(6).await;
    for job in 7..=8 {
        term.accept(batch(job, 10, None)).await.unwrap();
    }
    for (id, answer) in [(1, Cancellation::Recorded), (3, Cancellation::InDoubt), (8, Cancellation::Recorded)] {
        assert_eq!(term.cancel(QUEUE, id).await, Ok(answer), "batch {id}");
    }

    let mut in_doubt = Vec::new();
    for id in 1..=8 {
        let record = rig.forgetful().batch(QUEUE, id).await.unwrap().unwrap();
        in_doubt.extend(record.is_in_doubt().then_some(id));
        let term = lead(&rig.forgetful(), "a", "").await;
        term.publish(QUEUE, id, "outcome".into(), !record.is_cancelled(), false).await.unwrap();
    }
    assert_eq!(in_doubt, [3, 5, 6]);
}

/// The ledger that was lost may have cancelled batch 3, and proven 7 and 8. No cancel would have let 5 or 6 be proven.
#[tokio::test]
async fn a_rival_that_waited_in_a_backup_is_in_doubt_and_so_are_those_behind_it() {
    let rig = Rig::new().await;
    let linked = |job, start, end| {
        let link = StateTransition { start: [start; 32], end: [end; 32], rewinds: false };
        NewBatch { link: Some(link), ..batch(job, 10, None) }
    };
    let term = lead(&rig.forgetful(), "a", "").await;
    for (job, start, end) in [(2, 0, 1), (3, 1, 2), (4, 2, 3), (5, 0, 1), (6, 9, 9), (7, 1, 4), (8, 4, 5)] {
        term.accept(linked(job, start, end)).await.unwrap();
    }
    for id in 1..=2 {
        prove(&term, id, "proof".into()).await.unwrap();
    }
    let backup = rig.dir.path().join("backup");
    rig.forgetful().backup(&backup).await.unwrap();
    rig.replace(Vec::new());
    rig.restore(Some(&backup), 8).await.unwrap();

    let term = lead(&rig.forgetful(), "a", "").await;
    term.accept(linked(9, 1, 4)).await.unwrap();
    let mut in_doubt = Vec::new();
    for id in 3..=9 {
        let record = rig.forgetful().batch(QUEUE, id).await.unwrap().unwrap();
        in_doubt.extend(record.is_in_doubt().then_some(id));
        term.publish(QUEUE, id, "outcome".into(), id <= 4, false).await.unwrap();
    }
    assert_eq!(in_doubt, [7, 8]);
}

/// A body is deleted when its outcome is published, so that batch may well have been proven.
#[tokio::test]
async fn the_batches_behind_one_whose_body_a_restore_lacks_are_in_doubt() {
    both_ways::no_archive_since("an archive has that body");
    let rig = Rig::new().await;
    let observer = rig.forgetful();
    for job in 2..=3 {
        accept(&observer, job).await;
    }
    let bodies = || rig.store.scan("body/".into().."body0".into(), usize::MAX);
    let (mut old, second_body) = (rig.snapshot(), bodies().remove(1));
    old.retain(|entry| *entry != second_body);
    lead(&observer, "a", "").await.revoke("worker").await.unwrap();
    rig.replace(old);
    restore_as_advised(&rig, observer.bind(KEY).await).await;
    for (id, is_in_doubt) in [(1, Some(false)), (2, None), (3, Some(true))] {
        assert_eq!(observer.batch(QUEUE, id).await.unwrap().map(|batch| batch.is_in_doubt()), is_in_doubt);
    }
}

#[tokio::test]
async fn a_restore_that_has_ended_is_known_by_its_last_ids() {
    for has_backup in [true, false] {
        let rig = Rig::new().await;
        let (ledger, backup) = (rig.forgetful(), rig.dir.path().join("backup"));
        let was_restored_with = async |id| ledger.was_restored_with(&last_id(id)).await.unwrap();
        ledger.backup(&backup).await.unwrap();
        assert!(!was_restored_with(1).await);
        rig.replace(Vec::new());
        rig.restore(has_backup.then_some(&backup), 2).await.unwrap();
        assert_eq!([was_restored_with(2).await, was_restored_with(3).await], [true, false]);
    }
}
