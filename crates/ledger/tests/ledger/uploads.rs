//! Large bodies: on narrow links, beside each other, and from one term into the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::rig::*;

const MIB: usize = 1 << 20;

/// A body whose chunks differ.
fn body(chunks: u8) -> Bytes {
    Bytes::from_iter((0..chunks).flat_map(|chunk| std::iter::repeat_n(chunk, MIB)).chain([7]))
}

/// An archive behind a link whose writes share it equally, and that takes no object over a size.
struct Narrow {
    objects: Memory,
    link: tokio::sync::Mutex<()>,
    time_for_mib: Duration,
    object_bytes_max: AtomicUsize,
}

#[async_trait]
impl Store for Narrow {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        if bytes.len() > self.object_bytes_max.load(SeqCst) {
            return Err(Fault::Full);
        }
        for _ in bytes.chunks(MIB / 50) {
            let _link = self.link.lock().await;
            sleep(self.time_for_mib / 50).await;
        }
        self.objects.create(name, bytes).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.objects.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.objects.get(name).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.objects.list(prefix).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.objects.delete(name).await
    }
}

async fn lead_behind(time_for_mib: Duration) -> (Arc<Narrow>, Ledger, Term) {
    let (objects, link) = Default::default();
    let archive = Arc::new(Narrow { objects, link, time_for_mib, object_bytes_max: usize::MAX.into() });
    admin::init(&Copies::new(archive.clone()), LEDGER, 1, None).await.unwrap();
    let ledger = Ledger::open(archive.clone(), Arc::new(Memory::default()), Default::default(), Options::default());
    ledger.vacancy().await;
    let term = ledger.bid().await.unwrap();
    add_queue(&term, QUEUE).await;
    add_queue(&term, "large").await;
    (archive, ledger, term)
}

