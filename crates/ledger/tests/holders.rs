//! Bodies as files on three members, each of which can be cut off, emptied or damaged.

use crate::both_ways::{self, lead};
use crate::common;

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tutti_ledger::bodies::{BodyFiles, Chunk, Holder, Keeper};
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction, only};
use tutti_ledger::*;

const PATIENCE: Duration = Duration::from_secs(300);
const CHUNK_BYTES: usize = 100;

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Well,
    Down,
    Paused,
    Full,
    FlipsWhatItIsSent,
}

struct Member {
    disk: TempDir,
    files: BodyFiles,
    health: Mutex<Health>,
    /// How many puts have ended.
    puts: AtomicUsize,
}

impl Member {
    async fn answers(&self) -> Result<Health, StoreError> {
        let health = *self.health.lock().unwrap();
        match health {
            Health::Down => Err(StoreError::Unavailable("down".into())),
            Health::Paused => std::future::pending().await,
            health => Ok(health),
        }
    }

    fn is(&self, health: Health) {
        *self.health.lock().unwrap() = health;
    }

    fn paths(&self) -> Vec<PathBuf> {
        let mut paths = Vec::from_iter(fs::read_dir(&self.disk).unwrap().map(|entry| entry.unwrap().path()));
        paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with("body."));
        paths.sort();
        paths
    }

    fn wipe(&self) {
        self.paths().iter().for_each(|path| fs::remove_file(path).unwrap());
    }

    fn flip(&self, chunk: usize, bit: usize) {
        let path = &self.paths()[chunk];
        let mut bytes = fs::read(path).unwrap();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(path, bytes).unwrap();
    }
}

#[async_trait]
impl Holder for Member {
    async fn put(&self, mut chunk: Chunk) -> Result<(), StoreError> {
        match self.answers().await? {
            Health::Full => return Err(StoreError::Full),
            Health::FlipsWhatItIsSent => chunk.bytes = [&[chunk.bytes[0] ^ 1], &chunk.bytes[1..]].concat().into(),
            _ => {}
        }
        self.files.put(chunk).await.inspect(|()| _ = self.puts.fetch_add(1, SeqCst))
    }

    async fn holds(&self, chunks: Vec<(Key, Option<u32>)>) -> Result<Vec<bool>, StoreError> {
        self.answers().await?;
        self.files.holds(chunks).await
    }

    async fn get(&self, key: Key) -> Result<Option<Chunk>, StoreError> {
        self.answers().await?;
        self.files.get(key).await
    }

    async fn release(&self, ranges: Vec<Range<Key>>) -> Result<(), StoreError> {
        self.answers().await?;
        self.files.release(ranges).await
    }
}

struct Replicated {
    records: Arc<MemoryStore>,
    members: [Arc<Member>; 3],
}

#[async_trait]
impl Store for Replicated {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.records.read(keys, limit).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        self.records.commit(transaction).await
    }

    fn replicas(&self) -> usize {
        self.members.len()
    }

    fn holders(&self) -> Vec<Arc<dyn Holder>> {
        self.members.iter().map(|member| member.clone() as Arc<dyn Holder>).collect()
    }
}

fn options() -> Options {
    Options { chunk_bytes: CHUNK_BYTES, takeover_after: None, deadline: PATIENCE * 2, ..Options::default() }
}

impl Replicated {
    fn new() -> Arc<Self> {
        let member = |()| {
            let disk = tempfile::tempdir().unwrap();
            let files = BodyFiles::new(disk.path().into());
            Arc::new(Member { disk, files, health: Health::Well.into(), puts: 0.into() })
        };
        Arc::new(Self { records: Arc::default(), members: [(); 3].map(member) })
    }

    fn ledger(self: &Arc<Self>) -> Ledger {
        both_ways::open(self.clone(), options())
    }

    fn keeper(self: &Arc<Self>, member: usize) -> Keeper {
        Keeper::new(self.ledger(), self.members[member].files.clone())
    }

