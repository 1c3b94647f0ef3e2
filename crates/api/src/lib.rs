//! The JSON bodies of a Tutti cluster's HTTP API, as plain data.
//!
//! The coordinator writes these types and the client reads them. The schemas in docs/openapi.yaml are generated from
//! them, comments included, and a test fails when the two differ. This crate knows nothing of sockets or proofs.
//!
//! ```
//! use tutti_api::{Batch, State};
//!
//! let batch: Batch = serde_json::from_str(r#"{"batch_id": 7, "state": "failed", "reason": "it was cancelled"}"#)?;
//! assert!(batch.state.is_final());
//! assert_eq!(batch.state, State::Failed { reason: "it was cancelled".into() });
//! # Ok::<(), serde_json::Error>(())
//! ```
//!
//! # Changing a type
//! A client may be of another release than the coordinator that answers it, and outcomes stay in the ledger for years.
//! So readers ignore fields that they do not know, and a new field is an `Option` or has `#[serde(default)]`.
//! After a change, `UPDATE_OPENAPI=1 cargo test -p tutti-api` writes the schemas again.

mod batch;
mod cluster;
mod content_digest;
mod credentials;
mod keys;
#[cfg(test)]
mod openapi;
mod problem;
mod queue;
mod resuming;
mod rewind;
mod stats;
mod status;
mod timeline;

pub use batch::*;
pub use cluster::*;
pub use content_digest::*;
pub use credentials::*;
pub use keys::*;
pub use problem::*;
pub use queue::*;
pub use resuming::*;
pub use rewind::*;
pub use stats::*;
pub use status::*;
pub use timeline::*;

/// The header with which a change is made only if no other has come before it. docs/openapi.yaml describes it.
pub const TICKET_HEADER: &str = "tutti-ticket";

/// The header with a ledger's id. Every answer under `/v1` has it, and a request that has it is answered by no other ledger.
pub const LEDGER_HEADER: &str = "tutti-ledger";
