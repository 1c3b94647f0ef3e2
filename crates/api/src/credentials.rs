//! The state of the cluster's certificates.

use serde::{Deserialize, Serialize};

/// The cluster's certificates, as the leader sees them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Credentials {
    /// When the first of the trusted authorities expires, with all its certificates, in seconds since 1970.
    pub expires_at: i64,
    /// Whether both an old and a new authority are trusted.
    pub rotating: bool,
    /// The workers that connected with a certificate of the old authority. Finishing the rotation would shut them out.
    pub workers_on_old_authority: Vec<String>,
    /// The names of the workers that are revoked.
    pub revoked: Vec<String>,
}

/// A worker's name is revoked, for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Revoked {
    /// The name.
    pub revoked: String,
    /// Whether a worker of that name was connected to the leader. If one should have been, check the spelling.
    pub was_connected: bool,
}
