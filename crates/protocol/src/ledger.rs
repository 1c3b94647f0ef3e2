//! How a coordinator names its ledger to a worker, and what the worker says if its coordinators do not share one.

use serde::{Deserialize, Serialize};

/// The id that a ledger gets when it is made. A backup carries it. An older ledger's id sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerId {
    /// When it was made, in milliseconds since 1970.
    pub made_ms: u64,
    /// Sets it apart from any other that was made then.
    pub random: u64,
}

/// The ledger that a coordinator keeps. Coordinators that share one say the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerIdentity {
    /// Its id.
    pub id: LedgerId,
    /// The epoch of the restore that filled it, or 0. It tells a restored ledger from the one that was backed up.
    pub restore_epoch: u64,
    /// Whether it is a file of the coordinator's own, which no other can share.
    pub is_embedded: bool,
}

/// Why a worker cannot serve all its coordinators alike. Each case has the address of another coordinator.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LedgerConflict {
    /// The worker serves this coordinator's ledger, and not the one at that address.
    Ignores(String),
    /// The worker serves the ledger at that address, and not this coordinator's.
    Serves(String),
    /// The worker serves no ledger while the one at that address is unknown, or has as good a claim.
    Awaits(String),
}
