//! Whether this coordinator is in contact with the ledger, which `ledger_watch` reads a few times a second.
//!
//! When the reads stop succeeding, contact is broken: waiting clients are sent away, and `/readyz` says 503.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tutti_ledger::Error;

/// After this long without an answer, contact is broken. An election among the ledger's members takes about a second.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// How long a coordinator that has been out of contact waits before it relies on the ledger. The ledger may have gone
/// back meanwhile, and this gives the other coordinators time to notice that and halt it. They need one poll.
const ROLLBACK_CHECK_TIME: Duration = Duration::from_secs(2);

pub(crate) struct LedgerContact {
    /// Zero with an embedded ledger, which no other coordinator reads.
    rollback_check_time: Duration,
    /// The reads of the ledger's progress, which also show that it has not gone back.
    progress: Answers,
    /// A standby's polls of the seat. Each is a single read, so they go on while a slow ledger breaks the others off.
    polls: Answers,
}

#[derive(Default)]
struct Answers(Mutex<Option<Span>>);

/// The first and the last of a series of answers, with no break between them.
#[derive(Clone, Copy)]
struct Span {
    first: Instant,
    last: Instant,
}

impl LedgerContact {
    pub fn new(has_peers: bool) -> Self {
        LedgerContact {
            rollback_check_time: if has_peers { ROLLBACK_CHECK_TIME } else { Duration::ZERO },
            progress: Answers::default(),
            polls: Answers::default(),
        }
    }

    /// Returns once the ledger has been answering for [`ROLLBACK_CHECK_TIME`]. Call it just after the ledger has answered.
    pub async fn wait_for_rollback_checks(&self) {
        let spans = [self.progress.span(), self.polls.span()].into_iter().flatten();
        let since = spans.map(|span| span.first).min().unwrap_or_else(Instant::now);
        sleep_until(since + self.rollback_check_time).await;
    }

    /// Whether the ledger has answered in the last few seconds, and had not gone back.
    pub fn is_working(&self) -> bool {
        self.progress.span().is_some()
    }

    /// Returns once contact is broken. Call it just after the ledger has answered.
    pub async fn broken(&self) -> Error {
        sleep(SILENCE_MAX).await;
        while let Some(span) = self.progress.span() {
            sleep_until(span.last + SILENCE_MAX).await;
        }
        Error::Unavailable(format!("this coordinator has not heard from it for {SILENCE_MAX:?}; ask another"))
    }

    pub fn note_answer(&self) {
        self.progress.note();
    }

    pub fn note_poll(&self) {
        self.polls.note();
    }
}

impl Answers {
    /// The present span, unless it is broken.
    fn span(&self) -> Option<Span> {
        self.0.lock().filter(|span| span.last.elapsed() < SILENCE_MAX)
    }

    fn note(&self) {
        let last = Instant::now();
        let first = self.span().map_or(last, |span| span.first);
        *self.0.lock() = Some(Span { first, last });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn wait_after_polls(gap: Duration) -> Duration {
        let contact = LedgerContact::new(true);
        contact.note_answer();
        for _ in 0..5 {
            sleep(gap).await;
            contact.note_poll();
        }
        let began = Instant::now();
        contact.wait_for_rollback_checks().await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_waits_after_a_silent_ledger_but_not_after_a_slow_one() {
        assert_eq!(wait_after_polls(SILENCE_MAX).await, ROLLBACK_CHECK_TIME);
        assert_eq!(wait_after_polls(SILENCE_MAX / 3).await, Duration::ZERO);
    }
}
