//! How many whole chunks, of all uploads together, are on their way to one copy.
//!
//! Chunks that share a narrow link all end late, and each write has only so long. So the window narrows with each slow write,
//! and widens with each quick one. Nothing smaller waits for it, so no flood of chunks holds up an entry or a small body.
//!
//! The smaller objects of bodies have a bound of their own. A copy takes only so many calls at once, and a crowd of seals would
//! otherwise put hundreds ahead of the next heartbeat or entry.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::body::CHUNK_BYTES;
use crate::waiting::PATIENCE;

const CHUNKS_FIRST: usize = 4;
const CHUNKS_MAX: usize = 32;
/// Half of a remote copy's places for small calls, and three quarters of a folder's threads.
const SMALL_OBJECTS_MAX: usize = 48;
const QUICK: Duration = PATIENCE.checked_div(5).unwrap();
const SLOW: Duration = PATIENCE.checked_div(2).unwrap();

pub struct Window {
    turns: Semaphore,
    /// The permits of `turns`, with those that are taken.
    chunks: Mutex<usize>,
    small_objects: Semaphore,
}

impl Default for Window {
    fn default() -> Self {
        Window {
            turns: Semaphore::new(CHUNKS_FIRST),
            chunks: CHUNKS_FIRST.into(),
            small_objects: Semaphore::new(SMALL_OBJECTS_MAX),
        }
    }
}

impl Window {
    /// Turns are given in the order in which they are asked for.
    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("it is never closed")
    }

    /// Waits for places for so many objects, if they are smaller than a whole chunk. Any other needs none.
    pub async fn places_if_small(&self, objects: usize, bytes: usize) -> Option<SemaphorePermit<'_>> {
        if bytes < CHUNK_BYTES { self.small_objects.acquire_many(objects as u32).await.ok() } else { None }
    }

    pub async fn write<T, E>(
        &self,
        turn: SemaphorePermit<'_>,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let began = Instant::now();
        let result = write.await;
        let mut chunks = self.chunks.lock();
        if began.elapsed() > SLOW && *chunks > 1 {
            *chunks -= 1;
            turn.forget();
        } else if began.elapsed() < QUICK && result.is_ok() && *chunks < CHUNKS_MAX {
            *chunks += 1;
            self.turns.add_permits(1);
        }
        result
    }
}
