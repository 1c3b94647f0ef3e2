//! The operator's side of `rollup`.

mod json;
#[cfg(test)]
mod tests;
mod traffic;

use ark_bls12_381::Fr;
use ark_ff::Zero;
use rand_chacha::ChaCha8Rng;
use serde::Deserializer;
use sha3::{Digest, Keccak256};
use tutti_circuit::batch::{Word, from_word, to_word};

use crate::payment::leaf_word;
use crate::rules::Rules;
use crate::state::side;
use crate::{
    AMOUNT_BITS, DEPTH, DOMAIN_BITS, Flaw, Funds, Invalid, Kind, Leaf, Operation, Overlay, Packable, RollupRules,
    State, Tally,
};

/// The most gwei that all accounts may hold together. No credit can then overflow.
pub const TOTAL_MAX: u64 = (1 << AMOUNT_BITS) - 1;
/// As an exit's amount, this has the packer put in whatever the account then holds.
pub const WHOLE_BALANCE: u64 = u64::MAX;
/// It has no key, and its owner is the contract's business.
const TREASURY: u32 = 0;

/// What signatures for this contract must name: `keccak256(abi.encode(chain id, contract)) mod 2^95`.
pub fn domain_of(chain_id: u64, contract: [u8; 20]) -> u128 {
    let hash: Word = Keccak256::digest([&[0; 24][..], &chain_id.to_be_bytes(), &[0; 12], &contract].concat()).into();
    u128::from_be_bytes(hash.as_chunks().0[1]) % (1 << DOMAIN_BITS)
}

/// What the contract's `escape` takes for one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Escape {
    /// The account's key, or 0.
    pub key: Word,
    /// Its nonce and its balance.
    pub funds: Funds,
    /// The hash of its leaf's two keys.
    pub keys_hash: Word,
    /// The funds of its leaf's two accounts.
    pub words: Word,
    /// The siblings of its leaf and of each node above, from the bottom.
    pub path: Vec<Word>,
}

impl State<RollupRules> {
    /// The state at which a contract starts, with no keys and no funds.
    pub fn empty(domain: u128) -> Self {
        Self::of_leaves(Vec::new(), domain)
    }

    /// `None` if the index is beyond the tree.
    pub fn escape(&self, account: u32) -> Option<Escape> {
        let (Leaf { keys, funds }, side) = (self.leaf_of(account)?, side::<RollupRules>(account));
        let sibling = |height| to_word(self.tree.node((height, (account >> height) ^ 1)));
        Some(Escape {
            key: to_word(keys[side]),
            funds: funds[side],
            keys_hash: to_word(RollupRules::hash(keys[0], keys[1])),
            words: to_word(leaf_word::<Fr>(funds)),
            path: (RollupRules::LEAF_HEIGHT..DEPTH).map(sibling).collect(),
        })
    }
}

impl Overlay<RollupRules> {
    /// An account's key, which is 0 until it has signed up, and its funds. `None` if the index is beyond the tree.
    pub fn account(&self, index: u32) -> Option<(Fr, Funds)> {
        let (Leaf { keys, funds }, side) = (self.leaf(index)?, side::<RollupRules>(index));
        Some((keys[side], funds[side]))
    }
}

impl Operation {
    /// The request with this number in the contract's queue, given its record there, and its account's key there.
    /// `None` if those are no request's.
    pub fn of_request(number: u64, record: u128, key: &Word) -> Option<Self> {
        let request = Operation { nonce: number as u32, ..Operation::of_record(record)? };
        match request.kind {
            Kind::Payment | Kind::Withdrawal => None,
            Kind::Exit => Some(Operation { amount: WHOLE_BALANCE, ..request }),
            Kind::Deposit => Some(request),
            Kind::SignUp => Some(Operation { key: from_word(key)?, ..request }),
        }
    }
}

impl Packable for RollupRules {
    fn to_json_line(operation: &Operation) -> String {
        json::line(operation)
    }

