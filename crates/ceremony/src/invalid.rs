//! Why some bytes of a ceremony are no good.

use tutti_kernels::BadPoint;
use tutti_verifier::Rejected;

use crate::Hash;

/// The check of CEREMONY.md that some bytes fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Invalid {
    #[error("it is no ordinary file")]
    NoFile,
    #[error("it has {actual} bytes, not {expected}")]
    Length { expected: usize, actual: u64 },
    #[error(transparent)]
    Encoding(#[from] Rejected),
    #[error(transparent)]
    Point(#[from] BadPoint),
    #[error("it is on another curve, or on none that is known")]
    Curve,
    #[error("a slice has fewer than 4 rows")]
    TooFewRows,

    #[error("a secret is zero")]
    SecretIsZero,
    #[error("a secret is one")]
    SecretIsOne,
    #[error("a contributor does not know its secrets")]
    UnknownSecrets,
    #[error("a secret or a nonce is used twice")]
    UsedTwice,
    #[error("the chain was rewritten, or another contribution came first")]
    Rewritten,
    #[error("the chain did not grow by one record")]
    NotOneRecord,
    #[error("it has a table that no record belongs to, so it is unfinished or was cut short")]
    CutShort,

    #[error("nobody has contributed")]
    NoContribution,
    #[error("the table is not the chain's")]
    WrongTable,
    #[error("it changed after it was checked")]
    Changed,
    #[error("the G2 points are not the chain's")]
    WrongG2,
    #[error("the second G2 point is no square")]
    NoSquare,
    #[error("the table does not begin with the generator")]
    NoGenerator,
    #[error("a strip does not step by tau_x")]
    StepInX,
    #[error("the strips do not step by tau_y")]
    StepInY,
    #[error("the slices' weights are wrong")]
    WrongWeights,
    #[error("slice {0}'s key comes out wrong; run `tutti ceremony check`, and if that passes, this command again")]
    WrongSliceKey(u32),

    #[error("the trusted contribution {0} is not in the chain")]
    Untrusted(Hash),
    #[error("the key has another shape than the circuit: its rows, slices or count of public inputs differ")]
    WrongShape,
    #[error(
        "the circuit's sizes number {sizes}, and its verifying keys {keys}; check --sizes, and trust none of the keys"
    )]
    WrongKeyCount { keys: usize, sizes: usize },
    #[error("the key is not this circuit's")]
    WrongCircuit,
}

impl Invalid {
    /// This, unless the check holds.
    pub(crate) fn unless(self, holds: bool) -> Result<(), Invalid> {
        if holds { Ok(()) } else { Err(self) }
    }
}
