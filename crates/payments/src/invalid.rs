//! Why an operation, or a signature, is refused.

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
    Unsigned(#[from] BadSignature),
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

/// Why a signature is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSignature {
    /// The key is 0.
    #[error("the signer has no key")]
    NoKey,
    /// No point of the subgroup has the key as its `x`.
    #[error("the signer's key is not in the curve's subgroup, so no signature is valid")]
    Key,
    /// `S` is `L` or more.
    #[error("the signature's S is not below the order of the subgroup")]
    Unreduced,
    /// The equation does not hold, or `R8` is the identity.
    #[error("the signature is not the signer's, for this message")]
    Wrong,
}
