//! Who starts when no quorum is left. Pure: every guard works out the same plan from the same reports.
//!
//! An acknowledged write is on a quorum of disks, so on one good disk, so in the best log. If just a quorum runs, with
//! that member in it, none can lead without its vote, and so without the write. The rest must stay down, or they and a
//! forgetful member could elect one of their own. So a round takes two steps: each guard pledges itself to it, and one
//! starts only on seeing every pledge.
//! A log that lacks only the best one's last heartbeats will do in its place, so a member that cannot start is passed over.
//! A guard leaves a round only by stopping etcd and beginning a new session, so two rounds never overlap.

mod history;
#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

pub use history::History;
use tutti_ledger::Address;

use crate::disk::roster::Members;
use crate::disk::{Disk, Log};
use crate::quorum;
use crate::recovery::Recovery;
use crate::report::{Move, Order, Report, Round, Start, State};

/// How much more the failed starts of a member count if it has had [trouble](Report::trouble) of its own.
const TROUBLE_WEIGHT: u64 = 4;

impl Report {
    fn peer_url(&self) -> String {
        self.members.get(self.place).map(Address::peer_url).unwrap_or_default()
    }

    /// Whether its disk is that of a voter in `members`.
    fn votes_in(&self, members: &Members) -> bool {
        self.log().and_then(|log| members.get(&log.member_id)).is_some_and(|member| member.votes)
    }

    /// Whether its disk is that of a voter, whatever becomes of the end of `log`.
    fn surely_votes_in(&self, log: &Log) -> bool {
        self.votes_in(&log.members) && self.votes_in(&log.members_at_end)
    }

    fn as_damaged(&self, why: String) -> Self {
        Self { state: State::Stopped(Disk::Damaged(why)), ..self.clone() }
    }

    /// Whether its disk's voters have the quorum of its `--members`. If not, a round would start more than just a quorum
    /// of them, or too few.
    pub fn fits_list(&self) -> bool {
        let voters = |log: &Log| log.members.values().filter(|member| member.votes).count();
        self.log().is_none_or(|log| !log.can_lead() || quorum(voters(log)) == quorum(self.members.len()))
    }

    pub fn can_lead(&self) -> bool {
        self.log().is_some_and(Log::can_lead)
    }

    /// Of the members that are safe to start beside `first`, prefer one that has not been failing to start, and that
    /// knows it is a voter.
    fn fitness(&self, first: Option<&Log>) -> impl Ord + use<> {
        let is_sure = self.log().into_iter().chain(first).all(|log| self.surely_votes_in(log));
        // A failed round counts against all who started. If it counted the same for the one at fault, five could take
        // their turns in such an order that each round had one of two who cannot start.
        let blame = u64::from(self.failures) * if self.trouble.is_some() { TROUBLE_WEIGHT } else { 1 };
        (Reverse(blame), is_sure, self.lot(), self.log().map(|log| log.end), self.place)
    }

    /// Breaks a tie between members that have failed, at random. An etcd that hangs may have no trouble to report, and in a
    /// fixed order each round of five might have one of two that hang.
    fn lot(&self) -> u64 {
        if self.failures > 0 { self.session } else { 0 }
    }
}

impl Round {
    /// The round for members that have all stopped; `None` if one still runs, or an operator must decide.
    pub fn plan(reports: &[Report]) -> Option<Self> {
        let is_ordered = |order| reports.iter().all(|report| report.order == Some(order));
        if !reports.iter().all(|report| matches!(report.state, State::Stopped(_))) {
            return None;
        }
        if reports.iter().all(Report::is_unused) {
            let (sessions, starts) = (Report::sessions(reports), vec![Start::Founder; reports.len()]);
            let founding = Self { sessions, starts, recovery: Recovery::default(), moves: Vec::new() };
            return is_ordered(Order::Create).then_some(founding);
        }
        let history = History::of(reports)?;
        let usable = history.usable(reports);
        let sound = without_flawed_disks(&usable);
        if is_ordered(Order::Recover) {
            let round = recover(&sound).or_else(|| recover(&usable))?;
            let tag = round.sessions.iter().fold(0, |tag, session| tag ^ session);
            Some(Self { recovery: Recovery { number: round.recovery.number.checked_add(1)?, tag }, ..round })
        } else if history.is_disowned(reports) {
            None
        } else {
            resume(&sound).or_else(|| resume_beside_flaws(&usable)).or_else(|| resume_from_learner(&sound))
        }
    }

