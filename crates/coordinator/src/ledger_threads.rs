//! The threads that run the ledger's own tasks, and answer the other coordinators' calls to this mirror.
//!
//! Heartbeats are among those, and a leader whose heartbeats are slow is replaced. On the threads that serve clients, they would
//! wait behind every upload of a burst, and a busy leader would be taken for a slow machine: journal/many-queues.md.

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

/// So many decrypt and hash bodies faster than a network brings them.
const THREADS_MAX: usize = 8;

/// Starts the threads, which run until the guard is dropped.
pub(crate) fn start() -> std::io::Result<(Handle, DropGuard)> {
    let threads = std::thread::available_parallelism()?.get().min(THREADS_MAX);
    let runtime = Builder::new_multi_thread().worker_threads(threads).thread_name("ledger").enable_all().build()?;
    let (handle, stop) = (runtime.handle().clone(), CancellationToken::new());
    let guard = stop.clone().drop_guard();
    // Dropping a runtime waits for its calls to a disk, so no task may be the one to drop it.
    std::thread::Builder::new().name("ledger".into()).spawn(move || runtime.block_on(stop.cancelled()))?;
    Ok((handle, guard))
}
