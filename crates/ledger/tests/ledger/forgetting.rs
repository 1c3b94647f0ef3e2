//! One group of copies forgets, which costs nothing, or both do, which halts the ledger.

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn mirrors_that_are_emptied_or_put_back_are_refilled() {
    for mirrors in [1, 3, 5] {
        let (rig, term) = Rig::led(mirrors).await;
        prove(&term, 1..=3).await;
        let old = rig.snapshots();
        prove(&term, 4..=12).await;
        for put_back in [old, vec![Snapshot::new(); 6]] {
            rig.stop_all();
            rig.mirrors().zip(&put_back[1..]).for_each(|(disk, old)| disk.objects.replace(old.clone()));
            rig.start_all();
            let term = rig.lead(0).await;
            assert_proven(&term, 12).await;
            rig.whole().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_is_emptied_under_its_process_is_refilled() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=9).await;
    rig.whole().await;
    // The mirror may have made its next pack before it is next tended.
    rig.hosts[0]
        .disk
        .edit(|objects| objects.retain(|name, _| !name.contains("packs/0000000000000000/0000000000000000")));
    let began = tokio::time::Instant::now();
    rig.whole().await;
    assert!(began.elapsed().as_secs() < 30);
    rig.hosts[0].disk.objects.replace(Snapshot::new());
    rig.whole().await;
    prove(&term, 10..=10).await;
    assert_proven(&term, 10).await;
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_is_put_back_is_refilled_with_its_keys_cancels_and_bodies() {
    for (mirrors, is_stopped) in [(1, true), (1, false), (3, true), (3, false)] {
        let (rig, mut term) = Rig::led(mirrors).await;
        prove(&term, 1..=2).await;
        let old = rig.archive.snapshot();
        prove(&term, 3..=12).await;
        save(&term, "waits").await.unwrap();
        cancel(&term, 13).await;
        rig.archive.objects.replace(old);
        if is_stopped {
            rig.start_all();
            term = rig.lead(0).await;
        }
        rig.whole().await;
        drop(term);

        rig.stop_all();
        rig.mirrors().for_each(|disk| disk.objects.replace(Snapshot::new()));
        rig.start_all();
        let term = rig.lead(0).await;
        assert_eq!(save(&term, "batch 7").await, Ok(Accepted::Repeat(7)));
        assert!(term.view().state().batch(QUEUE, 13).unwrap().is_cancelled());
        assert_eq!(term.view().body(QUEUE, 13).await, Ok(("waits".into(), SEED)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_archive_is_only_down_until_the_operator_fills_it() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=9).await;
    rig.stop_all();
    rig.archive.objects.replace(Snapshot::new());
    rig.start_all();
    assert!(rig.ledger(0).fresh().await.unwrap_err().to_string().contains("--new-archive"));
    assert!(rig.ledger(0).bid().await.is_err());
    assert!(refusal(admin::init(&rig.copies(), LEDGER, 3, None).await).contains("--new-archive"));
    assert_eq!(rig.archive.snapshot(), Snapshot::new());

    admin::new_archive(&rig.copies()).await.unwrap();
    assert_proven(&rig.lead(1).await, 9).await;
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_that_wins_a_forgotten_slot_confirms_nothing_and_the_fork_is_repaired() {
    let (rig, old) = Rig::led(3).await;
    prove(&old, 1..=1).await;
    rig.whole().await;
    let before = rig.archive.snapshot();
    rig.cut_off(0, true);
    rig.hosts[0].archive.spoil(|_, name| name.starts_with("chain/log/").then_some(Spoil::Hold));
    let late = tokio::spawn(async move { old.submit(Request::Revoke("late".into())).await });
    let new = rig.lead(1).await;
    prove(&new, 2..=2).await;

    rig.stop(1);
    rig.archive.objects.replace(before);
    let last = rig.hosts[0].disk.names("log/").pop();
    rig.hosts[0].archive.heal();
    until("the loser", async || rig.hosts[0].disk.names("log/").pop() != last).await;
    rig.start(1);
    rig.cut_off(0, false);
    assert_eq!(late.await.unwrap(), Err(Error::InDoubt));
    let term = rig.lead(2).await;
    assert_proven(&term, 2).await;
    assert!(term.view().state().revoked().is_empty());
    until("the repair", async || rig.ledger(1).health().warnings.iter().any(|it| it.contains("repaired"))).await;
}

#[tokio::test(start_paused = true)]
async fn both_groups_go_back_and_the_mark_halts_the_ledger_until_a_restore_skips_its_ids() {
    let mut rig = Rig::new(1).await;
    rig.options.mark = Some(Disk::holding(Snapshot::new()));
    rig.options.mark_name = "mark".into();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    prove(&term, 1..=2).await;
    rig.whole().await;
    let old = rig.snapshots();
    prove(&term, 3..=5).await;

    rig.put_back(&old);
    rig.start_all();
    assert!(rig.halt(0).await.contains("--last-id 5"));
    assert!(matches!(rig.ledger(0).fresh().await, Err(Error::Halted(_))));
    assert!(matches!(rig.ledger(0).bid().await, Err(Error::Halted(_))));

    rig.stop_all();
    assert!(refusal(rig.restore(&[], wishes(4, None)).await).contains("--last-id 5"));
    // Copies in which no coordinator has left the mark's evidence cannot refuse that id.
    rig.put_back(&old);
    admin::plan_restore(&rig.stopped_copies().await, vec![], wishes(4, None)).await.unwrap().carry_out().await.unwrap();
    rig.start_all();
    assert!(rig.halt(0).await.contains("--last-id 5"));

    rig.stop_all();
    let term = rig.restore(&[], wishes(5, None)).await.unwrap();
    assert_eq!(save(&term, "next").await, Ok(Accepted::New(6)));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_returns_with_another_history_halts_every_coordinator() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let old = rig.snapshots();
    prove(&term, 1..=2).await;
    rig.whole().await;

    rig.put_back(&old[..3]);
    (0..2).for_each(|number| drop(rig.start(number)));
    let term = rig.lead(0).await;
    assert_eq!(save(&term, "another").await, Ok(Accepted::New(1)));
    rig.start(2);
    for number in 0..3 {
        rig.halt(number).await;
    }
    assert!(matches!(save(&term, "more").await, Err(Error::Halted(_))));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_has_just_started_waits_for_the_third_which_may_remember() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let old = rig.snapshots();
    prove(&term, 1..=1).await;
    rig.whole().await;

    rig.put_back(&old[..3]);
    let first = [rig.start(0), rig.start(1)];
    let early = tokio::time::timeout(std::time::Duration::from_secs(8), rig.lead(0)).await;
    assert!(early.is_err() && first[1].fresh().await.is_err());
    rig.start(2);
    assert_proven(&rig.lead(0).await, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_hole_in_every_copy_halts_the_ledger_and_deletes_nothing() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=2).await;
    save(&term, "waits").await.unwrap();
    rig.whole().await;
    rig.stop_all();
    let names = rig.archive.names("log/");
    rig.disks().for_each(|disk| names[names.len() - 4..][..2].iter().for_each(|name| disk.ruin(name)));
    let before = rig.snapshots();
    rig.start_all();
    assert!(rig.halt(1).await.contains("no copy has a sound entry"));
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    rig.disks().for_each(|disk| disk.edit(|objects| objects.retain(|name, _| !name.contains("/evidence/"))));
    assert_eq!(rig.snapshots(), before);
}

#[tokio::test(start_paused = true)]
async fn a_mark_halts_a_new_ledger_unless_that_skips_the_ids_of_the_lost_one() {
    let mut rig = Rig::new(1).await;
    rig.options.mark = Some(Disk::holding(Snapshot::new()));
    rig.options.mark_name = "mark".into();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    prove(&term, 1..=2).await;
    let begin_anew = async |last_ids| {
        rig.put_back(&[Snapshot::new(), Snapshot::new()]);
        admin::init(&rig.copies(), LedgerId { made_ms: 2, random: 2 }, 1, last_ids).await.unwrap();
        rig.start_all();
    };
    begin_anew(None).await;
    assert!(rig.halt(0).await.contains("--last-id 2"));
    begin_anew(Some([(QUEUE.into(), 2)].into())).await;
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    assert_eq!(save(&term, "next").await, Ok(Accepted::New(3)));
}

#[tokio::test(start_paused = true)]
async fn a_new_archive_gets_the_last_change_of_a_cluster_that_was_killed() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "waits").await.unwrap();
    rig.put_back(&[Snapshot::new()]);
    admin::new_archive(&rig.stopped_copies().await).await.unwrap();
    rig.hosts[0].disk.objects.replace(Snapshot::new());
    rig.start_all();
    assert_eq!(rig.lead(0).await.view().body(QUEUE, 1).await, Ok(("waits".into(), SEED)));
}

#[tokio::test(start_paused = true)]
async fn the_status_fails_while_either_group_lacks_a_last_change_that_nothing_attests() {
    let (rig, term) = Rig::led(1).await;
    rig.whole().await;
    let old = rig.snapshots();
    term.submit(Request::Revoke("worker".into())).await.unwrap();
    let new = rig.snapshots();
    for (copies, lacking) in [([&old[0], &new[1]], [true, false]), ([&new[0], &old[1]], [false, true])] {
        rig.put_back(&copies.map(Clone::clone));
        let status = admin::status(&rig.stopped_copies().await).await.unwrap();
        assert_eq!(Vec::from_iter(status.copies.iter().map(|copy| copy.problem.is_some())), lacking);
    }
}
