//! Who starts when no quorum is left. Pure: every guard works out the same plan from the same reports.
//!
//! An acknowledged write is on a quorum of disks, so on one good disk, so in the best log. If just a quorum runs, with
//! that member in it, none can lead without its vote, and so without the write. The rest must stay down, or they and a
//! forgetful member could elect one of their own. So a round takes two steps: each guard pledges itself to it, and one
//! starts only on seeing every pledge.
//! A guard leaves a round only by stopping etcd and beginning a new session, so two rounds never overlap.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tutti_ledger::Address;

use crate::disk::roster::Members;
use crate::disk::{Disk, Log};
use crate::quorum;

/// What a guard says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub members: Vec<Address>,
    pub place: usize,
    pub quota_bytes: u64,
    /// Random, and new whenever etcd has stopped. The order, the failures, and a stopped disk and its flaw are fixed within it.
    pub session: u64,
    pub order: Option<Order>,
    /// How often etcd has been started since it last worked.
    pub failures: u32,
    pub state: State,
    pub pledge: Option<Round>,
    pub release: String,
    /// What is wrong with its copy of the ledger: found on the disk while etcd is stopped, and by a scrub while it runs.
    pub flaw: Option<String>,
    pub scrubs: Scrubs,
    /// The last flaw for which it gave up a copy, and when, in seconds since 1970.
    pub replaced: Option<(String, u64)>,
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

    /// Whether `members` has a voter at this guard's address.
    fn has_voters_place(&self, members: &Members) -> bool {
        let url = self.members.get(self.place).map(Address::peer_url).unwrap_or_default();
        members.values().any(|member| member.votes && member.peer_url == url)
    }

    /// Whether its disk is that of a voter in `members`.
    fn votes_in(&self, members: &Members) -> bool {
        self.log().and_then(|log| members.get(&log.member_id)).is_some_and(|member| member.votes)
    }

    /// Whether its disk is that of a voter, whatever becomes of the end of `log`.
    fn surely_votes_in(&self, log: &Log) -> bool {
        self.votes_in(&log.members) && self.votes_in(&log.members_at_end)
    }
}

impl Round {
    /// The round for members that have all stopped; `None` if one still runs, or an operator must decide.
    pub fn plan(reports: &[Report]) -> Option<Self> {
        let is_ordered = |order| reports.iter().all(|report| report.order == Some(order));
        let starts = if !reports.iter().all(|report| matches!(report.state, State::Stopped(_))) {
            return None;
        } else if is_ordered(Order::Create) && reports.iter().all(|report| report.state == State::Stopped(Disk::Blank))
        {
            vec![Start::Founder; reports.len()]
        } else if is_ordered(Order::Recover) {
            recover(&without_flawed_disks(reports)).or_else(|| recover(reports))?
        } else {
            resume(&without_flawed_disks(reports)).or_else(|| resume_beside_flaws(reports))?
        };
        Some(Self { sessions: Report::sessions(reports), starts })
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
        Some(flaw) if !is_everywhere(flaw) => {
            Report { state: State::Stopped(Disk::Damaged(flaw.clone())), ..report.clone() }
        }
        _ => report.clone(),
    };
    reports.iter().map(judge).collect()
}

/// With too few sound voters, one may still go on, if the logs beside the flaws show that it lacks no write.
fn resume_beside_flaws(reports: &[Report]) -> Option<Vec<Start>> {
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
    let first =
        reports.iter().filter(is_complete).find(|report| report.flaw.is_none() && report.surely_votes_in(view))?;
    start_quorum(&without_flawed_disks(reports), first, &[])
}

/// Starts the best voter's disk beside empty ones, whatever writes it lacks.
fn recover(reports: &[Report]) -> Option<Vec<Start>> {
    let voters = reports.iter().filter(|report| report.log().is_some_and(|log| report.votes_in(&log.members)));
    start_quorum(reports, best(voters)?, &[])
}

/// Starts the best voter's disk, with enough other voters' to make a quorum.
fn resume(reports: &[Report]) -> Option<Vec<Start>> {
    let quorum = quorum(reports.len());
    let view = best(reports.iter())?.log()?;
    // A change at the end of the log may have taken effect, so whoever votes on either side of it may hold a write.
    let voters =
        reports.iter().filter(|report| report.votes_in(&view.members) || report.votes_in(&view.members_at_end));
    // Any voter is a safe partner. Prefer one that knows it is a voter, and that has not been failing to start.
    let fitness = |report: &Report| {
        let is_sure = report.log().is_some_and(|own| report.surely_votes_in(own) && report.surely_votes_in(view));
        (is_sure, Reverse(report.failures), report.log().map(|log| log.end))
    };
    let first = voters.clone().max_by_key(|report| (report.log().map(|log| log.end), fitness(report)))?;
    // etcd holds its election among the voters that it knows to be committed. One whose promotion is not is no use in it.
    let electorate = &first.log()?.members;
    if !first.votes_in(electorate) {
        return None;
    }
    let mut partners: Vec<_> =
        voters.filter(|report| report.place != first.place && report.votes_in(electorate)).collect();
    partners.sort_by_key(|report| Reverse((fitness(report), report.place)));
    partners.truncate(quorum - 1);
    // A learner cannot be a partner, but its disk is not a bad one. So if it makes up a quorum of good disks, no
    // acknowledged write is lost, and an empty disk may take the place of a voter's.
    let is_member = |report: &&Report| report.log().is_some_and(|log| view.members_at_end.contains_key(&log.member_id));
    let has_few_bad_disks = first.log()?.end == view.end && reports.iter().filter(is_member).count() >= quorum;
    (partners.len() == quorum - 1 || has_few_bad_disks).then(|| start_quorum(reports, first, &partners))?
}

