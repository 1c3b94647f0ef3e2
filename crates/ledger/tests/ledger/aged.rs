//! What a ledger costs does not grow with its age, and an old one still finds what it lacks.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::rig::*;

const PACKED: &str = "chain/packed";
const SECOND: Duration = Duration::from_secs(1);

/// An archive with about so many packs of four entries. A shorter one is the beginning of a longer one.
async fn archive_with(packs: u64, mirrors: u8) -> Snapshot {
    let archive = Arc::new(Memory::default());
    let start = Edit::Start { ledger: LEDGER, mirrors, old_slot: None };
    let mut founder = admin::Founder::begin(&Copies::new(archive.clone()).with_pack_entries(4), start).await.unwrap();
    for id in 1..=2 * packs + 2 {
        let hash = digest(format!("batch {id}").as_bytes());
        let (link, cancel, is_in_doubt) = Default::default();
        let (job, bytes, accepted_at_ms, sealed_at_ms, key_set) = (id, 1, 0, 0, 0);
        let batch =
            Batch { job, digest: hash, bytes, accepted_at_ms, sealed_at_ms, link, cancel, key_set, is_in_doubt };
        let (body, outcome) =
            (BodyRef { upload: UploadId { epoch: 0, number: id }, seal: hash }, Outcome::Proof(proof(id)));
        let (queue, tip) = (|| QUEUE.into(), Tip::default());
        for edit in [
            Edit::Accept { queue: queue(), id, batch, body, key: Some(hash), rewinds: false },
            Edit::Publish { queue: queue(), id, batch: batch.fingerprint(), outcome, is_late: false, tip },
            Edit::Drop { below: id + 1, spared: Vec::new() },
            Edit::Note,
        ] {
            founder.push(edit).await.unwrap();
        }
    }
    founder.finish().await.unwrap().label().await.unwrap();
    archive.snapshot()
}

/// A disk that was taken away when the ledger had so many packs.
async fn disk_with(packs: u64, mirrors: u8) -> Snapshot {
    let mut disk = archive_with(packs, mirrors).await;
    let closing_note = disk.keys().rfind(|name| name.contains("log/")).unwrap().clone();
    disk.remove(&closing_note);
    disk
}

/// A running cluster whose coordinators have each built a cache in a file, and looked at all their packs once.
struct Aged {
    rig: Rig,
    caches: tempfile::TempDir,
}

impl Aged {
    async fn new(packs: u64, mirrors: u8) -> (Aged, Term) {
        let mut aged = Aged { rig: Rig::stopped(mirrors, 4), caches: tempfile::tempdir().unwrap() };
        aged.rig.put_back(&vec![archive_with(packs, mirrors).await; 1 + usize::from(mirrors)]);
        aged.start_all();
        let term = aged.rig.lead(0).await;
        add_queue(&term, "other").await;
        sleep(15 * SECOND).await;
        (aged, term)
    }

    fn start(&mut self, number: usize) {
        self.rig.options.cache = Some(self.caches.path().join(number.to_string()));
        self.rig.start(number);
    }

    fn start_all(&mut self) {
        (0..self.rig.listed).for_each(|number| self.start(number));
    }

    /// The calls to all copies so far, and the bytes that those have read.
    fn cost(&self, backup: &Disk) -> [u64; 2] {
        let disks =
            self.rig.hosts.iter().flat_map(|host| [&*host.disk, &*host.archive]).chain([&*self.rig.archive, backup]);
        disks.fold([0; 2], |[calls, bytes], disk| {
            [calls + disk.calls.load(SeqCst), bytes + disk.bytes_read.load(SeqCst)]
        })
    }
}

async fn save_new(term: &Term) {
    let text = term.view().position().to_string();
    assert!(matches!(save_body(term, "other", &text, text.clone().into()).await, Ok(Accepted::New(_))));
}