    /// Returns the ids of the bodies that were damaged, or else of those that the member still lacks.
    async fn catch_up(self: &Arc<Self>, member: usize) -> Result<Vec<BatchId>, Vec<BatchId>> {
        let found = self.keeper(member).catch_up().await.unwrap();
        let [mended, lacking] = [found.mended, found.lacking].map(|all| Vec::from_iter(all.iter().map(|it| it.1)));
        if lacking.is_empty() { Ok(mended) } else { Err(lacking) }
    }

    /// Saves a batch of three chunks on members 0 and 1 only.
    async fn save_on_two(&self, term: &Term, job: u64) -> Bytes {
        let new = batch(job, 250, None);
        self.members[2].is(Health::Paused);
        assert!(matches!(timeout(PATIENCE, term.accept(new.clone())).await, Ok(Ok(Accepted::New(_)))));
        self.members[2].is(Health::Well);
        new.body
    }

    /// Sends a batch's whole chunks ahead, and waits until every member has them.
    async fn send_ahead(&self, term: &Term, new: &NewBatch) -> ArrivingBody {
        let puts = || self.members.iter().map(|member| member.puts.load(SeqCst)).sum::<usize>();
        let (mut arriving, expected) = (term.arriving_body(QUEUE, new.job), puts() + new.body.len() / CHUNK_BYTES * 3);
        new.body.chunks(33).for_each(|piece| arriving.push(piece));
        until(async || puts() == expected).await;
        arriving
    }

    async fn is_swept_to(self: &Arc<Self>, member: usize, files: usize) {
        until(async || {
            self.keeper(member).delete_garbage().await.unwrap();
            self.members[member].paths().len() == files
        })
        .await;
    }
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("waited in vain");
}

async fn leading() -> (Arc<Replicated>, Ledger, Term) {
    let store = Replicated::new();
    let ledger = store.ledger();
    ledger.bind([1; 32]).await.unwrap();
    let term = lead(&ledger, "a", "").await;
    (store, ledger, term)
}

#[tokio::test]
async fn a_save_waits_for_most_members_and_puts_no_body_among_the_records() {
    let (store, ledger, term) = leading().await;
    let body = store.save_on_two(&term, 1).await;
    assert_eq!(store.members.each_ref().map(|member| member.paths().len()), [3, 3, 0]);
    assert_eq!(store.records.scan("body/".into().."body0".into(), 1), []);
    store.members[0].is(Health::Paused);
    assert_eq!(timeout(PATIENCE, ledger.body(QUEUE, 1)).await, Ok(Ok(Some(body))));
}

#[tokio::test]
async fn a_file_is_pinned() {
    let (store, _, term) = leading().await;
    store.save_on_two(&term, 1).await;
    let last = store.members[0].paths().pop().unwrap();
    assert!(last.ends_with("body.default.0000000000000001.0000000000000000.00000002"));
    let bytes = fs::read(last).unwrap();
    assert_eq!((hex::encode(&bytes[..4]), &bytes[4..]), ("720fa714".into(), &batch(1, 250, None).body[200..]));
}

#[tokio::test]
async fn a_body_that_only_one_member_takes_gets_no_id() {
    for fault in [Health::Down, Health::Paused, Health::FlipsWhatItIsSent, Health::Full] {
        let store = Replicated::new();
        let hasty = both_ways::open(store.clone(), Options { deadline: Duration::from_millis(100), ..options() });
        let term = lead(&hasty, "a", "").await;
        store.members[1..].iter().for_each(|member| member.is(fault));
        let error = term.accept(batch(1, 250, None)).await.unwrap_err();
        assert!(if fault == Health::Full { error == Error::Full } else { matches!(error, Error::Unavailable(_)) });
        assert_eq!(hasty.progress(QUEUE).await, Ok(Progress::default()));
    }
}

#[tokio::test]
async fn the_seal_sends_only_what_each_member_lacks_by_then() {
    let (store, ledger, term) = leading().await;
    let new = batch(1, 550, None);
    let _arriving = store.send_ahead(&term, &new).await;
    store.members[1].wipe();
    store.members[2].is(Health::Down);
    assert_eq!(term.accept(new.clone()).await, Ok(Accepted::New(1)));
    assert_eq!(store.members.each_ref().map(|member| member.puts.load(SeqCst)), [5 + 1, 5 + 6, 5]);
    store.members[0].wipe();
    assert_eq!(ledger.body(QUEUE, 1).await, Ok(Some(new.body)));
}

