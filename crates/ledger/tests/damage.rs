//! Damaged bytes give an error or the right answer: never a panic, and never a wrong answer.

use crate::both_ways;
use crate::common;

use std::fs;
use std::sync::Arc;

use common::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_ledger::store::{MemoryStore, Transaction, only};
use tutti_ledger::*;

fn in_memory() -> (Arc<MemoryStore>, Ledger) {
    let store = Arc::new(MemoryStore::default());
    (store.clone(), both_ways::open(store, Options { chunk_bytes: 100, ..Options::default() }))
}

/// Batch 1 is published, and batch 2 waits.
async fn fill(ledger: &Ledger) {
    ledger.bind([1; 32]).await.unwrap();
    let term = lead(ledger, "a", "here").await;
    term.accept(batch(1, 150, None)).await.unwrap();
    term.accept(batch(2, 150, Some("k"))).await.unwrap();
    prove(&term, 1, "one".into()).await.unwrap();
    term.resign().await;
}

async fn check(ledger: &Ledger) -> Result<(), Error> {
    ledger.bind([1; 32]).await?;
    assert_eq!(ledger.progress(QUEUE).await?, Progress { last_accepted: 2, last_published: 1 });
    // A queue whose record is damaged is left out of the list.
    let queue = ledger.queues().await?.pop().ok_or(Error::Damaged("no queue is listed".into()))?;
    assert_eq!(queue.sets, KeySets::only(keys("first")));
    assert_eq!(ledger.leader().await?, None);
    assert_eq!(ledger.batch(QUEUE, 1).await?.unwrap().job, 1);
    assert_eq!(ledger.outcomes_after(QUEUE, 0, 9).await?, [(1, "one".into())]);
    assert_eq!(ledger.body(QUEUE, 2).await?, Some(batch(2, 150, None).body));
    assert_eq!(ledger.find(QUEUE, "k").await?, Some((2, batch(2, 150, None).digest)));
    Ok(())
}

fn mutate(bytes: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..4) {
        0 => bytes.truncate(at),
        1 => bytes.insert(at, rng.random()),
        _ => bytes[at] ^= rng.random_range(1..=255),
    }
}

#[tokio::test]
async fn a_damaged_value_is_noticed() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (store, ledger) = in_memory();
    fill(&ledger).await;
    for (key, value) in store.scan("a".into().."seat/".into(), usize::MAX) {
        for _ in 0..200 {
            let mut damaged = value.to_vec();
            mutate(&mut damaged, &mut rng);
            store.apply(Transaction::default().put(&key, damaged.into()));
            if key.starts_with("revision/") {
                // Only a coordinator whose mark is that old reads it, so it takes a scrub to notice.
                assert_eq!(ledger.scrub().await, Ok(vec![Damage { replica: 0, item: Item::Value(key.clone()) }]));
            } else if both_ways::has_archive() && ["archive-places", "body/"].iter().any(|it| key.starts_with(it)) {
                check(&ledger).await.expect("no answer depends on the places, and the archive has the body");
            } else {
                assert!(matches!(check(&ledger).await, Err(Error::Damaged(_) | Error::BodyLost(_, 2))), "{key}");
            }
        }
        store.apply(Transaction::default().put(key, value));
    }
    check(&ledger).await.unwrap();
}

