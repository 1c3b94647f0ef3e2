//! Packs free slots, and the cache finds what they hold.

use std::sync::Arc;
use std::time::Duration;

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_copy_keeps_few_slots_two_states_and_every_outcome_and_key() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=60).await;
    rig.whole().await;
    assert!(rig.archive.names("log/").len() < 8);
    assert_eq!(rig.archive.names("packs/").iter().filter(|name| name.ends_with(".state")).count(), 2);
    assert_proven(&term, 60).await;
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_was_away_gets_what_was_packed_meanwhile() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=3).await;
    rig.stop(2);
    prove(&term, 4..=40).await;
    rig.start(2);
    rig.whole().await;

    rig.stop_all();
    rig.disks().take(3).for_each(|disk| disk.edit(|objects| objects.retain(|name, _| !name.contains("packs/"))));
    rig.start_all();
    assert_proven(&rig.lead(0).await, 40).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_stalls_until_its_slot_is_freed_confirms_nothing() {
    let (rig, old) = Rig::led(3).await;
    rig.whole().await;
    let before = rig.snapshots();
    rig.cut_off(0, true);
    rig.hosts[0].archive.spoil(|_, name| name.contains("log/").then_some(Spoil::Hold));
    let late = tokio::spawn(async move { old.submit(Request::Revoke("late".into())).await });
    prove(&rig.lead(1).await, 1..=20).await;

    // Only the boundary is left to stop it.
    for number in 1..3 {
        rig.stop(number);
        rig.hosts[number].disk.objects.replace(before[number + 1].clone());
        rig.hosts[number].archive.fail();
        rig.start(number);
    }
    rig.cut_off(0, false);
    rig.hosts[0].archive.heal();
    assert_eq!(late.await.unwrap(), Err(Error::InDoubt));
    rig.hosts.iter().for_each(|host| host.archive.heal());
    assert_proven(&rig.lead(2).await, 20).await;
}

#[tokio::test(start_paused = true)]
async fn a_pack_whose_entries_are_gone_holds_up_no_new_archive_no_backup_and_no_restore() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=20).await;
    rig.whole().await;
    let (lost, backup) = (rig.archive.names("packs/").remove(2), Arc::<Disk>::default());
    rig.put_back(&[Snapshot::new()]);
    rig.hosts[0].disk.edit(|objects| drop(objects.remove(&lost)));
    admin::new_archive(&rig.stopped_copies().await).await.unwrap();
    assert!(admin::status(&rig.stopped_copies().await).await.unwrap().copies.iter().all(|it| it.problem.is_some()));
    assert!(refusal(admin::backup(&rig.stopped_copies().await, backup.clone()).await).contains("not whole"));
    rig.put_back(&[Snapshot::new(), Snapshot::new()]);
    let term = rig.restore(&[&backup], wishes(20, None)).await.unwrap();
    assert_eq!(term.view().outcomes(QUEUE, 5..21).await.unwrap().len(), 16);
}

#[tokio::test(start_paused = true)]
async fn the_status_fails_while_a_copy_lacks_any_pack() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=20).await;
    rig.whole().await;
    let sound = rig.snapshots();
    for name in rig.archive.names("packs/").into_iter().filter(|name| !name.ends_with(".state")) {
        rig.put_back(&sound);
        rig.archive.edit(|objects| drop(objects.remove(&name)));
        assert!(admin::status(&rig.stopped_copies().await).await.unwrap().copies[0].problem.is_some(), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_call_does_not_put_off_the_mending_of_a_pack_until_the_next_period() {
    for fails_listing in [true, false] {
        let (rig, term) = Rig::led(1).await;
        prove(&term, 1..=8).await;
        rig.whole().await;
        rig.stop_all();
        let (pack, sound) = (rig.archive.names("packs/").remove(0), rig.archive.snapshot());
        rig.archive.ruin(&pack);
        let failing = if fails_listing { "packs/".into() } else { pack.clone() };
        rig.hosts[0].archive.spoil(move |_, name| name.ends_with(&failing).then(down));
        rig.start_all();
        let _term = rig.lead(0).await;
        tokio::time::sleep(Duration::from_secs(120)).await;
        rig.hosts[0].archive.heal();
        let is_mended = until("the pack is mended", async || rig.archive.snapshot()[&pack] == sound[&pack]);
        tokio::time::timeout(Duration::from_secs(300), is_mended).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_whose_entry_cannot_be_read_gets_no_second_id() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=20).await;
    rig.whole().await;
    rig.stop_all();
    rig.disks().for_each(|disk| disk.ruin(&disk.names("packs/")[2]));
    rig.start_all();
    let term = rig.lead(0).await;
    assert!(matches!(save(&term, "batch 1").await, Err(Error::Unavailable(_))));
    assert_eq!(save(&term, "new").await, Ok(Accepted::New(21)));
}

/// This test runs on the real clock, since the cache's file is read on other threads.
#[tokio::test]
async fn no_damage_to_the_caches_file_gives_a_key_a_second_id() {
    let (folder, mut rig) = (tempfile::tempdir().unwrap(), Rig::new(1).await);
    let cache_file = |round: usize| folder.path().join(format!("cache-{round}.redb"));
    rig.options.cache = Some(cache_file(0));
    rig.options.periods.probe = Duration::from_millis(20);
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    prove(&term, 1..=12).await;
    term.resign().await;
    until("the packs", async || rig.hosts[0].disk.names("log/").len() < 8).await;
    rig.stop_all();
    let sound = std::fs::read(cache_file(0)).unwrap();
    let keys = (1..=3).map(|id| digest(&postcard::to_stdvec(&Subject::of_key(QUEUE, &format!("batch {id}"))).unwrap()));
    let mut damages: Vec<Vec<u8>> = vec![vec![], sound[..sound.len() / 2].to_vec(), vec![0x55; sound.len()]];
    for key in keys {
        let places = Vec::from_iter((0..sound.len() - 23).filter(|&at| sound[at + 2..at + 23] == key[2..23]));
        assert!(!places.is_empty());
        let mut flipped = sound.clone();
        places.iter().for_each(|&at| flipped[at + 22] ^= 1);
        damages.push(flipped);
    }
    for (round, damaged) in damages.into_iter().enumerate() {
        std::fs::write(cache_file(round + 1), damaged).unwrap();
        rig.options.cache = Some(cache_file(round + 1));
        rig.start_all();
        let term = rig.lead(0).await;
        for id in 1..=3 {
            let answer = eventually("an answer", async || save(&term, &format!("batch {id}")).await.ok()).await;
            assert_eq!(answer, Accepted::Repeat(id));
        }
    }
}
