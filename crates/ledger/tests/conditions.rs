//! A batch that names its id, or the end of its chain.

use crate::both_ways::{self, lead};
use crate::common;

use std::sync::Arc;

use common::*;
use tutti_ledger::store::MemoryStore;
use tutti_ledger::*;

fn ledger() -> Ledger {
    both_ways::open(Arc::new(MemoryStore::default()), Options::default())
}

fn named(id: BatchId, job: u64) -> NewBatch {
    NewBatch { conditions: Conditions { id: Some(id), chain_end: None }, ..batch(job, 100, None) }
}

fn step(start: u8, end: u8, believed_end: Option<u8>) -> NewBatch {
    let rewinds = believed_end.is_some();
    let link = Some(StateTransition { start: [start; 32], end: [end; 32], rewinds });
    let conditions = Conditions { id: None, chain_end: believed_end.map(|end| [end; 32]) };
    NewBatch { link, rewinds, conditions, ..batch(end.into(), 100, None) }
}

#[tokio::test]
async fn a_batch_gets_the_id_that_it_names_or_none_in_this_term_and_the_next() {
    let ledger = ledger();
    let term = lead(&ledger, "a", "").await;
    assert_eq!(term.accept(named(2, 2)).await, Ok(Accepted::Unmet(Unmet::IdIsAhead { last_accepted: 0 })));
    assert_eq!(term.accept(named(1, 1)).await, Ok(Accepted::New(1)));
    prove(&term, 1, "proof".into()).await.unwrap();
    term.resign().await;

    let term = lead(&ledger, "b", "").await;
    assert_eq!(term.accept(named(1, 1)).await, Ok(Accepted::Repeat(1)));
    assert_eq!(term.accept(named(1, 2)).await, Ok(Accepted::Unmet(Unmet::IdIsTaken { last_accepted: 1 })));
    assert_eq!(term.accept(named(u64::MAX, 2)).await, Ok(Accepted::Unmet(Unmet::IdIsAhead { last_accepted: 1 })));
    assert_eq!(term.accept(batch(2, 100, None)).await, Ok(Accepted::New(2)));
}

/// Their idempotency keys differ, so all of them pass the first check, and write their bodies at once.
#[tokio::test]
async fn one_of_the_rivals_for_an_id_gets_it() {
    let term = lead(&ledger(), "a", "").await;
    let rival = |job: u64| term.accept(NewBatch { idempotency_key: Some(job.to_string()), ..named(1, job) });
    let answers = futures::future::join_all((1..=4).map(rival)).await;
    let count = |answer| answers.iter().filter(|it| **it == Ok(answer)).count();
    assert_eq!([Accepted::New(1), Accepted::Unmet(Unmet::IdIsTaken { last_accepted: 1 })].map(count), [1, 3]);
}

#[tokio::test]
async fn an_id_whose_record_is_gone_is_neither_confirmed_nor_denied() {
    both_ways::no_archive_since("an archive keeps the record of each pruned id");
    let term = both_ways::bound(ledger()).await.campaign("a", "").await;
    let settings = QueueSettings { keep_outcomes: Some(1), ..QueueSettings::default() };
    term.change_queue(QUEUE, QueueChange::Add { settings, keys: keys("first") }).await.unwrap();
    for id in 1..=2 {
        term.accept(named(id, id)).await.unwrap();
        prove(&term, id, "proof".into()).await.unwrap();
    }
    term.prune(QUEUE, 1).await.unwrap();
    assert_eq!(term.accept(named(1, 1)).await, Ok(Accepted::Unmet(Unmet::IdIsForgotten { last_accepted: 2 })));
}

/// A reader that has seen the batch wait may ask just after its proof, which ends where the batch starts.
#[tokio::test]
async fn an_empty_rewind_is_not_cleared_by_its_own_proof() {
    let ledger = ledger();
    let term = lead(&ledger, "a", "").await;
    term.accept(step(0, 1, None)).await.unwrap();
    prove(&term, 1, "proof".into()).await.unwrap();
    assert_eq!(term.accept(step(0, 0, Some(1))).await, Ok(Accepted::New(2)));
    assert_eq!(ledger.may_rewind(QUEUE, 2).await, Ok(true));
    prove(&term, 2, "proof".into()).await.unwrap();
    assert_eq!(ledger.may_rewind(QUEUE, 2).await, Ok(true));
}

#[tokio::test]
async fn a_rewind_is_saved_only_where_its_client_believes_that_the_chain_ends() {
    let term = lead(&ledger(), "a", "").await;
    assert_eq!(term.accept(step(0, 1, Some(9))).await, Ok(Accepted::New(1)), "there is no proof to undo");
    assert_eq!(term.accept(step(0, 2, Some(1))).await, Ok(Accepted::Unmet(Unmet::ChainMayMove { waiting: 1 })));
    prove(&term, 1, "proof".into()).await.unwrap();
    let elsewhere = Accepted::Unmet(Unmet::ChainEndsElsewhere { last_proof: 1 });
    assert_eq!(term.accept(step(0, 2, Some(0))).await, Ok(elsewhere));

    assert_eq!(term.accept(step(1, 3, None)).await, Ok(Accepted::New(2)));
    term.cancel(QUEUE, 2).await.unwrap();
    assert_eq!(term.accept(step(0, 2, Some(1))).await, Ok(Accepted::New(3)), "a cancelled batch moves nothing");
}
