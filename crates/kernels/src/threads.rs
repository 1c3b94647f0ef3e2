//! How many threads a kernel can count on, in a rayon pool whose threads each have work of their own.
//!
//! Work stealing shares any loop with the threads that are idle, and costs nothing while none is. But an MSM takes more
//! additions on more threads, so it must know what to expect. In any other pool, all threads count as idle.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

thread_local! {
    static OF_THIS_POOL: OnceCell<IdleThreads> = const { OnceCell::new() };
}

/// Counts the threads of one pool that have no work of their own. A clone is the same count.
#[derive(Clone, Default)]
pub struct IdleThreads(Arc<AtomicUsize>);

impl IdleThreads {
    /// Has the kernels on this thread go by this count. Each thread of the pool calls it when it starts.
    pub fn adopt(&self) {
        OF_THIS_POOL.with(|count| _ = count.set(self.clone()));
    }

    /// Counts the caller as idle during `wait`, which should steal the pool's jobs.
    pub fn count_during<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.0.fetch_add(1, Ordering::Relaxed);
        let result = wait();
        self.0.fetch_sub(1, Ordering::Relaxed);
        result
    }
}

/// Whether some thread of the pool has no work of its own.
pub(crate) fn is_any_idle() -> bool {
    idle() > 0
}

/// The caller's even share of the pool's threads.
pub(crate) fn share() -> usize {
    let threads = rayon::current_num_threads();
    threads / threads.saturating_sub(idle()).max(1)
}

fn idle() -> usize {
    let counted = OF_THIS_POOL.with(|count| count.get().map(|count| count.0.load(Ordering::Relaxed)));
    counted.unwrap_or_else(|| rayon::current_num_threads() - 1)
}
