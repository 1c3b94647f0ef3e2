//! Runs one of the ledger's three or five etcd members, so that an old or empty disk catches up before it votes.
//!
//! Raft assumes that a disk remembers. One that does not can help a lagging member win an election, and an
//! acknowledged write is lost. A disk cannot tell that it is old, so the guard distrusts its own at every start:
//!
//! 1. If a quorum of the others works, it leaves the cluster, and joins again as a new member with nothing (`rejoin`,
//!    `promotion`). Of five, one leaves at a time (`turn`, `relief`).
//! 2. If not, it waits until all the members have stopped. They agree on the best log, and start just a quorum that
//!    includes it (`plan`). The rest then follow rule 1.
//!
//! etcd does not check its database either. So the guard checks its member's copy before etcd starts (`disk`) and all
//! the while that it runs (`inspection`), and a copy with a *flaw* is one more kind of bad disk. A member copies only from
//! one that has just been checked, and keeps its previous copy until the new one has been checked too, and is known to
//! lack none of its changes (`copies`). Damage that every running member has is mended from such a copy (`mending`).
//! A put that a bad bit has moved onto another entry is taken back (`undo`).
//!
//! So is a disk of another ledger, of another member, or from before a [`recover`] (`recovery`). A machine that is
//! resumed with its memory has no start, so only the other guards can notice that (`witness`).
//!
//! With at most one bad disk of three at a time, or two of five, no acknowledged write is lost. No entry in
//! etcd's files is ever edited. A cluster is made only by [`init`], never inferred from empty disks.
//!
//! The bodies of waiting batches are files beside etcd's copy. A member copies those that it lacks before it joins the
//! others, and does not count as working until it has them all (`bodies`).
//!
//! Strangers never reach etcd: its ports are held by a process that first asks for a certificate (`lobby`).
//!
//! The guard knows nothing of what etcd stores, but that each entry ends in a checksum, and that some are milestones.
//!
//! # Example
//!
//! A program that is only a member. `tutti ledger` does this.
//!
//! ```
//! use clap::Parser;
//!
//! #[derive(Parser)]
//! struct Cli {
//!     #[command(flatten)]
//!     options: tutti_guard::Options,
//! }
//!
//! async fn serve(cli: Cli) -> Result<(), tutti_guard::Error> {
//!     tutti_guard::run(cli.options).await
//! }
//!
//! tutti_guard::serve_if_lobby();
//! let line = "ledger --members a:7702,b:7702,c:7702 --member 0 --credentials credentials --data-dir data";
//! let cli = Cli::try_parse_from(line.split(' '))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod admin;
mod bodies;
mod compare;
mod copies;
mod detour;
mod disk;
mod error;
mod giving_way;
mod guard;
mod inspection;
mod keys;
mod lobby;
mod mending;
mod options;
mod peers;
mod plan;
mod process;
mod promotion;
mod recovery;
mod rejoin;
mod relief;
mod report;
mod reread;
mod scrub;
mod turn;
mod undo;
mod upkeep;
mod witness;

pub use admin::{MemberStatus, init, limiting_members, outage, recover, spare_members, status, watch};
pub use error::Error;
pub use guard::{run, run_until};
pub use lobby::serve_if_lobby;
pub use options::{Cluster, Options};
pub use process::find_etcd;

/// How many of a ledger's members must store a write.
fn quorum(members: usize) -> usize {
    members / 2 + 1
}
