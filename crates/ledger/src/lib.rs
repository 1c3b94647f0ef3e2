//! The ledger: saved batches and their outcomes, in order, with one fenced writer.
//!
//! Any coordinator reads through a [`Ledger`]. The one that wins [`Ledger::campaign`] holds a [`Term`], and writes.
//!
//! - Ids run 1, 2, 3… with no gaps, and a batch has its id only once its whole body is saved.
//! - Each id gets one outcome, in id order. The body is deleted in the same transaction.
//! - Once a batch is cancelled, its outcome can only be a failure.
//! - Every write is a compare-and-set on the leader's epoch. Clocks only decide *when* a standby takes over.
//! - If the fate of a write cannot be learned, the term ends, and the next term reads the truth.
//! - A ledger that is behind what any coordinator has seen of it is halted, until it is restored.
//!
//! The logic runs over any [`store::Store`]. It uses no randomness, and only a restore reads the wall clock, so a
//! simulator can replay it. It knows nothing of proofs: bodies and outcomes are opaque bytes.

mod backup;
mod campaign;
mod chunks;
pub mod credentials;
mod error;
pub mod etcd;
mod high_water;
mod ledger;
mod repair;
mod rollback;
mod schema;
pub mod store;
mod term;
mod uploads;

pub use backup::{BackupError, Restored};
pub use error::Error;
pub use etcd::Address;
pub use ledger::{Ledger, Options};
pub use repair::{Damage, Item};
pub use schema::{Batch, Halt, Leader, Link, Progress};
pub use term::{Accepted, Cancellation, NewBatch, Term};

/// A batch's place in the order, from 1.
pub type BatchId = u64;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// The digest by which the ledger knows a body.
pub fn digest(body: &[u8]) -> Digest {
    blake3::hash(body).into()
}
