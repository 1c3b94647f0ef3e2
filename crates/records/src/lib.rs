//! What the ledger records, and the pure rules by which its state changes.
//!
//! The leader turns each [`Request`] into [`Edit`]s with [`decide()`], which holds every condition. Every coordinator then
//! follows the log with [`apply()`], which decides nothing. The [`State`] is small: outcomes and idempotency keys stay in
//! the log, where an index finds them by their [`Subject`], and reach this crate as [`Earlier`].
//!
//! - Each queue has its own ids, outcomes, idempotency keys, sets of keys and chains. What follows holds within each.
//! - Ids run 1, 2, 3… with no gaps. Each gets one outcome, in id order.
//! - Once a batch is cancelled, it can have no proof.
//! - A proof is published only if its batch keeps its chain.
//! - A batch is saved under one set of keys, which stays in service until the batch has its outcome.
//! - Only a restore makes an id lost. A lost id can turn into its proof, and into nothing else.
//! - An upload that a state condemns is condemned by every later state.
//!
//! The crate knows no disk, network, clock or randomness, and nothing of proofs: an outcome is opaque bytes.
//!
//! # Example
//!
//! Add a queue, and see what the scheduler would hear.
//!
//! ```
//! use tutti_records::{Change, Earlier, QueueChange, Request, State, apply, decide};
//!
//! let mut state = State::default();
//! let change = QueueChange::Add { settings: Default::default(), keys: Default::default() };
//! let (edits, reply) = decide(&state, &Earlier::default(), Request::Queue { queue: "payments".into(), change });
//! assert_eq!(&*reply.queue()?.name, "payments");
//! assert!(matches!(apply(&mut state, &edits[0])[..], [Change::Queue { last_accepted: 0, .. }]));
//! # Ok::<(), tutti_records::Refusal>(())
//! ```

mod apply;
mod batch;
mod change;
mod checksums;
mod conditions;
mod decide;
mod earlier;
mod edit;
mod key_sets;
mod last_ids;
mod load;
mod queue;
mod queues;
mod request;
mod salvage;
mod state;
mod tip;

pub use apply::apply;
pub use batch::{Batch, BodyRef, Cancel, Fingerprint, Outcome, StateTransition, UploadId};
pub use change::Change;
pub use checksums::{Checksums, Parts};
pub use conditions::{Accepted, Conditions, GivenId, Unmet};
pub use decide::{OUTCOME_BYTES_MAX, REVOKED_MAX, decide};
pub use earlier::Earlier;
pub use edit::{Edit, Imported, LeaderRecord, Restore, Subject};
pub use key_sets::{Alternate, KeyChange, KeySetIndex, KeySetRecord, KeySets};
pub use last_ids::LastIds;
pub use load::{LoadRecord, QueueLoad};
pub use queue::{
    DEFAULT_QUEUE, Progress, QUEUES_MAX, QueueChange, QueueName, QueueRecord, QueueSettings, Standing, check_queue_name,
};
pub use request::{Cancellation, NewBatch, Refusal, Reply, Request};
pub use state::{BACKLOG_BYTES_MAX, State};
pub use tip::{FIRST_KEYS_CHAIN, Tip, Tips};
pub use tutti_protocol::{LedgerId, Seed};

/// A batch's place in its queue, from 1.
pub type BatchId = u64;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// The digest by which the ledger knows a body, or an idempotency key.
pub fn digest(bytes: &[u8]) -> Digest {
    blake3::hash(bytes).into()
}

/// The digest by which a repeated request is known: a body that asks to rewind is another request than one that does not.
pub fn request_digest(body: Digest, rewinds: bool) -> Digest {
    if rewinds { blake3::derive_key("tutti/v1/rewind", &body) } else { body }
}

/// The digest of a value. Kept beside a copy that lies long in memory, it shows whether that has been damaged.
pub fn checksum(value: &impl serde::Serialize) -> Digest {
    digest(&postcard::to_stdvec(value).expect("records are plain data"))
}
