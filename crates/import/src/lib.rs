//! Reads the ledgers, archives and backups of earlier versions into a new ledger.
//!
//! [`find`] opens every copy of the old ledger that it is shown, and picks the latest. [`Source::import`] turns that copy
//! into the first entries of a new log.
//!
//! ```text
//! a backup, of format 1 or 3 ──────────────────┐
//! an archive's log, replayed ─┐                ├─▶ choose ─▶ convert ─▶ the new log ─▶ compare ─▶ the label
//! ledger.redb ────────────────┼─▶ keyed values ┘                ▲
//! a member's etcd file ───────┘         pruned outcomes, bodies ┘
//! ```
//!
//! - The old data is never changed.
//! - The label is written last, once the new log has been read back and compared with a second reading of the old data.
//!   Until then there is no ledger, so an import may be killed at any moment and run again.
//! - Histories are never joined. If any copy or high-water mark shows something that the latest copy lacks, the import
//!   refuses, and names the cure.
//!
//! This is the only crate that knows the old formats. It reads files on the calling thread, so it is for commands, and for
//! a coordinator's start.

mod archive;
mod backup;
mod bbolt;
mod before_queues;
mod choose;
mod compare;
mod convert;
mod embedded;
mod error;
mod etcd;
mod keyed;
mod old;
mod places;
mod schema;
mod source;
mod summary;

pub use choose::Restoring;
pub use error::{Error, Flaw, Result};
pub use places::{Open, Places, fence_mark, has_old_data, is_old, marked_ids};
pub use source::{Source, find};
pub use summary::{QueueSummary, Summary};
