//! What shows a loss outlasts whoever found it, and a fault of one copy halts nothing.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::rig::*;

/// Only coordinator 2 has a mark, which shows the ids up to 3. Every copy has gone back to id 1.
async fn gone_back_with_a_mark(mirrors: u8) -> (Rig, Arc<Disk>, Vec<Snapshot>) {
    let (mut rig, mark) = (Rig::new(mirrors).await, Disk::holding(Snapshot::new()));
    rig.options.mark = Some(mark.clone());
    rig.options.mark_name = "mark".into();
    rig.start(rig.listed - 1);
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    prove(&term, 1..=1).await;
    rig.whole().await;
    let old = rig.snapshots();
    prove(&term, 2..=3).await;
    rig.whole().await;
    let new = rig.snapshots();
    rig.put_back(&old);
    (rig, mark, new)
}

async fn assert_stays_halted(rig: &Rig, number: usize, last_id: BatchId) {
    sleep(Duration::from_secs(30)).await;
    assert!(rig.ledger(number).health().halt.is_some_and(|why| why.contains(&format!("--last-id {last_id}"))));
    assert!(rig.ledger(number).bid().await.is_err() && rig.ledger(number).fresh().await.is_err());
    let problem = admin::status(&rig.copies()).await.unwrap().problem.expect("the status fails");
    assert!(problem.contains(&format!("--last-id {last_id}")), "{problem}");
}

#[tokio::test(start_paused = true)]
async fn a_halt_outlasts_the_coordinator_that_found_it_and_ends_once_the_copies_are_back() {
    let (mut rig, _, new) = gone_back_with_a_mark(3).await;
    rig.start(2);
    rig.options.mark = None;
    (0..2).for_each(|number| drop(rig.start(number)));
    rig.halt(0).await;
    rig.stop(2);
    assert_stays_halted(&rig, 0, 3).await;
    rig.start_all();
    assert_stays_halted(&rig, 1, 3).await;
    assert!(admin::status(&Copies::new(rig.archive.clone()).with_pack_entries(4)).await.unwrap().problem.is_some());

    rig.put_back(&new[..1]);
    rig.start_all();
    let term = rig.lead(0).await;
    assert_proven(&term, 3).await;
    prove(&term, 4..=12).await;
    until("no evidence is left", async || rig.disks().all(|disk| disk.names("log/evidence").is_empty())).await;
}

