//! The size of a fleet of workers.

/// The machines that keys are made for. They are taken to be alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fleet {
    /// How many workers there are.
    pub workers: u32,
    /// The threads of each.
    pub threads: u32,
    /// The cores of all of them together. Workers that share a host may have less than one each.
    pub cores: u32,
    /// Each worker's memory budget.
    pub memory_mib: usize,
}

impl Fleet {
    /// Machines that each run one worker, with a thread for each core.
    pub fn of_machines(workers: u32, cores_each: u32, memory_mib: usize) -> Fleet {
        Fleet { workers, threads: cores_each, cores: workers.saturating_mul(cores_each), memory_mib }
    }
}
