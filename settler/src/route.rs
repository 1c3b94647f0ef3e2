//! Chooses the proofs to settle: those that lead from the contract's state to the queue's last proof.
//!
//! A queue's proofs form a tree, since a client may rewind. A proof on a branch that was left would settle too, and the
//! contract could then never follow the rollup again. So the route is traced backwards from the last proof.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Error, Result, anyhow, bail};

use crate::abi::Checkpoint;
use crate::blobs::BLOBS_MAX;
use crate::proof::Proof;

pub struct Route<'a> {
    /// To settle, in order.
    pub proofs: Vec<&'a Proof>,
    /// The other batches after the contract's last that have a proof, or may have had one. None of them may be settled.
    pub off: BTreeSet<u64>,
    /// Each count of `proofs` after which one of those could be settled.
    pub forks: BTreeSet<usize>,
    /// The most blobs that any of all those batches may have.
    pub blobs_max: usize,
    /// Why nothing can be settled.
    pub obstacle: Option<Error>,
    /// Whether this turn has read the queue to its end. If not, another settler may know a later route.
    pub is_current: bool,
    /// The operator holds back every batch after this one.
    pub last: u64,
}

/// What the operator's flags say of every route.
#[derive(Clone, Copy)]
pub struct Rules {
    pub hold_after: Option<u64>,
    pub has_blobs: bool,
}

impl<'a> Route<'a> {
    /// `proofs` are all those after the contract's last batch, in order. `lost` are the batches after it that a restore of
    /// the ledger has lost, in order too. `rewinding` is a batch that may rewind, and has no outcome yet.
    pub fn new(
        state: Checkpoint,
        proofs: &[&'a Proof],
        lost: &[u64],
        rewinding: Option<u64>,
        rules: Rules,
    ) -> Route<'a> {
        let mut route = Route { is_current: true, ..Route::unknown(rules) };
        // A change of keys may have begun a new chain of states. The operator's word then says where the old one ends.
        let standing = &proofs[..proofs.partition_point(|proof| proof.batch_id <= route.last)];
        match choose(state, proofs, lost).or_else(|obstacle| choose(state, standing, lost).or(Err(obstacle))) {
            Ok(chosen) => route.proofs = chosen.into_iter().filter(|proof| proof.batch_id <= route.last).collect(),
            Err(obstacle) => route.obstacle = Some(obstacle),
        }
        if let Some(id) = rewinding.filter(|_| !route.proofs.is_empty()) {
            route.proofs.clear();
            route.obstacle = Some(anyhow!(
                "batch {id} may rewind the queue, so nothing is settled until it and those before it have outcomes"
            ));
        }
        let left_out = Vec::from_iter(proofs.iter().filter(|proof| !route.has(proof.batch_id, proof.end)));
        let starts = HashSet::<Checkpoint>::from_iter(left_out.iter().map(|proof| proof.start));
        let states = [state].into_iter().chain(route.proofs.iter().map(|proof| proof.end));
        route.forks = states.enumerate().filter(|(_, state)| starts.contains(state)).map(|(count, _)| count).collect();
        route.forks.extend(lost.iter().map(|&id| route.proofs.partition_point(|proof| proof.batch_id < id)));
        route.off.extend(left_out.into_iter().map(|proof| proof.batch_id).chain(lost.iter().copied()));
        // A restore may have taken away the proof of a batch that is lost, or held back.
        route.forks.extend(rules.hold_after.map(|_| route.proofs.len()));
        let are_all_known = lost.is_empty() && rules.hold_after.is_none();
        // Another circuit's inputs may read as any count.
        let known_max = proofs.iter().map(|proof| proof.blob_count().min(BLOBS_MAX)).max().unwrap_or(0);
        route.blobs_max = if are_all_known { known_max } else { known_max.max(route.blobs_max) };
        route
    }

    /// The route while the queue's end is unknown. Only what the operator holds back is known to be off it.
    pub fn unknown(Rules { hold_after, has_blobs }: Rules) -> Route<'a> {
        Route {
            proofs: Vec::new(),
            off: hold_after.and_then(|last| last.checked_add(1)).into_iter().collect(),
            forks: hold_after.map(|_| 0).into_iter().collect(),
            blobs_max: if has_blobs { BLOBS_MAX } else { 0 },
            obstacle: None,
            is_current: false,
            last: hold_after.unwrap_or(u64::MAX),
        }
    }

    /// Whether this batch is known to be off the route.
    pub fn forbids(&self, batch_id: u64, end: Checkpoint) -> bool {
        match self.is_current {
            true => !self.has(batch_id, end),
            false => batch_id > self.last || self.off.contains(&batch_id),
        }
    }

    /// Whether a settler could have sent the proofs before a fork, and a batch that is off the route, all at once. A pool
    /// does not mix transactions with and without blobs, and no settler skips an empty batch for a later one.
    pub fn is_in_one_run(&self, fork: usize) -> bool {
        let comes_first = |next: &&Proof| next.start == next.end && self.off.first() > Some(&next.batch_id);
        self.proofs[..fork].iter().all(|proof| proof.has_blobs() == self.proofs[0].has_blobs())
            && !self.proofs.get(fork).is_some_and(comes_first)
    }

    /// Whether the proof at this place may need a transaction with no blobs, behind one that has some.
    pub fn waits_for_a_block(&self, place: usize) -> bool {
        let [.., before, proof] = self.proofs[..=place] else { return false };
        before.has_blobs() && (!proof.has_blobs() || proof.key != before.key)
    }

    /// The end counts too, since a ledger that has gone back may give an id to another batch.
    fn has(&self, batch_id: u64, end: Checkpoint) -> bool {
        let place = self.proofs.binary_search_by_key(&batch_id, |proof| proof.batch_id);
        place.is_ok_and(|place| self.proofs[place].end == end)
    }
}

