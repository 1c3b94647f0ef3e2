//! An operator's commands.

use std::fmt;
use std::io::{
    self,
    ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof},
};
use std::time::{Duration, SystemTime};

use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};
use tutti_ledger::Address;
use tutti_ledger::credentials::Identity;
use tutti_ledger::etcd::messages::Status;

use crate::disk::Disk;
use crate::peers::Peers;
use crate::plan::History;
use crate::recovery::Recovery;
use crate::report::{Order, Report, Round, State};
use crate::{Cluster, Error, quorum};

const POLL_PERIOD: Duration = Duration::from_millis(100);
const SIZE_TIME_MAX: Duration = Duration::from_secs(2);
const WAIT_TIME_MAX: Duration = Duration::from_secs(120);
/// How long a member's status tells of a damaged copy that its guard has replaced.
const REPLACEMENT_NEWS_TIME: Duration = Duration::from_secs(24 * 3600);

/// How one member is.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    /// Where it is.
    pub address: Address,
    /// Whether it votes and can commit, its copy has no known flaw, and it has the waiting bodies and takes more.
    pub works: bool,
    /// Whether its guard has lately replaced a damaged copy. [`MemberStatus::detail`] tells of it.
    pub was_mended: bool,
    /// What it is doing, and what an operator should do, if anything.
    pub detail: String,
    /// The release of Tutti that its guard runs; `None` if the guard does not answer.
    pub release: Option<String>,
    /// How much more its database can take before a quarter of its quota is left; `None` if it does not answer. That
    /// quarter is for uploads that pass the limit together, and for their outcomes.
    /// It is 0 while most members take no bodies.
    pub free_bytes: Option<u64>,
    /// Whether it has as many entries as fit in its memory.
    pub is_crowded: bool,
    /// How full it is, from 0 to 1: the greater of its entries over those that fit in its memory, and its bytes over three
    /// quarters of its quota. At 1, batches are refused. `None` if it does not answer.
    pub fill_ratio: Option<f64>,
    /// What its guard says; `None` if the guard does not answer.
    state: Option<State>,
    /// Whether it votes and can commit.
    pub commits: bool,
}

impl fmt::Display for MemberStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}  {}", self.address.host, self.address.client_port, self.detail)
    }
}

/// Makes the ledger, if all the disks are empty or hold only an `init` that was cut short, and waits until all the members work.
pub async fn init(cluster: &Cluster) -> Result<(), Error> {
    let peers = connect(cluster)?;
    wait(&peers, async {
        while !join_all(peers.places().map(|place| peers.works(place))).await.iter().all(|&works| works) {
            if peers.reports().await.is_some_and(|reports| reports.iter().all(Report::is_unused)) {
                give(&peers, Order::Create).await;
            }
            sleep(POLL_PERIOD).await;
        }
        wait_for_bodies(&peers).await;
    })
    .await
}

/// Brings back a ledger that has fewer usable disks left than a quorum, and waits until all the members work.
///
/// The guards will not do this by themselves, since those disks may lack writes that the others acknowledged.
pub async fn recover(cluster: &Cluster) -> Result<(), Error> {
    let peers = connect(cluster)?;
    let works = || join_all(peers.places().map(|place| peers.works(place)));
    wait(&peers, check_recoverable(&peers)).await??;
    give(&peers, Order::Recover).await;
    wait(&peers, async {
        // A guard forgets an order after a while, or if it restarts, so an attempt that fails needs the order again.
        // Once a member has worked, the order is spent: it must not cover a later loss.
        while !works().await.contains(&true) {
            if peers.reports().await.is_some_and(|reports| needs_operator(&reports)) {
                give(&peers, Order::Recover).await;
            }
            sleep(POLL_PERIOD).await;
        }
        while works().await.contains(&false) {
            sleep(POLL_PERIOD).await;
        }
        wait_for_bodies(&peers).await;
    })
    .await
}

async fn wait_for_bodies(peers: &Peers) {
    for place in peers.places() {
        while peers.report_of(place).await.is_ok_and(|report| !report.has_bodies) {
            sleep(POLL_PERIOD).await;
        }
    }
}

