//! Workers that say anything at all, with the right tags, while the combiner finds every kind of fault.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_protocol::*;
use tutti_scheduler::*;

use crate::common::{REPLY_BYTES, ROUNDS};

const SEEDS: u64 = 500;
const SLICES: u32 = 3;
const WORKERS: u64 = 4;

struct Game {
    rng: ChaCha8Rng,
    now: Duration,
    scheduler: Scheduler,
    /// Each worker's link, and the sound worker whose reports it twists.
    workers: Vec<(LinkId, Agenda<()>)>,
    /// On their way to the scheduler, in no order.
    events: Vec<Event>,
    loaded: BTreeSet<JobId>,
    ids: BTreeMap<JobId, u64>,
    rejected: BTreeSet<JobId>,
    published: u64,
}

fn inputs() -> Vec<Bytes> {
    vec![Bytes::new(); SLICES as usize]
}

impl Game {
    fn new(seed: u64) -> Game {
        let config = Config::new(common::table(), SLICES, WORKERS as u32);
        let mut game = Game {
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::ZERO,
            scheduler: Scheduler::new(config, 0, Duration::ZERO),
            workers: (0..WORKERS).map(|link| (LinkId(link), common::agenda(0, 0..SLICES))).collect(),
            events: Vec::new(),
            loaded: BTreeSet::new(),
            ids: BTreeMap::new(),
            rejected: BTreeSet::new(),
            published: 0,
        };
        (0..game.workers.len()).for_each(|worker| game.restart(worker));
        game
    }

    fn step(&mut self) {
        let worker = self.rng.random_range(0..self.workers.len());
        match self.rng.random_range(0..200) {
            0 => self.restart(worker),
            1 => self.handle(Event::Left(self.workers[worker].0)),
            2..8 if self.scheduler.admission().is_ok() => self.offer(),
            8..14 => {
                let lie = self.lie();
                self.handle(Event::Report(self.workers[worker].0, lie));
            }
            14..40 => {
                self.now += Duration::from_millis(*[1, 1, 5, 20, 20, 300, 2000].choose(&mut self.rng).unwrap());
                self.handle(Event::Tick);
                self.scheduler.snapshot(self.now);
            }
            40 if self.rng.random_bool(0.2) => self.reject(),
            40..110 => self.work(worker),
            _ if self.events.is_empty() => {}
            _ => {
                let event = self.events.swap_remove(self.rng.random_range(0..self.events.len()));
                self.handle(event);
            }
        }
    }

    fn restart(&mut self, worker: usize) {
        let link = LinkId(self.workers[worker].0.0 + WORKERS);
        self.workers[worker] = (link, common::agenda(self.rng.random(), 0..SLICES));
        self.handle(Event::Joined { link, hello: common::hello(worker, worker / 2) });
        let mut reports = Vec::new();
        self.workers[worker].1.send_inventory(&mut reports);
        reports.into_iter().for_each(|hello| self.handle(Event::Report(link, hello)));
    }

    fn offer(&mut self) {
        let job = JobId(self.rng.random());
        self.loaded.insert(job);
        self.handle(Event::Offered { job, inputs: inputs() });
        if self.rng.random_bool(0.2) {
            return self.events.push(Event::Withdrawn { job });
        }
        let id = self.ids.len() as u64 + 1;
        self.ids.insert(job, id);
        self.events.push(Event::Saved { job, id });
    }

    fn reject(&mut self) {
        let is_saved = |job| !self.events.iter().any(|event| matches!(event, Event::Saved { job: j, .. } if *j == job));
        let waiting = self.ids.iter().filter(|&(&job, &id)| id > self.published && is_saved(job));
        if let Some((&job, _)) = waiting.choose(&mut self.rng) {
            self.rejected.insert(job);
            self.handle(Event::Rejected { job, reason: "rejected".into() });
        }
    }

    fn work(&mut self, worker: usize) {
        let (agenda, mut reports) = (&mut self.workers[worker].1, Vec::new());
        if let Some(KeyAction::Fetch(slice)) = agenda.next_key_action() {
            agenda.on_key_fetched(slice, &mut reports);
        }
        if let Some(mut work) = agenda.next_work() {
            work.state = Some(());
            let bytes = common::table()[work.task].reply_bytes;
            let time = Duration::from_millis(1);
            let finish = match self.rng.random_range(0..200) {
                0..3 => TaskResult::Refused,
                3 => TaskResult::Failed,
                4 => TaskResult::Done(vec![7; REPLY_BYTES + 1].into(), time),
                5..15 => TaskResult::Done(vec![8; bytes].into(), time),
                _ => TaskResult::Done(vec![7; bytes].into(), time),
            };
            agenda.finish(work, finish, || Usage { cpu_ms: self.rng.random(), memory_peak_mib: 0 }, &mut reports);
        }
        self.send(worker, reports);
    }

