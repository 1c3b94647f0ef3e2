//! The plan, case by case.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::disk::roster::Member;
use crate::report::{Request, Scrubs};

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

/// An etcd that hangs may have no trouble to report. Its round then counts the same against all who started in it.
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
                reports.iter_mut().for_each(|report| report.failures += u32::from(starts[report.place] != Start::No));
                hung.iter().all(|&place| starts[place] == Start::No)
            });
            assert!(goes_on, "each round starts one of {hung:?}, with {disks:?}");
        }
    }
}

/// The first member is lost. It and the third may have stored entry 10, but the third does not know that it votes.
/// Only a torn write or a late message leaves that state, since a learner is stopped while it is promoted.
#[test]
fn one_lost_disk_needs_no_operator_beside_a_torn_promotion() {
    let round = Round::plan(&reports(["", "9 VVL VVV", "10 VVL VVV"], None));
    let round = round.expect("the guards wait for a member that is being promoted");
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
    check(["", promoting, "10 VVL VVV"], None, "-DD"); // Entry 10 may be a write that the first and the third stored.
    check_with_flaws([learning, promoting, promoting], ["a", "", ""], None, "BD-");
    check_with_flaws([promoting, learning, promoting], ["a", "", ""], None, "BD-");
    // The promotion may have been committed, and then a write on the first and the third alone.
    check_with_flaws(["10 VVL VVV", promoting, "10 VVL VVV"], ["a", "", ""], None, "-DD");
    check(["", "", "10 VVL VVV"], None, "none");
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
    check(&|reports| (0..2).for_each(|place| log(&mut reports[place]).member_id = 1 - place as u64), ["none", "B-D"]);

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

/// Two empty members of the three could elect one of their own.
#[test]
fn a_list_of_five_starts_no_ledger_of_three() {
    for order in [None, Some(Order::Recover)] {
        check(["9 VVV VVV", "", "", "", ""], order, "none");
        check(["9 VVV VVV", "3 VVV VVV", "3 VVV VVV", "", ""], order, "none");
        check(["9 VVVVL VVVVL"; 3], order, "none");
    }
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
        let mut reports = reports(["9 VVL VVV", "8 VV- VVL", ""], [None, Some(Order::Recover)][rng.random_range(0..2)]);
        let mut bytes = postcard::to_stdvec(&reports[0]).unwrap();
        let at = rng.random_range(0..bytes.len());
        bytes[at] = rng.random();
        if let Some(report) = postcard::from_bytes::<Report>(&bytes).ok().filter(|report| report.place == 0) {
            reports[0] = report;
            Round::plan(&reports);
        }
    }
}
