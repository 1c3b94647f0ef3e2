//! What sets one circuit's operations and tree apart from another's. The packer, the state and the batch format are
//! written once, over [`Rules`].

use std::fmt::Debug;

use bytes::BufMut;
use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES, to_word};

use crate::cut::memory::{self, Access, Clock};
use crate::payment::shifted;
use crate::signature::{Statement, verify_all};
use crate::{Funds, Invalid, KIND, Payment, PaymentField, Signature};

/// A leaf of the tree: `H(H(keys[0], keys[1]), word)`.
///
/// In `payments` it is one account, with its key's `x` and `y`. In `rollup` it is two accounts, each with its key's `x`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leaf<F> {
    /// Both coordinates of one key, or the `x` of two.
    pub keys: [F; 2],
    /// Those of each account. The second are zeros if the leaf has only one.
    pub funds: [Funds; 2],
}

/// `funds[0]`'s word, plus 2^128 times `funds[1]`'s.
pub(crate) fn leaf_word<F: PaymentField>(funds: [Funds; 2]) -> F {
    let [even, odd] = funds.map(|Funds { nonce, balance }| u128::from(nonce) | u128::from(balance) << 32);
    let mut number = F::BigInt::default();
    number.as_mut().copy_from_slice(&[even as u64, (even >> 64) as u64, odd as u64, (odd >> 64) as u64]);
    F::from_bigint(number).expect("a word has 224 bits")
}

/// An operation in its slot, and the leaves that it finds. `None` is no account.
#[derive(Clone, Copy, Debug)]
pub struct Move<R: Rules> {
    pub slot: u64,
    pub operation: R::Operation,
    pub sender: Option<Leaf<R::Field>>,
    /// After the debit. Its keys are zeros if only their hash is known.
    pub receiver: Option<Leaf<R::Field>>,
}

/// The operations of a circuit, and its tree.
///
/// Each [`PaymentField`] stands for the rules of `payments` over that field.
pub trait Rules: Copy + Debug + Default + Eq + Send + Sync + 'static {
    /// The field of keys and hashes.
    type Field: PaymentField;
    /// What a slot proves.
    type Operation: Copy + Debug + Default + Eq + Send + Sync + 'static;

    /// The circuit's name in recipes and in batches.
    const KIND: &str;
    /// What messages call an operation.
    const NOUN: &str;
    /// A leaf holds `2^LEAF_HEIGHT` accounts, and is that far above them.
    const LEAF_HEIGHT: usize;

    /// The hash of keys, leaves, nodes and operations.
    fn hash(left: Self::Field, right: Self::Field) -> Self::Field;
    /// [`Rules::hash`] of each pair, on all threads.
    fn hash_columns(left: &[Self::Field], right: &[Self::Field]) -> Vec<Self::Field>;
    /// The root of a tree that nothing has been written to. Its height is at least [`Rules::LEAF_HEIGHT`].
    fn empty(height: usize) -> Self::Field;

    /// The sender and the receiver.
    fn accounts(operation: &Self::Operation) -> [u32; 2];
    /// What the payments hash takes in.
    fn data(operation: &Self::Operation) -> Self::Field;
    /// What is published in blobs. It is never zero.
    fn record(operation: &Self::Operation) -> u128;
    /// Changes the sender's leaf. It saturates, so that an invalid operation that is packed anyway has an outcome.
    fn debit(operation: &Self::Operation, sender: &mut Leaf<Self::Field>);
    /// Changes the funds of the receiver's leaf. It saturates too.
    fn credit(operation: &Self::Operation, receiver: &mut Leaf<Self::Field>);
    /// Applies each of the circuit's rules but the signature's. The receiver's leaf may be from before the debit or after.
    fn check(
        operation: &Self::Operation,
        sender: Option<Leaf<Self::Field>>,
        receiver: Option<Leaf<Self::Field>>,
    ) -> Result<(), Invalid>;
    /// Checks each operation's signature, given its sender's leaf, on all threads. In `payments` the domain is the chain id.
    fn verify_all(domain: u128, signed: &[(Self::Operation, Leaf<Self::Field>)]) -> Vec<Result<(), Invalid>>;

    /// The leaf that holds an account.
    fn leaf_of(account: u32) -> u32 {
        account >> Self::LEAF_HEIGHT
    }

    /// Whether a batch gives its domain, and its slots carry that, the fees and the signatures' chain.
    #[doc(hidden)]
    const CARRIES_DOMAIN: bool;
    /// How long an operation is in a batch.
    #[doc(hidden)]
    const OPERATION_BYTES: usize;
    #[doc(hidden)]
    fn put_operation(bytes: &mut Vec<u8>, operation: &Self::Operation);
    #[doc(hidden)]
    fn read_operation(bytes: &mut Reader) -> Result<Self::Operation, BatchError>;
    /// An operation's two words in the bridge list, if it has any. The first is its record.
    #[doc(hidden)]
    fn bridge_words(_: &Self::Operation) -> Option<[Self::Field; 2]> {
        None
    }
    /// What an operation adds to its batch's fees.
    #[doc(hidden)]
    fn fee(_: &Self::Operation) -> u64 {
        0
    }
    /// The clock after each move, given the accesses of each.
    #[doc(hidden)]
    fn clocks(
        before: Clock<Self::Field>,
        moves: &[Move<Self>],
        accesses: &[[Access<Self::Field>; 2]],
    ) -> Vec<Clock<Self::Field>>;
    /// The clock before a later slot, with only padding between.
    #[doc(hidden)]
    fn pad(clock: Clock<Self::Field>, _slot: u64) -> Clock<Self::Field> {
        clock
    }
}

