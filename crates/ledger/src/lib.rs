//! The ledger: saved batches and their outcomes, in order, with one fenced writer.
//!
//! Any coordinator reads through a [`Ledger`]. The one that wins [`Ledger::campaign`] holds a [`Term`], and writes.
//!
//! - Ids run 1, 2, 3… with no gaps, and a batch has its id only once its whole body is saved.
//! - Each id gets one outcome, in id order. The body is deleted in the same transaction.
//! - The oldest outcomes can be pruned. Their ids and idempotency keys stay taken.
//! - Once a batch is cancelled, its outcome can only be a failure.
//! - A batch is saved under one set of keys, which stays in service until the batch has its outcome.
//! - Every write is a compare-and-set on the leader's epoch. Clocks only decide *when* a standby takes over.
//! - If the fate of a write cannot be learned, the term ends, and the next term reads the truth.
//! - A ledger that is behind what any coordinator has seen of it is halted, until it is restored.
//!
//! The logic runs over any [`store::Store`]. It uses no randomness, and only a restore reads the wall clock, so a
//! simulator can replay it. It knows nothing of proofs: bodies and outcomes are opaque bytes.
//!
//! # Example
//!
//! Become the leader, save a batch, and publish its outcome.
//!
//! ```
//! use std::sync::Arc;
//! use bytes::Bytes;
//! use tutti_ledger::store::MemoryStore;
//! use tutti_ledger::{Accepted, Ledger, NewBatch, Options, digest};
//!
//! # #[tokio::main] async fn main() -> Result<(), tutti_ledger::Error> {
//! let ledger = Ledger::new(Arc::new(MemoryStore::default()), Options::default());
//! let term = ledger.campaign("alpha", "alpha:7701").await;
//!
//! let body = Bytes::from("a batch");
//! let idempotency_key = Some("first".into());
//! let digest = digest(&body);
//! let batch = NewBatch { job: 1, idempotency_key, digest, body, accepted_at_ms: 0, link: None, key_set: 0 };
//! assert_eq!(term.accept(batch.clone()).await?, Accepted::New(1));
//! assert_eq!(term.accept(batch).await?, Accepted::Repeat(1));
//!
//! term.publish(1, "its proof".into()).await?;
//! assert_eq!(ledger.outcomes_after(0, 10).await?, [(1, "its proof".into())]);
//! # Ok(()) }
//! ```

mod backup;
mod campaign;
mod chunks;
pub mod credentials;
mod error;
pub mod etcd;
mod format;
mod high_water;
mod key_sets;
mod ledger;
mod pruning;
mod repair;
mod revocations;
mod rollback;
mod schema;
pub mod store;
mod term;
mod uploads;

pub use backup::{BackupError, Restored};
pub use error::Error;
pub use etcd::Address;
pub use format::{FORMAT_READ_MAX, FORMAT_WRITTEN};
pub use key_sets::{Alternate, KeyChange, KeySetId, KeySetRecord, KeySets};
pub use ledger::{Ledger, Options};
pub use repair::{Damage, Item};
pub use schema::{Batch, Halt, LeaderRecord, Progress, StateTransition};
pub use term::{Accepted, Cancellation, NewBatch, Term};

/// A batch's place in the order, from 1.
pub type BatchId = u64;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// The digest by which the ledger knows a body.
pub fn digest(body: &[u8]) -> Digest {
    blake3::hash(body).into()
}