    fn send(&mut self, worker: usize, reports: Vec<Report>) {
        for mut report in reports {
            let link = self.workers[worker].0;
            self.events.push(Event::Report(link, report.clone()));
            if let Report::Done(done) = &mut report
                && self.rng.random_bool(0.2)
            {
                // A reply of the wrong size ends in quarantine at once, which would hide every other lie.
                done.task = common::table().select(|_| true).iter().choose(&mut self.rng).unwrap();
                done.reply = vec![7; common::table()[done.task].reply_bytes].into();
                done.busy_us = *[0, 1, 1000, u32::MAX].choose(&mut self.rng).unwrap();
                self.events.push(Event::Report(link, report));
            }
        }
    }

    fn lie(&mut self) -> Report {
        match self.rng.random_range(0..20) {
            0 => Report::Draining,
            1..4 => Report::KeyLost(self.slice()),
            4..12 => Report::KeyHeld(self.slice()),
            _ => Report::Inventory(Inventory {
                boot: self.rng.random_range(0..3),
                cores: self.extreme(),
                runs_max: self.extreme(),
                pace_us: Some(self.extreme()),
                keys: (0..8).map(|_| self.slice()).collect(),
                home_slices: (0..2).map(|_| self.slice()).collect(),
                runs: (0..3).map(|_| self.claim()).collect(),
                is_draining: false,
            }),
        }
    }

    fn claim(&mut self) -> (RunId, TaskSet) {
        let job = self.loaded.iter().copied().choose(&mut self.rng).unwrap_or(JobId(0));
        (RunId { job, slice: self.slice() }, (0..32).map(TaskId).filter(|_| self.rng.random()).collect())
    }

    fn slice(&mut self) -> u32 {
        *[0, 1, 2, SLICES, u32::MAX].choose(&mut self.rng).unwrap()
    }

    fn extreme(&mut self) -> u32 {
        *[0, 1, u32::MAX].choose(&mut self.rng).unwrap()
    }

    fn verdict(&mut self, round: usize) -> Verdict {
        let slice = self.rng.random_range(0..SLICES);
        let task = common::table().replies_of(round).iter().choose(&mut self.rng).unwrap();
        match (self.rng.random_range(0..12), round + 1 == ROUNDS) {
            (0, _) => Verdict::Malformed(vec![(slice, task)]),
            (1, _) => Verdict::Suspect(vec![slice]),
            (2..5, true) => Verdict::Inconsistent,
            (_, true) => Verdict::Proven(Bytes::new()),
            (number, _) => Verdict::Next(vec![vec![number / 9].into(); SLICES as usize]),
        }
    }

    /// Does what the daemon would, and checks all that the daemon counts on.
    fn handle(&mut self, event: Event) {
        if let Event::Loaded { job, .. } = event {
            self.loaded.insert(job);
        }
        let mut actions = Vec::new();
        self.scheduler.handle(self.now, event, &mut actions);
        for action in actions {
            match action {
                Action::Send(link, order) => {
                    if let Order::Assign(assignment) = &order {
                        assert!(!self.rejected.contains(&assignment.run.job), "work was ordered for a rejected batch");
                    }
                    let (worker, mut reports) = ((link.0 % WORKERS) as usize, Vec::new());
                    self.workers[worker].1.handle(order, &mut reports);
                    self.send(worker, reports);
                }
                Action::Load { job, .. } => self.events.push(Event::Loaded { job, inputs: inputs() }),
                Action::Unload { job } => assert!(self.loaded.remove(&job)),
                Action::Combine { job, attempt, round, replies, .. } => {
                    assert!(self.loaded.contains(&job));
                    assert!(replies.iter().flatten().all(|reply| reply.len() <= REPLY_BYTES));
                    let verdict = self.verdict(round);
                    self.events.push(Event::Combined { job, attempt, verdict });
                }
                Action::Check { job, slice } => {
                    assert!(self.loaded.contains(&job));
                    let result = self.rng.random::<bool>().then_some(()).ok_or_else(String::new);
                    self.events.push(Event::Checked { job, slice, result });
                }
                Action::Publish { job, id, outcome, .. } => {
                    self.published += 1;
                    let was_loaded = self.loaded.remove(&job);
                    if self.rejected.contains(&job) {
                        assert_eq!(outcome, Outcome::Failure("rejected".into()));
                    } else {
                        assert!(was_loaded);
                    }
                    assert!(id == self.ids[&job] && id == self.published);
                    self.events.push(Event::Published { id });
                }
                Action::Disconnect(_) | Action::Note(_) => {}
            }
        }
    }
}

#[test]
fn no_lie_panics_the_leader_or_upsets_the_order_of_outcomes() {
    let play = |seed| {
        let mut game = Game::new(seed);
        (0..10_000).for_each(|_| game.step());
        game.published
    };
    let published: u64 = (0..SEEDS).map(play).sum();
    assert!(published > SEEDS, "the lies must not stop every batch from getting anywhere: {published} outcomes");
}
