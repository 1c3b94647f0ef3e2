//! The number of workers that is wanted, and what a fleet that follows it admits.

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::JobId;
use tutti_records::Tips;
use tutti_scheduler::{Action, Config, Event, LinkId, Scheduler, Workload};

use crate::common;
use crate::common::fleet::{Fleet, right};

const CADENCE: Duration = Duration::from_millis(500);
const WORKERS: u32 = 9;
/// A slice takes 70 ms, so full batches keep 6.7 workers busy, and small ones 1.1.
const FULL: u32 = 48;
const SMALL: u32 = 8;

/// A fleet that has proven one full batch, and a client that seals one in each cadence.
struct Rollup {
    fleet: Fleet,
    config: Config,
    jobs: u64,
    last_id: u64,
}

impl Rollup {
    fn new(workers_min: u32) -> Rollup {
        let mut config = Config { workers_min, ..Config::new(WORKERS) };
        config.defaults.cadence = CADENCE;
        config.tuning.growth_time = 12 * CADENCE;
        let mut rollup =
            Rollup { fleet: Fleet::with_config(FULL, config.clone(), JobId(1)), config, jobs: 1, last_id: 1 };
        rollup.fleet.add_memory();
        rollup.wait(2);
        rollup
    }

    fn wait(&mut self, cadences: u32) {
        self.fleet.run(cadences * CADENCE, |_, work| right(work));
    }

    /// Returns whether the batch was admitted.
    fn seal(&mut self, slices: u32) -> bool {
        self.jobs += 1;
        self.fleet.actions.clear();
        let job = JobId(self.jobs);
        common::upload(job, vec![Bytes::new(); slices as usize]).into_iter().for_each(|event| self.fleet.handle(event));
        let is_admitted = self.fleet.actions.iter().any(|action| matches!(action, Action::Save { .. }));
        if is_admitted {
            self.last_id += 1;
            self.fleet.handle(common::saved(self.last_id, common::record(job)));
        }
        is_admitted
    }

    /// Returns how many were refused.
    fn send(&mut self, batches: u32, slices: u32) -> u32 {
        let one = |_| {
            let is_admitted = self.seal(slices);
            self.wait(1);
            u32::from(!is_admitted)
        };
        (0..batches).map(one).sum()
    }

    fn wanted(&self) -> u32 {
        self.fleet.summary().wanted
    }

    fn shrink_to(&mut self, workers: u32) {
        (workers..WORKERS).for_each(|worker| self.fleet.handle(Event::Left(LinkId(worker.into()))));
    }

    /// The new leader has so many workers, and knows of the small size.
    fn replace_leader(&mut self, workers: u32) {
        let load = self.fleet.scheduler.load().unwrap().clone();
        self.fleet.scheduler = Scheduler::new(self.config.clone(), self.fleet.now);
        self.fleet.handle(common::queue(FULL, self.last_id, Tips::new()));
        self.fleet.scheduler.inherit_load(load);
        let workload = Workload { smaller_sizes: [SMALL].into(), ..Workload::even(common::table(), FULL) };
        self.fleet.handle(Event::KeysOpened { set: common::set(), workload });
        (0..workers as usize).for_each(|worker| self.fleet.connect(worker));
    }

    fn at_night() -> Rollup {
        let mut rollup = Rollup::new(1);
        rollup.send(20, SMALL);
        assert_eq!(rollup.wanted(), 9, "a short lull stops no machine");
        rollup.send(6, SMALL);
        assert_eq!(rollup.wanted(), 2);
        rollup.shrink_to(2);
        rollup
    }
}

#[test]
fn the_first_full_batch_calls_the_fleet_back_and_none_is_refused_until_it_could_have_come() {
    let mut rollup = Rollup::at_night();
    assert_eq!((rollup.send(1, FULL), rollup.wanted()), (0, 9));
    assert_eq!(rollup.send(10, FULL), 0);
    assert!((11..=14).contains(&rollup.wanted()), "the backlog counts: {}", rollup.wanted());
    assert!(rollup.send(12, FULL) > 0, "no worker has come");
    assert!(rollup.wanted() <= 17, "{}", rollup.wanted());
}

/// A full batch takes the two workers over three cadences. One worker more than the floor is wanted.
fn two_workers_with_a_short_deadline(workers_min: u32) -> Rollup {
    let mut rollup = Rollup::at_night();
    (rollup.config.defaults.deadline, rollup.config.workers_min) = (Some(8 * CADENCE), workers_min);
    rollup.replace_leader(2);
    rollup.wait(8);
    assert_eq!(rollup.wanted(), workers_min + 1);
    rollup
}

