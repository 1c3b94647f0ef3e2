//! Telling an upload or an answer that is slow from one that has stalled.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream, TryStreamExt};
use tokio::time::Instant;

use crate::Error;

/// A body is handed to its connection in chunks of this size. The next is taken only when there is room for it.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;

/// When one attempt's connection last took a chunk of its body, and last brought one of its answer.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<Mutex<Times>>);

#[derive(Default)]
struct Times {
    began: Option<Instant>,
    first_sent: Option<Instant>,
    bytes_sent: usize,
    sent: Option<Instant>,
    received: Option<Instant>,
}

impl Progress {
    pub fn last_sent_at(&self) -> Option<Instant> {
        self.times().sent
    }

    /// For how long the connection has gone on taking chunks after this time.
    pub fn time_sending_since(&self, since: Instant) -> Duration {
        let times = self.times();
        times.sent.zip(times.first_sent).map_or(Duration::ZERO, |(last, first)| last - first.max(since))
    }

    /// The attempt sends its body from this offset.
    pub fn begin_at(&self, offset: usize) {
        let mut times = self.times();
        times.bytes_sent = offset;
        times.began.get_or_insert_with(Instant::now);
    }

    pub fn began_at(&self) -> Option<Instant> {
        self.times().began
    }

    pub fn bytes_sent(&self) -> usize {
        self.times().bytes_sent
    }

    pub fn last_received_at(&self) -> Option<Instant> {
        self.times().received
    }

    pub fn last_moved_at(&self) -> Option<Instant> {
        let times = self.times();
        times.sent.max(times.received)
    }

    pub fn note_received(&self) {
        self.times().received = Some(Instant::now());
    }

    /// The chunks of a body of these parts, whose progress this is.
    pub fn track<S: Stream<Item = Result<Bytes, Error>>>(&self, parts: S) -> impl Stream<Item = S::Item> + use<S> {
        let progress = self.clone();
        let note = move |chunk: &Bytes| {
            let (mut times, now) = (progress.times(), Instant::now());
            times.first_sent.get_or_insert(now);
            times.bytes_sent += chunk.len();
            times.sent = Some(now);
        };
        parts.map_ok(chunks).try_flatten().inspect_ok(note)
    }

    fn times(&self) -> MutexGuard<'_, Times> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn chunks(part: Bytes) -> impl Stream<Item = Result<Bytes, Error>> {
    let starts = (0..part.len()).step_by(CHUNK_BYTES);
    stream::iter(starts.map(move |start| Ok(part.slice(start..part.len().min(start + CHUNK_BYTES)))))
}
