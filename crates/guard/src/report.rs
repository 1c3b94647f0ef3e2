//! What guards tell each other and an operator. `plan` decides from these messages, and its tests pin their bytes.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tutti_ledger::Address;

use crate::disk::{Disk, Log};
use crate::recovery::Recovery;

/// The trouble of a guard that has long been waiting to read its disk.
pub const DISK_HANGS: &str = "its disk does not answer";

/// What a guard says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub members: Vec<Address>,
    pub place: usize,
    pub quota_bytes: u64,
    /// How many entries its last scrub found, and how many fit in its memory.
    pub entries: u64,
    pub entries_max: u64,
    /// Random, and new whenever etcd has stopped. The order, the failures, the trouble, and a stopped disk and its flaw
    /// are fixed within it.
    pub session: u64,
    pub order: Option<Order>,
    /// How often etcd has been started since it last worked.
    pub failures: u32,
    /// Why its etcd has ended or could not be started, if that has happened since it last worked.
    pub trouble: Option<String>,
    pub state: State,
    /// The recovery that its copy follows.
    pub recovery: Recovery,
    pub pledge: Option<Round>,
    pub release: String,
    /// What is wrong with its copy of the ledger: found on the disk while etcd is stopped, and by a scrub while it runs.
    pub flaw: Option<String>,
    pub scrubs: Scrubs,
    /// The last flaw for which it gave up a copy, and when, in seconds since 1970.
    pub replaced: Option<(String, u64)>,
    /// How many copies it keeps that may hold a change which the ledger lacks.
    pub earlier_copies: usize,
    /// Whether it has been seen to have every waiting body, in this session.
    pub has_bodies: bool,
    /// Why its disk takes no bodies, if it does not.
    pub refuses_bodies: Option<String>,
    /// Its [delay](tutti_ledger::delay) while it votes, or the time that its own etcd and disk take, if that is longer.
    pub delay: Option<Duration>,
}

/// A guard numbers its scrubs from 1 in each session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrubs {
    pub begun: u64,
    /// The last that read the whole copy.
    pub ended: u64,
}

/// What a guard is asked. It answers each with its report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Report,
    Order(Order),
    /// Begin a scrub as soon as you can.
    Scrub,
}

/// An operator's command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Create,
    Recover,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Not yet sure that etcd has stopped, or what is on the disk.
    Looking,
    Stopped(Disk),
    /// Starting with an empty disk: as a learner, or in a voter's place until etcd has made its log.
    Learning,
    Voting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub sessions: Vec<u64>,
    pub starts: Vec<Start>,
    /// The recovery that those who start will follow.
    pub recovery: Recovery,
    pub moves: Vec<Move>,
}

/// A voter that etcd knows by an address which is no longer in `--members`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub id: u64,
    pub old_url: String,
    pub place: usize,
}

/// One member's part in a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// Stay down until the chosen ones work.
    No,
    /// Found a new cluster.
    Founder,
    /// Start from the disk as it is.
    FromDisk,
    /// Take up the place of a voter that lost its disk, with nothing, among the members at these peer URLs. That is
    /// the oldest disk there can be, and as safe as any other beside the best log.
    Blank(Vec<String>),
}

impl Report {
    /// Something that had this flaw is out of use now. An operator should still hear of it, to test the machine.
    pub fn note_replacement(&mut self, flaw: String, now: SystemTime) {
        self.replaced = Some((flaw, now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()));
    }

    pub fn has_hung_disk(&self) -> bool {
        self.trouble.as_deref() == Some(DISK_HANGS)
    }

    /// Whether it has as many entries as fit in its memory.
    pub fn is_crowded(&self) -> bool {
        self.entries >= self.entries_max
    }

    /// How large its database may grow before batches are refused.
    pub fn room_bytes(&self) -> u64 {
        self.quota_bytes / 4 * 3
    }

    /// How near it is to the first of its two limits, from 0 to 1, if its database has this much in use.
    pub fn fill_ratio(&self, used_bytes: u64) -> f64 {
        let ratio = |used: u64, limit: u64| used.min(limit) as f64 / limit.max(1) as f64;
        ratio(self.entries, self.entries_max).max(ratio(used_bytes, self.room_bytes()))
    }

    pub fn sessions(reports: &[Report]) -> Vec<u64> {
        reports.iter().map(|report| report.session).collect()
    }

    pub fn log(&self) -> Option<&Log> {
        match &self.state {
            State::Stopped(Disk::Holds(log)) => Some(log),
            _ => None,
        }
    }

    /// Whether its etcd votes, or will as soon as its guard has seen the pledges.
    pub fn will_vote(&self) -> bool {
        let is_chosen = self.pledge.as_ref().is_some_and(|round| round.starts.get(self.place) != Some(&Start::No));
        self.state == State::Voting || is_chosen
    }

    /// Whether it has stopped, with nothing on its disk that a leader has written. An `init` that is cut short leaves
    /// logs with just the list of members, in term 1.
    pub fn is_unused(&self) -> bool {
        self.state == State::Stopped(Disk::Blank) || self.log().is_some_and(|log| log.end.0 <= 1)
    }
}
