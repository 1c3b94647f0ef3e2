//! A write or an upload that stays open while one group forgets and is refilled.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::rig::*;

const MIB: usize = 1 << 20;

fn forget_bodies(disk: &Disk) {
    disk.edit(|objects| objects.retain(|name, _| !name.contains("bodies/")));
}

fn accept(body: &Bytes, stored: BodyRef) -> Request {
    Request::Accept(NewBatch { queue: QUEUE.into(), digest: digest(body), body: stored, ..NewBatch::default() })
}

/// One group loses an upload's objects, at each stage in turn. The other loses them as soon as the batch has its id.
#[tokio::test(start_paused = true)]
async fn each_group_has_the_whole_body_when_its_batch_gets_an_id() {
    let body = Bytes::from_iter((0..2 * MIB + 1).map(|at| (at % 251) as u8));
    for (is_archive_first, is_sealed) in [(true, false), (true, true), (false, false), (false, true)] {
        let (rig, term) = Rig::led(3).await;
        let mut groups = [vec![&rig.archive], Vec::from_iter(rig.mirrors())];
        groups.rotate_left(usize::from(!is_archive_first));
        let forget = |group: usize| groups[group].iter().for_each(|disk| forget_bodies(disk));
        let mut upload = term.upload();
        upload.push(body.clone());
        rig.whole().await;
        if !is_sealed {
            forget(0);
        }
        let sealed = upload.seal(digest(&body), SEED).await.unwrap();
        assert!(2 * groups[0].iter().filter(|disk| disk.names("bodies/").len() == 4).count() > groups[0].len());
        rig.whole().await;
        if is_sealed {
            forget(0);
        }
        assert_eq!(term.submit(accept(&body, sealed.body())).await.unwrap().accepted(), Ok(Accepted::New(1)));
        forget(1);
        assert!(term.view().body(QUEUE, 1).await == Ok((body.clone(), SEED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_body_a_group_cannot_get_back_is_in_doubt() {
    let (rig, term) = Rig::led(3).await;
    let (mut upload, body) = (term.upload(), Bytes::from("body"));
    upload.push(body.clone());
    let sealed = upload.seal(digest(&body), SEED).await.unwrap();
    forget_bodies(&rig.archive);
    rig.hosts[0].archive.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down));
    assert_eq!(term.submit(accept(&body, sealed.body())).await.err(), Some(Error::InDoubt));
}

#[tokio::test(start_paused = true)]
async fn a_chunk_that_lands_under_the_archives_mount_point_neither_counts_nor_stays() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let (body, mounted) = (Bytes::from(vec![1; MIB + 1]), rig.archive.snapshot());
    rig.archive.edit(Snapshot::clear);
    let mut upload = term.upload();
    upload.push(body.clone());
    sleep(Duration::from_millis(50)).await;
    assert_eq!(rig.archive.snapshot(), Snapshot::new());
    rig.archive.objects.replace(mounted);
    until("the chunk", async || rig.archive.names("bodies/").len() == 1).await;
}

/// Begins a change, and pauses the leader when the archive has the entry and has shown an open boundary. Its own mirror's write waits
/// too, and it hears of nothing until it is resumed.
async fn pause_after_the_archive(rig: &Rig, term: &Term) -> JoinHandle<Result<Reply, Error>> {
    let (host, slots) = (rig.hosts[0].clone(), rig.archive.names("log/").len());
    let (weak, is_written, reads) = (Arc::downgrade(&host), AtomicBool::new(false), AtomicUsize::new(0));
    host.archive.spoil(move |kind, name| {
        is_written.fetch_or(kind == Kind::Write && name.contains("log/"), SeqCst);
        let is_held = is_written.load(SeqCst) && kind == Kind::Read && reads.fetch_add(1, SeqCst) >= 3;
        weak.upgrade()?.is_paused.fetch_or(is_written.load(SeqCst), SeqCst);
        is_held.then_some(Spoil::Hold)
    });
    host.disk.spoil(|_, _| Some(Spoil::Hold));
    let term = term.clone();
    let change = tokio::spawn(async move { term.submit(Request::Revoke("paused".into())).await });
    until("the entry", async || rig.archive.names("log/").len() > slots).await;
    change
}

fn resume(rig: &Rig) {
    rig.hosts[0].disk.heal();
    rig.hosts[0].is_paused.store(false, SeqCst);
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_the_archive_forgot_during_a_pause_is_not_confirmed_without_it() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let before = rig.archive.snapshot();
    let change = pause_after_the_archive(&rig, &term).await;
    rig.archive.objects.replace(before);
    rig.hosts[0].archive.heal();
    resume(&rig);
    assert_eq!(change.await.unwrap().err(), Some(Error::InDoubt));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_has_forgotten_a_rival_takes_nothing_from_a_paused_leader() {
    for restarts in [true, false] {
        let (rig, first) = Rig::led(3).await;
        rig.whole().await;
        let before = rig.snapshots();
        let change = pause_after_the_archive(&rig, &first).await;
        let paused_slot = rig.archive.snapshot().into_iter().find(|(name, _)| !before[0].contains_key(name)).unwrap();
        rig.archive.objects.replace(before[0].clone());
        let second = rig.lead(1).await;
        assert_eq!(save(&second, "batch 1").await, Ok(Accepted::New(1)));

        // The third mirror goes back, and cannot catch up before the first leader resumes.
        rig.stop(1);
        rig.hosts[2].archive.spoil(|_, _| Some(Spoil::Hold));
        rig.hosts[2].disk.objects.replace(before[3].clone());
        if restarts {
            rig.start(2);
        }
        resume(&rig);
        sleep(Duration::from_secs(1)).await;
        rig.hosts[0].archive.heal();
        assert_eq!(change.await.unwrap().err(), Some(Error::InDoubt));
        assert_ne!(rig.hosts[2].disk.snapshot().get(&paused_slot.0), Some(&paused_slot.1));
    }
}

/// The archive has a confirmed entry that nothing attests. One mirror has a paused write in that slot, and another has forgotten
/// the entry.
#[tokio::test(start_paused = true)]
async fn a_repair_does_not_overrule_the_archive_for_what_a_silent_mirror_may_have() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let before = rig.snapshots();
    term.submit(Request::Revoke("paused".into())).await.unwrap();
    let with_loser = rig.snapshots();
    rig.put_back(&before);
    rig.start_all();
    let epoch = rig.lead(1).await.epoch();
    let mut disks = rig.snapshots();
    (disks[1], disks[2]) = (with_loser[1].clone(), before[2].clone());
    rig.put_back(&disks);
    let copies = Copies::new(rig.archive.clone()).with_pack_entries(rig.options.pack_entries);
    let copies = copies.with_stopped(rig.hosts[0].disk.clone()).await.unwrap();
    assert!(admin::repair(&copies.with_stopped(rig.hosts[1].disk.clone()).await.unwrap()).await.is_err());
    rig.start_all();
    assert_eq!(rig.lead(0).await.epoch(), epoch + 1);
}

#[tokio::test(start_paused = true)]
async fn a_repair_whose_marker_the_archive_has_forgotten_begins_no_era() {
    let (rig, _term) = Rig::led(1).await;
    rig.whole().await;
    rig.stop_all();
    let (copies, before) = (rig.stopped_copies().await, rig.archive.snapshot());
    rig.hosts[0].disk.spoil(|kind, name| (kind == Kind::Write && name.contains("eras/")).then_some(Spoil::Hold));
    let forgetting = async {
        until("the marker", async || !rig.archive.names("eras/").is_empty()).await;
        rig.archive.objects.replace(before.clone());
        rig.hosts[0].disk.heal();
    };
    assert!(tokio::join!(admin::repair(&copies), forgetting).0.is_err());
    assert_eq!(rig.archive.snapshot(), before);
    rig.start_all();
    prove(&rig.lead(0).await, 1..=1).await;
}

/// The leader and then two bidders die between the archive and the mirrors, and the archive loses the first two entries.
#[tokio::test(start_paused = true)]
async fn no_bidder_builds_on_two_entries_that_only_the_archive_has() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let confirmed = rig.archive.names("log/");
    rig.mirrors().for_each(|disk| disk.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then(down)));
    let _in_doubt = tokio::time::timeout(Duration::from_millis(50), term.submit(Request::Revoke("w".into()))).await;
    rig.stop(0);
    drop(term);
    for bidder in [1, 2, 1, 2] {
        let error = rig.ledger(bidder).bid().await.err().unwrap().to_string();
        assert!(error.contains("take no writes"), "{error}");
        rig.start(bidder);
        sleep(Duration::from_secs(11)).await;
    }
    rig.stop_all();
    let unconfirmed = Vec::from_iter(rig.archive.names("log/").into_iter().filter(|name| !confirmed.contains(name)));
    rig.archive.edit(|objects| unconfirmed[..2].iter().for_each(|name| drop(objects.remove(name))));
    rig.mirrors().for_each(|disk| disk.heal());
    rig.start_all();
    prove(&rig.lead(0).await, 1..=1).await;
}
