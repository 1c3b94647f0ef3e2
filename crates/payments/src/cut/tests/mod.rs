//! Tests of the cut tree, all on the real layout in slices.

mod batches;
mod forger;
mod rules;
pub mod system;
mod ties;

use ark_bls12_381::Fr;
use tutti_circuit::Circuit;

use crate::test_accounts::sign;
use crate::{CHAIN_ID_DEFAULT, Cut, Packing, Params, Payment, Payments, State};

/// 64 entries of 4 accounts, in 8 branches.
const CUT: Cut = Cut { height: 2, entries_log2: 6, branch_log2: 3 };
/// The last entries have no accounts.
const ACCOUNTS: u32 = 202;

/// Three sizes, of 2, 6 and 11 payments.
fn params() -> Params {
    Params { per_slice: Some(2), blobs: true, cut: Some(CUT), sizes: 3, ..Params::new(14, 32, Some(11)) }
}

fn genesis() -> State<Fr> {
    State::for_tests(ACCOUNTS, CHAIN_ID_DEFAULT)
}

fn packing(circuit: &Payments<Fr>) -> Packing {
    let (per_slice, blobs) = (Some(circuit.per_slice()), circuit.has_blobs());
    Packing { per_slice, blobs, cut: circuit.cut(), ..Packing::default() }
}

/// A payment of 60 for each sender and receiver, from the genesis on.
fn payments(accounts: &[(u32, u32)]) -> Vec<Payment<Fr>> {
    let state = genesis();
    let signed = |(k, &(from, to)): (usize, &(u32, u32))| {
        let nonce = accounts[..k].iter().filter(|earlier| earlier.0 == from).count() as u32;
        let draft = Payment { from, to, amount: 60, nonce, ..Payment::default() };
        sign(draft, state.accounts()[from as usize].key, CHAIN_ID_DEFAULT)
    };
    accounts.iter().enumerate().map(signed).collect()
}

fn capacities(circuit: &Payments<Fr>) -> Vec<u64> {
    circuit.sizes().iter().map(|size| size.capacity).collect()
}
