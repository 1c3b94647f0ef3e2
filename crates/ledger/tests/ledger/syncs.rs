//! What a save costs a slow copy, and what counts as written.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};

use crate::rig::*;

const CALL: Duration = Duration::from_millis(50);

async fn with_a_distant_archive() -> (Rig, Term) {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    rig.hosts[0].archive.spoil(|_, _| Some(Spoil::Slow(CALL)));
    (rig, term)
}

/// The body, the slot, and the two looks. Listing the body takes none of its own.
#[tokio::test(start_paused = true)]
async fn a_save_waits_for_four_calls_to_the_archive_in_turn_whatever_its_size() {
    for bytes in [1, (3 << 20) + 1] {
        let ((_rig, term), body) = (with_a_distant_archive().await, Bytes::from(vec![1; bytes]));
        let mut upload = term.upload();
        upload.push(body.clone());
        sleep(Duration::from_secs(1)).await;
        let (began, sealed) = (Instant::now(), upload.seal(digest(&body), SEED).await.unwrap());
        let batch = NewBatch { queue: QUEUE.into(), body: sealed.body(), ..NewBatch::default() };
        term.submit(Request::Accept(batch)).await.unwrap();
        assert_eq!(began.elapsed().div_duration_f32(CALL) as u32, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_copies_get_a_note_only_once_the_saves_pause_or_the_leader_resigns() {
    let (_rig, term) = with_a_distant_archive().await;
    let entries = |since: tutti_ledger::Position| term.view().position().slot - since.slot;
    let first = term.view().position();
    for key in ["one", "two", "three"] {
        save(&term, key).await.unwrap();
        sleep(6 * CALL).await;
    }
    assert_eq!(entries(first), 3);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(entries(first), 4);
    save(&term, "four").await.unwrap();
    term.resign().await;
    assert_eq!(entries(first), 6);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_shows_an_entry_which_it_could_not_sync_does_not_count() {
    let (rig, term) = Rig::led(1).await;
    rig.whole().await;
    rig.hosts[0].disk.spoil(|kind, _| (kind == Kind::Write).then_some(Spoil::Unsynced));
    let mut change = std::pin::pin!(term.submit(Request::Revoke("stolen".into())));
    assert!(timeout(Duration::from_secs(3), &mut change).await.is_err());
    rig.hosts[0].disk.heal();
    change.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_leader_saves_bodies_on_mirrors_that_know_no_staging() {
    let (rig, term) = Rig::led(3).await;
    rig.hosts[1..].iter().for_each(|host| host.is_earlier.store(true, SeqCst));
    assert_eq!(save_body(&term, QUEUE, "key", vec![1; (2 << 20) + 1].into()).await, Ok(Accepted::New(1)));
    assert!(rig.hosts[1..3].iter().any(|host| host.disk.names("bodies/").len() == 4));
}
