//! Damage that comes while nothing reads: to pruned outcomes, to old entries of the log, and to the store's records.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use tutti_ledger::objects::{MemoryObjects, Objects, Space};
use tutti_ledger::store::{Transaction, only};
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

const SEGMENT_BYTES: u64 = 64 << 20;

/// A disk that checks what it reads, and on which every object counts as [`SEGMENT_BYTES`].
struct Disk {
    objects: Arc<MemoryObjects>,
    /// The objects whose reads fail, until they are written again.
    unreadable: Mutex<BTreeSet<String>>,
    /// How many objects fill half of it.
    room: AtomicU64,
}

struct Coordinator {
    ledger: Ledger,
    archive: Arc<Disk>,
    own: Arc<Disk>,
}

impl Disk {
    fn of(objects: Arc<MemoryObjects>) -> Arc<Self> {
        Arc::new(Self { objects, unreadable: Mutex::default(), room: 30.into() })
    }

    fn segments(&self) -> Vec<(String, Bytes)> {
        self.objects.all().clone().into_iter().filter(|(path, _)| path.contains("/outcomes/")).collect()
    }

    fn spoil(&self, path: &str, how: Spoil) {
        match how {
            Spoil::FlipBit => {
                let mut bytes = self.objects.all()[path].to_vec();
                bytes[100] ^= 1;
                self.objects.all().insert(path.into(), bytes.into());
            }
            Spoil::Delete => _ = self.objects.all().remove(path),
            Spoil::Unreadable => _ = self.unreadable.lock().unwrap().insert(path.into()),
        }
    }

    fn has(&self, segments: &[(String, Bytes)]) -> bool {
        self.segments() == segments && self.unreadable.lock().unwrap().is_empty()
    }
}

#[derive(Clone, Copy, Debug)]
enum Spoil {
    FlipBit,
    Delete,
    Unreadable,
}

const SPOILS: [Spoil; 3] = [Spoil::FlipBit, Spoil::Delete, Spoil::Unreadable];

impl Coordinator {
    fn of(site: &Site) -> Self {
        let (archive, own) = (Disk::of(site.objects.clone()), Disk::of(Arc::default()));
        let both = Archive::new(archive.clone(), "ARCHIVE", lost, is_proof).with_second_copies(own.clone(), "OWN");
        Self { ledger: site.without_archive().with_archive(both), archive, own }
    }

    fn scrub(&self) {
        tokio::spawn(self.ledger.clone().keep_pruned_outcomes());
    }

    /// Leads, and proves and prunes `count` batches.
    async fn prune(&self, count: BatchId) -> Term {
        let term = begin(&self.ledger).await;
        save_and_prove(&term, 1..=count).await;
        term.prune(QUEUE, count).await.unwrap();
        term
    }
}

