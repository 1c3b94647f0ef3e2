//! Who starts when no quorum is left. Pure: every guard works out the same plan from the same reports.
//!
//! An acknowledged write is on a quorum of disks, so on one good disk, so in the best log. If just a quorum runs, with
//! that member in it, none can lead without its vote, and so without the write. The rest must stay down, or they and a
//! forgetful member could elect one of their own. So a round takes two steps: each guard pledges itself to it, and one
//! starts only on seeing every pledge.
//! A log that lacks only the best one's last heartbeats will do in its place, so a member that cannot start is passed over.
//! A guard leaves a round only by stopping etcd and beginning a new session, so two rounds never overlap.

#[cfg(test)]
mod model;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tutti_ledger::Address;

use crate::disk::roster::Members;
use crate::disk::{Disk, Log};
use crate::quorum;
use crate::recovery::Recovery;

/// How much more the failed starts of a member count if it has had [trouble](Report::trouble) of its own.
const TROUBLE_WEIGHT: u64 = 4;

/// What a guard says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub members: Vec<Address>,
    pub place: usize,
    pub quota_bytes: u64,
    /// How many entries its last scrub found, and how many fit in its memory.
    pub entries: u64,
    pub entries_max: u64,
    /// Random, and new whenever etcd has stopped. The order, the failures, the trouble, and a stopped disk and its flaw
    /// are fixed within it.
    pub session: u64,
    pub order: Option<Order>,
    /// How often etcd has been started since it last worked.
    pub failures: u32,
    /// Why its etcd has ended or could not be started, if that has happened since it last worked.
    pub trouble: Option<String>,
    pub state: State,
    /// The recovery that its copy follows.
    pub recovery: Recovery,
    pub pledge: Option<Round>,
    pub release: String,
    /// What is wrong with its copy of the ledger: found on the disk while etcd is stopped, and by a scrub while it runs.
    pub flaw: Option<String>,
    pub scrubs: Scrubs,
    /// The last flaw for which it gave up a copy, and when, in seconds since 1970.
    pub replaced: Option<(String, u64)>,
    /// How many copies it keeps that may hold a change which the ledger lacks.
    pub earlier_copies: usize,
    /// Whether it has been seen to have every waiting body, in this session.
    pub has_bodies: bool,
    /// Why its disk takes no bodies, if it does not.
    pub refuses_bodies: Option<String>,
    /// Its [delay](tutti_ledger::delay) while it votes, or the time that its own etcd and disk take, if that is longer.
    pub delay: Option<Duration>,
}

/// A guard numbers its scrubs from 1 in each session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrubs {
    pub begun: u64,
    /// The last that read the whole copy.
    pub ended: u64,
}

/// What a guard is asked. It answers each with its report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Report,
    Order(Order),
    /// Begin a scrub as soon as you can.
    Scrub,
}

/// An operator's command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Create,
    Recover,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Not yet sure that etcd has stopped, or what is on the disk.
    Looking,
    Stopped(Disk),
    /// Starting with an empty disk: as a learner, or in a voter's place until etcd has made its log.
    Learning,
    Voting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub sessions: Vec<u64>,
    pub starts: Vec<Start>,
    /// The recovery that those who start will follow.
    pub recovery: Recovery,
    pub moves: Vec<Move>,
}

/// A voter that etcd knows by an address which is no longer in `--members`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub id: u64,
    pub old_url: String,
    pub place: usize,
}

/// One member's part in a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// Stay down until the chosen ones work.
    No,
    /// Found a new cluster.
    Founder,
    /// Start from the disk as it is.
    FromDisk,
    /// Take up the place of a voter that lost its disk, with nothing, among the members at these peer URLs. That is
    /// the oldest disk there can be, and as safe as any other beside the best log.
    Blank(Vec<String>),
}

impl Report {
    /// Something that had this flaw is out of use now. An operator should still hear of it, to test the machine.
    pub fn note_replacement(&mut self, flaw: String, now: SystemTime) {
        self.replaced = Some((flaw, now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()));
    }

    /// Whether it has as many entries as fit in its memory.
    pub fn is_crowded(&self) -> bool {
        self.entries >= self.entries_max
    }

