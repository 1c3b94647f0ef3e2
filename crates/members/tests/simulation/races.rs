//! Races that random faults seldom or never reach. Members campaign only when the script says so.

use tutti_members::parts::Request;
use tutti_store::Store;

use super::disk::{Drive, Health};
use super::oracle::*;
use super::world::*;

/// The first leader, and the others.
const L: u8 = 0;
const A: u8 = 1;
const B: u8 = 2;
const D: u8 = 3;
const E: u8 = 4;

fn race<F: Future<Output = ()>>(count: u8, script: impl Fn() -> F) {
    check(count, || async {
        world(|w| (w.config.enable_elect, w.config.enable_pre_vote) = (false, Some(false)));
        for number in members() {
            start(number);
        }
        until("all have started", async || members().all(has_passed_check)).await;
        // Their first terms are the times at which they started, so the first campaign may be too low.
        while !node(L).unwrap().raft().unwrap().is_leader() {
            campaign(L).await;
        }
        write().await;
        script().await;
        tokio::spawn(async {
            loop {
                members().filter_map(|k| node(k)?.raft()).for_each(|raft| raft.runtime_config().elect(true));
                sleep_ms(100).await;
            }
        });
        heal().await;
    });
}

/// Holds every link between members that are in no group together.
fn link(groups: &[&[u8]]) {
    let pairs = members().flat_map(|a| members().map(move |b| (a, b)));
    let held = pairs.filter(|(a, b)| !groups.iter().any(|group| group.contains(a) && group.contains(b))).collect();
    world(|w| w.held = held);
}

fn filter(filter: impl FnMut(u8, u8, &Request) -> Fate + 'static) {
    world(|w| w.filter = Some(Box::new(filter)));
}

fn hold_replies(to: fn(&Request) -> bool) {
    filter(move |_, _, request| if to(request) { Fate::HoldReply } else { Fate::Pass });
}

async fn let_leases_lapse() {
    sleep_ms(220).await;
}

async fn campaign(number: u8) {
    node(number).unwrap().raft().unwrap().trigger().elect(false).await.unwrap();
    sleep_ms(50).await;
}

/// Begins a write, and gives it time to be confirmed if it can be.
async fn write() {
    tokio::spawn(async { call(&client(), Call::Put, "chain/label").await });
    sleep_ms(100).await;
}

fn restart_empty(number: u8) {
    kill(number);
    machine(number, |it| it.drive = Drive::default());
    start(number);
}

async fn until_checked(number: u8) {
    until("the start check has passed", async || has_passed_check(number)).await;
}

/// A votes for B and forgets it. The vote arrives after A could have helped the old leader to confirm a write.
#[test]
fn a_starting_member_takes_the_highest_term() {
    race(3, || async {
        link(&[&[A, B]]);
        let_leases_lapse().await;
        hold_replies(|request| matches!(request, Request::Vote(_)));
        campaign(B).await;
        restart_empty(A);
        link(&[&[A, B], &[A, L]]);
        until_checked(A).await;
        sleep_ms(250).await;
        write().await;
        world(|w| w.filter = None);
        sleep_ms(500).await;
    });
}

/// A votes for B and forgets it. L then campaigns in the same term.
#[test]
fn a_starting_member_spends_its_vote() {
    race(3, || async {
        link(&[&[A, B]]);
        let_leases_lapse().await;
        campaign(B).await;
        let term = |number| {
            openraft::async_runtime::WatchReceiver::borrow_watched(&node(number).unwrap().raft().unwrap().metrics())
                .vote
        };
        let won = term(B);
        filter(|_, _, request| if matches!(request, Request::Report { .. }) { Fate::Pass } else { Fate::Refuse });
        link(&[&[L, A, B]]);
        restart_empty(A);
        until_checked(A).await;
        let_leases_lapse().await;
        // Whatever its log, nobody else gets A's vote in that term.
        let ask = openraft::raft::VoteRequest::new(
            openraft::Vote::new(won.leader_id.term, L),
            world(|w| w.entries.last().map(|entry| entry.log_id)),
        );
        assert!(!node(A).unwrap().raft().unwrap().vote(ask).await.unwrap().vote_granted);
    });
}

/// A votes for B, forgets it, and joins again. Only a written barrier keeps D from voting for B too.
#[test]
fn the_barrier_of_a_warm_start_is_a_write() {
    race(5, || async {
        link(&[&[A, B], &[L, D, E]]);
        let_leases_lapse().await;
        campaign(B).await;
        restart_empty(A);
        link(&[&[L, A, D, E]]);
        until_checked(A).await;
        link(&[&[L, A, E]]);
        sleep_ms(150).await;
        write().await;
        link(&[&[B, D, A]]);
        sleep_ms(500).await;
    });
}

