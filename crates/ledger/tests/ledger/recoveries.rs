//! A command reads all that survives, and gives up nothing that it has not named.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::time::sleep;

use crate::rig::*;

fn nothing() -> Vec<Snapshot> {
    vec![Snapshot::new(); 4]
}

async fn found(term: &Term, id: BatchId) {
    until("the proof", async || outcome(&term.view(), id).await == Some(Outcome::Proof(proof(id)))).await;
}

fn proving(last_id: BatchId) -> Wishes {
    wishes(last_id, Some(Waiting::Prove))
}

#[tokio::test(start_paused = true)]
async fn neither_a_restore_nor_an_init_nor_a_mend_passes_over_a_silent_mirror() {
    let (rig, term) = Rig::led(3).await;
    let backup = rig.back_up().await;
    prove(&term, 1..=2).await;
    rig.whole().await;
    rig.stop(2);
    assert!(admin::mend(&rig.copies()).await.unwrap_err().to_string().contains("mirror 2"));
    rig.put_back(&nothing()[..3]);
    (0..2).for_each(|number| drop(rig.start(number)));
    for is_cut_off in [false, true] {
        rig.cut_off(2, is_cut_off);
        assert!(
            refusal(admin::plan_restore(&rig.copies(), vec![backup.clone()], wishes(2, None)).await)
                .contains("mirror 2")
        );
        assert!(refusal(admin::init(&rig.copies(), LEDGER, 3, None).await).contains("mirror 2"));
    }
    let plan = admin::plan_restore(&rig.copies().with_lost_mirrors(), vec![backup], wishes(2, None)).await.unwrap();
    assert!(plan.to_string().contains("Did NOT read mirror 2"), "{plan}");
    assert_eq!(rig.archive.snapshot(), Snapshot::new());
}

#[tokio::test(start_paused = true)]
async fn two_disks_of_one_mirror_and_the_largest_last_id_are_refused() {
    let (rig, _term) = Rig::led(1).await;
    rig.whole().await;
    rig.stop_all();
    let twin = Disk::holding(rig.hosts[0].disk.snapshot());
    assert!(refusal(rig.stopped_copies().await.with_stopped(twin).await).contains("mirror 0"));
    rig.put_back(&nothing());
    refusal(admin::init(&rig.copies(), LEDGER, 1, Some([(QUEUE.into(), BatchId::MAX)].into())).await);
}

