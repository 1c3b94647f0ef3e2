//! What the settler reads of a bridge list. As in contracts/Rollup.sol, each pair is a record and a sign-up's key or 0.

use alloy_primitives::U256;

const KIND_SHIFT: u32 = 124;
const AMOUNT_MASK: u128 = ((1 << 58) - 1) << 48;
const INDEX_MASK: u128 = (1 << 24) - 1;
const WITHDRAWAL: u128 = 2;
const EXIT: u128 = 3;
const SIGN_UP: u128 = 5;

/// As the contract must have it.
#[derive(Clone, Copy)]
pub struct Request {
    pub record: u128,
    /// The account, and its key.
    pub sign_up: Option<(u32, U256)>,
}

fn pairs(list: &[U256]) -> impl Iterator<Item = (u128, U256)> {
    list.as_chunks().0.iter().map(|&[record, key]| (record.saturating_to(), key))
}

/// How many pairs are withdrawals or exits.
pub fn payouts(list: &[U256]) -> usize {
    pairs(list).filter(|(record, _)| matches!(record >> KIND_SHIFT, WITHDRAWAL | EXIT)).count()
}

/// The requests that the list serves, in order.
pub fn requests(list: &[U256]) -> impl Iterator<Item = Request> {
    pairs(list).filter_map(|(record, key)| match record >> KIND_SHIFT {
        WITHDRAWAL => None,
        EXIT => Some(Request { record: record & !AMOUNT_MASK, sign_up: None }),
        kind => Some(Request { record, sign_up: (kind == SIGN_UP).then_some(((record & INDEX_MASK) as u32, key)) }),
    })
}
