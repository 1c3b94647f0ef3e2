//! What travels on a link between a worker and a coordinator.

use serde::{Deserialize, Serialize};

/// Raised with every change to a message, or to the bytes of a slice's input or challenges.
pub const PROTOCOL_VERSION: u32 = 1;

/// A worker's introduction. The version goes first, in a frame of its own, so that any release can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The digest of the keys' manifest.
    pub keys: [u8; 32],
    /// The worker's name, unique in its cluster.
    pub name: String,
    /// What the worker shares its fate with: a machine or a rack.
    pub host: String,
}

/// From a coordinator to a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down<Order> {
    /// An order, which counts only while the worker follows this coordinator.
    Order(Order),
    /// This coordinator leads in this epoch, or no longer leads. A worker follows the highest epoch that it hears of.
    Leads(Option<u64>),
}

/// From a worker to a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Up<Report> {
    /// A report to the leader that the worker follows.
    Report(Report),
    /// The reports from here on are for this epoch.
    Follows(u64),
    /// Whether the worker has no link to any leader, as is assumed of a new link. Sent only when that changes.
    Orphaned(bool),
}
