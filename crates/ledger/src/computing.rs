//! Work on a whole ledger's records, which can take seconds.

use tokio::runtime::{Handle, RuntimeFlavor};

/// Runs `work` here, once this thread's other tasks, such as a leader's heartbeat, have moved to another.
/// A runtime with one thread, as in the simulator, has no other.
pub(crate) fn at_length<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}
