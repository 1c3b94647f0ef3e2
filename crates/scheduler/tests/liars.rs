//! Workers that say anything at all, with the right tags, while the combiner finds every kind of fault.

use crate::common;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_protocol::*;
use tutti_records::Tips;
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
    cancelled: BTreeSet<JobId>,
    /// The batches that are being saved, and the outcome that is being written.
    offered: Vec<JobId>,
    publishing: Option<Box<Publication>>,
    published: u64,
}

fn inputs() -> Vec<Bytes> {
    vec![Bytes::new(); SLICES as usize]
}

impl Game {
    fn new(seed: u64) -> Game {
        let mut game = Game {
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::ZERO,
            scheduler: common::scheduler(SLICES, WORKERS as u32),
            workers: (0..WORKERS).map(|link| (LinkId(link), common::agenda(0, 0..SLICES))).collect(),
            events: Vec::new(),
            loaded: BTreeSet::new(),
            ids: BTreeMap::new(),
            cancelled: BTreeSet::new(),
            offered: Vec::new(),
            publishing: None,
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
            2..8 if self.scheduler.survey().admission(common::QUEUE, common::set()).is_ok() => self.offer(),
            8..14 => {
                let lie = self.lie();
                self.handle(common::report(self.workers[worker].0, lie));
            }
            14..40 => {
                self.now += Duration::from_millis(*[1, 1, 5, 20, 20, 300, 2000].choose(&mut self.rng).unwrap());
                self.handle(Event::Tick);
                self.scheduler.survey().snapshot(self.now, None);
            }
            40 if self.rng.random_bool(0.2) => self.cancel(),
            40..110 => self.work(worker),
            110..120 => self.write_to_ledger(),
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
        reports.into_iter().for_each(|hello| self.handle(common::report(link, hello)));
    }

    fn offer(&mut self) {
        let job = JobId(self.rng.random());
        self.loaded.insert(job);
        common::upload(job, inputs()).into_iter().for_each(|event| self.handle(event));
    }

    /// Ends any one of the saves, or else the publication.
    fn write_to_ledger(&mut self) {
        let place = self.rng.random_range(0..=self.offered.len());
        if place < self.offered.len() {
            let (job, id) = (self.offered.swap_remove(place), self.ids.len() as u64 + 1);
            if self.rng.random_bool(0.2) {
                return self.handle(Event::Withdrawn { job });
            }
            self.ids.insert(job, id);
            self.handle(common::saved(id, common::record(job)));
        } else if let Some(publication) = self.publishing.take() {
            let is_proof = matches!(publication.outcome, Outcome::Proof(_));
            assert!(!is_proof || !self.cancelled.contains(&publication.job), "no failure replaced a cancelled proof");
            self.published += 1;
            self.handle(common::published(publication.id, Tips::new()));
        }
    }

    fn cancel(&mut self) {
        let waiting = self.ids.iter().filter(|&(_, &id)| id > self.published);
        if let Some((&job, &id)) = waiting.choose(&mut self.rng) {
            self.cancelled.insert(job);
            self.handle(common::cancelled(id));
        }
    }

    fn work(&mut self, worker: usize) {
        let (agenda, mut reports) = (&mut self.workers[worker].1, Vec::new());
        common::tend_keys(agenda, SLICES, &mut reports);
        if let Some(mut work) = agenda.next_work() {
            work.state = Some(());
            let bytes = common::table()[work.task].reply_bytes;
            let time = Duration::from_millis(1);
            let finish = match self.rng.random_range(0..200) {
                0..3 => TaskResult::Refused,
                3 => TaskResult::Failed,
                4 => TaskResult::Done(vec![7; REPLY_BYTES + 1].into(), time),
                15 => TaskResult::Crashed,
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
            self.events.push(common::report(link, report.clone()));
            if let Report::Done(done) = &mut report
                && self.rng.random_bool(0.2)
            {
                // A reply of the wrong size ends in quarantine at once, which would hide every other lie.
                done.task = common::table().select(|_| true).iter().choose(&mut self.rng).unwrap();
                done.reply = vec![7; common::table()[done.task].reply_bytes].into();
                done.busy_us = *[0, 1, 1000, u32::MAX].choose(&mut self.rng).unwrap();
                self.events.push(common::report(link, report));
            }
        }
    }

    fn lie(&mut self) -> Report {
        match self.rng.random_range(0..20) {
            0 => Report::Draining,
            19 => Report::Crashed(self.claim().0),
            1..4 => Report::KeyLost(self.key()),
            4..12 => {
                let key = self.key();
                Report::KeysHeld(key.srs, vec![key.slice])
            }
            12 => Report::Ability(self.set(), self.ability()),
            _ => Report::Inventory(Inventory {
                boot: self.rng.random_range(0..3),
                cores: self.extreme(),
                disk_bytes: u64::from(self.extreme()) << 32,
                point_ns: self.extreme(),
                abilities: vec![(self.set(), self.ability())],
                keys: vec![HeldKeys {
                    srs: self.key().srs,
                    slices: (0..8).map(|_| self.slice()).collect(),
                    home_slices: (0..2).map(|_| self.slice()).collect(),
                    pace_us: Some(self.extreme()),
                }],
                runs: (0..3).map(|_| self.claim()).collect(),
                early_batches: vec![(self.claim().0.job, self.set())],
                is_draining: false,
            }),
        }
    }

    fn claim(&mut self) -> (RunId, TaskSet) {
        let job = self.loaded.iter().copied().choose(&mut self.rng).unwrap_or(JobId(0));
        (RunId { job, slice: self.slice() }, (0..32).map(TaskId).filter(|_| self.rng.random()).collect())
    }

    fn set(&mut self) -> KeySetId {
        if self.rng.random_bool(0.9) { common::set() } else { KeySetId::of(&[0; 32]) }
    }

    fn ability(&mut self) -> Ability {
        if self.rng.random_bool(0.8) {
            Ability::Able { runs_max: self.extreme() }
        } else {
            Ability::Unable("no".into())
        }
    }

    fn key(&mut self) -> KeyId {
        KeyId { srs: if self.rng.random_bool(0.9) { common::SRS } else { SrsId(0) }, slice: self.slice() }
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
        if let Event::Inputs { job, .. } = event {
            self.loaded.insert(job);
        }
        let mut actions = Vec::new();
        self.scheduler.handle(self.now, event, &mut actions);
        for action in actions {
            match action {
                Action::Send(link, order) => {
                    if let Order::Assign(assignment) = &order {
                        assert!(
                            !self.cancelled.contains(&assignment.run.job),
                            "work was ordered for a cancelled batch"
                        );
                    }
                    let (worker, mut reports) = ((link.0 % WORKERS) as usize, Vec::new());
                    self.workers[worker].1.handle(order, &mut reports);
                    self.send(worker, reports);
                }
                Action::Load { job, .. } => self.events.push(common::all_inputs(job, inputs())),
                Action::Unload { job } => assert!(self.loaded.remove(&job) || self.cancelled.contains(&job)),
                Action::Forget { job } => _ = self.loaded.remove(&job),
                Action::CombineAhead { .. } | Action::Moved { .. } => {}
                Action::Combine { job, attempt, round, replies, .. } => {
                    assert!(self.loaded.contains(&job));
                    assert!(replies.iter().flat_map(|slice| slice.iter()).all(|reply| reply.len() <= REPLY_BYTES));
                    let verdict = self.verdict(round);
                    self.events.push(Event::Combined { job, attempt, verdict });
                }
                Action::Check { job, slice } => {
                    assert!(self.loaded.contains(&job));
                    let result = self.rng.random::<bool>().then_some(()).ok_or_else(String::new);
                    self.events.push(Event::Checked { job, slice, result });
                }
                Action::Publish(publication) => {
                    let Publication { job, id, ref outcome, .. } = *publication;
                    if self.cancelled.contains(&job) {
                        assert_eq!(*outcome, Outcome::Failure(Failure::Cancelled));
                    } else {
                        assert!(self.loaded.contains(&job));
                    }
                    assert!(id == self.ids[&job] && id == self.published + 1);
                    let replaced = self.publishing.replace(publication);
                    assert!(replaced.is_none_or(|replaced| matches!(replaced.outcome, Outcome::Proof(_))));
                }
                Action::StepAside(why) => panic!("the leader steps aside, since {why}"),
                Action::StopCheck { .. } => {}
                Action::Save { job } => self.offered.push(job),
                Action::Refuse { why, .. } => assert!(matches!(why, tutti_scheduler::Refusal::Shortage(_))),
                Action::OpenKeys(_) | Action::Disconnect(_) | Action::Note(_) => {}
                Action::Forward(_) | Action::Inherited { .. } => {}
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
