//! Old outcomes go, and all that rests on them stays true.

use crate::both_ways::{self, lead};
use crate::common;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction, only};
use tutti_ledger::{
    Accepted, Cancellation, Error, Ledger, NewBatch, Options, QueueChange, QueueSettings, StateTransition, Term,
};

const KEY: [u8; 32] = [1; 32];

fn open(store: &Arc<MemoryStore>) -> Ledger {
    both_ways::open(store.clone(), Options { takeover_after: None, ..Options::default() })
}

async fn new_ledger() -> (Arc<MemoryStore>, Ledger, Term) {
    let store = Arc::default();
    let ledger = open(&store);
    ledger.bind(KEY).await.unwrap();
    let term = lead(&ledger, "a", "").await;
    (store, ledger, term)
}

async fn publish(term: &Term, ids: RangeInclusive<u64>) {
    for id in ids {
        assert_eq!(term.accept(batch(id, 10, Some(&id.to_string()))).await, Ok(Accepted::New(id)));
        prove(term, id, id.to_string().into()).await.unwrap();
    }
}

#[tokio::test]
async fn a_pruned_outcome_is_never_taken_for_a_gap_and_its_id_stays_taken() {
    let (store, ledger, term) = new_ledger().await;
    publish(&term, 1..=2500).await;
    term.prune(QUEUE, 2498).await.unwrap();
    let entries = store.scan("batch/".into().."progress".into(), usize::MAX).len();
    if both_ways::has_archive() {
        assert_eq!(entries, 4 + 1 + 1 + 4, "batches, binding, the last id that is gone, outcomes");
        assert_eq!(ledger.outcomes_after(QUEUE, 0, usize::MAX).await.unwrap().len(), 2500);
    } else {
        assert_eq!(entries, 2 + 1 + 2, "batches, binding, outcomes");
        assert_eq!(ledger.outcomes_after(QUEUE, 2497, 9).await, Err(Error::Pruned(2498)));
        assert_eq!(ledger.outcome(QUEUE, 1).await, Err(Error::Pruned(2498)));
    }
    assert_eq!(ledger.outcomes_after(QUEUE, 2498, 9).await.unwrap(), [(2499, "2499".into()), (2500, "2500".into())]);
    assert_eq!(term.accept(batch(7, 10, Some("7"))).await, Ok(Accepted::Repeat(7)));
    assert_eq!(term.accept(batch(8, 10, Some("7"))).await, Ok(Accepted::Conflict));
    assert_eq!(term.cancel(QUEUE, 7).await, Ok(Cancellation::HasOutcome));
    assert_eq!(ledger.scrub().await, Ok(Vec::new()));
}

#[tokio::test]
async fn neither_the_backlog_nor_the_latest_outcome_goes_and_a_deposed_leader_prunes_nothing() {
    let unit = both_ways::pruning_unit();
    let (store, ledger, deposed) = new_ledger().await;
    publish(&deposed, 1..=3 * unit).await;
    deposed.accept(batch(4, 10, None)).await.unwrap();
    let term = open(&store).campaign("b", "").await;
    assert_eq!(deposed.prune(QUEUE, 2 * unit).await, Err(Error::Deposed));
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(0));
    term.prune(QUEUE, u64::MAX).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(2 * unit));
    assert_eq!(ledger.body(QUEUE, 3 * unit + 1).await, Ok(Some(batch(4, 10, None).body)));
}

#[tokio::test]
async fn a_coordinator_whose_mark_names_a_pruned_batch_does_not_halt_the_ledger() {
    let unit = both_ways::pruning_unit();
    let (store, _, term) = new_ledger().await;
    publish(&term, 1..=2).await;
    let absent = open(&store);
    absent.bind(KEY).await.unwrap();
    publish(&term, 3..=5 * unit).await;
    term.prune(QUEUE, 4 * unit).await.unwrap();
    assert_eq!(absent.bind(KEY).await, Ok(()));
}

#[tokio::test]
async fn a_backup_of_a_pruned_ledger_restores() {
    let unit = both_ways::pruning_unit();
    let (_, ledger, term) = new_ledger().await;
    publish(&term, 1..=5 * unit).await;
    term.prune(QUEUE, 3 * unit).await.unwrap();
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("backup");
    ledger.backup(&file).await.unwrap();

    let restored = open(&Arc::default());
    both_ways::restore(&restored, Some(&file), &last_id(5 * unit)).await.unwrap();
    restored.bind(KEY).await.unwrap();
    let term = restored.campaign("a", "").await;
    assert_eq!(restored.outcome(QUEUE, 3 * unit).await, Err(Error::Pruned(3 * unit)));
    assert_eq!(restored.outcome(QUEUE, 3 * unit + 1).await, Ok(Some((3 * unit + 1).to_string().into())));
    assert_eq!(term.accept(batch(1, 10, Some("1"))).await, Ok(Accepted::Repeat(1)));
}

