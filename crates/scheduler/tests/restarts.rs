//! Workers lose power with a batch waiting, and come back one by one with their disks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{JobId, KeySetId, Order, Report, SliceId};
use tutti_records::{Change, KeySetRecord, KeySets, QueueRecord, QueueSettings, Tips};
use tutti_scheduler::{Action, Agenda, Event, LinkId, Machine, Scheduler, Workload};

use crate::common;

const WORKERS: u32 = 24;
const SLICES: u32 = 96;
const STEP: Duration = Duration::from_millis(20);
/// The manifest of a second queue's keys, which open at once.
const SMALL: [u8; 32] = [2; 32];
/// The first queue's take so many steps: longer than the whole fleet takes to connect, and a new leader to wait for more.
const OPENING_STEPS: usize = 45;

/// No task ends and no key comes, unless the test says so.
struct Cluster {
    now: Duration,
    scheduler: Scheduler,
    agendas: BTreeMap<u32, Agenda<()>>,
    disks: BTreeMap<u32, Vec<SliceId>>,
    /// The slices whose inputs each worker has been sent since its start.
    given: BTreeMap<u32, BTreeSet<SliceId>>,
    events: VecDeque<Event>,
}

impl Cluster {
    /// A fleet that has all its keys, and has just been given a batch.
    fn new() -> Self {
        let mut cluster = Cluster {
            now: Duration::ZERO,
            scheduler: common::scheduler(SLICES, WORKERS),
            agendas: BTreeMap::new(),
            disks: BTreeMap::new(),
            given: BTreeMap::new(),
            events: VecDeque::new(),
        };
        let sets =
            KeySets::only(KeySetRecord { manifest: SMALL, srs: common::SRS.0, slices: 1, ..KeySetRecord::default() });
        let record =
            QueueRecord { name: "small".into(), rank: 1, settings: QueueSettings::default(), sets, is_removed: false };
        cluster.events.extend([
            Event::Ledger(Change::Queue {
                record,
                last_accepted: 0,
                last_published: 0,
                tips: Tips::new(),
                deadlines_missed: 0,
            }),
            Event::KeysOpened { set: KeySetId::of(&SMALL), workload: Workload::even(common::table(), 1) },
        ]);
        (0..WORKERS).for_each(|worker| cluster.start(worker));
        for _ in 0..SLICES {
            for worker in 0..WORKERS {
                cluster.on_worker(worker, |agenda, reports| common::tend_keys(agenda, SLICES, reports));
            }
            cluster.run(STEP);
        }
        cluster.events.extend(common::inherited(1, JobId(1), vec![Bytes::new(); SLICES as usize]));
        cluster.run(STEP);
        cluster
    }

    fn start(&mut self, worker: u32) {
        let keys = self.disks.get(&worker).into_iter().flatten().copied().map(common::key);
        let machine = Machine { cores: 1, disk_bytes: 0, point_ns: 1 };
        self.agendas.insert(worker, Agenda::new(machine, self.now.as_millis() as u32, keys));
        self.given.remove(&worker);
        self.events.push_back(Event::Joined { link: LinkId(worker.into()), hello: common::hello(worker, worker) });
        self.on_worker(worker, Agenda::send_inventory);
    }

    fn open_keys(&mut self, worker: u32, set: KeySetId) {
        let table = Arc::new(common::table());
        self.on_worker(worker, |agenda, reports| agenda.on_opened(set, table, SLICES as usize, reports));
    }

    /// The leader notices one loss after another.
    fn lose(&mut self, workers: impl Iterator<Item = u32>) {
        for worker in workers {
            self.disks.insert(worker, self.agendas.remove(&worker).unwrap().held_slices(common::SRS));
            self.events.push_back(Event::Left(LinkId(worker.into())));
            self.run(3 * STEP);
        }
        self.run(Duration::from_secs(1));
    }

