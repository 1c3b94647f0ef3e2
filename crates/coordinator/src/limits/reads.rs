//! Clients' reads of the ledger. Each goes through its replicated log, so a crowd of them would hold up its writes.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::problem::Problem;

const AT_ONCE_MAX: usize = 16;
const WAIT_FOR_TURN_MAX: Duration = Duration::from_secs(3);

pub(crate) struct Reads(Semaphore);

impl Reads {
    pub fn new() -> Self {
        Reads(Semaphore::new(AT_ONCE_MAX))
    }

    /// Runs `read` when its turn comes.
    pub async fn in_turn<T, E: Into<Problem>>(&self, read: impl Future<Output = Result<T, E>>) -> Result<T, Problem> {
        let Ok(Ok(_turn)) = timeout(WAIT_FOR_TURN_MAX, self.0.acquire()).await else {
            let detail = "too many reads wait for the ledger; poll less often, or use ?wait= or the stream";
            return Err(Problem::no_answer(detail));
        };
        read.await.map_err(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn only_a_few_reach_a_silent_ledger_and_the_rest_are_refused() {
        let (reads, begun) = (Reads::new(), Cell::new(0));
        let silent = async || {
            begun.set(begun.get() + 1);
            std::future::pending::<Result<(), Problem>>().await
        };
        let (first, ..) = futures::future::select_all((0..100).map(|_| Box::pin(reads.in_turn(silent())))).await;
        assert!(first.is_err());
        assert_eq!(begun.get(), AT_ONCE_MAX);
    }
}
