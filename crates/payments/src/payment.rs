//! Accounts, payments, and the rules that make a payment valid.

use crate::{Leaf, PaymentField, Point, Signature};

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

/// Why a payment is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Invalid {
    #[error("there is no account {index}")]
    NoAccount { index: u32 },
    #[error("nobody has signed up as account {index}, so whoever does would get the amount")]
    NoOwner { index: u32 },
    #[error("it brings in {amount}, which would take the total of {total} to 2^58, as no contract allows")]
    TotalTooLarge { amount: u64, total: u128 },
    #[error("it is a request whose `to` is not its `from`, which no contract would settle")]
    RequestForAnother,
    #[error("it is request number {number}, and the next in the contract's queue is number {expected}")]
    RequestNumber { number: u32, expected: u32 },
    #[error("it is a sign-up, and its key is neither in keys.json nor in a bridge list beside the blobs")]
    KeyUnknown,
    #[error("its record is of no kind")]
    NoRecord,
    #[error("it names account {index}, and the keys were made with --accounts-max {accounts_max}")]
    BeyondTheKeys { index: u32, accounts_max: u32 },
    #[error("its nonce is {nonce}, and the sender's is {expected}")]
    Nonce { nonce: u32, expected: u32 },
    #[error("the sender has used its last nonce")]
    NoncesUsedUp,
    #[error("it sends {amount}, and the sender's balance is {balance}")]
    Overdraft { amount: u64, balance: u64 },
    #[error("it sends {amount}, which would take the receiver's balance of {balance} past 64 bits")]
    Overflow { amount: u64, balance: u64 },
    #[error("the sender's key is not on the curve, so no signature is valid")]
    KeyOffCurve,
    #[error("the sender's key has small order, so anyone could make its signature")]
    KeyOfSmallOrder,
    #[error("its signature's S is not below the order of the subgroup")]
    SignatureUnreduced,
    #[error("its signature is not the sender's, for this payment on this chain")]
    Signature,
    #[error(transparent)]
    Unsigned(#[from] crate::parts::signature::BadSignature),
    #[error("account {index} has no key, so it cannot sign")]
    NoKey { index: u32 },
    #[error("its amount of {amount} has more than {} bits", crate::AMOUNT_BITS)]
    Amount { amount: u64 },
    #[error("its fee of {fee} has more than {} bits", crate::FEE_BITS)]
    Fee { fee: u32 },
    #[error("a request has no fee")]
    FeeOnRequest,
    #[error("it takes {amount}, and an exit must take the whole balance of {balance}")]
    PartialExit { amount: u64, balance: u64 },
    #[error("account {index} has a key already")]
    HasKey { index: u32 },
    #[error("its key is 0, which stands for no key")]
    KeyOfZero,
    #[error("account {index} would have a balance of more than {} bits", crate::AMOUNT_BITS)]
    Balance { index: u32 },
}