    /// How large its database may grow before batches are refused.
    pub fn room_bytes(&self) -> u64 {
        self.quota_bytes / 4 * 3
    }

    /// How near it is to the first of its two limits, from 0 to 1, if its database has this much in use.
    pub fn fill_ratio(&self, used_bytes: u64) -> f64 {
        let ratio = |used: u64, limit: u64| used.min(limit) as f64 / limit.max(1) as f64;
        ratio(self.entries, self.entries_max).max(ratio(used_bytes, self.room_bytes()))
    }

    pub fn sessions(reports: &[Report]) -> Vec<u64> {
        reports.iter().map(|report| report.session).collect()
    }

    fn log(&self) -> Option<&Log> {
        match &self.state {
            State::Stopped(Disk::Holds(log)) => Some(log),
            _ => None,
        }
    }

    /// Whether its etcd votes, or will as soon as its guard has seen the pledges.
    pub fn will_vote(&self) -> bool {
        let is_chosen = self.pledge.as_ref().is_some_and(|round| round.starts.get(self.place) != Some(&Start::No));
        self.state == State::Voting || is_chosen
    }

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

    /// Whether it has stopped, with nothing on its disk that a leader has written. An `init` that is cut short leaves
    /// logs with just the list of members, in term 1.
    pub fn is_unused(&self) -> bool {
        self.state == State::Stopped(Disk::Blank) || self.log().is_some_and(|log| log.end.0 <= 1)
    }

    fn as_damaged(&self, why: String) -> Self {
        Self { state: State::Stopped(Disk::Damaged(why)), ..self.clone() }
    }

    fn can_lead(&self) -> bool {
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

    /// Breaks a tie between members that have failed, at random. An etcd that hangs has no trouble to report, and in a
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
            resume(&sound).or_else(|| resume_beside_flaws(&usable))
        }
    }
}

/// The ledger and the recovery to go on with. Logs can be compared only within one history.
#[derive(Clone, Copy)]
pub struct History {
    cluster_id: u64,
    recovery: Recovery,
}

impl History {
    /// `None` if no disk has a log, or the disks leave it in doubt.
    ///
    /// Ledgers have no order, so of several it is the one on most disks. Recoveries do: the latest may be on one disk alone.
    pub fn of(reports: &[Report]) -> Option<Self> {
        let placed = reports.iter().filter(|report| other_owner(reports, report).is_none());
        let disks: Vec<_> = placed.filter_map(|report| Some((report.log()?.cluster_id, report.recovery))).collect();
        let count = |cluster_id| disks.iter().filter(|&&(id, _)| id == cluster_id).count();
        let cluster_id =
            disks.iter().map(|&(id, _)| id).find(|&id| count(id) >= quorum(reports.len()).min(disks.len()))?;
        let recoveries = || disks.iter().filter(|&&(id, _)| id == cluster_id).map(|&(_, recovery)| recovery);
        let recovery = recoveries().max_by_key(|recovery| recovery.number)?;
        recoveries()
            .all(|other| other == recovery || other.number < recovery.number)
            .then_some(Self { cluster_id, recovery })
    }

    /// Why the log of `report` is of no use in this history, if it is not.
    pub fn objection(self, reports: &[Report], report: &Report) -> Option<String> {
        if report.log()?.cluster_id != self.cluster_id {
            Some("the disk of another ledger".into())
        } else if let Some(owner) = other_owner(reports, report) {
            Some(format!("the disk of member {owner}"))
        } else {
            (report.recovery != self.recovery).then(|| "a disk from before the last recovery".into())
        }
    }

    /// The reports, with each disk that is of no use counted as damaged.
    fn usable(self, reports: &[Report]) -> Vec<Report> {
        let judge = |report| match self.objection(reports, report) {
            Some(why) => Report::as_damaged(report, why),
            None => report.clone(),
        };
        reports.iter().map(judge).collect()
    }

    /// Whether most disks are from before the recovery. An operator may have put them back, to undo it.
    pub fn is_disowned(self, reports: &[Report]) -> bool {
        let is_earlier = |report: &&Report| {
            report.log().is_some_and(|log| log.cluster_id == self.cluster_id) && report.recovery != self.recovery
        };
        reports.iter().filter(is_earlier).count() >= quorum(reports.len())
    }
}

