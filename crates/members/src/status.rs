//! How each member is, and whether one can be spared.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tutti_store::RESERVE_BYTES;

/// A follower that has applied this many entries fewer than the leader is still catching up.
const LAG_ENTRIES_MAX: u64 = 1000;

/// What a member does now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It leads, and most members answer it.
    Leader,
    /// It hears a leader, and keeps up.
    Follower,
    /// It is in its start check, and neither votes nor answers yet.
    Checking,
    /// It runs, but does not work.
    Out,
    /// It did not answer.
    Silent,
}

/// What a member says of itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Standing {
    pub role: Role,
    pub disk_trouble: Option<String>,
    /// How long the disk's slowest recent call has taken, finished or not.
    pub disk_delay: Duration,
    pub applied: u64,
    pub objects: u64,
    /// Blobs that the catalogue names, and of which the member has no sound copy.
    pub blobs_lacking: u64,
    pub free_bytes: Option<u64>,
}

/// How one member is.
#[derive(Clone, Debug, Serialize)]
pub struct MemberStatus {
    /// Its place among the members, from 0.
    pub number: u8,
    /// Where it was asked.
    pub address: String,
    /// What it does.
    pub role: Role,
    /// What is wrong with it. A member may work despite a problem.
    pub problem: Option<String>,
    /// The index of the last entry that it has applied.
    pub applied: u64,
    /// How many objects it knows.
    pub objects: u64,
    /// The room on its disk.
    pub free_bytes: Option<u64>,
}

/// How all members are.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// In the order of their numbers.
    pub members: Vec<MemberStatus>,
}

impl MemberStatus {
    fn new(number: u8, address: String, answer: Result<Standing, String>, leader_applied: u64) -> Self {
        let standing = match answer {
            Ok(standing) => standing,
            Err(why) => {
                let (role, problem) = (Role::Silent, Some(why));
                return Self { number, address, role, problem, applied: 0, objects: 0, free_bytes: None };
            }
        };
        let Standing { role, applied, objects, blobs_lacking, free_bytes, .. } = standing;
        let lag = leader_applied.saturating_sub(applied);
        let (role, problem) = match (role, standing.disk_trouble) {
            (_, Some(trouble)) => (Role::Out, Some(trouble)),
            (Role::Checking, _) => {
                (role, Some("it is in its start check, which needs a leader, or else every other member".into()))
            }
            (Role::Out, _) => (role, Some("it is in touch with no leader, or with too few members".into())),
            (Role::Follower, _) if lag > LAG_ENTRIES_MAX => (Role::Out, Some(format!("it is {lag} entries behind"))),
            _ if is_short(free_bytes) => {
                (role, Some(format!("its disk has under {} MiB free; make room", RESERVE_BYTES >> 20)))
            }
            _ if blobs_lacking > 0 => (
                role,
                Some(format!(
                    "it has no sound copy of {blobs_lacking} objects; if that lasts, run `tutti ledger mend`"
                )),
            ),
            _ => (role, None),
        };
        Self { number, address, role, problem, applied, objects, free_bytes }
    }

    fn works(&self) -> bool {
        matches!(self.role, Role::Leader | Role::Follower)
    }
}

fn is_short(free_bytes: Option<u64>) -> bool {
    free_bytes.is_some_and(|free| free < RESERVE_BYTES)
}

impl Status {
    pub(crate) fn new(answers: Vec<(String, Result<Standing, String>)>) -> Self {
        let leaders = answers.iter().flat_map(|(_, answer)| answer).filter(|standing| standing.role == Role::Leader);
        let applied = leaders.map(|leader| leader.applied).max().unwrap_or(0);
        let members = (0..=u8::MAX).zip(answers);
        Self { members: members.map(|(k, (address, answer))| MemberStatus::new(k, address, answer, applied)).collect() }
    }

    /// Whether one member leads, and most work.
    pub fn works(&self) -> bool {
        self.members.iter().any(|member| member.role == Role::Leader) && self.is_most(self.members.iter())
    }

    /// Whether this member may stop now: enough others work and have room, and none is in its start check.
    pub fn can_spare(&self, number: u8) -> bool {
        let others = self.members.iter().filter(|member| member.number != number);
        self.is_most(others.clone().filter(|member| !is_short(member.free_bytes)))
            && others.into_iter().all(|member| member.role != Role::Checking)
    }

    /// Whether any one member may stop now.
    pub fn can_spare_one(&self) -> bool {
        self.works() && self.members.iter().all(|member| self.can_spare(member.number))
    }

    /// A sentence for each member that has a problem.
    pub fn problems(&self) -> Vec<String> {
        let tell = |m: &MemberStatus| Some(format!("member {} at {}: {}", m.number, m.address, m.problem.as_ref()?));
        self.members.iter().filter_map(tell).collect()
    }

    fn is_most<'a>(&self, members: impl Iterator<Item = &'a MemberStatus>) -> bool {
        members.filter(|member| member.works()).count() > self.members.len() / 2
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for member in &self.members {
            let role = format!("{:?}", member.role).to_lowercase();
            write!(f, "member {} at {}: {role}", member.number, member.address)?;
            if member.works() {
                write!(f, ", at entry {}, with {} objects", member.applied, member.objects)?;
            }
            if let Some(free) = member.free_bytes {
                write!(f, ", {} MiB free", free >> 20)?;
            }
            if let Some(problem) = &member.problem {
                write!(f, "; {problem}")?;
            }
            writeln!(f)?;
        }
        f.write_str(match (self.works(), self.can_spare_one()) {
            (true, true) => "The members work, and any one can be spared.",
            (true, false) => "The members work, but stop no more of them now.",
            (false, _) => "The members do not work.",
        })
    }
}