/// Asks until each guard has answered, or is seen to be down or wrongly set up. A slow one is no reason to give up.
async fn check_recoverable(peers: &Peers) -> Result<(), Error> {
    // A guard that runs out of time for an exchange hangs up.
    let is_slow = |error: &io::Error| matches!(error.kind(), TimedOut | BrokenPipe | ConnectionReset | UnexpectedEof);
    loop {
        if join_all(peers.places().map(|place| peers.works(place))).await.contains(&true) {
            return Err(Error::Works);
        }
        let answers = join_all(peers.places().map(|place| peers.ask(place, None))).await;
        match answers.into_iter().collect::<io::Result<Vec<_>>>() {
            Ok(reports) if !have_all_stopped(&reports) || can_recover(&reports) => return Ok(()),
            Err(error) if is_slow(&error) => sleep(POLL_PERIOD).await,
            _ => return Err(Error::NotWorking(describe(peers).await)),
        }
    }
}

/// Asks each member how it is.
pub async fn status(cluster: &Cluster) -> Result<Vec<MemberStatus>, Error> {
    Ok(survey(&connect(cluster)?).await)
}

/// Asks as [`status`] does, again after each `period`, for ever. It keeps its connections, to save handshakes.
pub async fn watch(cluster: &Cluster, period: Duration, mut hear: impl FnMut(Vec<MemberStatus>)) -> Result<(), Error> {
    let peers = connect(cluster)?;
    loop {
        hear(survey(&peers).await);
        sleep(period).await;
    }
}

/// How many more of the members may stop before the ledger does.
pub fn spare_members(members: &[MemberStatus]) -> usize {
    members.iter().filter(|member| member.works).count().saturating_sub(quorum(members.len()))
}

/// The members whose room limits the ledger's. One that is left behind prunes nothing, so its figures are out of date.
pub fn limiting_members(members: &[MemberStatus]) -> impl Iterator<Item = &MemberStatus> {
    let has_quorum = members.iter().filter(|member| member.commits).count() >= quorum(members.len());
    members.iter().filter(move |member| member.commits || !has_quorum)
}

/// Why the ledger as a whole does not work, and what to do; `None` if it works.
pub fn outage(members: &[MemberStatus]) -> Option<String> {
    if members.iter().any(|member| member.commits) {
        return None;
    }
    let addresses = |is_wanted: fn(&Option<State>) -> bool| {
        let wanted = members.iter().filter(|member| is_wanted(&member.state));
        let addresses = wanted.map(|member| format!("{}:{}", member.address.host, member.address.client_port));
        addresses.collect::<Vec<_>>().join(" and ")
    };
    let silent = addresses(Option::is_none);
    let stopped = addresses(|state| matches!(state, Some(State::Stopped(_))));
    let remedy = format!("Start `tutti ledger` at {silent}, or mend the network to it; one empty disk does no harm");
    Some(if members.iter().all(|member| member.state.is_none()) {
        "no member of the ledger answers this machine; check its network, and that `tutti ledger` runs on them all"
            .into()
    } else if silent.is_empty() {
        let details: Vec<_> = members.iter().map(MemberStatus::to_string).collect();
        format!("the ledger has no quorum, though all its guards run: {}", details.join("; "))
    } else if stopped.is_empty() {
        format!("the ledger has no quorum. {remedy}")
    } else {
        format!(
            "the ledger has no quorum: {stopped} has restarted, and a restarted member distrusts its disk until it has \
             heard from all the others. {remedy}"
        )
    })
}

fn connect(cluster: &Cluster) -> Result<Peers, Error> {
    Peers::new(cluster.addresses()?, &Identity::load(&cluster.credentials)?)
}

/// An order takes effect only once all have it, so one that goes astray does no harm.
async fn give(peers: &Peers, order: Order) {
    join_all(peers.places().map(|place| peers.ask(place, Some(order)))).await;
}

async fn wait<T>(peers: &Peers, work: impl Future<Output = T>) -> Result<T, Error> {
    match timeout(WAIT_TIME_MAX, work).await {
        Ok(result) => Ok(result),
        Err(_) => Err(Error::NotWorking(describe(peers).await)),
    }
}

pub(crate) async fn describe(peers: &Peers) -> String {
    survey(peers).await.iter().map(MemberStatus::to_string).collect::<Vec<_>>().join("\n")
}

