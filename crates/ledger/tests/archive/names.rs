//! What the archive keeps in the names of its objects: the slots of the log, and the latest epoch.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tutti_ledger::*;

use crate::rig::*;

/// The path with these bits flipped in the character that is `place` from its end.
fn flipped(path: &str, place: usize, bits: u8) -> String {
    let mut bytes = path.as_bytes().to_vec();
    bytes[path.len() - 1 - place] ^= bits;
    String::from_utf8(bytes).unwrap()
}

fn rename(site: &Site, from: &str, to: String) {
    let mut objects = site.objects.all();
    let object = objects.remove(from).unwrap();
    objects.insert(to, object);
}

async fn is_refused(site: &Site) -> bool {
    let (ledger, _) = site.process();
    matches!(ledger.bind(KEY).await, Err(Error::Archive(_)))
}

#[tokio::test(start_paused = true)]
async fn one_bad_bit_in_an_entrys_name_stops_no_sound_store() {
    for kind in KINDS {
        for (is_last, place, bit) in [(false, 3, 1), (false, 15, 8), (true, 1, 2)] {
            let site = Site::new(kind);
            save_and_prove(&site.start().await.1, 1..=3).await;
            let log = site.paths_in("log/");
            let entry = if is_last { &log[log.len() - 1] } else { &log[2] };
            rename(&site, entry, flipped(entry, place, bit));
            let (ledger, term) = site.start().await;
            save(&term, 4).await;
            assert!(term.is_archiving());
            assert_eq!(site.restored().await, view(&ledger).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_lacks_a_change_does_not_go_on_past_a_misnamed_entry() {
    for is_last in [false, true] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        save_and_prove(&term, 1..=3).await;
        let old_disks = site.disks();
        save(&term, 4).await;
        drop(term);
        site.put_disks_back(old_disks);
        let log = site.paths_in("log/");
        let entry = if is_last { &log[log.len() - 1] } else { &log[2] };
        rename(&site, entry, flipped(entry, 3, 1));
        assert!(is_refused(&site).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_entry_with_the_bytes_of_a_deleted_one_is_not_taken_for_misnamed() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let mut old_disks = Vec::new();
    for id in 1.. {
        if site.paths_in("log/").len() == 7 {
            break;
        }
        old_disks = site.disks();
        save(&term, id).await;
    }
    drop(term);
    site.put_disks_back(old_disks);
    let last = site.paths_in("log/").pop().unwrap();
    rename(&site, &flipped(&last, 0, 4), last);
    assert!(is_refused(&site).await);
}

#[tokio::test(start_paused = true)]
async fn an_epoch_that_began_in_an_outage_is_noted_once_the_archive_is_back() {
    let site = Site::new(Kind::ServingOn);
    let (ledger, first) = site.start().await;
    first.claim_epoch().await.unwrap();
    site.set(Health::Down);
    first.resign().await;
    let second = begin(&ledger).await;
    second.claim_epoch().await.unwrap();
    site.set(Health::Sound);
    let name = format!("epochs/{:016x}", second.epoch());
    until("the epoch is noted", async || !site.paths_in(&name).is_empty()).await;
    sleep(Duration::from_secs(10)).await;
    save(&second, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_term_ends_if_an_archive_that_is_back_has_a_later_epoch() {
    let site = Site::new(Kind::ServingOn);
    site.start().await.1.resign().await;
    let (old_disks, mut latest) = (site.disks(), 0);
    for _ in 0..3 {
        let (_, term) = site.start().await;
        term.claim_epoch().await.unwrap();
        latest = term.epoch();
        term.resign().await;
    }
    site.put_disks_back(old_disks);
    let (ledger, term) = site.start().await;
    site.set(Health::Down);
    term.claim_epoch().await.unwrap();
    assert!(term.epoch() < latest);
    site.set(Health::Sound);
    timeout(LONG, term.lost()).await.expect("the term goes on in a used epoch");
    assert!(begin(&ledger).await.epoch() > latest);
}
