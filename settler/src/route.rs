//! Chooses the proofs to settle: those that lead from the contract's state to the queue's last proof.
//!
//! A queue's proofs form a tree, since a client may rewind. A proof on a branch that was left would settle too, and the
//! contract could then never follow the rollup again. So the route is traced backwards from the last proof.

use anyhow::{Result, bail};

use crate::abi::Checkpoint;
use crate::proof::Proof;

/// `proofs` are all those after the contract's last batch, in order. `lost` is the first batch after it that a restore of
/// the ledger has lost.
pub fn choose<'a>(state: Checkpoint, proofs: &[&'a Proof], lost: Option<u64>) -> Result<Vec<&'a Proof>> {
    if let Some(route) = trace(state, proofs) {
        return Ok(route);
    }
    let Some(lost) = lost else {
        bail!(
            "no proofs lead from the contract's state, with the root {:#066x}, to the queue's last proof. Check --queue and \
             --contract. If the queue was rewound behind a settled batch, rewind it to the contract's state",
            state.root
        );
    };
    match trace(state, &proofs[..proofs.partition_point(|proof| proof.batch_id < lost)]) {
        Some(route) if !route.is_empty() => Ok(route),
        _ => bail!(
            "a restore of the ledger has lost batch {lost}, and the later proofs do not start from the contract's state. \
             Settle its receipt by hand, or rewind the queue to the contract's state"
        ),
    }
}

fn trace<'a>(state: Checkpoint, proofs: &[&'a Proof]) -> Option<Vec<&'a Proof>> {
    let mut line: Vec<&Proof> = Vec::new();
    for proof in proofs.iter().rev() {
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
        Ok(choose(state(0), &Vec::from_iter(&proofs), lost)?.iter().map(|proof| proof.batch_id).collect())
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
    fn a_lost_batch_stops_the_route_only_if_it_is_needed() {
        assert_eq!(route(&[(1, 0, 1), (3, 1, 2)], Some(2)).unwrap(), [1, 3]);
        assert_eq!(route(&[(1, 0, 1), (3, 2, 3)], Some(2)).unwrap(), [1]);
        assert!(route(&[(3, 2, 3)], Some(2)).unwrap_err().to_string().contains("lost batch 2"));
    }
}
