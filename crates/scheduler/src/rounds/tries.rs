//! A batch whose input may crash or hang the circuit's code: which slices to hold back, and how long a witness may take.
//!
//! A worker survives such a *crash*, and reports it. But each try may cost a worker the whole time limit, which other
//! batches then wait for. So the batch is held back while the leader checks the slice.
//!
//! ```text
//!         a report             another report               the check passes, or a worker builds the slice
//!  Calm ───────────▶ Checking ────────────────▶ Holding ───────────────────────────────────────────────────▶ Calm
//! ```
//!
//! One report holds nothing back, so that one faulty worker cannot make every batch wait for a check.
//!
//! This module only sets times. Whose fault a crash is, `inquiry` decides.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::SliceId;

use crate::workers::WorkerId;

/// While a batch is held back, a worker is given the suspect slice this long after the last try must have ended. The
/// check itself may be held up, and a valid batch must not wait for it.
const RETRY_GAP: Duration = Duration::from_secs(30);
/// Each further try has this many times as long, so a witness that is only slow is soon given enough.
const LIMIT_GROWTH: u32 = 16;
const LIMIT_MAX: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(crate) struct Tries {
    state: State,
    /// How many times the limit has grown, if each long try has needed that.
    raises: u32,
    /// How many of a suspect's long tries have crashed. One that was cut short does not show that it needs longer.
    long_tries_crashed: u32,
    /// Whether the suspect's next try holds nothing back, so that a second worker may try it meanwhile.
    is_next_try_shared: bool,
    /// The slices that workers were given after the limit had grown.
    long_tries: BTreeSet<(SliceId, WorkerId)>,
    /// The slices of which such a try has crashed, or has been interrupted.
    pub failed_with_time: BTreeSet<SliceId>,
    /// The longest that a worker has reported for one of the batch's witnesses.
    pub longest_witness: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Calm,
    Checking {
        suspect: SliceId,
    },
    Holding {
        suspect: SliceId,
        retry_at: Duration,
    },
}

impl Tries {
    /// Takes a worker's report, and returns the slice to check. That is one at a time, however many workers report.
    pub fn on_report(&mut self, slice: SliceId, worker: WorkerId, now: Duration) -> SliceId {
        let suspect = self.choose_suspect(slice, now);
        self.failed_with_time.extend(self.is_long(slice, worker).then_some(slice));
        if slice == suspect && self.is_long(slice, worker) {
            self.long_tries_crashed = self.long_tries_crashed.saturating_add(1);
        }
        suspect
    }

    fn choose_suspect(&mut self, slice: SliceId, now: Duration) -> SliceId {
        match self.state {
            State::Checking { suspect } => {
                self.hold(suspect, now + RETRY_GAP);
                suspect
            }
            State::Holding { suspect, retry_at } if now < retry_at + RETRY_GAP => suspect,
            State::Calm | State::Holding { .. } => {
                self.state = State::Checking { suspect: slice };
                slice
            }
        }
    }

    /// A slice's input was sent to a worker, with this limit.
    pub fn on_input_sent(&mut self, slice: SliceId, worker: WorkerId, limit: Duration, now: Duration) {
        if self.is_limit_raised() {
            self.long_tries.insert((slice, worker));
        }
        if matches!(self.state, State::Holding { suspect, retry_at } if suspect == slice && now >= retry_at)
            && !std::mem::take(&mut self.is_next_try_shared)
        {
            self.hold(slice, now + limit + RETRY_GAP);
        }
    }

    /// If this slice is the suspect, it gets a long try at once, and the shortest such, to confirm a crash in its check.
    /// If the try `is_shared`, a second worker may try beside the first.
    pub fn retry_now(&mut self, slice: SliceId, is_shared: bool, now: Duration) {
        if self.is_suspect(slice) {
            self.state = State::Holding { suspect: slice, retry_at: now };
            (self.raises, self.long_tries_crashed) = (1, 0);
            self.is_next_try_shared = is_shared;
        }
    }

    /// Makes this slice the suspect. Returns whether it was not already.
    pub fn make_suspect(&mut self, slice: SliceId) -> bool {
        let is_new = !self.is_suspect(slice);
        if is_new {
            self.state = State::Checking { suspect: slice };
        }
        is_new
    }

    /// A hold allows for the whole limit of the suspect's last try, up to an hour. This shortens it if that try has ended
    /// sooner. The gap doubles with each try, to keep within the byte budget, unless the suspect is known to be valid.
    pub fn shorten_hold(
        &mut self,
        is_being_tried: impl Fn(SliceId) -> bool,
        is_valid: impl Fn(SliceId) -> bool,
        now: Duration,
    ) {
        if let State::Holding { suspect, retry_at } = &mut self.state
            && !is_being_tried(*suspect)
        {
            let doublings = if is_valid(*suspect) { 0 } else { self.raises.saturating_sub(2) };
            let gap = RETRY_GAP.saturating_mul(2_u32.saturating_pow(doublings));
            *retry_at = (now + gap).min(*retry_at);
        }
    }

