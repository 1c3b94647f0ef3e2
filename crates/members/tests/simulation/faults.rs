//! A faulty minority costs the clients little time, and the status says what is wrong. The times are virtual.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use tokio::time::Instant;
use tutti_members::parts::Request;
use tutti_members::{Client, Role, Status};
use tutti_store::{Fault, Store};

use super::disk::Health;
use super::oracle::*;
use super::world::*;

pub async fn until_status(what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    let (client, mut last) = (client(), None);
    until(what, async || holds(last.insert(client.status().await))).await;
    last.unwrap()
}

/// Starts all members, and returns a client that knows their leader, and that leader.
pub async fn started() -> (std::sync::Arc<Client>, u8) {
    members().for_each(start);
    until_status("all work", Status::can_spare_one).await;
    sleep_ms(1000 + fastrand::u64(..100)).await;
    let (client, status) = (client(), until_status("all work", Status::can_spare_one).await);
    call_until_answered(&client, Call::Put, "chain/label").await;
    (client, status.members.iter().find(|member| member.role == Role::Leader).unwrap().number)
}

/// Strikes a largest minority, with and without the leader, while a client calls.
fn no_call_waits_a_second(what: &str, strike: impl Fn(u8) + Copy + 'static + Send) {
    for (count, spares_leader) in [(3, false), (3, true), (5, false), (5, true)] {
        let longest_ms = &Cell::new(0);
        check(count, || async move {
            let (client, leader) = started().await;
            tokio::spawn(async move {
                sleep_ms(fastrand::u64(..30)).await;
                (0..count / 2).for_each(|k| strike((leader + u8::from(spares_leader) + k) % count));
            });
            let end = Instant::now() + std::time::Duration::from_secs(8);
            while Instant::now() < end {
                for (kind, name) in [(Call::Put, NAMES[1]), (Call::Put, NAMES[3]), (Call::Get, NAMES[3])] {
                    let began = Instant::now();
                    assert!(call(&client, kind, name).await);
                    longest_ms.set(longest_ms.get().max(began.elapsed().as_millis()));
                }
                sleep_ms(20).await;
            }
            heal().await;
        });
        println!("{what}, {count} members, spares the leader: {spares_leader}: at most {} ms", longest_ms.get());
        assert!(longest_ms.get() < 1000);
    }
}

#[test]
fn a_killed_minority_stops_calls_for_under_a_second() {
    no_call_waits_a_second("killed", kill);
}

#[test]
fn a_silent_minority_stops_calls_for_under_a_second() {
    no_call_waits_a_second("cut off", |number| machine(number, |it| it.is_cut_off = true));
}

#[test]
fn a_minority_behind_slow_links_stops_calls_for_under_a_second() {
    for ms in [20, 45, 70, 100, 400] {
        no_call_waits_a_second(&format!("{ms} ms each way"), move |number| machine(number, |it| it.slow_ms = ms));
    }
}

#[test]
fn a_minority_of_hung_disks_stops_calls_for_under_a_second() {
    no_call_waits_a_second("hung disk", |number| machine(number, |it| it.health = Health::Hung));
}

#[test]
fn a_minority_of_full_disks_stops_calls_for_under_a_second() {
    no_call_waits_a_second("full disk", |number| machine(number, |it| it.health = Health::Full));
}

#[test]
fn an_idle_member_with_a_full_or_hung_disk_says_so_and_returns_by_itself() {
    for (health, words) in [(Health::Full, "its disk is full"), (Health::Hung, "its disk has not answered")] {
        check(3, || async move {
            let (_, leader) = started().await;
            machine(leader, |it| it.health = health);
            let is_named = |status: &Status| status.problems().iter().any(|problem| problem.contains(words));
            until_status("the disk is named", |status| status.works() && is_named(status)).await;
            for _ in 0..50 {
                sleep_ms(100).await;
                let status = client().status().await;
                assert!(is_named(&status) && status.members[usize::from(leader)].role == Role::Out, "{status}");
                assert!(status.works() && !status.can_spare_one() && status.can_spare(leader), "{status}");
            }
            machine(leader, |it| it.health = Health::Well);
            until_status("it is back", |status| status.can_spare_one() && status.problems().is_empty()).await;
        });
    }
}