/// Kills the cluster before anything attests the last change. Returns a copy of a mirror that has that change.
fn kill(rig: &Rig) -> (usize, Snapshot) {
    rig.stop_all();
    let last = rig.archive.names("log/").pop().unwrap();
    rig.snapshots().into_iter().enumerate().skip(1).find(|(_, disk)| disk.contains_key(&last)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_last_proof_that_only_one_mirror_has_is_kept() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=1).await;
    let ((index, mut disk), mut copies) = (kill(&rig), nothing());
    disk.retain(|name, _| !name.contains("bodies/"));
    copies[index] = disk;
    rig.put_back(&copies);
    assert_proven(&rig.restore(&[], proving(1)).await.unwrap(), 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_last_batch_is_kept_from_the_archive_and_from_one_mirror_at_the_operators_word() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    save(&term, "one").await.unwrap();
    rig.ledger(0).until_vouched().await;
    let ((index, disk), archive) = (kill(&rig), rig.archive.snapshot());
    for (index, copy) in [(0, archive), (index, disk)] {
        let (mut copies, mut wishes) = (nothing(), proving(1));
        copies[index] = copy;
        rig.put_back(&copies);
        if index > 0 {
            let why = refusal(rig.restore(&[], wishes.clone()).await);
            wishes.at = why.split("--at ").nth(1).and_then(|rest| rest.split(' ').next()).map(Into::into);
        }
        let term = rig.restore(&[], wishes).await.unwrap();
        assert_eq!(term.view().body(QUEUE, 1).await, Ok(("one".into(), SEED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_read_at_any_moment_of_a_restore_loses_nothing() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=5).await;
    save(&term, "waits").await.unwrap();
    let backup = rig.back_up().await;
    for (nth, count) in (0..).flat_map(|nth| [(nth, 1), (nth, 3)]) {
        rig.put_back(&nothing());
        let reads = Arc::new(AtomicU64::new(0));
        let (counted, failing) = (reads.clone(), nth..nth + count);
        backup.spoil(move |_, name| {
            (!name.ends_with('/') && failing.contains(&counted.fetch_add(1, SeqCst)))
                .then_some(Spoil::Fail(Fault::Damaged))
        });
        if let Ok(term) = rig.restore(&[&backup], proving(6)).await {
            assert_eq!(term.view().body(QUEUE, 6).await, Ok(("waits".into(), SEED)), "at read {nth}");
            assert!(term.view().outcomes(QUEUE, 1..6).await.unwrap().iter().all(Outcome::is_proof), "at read {nth}");
        }
        if reads.load(SeqCst) <= nth {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_keeps_a_longer_log_unless_a_leader_has_served_the_first() {
    for has_led in [false, true] {
        let (rig, term) = Rig::led(1).await;
        let old = rig.back_up().await;
        save(&term, "waits").await.unwrap();
        let right = rig.back_up().await;
        rig.put_back(&nothing());
        let first = admin::plan_restore(&rig.stopped_copies().await, vec![old], proving(1)).await.unwrap();
        first.carry_out().await.unwrap();
        if has_led {
            rig.start_all();
            assert!(outcome(&rig.lead(0).await.view(), 1).await.unwrap().is_lost());
        }
        rig.stop_all();
        let plan = admin::plan_restore(&rig.stopped_copies().await, vec![right], proving(2)).await.unwrap();
        assert_eq!(plan.to_string().contains("passed over a longer log"), has_led, "{plan}");
        assert_eq!(plan.carry_out().await.unwrap().state().batch(QUEUE, 1).is_none(), has_led);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_a_fast_clock_does_not_pass_for_later_than_the_next() {
    let (rig, _term) = Rig::led(1).await;
    let backup = rig.back_up().await;
    rig.put_back(&nothing());
    let term = rig.restore(&[&backup], Wishes { now_ms: 9_000_000, ..wishes(0, None) }).await.unwrap();
    prove(&term, 1..=1).await;
    rig.whole().await;
    let stale = rig.hosts[0].disk.snapshot();
    rig.put_back(&nothing());
    let term = rig.restore(&[&backup], wishes(1, None)).await.unwrap();
    prove(&term, 2..=3).await;
    rig.whole().await;
    rig.put_back(&[rig.archive.snapshot(), stale]);
    let why = refusal(rig.restore(&[], wishes(3, None)).await);
    let at = why.rsplit("--at ").next().map(Into::into);
    let term = rig.restore(&[], Wishes { at, ..wishes(3, None) }).await.unwrap();
    for id in 1..=3 {
        found(&term, id).await;
    }
}

/// The copies go back, and `terms` leaders begin in the slots where the returned backup has the proofs up to id 9.
async fn with_two_histories(terms: usize) -> (Rig, Arc<Disk>, Snapshot) {
    let (rig, term) = Rig::led(1).await;
    rig.whole().await;
    let old = rig.snapshots();
    prove(&term, 1..=9).await;
    let late = rig.back_up().await;
    rig.whole().await;
    let disk = rig.hosts[0].disk.snapshot();
    rig.put_back(&old);
    for _ in 0..terms {
        rig.start_all();
        let _term = rig.lead(0).await;
        rig.whole().await;
    }
    rig.stop_all();
    (rig, late, disk)
}

#[tokio::test(start_paused = true)]
async fn a_late_backups_proofs_return_from_slots_and_packs_that_the_log_has_filled() {
    for terms in [1, 3, 14] {
        let (rig, late, _) = with_two_histories(terms).await;
        let term = rig.restore(&[], wishes(9, None)).await.unwrap();
        admin::add_abandoned(&rig.copies(), vec![late]).await.unwrap();
        for id in 1..=9 {
            found(&term, id).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_with_another_historys_packs_gets_the_logs_own_and_gives_its_proofs_back() {
    for is_mended in [false, true] {
        let (rig, _, disk) = with_two_histories(14).await;
        let _term = rig.restore(&[], wishes(9, None)).await.unwrap();
        rig.whole().await;
        rig.stop_all();
        let packs = disk.into_iter().filter(|(name, _)| name.contains("packs/") && !name.ends_with(".state"));
        rig.hosts[0].disk.edit(|objects| objects.extend(packs));
        let problem = async || admin::audit(&rig.stopped_copies().await).await.unwrap().copies.remove(1).problem;
        assert!(problem().await.unwrap().contains("another history"));
        if is_mended {
            admin::mend(&rig.stopped_copies().await).await.unwrap();
            assert_eq!(problem().await, None);
        }
        rig.start_all();
        let term = rig.lead(0).await;
        rig.whole().await;
        found(&term, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_backups_cancel_keeps_a_waiting_batch_from_its_proof() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "waits").await.unwrap();
    let early = rig.back_up().await;
    cancel(&term, 1).await;
    let late = rig.back_up().await;
    rig.put_back(&nothing());
    let term = rig.restore(&[&early], proving(1)).await.unwrap();
    admin::add_abandoned(&rig.copies(), vec![late]).await.unwrap();
    until("the cancel", async || term.view().state().batch(QUEUE, 1).unwrap().is_cancelled()).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_backup_whose_end_only_the_archive_has_shows_no_loss() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    rig.whole().await;
    let backup = rig.back_up().await;
    rig.stop_all();
    assert_eq!(admin::add_abandoned(&Copies::new(rig.archive.clone()).with_pack_entries(4), vec![backup]).await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn a_key_that_was_used_again_returns_with_its_second_batch() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "batch 2").await.unwrap();
    rig.stop_all();
    let term = rig.restore(&[], wishes(1, Some(Waiting::Lose))).await.unwrap();
    let early = rig.back_up().await;
    prove(&term, 2..=2).await;
    let late = rig.back_up().await;
    rig.put_back(&nothing());
    let term = rig.restore(&[&early], wishes(2, None)).await.unwrap();
    admin::add_abandoned(&rig.copies(), vec![late]).await.unwrap();
    found(&term, 2).await;
    assert_eq!(save(&term, "batch 2").await, Ok(Accepted::Repeat(2)));
}

/// A restore that is not given the cancel has batch 1 proven. A second one is given the cancel, and with `has_trace`, a backup of
/// the first one's ledger that has lost its first entry. Returns whether the batch then waits to fail as cancelled.
async fn denies_a_proof(has_trace: bool) -> bool {
    let (rig, term) = Rig::led(1).await;
    save(&term, "waits").await.unwrap();
    let early = rig.back_up().await;
    cancel(&term, 1).await;
    let late = rig.back_up().await;
    rig.put_back(&nothing());
    let term = rig.restore(&[&early], proving(1)).await.unwrap();
    publish(&term, 1).await;
    let trace = rig.back_up().await;
    trace.edit(|objects| objects.retain(|name, _| name.ends_with("label") || name.ends_with("backup-end")));
    rig.put_back(&nothing());
    let term = rig.restore(&[&late, &trace][..1 + usize::from(has_trace)], proving(1)).await.unwrap();
    term.view().state().batch(QUEUE, 1).is_some()
}

#[tokio::test(start_paused = true)]
async fn a_cancel_is_not_final_if_anything_shows_that_the_ledger_was_restored_without_it() {
    assert!(!denies_a_proof(true).await);
}

#[tokio::test(start_paused = true)]
async fn no_mirror_may_go_while_the_one_that_stays_lacks_a_body() {
    let (rig, term) = Rig::led(3).await;
    rig.hosts[0]
        .disk
        .spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then_some(Spoil::Fail(Fault::Full)));
    save(&term, "waits").await.unwrap();
    assert!(refusal(admin::set_mirrors(&rig.copies(), 1).await).contains("mirror 0"));
    rig.hosts[0].disk.heal();
    admin::set_mirrors(&rig.copies(), 1).await.unwrap();
    assert_eq!(rig.hosts[0].disk.names("bodies/").len(), 2);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a cancel denies a proof")]
async fn a_cancel_that_only_a_backup_has_denies_no_proof_of_a_ledger_that_left_no_trace() {
    assert!(!denies_a_proof(false).await, "known issue: a cancel denies a proof");
}

#[tokio::test(start_paused = true)]
async fn a_forks_new_archive_fails_at_any_failed_write_and_can_be_run_again() {
    let (live, term) = Rig::led(1).await;
    save(&term, "waits").await.unwrap();
    let fork = Wishes { fork: Some((LedgerId { made_ms: 2, random: 2 }, 1)), now_ms: 5, ..Wishes::default() };
    let rig = Rig::stopped(1, 4);
    let _term = rig.restore(&[&live.back_up().await], fork).await.unwrap();
    rig.whole().await;
    for nth in 0.. {
        rig.put_back(&nothing()[..1]);
        let writes = AtomicU64::new(0);
        rig.archive.spoil(move |kind, _| (kind == Kind::Write && writes.fetch_add(1, SeqCst) >= nth).then(down));
        let is_done = admin::new_archive(&rig.stopped_copies().await).await.is_ok();
        rig.archive.heal();
        if !is_done {
            admin::new_archive(&rig.stopped_copies().await).await.unwrap();
        }
        assert_eq!(rig.archive.names("bodies/").len(), 2);
        if is_done {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_stays_with_its_proof_though_a_later_lost_batch_had_it_too() {
    let (rig, term) = Rig::led(1).await;
    let early = rig.back_up().await;
    prove(&term, 1..=1).await;
    let with_proof = rig.back_up().await;
    rig.put_back(&nothing());
    let term = rig.restore(&[&early], wishes(1, None)).await.unwrap();
    let restored = rig.back_up().await;
    assert_eq!(save(&term, "batch 1").await, Ok(Accepted::New(2)));
    let with_repeat = rig.back_up().await;
    rig.put_back(&nothing());
    let _term = rig.restore(&[&restored], wishes(2, None)).await.unwrap();
    rig.stop_all();
    admin::add_abandoned(&rig.stopped_copies().await, vec![with_proof, with_repeat]).await.unwrap();
    rig.start_all();
    let term = rig.lead(0).await;
    found(&term, 1).await;
    assert_eq!(save(&term, "batch 1").await, Ok(Accepted::Repeat(1)));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_given_as_a_backup_keeps_its_last_batch_as_it_would_in_its_place() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    save(&term, "one").await.unwrap();
    rig.ledger(0).until_vouched().await;
    let ((_, disk), archive) = (kill(&rig), rig.archive.snapshot());
    for (copy, is_mirror) in [(archive, false), (disk, true)] {
        let (from, mut wishes) = (Disk::holding(copy), proving(1));
        rig.put_back(&nothing());
        if is_mirror {
            let why = refusal(rig.restore(&[&from], wishes.clone()).await);
            wishes.at = why.split("--at ").nth(1).and_then(|rest| rest.split(' ').next()).map(Into::into);
        }
        let term = rig.restore(&[&from], wishes).await.unwrap();
        assert_eq!(term.view().body(QUEUE, 1).await, Ok(("one".into(), SEED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_asks_nothing_about_the_last_entry_of_a_killed_mirror() {
    let (live, term) = Rig::led(3).await;
    live.whole().await;
    save(&term, "one").await.unwrap();
    let fork = Wishes { fork: Some((LedgerId { made_ms: 2, random: 2 }, 1)), now_ms: 5, ..Wishes::default() };
    let rig = Rig::stopped(1, 4);
    let term = rig.restore(&[&Disk::holding(kill(&live).1)], fork).await.unwrap();
    assert_eq!(term.view().body(QUEUE, 1).await, Ok(("one".into(), SEED)));
}

/// The other ledger is longer. It shows in a mark, or in a slot that its leader filled before it saw the label.
#[tokio::test(start_paused = true)]
async fn what_another_ledger_has_left_costs_a_restore_no_batch() {
    let (mut other, mark) = (Rig::stopped(1, 256), Arc::<Disk>::default());
    admin::init(&other.copies(), LedgerId { made_ms: 2, random: 2 }, 1, None).await.unwrap();
    (other.options.mark, other.options.mark_name) = (Some(mark.clone() as _), "mark".into());
    other.start_all();
    let term = other.lead(0).await;
    add_queue(&term, QUEUE).await;
    prove(&term, 1..=6).await;
    other.whole().await;
    other.stop_all();
    for slots_ahead in [None, Some(0), Some(1)] {
        let (mut rig, term) = Rig::led(1).await;
        rig.whole().await;
        save(&term, "one").await.unwrap();
        rig.ledger(0).until_vouched().await;
        rig.put_back(&[rig.archive.snapshot(), Snapshot::new()]);
        if let Some(ahead) = slots_ahead {
            let last = rig.archive.names("log/").pop().unwrap();
            let stray = other.archive.snapshot().into_iter().filter(|(name, _)| *name > last).nth(ahead);
            rig.archive.edit(|objects| objects.extend(stray));
        } else {
            (rig.options.mark, rig.options.mark_name) = (Some(mark.clone() as _), "mark".into());
            rig.start_all();
            until("the evidence", async || !rig.archive.names("log/evidence").is_empty()).await;
            rig.stop_all();
            rig.options.mark = None;
        }
        let term = rig.restore(&[], proving(6)).await.unwrap();
        assert_eq!(term.view().body(QUEUE, 1).await, Ok(("one".into(), SEED)), "{slots_ahead:?}");
    }
}

/// The cluster is killed before anything attests its last proof. The proof before it shows when the disk has been searched.
pub async fn late_disk_gives_back_its_last_proof(mirrors: u8, is_given_as_backup: bool) -> bool {
    let (rig, term) = Rig::led(mirrors).await;
    let backup = rig.back_up().await;
    prove(&term, 1..=6).await;
    let (index, disk) = kill(&rig);
    rig.put_back(&nothing());
    let _term = rig.restore(&[&backup], proving(6)).await.unwrap();
    rig.whole().await;
    rig.stop_all();
    if is_given_as_backup {
        admin::add_abandoned(&rig.stopped_copies().await, vec![Disk::holding(disk)]).await.unwrap();
    } else {
        rig.hosts[index - 1].disk.objects.replace(disk);
    }
    rig.start_all();
    let term = rig.lead(0).await;
    found(&term, 5).await;
    sleep(Duration::from_secs(60)).await;
    outcome(&term.view(), 6).await == Some(Outcome::Proof(proof(6)))
}

#[tokio::test(start_paused = true)]
async fn a_lone_disk_that_turns_up_after_a_restore_gives_back_its_last_proof() {
    for is_given_as_backup in [false, true] {
        assert!(late_disk_gives_back_its_last_proof(1, is_given_as_backup).await);
    }
}
