//! A node's log never holds the node up, even if whatever reads it stops.
//!
//! A thread of its own writes the lines. Whoever logs waits for that, so that a line is not lost if the node is killed
//! just after. But the waits together may take only a small part of the time. Past that lines are queued, and once the
//! queue is full they are dropped and counted.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const QUEUE_BYTES_MAX: usize = 4 << 20;
/// The waits are paced by a token bucket, which holds this much, and refills by one part in `TIME_PER_WAIT` of the time.
const PATIENCE_MAX: Duration = Duration::from_millis(250);
const TIME_PER_WAIT: u32 = 50;

pub struct LogQueue {
    state: Mutex<State>,
    has_lines: Condvar,
    has_written: Condvar,
}

struct State {
    lines: Vec<u8>,
    /// How many lines have ever been queued, and how many of those are written.
    queued: u64,
    written: u64,
    /// How many were dropped after those in `lines`.
    dropped: u64,
    patience: Duration,
    refilled_at: Instant,
}

impl LogQueue {
    /// Starts the thread that writes to `log`. After a gap it calls `on_gap` with the number of lines that were dropped.
    pub fn start(mut log: impl Write + Send + 'static, on_gap: impl Fn(u64) + Send + 'static) -> io::Result<Arc<Self>> {
        let (patience, refilled_at) = (PATIENCE_MAX, Instant::now());
        let state = State { lines: Vec::new(), queued: 0, written: 0, dropped: 0, patience, refilled_at }.into();
        let queue = Arc::new(LogQueue { state, has_lines: Condvar::new(), has_written: Condvar::new() });
        let shared = queue.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            loop {
                let dropped = shared.write_next(&mut log);
                if dropped > 0 {
                    on_gap(dropped);
                }
            }
        })?;
        Ok(queue)
    }

    pub fn push(&self, line: &[u8]) {
        let mut state = self.lock();
        if state.lines.len() >= QUEUE_BYTES_MAX {
            state.dropped += 1;
            return;
        }
        state.lines.extend_from_slice(line);
        state.queued += 1;
        self.has_lines.notify_one();

        let now = Instant::now();
        let earned = (now - std::mem::replace(&mut state.refilled_at, now)) / TIME_PER_WAIT;
        state.patience = PATIENCE_MAX.min(state.patience + earned);
        let patience = state.patience;
        let mut state = self.wait_until_written(state, patience);
        state.patience = state.patience.saturating_sub(now.elapsed());
    }

    /// Waits until all that is queued is written, or for `time_max`.
    pub fn flush(&self, time_max: Duration) {
        drop(self.wait_until_written(self.lock(), time_max));
    }

    fn wait_until_written<'a>(&self, state: MutexGuard<'a, State>, time_max: Duration) -> MutexGuard<'a, State> {
        let last = state.queued;
        let waited = self.has_written.wait_timeout_while(state, time_max, |state| state.written < last);
        waited.unwrap_or_else(PoisonError::into_inner).0
    }

    /// Waits for lines and writes them. It returns how many were dropped after them.
    fn write_next(&self, log: &mut impl Write) -> u64 {
        let waited = self.has_lines.wait_while(self.lock(), |state| state.written == state.queued);
        let mut state = waited.unwrap_or_else(PoisonError::into_inner);
        let (lines, dropped) = (std::mem::take(&mut state.lines), std::mem::take(&mut state.dropped));
        let last = state.queued;
        drop(state);
        // A write for each line, so that those of processes that share a pipe do not mix. A failure has nowhere to be told.
        let _ = lines.split_inclusive(|&byte| byte == b'\n').try_for_each(|line| log.write_all(line));
        self.lock().written = last;
        self.has_written.notify_all();
        dropped
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_nobody_up_and_each_line_is_written_or_counted() {
        const LINES: u64 = 200;
        let ((reader, writer), (gap, gaps)) = (io::pipe().unwrap(), mpsc::channel());
        let queue = LogQueue::start(writer, move |dropped| gap.send(dropped).unwrap()).unwrap();
        let line = " ".repeat(QUEUE_BYTES_MAX / 32) + "\n";
        (0..LINES).for_each(|_| queue.push(line.as_bytes()));
        assert!(queue.lock().lines.len() < QUEUE_BYTES_MAX + line.len());

        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let reading = std::thread::spawn(|| lines.take_while(|line| line != "end").count() as u64);
        queue.flush(Duration::from_secs(3600));
        queue.push(b"end\n");
        assert_eq!(reading.join().unwrap() + gaps.try_iter().sum::<u64>(), LINES);
    }
}
