//! What this process has used for each batch, for a proof's statistics.
//!
//! Idle threads help the tasks that are running, so no thread's own clock covers a task. The process's CPU time is shared
//! evenly among those tasks. While there is none, the time is for keys and caches, and no batch is charged.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use tutti_protocol::{JobId, Usage};

#[derive(Default)]
pub(crate) struct UsageMeter {
    /// The process's CPU time when a task last began or ended.
    since: Duration,
    /// The batch of each running task.
    running: Vec<JobId>,
    unreported: BTreeMap<JobId, Duration>,
    /// What batches ended without reporting, since this worker had no part in their last round. The next report has it,
    /// so that the fleet's total stays right.
    left_over: Duration,
}

pub(crate) fn process_time() -> Duration {
    cpu_time::ProcessTime::now().as_duration()
}

impl UsageMeter {
    pub fn begin_task(&mut self, job: JobId, process_time: Duration) {
        self.charge(process_time);
        self.running.push(job);
    }

    pub fn end_task(&mut self, job: JobId, process_time: Duration) {
        self.charge(process_time);
        if let Some(place) = self.running.iter().position(|&running| running == job) {
            self.running.swap_remove(place);
        }
    }

    pub fn add_executor_time(&mut self, job: JobId, time: Duration) {
        *self.unreported.entry(job).or_default() += time;
    }

    /// Notes that all other batches have ended. A worker that `was_idle` charges these for no earlier work.
    pub fn set_batches(&mut self, jobs: &[JobId], was_idle: bool) {
        let ended = self.unreported.extract_if(.., |job, _| !jobs.contains(job)).map(|(_, time)| time).sum();
        self.left_over = if was_idle { Duration::ZERO } else { self.left_over.saturating_add(ended) };
    }

    /// A batch's usage since the last call. The peak of memory is known only on Linux.
    pub fn read(&mut self, job: JobId) -> Usage {
        let used = self.unreported.remove(&job).unwrap_or_default() + take(&mut self.left_over);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
        Usage { cpu_ms: used.as_millis() as u64, memory_peak_mib: peak.map_or(0, |kib: u32| kib >> 10) }
    }

    fn charge(&mut self, process_time: Duration) {
        let used = process_time.saturating_sub(replace(&mut self.since, process_time));
        for &job in &self.running {
            *self.unreported.entry(job).or_default() += used / self.running.len() as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_that_overlap_are_each_charged_for_their_own_tasks() {
        let (mut meter, [large, small], at) = (UsageMeter::default(), [JobId(1), JobId(2)], Duration::from_millis);
        meter.begin_task(large, at(1000));
        meter.begin_task(small, at(1100));
        meter.add_executor_time(small, at(1));
        meter.end_task(small, at(1120));
        assert_eq!(meter.read(small).cpu_ms, 11);
        meter.end_task(large, at(1200));
        meter.add_executor_time(small, at(5));
        meter.set_batches(&[large], false);
        assert_eq!([meter.read(large).cpu_ms, meter.read(large).cpu_ms], [195, 0]);
    }
}