#[tokio::test]
async fn a_body_that_changed_before_it_got_its_digest_gets_no_id() {
    let (store, _, term) = leading().await;
    for at in [0, 549] {
        let new = batch(1, 550, None);
        let (mut arriving, mut body) = (term.arriving_body(QUEUE, 1), new.body.to_vec());
        arriving.push(&body);
        body[at] ^= 1;
        let changed = NewBatch { digest: digest(&body), body: body.into(), ..new };
        assert!(matches!(term.accept(changed).await, Err(Error::Unavailable(_))));
    }
    store.is_swept_to(0, 0).await;
}

#[tokio::test]
async fn a_body_that_has_changed_since_it_was_sent_ahead_gets_no_id() {
    let (store, _, term) = leading().await;
    let mut new = batch(1, 550, None);
    let _arriving = store.send_ahead(&term, &new).await;
    new.body = [&[new.body[0] ^ 1], &new.body[1..]].concat().into();
    assert!(matches!(term.accept(new).await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn disks_that_are_replaced_in_turn_lose_no_body() {
    let (store, ledger, term) = leading().await;
    let body = store.save_on_two(&term, 1).await;
    for member in [0, 1, 2, 0] {
        store.members[member].wipe();
        assert_eq!(store.catch_up(member).await, Ok(vec![]));
    }
    assert_eq!(ledger.body(QUEUE, 1).await, Ok(Some(body)));
}

#[tokio::test]
async fn a_disk_that_is_put_back_gives_the_body_that_a_recovery_did_not_find() {
    for has_last_id in [false, true] {
        let (store, objects) = (Replicated::new(), Arc::new(objects::MemoryObjects::default()));
        let open = || {
            let archive = Archive::new(objects.clone(), "ARCHIVE", |_| "lost".into(), is_proof);
            Ledger::new(store.clone(), options()).with_archive(archive)
        };
        let first = open();
        first.bind([1; 32]).await.unwrap();
        let body = store.save_on_two(&common::lead(&first, "a", "").await, 1).await;
        let disk = Vec::from_iter(store.members[0].paths().into_iter().map(|path| (fs::read(&path).unwrap(), path)));
        objects.all().retain(|path, _| !path.contains("/bodies/"));
        store.records.apply(Transaction::default().delete("a".into().."z".into()));
        store.members.iter().for_each(|member| member.wipe());
        let ledger = open();
        match has_last_id {
            true => drop(ledger.restore_with_archive(None, &last_id(1)).await.unwrap()),
            false => ledger.replay_archive().await.unwrap(),
        }
        assert_eq!(ledger.batches_without_bodies().await, Ok(vec![(QUEUE.into(), 1)]));
        disk.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        assert_eq!(ledger.body(QUEUE, 1).await, Ok(Some(body)));
    }
}

#[tokio::test]
async fn a_body_is_not_called_lost_while_a_member_that_may_have_it_is_silent() {
    both_ways::no_archive_since("an archive has one more copy of each body");
    let (store, ledger, term) = leading().await;
    store.save_on_two(&term, 1).await;
    store.members[0].wipe();
    store.members[1].is(Health::Down);
    assert!(matches!(ledger.body(QUEUE, 1).await, Err(Error::Unavailable(_))));
    assert_eq!(store.catch_up(0).await, Err(vec![1]));
    store.members[1].wipe();
    store.members[1].is(Health::Well);
    assert_eq!(ledger.body(QUEUE, 1).await, Err(Error::BodyLost(QUEUE.into(), 1)));
    assert_eq!(store.catch_up(0).await, Ok(vec![]), "a lost body keeps no member out");
}

#[tokio::test]
async fn a_body_is_mended_if_each_chunk_is_sound_somewhere() {
    let (store, ledger, term) = leading().await;
    let body = store.save_on_two(&term, 1).await;
    store.catch_up(2).await.unwrap();
    // The checksum, the first byte and the last.
    for bit in [0, 31, 32, 54 * 8 - 1] {
        for (place, member) in store.members.iter().enumerate() {
            (0..3).filter(|&chunk| chunk != place).for_each(|chunk| member.flip(chunk, bit));
        }
        assert_eq!(ledger.body(QUEUE, 1).await, Ok(Some(body.clone())));
        for member in 0..3 {
            assert_eq!(store.catch_up(member).await, Ok(vec![1]));
            assert_eq!(store.catch_up(member).await, Ok(vec![]));
        }
    }
}

#[tokio::test]
async fn a_scrub_names_a_damaged_file_and_a_repair_replaces_it() {
    let (store, ledger, term) = leading().await;
    store.save_on_two(&term, 1).await;
    store.catch_up(2).await.unwrap();
    store.members[1].flip(1, 99);
    let item = Item::Body(QUEUE.into(), 1);
    assert_eq!(ledger.scrub().await, Ok(vec![Damage { replica: 1, item: item.clone() }]));
    ledger.repair(&item).await.unwrap();
    assert_eq!(ledger.scrub().await, Ok(vec![]));
}

#[tokio::test]
async fn a_sound_chunk_of_another_body_under_the_same_name_is_passed_over() {
    let (store, _, term) = leading().await;
    let body = store.save_on_two(&term, 1).await;
    let key = "body/default/0000000000000001/0000000000000000/00000001";
    store.members[0].files.put(Chunk::new(key.into(), vec![7; CHUNK_BYTES].into())).await.unwrap();
    assert_eq!(store.ledger().body(QUEUE, 1).await, Ok(Some(body.clone())));
    store.catch_up(0).await.unwrap();
    store.members[1].wipe();
    assert_eq!(store.ledger().body(QUEUE, 1).await, Ok(Some(body)));
}

#[tokio::test]
async fn only_bodies_that_are_published_or_abandoned_are_deleted() {
    let (store, ledger, term) = leading().await;
    let [open, abandoned] = [3, 4].map(|job| batch(job, 150, None));
    let _open = store.send_ahead(&term, &open).await;
    let abandoned = store.send_ahead(&term, &abandoned).await;
    store.save_on_two(&term, 1).await;
    let waiting = store.save_on_two(&term, 2).await;
    store.is_swept_to(0, 8).await;
    drop(abandoned);
    store.is_swept_to(0, 7).await;
    prove(&term, 1, "proof".into()).await.unwrap();
    store.is_swept_to(0, 4).await;
    let _next = lead(&ledger, "b", "").await;
    store.is_swept_to(0, 3).await;

    store.members[0].files.release(vec!["a".into().."z".into()]).await.unwrap();
    store.keeper(0).delete_garbage().await.unwrap();
    store.members[1].wipe();
    assert_eq!(ledger.body(QUEUE, 2).await, Ok(Some(waiting)), "a wrong release has cost a body");
}

#[tokio::test]
async fn no_body_is_deleted_on_the_word_of_damaged_records() {
    for lost in ["batch/default/0000000000000001", "progress/queue/default"] {
        let (store, ledger, term) = leading().await;
        store.save_on_two(&term, 1).await;
        let _next = lead(&ledger, "b", "").await;
        store.records.apply(Transaction::default().delete(only(lost)));
        store.keeper(0).delete_garbage().await.unwrap();
        assert_eq!(store.members[0].paths().len(), 3, "{lost}");
    }
}

#[tokio::test]
async fn a_ledger_with_bodies_among_its_records_opens_and_its_backups_keep_their_format() {
    both_ways::no_archive_since("an archive raises the format to 4 before any member does");
    let store = Replicated::new();
    let format_of = |records: &MemoryStore| records.scan(only("progress/format"), 1)[0].1[0];
    let earlier = both_ways::open(store.records.clone(), Options { chunk_bytes: 30, ..options() });
    earlier.bind([1; 32]).await.unwrap();
    lead(&earlier, "a", "").await.accept(batch(1, 250, None)).await.unwrap();
    assert_eq!(format_of(&store.records), 3);

    let ledger = store.ledger();
    ledger.bind([1; 32]).await.unwrap();
    assert_eq!(format_of(&store.records), 4);
    let term = lead(&ledger, "a", "").await;
    let bodies = [batch(1, 250, None).body, store.save_on_two(&term, 2).await];
    store.catch_up(2).await.unwrap();
    let (dir, records) = (tempfile::tempdir().unwrap(), Arc::<MemoryStore>::default());
    let (backup, restored) = (dir.path().join("backup"), both_ways::open(records.clone(), options()));
    ledger.backup(&backup).await.unwrap();
    restored.restore(Some(&backup), &last_id(2), |_| "lost".into()).await.unwrap();
    assert_eq!(format_of(&records), 3);
    for (id, body) in (1..).zip(bodies) {
        assert_eq!(ledger.body(QUEUE, id).await, Ok(Some(body.clone())));
        assert_eq!(restored.body(QUEUE, id).await, Ok(Some(body)));
        prove(&term, id, "proof".into()).await.unwrap();
    }
    assert_eq!(store.records.scan("body/".into().."body0".into(), 1), []);
    store.is_swept_to(2, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_save_that_overlaps_a_replacement_waits_for_its_second_copy() {
    both_ways::no_archive_since("an archive has one more copy of each body");
    let (store, _, term) = leading().await;
    let ledger = both_ways::open(store.clone(), Options { deadline: Duration::from_secs(1), ..options() });
    let new = batch(1, 250, None);
    store.members[1..].iter().for_each(|member| member.is(Health::Down));
    let replace = async {
        until(async || store.members[0].puts.load(SeqCst) == 3).await;
        store.members[0].wipe();
        assert_eq!(store.catch_up(0).await, Ok(vec![]));
        store.members[1].is(Health::Well);
    };
    assert_eq!(tokio::join!(term.accept(new.clone()), replace).0, Ok(Accepted::New(1)));
    assert!(matches!(ledger.wait_for_copies(QUEUE, 1).await, Err(Error::Unavailable(_))));
    assert_eq!(tokio::join!(ledger.wait_for_copies(QUEUE, 1), store.catch_up(0)).0, Ok(()));
    store.members[1].wipe();
    assert_eq!(ledger.body(QUEUE, 1).await, Ok(Some(new.body)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_with_no_copy_left_is_acknowledged_only_once_it_is_published() {
    both_ways::no_archive_since("an archive has one more copy of each body");
    let (store, _, term) = leading().await;
    let ledger = both_ways::open(store.clone(), Options { deadline: Duration::from_secs(1), ..options() });
    store.save_on_two(&term, 1).await;
    store.members.iter().for_each(|member| member.wipe());
    assert!(matches!(ledger.wait_for_copies(QUEUE, 1).await, Err(Error::Unavailable(_))));
    prove(&term, 1, "proof".into()).await.unwrap();
    store.members.iter().for_each(|member| member.is(Health::Paused));
    assert_eq!(timeout(PATIENCE, ledger.wait_for_copies(QUEUE, 1)).await, Ok(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_down_is_unreachable_and_a_slow_one_is_not() {
    let store = Replicated::new();
    store.members[0].is(Health::Paused);
    store.members[1].is(Health::Down);
    assert_eq!(store.ledger().unreachable_members(&[0, 1, 2], PATIENCE).await, [(1, "down".into())]);
}

#[tokio::test]
async fn a_member_that_the_leader_cannot_reach_deletes_a_body_once_it_is_published() {
    let store = Replicated::new();
    store.members[0].is(Health::Down);
    let term = lead(&store.ledger(), "a", "").await;
    let mut keeper = store.keeper(0);
    let mut keep = async || {
        keeper.catch_up().await.unwrap();
        keeper.delete_garbage().await.unwrap();
        store.members[0].paths().len()
    };
    for job in [1, 2] {
        term.accept(batch(job, 10, None)).await.unwrap();
    }
    assert_eq!(keep().await, 2);
    prove(&term, 1, "proof".into()).await.unwrap();
    assert_eq!(keep().await, 1);
}

#[tokio::test]
async fn a_chunk_that_cannot_be_read_is_not_called_absent() {
    let store = Replicated::new();
    let (member, key) = (&store.members[0], Key::from("body/default/1/1/0"));
    assert_eq!(member.holds(vec![(key.clone(), None)]).await, Ok(vec![false]));
    fs::create_dir(member.disk.path().join(key.replace('/', "."))).unwrap();
    assert!(member.holds(vec![(key, None)]).await.is_err());
}
