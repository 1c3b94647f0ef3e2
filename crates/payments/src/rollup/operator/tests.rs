//! The packer, a worker's witness, the bare gates and a rebuild agree on which operations are valid.

use std::collections::BTreeSet;

use ark_ff::AdditiveGroup;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tutti_circuit::{Circuit, check};

use super::*;
use crate::parts::signature::Signed;
use crate::rollup::tests::DOMAIN;
use crate::rollup::tests::forger::{Accounts, Draft, Forgery, Target, key, secret};
use crate::{FEE_BITS, PackError, Packing};

/// Operations name only so many accounts, so that they often meet in a leaf.
const NAMED: u32 = 8;
const CASES: u64 = 300;
/// In one thread, the cases would take twice as long as any other test of the crate.
const THREADS: u64 = 6;

/// Some accounts have no key, or one that is no point. Some have their last nonce, and one may have nearly the whole total.
fn start(rng: &mut ChaCha8Rng) -> State<RollupRules> {
    let rich = rng.random_range(0..2 * NAMED);
    let mut account = |index| {
        let key = *[key(index), key(index), key(index), key(index), Fr::ZERO, Fr::from(2)].choose(rng).unwrap();
        let nonce = *[0, 1, 77, 78, u32::MAX - 1, u32::MAX].choose(rng).unwrap();
        let balance = if index == rich { TOTAL_MAX - 8000 } else { *[0, 1, 500, 1000].choose(rng).unwrap() };
        (if index == TREASURY { Fr::ZERO } else { key }, Funds { nonce, balance })
    };
    let leaves = (0..NAMED / 2).map(|leaf| [2 * leaf, 2 * leaf + 1].map(&mut account));
    State::of_leaves(
        leaves.map(|pair| Leaf { keys: pair.map(|it| it.0), funds: pair.map(|it| it.1) }).collect(),
        DOMAIN,
    )
}

/// An operation near the edge of some rule, and the same for the forger, which knows no rule.
fn propose(state: &State<RollupRules>, rng: &mut ChaCha8Rng) -> (Operation, Draft) {
    let (kind, from) = (*Kind::ALL.choose(rng).unwrap(), rng.random_range(0..NAMED));
    let to = if kind == Kind::Payment || rng.random_bool(0.15) { rng.random_range(0..NAMED) } else { from };
    let Funds { nonce, balance } = state.funds(from).unwrap();
    let fee = match rng.random_bool(if kind.is_signed() { 0.5 } else { 0.1 }) {
        true => *[1, 3, (1 << FEE_BITS) - 1, 1 << FEE_BITS].choose(rng).unwrap(),
        false => 0,
    };
    let (all, room) = (balance.saturating_sub(10 * u64::from(fee)), TOTAL_MAX - state.tally.total as u64);
    let amount = *[0, 1, all, all, all, all / 2, all + 1, room, room + 1, TOTAL_MAX + 1].choose(rng).unwrap();
    let new_key = *[key(from), key(from), Fr::from(2), Fr::ZERO].choose(rng).unwrap();
    let nonce = if kind.is_signed() { nonce } else { state.tally.requests as u32 };
    let mut operation = Operation { kind, from, to, amount, fee, nonce, key: new_key, ..Operation::default() };
    let mut draft = Draft { fee: fee.into(), key: new_key, ..Draft::new(kind, from, to, amount) };
    match rng.random_range(0..12) {
        _ if !kind.is_signed() => {}
        0 => draft.signer = secret(from + 1),
        1 => draft.domain ^= 1,
        // The gates take the nonce from the leaf, so to them this is a signature of another message.
        2 => {
            operation.nonce ^= 1;
            operation.signature = Signed::new(draft.signer, operation.message(DOMAIN)).signature;
            return (operation, Draft { domain: DOMAIN ^ 1, ..draft });
        }
        _ => {}
    }
    operation.signature = Signed::new(draft.signer, operation.message(draft.domain)).signature;
    (operation, draft)
}

