//! Several assignments in one message. Most challenges are the same for every slice, and are sent once.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Assignment;

/// Assignments that a worker takes together, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bundle(Vec<Entry>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    assignment: Assignment,
    /// Bit `i` is set if challenge `i` is left empty, since the entry before has the same.
    repeated: u8,
}

impl Bundle {
    /// Packs assignments.
    pub fn new(assignments: impl IntoIterator<Item = Assignment>) -> Bundle {
        let mut entries = Vec::from_iter(assignments.into_iter().map(|assignment| Entry { assignment, repeated: 0 }));
        for index in (1..entries.len()).rev() {
            let [before, entry] = entries.get_disjoint_mut([index - 1, index]).expect("they are neighbours");
            let pairs = entry.assignment.challenges.iter_mut().zip(&before.assignment.challenges);
            for (bit, (own, _)) in (0..u8::BITS).zip(pairs).filter(|(_, (own, earlier))| own == earlier) {
                *own = Bytes::new();
                entry.repeated |= 1 << bit;
            }
        }
        Bundle(entries)
    }

    /// The assignments that were packed.
    pub fn unpack(self) -> Vec<Assignment> {
        let mut assignments = Vec::<Assignment>::with_capacity(self.0.len());
        for Entry { mut assignment, repeated } in self.0 {
            let pairs =
                assignment.challenges.iter_mut().zip(assignments.last().into_iter().flat_map(|it| &it.challenges));
            for (_, (own, earlier)) in (0..u8::BITS).zip(pairs).filter(|(bit, _)| repeated >> bit & 1 == 1) {
                *own = earlier.clone();
            }
            assignments.push(assignment);
        }
        assignments
    }
}
