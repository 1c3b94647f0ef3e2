//! What a worker with a join token and a coordinator say to each other.
//!
//! ```text
//! first connection    ALPN tutti-join/1     only the coordinator has a certificate    JoinRequest, then JoinAnswer
//! second connection   ALPN tutti-joined/1   the worker shows its new certificate      a link like any other
//! ```
//!
//! The first connection agrees on no protocol version, so a change to its messages needs another name in ALPN.

use serde::{Deserialize, Serialize};

use crate::credentials::{JoinToken, PublicKey};

pub(crate) const ALPN_JOIN: &[u8] = b"tutti-join/1";
pub(crate) const ALPN_JOINED: &[u8] = b"tutti-joined/1";
/// The largest frame before a worker is accepted. The worker may be revoked, and may have a whole lobby of connections,
/// so it must cost no more than a stranger.
pub(crate) const GREETING_BYTES_MAX: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct JoinRequest {
    pub token: JoinToken,
    pub label: String,
    pub public_key: PublicKey,
}

/// A certificate, as PEM.
pub(crate) type JoinAnswer = Result<String, Refusal>;

/// Why a coordinator will not have a worker.
#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub(crate) enum Refusal {
    #[error(
        "the join token with the id {0} is not in this coordinator's coordinator/join-tokens: the token is wrong or \
         withdrawn, or that file has yet to be copied there"
    )]
    UnknownToken(String),
    #[error("the join token with the id {0} is withdrawn for good; put another in --join-token-file")]
    WithdrawnToken(String),
    #[error("worker {0} is revoked for good; give the machine another name, by a certificate or a join token")]
    Revoked(String),
    #[error("{0}")]
    BadName(String),
    #[error(
        "the join token with the id {0} has {1} links here already; if those are yours, raise the coordinator's --workers or \
         its limit on open files, and otherwise withdraw the token"
    )]
    TooManyLinks(String, usize),
}