/// Starts `first` and `partners` from their disks. If they are no quorum, empty disks take the places of other voters:
/// those with the least to lose.
fn start_quorum(reports: &[Report], first: &Report, partners: &[&Report]) -> Option<Vec<Start>> {
    let log = first.log()?;
    let mut starts = vec![Start::No; reports.len()];
    for report in partners.iter().chain([&first]) {
        starts[report.place] = Start::FromDisk;
    }
    let is_free = |report: &&Report| starts[report.place] == Start::No && report.has_voters_place(&log.members);
    let mut free: Vec<_> = reports.iter().filter(is_free).collect();
    free.sort_by_key(|report| (!report.has_voters_place(&log.members_at_end), report.log().map(|log| log.end)));
    for report in free.get(..quorum(reports.len()) - 1 - partners.len())? {
        starts[report.place] = Start::Blank(log.members.values().map(|member| member.peer_url.clone()).collect());
    }
    Some(starts)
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

    fn addresses(count: usize) -> Vec<Address> {
        ('a'..).take(count).map(|host| format!("{host}:1").parse().unwrap()).collect()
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
                    member_id: place as u64,
                    end: (1, index.parse().unwrap()),
                    members: members(committed),
                    members_at_end: members(at_end),
                }),
                _ => Disk::Blank,
            };
            let (name, state) = (String::new(), State::Stopped(disk));
            Report {
                name,
                members: addresses(N),
                place,
                quota_bytes: 0,
                session: 0,
                order,
                failures: 0,
                state,
                pledge: None,
                release: String::new(),
                flaw: None,
                scrubs: Scrubs::default(),
                replaced: None,
            }
        })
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
        let letter = |start| match start {
            Start::No => '-',
            Start::Founder => 'F',
            Start::FromDisk => 'D',
            Start::Blank(_) => 'B',
        };
        let round = Round::plan(&reports);
        assert_eq!(
            round.map_or("none".into(), |round| String::from_iter(round.starts.into_iter().map(letter))),
            expected
        );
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
    fn one_bad_disk_needs_no_operator_but_two_do() {
        check(["9 VVL VVL", "", "8 VVL VVL"], None, "DB-");
        check(["3 VVL VVL", "", "8 VVL VVL"], None, "none");
        check(["9 VVL VVL", "", ""], None, "none");
        check(["9 VVL VVL", "", ""], Some(Order::Recover), "DB-");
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
        check_with_flaws([learning, promoting, promoting], ["a", "", ""], None, "BD-");
        check_with_flaws([promoting, learning, promoting], ["a", "", ""], None, "BD-");
        // The promotion may have been committed, and then a write on the first and the third alone.
        check_with_flaws(["10 VVL VVV", promoting, "10 VVL VVV"], ["a", "", ""], None, "none");
    }

    #[test]
    fn of_five_just_three_start_and_two_bad_disks_need_no_operator() {
        let [old, new, newest] = ["3 VVVVV VVVVV", "8 VVVVV VVVVV", "9 VVVVV VVVVV"];
        check([old, newest, new, old, new], None, "-DD-D");
        check(["", old, newest, "", old], None, "-DD-D");
        let learning = "9 VVVVL VVVVL";
        check([learning, "", "", learning, learning], None, "DB-D-");
        check([learning, "", "", learning, ""], None, "none");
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
        reports[0].pledge = Round::plan(&reports);
        let states = [State::Looking, State::Stopped(Disk::Damaged("why".into())), State::Learning, State::Voting];
        reports[1].flaw = Some("why".into());
        reports[1].scrubs = Scrubs { begun: 2, ended: 1 };
        reports[2].replaced = Some(("why".into(), 3));
        let requests = [Request::Report, Request::Order(Order::Create), Request::Scrub];
        let bytes = postcard::to_stdvec(&(reports, states, requests, Start::Founder)).unwrap();
        assert_eq!(crc32c::crc32c(&bytes), 2112142020);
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
