//! Any requests, in any order, among elections and restores, keep the crate's invariants.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use tutti_records::*;

use crate::common::*;

#[derive(Clone, Debug)]
enum Step {
    Accept { start: u8, end: u8, rewinds: bool, key: Option<u8>, id_behind: Option<u64> },
    Publish { is_proof: bool },
    Cancel(u64),
    Drop { below: u64, spared: Vec<u64> },
    Elect,
    Backup,
    Restore { loses_waiting: bool },
    Salvage,
}

fn steps() -> impl Strategy<Value = Step> {
    let accept = (0..3u8, 0..3u8, prop::bool::weighted(0.3), prop::option::of(0..30u8), prop::option::of(0..3u64));
    prop_oneof![
        8 => accept.prop_map(|(start, end, rewinds, key, id_behind)| Step::Accept { start, end, rewinds, key, id_behind }),
        8 => prop::bool::weighted(0.8).prop_map(|is_proof| Step::Publish { is_proof }),
        1 => (0..3u64).prop_map(Step::Cancel),
        1 => (0..6u64, prop::collection::vec(0..6u64, 0..3)).prop_map(|(below, spared)| Step::Drop { below, spared }),
        1 => Just(Step::Elect),
        2 => Just(Step::Backup),
        1 => any::<bool>().prop_map(|loses_waiting| Step::Restore { loses_waiting }),
        2 => Just(Step::Salvage),
    ]
}

/// A ledger whose operator restores with the right last id, and all that its clients have been told.
#[derive(Default)]
struct World {
    log: Log,
    backup: Log,
    abandoned: Vec<Log>,
    batches: BTreeMap<BatchId, NewBatch>,
    proven: BTreeSet<BatchId>,
    without_proof: BTreeSet<BatchId>,
    /// Since the last restore: each id's outcome, the uploads that were condemned, and the ids of keys.
    outcomes: BTreeMap<BatchId, Outcome>,
    condemned: BTreeSet<UploadId>,
    keys: BTreeMap<String, BatchId>,
}

impl World {
    fn take(&mut self, step: Step) {
        let [last_published, last_accepted] = self.log.progress();
        match step {
            Step::Accept { start, end, rewinds, key, id_behind } => {
                let mut new = if rewinds { rewind(None, self::step(start, end)) } else { self::step(start, end) };
                new.idempotency_key = key.map(|key| key.to_string());
                new.conditions.id = id_behind.map(|behind| (last_accepted + 1).saturating_sub(behind));
                self.accept(new);
            }
            Step::Publish { is_proof } if last_published < last_accepted => {
                let id = last_published + 1;
                if is_proof && self.log.prove(id).is_ok() {
                    self.check_chain(id);
                    self.proven.insert(id);
                } else {
                    self.log.fail(id).unwrap();
                    self.without_proof.insert(id);
                }
            }
            Step::Publish { .. } => {}
            Step::Cancel(ahead) => {
                let id = last_published + 1 + ahead;
                if self.log.cancel(QUEUE, id) == Ok(Cancellation::Recorded) {
                    self.without_proof.insert(id);
                }
            }
            Step::Drop { below, spared } => self.log.push(Edit::Drop { below, spared }),
            Step::Elect => self.log.elect(&Vec::from_iter(self.condemned.iter().copied())),
            Step::Backup => self.backup = self.log.clone(),
            Step::Restore { loses_waiting } => {
                let lost = std::mem::replace(&mut self.log, self.backup.clone());
                let waiting = self.log.state.batches(QUEUE).map(|(id, _)| id);
                let is_lost = |id: &u64| {
                    loses_waiting || self.without_proof.contains(id) || lost.outcome(*id).is_some_and(|it| it.is_lost())
                };
                let lose = Vec::from_iter(waiting.filter(is_lost));
                self.log.restore(lost.state.epoch() + 1, &[(QUEUE, last_accepted)], &lose);
                self.abandoned.push(lost);
                (self.outcomes, self.condemned, self.keys) = Default::default();
            }
            Step::Salvage => self.abandoned.iter().for_each(|lost| _ = self.log.salvage(lost)),
        }
    }

    fn accept(&mut self, new: NewBatch) {
        let id = match self.log.accept(new.clone()) {
            Ok(Accepted::New(id)) => {
                assert_eq!((self.batches.insert(id, new.clone()), id), (None, self.batches.len() as u64));
                id
            }
            Ok(Accepted::Repeat(id)) => id,
            _ => return,
        };
        assert_eq!((self.batches[&id].digest, self.batches[&id].link), (new.digest, new.link));
        assert!(new.conditions.id.is_none_or(|named| named == id));
        if let Some(key) = new.idempotency_key {
            assert_eq!(*self.keys.entry(key).or_insert(id), id);
        }
    }

    /// A proof that does not ask to rewind follows the last one that any client has seen.
    fn check_chain(&self, id: BatchId) {
        let link = |id: &BatchId| self.batches[id].link.unwrap();
        assert!(
            link(&id).rewinds
                || self.proven.range(..id).next_back().is_none_or(|last| link(last).end == link(&id).start)
        );
    }

    fn check(&mut self) {
        let [last_published, last_accepted] = self.log.progress();
        for id in 1..=last_accepted {
            let outcome = self.log.outcome(id);
            assert_eq!(outcome.is_none(), self.log.state.batch(QUEUE, id).is_some());
            assert!(if outcome.is_none() { id > last_published } else { id != last_published + 1 });
            let Some(outcome) = outcome else { continue };
            assert!(!outcome.is_proof() || outcome == proof(id) && self.proven.contains(&id));
            assert!(outcome != failure() || !self.proven.contains(&id));
            let before = self.outcomes.insert(id, outcome.clone());
            assert!(before.is_none_or(|before| before == outcome || before.is_lost() && outcome.is_proof()));
        }
        let state = &self.log.state;
        assert!(self.condemned.iter().all(|&upload| state.condemns(upload)));
        let uploads = (0..8).map(|number| UploadId { epoch: state.epoch(), number });
        self.condemned.extend(uploads.filter(|&upload| state.condemns(upload)));
        assert!(state.waiting().all(|(.., body)| !state.condemns(body.upload)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_client_is_told_two_things_and_every_proof_returns(steps in prop::collection::vec(steps(), 0..60)) {
        let mut world = World { log: Log::new(), backup: Log::new(), ..World::default() };
        for step in steps {
            world.take(step);
            world.check();
        }
        let mut replayed = State::default();
        world.log.edits.iter().for_each(|(_, edit)| _ = apply(&mut replayed, edit));
        prop_assert_eq!(&replayed, &world.log.state);

        while world.log.state.waiting().next().is_some() {
            world.take(Step::Publish { is_proof: false });
        }
        world.take(Step::Salvage);
        world.check();
        prop_assert!(world.proven.iter().all(|&id| world.log.outcome(id) == Some(proof(id))));
    }
}
