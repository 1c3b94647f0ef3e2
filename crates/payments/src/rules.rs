//! What sets one circuit's operations and tree apart from another's. The packer, the state and the batch format are
//! written once, over [`Rules`].

use std::fmt::Debug;

use bytes::BufMut;
use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES, to_word};

use crate::clock::{self, Access, Clock};
use crate::payment::shifted;
use crate::signature::{Statement, verify_all};
use crate::{Invalid, KIND, Leaf, Payment, PaymentField, Signature};

/// How many words each hash of [`absorb`] takes, beside the hash before it.
pub(crate) const WORDS_PER_HASH: usize = 4;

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
    /// Whether a contract's requests can change the keys and the total.
    const HAS_BRIDGE: bool;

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
    /// The hash of each list of words. The lists have one length, which the circuit fixes, and is not zero.
    #[doc(hidden)]
    fn absorb(lists: &[Vec<Self::Field>]) -> Vec<Self::Field>;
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
    const HAS_BRIDGE: bool = false;
    const CARRIES_DOMAIN: bool = false;
    const OPERATION_BYTES: usize = 20 + 3 * WORD_BYTES;

    fn hash(left: F, right: F) -> F {
        crate::field::hash(left, right)
    }

    fn hash_columns(left: &[F], right: &[F]) -> Vec<F> {
        F::constants().poseidon2.hash_columns(&[left, right])
    }

    fn absorb(lists: &[Vec<F>]) -> Vec<F> {
        (0..lists[0].len()).step_by(WORDS_PER_HASH).fold(vec![F::ZERO; lists.len()], |so_far, start| {
            let row = |(list, so_far): (&Vec<F>, F)| {
                let word = |k| list.get(start + k).copied().unwrap_or(F::ZERO);
                [so_far, word(0), word(1), word(2), word(3)]
            };
            clock::hash_rows(&Vec::from_iter(lists.iter().zip(so_far).map(row)))
        })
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
        let real = shifted::<F>(1, clock::REAL_SHIFT);
        let rows = moves.iter().zip(accesses).map(|(Move { operation, .. }, [debit, credit])| {
            let gaps = u64::from(debit.gap) | u64::from(credit.gap) << clock::TIME_BITS_MAX;
            let data = operation.data() + shifted::<F>(gaps, clock::GAPS_SHIFT) + real;
            [data, debit.old, debit.new, credit.old, credit.new]
        });
        let tick = |clock: &mut Clock<F>, of_payment| {
            clock.digest = crate::field::hash(clock.digest, of_payment);
            clock.time = clock.time.wrapping_add(2);
            Some(*clock)
        };
        clock::hash_rows(&Vec::from_iter(rows)).into_iter().scan(before, tick).collect()
    }
}
