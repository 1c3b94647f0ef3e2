//! A repeat is acknowledged only on the terms of the first save.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::rig::*;

fn refuse_bodies(disk: &Disk) {
    disk.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down));
}

fn forget_bodies(disk: &Disk) {
    disk.edit(|objects| objects.retain(|name, _| !name.contains("bodies/")));
}

async fn with_a_waiting_batch() -> (Rig, Term) {
    let (rig, term) = Rig::led(3).await;
    save(&term, "waits").await.unwrap();
    rig.whole().await;
    (rig, term)
}

#[tokio::test(start_paused = true)]
async fn a_repeat_waits_until_the_archive_has_the_body_or_the_batch_its_outcome() {
    for (number, is_published) in [(0, false), (1, false), (0, true), (1, true)] {
        let (rig, term) = with_a_waiting_batch().await;
        let whole = rig.archive.names("bodies/");
        rig.hosts.iter().for_each(|host| refuse_bodies(&host.archive));
        forget_bodies(&rig.archive);
        let ledger = rig.ledger(number);
        assert!(matches!(ledger.secure(QUEUE, 1).await, Err(Error::Unavailable(_))));
        let cure = async {
            sleep(Duration::from_secs(1)).await;
            if is_published { publish(&term, 1).await } else { rig.hosts[number].archive.heal() }
        };
        assert_eq!(tokio::join!(ledger.secure(QUEUE, 1), cure).0, Ok(()));
        assert_eq!(rig.archive.names("bodies/") == whole, !is_published);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_needs_most_mirrors_to_have_the_body_and_waits_for_no_more() {
    let (rig, _term) = with_a_waiting_batch().await;
    rig.cut_off(0, true);
    let began = Instant::now();
    assert_eq!(rig.ledger(1).secure(QUEUE, 1).await, Ok(()));
    assert!(began.elapsed() < Duration::from_millis(100));
    refuse_bodies(&rig.hosts[2].disk);
    forget_bodies(&rig.hosts[2].disk);
    assert!(rig.ledger(1).secure(QUEUE, 1).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn the_repeat_of_a_cancelled_batch_needs_no_body() {
    let (rig, term) = with_a_waiting_batch().await;
    cancel(&term, 1).await;
    rig.disks().for_each(|disk| forget_bodies(disk));
    assert_eq!(rig.ledger(0).secure(QUEUE, 1).await, Ok(()));
}
