//! The simulated cluster and its clock.
//!
//! Workers, links and the client are plain state, moved by a queue of timed steps. The ledger is async, so its calls
//! run as tasks on tokio's paused clock, which the queue keeps in step with its own, and come back as more steps.

mod actions;
mod client;
mod compute;
mod coordinator;
mod disasters;
mod faults;
mod homes;
mod inbox;
mod keys;
mod links;
mod news;
mod opening;
mod operator;
mod progress;
mod reader;
mod request;
mod upload;
mod worker;
mod zones;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tutti_protocol::{JobId, SliceId, Task};
use tutti_records::{BatchId, Outcome};

use self::coordinator::Coordinator;
use self::links::Link;
use self::news::{News, WorkerStep};
pub(crate) use self::worker::NOISY_FACTOR;
use self::worker::Worker;
use crate::model::mix;
use crate::referee::Referee;
use crate::{Disaster, Fault, Interruption, Record, Scenario, Violation};

/// Something that is due at a certain time.
enum Step {
    /// For a worker's process, unless that has ended: which worker, and which of its lives.
    Worker(u32, u32, WorkerStep),
    StartWorker(u32),
    /// Every worker looks for a leader.
    CallWorkers,
    /// The next message on a link has arrived at the worker, or at the leader.
    Down(usize),
    Up(usize),
    /// For a coordinator's term, unless that has ended: which coordinator, and which of its terms.
    Coordinator(usize, u32, News),
    StartCoordinator(usize),
    /// The client sends a batch, unless it has been acknowledged or this attempt is no longer the latest.
    Submit(usize, u32),
    /// This batch's upload breaks off.
    Interrupt(usize, Interruption),
    Fault(Fault),
    /// A disaster has waited, since it would have lost data by design.
    Postponed(Disaster),
    EndTwin,
    /// A coordinator serves this outcome: which queue, and which id.
    Outcome(usize, BatchId, Outcome),
    /// A client asks a coordinator about the ledger.
    Read,
    /// The client looks at the cluster.
    Watch,
}

/// Steps by time, and within one time in the order in which they were queued.
#[derive(Default)]
struct Calendar {
    times: BinaryHeap<std::cmp::Reverse<(Duration, u64, usize)>>,
    steps: Vec<Option<Step>>,
    free: Vec<usize>,
    count: u64,
}

impl Calendar {
    fn push(&mut self, at: Duration, step: Step) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.steps.push(None);
            self.steps.len() - 1
        });
        self.steps[place] = Some(step);
        self.count += 1;
        self.times.push(std::cmp::Reverse((at, self.count, place)));
    }

    fn next_at(&self) -> Duration {
        self.times.peek().expect("the client is always watching").0.0
    }

    fn pop(&mut self) -> Step {
        let (.., place) = self.times.pop().expect("the client is always watching").0;
        self.free.push(place);
        self.steps[place].take().expect("a place holds its step until it is due")
    }
}

pub struct World<'a> {
    scenario: &'a Scenario,
    now: Duration,
    began: Instant,
    rng: ChaCha8Rng,
    calendar: Calendar,
    /// How the ledger's tasks get their answers into the calendar.
    post: mpsc::UnboundedSender<Step>,
    referee: Referee,
    workers: Vec<Worker>,
    /// How many tasks they are running, and how many they have begun.
    computing: u32,
    tasks_begun: u64,
    /// By slice: who was last asked to work on it.
    serving: Vec<u32>,
    /// The scenario's, and one more that runs only as a twin.
    coordinators: Vec<Coordinator>,
    links: Vec<Link>,
    /// When the leader's network card will have sent what it has been given.
    sent_by: Duration,
    slow_zones: BTreeMap<&'static str, zones::SlowZone>,
    /// By zone: the coordinator that a fault has shown to be there.
    coordinator_in: BTreeMap<&'static str, usize>,
    /// How many keys are on their way from the key store, and when that was counted.
    downloads: (usize, Duration),
    /// The slices of the first set whose keys no worker has fetched yet.
    unserved: BTreeSet<SliceId>,
    storage: disasters::Storage,
    /// Each outcome that a leader has tried to publish, by queue and id, with its job.
    publications: BTreeMap<(usize, BatchId, Bytes), JobId>,
    client: client::Client,
    /// By batch: the upload that its client has open.
    uploads: BTreeMap<usize, upload::Upload>,
    /// By queue: what its operator has in mind.
    plans: Vec<operator::Plan>,
    /// The batches that the operator will cancel as they are being published.
    to_cancel: BTreeSet<usize>,
    /// By set of keys: until when the key store lacks it.
    hidden_until: Vec<Duration>,
    /// The batch that a worker is reporting on at this moment.
    reporting_on: Option<JobId>,
    /// By kind of task: its true cost over its nominal one.
    cost_errors: Vec<f64>,
}

