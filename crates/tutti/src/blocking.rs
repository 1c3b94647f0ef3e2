//! Long computations, kept off the thread that listens for signals.

/// Runs `work` on a thread that may block. A panic goes on here, since a closed pipe ends a command by one.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
