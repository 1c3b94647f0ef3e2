//! The cluster's members, followed through the log as etcd follows them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::format::ConfChange;
use super::invalid;

/// The members, by id.
pub type Members = BTreeMap<u64, Member>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub peer_url: String,
    pub votes: bool,
}

#[derive(Clone, Default)]
pub struct Roster {
    pub members: Members,
    removed: BTreeSet<u64>,
}

impl Roster {
    /// Reads the tree that a snapshot holds.
    pub fn from_snapshot(json: &[u8]) -> io::Result<Self> {
        let tree: Value = serde_json::from_slice(json)?;
        let folder = |name: &str| tree["Root"]["Children"]["0"]["Children"][name]["Children"].as_object();
        let id = |hex: &str| u64::from_str_radix(hex, 16).map_err(|_| invalid("a member's id is not a number"));
        let mut roster = Self::default();
        for (name, node) in folder("members").into_iter().flatten() {
            let attributes = node["Children"]["raftAttributes"]["Value"].as_str().unwrap_or_default();
            roster.members.insert(id(name)?, member(&serde_json::from_str(attributes)?));
        }
        for (name, _) in folder("removed_members").into_iter().flatten() {
            roster.removed.insert(id(name)?);
        }
        Ok(roster)
    }

    /// Applies a change, unless etcd would refuse it: the log holds refused changes too.
    pub fn apply(&mut self, change: &ConfChange) -> io::Result<()> {
        let id = change.member_id;
        match change.kind {
            ConfChange::REMOVE => self.removed.extend(self.members.remove(&id).map(|_| id)),
            ConfChange::ADD | ConfChange::ADD_LEARNER if !self.removed.contains(&id) => {
                let context: Value = serde_json::from_slice(&change.context)?;
                let new = member(&context);
                if context["isPromote"] == true {
                    self.members.entry(id).and_modify(|member| member.votes = true);
                } else if self.members.values().all(|member| member.peer_url != new.peer_url) {
                    self.members.entry(id).or_insert(new);
                }
            }
            ConfChange::UPDATE => {
                let url = member(&serde_json::from_slice(&change.context)?).peer_url;
                if self.members.values().all(|member| member.peer_url != url) {
                    self.members.entry(id).and_modify(|member| member.peer_url = url);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

fn member(attributes: &Value) -> Member {
    let peer_url = attributes["peerURLs"][0].as_str().unwrap_or_default().into();
    Member { peer_url, votes: attributes["isLearner"] != true }
}