    pub fn has_had_long_try(&self, slice: SliceId) -> bool {
        self.long_tries.iter().any(|&(tried, _)| tried == slice)
    }

    /// The workers that have been given a long try.
    pub fn long_triers(&self) -> impl Iterator<Item = WorkerId> {
        self.long_tries.iter().map(|&(_, worker)| worker)
    }

    /// Whether this worker has been given this slice with a longer limit than the usual one.
    pub fn is_long(&self, slice: SliceId, worker: WorkerId) -> bool {
        self.long_tries.contains(&(slice, worker))
    }

    /// A check or a worker has built this slice's witness. If it was the suspect, the batch goes on with a longer limit.
    pub fn on_built(&mut self, slice: SliceId) {
        if self.is_suspect(slice) {
            self.state = State::Calm;
            self.raises = self.raises.max(1);
        }
    }

    /// Makes `earlier` the suspect, if that is `invalid` or a later slice. Returns whether it was.
    pub fn replace_suspect(&mut self, invalid: SliceId, earlier: SliceId) -> bool {
        match &mut self.state {
            State::Checking { suspect } | State::Holding { suspect, .. } if *suspect >= invalid => *suspect = earlier,
            _ => return false,
        }
        true
    }

    /// Whether no worker may be given this slice for now. If nobody takes up the suspect's next try, the hold lapses.
    pub fn holds_back(&self, slice: SliceId, has_witness: bool, now: Duration) -> bool {
        match self.state {
            State::Calm | State::Checking { .. } => false,
            State::Holding { suspect, retry_at } if suspect == slice => now < retry_at,
            State::Holding { retry_at, .. } => !has_witness && now < retry_at + RETRY_GAP,
        }
    }

    /// This batch's limit for a witness, given the usual one.
    pub fn limit(&self, usual: Duration) -> Duration {
        let raises = self.raises.min(self.long_tries_crashed.saturating_add(1));
        usual.saturating_mul(LIMIT_GROWTH.saturating_pow(raises)).min(LIMIT_MAX)
    }

    /// When a try that is given out now must have ended, if it is a long one.
    pub fn end_of_long_try(&self, limit: Duration, now: Duration) -> Option<Duration> {
        self.is_limit_raised().then(|| now + limit + RETRY_GAP)
    }

    pub fn is_limit_raised(&self) -> bool {
        self.raises > 0
    }

    fn is_suspect(&self, slice: SliceId) -> bool {
        matches!(self.state, State::Checking { suspect } | State::Holding { suspect, .. } if suspect == slice)
    }

    fn hold(&mut self, suspect: SliceId, retry_at: Duration) {
        self.state = State::Holding { suspect, retry_at };
        self.raises = self.raises.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const WORKER: WorkerId = WorkerId(0);

    fn held(tries: &Tries, now: Duration) -> Vec<SliceId> {
        // Only slice 0 has been built.
        (0..3).filter(|&slice| tries.holds_back(slice, slice == 0, now)).collect()
    }

    #[test]
    fn the_second_report_holds_back_the_unbuilt_slices_until_the_suspect_is_built() {
        let mut tries = Tries::default();
        assert_eq!(tries.on_report(1, WORKER, SECOND), 1);
        assert!(held(&tries, SECOND).is_empty());
        assert_eq!(tries.on_report(2, WORKER, SECOND), 1);
        tries.on_built(0);
        assert_eq!(held(&tries, SECOND), [1, 2]);
        tries.on_built(1);
        assert!(held(&tries, SECOND).is_empty());
        assert_eq!(tries.limit(SECOND), 16 * SECOND);
    }

    #[test]
    fn without_a_check_the_suspect_is_tried_alone_for_longer_each_time_and_no_hold_lasts_for_ever() {
        let mut tries = Tries::default();
        tries.on_report(1, WORKER, Duration::ZERO);
        tries.on_report(1, WORKER, Duration::ZERO);
        assert_eq!(held(&tries, RETRY_GAP), [2]);
        tries.on_input_sent(1, WORKER, tries.limit(SECOND), RETRY_GAP);
        assert_eq!(held(&tries, 2 * RETRY_GAP), [1, 2]);
        assert_eq!(tries.limit(SECOND), 16 * SECOND, "that try may only have been cut short");
        tries.on_report(1, WORKER, RETRY_GAP + 16 * SECOND);
        assert_eq!(tries.limit(SECOND), 256 * SECOND);
        assert!(held(&tries, 4 * RETRY_GAP).is_empty());
    }
}