#[tokio::test]
async fn the_ids_that_restores_have_skipped_do_not_count_among_the_outcomes_that_are_kept() {
    let unit = both_ways::pruning_unit();
    const KEPT: usize = 4;
    let (_, mut ledger, mut term) = new_ledger().await;
    let dir = tempfile::tempdir().unwrap();
    let mut published = vec![1, 2];
    publish(&term, 1..=2).await;
    // Each backup has a batch that waits, and each restore skips 100 ids after it.
    for (waiting, later) in [(3, 104..=104), (105, 206..=211)] {
        term.accept(batch(waiting, 10, None)).await.unwrap();
        let file = dir.path().join(waiting.to_string());
        ledger.backup(&file).await.unwrap();
        ledger = open(&Arc::default()).keeping_outcomes(Some(KEPT as u64));
        both_ways::restore(&ledger, Some(&file), &last_id(waiting + 100)).await.unwrap();
        term = ledger.campaign("a", "").await;
        for id in [waiting].into_iter().chain(later) {
            if id != waiting {
                assert_eq!(term.accept(batch(id, 10, None)).await, Ok(Accepted::New(id)));
            }
            prove(&term, id, "proof".into()).await.unwrap();
            published.push(id);
            term.prune(QUEUE, u64::MAX).await.unwrap();
            let oldest_kept = published[published.len().saturating_sub(KEPT)];
            assert_eq!(ledger.last_pruned(QUEUE).await, Ok((oldest_kept - 1) / unit * unit), "after batch {id}");
        }
    }
}

/// The leader works out what may go from its own memory, where a bit may have flipped.
#[tokio::test]
async fn outcomes_that_the_queue_keeps_do_not_go_on_the_leaders_word() {
    let unit = both_ways::pruning_unit();
    let (_, ledger, term) = new_ledger().await;
    let settings = QueueSettings { keep_outcomes: Some(6 * unit), ..QueueSettings::default() };
    term.change_queue(QUEUE, QueueChange::Set(settings)).await.unwrap();
    publish(&term, 1..=7 * unit).await;
    term.prune(QUEUE, (7 - (6 ^ 4)) * unit).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(unit));
}

#[tokio::test]
async fn a_queue_with_no_setting_keeps_as_many_outcomes_as_the_coordinator_was_told() {
    let unit = both_ways::pruning_unit();
    for (keep, last_pruned) in [(None, 0), (Some(4 * unit), 3 * unit)] {
        let (store, ledger, term) = new_ledger().await;
        publish(&term, 1..=7 * unit).await;
        open(&store).keeping_outcomes(keep).campaign("b", "").await.prune(QUEUE, 6 * unit).await.unwrap();
        assert_eq!(ledger.last_pruned(QUEUE).await, Ok(last_pruned));
    }
}

#[tokio::test]
async fn a_crowded_ledger_takes_the_batches_that_let_pruning_pass_a_restore_and_no_others() {
    let (_, ledger, term) = new_ledger().await;
    publish(&term, 1..=5).await;
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("backup");
    ledger.backup(&file).await.unwrap();
    let store = Arc::default();
    let restored = open(&store).keeping_outcomes(None);
    both_ways::restore(&restored, Some(&file), &last_id(100)).await.unwrap();
    restored.note_crowded(true);

    let term = restored.campaign("a", "").await;
    for (keep_outcomes, has_room) in [(None, false), (Some(100), false), (Some(10), true)] {
        let settings = QueueSettings { keep_outcomes, ..QueueSettings::default() };
        term.change_queue(QUEUE, QueueChange::Set(settings)).await.unwrap();
        assert_eq!(term.has_room(QUEUE), has_room, "it keeps {keep_outcomes:?}");
    }
    let next = open(&store);
    next.note_crowded(true);
    let term = next.campaign("b", "").await;
    publish(&term, 101..=1110).await;
    assert_eq!(term.accept(batch(1111, 10, None)).await, Err(Error::Full));
}

