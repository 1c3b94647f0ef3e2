//! The leader's picture of one worker.

use std::sync::Arc;
use std::time::Duration;

use tutti_protocol::{RunId, Tag, TaskId, Usage};

use super::detector::Contact;
use super::speed::Pace;
use crate::LinkId;

const PROBLEMS_MAX: usize = 16;
const PROBLEM_CHARS_MAX: usize = 300;

/// How a worker is doing, as far as the leader can tell.
///
/// ```text
///         inventory               a probe waits              it waits on
///  Gone ────────────▶ Responsive ──────────────▶ Suspected ─────────────▶ Down
///                     ▲ │  ▲  ▲    its answer        │                     │
///       a task ends   │ │  │  └──────────────────────┘                     │
///                     │ ▼  └───────────────────────────────────────────────┘
///                     Hung: a task is past the hard limit        a prompt answer to a new probe
/// ```
///
/// Every state leads to `Gone` when the connection ends, or when the worker is dismissed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    Gone,
    Responsive,
    /// A probe has timed out. The worker still counts as alive, but its tasks go to others.
    Suspected,
    /// A probe has been unanswered for so long that the worker no longer counts as alive.
    Down,
    /// The worker answers probes, but its task has passed the hard limit.
    Hung,
}

/// The task that a worker should be running, going by its orders and its reports.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Running {
    pub run: RunId,
    pub task: TaskId,
    pub cost: f32,
    /// How many of the worker's cores the task runs on.
    pub cores: f32,
    pub since: Duration,
}

#[derive(Debug)]
pub(crate) struct Worker {
    pub name: Arc<str>,
    pub host: Arc<str>,
    pub kernels: Arc<str>,
    pub release: Arc<str>,
    pub link: Option<LinkId>,
    pub health: Health,
    pub contact: Contact,
    /// Whether it wants to stop, or an operator wants it to.
    pub is_draining: bool,
    /// Problems that the worker has reported for an operator to read, such as an unreachable key store. They decide
    /// nothing.
    pub problems: Vec<String>,

    /// The random number that its process chose at start.
    pub boot: Option<u32>,
    /// Counts its restarts and quarantines. Blame does not pass from one incarnation to the next.
    pub incarnation: u32,
    pub quarantined_until: Option<Duration>,
    pub quarantines: u32,

    pub cores: u32,
    pub runs_max: u32,
    pub pace: Option<Pace>,
    /// Whether it has finished a task since the last batch ended.
    pub has_worked: bool,
    pub running: Option<Running>,
    /// The worker's last report with a stale tag. A hung worker may repeat such a report, which must not restart its
    /// task's timer.
    pub last_stale_report: Option<(Tag, TaskId)>,
    pub usage: Usage,
}

impl Worker {
    pub fn new(name: Arc<str>, now: Duration) -> Worker {
        Worker {
            name,
            host: Arc::default(),
            kernels: Arc::default(),
            release: Arc::default(),
            link: None,
            health: Health::Gone,
            contact: Contact::new(now),
            is_draining: false,
            problems: Vec::new(),
            boot: None,
            incarnation: 0,
            quarantined_until: None,
            quarantines: 0,
            cores: 1,
            runs_max: 1,
            pace: None,
            has_worked: false,
            running: None,
            last_stale_report: None,
            usage: Usage::default(),
        }
    }

    /// Stores the problems that the worker reports, cut to a bounded size and without control characters.
    pub fn set_problems(&mut self, problems: &[String]) {
        let shown = |problem: &String| problem.chars().filter(|c| !c.is_control()).take(PROBLEM_CHARS_MAX).collect();
        self.problems = problems.iter().take(PROBLEMS_MAX).map(shown).collect();
    }

    /// Whether it counts towards the workers that the cluster needs.
    pub fn is_alive(&self) -> bool {
        matches!(self.health, Health::Responsive | Health::Suspected) && self.quarantined_until.is_none()
    }

    /// Whether an order sent now would be acted on.
    pub fn is_responsive(&self) -> bool {
        self.is_alive() && self.health == Health::Responsive
    }

    /// Whether it can be counted on for later batches.
    pub fn is_staying(&self) -> bool {
        self.is_alive() && !self.is_draining
    }
}
