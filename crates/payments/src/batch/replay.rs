//! From a section to its slots: plays the payments against the multiproof, to learn each one's paths.

use std::ops::Range;

use rayon::prelude::*;
use tutti_circuit::Refusal;

use super::{Leaves, Section, play};
use crate::clock::{Access, Clock};
use crate::cut::memory::{self};
use crate::filled::{Filled, Played};
use crate::gadgets::Gates;
use crate::rules::Move;
use crate::tree::{self, History, Place, ROOT, Write};
use crate::{Checkpoint, Cut, Invalid, Rules};

/// What a section's note claims: the clock before the section, and each payment's accesses.
pub(crate) type Noted<'a, F> = (Clock<F>, &'a [[Access<F>; 2]]);

/// The part of a section that falls in one slice, played out. It is played to the end even if it is invalid.
///
/// In the tree's history, time 0 is just before the first of these payments. The `k`th of them, from 0, debits at time
/// `2k + 1` and credits at time `2k + 2`.
pub(crate) struct Replay<'a, R: Rules> {
    section: &'a Section<R>,
    /// The section's, up to the last that is played.
    moves: Vec<Move<R>>,
    /// Which of those are played.
    own: Range<usize>,
    history: History<R>,
    /// The one before each move that is played, and the one after the last.
    checkpoints: Vec<Checkpoint<R::Field>>,
}

impl<'a, R: Gates> Replay<'a, R> {
    /// Plays those of `slots` that are in `section`, which is claimed to start at `start`.
    pub fn new(section: &'a Section<R>, start: Checkpoint<R::Field>, slots: &Range<u64>) -> Self {
        let (first, end) = (slots.start.max(section.first), slots.end.min(section.range().end));
        let own = (first - section.first) as usize..(end - section.first) as usize;
        let (earlier, played) = section.payments[..own.end].split_at(own.start);
        let mut leaves = section.leaves.clone();
        let (mut moves, _) = play::<R>(earlier, section.first, &mut leaves);
        let at_first = as_they_are(&leaves, leaves.keys().copied());
        let (own_moves, writes) = play(played, first, &mut leaves);
        moves.extend(own_moves);
        let history = History::new([at_first, writes].concat(), |place| proven(section, place));

        let extend = |so_far, payment| R::hash(so_far, R::data(payment));
        let mut payments_hash = earlier.iter().fold(start.payments_hash, extend);
        let root = |time| history.node(ROOT, time).unwrap_or(start.root);
        let mut checkpoints = vec![Checkpoint { root: root(0), payments_hash }];
        for (done, payment) in (1..).zip(played) {
            payments_hash = extend(payments_hash, payment);
            checkpoints.push(Checkpoint { root: root(2 * done), payments_hash });
        }
        Replay { section, moves, own, history, checkpoints }
    }

    /// Names the first payment at fault, given the checkpoints that the batch claims on either side of the section.
    /// A claim is checked by the slice that has the payment next to it.
    pub fn check(
        &self,
        [start, end]: &[Checkpoint<R::Field>; 2],
        cut: Option<Cut>,
        chain_id: u64,
    ) -> Result<(), Refusal> {
        let (slots, noun) = (self.section.range(), R::NOUN);
        let [first, last] = [slots.start, slots.end - 1].map(|slot| self.section.index(slot));
        if self.own.start == 0 && self.checkpoints[0] != *start {
            return Err(Refusal(format!(
                "the accounts and paths given for {noun}s {first} to {last} are not those of the root before them"
            )));
        }
        let fault = |played: &Move<R>| Some((played.slot, judge(played, cut, chain_id).err()?));
        if let Some((slot, why)) = self.moves[self.own.clone()].par_iter().find_map_first(fault) {
            return Err(invalid(self.section, slot, why));
        }
        if self.own.end == self.section.payments.len() && self.checkpoints[self.own.len()] != *end {
            return Err(Refusal(format!("the root or the payments hash claimed after {noun} {last} is wrong")));
        }
        Ok(())
    }

    /// Checks what a section's note claims, with the clock at its `end`. The `slots` are this replay's.
    pub fn check_note(
        &self,
        cut: Cut,
        accesses: &[[Access<R::Field>; 2]],
        slots: &[Filled<R>],
        end: Clock<R::Field>,
    ) -> Result<(), Refusal> {
        let (own, last) = (self.own.clone(), self.own.end - 1);
        let values =
            memory::values::<R>(cut, &self.section.payments[own.clone()], |place, time| self.node(place, time));
        let mut claims = accesses[own.clone()].as_flattened().iter().zip(values);
        let wrong_value =
            claims.position(|(access, values)| [access.old, access.new] != values).map(|k| own.start + k / 2);
        let after = || R::clocks(slots[own.len() - 1].clock, &self.moves[last..], &accesses[last..]);
        let wrong_clock = (own.end == accesses.len() && after() != [end]).then_some(last);
        match wrong_value.or(wrong_clock).map(|k| self.section.index(self.moves[k].slot)) {
            Some(index) => Err(Refusal(format!("the note on {} {index} is wrong", R::NOUN))),
            None => Ok(()),
        }
    }

