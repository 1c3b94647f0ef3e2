//! What coordinators tell each other of themselves, in the ledger's heartbeats.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_ledger::{Health, Peer};
use tutti_protocol::KeySetId;

use crate::clock::Reading;

/// After this long without a heartbeat, a coordinator counts as down. It sends thirty in that time.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(3);

/// One coordinator, in its own words. It is JSON, so that another release can add a field.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct CoordinatorRecord {
    pub name: String,
    /// Where it serves clients.
    pub url: String,
    pub release: String,
    pub workers_linked: u32,
    /// Why it takes no batches, if the cause lies outside the ledger.
    pub why_out_of_service: Option<String>,
    pub open_keys: BTreeSet<KeySetId>,
    /// Whether its flags would keep it from serving a queue with real keys.
    pub refuses_real_keys: bool,
    /// Its term's clock, while it leads.
    pub clock: Option<Reading>,
}

impl CoordinatorRecord {
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a record is plain data").into()
    }

    /// `None` while the coordinator is starting, and only its mirror runs.
    pub fn of(peer: &Peer) -> Option<Self> {
        serde_json::from_slice(&peer.record).ok()
    }
}

/// Another coordinator that this one has heard from.
pub(crate) struct OtherCoordinator {
    pub record: CoordinatorRecord,
    pub peer: Peer,
}

impl OtherCoordinator {
    pub fn all(health: &Health) -> impl Iterator<Item = Self> {
        health.others.values().filter_map(Self::of)
    }

    /// The able leader that this coordinator hears, unless that is itself.
    pub fn leader(health: &Health) -> Option<Self> {
        Self::of(health.others.get(&health.leader?)?)
    }

    fn of(peer: &Peer) -> Option<Self> {
        Some(OtherCoordinator { record: CoordinatorRecord::of(peer)?, peer: peer.clone() })
    }

    pub fn is_running(&self) -> bool {
        self.peer.silence < SILENCE_MAX
    }

    pub fn why_out_of_service(&self) -> Option<&String> {
        self.peer.trouble.as_ref().or(self.record.why_out_of_service.as_ref())
    }

    pub fn is_up(&self) -> bool {
        self.is_running() && self.why_out_of_service().is_none()
    }
}
