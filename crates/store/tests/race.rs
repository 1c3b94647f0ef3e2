//! Which stores may order a log.

use async_trait::async_trait;
use bytes::Bytes;
use tutti_store::{Fault, Memory, RaceError, Store, race};

#[derive(Clone, Copy)]
enum Flaw {
    IgnoresTheCondition,
    LooksAndThenWrites,
    WritesThoughItSaysTaken,
    LosesItsFirstAnswer,
    IsDown,
}

struct Flawed(Flaw, Memory);

#[async_trait]
impl Store for Flawed {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        let was_free = self.get(name).await?.is_none();
        match self.0 {
            Flaw::IgnoresTheCondition => self.put(name, bytes).await.map(|()| true),
            Flaw::LooksAndThenWrites if !was_free => Ok(false),
            Flaw::LooksAndThenWrites => {
                tokio::task::yield_now().await;
                self.put(name, bytes).await.map(|()| true)
            }
            Flaw::WritesThoughItSaysTaken => self.put(name, bytes).await.map(|()| was_free),
            Flaw::LosesItsFirstAnswer => self.1.create(name, bytes).await.map(|_| false),
            Flaw::IsDown => Err(Fault::Full),
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.1.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.1.get(name).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.1.list(prefix).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.1.delete(name).await
    }
}

#[tokio::test]
async fn only_a_store_whose_create_is_not_atomic_is_called_unsafe() {
    for (flaw, verdict) in [
        (Flaw::IgnoresTheCondition, Err(RaceError::Unsafe)),
        (Flaw::LooksAndThenWrites, Err(RaceError::Unsafe)),
        (Flaw::WritesThoughItSaysTaken, Err(RaceError::Unsafe)),
        (Flaw::LosesItsFirstAnswer, Ok(())),
        (Flaw::IsDown, Err(RaceError::Fault(Fault::Full))),
    ] {
        let store = Flawed(flaw, Memory::default());
        assert_eq!(race(&store).await, verdict);
        assert!(store.1.snapshot().is_empty());
    }
}
