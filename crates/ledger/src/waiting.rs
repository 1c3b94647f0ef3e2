//! Waiting for values and for calls, in an order that a simulation can replay.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use tutti_store::Fault;

/// How long a call to a copy may take before the copy counts as down, unless the caller has a limit of its own.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// The same for a call that copies, which nobody waits for.
pub const CALL_MAX: Duration = Duration::from_secs(60);

/// The pause before a failed call is repeated.
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A value that tasks can wait on. Tokio's `watch` wakes its waiters in a random order, and this type does not.
#[derive(Default)]
pub struct Signal<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Signal<T> {
    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> R {
        read(&self.value.lock())
    }

    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.value.lock().clone()
    }

    pub fn change<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    pub fn set(&self, value: T) {
        self.change(|old| *old = value);
    }

    /// Waits until `find` finds something in the value.
    pub async fn find<R>(&self, mut find: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            let changed = pin!(self.changed.notified());
            if let Some(found) = self.read(&mut find) {
                return found;
            }
            changed.await;
        }
    }

    pub async fn until(&self, mut holds: impl FnMut(&T) -> bool) {
        self.find(|value| holds(value).then_some(())).await;
    }
}

/// The call's result, or a fault if the call takes longer than `limit`.
pub async fn within<T, E: From<Fault>>(limit: Duration, call: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    timeout(limit, call).await.unwrap_or_else(|_| Err(Fault::silent_for(limit).into()))
}

/// The first success of three tries, or else the last failure. One lost call should not fail a task that makes several.
pub async fn thrice<T, E, F: Future<Output = Result<T, E>>>(call: impl Fn() -> F) -> Result<T, E> {
    for _ in 0..2 {
        if let Ok(value) = call().await {
            return Ok(value);
        }
    }
    call().await
}
