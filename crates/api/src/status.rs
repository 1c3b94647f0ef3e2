//! The cluster's health.

use serde::{Deserialize, Serialize};

use crate::{Circuit, Credentials, KeyKind, Queue};

/// The health of the cluster and of one of its queues, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Status {
    /// The coordinator that was asked.
    pub name: String,
    /// The coordinator that leads.
    pub leader: String,
    /// Rises with each change of leader.
    pub epoch: u64,
    /// The queue that this is about.
    pub queue: String,
    /// Whether a new batch would be taken now. If only the smaller sizes would, `problems` says so.
    pub admitting: bool,
    /// Whether every expected worker is alive and holds all its keys, and none is in a long try.
    pub ready: bool,
    /// The workers.
    pub workers: Workers,
    /// Keys that live workers have still to fetch.
    pub keys_missing: u32,
    /// Batches that are saved and have no outcome yet.
    pub backlog: u64,
    /// The last id given out.
    pub last_accepted: u64,
    /// The last id that has an outcome.
    pub last_published: u64,
    /// The last id whose outcome was deleted before this ledger was imported; 0 if none was.
    pub last_pruned: u64,
    /// The wait that operators want batches to stay under; 0 for a background queue.
    pub deadline_ms: u64,
    /// How many proofs have ever come after that.
    pub deadlines_missed: u64,
    /// What is wrong, and what to do about it.
    pub problems: Vec<String>,
    /// The risks that the operator has chosen. No setting adds one at present.
    #[serde(default)]
    pub notices: Vec<String>,
    /// Who could forge proofs. Null while the leader cannot open the queue's keys.
    pub keys: Option<KeyKind>,
    /// Whether the keys come from the public test seed, so that anyone can forge proofs.
    pub insecure_keys: bool,
    /// When the certificates expire, and whose are old or revoked.
    pub credentials: Option<Credentials>,
    /// What the queue proves. Null while the leader cannot open its keys.
    pub circuit: Option<Circuit>,
    /// Every queue that the caller's token is for, the oldest first.
    pub queues: Vec<Queue>,
    /// The names of the removed queues that the token is for. Their outcomes can still be read.
    #[serde(default)]
    pub removed_queues: Vec<String>,
    /// The coordinators that the leader has heard from since it started, by name.
    pub coordinators: Vec<Coordinator>,
    /// The members that keep the ledger's archive, as they were a moment ago. A folder or a bucket has none.
    pub ledger: Vec<LedgerMember>,
    /// The ledger's id, as the header `Tutti-Ledger` takes it.
    #[serde(default)]
    pub ledger_id: String,
    /// The ledger's copies: its archive, and then each coordinator's mirror.
    #[serde(default)]
    pub copies: Vec<LedgerCopy>,
}

/// One copy of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct LedgerCopy {
    /// `archive`, or the name of a mirror's coordinator, or its address if the leader has not heard from it.
    pub name: String,
    /// Which kind of copy it is.
    pub kind: CopyKind,
    /// Whether it has lately answered, and told of no trouble.
    pub works: bool,
    /// The age of its last answer to the leader. Null if it has given none.
    pub silent_ms: Option<u64>,
    /// The last entry that a mirror knows to be confirmed, as `ERA/SLOT`.
    pub confirmed: Option<String>,
    /// What it is doing, and what an operator should do, if anything.
    pub detail: String,
}

/// The two groups of a ledger's copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum CopyKind {
    /// The folder, the bucket or the members.
    Archive,
    /// A coordinator's disk.
    Mirror,
}

/// One coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Coordinator {
    /// Its name.
    pub name: String,
    /// Where it serves this API: its `--api-url`. Empty unless it is up.
    pub url: String,
    /// The release of Tutti that it runs.
    pub release: String,
    /// How many workers were connected to it. Workers connect to standbys too.
    pub workers_linked: u32,
    /// Whether the leader has heard from it in the last few seconds, and it can serve.
    pub up: bool,
    /// The age of its last heartbeat. It sends ten a second.
    pub silent_ms: u64,
}

/// One member of the ledger's archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct LedgerMember {
    /// Its host and port.
    pub address: String,
    /// The release of Tutti that it runs, if it has said.
    pub release: Option<String>,
    /// Whether it votes and can commit.
    pub works: bool,
    /// The age of its last answer to the leader, which asks every second. Null if it has given none.
    #[serde(default)]
    pub silent_ms: Option<u64>,
    /// What it is doing, and what an operator should do, if anything.
    pub detail: String,
}

/// A count of workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Workers {
    /// How many are connected, answering, and neither hung nor in quarantine.
    pub alive: u32,
    /// With fewer alive, new batches are refused.
    pub needed: u32,
    /// How many the fleet should have, for all its queues. An autoscaler follows this.
    #[serde(default)]
    pub wanted: u32,
    /// How many like these it takes to keep the cadence. Null until it is measured.
    pub for_cadence: Option<u32>,
    /// How many there are when all is well.
    pub expected: u32,
    /// How many are in quarantine for a wrong reply.
    pub quarantined: u32,
}