#[test]
fn a_cold_start_passes_with_one_full_disk() {
    check(3, || async {
        let (client, leader) = started().await;
        call_until_answered(&client, Call::Put, NAMES[5]).await;
        members().for_each(kill);
        machine(leader, |it| it.health = Health::Full);
        start(leader);
        sleep_ms(fastrand::u64(..10_000)).await;
        members().for_each(start);
        call_until_answered(&client, Call::Get, NAMES[5]).await;
    });
}

#[test]
fn a_body_is_refused_only_when_most_disks_are_short_of_room_and_the_log_goes_on() {
    check(3, || async {
        let (client, _) = started().await;
        for short in members() {
            members().for_each(|k| machine(k, |it| it.health = if k == short { Health::Short } else { Health::Well }));
            assert_eq!(client.put("chain/bodies/1-1/0", "chunk".into()).await, Ok(()));
            let status = until_status("it is named", |it| it.problems().len() == 1 && it.can_spare(short)).await;
            assert!(status.works() && !status.can_spare_one(), "{status}");
            machine((short + 1) % 3, |it| it.health = Health::Short);
            assert_eq!(client.create("chain/bodies/1-1/1", "chunk".into()).await, Err(Fault::Full));
            assert_eq!(client.get("chain/bodies/1-1/1").await, Ok(None));
            for name in ["chain/log/0/0", "chain/packs/0/0"] {
                assert!(call(&client, Call::Put, name).await);
            }
            assert!(call(&client, Call::Delete, "chain/bodies/1-1/0").await);
        }
        heal().await;
    });
}

#[test]
fn a_slow_write_sends_its_bytes_to_the_leader_alone() {
    check(3, || async {
        let (client, leader) = started().await;
        let strays = Rc::new(Cell::new(0));
        let (counted, began) = (strays.clone(), Instant::now());
        world(|w| {
            w.filter = Some(Box::new(move |_, to, request| match request {
                Request::Write { .. } if to != leader => (counted.set(counted.get() + 1), Fate::Pass).1,
                Request::Write { .. } if began.elapsed().as_secs() < 4 => Fate::HoldReply,
                _ => Fate::Pass,
            }));
        });
        assert_eq!(client.put("chain/bodies/1-1/0", Bytes::from(vec![7; 1 << 16])).await, Ok(()));
        assert_eq!(strays.get(), 0);
    });
}

#[test]
fn with_most_members_silent_a_call_fails_in_two_seconds_and_nothing_stale_is_read() {
    check(3, || async {
        let (client, leader) = started().await;
        members().filter(|&k| k != leader).for_each(|k| machine(k, |it| it.is_cut_off = true));
        let began = Instant::now();
        assert!(matches!(client.get("chain/label").await, Err(Fault::Down(_))));
        assert!(began.elapsed().as_millis() <= 2010);
        assert!(!client.status().await.works());
    });
}

#[test]
fn a_member_ends_when_its_raft_stops() {
    for cause in ["shutdown", "panic in the core", "panic in the state machine"] {
        check(3, || async move {
            let (client, leader) = started().await;
            let raft = node(leader).unwrap().raft().unwrap();
            match cause {
                "shutdown" => raft.shutdown().await.unwrap(),
                "panic in the core" => raft.external_request(|_| panic!("as the script asked")).await.unwrap(),
                _ => world(|w| w.panics_on_apply = true),
            }
            tokio::spawn(async move { call(&client, Call::Put, "chain/label").await });
            until("a member ends", async || world(|w| w.failure.is_some())).await;
            assert!(world(|w| w.failure.take()).unwrap().starts_with("Raft has stopped"));
            assert!(take_panic().is_none_or(|panic| panic.contains("as the script asked")));
        });
    }
}

#[test]
fn a_follower_that_was_cut_off_does_not_depose_the_leader() {
    check(3, || async {
        let (client, leader) = started().await;
        let term = || world(|w| w.entries.last().unwrap().log_id.leader_id);
        let before = term();
        for is_cut_off in [true, false] {
            machine((leader + 1) % 3, |it| it.is_cut_off = is_cut_off);
            sleep_ms(3000).await;
        }
        assert!(call(&client, Call::Put, "chain/label").await);
        assert_eq!(term(), before);
    });
}

#[test]
fn an_object_that_fits_no_frame_is_refused_at_once() {
    let world = play(0, 3, async {
        let refusal = client().put("chain/packs/0/0", vec![0; tutti_store::remote::FRAME_BYTES_MAX].into()).await;
        assert!(refusal.unwrap_err().to_string().contains("take no object of over"));
    });
    assert_eq!(world.failure, None);
}