/// The place of the member whose disk `report` has, if that is another. A young log does not yet name its own member.
fn other_owner(reports: &[Report], report: &Report) -> Option<usize> {
    let own = report.log()?;
    let others = reports.iter().filter_map(Report::log).filter(|log| log.cluster_id == own.cluster_id);
    let mut lists = [own].into_iter().chain(others).flat_map(|log| [&log.members_at_end, &log.members]);
    let url = &lists.find_map(|members| members.get(&own.member_id))?.peer_url;
    report.members.iter().position(|address| address.peer_url() == *url).filter(|&place| place != report.place)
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
    let log = first.log()?;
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

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::disk::roster::Member;

    pub(super) fn addresses(count: usize) -> Vec<Address> {
        let address = |host: char| Address { host: host.into(), client_port: 1, peer_port: 2, guard_port: 3 };
        ('a'..).take(count).map(address).collect()
    }

    /// One letter a place: V for a voter, L for a learner, and - for none. A member's id is its place.
    fn members(roles: &str) -> Members {
        let places = (0..).zip(roles.chars().zip(addresses(roles.len()))).filter(|(_, (role, _))| *role != '-');
        places.map(|(id, (role, address))| (id, Member { peer_url: address.peer_url(), votes: role == 'V' })).collect()
    }

    /// Each disk is "" if blank, or "LAST_INDEX MEMBERS MEMBERS_AT_END".
    fn reports<const N: usize>(disks: [&str; N], order: Option<Order>) -> [Report; N] {
        std::array::from_fn(|place| {
            let disk = match disks[place].split(' ').collect::<Vec<_>>()[..] {
                [index, committed, at_end] => Disk::Holds(Log {
                    cluster_id: 1,
                    member_id: place as u64,
                    end: (2, index.parse().unwrap()),
                    last_write: index.parse().unwrap(),
                    members: members(committed),
                    members_at_end: members(at_end),
                }),
                _ => Disk::Blank,
            };
            Report { order, ..stopped(N, place, disk) }
        })
    }

    pub(super) fn stopped(members: usize, place: usize, disk: Disk) -> Report {
        Report {
            name: String::new(),
            members: addresses(members),
            place,
            quota_bytes: 0,
            entries: 0,
            entries_max: 0,
            session: 0,
            order: None,
            failures: 0,
            trouble: None,
            state: State::Stopped(disk),
            recovery: Recovery::default(),
            pledge: None,
            release: String::new(),
            flaw: None,
            scrubs: Scrubs::default(),
            replaced: None,
            earlier_copies: 0,
            has_bodies: false,
            refuses_bodies: None,
            delay: None,
        }
    }

    #[track_caller]
    fn check<const N: usize>(disks: [&str; N], order: Option<Order>, expected: &str) {
        check_with_flaws(disks, [""; N], order, expected);
    }

    #[track_caller]
    fn check_with_flaws<const N: usize>(disks: [&str; N], flaws: [&str; N], order: Option<Order>, expected: &str) {
        let mut reports = reports(disks, order);
        for (report, flaw) in reports.iter_mut().zip(flaws) {
            report.flaw = (!flaw.is_empty()).then(|| flaw.into());
        }
        assert_eq!(letters(&reports), expected);
    }

    /// The plan, with one letter for each member.
    fn letters(reports: &[Report]) -> String {
        let letter = |start| match start {
            Start::No => '-',
            Start::Founder => 'F',
            Start::FromDisk => 'D',
            Start::Blank(_) => 'B',
        };
        Round::plan(reports).map_or("none".into(), |round| round.starts.into_iter().map(letter).collect())
    }

    #[test]
    fn the_best_log_starts_with_a_voter() {
        check(["9 VVV VVV", "3 VVV VVV", "8 VVV VVV"], None, "D-D");
        check(["9 VVV VVV", "8 VVV VVV", ""], None, "DD-");
        check(["9 VVL VVL", "8 VVL VVL", "10 VVL VVL"], None, "DD-"); // A learner's log commits nothing.
        check(["9 VVV VVV", "9 VVL VVV", "9 VVL VVV"], None, "DD-"); // The third does not know that it votes.
        check(["3 VVV VVV", "7 VVV VVV", "9 VVV VV-"], None, "-DD"); // Its removal may never have been committed.
    }

    #[test]
    fn a_member_that_fails_to_start_is_passed_over_unless_its_log_is_the_only_best() {
        for (disks, expected) in [(["9 VVV VVV"; 3], [1, 2]), (["9 VVV VVV", "8 VVV VVV", "7 VVV VVV"], [0, 1])] {
            let mut reports = reports(disks, None);
            reports[0].failures = 1;
            let starts = Round::plan(&reports).unwrap().starts;
            assert!(expected.iter().all(|&place| starts[place] == Start::FromDisk), "{starts:?}");
        }
        let mut reports = reports(["9 VVV VVV"; 3], None);
        reports[2].failures = 1;
        assert_eq!(Round::plan(&reports).unwrap().starts[2], Start::No);
    }

    #[test]
    fn whichever_member_cannot_start_is_passed_over_if_only_it_has_the_last_heartbeats() {
        let goes_on_without = |broken: usize, last_write: u64, longest_term: u64| {
            let mut reports = reports(["9 VVV VVV", "8 VVV VVV", "7 VVV VVV"], None);
            for report in &mut reports {
                let State::Stopped(Disk::Holds(log)) = &mut report.state else { unreachable!() };
                log.last_write = log.last_write.min(last_write);
                log.end.0 = if report.place == 0 { longest_term } else { log.end.0 };
            }
            (0..5).any(|_| {
                let starts = Round::plan(&reports).unwrap().starts;
                assert!(!starts.iter().any(|start| matches!(start, Start::Blank(_))), "a sound disk is replaced");
                reports.iter_mut().for_each(|report| report.failures += u32::from(starts[report.place] != Start::No));
                starts[broken] == Start::No
            })
        };
        for last_write in [5, 8] {
            assert!((0..3).all(|broken| goes_on_without(broken, last_write, 2)));
        }
        assert!(!goes_on_without(0, 9, 2));
        assert!(!goes_on_without(0, 5, 3));
    }

    #[test]
    fn of_five_any_two_that_cannot_start_are_passed_over() {
        let [new, old] = ["9 VVVVV VVVVV", "8 VVVVV VVVVV"];
        for disks in [[new; 5], [new, old, new, old, new], [old, old, new, new, new]] {
            for broken in (0..5).flat_map(|second| (0..second).map(move |first| [first, second])) {
                let mut reports = reports(disks, None);
                let goes_on = (0..10).any(|_| {
                    let starts = Round::plan(&reports).unwrap().starts;
                    for report in reports.iter_mut().filter(|report| starts[report.place] != Start::No) {
                        report.failures += 1;
                        report.trouble = broken.contains(&report.place).then(|| "etcd has ended".into());
                    }
                    broken.iter().all(|&place| starts[place] == Start::No)
                });
                assert!(goes_on, "each round starts one of {broken:?}, with {disks:?}");
            }
        }
    }

    /// An etcd that hangs has no trouble to report, so its round counts the same against all who started in it.
    #[test]
    fn of_five_any_two_that_hang_are_passed_over() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let [new, old] = ["9 VVVVV VVVVV", "8 VVVVV VVVVV"];
        let pairs = (0..5).flat_map(|second| (0..second).map(move |first| [first, second]));
        for (disks, order, sound) in [
            ([new; 5], None, None),
            ([new, old, new, old, new], None, None),
            ([new, old, old, old, old], None, Some(0)),
            ([new, "", "", "", ""], Some(Order::Recover), Some(0)),
        ] {
            for hung in pairs.clone().filter(|pair| sound.is_none_or(|place| !pair.contains(&place))) {
                let mut reports = reports(disks, order);
                let goes_on = (0..100).any(|_| {
                    reports.iter_mut().for_each(|report| report.session = rng.random());
                    let starts = Round::plan(&reports).unwrap().starts;
                    reports
                        .iter_mut()
                        .for_each(|report| report.failures += u32::from(starts[report.place] != Start::No));
                    hung.iter().all(|&place| starts[place] == Start::No)
                });
                assert!(goes_on, "each round starts one of {hung:?}, with {disks:?}");
            }
        }
    }

    /// The first member is lost. It and the third may have stored entry 10, but the third does not know that it votes.
    /// Only a torn write or a late message leaves that state, since a learner is stopped while it is promoted.
    #[test]
    #[should_panic(expected = "known issue: the guards wait for a member that is being promoted")]
    fn one_lost_disk_needs_no_operator_beside_a_torn_promotion() {
        let round = Round::plan(&reports(["", "9 VVL VVV", "10 VVL VVV"], None));
        let round = round.expect("known issue: the guards wait for a member that is being promoted");
        assert_eq!(round.starts[2], Start::FromDisk, "entry 10 is lost");
    }

    #[test]
    fn one_bad_disk_needs_no_operator_but_two_do() {
        check(["9 VVL VVL", "", "8 VVL VVL"], None, "DB-");
        // While only two vote, each write is on both. So the learner's disk does not count, whatever it holds.
        check(["3 VVL VVL", "", "8 VVL VVL"], None, "DB-");
        check(["9 VVL VVL", "", ""], None, "DB-");
        for voters in ["9 VVV VVV", "9 VVL VVV"] {
            check([voters, "", ""], None, "none");
            check([voters, "", ""], Some(Order::Recover), "DB-");
        }
        check(["", "", ""], Some(Order::Recover), "none");
    }

    #[test]
    fn a_disk_with_a_flaw_starts_only_if_none_is_better() {
        let [old, new] = ["8 VVV VVV", "9 VVV VVV"];
        check_with_flaws([new, old, old], ["a", "", ""], None, "-DD");
        check_with_flaws([new, new, old], ["a", "", "b"], None, "BD-");
        check_with_flaws([new, old, new], ["a", "", "a"], None, "none");
        check_with_flaws([new, old, new], ["a", "", "a"], Some(Order::Recover), "BD-");
        check_with_flaws([new, old, new], ["a", "a", "a"], None, "D-D");
        check_with_flaws([new, old, old], ["a", "b", "c"], None, "none");
        check_with_flaws([new, old, old], ["a", "b", "c"], Some(Order::Recover), "DB-");
    }

    #[test]
    fn a_voters_disk_goes_bad_while_a_learner_is_being_promoted() {
        let [promoting, learning] = ["9 VVL VVV", "8 VVL VVL"];
        check(["", promoting, promoting], None, "BD-");
        check(["", promoting, "10 VVL VVV"], None, "none"); // Entry 10 may be a write that the first and the third stored.
        check_with_flaws([learning, promoting, promoting], ["a", "", ""], None, "BD-");
        check_with_flaws([promoting, learning, promoting], ["a", "", ""], None, "BD-");
        // The promotion may have been committed, and then a write on the first and the third alone.
        check_with_flaws(["10 VVL VVV", promoting, "10 VVL VVV"], ["a", "", ""], None, "none");
    }

    #[test]
    fn a_disk_of_another_history_or_member_is_a_bad_one_however_long_its_log() {
        let check = |spoil: &dyn Fn(&mut [Report; 3]), expected: [&str; 2]| {
            for (order, expected) in [None, Some(Order::Recover)].into_iter().zip(expected) {
                let mut reports = reports(["99 VVV VVV", "9 VVV VVV", "8 VVV VVV"], order);
                spoil(&mut reports);
                assert_eq!(letters(&reports), expected);
            }
        };
        fn log(report: &mut Report) -> &mut Log {
            let State::Stopped(Disk::Holds(log)) = &mut report.state else { unreachable!() };
            log
        }
        let follow = |reports: &mut [Report; 3], recoveries: [(u64, u64); 3]| {
            reports
                .iter_mut()
                .zip(recoveries)
                .for_each(|(report, (number, tag))| report.recovery = Recovery { number, tag });
        };
        check(&|reports| log(&mut reports[0]).cluster_id = 2, ["-DD", "BD-"]);
        check(&|reports| log(&mut reports[0]).member_id = 1, ["-DD", "BD-"]);
        check(&|reports| follow(reports, [(0, 0), (1, 5), (1, 5)]), ["-DD", "BD-"]);
        // The second came back old, so only the third has what was written since the recovery.
        check(&|reports| follow(reports, [(0, 0), (0, 0), (1, 5)]), ["none", "B-D"]);
        check(&|reports| follow(reports, [(1, 6), (1, 5), (1, 5)]), ["none", "none"]);
        check(&|reports| (0..3).for_each(|place| log(&mut reports[place]).cluster_id = place as u64), ["none", "none"]);
        check(
            &|reports| (0..2).for_each(|place| log(&mut reports[place]).member_id = 1 - place as u64),
            ["none", "B-D"],
        );

        let mut reports = reports(["9 VVV VVV", "", ""], Some(Order::Recover));
        reports[0].recovery.number = 4;
        assert_eq!(Round::plan(&reports).unwrap().recovery.number, 5);
    }

    #[test]
    fn a_voter_moves_to_a_new_address_with_its_disk_or_without() {
        let moves = |disks, order, moved: &[usize]| {
            let mut reports = reports::<3>(disks, order);
            for (report, &place) in (0..3).flat_map(|report| moved.iter().map(move |place| (report, place))) {
                reports[report].members[place].peer_port = 9;
            }
            let moves = Round::plan(&reports).unwrap().moves;
            (letters(&reports), Vec::from_iter(moves.iter().map(|voter| (voter.id, voter.place))))
        };
        assert_eq!(moves(["", "", "9 VVV VVV"], Some(Order::Recover), &[0, 1]), ("B-D".into(), vec![(0, 0), (1, 1)]));
        assert_eq!(moves(["9 VVL VVL", "", ""], None, &[1]), ("DB-".into(), vec![(1, 1)]));
        assert_eq!(moves(["", "9 -VV -VV", "9 -VV -VV"], None, &[0, 1]), ("-DD".into(), vec![(1, 1)]));
    }

    #[test]
    fn of_five_just_three_start_and_two_bad_disks_need_no_operator() {
        let [old, new, newest] = ["3 VVVVV VVVVV", "8 VVVVV VVVVV", "9 VVVVV VVVVV"];
        check([old, newest, new, old, new], None, "-DD-D");
        check(["", old, newest, "", old], None, "-DD-D");
        let learning = "9 VVVVL VVVVL";
        check([learning, "", "", learning, learning], None, "DB-D-");
        check([learning, "", "", learning, ""], None, "DB-D-");
        check([learning, "", "", "", learning], None, "none");
        check([newest, "", "", "", old], None, "none");
        check([newest, "", "", "", old], Some(Order::Recover), "DBB--");
        check([""; 5], Some(Order::Create), "FFFFF");
    }

    #[test]
    fn only_an_order_and_three_empty_disks_make_a_cluster() {
        check(["", "", ""], None, "none");
        check(["", "", ""], Some(Order::Create), "FFF");
        check(["9 VVV VVV", "", ""], Some(Order::Create), "none");
    }

    /// If this fails, see "Changing a format" in CONTRIBUTING.md.
    #[test]
    fn the_messages_are_pinned() {
        let mut reports = reports(["9 VVL VVV", "", "8 VVL VVL"], Some(Order::Recover));
        let moves = vec![Move { id: 6, old_url: "old".into(), place: 1 }];
        reports[0].pledge = Round::plan(&reports).map(|round| Round { moves, ..round });
        let states = [State::Looking, State::Stopped(Disk::Damaged("why".into())), State::Learning, State::Voting];
        reports[1].flaw = Some("why".into());
        reports[1].trouble = Some("why".into());
        reports[2].recovery = Recovery { number: 4, tag: 5 };
        reports[1].scrubs = Scrubs { begun: 2, ended: 1 };
        reports[2].replaced = Some(("why".into(), 3));
        let requests = [Request::Report, Request::Order(Order::Create), Request::Scrub];
        let bytes = postcard::to_stdvec(&(reports, states, requests, Start::Founder)).unwrap();
        assert_eq!(crc32c::crc32c(&bytes), 1830250584);
    }

    #[test]
    fn no_report_makes_the_plan_panic() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut reports =
                reports(["9 VVL VVV", "8 VV- VVL", ""], [None, Some(Order::Recover)][rng.random_range(0..2)]);
            let mut bytes = postcard::to_stdvec(&reports[0]).unwrap();
            let at = rng.random_range(0..bytes.len());
            bytes[at] = rng.random();
            if let Some(report) = postcard::from_bytes::<Report>(&bytes).ok().filter(|report| report.place == 0) {
                reports[0] = report;
                Round::plan(&reports);
            }
        }
    }
}
