//! Whether two running members have applied the same writes.
//!
//! Raft gives every member the same log, but each tests a transaction's conditions against its own copy. So one with a
//! damaged copy may skip a write that the others apply, and etcd does not notice. Its *revision*, which counts the
//! writes that it has applied, then differs from theirs at the same place in the log.

use std::cmp::Ordering;
use std::time::Duration;

use tutti_ledger::etcd::messages::Range;
use tutti_ledger::etcd::{CallError, Client, barrier};

use crate::keys;

const CALL_TIME_MAX: Duration = Duration::from_secs(2);

/// How much to compare.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Revisions,
    /// The number of entries too. That walks etcd's whole index.
    Counts,
    /// Each key too. That reads both the databases.
    Keys,
}

/// `Less` if `ours` lacks writes or entries that `theirs` has, and `Greater` for the reverse. Either is certain.
/// `Equal` is not, since writes during the call can hide a small difference. `None` if each has a key that the other lacks.
pub async fn compare(ours: &Client, theirs: &Client, depth: Depth) -> Result<Option<Ordering>, CallError> {
    // Each barrier comes after the last in the log, so the revisions of members that agree cannot fall.
    let before = revision(ours).await?;
    let between = revision(theirs).await?;
    let after = revision(ours).await?;
    let order = if between < before {
        Ordering::Greater
    } else if after < between {
        Ordering::Less
    } else if depth != Depth::Revisions {
        let (our_count, their_count) = tokio::try_join!(count(ours, between), count(theirs, between))?;
        our_count.cmp(&their_count)
    } else {
        Ordering::Equal
    };
    let has_other_keys = order.is_eq() && depth == Depth::Keys && !keys::are_same(ours, theirs).await?;
    Ok((!has_other_keys).then_some(order))
}

async fn revision(etcd: &Client) -> Result<i64, CallError> {
    Ok(etcd.call(barrier(), CALL_TIME_MAX).await?.header.revision)
}

async fn count(etcd: &Client, revision: i64) -> Result<i64, CallError> {
    Ok(etcd.call(Range::count_all(revision), CALL_TIME_MAX).await?.count)
}

/// Whether a member is the one at fault, given how it compares with each of the others.
///
/// Most members are right. In a tie the one that is behind is wrong, since damage makes a condition fail. If each
/// side has keys of its own, neither is outvoted.
pub fn is_outvoted(comparisons: &[Option<Ordering>]) -> bool {
    let allies = 1 + comparisons.iter().filter(|&&order| order == Some(Ordering::Equal)).count();
    let opponents = 1 + comparisons.len() - allies;
    opponents > allies || (opponents == allies && comparisons.iter().all(|order| order.is_some_and(Ordering::is_le)))
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering::{Equal, Greater, Less};

    use super::*;

    #[test]
    fn the_odd_one_out_is_wrong_and_of_two_the_one_behind() {
        assert!(is_outvoted(&[None, None]) && !is_outvoted(&[None]) && !is_outvoted(&[Some(Equal), None]));
        let is_outvoted = |orders: &[Ordering]| is_outvoted(&Vec::from_iter(orders.iter().copied().map(Some)));
        for comparisons in [&[Less, Less][..], &[Greater, Greater], &[Less], &[Equal, Less, Less]] {
            assert!(is_outvoted(comparisons), "{comparisons:?}");
        }
        for comparisons in [&[][..], &[Equal], &[Greater], &[Equal, Less], &[Equal, Equal, Less, Less]] {
            assert!(!is_outvoted(comparisons), "{comparisons:?}");
        }
    }
}