    /// One for each payment that is played. There is a note if the tree is cut.
    pub fn slots(&self, noted: Option<Noted<R::Field>>) -> Vec<Filled<R>> {
        let clocks = noted.map(|(start, accesses)| {
            let start = R::pad(start, self.section.first);
            [vec![start], R::clocks(start, &self.moves, &accesses[..self.own.end])].concat()
        });
        let filled = |(k, in_section): (usize, usize)| {
            let moved = self.moves[in_section];
            let accounts = R::accounts(&moved.operation);
            let siblings = [0, 1].map(|side| {
                let node = |place: Place| (place.0 >= R::LEAF_HEIGHT).then(|| self.node(place, (2 * k + side) as u32));
                tree::path(accounts[side]).map(|place| node(place).unwrap_or_default())
            });
            let receiver_key_hash =
                self.history.key_hash(R::leaf_of(accounts[1]), 2 * k as u32 + 1).unwrap_or_default();
            let gaps = noted.map_or([0; 2], |(_, accesses)| accesses[in_section].map(|access| access.gap));
            Filled {
                before: self.checkpoints[k],
                clock: clocks.as_ref().map(|clocks| clocks[in_section]).unwrap_or_default(),
                played: Some(Played { moved, receiver_key_hash, siblings, gaps }),
            }
        };
        self.own.clone().into_par_iter().enumerate().map(filled).collect()
    }

    fn node(&self, place: Place, time: u32) -> R::Field {
        self.history.node(place, time).unwrap_or_else(|| proven(self.section, place))
    }
}

fn judge<R: Gates>(played: &Move<R>, cut: Option<Cut>, chain_id: u64) -> Result<(), Invalid> {
    let Move { operation, sender, receiver, .. } = played;
    R::check(operation, *sender, *receiver)?;
    cut.map_or(Ok(()), |cut| cut.check(R::accounts(operation)))?;
    R::check_signature(chain_id, operation, &sender.unwrap_or_default())
}

/// Names the payment in one of a section's slots.
pub(crate) fn invalid<R: Rules>(section: &Section<R>, slot: u64, why: Invalid) -> Refusal {
    Refusal(format!("{} {} is invalid: {why}", R::NOUN, section.index(slot)))
}

/// The [`memory::values`] of some sections' accesses, each from its own multiproof. It hashes only up to the cut.
///
/// An old value means nothing if its account's entry `is_known`. That spares the hashes of the path as it was.
pub(crate) fn entry_values<R: Rules>(
    sections: &[Section<R>],
    cut: Cut,
    is_known: impl Fn(u32) -> bool,
) -> Vec<[R::Field; 2]> {
    let writes = |section: &Section<R>| {
        let named = Vec::from_iter(Section::<R>::named(&section.payments).into_keys());
        let account = |leaf: u32| leaf << R::LEAF_HEIGHT;
        let by_entry = named.chunk_by(|&one, &other| cut.entry_of(account(one)) == cut.entry_of(account(other)));
        // Leaves below one entry are on each other's paths, where the multiproof has no node.
        let needed = by_entry.filter(|leaves| leaves.len() > 1 || !is_known(account(leaves[0]))).flatten();
        let (_, writes) = play::<R>(&section.payments, section.first, &mut section.leaves.clone());
        [as_they_are(&section.leaves, needed.copied()), writes].concat()
    };
    let before = |k, place| proven(&sections[k], place);
    let histories = History::<R>::several(sections.iter().map(writes).collect(), cut.height.into(), before);
    let values = histories.iter().enumerate().flat_map(|(k, history)| {
        let node = move |place, time| history.node(place, time).unwrap_or_else(|| before(k, place));
        memory::values::<R>(cut, &sections[k].payments, node)
    });
    values.collect()
}

/// A write at time 0 for each of these leaves that exists.
fn as_they_are<F: Copy>(leaves: &Leaves<F>, indices: impl Iterator<Item = u32>) -> Vec<Write<F>> {
    indices.filter_map(|index| Some(Write { index, time: 0, entry: *leaves.get(&index)? })).collect()
}

/// A node of the multiproof. Only the path of an account that does not exist asks for another, and gets zero.
fn proven<R: Rules>(section: &Section<R>, place: Place) -> R::Field {
    let found = section.multiproof.binary_search_by_key(&place, |&(place, _)| place);
    found.map(|at| section.multiproof[at].1).unwrap_or_default()
}