#[test]
fn a_fleet_that_followed_the_number_refuses_no_late_batch_until_it_could_have_grown() {
    let mut rollup = two_workers_with_a_short_deadline(1);
    assert_eq!(rollup.send(2, SMALL) + rollup.send(11, FULL), 0);
    assert!(rollup.send(8, FULL) > 0, "no worker has come");
    assert!(rollup.fleet.summary().backlog < rollup.config.defaults.backlog_max);
}

#[test]
fn a_fleet_that_followed_the_number_and_lost_half_its_workers_refuses_the_batches_that_would_be_late() {
    let mut rollup = two_workers_with_a_short_deadline(1);
    rollup.send(2, SMALL);
    rollup.shrink_to(1);
    assert!(rollup.send(4, FULL) >= 2);
}

#[test]
fn a_new_leader_lets_a_growing_fleet_admit_late_batches() {
    let mut rollup = two_workers_with_a_short_deadline(1);
    assert_eq!(rollup.send(2, SMALL) + rollup.send(1, FULL), 0);
    rollup.wait(4);
    rollup.replace_leader(2);
    rollup.wait(1);
    assert_eq!(rollup.send(5, FULL), 0);
}

#[test]
fn a_fleet_that_was_short_already_refuses_the_batches_that_would_be_late() {
    let mut rollup = two_workers_with_a_short_deadline(2);
    assert_eq!(rollup.send(2, SMALL) + rollup.send(2, FULL), 0);
    for _ in 0..8 {
        rollup.send(1, FULL);
        let backlog = rollup.fleet.summary().backlog;
        assert!(backlog <= 3, "{backlog} batches wait");
    }
    assert!(rollup.wanted() >= WORKERS && rollup.seal(SMALL));
}

#[test]
fn the_number_outlasts_the_workers_and_the_leader() {
    for workers in [0, 2] {
        let mut rollup = Rollup::at_night();
        rollup.shrink_to(workers);
        for _ in 0..2 {
            rollup.replace_leader(workers);
            assert_eq!(rollup.wanted(), 2);
            rollup.wait(40);
            assert_eq!(rollup.wanted(), 2);
        }
    }
}

#[test]
fn a_new_leader_calls_the_fleet_back_before_its_first_proof() {
    let mut rollup = Rollup::at_night();
    rollup.replace_leader(2);
    rollup.wait(8);
    assert_eq!((rollup.send(1, FULL), rollup.wanted()), (0, 9));
    assert_eq!(rollup.send(2, FULL), 0);
}

#[test]
fn refusals_count_once_in_a_cadence_and_the_status_admits_while_small_batches_get_in() {
    let mut rollup = Rollup::new(1);
    rollup.config.tuning.remeasure_after_cadences = 1000.0;
    rollup.replace_leader(WORKERS);
    rollup.wait(1);
    rollup.send(2, FULL);
    rollup.wait(2);
    rollup.shrink_to(2);
    rollup.wait(2);
    assert!((0..100).all(|_| !rollup.seal(FULL)));
    rollup.wait(1);
    assert_eq!(rollup.wanted(), 9);
    assert_eq!((rollup.send(6, FULL), rollup.wanted()), (6, 13));

    let (queue, summary) = (rollup.fleet.scheduler.survey().queues().remove(0), rollup.fleet.summary());
    assert!(queue.admitting && !summary.admitting_full && summary.needed <= summary.alive, "{summary:?}");
    assert!(queue.problems[0].starts_with("full batches are refused"), "{queue:?}");
    assert!(rollup.seal(SMALL));
}

#[test]
fn a_fleet_with_no_floor_goes_to_zero_and_a_batch_calls_it_back() {
    let mut rollup = Rollup::new(0);
    rollup.wait(20);
    assert_eq!(rollup.wanted(), 0);
    rollup.shrink_to(0);
    assert_eq!((rollup.send(1, FULL), rollup.wanted()), (0, WORKERS));
}

#[test]
fn a_new_leader_misses_no_worker_of_a_fleet_at_zero_until_a_batch_calls_it_back() {
    let mut rollup = Rollup::new(0);
    rollup.wait(20);
    rollup.replace_leader(0);
    for cadences in [0, 20] {
        rollup.wait(cadences);
        let snapshot = rollup.fleet.scheduler.survey().snapshot(rollup.fleet.now, None);
        assert_eq!((snapshot.workers_unseen, snapshot.summary.problems), (0, vec![]));
    }
    rollup.send(1, FULL);
    let problems = rollup.fleet.summary().problems.concat();
    assert!(problems.contains("9 of the 9 expected workers have not connected"), "{problems}");
}

#[test]
fn two_thirds_of_the_fleet_admit_what_they_can_prove_in_time_but_not_for_ever() {
    let mut rollup = Rollup::new(1);
    rollup.shrink_to(6);
    assert_eq!(rollup.send(12, FULL), 0);
    assert!(rollup.send(3, FULL) > 0);
}
