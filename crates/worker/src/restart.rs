//! Starting a worker again in place, when the leader doubts its memory.
//!
//! Nothing says which bit is bad: it may be in a key, a cached column, a circuit's tables or an executor. So all is read
//! from the disk, or computed, anew.

/// The environment variable that hands the boot number to the next run of the program. A new number would tell the leader
/// that an operator has mended the worker, and so end its quarantine.
const VARIABLE: &str = "_TUTTI_WORKER_BOOT";

/// The number by which leaders know this process. Call it before any child is started.
pub(crate) fn boot() -> u32 {
    let Some(boot) = std::env::var(VARIABLE).ok().and_then(|boot| boot.parse().ok()) else { return rand::random() };
    tutti_net::host::restore_process_name();
    tutti_net::host::collect_ended_children();
    boot
}

/// It returns only if it fails.
pub(crate) fn restart(boot: u32) -> std::io::Error {
    tutti_net::host::restart(VARIABLE, boot)
}