#[tokio::test(start_paused = true)]
async fn large_bodies_share_a_narrow_link_and_still_fail_soon_on_a_dead_one() {
    let (archive, _ledger, term) = lead_behind(Duration::from_secs(5)).await;
    let saves = join_all(["one", "two"].map(|key| save_body(&term, "large", key, body(17)))).await;
    assert!(saves.iter().all(Result::is_ok), "{saves:?}");
    let (_dead, began) = (archive.link.lock().await, Instant::now());
    assert!(save_body(&term, "large", "three", body(17)).await.is_err());
    assert!(began.elapsed() < Duration::from_secs(12));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_chunks_gets_only_its_turn() {
    let time_for_mib = Duration::from_millis(100);
    let (_archive, _ledger, term) = lead_behind(time_for_mib).await;
    let (keys, large) = (Vec::from_iter((0..20).map(|key| key.to_string())), body(12));
    let flood = join_all(keys.iter().map(|key| save_body(&term, "large", key, large.clone())));
    let neighbours = async {
        sleep(20 * time_for_mib).await;
        let began = Instant::now();
        prove(&term, 1..=1).await;
        let small = began.elapsed();
        save_body(&term, QUEUE, "one chunk", body(1)).await.unwrap();
        [small, began.elapsed() - small]
    };
    let (saves, [small, of_one_chunk]) = tokio::join!(flood, neighbours);
    assert!(saves.iter().all(Result::is_ok), "{saves:?}");
    // The flood takes as long as 240 chunks. A chunk waits for one of each other upload, and then shares the window.
    assert!(small < 4 * time_for_mib && of_one_chunk < 60 * time_for_mib, "{small:?} {of_one_chunk:?}");
}

/// A folder makes 64 calls at once. Any more would be ahead of the next entry, and of the probes by which a leader is judged.
#[tokio::test(start_paused = true)]
async fn a_crowd_of_seals_leaves_each_copy_room_for_other_calls() {
    let (rig, term) = Rig::led(3).await;
    let begun = Vec::from_iter(rig.mirrors().map(|disk| {
        let begun = Arc::new(AtomicUsize::new(0));
        let count = begun.clone();
        disk.spoil(move |kind, name| {
            let is_body = kind == Kind::Write && name.contains("bodies/");
            is_body.then(|| count.fetch_add(1, SeqCst)).map(|_| Spoil::Slow(Duration::from_millis(50)))
        });
        begun
    }));
    let keys = Vec::from_iter((0..200).map(|key| key.to_string()));
    let at_once = async {
        sleep(Duration::from_millis(40)).await;
        Vec::from_iter(begun.iter().map(|count| count.load(SeqCst)))
    };
    let (began, crowd) = (Instant::now(), join_all(keys.iter().map(|key| save(&term, key))));
    let (saves, at_once) = tokio::join!(crowd, at_once);
    assert!(saves.iter().all(Result::is_ok) && began.elapsed() < Duration::from_secs(1), "{saves:?}");
    assert!(at_once.iter().all(|count| (1..64).contains(count)), "{at_once:?}");
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_too_large_for_the_archive_stops_no_other_and_leaves_nothing() {
    let (archive, ledger, term) = lead_behind(Duration::from_millis(50)).await;
    archive.object_bytes_max.store(MIB / 2, SeqCst);
    let (large, ()) = tokio::join!(save_body(&term, "large", "key", body(40)), prove(&term, 1..=3));
    assert_eq!(large, Err(Error::Full));
    prove(&term, 4..=4).await;
    assert_eq!(ledger.health().trouble, None);
    until("the sweep", async || archive.list("chain/bodies/").await.unwrap().is_empty()).await;
    archive.object_bytes_max.store(usize::MAX, SeqCst);
    assert_eq!(save_body(&term, "large", "key", body(40)).await, Ok(Accepted::New(1)));
}

/// The first leader passes three chunks on, which the third mirror misses. It dies, and the second carries its upload.
async fn carry() -> (Rig, Term, UploadId) {
    let (rig, first) = Rig::led(3).await;
    rig.hosts[2].disk.spoil(|kind, name| (kind == Kind::Write && name.contains("bodies/")).then(down));
    let mut upload = first.upload();
    upload.push(body(3).slice(..3 * MIB));
    rig.fresh(1).await;
    until("the chunks", async || rig.disks().take(3).all(|disk| disk.names("bodies/").len() == 3)).await;
    rig.stop(0);
    sleep(Duration::from_secs(1)).await;
    rig.hosts[2].disk.heal();
    let (ledger, id) = (rig.ledger(1), upload.id());
    let term = eventually("the next term", async || ledger.bid_carrying(&[id]).await.ok()).await;
    (rig, term, id)
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_sends_each_copy_only_the_chunks_of_a_carried_upload_that_it_lacks() {
    for body in [body(5), body(2), body(5).slice(1..)] {
        let (rig, term, id) = carry().await;
        prove(&term, 1..=2).await;
        let held =
            [&rig.archive, &rig.hosts[1].disk].map(|disk| disk.names(&format!("bodies/{}-{}/", id.epoch, id.number)));
        assert_eq!(held[0].len(), 3, "the drops of other uploads spare it");
        for (disk, held) in [&rig.hosts[1].archive, &rig.hosts[1].disk].into_iter().zip(held) {
            disk.spoil(move |kind, name| (kind == Kind::Write && held.iter().any(|it| it == name)).then(down));
        }
        let mut upload = term.resume_upload(id).unwrap();
        assert!(term.resume_upload(id).is_none());
        sleep(Duration::from_secs(60)).await;
        upload.push(body.clone());
        let sealed = upload.seal(digest(&body), SEED).await.unwrap();
        let batch = NewBatch { queue: QUEUE.into(), digest: digest(&body), body: sealed.body(), ..NewBatch::default() };
        assert_eq!(term.submit(Request::Accept(batch)).await.unwrap().accepted(), Ok(Accepted::New(3)));
        drop(sealed);
        // Each of the two mirrors that were counted has all of it.
        rig.archive.edit(|objects| objects.retain(|name, _| !name.contains("bodies/")));
        rig.hosts[1].disk.edit(|objects| objects.retain(|name, _| !name.contains("bodies/")));
        assert!(term.view().body(QUEUE, 3).await == Ok((body, SEED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_carried_upload_that_nobody_finishes_goes() {
    for is_resumed in [false, true] {
        let (rig, term, id) = carry().await;
        let began = Instant::now();
        drop(is_resumed.then(|| term.resume_upload(id)));
        until("the sweep", async || [&rig.archive, &rig.hosts[1].disk].iter().all(|it| it.names("bodies/").is_empty()))
            .await;
        assert!(began.elapsed() < Duration::from_secs(if is_resumed { 1 } else { 16 }));
        assert!(term.resume_upload(id).is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_saved_or_ruled_out_is_not_carried() {
    let (rig, first) = Rig::led(3).await;
    let dropped = first.upload().id();
    until("the drop", async || first.view().state().condemns(dropped)).await;
    save(&first, "waits").await.unwrap();
    let ids = [dropped, first.view().state().body(QUEUE, 1).unwrap().upload];
    let term = eventually("the next term", async || rig.ledger(1).bid_carrying(&ids).await.ok()).await;
    assert!(ids.iter().all(|&id| term.resume_upload(id).is_none()));
    publish(&term, 1).await;
    assert!(ids.iter().all(|&id| term.view().state().condemns(id)));
}