fn proofs(count: BatchId) -> Vec<(BatchId, Bytes)> {
    (1..=count).map(|id| (id, proof(id))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_read_takes_a_pruned_outcome_from_its_second_copy_and_mends_the_archive() {
    for (kind, how) in KINDS.into_iter().flat_map(|kind| SPOILS.map(|how| (kind, how))) {
        let leader = Coordinator::of(&Site::new(kind));
        let _term = leader.prune(70).await;
        let sound = leader.archive.segments();
        leader.archive.spoil(&sound[0].0, how);
        assert_eq!(leader.ledger.outcomes_after(QUEUE, 0, 99).await, Ok(proofs(70)), "{how:?}");
        assert!(leader.archive.has(&sound), "{how:?}");
        assert_eq!(leader.ledger.archive_problem(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn an_outcome_that_has_lost_both_its_files_comes_back_from_the_log_but_not_from_another_history() {
    for is_own in [true, false] {
        let (site, other) = (Site::new(Kind::Replicated), Site::new(Kind::Replicated));
        let leader = Coordinator::of(&site);
        drop(begin(&leader.ledger).await);
        other.put_disks_back(site.disks());
        *other.objects.all() = site.archived();
        let _term = leader.prune(70).await;
        let sound = leader.archive.segments();
        if !is_own {
            let (_, term) = other.start().await;
            save(&term, 1).await;
            prove(&term, 1, proof(99)).await.unwrap();
            site.objects.all().extend(other.archived().into_iter().filter(|(path, _)| path.contains("/log/")));
        }
        leader.archive.spoil(&sound[0].0, Spoil::FlipBit);
        leader.own.spoil(&sound[0].0, Spoil::Delete);
        leader.scrub();
        until("an outcome is back", async || leader.ledger.outcome(QUEUE, 2).await == Ok(Some(proof(2)))).await;
        assert_eq!(leader.ledger.outcome(QUEUE, 1).await.ok(), is_own.then(|| Some(proof(1))));
        assert!(!is_own || leader.archive.has(&sound));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the log's copy does not come back")]
async fn a_pruned_outcome_that_has_lost_both_its_files_comes_back_from_the_log() {
    let site = Site::new(Kind::Lone);
    drop(Coordinator::of(&site).prune(70).await);
    site.put_disks_back(Vec::new());
    crate::restores::restore(&site, None, last_id(70)).await.unwrap();
    let leader = Coordinator::of(&site);
    let _term = begin(&leader.ledger).await;
    leader.archive.spoil(&leader.archive.segments()[0].0, Spoil::Delete);
    leader.scrub();
    tokio::time::sleep(LONG).await;
    let is_in_log = site.archived().values().any(|object| object.windows(8).any(|bytes| bytes == b"proof 33"));
    assert!(is_in_log);
    assert!(leader.ledger.outcome(QUEUE, 33).await.is_ok(), "known issue: the log's copy does not come back");
}

#[tokio::test(start_paused = true)]
async fn a_standby_copies_what_was_pruned_before_it_began_and_mends_either_copy_with_no_reader() {
    let site = Site::new(Kind::Replicated);
    let _term = Coordinator::of(&site).prune(200).await;
    let standby = Coordinator::of(&site);
    standby.scrub();
    let sound = standby.archive.segments();
    assert_eq!(sound.len(), 3);
    until("the standby has its copies", async || standby.own.has(&sound)).await;
    for (disk, how) in [&standby.archive, &standby.own].into_iter().flat_map(|disk| SPOILS.map(|how| (disk, how))) {
        disk.spoil(&sound[1].0, how);
        until(&format!("{how:?} is mended"), async || disk.has(&sound)).await;
    }
    until("no fault is named", async || standby.ledger.archive_problem().is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn outcomes_whose_every_copy_is_damaged_are_named_and_kept_as_they_are() {
    let leader = Coordinator::of(&Site::new(Kind::Lone));
    let _term = leader.prune(70).await;
    let has_outcome = |object: &Bytes| object.windows(6).any(|bytes| bytes == b"proof ");
    leader.archive.objects.all().retain(|path, object| !path.contains("/log/") || !has_outcome(object));
    leader.scrub();
    let (path, sound) = leader.archive.segments().remove(0);
    leader.archive.spoil(&path, Spoil::FlipBit);
    leader.own.spoil(&path, Spoil::FlipBit);
    let damaged = leader.archive.segments();
    until("it is named", async || leader.ledger.archive_problem().is_some_and(|it| it.contains("outcomes/"))).await;
    assert!(matches!(leader.ledger.outcome(QUEUE, 1).await, Err(Error::Archive(_))));
    assert!(leader.archive.has(&damaged) && leader.own.has(&damaged));
    leader.own.objects.all().insert(path, sound);
    until("it is no longer named", async || leader.ledger.archive_problem().is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn the_oldest_second_copies_give_way_on_a_short_disk_but_never_an_only_copy() {
    let leader = Coordinator::of(&Site::new(Kind::Lone));
    let term = leader.prune(200).await;
    let sound = leader.archive.segments();
    leader.archive.spoil(&sound[0].0, Spoil::FlipBit);
    leader.own.room.store(2, SeqCst);
    save_and_prove(&term, 201..=260).await;
    term.prune(QUEUE, 260).await.unwrap();
    assert_eq!(leader.ledger.last_pruned(QUEUE).await, Ok(256));
    assert_eq!(leader.own.segments(), [sound[0].clone(), leader.archive.segments().remove(3)]);
    assert_eq!(leader.ledger.outcomes_after(QUEUE, 0, 999).await, Ok(proofs(260)));

    leader.own.room.store(1, SeqCst);
    leader.scrub();
    let all = leader.archive.segments();
    let is_named = |it: String| it.contains("only copy") && it.contains("up to id 192");
    until("the status says so", async || leader.ledger.archive_problem().is_some_and(is_named)).await;
    assert!(leader.own.has(&all[3..]));
    tokio::time::sleep(LONG).await;
    assert!(leader.own.has(&all[3..]), "an older copy has pushed a newer one out");
    leader.own.room.store(30, SeqCst);
    until("all are back", async || leader.own.has(&all) && leader.ledger.archive_problem().is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn the_second_copies_fill_a_new_archive_and_their_outcomes_are_not_called_gone() {
    let site = Site::new(Kind::Lone);
    let leader = Coordinator::of(&site);
    drop(leader.prune(200).await);
    site.objects.all().clear();
    site.without_archive().forget_archive().await.unwrap();
    let _term = begin(&leader.ledger).await;
    leader.scrub();
    until("none is gone", async || leader.ledger.last_gone(QUEUE).await == Ok(0)).await;
    assert_eq!(site.restored().await.outcomes, proofs(200));
}

#[tokio::test(start_paused = true)]
async fn every_whole_segment_is_archived_long_before_it_is_pruned() {
    let site = Site::new(Kind::Lone);
    let term = begin(&site.process().0.keeping_outcomes(Some(256))).await;
    save_and_prove(&term, 1..=257).await;
    term.prune(QUEUE, 1).await.unwrap();
    assert_eq!(site.paths_in("outcomes/").len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_placeholder_never_replaces_an_archived_outcome_and_another_outcome_sets_it_aside() {
    for (later, served, set_aside) in [(lost(2), proof(2), 0), ("another".into(), "another".into(), 1)] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let (disks, archived) = (site.disks(), site.archived());
        save_and_prove(&term, 2..=70).await;
        term.prune(QUEUE, 70).await.unwrap();
        drop(term);
        // All goes back but the file of outcomes.
        site.put_disks_back(disks);
        site.objects.all().retain(|path, _| path.contains("/outcomes/"));
        site.objects.all().extend(archived);
        let (ledger, term) = site.start().await;
        save(&term, 2).await;
        term.publish(QUEUE, 2, later, false, false).await.unwrap();
        save_and_prove(&term, 3..=70).await;
        term.prune(QUEUE, 70).await.unwrap();
        assert_eq!(ledger.outcome(QUEUE, 2).await, Ok(Some(served)));
        assert_eq!(site.paths_in("set-aside/").len(), set_aside);
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_entry_that_cannot_be_read_is_made_needless_and_checkpoints_go_on() {
    for kind in KINDS {
        let site = Site::new(kind);
        let leader = Coordinator::of(&site);
        let term = begin(&leader.ledger).await;
        save_and_prove(&term, 1..=3).await;
        let entry = site.paths_in("log/").remove(3);
        leader.archive.spoil(&entry, Spoil::Unreadable);
        let is_named = |it: String| it.contains(entry.split_once('/').unwrap().1);
        until("it is named", async || leader.ledger.archive_problem().is_some_and(is_named)).await;
        until("it is mended", async || leader.ledger.archive_problem().is_none()).await;
        save_and_prove(&term, 4..=150).await;
        until("there is a checkpoint", async || !site.paths_in("checkpoints/").is_empty()).await;
        leader.archive.spoil(&entry, Spoil::Delete);
        assert_eq!(site.restored().await.outcomes, proofs(150));
    }
}

#[tokio::test(start_paused = true)]
async fn the_audit_puts_back_each_record_that_the_store_has_lost_or_damaged() {
    for (folder, is_deleted) in
        ["outcome/", "batch/", "request/", "revoked/", "queue/"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let site = Site::new(Kind::Replicated);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, 1..=3).await;
        term.revoke("thief").await.unwrap();
        let before = view(&ledger).await;
        let (key, _) = &site.disks().into_iter().find(|(key, _)| key.starts_with(folder)).unwrap();
        let writes = Transaction::default();
        site.store.apply(if is_deleted { writes.delete(only(key)) } else { writes.put(key, "damaged".into()) });
        let is_back = async || site.disks().iter().any(|(found, value)| found == key && value != "damaged");
        until(&format!("{key} is back"), is_back).await;
        assert_eq!(view(&ledger).await, before);
        assert_eq!(site.restored().await, before);
    }
}

#[async_trait]
impl Objects for Disk {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        if self.unreadable.lock().unwrap().contains(path) {
            return Err(io::Error::other("Input/output error"));
        }
        self.objects.get(path).await
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        self.objects.create(path, object).await
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        self.unreadable.lock().unwrap().remove(path);
        self.objects.put(path, object).await
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        self.objects.delete(path).await
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.objects.list(folder, after).await
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        self.objects.tops().await
    }

    async fn space(&self) -> io::Result<Space> {
        let total_bytes = 2 * self.room.load(SeqCst) * SEGMENT_BYTES;
        let used_bytes = self.objects.all().len() as u64 * SEGMENT_BYTES;
        Ok(Space { free_bytes: total_bytes.saturating_sub(used_bytes), total_bytes })
    }
}
