//! Errors.

use serde::{Deserialize, Serialize};

/// The detail of the one 400 that is no fault of its request, as when a proxy has cut the body short.
pub const UPLOAD_BROKE_OFF: &str = "batch not saved: the upload broke off; send it again";
/// How the 404 for an id that has not been given out begins. Clients tell it from a gateway's by these words.
pub const NO_SUCH_BATCH: &str = "no batch has id";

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
    /// The queue's last id, if the request named an id that does not fit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_accepted: Option<u64>,
    /// The batch of the chain's last proof, if that does not end at the state which `rewind-from` named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_proof: Option<u64>,
}
