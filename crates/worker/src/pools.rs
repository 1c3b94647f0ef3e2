//! Thread pools. All work runs in some pool of ours, since rayon's global one would have a thread for each core in each
//! of a host's workers.
//!
//! A task has its pool to itself. In a shared pool, a thread that waits for part of one task may pick up the whole of
//! another, and the first then waits for both.

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// The pools for tasks that get more than one core.
#[derive(Default)]
pub(crate) struct Pools {
    idle: Mutex<Vec<ThreadPool>>,
}

impl Pools {
    /// Runs `task` on this many threads. With one thread it runs in the caller, which must be the only thread of its
    /// own rayon pool so that parallel loops stay there.
    pub fn run<T: Send>(&self, threads: usize, task: impl FnOnce() -> T + Send) -> T {
        let Some(pool) = (threads > 1).then(|| self.take(threads)).flatten() else { return task() };
        let result = pool.install(task);
        self.idle.lock().push(pool);
        result
    }

    fn take(&self, threads: usize) -> Option<ThreadPool> {
        let mut idle = self.idle.lock();
        match idle.iter().position(|pool| pool.current_num_threads() == threads) {
            Some(index) => Some(idle.swap_remove(index)),
            // Its threads inherit the priority of the caller.
            None => new_pool("prove", threads, 0).ok(),
        }
    }
}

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