fn step(job: u64, start: u8, rewinds: bool) -> NewBatch {
    let link = StateTransition { start: [start; 32], end: [start + 1; 32], rewinds };
    NewBatch { link: Some(link), ..batch(job, 10, None) }
}

async fn fail(term: &Term, new: NewBatch) {
    let id = new.job;
    assert_eq!(term.accept(new).await, Ok(Accepted::New(id)));
    term.publish(QUEUE, id, "failure".into(), false, false).await.unwrap();
}

/// The last id of [`crowded_by_failures`], which fills a file of an archive.
const LAST_FAILURE: u64 = 64;

/// The chain ends at state 1, and the outcomes since its proof have crowded the store.
async fn crowded_by_failures() -> (Ledger, Term) {
    let (_, ledger, term) = new_ledger().await;
    term.accept(step(1, 0, false)).await.unwrap();
    prove(&term, 1, "proof".into()).await.unwrap();
    for id in 2..=LAST_FAILURE {
        fail(&term, step(id, 0, false)).await;
    }
    term.prune(QUEUE, u64::MAX).await.unwrap();
    ledger.note_crowded(true);
    (ledger, term)
}

#[tokio::test]
async fn a_ledger_that_is_crowded_by_failures_takes_the_batch_that_lets_pruning_pass_them() {
    let next = LAST_FAILURE + 1;
    for (start, rewinds) in [(1, false), (7, true)] {
        let (ledger, term) = crowded_by_failures().await;
        assert_eq!(term.accept(step(next, 0, false)).await, Err(Error::Full));
        assert_eq!(term.accept(step(next, start, rewinds)).await, Ok(Accepted::New(next)));
        prove(&term, next, "proof".into()).await.unwrap();
        term.prune(QUEUE, u64::MAX).await.unwrap();
        assert_eq!(ledger.last_pruned(QUEUE).await, Ok(LAST_FAILURE));
        assert_eq!(term.accept(step(next + 1, start + 1, false)).await, Err(Error::Full));
    }
}

#[tokio::test]
async fn a_crowded_ledger_takes_only_so_many_batches_that_might_have_let_it_prune() {
    let (_, term) = crowded_by_failures().await;
    for id in LAST_FAILURE + 1..=LAST_FAILURE + 1000 {
        fail(&term, step(id, 1, false)).await;
    }
    assert_eq!(term.accept(step(LAST_FAILURE + 1001, 1, false)).await, Err(Error::Full));
}

async fn answer_to_another_queue() -> Result<Accepted, Error> {
    let (_, term) = crowded_by_failures().await;
    term.change_queue("other", add(keys("other"))).await.unwrap();
    term.accept(batch_for("other", 1, 10, None)).await
}

#[tokio::test]
async fn one_queues_failures_crowd_out_no_other_queue() {
    both_ways::no_archive_since("with one, this is the known issue below");
    assert_eq!(answer_to_another_queue().await, Ok(Accepted::New(1)), "another queue is refused");
}

#[tokio::test]
#[should_panic(expected = "known issue: another queue is refused")]
async fn one_queues_failures_crowd_out_no_other_queue_beside_an_archive() {
    both_ways::with_archive_since("with none, this is the test above");
    assert_eq!(answer_to_another_queue().await, Ok(Accepted::New(1)), "known issue: another queue is refused");
}

#[tokio::test]
async fn a_crowded_ledger_packs_its_idempotency_keys() {
    let (store, ledger, term) = new_ledger().await;
    publish(&term, 1..=100).await;
    ledger.note_crowded(true);
    assert_eq!(term.accept(batch(101, 10, None)).await, Err(Error::Full));
    term.prune(QUEUE, u64::MAX).await.unwrap();
    assert_eq!(request_entries(&store).len(), 1);
}

#[tokio::test]
async fn the_ids_that_a_restore_skipped_in_an_idle_queue_crowd_out_no_other() {
    both_ways::no_archive_since("with one, a crowded ledger refuses every other queue, which is a known issue");
    let (_, ledger, term) = new_ledger().await;
    term.change_queue("idle", add(keys("idle"))).await.unwrap();
    publish(&term, 1..=1).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    ledger.backup(file.path()).await.unwrap();
    let store = Arc::default();
    let restored = open(&store).keeping_outcomes(Some(10));
    let last_ids = [(QUEUE.into(), 1), ("idle".into(), 3000)].into();
    both_ways::restore(&restored, Some(file.path()), &last_ids).await.unwrap();

    let term = restored.campaign("a", "").await;
    term.prune("idle", u64::MAX).await.unwrap();
    restored.note_crowded(store.scan("a".into().."z".into(), usize::MAX).len() > 1000);
    assert!(term.has_room(QUEUE), "the skipped ids of an idle queue keep another refused");
}

