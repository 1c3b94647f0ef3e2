//! What coordinators tell each other ten times a second, and what one has heard. Safety rests on none of it but the confirmed
//! entry.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tutti_records::{Digest, digest};

use crate::delay::Lag;
use crate::entry::Mark;

/// A heartbeat that is older than this no longer says anything about its sender.
pub const HEARD_FOR: Duration = Duration::from_secs(3);
/// What a full link's buffer may add to a call at one stroke. With the silence, a leader is still replaced within a second.
const BUFFERED_MAX: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    #[default]
    Standby,
    Bidding,
    Leading {
        epoch: u64,
    },
    /// It has given up this term, so the others need not wait for its silence.
    Resigned {
        epoch: u64,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    pub from: u8,
    pub role: Role,
    /// Whether it leads, and has yet to bring back what it can of the entries that a restore has abandoned.
    pub is_salvaging: bool,
    pub confirmed: Option<Mark>,
    pub leader_silence: Duration,
    /// Rises whenever the sender has seen something beyond its confirmed entry that nobody confirms.
    pub doubts: u64,
    /// A loss that the sender has seen for itself.
    pub halt: Option<String>,
    pub trouble: Option<String>,
    pub disk_trouble: Option<String>,
    pub warnings: Vec<String>,
    /// How long the archive lately takes to answer it.
    pub archive_time: Option<Duration>,
    /// For how much longer its own bodies may keep its link full. So much delay is no sign of a slow network.
    pub backlog: Duration,
    /// The other coordinators that lag, as it sees them.
    pub lagging: BTreeMap<u8, Lag>,
    /// These two are sent only if the receiver's last answer showed that it lacks them.
    pub record: Option<Bytes>,
    pub hints: Option<Hints>,
}

/// The answer to a heartbeat.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Known {
    pub record: Digest,
    pub hints: (u64, u64),
}

/// What a leader passes on to the next, and the log need not keep.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Hints {
    /// The leader's epoch, and the count of changes.
    pub version: (u64, u64),
    pub values: BTreeMap<String, Bytes>,
}

pub struct Heard {
    pub at: Instant,
    pub beat: Heartbeat,
    pub record: Bytes,
}

impl Heard {
    /// From when the sender's silence counts, if it is an able leader. `answered` is the span of the latest call that it has answered.
    ///
    /// A full link delays heartbeats, and drops some. So for half the leader's backlog, its answers count as heartbeats too. The
    /// next answer may find the link's buffer fuller. That is allowed for from the call's start and not from its end, so that
    /// what a stopped leader has left in the buffer prolongs nothing (journal/slow-leader.md).
    pub fn silent_from(&self, answered: Option<&Range<Instant>>) -> Instant {
        let shown_alive = answered.map_or(self.at, |call| call.end.max(call.start + BUFFERED_MAX));
        shown_alive.clamp(self.at, self.at + HEARD_FOR.min(self.beat.backlog / 2))
    }
}

#[derive(Default)]
pub struct Gossip {
    pub heard: BTreeMap<u8, Heard>,
    /// The latest able leader that has been heard, with its epoch, and when.
    pub leader: Option<(u8, u64, Instant)>,
    pub hints: Hints,
    /// How often any coordinator's doubts have risen.
    pub doubts: u64,
    /// The last halt that was heard, and when. Only a later survey ends it, and never its sender's silence.
    pub halt: Option<(String, Instant)>,
}

impl Gossip {
    pub fn hear(&mut self, mut beat: Heartbeat) -> Known {
        let (at, before) = (Instant::now(), self.heard.remove(&beat.from));
        if let (Role::Leading { epoch }, None) = (beat.role, &beat.trouble)
            && self.leader.is_none_or(|(_, latest, heard)| epoch >= latest || at - heard > HEARD_FOR)
        {
            self.leader = Some((beat.from, epoch, at));
        }
        self.doubts += u64::from(before.as_ref().is_some_and(|before| beat.doubts > before.beat.doubts));
        if let Some(why) = &beat.halt {
            self.halt = Some((why.clone(), at));
        }
        if let Some(hints) = beat.hints.take() {
            self.take_hints(hints);
        }
        let record = beat.record.take().or(before.map(|before| before.record)).unwrap_or_default();
        let known = Known { record: digest(&record), hints: self.hints.version };
        self.heard.insert(beat.from, Heard { at, beat, record });
        known
    }

    pub fn take_hints(&mut self, hints: Hints) {
        if hints.version > self.hints.version {
            self.hints = hints;
        }
    }

    /// Whether the latest able leader has said that its term is over.
    pub fn has_leader_resigned(&self) -> bool {
        self.leader.is_some_and(|(number, epoch, _)| self.heard[&number].beat.role == Role::Resigned { epoch })
    }

    /// Another coordinator's backlog, as it last gave it.
    pub fn backlog_of(&self, number: u8) -> Duration {
        self.heard.get(&number).map_or(Duration::ZERO, |heard| heard.beat.backlog.saturating_sub(heard.at.elapsed()))
    }

    /// The heartbeats that have come within this time.
    pub fn recent(&self, age_max: Duration) -> impl Iterator<Item = &Heard> {
        self.heard.values().filter(move |heard| heard.at.elapsed() < age_max)
    }

    /// The entries that other coordinators know to be confirmed.
    pub fn confirmed(&self) -> impl Iterator<Item = Mark> {
        self.recent(HEARD_FOR).filter_map(|heard| heard.beat.confirmed)
    }
}
