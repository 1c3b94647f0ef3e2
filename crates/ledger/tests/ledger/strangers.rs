//! A ledger keeps to its own copies.

use std::time::Duration;

use tokio::time::sleep;

use crate::rig::*;

async fn other_ledger() -> Snapshot {
    let rig = Rig::stopped(1, 4);
    admin::init(&rig.copies(), LedgerId { made_ms: 2, random: 2 }, 1, None).await.unwrap();
    rig.start_all();
    add_queue(&rig.lead(0).await, QUEUE).await;
    rig.stop_all();
    rig.archive.snapshot()
}

#[tokio::test(start_paused = true)]
async fn an_empty_archive_or_another_ledgers_is_left_as_it_is() {
    for stranger in [Snapshot::new(), other_ledger().await] {
        let (rig, term) = Rig::led(1).await;
        rig.whole().await;
        let own = rig.archive.snapshot();
        rig.archive.objects.replace(stranger.clone());
        until("the trouble", async || rig.ledger(0).health().trouble.is_some()).await;
        assert!(save(&term, "one").await.is_err());
        sleep(Duration::from_secs(700)).await;
        assert!(rig.start(0).bid().await.is_err());
        sleep(Duration::from_secs(60)).await;
        assert_eq!(rig.archive.snapshot(), stranger);

        rig.archive.objects.replace(own);
        assert_eq!(save(&rig.lead(0).await, "one").await, Ok(Accepted::New(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_of_another_ledger_is_neither_written_to_nor_counted() {
    let (rig, term) = Rig::led(3).await;
    let stranger = other_ledger().await;
    rig.stop(2);
    rig.hosts[2].disk.objects.replace(stranger.clone());
    rig.start(2);
    prove(&term, 1..=3).await;
    sleep(Duration::from_secs(60)).await;
    assert!(rig.ledger(2).health().trouble.unwrap().contains("another ledger"));
    assert!(stranger.iter().eq(rig.hosts[2].disk.snapshot().iter().filter(|(name, _)| name.starts_with("chain/"))));
    rig.stop(1);
    assert!(save(&term, "needs two").await.is_err());
}

#[tokio::test(start_paused = true)]
async fn init_makes_a_ledger_once_and_never_over_one_that_has_lost_its_label() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    rig.stop_all();
    let other = LedgerId { made_ms: 2, random: 2 };
    assert_eq!(admin::init(&rig.copies(), other, 1, None).await, Ok(false));
    rig.archive.edit(|objects| drop(objects.remove("chain/label")));
    let before = rig.archive.snapshot();
    assert!(refusal(admin::init(&rig.copies(), other, 1, None).await).contains("lost its label"));
    assert_eq!(rig.archive.snapshot(), before);
}

#[tokio::test(start_paused = true)]
async fn init_can_skip_the_ids_of_a_ledger_that_has_no_copy_left() {
    let rig = Rig::stopped(1, 4);
    admin::init(&rig.copies(), LEDGER, 1, Some([(QUEUE.into(), 300_000)].into())).await.unwrap();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    assert_eq!(save(&term, "one").await, Ok(Accepted::New(300_001)));
    assert!(outcome(&term.view(), 7).await.unwrap().is_lost());
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_lets_two_writers_win_stops_its_leader() {
    let rig = Rig::new(1).await;
    rig.hosts[0].archive.spoil(|_, _| Some(Spoil::Overwrite));
    let term = rig.lead(0).await;
    until("the verdict", async || rig.ledger(0).health().trouble.is_some_and(|it| it.contains("If-None-Match"))).await;
    assert!(term.submit(Request::Revoke("worker".into())).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn two_lone_coordinators_on_one_archive_share_no_id_and_name_each_other() {
    let (rig, first) = Rig::led(1).await;
    let twin =
        Ledger::open(rig.archive.clone(), Disk::holding(Snapshot::new()), Default::default(), rig.options.clone());
    let second = eventually("the twin's term", async || twin.bid().await.ok()).await;
    assert_eq!(save(&second, "one").await, Ok(Accepted::New(1)));
    assert!(save(&first, "two").await.is_err());
    assert_eq!(save(&rig.lead(0).await, "two").await, Ok(Accepted::New(2)));
    assert!(rig.ledger(0).health().warnings.iter().any(|it| it.contains("another coordinator has led")));
}

#[tokio::test(start_paused = true)]
async fn a_standby_with_a_stale_copy_of_the_archive_is_named_and_gives_no_stale_answer() {
    let (mut rig, term) = Rig::led(3).await;
    rig.stop(2);
    let stale = Disk::holding(rig.archive.snapshot());
    let others = [0, 1].map(|number| (number, rig.ledger(number.into()).mirror()));
    rig.options.number = 2;
    let standby = Ledger::open(stale, rig.hosts[2].disk.clone(), others.into(), rig.options.clone());
    prove(&term, 1..=2).await;
    until("the warning", async || standby.health().warnings.iter().any(|it| it.contains("stays behind"))).await;
    prove(&term, 3..=3).await;
    assert!(standby.fresh().await.map_or(true, |view| view.state().progress(QUEUE).last_published == 3));
}

#[tokio::test(start_paused = true)]
async fn an_imported_ledger_halts_if_the_old_one_goes_on() {
    let rig = Rig::stopped(1, 4);
    let start = Edit::Start { ledger: LEDGER, mirrors: 1, old_slot: Some("log/9".into()) };
    admin::Founder::begin(&rig.copies(), start).await.unwrap().finish().await.unwrap().label().await.unwrap();
    rig.start_all();
    let term = rig.lead(0).await;
    rig.archive.put("log/9", "an old entry".into()).await.unwrap();
    assert!(rig.halt(0).await.contains("log/9"));
    assert!(matches!(term.submit(Request::Revoke("worker".into())).await, Err(Error::Halted(_))));
}

#[tokio::test(start_paused = true)]
async fn only_one_of_an_imported_ledger_and_the_old_one_gives_out_the_next_id() {
    for old_write in [None, Some("old/log/5"), Some("old/log/9")] {
        let rig = Rig::stopped(1, 4);
        let start = Edit::Start { ledger: LEDGER, mirrors: 1, old_slot: Some("old/log/5".into()) };
        admin::Founder::begin(&rig.copies(), start).await.unwrap().finish().await.unwrap().label().await.unwrap();
        rig.start_all();
        let term = rig.lead(0).await;
        add_queue(&term, QUEUE).await;
        assert_eq!(rig.archive.get("old/log/5").await, Ok(None), "there is a way back until an id is given out");
        if let Some(name) = old_write {
            rig.archive.put(name, "an old entry".into()).await.unwrap();
            assert!(matches!(save(&term, "batch").await, Err(Error::Halted(_))));
        } else {
            assert_eq!(save(&term, "batch").await, Ok(Accepted::New(1)));
            assert_eq!(rig.archive.create("old/log/5", "an old entry".into()).await, Ok(false));
            rig.archive.flip("old/log/5", 9);
            rig.start_all();
            assert_eq!(save(&rig.lead(0).await, "next").await, Ok(Accepted::New(2)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_another_ledgers_leader_has_left_in_the_archive_is_only_a_loser() {
    let (other, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    other.whole().await;
    let rig = Rig::stopped(1, 4);
    admin::init(&rig.copies(), LedgerId { made_ms: 2, random: 2 }, 1, None).await.unwrap();
    let own = rig.archive.snapshot();
    for name in other.archive.names("log/").into_iter().filter(|name| !own.contains_key(name)) {
        rig.put_back(&[own.clone(), Snapshot::new()]);
        rig.archive.put(&name, other.archive.snapshot()[&name].clone()).await.unwrap();
        rig.start_all();
        let term = rig.lead(0).await;
        add_queue(&term, QUEUE).await;
        prove(&term, 1..=5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn inits_that_overlap_make_one_sound_ledger() {
    for lag_ms in 0..25 {
        let rig = Rig::stopped(1, 4);
        let copies = Copies::new(rig.archive.clone()).with_pack_entries(4);
        let (first, second) = tokio::join!(admin::init(&copies, LEDGER, 1, None), async {
            sleep(Duration::from_millis(lag_ms)).await;
            admin::init(&copies, LedgerId { made_ms: 2, random: 2 }, 1, None).await
        });
        first.or(second).unwrap();
        rig.start_all();
        add_queue(&rig.lead(0).await, QUEUE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_versions_mark_halts_a_ledger_that_lacks_its_ids() {
    for skipped in [0, 5] {
        let mut rig = Rig::stopped(1, 4);
        rig.options.earlier_ids = [(QUEUE.into(), 5)].into();
        admin::init(&rig.copies(), LEDGER, 1, Some([(QUEUE.into(), skipped)].into())).await.unwrap();
        rig.start_all();
        match skipped {
            0 => assert!(rig.halt(0).await.contains("--last-id 5") && rig.ledger(0).bid().await.is_err()),
            _ => add_queue(&rig.lead(0).await, QUEUE).await,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn init_deletes_no_pack_of_a_ledger_whose_label_and_last_entries_are_gone() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=8).await;
    rig.whole().await;
    rig.stop_all();
    rig.archive.edit(|objects| objects.retain(|name, _| name.starts_with("chain/packs/")));
    let before = rig.archive.snapshot();
    let init = admin::init(&rig.copies(), LedgerId { made_ms: 2, random: 2 }, 1, None).await;
    assert!(refusal(init).contains("lost its label"));
    assert_eq!(rig.archive.snapshot(), before);
}

#[tokio::test(start_paused = true)]
async fn a_new_archive_from_mirrors_with_no_entry_is_refused_with_other_advice() {
    let rig = Rig::stopped(1, 4);
    admin::init(&rig.copies(), LEDGER, 1, None).await.unwrap();
    let label = Snapshot::from_iter(rig.archive.snapshot().remove_entry("chain/label"));
    rig.put_back(&[Snapshot::new(), label]);
    let why = refusal(admin::new_archive(&rig.stopped_copies().await).await);
    assert!(why.contains("tutti ledger restore") && !why.contains("--new-archive"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn two_bids_of_one_process_never_share_a_term() {
    let rig = Rig::new(1).await;
    let ledger = rig.ledger(0);
    ledger.vacancy().await;
    let (first, second) = tokio::join!(ledger.bid(), ledger.bid());
    let (first, second) = (first.unwrap(), second.unwrap());
    assert_ne!(first.epoch(), second.epoch());
    add_queue(&second, QUEUE).await;
    assert!(first.has_ended());
    assert_eq!(ledger.health().leader, Some(0));
}

/// The archive and two mirrors are lost. The third coordinator is stopped, so `init` finds nothing.
async fn begun_anew(last_ids: Option<LastIds>) -> (Rig, Snapshot) {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=1).await;
    rig.whole().await;
    rig.put_back(&vec![Snapshot::new(); 3]);
    assert_eq!(admin::init(&rig.copies(), LedgerId { made_ms: 2, random: 2 }, 3, last_ids).await, Ok(true));
    let survivor = rig.hosts[2].disk.snapshot();
    (rig, survivor)
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_init_made_beside_stopped_coordinators_serves_nobody() {
    let (rig, survivor) = begun_anew(None).await;
    rig.start_all();
    sleep(Duration::from_secs(30)).await;
    for number in 0..2 {
        assert!(rig.ledger(number).bid().await.err().unwrap().to_string().contains("mirror 2 holds another"));
    }
    assert_eq!(rig.hosts[2].disk.snapshot(), survivor);
    rig.put_back(&vec![Snapshot::new(); 3]);
    assert_proven(&rig.restore(&[], wishes(1, None)).await.unwrap(), 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_ledger_stays_refused_while_the_old_mirror_is_away_and_begins_once_that_is_empty() {
    let (rig, _) = begun_anew(None).await;
    rig.start_all();
    for is_away in [false, true] {
        rig.cut_off(2, is_away);
        sleep(Duration::from_secs(30)).await;
        for number in 0..2 {
            assert!(rig.ledger(number).bid().await.err().unwrap().to_string().contains("mirror 2 holds another"));
        }
    }
    rig.stop(2);
    rig.hosts[2].disk.edit(Snapshot::clear);
    rig.cut_off(2, false);
    rig.start(2);
    add_queue(&rig.lead(0).await, QUEUE).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_ledger_begins_beside_a_dead_mirror_and_beside_a_strange_one_whose_ids_it_skips() {
    for skips in [false, true] {
        let (rig, _) = begun_anew(skips.then(|| [(QUEUE.into(), 1)].into())).await;
        rig.start_all();
        rig.cut_off(2, !skips);
        add_queue(&rig.lead(0).await, QUEUE).await;
    }
}
