//! Shows whether a state has been damaged in memory. Each queue has a checksum of its own, so an edit hashes only its own queue.

use std::collections::BTreeSet;

use rpds::RedBlackTreeMapSync;

use crate::edit::Edit;
use crate::queue::QueueName;
use crate::state::State;
use crate::{Digest, checksum, digest};

/// The checksums of one state. A clone shares those that do not change.
#[derive(Clone)]
pub struct Checksums {
    /// Of the small parts that any request may read.
    common: Digest,
    /// Of the restores and the revoked workers, which may be many.
    history: Digest,
    /// By the digest of the name. The name itself is shared with the state, and would be damaged with it.
    queues: RedBlackTreeMapSync<Digest, Digest>,
}

/// The parts of a state that some edits were decided on, and that they change.
pub enum Parts {
    /// These queues, and the common parts.
    Queues(BTreeSet<QueueName>),
    /// Any part.
    All,
}

impl Parts {
    /// The parts of these edits.
    pub fn of<'a>(edits: impl IntoIterator<Item = &'a Edit>) -> Parts {
        let mut queues = BTreeSet::new();
        for edit in edits {
            queues.insert(match edit {
                Edit::Accept { queue, .. }
                | Edit::Publish { queue, .. }
                | Edit::Cancel { queue, .. }
                | Edit::Body { queue, .. }
                | Edit::Key { queue, .. }
                | Edit::Link { queue, .. }
                | Edit::VerifyingKey { queue, .. } => queue.clone(),
                Edit::Queue(record) => record.name.clone(),
                Edit::Term { .. } | Edit::Drop { .. } | Edit::Note => continue,
                _ => return Parts::All,
            });
        }
        Parts::Queues(queues)
    }

    /// The parts that an answer about this queue rests on.
    pub fn of_queue(queue: &str) -> Parts {
        Parts::Queues([queue.into()].into())
    }
}

impl Checksums {
    /// Hashes all of a state.
    pub fn of(state: &State) -> Checksums {
        let queues = state.queues.iter().map(|(name, queue)| (digest(name.as_bytes()), checksum(queue))).collect();
        Checksums { common: of_common(state), history: of_history(state), queues }
    }

    /// The checksums of a state that differs from this one's only in these parts. Damage in any other part still shows.
    #[must_use]
    pub fn after(&self, state: &State, changed: &Parts) -> Checksums {
        let Parts::Queues(names) = changed else { return Checksums::of(state) };
        let mut queues = self.queues.clone();
        for (name, queue) in names.iter().filter_map(|name| Some((name, state.queues.get(name)?))) {
            queues.insert_mut(digest(name.as_bytes()), checksum(queue));
        }
        Checksums { common: of_common(state), history: self.history, queues }
    }

    /// Whether these parts of the state are as they were when they were hashed.
    pub fn hold_for(&self, state: &State, parts: &Parts) -> bool {
        let is_intact = |name: &QueueName| {
            state.queues.get(name).map(checksum).as_ref() == self.queues.get(&digest(name.as_bytes()))
        };
        self.common == of_common(state)
            && match parts {
                Parts::Queues(names) => names.iter().all(is_intact),
                Parts::All => self.history == of_history(state) && state.queues.iter().all(|(name, _)| is_intact(name)),
            }
    }
}

fn of_common(state: &State) -> Digest {
    let State { ledger, mirrors, old_slot, binding, leader, uploads, restores, revoked, queues } = state;
    let counts = (restores.len(), revoked.len(), queues.len());
    checksum(&(ledger, mirrors, old_slot, binding, leader, uploads, counts, queues.totals()))
}

fn of_history(state: &State) -> Digest {
    checksum(&(&state.restores, &state.revoked))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Earlier, QueueChange, Request, apply, decide};

    fn add(state: &mut State, checksums: &Checksums, name: &str) -> Checksums {
        let change = QueueChange::Add { settings: Default::default(), keys: Default::default() };
        let (edits, _) = decide(state, &Earlier::default(), Request::Queue { queue: name.into(), change });
        edits.iter().for_each(|edit| drop(apply(state, edit)));
        checksums.after(state, &Parts::of(&edits))
    }

    #[test]
    fn an_edit_neither_hashes_another_queue_nor_hides_its_damage() {
        let mut state = State::default();
        let mut checksums = Checksums::of(&state);
        checksums = add(&mut state, &checksums, "damaged");
        assert!(checksums.hold_for(&state, &Parts::All));
        state.queues.change(&"damaged".into(), |queue| queue.standing.progress.last_accepted ^= 1);
        checksums = add(&mut state, &checksums, "sound");

        let holds = |parts| checksums.hold_for(&state, &parts);
        assert!(holds(Parts::of_queue("sound")) && holds(Parts::of_queue("absent")));
        assert!(!holds(Parts::of_queue("damaged")) && !holds(Parts::All));
        state.uploads.from.number ^= 1;
        assert!(!checksums.hold_for(&state, &Parts::of_queue("sound")));
    }
}
