//! What a leader uses that outlives its term.

use std::sync::Arc;

use parking_lot::Mutex;
use tutti_ledger::Ledger;
use tutti_records::Digest;
use tutti_scheduler::{Config, Forwarded};

use super::ReadAhead;
use crate::clock::ClockWatch;
use crate::disk::DiskGauge;
use crate::head_starts::HeadStarts;
use crate::keyring::Keyring;
use crate::metrics::Metrics;
use crate::partials::Partials;
use crate::restart::Restarts;
use crate::watchdog::Watchdog;

/// The parts of a coordinator that it shares with each of its terms.
pub(crate) struct TermContext {
    /// The coordinator's name.
    pub name: String,
    pub config: Config,
    /// The checksum that `config` had at the start.
    pub config_checksum: Digest,
    pub restarts: Restarts,
    pub watchdog: Watchdog,
    pub keyring: Arc<Keyring>,
    pub ledger: Ledger,
    pub disk: Arc<DiskGauge>,
    pub clocks: Mutex<ClockWatch>,
    pub metrics: Metrics,
    pub read_ahead: ReadAhead,
    pub partials: Arc<Partials>,
    pub head_starts: HeadStarts,
    /// The replies that other leaders have forwarded since this coordinator's last term began.
    pub forwarded: Arc<Mutex<Forwarded>>,
}
