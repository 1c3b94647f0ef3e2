//! Starting a coordinator again in place, when it doubts its own memory.
//!
//! Nothing says which bit is bad: it may be in a key, a circuit's tables or a batch. So all is read from the disk anew.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// The environment variable that hands the count to the next run of the program.
const VARIABLE: &str = "_TUTTI_RESTARTS";
/// Counting stops here, so that what doubles with the count stays in range.
const COUNT_MAX: u32 = 16;
/// The pause before a restart doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// How often this coordinator has restarted itself since it last published an outcome.
pub(crate) struct Restarts(AtomicU32);

impl Restarts {
    /// Call it before any child is started.
    pub fn inherited() -> Self {
        let count = std::env::var(VARIABLE).ok().and_then(|count| count.parse().ok());
        if count.is_some() {
            tutti_net::host::collect_ended_children();
        }
        Restarts(count.unwrap_or(0).min(COUNT_MAX).into())
    }

    pub fn count(&self) -> u32 {
        self.0.load(Relaxed)
    }

    /// Every queue that waited has had an outcome, so this process works.
    pub fn forget(&self) {
        self.0.store(0, Relaxed);
    }

    /// How long to stand by before the restart. A standby takes the seat meanwhile, and the uploads under way.
    pub fn pause(&self) -> Duration {
        PAUSE_MAX.min(PAUSE_MIN * (1 << self.count()))
    }

    /// It returns only if it fails.
    pub fn restart(&self) -> std::io::Error {
        tutti_net::host::restart(VARIABLE, self.count() + 1)
    }
}