/// A loses a write that it acknowledged. B reports its log before it gets that write, and L after it has lost it.
#[test]
fn a_cold_start_asks_twice_and_nobody_may_restart_in_between() {
    for is_first_round_heard in [false, true] {
        race(3, || async move {
            machine(L, |it| it.health = Health::Hung);
            link(&[&[L, A]]);
            write().await;
            world(|w| w.held = [(L, B), (B, L)].into());
            filter(move |_, to, request| {
                match (to, request) {
                    (_, Request::Join) => return Fate::Refuse,
                    (L, Request::Report { .. }) => world(|w| _ = w.held.insert((A, L))),
                    (B, Request::Report { with_log }) if *with_log || !is_first_round_heard => {
                        world(|w| w.held = [(A, L)].into())
                    }
                    _ => {}
                }
                Fate::Pass
            });
            let entries = world(|w| w.entries.len());
            restart_empty(A);
            if !is_first_round_heard {
                world(|w| w.held.insert((A, L)));
            }
            until("the write is committed", async || world(|w| w.entries.len() > entries)).await;
            kill(L);
            machine(L, |it| it.health = Health::Well);
            start(L);
            sleep_ms(50).await;
            filter(|_, _, request| if matches!(request, Request::Join) { Fate::Refuse } else { Fate::Pass });
            link(&[&[A, B], &[A, L]]);
            until_checked(A).await;
            restart_empty(B);
        });
    }
}

/// B remembers a campaign that A has forgotten, and says so just before A wins an earlier term.
#[test]
fn a_candidate_disowns_votes_for_a_campaign_that_it_forgot() {
    race(5, || async {
        link(&[&[A, B], &[L, D, E]]);
        let_leases_lapse().await;
        for _ in 0..3 {
            campaign(A).await;
        }
        restart_empty(A);
        link(&[&[L, A, D, E]]);
        until_checked(A).await;
        link(&[&[A, B]]);
        let_leases_lapse().await;
        campaign(A).await;
        link(&[&[A, B, D, E]]);
        sleep_ms(500).await;
    });
}

/// The same, but B says so only once A leads, in its answer to a heartbeat or to a snapshot.
#[test]
fn a_leader_disowns_votes_for_a_campaign_that_it_forgot() {
    for hears_appends in [true, false] {
        race(5, || async move {
            link(&[&[A, B], &[L, D, E]]);
            let_leases_lapse().await;
            for _ in 0..3 {
                campaign(A).await;
            }
            restart_empty(A);
            link(&[&[L, A, D, E]]);
            until_checked(A).await;
            sleep_ms(100).await;
            filter(|_, to, _| if to == B { Fate::Refuse } else { Fate::Pass });
            link(&[&[L, A, B, D, E]]);
            node(L).unwrap().raft().unwrap().trigger().transfer_leader(A).await.unwrap();
            until("it leads", async || node(A).unwrap().raft().unwrap().is_leader()).await;
            let raft = node(A).unwrap().raft().unwrap();
            sleep_ms(100).await;
            raft.trigger().snapshot().await.unwrap();
            sleep_ms(100).await;
            raft.trigger().purge_log(u64::MAX - 1).await.unwrap();
            filter(move |from, to, request| match request {
                Request::Append(_) if from == A && hears_appends => Fate::Pass,
                Request::Snapshot(..) if from == A => Fate::Pass,
                _ if to == B => Fate::Refuse,
                _ => Fate::Pass,
            });
            sleep_ms(1000).await;
            tokio::spawn(async move { raft.ensure_linearizable(openraft::ReadPolicy::ReadIndex).await });
            sleep_ms(100).await;
        });
    }
}

/// A's machine is resumed from a snapshot of its memory and disk, which lacks a write that only A and L had.
#[test]
fn a_member_whose_clocks_jump_runs_its_start_check_again() {
    for (clock, by_ms) in [(0, 2200), (1, 2200), (2, 2200), (0, -200), (1, -200), (2, -200)] {
        race(3, || async move {
            let (running, image) = machine(A, |it| (it.running.take().unwrap(), it.drive.clone()));
            world(|w| w.suspended.push(running));
            start(A);
            until_checked(A).await;
            let (index, behind) = (world(|w| w.entries.len()), node(B).unwrap());
            until("B has the barrier", async || behind.catalogue().unwrap() == latest().catalogue).await;
            link(&[&[L, A]]);
            sleep_ms(150).await;
            write().await;
            assert!(world(|w| w.entries.len()) > index);
            kill(A);
            link(&[&[A, B]]);
            let running = world(|w| w.suspended.pop());
            machine(A, |it| (it.running, it.drive) = (running, image));
            machine(A, |it| it.clocks_ahead_ms[clock] += by_ms);
            let_leases_lapse().await;
            campaign(B).await;
            sleep_ms(500).await;
        });
    }
}

