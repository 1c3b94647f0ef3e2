//! Keeping a process's memory off the disk, before it draws a setup's secrets.

use anyhow::{Context, Result, ensure};
use procfs::Current;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};

/// The flag of every command that draws secrets.
#[derive(clap::Args)]
#[group(id = "secrecy")]
pub struct Options {
    /// Go on even if the secrets cannot be kept out of swap
    // Lets secrets be drawn where memory cannot be locked. Off, since they could then reach the disk. Turn it on only
    // if the swap is encrypted with a throwaway key, or for a trial. There is no gain to measure: journal/ceremony.md.
    #[arg(long)]
    allow_swap: bool,
}

impl Options {
    /// Fails if this process's memory could reach a disk, unless the flag allows that.
    pub fn protect_memory(&self) -> Result<()> {
        ensure!(
            keep_memory_from_disk()? || self.allow_swap,
            "this machine has swap, which could keep a copy of the secrets, and this process may not lock its memory. \
             Run `swapoff -a` first, or run as root or with `ulimit -l unlimited`, or give --allow-swap if the swap is \
             encrypted with a key that is not kept"
        );
        Ok(())
    }
}

/// Turns off core dumps, shuts out the user's other processes, and locks all memory if that is allowed. Says whether
/// the memory is locked, or the machine has no swap.
fn keep_memory_from_disk() -> Result<bool> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot turn off core dumps")?;
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).context("cannot turn off core dumps")?;

    // Under a finite limit the lock could succeed now, and make an allocation fail hours later. With a limit of zero it
    // succeeds only for a process that is exempt from limits.
    let maximum = getrlimit(Resource::Memlock).maximum;
    let is_locked = setrlimit(Resource::Memlock, Rlimit { current: maximum.map(|_| 0), maximum })
        .and_then(|()| mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT))
        .is_ok();
    let has_no_swap = procfs::Meminfo::current().is_ok_and(|memory| memory.swap_total == 0);
    Ok(is_locked || has_no_swap)
}
