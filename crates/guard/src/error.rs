//! The guard's errors.

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;

use tutti_ledger::credentials;
use tutti_ledger::etcd::CallError;

/// Why a guard or a command gave up.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Ledger(tutti_ledger::Error),
    #[error(
        "cannot run {path}: {why}; install etcd with `sudo apt-get install etcd-server`, or give its path with --etcd"
    )]
    NoEtcd { path: PathBuf, why: String },
    #[error(
        "the version of {path} is {version}, and the guard can read the files only of etcd 3.4 and 3.5; install one, as \
         Debian's etcd-server or from etcd's own releases, and give its path with --etcd"
    )]
    OtherEtcd { path: PathBuf, version: String },
    #[error(
        "the version of {path} is {version}, which has known bugs that can stop a ledger or corrupt it; install etcd \
         {oldest} or a later release of that series, and give its path with --etcd"
    )]
    OldEtcd { path: PathBuf, version: String, oldest: String },
    #[error("--members needs three or five different addresses, and --member is a place in that list, from 0")]
    Members,
    #[error("cannot listen on {address}: {source}; stop what uses it, or change --members or --bind")]
    Listen { address: String, source: io::Error },
    #[error(transparent)]
    Credentials(#[from] credentials::Error),
    #[error("cannot use the ledger's credentials: {0}; copy them again from those that `tutti setup` made")]
    Tls(String),
    #[error("{0}; check the disk under --data-dir")]
    Disk(#[from] io::Error),
    #[error("etcd ended ({0})")]
    Exited(ExitStatus),
    #[error("etcd hangs")]
    Hung,
    #[error("member {0} has forgotten what it had, as a machine does that is resumed from a snapshot")]
    Resumed(usize),
    #[error("the process that holds etcd's ports ended")]
    NoLobby,
    #[error("an earlier etcd still runs on this --data-dir; stop it, and if --etcd is a script, have it `exec` etcd")]
    StillRuns,
    #[error("etcd said: {}", .0.message())]
    Etcd(#[from] CallError),
    #[error("{0}")]
    StartOver(&'static str),
    #[error("this member's copy is damaged: {0}")]
    Flaw(String),
    #[error("member {place} cannot be copied from: {why}")]
    BadSource { place: usize, why: String },
    #[error(
        "{0} is this member's address in --members, but this guard is not what answers there; if another guard runs as \
         this member, correct --member or stop one of the two"
    )]
    NotAtAddress(String),
    #[error("another member still runs in this one's place, at {0}; stop it first, or correct --member and --members")]
    PlaceTaken(String),
    #[error("the ledger works, so there is nothing to recover")]
    Works,
    #[error("the ledger does not work yet:\n{0}")]
    NotWorking(String),
}
