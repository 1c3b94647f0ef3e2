//! A backup is one more copy.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use crate::rig::*;

fn nothing() -> Vec<Snapshot> {
    vec![Snapshot::new(); 6]
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_all_that_was_confirmed_before_it_and_alone_restores_the_ledger() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=20).await;
    term.submit(Request::Revoke("worker".into())).await.unwrap();
    save(&term, "waits").await.unwrap();
    let backup = rig.back_up().await;
    let before = backup.snapshot();

    rig.put_back(&nothing());
    let term = rig.restore(&[&backup], wishes(21, Some(Waiting::Prove))).await.unwrap();
    assert_eq!(term.view().body(QUEUE, 21).await, Ok(("waits".into(), SEED)));
    assert_eq!(term.view().outcomes(QUEUE, 1..22).await.unwrap().len(), 20);
    assert_eq!(save(&term, "batch 2").await, Ok(Accepted::Repeat(2)));
    assert!(term.view().state().revoked().contains("worker"));
    assert_eq!(backup.snapshot(), before);
}

#[tokio::test(start_paused = true)]
async fn a_backup_holds_no_batch_of_which_no_client_was_told() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    rig.whole().await;
    let slots = rig.archive.names("log/");
    rig.hosts[0].disk.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then_some(Spoil::Hold));
    let _saving = tokio::spawn(async move { save(&term, "unconfirmed").await });
    until("the slot", async || rig.archive.names("log/").last() != slots.last()).await;
    let view = admin::backup(&rig.copies(), Arc::<Disk>::default()).await.unwrap();
    assert_eq!(view.state().progress(QUEUE).last_accepted, 1);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_follows_a_busy_ledger_is_whole_at_every_moment() {
    let (rig, term) = Rig::led(3).await;
    let (out, copies) = (Arc::<Disk>::default(), rig.copies());
    out.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(3))));
    let (end, mut moments) = (Cell::new(0), Vec::new());
    let load = async {
        for id in 1..=40 {
            prove(&term, id..=id).await;
            tokio::time::sleep(Duration::from_millis(170)).await;
            moments.push((end.get(), out.snapshot()));
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
    };
    let told = |view: Result<&View, &Error>| end.set(view.unwrap().state().progress(QUEUE).last_accepted);
    tokio::select! { biased; () = load => {}, () = async { admin::follow(&copies, out.clone(), Duration::from_millis(200), told).await } => {} }
    assert_eq!(end.get(), 40);
    assert!(out.names("bodies/").is_empty() && out.names("log/").len() < 12);
    for (end, moment) in moments.into_iter().filter(|&(end, _)| end > 0) {
        rig.put_back(&nothing());
        let view = rig.restore(&[&Disk::holding(moment)], wishes(40, Some(Waiting::Prove))).await.unwrap().view();
        for id in 1..=end {
            assert!(view.body(QUEUE, id).await.is_ok() || outcome(&view, id).await == Some(Outcome::Proof(proof(id))));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_replaces_nothing_that_is_not_from_its_own_past() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=2).await;
    rig.whole().await;
    let old = rig.snapshots();
    prove(&term, 3..=4).await;
    let backup = rig.back_up().await;
    let before = backup.snapshot();

    rig.put_back(&old);
    assert!(refusal(admin::backup(&rig.stopped_copies().await, backup.clone()).await).contains("the ledger lacks"));
    let _term = rig.restore(&[], wishes(4, None)).await.unwrap();
    assert!(refusal(admin::backup(&rig.copies(), backup.clone()).await).contains("the ledger lacks"));
    let other = Rig::stopped(1, 4);
    admin::init(&other.copies(), LedgerId { made_ms: 2, random: 2 }, 1, None).await.unwrap();
    assert!(refusal(admin::backup(&other.copies(), backup.clone()).await).contains("another ledger"));
    assert_eq!(backup.snapshot(), before);
}

#[tokio::test(start_paused = true)]
async fn a_check_finds_a_backup_that_lacks_an_entry_or_a_body_and_the_next_backup_mends_it() {
    let rig = Rig::stopped(1, 256);
    admin::init(&rig.copies(), LEDGER, 1, None).await.unwrap();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    prove(&term, 1..=300).await;
    save(&term, "waits").await.unwrap();
    let backup = rig.back_up().await;
    for name in [backup.names("packs/").remove(0), backup.names("bodies/").remove(0)] {
        assert_eq!(admin::check(backup.clone()).await.unwrap().state().progress(QUEUE).last_accepted, 301);
        backup.ruin(&name);
        assert!(admin::check(backup.clone()).await.is_err());
        admin::backup(&rig.copies(), backup.clone()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_is_another_ledger_and_never_touches_the_live_one() {
    let (live, term) = Rig::led(3).await;
    prove(&term, 1..=9).await;
    let backup = live.back_up().await;
    let fork = Wishes { fork: Some((LedgerId { made_ms: 2, random: 2 }, 1)), now_ms: 5, ..Wishes::default() };
    live.whole().await;
    let before = live.snapshots();
    refusal(admin::plan_restore(&live.copies(), vec![backup.clone()], fork.clone()).await);

    let trial = Rig::stopped(1, 4);
    let trial_term = trial.restore(&[&backup], fork).await.unwrap();
    assert_proven(&trial_term, 9).await;
    assert_eq!(save(&trial_term, "trial").await, Ok(Accepted::New(10)));
    let stray = Ledger::open(
        live.archive.clone(),
        Disk::holding(trial.hosts[0].disk.snapshot()),
        Default::default(),
        trial.options.clone(),
    );
    until("the refusal", async || stray.health().trouble.is_some_and(|it| it.contains("another ledger"))).await;
    assert!(stray.bid().await.is_err());
    assert_eq!(live.snapshots(), before);
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_cluster_that_was_killed_has_its_last_change() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=1).await;
    until("the sweep", async || rig.disks().all(|disk| disk.names("bodies/").is_empty())).await;
    rig.stop_all();
    let view = admin::backup(&rig.stopped_copies().await, Arc::<Disk>::default()).await.unwrap();
    assert_eq!(view.state().progress(QUEUE).last_published, 1);
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_fails_while_it_catches_up_leaves_no_gap() {
    let (rig, term) = Rig::led(1).await;
    let (out, copies, end) = (Arc::<Disk>::default(), rig.copies(), Cell::new(None));
    let outage = async {
        until("the first round", async || end.get() == Some(0)).await;
        out.fail();
        prove(&term, 1..=20).await;
        rig.whole().await;
        let (middle, has_failed) = (rig.archive.names("packs/").remove(6), AtomicBool::new(false));
        out.spoil(move |kind, name| {
            (kind == Kind::Write && name == middle && !has_failed.swap(true, SeqCst)).then(down)
        });
        until("the last round", async || end.get() == Some(20)).await;
    };
    let told = |view: Result<&View, &Error>| end.set(view.ok().map(|view| view.state().progress(QUEUE).last_published));
    let following = async { admin::follow(&copies, out.clone(), Duration::from_secs(1), told).await };
    tokio::select! { biased; () = outage => {}, () = following => {} }
    rig.put_back(&nothing());
    assert_proven(&rig.restore(&[&out], wishes(20, None)).await.unwrap(), 20).await;
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_cut_short_at_any_write_can_be_run_again() {
    let (live, term) = Rig::led(1).await;
    prove(&term, 1..=5).await;
    let backup = live.back_up().await;
    let fork = |run| Wishes { fork: Some((LedgerId { made_ms: run, random: 2 }, 1)), now_ms: run, ..Wishes::default() };
    for writes in 0.. {
        let (trial, count) = (Rig::stopped(1, 4), AtomicU64::new(0));
        trial.archive.spoil(move |kind, _| (kind == Kind::Write && count.fetch_add(1, SeqCst) >= writes).then(down));
        if trial.restore(&[&backup], fork(5)).await.is_ok() {
            return assert!(writes > 5);
        }
        trial.archive.heal();
        assert_proven(&trial.restore(&[&backup], fork(6)).await.unwrap(), 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_backups_at_once_leave_a_whole_one() {
    let (rig, term) = Rig::led(1).await;
    let (out, copies) = (Arc::<Disk>::default(), rig.copies());
    for id in 1..=20 {
        let later = async {
            tokio::time::sleep(Duration::from_millis(id)).await;
            prove(&term, id..=id).await;
            admin::backup(&copies, out.clone()).await
        };
        tokio::try_join!(admin::backup(&copies, out.clone()), later).unwrap();
    }
    rig.put_back(&nothing());
    assert_proven(&rig.restore(&[&out], wishes(20, None)).await.unwrap(), 20).await;
}

#[tokio::test(start_paused = true)]
async fn an_init_over_a_fork_that_was_cut_short_keeps_neither_the_live_id_nor_a_body() {
    let (live, term) = Rig::led(1).await;
    prove(&term, 1..=5).await;
    save(&term, "waits").await.unwrap();
    let (backup, own) = (live.back_up().await, LedgerId { made_ms: 3, random: 3 });
    let fork = Wishes { fork: Some((LedgerId { made_ms: 2, random: 2 }, 1)), now_ms: 5, ..Wishes::default() };
    for writes in 0.. {
        let (trial, count) = (Rig::stopped(1, 4), AtomicU64::new(0));
        trial.archive.spoil(move |kind, _| (kind == Kind::Write && count.fetch_add(1, SeqCst) >= writes).then(down));
        if trial.restore(&[&backup], fork.clone()).await.is_ok() {
            return assert!(writes > 5);
        }
        trial.archive.heal();
        assert_eq!(admin::init(&trial.copies(), own, 1, None).await, Ok(true));
        trial.start_all();
        assert_eq!(trial.lead(0).await.view().state().ledger(), own);
        assert!(trial.archive.names("bodies/").is_empty() && trial.archive.names("packs/").is_empty());
    }
}

/// The mirrors' writes have landed and not returned, and the archive has forgotten the entry.
#[tokio::test(start_paused = true)]
async fn no_command_takes_an_entry_for_confirmed_that_a_fresh_view_would_miss() {
    let ((rig, _term), twin) = (Rig::led(3).await, Rig::stopped(3, 4));
    rig.whole().await;
    twin.put_back(&rig.snapshots());
    twin.start_all();
    let _next = twin.lead(1).await;
    let after = twin.snapshots();
    rig.mirrors().zip(&after[1..]).for_each(|(disk, objects)| disk.objects.replace(objects.clone()));
    let end = admin::status(&rig.copies()).await.unwrap().view.unwrap().position();
    assert!(rig.ledger(0).fresh().await.map_or(true, |view| view.position() >= end));
}

/// Reading one queue's bodies takes longer than any batch of the other waits.
#[tokio::test(start_paused = true)]
async fn a_slow_backup_catches_up_with_batches_that_keep_being_published() {
    let (rig, term) = Rig::led(1).await;
    add_queue(&term, "behind").await;
    for number in 0..30 {
        save_body(&term, "behind", &number.to_string(), number.to_string().into()).await.unwrap();
    }
    save(&term, "1").await.unwrap();
    let busy = async {
        for id in 1.. {
            tokio::time::sleep(Duration::from_secs(1)).await;
            save(&term, &(id + 1).to_string()).await.unwrap();
            publish(&term, id).await;
        }
    };
    let (out, copies) = (Arc::<Disk>::default(), rig.copies());
    out.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(100))));
    let view = tokio::select! { biased; () = busy => unreachable!(), view = admin::backup(&copies, out.clone()) => view.unwrap() };
    rig.put_back(&nothing());
    let wishes = Wishes { last_ids: view.state().last_ids(), ..wishes(0, Some(Waiting::Prove)) };
    let restored = rig.restore(&[&out], wishes).await.unwrap().view();
    assert!(view.state().waiting().count() > 30);
    for (queue, id, _) in view.state().waiting() {
        restored.body(queue, id).await.unwrap();
    }
}

/// Follows the ledger while `meanwhile` runs. That gets the number of rounds so far, and whether the last one succeeded.
async fn follow_while(copies: &Copies, out: &Arc<Disk>, meanwhile: impl AsyncFnOnce(&Cell<(u32, bool)>)) {
    let rounds = Cell::new((0, false));
    let told = |view: Result<&View, &Error>| rounds.set((rounds.get().0 + 1, view.is_ok()));
    let following = async { admin::follow(copies, out.clone(), Duration::from_secs(1), told).await };
    tokio::select! { biased; () = meanwhile(&rounds) => {}, () = following => {} }
}

/// Whether a round that begins after now, and the one after it, both end so.
async fn next_rounds_succeed(rounds: &Cell<(u32, bool)>) -> [bool; 2] {
    let (began, mut results) = (rounds.get().0, [false; 2]);
    for (round, result) in (began + 2..).zip(&mut results) {
        until("a round", async || rounds.get().0 >= round).await;
        *result = rounds.get().1;
    }
    results
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_hears_neither_the_archive_nor_most_mirrors_is_not_current() {
    for silent_mirrors in [3, 2] {
        let (rig, term) = Rig::led(3).await;
        prove(&term, 1..=2).await;
        rig.whole().await;
        follow_while(&rig.copies(), &Arc::default(), async |rounds| {
            assert_eq!(next_rounds_succeed(rounds).await, [true; 2]);
            rig.archive.fail();
            assert_eq!(next_rounds_succeed(rounds).await, [true; 2]);
            (0..silent_mirrors).for_each(|number| rig.stop(number));
            assert_eq!(next_rounds_succeed(rounds).await, [false; 2]);
            rig.archive.heal();
            assert_eq!(next_rounds_succeed(rounds).await, [true; 2]);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_is_not_whole_until_it_has_what_a_round_could_not_read() {
    for unread in ["bodies/", ".entries"] {
        let (rig, term) = Rig::led(1).await;
        rig.whole().await;
        let (out, archive) = (Arc::<Disk>::default(), Disk::holding(rig.archive.snapshot()));
        follow_while(&Copies::new(archive.clone()).with_pack_entries(4), &out, async |rounds| {
            until("the first round", async || rounds.get().1).await;
            prove(&term, 1..=20).await;
            save(&term, "waits").await.unwrap();
            rig.whole().await;
            let whole = rig.archive.snapshot();
            let lacking = Vec::from_iter(whole.keys().filter(|name| name.contains(unread)));
            let lacking = lacking[lacking.len() / 2];
            archive.objects.replace(whole.clone().into_iter().filter(|(name, _)| name != lacking).collect());
            assert_eq!(next_rounds_succeed(rounds).await, [false; 2], "{unread}");
            archive.objects.replace(whole);
            assert_eq!(next_rounds_succeed(rounds).await, [true; 2], "{unread}");
        })
        .await;
        rig.put_back(&nothing());
        let view = rig.restore(&[&out], wishes(21, Some(Waiting::Prove))).await.unwrap().view();
        assert_eq!(view.outcomes(QUEUE, 1..21).await.unwrap().len(), 20);
        assert_eq!(view.body(QUEUE, 21).await, Ok(("waits".into(), SEED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_fails_if_only_the_mirrors_can_show_that_the_last_batch_is_confirmed() {
    let (rig, term) = Rig::led(3).await;
    save(&term, "acknowledged").await.unwrap();
    rig.stop_all();
    let out = Arc::<Disk>::default();
    assert!(refusal(admin::backup(&rig.copies(), out.clone()).await).contains("lacks the log's last change"));
    let view = admin::backup(&rig.stopped_copies().await, out).await.unwrap();
    assert_eq!(view.state().progress(QUEUE).last_accepted, 1);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_has_heard_the_mirrors_is_not_ahead_of_the_archive_alone() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=1).await;
    rig.whole().await;
    let backup = rig.back_up().await;
    rig.stop_all();
    assert_eq!(admin::backup(&rig.copies(), backup).await.unwrap().state().progress(QUEUE).last_published, 1);
}

#[tokio::test(start_paused = true)]
async fn neither_the_archive_nor_a_mirror_is_taken_for_a_backup() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=1).await;
    rig.whole().await;
    let before = rig.snapshots();
    for own in rig.disks() {
        assert!(refusal(admin::backup(&rig.copies(), own.clone()).await).contains("own copies"));
    }
    assert_eq!(rig.snapshots(), before);
}

/// Some batch always waits, and none for as long as a reading waits for a silent copy.
#[tokio::test(start_paused = true)]
async fn a_follower_keeps_up_with_quick_batches_while_a_copy_is_silent() {
    for is_archive in [false, true] {
        let (rig, term) = Rig::led(3).await;
        save(&term, "1").await.unwrap();
        let (out, mut copies) = (Arc::<Disk>::default(), rig.copies());
        if is_archive {
            let silent = Arc::<Disk>::default();
            silent.spoil(|_, _| Some(Spoil::Hold));
            let mirror = |copies: Copies, number: u8| copies.with_mirror(number, rig.ledger(number.into()).mirror());
            copies = (0..3).fold(Copies::new(silent).with_pack_entries(4), mirror);
        } else {
            rig.hosts[2].disk.spoil(|_, _| Some(Spoil::Hold));
        }
        follow_while(&copies, &out, async |rounds| {
            let mut successes = 0;
            for id in 1..=120 {
                tokio::time::sleep(Duration::from_millis(500)).await;
                save(&term, &(id + 1).to_string()).await.unwrap();
                publish(&term, id).await;
                successes += u32::from(rounds.replace((0, false)).1);
            }
            assert!(successes >= 3, "{successes} rounds have succeeded in a minute");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_place_is_emptied_at_any_write_fills_it_again() {
    for writes in 0..12 {
        let (rig, term) = Rig::led(1).await;
        prove(&term, 1..=20).await;
        let out = Arc::<Disk>::default();
        follow_while(&rig.copies(), &out, async |rounds| {
            assert_eq!(next_rounds_succeed(rounds).await, [true; 2]);
            let (count, objects) = (AtomicU64::new(0), out.objects.clone());
            out.spoil(move |kind, _| {
                if kind == Kind::Write && count.fetch_add(1, SeqCst) == writes {
                    objects.replace(Snapshot::new());
                }
                None
            });
            save(&term, "waits").await.unwrap();
            assert!(next_rounds_succeed(rounds).await[1]);
        })
        .await;
        out.heal();
        rig.put_back(&nothing());
        let view = rig.restore(&[&out], wishes(21, Some(Waiting::Prove))).await.unwrap().view();
        assert_eq!(view.outcomes(QUEUE, 1..21).await.unwrap().len(), 20, "{writes}");
        assert_eq!(view.body(QUEUE, 21).await, Ok(("waits".into(), SEED)), "{writes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_needs_room_for_only_one_backlog() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "first").await.unwrap();
    let out = rig.back_up().await;
    let (room, objects) = (out.names("bodies/").len(), out.objects.clone());
    out.spoil(move |kind, name| {
        let is_full = objects.snapshot().keys().filter(|name| name.contains("bodies/")).count() >= room;
        let is_new = name.contains("bodies/") && !objects.snapshot().contains_key(name);
        (kind == Kind::Write && is_new && is_full).then_some(Spoil::Fail(Fault::Full))
    });
    publish(&term, 1).await;
    save(&term, "second").await.unwrap();
    let view = admin::backup(&rig.copies(), out).await.unwrap();
    assert_eq!(view.state().progress(QUEUE).last_accepted, 2);
}
