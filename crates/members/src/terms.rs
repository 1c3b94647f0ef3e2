//! Which entries a catalogue was made of. Two branches of one catalogue are told apart by that, even once both are in snapshots.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const TERMS_MAX: usize = 1024;

/// A catalogue's last terms, from the oldest.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms(VecDeque<Term>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Term {
    number: u64,
    first_index: u64,
    /// Its index and its call, which differ even if both branches had a term of this number.
    first_write: Option<(u64, u64)>,
}

impl Terms {
    pub fn begin(&mut self, number: u64, first_index: u64) {
        self.0.drain(..self.0.len().saturating_sub(TERMS_MAX - 1));
        self.0.push_back(Term { number, first_index, first_write: None });
    }

    pub fn note_write(&mut self, index: u64, call: u64) {
        self.0.back_mut().map(|term| term.first_write.get_or_insert((index, call)));
    }

    /// The term of the entry at this index, as it was then, unless that is forgotten.
    fn at(&self, index: u64) -> Option<Term> {
        let term = self.0.iter().rfind(|term| term.first_index <= index)?;
        Some(Term { first_write: term.first_write.filter(|&(at, _)| at <= index), ..*term })
    }

    /// Whether these terms have another entry at this index than the one that `others` have, which is of this term.
    pub fn contradict(&self, others: &Self, term: u64, index: u64) -> bool {
        self.at(index).is_some_and(|own| own.number != term || others.at(index).is_some_and(|other| other != own))
    }
}
