//! Rule 1: leave the cluster, and come back as a learner with a new id, which owes no vote and no write to anyone.
//!
//! The new member copies from etcd's leader, so that one's copy is checked first.
//!
//! Only one member is out at a time. So of three members two or three vote, of five members four or five, and the
//! quorum never changes. Each step is in etcd's own log, so a guard that dies midway just begins again.

use std::cmp::Ordering;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tutti_ledger::etcd::messages::{Member, MemberAdd, MemberList, MemberRemove, Status};
use tutti_ledger::etcd::{Client, barrier};

use crate::compare::{Depth, compare};
use crate::peers::Peers;
use crate::recovery::Recovery;
use crate::report::State;
use crate::turn::Turn;
use crate::{Error, quorum};

const CALL_TIME_MAX: Duration = Duration::from_secs(3);
/// A new etcd takes two segments for its log.
const LOG_BYTES: u64 = 128_000_000;

/// Shows that a guard has checked that it may swap its member for a new one.
pub struct Clearance {
    /// A quorum of the other members. They work without us, though they may lack what our disk holds.
    pub working: Vec<usize>,
    /// Whatever etcd has in our place.
    ours: Vec<Member>,
    pub source: Source,
}

/// The member that a new one would copy from has been checked.
pub struct Source {
    pub place: usize,
    /// Its flaw, if it has one. All the other members then have the same, so no better copy is to be had.
    pub shared_flaw: Option<String>,
    pub recovery: Recovery,
}

/// Checks that the cluster can do without the member at `me`, whose etcd must be stopped, and that no other is out.
pub async fn clear(peers: &Peers, me: usize, source: Source) -> Result<Clearance, Error> {
    // Checking the source may have taken long, so see afresh who works.
    let working = working_quorum(peers, me).await?;
    let etcd = &peers.etcd[working[0]];
    // With three members, both the others have just worked, so neither can be leaving.
    let others_may_be_leaving = working.len() < peers.members.len() - 1;
    let turn = if others_may_be_leaving { Some(Turn::read(peers, etcd).await?) } else { None };

    let members = current_members(etcd).await?;
    // Ours is whichever is not theirs, so that a replacement machine may have a new address.
    let is_theirs = |member: &Member| peers.place_of(member).is_some_and(|place| place != me);
    let (theirs, ours): (Vec<_>, Vec<_>) = members.into_iter().partition(is_theirs);
    if theirs.iter().filter(|member| !member.is_learner).count() < peers.members.len() - 1 {
        return Err(Error::StartOver("another member has yet to catch up, or etcd knows it by another address"));
    }
    let moved = ours.iter().filter(|member| peers.place_of(member).is_none());
    for url in moved.flat_map(|member| &member.peer_urls) {
        if is_listening(url).await {
            return Err(Error::PlaceTaken(url.clone()));
        }
    }
    if let Some(turn) = turn
        && let Some(voter) = ours.iter().find(|member| !member.is_learner)
    {
        turn.take(etcd, &theirs, voter.id).await?;
    }
    Ok(Clearance { working, ours, source })
}

pub async fn current_members(etcd: &Client) -> Result<Vec<Member>, Error> {
    etcd.call(barrier(), CALL_TIME_MAX).await?; // The list is that member's own, so it must be up to date.
    Ok(etcd.call(MemberList {}, CALL_TIME_MAX).await?.members)
}

