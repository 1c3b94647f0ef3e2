//! Rule 1: leave the cluster, and come back as a learner with a new id, which owes no vote and no write to anyone.
//!
//! Each step is in etcd's own log, so a guard that dies midway just begins again.

use std::path::Path;
use std::time::Duration;

use tokio::time::sleep;
use tutti_ledger::etcd::messages::{Member, MemberAdd, MemberList, MemberListAnswer, MemberPromote, MemberRemove};

use crate::disk::{self, Disk};
use crate::peers::Peers;
use crate::{Error, MEMBERS};

const CALL_TIME_MAX: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(200);

/// The two places that are not `me`.
fn others(me: usize) -> [usize; 2] {
    [(me + 1) % MEMBERS, (me + 2) % MEMBERS]
}

/// Whether both other members are voters that can commit. If so, they have applied all that came before the call.
pub async fn others_work(peers: &Peers, me: usize) -> bool {
    let [a, b] = others(me);
    futures::future::join(peers.works(a), peers.works(b)).await == (true, true)
}

/// Swaps whatever member is in our place for a new learner, and returns its id. The other two must be known to work.
///
/// Both of them have then stored the whole log, so our disk is no longer needed.
pub async fn enrol(peers: &Peers, me: usize) -> Result<u64, Error> {
    let etcd = &peers.etcd[others(me)[0]];
    let theirs = others(me).map(|place| peers.members[place].peer_url());
    // Ours is whichever is not theirs, so that a replacement machine may have a new address.
    let members = etcd.call(MemberList {}, CALL_TIME_MAX).await?.members;
    let (theirs, ours): (Vec<Member>, _) =
        members.into_iter().partition(|member| member.peer_urls.iter().any(|url| theirs.contains(url)));
    if theirs.iter().filter(|member| !member.is_learner).count() != 2 {
        return Err(Error::StartOver("etcd knows the other two by other addresses; check --members"));
    }
    for member in ours {
        etcd.call(MemberRemove { id: member.id }, CALL_TIME_MAX).await?;
    }
    let add =
        || etcd.call(MemberAdd { peer_urls: vec![peers.members[me].peer_url()], is_learner: true }, CALL_TIME_MAX);
    let mut added = add().await;
    if added.is_err() {
        // etcd makes an id from the address and the second, and refuses one that it has just removed.
        sleep(Duration::from_secs(1)).await;
        added = add().await;
    }
    let id = added?.member.id;
    // A new etcd may ask either of them for the list of members.
    others_work(peers, me).await.then_some(id).ok_or(Error::StartOver("the other two no longer work"))
}

/// Waits until the learner `id`, whose files are in `dir`, has caught up, and makes it a voter.
pub async fn promote(peers: &Peers, me: usize, id: u64, dir: &Path) {
    // Once its disk holds its own enrolment, it holds every write from before. etcd 3.4.23 cannot be left to judge:
    // it would promote a learner that has not even started.
    while !matches!(disk::load(dir).await, Disk::Holds(log) if log.member_id == id && log.members.contains_key(&id)) {
        sleep(POLL_PERIOD).await;
    }
    for place in others(me).into_iter().cycle() {
        let etcd = &peers.etcd[place];
        // If an earlier answer was lost, only the list shows that it worked.
        let votes = |list: MemberListAnswer| list.members.iter().any(|member| member.id == id && !member.is_learner);
        if etcd.call(MemberPromote { id }, CALL_TIME_MAX).await.is_ok()
            || etcd.call(MemberList {}, CALL_TIME_MAX).await.is_ok_and(votes)
        {
            return;
        }
        sleep(POLL_PERIOD).await;
    }
}
