//! Whose turn it is to leave a cluster of five. Two guards that restart together would each see five voters, and both
//! leave. So a guard first writes the id that it will remove into etcd, by compare-and-set.
//!
//! A turn is never given back, and no clock ends it. It is over once that id is no longer a member, or works again.

use std::time::Duration;

use bytes::Bytes;
use tutti_ledger::etcd::messages::{Compare, Member, MemberList, Operation, Put, Range};
use tutti_ledger::etcd::{Client, barrier, with_checksum};

use crate::Error;
use crate::peers::Peers;

/// Capitals sort before every key of the ledger's.
const KEY: &str = "GUARD/leaving";
const CALL_TIME_MAX: Duration = Duration::from_secs(3);

/// The last turn that was taken.
pub struct Turn {
    /// The id, then a random number, so that no two turns are alike. `None` before the first.
    stored: Option<Bytes>,
    /// The id that may yet be removed under it.
    leaving: Option<u64>,
}

impl Turn {
    pub async fn read(peers: &Peers, etcd: &Client) -> Result<Self, Error> {
        let range = Range { key: KEY.into(), ..Range::default() };
        let mut read = barrier();
        read.success.push(Operation { range: Some(range), ..Operation::default() });
        let answers = etcd.call(read, CALL_TIME_MAX).await?.responses;
        let stored = answers.into_iter().filter_map(|answer| answer.range?.kvs.pop()).map(|entry| entry.value).next();

        let id = stored.as_ref().and_then(|value| value.first_chunk().copied()).map(u64::from_be_bytes);
        let members = etcd.call(MemberList {}, CALL_TIME_MAX).await?.members;
        let holder = members.iter().find(|member| Some(member.id) == id).and_then(|member| peers.place_of(member));
        // A holder that works has been started by rule 2 since, so the session that took the turn is over.
        let leaving = match holder {
            Some(place) if !peers.works(place).await => id,
            _ => None,
        };
        Ok(Turn { stored, leaving })
    }

    /// Whether `member` may yet be removed under this turn.
    pub fn is_held_by(&self, member: &Member) -> bool {
        self.leaving == Some(member.id)
    }

    /// Takes the next turn, to remove the member `id`. `others` must have been listed after this turn was read.
    pub async fn take(self, etcd: &Client, others: &[Member], id: u64) -> Result<(), Error> {
        if others.iter().any(|member| self.is_held_by(member)) {
            return Err(Error::StartOver("another member is about to rejoin"));
        }
        let mut write = barrier();
        write.compare.push(Compare::equal(KEY.into(), self.stored));
        let value = with_checksum(KEY, &[id, rand::random()].map(u64::to_be_bytes).concat());
        write.success.push(Operation { put: Some(Put { key: KEY.into(), value }), ..Operation::default() });
        let is_ours = etcd.call(write, CALL_TIME_MAX).await?.succeeded;
        is_ours.then_some(()).ok_or(Error::StartOver("another member is about to rejoin"))
    }
}