impl<F: PaymentField> Rules for F {
    type Field = F;
    type Operation = Payment<F>;

    const KIND: &str = KIND;
    const NOUN: &str = "payment";
    const LEAF_HEIGHT: usize = 0;
    const CARRIES_DOMAIN: bool = false;
    const OPERATION_BYTES: usize = 20 + 3 * WORD_BYTES;

    fn hash(left: F, right: F) -> F {
        crate::field::hash(left, right)
    }

    fn hash_columns(left: &[F], right: &[F]) -> Vec<F> {
        F::constants().poseidon2.hash_columns(&[left, right])
    }

    fn empty(height: usize) -> F {
        F::constants().empty[height]
    }

    fn accounts(payment: &Payment<F>) -> [u32; 2] {
        [payment.from, payment.to]
    }

    fn data(payment: &Payment<F>) -> F {
        payment.data()
    }

    fn record(payment: &Payment<F>) -> u128 {
        payment.record()
    }

    fn debit(payment: &Payment<F>, sender: &mut Leaf<F>) {
        sender.funds[0].debit(payment.amount);
    }

    fn credit(payment: &Payment<F>, receiver: &mut Leaf<F>) {
        receiver.funds[0].credit(payment.amount);
    }

    fn check(payment: &Payment<F>, sender: Option<Leaf<F>>, receiver: Option<Leaf<F>>) -> Result<(), Invalid> {
        payment.check_funds(sender.map(|leaf| leaf.funds[0]), receiver.map(|leaf| leaf.funds[0]))
    }

    fn verify_all(chain_id: u128, signed: &[(Payment<F>, Leaf<F>)]) -> Vec<Result<(), Invalid>> {
        let statement = |(payment, sender): &(Payment<F>, Leaf<F>)| {
            (Statement { key: sender.keys, message: payment.message(chain_id as u64) }, payment.signature)
        };
        verify_all(&Vec::from_iter(signed.iter().map(statement)))
    }

    fn put_operation(bytes: &mut Vec<u8>, payment: &Payment<F>) {
        let &Payment { from, to, amount, nonce, signature: Signature { r8: [x, y], s } } = payment;
        bytes.put_u32(from);
        bytes.put_u32(to);
        bytes.put_u64(amount);
        bytes.put_u32(nonce);
        bytes.put_slice([x, y, s].map(to_word).as_flattened());
    }

    fn read_operation(bytes: &mut Reader) -> Result<Payment<F>, BatchError> {
        let (from, to, amount, nonce) = (bytes.u32()?, bytes.u32()?, bytes.u64()?, bytes.u32()?);
        let signature = Signature { r8: [bytes.scalar()?, bytes.scalar()?], s: bytes.scalar()? };
        Ok(Payment { from, to, amount, nonce, signature })
    }

    fn clocks(before: Clock<F>, moves: &[Move<F>], accesses: &[[Access<F>; 2]]) -> Vec<Clock<F>> {
        let real = shifted::<F>(1, memory::REAL_SHIFT);
        let rows = moves.iter().zip(accesses).map(|(Move { operation, .. }, [debit, credit])| {
            let gaps = u64::from(debit.gap) | u64::from(credit.gap) << memory::TIME_BITS_MAX;
            let data = operation.data() + shifted::<F>(gaps, memory::GAPS_SHIFT) + real;
            [data, debit.old, debit.new, credit.old, credit.new]
        });
        let tick = |clock: &mut Clock<F>, of_payment| {
            clock.digest = crate::field::hash(clock.digest, of_payment);
            clock.time = clock.time.wrapping_add(2);
            Some(*clock)
        };
        memory::hash_rows(&Vec::from_iter(rows)).into_iter().scan(before, tick).collect()
    }
}
