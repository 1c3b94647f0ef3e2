//! Runs one of the ledger's three etcd members, so that an old or empty disk catches up before it votes.
//!
//! Raft assumes that a disk remembers. One that does not can help a lagging member win an election, and an
//! acknowledged write is lost. A disk cannot tell that it is old, so the guard distrusts its own at every start:
//!
//! 1. If the other two work, it leaves the cluster, and joins again as a new member with nothing (`rejoin`).
//! 2. If they do not, it waits until all three have stopped. They agree on the best two logs, and only those start
//!    (`plan`). The third then follows rule 1.
//!
//! With at most one bad disk at a time, no acknowledged write is lost. There are never fewer than two voters. etcd's
//! files are read but never edited. A cluster is made only by [`init`], never inferred from empty disks.
//!
//! The guard knows nothing of what the ledger stores.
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
//! let line = "ledger --members a:7702,b:7702,c:7702 --member 0 --credentials credentials --data-dir data";
//! let cli = Cli::try_parse_from(line.split(' '))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod admin;
mod disk;
mod error;
mod guard;
mod options;
mod peers;
mod plan;
mod process;
mod rejoin;
mod upkeep;

pub use admin::{MemberStatus, init, outage, recover, status, watch};
pub use error::Error;
pub use guard::{run, run_until};
pub use options::{Cluster, Options};
pub use process::find_etcd;

/// How many members a ledger has.
const MEMBERS: usize = 3;