/// A lost batch may have rewound behind any proof before it. So those are settled only if a later proof builds on them.
fn choose<'a>(state: Checkpoint, proofs: &[&'a Proof], lost: &[u64]) -> Result<Vec<&'a Proof>> {
    let Some(route) = trace(state, proofs) else {
        match lost.first() {
            Some(lost) => bail!(
                "a restore of the ledger has lost batch {lost}, and no proofs lead from the contract's state to the queue's \
                 last proof. Give each lost receipt as --receipt, or rewind the queue to a proof that it still has"
            ),
            None => bail!(
                "no proofs lead from the contract's state, with the root {:#066x}, to the queue's last proof. Check --queue \
                 and --contract. If the queue was rewound behind a settled batch, rewind it to the contract's state. If its keys \
                 have begun a new chain, give the old chain's last batch as --hold-after",
                state.root
            ),
        }
    };
    if let Some(lost) = route.last().and_then(|last| lost.iter().find(|&&lost| lost > last.batch_id)) {
        bail!(
            "a restore of the ledger has lost batch {lost}, which may have rewound the queue. Wait for the queue's next proof, \
             or give each lost receipt as --receipt"
        );
    }
    Ok(route)
}

fn trace<'a>(state: Checkpoint, proofs: &[&'a Proof]) -> Option<Vec<&'a Proof>> {
    let mut line: Vec<&Proof> = Vec::new();
    // A proof of another length is on another curve, and so for another contract.
    let own = proofs.iter().rfind(|proof| proof.start == state);
    for proof in proofs.iter().rev().filter(|proof| own.is_none_or(|own| own.bytes.len() == proof.bytes.len())) {
        if line.last().is_none_or(|later| later.start == proof.end) {
            line.push(proof);
        }
    }
    line.reverse();
    match line.iter().position(|proof| proof.start == state) {
        Some(first) => Some(line.split_off(first)),
        None => line.last().is_none_or(|last| last.end == state).then(Vec::new),
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;

    /// The contract's state is 0. Each proof is its id, its start and its end.
    fn route(proofs: &[(u64, u8, u8)], lost: Option<u64>) -> Result<Vec<u64>> {
        let state = |number: u8| Checkpoint { root: U256::ZERO, paymentsHash: U256::from(number) };
        let proofs = Vec::from_iter(proofs.iter().map(|&(batch_id, start, end)| Proof {
            batch_id,
            start: state(start),
            end: state(end),
            binding: None,
            key: Default::default(),
            bytes: Default::default(),
        }));
        Ok(choose(state(0), &Vec::from_iter(&proofs), lost.as_slice())?.iter().map(|proof| proof.batch_id).collect())
    }

    #[test]
    fn empty_batches_are_settled_too() {
        assert_eq!(route(&[(1, 0, 0), (2, 0, 1), (4, 1, 1), (5, 1, 2)], None).unwrap(), [1, 2, 4, 5]);
    }

    #[test]
    fn a_branch_that_was_left_is_passed_over() {
        assert_eq!(route(&[(1, 0, 1), (2, 1, 2), (3, 2, 3), (4, 1, 4)], None).unwrap(), [1, 4]);
        assert_eq!(route(&[(1, 0, 1), (2, 0, 2), (3, 1, 3)], None).unwrap(), [1, 3]);
    }

    #[test]
    fn a_second_proof_of_what_is_settled_is_passed_over() {
        assert!(route(&[(2, 9, 0)], None).unwrap().is_empty());
        assert_eq!(route(&[(2, 9, 0), (3, 0, 1)], None).unwrap(), [3]);
    }

    #[test]
    fn nothing_is_settled_after_a_rewind_behind_the_contract() {
        assert!(route(&[(2, 0, 1), (3, 9, 8)], None).unwrap_err().to_string().contains("no proofs lead"));
    }

    #[test]
    fn nothing_is_settled_that_a_lost_batch_may_have_rewound_behind() {
        for proofs in [&[(1, 0, 1), (3, 2, 3)][..], &[(1, 0, 1)]] {
            assert!(route(proofs, Some(2)).unwrap_err().to_string().contains("lost batch 2"));
        }
    }

    #[test]
    fn a_lost_batch_stops_the_route_only_if_it_is_needed() {
        assert_eq!(route(&[(1, 0, 1), (3, 1, 2)], Some(2)).unwrap(), [1, 3]);
        assert!(route(&[(3, 2, 3)], Some(2)).unwrap_err().to_string().contains("lost batch 2"));
    }
}
