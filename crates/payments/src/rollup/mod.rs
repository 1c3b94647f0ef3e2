//! The circuit `rollup`: payments with fees, and the four operations that cross a bridge. docs/internals/rollup-circuit.md has the argument.
//!
//! It is on BLS12-381, is always cut, and always has blobs. Two accounts share a leaf, the hash is Poseidon2, and a plain
//! slice checks all its signatures in one equation.

mod design;
mod operation;
mod operator;
mod slot;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::LazyLock;

use ark_ff::AdditiveGroup;
use tutti_circuit::BatchError;
use tutti_circuit::batch::Reader;

pub use self::operation::{FEE_UNIT_GWEI, Kind, Operation};
pub use self::operator::{Escape, TOTAL_MAX, WHOLE_BALANCE, domain_of};
use crate::clock::{Access, Clock};
use crate::parts::Fr;
use crate::parts::hash::{compress, compress_all};
use crate::parts::signature::{Signed, challenges, verify_all};
use crate::rules::Move;
use crate::{DEPTH, Invalid, Leaf, Payments, Rules};

/// The circuit `rollup`. Make its parameters with [`Params::for_rollup`](crate::Params::for_rollup).
///
/// Its public inputs are the seven of `payments` with blobs, and then the domain, the fees in gwei, and the value of the
/// bridge list at the point.
pub type Rollup = Payments<RollupRules>;

/// The rules of the circuit `rollup`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RollupRules;

impl Rules for RollupRules {
    type Field = Fr;
    type Operation = Operation;

    const KIND: &str = "rollup";
    const NOUN: &str = "operation";
    const LEAF_HEIGHT: usize = 1;
    const HAS_BRIDGE: bool = true;
    const CARRIES_DOMAIN: bool = true;
    const OPERATION_BYTES: usize = operation::BYTES;

    fn hash(left: Fr, right: Fr) -> Fr {
        compress(left, right)
    }

    fn hash_columns(left: &[Fr], right: &[Fr]) -> Vec<Fr> {
        compress_all(left, right)
    }

    fn absorb(lists: &[Vec<Fr>]) -> Vec<Fr> {
        let column = |k: usize| Vec::from_iter(lists.iter().map(|list| list[k]));
        (0..lists[0].len()).fold(vec![Fr::ZERO; lists.len()], |so_far, k| compress_all(&so_far, &column(k)))
    }

    fn empty(height: usize) -> Fr {
        static EMPTY: LazyLock<Vec<Fr>> = LazyLock::new(|| {
            let leaf = compress(compress(Fr::ZERO, Fr::ZERO), Fr::ZERO);
            std::iter::successors(Some(leaf), |&node| Some(compress(node, node))).take(DEPTH).collect()
        });
        EMPTY[height - Self::LEAF_HEIGHT]
    }

    fn accounts(operation: &Operation) -> [u32; 2] {
        [operation.from, operation.to]
    }

    fn data(operation: &Operation) -> Fr {
        operation.record().into()
    }

    fn record(operation: &Operation) -> u128 {
        operation.record()
    }

    fn debit(operation: &Operation, sender: &mut Leaf<Fr>) {
        operation.debit(sender);
    }

    fn credit(operation: &Operation, receiver: &mut Leaf<Fr>) {
        receiver.funds[operation.to as usize % 2].credit(operation.given());
    }

    fn check(operation: &Operation, sender: Option<Leaf<Fr>>, receiver: Option<Leaf<Fr>>) -> Result<(), Invalid> {
        operation.check(sender, receiver)
    }

    fn verify_all(domain: u128, operations: &[(Operation, Leaf<Fr>)]) -> Vec<Result<(), Invalid>> {
        let signed = operations.iter().filter(|(operation, _)| operation.kind.is_signed());
        let signed = Vec::from_iter(signed.map(|(operation, sender)| operation.signed(sender, domain)));
        let mut verdicts = verify_all(&signed).into_iter();
        let verdict = |(operation, _): &(Operation, _)| match operation.kind.is_signed() {
            true => Ok(verdicts.next().expect("each signature has a verdict")?),
            false => Ok(()),
        };
        operations.iter().map(verdict).collect()
    }

    fn put_operation(bytes: &mut Vec<u8>, operation: &Operation) {
        operation.put(bytes);
    }

    fn read_operation(bytes: &mut Reader) -> Result<Operation, BatchError> {
        Operation::read(bytes)
    }

    fn bridge_words(operation: &Operation) -> Option<[Fr; 2]> {
        operation.bridge_words()
    }

    fn fee(operation: &Operation) -> u64 {
        operation.fee_gwei()
    }

    fn clocks(before: Clock<Fr>, moves: &[Move<Self>], accesses: &[[Access<Fr>; 2]]) -> Vec<Clock<Fr>> {
        let challenges = challenges(&Vec::from_iter(moves.iter().map(|played| signed(played, before.domain))));
        let tick = |clock: &mut Clock<Fr>,
                    ((played, challenge), [debit, credit]): ((&Move<Self>, Fr), &[Access<Fr>; 2])| {
            *clock = Clock {
                digest: compress(compress(clock.digest, debit.new), credit.new),
                time: clock.time.wrapping_add(2),
                chain: compress(Self::pad(*clock, played.slot).chain, challenge),
                slots: played.slot + 1,
                fees: clock.fees.wrapping_add(played.operation.fee_gwei()),
                domain: clock.domain,
            };
            Some(*clock)
        };
        moves.iter().zip(challenges).zip(accesses).scan(before, tick).collect()
    }

    fn pad(clock: Clock<Fr>, slot: u64) -> Clock<Fr> {
        if slot <= clock.slots {
            return clock;
        }
        let challenge = padding(clock.domain).challenge();
        Clock {
            chain: (clock.slots..slot).fold(clock.chain, |chain, _| compress(chain, challenge)),
            slots: slot,
            ..clock
        }
    }
}

/// What a slot gives its plain slice to check.
fn signed(played: &Move<RollupRules>, domain: u128) -> Signed {
    played.operation.signed(&played.sender.unwrap_or_default(), domain)
}

/// The same for padding, whose record is zero.
fn padding(domain: u128) -> Signed {
    Signed::by_one(operation::message(0, 0, domain))
}
