//! Noticing that a leader gets nowhere, so that it steps aside. This module does no I/O.
//!
//! The fault may lie elsewhere, with workers that lie or a batch that is very slow. So each limit doubles with each restart
//! that has left a waiting queue with no outcome, and stepping aside can never be what keeps a batch from its proof.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tutti_protocol::{JobId, SliceId, Verdict};
use tutti_records::QueueName;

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
    /// The same for each queue, so that a busy one hides no other. Time in which it gives way to others does not count.
    queue_standstills: HashMap<QueueName, Duration>,
    /// The queues that had batches waiting when the term began, and have had no outcome since.
    inherited: HashSet<QueueName>,
}

impl ProgressWatch {
    /// `restarts` is how often this coordinator has restarted since it last published an outcome.
    pub fn new(usual_batch_time: Duration, restarts: u32) -> Self {
        ProgressWatch {
            disputes_max: DISPUTES_MAX << restarts,
            standstill_max: STANDSTILL_MIN.max(usual_batch_time * STANDSTILL_FACTOR) * (1 << restarts),
            disputes: HashMap::new(),
            standstill: Duration::ZERO,
            queue_standstills: HashMap::new(),
            inherited: HashSet::new(),
        }
    }

    pub fn inherit(&mut self, waiting: HashSet<QueueName>) {
        self.inherited = waiting;
    }

    /// Until it has, the last restart may have been for a queue that is still stuck, and the limits must go on doubling.
    pub fn has_served_every_inherited_queue(&self) -> bool {
        self.inherited.is_empty()
    }

    /// A slice's check, or else the whole batch's, has passed. Before a batch fails for a crash, only checks may move it.
    pub fn on_check_passed(&mut self, saved_in: Option<&str>, job: JobId, slice: Option<SliceId>) {
        match slice {
            Some(_) => self.on_slice_done(saved_in),
            None => _ = self.disputes.insert(job, 0),
        }
    }

    /// Takes the combiner's verdict, and says why the leader should step aside, if it should.
    pub fn on_verdict(&mut self, job: JobId, verdict: &Verdict) -> Option<String> {
        let is_dispute = matches!(verdict, Verdict::Suspect(_) | Verdict::Inconsistent);
        let disputes = self.disputes.get_mut(&job).filter(|_| is_dispute)?;
        *disputes += 1;
        (*disputes >= self.disputes_max)
            .then(|| format!("it found the replies for a valid batch wrong {disputes} times"))
    }

    /// Call it every [`POLL_PERIOD`], with the queues that could move and give way to no other. It says why the leader
    /// should step aside, if it should.
    pub fn on_poll(&mut self, could_move: bool, unhindered: &[QueueName]) -> Option<String> {
        let limit = self.standstill_max;
        if could_move {
            self.standstill += POLL_PERIOD;
        }
        if self.standstill > limit {
            return Some(format!("no batch has moved for {limit:?}"));
        }
        unhindered.iter().find_map(|queue| {
            let standstill = self.queue_standstills.entry(queue.clone()).or_default();
            *standstill += POLL_PERIOD;
            (*standstill > limit).then(|| format!("no batch of the queue `{queue}` has moved for {limit:?}"))
        })
    }

    /// `saved_in` is the batch's queue, if the batch is saved.
    pub fn on_slice_done(&mut self, saved_in: Option<&str>) {
        self.standstill = Duration::ZERO;
        if let Some(queue) = saved_in {
            self.queue_standstills.remove(queue);
        }
    }

    pub fn on_published(&mut self, queue: &str, job: JobId) {
        self.disputes.remove(&job);
        self.standstill = Duration::ZERO;
        self.queue_standstills.remove(queue);
        self.inherited.remove(queue);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn polls_until_it_steps_aside(watch: &mut ProgressWatch) -> usize {
        std::iter::repeat_with(|| watch.on_poll(true, &[])).take_while(Option::is_none).count()
    }

    #[test]
    fn a_standstill_counts_only_while_a_batch_could_move_and_each_restart_doubles_its_limit() {
        for (restarts, seconds) in [(0, 450), (2, 1800)] {
            let mut watch = ProgressWatch::new(Duration::from_secs(90), restarts);
            assert!((0..10_000).all(|_| watch.on_poll(false, &[]).is_none()));
            assert_eq!(polls_until_it_steps_aside(&mut watch), seconds);
            watch.on_slice_done(None);
            assert_eq!(polls_until_it_steps_aside(&mut watch), seconds);
        }
    }

    #[test]
    fn a_busy_queue_hides_no_standstill_of_another_and_does_not_stop_its_limit_from_doubling() {
        let [busy, stuck] = ["busy", "stuck"].map(QueueName::from);
        let mut watch = ProgressWatch::new(Duration::from_secs(90), 0);
        watch.inherit([busy.clone(), stuck.clone()].into());
        let mut poll = |unhindered: &[QueueName]| {
            watch.on_published(&busy, JobId(1));
            watch.on_poll(true, unhindered)
        };
        assert!((0..10_000).all(|_| poll(std::slice::from_ref(&busy)).is_none()), "it only gives way");
        assert_eq!((0..10_000).position(|_| poll(&[busy.clone(), stuck.clone()]).is_some()), Some(450));
        assert!(!watch.has_served_every_inherited_queue());
        watch.on_published(&stuck, JobId(2));
        assert!(watch.has_served_every_inherited_queue());
    }

    #[test]
    fn a_leader_whose_checks_keep_passing_is_not_at_a_standstill() {
        let queue = QueueName::from("default");
        let mut watch = ProgressWatch::new(Duration::ZERO, 0);
        for slice in 0..512 {
            assert_eq!(watch.on_poll(true, std::slice::from_ref(&queue)), None, "at slice {slice}");
            watch.on_check_passed(Some(&queue), JobId(1), Some(slice));
        }
    }

    #[test]
    fn disputes_count_only_once_the_batch_is_known_to_be_valid() {
        let dispute = Verdict::Suspect(vec![0]);
        let mut watch = ProgressWatch::new(Duration::ZERO, 1);
        assert!((0..100).all(|_| watch.on_verdict(JobId(1), &dispute).is_none()));
        watch.on_check_passed(None, JobId(1), None);
        assert_eq!((1..).find(|_| watch.on_verdict(JobId(1), &dispute).is_some()), Some(6));
    }
}
