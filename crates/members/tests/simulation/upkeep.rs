//! Blobs that are damaged or lost, snapshots, and what a member keeps.

use bytes::Bytes;
use futures::future::join_all;
use tutti_members::Status;
use tutti_members::parts::{Blob, Request, Value};
use tutti_store::{Fault, Store};

use super::disk::{Drive, Health};
use super::faults::{started, until_status};
use super::oracle::*;
use super::world::*;

const PACK: &str = "chain/packs/0/0";

/// Puts a blob, and waits until every member has it.
async fn put_everywhere(name: &str) -> Blob {
    client().put(name, "sound".into()).await.unwrap();
    let Some(Value::Blob(blob)) = latest().get(name) else { panic!("it is inline") };
    until("all have it", async || members().all(|k| node(k).unwrap().catalogue().unwrap() == latest().catalogue)).await;
    blob
}

fn damage(number: u8, blob: Blob) {
    machine(number, |it| it.drive.files.insert(blob.file(), "s0und".into()));
}

fn destroy(number: u8, blob: Blob) {
    machine(number, |it| it.drive.files.remove(&blob.file()));
}

#[test]
fn only_the_logs_small_objects_are_inline() {
    check(3, || async {
        let (client, _) = started().await;
        for (name, length, is_inline) in [
            ("chain/label", 10, true),
            ("chain/eras/1", 0, true),
            ("chain/log/0/0", 16 << 10, true),
            ("chain/log/0/1", (16 << 10) + 1, false),
            ("chain/packs/0/0.index", 10, false),
            ("chain/bodies/1-1/seal", 10, false),
        ] {
            client.put(name, Bytes::from(vec![1; length])).await.unwrap();
            assert_eq!(matches!(latest().get(name).unwrap(), Value::Inline(_)), is_inline, "{name}");
        }
    });
}

#[test]
fn a_blob_is_pushed_before_it_is_proposed_and_no_entry_waits_behind_it() {
    check(3, || async {
        let (client, _) = started().await;
        world(|w| {
            w.filter =
                Some(Box::new(|_, _, it| if let Request::Push { .. } = it { Fate::HoldReply } else { Fate::Pass }))
        });
        let put = tokio::spawn(async { super::world::client().put(PACK, "pack".into()).await });
        sleep_ms(500).await;
        assert!(call(&client, Call::Put, "chain/label").await);
        assert!(latest().get(PACK).is_none());
        world(|w| w.filter = None);
        put.await.unwrap().unwrap();
    });
}

#[test]
fn a_read_mends_the_leaders_copy_from_the_only_sound_one() {
    check(3, || async {
        let (client, leader) = started().await;
        let blob = put_everywhere(PACK).await;
        damage(leader, blob);
        damage((leader + fastrand::u8(1..3)) % 3, blob);
        assert_eq!(client.get(PACK).await, Ok(Some("sound".into())));
        assert!(machine(leader, |it| it.drive.has_sound(&blob)));
    });
}

#[test]
fn scrubbing_mends_files_that_nobody_reads() {
    check(3, || async {
        started().await;
        let mut blobs = Vec::new();
        for k in 0..6 {
            blobs.push(put_everywhere(&format!("chain/packs/0/{k}")).await);
        }
        for (&blob, k) in blobs.iter().zip(0..) {
            damage(k % 3, blob);
            destroy((k + 1) % 3, blob);
        }
        let is_mended = |k| machine(k, |it| blobs.iter().all(|blob| it.drive.has_sound(blob)));
        until("all is mended", async || members().all(is_mended)).await;
    });
}

#[test]
fn a_blob_that_every_member_has_lost_stops_no_start_never_reads_as_absent_and_is_mended_by_a_put() {
    check(3, || async {
        let (client, leader) = started().await;
        let blob = put_everywhere(PACK).await;
        members().for_each(|k| destroy(k, blob));
        damage((leader + 1) % 3, blob);
        assert_eq!(client.get(PACK).await, Ok(Some("s0und".into())));

        members().for_each(kill);
        members().for_each(|k| destroy(k, blob));
        members().for_each(start);
        until_status("all work, and lack it", |it| it.can_spare_one() && it.problems().len() == 3).await;
        assert_eq!(client.get(PACK).await, Err(Fault::Damaged));
        assert_eq!(client.create(PACK, "other".into()).await, Ok(false));
        assert_eq!(client.list("").await.unwrap(), ["chain/label", PACK]);
        client.put(PACK, "mended".into()).await.unwrap();
        assert_eq!(client.get(PACK).await, Ok(Some("mended".into())));
        heal().await;
    });
}

#[test]
fn nobody_goes_on_without_a_blob_while_a_silent_member_may_have_it() {
    check(5, || async {
        let (client, leader) = started().await;
        let blob = put_everywhere(PACK).await;
        let (holder, starter) = ((leader + 1) % 5, (leader + 2) % 5);
        kill(holder);
        kill(starter);
        members().filter(|&k| k != holder).for_each(|k| destroy(k, blob));
        start(starter);
        assert!(matches!(client.get(PACK).await, Err(Fault::Down(_))));
        assert!(!has_passed_check(starter));
        assert!(!client.status().await.can_spare(holder), "a member is in its start check");
        start(holder);
        until("it has started", async || has_passed_check(starter)).await;
        assert!(machine(starter, |it| it.drive.has_sound(&blob)));
    });
}

#[test]
fn a_follower_catches_up_past_a_swept_blob_while_the_third_member_is_down() {
    check(3, || async {
        let (client, leader) = started().await;
        let (late, third) = ((leader + 1) % 3, (leader + 2) % 3);
        machine(late, |it| it.is_cut_off = true);
        client.put(PACK, "short-lived".into()).await.unwrap();
        client.delete(PACK).await.unwrap();
        until("it is swept", async || members().all(|k| machine(k, |it| it.drive.blobs().is_empty()))).await;
        kill(third);
        machine(late, |it| it.is_cut_off = false);
        call_until_answered(&client, Call::Put, "chain/label").await;
    });
}

