//! What writes cost the disks and the links, and what slow disks do to the lead.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use tutti_members::Client;
use tutti_members::parts::Request;
use tutti_store::Store;

use super::faults::started;
use super::oracle::*;
use super::world::*;

/// How much each of these counts grows during the work.
pub async fn cost<const N: usize>(counts: [&str; N], work: impl Future<Output = ()>) -> [u64; N] {
    let read = || counts.map(|what| world(|w| w.counts.get(what).copied().unwrap_or(0)));
    let before = read();
    work.await;
    let after = read();
    std::array::from_fn(|k| after[k] - before[k])
}

/// Saves a body, and then an entry that accepts it and one with its outcome, as the ledger does. Returns the body's names.
async fn batch(client: &Client, number: usize, chunks: usize, chunk_bytes: usize) -> Vec<String> {
    let names = Vec::from_iter((0..chunks + 2).map(|k| format!("chain/bodies/1-{number}/{k:02}")));
    let (staged, last) = names.split_at(chunks);
    for name in staged {
        client.stage(name, vec![1; chunk_bytes].into()).await.unwrap();
    }
    let last = last.iter().map(|name| (name.clone(), bytes_for(name))).collect();
    let committed = client.commit("", staged.into(), last).await.unwrap();
    assert_eq!((committed.are_new, committed.lacking), (vec![true; 2], Vec::new()));
    for slot in [2 * number, 2 * number + 1] {
        assert!(client.create(&format!("chain/log/0/{slot}"), "entry".into()).await.unwrap());
    }
    names
}

#[test]
fn a_batch_costs_each_disk_three_syncs_whatever_its_size_and_its_bytes_are_written_once() {
    for chunks in [0, 12] {
        check(3, || async move {
            let (client, _) = started().await;
            let mut last = batch(&client, 0, chunks, 2000).await;
            sleep_ms(100).await;
            let [syncs, written] = cost(["syncs", "bytes written"], async {
                for number in 1..=20 {
                    let deleting = client.delete_all(std::mem::take(&mut last));
                    (last, _) = futures::join!(batch(&client, number, chunks, 2000), deleting);
                    sleep_ms(100).await;
                }
            })
            .await;
            assert!(syncs <= 3 * 20 * 3, "{syncs} syncs");
            assert!(written < 3 * 20 * (chunks as u64 * 2200 + 1000), "{written} bytes");
            let is_erased = |k| machine(k, |it| it.drive.bodies().count() == 2);
            until("only the last body is left", async || members().all(is_erased)).await;
        });
    }
}

#[test]
fn a_body_outlasts_the_journals_that_follow_its_own_and_is_not_written_again() {
    check(3, || async {
        world(|w| w.config.snapshot_policy = openraft::SnapshotPolicy::LogsSinceLast(5));
        let (client, leader) = started().await;
        let names = batch(&client, 0, 1, 200_000).await;
        let [written] = cost(["bytes written"], async {
            for _ in 0..20 {
                assert!(call(&client, Call::Put, "chain/label").await);
            }
            members().for_each(kill);
            members().for_each(|k| machine(k, |it| it.drive.cut_power()));
            members().for_each(start);
            call_until_answered(&client, Call::Put, "chain/label").await;
        })
        .await;
        assert!(written < 200_000, "{written} bytes");
        assert!(client.get(&names[0]).await == Ok(Some(Bytes::from(vec![1; 200_000]))));
        client.delete_all(names).await.unwrap();
        until("its journal is gone", async || machine(leader, |it| it.drive.journals().count() == 1)).await;
    });
}

#[test]
fn a_member_whose_disk_is_full_frees_the_room_of_deleted_bodies() {
    check(3, || async {
        let (client, leader) = started().await;
        let (full, names) = ((leader + 1) % 3, batch(&client, 0, 0, 0).await);
        until("it has the body", async || machine(full, |it| it.drive.bodies().count() == 2)).await;
        sleep_ms(100).await;
        machine(full, |it| it.health = super::disk::Health::Full);
        client.delete_all(names).await.unwrap();
        until("it is erased", async || machine(full, |it| it.drive.bodies().count() == 0)).await;
    });
}

#[test]
fn a_member_behind_a_slower_link_gets_each_blob_once() {
    check(3, || async {
        let (client, leader) = started().await;
        let (slow, fetches) = ((leader + 1) % 3, Rc::new(Cell::new(0)));
        let counted = fetches.clone();
        world(|w| {
            w.filter = Some(Box::new(move |_, to, request| match request {
                Request::Fetch(..) => (counted.set(counted.get() + 1), Fate::Pass).1,
                Request::Push { .. } if to == slow => Fate::Late,
                _ => Fate::Pass,
            }));
        });
        batch(&client, 0, 8, 100).await;
        heal().await;
        assert_eq!(fetches.get(), 0);
    });
}

/// Writes for a minute, with syncs that take up to so long on the leader's disk and on the others. Returns the number of new terms.
async fn terms_with_syncs_of(leaders_ms: u64, others_ms: u64) -> u64 {
    let (client, leader) = started().await;
    let term = || world(|w| w.entries.last().unwrap().log_id.leader_id.term);
    let (before, began) = (term(), tokio::time::Instant::now());
    members().for_each(|k| machine(k, |it| it.sync_ms = if k == leader { leaders_ms } else { others_ms }));
    while began.elapsed().as_secs() < 60 {
        join_all([NAMES[1], NAMES[3], NAMES[5]].map(|name| call(&client, Call::Put, name))).await;
        sleep_ms(fastrand::u64(..500)).await;
    }
    term() - before
}

#[test]
fn members_with_equally_slow_disks_keep_their_leader() {
    let terms = &Cell::new(0);
    check(3, || async { terms.set(terms.get() + terms_with_syncs_of(300, 300).await) });
    // The first slow call may be the leader's, and then nothing shows yet that the others are slow too.
    assert!(terms.get() <= 4, "{} new terms in 20 minutes", terms.get());
}

#[test]
fn a_leader_whose_disk_is_far_slower_than_other_slow_ones_hands_over() {
    check(3, || async {
        assert!((1..=2).contains(&terms_with_syncs_of(2000, 60).await), "an election may take two terms")
    });
}

/// On real sockets an election may come between a stage and its commit, so only here is the suite given the client's own calls.
#[test]
fn the_client_passes_the_suite_of_every_store_while_names_are_shelved() {
    let world = play(0, 3, async {
        world(|w| (w.lines_per_page, w.has_no_history) = (Some(3), true));
        members().for_each(start);
        super::faults::until_status("all work", tutti_members::Status::can_spare_one).await;
        tutti_testing::store::check(&*client()).await;
    });
    assert_eq!(world.failure, None);
}
