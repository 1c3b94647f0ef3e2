//! A worker that computes nothing, and starts afresh so often that no task of its own is ever late.

use crate::common;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{Ability, HeldKeys, Inventory, JobId, Order, Report, RunId, Usage, Verdict};
use tutti_records::Tips;
use tutti_scheduler::{Action, Agenda, Event, LinkId, Scheduler, TaskResult, Work};

const SLICES: u32 = 4;
/// The sound workers have the links below this number, and the flapping one has all the others.
const SOUND_WORKERS: u64 = 3;
const BATCHES: u64 = 3;
const STEP: Duration = Duration::from_millis(5);
const STEPS_PER_FLAP: u32 = 4;
const TASK_TIME: Duration = Duration::from_millis(100);
/// A queue that has not drained after this many steps has stopped.
const STEPS_MAX: u32 = 20_000;

/// How the worker gets rid of its tasks.
#[derive(Clone, Copy, PartialEq)]
enum Flap {
    Inventory,
    NewLink,
    NewProcess,
    LostKeys,
}

struct SoundWorker {
    agenda: Agenda<()>,
    /// Its task, and when that ends.
    running: Option<(Work<()>, Duration)>,
}

struct Cluster {
    scheduler: Scheduler,
    now: Duration,
    events: VecDeque<Event>,
    sound: Vec<SoundWorker>,
    flapping_link: LinkId,
    published: u64,
}

impl Cluster {
    fn new() -> Cluster {
        let mut cluster = Cluster {
            scheduler: common::scheduler(SLICES, SOUND_WORKERS as u32 + 1),
            now: Duration::ZERO,
            events: VecDeque::new(),
            sound: Vec::new(),
            flapping_link: LinkId(SOUND_WORKERS),
            published: 0,
        };
        cluster.flap(Flap::NewLink);
        for link in 0..SOUND_WORKERS {
            let (mut agenda, mut reports) = (common::agenda(0, 0..SLICES), Vec::new());
            agenda.send_inventory(&mut reports);
            cluster.sound.push(SoundWorker { agenda, running: None });
            cluster.events.push_back(Event::Joined { link: LinkId(link), hello: common::hello(link, link) });
            cluster.report(LinkId(link), reports);
        }
        for id in 1..=BATCHES {
            cluster.events.extend(common::inherited(id, JobId(id), inputs()));
        }
        cluster
    }

    fn flap(&mut self, how: Flap) {
        if how == Flap::LostKeys {
            let reports = (0..SLICES)
                .map(common::key)
                .flat_map(|key| [Report::KeyLost(key), Report::KeysHeld(key.srs, vec![key.slice])]);
            return self.report(self.flapping_link, reports.collect());
        }
        if how != Flap::Inventory {
            self.events.push_back(Event::Left(self.flapping_link));
            self.flapping_link.0 += 1;
            self.events.push_back(Event::Joined { link: self.flapping_link, hello: common::hello("flapper", "") });
        }
        let every_run = (1..=BATCHES).flat_map(|id| (0..SLICES).map(move |slice| RunId { job: JobId(id), slice }));
        let slices = Vec::from_iter(0..SLICES);
        let inventory = Inventory {
            boot: if how == Flap::NewProcess { self.flapping_link.0 as u32 } else { 0 },
            cores: 64,
            abilities: vec![(common::set(), Ability::Able { runs_max: 64 })],
            keys: vec![HeldKeys { srs: common::SRS, slices: slices.clone(), home_slices: slices, pace_us: None }],
            runs: every_run.map(|run| (run, common::table().select(|_| true))).collect(),
            ..Inventory::default()
        };
        self.report(self.flapping_link, vec![Report::Inventory(inventory)]);
    }

    fn step(&mut self) {
        self.now += STEP;
        for index in 0..self.sound.len() {
            let (worker, mut reports) = (&mut self.sound[index], Vec::new());
            if let Some((mut work, _)) = worker.running.take_if(|(_, end)| *end <= self.now) {
                work.state = Some(());
                let reply = vec![7; common::table()[work.task].reply_bytes];
                worker.agenda.finish(work, TaskResult::Done(reply.into(), TASK_TIME), Usage::default, &mut reports);
            }
            if let Some(work) = worker.agenda.next_work() {
                worker.running = Some((work, self.now + TASK_TIME));
            }
            self.report(LinkId(index as u64), reports);
        }
        if self.scheduler.next_tick() <= self.now {
            self.events.push_back(Event::Tick);
        }
        while let Some(event) = self.events.pop_front() {
            let mut actions = Vec::new();
            self.scheduler.handle(self.now, event, &mut actions);
            actions.into_iter().for_each(|action| self.act(action));
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send(link, order) if link.0 < SOUND_WORKERS => {
                let mut reports = Vec::new();
                self.sound[link.0 as usize].agenda.handle(order, &mut reports);
                self.report(link, reports);
            }
            Action::Send(link, Order::Probe(number)) => {
                self.report(link, vec![Report::Echo { number, is_computing: true }]);
            }
            Action::Load { job, .. } => self.events.push_back(common::all_inputs(job, inputs())),
            Action::Check { job, slice } => self.events.push_back(Event::Checked { job, slice, result: Ok(()) }),
            Action::Combine { job, attempt, round, .. } => {
                let is_last = round + 1 == common::ROUNDS;
                let verdict = if is_last { Verdict::Proven(Bytes::new()) } else { Verdict::Next(inputs()) };
                self.events.push_back(Event::Combined { job, attempt, verdict });
            }
            Action::Publish(publication) => {
                self.published = publication.id;
                self.events.push_back(common::published(publication.id, Tips::new()));
            }
            _ => {}
        }
    }

    fn report(&mut self, link: LinkId, reports: Vec<Report>) {
        self.events.extend(reports.into_iter().map(|report| common::report(link, report)));
    }
}

fn inputs() -> Vec<Bytes> {
    vec![Bytes::new(); SLICES as usize]
}

#[track_caller]
fn batches_are_proven_and_the_worker_is_named(how: Flap) {
    let mut cluster = Cluster::new();
    for step in 1..STEPS_MAX {
        if step % STEPS_PER_FLAP == 0 {
            cluster.flap(how);
        }
        cluster.step();
        if cluster.published == BATCHES {
            break;
        }
    }
    assert_eq!(cluster.published, BATCHES);
    let summary = cluster.scheduler.survey().summary(common::QUEUE).unwrap();
    assert_eq!(summary.alive, SOUND_WORKERS as u32);
    assert!(summary.problems.iter().any(|problem| problem.starts_with("flapper: ")), "{:?}", summary.problems);
}

#[test]
fn inventories_on_one_link_stop_nothing() {
    batches_are_proven_and_the_worker_is_named(Flap::Inventory);
}

#[test]
fn new_links_stop_nothing() {
    batches_are_proven_and_the_worker_is_named(Flap::NewLink);
}

#[test]
fn restarts_stop_nothing() {
    batches_are_proven_and_the_worker_is_named(Flap::NewProcess);
}

#[test]
fn keys_that_come_and_go_stop_nothing() {
    batches_are_proven_and_the_worker_is_named(Flap::LostKeys);
}
