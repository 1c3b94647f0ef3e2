//! All members lose their power at once, in writes and in the conversion of an earlier release's folders.

use std::fs;

use tutti_members::parts::Request;
use tutti_store::Store;

use super::disk::{Drive, Health};
use super::faults::{started, until_status};
use super::oracle::*;
use super::storm::{keep_calling, shelved_and_staged_names};
use super::world::*;

pub fn cut_all_power() {
    members().for_each(kill);
    members().for_each(|k| machine(k, |it| it.drive.cut_power()));
}

/// The oracle fails if an answered write is gone, and if a name is left without its bytes.
#[test]
fn no_answered_write_is_lost_and_no_name_loses_its_bytes_when_all_lose_power() {
    for seed in 0..60 {
        let world = play(seed, 3, async {
            world(|w| {
                (w.lines_per_page, w.disk_ms) = (Some(3), 6);
                w.config.snapshot_policy = openraft::SnapshotPolicy::LogsSinceLast(fastrand::u64(5..50));
            });
            started().await;
            let bodies = || (fastrand::choice([Call::Put, Call::Put, Call::Delete]).unwrap(), NAMES[3].into());
            let clients = [shelved_and_staged_names, bodies, bodies].map(|it| tokio::spawn(keep_calling(it)));
            for _ in 0..12 {
                sleep_ms(fastrand::u64(..2000)).await;
                cut_all_power();
                let is_kept = |blob| members().filter(|&k| machine(k, |it| it.drive.has_sound(blob))).count() >= 2;
                assert!(latest().blobs().iter().all(is_kept), "a committed blob was not durable on most disks");
                members().for_each(start);
            }
            clients.iter().for_each(|client| client.abort());
            heal().await;
        });
        assert_eq!(world.failure, None, "seed {seed}");
    }
}

/// A follower takes a body, its deletion and a later write with one sync. Erasing that body must not make the write look torn.
#[test]
fn a_power_cut_after_a_body_is_erased_loses_no_entry_that_was_synced_with_it() {
    check(3, || async {
        let (client, leader) = started().await;
        let late = (leader + 1) % 3;
        let refuse = move |_, to, it: &Request| match it {
            Request::Append(append) if to == late && !append.entries.is_empty() => Fate::Refuse,
            _ => Fate::Pass,
        };
        world(|w| w.filter = Some(Box::new(refuse)));
        for (kind, name) in [(Call::Put, NAMES[3]), (Call::Delete, NAMES[3]), (Call::Put, NAMES[1])] {
            assert!(call(&client, kind, name).await);
        }
        world(|w| w.filter = None);
        until("it is erased", async || machine(late, |it| it.drive.bodies().count() == 0)).await;
        cut_all_power();
        members().filter(|&k| k != late).for_each(|k| machine(k, |it| it.drive = Drive::default()));
        heal().await;
    });
}

#[test]
fn a_body_whose_sync_has_failed_is_written_again() {
    check(3, || async {
        let (client, _) = started().await;
        sleep_ms(100).await;
        members().for_each(|k| machine(k, |it| it.health = Health::FailsOneSync));
        call_until_answered(&client, Call::Create, NAMES[3]).await;
        until_status("all work", |it| it.can_spare_one()).await;
        cut_all_power();
        let is_kept = |blob| members().filter(|&k| machine(k, |it| it.drive.has_sound(blob))).count() >= 2;
        assert!(latest().blobs().iter().all(is_kept));
        heal().await;
    });
}

/// The folders that release f2d7d8c3's members left. Each has another snapshot, and later entries change names that are in those.
/// Each object holds its own name.
fn stored(number: u8) -> Drive {
    let mut drive = Drive::default();
    for file in fs::read_dir(format!("{}/tests/stored-format-1/{number}", env!("CARGO_MANIFEST_DIR"))).unwrap() {
        let file = file.unwrap();
        drive.files.insert(file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap().into());
    }
    drive
}

#[test]
fn an_earlier_releases_folders_open_whole_though_the_power_fails_at_any_step() {
    let others = ["bodies/1-1/seal", "bodies/1-2/seal", "label", "log/0/0", "log/0/1"].map(|it| format!("chain/{it}"));
    let packs = (0..12).filter(|&k| k != 2).map(|k| format!("chain/packs/0/{k:02}"));
    let names = &Vec::from_iter(others.into_iter().chain(packs));
    for ms in (0..400).chain((400..4000).step_by(50)) {
        let world = play(ms, 3, async {
            world(|w| (w.lines_per_page, w.has_no_history) = (Some(3), true));
            members().for_each(|k| machine(k, |it| it.drive = stored(k)));
            members().for_each(start);
            sleep_ms(ms).await;
            cut_all_power();
            // The earlier release refuses format 2. Until then, all that it reads is as it left it.
            for k in members() {
                let now = machine(k, |it| it.drive.files.clone());
                let is_unchanged = stored(k).files.iter().all(|(name, bytes)| now.get(name) == Some(bytes));
                assert!(is_unchanged || now["journal"].starts_with(b"tuttimem\x02\xfd"));
            }
            members().for_each(start);
            let status = until_status("all work", |it| it.can_spare_one() && it.problems().is_empty()).await;
            let client = client();
            assert_eq!(&client.list("").await.unwrap(), names, "{status}");
            for name in names {
                assert_eq!(client.create(name, "later".into()).await, Ok(false));
                assert_eq!(client.get(name).await, Ok(Some(name.clone().into())));
            }
            until_status("all count them", |it| it.members.iter().all(|it| it.objects == names.len() as u64)).await;
        });
        assert_eq!(world.failure, None, "after {ms} ms");
    }
}

#[test]
fn a_member_that_has_no_room_to_convert_its_folder_keeps_no_other_from_starting() {
    check(3, || async {
        world(|w| w.has_no_history = true);
        members().for_each(|k| machine(k, |it| it.drive = stored(k)));
        let full = fastrand::u8(members());
        machine(full, |it| it.health = Health::Full);
        members().for_each(start);
        until_status("the others work", |it| it.works()).await;
        assert_eq!(client().list("").await.unwrap().len(), 16);
        machine(full, |it| it.health = Health::Well);
        until_status("all work", |it| it.can_spare_one() && it.problems().is_empty()).await;
    });
}

#[test]
fn a_member_among_those_of_another_release_takes_no_part_and_says_what_to_do() {
    check(3, || async {
        members().for_each(|k| machine(k, |it| it.drive = stored(k)));
        world(|w| w.has_no_history = true);
        world(|w| w.filter = Some(Box::new(|from, _, _| [Fate::Pass, Fate::OtherRelease][usize::from(from < 3)])));
        members().for_each(start);
        let status = until_status("it is named", |it| it.problems().concat().contains("another release")).await;
        assert!(!status.works());
        world(|w| w.filter = None);
        until_status("all work", |it| it.can_spare_one() && it.problems().is_empty()).await;
    });
}
