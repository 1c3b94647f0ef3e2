//! A body comes before its batch, and goes only when a confirmed state condemns it.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::rig::*;

fn has_no_body(rig: &Rig) -> bool {
    rig.disks().all(|disk| disk.names("bodies/").is_empty())
}

#[tokio::test(start_paused = true)]
async fn a_body_of_any_length_comes_back_from_any_pieces() {
    let (_rig, term) = Rig::led(1).await;
    for length in [0, 1, (1 << 20) - 1, 1 << 20, (2 << 20) + 1] {
        let body = Bytes::from_iter((0..length).map(|it: u32| (it % 253) as u8));
        let mut upload = term.upload();
        body.chunks(300_001).for_each(|piece| upload.push(body.slice_ref(piece)));
        let sealed = upload.seal(digest(&body), SEED).await.unwrap();
        let batch = NewBatch { queue: QUEUE.into(), digest: digest(&body), body: sealed.body(), ..NewBatch::default() };
        let Ok(Accepted::New(id)) = term.submit(Request::Accept(batch)).await.unwrap().accepted() else { panic!() };
        assert!(term.view().body(QUEUE, id).await == Ok((body, SEED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_differs_from_its_digest_is_not_sealed() {
    let (_rig, term) = Rig::led(1).await;
    let mut upload = term.upload();
    upload.push("flipped".into());
    assert!(matches!(upload.seal(digest(b"flopped"), SEED).await, Err(Error::WrongDigest)));
}

#[tokio::test(start_paused = true)]
async fn a_body_is_written_while_it_arrives_outlasts_other_batches_and_goes_if_it_is_never_saved() {
    let (rig, term) = Rig::led(3).await;
    let mut upload = term.upload();
    upload.push(vec![1; 3 << 20].into());
    prove(&term, 1..=3).await;
    rig.whole().await;
    assert_eq!(rig.archive.names("bodies/").len(), 3);
    drop(upload);
    until("the sweep", async || has_no_body(&rig)).await;
}

#[tokio::test(start_paused = true)]
async fn a_body_and_its_seed_go_with_the_outcome_and_are_in_no_entry() {
    let (rig, term) = Rig::led(3).await;
    save(&term, "batch 1").await.unwrap();
    let view = term.view();
    publish(&term, 1).await;
    until("the sweep", async || has_no_body(&rig)).await;
    assert_eq!(view.body(QUEUE, 1).await, Err(Error::NotWaiting));
    let has_seed = |object: &Bytes| object.windows(32).any(|window| window == SEED.expose());
    assert!(!rig.snapshots().iter().flat_map(Snapshot::values).any(has_seed));
}

#[tokio::test(start_paused = true)]
async fn what_a_deposed_leader_writes_late_is_gone_within_the_next_sweeps() {
    let (rig, old) = Rig::led(3).await;
    rig.whole().await;
    rig.cut_off(0, true);
    let _new = rig.lead(1).await;
    sleep(Duration::from_secs(1)).await;
    let mut upload = old.upload();
    upload.push(vec![1; 1 << 20].into());
    until("the late chunk", async || !rig.archive.names("bodies/").is_empty()).await;
    let landed = Instant::now();
    until("the sweep", async || rig.archive.names("bodies/").is_empty()).await;
    assert!(landed.elapsed() < Duration::from_secs(11));
}

#[tokio::test(start_paused = true)]
async fn a_body_needs_the_archive_and_most_mirrors() {
    let fails = |kind, name: &str| (kind == Kind::Write && name.contains("bodies/")).then(down);
    let (rig, term) = Rig::led(3).await;
    rig.hosts[1].disk.spoil(fails);
    assert_eq!(save(&term, "one").await, Ok(Accepted::New(1)));
    rig.hosts[2].disk.spoil(fails);
    assert!(matches!(save(&term, "two").await, Err(Error::Unavailable(_))));
    rig.mirrors().for_each(|disk| disk.heal());
    rig.whole().await;
    rig.hosts[0].archive.spoil(fails);
    assert!(matches!(save(&term, "two").await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn an_open_upload_outlasts_a_short_outage_of_every_copy() {
    let (rig, term) = Rig::led(3).await;
    let (body, mut upload) = (Bytes::from(vec![1; 2 << 20]), term.upload());
    rig.hosts[0].archive.fail();
    (1..3).for_each(|number| rig.stop(number));
    upload.push(body.clone());
    sleep(Duration::from_secs(5)).await;
    rig.hosts[0].archive.heal();
    (1..3).for_each(|number| drop(rig.start(number)));
    rig.fresh(0).await;
    upload.seal(digest(&body), SEED).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_replaced_in_turn_lose_no_body() {
    let (rig, term) = Rig::led(3).await;
    save(&term, "waits").await.unwrap();
    for disk in rig.disks() {
        disk.edit(|objects| objects.retain(|name, _| !name.contains("bodies/")));
        rig.whole().await;
    }
    assert_eq!(term.view().body(QUEUE, 1).await, Ok(("waits".into(), SEED)));
}

#[tokio::test(start_paused = true)]
async fn a_body_is_whole_if_each_chunk_is_sound_somewhere_and_is_not_called_lost_while_a_copy_is_silent() {
    let (rig, term) = Rig::led(3).await;
    let body = Bytes::from_iter((0..3u32 << 20).map(|it| (it % 249) as u8));
    save_body(&term, QUEUE, "key", body.clone()).await.unwrap();
    rig.whole().await;
    let names = rig.archive.names("bodies/");
    for (copy, disk) in rig.disks().enumerate() {
        disk.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down));
        names.iter().enumerate().filter(|&(index, _)| index != copy).for_each(|(_, name)| disk.ruin(name));
    }
    rig.hosts[0].archive.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down));
    assert!(term.view().body(QUEUE, 1).await == Ok((body, SEED)));

    rig.stop(1);
    assert_eq!(term.view().body(QUEUE, 1).await, Err(Error::BodyLost { seed: Some(SEED), is_certain: false }));
    rig.hosts[1].disk.ruin(&names[2]);
    rig.start(1);
    assert_eq!(term.view().body(QUEUE, 1).await, Err(Error::BodyLost { seed: Some(SEED), is_certain: true }));
}

#[tokio::test(start_paused = true)]
async fn the_status_names_a_copy_that_deletes_no_body_for_as_long_as_that_lasts() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "batch 1").await.unwrap();
    rig.hosts[0].archive.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down));
    publish(&term, 1).await;
    let is_named = || rig.ledger(0).health().warnings.iter().any(|it| it.contains("does not delete"));
    until("the warning", async || is_named()).await;
    rig.hosts[0].archive.heal();
    until("the sweep", async || !is_named() && has_no_body(&rig)).await;
}

#[tokio::test(start_paused = true)]
async fn a_seal_whose_name_is_damaged_still_goes_with_its_batch() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "batch 1").await.unwrap();
    let seal = rig.archive.names("bodies/").pop().unwrap();
    rig.archive.edit(|objects| {
        let object = objects.remove(&seal).unwrap();
        objects.insert(format!("{}!", &seal[..seal.len() - 1]), object);
    });
    publish(&term, 1).await;
    until("the sweep", async || has_no_body(&rig)).await;
}

#[tokio::test(start_paused = true)]
async fn the_status_fails_while_no_copy_has_a_waiting_body() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "waits").await.unwrap();
    rig.whole().await;
    rig.disks().for_each(|disk| disk.edit(|objects| objects.retain(|name, _| !name.contains("bodies/"))));
    assert!(admin::status(&rig.copies()).await.unwrap().copies.iter().all(|copy| copy.problem.is_some()));
}
