//! A batch, from its id to its outcome.

use serde::{Deserialize, Deserializer, Serialize};

use crate::Stats;

/// The answer to a submit or a cancel, once it is on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Acknowledgement {
    /// The batch's place in the order. Ids run 1, 2, 3… with no gaps.
    pub batch_id: u64,
    /// The id that this Idempotency-Key had until a restore lost that batch. That id may have a proof too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_batch_id: Option<u64>,
}

/// A batch as the cluster reports it. Once it is published, its JSON has the fields of a receipt, among others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Batch {
    /// The batch's place in the order.
    pub batch_id: u64,
    /// How far it has got.
    #[serde(flatten)]
    pub state: State,
    /// The kind of failure, if it has failed. This is absent if it is `lost`, and from outcomes that were stored without one.
    #[serde(default, deserialize_with = "if_readable", skip_serializing_if = "Option::is_none")]
    pub code: Option<FailureCode>,
    /// True if a restore of the ledger has lost this batch, or what became of it. Its state is then `failed`, but it may
    /// have been proven, and a receipt that was published for it is still valid. Otherwise this is absent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost: bool,
    /// True while a batch that may rewind the chain has no outcome. Its proof can leave earlier proofs on an abandoned
    /// branch, so settle none until then. Otherwise this is absent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rewinds: bool,
    /// True while a batch that is cancelled waits for its turn to fail. Otherwise this is absent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancelled: bool,
    /// The verifying key that its outcome is for, as 0x and the hex of keccak256("tutti/v1/key" ‖ key). It is absent
    /// until there is an outcome, and for a batch that a restore has lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// What its outcome cost.
    #[serde(default, deserialize_with = "if_readable", skip_serializing_if = "Option::is_none")]
    pub stats: Option<Stats>,
}

impl Batch {
    /// Its receipt, if it is published.
    pub fn into_receipt(self) -> Option<Receipt> {
        match self.state {
            State::Published { public_inputs, proof } => {
                Some(Receipt { batch_id: self.batch_id, public_inputs, proof })
            }
            State::Accepted | State::Proving | State::Failed { .. } => None,
        }
    }
}

/// All that a verifier needs besides the key, and all that may be shown to someone who must not learn the witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Receipt {
    /// The batch's place in the order.
    pub batch_id: u64,
    /// The statement's words, each as 0x and lower-case hex.
    pub public_inputs: Vec<String>,
    /// The proof, as 0x and lower-case hex.
    pub proof: String,
}

/// How far a batch has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum State {
    /// Saved, and waiting its turn.
    Accepted,
    /// The oldest batch without an outcome. Workers that have done their part in it may already be on the next.
    Proving,
    /// Proven. This is an outcome, and never changes.
    Published {
        /// The statement's words, each as 0x and lower-case hex.
        public_inputs: Vec<String>,
        /// The proof, as 0x and lower-case hex.
        proof: String,
    },
    /// It has no proof, and its `code` says why. This is an outcome, and never changes.
    Failed {
        /// Why, for people. It names the slice and the payment or constraint, or the batch of the last proof.
        reason: String,
    },
}

/// The kind of a failure. A later release may add kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum FailureCode {
    /// The circuit refuses the batch, or a constraint is broken. The same batch would fail again.
    Invalid,
    /// The circuit's code crashed on the batch, on the leader and on workers. The batch may be valid: mend the circuit, and
    /// submit it again.
    CircuitCrashed,
    /// The circuit's code passed the coordinators' limit of time or memory. The batch may be valid: raise the limit that
    /// the reason names, and submit it again.
    OverLimit,
    /// It does not start where the last proof ended.
    BrokenChain,
    /// Somebody cancelled it.
    Cancelled,
    /// The cluster lost every copy of its body. Submit it again.
    BodyLost,
    /// Its keys are unsound, so the cluster proves nothing with them. Submit it again under new keys.
    UnsoundKeys,
}

impl State {
    /// Whether this is an outcome, which never changes.
    pub fn is_final(&self) -> bool {
        matches!(self, State::Published { .. } | State::Failed { .. })
    }
}

/// An outcome stays in the ledger as its release wrote it. Statistics or a code that another release cannot read must not
/// keep a client from the outcome beside them.
fn if_readable<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    Ok(T::deserialize(serde_json::Value::deserialize(deserializer)?).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_of_another_release_can_be_read() {
        let read = |stats: &str| {
            let json = format!(r#"{{"batch_id": 1, "state": "failed", "reason": "no", "new": 1, "stats": {stats}}}"#);
            serde_json::from_str::<Batch>(&json).unwrap().stats.map(|stats| stats.total_ms)
        };
        assert_eq!(read(r#"{"total_ms": 7, "newer": true}"#), Some(7));
        assert_eq!(read(r#"{"total_ms": 7, "work": null}"#), None);
    }

    #[test]
    fn a_failure_can_be_read_with_no_code_and_with_an_unknown_one() {
        let read = |code: &str| {
            let json = format!(r#"{{"batch_id": 1, "state": "failed", "reason": "no"{code}}}"#);
            serde_json::from_str::<Batch>(&json).unwrap().code
        };
        assert_eq!(read(r#", "code": "circuit_crashed""#), Some(FailureCode::CircuitCrashed));
        assert_eq!([read(""), read(r#", "code": "newer""#)], [None; 2]);
    }
}