/// etcd keeps an index of all its keys in memory, so a member's memory is bounded only if their number is.
#[tokio::test]
async fn a_ledger_that_is_pruned_stops_growing() {
    let (store, _ledger, term) = new_ledger().await;
    let mut counts = Vec::new();
    for ids in [1..=65, 66..=129] {
        publish(&term, ids).await;
        term.prune(QUEUE, u64::MAX).await.unwrap();
        // Revisions have a bound of their own.
        let entries = store.scan("a".into().."z".into(), usize::MAX);
        counts
            .push(entries.iter().filter(|(key, _)| !key.starts_with("revision/") && !key.starts_with("body/")).count());
    }
    assert_eq!(counts[0], counts[1], "a pruned ledger grows with its age");
}

fn request_entries(store: &MemoryStore) -> Vec<String> {
    store.scan("request".into().."request0".into(), usize::MAX).into_iter().map(|(key, _)| key).collect()
}

async fn assert_keys_count(ledger: &Ledger, ids: RangeInclusive<u64>) {
    for id in ids {
        assert_eq!(ledger.find(QUEUE, &id.to_string()).await, Ok(Some((id, batch(id, 10, None).digest))));
        assert_eq!(ledger.find(QUEUE, &format!("not {id}")).await, Ok(None));
    }
}

#[tokio::test]
async fn every_idempotency_key_is_kept_in_few_entries_and_through_a_restore() {
    let (store, ledger, term) = new_ledger().await;
    publish(&term, 1..=1000).await;
    for id in 1001..=2000 {
        publish(&term, id..=id).await;
        term.prune(QUEUE, u64::MAX).await.unwrap();
    }
    assert!(request_entries(&store).len() <= 2000 / 128);
    publish(&term, 2001..=2700).await;
    assert_keys_count(&ledger, 1..=2700).await;

    let dir = tempfile::tempdir().unwrap();
    let (file, new_store) = (dir.path().join("backup"), Arc::default());
    ledger.backup(&file).await.unwrap();
    let restored = open(&new_store);
    both_ways::restore(&restored, Some(&file), &last_id(2700)).await.unwrap();
    assert!(request_entries(&new_store).len() <= 2700 / 128);
    let term = restored.campaign("a", "").await;
    publish(&term, 2701..=3000).await;
    term.prune(QUEUE, u64::MAX).await.unwrap();
    assert_keys_count(&restored, 1..=3000).await;
    restored.backup(&file).await.unwrap();
}

#[tokio::test]
async fn a_pack_that_is_damaged_or_missing_is_not_written_over_and_stops_no_pruning() {
    both_ways::no_archive_since("the audit mends a pack from the archive");
    for (is_last, is_missing) in [(false, false), (false, true), (true, false), (true, true)] {
        let (store, ledger, term) = new_ledger().await;
        publish(&term, 1..=600).await;
        term.prune(QUEUE, u64::MAX).await.unwrap();
        let packs = request_entries(&store);
        let key = &packs[if is_last { packs.len() - 1 } else { 0 }];
        publish(&term, 601..=700).await;
        let good = store.scan(only(key), 1);
        let damage = Transaction::default();
        store.apply(if is_missing { damage.delete(only(key)) } else { damage.put(key, "damaged".into()) });

        term.prune(QUEUE, u64::MAX).await.unwrap();
        assert_eq!(ledger.last_pruned(QUEUE).await, Ok(699));
        for id in 1..=700 {
            let found = ledger.find(QUEUE, &id.to_string()).await;
            assert!(matches!(found, Ok(Some(_)) | Err(Error::Damaged(_))), "key {id} is forgotten");
        }
        let dir = tempfile::tempdir().unwrap();
        assert!(ledger.backup(&dir.path().join("backup")).await.is_err());
        store.apply(Transaction { puts: good, ..Transaction::default() });
        assert_keys_count(&ledger, 1..=700).await;
    }
}

/// The leader prunes in the background, so a removal can come first.
#[tokio::test]
async fn a_removed_queue_is_pruned_no_further() {
    let unit = both_ways::pruning_unit();
    let (_, ledger, term) = new_ledger().await;
    publish(&term, 1..=5 * unit).await;
    term.prune(QUEUE, unit).await.unwrap();
    term.change_queue(QUEUE, QueueChange::Remove).await.unwrap();
    term.prune(QUEUE, 3 * unit).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(unit));
}

