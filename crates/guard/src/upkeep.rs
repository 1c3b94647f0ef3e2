//! Keeping a running member's database small, and lifting etcd's "no space" alarm once there is space. Only a member
//! of an earlier release raises that alarm.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{sleep, timeout};
use tutti_ledger::etcd::messages::{Alarm, Compact, Defragment, Member, MemberList, MoveLeader, Status};
use tutti_ledger::etcd::{CallError, Client, barrier};

use crate::Error;
use crate::peers::Peers;
use crate::undo::Undo;

const PERIOD: Duration = Duration::from_secs(1);
const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// After this the guard asks again whether a compaction is done. A million keys take about 12 s.
const COMPACTION_TIME_MAX: Duration = Duration::from_secs(600);
/// Defragmenting stops the member while it copies what is in use. So it waits for a large file with little in it.
const DEFRAGMENT_BYTES_MIN: u64 = 512 << 20;
const DEFRAGMENT_IN_USE_BYTES_MAX: u64 = 32 << 20;

/// Looks after the member at `me` for ever.
pub async fn keep(peers: &Peers, me: usize, mut undo: Undo, quota_bytes: u64) -> Infallible {
    let mut compacted = 0;
    let compacting = async {
        loop {
            sleep(PERIOD).await;
            if let Err(error) = compact(peers, me, &mut undo, &mut compacted).await {
                tracing::debug!(%error, "cannot compact etcd now");
            }
        }
    };
    let tidying = async {
        loop {
            sleep(PERIOD).await;
            if let Err(error) = tidy(&peers.etcd[me], quota_bytes).await {
                tracing::debug!(%error, "cannot tidy etcd now");
            }
        }
    };
    tokio::select! {
        never = compacting => never,
        never = tidying => never,
    }
}

/// The ledger never reads the past, so deleted values can go at once. Compaction is replicated: one member asks.
///
/// Each compaction walks every key, and each member queues them without limit. One that has a queue frees a value only
/// when it has worked through it. So the next is asked for only when all the members that work are done.
async fn compact(peers: &Peers, me: usize, undo: &mut Undo, compacted: &mut i64) -> Result<(), Error> {
    let etcd = &peers.etcd[me];
    let status = etcd.call(Status {}, CALL_TIME_MAX).await?;
    if !status.is_leader() || status.header.revision <= *compacted {
        return Ok(());
    }
    let other_is_done = async |place| {
        let stops_working = async { while sleep(PERIOD).then(|()| peers.works(place)).await {} };
        tokio::select! {
            _ = finish_compactions(&peers.etcd[place]) => {}
            () = stops_working => {}
        }
    };
    join(finish_compactions(etcd), join_all(peers.others(me).map(other_is_done))).await.0?;
    let revision = etcd.call(Status {}, CALL_TIME_MAX).await?.header.revision;
    undo.catch_up(etcd).await?;
    // One that is lost must be asked for again. A full ledger takes no write that would bring another.
    unless_compacted(etcd.call(Compact { revision, physical: false }, CALL_TIME_MAX).await)?;
    *compacted = revision;
    Ok(())
}

/// Waits until a member has done all the compactions so far, whoever asked for them. etcd refuses to compact a revision
/// a second time, but with `physical` it says so only then.
async fn finish_compactions(etcd: &Client) -> Result<(), CallError> {
    unless_compacted(etcd.call(Compact { revision: 1, physical: true }, COMPACTION_TIME_MAX).await)
}

pub fn unless_compacted(answer: Result<(), CallError>) -> Result<(), CallError> {
    match answer {
        Err(error) if is_compacted(&error) => Ok(()),
        answer => answer,
    }
}

pub fn is_compacted(error: &CallError) -> bool {
    error.message().ends_with("required revision has been compacted")
}

async fn tidy(etcd: &Client, quota_bytes: u64) -> Result<(), CallError> {
    let status = etcd.call(Status {}, CALL_TIME_MAX).await?;
    let is_alarmed = status.errors.iter().any(|error| error.contains("NOSPACE"));
    let roomy_bytes = quota_bytes / 4 * 3;
    let is_hollow = status.db_size > DEFRAGMENT_BYTES_MIN && status.db_size_in_use < DEFRAGMENT_IN_USE_BYTES_MAX;
    if is_hollow || (is_alarmed && status.db_size > roomy_bytes && status.db_size_in_use < roomy_bytes) {
        // Before 3.5.23, a member that is sent the leader's database while it defragments can corrupt its own. One that has
        // just applied a barrier is not behind, and so is sent none.
        etcd.call(barrier(), CALL_TIME_MAX).await?;
        etcd.call(Defragment {}, CALL_TIME_MAX).await?;
    } else if is_alarmed && status.db_size <= roomy_bytes {
        // An alarm outlives the member that raised it, so lift them all. A member that is still full raises it again.
        let alarm = |action, member_id| etcd.call(Alarm { action, member_id, alarm: Alarm::NOSPACE }, CALL_TIME_MAX);
        for raised in alarm(Alarm::GET, 0).await?.alarms {
            alarm(Alarm::DEACTIVATE, raised.member_id).await?;
        }
        tracing::info!("the ledger has space again");
    }
    Ok(())
}

/// If the member at `me` leads, has another voter lead, so that stopping it costs no election.
pub async fn hand_over(peers: &Peers, me: usize) -> Result<(), CallError> {
    let deadline = Duration::from_secs(1);
    match find_heir(peers, me, |_| true, deadline).await? {
        Some(heir) => peers.etcd[me].call(MoveLeader { target_id: heir.id }, deadline).await,
        None => Ok(()),
    }
}

/// A voter that can take etcd's lead over.
#[derive(Clone, Copy)]
pub struct Heir {
    pub id: u64,
    pub delay: Option<Duration>,
}

/// If the member at `me` leads, the first heir to answer that `may_lead`. Each step has until `deadline`.
pub async fn find_heir(
    peers: &Peers,
    me: usize,
    may_lead: impl Fn(&Heir) -> bool,
    deadline: Duration,
) -> Result<Option<Heir>, CallError> {
    let etcd = &peers.etcd[me];
    let status = etcd.call(Status {}, deadline).await?;
    if !status.is_leader() {
        return Ok(None);
    }
    let members = etcd.call(MemberList {}, deadline).await?.members;
    // etcd takes no write while it tries to hand over, so the heir must be one that can take over.
    let voters = members.iter().filter(|member| !member.is_learner && member.id != status.leader);
    let heirs = FuturesUnordered::from_iter(voters.map(|member| as_heir(peers, member)));
    let mut heirs = heirs.filter_map(|heir| std::future::ready(heir.filter(&may_lead)));
    Ok(timeout(deadline, heirs.next()).await.ok().flatten())
}

/// `member`, if it works and has no flaw that its guard knows of.
async fn as_heir(peers: &Peers, member: &Member) -> Option<Heir> {
    let place = peers.place_of(member)?;
    let report = peers.report_of(place).await.ok().filter(|report| report.flaw.is_none())?;
    peers.works(place).await.then_some(Heir { id: member.id, delay: report.delay })
}
