//! Whether the ledger has room for a queue's next body, so that the status can say so before a client finds out.
//!
//! A bucket does not tell how much of its quota is left. So once the ledger has failed to take a body, that queue counts as
//! full until a body has been taken again: a client's, or a trial one of the same size. The next leader inherits that size.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tutti_ledger::{Error, Ledger};
use tutti_records::{QueueName, Refusal, Seed, State};

use super::{Leader, hints};
use crate::upload::PIECE_BYTES_MAX;

const HINT: &str = "refused-bodies";
/// The pause after a trial that has failed doubles from the first of these to the second. Each trial costs an entry.
const TRIAL_PAUSE_MIN: Duration = Duration::from_secs(1);
const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(30);

/// The size of each queue's last body, if the ledger did not take it.
pub(super) struct RefusedBodies(Mutex<BTreeMap<QueueName, u64>>);

impl RefusedBodies {
    pub fn inherited(ledger: &Ledger) -> Self {
        RefusedBodies(Mutex::new(hints::get(ledger, HINT).unwrap_or_default()))
    }
}

impl Leader {
    /// Why the ledger would refuse the queue's next body, if that is known.
    pub(super) fn why_no_room(&self, state: &State, queue: &str) -> Option<String> {
        let last_bytes = state.batches(queue).next_back().map_or(0, |(_, batch)| batch.bytes);
        if let Some(bytes) = self.refused_bodies.0.lock().get(queue) {
            Some(format!(
                "the ledger did not take this queue's last body, of {bytes} bytes; make room in the archive and on the \
                 coordinators' disks"
            ))
        } else if state.mirrors() == 1 && self.context.disk.is_full() {
            Some("the coordinator's disk is full; make room on it".into())
        } else {
            (!state.has_room(queue, last_bytes)).then(|| Refusal::Full.to_string())
        }
    }

    /// Notes what became of a body of this size.
    pub(super) fn note_body<T>(&self, queue: &QueueName, bytes: u64, sealed: &Result<T, Error>) {
        let mut refused = self.refused_bodies.0.lock();
        let is_news = match sealed {
            Ok(_) => refused.remove(queue).is_some(),
            Err(Error::Full | Error::Unavailable(_)) => refused.insert(queue.clone(), bytes) != Some(bytes),
            Err(_) => false,
        };
        if is_news {
            hints::set(&self.term, HINT, &*refused);
        }
    }

    pub(super) async fn keep_trying_refused_bodies(&self) -> Infallible {
        let mut pause = TRIAL_PAUSE_MIN;
        loop {
            let refused = self.refused_bodies.0.lock().clone();
            pause = if refused.is_empty() { TRIAL_PAUSE_MIN } else { TRIAL_PAUSE_MAX.min(2 * pause) };
            for (queue, bytes) in refused {
                if self.try_body(bytes).await.is_ok() {
                    self.note_body(&queue, bytes, &Ok(()));
                }
            }
            tokio::time::sleep(pause).await;
        }
    }

    /// Saves a body that no batch has, and drops it.
    async fn try_body(&self, bytes: u64) -> Result<(), Error> {
        let (mut upload, mut hasher) = (self.term.upload(), blake3::Hasher::new());
        let zeros = Bytes::from(vec![0; PIECE_BYTES_MAX]);
        while hasher.count() < bytes {
            let piece = zeros.slice(..(bytes - hasher.count()).min(PIECE_BYTES_MAX as u64) as usize);
            hasher.update(&piece);
            upload.push(piece);
            tokio::task::yield_now().await;
        }
        upload.seal(hasher.finalize().into(), Seed::random()).await.map(drop)
    }
}