impl<'a> World<'a> {
    pub async fn play(scenario: &'a Scenario) -> Result<Record, Violation> {
        let (post, mut posted) = mpsc::unbounded_channel();
        let mut world = World::new(scenario, post);
        world.make_ledger().await;
        world.start();
        // Reading tokio's clock takes a lock, so it is read only when a step is due after the last reading.
        let mut clock = Duration::ZERO;
        while !world.client.is_finished && world.referee.violation.is_none() {
            let due = world.calendar.next_at();
            // Tokio's clock moves in whole milliseconds.
            let whole = Duration::from_millis(due.as_millis() as u64);
            if whole > clock {
                clock = world.began.elapsed();
            }
            if whole > clock {
                tokio::select! {
                    biased;
                    Some(step) = posted.recv() => world.calendar.push(world.now.max(world.began.elapsed()), step),
                    () = sleep_until(world.began + whole) => clock = whole,
                }
                continue;
            }
            (world.now, world.referee.now) = (due, due);
            let step = world.calendar.pop();
            world.take(step).await;
        }
        world.referee.violation.map_or(Ok(world.referee.record), Err)
    }

    fn new(scenario: &'a Scenario, post: mpsc::UnboundedSender<Step>) -> World<'a> {
        let (config, began) = (&scenario.config, Instant::now());
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        let storage = disasters::Storage::new(scenario, rng.random());
        World {
            scenario,
            now: Duration::ZERO,
            began,
            calendar: Calendar::default(),
            post,
            referee: Referee::new(scenario.queues.len(), scenario.batches.len()),
            workers: (0..config.workers_expected)
                .map(|index| Worker::new(index, &scenario.machines, &mut rng))
                .collect(),
            computing: 0,
            tasks_begun: 0,
            serving: vec![0; scenario.keys.iter().map(|keys| keys.workload.slices()).max().unwrap_or(0) as usize],
            coordinators: (0..=scenario.coordinators).map(|_| Coordinator::default()).collect(),
            links: Vec::new(),
            sent_by: Duration::ZERO,
            slow_zones: BTreeMap::new(),
            coordinator_in: BTreeMap::new(),
            downloads: (0, Duration::ZERO),
            unserved: (0..scenario.keys[0].workload.slices()).collect(),
            publications: BTreeMap::new(),
            storage,
            client: client::Client::new(scenario.batches.len()),
            uploads: BTreeMap::new(),
            plans: scenario.queues.iter().map(operator::Plan::new).collect(),
            hidden_until: vec![Duration::ZERO; scenario.keys.len()],
            to_cancel: BTreeSet::new(),
            reporting_on: None,
            cost_errors: (0..16).map(|_| scenario.machines.cost_error.powf(rng.random_range(-1.0..=1.0))).collect(),
            rng,
        }
    }

    fn start(&mut self) {
        for index in 0..self.scenario.coordinators {
            self.after(Duration::ZERO, Step::StartCoordinator(index));
        }
        for index in 0..self.workers.len() as u32 {
            let delay = Duration::from_millis(self.rng.random_range(0..500));
            self.after(delay, Step::StartWorker(index));
        }
        self.after(Duration::ZERO, Step::Watch);
        if self.scenario.archive.is_some() {
            self.after(Duration::ZERO, Step::Read);
        }
    }

    async fn take(&mut self, step: Step) {
        let record = &mut self.referee.record;
        record.trace = mix([record.trace, self.now.as_nanos() as u64]);
        match step {
            Step::Worker(index, life, step) => self.step_worker(index, life, step),
            Step::StartWorker(index) => self.start_worker(index),
            Step::CallWorkers => self.call_workers(),
            Step::Down(link) => self.deliver_down(link),
            Step::Up(link) => self.deliver_up(link),
            Step::Coordinator(index, term, news) => self.tell_coordinator(index, term, news),
            Step::StartCoordinator(index) => self.start_coordinator(index),
            Step::Submit(batch, attempt) => self.submit(batch, attempt),
            Step::Interrupt(batch, interruption) => self.interrupt(batch, interruption),
            Step::Fault(fault) => self.strike(fault),
            Step::Postponed(disaster) => self.retry_disaster(disaster),
            Step::EndTwin => self.end_twin(),
            Step::Outcome(queue, id, outcome) => self.show_outcome(queue, id, &outcome),
            Step::Read => self.read(),
            Step::Watch => self.watch().await,
        }
    }

    fn after(&mut self, delay: Duration, step: Step) {
        self.calendar.push(self.now + delay, step);
    }

    fn trace(&self, what: impl FnOnce() -> String) {
        if self.scenario.is_traced {
            println!("{:11.4} {}", self.now.as_secs_f64(), what());
        }
    }

    /// A task's true cost over its nominal one. The MSMs are all off by the same factor.
    fn cost_error(&self, task: &Task) -> f64 {
        self.cost_errors[match task.name {
            "witness" => 0,
            "product" => 1,
            "quotient_high" => 2,
            "wire_cosets" | "product_cosets" | "quotient_low" => 3,
            "values" => 13,
            _ => 4,
        }]
    }

    /// The place in the scenario of the keys that a job is proven with.
    fn keys_of(&self, job: JobId) -> usize {
        self.referee.statement(job).keys
    }
}