    fn from_json<'de, D: Deserializer<'de>>(json: D) -> Result<Operation, D::Error> {
        json::read(json)
    }

    fn nonce(operation: &Operation) -> Option<u32> {
        operation.kind.is_signed().then_some(operation.nonce)
    }

    fn complete(operation: Operation, state: &Overlay<Self>) -> Operation {
        match operation {
            Operation { kind: Kind::Exit, amount: WHOLE_BALANCE, from, .. } => {
                Operation { amount: state.funds(from).unwrap_or_default().balance, ..operation }
            }
            _ => operation,
        }
    }

    /// A request's nonce, which the circuit ignores, must be the low 32 bits of its number in the contract's queue.
    fn admit(operation: &Operation, state: &Overlay<Self>) -> Result<(), Invalid> {
        let &Operation { kind, from, to, amount, nonce, .. } = operation;
        let has_no_key = || state.leaf(to).is_none_or(|leaf| leaf.keys[side::<Self>(to)].is_zero());
        let (total, expected) = (state.tally.total, state.tally.requests as u32);
        match kind {
            Kind::Payment if to != TREASURY && has_no_key() => Err(Invalid::NoOwner { index: to }),
            _ if !kind.is_signed() && to != from => Err(Invalid::RequestForAnother),
            _ if !kind.is_signed() && nonce != expected => Err(Invalid::RequestNumber { number: nonce, expected }),
            Kind::Deposit | Kind::SignUp if total + u128::from(amount) > TOTAL_MAX.into() => {
                Err(Invalid::TotalTooLarge { amount, total })
            }
            _ => Ok(()),
        }
    }

    fn tally(leaves: &[Leaf<Fr>]) -> Tally {
        let keys = leaves.iter().flat_map(|leaf| leaf.keys);
        let last = (0..).zip(keys).filter(|(_, key)| !key.is_zero()).last().map_or(TREASURY, |(index, _)| index);
        let total = leaves.iter().flat_map(|leaf| leaf.funds).map(|funds| u128::from(funds.balance)).sum();
        Tally { accounts: last + 1, total, requests: 0 }
    }

    fn count(operation @ &Operation { kind, from, amount, .. }: &Operation, tally: &mut Tally) {
        let (amount, fee) = (u128::from(amount), u128::from(Self::fee(operation)));
        tally.total = match kind {
            Kind::Payment => tally.total.saturating_sub(fee),
            Kind::Withdrawal | Kind::Exit => tally.total.saturating_sub(amount + fee),
            Kind::Deposit | Kind::SignUp => tally.total + amount,
        };
        tally.requests += u64::from(!kind.is_signed());
        if kind == Kind::SignUp {
            tally.accounts = tally.accounts.max(from.saturating_add(1));
        }
    }

    fn is_record(record: u128) -> bool {
        Operation::of_record(record).is_some()
    }

    fn of_record(
        record: u128,
        state: &Overlay<Self>,
        keys: &mut dyn Iterator<Item = Fr>,
    ) -> Result<Operation, Invalid> {
        let mut operation = Operation::of_record(record).ok_or(Invalid::NoRecord)?;
        if operation.kind.is_signed() {
            operation.nonce = state.funds(operation.from).unwrap_or_default().nonce;
        } else if operation.kind == Kind::SignUp {
            operation.key = keys.next().ok_or(Invalid::KeyUnknown)?;
        }
        Ok(operation)
    }

    fn test_leaves(accounts: u32) -> Vec<Leaf<Fr>> {
        traffic::leaves(accounts)
    }

    fn make_up(
        state: Overlay<Self>,
        rng: &mut ChaCha8Rng,
        count: u32,
        accounts_max: u32,
        flaw: Option<(u32, Flaw)>,
    ) -> Vec<Operation> {
        traffic::make_up(state, rng, count, accounts_max, flaw)
    }
}