/// Has etcd's leader and a quorum of the members other than `me` scrubbed, and compares them.
pub async fn check_source(peers: &Peers, me: usize) -> Result<Source, Error> {
    let working = working_quorum(peers, me).await?;
    let leader = leader(peers, working[0]).await?;
    let unfit = |why: String| Error::BadSource { place: leader, why };
    // Some damage ends the etcd that reads it. The others must meet theirs now, and not once this member has left.
    let followers = Vec::from_iter(working.into_iter().filter(|&place| place != leader));
    let (flaw, scrubs) = join(peers.scrub(leader), join_all(followers.iter().map(|&place| peers.scrub(place)))).await;
    let flaw = flaw.map_err(|error| unfit(format!("its guard cannot check it ({error})")))?;
    if let Some(flaw) = &flaw {
        let reports = join_all(peers.others(me).map(|place| peers.report_of(place))).await;
        if !reports.iter().all(|report| report.as_ref().is_ok_and(|report| report.flaw.as_ref() == Some(flaw))) {
            return Err(unfit(flaw.clone()));
        }
    }
    for (place, scrub) in followers.into_iter().zip(scrubs) {
        // A damaged entry's key may be anything.
        let depth = if matches!(scrub, Ok(Some(_))) { Depth::Counts } else { Depth::Keys };
        if compare(&peers.etcd[leader], &peers.etcd[place], depth).await? != Some(Ordering::Equal) {
            return Err(unfit(format!("its writes differ from member {place}'s")));
        }
    }
    let report = peers.report_of(leader).await.ok().filter(|report| report.state == State::Voting);
    let recovery = report.ok_or_else(|| unfit("it has just stopped".into()))?.recovery;
    Ok(Source { place: leader, shared_flaw: flaw, recovery })
}

/// Checks that the disk under `dir` can be written, and has room for a copy of `source` once the join has freed
/// `freeable_bytes`. Counting those reads whole copies, so it is done only if it matters.
pub async fn check_room(
    source: &Client,
    dir: &Path,
    freeable_bytes: impl Future<Output = Result<u64, Error>>,
) -> Result<(), Error> {
    let needed_bytes = source.call(Status {}, CALL_TIME_MAX).await?.db_size + LOG_BYTES;
    let dir = dir.to_owned();
    let measure = move || {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        let disk = rustix::fs::fstatvfs(tempfile::tempfile_in(&dir)?)?;
        io::Result::Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    };
    let free_bytes = tokio::task::spawn_blocking(measure).await.map_err(io::Error::from)??;
    if free_bytes < needed_bytes && freeable_bytes.await? < needed_bytes - free_bytes {
        let needed_mib = needed_bytes.div_ceil(1 << 20);
        return Err(io::Error::other(format!("a new copy needs {needed_mib} MiB of free space")).into());
    }
    Ok(())
}

/// The place of etcd's leader, as the member at `asked` knows it.
async fn leader(peers: &Peers, asked: usize) -> Result<usize, Error> {
    let id = peers.etcd[asked].call(Status {}, CALL_TIME_MAX).await?.leader;
    let members = peers.etcd[asked].call(MemberList {}, CALL_TIME_MAX).await?.members;
    let place = members.iter().find(|member| member.id == id).and_then(|member| peers.place_of(member));
    place.ok_or(Error::StartOver("etcd's leader is not in --members; is another member running in this one's place?"))
}

/// Whether anything takes connections at a peer URL.
pub async fn is_listening(url: &str) -> bool {
    matches!(timeout(CALL_TIME_MAX, TcpStream::connect(url.trim_start_matches("https://"))).await, Ok(Ok(_)))
}

/// The first quorum of the others to show that they can commit. They have applied all that came before the call.
pub async fn working_quorum(peers: &Peers, me: usize) -> Result<Vec<usize>, Error> {
    let quorum = quorum(peers.members.len());
    let probe = async |place| peers.works(place).await.then_some(place);
    let probes: FuturesUnordered<_> = peers.others(me).map(probe).collect();
    let working: Vec<_> = probes.filter_map(std::future::ready).take(quorum).collect().await;
    (working.len() == quorum).then_some(working).ok_or(Error::StartOver("too few of the other members work"))
}

/// Swaps whatever member is in our place for a new learner, and returns its id.
pub async fn enrol(peers: &Peers, me: usize, clearance: &Clearance) -> Result<u64, Error> {
    let etcd = &peers.etcd[clearance.working[0]];
    for member in &clearance.ours {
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
    // A new etcd may ask any member for the list of members. If one that lags gives it our old id, a quorum has
    // applied that id's removal by now, and takes no vote from it.
    working_quorum(peers, me).await.map(|_| id)
}
