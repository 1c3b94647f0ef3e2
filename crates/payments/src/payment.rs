//! Accounts, payments, and the rules that make a payment valid.

use tutti_circuit::batch::Word;

use crate::{Invalid, PaymentField, Point, Signature};

/// A signed payment. Accounts are named by their place in the tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Payment<F> {
    /// The sender.
    pub from: u32,
    /// The receiver, who may be the sender.
    pub to: u32,
    /// How much. It may be zero.
    pub amount: u64,
    /// The sender's nonce before this payment.
    pub nonce: u32,
    /// The sender's signature.
    pub signature: Signature<F>,
}

impl<F: PaymentField> Payment<F> {
    /// `from + 2^32·to + 2^64·amount + 2^128·nonce`: what the payments hash takes in.
    pub fn data(&self) -> F {
        let low = u128::from(self.from) | u128::from(self.to) << 32 | u128::from(self.amount) << 64;
        F::from(low) + shifted::<F>(self.nonce.into(), 128)
    }

    /// What the sender signs.
    pub fn message(&self, chain_id: u64) -> F {
        self.data() + domain::<F>(chain_id)
    }

    /// Applies every rule but the signature's to the funds from before the payment. `None` is no account.
    pub(crate) fn check_funds(&self, sender: Option<Funds>, receiver: Option<Funds>) -> Result<(), Invalid> {
        let &Payment { from, to, amount, nonce, .. } = self;
        let sender = sender.ok_or(Invalid::NoAccount { index: from })?;
        let receiver = receiver.ok_or(Invalid::NoAccount { index: to })?;
        if nonce != sender.nonce {
            Err(Invalid::Nonce { nonce, expected: sender.nonce })
        } else if nonce == u32::MAX {
            Err(Invalid::NoncesUsedUp)
        } else if amount > sender.balance {
            Err(Invalid::Overdraft { amount, balance: sender.balance })
        } else if from != to && receiver.balance.checked_add(amount).is_none() {
            Err(Invalid::Overflow { amount, balance: receiver.balance })
        } else {
            Ok(())
        }
    }
}

/// `2^160·chain_id + 2^224`: added to a payment's data, it says which chain and what kind of message is signed.
pub(crate) fn domain<F: PaymentField>(chain_id: u64) -> F {
    shifted::<F>(chain_id, 160) + shifted::<F>(1, 224)
}

/// `value·2^bits`, which must be in the field.
pub(crate) fn shifted<F: PaymentField>(value: u64, bits: u32) -> F {
    F::from_bigint(F::BigInt::from(value) << bits).expect("the number is below the modulus")
}

/// An account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account<F> {
    /// Its owner's public key. If that is no valid key, the account can receive but never spend.
    pub key: Point<F>,
    /// What it holds.
    pub funds: Funds,
}

impl<F: Copy> Account<F> {
    /// Its leaf in the tree of `payments`.
    pub(crate) fn leaf(&self) -> Leaf<F> {
        Leaf { keys: self.key, funds: [self.funds, Funds::default()] }
    }
}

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

/// The part of an account that payments change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Funds {
    /// How many payments it has sent.
    pub nonce: u32,
    /// Its balance.
    pub balance: u64,
}

impl Funds {
    /// `nonce + 2^32·balance`.
    pub(crate) fn word<F: PaymentField>(self) -> F {
        F::from(u128::from(self.nonce) | u128::from(self.balance) << 32)
    }

    /// Saturates, as does [`Funds::credit`], so that an invalid payment that is packed anyway has an outcome, and the
    /// payments after it are not blamed for it.
    pub(crate) fn debit(&mut self, amount: u64) {
        *self = Funds { nonce: self.nonce.saturating_add(1), balance: self.balance.saturating_sub(amount) };
    }

    pub(crate) fn credit(&mut self, amount: u64) {
        self.balance = self.balance.saturating_add(amount);
    }
}

/// All that passes from one payment to the next. A batch's public inputs are its first checkpoint and its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint<F> {
    /// The root of the tree of accounts.
    pub root: F,
    /// A running hash of every payment since genesis, where it is zero.
    pub payments_hash: F,
}

/// A root and a payments hash, as a receipt's public inputs have them.
pub type CheckpointWords = [Word; 2];
