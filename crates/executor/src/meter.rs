//! Holds an executor to the [`Limits`] of one request, from outside.
//!
//! Sleep is counted in polls and not by a clock, so a pause of the whole machine counts as one poll.

use std::time::Duration;

use procfs::ProcResult;
use procfs::process::Process;

use crate::container::Container;
use crate::{Failure, Limits};

/// A core can fill about 100 MiB in this time, which is how far an executor may pass its limit on memory.
pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(50);
/// What all of a container's executors may fill in a millisecond. Polls come so often that they cannot fill what is left.
const CONTAINER_MIB_PER_MS: u64 = 64;
/// What an executor must leave free in a [`Container`].
const CONTAINER_MARGIN_MIB: u64 = 512;
/// An executor that is stopped for this long while its parent runs is given up.
pub(crate) const STOPPED_MAX: Duration = Duration::from_secs(1);
/// So is one that has had this many times its limit by the clock, and a minute.
const WALL_TIME_FACTOR: u32 = 20;
const WALL_TIME_EXTRA: Duration = Duration::from_secs(60);

pub(crate) struct Meter<'a> {
    pub limits: Limits<'a>,
    /// The most memory that the request had taken at any poll.
    pub taken_mib: u64,
    /// How long to wait before the next poll.
    pub period: Duration,
    memory_mib_before: u64,
    container: Option<&'a Container>,
    /// The process's processor time at the first poll and at the last. A short request is never polled.
    processor: Option<(Duration, Duration)>,
    waited: Duration,
    asleep: Duration,
    stopped: Duration,
}

impl<'a> Meter<'a> {
    pub fn new(limits: Limits<'a>, memory_mib_before: u64) -> Self {
        let zero = Duration::ZERO;
        let container = Container::ours();
        Meter {
            limits,
            taken_mib: 0,
            period: period_for(container.and_then(Container::free_mib)),
            memory_mib_before,
            container,
            processor: None,
            waited: zero,
            asleep: zero,
            stopped: zero,
        }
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

        let taken_mib = memory_mib(process)?.saturating_sub(self.memory_mib_before);
        self.taken_mib = self.taken_mib.max(taken_mib);
        let free_mib = self.container.and_then(Container::free_mib);
        self.period = period_for(free_mib);
        // A container may be nearly full with its parent's work, so an executor may always take as much as it leaves.
        let is_filling_container = free_mib.is_some_and(|free| free < CONTAINER_MARGIN_MIB.min(taken_mib));
        if !(self.limits.is_wanted)() {
            Err(Failure::Trouble("its answer is no longer wanted".into()))
        } else if used.saturating_sub(first) + self.asleep > self.limits.time {
            Err(Failure::OutOfTime(self.limits.time))
        } else if taken_mib > self.limits.memory_mib {
            Err(Failure::OutOfMemory(self.limits.memory_mib))
        } else if is_filling_container {
            Err(Failure::Trouble("its container was about to run out of memory; raise the container's limit".into()))
        } else if self.stopped > STOPPED_MAX || self.waited > wall_time_max(self.limits.time) {
            Err(Failure::Trouble("its process was stopped or got no processor time; check what else runs there".into()))
        } else {
            Ok(())
        }
    }
}

fn period_for(container_free_mib: Option<u64>) -> Duration {
    let to_fill = |free: u64| Duration::from_millis((free / CONTAINER_MIB_PER_MS).max(1));
    container_free_mib.map_or(POLL_PERIOD, to_fill).min(POLL_PERIOD)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls this process, which has taken some hundred MiB, in a control group that has these files.
    fn poll_in(oom_group: u8, limit: &str, own_mib: u64, files_mib: u64) -> Result<(), Failure> {
        period_in(oom_group, limit, own_mib, files_mib).map(drop)
    }

    /// The same, and gives the wait before the next poll.
    fn period_in(oom_group: u8, limit: &str, own_mib: u64, files_mib: u64) -> Result<Duration, Failure> {
        let root = tempfile::tempdir().unwrap();
        let half_of_files = files_mib << 19;
        for (name, text) in [
            ("proc/self/cgroup", "0::/".to_owned()),
            ("sys/fs/cgroup/memory.oom.group", oom_group.to_string()),
            ("sys/fs/cgroup/memory.max", limit.to_owned()),
            ("sys/fs/cgroup/memory.current", ((own_mib + files_mib) << 20).to_string()),
            (
                "sys/fs/cgroup/memory.stat",
                format!("anon 1\ninactive_file {half_of_files}\nactive_file {half_of_files}"),
            ),
        ] {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text + "\n").unwrap();
        }
        let container = Container::under(root.path());
        let limits = Limits { threads: 1, time: Duration::MAX, memory_mib: 4096, is_wanted: &|| true };
        let _taken = std::hint::black_box(vec![1_u8; 100 << 20]);
        let mut meter = Meter { container: container.as_ref(), ..Meter::new(limits, 0) };
        meter.poll(&Process::myself().unwrap(), Duration::ZERO).map(|()| meter.period)
    }

    #[test]
    fn an_executor_is_given_up_before_the_kernel_would_kill_its_whole_container() {
        let limit = &(4_u64 << 30).to_string();
        assert!(matches!(poll_in(1, limit, 4050, 0), Err(Failure::Trouble(_))), "it goes on, or the batch is blamed");
        assert_eq!(poll_in(1, limit, 3700, 0), Ok(()), "it has taken less than is left");
        assert_eq!(poll_in(1, limit, 2000, 2090), Ok(()), "the page cache can go");
        assert_eq!(poll_in(1, "max", 4050, 0), Ok(()));
        assert_eq!(poll_in(0, limit, 4050, 0), Ok(()), "the kernel would kill only the executor");
    }

    /// Nothing but the next poll stops an executor, and each fills 100 MiB in 50 ms.
    #[test]
    fn eight_fast_witnesses_cannot_get_their_container_killed() {
        const LIMIT_MIB: u64 = 4096;
        let mut used_mib = 2700;
        while let Ok(period) = period_in(1, &(LIMIT_MIB << 20).to_string(), used_mib, 0) {
            used_mib += 8 * 100 * period.as_millis() as u64 / 50;
            assert!(used_mib <= LIMIT_MIB, "the executors can fill the container between two polls");
        }
    }
}
