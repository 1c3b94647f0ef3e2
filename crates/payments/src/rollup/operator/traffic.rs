//! Made-up accounts and operations of `rollup`.

use ark_bls12_381::Fr;
use rand::Rng;
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{TOTAL_MAX, TREASURY};
use crate::parts::signature::{keys, sign_all};
use crate::test_accounts::{many_test_keys, pick_account, test_secret};
use crate::{BRIDGE_RECORDS_MAX, FEE_UNIT_GWEI, Flaw, Funds, Kind, Leaf, Operation, Overlay, RollupRules};

/// A full tree of these holds half of what a rollup may.
const BALANCE_AT_GENESIS: u64 = 1 << 33;
const AMOUNT_MAX: u64 = 1 << 24;
/// In tens of gwei.
const FEE_MAX: u64 = 1000;
/// About one in so many operations of a large batch is not a payment.
const OPERATIONS_PER_BRIDGE_RECORD: u32 = 100;
/// These take turns.
const BRIDGE_KINDS: [Kind; 4] = [Kind::Withdrawal, Kind::Exit, Kind::Deposit, Kind::SignUp];

/// The treasury counts among the accounts, and there is at least one other.
pub(super) fn leaves(accounts: u32) -> Vec<Leaf<Fr>> {
    let funds = Funds { nonce: 0, balance: BALANCE_AT_GENESIS };
    let mut accounts: Vec<_> = many_test_keys::<Fr>(accounts.max(2)).map(|[x, _]| (x, funds)).collect();
    accounts[TREASURY as usize] = Default::default();
    let leaf = |pair: &[(Fr, Funds)]| {
        let [even, odd] = [0, 1].map(|side| pair.get(side).copied().unwrap_or_default());
        Leaf { keys: [even.0, odd.0], funds: [even.1, odd.1] }
    };
    accounts.par_chunks(2).map(leaf).collect()
}

pub(super) fn make_up(
    mut state: Overlay<RollupRules>,
    rng: &mut ChaCha8Rng,
    count: u32,
    accounts_max: u32,
    flaw: Option<(u32, Flaw)>,
) -> Vec<Operation> {
    let (domain, kinds) = (state.state.domain, kinds(count, rng));
    let draft = |(index, kind)| {
        let flaw = flaw.filter(|&(at, _)| at == index).map(|(_, flaw)| flaw);
        let mut operation = draft(if flaw.is_some() { Kind::Payment } else { kind }, &state, rng, accounts_max);
        match flaw {
            None | Some(Flaw::Signature) => {}
            Some(Flaw::Nonce) => operation.nonce += 1,
            Some(Flaw::Overdraft) => operation.amount = state.funds(operation.from).unwrap_or_default().balance + 1,
            Some(Flaw::NoAccount) => {
                operation = Operation { kind: Kind::Payment, to: operation.to, ..Operation::default() }
            }
        }
        state.apply(&operation);
        (operation, domain ^ u128::from(flaw == Some(Flaw::Signature)))
    };
    let mut drafts: Vec<_> = (0..).zip(kinds).map(draft).collect();
    let signed: Vec<_> = drafts.iter_mut().filter(|(operation, _)| operation.kind.is_signed()).collect();
    let messages = signed.par_iter().map(|(draft, domain)| (test_secret::<Fr>(draft.from), draft.message(*domain)));
    let signatures = sign_all(&messages.collect::<Vec<_>>());
    signed.into_iter().zip(signatures).for_each(|((draft, _), signed)| draft.signature = signed.signature);
    drafts.into_iter().map(|(operation, _)| operation).collect()
}

/// At least two thirds are payments. From twelve operations on, there is one of each other kind.
fn kinds(count: u32, rng: &mut ChaCha8Rng) -> Vec<Kind> {
    let others =
        (count / OPERATIONS_PER_BRIDGE_RECORD).clamp(BRIDGE_KINDS.len() as u32, BRIDGE_RECORDS_MAX).min(count / 3);
    let turns = BRIDGE_KINDS.into_iter().cycle().skip(rng.random_range(0..BRIDGE_KINDS.len()));
    let mut kinds = vec![Kind::Payment; count as usize];
    sample(rng, count as usize, others as usize).into_iter().zip(turns).for_each(|(index, kind)| kinds[index] = kind);
    kinds
}

/// A valid operation with no signature. If the tree is full, a sign-up becomes a deposit. If there are no accounts,
/// any kind becomes a sign-up.
fn draft(kind: Kind, state: &Overlay<RollupRules>, rng: &mut ChaCha8Rng, accounts_max: u32) -> Operation {
    let accounts = state.tally.accounts;
    let kind = match kind {
        _ if accounts == 1 => Kind::SignUp,
        Kind::SignUp if accounts >= accounts_max => Kind::Deposit,
        kind => kind,
    };
    let from = match kind {
        Kind::SignUp => accounts,
        Kind::Exit => rng.random_range(1..accounts),
        _ => 1 + pick_account(rng, accounts - 1),
    };
    let Funds { nonce, balance } = state.funds(from).unwrap_or_default();
    let mut operation = Operation { kind, from, to: from, nonce: state.tally.requests as u32, ..Operation::default() };
    if kind.is_signed() {
        (operation.nonce, operation.fee) = (nonce, rng.random_range(0..=FEE_MAX.min(balance / FEE_UNIT_GWEI)) as u32);
    }
    operation.amount = match kind {
        Kind::Payment | Kind::Withdrawal => rng.random_range(0..=AMOUNT_MAX.min(balance - operation.fee_gwei())),
        Kind::Exit => balance,
        Kind::Deposit | Kind::SignUp => {
            let room = u128::from(TOTAL_MAX).saturating_sub(state.tally.total) as u64;
            rng.random_range(0..=room.min(BALANCE_AT_GENESIS))
        }
    };
    match kind {
        Kind::Payment => Operation { to: 1 + pick_account(rng, accounts - 1), ..operation },
        Kind::SignUp => Operation { key: keys(&[test_secret::<Fr>(from)])[0], ..operation },
        _ => operation,
    }
}
