//! Tasks that a node cannot do without. Tokio ends a task that panics and tells nobody, and some calls panic through no fault
//! of the code, as the lookup of a name does when the system refuses a thread.

use std::time::Duration;

use tokio::task::JoinSet;

const RESTART_PAUSE: Duration = Duration::from_secs(1);

/// Runs the task that `start` makes, and a new one whenever the last has panicked. Dropping the future ends the task.
pub async fn keep_running<F>(what: &'static str, mut start: impl FnMut() -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    while JoinSet::from_iter([start()]).join_next().await.is_some_and(|ended| ended.is_err_and(|it| it.is_panic())) {
        tracing::error!("the task that {what} has panicked; starting it again");
        tokio::time::sleep(RESTART_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_that_panics_is_started_again() {
        let mut starts = 0;
        keep_running("is tested", || {
            starts += 1;
            let is_first = starts == 1;
            async move { assert!(!is_first) }
        })
        .await;
        assert_eq!(starts, 2);
    }
}