#[tokio::test(start_paused = true)]
async fn evidence_that_is_damaged_in_every_copy_still_halts_the_ledger() {
    let (mut rig, ..) = gone_back_with_a_mark(1).await;
    rig.start_all();
    assert_stays_halted(&rig, 0, 3).await;
    rig.stop_all();
    rig.disks().for_each(|disk| disk.names("log/evidence").iter().for_each(|name| disk.ruin(name)));
    rig.options.mark = None;
    rig.start_all();
    assert_stays_halted(&rig, 0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_is_unreadable_damaged_or_missing_is_waited_for_and_not_overwritten() {
    let spoilers: [fn(&Disk); 3] = [
        |mark| mark.spoil(|_, _| Some(Spoil::Fail(Fault::Damaged))),
        |mark| mark.ruin("mark"),
        |mark| mark.objects.replace(Snapshot::new()),
    ];
    for spoil in spoilers {
        let (rig, mark, _) = gone_back_with_a_mark(1).await;
        let sound = mark.snapshot();
        spoil(&mark);
        let spoilt = mark.snapshot();
        rig.start_all();
        sleep(Duration::from_secs(30)).await;
        assert!(rig.ledger(0).bid().await.err().unwrap().to_string().contains("--mark-file"));
        assert_eq!(mark.snapshot(), spoilt);
        mark.heal();
        mark.objects.replace(sound);
        assert_stays_halted(&rig, 0, 3).await;
    }
}

/// Every copy was lost after id 5, and a restore has skipped only the ids up to 3. Returns what the copies held.
async fn restored_too_low() -> (Rig, Term, Vec<Snapshot>, Arc<Disk>) {
    let (rig, term) = Rig::led(3).await;
    let early = rig.back_up().await;
    prove(&term, 1..=5).await;
    let late = rig.back_up().await;
    rig.whole().await;
    let lost = rig.snapshots();
    rig.put_back(&vec![Snapshot::new(); 4]);
    let term = rig.restore(&[&early], wishes(3, None)).await.unwrap();
    rig.whole().await;
    (rig, term, lost, late)
}

#[tokio::test(start_paused = true)]
async fn ids_beyond_a_restore_halt_the_ledger_from_any_copy_until_the_next_restore() {
    for source in ["mirror", "archive", "backup"] {
        let (rig, _term, lost, late) = restored_too_low().await;
        match source {
            "mirror" => {
                rig.stop(2);
                rig.hosts[2].disk.objects.replace(lost[3].clone());
                rig.start(2);
            }
            "archive" => rig.archive.objects.replace(lost[0].clone()),
            _ => assert!(refusal(admin::add_abandoned(&rig.copies(), vec![late]).await).contains("--last-id 5")),
        }
        assert_stays_halted(&rig, 0, 5).await;
        rig.start_all();
        assert_stays_halted(&rig, 0, 5).await;
        rig.stop_all();
        assert!(refusal(rig.restore(&[], wishes(4, None)).await).contains("--last-id 5"));
        let term = rig.restore(&[], wishes(5, None)).await.unwrap();
        assert_eq!(save(&term, "next").await, Ok(Accepted::New(6)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_in_the_archives_place_serves_nobody_until_a_restore() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    let backup = rig.back_up().await;
    rig.put_back(&[backup.snapshot(), Snapshot::new()]);
    rig.start_all();
    sleep(Duration::from_secs(30)).await;
    assert!(rig.ledger(0).bid().await.err().unwrap().to_string().contains("it is a backup"));
    assert!(admin::status(&rig.copies()).await.map_or(true, |status| status.problem.is_some()));
    rig.stop_all();
    let term = rig.restore(&[], wishes(2, None)).await.unwrap();
    assert_eq!(save(&term, "next").await, Ok(Accepted::New(3)));
}

#[tokio::test(start_paused = true)]
async fn a_slot_with_a_bad_bit_in_its_name_halts_nothing() {
    for (mirrors, copy) in [(1, 0), (1, 1), (3, 0), (3, 2)] {
        let (rig, term) = Rig::led(mirrors).await;
        prove(&term, 1..=3).await;
        rig.whole().await;
        rig.stop_all();
        let disk = rig.disks().nth(copy).unwrap();
        let name = disk.names("log/").remove(0);
        disk.edit(|objects| {
            let object = objects.remove(&name).unwrap();
            objects.insert(format!("{}1000003", &name[..name.len() - 7]), object);
        });
        rig.start_all();
        let term = rig.lead(0).await;
        prove(&term, 4..=4).await;
        rig.whole().await;
        assert_eq!(rig.fresh(0).await.state().progress(QUEUE).last_published, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_first_search_halts_saves_nothing() {
    let (rig, _term, lost, _) = restored_too_low().await;
    rig.stop_all();
    // The archive keeps the restore's label, so only a search reads the old era.
    rig.archive.edit(|objects| *objects = lost[0].clone().into_iter().chain(objects.clone()).collect());
    rig.start_all();
    for _ in 0..100 {
        if let Ok(term) = rig.ledger(0).bid().await {
            panic!("a term began, and a batch got {:?}", save(&term, "retried").await);
        }
        sleep(Duration::from_millis(100)).await;
    }
    assert_stays_halted(&rig, 0, 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_fast_clocks_era_denies_no_id_of_the_next_restore_before_any_leader_has_searched() {
    let (rig, _term) = Rig::led(1).await;
    let backup = rig.back_up().await;
    rig.put_back(&[Snapshot::new(), Snapshot::new()]);
    let term = rig.restore(&[&backup], Wishes { now_ms: 9_000_000, ..wishes(0, None) }).await.unwrap();
    prove(&term, 1..=1).await;
    rig.whole().await;
    let stale = rig.hosts[0].disk.snapshot();
    rig.put_back(&[Snapshot::new(), Snapshot::new()]);
    let term = rig.restore(&[&backup], wishes(1, None)).await.unwrap();
    prove(&term, 2..=3).await;
    rig.whole().await;
    rig.put_back(&[rig.archive.snapshot(), stale]);
    rig.start_all();
    assert!(rig.ledger(0).fresh().await.is_err());
    assert_stays_halted(&rig, 0, 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_backup_that_an_earlier_release_took_in_halts_only_while_its_ids_are_still_to_come() {
    for last in [4, 5] {
        let (rig, term, _, late) = restored_too_low().await;
        prove(&term, 4..=last).await;
        rig.whole().await;
        rig.stop_all();
        refusal(admin::add_abandoned(&rig.stopped_copies().await, vec![late]).await);
        // That release set the entries aside, and wrote no evidence.
        rig.disks().for_each(|disk| disk.edit(|objects| objects.retain(|name, _| !name.contains("evidence"))));
        rig.start_all();
        let term = rig.lead(0).await;
        if last == 4 {
            assert_stays_halted(&rig, 0, 5).await;
        } else {
            sleep(Duration::from_secs(30)).await;
            prove(&term, 6..=6).await;
            assert_eq!(admin::status(&rig.copies()).await.unwrap().problem, None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backups_end_that_an_earlier_releases_restore_left_in_the_archive_stops_nothing() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    let mut backup = rig.back_up().await.snapshot();
    rig.put_back(&[backup.clone(), Snapshot::new()]);
    let _term = rig.restore(&[], wishes(1, None)).await.unwrap();
    rig.stop_all();
    rig.archive.edit(|objects| objects.extend(backup.remove_entry("chain/backup-end")));
    rig.start_all();
    prove(&rig.lead(0).await, 2..=2).await;
    assert_eq!(admin::status(&rig.copies()).await.unwrap().problem, None);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_history_that_served_nobody_halts_nothing_once_the_right_copies_are_back() {
    for (terms, first_back) in [(2, 0), (2, 1), (9, 0), (9, 1)] {
        let (rig, term) = Rig::led(1).await;
        prove(&term, 1..=1).await;
        rig.whole().await;
        let old = rig.snapshots();
        prove(&term, 2..=4).await;
        rig.whole().await;
        let right = rig.snapshots();
        rig.put_back(&old);
        for _ in 0..terms {
            rig.start_all();
            let _term = rig.lead(0).await;
            rig.whole().await;
        }
        for copy in [first_back, 1 - first_back] {
            rig.stop_all();
            rig.disks().nth(copy).unwrap().objects.replace(right[copy].clone());
            rig.start_all();
            sleep(Duration::from_secs(10)).await;
            assert_eq!(rig.ledger(0).health().halt.is_some(), copy == first_back, "{terms} terms, copy {copy}");
        }
        assert_proven(&rig.lead(0).await, 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_mark_file_is_a_new_one_unless_the_coordinator_has_written_it() {
    let (mut rig, empty) = (Rig::new(1).await, Snapshot::from([("mark".into(), "".into())]));
    let mark = Disk::holding(empty.clone());
    rig.options.mark = Some(mark.clone());
    rig.options.mark_name = "mark".into();
    rig.start_all();
    let _term = rig.lead(0).await;
    rig.whole().await;
    rig.stop_all();
    mark.objects.replace(empty);
    rig.start_all();
    sleep(Duration::from_secs(30)).await;
    assert!(rig.ledger(0).bid().await.err().unwrap().to_string().contains("--mark-file"));
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_halted_ledger_is_made_and_not_called_current() {
    let ((rig, ..), out) = (gone_back_with_a_mark(1).await, Arc::<Disk>::default());
    rig.start_all();
    assert_stays_halted(&rig, 0, 3).await;
    assert!(refusal(admin::backup(&rig.copies(), out.clone()).await).contains("halted"));
    assert_eq!(admin::check(out).await.unwrap().state().progress(QUEUE).last_published, 1);
}

#[tokio::test(start_paused = true)]
async fn a_late_backup_of_a_fast_clocks_era_halts_only_if_it_has_ids_that_were_not_skipped() {
    for skipped in [2, 1] {
        let (rig, _term) = Rig::led(1).await;
        let early = rig.back_up().await;
        rig.put_back(&[Snapshot::new(), Snapshot::new()]);
        let term = rig.restore(&[&early], Wishes { now_ms: 9_000_000, ..wishes(0, None) }).await.unwrap();
        prove(&term, 1..=2).await;
        let late = rig.back_up().await;
        rig.put_back(&[Snapshot::new(), Snapshot::new()]);
        let term = rig.restore(&[&early], wishes(skipped, None)).await.unwrap();
        rig.whole().await;
        let why = refusal(admin::add_abandoned(&rig.copies(), vec![late]).await);
        if skipped == 1 {
            assert_stays_halted(&rig, 0, 2).await;
        } else {
            sleep(Duration::from_secs(30)).await;
            prove(&term, 3..=3).await;
            assert!(why.contains("two histories"), "{why}");
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a proof stays lost")]
async fn proofs_beyond_too_low_a_last_id_return_after_the_next_restore() {
    let (rig, _term, _, late) = restored_too_low().await;
    refusal(admin::add_abandoned(&rig.copies(), vec![late.clone()]).await);
    rig.stop_all();
    let plan = admin::plan_restore(&rig.stopped_copies().await, vec![late.clone()], wishes(5, None)).await.unwrap();
    assert!(plan.to_string().contains("ids after 3 stay lost"), "{plan}");
    let term = rig.restore(&[&late], wishes(5, None)).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(outcome(&term.view(), 3).await, Some(Outcome::Proof(proof(3))));
    assert!(outcome(&term.view(), 5).await == Some(Outcome::Proof(proof(5))), "known issue: a proof stays lost");
}

/// Coordinator 2 has the mark of another ledger, which has more ids. It has halted the others, and has stopped.
async fn halted_by_a_wrong_mark() -> (Rig, Arc<Disk>) {
    let (_, mark, _) = gone_back_with_a_mark(1).await;
    let mut rig = Rig::stopped(3, 4);
    admin::init(&rig.copies(), LedgerId { made_ms: 2, random: 2 }, 3, None).await.unwrap();
    (0..2).for_each(|number| drop(rig.start(number)));
    rig.options.mark = Some(mark.clone());
    rig.options.mark_name = "mark".into();
    rig.start(2);
    assert_stays_halted(&rig, 0, 3).await;
    rig.stop(2);
    rig.options.mark = None;
    (rig, mark)
}

#[tokio::test(start_paused = true)]
async fn the_halt_for_another_ledgers_mark_says_how_to_disown_that() {
    let (rig, _) = halted_by_a_wrong_mark().await;
    assert!(rig.halt(0).await.contains("`chain/log/evidence`"));
    rig.disks().for_each(|disk| disk.edit(|all| all.retain(|name, _| !name.starts_with("chain/log/evidence/"))));
    add_queue(&rig.lead(0).await, QUEUE).await;
}

#[tokio::test(start_paused = true)]
async fn the_halt_for_another_ledgers_mark_ends_when_that_mark_is_taken_away() {
    let (rig, _) = halted_by_a_wrong_mark().await;
    rig.start(2);
    add_queue(&rig.lead(0).await, QUEUE).await;
    assert!(rig.disks().all(|disk| disk.names("log/evidence").is_empty()));
}

#[tokio::test(start_paused = true)]
async fn the_halt_for_another_ledgers_mark_outlasts_restarts_and_the_loss_of_that_marks_mount() {
    let (mut rig, mark) = halted_by_a_wrong_mark().await;
    (0..2).for_each(|number| drop(rig.start(number)));
    assert_stays_halted(&rig, 0, 3).await;
    rig.options.mark = Some(mark.clone());
    for is_mounted in [true, false] {
        mark.edit(|objects| objects.retain(|_, _| is_mounted));
        rig.start(2);
        assert_stays_halted(&rig, 0, 3).await;
    }
    rig.hosts[2].disk.edit(|objects| drop(objects.remove("has-mark")));
    add_queue(&rig.lead(0).await, QUEUE).await;
}

#[tokio::test(start_paused = true)]
async fn the_halt_for_an_earlier_versions_stray_files_ends_when_those_are_taken_away() {
    let mut rig = Rig::new(1).await;
    rig.options.earlier_ids = [(QUEUE.into(), 5)].into();
    rig.start_all();
    assert_stays_halted(&rig, 0, 5).await;
    rig.options.earlier_ids = LastIds::default();
    rig.start_all();
    add_queue(&rig.lead(0).await, QUEUE).await;
}
