//! The threads that serve the workers' links: TLS, encoding and decoding. Each link stays on one of them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use futures::future::join_all;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;
use tutti_net::host::abort;

/// With fewer links than this for each, threads would spend their time going to sleep and waking.
const LINKS_PER_THREAD_MIN: usize = 128;
/// So many read more reports than the scheduler's one thread can handle.
const THREADS_MAX: usize = 8;

#[derive(Clone)]
pub(crate) struct LinkThreads(pub Arc<[Handle]>);

impl LinkThreads {
    /// Starts enough threads for this many workers. They end with `stop`, and drop their links.
    pub fn start(workers: usize, stop: &CancellationToken) -> std::io::Result<LinkThreads> {
        let cores = std::thread::available_parallelism()?.get();
        let start_one = |_| {
            let (runtime, stop) = (Builder::new_current_thread().enable_all().build()?, stop.clone());
            let handle = runtime.handle().clone();
            // Workers could not reach a coordinator that lacks one of these threads, so a panic ends the process.
            let run = move || {
                catch_unwind(AssertUnwindSafe(|| runtime.block_on(stop.cancelled()))).unwrap_or_else(|_| abort())
            };
            std::thread::Builder::new().name("links".into()).spawn(run)?;
            Ok(handle)
        };
        let threads = (workers / LINKS_PER_THREAD_MIN).min(cores / 2).clamp(1, THREADS_MAX);
        (0..threads).map(start_one).collect::<Result<_, _>>().map(LinkThreads)
    }

    /// Returns once each link has had a turn to write the orders that are queued now, and to read what has arrived.
    /// Call it from another thread: only then does it queue behind the links that other threads have woken.
    pub async fn catch_up(&self) {
        // A task that yields runs again only after the sockets have been polled, behind every task that is ready then.
        // A link that was writing in the first turn reads in the second.
        let two_turns = async || {
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
        };
        join_all(self.0.iter().map(|thread| thread.spawn(two_turns()))).await;
    }
}
