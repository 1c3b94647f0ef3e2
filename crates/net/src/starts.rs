//! Keeps a crowd of circuits from being opened at the same moment.

use std::time::Duration;

use tokio::sync::Semaphore;

/// A few turns at opening a circuit, in this process or in an executor. A circuit may hang while it opens, so a turn lapses.
pub struct Starts {
    turns: Semaphore,
    lapses_after: Duration,
}

impl Starts {
    /// So many at once, not counting those that have taken longer than `lapses_after`.
    pub const fn new(at_once: usize, lapses_after: Duration) -> Self {
        Starts { turns: Semaphore::const_new(at_once), lapses_after }
    }

    /// Waits for a turn, and gives what runs a start in that turn.
    pub async fn turn(&self) -> Turn<'_> {
        Turn { _permit: self.turns.acquire().await.expect("it is never closed"), lapses_after: self.lapses_after }
    }
}

/// One of the [`Starts`]' turns.
pub struct Turn<'a> {
    _permit: tokio::sync::SemaphorePermit<'a>,
    lapses_after: Duration,
}

impl Turn<'_> {
    /// Runs a start to its end.
    pub async fn run<T>(self, start: impl Future<Output = T>) -> T {
        let mut start = std::pin::pin!(start);
        if let Ok(result) = tokio::time::timeout(self.lapses_after, &mut start).await {
            return result;
        }
        drop(self);
        start.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_start_that_hangs_holds_the_next_up_only_until_its_turn_lapses() {
        let (starts, began) = (Starts::new(1, Duration::from_secs(2)), tokio::time::Instant::now());
        let hanging = starts.turn().await.run(std::future::pending::<()>());
        tokio::select! {
            () = hanging => unreachable!(),
            _ = starts.turn() => assert_eq!(began.elapsed(), Duration::from_secs(2)),
        }
    }
}