/// A is told the catalogue, and starts again before it hears. Meanwhile it could have acknowledged anything.
#[test]
fn a_reply_never_reaches_a_later_boot() {
    race(3, || async {
        filter(|_, _, request| match request {
            Request::Join => Fate::HoldReply,
            Request::Report { .. } => Fate::Refuse,
            _ => Fate::Pass,
        });
        restart_empty(A);
        sleep_ms(200).await;
        machine(A, |it| it.clocks_ahead_ms[0] += 10_000);
        filter(|_, _, _| Fate::Refuse);
        sleep_ms(1000).await;
        assert!(!has_passed_check(A));
        assert!(!machine(A, |it| it.drive.files.contains_key("journal")));
    });
}

/// A blob is on the disks for several sweeps before its entry is proposed, while other entries pass it.
#[test]
fn a_sweep_spares_a_file_that_is_arriving() {
    race(3, || async {
        hold_replies(|request| matches!(request, Request::Push { .. }));
        let put = tokio::spawn(async { call(&client(), Call::Put, "chain/packs/0/0").await });
        sleep_ms(100).await;
        let arriving = machine(A, |it| it.drive.blobs());
        assert_eq!(arriving.len(), 1);
        write().await;
        sleep_ms(3000).await;
        assert!(members().all(|number| machine(number, |it| it.drive.has_sound(&arriving[0]))));
        world(|w| w.filter = None);
        assert!(put.await.unwrap());
        assert!(latest().blobs().contains(&arriving[0]));
    });
}

/// The leader is elected again while a blob arrives, and so the members sweep that blob.
#[test]
fn a_swept_blob_never_enters_the_catalogue() {
    race(3, || async {
        hold_replies(|request| matches!(request, Request::Push { .. }));
        let put = tokio::spawn(async { client().put("chain/packs/0/0", "pack".into()).await });
        sleep_ms(100).await;
        for (from, to) in [(L, A), (A, L)] {
            node(from).unwrap().raft().unwrap().trigger().transfer_leader(to).await.unwrap();
            until("it leads", async || node(to).unwrap().raft().unwrap().is_leader()).await;
            sleep_ms(20).await;
        }
        let first = machine(B, |it| it.drive.blobs()[0]);
        until("it is swept", async || members().all(|k| machine(k, |it| !it.drive.has_sound(&first)))).await;
        world(|w| w.filter = None);
        put.await.unwrap().unwrap();
        assert_eq!(client().get("chain/packs/0/0").await, Ok(Some("pack".into())));
    });
}

/// The leader commits a create and dies before it answers. The client's repeat must not lose to its own first attempt.
#[test]
fn a_create_that_is_repeated_across_an_election_still_wins() {
    for name in ["chain/log/0/0", "chain/packs/0/0"] {
        race(3, || async move {
            filter(
                |_, to, it| if to == L && matches!(it, Request::Write { .. }) { Fate::HoldReply } else { Fate::Pass },
            );
            let create = tokio::spawn(async move { client().create(name, "first".into()).await });
            until("it is committed", async || latest().get(name).is_some()).await;
            sleep_ms(20).await;
            kill(L);
            let_leases_lapse().await;
            campaign(A).await;
            assert_eq!(create.await.unwrap(), Ok(true));
        });
    }
}

/// A write waits for its turn at a leader, which is deposed meanwhile. A file that it then numbered in its successor's
/// term would be beyond the reach of that term's sweeps.
#[test]
fn a_deposed_leader_leaves_no_file_behind() {
    race(3, || async {
        for _ in 0..100 {
            assert!(call(&client(), Call::Put, "chain/packs/0/0").await);
        }
        hold_replies(|request| matches!(request, Request::Push { .. }));
        let puts = Vec::from_iter(
            (0..20).map(|_| tokio::spawn(async { call(&client(), Call::Put, "chain/packs/0/0").await })),
        );
        sleep_ms(100).await;
        node(L).unwrap().raft().unwrap().trigger().transfer_leader(A).await.unwrap();
        until("it leads", async || node(A).unwrap().raft().unwrap().is_leader()).await;
        world(|w| w.filter = None);
        for put in puts {
            assert!(put.await.unwrap());
        }
    });
}
