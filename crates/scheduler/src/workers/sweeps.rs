//! Finding a fault that has struck many workers at once, such as a zone's network or the loss of all spot machines.
//!
//! One worker's late answer proves little, so the detector is patient with it. But it is a reason to *sweep*: to probe every
//! worker at the same moment. Many late answers beside many prompt ones prove much more, and need no patience.

use std::time::Duration;

use super::slow_zones::ROUND_TRIP_MIN;
use super::{Health, Worker, WorkerId, Workers};
use crate::Tuning;
use crate::event::Outbox;

/// The most sweeps in one proof. Their answers take a thirtieth of one slice's byte budget.
const SWEEPS_MAX: u32 = 4;
/// Workers are *many* if they are one in this many of the live ones, and at least [`MANY_MIN`].
const LIVE_PER_SILENT: usize = 8;
const MANY_MIN: usize = 4;
/// If fewer answer promptly, the fault is more likely the leader's own, or that of its zone, and it will soon be replaced.
const ANSWERING_PERCENT_MIN: usize = 40;
/// Many workers are suspected together once their probes have waited this long. TCP has by then sent a lost packet again.
const SILENCE_MIN: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub(super) struct Sweeps {
    is_due: bool,
    /// No sweep is made before this, so that one's answers do not set off the next.
    rests_until: Duration,
    /// Sweeps since a batch last ended.
    pub count: u32,
}

impl Worker {
    /// Whether its last answer was prompt, so that a far path does not explain its silence.
    pub(super) fn has_just_fallen_silent(&self) -> bool {
        self.health == Health::Responsive && !self.answer_times.was_last_slow()
    }
}

impl Workers {
    pub fn doubt_network(&mut self) {
        self.sweeps.is_due = true;
    }

    /// Probes a worker only to time the way. That does not count among a proof's probes.
    pub fn sample(&mut self, id: WorkerId, now: Duration, out: &mut Outbox) {
        self.probe(id, now, false, out);
        self[id].contact.is_sample = true;
    }

    pub(super) fn on_answer(&mut self, id: WorkerId, waited: Duration) {
        self.note_wait(id, waited);
        self[id].answer_times.push(waited);
    }

    /// Notes how long each probe has waited. Answers may have arrived unread in the last `unread_for`.
    pub(super) fn time_probes(&mut self, now: Duration, unread_for: Duration) {
        for id in self.ids() {
            if let Some((_, sent_at)) = self[id].contact.probe {
                self.note_wait(id, now.saturating_sub(sent_at + unread_for));
            }
        }
    }

    fn note_wait(&mut self, id: WorkerId, waited: Duration) {
        let before = std::mem::replace(&mut self[id].answer_times.waiting, waited);
        let has_turned_late = before < ROUND_TRIP_MIN && waited >= ROUND_TRIP_MIN;
        self.sweeps.is_due |= has_turned_late && self[id].is_alive() && !self[id].answer_times.was_last_slow();
    }

    pub(super) fn sweep_if_in_doubt(&mut self, now: Duration, tuning: &Tuning, out: &mut Outbox) {
        let Sweeps { is_due, rests_until, count } = &mut self.sweeps;
        if now < *rests_until || !std::mem::take(is_due) || *count >= SWEEPS_MAX || self.list.len() <= MANY_MIN {
            return;
        }
        (*rests_until, *count) = (now + tuning.down_after / 2, *count + 1);
        for id in self.ids() {
            // A probe would only queue behind the inputs that are on their way.
            if self[id].is_responsive() && self[id].contact.probe.is_none() && now >= self[id].inputs_sent_by {
                self.sample(id, now, out);
            }
        }
    }

    /// If many workers have fallen silent together while enough others answer: the wait after which they are suspected.
    pub(super) fn silence_of_many(&self, tuning: &Tuning) -> Option<Duration> {
        let wait = self.probe_timeout(tuning).max(SILENCE_MIN);
        let many = (self.alive() as usize / LIVE_PER_SILENT).max(MANY_MIN);
        let was_prompt = || self.live().filter(|worker| !worker.answer_times.was_last_slow());
        let silent = was_prompt().filter(|worker| worker.answer_times.waiting > wait);
        let answering = was_prompt().filter(|worker| worker.answer_times.waiting < ROUND_TRIP_MIN);
        let is_own_fault = 100 * answering.count() < ANSWERING_PERCENT_MIN * self.alive() as usize;
        (silent.count() >= many && !is_own_fault).then_some(wait)
    }
}
