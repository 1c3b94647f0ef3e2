//! A batch is saved under one set of keys, which stays in service until the batch has its outcome.

use proptest::prelude::*;
use tutti_records::*;

use crate::common::*;

#[test]
fn only_the_current_and_the_previous_keys_take_batches() {
    let mut log = Log::new();
    let change = |log: &mut Log, change| log.change(QUEUE, QueueChange::Keys(change));
    let under = |key_set| NewBatch { key_set, ..batch(1) };
    change(&mut log, KeyChange::Add(keys("new"))).unwrap();
    assert_eq!([1, 2].map(|set| log.accept(under(set))), [Err(Refusal::KeysChanged), Err(Refusal::KeysChanged)]);
    log.save_and_prove(under(0));
    assert_eq!(change(&mut log, KeyChange::Switch("new".into())).unwrap().sets[1].first_id, Some(2));
    assert_eq!([0, 1].map(|set| log.save(under(set))), [2, 3]);

    let refusal = change(&mut log, KeyChange::Remove("first".into()));
    assert!(matches!(refusal, Err(Refusal::Unchanged(why)) if why.contains("batch 2 is saved under")));
    log.prove(2).unwrap();
    change(&mut log, KeyChange::Remove("first".into())).unwrap();
    assert_eq!(log.accept(under(0)), Err(Refusal::KeysChanged));
    assert!(log.state.verifying_keys(QUEUE).any(|key| key == b"first"), "its receipts can still be checked");
}

fn set(number: u8) -> KeySetRecord {
    KeySetRecord { manifest: [number; 32], ..keys(&(number % 3).to_string()) }
}

fn changes() -> impl Strategy<Value = KeyChange> {
    prop_oneof![
        (0..5u8).prop_map(|number| KeyChange::Add(set(number))),
        (0..3u8).prop_map(|number| KeyChange::Switch(number.to_string())),
        (0..3u8).prop_map(|number| KeyChange::Remove(number.to_string())),
    ]
}

proptest! {
    #[test]
    fn a_batch_keeps_its_keys_and_a_repeated_change_does_nothing(
        steps in prop::collection::vec((changes(), any::<bool>()), 0..24),
    ) {
        let mut log = Log::default();
        let mut sets = log.change(QUEUE, add(set(0))).unwrap().sets;
        // A batch is saved before each change, and waits through it.
        let mut batches = Vec::new();
        for (change, fits_current) in steps {
            let under = if fits_current { sets.current } else { sets.taking_batches().last().unwrap() };
            let id = log.save(NewBatch { key_set: under, ..batch(0) });
            batches.push((id, under, sets[under].manifest));
            if let Ok(after) = log.change(QUEUE, QueueChange::Keys(change.clone())) {
                let edits = log.edits.len();
                prop_assert_eq!(log.change(QUEUE, QueueChange::Keys(change)), Ok(after.clone()));
                prop_assert_eq!(log.edits.len(), edits);
                sets = after.sets;
            }
            prop_assert!(sets.in_service().any(|id| id == under));
            for &(id, under, manifest) in &batches {
                prop_assert_eq!(sets[under].manifest, manifest);
                prop_assert!(sets[under].first_id.unwrap() <= id);
            }
            log.prove(id).unwrap();
        }
    }
}
