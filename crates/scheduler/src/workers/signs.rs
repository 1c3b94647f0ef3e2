//! What the leader keeps of a worker's signs of life, and of its crashes.

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::RunId;

/// When a worker was last heard from, and what it has been asked since.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Contact {
    pub heard_at: Duration,
    /// The probe that it has not answered: its number, and when it was sent.
    pub(super) probe: Option<(u8, Duration)>,
    /// Whether that probe is only a sample: see `SAMPLE_GAPS` in `detector`.
    pub(super) is_sample: bool,
    pub(super) answered_at: Duration,
    /// Probes sent during the present proof.
    pub(super) probes: u32,
    /// Those of `SPREAD_PROBES_MAX` that it has had since an upload last opened.
    pub(super) spread_probes: u32,
    /// Whether it has yet to show that it was alive after its inventory was sent.
    pub(super) owes_first_answer: bool,
}

impl Contact {
    pub fn new(now: Duration) -> Contact {
        Contact { heard_at: now, answered_at: now, ..Contact::default() }
    }
}

/// The proven batches of one set of keys that a worker has crashed on, since it last built a witness of one.
#[derive(Clone, Debug)]
pub(crate) struct CrashStreak {
    pub(super) batches: u32,
    pub(super) began_at: Duration,
    pub(super) passed_over_until: Duration,
    pub control: Control,
}

/// A slice of a proven batch that a worker has crashed on. If the worker builds it after all, it has been mended.
#[derive(Clone, Debug)]
pub(crate) struct Control {
    pub run: RunId,
    pub input: Bytes,
    pub was_sent: bool,
}