/// Follows the ledger while `meanwhile` runs, which is shown whether the last round has succeeded.
async fn follow_while(rig: &Rig, out: &Arc<Disk>, meanwhile: impl AsyncFnOnce(&Cell<Option<bool>>)) {
    let (copies, is_whole) = (rig.copies(), Cell::new(None));
    let told = |view: Result<&View, &Error>| is_whole.set(Some(view.is_ok()));
    let following = async { admin::follow(&copies, out.clone(), SECOND, told).await };
    tokio::select! { biased; () = meanwhile(&is_whole) => {}, () = following => {} }
}

/// The calls and the bytes of each thing that a running cluster does, with what it does in the seconds after that.
async fn costs_at(packs: u64, is_restored: bool) -> BTreeMap<&'static str, [u64; 2]> {
    let ((mut aged, mut term), mut costs) = (Aged::new(packs, 3).await, BTreeMap::new());
    if is_restored {
        let last_ids = term.view().state().last_ids();
        let plan = admin::plan_restore(&aged.rig.copies(), Vec::new(), Wishes { last_ids, ..wishes(0, None) }).await;
        plan.unwrap().carry_out().await.unwrap();
        term = aged.rig.lead(0).await;
        sleep(30 * SECOND).await;
    }
    let backup = Disk::holding(aged.rig.archive.snapshot());
    backup.edit(|objects| drop(objects.insert("chain/backup-end".into(), Bytes::new())));
    follow_while(&aged.rig, &backup, async |is_whole| until("a round", async || is_whole.get() == Some(true)).await)
        .await;
    let mut before = aged.cost(&backup);
    let mut note = |aged: &Aged, what| {
        let now = aged.cost(&backup);
        costs.insert(what, [now[0] - before[0], now[1] - before[1]]);
        before = now;
    };
    save_new(&term).await;
    note(&aged, "a save");
    sleep(660 * SECOND).await;
    note(&aged, "eleven idle minutes");
    let status = admin::status(&aged.rig.copies()).await.unwrap();
    assert!(status.problem.is_none() && status.copies.iter().all(|copy| copy.problem.is_none()), "{status:?}");
    note(&aged, "a quick status");
    follow_while(&aged.rig, &backup, async |is_whole| {
        sleep(3 * SECOND).await;
        assert_eq!(is_whole.get(), Some(true));
    })
    .await;
    note(&aged, "a restart of a backup");
    drop(term);
    aged.rig.stop(0);
    let term = aged.rig.lead(1).await;
    save_new(&term).await;
    sleep(15 * SECOND).await;
    note(&aged, "a takeover");
    drop(term);
    aged.rig.stop_all();
    sleep(SECOND).await;
    aged.start_all();
    let term = aged.rig.lead(0).await;
    save_new(&term).await;
    sleep(15 * SECOND).await;
    note(&aged, "a start");
    costs
}

