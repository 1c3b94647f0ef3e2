//! The backups that earlier programs pinned in their own tests. Each has a value of every kind: a pruned outcome, a set of keys
//! that is yet to be switched to, a revocation, and a cancelled batch 3 that rewinds.

use std::fs;

use tutti_ledger::View;
use tutti_records::{Alternate, FIRST_KEYS_CHAIN, LedgerId, Outcome, Subject, Tip, digest};

use crate::rig::*;

const CHAIN_END: [u8; 32] = [3; 32];

async fn assert_opens(backup: &[u8]) -> View {
    let fixture = Fixture::empty();
    fs::write(fixture.path("backup"), backup).unwrap();
    let (view, _) = fixture.import(&["backup"]).await.unwrap();
    assert_eq!(Vec::from_iter(view.state().revoked()), ["w"]);
    assert_eq!(outcome(&view, "default", 1).await, Outcome::Deleted { last: 1 });
    assert_eq!(outcome(&view, "default", 2).await.bytes().unwrap(), "two");
    let earlier = view.earlier(vec![Subject::of_key("default", "k")]).await.unwrap();
    assert_eq!(earlier.key("default", "k").unwrap().0, 2);
    view
}

#[tokio::test]
async fn a_backup_with_queues_keeps_every_value() {
    let view = assert_opens(&hex::decode(include_str!("backup-3.hex").trim()).unwrap()).await;
    let state = view.state();
    assert_eq!((state.ledger(), state.binding()), (LedgerId { made_ms: 5, random: 6 }, Some([1; 32])));
    assert_eq!(state.queue("default").unwrap().sets.alternate, Some(Alternate::Next(1)));
    let waiting = state.batch("default", 3).unwrap();
    assert!(waiting.is_cancelled() && waiting.link.is_some_and(|link| link.rewinds && link.end == CHAIN_END));
    assert_eq!(view.body("default", 3).await.unwrap().0.len(), 150);
    let gone = state.standing("gone").unwrap();
    assert_eq!(
        (gone.deadlines_missed, Vec::from_iter(gone.tips.values())),
        (1, vec![&Tip::Proof { id: 1, end: CHAIN_END }])
    );
}

#[tokio::test]
async fn a_backup_from_before_queues_carries_its_revocations_and_its_chain_over() {
    // It gets one more entry: a proof for its batch 3.
    let (pinned, proof) = (hex::decode(include_str!("backup-2.hex").trim()).unwrap(), br#"{"state":"published"}"#);
    let entry = (2u8, "outcome/0000000000000003", [&proof[..], &digest(proof)[..8]].concat());
    let entry = postcard::to_stdvec(&entry).unwrap();
    let items = [&pinned[..pinned.len() - 32], &(entry.len() as u32).to_le_bytes(), &entry].concat();
    let view = assert_opens(&[&items[..], &digest(&items)].concat()).await;
    assert_eq!(view.state().standing("default").unwrap().tips[&FIRST_KEYS_CHAIN], Tip::Proof { id: 3, end: CHAIN_END });
}
