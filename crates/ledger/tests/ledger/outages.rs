//! The archive or the mirrors are down, slow or full.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn while_the_archive_is_down_only_published_outcomes_are_served_even_after_a_restart() {
    for spoil in [down(), Spoil::Hold] {
        let (rig, term) = Rig::led(3).await;
        prove(&term, 1..=9).await;
        rig.whole().await;
        for host in &rig.hosts {
            let spoil = spoil.clone();
            host.archive.spoil(move |_, _| Some(spoil.clone()));
        }
        assert!(matches!(save(&term, "refused").await, Err(Error::Unavailable(why)) if why.contains("the archive")));
        let mut views = rig.start(2).confirmed();
        let view = views.wait_for(Option::is_some).await.unwrap().clone().unwrap();
        assert_eq!(view.outcomes(QUEUE, 1..10).await.unwrap().len(), 9);
        assert!(rig.ledger(2).fresh().await.is_err() && rig.ledger(0).fresh().await.is_err());

        rig.hosts.iter().for_each(|host| host.archive.heal());
        let id = eventually("a save", async || save(&term, "later").await.ok()).await;
        assert_eq!(id, Accepted::New(10));
    }
}

#[tokio::test(start_paused = true)]
async fn without_most_mirrors_nothing_is_confirmed_and_nothing_is_fresh() {
    let (rig, term) = Rig::led(3).await;
    (1..3).for_each(|number| rig.stop(number));
    assert!(matches!(save(&term, "one").await, Err(Error::Unavailable(why)) if why.contains("mirror")));
    assert!(rig.ledger(0).fresh().await.is_err());
    rig.start(1);
    assert_eq!(eventually("a save", async || save(&term, "one").await.ok()).await, Accepted::New(1));
}

#[tokio::test(start_paused = true)]
async fn only_the_request_that_is_being_written_is_in_doubt_and_none_piles_up_behind_it() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    rig.hosts[0].archive.spoil(|kind, _| (kind == Kind::Write).then_some(Spoil::Hold));
    let revoke = |name: &str| {
        let (term, request) = (term.clone(), Request::Revoke(name.into()));
        tokio::spawn(async move { term.submit(request).await })
    };
    let first = revoke("first");
    sleep(Duration::from_millis(10)).await;
    assert!(matches!(revoke("second").await.unwrap(), Err(Error::Unavailable(_))));
    rig.lead(1).await;
    assert_eq!(first.await.unwrap(), Err(Error::InDoubt));
    assert_eq!(revoke("third").await.unwrap(), Err(Error::Deposed));
}

#[tokio::test(start_paused = true)]
async fn a_term_outlasts_disks_that_stall_for_over_30_s() {
    let (rig, term) = Rig::led(1).await;
    rig.hosts[0].archive.spoil(|kind, _| (kind == Kind::Write).then_some(Spoil::Slow(Duration::from_secs(35))));
    rig.hosts[0].disk.spoil(|kind, _| (kind == Kind::Write).then_some(Spoil::Slow(Duration::from_secs(35))));
    let reply = timeout(Duration::from_secs(3600), term.submit(Request::Revoke("slow".into()))).await.unwrap();
    assert_eq!(reply, Ok(Reply::Changed(true)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_archive_can_be_started_from_and_served_on() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=5).await;
    rig.stop_all();
    rig.mirrors().for_each(|disk| disk.objects.replace(Snapshot::new()));
    rig.hosts.iter().for_each(|host| host.archive.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(900)))));
    rig.start_all();
    let term = rig.lead(0).await;
    prove(&term, 6..=7).await;
    assert_eq!(rig.fresh(1).await.state().progress(QUEUE).last_published, 7);
}

#[tokio::test(start_paused = true)]
async fn one_hung_disk_holds_nothing_up_even_after_a_stop_of_all() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=6).await;
    rig.stop_all();
    rig.hosts[2].disk.spoil(|_, _| Some(Spoil::Hold));
    rig.start_all();
    let term = rig.lead(0).await;
    prove(&term, 7..=20).await;
    assert_proven(&term, 20).await;
    assert!(rig.ledger(2).health().disk_trouble.is_some());
    rig.hosts[2].disk.heal();
    rig.whole().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_refuses_bodies_and_still_publishes() {
    let (rig, term) = Rig::led(3).await;
    save(&term, "batch 1").await.unwrap();
    let fill = |disk: &Disk| {
        disk.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then_some(Spoil::Fail(Fault::Full)));
    };
    fill(&rig.hosts[2].disk);
    assert_eq!(save(&term, "batch 2").await, Ok(Accepted::New(2)));
    fill(&rig.hosts[1].disk);
    assert_eq!(save(&term, "batch 3").await, Err(Error::Full));
    publish(&term, 1).await;
    rig.hosts[1].disk.heal();
    fill(&rig.hosts[0].archive);
    assert_eq!(save(&term, "batch 3").await, Err(Error::Full));
}

#[tokio::test(start_paused = true)]
async fn an_idle_standby_only_reads_the_label() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=3).await;
    rig.whole().await;
    let before = rig.hosts[1].archive.calls.load(SeqCst);
    sleep(Duration::from_secs(100)).await;
    assert!(rig.hosts[1].archive.calls.load(SeqCst) - before <= 115);
}

#[tokio::test(start_paused = true)]
async fn waiting_reads_share_one_check() {
    let (rig, _term) = Rig::led(3).await;
    rig.whole().await;
    let (before, standby) = (rig.hosts[1].archive.calls.load(SeqCst), rig.ledger(1));
    futures::future::try_join_all((0..500).map(|_| standby.fresh())).await.unwrap();
    assert!(rig.hosts[1].archive.calls.load(SeqCst) - before <= 10);
}

#[tokio::test(start_paused = true)]
async fn a_flood_in_one_queue_gets_only_its_turn() {
    let (_rig, term) = Rig::led(1).await;
    add_queue(&term, "small").await;
    let keep = |queue: &str, number: usize| {
        let (term, request) =
            (term.clone(), Request::VerifyingKey { queue: queue.into(), key: vec![number as u8; 50_000].into() });
        tokio::spawn(async move { term.submit(request).await.unwrap() })
    };
    let flood = Vec::from_iter((0..60).map(|number| keep(QUEUE, number)));
    keep("small", 0).await.unwrap();
    assert!(flood.iter().filter(|request| request.is_finished()).count() <= 6);
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_hangs_is_named_and_holds_up_no_batch() {
    let (mut rig, mark) = (Rig::new(1).await, Disk::holding(Snapshot::new()));
    rig.options.mark = Some(mark.clone());
    rig.options.mark_name = "mark".into();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    let is_named = || rig.ledger(0).health().warnings.iter().any(|it| it.contains("--mark-file cannot be written"));

    mark.spoil(|_, _| Some(Spoil::Hold));
    timeout(Duration::from_secs(60), prove(&term, 1..=2)).await.expect("no batch waits for the mark for long");
    assert!(is_named());

    let stale = mark.snapshot();
    mark.heal();
    until("the mark to be written again", async || !is_named() && mark.snapshot() != stale).await;
}
