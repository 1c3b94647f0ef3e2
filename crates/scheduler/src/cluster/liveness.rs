//! Telling a stalled worker from a slow one, within the byte budget.
//!
//! There are no heartbeats during a proof. A busy worker's reports come about a beat apart, and when one is overdue
//! the leader sends a probe. The worker's network task answers at once, however busy its core is, so a probe that
//! waits means a worker that is paused, dead or cut off.

use std::time::Duration;

use super::{Cluster, WorkerId};
use crate::{Note, Order, Report};

/// How long a worker with nothing to do is left alone. During a proof this doubles after every few probes.
const REST: Duration = Duration::from_millis(1500);
const PROBES_PER_DOUBLING: u32 = 4;

/// The most probes that one worker gets during one proof.
const PROBES_MAX: u32 = 28;

/// The least that an answer is waited for, and the least before a worker stops counting as alive.
const PATIENCE_MIN: Duration = Duration::from_millis(8);
const LAPSE_MIN: Duration = Duration::from_millis(1500);

/// A silence shorter than this was the host's or the network's doing. Each such false alarm makes the leader more
/// patient, up to a bound, and each batch makes it a little less so.
const FALSE_ALARM_MAX: Duration = Duration::from_millis(250);
const CAUTION_MAX: f32 = 50.0;
const CAUTION_KEPT: f32 = 0.85;

/// After this long without an answer the connection is closed, which frees what is queued on it.
const HANG_UP: Duration = Duration::from_secs(60);

impl Cluster {
    /// Notes that a worker said something, and returns whether it was thought silent.
    pub fn hear(&mut self, id: WorkerId, report: &Report, beat: Duration) -> bool {
        if self[id].lapsed && !self.is_back(id, report) {
            return false;
        }
        let (now, patience) = (self.now, self.patience(beat));
        self[id].heard_at = now;
        let waited = self[id].probed_at.take().map(|probed_at| now.saturating_sub(probed_at));
        self.placement.is_stale |= std::mem::take(&mut self[id].lapsed);
        let was_silent = std::mem::take(&mut self[id].silent);
        if was_silent {
            let is_false_alarm = waited.is_some_and(|waited| waited < FALSE_ALARM_MAX.max(patience * 4));
            if is_false_alarm && !std::mem::replace(&mut self[id].has_alarmed, true) {
                self.caution = (self.caution * (1.0 + 8.0 / (self.config.slices + 32) as f32)).min(CAUTION_MAX);
            }
            self[id].progress_at = now;
            self.note(Note::Woke { worker: self.name(id) });
        }
        was_silent
    }

    /// Probes those who are overdue and judges those who have not answered. `first` is the rank of the most pressing
    /// batch, if one is being proven. Returns the workers to hang up on.
    pub fn call_roll(&mut self, first: Option<u64>, beat: Duration) -> Vec<WorkerId> {
        // When many keep the leader waiting at once, the likelier cause is something that they share, and it will pass.
        let waiting = self.workers.iter().filter(|worker| worker.probed_at.is_some() && !worker.silent).count();
        let is_crowd = waiting > 2 + self.config.slices as usize / 12;
        let (now, patience) = (self.now, (self.patience(beat) * if is_crowd { 4 } else { 1 }).min(REST));
        let mut hopeless = Vec::new();
        for id in self.ids() {
            if self[id].quarantined_until.take_if(|until| *until <= now).is_some() {
                self.placement.is_stale = true;
            }
            match self[id].probed_at.map(|probed_at| now.saturating_sub(probed_at)) {
                Some(waited) if waited > HANG_UP => hopeless.push(id),
                Some(waited) if waited > patience => self.miss(id, waited > LAPSE_MIN.max(patience * 2)),
                None if self[id].greeted && self.is_overdue(id, first, beat) => {
                    self[id].probed_at = Some(now);
                    self[id].probes += u32::from(first.is_some());
                    self.send(id, Order::Probe);
                }
                _ => {}
            }
        }
        hopeless
    }

    /// The first batch has ended: each worker has a new budget of probes, and the next batch's work starts now.
    pub fn renew_probes(&mut self) {
        self.caution = (self.caution * CAUTION_KEPT).max(1.0);
        for worker in &mut self.workers {
            (worker.probes, worker.has_alarmed, worker.progress_at) = (0, false, self.now);
        }
    }

    /// The leader itself was held up, so answers may be waiting unread. That time is not held against anyone.
    pub fn excuse(&mut self, delay: Duration) {
        for worker in self.workers.iter_mut().filter(|worker| !worker.silent) {
            worker.probed_at = worker.probed_at.map(|at| (at + delay).min(self.now));
            worker.progress_at = (worker.progress_at + delay).min(self.now);
        }
    }

    /// What was queued behind a partition arrives when it heals, whatever has become of its sender since. So a worker
    /// that has lapsed is back only when it answers a new question promptly.
    fn is_back(&mut self, id: WorkerId, report: &Report) -> bool {
        let (now, number) = (self.now, self.next_serial() as u8);
        let worker = &mut self[id];
        let is_answer = worker.echo.take_if(|echo| *report == Report::Echo(*echo)).is_some();
        let is_prompt = worker.probed_at.is_some_and(|at| now <= at + LAPSE_MIN);
        if is_answer && (is_prompt || worker.probes >= PROBES_MAX) {
            return true;
        }
        if worker.echo.is_none() {
            (worker.echo, worker.probed_at, worker.probes) = (Some(number), Some(now), worker.probes + 1);
            self.send(id, Order::Echo(number));
        }
        false
    }

    /// How long an answer is waited for.
    fn patience(&self, beat: Duration) -> Duration {
        beat.mul_f32(0.3).max(PATIENCE_MIN).mul_f32(self.caution).min(REST)
    }

    fn is_overdue(&self, id: WorkerId, first: Option<u64>, beat: Duration) -> bool {
        let worker = &self[id];
        let quiet = self.now.saturating_sub(worker.heard_at);
        let Some(rank) = first else { return quiet > REST };
        let doublings = worker.probes / PROBES_PER_DOUBLING;
        let is_late = |work: f32| {
            let beats = (1.25 * work * worker.slowness.recent().max(1.0) + 0.2) * (1 + doublings) as f32;
            quiet.min(self.now.saturating_sub(worker.progress_at)) > beat.mul_f32(beats).max(PATIENCE_MIN)
        };
        worker.probes < PROBES_MAX
            && (quiet > REST * (1 << doublings) || worker.work_to_next_report(rank).is_some_and(is_late))
    }

    fn miss(&mut self, id: WorkerId, has_lapsed: bool) {
        if !std::mem::replace(&mut self[id].silent, true) {
            self.has_new_silence = true;
            self[id].slowness.note_silence();
            self.note(Note::Silent { worker: self.name(id) });
        }
        if has_lapsed && !std::mem::replace(&mut self[id].lapsed, true) {
            self.placement.is_stale = true;
        }
    }
}
