//! What this process has used, for a proof's statistics.

use std::time::Duration;

use tutti_protocol::Usage;

#[derive(Default)]
pub(crate) struct UsageMeter {
    /// The process's CPU time when it was last reported, or when the present batch's work began.
    since: Duration,
    /// What its executors have used since then.
    in_executors: Duration,
}

impl UsageMeter {
    /// Leaves out what has been used until now, which was for fetching keys and warming up.
    pub fn restart(&mut self) {
        *self = UsageMeter { since: cpu_time::ProcessTime::now().as_duration(), in_executors: Duration::ZERO };
    }

    pub fn add_executor_time(&mut self, time: Duration) {
        self.in_executors += time;
    }

    /// The usage since the last call or restart. The peak of memory is known only on Linux.
    pub fn read(&mut self) -> Usage {
        let used = cpu_time::ProcessTime::now().as_duration().saturating_sub(self.since) + self.in_executors;
        self.restart();
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
        Usage { cpu_ms: used.as_millis() as u64, memory_peak_mib: peak.map_or(0, |kib: u32| kib >> 10) }
    }
}