/// Ten packs are less than one round looks at, and so cost somewhat less than any greater number.
async fn assert_costs_do_not_grow(is_restored: bool) {
    let (young, old, oldest) =
        (costs_at(10, is_restored).await, costs_at(1_000, is_restored).await, costs_at(10_000, is_restored).await);
    println!("{young:?}\n{old:?}\n{oldest:?}");
    for (what, cost) in &oldest {
        let is_flat = (0..2).all(|nth| 4 * cost[nth] <= 5 * old[what][nth] && cost[nth] <= 4 * young[what][nth]);
        assert!(is_flat, "{what} takes {:?}, {:?} and {cost:?} calls and bytes", young[what], old[what]);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_that_a_running_cluster_does_costs_more_with_age() {
    assert_costs_do_not_grow(false).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_after_a_restore() {
    assert_costs_do_not_grow(true).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_delays_a_start_little_more_than_an_empty_one_and_blames_no_archive() {
    let (archive, mut times) = (archive_with(2_000, 1).await, Vec::new());
    for disk in [Snapshot::new(), disk_with(200, 1).await] {
        let rig = Rig::stopped(1, 4);
        rig.put_back(&[archive.clone(), disk]);
        rig.hosts[0].archive.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(300))));
        let (began, ledger) = (Instant::now(), rig.start(0));
        let watch = async {
            loop {
                assert!(ledger.health().warnings.iter().all(|it| !it.contains("stays behind")));
                sleep(SECOND).await;
            }
        };
        let term = tokio::select! { biased; term = rig.lead(0) => term, never = watch => never };
        times.push(began.elapsed());
        assert_eq!(outcome(&term.view(), 2_000).await, Some(Outcome::Proof(proof(2_000))));
    }
    assert!(times[1] < 3 * times[0], "{times:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the first save waits for every index")]
async fn with_every_disk_empty_a_first_save_takes_as_long_at_any_age() {
    let mut times = Vec::new();
    for packs in [10, 2_000] {
        let (rig, began) = (Rig::stopped(1, 4), Instant::now());
        rig.put_back(&[archive_with(packs, 1).await]);
        rig.hosts[0].archive.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(300))));
        rig.start_all();
        let term = rig.lead(0).await;
        add_queue(&term, "other").await;
        save_new(&term).await;
        times.push(began.elapsed());
    }
    assert!(times[1] < times[0] + 2 * SECOND, "known issue: the first save waits for every index: {times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_stays_far_behind_slows_no_takeover() {
    let (mut aged, term) = Aged::new(5_000, 3).await;
    drop(term);
    aged.rig.stop_all();
    aged.rig.hosts[2].disk.objects.replace(disk_with(10, 3).await);
    aged.rig.hosts[2].disk.spoil(|kind, _| (kind == Kind::Write).then(down));
    sleep(SECOND).await;
    let indexes = Arc::new(AtomicU64::new(0));
    for disk in aged.rig.hosts[..2].iter().flat_map(|host| [&host.disk, &host.archive]) {
        let indexes = indexes.clone();
        disk.spoil(move |_, name| {
            indexes.fetch_add(name.ends_with(".index").into(), SeqCst);
            None
        });
    }
    aged.start(0);
    aged.start(1);
    // The stale coordinator reaches no copy, so that only the others' reads are counted.
    aged.rig.hosts[2].archive.fail();
    aged.rig.listed = 0;
    aged.start(2);
    aged.rig.listed = 3;
    for number in [0, 1] {
        let term = aged.rig.lead(number).await;
        save_new(&term).await;
        term.resign().await;
    }
    assert!(indexes.load(SeqCst) < 500, "{indexes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_gap_among_old_packs_is_found_by_an_audit_at_once_and_mended_in_its_turn() {
    let (aged, _term) = Aged::new(300, 1).await;
    let rig = &aged.rig;
    for (copy, disk) in rig.disks().enumerate() {
        for nth in [0, 1, 201, 550] {
            let name = disk.names("packs/").remove(nth);
            assert!(disk.snapshot().contains_key(PACKED));
            disk.edit(|objects| drop(objects.remove(&name)));
            assert!(admin::audit(&rig.copies()).await.unwrap().copies[copy].problem.is_some(), "{name}");
            until("the pack", async || disk.objects.get(&name).await.unwrap().is_some()).await;
            sleep(SECOND).await;
        }
    }
    assert!(rig.ledger(0).health().warnings.is_empty());
}

/// The disk keeps its `chain/packed`, which speaks only for the packs of its own time.
#[tokio::test(start_paused = true)]
async fn the_quick_status_fails_until_an_old_or_an_empty_disk_has_every_pack() {
    let (young, _) = Aged::new(100, 1).await;
    let old = Snapshot::from_iter(
        disk_with(100, 1).await.into_iter().chain(young.rig.hosts[0].disk.snapshot().remove_entry(PACKED)),
    );
    assert!(old.contains_key(PACKED));
    let (mut aged, _) = Aged::new(400, 1).await;
    let name = aged.rig.archive.names("packs/").remove(2 * 130);
    for disk in [old, Snapshot::new()] {
        aged.rig.stop_all();
        aged.rig.hosts[0].disk.objects.replace(disk);
        let (failing, has_failed) = (name.clone(), Arc::new(AtomicBool::new(false)));
        let failed = has_failed.clone();
        aged.rig.hosts[0].disk.spoil(move |kind, name| {
            (kind == Kind::Write && name == failing).then(down).inspect(|_| failed.store(true, SeqCst))
        });
        sleep(SECOND).await;
        aged.start_all();
        let _term = aged.rig.lead(0).await;
        let is_whole = async || admin::status(&aged.rig.copies()).await.unwrap().copies[1].problem.is_none();
        until("the failed write", async || has_failed.load(SeqCst)).await;
        assert!(!is_whole().await);
        aged.rig.hosts[0].disk.heal();
        until("a whole mirror", is_whole).await;
        assert!(admin::audit(&aged.rig.copies()).await.unwrap().copies[1].problem.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_backup_follows_at_once_and_then_mends_its_old_packs_or_says_that_it_cannot() {
    let (aged, term) = Aged::new(300, 1).await;
    let (rig, backup) = (&aged.rig, aged.rig.back_up().await);
    let (sound, names) = (backup.snapshot(), [7, 300].map(|nth| backup.names("packs/").remove(nth)));
    names.iter().for_each(|name| backup.ruin(name));
    rig.disks().for_each(|disk| disk.ruin(&names[1]));
    backup.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(30))));
    save_new(&term).await;
    let (began, last) = (Instant::now(), term.view().position());
    follow_while(rig, &backup, async |is_whole| {
        until("the new entry", async || {
            backup.names("log/").iter().any(|it| it.ends_with(&format!("{:016}", last.slot)))
        })
        .await;
        assert!(began.elapsed() < 2 * SECOND, "{:?}", began.elapsed());
        sleep(100 * SECOND).await;
        assert!(backup.snapshot()[&names[0]] == sound[&names[0]] && is_whole.get() == Some(false));
        rig.archive.objects.put(&names[1], sound[&names[1]].clone()).await.unwrap();
        until("a whole backup", async || is_whole.get() == Some(true)).await;
        assert_eq!(backup.snapshot()[&names[1]], sound[&names[1]]);
    })
    .await;
}

/// The archive's link carries one pack in 12 s.
#[tokio::test(start_paused = true)]
async fn a_mirror_is_filled_through_a_link_that_is_slow_for_one_pack() {
    let rig = Rig::stopped(1, 4);
    rig.put_back(&[archive_with(30, 1).await]);
    let free_at = parking_lot::Mutex::new(Instant::now());
    rig.hosts[0].archive.spoil(move |kind, name| {
        (kind == Kind::Read && name.ends_with(".entries")).then(|| {
            let mut free_at = free_at.lock();
            *free_at = Instant::now().max(*free_at) + 12 * SECOND;
            Spoil::Slow(*free_at - Instant::now())
        })
    });
    let began = Instant::now();
    rig.start_all();
    until("every pack", async || rig.hosts[0].disk.names("packs/") == rig.archive.names("packs/")).await;
    assert!(began.elapsed() < 40 * 12 * SECOND, "{:?}", began.elapsed());
}

/// The mirror was killed while it caught up: it has its old log, and one pack from far beyond that.
#[tokio::test(start_paused = true)]
async fn a_restore_finds_a_pack_that_lies_far_from_all_others() {
    let (rig, mut disk, later) = (Rig::stopped(1, 4), disk_with(2_500, 1).await, archive_with(4_000, 1).await);
    disk.extend(later.into_iter().filter(|(name, _)| name.contains(&format!("packs/{:016}/{:016}", 0, 4 * 3_900))));
    rig.put_back(&[Snapshot::new(), disk]);
    let copies = rig.stopped_copies().await;
    let why = refusal(admin::plan_restore(&copies, Vec::new(), wishes(5_002, None)).await);
    assert!(why.contains("at least --last-id 7802"), "{why}");
}
