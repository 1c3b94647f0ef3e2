//! Noticing that a leader gets nowhere, so that it steps aside. This module does no I/O.
//!
//! The fault may lie elsewhere, with workers that lie or a batch that is very slow. So each limit doubles with each restart
//! that has brought no outcome, and stepping aside can never be what keeps a batch from its proof.

use std::collections::HashMap;
use std::time::Duration;

use tutti_protocol::{JobId, Verdict};

pub(super) const POLL_PERIOD: Duration = Duration::from_secs(1);
/// How often the replies for a batch may be found wrong after the leader's own check has found the batch valid. By then
/// other workers have redone them twice.
const DISPUTES_MAX: u32 = 3;
/// Nothing may move for this many times the usual time of a batch, and in any case for the minimum.
const STANDSTILL_FACTOR: u32 = 5;
const STANDSTILL_MIN: Duration = Duration::from_secs(60);

pub(super) struct ProgressWatch {
    disputes_max: u32,
    standstill_max: Duration,
    /// For each batch that is known to be valid, how often its replies have been found wrong since.
    disputes: HashMap<JobId, u32>,
    /// For how long nothing has moved, though something could have. It counts polls, so a paused machine adds nothing.
    standstill: Duration,
}

impl ProgressWatch {
    /// `restarts` is how often this coordinator has restarted since it last published an outcome.
    pub fn new(usual_batch_time: Duration, restarts: u32) -> Self {
        ProgressWatch {
            disputes_max: DISPUTES_MAX << restarts,
            standstill_max: STANDSTILL_MIN.max(usual_batch_time * STANDSTILL_FACTOR) * (1 << restarts),
            disputes: HashMap::new(),
            standstill: Duration::ZERO,
        }
    }

    pub fn on_found_valid(&mut self, job: JobId) {
        self.disputes.insert(job, 0);
    }

    /// Takes the combiner's verdict, and says why the leader should step aside, if it should.
    pub fn on_verdict(&mut self, job: JobId, verdict: &Verdict) -> Option<String> {
        let is_dispute = matches!(verdict, Verdict::Suspect(_) | Verdict::Inconsistent);
        let disputes = self.disputes.get_mut(&job).filter(|_| is_dispute)?;
        *disputes += 1;
        (*disputes >= self.disputes_max)
            .then(|| format!("it found the replies for a valid batch wrong {disputes} times"))
    }

    /// Call it every [`POLL_PERIOD`]. It says why the leader should step aside, if it should.
    pub fn on_poll(&mut self, could_move: bool) -> Option<String> {
        if could_move {
            self.standstill += POLL_PERIOD;
        }
        (self.standstill > self.standstill_max).then(|| format!("no batch has moved for {:?}", self.standstill_max))
    }

    pub fn on_slice_done(&mut self) {
        self.standstill = Duration::ZERO;
    }

    pub fn on_published(&mut self, job: JobId) {
        self.disputes.remove(&job);
        self.standstill = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn polls_until_it_steps_aside(watch: &mut ProgressWatch) -> usize {
        std::iter::repeat_with(|| watch.on_poll(true)).take_while(Option::is_none).count()
    }

    #[test]
    fn a_standstill_counts_only_while_a_batch_could_move_and_each_restart_doubles_its_limit() {
        for (restarts, seconds) in [(0, 450), (2, 1800)] {
            let mut watch = ProgressWatch::new(Duration::from_secs(90), restarts);
            assert!((0..10_000).all(|_| watch.on_poll(false).is_none()));
            assert_eq!(polls_until_it_steps_aside(&mut watch), seconds);
            watch.on_slice_done();
            assert_eq!(polls_until_it_steps_aside(&mut watch), seconds);
        }
    }

    #[test]
    fn disputes_count_only_once_the_batch_is_known_to_be_valid() {
        let dispute = Verdict::Suspect(vec![0]);
        let mut watch = ProgressWatch::new(Duration::ZERO, 1);
        assert!((0..100).all(|_| watch.on_verdict(JobId(1), &dispute).is_none()));
        watch.on_found_valid(JobId(1));
        assert_eq!((1..).find(|_| watch.on_verdict(JobId(1), &dispute).is_some()), Some(6));
    }
}