#[test]
fn a_disk_from_before_all_disks_were_emptied_is_only_an_old_disk() {
    check(3, || async {
        let (client, _) = started().await;
        for _ in 0..5 {
            members().for_each(kill);
            members().for_each(start);
            call_until_answered(&client, Call::Put, PACK).await;
        }
        members().for_each(kill);
        let old = machine(0, |it| it.drive.clone());
        members().for_each(|k| machine(k, |it| it.drive = Drive::default()));
        world(|w| (w.entries.clear(), w.history.truncate(1)));

        let (client, _) = started().await;
        assert_eq!(client.list("").await.unwrap(), ["chain/label"]);
        members().for_each(kill);
        machine(0, |it| it.drive = old);
        heal().await;
    });
}

#[test]
fn members_that_started_before_their_disks_were_mounted_erase_none_of_them() {
    check(3, || async {
        let (client, _) = started().await;
        call_until_answered(&client, Call::Put, PACK).await;
        heal().await;
        members().for_each(kill);
        let drives = Vec::from_iter(members().map(|k| machine(k, |it| std::mem::take(&mut it.drive))));
        let record = world(|w| (std::mem::take(&mut w.entries), w.history.split_off(1)));
        members().for_each(start);
        until("the empty members work", async || client.status().await.can_spare_one()).await;

        // Each disk is mounted in turn, with a restart.
        for (k, drive) in members().zip(drives) {
            kill(k);
            machine(k, |it| it.drive = drive);
            if k == 2 {
                world(|w| {
                    w.history.truncate(1);
                    w.history.extend(record.1.clone());
                    w.entries = record.0.clone();
                });
            }
            start(k);
            let is_named = async || client.status().await.problems().concat().matches("not mounted").count() > k.into();
            until("the member says why it waits", async || k == 2 || is_named().await).await;
        }
        heal().await;
        assert!(client.get(PACK).await.unwrap().is_some());
    });
}

/// One follower takes the push, and loses its disk before the entry is proposed. The other never gets the push.
#[test]
fn a_blob_outlasts_a_replaced_disk_and_then_damage_on_the_leaders_within_one_write() {
    check(3, || async {
        let (client, leader) = started().await;
        let (taker, is_held) = ((leader + 1) % 3, std::rc::Rc::new(std::cell::Cell::new(true)));
        let holds = is_held.clone();
        world(|w| {
            w.filter = Some(Box::new(move |_, to, request| match request {
                Request::Push { .. } if to != taker => Fate::Refuse,
                Request::Push { .. } if holds.get() => Fate::HoldReply,
                _ => Fate::Pass,
            }));
        });
        let write = tokio::spawn(async move { client.put(PACK, "sound".into()).await });
        let blobs = |number| machine(number, |it| it.drive.blobs());
        until("two disks have it", async || blobs(leader).len() + blobs(taker).len() == 2).await;
        sleep_ms(20).await;
        kill(taker);
        machine(taker, |it| it.drive = Drive::default());
        start(taker);
        until("it has started", async || has_passed_check(taker)).await;
        damage(leader, blobs(leader)[0]);
        is_held.set(false);
        write.await.unwrap().unwrap();
        assert_eq!(super::world::client().get(PACK).await, Ok(Some("sound".into())));
    });
}

#[test]
fn appends_do_not_wait_for_a_snapshot() {
    let world = play(0, 3, async {
        world(|w| w.config.snapshot_policy = openraft::SnapshotPolicy::LogsSinceLast(10));
        let (client, _) = started().await;
        members().for_each(|k| machine(k, |it| it.health = Health::HungOnSnapshots));
        for _ in 0..50 {
            assert!(call(&client, Call::Put, "chain/label").await);
        }
        heal().await;
    });
    assert_eq!(world.failure, None);
}

#[test]
fn the_log_and_the_disk_stay_level_even_with_a_member_away() {
    let world = play(0, 3, async {
        let (client, leader) = started().await;
        let away = (leader + 1) % 3;
        machine(away, |it| it.is_cut_off = true);
        for round in 0..3000 {
            client.put("chain/log/0/0", Bytes::from(vec![0; 100])).await.unwrap();
            client.put("chain/bodies/1-1/0", round.to_string().into()).await.unwrap();
            let (files, journal) = machine(leader, |it| (it.drive.files.len(), it.drive.files["journal"].len()));
            assert!(files < 200 && journal < 150_000, "{files} files, and a journal of {journal} bytes");
        }
        let metrics = node(leader).unwrap().raft().unwrap().wait(None).metrics(|_| true, "now").await.unwrap();
        assert!(metrics.last_log_index.unwrap() - metrics.purged.unwrap().index < 2500);
        machine(away, |it| it.is_cut_off = false);
        heal().await;
        until_status("all work", Status::can_spare_one).await;
    });
    assert_eq!(world.failure, None);
}

#[test]
fn a_long_list_comes_whole_and_in_order() {
    let world = play(0, 3, async {
        let (client, _) = started().await;
        let names = Vec::from_iter((0..4200).map(|k| format!("chain/log/0/{k:04}")));
        for names in names.chunks(100) {
            join_all(names.iter().map(|name| client.put(name, Bytes::new())))
                .await
                .into_iter()
                .for_each(Result::unwrap);
            world(|w| w.history.iter_mut().rev().skip(1).for_each(|old| *old = Default::default()));
        }
        assert!(client.list("chain/log/").await.unwrap() == names);
    });
    assert_eq!(world.failure, None);
}
