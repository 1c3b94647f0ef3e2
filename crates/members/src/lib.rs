//! A small replicated [`Store`](tutti_store::Store), on Raft: three or five members, and their client.
//!
//! Raft replicates one *catalogue*, which maps each name to its bytes or to a *blob*. A blob's bytes travel outside Raft.
//! Names that last go onto the catalogue's *shelf*, a tree whose pages are blobs too, so that nothing else grows with them.
//! This crate knows nothing of what the objects hold, except that the log's small objects stay in the catalogue, and that
//! bodies are short-lived and must leave a disk some room.
//!
//! - A member distrusts its disk at every start, and mends it from the others before it votes or answers.
//! - A member has the blobs that an entry or a snapshot names before its Raft sees either.
//! - A member gives up a ledger only for a version of the same catalogue. It sets any other aside.
//! - Only the catalogue says that a name is absent.
//!
//! So nothing confirmed is lost while fewer than half of the disks are old, empty or damaged at once.
//! `journal/one-log/members.md` has the reasons and the measurements.

mod blob;
mod boot;
mod catalogue;
mod check;
mod client;
mod disk;
mod files;
mod handover;
mod journal;
mod leader;
mod lineage;
mod member;
mod message;
mod network;
mod node;
mod pages;
mod peer;
mod proposals;
mod pushes;
mod real_disk;
mod runtime;
mod server;
mod shelf;
mod status;
mod storage;
mod terms;
mod upkeep;

pub use client::{Client, probe};
pub use server::{Error, Options, PORT, run};
pub use status::{MemberStatus, Role, Status};

/// What a simulation needs to run the real member on a machine of its own making. It may change in any release.
#[doc(hidden)]
pub mod parts {
    pub use crate::blob::{Blob, Line};
    pub use crate::boot::Machine;
    pub use crate::catalogue::{Catalogue, Change, Entry, Value, changes_of};
    pub use crate::disk::Disk;
    pub use crate::member::raft_config;
    pub use crate::message::{Envelope, Reply, Request};
    pub use crate::node::Node;
    pub use crate::pages::LINES_PER_PAGE;
    pub use crate::runtime::Orderly;
}
