//! A store that goes back, under coordinators that remember more or less of it.

mod common;

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::*;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tutti_ledger::store::{Key, MemoryStore, Transaction};
use tutti_ledger::{
    Accepted, BackupError, Cancellation, Error, Ledger, MarkSigner, NewBatch, Options, Progress, StateTransition,
};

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
        rig.old = rig.store.scan("a".into().."z".into(), usize::MAX);
        rig
    }

    fn forgetful(&self) -> Ledger {
        Ledger::new(self.store.clone(), Options { takeover_after: None, ..Options::default() })
    }

    /// A new process of the coordinator that has a disk.
    fn restarted(&self) -> Ledger {
        self.forgetful().with_mark_file(&self.dir.path().join("mark"), KEY)
    }

    fn replace(&self, puts: Vec<(Key, Bytes)>) {
        self.store.apply(Transaction::default().delete("a".into().."z".into()));
        self.store.apply(Transaction { puts, ..Transaction::default() });
    }

    fn go_back(&self) {
        self.replace(self.old.clone());
    }

    async fn restore(&self, backup: Option<&Path>, id: u64) -> Result<(), BackupError> {
        self.forgetful().restore(backup, &last_id(id), |_| "lost".into()).await.map(drop)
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
async fn a_witness_deposes_a_forgetful_leader_and_the_best_witness_names_the_id() {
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
    rig.old = rig.store.scan("a".into().."z".into(), usize::MAX);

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
    rig.forgetful().restore(Some(&backup), &halt.last_ids, |_| "lost".into()).await.unwrap();

    let term = rig.restarted().campaign("a", "").await;
    term.change_queue("other", add(keys("k"))).await.unwrap();
    assert_eq!(term.accept(batch_for("other", 3, 10, None)).await, Ok(Accepted::New(2)));
}

#[tokio::test]
async fn a_mark_that_has_waited_for_a_slow_disk_is_still_saved() {
    let rig = Rig::new().await;
    let term = rig.restarted().campaign("a", "").await;
    let is_marked = async |id| {
        let empty = Ledger::new(Arc::new(MemoryStore::default()), Options::default());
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
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    for job in 2..=3 {
        term.accept(batch(job, 10, None)).await.unwrap();
    }
    std::fs::rename(pipe, &moved).unwrap();
    let _other_end = std::fs::File::options().read(true).write(true).open(moved).unwrap();
    timeout(Duration::from_secs(30), marked(3)).await.expect("the latest mark reaches the disk");
}

const SECRET: [u8; 32] = [2; 32];

async fn signer(ledger: &Ledger) -> MarkSigner {
    ledger.bind(KEY).await.unwrap();
    ledger.mark_signer(SECRET).await.unwrap()
}

/// As a coordinator of a replicated ledger has it.
async fn last_ids_signer(ledger: &Ledger) -> MarkSigner {
    let _ = ledger.bind(KEY).await;
    ledger.last_ids_signer(SECRET, watch::channel(ledger.identity().await.ok()).1)
}

#[tokio::test]
async fn a_signed_mark_halts_a_ledger_that_has_gone_back_with_its_own_mark() {
    let rig = Rig::new().await;
    let (ledger, backup) = (rig.forgetful(), rig.dir.path().join("backup"));
    let first = signer(&ledger).await;
    let earlier = first.next(None).await;
    let (later, _) = tokio::join!(first.next(Some(&earlier)), accept(&ledger, 2));
    assert_eq!((first.check(&earlier).await, first.check(&later).await), (Ok(()), Ok(())));

    rig.go_back();
    let second = signer(&rig.forgetful()).await;
    for at in 0..later.len() {
        let mut forged = later.to_vec();
        forged[at] ^= 1;
        assert_eq!(second.check(&forged.into()).await, Ok(()));
    }
    assert_eq!(rig.forgetful().mark_signer([3; 32]).await.unwrap().check(&later).await, Ok(()));
    assert_halted(second.check(&later).await, "change 3 was saved", 2);
    assert_halted(rig.forgetful().bind(KEY).await, "change 3 was saved", 2);

    rig.forgetful().backup(&backup).await.unwrap();
    rig.restore(Some(&backup), 2).await.unwrap();
    assert_eq!(signer(&rig.forgetful()).await.check(&later).await, Ok(()));
}

#[tokio::test]
async fn an_earlier_ledgers_signed_mark_halts_one_that_has_not_skipped_its_ids() {
    let rig = Rig::new().await;
    accept(&rig.forgetful(), 2).await;
    let mark = signer(&rig.forgetful()).await.next(None).await;

    rig.replace(Vec::new());
    assert_halted(signer(&rig.forgetful()).await.check(&mark).await, "it is new", 2);
    rig.replace(Vec::new());
    rig.restore(None, 1).await.unwrap();
    assert_halted(signer(&rig.forgetful()).await.check(&mark).await, "it is new", 2);
    rig.replace(Vec::new());
    rig.restore(None, 2).await.unwrap();
    assert_eq!(signer(&rig.forgetful()).await.check(&mark).await, Ok(()));

    rig.replace(Vec::new());
    let too_soon = signer(&rig.forgetful()).await;
    for job in 1..=3 {
        accept(&rig.forgetful(), job).await;
    }
    assert_halted(too_soon.check(&mark).await, "it is new", 3);
}

#[tokio::test]
async fn a_ledger_in_use_yields_to_a_newer_one_only_if_that_was_restored_and_went_further() {
    let (first, newer) = (Rig::new().await, Rig::new().await);
    accept(&first.forgetful(), 2).await;
    let in_use = signer(&first.forgetful()).await;
    sleep(Duration::from_millis(2)).await; // A ledger's age is in milliseconds.

    newer.replace(Vec::new());
    let by_mistake = newer.forgetful();
    let its_signer = signer(&by_mistake).await;
    for job in 1..=3 {
        accept(&by_mistake, job).await;
    }
    assert_eq!(in_use.check(&its_signer.next(None).await).await, Ok(()));

    let mark_after_restore = async |last_id| {
        newer.replace(Vec::new());
        newer.restore(None, last_id).await.unwrap();
        signer(&newer.forgetful()).await.next(None).await
    };
    assert_eq!(in_use.check(&mark_after_restore(2).await).await, Ok(()));
    assert_halted(in_use.check(&mark_after_restore(3).await).await, "gave out id 3", 3);
}

#[tokio::test]
async fn signed_last_ids_halt_a_new_ledger_once_and_no_ledger_that_has_them() {
    let rig = Rig::new().await;
    let (ledger, backup) = (rig.forgetful(), rig.dir.path().join("backup"));
    accept(&ledger, 2).await;
    ledger.backup(&backup).await.unwrap();
    let mark = last_ids_signer(&ledger).await.next(None).await;
    let check = async || last_ids_signer(&rig.forgetful()).await.check(&mark).await;
    assert_eq!(check().await, Ok(()));

    rig.replace(Vec::new());
    rig.forgetful().bind(KEY).await.unwrap();
    assert_halted(check().await, "it is new", 2);
    let halted = rig.store.scan("a".into().."z".into(), usize::MAX);
    assert_halted(check().await, "it is new", 2);
    assert_eq!(
        rig.store.scan("a".into().."z".into(), usize::MAX),
        halted,
        "workers that dial again disturb no restore"
    );

    rig.restore(Some(&backup), 2).await.unwrap();
    assert_eq!(check().await, Ok(()));
}

#[tokio::test]
async fn signed_last_ids_halt_a_ledger_in_use_that_has_gone_back_and_no_other() {
    let other = Rig::new().await;
    sleep(Duration::from_millis(2)).await; // A ledger's age is in milliseconds.
    let rig = Rig::new().await;
    let backup = rig.dir.path().join("backup");
    let mark_of = async |rig: &Rig| last_ids_signer(&rig.forgetful()).await.next(None).await;
    let check = async |rig: &Rig, mark| last_ids_signer(&rig.forgetful()).await.check(mark).await;
    let lagging = last_ids_signer(&rig.forgetful()).await;
    accept(&rig.forgetful(), 2).await;
    let mark = mark_of(&rig).await;
    assert_eq!((lagging.check(&mark).await, check(&other, &mark).await), (Ok(()), Ok(())));

    rig.forgetful().backup(&backup).await.unwrap();
    other.replace(Vec::new());
    other.restore(Some(&backup), 9).await.unwrap();
    let of_a_trial_restore = mark_of(&other).await;
    assert_eq!(check(&rig, &of_a_trial_restore).await, Ok(()));

    rig.go_back();
    assert_halted(check(&rig, &mark).await, "change 3 was saved", 2);
    rig.restore(Some(&backup), 2).await.unwrap();
    assert_eq!(check(&rig, &mark).await, Ok(()));
}

#[tokio::test]
async fn signed_last_ids_halt_a_new_ledger_that_has_begun_to_give_them_out_again() {
    for last_reused in [1, 3] {
        let rig = Rig::new().await;
        accept(&rig.forgetful(), 2).await;
        let mark = last_ids_signer(&rig.forgetful()).await.next(None).await;
        sleep(Duration::from_millis(2)).await; // A ledger's age is in milliseconds.
        rig.replace(Vec::new());
        rig.forgetful().bind(KEY).await.unwrap();
        for job in 1..=last_reused {
            accept(&rig.forgetful(), job).await;
        }

        let check = async || last_ids_signer(&rig.forgetful()).await.check(&mark).await;
        assert_halted(check().await, "it is new", last_reused.max(2));
        restore_as_advised(&rig, check().await).await;
        assert_eq!(check().await, Ok(()));
    }
}

#[tokio::test]
async fn signed_last_ids_halt_a_ledger_from_before_a_restore_that_has_given_out_ids() {
    for has_backup in [true, false] {
        let (rig, restored) = (Rig::new().await, Rig::new().await);
        let backup = rig.dir.path().join("backup");
        rig.forgetful().backup(&backup).await.unwrap();
        restored.replace(Vec::new());
        restored.restore(has_backup.then_some(&backup), 1).await.unwrap();
        restored.forgetful().bind(KEY).await.unwrap();
        assert_eq!(accept(&restored.forgetful(), 2).await, Accepted::New(2));
        let mark = last_ids_signer(&restored.forgetful()).await.next(None).await;

        let check = async || last_ids_signer(&rig.forgetful()).await.check(&mark).await;
        assert_halted(check().await, "from before the last restore", 2);
        restore_as_advised(&rig, check().await).await;
        assert_eq!(check().await, Ok(()));
    }
}

#[tokio::test]
async fn signed_last_ids_halt_a_ledger_that_has_gone_back_and_grown_past_them() {
    let rig = Rig::new().await;
    assert_eq!(accept(&rig.forgetful(), 2).await, Accepted::New(2));
    let mark = last_ids_signer(&rig.forgetful()).await.next(None).await;
    rig.go_back();
    assert_halted_after_reuse(&rig, &mark).await;
}

#[tokio::test]
async fn signed_last_ids_halt_a_ledger_from_before_a_restore_that_has_grown_past_them() {
    let rig = Rig::new().await;
    let backup = rig.dir.path().join("backup");
    rig.forgetful().backup(&backup).await.unwrap();
    rig.replace(Vec::new());
    rig.restore(Some(&backup), 1).await.unwrap();
    assert_eq!(accept(&rig.forgetful(), 2).await, Accepted::New(2));
    let mark = last_ids_signer(&rig.forgetful()).await.next(None).await;
    rig.go_back();
    assert_halted_after_reuse(&rig, &mark).await;
}

/// Coordinators that remember nothing give out id 2 again, and then id 3. Only then does a worker bring its `mark` of id 2.
async fn assert_halted_after_reuse(rig: &Rig, mark: &Bytes) {
    for id in 2..=3 {
        assert_eq!(accept(&rig.forgetful(), 10 + id).await, Accepted::New(id));
    }
    let answer = last_ids_signer(&rig.forgetful()).await.check(mark).await;
    assert_halted(answer, "", 3);
    restore_as_advised(rig, rig.forgetful().bind(KEY).await).await;
    assert_eq!(last_ids_signer(&rig.forgetful()).await.check(mark).await, Ok(()));
}

/// A restore with no backup gives the ledger a new id, and one from a backup gives it that backup's id again.
#[tokio::test]
async fn signed_last_ids_halt_a_ledger_that_was_restored_without_them_and_has_grown_past_them() {
    for had_backup in [true, false] {
        let rig = Rig::new().await;
        let backup = rig.dir.path().join("backup");
        rig.forgetful().backup(&backup).await.unwrap();
        sleep(Duration::from_millis(2)).await; // A ledger's age and a restore's epoch are in milliseconds.
        rig.replace(Vec::new());
        rig.restore(had_backup.then_some(&backup), 1).await.unwrap();
        rig.forgetful().bind(KEY).await.unwrap();
        assert_eq!(accept(&rig.forgetful(), 2).await, Accepted::New(2));
        let mark = last_ids_signer(&rig.forgetful()).await.next(None).await;
        sleep(Duration::from_millis(2)).await;
        rig.replace(Vec::new());
        rig.restore(Some(&backup), 1).await.unwrap();
        assert_halted_after_reuse(&rig, &mark).await;
    }
}

/// The first restore's clock is fast, so the second looks like an earlier one.
#[tokio::test]
async fn signed_last_ids_halt_no_ledger_whose_restore_has_skipped_them() {
    let rig = Rig::new().await;
    let (backup, lagging) = (rig.dir.path().join("backup"), last_ids_signer(&rig.forgetful()).await);
    rig.forgetful().backup(&backup).await.unwrap();
    restore_with_a_fast_clock(&rig, &backup).await;
    accept(&rig.forgetful(), 2).await;
    let mark = last_ids_signer(&rig.forgetful()).await.next(None).await;

    rig.replace(Vec::new());
    rig.restore(Some(&backup), 2).await.unwrap();
    accept(&rig.forgetful(), 3).await;
    for signer in [lagging, last_ids_signer(&rig.forgetful()).await] {
        assert_eq!(signer.check(&mark).await, Ok(()));
    }
}

#[tokio::test]
async fn signed_last_ids_halt_no_ledger_that_has_only_grown_and_been_pruned_since() {
    let rig = Rig::new().await;
    let mark = last_ids_signer(&rig.forgetful()).await.next(None).await;
    accept(&rig.forgetful(), 2).await;
    let term = rig.forgetful().campaign("a", "").await;
    for id in 1..=2 {
        prove(&term, id, "proof".into()).await.unwrap();
    }
    term.prune(QUEUE, 1).await.unwrap();
    // As happens to all but the last 30,000.
    let dropped = Transaction::default().delete("revision/".into().."revision/0000000000000004".into());
    for change in [Transaction::default(), dropped] {
        rig.store.apply(change);
        assert_eq!(last_ids_signer(&rig.forgetful()).await.check(&mark).await, Ok(()));
    }
}

/// Until then only the original's mark would halt an old copy of the original.
#[tokio::test(start_paused = true)]
async fn a_restored_ledger_replaces_no_signed_last_ids_until_it_has_given_out_an_id() {
    let rig = Rig::new().await;
    let backup = rig.dir.path().join("backup");
    accept(&rig.forgetful(), 2).await;
    rig.forgetful().backup(&backup).await.unwrap();
    let kept = last_ids_signer(&rig.forgetful()).await.first(None).await;
    rig.replace(Vec::new());
    rig.restore(Some(&backup), 9).await.unwrap();

    let ledger = rig.forgetful();
    let signer = last_ids_signer(&ledger).await;
    let replaces = async || {
        let long = Duration::from_secs(60);
        [timeout(long, signer.first(Some(&kept))).await.is_ok(), timeout(long, signer.next(Some(&kept))).await.is_ok()]
    };
    signer.first(None).await;
    assert_eq!(replaces().await, [false; 2]);
    accept(&ledger, 10).await;
    assert_eq!(replaces().await, [true; 2]);
}

/// A restore with no backup gives the ledger a new id, of which a standby learns only after its mark has moved.
#[tokio::test(start_paused = true)]
async fn last_ids_are_not_signed_in_the_name_of_the_ledger_before_a_restore() {
    let rig = Rig::new().await;
    let standby = rig.forgetful();
    let identity = watch::Sender::new(standby.identity().await.ok());
    let signer = standby.last_ids_signer(SECRET, identity.subscribe());
    std::thread::sleep(Duration::from_millis(2)); // A ledger's age is in milliseconds.
    rig.replace(Vec::new());
    rig.restore(None, 1).await.unwrap();
    rig.forgetful().bind(KEY).await.unwrap();
    accept(&rig.forgetful(), 2).await;

    standby.bind(KEY).await.unwrap();
    let learn = async {
        sleep(Duration::from_secs(1)).await;
        identity.send_replace(standby.identity().await.ok());
    };
    let (mark, ()) = tokio::join!(signer.next(None), learn);
    assert_eq!(signer.check(&mark).await, Ok(()));
}

/// A ledger keeps its last 30,000 revisions.
#[tokio::test]
async fn a_lost_cancel_is_noticed_however_far_the_ledger_has_grown_since() {
    for is_lost in [false, true] {
        let rig = Rig::new().await;
        let witness = rig.forgetful();
        witness.campaign("a", "").await.cancel(QUEUE, 1).await.unwrap();
        if is_lost {
            rig.go_back();
        }
        let term = rig.forgetful().campaign("a", "").await;
        for _ in 0..30_010 {
            term.revoke("worker").await.unwrap();
        }
        assert_eq!(matches!(witness.progress(QUEUE).await, Err(Error::WentBack(_))), is_lost);
    }
}

/// Does as the message of a halt says.
async fn restore_as_advised(rig: &Rig, answer: Result<(), Error>) {
    let Err(Error::WentBack(halt)) = answer else { panic!("{answer:?}") };
    let backup = tempfile::NamedTempFile::new().unwrap();
    rig.forgetful().backup(backup.path()).await.unwrap();
    rig.forgetful().restore(Some(backup.path()), &halt.last_ids, |_| "lost".into()).await.unwrap();
}

async fn restore_with_a_fast_clock(rig: &Rig, backup: &Path) {
    // A restore's epoch is its clock, unless it finds a higher one. This is a vacant seat with a very high one.
    let seal = |bytes: Vec<u8>| Bytes::from([&bytes, &tutti_ledger::digest(&bytes)[..8]].concat());
    let [seat, restoring] = [postcard::to_stdvec(&(0u8, 1u64 << 50)).unwrap(), vec![0]].map(seal);
    rig.replace(vec![("seat".into(), seat), ("binding".into(), restoring)]);
    rig.restore(Some(backup), 1).await.unwrap();
}

#[tokio::test]
async fn a_signed_mark_from_a_restore_with_a_fast_clock_halts_a_ledger_only_once() {
    let rig = Rig::new().await;
    let backup = rig.dir.path().join("backup");
    rig.forgetful().backup(&backup).await.unwrap();
    restore_with_a_fast_clock(&rig, &backup).await;
    let mark = signer(&rig.forgetful()).await.next(None).await;

    rig.replace(Vec::new());
    rig.restore(Some(&backup), 1).await.unwrap();
    restore_as_advised(&rig, signer(&rig.forgetful()).await.check(&mark).await).await;
    assert_eq!(signer(&rig.forgetful()).await.check(&mark).await, Ok(()));
}

#[tokio::test]
async fn a_queue_with_damaged_progress_does_not_make_its_ledger_look_new() {
    let rig = Rig::new().await;
    let ledger = rig.forgetful();
    accept(&ledger, 2).await;
    let mark = last_ids_signer(&ledger).await.next(None).await;
    rig.store.apply(Transaction::default().put("progress/queue/default", "damaged".into()));
    assert_eq!(last_ids_signer(&rig.forgetful()).await.check(&mark).await, Ok(()));
}

/// A hostile worker keeps every mark that it was ever sent.
#[tokio::test]
async fn no_mark_of_its_own_past_halts_a_sound_ledger() {
    let (rig, mut marks) = (Rig::new().await, Vec::new());
    let backup = rig.dir.path().join("backup");
    for (id, has_backup) in (2..).zip([true, false, true, true, false, false, true]) {
        let ledger = rig.forgetful();
        let signers = [signer(&ledger).await, last_ids_signer(&ledger).await];
        let mut replay_all = async || {
            for signer in &signers {
                marks.push(signer.next(None).await);
                for mark in &marks {
                    assert_eq!(signer.check(mark).await, Ok(()));
                }
            }
        };
        replay_all().await;
        assert_eq!(accept(&ledger, id).await, Accepted::New(id));
        replay_all().await;
        // Each restore is from the first backup or from none, so the ledger's identity goes to and fro.
        if !backup.exists() {
            ledger.backup(&backup).await.unwrap();
        }
        rig.replace(Vec::new());
        rig.restore(has_backup.then_some(&backup), id).await.unwrap();
    }
}

#[tokio::test]
async fn a_cancel_knows_the_restored_ids_of_a_queue_that_is_not_yet_added() {
    let rig = Rig::new().await;
    rig.replace(Vec::new());
    rig.restore(None, 2).await.unwrap();
    let term = rig.forgetful().campaign("a", "").await;
    assert_eq!(term.cancel(QUEUE, 2).await, Ok(Cancellation::HasOutcome));
    assert_eq!(term.cancel(QUEUE, 3).await, Err(Error::NoSuchQueue(QUEUE.into())));
}

#[tokio::test]
async fn a_halted_ledger_gives_no_id_for_a_repeated_idempotency_key() {
    let rig = Rig::new().await;
    let ledger = rig.forgetful();
    lead(&ledger, "a", "").await.accept(batch(2, 10, Some("k"))).await.unwrap();
    let old = rig.store.scan("a".into().."z".into(), usize::MAX);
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
    let rig = Rig::new().await;
    let witness = rig.forgetful();
    for job in 2..=3 {
        accept(&witness, job).await;
    }
    let bodies = || rig.store.scan("body/".into().."body0".into(), usize::MAX);
    let (mut old, second_body) = (rig.store.scan("a".into().."z".into(), usize::MAX), bodies().remove(1));
    old.retain(|entry| *entry != second_body);
    lead(&witness, "a", "").await.revoke("worker").await.unwrap();
    rig.replace(old);
    restore_as_advised(&rig, witness.bind(KEY).await).await;
    for (id, is_in_doubt) in [(1, Some(false)), (2, None), (3, Some(true))] {
        assert_eq!(witness.batch(QUEUE, id).await.unwrap().map(|batch| batch.is_in_doubt()), is_in_doubt);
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
