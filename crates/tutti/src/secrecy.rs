//! Keeping a process's memory off the disk, before it draws a setup's secrets.

use anyhow::{Context, Result};
use procfs::Current;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};

pub const SWAP_ADVICE: &str = "this machine has swap, which could keep a copy of the secrets, and this process may \
    not lock its memory. Run `swapoff -a` first, or run as root or with `ulimit -l unlimited`";

pub struct Protection {
    /// Whether all memory is locked, or the machine has no swap.
    pub is_kept_from_swap: bool,
}

/// Turns off core dumps, shuts out the user's other processes, and locks all memory if that is allowed.
pub fn protect_memory() -> Result<Protection> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot turn off core dumps")?;
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).context("cannot turn off core dumps")?;

    // Under a finite limit the lock could succeed now, and make an allocation fail hours later. With a limit of zero it
    // succeeds only for a process that is exempt from limits.
    let maximum = getrlimit(Resource::Memlock).maximum;
    let is_locked = setrlimit(Resource::Memlock, Rlimit { current: maximum.map(|_| 0), maximum })
        .and_then(|()| mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT))
        .is_ok();
    let has_no_swap = procfs::Meminfo::current().is_ok_and(|memory| memory.swap_total == 0);
    Ok(Protection { is_kept_from_swap: is_locked || has_no_swap })
}
