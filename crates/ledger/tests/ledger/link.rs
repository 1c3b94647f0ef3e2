//! A host's way out: a narrow link behind a FIFO, as TCP fills it.
//!
//! Large messages queue without a bound, in their senders' sockets. A small one has a connection of its own, and so waits only for
//! the FIFO. Writes to the archive do not pass here.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// With a heartbeat's period, that is more than the silence after which a leader is replaced.
const BUFFER: Duration = Duration::from_millis(400);
/// TCP sends a lost packet again after this time and a round trip.
const RESEND_AFTER: Duration = Duration::from_millis(200);
const SMALL_BYTES_MAX: usize = 10_000;

#[derive(Default)]
pub struct Link(Mutex<State>);

#[derive(Default)]
struct State {
    /// Zero if sending takes no time.
    megabits: u64,
    /// What the FIFO holds, unless that is [`BUFFER`].
    buffer: Option<Duration>,
    /// Since when the FIFO has been filling, and until when the link will be busy.
    busy: Option<Range<Instant>>,
    /// A full FIFO drops one in so many small messages, or none if this is zero.
    drops_one_in: u32,
    met_full: u32,
}

impl Link {
    pub fn set_megabits(&self, megabits: u64) {
        self.0.lock().megabits = megabits;
    }

    pub fn set_buffer(&self, time: Duration) {
        self.0.lock().buffer = Some(time);
    }

    pub fn drop_one_in(&self, count: u32) {
        self.0.lock().drops_one_in = count;
    }

    /// One connection's slow start fills the FIFO at the link's own rate. But the first packets of many fill it at once.
    pub fn send_to_many(&self, bytes: usize) {
        let mut state = self.0.lock();
        let busy = state.enqueue(bytes);
        state.busy = Some(busy.start - state.buffer.unwrap_or(BUFFER)..busy.end);
    }

    pub async fn send(&self, bytes: usize) {
        let arrival = self.0.lock().arrival(bytes);
        if let Some(arrival) = arrival {
            sleep_until(arrival).await;
        }
    }
}

impl State {
    fn enqueue(&mut self, bytes: usize) -> Range<Instant> {
        let (now, time) = (Instant::now(), Duration::from_micros(8 * bytes as u64 / self.megabits));
        let busy = self.busy.take().filter(|busy| busy.end > now).unwrap_or(now..now);
        self.busy.insert(busy.start..busy.end + time).clone()
    }

    fn arrival(&mut self, bytes: usize) -> Option<Instant> {
        let (now, busy) = (Instant::now(), (self.megabits > 0).then(|| self.enqueue(bytes))?);
        if bytes > SMALL_BYTES_MAX {
            return Some(busy.end);
        }
        let buffer = self.buffer.unwrap_or(BUFFER);
        let through_fifo = |at: Instant| busy.end.clamp(at, at + buffer.min(at - busy.start));
        let is_full = through_fifo(now) == now + buffer;
        self.met_full += u32::from(is_full);
        let is_dropped = is_full && self.met_full.is_multiple_of(self.drops_one_in);
        Some(through_fifo(if is_dropped { now + buffer + RESEND_AFTER } else { now }))
    }
}