    /// The place of the learner that this round goes on from, if it does. That one must first be told of its promotion.
    /// `reports` are those from which the round was planned.
    pub fn learner_to_lead(&self, reports: &[Report]) -> Option<usize> {
        let started = reports.iter().filter(|report| self.starts[report.place] == Start::FromDisk);
        let first = started.max_by_key(|report| (report.log().map(|log| log.end), report.can_lead()))?;
        (!first.can_lead()).then_some(first.place)
    }
}

/// The reports, with each disk that has a flaw counted as damaged. A flaw that every disk has is in what was written,
/// so no disk is the worse for it.
fn without_flawed_disks(reports: &[Report]) -> Vec<Report> {
    let logs = || reports.iter().filter(|report| report.log().is_some());
    let is_everywhere = |flaw: &String| {
        logs().count() >= quorum(reports.len()) && logs().all(|report| report.flaw.as_ref() == Some(flaw))
    };
    let judge = |report: &Report| match &report.flaw {
        Some(flaw) if !is_everywhere(flaw) => report.as_damaged(flaw.clone()),
        _ => report.clone(),
    };
    reports.iter().map(judge).collect()
}

/// With too few sound voters, one may still go on, if the logs beside the flaws show that it lacks no write.
fn resume_beside_flaws(reports: &[Report]) -> Option<Round> {
    resume(reports)?;
    let view = best(reports.iter())?.log()?;
    // While only a quorum votes, as during a rejoin, no write is acknowledged until every voter has it.
    let was_needed_for_each_write = |log: &Log| {
        let voters = log.members_at_end.values().filter(|member| member.votes).count();
        let is_current = reports.iter().filter_map(Report::log).all(|other| other.members == log.members_at_end);
        is_current && voters == quorum(reports.len())
    };
    let is_complete =
        |report: &&Report| report.log().is_some_and(|log| log.end == view.end || was_needed_for_each_write(log));
    let is_fit = |report: &&Report| report.flaw.is_none() && report.can_lead() && report.surely_votes_in(view);
    let first = reports.iter().filter(is_complete).find(is_fit)?;
    start_quorum(&without_flawed_disks(reports), first, &[], |_, _| true)
}

/// Starts the best voter's disk beside empty ones, whatever writes it lacks.
fn recover(reports: &[Report]) -> Option<Round> {
    start_quorum(reports, best(reports.iter().filter(|report| report.can_lead()))?, &[], |_, _| true)
}

/// Starts a voter's disk that has every acknowledged write, with enough other voters to make a quorum.
fn resume(reports: &[Report]) -> Option<Round> {
    let mut candidates: Vec<_> = reports.iter().filter(|report| report.can_lead()).collect();
    candidates.sort_by_key(|report| Reverse(report.fitness(report.log())));
    candidates.into_iter().find_map(|first| resume_from(reports, first))
}

/// Goes on from a learner that has the best log, with a promotion that it does not know to be committed. A voter must have
/// that promotion too, or it was not, and the learner has counted towards no write.
///
/// Raft lets a change of members count as soon as it is in a log, since the quorums before and after it overlap. And
/// whoever leads will have the best log, so the promotion is never taken back.
fn resume_from_learner(reports: &[Report]) -> Option<Round> {
    let learner = best(reports.iter())?;
    let mut log = learner.log().filter(|log| !log.can_lead())?.clone();
    log.members.get_mut(&log.member_id)?.votes = true;
    let has_promotion = |voter: &Log| voter.can_lead() && voter.members_at_end == log.members;
    if log.members != log.members_at_end || !reports.iter().filter_map(Report::log).any(has_promotion) {
        return None;
    }
    let mut reports = reports.to_vec();
    reports[learner.place].state = State::Stopped(Disk::Holds(log));
    resume_from(&reports, &reports[learner.place])
}