async fn survey(peers: &Peers) -> Vec<MemberStatus> {
    let answers = join_all(peers.places().map(|place| join(peers.report_of(place), peers.works(place))));
    let sizes = join_all(peers.etcd.iter().map(|etcd| etcd.call(Status {}, SIZE_TIME_MAX)));
    let (answers, sizes) = join(answers, sizes).await;
    let mut reports: Vec<_> = answers.iter().filter_map(|(report, _)| report.as_ref().ok().cloned()).collect();
    reports.retain(|report| report.members == peers.members);
    let advice = if reports.len() == peers.members.len() {
        advise(&reports)
    } else {
        "waits for the other members to work, or for every guard to answer"
    };
    // While a member runs, the stopped ones do not show what the ledger is.
    let history = History::of(&reports).filter(|_| reports.len() == peers.members.len() && have_all_stopped(&reports));
    let refusing = reports.iter().filter(|report| report.refuses_bodies.is_some()).count();
    let takes_bodies = refusing < quorum(peers.members.len());
    let statuses = answers.into_iter().zip(sizes).zip(peers.members.clone());
    let statuses = statuses.map(|(((report, commits), size), address)| {
        // A guard that has not yet heard of another member's new address takes bodies all the same.
        let is_fit = |report: &Report| {
            let takes_bodies = report.members.len() == peers.members.len() && report.refuses_bodies.is_none();
            report.flaw.is_none() && report.has_bodies && takes_bodies
        };
        let works = commits && report.as_ref().is_ok_and(is_fit);
        let report = report.and_then(|report| peers.if_same_members(report));
        let usage = report.as_ref().ok().zip(size.ok().map(|size| size.db_size_in_use));
        let free_bytes = usage.map(|(report, used_bytes)| report.room_bytes().saturating_sub(used_bytes));
        let free_bytes = if takes_bodies { free_bytes } else { Some(0) };
        let fill_ratio = usage.map(|(report, used_bytes)| report.fill_ratio(used_bytes));
        let is_crowded = report.as_ref().is_ok_and(Report::is_crowded);
        let state = report.as_ref().ok().map(|report| report.state.clone());
        let release = report.as_ref().ok().map(|report| report.release.clone());
        let was_mended = report.as_ref().is_ok_and(|report| replacement_news(report).is_some());
        let detail = match report {
            Ok(report) => {
                let objection = history.and_then(|history| history.objection(&reports, &report));
                let activity = activity(&report, commits, objection, advice);
                let news = String::from_iter(
                    [
                        trouble_news(&report),
                        memory_news(&report),
                        replacement_news(&report),
                        earlier_copies_news(&report),
                    ]
                    .into_iter()
                    .flatten(),
                );
                format!("{}, release {}, {activity}{news}", report.name, report.release)
            }
            Err(why) => format!("has no guard that answers ({why}); run `tutti ledger` there, or on a replacement"),
        };
        MemberStatus { address, works, was_mended, detail, release, free_bytes, is_crowded, fill_ratio, state, commits }
    });
    statuses.collect()
}

fn activity(report: &Report, commits: bool, objection: Option<String>, advice: &str) -> String {
    if report.has_hung_disk() {
        return "has a disk that hangs; mend the disk under its --data-dir. If that disk is gone for good, restart the guard on \
                an empty --data-dir, but only if the ledger works, or the other members' disks are surely their latest"
            .into();
    }
    if let Some(disk) = objection {
        return format!("has {disk}, and {advice}");
    }
    if let Some(flaw) = &report.flaw
        && !matches!(report.state, State::Stopped(Disk::Damaged(_)))
    {
        let next = if commits { "runs until the others have a better one to give" } else { advice };
        return format!("has a damaged copy ({flaw}), and {next}");
    }
    if let Some(why) = report.refuses_bodies.as_ref().filter(|_| commits) {
        return format!("votes, but takes no bodies ({why}); free some space on its disk, or mend the disk");
    }
    match &report.state {
        _ if commits && !report.has_bodies => "is catching up on the bodies of waiting batches".into(),
        _ if commits => "works".into(),
        State::Voting => "runs, but has no quorum".into(),
        State::Learning => "is catching up".into(),
        State::Looking => "is starting; if that lasts, see its log".into(),
        State::Stopped(Disk::Blank) if report.earlier_copies > 0 => format!("has no copy in use, and {advice}"),
        State::Stopped(Disk::Blank) => format!("has an empty disk, and {advice}"),
        State::Stopped(Disk::Damaged(why)) => format!("has a damaged disk ({why}), and {advice}"),
        State::Stopped(Disk::Holds(log)) => {
            let recovery = match report.recovery {
                Recovery { number: 0, .. } => String::new(),
                Recovery { number, tag } => format!(" after recovery {number}-{tag:x}"),
            };
            format!("has a log up to entry {} of ledger {:x}{recovery}, and {advice}", log.end.1, log.cluster_id)
        }
    }
}

fn replacement_news(report: &Report) -> Option<String> {
    let (flaw, at) = report.replaced.as_ref()?;
    let age_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(*at);
    let advice = "test that machine's disk and memory, and restart its guard to clear this";
    (age_s < REPLACEMENT_NEWS_TIME.as_secs())
        .then(|| format!("; {} min ago it replaced a damaged copy ({flaw}), so {advice}", age_s / 60))
}

