//! Members, for a command that must outlast their elections. A coordinator repeats its calls by itself.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep};
use tutti_store::{Fault, Page, Store};

/// Shorter than the time that the ledger gives one call, so that the members' own reason is the one that is told.
const RETRY_TIME_MAX: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A store whose calls are repeated for a while if it is down.
pub struct Patient<S>(pub S);

#[async_trait]
impl<S: Store> Store for Patient<S> {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        repeated(|| self.0.create(name, bytes.clone())).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        repeated(|| self.0.put(name, bytes.clone())).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        repeated(|| self.0.get(name)).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        repeated(|| self.0.list(prefix)).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        repeated(|| self.0.list_page(page, silence_max)).await
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        repeated(|| self.0.has_each(names, silence_max)).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        repeated(|| self.0.delete(name)).await
    }
}

async fn repeated<T, F: Future<Output = Result<T, Fault>>>(call: impl Fn() -> F) -> Result<T, Fault> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(Fault::Down(_)) if began.elapsed() < RETRY_TIME_MAX => sleep(RETRY_PAUSE).await,
            answer => return answer,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_is_repeated_only_while_the_store_is_down() {
        for (fault, answer) in [(Fault::Down("no leader".into()), Ok(())), (Fault::Full, Err(Fault::Full))] {
            let faults = std::cell::RefCell::new(vec![fault; 3]);
            assert_eq!(repeated(|| std::future::ready(faults.borrow_mut().pop().map_or(Ok(()), Err))).await, answer);
        }
    }
}
