//! Holds an executor to the [`Limits`] of one request, from outside.
//!
//! Sleep is counted in polls and not by a clock, so a pause of the whole machine counts as one poll.

use std::time::Duration;

use procfs::ProcResult;
use procfs::process::Process;

use crate::{Failure, Limits};

/// A core can fill about 100 MiB in this time, which is how far an executor may pass its limit on memory.
pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(50);
/// An executor that is stopped for this long while its parent runs is given up.
pub(crate) const STOPPED_MAX: Duration = Duration::from_secs(1);
/// So is one that has had this many times its limit by the clock, and a minute.
const WALL_TIME_FACTOR: u32 = 20;
const WALL_TIME_EXTRA: Duration = Duration::from_secs(60);

pub(crate) struct Meter<'a> {
    pub limits: Limits<'a>,
    memory_mib_before: u64,
    /// The process's processor time at the first poll and at the last. A short request is never polled.
    processor: Option<(Duration, Duration)>,
    waited: Duration,
    asleep: Duration,
    stopped: Duration,
}

impl<'a> Meter<'a> {
    pub fn new(limits: Limits<'a>, memory_mib_before: u64) -> Self {
        let zero = Duration::ZERO;
        Meter { limits, memory_mib_before, processor: None, waited: zero, asleep: zero, stopped: zero }
    }

    /// Looks at a process for which the caller has just `waited`, and fails if it must not go on.
    pub fn poll(&mut self, process: &Process, waited: Duration) -> Result<(), Failure> {
        let stat = process.stat().map_err(unreadable)?;
        let used = Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second());
        let (first, last) = self.processor.unwrap_or((used, used));
        self.processor = Some((first, used));
        self.waited += waited;
        self.stopped = if stat.state == 'T' { self.stopped + waited } else { Duration::ZERO };
        if used == last && stat.state == 'S' && is_asleep(process).map_err(unreadable)? {
            self.asleep += waited;
        }

        if !(self.limits.is_wanted)() {
            Err(Failure::Trouble("its answer is no longer wanted".into()))
        } else if used.saturating_sub(first) + self.asleep > self.limits.time {
            Err(Failure::OutOfTime(self.limits.time))
        } else if memory_mib(process)?.saturating_sub(self.memory_mib_before) > self.limits.memory_mib {
            Err(Failure::OutOfMemory(self.limits.memory_mib))
        } else if self.stopped > STOPPED_MAX || self.waited > wall_time_max(self.limits.time) {
            Err(Failure::Trouble("its process was stopped or got no processor time; check what else runs there".into()))
        } else {
            Ok(())
        }
    }
}

/// How long by the clock a request with this limit on time is waited for.
pub fn wall_time_max(time: Duration) -> Duration {
    time.saturating_mul(WALL_TIME_FACTOR).saturating_add(WALL_TIME_EXTRA)
}

pub(crate) fn memory_mib(process: &Process) -> Result<u64, Failure> {
    let status = process.status().map_err(unreadable)?;
    Ok((status.vmrss.unwrap_or(0) + status.vmswap.unwrap_or(0)) >> 10)
}

fn is_asleep(process: &Process) -> ProcResult<bool> {
    Ok(process.tasks()?.flatten().all(|thread| thread.stat().is_ok_and(|stat| stat.state == 'S')))
}

fn unreadable(error: procfs::ProcError) -> Failure {
    Failure::Trouble(format!("it cannot watch its process: {error}"))
}
