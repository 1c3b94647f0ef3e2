//! A small replicated [`Store`](tutti_store::Store), on Raft: three or five members, and their client.
//!
//! Raft replicates one *catalogue*, which maps each name to its bytes or to a *blob*. A blob's bytes travel outside Raft,
//! and each member keeps them in a file. This crate knows nothing of what the objects hold, except that the log's small
//! objects stay in the catalogue, and that bodies must leave a disk some room.
//!
//! - A member distrusts its disk at every start, and mends it from the others before it votes or answers.
//! - A member has the blobs that an entry or a snapshot names before its Raft sees either.
//! - A member gives up a ledger only for a version of the same catalogue. It sets any other aside.
//! - Only the catalogue says that a name is absent.
//!
//! So nothing confirmed is lost while fewer than half of the disks are old, empty or damaged at once.
//! `journal/one-log/members.md` has the reasons and the measurements.

mod boot;
mod catalogue;
mod check;
mod client;
mod disk;
mod files;
mod journal;
mod leader;
mod lineage;
mod member;
mod message;
mod node;
mod peer;
mod runtime;
mod server;
mod status;
mod storage;

pub use client::{Client, probe};
pub use server::{Error, Options, PORT, run};
pub use status::{MemberStatus, Role, Status};

/// What a simulation needs to run the real member on a machine of its own making. It may change in any release.
#[doc(hidden)]
pub mod parts {
    pub use crate::boot::Machine;
    pub use crate::catalogue::{Blob, Catalogue, Entry, Value};
    pub use crate::disk::Disk;
    pub use crate::member::raft_config;
    pub use crate::message::{Envelope, Reply, Request};
    pub use crate::node::Node;
    pub use crate::runtime::Orderly;
}