fn for_the_forger(state: &State<RollupRules>, accounts: u32) -> Accounts {
    let leaves = (0..accounts / 2).map(|index| state.tree.leaf(index));
    let keys = leaves.clone().flat_map(|leaf| leaf.keys).collect();
    Accounts { keys, words: leaves.map(|leaf| leaf_word(leaf.funds)).collect() }
}

/// Each case is a few valid operations, and then any. Only an operator's own rules and a credit past the contract's cap
/// may stop what the gates take, and a rebuild takes even those.
#[test]
fn the_packer_and_the_gates_take_the_same_operations_and_a_rebuild_takes_them_all() {
    let verdicts: BTreeSet<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            (0..THREADS).map(|first| scope.spawn(move || compare((first..CASES).step_by(THREADS as usize)))),
        );
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let expected = "Payment Withdrawal Exit Deposit SignUp NoOwner TotalTooLarge RequestForAnother Amount Fee FeeOnRequest \
                    NoKey Nonce NoncesUsedUp Overdraft PartialExit HasKey KeyOfZero Balance Unsigned";
    assert_eq!(Vec::from_iter(expected.split(' ').filter(|&name| !verdicts.contains(name))), [""; 0], "{verdicts:?}");
}

/// Returns the names of the packer's verdicts.
fn compare(seeds: impl Iterator<Item = u64>) -> BTreeSet<String> {
    let target = Target::new(0);
    let (circuit, packing) = (&target.circuit, target.circuit.packing());
    let mut verdicts = BTreeSet::new();
    for seed in seeds {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let first = start(rng);
        let (mut state, mut operations, mut drafts) = (first.clone(), Vec::new(), Vec::new());
        let verdict = loop {
            let (operation, draft) = propose(&state, rng);
            let (is_last, mut packer) = (operations.len() + 1 == target.slots(), state.packer(Packing::default()));
            let verdict = packer.push(operation);
            if verdict.is_ok() || is_last {
                packer.seal();
                operations.push(operation);
                drafts.push(draft);
            }
            if is_last {
                break verdict
                    .map_err(|error| if let PackError::Invalid { why, .. } = error { why } else { panic!("{error}") });
            }
        };
        let case = format!("case {seed}: {verdict:?} for {operations:?}");
        let kind = operations[operations.len() - 1].kind;
        let name = |why| String::from_iter(format!("{why:?}").chars().take_while(char::is_ascii_alphabetic));
        verdicts.insert(verdict.map_or_else(name, |()| format!("{kind:?}")));

        let forgery = Forgery::new(&target, for_the_forger(&first, circuit.cut().unwrap().accounts_max()));
        let gates = (0..).zip(drafts).fold(forgery, |forgery, (slot, draft)| forgery.apply(slot, draft)).prove();
        let mut unchecked = first.clone();
        let mut packer = unchecked.packer(Packing { unchecked: true, ..packing });
        packer.extend(&operations).unwrap();
        let sealed = packer.seal();
        let is_proven = circuit.split(&sealed.bytes).is_ok_and(|split| check(circuit, &split).is_ok());

        let by_the_gates = gates.broken.is_empty();
        match verdict {
            Ok(()) => assert!(by_the_gates && is_proven && sealed.checkpoint == state.checkpoint(), "{case}"),
            Err(Invalid::NoOwner { .. } | Invalid::TotalTooLarge { .. } | Invalid::RequestForAnother) => {
                assert!(by_the_gates == is_proven && (by_the_gates || kind.is_signed()), "{case}");
            }
            Err(Invalid::Balance { .. }) => assert!(by_the_gates && !is_proven && !kind.is_signed(), "{case}"),
            Err(_) => assert!(!by_the_gates && !is_proven, "{case}"),
        }
        if by_the_gates {
            let keys = operations.iter().filter(|it| it.kind == Kind::SignUp).map(|it| it.key);
            let mut rebuilt = first.clone();
            let records = Vec::from_iter(operations.iter().map(Operation::record));
            assert_eq!(rebuilt.apply_records_with(&records, keys), Ok(()), "{case}");
            assert_eq!(rebuilt.checkpoint_words(), [2, 3].map(|k| to_word(gates.public_inputs[k])), "{case}");
            assert!(verdict.is_err() || rebuilt == state, "{case}");
        }
    }
    verdicts
}
