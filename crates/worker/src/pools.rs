//! Thread pools. All work runs in some pool of ours, since rayon's global one would have a thread for each core in each
//! of a host's workers.

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// A pool whose threads have a lower priority than the caller, by `nice`. Linux sets priorities by thread, so the
/// network's thread keeps its own.
pub(crate) fn new_pool(name: &'static str, threads: usize, nice: i32) -> Result<ThreadPool, ThreadPoolBuildError> {
    let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(move |_| name.into());
    builder.start_handler(move |_| _ = rustix::process::nice(nice)).build()
}

/// Runs `job` on a pool, without blocking the runtime. A panic in it stops the process.
pub(crate) async fn run_on<T: Send + 'static>(pool: &ThreadPool, job: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    pool.spawn(move || drop(sender.send(job())));
    receiver.await.expect("a pool runs every job")
}
