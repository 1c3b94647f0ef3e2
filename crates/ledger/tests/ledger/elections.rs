//! Who leads, and what a leader that has been deposed can still say.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, advance, sleep, timeout};

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_from_a_silent_leader_at_once_and_from_no_other() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=2).await;
    assert!(timeout(Duration::from_secs(60), rig.ledger(1).vacancy()).await.is_err());
    rig.cut_off(2, true);
    assert!(timeout(Duration::from_secs(60), rig.ledger(2).vacancy()).await.is_err());
    rig.cut_off(2, false);
    rig.whole().await;

    sleep(Duration::from_secs(3)).await;
    rig.cut_off(0, true);
    let began = Instant::now();
    let next = rig.lead(1).await;
    assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
    assert!(next.epoch() > term.epoch());
    assert_proven(&next, 2).await;
}

/// Returns once either standby would bid, for either reason.
async fn until_accused(rig: &Rig) {
    let (first, second) = (rig.ledger(1), rig.ledger(2));
    tokio::select! {
        () = first.vacancy() => {}
        () = second.vacancy() => {}
        () = until("a slow leader", async || first.is_leader_slow() || second.is_leader_slow()) => {}
    }
}

/// A request that has waited in the kernel is read before any probe of the archive can end.
#[tokio::test(start_paused = true)]
async fn a_coordinator_that_has_itself_stood_still_accuses_no_archive() {
    let (rig, _term) = Rig::led(3).await;
    rig.whole().await;
    rig.hosts[1].archive.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(50))));
    advance(Duration::from_secs(6)).await;
    rig.ledger(1).fresh().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn standbys_that_have_themselves_stood_still_accuse_no_leader() {
    let (rig, _term) = Rig::led(3).await;
    rig.whole().await;
    let stalls = async {
        for (stall_ms, awake_ms) in [(450, 1000), (1000, 1030), (1000, 1060), (20_000, 1090)] {
            advance(Duration::from_millis(stall_ms)).await;
            // The leader is the last to get a processor.
            rig.hosts[0].delay_ms.store(60, SeqCst);
            sleep(Duration::from_millis(100)).await;
            rig.hosts[0].delay_ms.store(0, SeqCst);
            sleep(Duration::from_millis(awake_ms)).await;
        }
    };
    tokio::select! {
        () = until_accused(&rig) => panic!("a sound leader is accused"),
        () = stalls => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_in_a_slow_zone_is_replaced_as_soon_as_a_silent_one_and_not_again_at_once() {
    let (rig, _term) = Rig::led(3).await;
    rig.whole().await;
    sleep(Duration::from_secs(3)).await;
    rig.hosts[0].delay_ms.store(100, SeqCst);
    timeout(Duration::from_millis(450), until_accused(&rig)).await.unwrap();
    until("the first standby agrees", async || rig.ledger(1).is_leader_slow()).await;
    let (_term, replaced) = (rig.ledger(1).bid().await.unwrap(), Instant::now());

    rig.hosts[0].delay_ms.store(0, SeqCst);
    sleep(Duration::from_secs(3)).await;
    let _term = rig.ledger(0).bid().await.unwrap();
    rig.hosts[0].delay_ms.store(100, SeqCst);
    until("the other standby would bid", async || rig.ledger(2).is_leader_slow()).await;
    until("the first would bid again", async || rig.ledger(1).is_leader_slow()).await;
    assert!(replaced.elapsed() >= Duration::from_secs(60));
}

/// Two clients save so many bodies of 8 MiB each, with a pause after each body.
async fn save_bodies(term: &Term, count: usize) {
    let client = async |client| {
        for number in 0..count {
            save_body(term, QUEUE, &format!("{client} {number}"), vec![0; 8 << 20].into()).await.unwrap();
            sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::join!(client("one"), client("other"));
}

/// The heartbeats of whichever coordinator leads queue behind the bodies that it sends.
#[tokio::test(start_paused = true)]
async fn a_leader_that_fills_its_own_link_keeps_the_lead() {
    for (megabits, drops_one_in) in [(20, 0), (100, 0), (20, 5), (100, 5)] {
        let (rig, term) = Rig::led(3).await;
        rig.whole().await;
        rig.hosts.iter().for_each(|host| host.way_out.set_megabits(megabits));
        rig.hosts[0].way_out.drop_one_in(drops_one_in);
        tokio::select! {
            () = until_accused(&rig) => panic!("the leader is accused at {megabits} Mbit/s"),
            () = save_bodies(&term, 3) => {}
        }
    }
}

async fn is_accused_behind_buffer(megabits: u64, buffer_ms: u64) -> bool {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    rig.hosts[0].way_out.set_megabits(megabits);
    rig.hosts[0].way_out.set_buffer(Duration::from_millis(buffer_ms));
    tokio::select! {
        () = until_accused(&rig) => true,
        () = save_bodies(&term, 3) => false,
    }
}

/// With a period, each call takes longer than the silence and the allowance for a buffer together. But the answers keep coming.
#[tokio::test(start_paused = true)]
async fn a_leader_that_fills_a_deep_buffer_keeps_the_lead() {
    assert!(!is_accused_behind_buffer(100, 700).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a very deep buffer")]
async fn a_leader_that_fills_a_very_deep_buffer_keeps_the_lead() {
    for megabits in [100, 20] {
        assert!(!is_accused_behind_buffer(megabits, 900).await, "known issue: a very deep buffer deposes its leader");
    }
}

/// Sends workers inputs of 8 MiB every so often, at each phase of the heartbeats in turn.
async fn send_inputs(rig: &Rig, term: &Term, count: usize) {
    for _ in 0..count {
        term.note_sending(8 << 20);
        // The heartbeat that announces the backlog is small, so it leaves first.
        sleep(Duration::from_millis(5)).await;
        rig.hosts[0].way_out.send_to_many(8 << 20);
        sleep(Duration::from_millis(9_013)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_inputs_fill_its_link_at_one_stroke_keeps_the_lead() {
    for (megabits, drops_one_in) in [(20, 0), (100, 0), (20, 5), (100, 5)] {
        let (rig, term) = Rig::led(3).await;
        rig.whole().await;
        rig.hosts[0].way_out.set_megabits(megabits);
        rig.hosts[0].way_out.drop_one_in(drops_one_in);
        tokio::select! {
            () = until_accused(&rig) => panic!("the leader is accused at {megabits} Mbit/s"),
            () = send_inputs(&rig, &term, 20) => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_paused_with_a_backlog_is_replaced_within_a_second() {
    for (megabits, has_bodies) in [(20, true), (100, true), (20, false), (5000, false)] {
        for pause_at_ms in (30..1500).step_by(130) {
            let (rig, term) = Rig::led(3).await;
            rig.whole().await;
            rig.hosts.iter().for_each(|host| host.way_out.set_megabits(megabits));
            let send =
                async { if has_bodies { save_bodies(&term, 3).await } else { send_inputs(&rig, &term, 1).await } };
            let replace = async {
                sleep(Duration::from_millis(pause_at_ms)).await;
                rig.hosts[0].is_paused.store(true, SeqCst);
                let paused = Instant::now();
                rig.lead(1).await;
                paused.elapsed()
            };
            let time = tokio::select! {
                time = replace => time,
                () = send => unreachable!(),
            };
            assert!(time < Duration::from_millis(850), "{time:?} at {megabits} Mbit/s, paused at {pause_at_ms} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_zone_turns_slow_or_narrow_is_replaced_though_it_sends_bodies() {
    for (delay_ms, megabits) in [(100, 5000), (0, 20), (100, 20)] {
        let (rig, term) = Rig::led(3).await;
        rig.whole().await;
        rig.hosts.iter().for_each(|host| host.way_out.set_megabits(5000));
        save_body(&term, QUEUE, "first", vec![0; 8 << 20].into()).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        rig.hosts[0].delay_ms.store(delay_ms, SeqCst);
        rig.hosts[0].way_out.set_megabits(megabits);
        tokio::select! {
            accused = timeout(Duration::from_millis(700), until_accused(&rig)) => accused.unwrap(),
            () = save_bodies(&term, 3) => unreachable!(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_standby_deposes_nobody_and_is_in_doubt_as_a_silent_one_is() {
    let (rig, _term) = Rig::led(3).await;
    rig.whole().await;
    let leader = rig.ledger(0);
    let doubts_within = async |ms| timeout(Duration::from_millis(ms), leader.until_another_is_in_doubt()).await.is_ok();
    assert!(!doubts_within(60_000).await);
    rig.hosts[2].delay_ms.store(100, SeqCst);
    assert!(doubts_within(500).await);
    assert!(timeout(Duration::from_secs(60), until_accused(&rig)).await.is_err());
    assert!(!doubts_within(60_000).await, "that is no news");

    rig.hosts[2].delay_ms.store(0, SeqCst);
    sleep(Duration::from_secs(3)).await;
    rig.cut_off(1, true);
    assert!(doubts_within(350).await);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_own_way_to_the_archive_is_slow_is_replaced() {
    let (rig, _term) = Rig::led(3).await;
    rig.whole().await;
    rig.hosts[0].archive.spoil(|_, _| Some(Spoil::Slow(Duration::from_millis(200))));
    timeout(Duration::from_secs(4), until_accused(&rig)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_is_uneven_for_everybody_deposes_nobody() {
    let (rig, _term) = Rig::led(3).await;
    rig.whole().await;
    for (seed, host) in (0..).zip(&rig.hosts) {
        let rng = Mutex::new(ChaCha8Rng::seed_from_u64(seed));
        host.archive.spoil(move |_, _| Some(Spoil::Slow(Duration::from_millis(rng.lock().random_range(0..=80)))));
    }
    for _ in 0..12_000 {
        sleep(Duration::from_millis(100)).await;
        assert!(!rig.ledger(1).is_leader_slow() && !rig.ledger(2).is_leader_slow());
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_resigns_is_followed_at_once_and_comes_last() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    term.resign().await;
    let (began, ledger) = (Instant::now(), rig.ledger(0));
    tokio::select! {
        biased;
        () = ledger.vacancy() => panic!("the old leader came first"),
        _ = rig.lead(1) => assert!(began.elapsed() < Duration::from_millis(100)),
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_alone_cannot_use_the_archive_gives_way() {
    let rules: [fn(Kind, &str) -> Option<Spoil>; 4] = [
        |_, _| Some(down()),
        |_, _| Some(Spoil::Hold),
        |kind, _| (kind == Kind::Write).then(down),
        |kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down),
    ];
    for rule in rules {
        let (rig, term) = Rig::led(3).await;
        rig.whole().await;
        rig.hosts[0].archive.spoil(rule);
        assert!(save(&term, "one").await.is_err());
        assert_eq!(save(&rig.lead(1).await, "one").await, Ok(Accepted::New(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_lead_does_not_go_round_while_the_archive_takes_nobodys_bodies() {
    let (rig, term) = Rig::led(3).await;
    rig.hosts
        .iter()
        .for_each(|host| host.archive.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down)));
    assert!(save(&term, "one").await.is_err());
    assert!(save(&rig.lead(1).await, "one").await.is_err());
    let term = rig.lead(2).await;
    assert!(save(&term, "one").await.is_err());
    assert!(timeout(Duration::from_secs(60), rig.lead(0)).await.is_err());
    rig.stop(2);
    let term = rig.lead(0).await;
    rig.hosts.iter().for_each(|host| host.archive.heal());
    until("health", async || rig.ledger(0).health().trouble.is_none()).await;
    assert_eq!(eventually("a save", async || save(&term, "one").await.ok()).await, Accepted::New(1));
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_neither_saves_nor_refuses_nor_reads_from_its_memory() {
    let (rig, old) = Rig::led(3).await;
    rig.whole().await;
    rig.cut_off(0, true);
    let new = rig.lead(1).await;
    save(&new, "one").await.unwrap();
    assert!(old.submit(Request::Cancel { queue: QUEUE.into(), id: 1, reason: Cancel::Asked }).await.is_err());
    assert!(rig.ledger(0).fresh().await.is_err());
    assert!(old.submit(Request::Revoke("worker".into())).await.is_err());
    rig.cut_off(0, false);
    old.ended().await;
    assert!(rig.fresh(0).await.state().batch(QUEUE, 1).is_some_and(|batch| !batch.is_cancelled()));
}

#[tokio::test(start_paused = true)]
async fn the_epoch_never_falls_with_old_disks() {
    let (rig, _first) = Rig::led(1).await;
    let old = rig.hosts[0].disk.snapshot();
    rig.start_all();
    let second = rig.lead(0).await;
    rig.stop_all();
    rig.hosts[0].disk.objects.replace(old);
    rig.start_all();
    assert!(rig.lead(0).await.epoch() > second.epoch());
}

#[tokio::test(start_paused = true)]
async fn a_takeover_costs_an_aged_ledger_no_more_calls_than_a_new_one() {
    let mut calls = Vec::new();
    for batches in [5, 200] {
        let (rig, term) = Rig::led(3).await;
        prove(&term, 1..=batches).await;
        rig.whole().await;
        rig.stop(0);
        let before = rig.hosts[1].archive.calls.load(SeqCst);
        rig.ledger(1).bid().await.unwrap();
        calls.push(rig.hosts[1].archive.calls.load(SeqCst) - before);
    }
    assert!(calls[1] <= calls[0] + 2 && calls[0] <= 16, "{calls:?}");
}

#[tokio::test(start_paused = true)]
async fn a_term_tells_its_backlog_and_then_each_change_once() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "one").await.unwrap();
    drop(term);
    let term = rig.lead(0).await;
    let mut changes = term.changes();
    save(&term, "two").await.unwrap();
    save(&term, "two").await.unwrap();
    let told = Vec::from_iter(std::iter::from_fn(|| changes.try_recv().ok()));
    assert!(
        matches!(told[..], [Change::Queue { .. }, Change::Saved { id: 1, .. }, Change::Saved { id: 2, .. }]),
        "{told:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn hints_and_records_reach_the_others_and_hints_outlast_a_stop_of_all() {
    let (rig, term) = Rig::led(3).await;
    term.set_hint("load", "heavy".into());
    rig.ledger(2).announce("here".into());
    until("the record", async || rig.ledger(1).health().others.get(&2).is_some_and(|peer| peer.record == "here")).await;
    rig.whole().await;
    rig.stop_all();
    let ledger = rig.start(1);
    until("the hint", async || ledger.hint("load") == Some("heavy".into())).await;
}

#[tokio::test(start_paused = true)]
async fn of_two_standbys_that_bid_together_the_slower_deposes_nobody() {
    for lag_ms in 0..12 {
        let (rig, _term) = Rig::led(3).await;
        rig.whole().await;
        rig.stop(0);
        let (first, second) = (rig.ledger(1), rig.ledger(2));
        let (first, second) = tokio::join!(first.bid(), async {
            sleep(Duration::from_millis(lag_ms)).await;
            second.bid().await
        });
        assert_eq!(save(&first.or(second).unwrap(), "one").await, Ok(Accepted::New(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_save_counts_itself_as_silent() {
    let (rig, _term) = Rig::led(3).await;
    (1..3).for_each(|number| rig.stop(number));
    until("the silence", async || rig.ledger(0).health().leader_silence > Duration::from_secs(3)).await;
}

#[tokio::test(start_paused = true)]
async fn a_task_that_panics_ends_the_term_and_the_heartbeats() {
    let (rig, term) = Rig::led(3).await;
    rig.hosts[0].archive.spoil(|_, _| panic!("a bad bit"));
    term.ended().await;
    assert!(!rig.ledger(0).is_intact());
    rig.lead(1).await;
}
