//! How long a leader's own bodies may keep its link full. Heartbeats queue behind them, and would do so behind any other leader's.
//!
//! Delay alone cannot tell a full link from a slow zone, and a slow zone's leader sends bodies too. But a link that is merely full
//! carries them about as quickly as it ever has. So bytes excuse delay only until they have arrived, or until half the best rate of
//! this term would have delivered them (journal/slow-leader.md).

use std::time::Duration;

use tokio::time::Instant;

use crate::waiting::Signal;

/// In bytes a second. It holds until a better rate is measured, so a link that is far narrower counts as slow.
const RATE_MIN: f64 = 2e6;
/// A full link also carries what is not counted here, such as the members' copies. So bytes get this many times what they need.
const SLACK: f64 = 2.0;

/// What a leader has on its way out.
#[derive(Default)]
pub struct Outflow {
    /// Two leaky buckets, in bytes: for the [`Write`]s, and for bytes whose arrival nothing shows.
    written: f64,
    others: f64,
    leaked_at: Option<Instant>,
    /// The bytes of the writes that are under way.
    writing: usize,
    spell: Option<Spell>,
    best_rate: f64,
}

/// A time throughout which some write to another mirror is under way.
struct Spell {
    since: Instant,
    writes: usize,
    delivered: usize,
}

impl Outflow {
    /// A new term has shown no rate yet. So the lead moves only once after every link has narrowed.
    pub fn forget_rate(&mut self) {
        self.leak();
        self.best_rate = 0.0;
    }

    /// For how much longer the link may be full.
    pub fn backlog(&self) -> Duration {
        let time = Duration::from_secs_f64((self.written + self.others) / self.leak_rate());
        time.saturating_sub(self.leaked_at.map_or(Duration::ZERO, |at| at.elapsed()))
    }

    /// Counts bytes whose arrival nothing shows.
    pub fn add(&mut self, bytes: usize) {
        self.leak();
        self.others += bytes as f64;
    }

    fn leak_rate(&self) -> f64 {
        self.best_rate.max(RATE_MIN) / SLACK
    }

    fn leak(&mut self) {
        let time = self.leaked_at.replace(Instant::now()).map_or(Duration::ZERO, |at| at.elapsed());
        let leaked = time.as_secs_f64() * self.leak_rate();
        self.written = (self.written - (leaked - self.others).max(0.0)).max(0.0);
        self.others = (self.others - leaked).max(0.0);
    }
}

/// One write of a body's chunk to a copy other than the leader's own mirror.
pub struct Write<'a> {
    outflow: &'a Signal<Outflow>,
    bytes: usize,
    /// Only writes to other coordinators show the link's rate, since the archive may be a folder on this machine.
    is_to_mirror: bool,
    pub has_arrived: bool,
}

impl<'a> Write<'a> {
    pub fn begin(outflow: &'a Signal<Outflow>, bytes: usize, is_to_mirror: bool) -> Self {
        outflow.change(|outflow| {
            outflow.leak();
            outflow.written += bytes as f64;
            outflow.writing += bytes;
            if is_to_mirror {
                outflow.spell.get_or_insert(Spell { since: Instant::now(), writes: 0, delivered: 0 }).writes += 1;
            }
        });
        Write { outflow, bytes, is_to_mirror, has_arrived: false }
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        self.outflow.change(|outflow| {
            outflow.leak();
            outflow.writing -= self.bytes;
            outflow.written = outflow.written.min(outflow.writing as f64);
            if let Some(spell) = outflow.spell.as_mut().filter(|_| self.is_to_mirror) {
                spell.writes -= 1;
                spell.delivered += if self.has_arrived { self.bytes } else { 0 };
                let time = spell.since.elapsed().max(Duration::from_millis(1));
                outflow.best_rate = outflow.best_rate.max(spell.delivered as f64 / time.as_secs_f64());
            }
            outflow.spell.take_if(|spell| spell.writes == 0);
        });
    }
}
