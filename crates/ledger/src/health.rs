//! How a coordinator stands with the ledger, and what it has heard of the others.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tutti_records::LedgerId;

use crate::layout::Position;

/// How this coordinator stands with the ledger.
#[derive(Clone, Debug)]
pub struct Health {
    /// The ledger's id, once a label has shown it.
    pub ledger: Option<LedgerId>,
    /// This coordinator's mirror.
    pub number: u8,
    /// The last entry that it knows to be confirmed.
    pub confirmed: Option<Position>,
    /// Why it cannot lead or save: a halt, the archive, too few mirrors, and so on.
    pub trouble: Option<String>,
    /// A loss that it or another coordinator has seen. Nothing may be answered meanwhile.
    pub halt: Option<String>,
    /// The time since the archive last answered with this ledger's label.
    pub archive_silence: Duration,
    /// The time since it last heard an able leader, or was one, less its own stalls.
    pub leader_silence: Duration,
    /// The mirror of the able leader that it hears.
    pub leader: Option<u8>,
    /// How long its calls to the archive and most mirrors have lately taken.
    pub delay: Option<Duration>,
    /// What is wrong with its own disk.
    pub disk_trouble: Option<String>,
    /// What the status should name, though the ledger serves on.
    pub warnings: Vec<String>,
    /// The coordinators that it has heard since its start, by their mirrors.
    pub others: BTreeMap<u8, Peer>,
}

/// Another coordinator, as of its last heartbeat. The fields are those of its [`Health`].
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "`Health` explains the fields")]
pub struct Peer {
    /// The heartbeat's age.
    pub silence: Duration,
    pub confirmed: Option<Position>,
    /// Whether it had a term.
    pub leads: bool,
    pub trouble: Option<String>,
    pub disk_trouble: Option<String>,
    pub warnings: Vec<String>,
    /// What it last announced.
    pub record: Bytes,
}