#[tokio::test]
async fn a_damaged_backup_restores_nothing() {
    let (mut rng, dir) = (ChaCha8Rng::seed_from_u64(1), tempfile::tempdir().unwrap());
    let (path, (_, original)) = (dir.path().join("backup"), in_memory());
    fill(&original).await;
    original.backup(&path).await.unwrap();
    let whole = fs::read(&path).unwrap();
    for _ in 0..1000 {
        let ((store, ledger), mut bytes) = (in_memory(), whole.clone());
        mutate(&mut bytes, &mut rng);
        fs::write(&path, &bytes).unwrap();
        assert!(both_ways::restore(&ledger, Some(&path), &last_id(2)).await.is_err());
        assert_eq!(store.scan("a".into().."z".into(), 1), []);

        // Under a valid hash, the damage reaches the decoder. If that stops the restore, it can be run again.
        bytes.truncate(bytes.len().saturating_sub(32));
        fs::write(&path, [&bytes[..], &digest(&bytes)].concat()).unwrap();
        if both_ways::restore(&ledger, Some(&path), &last_id(2)).await.is_err() {
            fs::write(&path, &whole).unwrap();
            both_ways::restore(&ledger, Some(&path), &last_id(2)).await.unwrap();
            check(&ledger).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_restore_with_no_backup_only_skips_ids() {
    let (_, ledger) = in_memory();
    both_ways::restore(&ledger, None, &last_id(7)).await.unwrap();
    ledger.bind([1; 32]).await.unwrap();
    assert_eq!(ledger.progress(QUEUE).await, Ok(Progress { last_accepted: 7, last_published: 7 }));
    assert_eq!(ledger.outcomes_after(QUEUE, 0, 9).await.unwrap().len(), 7);
}

#[tokio::test]
async fn an_embedded_ledger_resumes_and_a_damaged_one_does_not_lie() {
    let (mut rng, dir) = (ChaCha8Rng::seed_from_u64(1), tempfile::tempdir().unwrap());
    let first = both_ways::open_embedded(dir.path()).unwrap();
    fill(&first).await;
    assert!(both_ways::open_embedded(dir.path()).is_err(), "two processes would share the file");
    let path = dir.path().join("ledger.redb");
    let whole = fs::read(&path).unwrap(); // As a crash would leave it.
    let in_use: Vec<_> = (0..whole.len()).filter(|&at| whole[at] != 0).collect();
    for round in 0..200 {
        let (copy, mut bytes) = (tempfile::tempdir().unwrap(), whole.clone());
        bytes[in_use[rng.random_range(0..in_use.len())]] ^= if round == 0 { 0 } else { rng.random() };
        fs::write(copy.path().join("ledger.redb"), bytes).unwrap();
        std::os::unix::fs::symlink(dir.path().join("bodies"), copy.path().join("bodies")).unwrap();
        let checked = async { check(&both_ways::open_embedded_beside(dir.path(), copy.path())?).await }.await;
        assert!(round > 0 || checked.is_ok());
    }
}

/// One bit in redb's header says which of its last two commits is the later.
#[tokio::test(start_paused = true)]
async fn a_cancel_that_is_lost_to_a_bad_bit_in_the_header_is_noticed() {
    let [dir, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mark = dir.path().join("mark");
    let open =
        |own| both_ways::open_embedded_beside(dir.path(), own).map(|ledger| ledger.with_mark_file(&mark, [1; 32]));
    let ledger = open(dir.path()).unwrap();
    fill(&ledger).await;
    ledger.campaign("a", "").await.cancel(QUEUE, 2).await.unwrap();
    let mut bytes = fs::read(dir.path().join("ledger.redb")).unwrap();
    bytes[9] ^= 1;
    fs::write(copy.path().join("ledger.redb"), bytes).unwrap();
    assert!(async { open(copy.path())?.bind([1; 32]).await }.await.is_err());
}

#[test]
fn an_embedded_ledger_is_waited_for_while_its_last_owner_dies() {
    let dir = tempfile::tempdir().unwrap();
    let dying = both_ways::open_embedded(dir.path()).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        drop(dying);
    });
    both_ways::open_embedded(dir.path()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn damage_to_one_queue_stops_no_other_and_costs_it_no_body() {
    for key in ["queue/default", "progress/queue/default", "batch/default/0000000000000002"] {
        let (store, ledger) = in_memory();
        fill(&ledger).await;
        ledger.campaign("a", "").await.change_queue("other", add(keys("k"))).await.unwrap();
        let whole = store.scan(only(key), 1);
        store.apply(Transaction::default().put(key, "damaged".into()));

        let term = ledger.campaign("a", "").await;
        assert!(term.damaged_queues().keys().eq([&QUEUE.into()]), "{key}");
        assert!(matches!(term.accept(batch(3, 10, None)).await, Err(Error::Damaged(_))));
        assert!(matches!(term.change_queue(QUEUE, add(keys("k"))).await, Err(Error::Damaged(_))));
        assert_eq!(term.accept(batch_for("other", 1, 10, None)).await, Ok(Accepted::New(1)));
        term.publish("other", 1, "proof".into(), true, false).await.unwrap();
        assert_eq!(ledger.outcome("other", 1).await, Ok(Some("proof".into())));
        assert_eq!(ledger.scrub().await, Ok(vec![Damage { replica: 0, item: Item::Value(key.into()) }]));

        tokio::time::sleep(std::time::Duration::from_secs(60)).await; // Sweeps run meanwhile.
        store.apply(Transaction { puts: whole, ..Transaction::default() });
        assert_eq!(ledger.body(QUEUE, 2).await, Ok(Some(batch(2, 150, None).body)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_was_damaged_only_while_a_term_began_is_served_by_the_next() {
    let (store, ledger) = in_memory();
    fill(&ledger).await;
    let key = "batch/default/0000000000000002";
    let whole = store.scan(only(key), 1);
    store.apply(Transaction::default().delete(only(key)));
    let term = ledger.campaign("a", "").await;
    store.apply(Transaction { puts: whole, ..Transaction::default() });
    tokio::time::timeout(std::time::Duration::from_secs(60), term.lost()).await.expect("the queue stays stopped");
    prove(&ledger.campaign("a", "").await, 2, "two".into()).await.unwrap();
}