fn trouble_news(report: &Report) -> Option<String> {
    let advice = "so free some space there, or mend what its log names; do not empty its disk while the ledger waits";
    let trouble = report.trouble.as_ref().filter(|_| !report.has_hung_disk())?;
    Some(format!("; its last start failed ({trouble}), {advice}"))
}

fn memory_news(report: &Report) -> Option<String> {
    let advice = "so new batches are refused; prune with --keep-outcomes, or raise every member's --memory-mib";
    report.is_crowded().then(|| format!("; it has as many entries as fit in its memory, {advice}"))
}

fn earlier_copies_news(report: &Report) -> Option<String> {
    let advice = "which may hold changes that the ledger lacks; see docs/ledger.md before you delete any";
    (report.earlier_copies > 0)
        .then(|| format!("; it keeps earlier copies in previous/ or set-aside/ ({}), {advice}", report.earlier_copies))
}

/// Whether all the members have stopped, and none will start without an order.
fn needs_operator(reports: &[Report]) -> bool {
    have_all_stopped(reports) && Round::plan(reports).is_none()
}

fn have_all_stopped(reports: &[Report]) -> bool {
    reports.iter().all(|report| matches!(report.state, State::Stopped(_)))
}

fn can_recover(reports: &[Report]) -> bool {
    let ordered = reports.iter().map(|report| Report { order: Some(Order::Recover), ..report.clone() });
    Round::plan(&Vec::from_iter(ordered)).is_some()
}

fn advise(reports: &[Report]) -> &'static str {
    // A member that was stopped while it joined has its last whole copy among the earlier ones.
    let may_have_better_copy = |report: &Report| report.earlier_copies > 0 && !report.can_lead();
    let is_down = |report: &Report| report.has_hung_disk() || matches!(report.state, State::Stopped(_));
    if needs_operator(reports) && !reports.iter().all(Report::fits_list) {
        "waits, since a disk is of a ledger with another number of members. Give every guard that ledger's --members, or \
         move that data folder aside. Only a restore changes the number"
    } else if needs_operator(reports) && reports.iter().any(may_have_better_copy) {
        "waits, since no disk that can lead is sure to hold the last writes. To lose nothing, put each member's own latest \
         disk back, and then restart its guard. Failing that, a member that was joining has its last whole copy in previous/: \
         stop its guard, move its etcd/ aside, take that copy and rename it to etcd/, and start the guard. Then run \
         `tutti ledger recover`, which looks only at etcd/. If no copy is of use, restore the archive or a backup"
    } else if reports.iter().all(Report::is_unused) {
        "waits for `tutti ledger init` if the cluster is new, and otherwise for `tutti ledger restore`"
    } else if needs_operator(reports) && !can_recover(reports) {
        "waits, since the disks show no one ledger to go on from. Put each member's own latest disk back, and move aside \
         the data folder of any that is of another ledger or recovery. If none can be used, move them all aside, and restore \
         a backup"
    } else if needs_operator(reports) && History::of(reports).is_some_and(|history| history.is_disowned(reports)) {
        "waits, since most disks are from before the last recovery. To keep what was saved since, put the later disks \
         back, or else run `tutti ledger recover`. To undo that recovery, move aside each data folder that follows it"
    } else if needs_operator(reports) {
        "waits, since no disk that can lead is sure to hold the last writes. To lose nothing, put each member's own latest \
         disk back, and then restart its guard. If there is none to put back, run `tutti ledger recover`: it goes on without any writes that only lost, \
         old or damaged disks and a joining member hold, and deletes no copy of them"
    } else if reports.iter().any(|report| report.state == State::Learning) {
        "waits for another member to catch up"
    } else if reports.iter().any(Report::has_hung_disk) && reports.iter().all(is_down) {
        "waits for the disk that hangs, which may be the only one with the last writes"
    } else if !have_all_stopped(reports) {
        "waits to join the others; if that lasts, its log says why"
    } else {
        "is about to start"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_is_left_behind_does_not_keep_the_ledger_full() {
        let member = |commits| MemberStatus {
            address: "host:7702".parse().unwrap(),
            works: commits,
            was_mended: false,
            detail: String::new(),
            release: None,
            free_bytes: None,
            is_crowded: !commits,
            fill_ratio: None,
            state: None,
            commits,
        };
        let is_crowded = |commits: [bool; 3]| limiting_members(&commits.map(member)).any(|member| member.is_crowded);
        assert!(!is_crowded([true, true, false]));
        assert!(is_crowded([true, false, false]), "a slow moment must not lift the limit");
    }
}