    /// One starts in each step.
    fn bring_back(&mut self, workers: &[u32]) {
        for step in 0..workers.len() + OPENING_STEPS {
            if let Some(&worker) = workers.get(step) {
                self.start(worker);
            }
            self.run(STEP);
            if let Some(&worker) = workers.get(step) {
                self.open_keys(worker, KeySetId::of(&SMALL));
            }
            if let Some(earlier) = step.checked_sub(OPENING_STEPS) {
                self.open_keys(workers[earlier], common::set());
            }
        }
        self.run(Duration::from_millis(500));
    }

    /// The workers that would fetch a key now.
    fn fetchers(&mut self) -> usize {
        self.agendas.values_mut().filter_map(|agenda| agenda.next_fetch(common::SRS, SLICES)).count()
    }

    fn on_worker(&mut self, worker: u32, act: impl FnOnce(&mut Agenda<()>, &mut Vec<Report>)) {
        let mut reports = Vec::new();
        if let Some(agenda) = self.agendas.get_mut(&worker) {
            act(agenda, &mut reports);
        }
        self.events.extend(reports.into_iter().map(|report| common::report(LinkId(worker.into()), report)));
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += STEP;
            self.events.push_back(Event::Tick);
            while let Some(event) = self.events.pop_front() {
                let mut actions = Vec::new();
                self.scheduler.handle(self.now, event, &mut actions);
                for action in actions {
                    let Action::Send(LinkId(worker), order) = action else { continue };
                    if let Order::Assign(assignment) = &order {
                        let slice = assignment.input.as_ref().map(|_| assignment.run.slice);
                        self.given.entry(worker as u32).or_default().extend(slice);
                    }
                    self.on_worker(worker as u32, |agenda, reports| agenda.handle(order, reports));
                }
            }
        }
    }
}

#[test]
fn the_first_workers_to_return_get_only_their_share_and_fetch_no_keys() {
    let mut cluster = Cluster::new();
    cluster.lose(0..WORKERS);
    cluster.bring_back(&Vec::from_iter((0..WORKERS).rev()));
    let given = Vec::from_iter(cluster.given.values().map(BTreeSet::len));
    assert_eq!(given.iter().sum::<usize>(), SLICES as usize, "each slice is given out once: {given:?}");
    assert!(given.iter().all(|&slices| slices <= (SLICES / WORKERS + 1) as usize), "{given:?}");
    assert_eq!(cluster.fetchers(), 0);
}

#[test]
fn keys_that_never_open_hold_up_another_queue_only_for_a_second() {
    let mut cluster = Cluster::new();
    cluster.lose(0..WORKERS);
    let saved = Change::Saved { queue: "small".into(), id: 1, batch: common::record(JobId(2)) };
    cluster.events.extend([Event::Ledger(saved), common::all_inputs(JobId(2), vec![Bytes::new()])]);
    (0..WORKERS).for_each(|worker| cluster.start(worker));
    cluster.run(STEP);
    (0..WORKERS).for_each(|worker| cluster.open_keys(worker, KeySetId::of(&SMALL)));
    cluster.run(Duration::from_secs(1) + 3 * STEP);
    assert_eq!(cluster.given.values().map(BTreeSet::len).sum::<usize>(), 1);
}

#[test]
fn workers_that_stayed_stop_fetching_the_keys_of_those_that_are_back() {
    let [mut short, mut whole] = [(); 2].map(|()| Cluster::new());
    short.lose(2..WORKERS);
    assert_eq!(short.fetchers(), 2);

    whole.lose(2..WORKERS);
    whole.bring_back(&Vec::from_iter(2..WORKERS));
    assert_eq!(whole.fetchers(), 0);
}

#[test]
fn the_first_of_a_new_fleet_fetches_keys_at_once() {
    let mut cluster = Cluster::new();
    cluster.lose(0..WORKERS);
    cluster.bring_back(&[WORKERS]);
    assert_eq!(cluster.fetchers(), 1);
}

#[test]
fn a_fleet_that_trickles_back_does_not_put_off_the_missing_keys() {
    let mut cluster = Cluster::new();
    cluster.lose(0..WORKERS);
    for worker in 0..3 {
        cluster.bring_back(&[worker]);
        cluster.run(Duration::from_secs(1));
    }
    assert_ne!(cluster.fetchers(), 0);
}
