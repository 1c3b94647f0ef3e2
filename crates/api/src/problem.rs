//! Errors.

use serde::{Deserialize, Serialize};

/// The `source` of every problem that a coordinator states.
pub const PROBLEM_SOURCE: &str = "tutti";

/// The body of every error: a problem document, as RFC 9457 defines one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Problem {
    /// Always `about:blank`, which means that the HTTP status says what kind of problem it is.
    #[serde(rename = "type", default)]
    pub kind: String,
    /// The name of the HTTP status.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What is wrong, and what to do.
    pub detail: String,
    /// Always `tutti`. An error without it is a gateway's, and says nothing of the request, which may have got through.
    #[serde(default)]
    pub source: String,
    /// The queue's last id, if the request named an id that does not fit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_accepted: Option<u64>,
    /// The batch of the chain's last proof, if that does not end at the state which `rewind-from` named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_proof: Option<u64>,
}