/// A store that takes no write while it is over its quota.
#[derive(Default)]
struct WithQuota {
    store: MemoryStore,
    is_over: AtomicBool,
}

#[async_trait]
impl Store for WithQuota {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.store.read(keys, limit).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        if self.is_over.load(Relaxed) { Err(StoreError::Full) } else { self.store.commit(transaction).await }
    }
}

/// A crowded ledger takes no batch, so no outcome comes that would have the leader ask again.
#[tokio::test(start_paused = true)]
async fn a_pruning_that_has_failed_is_tried_again_unless_its_queue_is_removed() {
    let unit = both_ways::pruning_unit();
    const A_WHILE: Duration = Duration::from_secs(100);
    for (is_removed, last_pruned) in [(false, 3 * unit), (true, 0)] {
        let store = Arc::<WithQuota>::default();
        let ledger = both_ways::open(store.clone(), Options { takeover_after: None, ..Options::default() });
        let term = lead(&ledger, "a", "").await;
        publish(&term, 1..=5 * unit).await;
        store.is_over.store(true, Relaxed);
        assert_eq!(term.prune(QUEUE, 3 * unit).await, Err(Error::Full));
        tokio::time::sleep(A_WHILE).await;
        store.is_over.store(false, Relaxed);
        if is_removed {
            term.change_queue(QUEUE, QueueChange::Remove).await.unwrap();
        }
        tokio::time::sleep(A_WHILE).await;
        assert_eq!(ledger.last_pruned(QUEUE).await, Ok(last_pruned));
    }
}

/// A leader's way to the store, on which a bit flips in the next loose keys that it reads, or in the next pack that it writes.
#[derive(Default)]
struct Flipping {
    store: Arc<MemoryStore>,
    spoils_read: AtomicBool,
    spoils_write: AtomicBool,
}

#[async_trait]
impl Store for Flipping {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        let mut entries = self.store.scan(keys, limit);
        if let [(first, _), _, ..] = &mut entries[..]
            && let Some(rest) = first.strip_prefix("request/default/0")
            && self.spoils_read.swap(false, Relaxed)
        {
            *first = format!("request/default/8{rest}");
        }
        Ok(entries)
    }

    async fn commit(&self, mut transaction: Transaction) -> Result<bool, StoreError> {
        if let Some((_, pack)) = transaction.puts.iter_mut().find(|(key, _)| key.starts_with("request-pack/"))
            && self.spoils_write.swap(false, Relaxed)
        {
            *pack = [&[pack[0] ^ 1], &pack[1..]].concat().into();
        }
        Ok(self.store.apply(transaction))
    }
}

async fn assert_packing_loses_no_key(flip: fn(&Flipping) -> &AtomicBool) {
    let (store, ledger, term) = new_ledger().await;
    publish(&term, 1..=600).await;
    term.prune(QUEUE, u64::MAX).await.unwrap();
    publish(&term, 601..=700).await;
    let path = Arc::new(Flipping { store, ..Flipping::default() });
    flip(&path).store(true, Relaxed);
    let leader = both_ways::open_beside(
        path.store.clone(),
        path.clone(),
        Options { takeover_after: None, ..Options::default() },
    );
    leader.campaign("b", "").await.prune(QUEUE, u64::MAX).await.unwrap();
    assert!(!flip(&path).load(Relaxed), "no bit has flipped");
    assert_keys_count(&ledger, 1..=700).await;
}

#[tokio::test]
async fn a_bad_bit_in_one_loose_key_puts_no_other_in_the_wrong_pack() {
    assert_packing_loses_no_key(|path| &path.spoils_read).await;
}

#[tokio::test]
async fn a_pack_that_is_damaged_on_its_way_to_the_store_is_saved_again() {
    assert_packing_loses_no_key(|path| &path.spoils_write).await;
}

#[tokio::test]
async fn a_crowded_ledger_lets_no_queue_grow_beside_anothers_failures() {
    let (_, term) = crowded_by_failures().await;
    let settings = QueueSettings { keep_outcomes: Some(1_000_000), ..QueueSettings::default() };
    term.change_queue("other", QueueChange::Add { settings, keys: keys("other") }).await.unwrap();
    assert_eq!(term.accept(batch_for("other", 1, 10, None)).await, Err(Error::Full));
}
