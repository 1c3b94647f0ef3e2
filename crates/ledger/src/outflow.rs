//! How long a leader's own bodies may keep its link full. Heartbeats queue behind them, and would do so behind any other leader's.
//!
//! Delay alone cannot tell a full link from a slow zone, and a slow zone's leader sends bodies too. But a link that is merely full
//! carries them as quickly as it ever has. So each send is given a time, by the best rate of this term, and excuses delay only
//! until it has ended or that time is up (journal/slow-leader.md).

use std::time::Duration;

use tokio::time::Instant;

use crate::waiting::Signal;

/// In bytes a second. It holds until a better rate is measured, so a link that is far narrower counts as slow.
const RATE_MIN: f64 = 2e6;
/// A full link also carries what is not counted here, such as the members' copies. So a send gets this many times what it needs.
const SLACK: f64 = 2.0;

/// What a leader has on its way out.
#[derive(Default)]
pub struct Outflow {
    sends: Vec<Send>,
    sends_begun: u64,
    /// Since when some write to a mirror has been under way, how many are, and the bytes of those that have ended since.
    spell: Option<(Instant, usize, usize)>,
    best_rate: f64,
}

struct Send {
    number: u64,
    began: Instant,
    bytes: usize,
    /// Its own bytes, and those that it found on their way.
    bytes_ahead: usize,
}

impl Outflow {
    /// A new term has shown no rate yet. So the lead moves only once after every link has narrowed.
    pub fn forget_rate(&mut self) {
        self.best_rate = 0.0;
    }

    /// For how much longer the link may be full.
    pub fn backlog(&self) -> Duration {
        self.sends.iter().map(|send| send.time_left(self.best_rate)).max().unwrap_or_default()
    }

    /// Returns the send's number. Unless it is a [`Write`], nothing shows its end, and it counts until its time is up.
    pub fn begin(&mut self, bytes: usize) -> u64 {
        self.sends.retain(|send| !send.time_left(self.best_rate).is_zero());
        let bytes_ahead = bytes + self.sends.iter().map(|send| send.bytes).sum::<usize>();
        self.sends_begun += 1;
        self.sends.push(Send { number: self.sends_begun, began: Instant::now(), bytes, bytes_ahead });
        self.sends_begun
    }

    /// Only writes to other coordinators show the link's rate, since the archive may be a folder on this machine.
    fn begin_timing(&mut self) {
        self.spell.get_or_insert((Instant::now(), 0, 0)).1 += 1;
    }

    /// A write that was timed has ended, and has delivered so many bytes.
    fn end_timing(&mut self, delivered: usize) {
        let (since, writes, bytes) = self.spell.take().expect("its timing has begun");
        let rate = (bytes + delivered) as f64 / since.elapsed().max(Duration::from_millis(1)).as_secs_f64();
        self.best_rate = self.best_rate.max(rate);
        self.spell = (writes > 1).then_some((since, writes - 1, bytes + delivered));
    }
}

impl Send {
    fn time_left(&self, rate: f64) -> Duration {
        Duration::from_secs_f64(SLACK * self.bytes_ahead as f64 / rate.max(RATE_MIN))
            .saturating_sub(self.began.elapsed())
    }
}

/// One write of a body's chunk to a copy other than the leader's own mirror.
pub struct Write<'a> {
    outflow: &'a Signal<Outflow>,
    number: u64,
    is_timed: bool,
    pub delivered: usize,
}

impl<'a> Write<'a> {
    pub fn begin(outflow: &'a Signal<Outflow>, bytes: usize, is_to_mirror: bool) -> Self {
        let number = outflow.change(|outflow| {
            if is_to_mirror {
                outflow.begin_timing();
            }
            outflow.begin(bytes)
        });
        Write { outflow, number, is_timed: is_to_mirror, delivered: 0 }
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        self.outflow.change(|outflow| {
            outflow.sends.retain(|send| send.number != self.number);
            if self.is_timed {
                outflow.end_timing(self.delivered);
            }
        });
    }
}