fn resume_from(reports: &[Report], first: &Report) -> Option<Round> {
    let (log, quorum) = (first.log()?, quorum(reports.len()));
    // A change at the end of the log may have taken effect, so whoever votes on either side of it may hold a write.
    let members = log.members.iter().chain(&log.members_at_end);
    let voters: BTreeSet<_> = members.filter(|(_, member)| member.votes).map(|(&id, _)| id).collect();
    let logs = || reports.iter().filter_map(Report::log);
    let lost = voters.iter().filter(|&&id| logs().all(|other| other.member_id != id)).count();
    // A learner has counted towards a write only if its own log holds its promotion. `promotion` keeps it from storing that
    // before it is committed, but a late message or an earlier release may not have.
    let mut rivals =
        logs().filter(|other| other.can_lead() || (voters.contains(&other.member_id) && other.votes_at_end()));
    if lost > reports.len() - quorum || !rivals.all(|other| log.covers(other)) {
        return None;
    }
    // etcd holds its election among the voters that it knows to be committed.
    let elects = |report: &Report| report.votes_in(&log.members);
    // One with a longer log would not vote for the first.
    let is_partner =
        |report: &&Report| report.place != first.place && report.log().is_some_and(|own| own.end <= log.end);
    let mut partners: Vec<_> = reports.iter().filter(is_partner).filter(|report| elects(report)).collect();
    partners.sort_by_key(|report| Reverse(report.fitness(Some(log))));
    partners.truncate(quorum - 1);
    // A partner may know that a member has been removed, and would refuse an empty one in its name.
    start_quorum(reports, first, &partners, |report, id| !elects(report) && log.members_at_end.contains_key(&id))
}

/// Starts `first` and `partners` from their disks. If they are no quorum, empty disks take the places of other voters:
/// of those that may be replaced, the ones with the least to lose.
fn start_quorum(
    reports: &[Report],
    first: &Report,
    partners: &[&Report],
    may_be_replaced: impl Fn(&Report, u64) -> bool,
) -> Option<Round> {
    let log = first.log().filter(|_| first.fits_list())?;
    let mut starts = vec![Start::No; reports.len()];
    for report in partners.iter().chain([&first]) {
        starts[report.place] = Start::FromDisk;
    }
    let places = place_voters(reports, log);
    let voters = places.iter().map(|(&place, &id)| (&reports[place], id));
    let mut free: Vec<_> =
        voters.filter(|&(report, id)| starts[report.place] == Start::No && may_be_replaced(report, id)).collect();
    free.sort_by_key(|(report, id)| {
        (!log.members_at_end.contains_key(id), report.failures, report.lot(), report.log().map(|log| log.end))
    });
    for (report, _) in free.get(..quorum(reports.len()) - 1 - partners.len())? {
        starts[report.place] = Start::Blank(log.members.values().map(|member| member.peer_url.clone()).collect());
    }
    let voters = places.into_iter().map(|(place, id)| Move { id, old_url: log.members[&id].peer_url.clone(), place });
    let moves = voters.filter(|voter| reports[voter.place].peer_url() != voter.old_url).collect();
    Some(Round { sessions: Report::sessions(reports), starts, recovery: first.recovery, moves })
}

/// The id of each of the committed voters in `log`, by its place. That is the one with its address, or else a place
/// with a new address: the one that has its disk, or any.
fn place_voters(reports: &[Report], log: &Log) -> BTreeMap<usize, u64> {
    let id_at = |report: &Report| {
        let mut members = log.members.iter().chain(&log.members_at_end);
        members.find(|(_, member)| member.peer_url == report.peer_url()).map(|(&id, _)| id)
    };
    let mut places: BTreeMap<_, _> = reports.iter().filter_map(|report| Some((report.place, id_at(report)?))).collect();
    let voters = || log.members.iter().filter(|(_, member)| member.votes).map(|(&id, _)| id);
    for needs_its_disk in [true, false] {
        for id in voters() {
            let has_its_disk = |report: &Report| report.log().is_some_and(|own| own.member_id == id);
            let mut free = reports.iter().filter(|report| !places.contains_key(&report.place));
            let found = free.find(|report| !needs_its_disk || has_its_disk(report));
            if let Some(report) = found.filter(|_| places.values().all(|&placed| placed != id)) {
                places.insert(report.place, id);
            }
        }
    }
    places.retain(|_, id| voters().any(|voter| voter == *id));
    places
}

fn best<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<&'a Report> {
    reports.max_by_key(|report| report.log().map(|log| log.end))
}
