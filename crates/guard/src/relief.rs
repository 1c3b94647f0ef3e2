//! Only one member of five may be out at a time, so one that is stuck while it joins would shut the others out.
//!
//! A guard that has waited long *relieves* it: it puts a *placeholder* at that address, which is a new voter that has never
//! run. Five then vote, as they did before the stuck member left, and that one is just a voter with an empty disk. At no
//! moment do fewer than four vote.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tutti_ledger::etcd::Client;
use tutti_ledger::etcd::messages::{Member, MemberAdd, MemberRemove};

use crate::peers::Peers;
use crate::rejoin::current_members;
use crate::turn::Turn;
use crate::{Error, quorum};

const CALL_TIME_MAX: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(100);

pub struct Relief {
    patience: Duration,
    /// The place of the member that is in the way, and since when.
    obstacle: Mutex<Option<(usize, Instant)>>,
}

impl Relief {
    pub fn after(patience: Duration) -> Self {
        Self { patience, obstacle: Mutex::default() }
    }

    /// Relieves any member that has kept the stopped one at `me` waiting for too long.
    pub async fn give_if_due(&self, peers: &Peers, me: usize, etcd: &Client) -> Result<(), Error> {
        if peers.others(me).count() == quorum(peers.members.len()) {
            return Ok(()); // All the others must work, so none can be out.
        }
        let turn = Turn::read(peers, etcd).await?;
        let members = current_members(etcd).await?;
        let at = |place| members.iter().find(|member| peers.place_of(member) == Some(place));
        let voter_at = |place| at(place).filter(|member| !member.is_learner);
        let is_in_the_way = |&place: &usize| voter_at(place).is_none_or(|voter| turn.is_held_by(voter));
        // A member that is moving must get no placeholder at its old address.
        let is_list_current = members.iter().all(|member| peers.place_of(member).is_some());
        let obstacle = match Vec::from_iter(peers.others(me).filter(is_in_the_way))[..] {
            [place] if is_list_current => Some(place),
            _ => None,
        };
        let (Some(place), Some(own)) = (self.if_due(obstacle), voter_at(me)) else { return Ok(()) };

        tracing::warn!(member = place, "another member is stuck while it joins, so this one goes first");
        let stuck = at(place);
        // A learner may be promoted just before it is removed, so no third member may be leaving then.
        if !stuck.is_some_and(|member| turn.is_held_by(member)) {
            turn.take(etcd, &[], own.id).await?;
        }
        if let Some(member) = stuck {
            remove(peers, me, member).await;
        }
        let placeholder = MemberAdd { peer_urls: vec![peers.members[place].peer_url()], is_learner: false };
        etcd.call(placeholder, CALL_TIME_MAX).await?;
        Ok(())
    }

    fn if_due(&self, place: Option<usize>) -> Option<usize> {
        let mut obstacle = self.obstacle.lock().expect("no holder of the lock panics");
        obstacle.take_if(|(known, _)| Some(*known) != place);
        let (place, since) = *obstacle.get_or_insert((place?, Instant::now()));
        (since.elapsed() >= self.patience).then_some(place)
    }
}

/// Returns only once `member` has gone. A request that was given up might take effect after this member had left too.
async fn remove(peers: &Peers, me: usize, member: &Member) {
    loop {
        for etcd in peers.others(me).map(|place| &peers.etcd[place]) {
            etcd.call(MemberRemove { id: member.id }, CALL_TIME_MAX).await.ok();
            if current_members(etcd).await.is_ok_and(|members| members.iter().all(|other| other.id != member.id)) {
                return;
            }
        }
        sleep(POLL_PERIOD).await;
    }
}
