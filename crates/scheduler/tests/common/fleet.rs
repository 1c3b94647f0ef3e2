//! A leader and a few workers on a virtual clock, for tests that choose what each task and each check gives.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{Hello, JobId, Report, SliceId, SliceReplies, Usage, Verdict};
use tutti_records::Tips;
use tutti_scheduler::{Action, Agenda, Config, Event, LinkId, Outcome, Refused, Scheduler, Summary, TaskResult, Work};

const STEP: Duration = Duration::from_millis(10);
/// Every byte of a right reply.
const RIGHT: u8 = 7;
/// Every byte of a reply for a witness that satisfies its own slice, and does not fit the others.
pub const MISFIT: u8 = 255;

pub struct Fleet {
    pub now: Duration,
    pub outcomes: Vec<Outcome>,
    /// Every action so far.
    pub actions: Vec<Action>,
    /// A worker that gets no more orders, though its link stays open.
    pub frozen: Option<LinkId>,
    /// The slices whose workers never report, as if each were paused at its first task.
    pub stalled: Vec<SliceId>,
    /// A slice whose witness never ends, so that a worker gives it up only at its limit.
    pub endless: Option<SliceId>,
    /// Whether workers do not even give it up then.
    pub ignores_limit: bool,
    /// The workers that are at that witness, each with the time at which it gives up.
    looping: Vec<(usize, Duration, Work<()>)>,
    pub scheduler: Scheduler,
    slices: u32,
    agendas: Vec<Agenda<()>>,
    events: VecDeque<Event>,
}

/// What a sound worker makes of a task.
pub fn right(work: &Work<()>) -> TaskResult {
    reply_of(work, RIGHT)
}

pub fn reply_of(work: &Work<()>, byte: u8) -> TaskResult {
    TaskResult::Done(vec![byte; super::table()[work.task].reply_bytes].into(), STEP)
}

impl Fleet {
    /// Workers that are named by their numbers and hold every key, and one saved batch.
    pub fn new(slices: u32, workers: u32, job: JobId) -> Fleet {
        Fleet::with_config(slices, Config::new(workers), job)
    }

    pub fn with_config(slices: u32, config: Config, job: JobId) -> Fleet {
        let workers = config.workers_expected;
        let mut fleet = Fleet {
            now: Duration::ZERO,
            outcomes: Vec::new(),
            actions: Vec::new(),
            frozen: None,
            stalled: Vec::new(),
            endless: None,
            ignores_limit: false,
            looping: Vec::new(),
            scheduler: super::scheduler_with(slices, config),
            slices,
            agendas: (0..workers).map(|_| super::agenda(0, 0..slices)).collect(),
            events: VecDeque::new(),
        };
        (0..workers as usize).for_each(|worker| fleet.connect(worker));
        fleet.inherit(job);
        fleet
    }

    /// A worker dials the leader.
    pub fn connect(&mut self, worker: usize) {
        self.connect_as(worker, super::hello(worker, worker));
    }

    /// A worker that has joined with a token dials the leader.
    pub fn connect_transient(&mut self, worker: usize, name: &str) {
        self.connect_as(worker, Hello { is_transient: true, ..super::hello(name, name) });
        self.handle(Event::Tick);
    }

    /// A new process with these keys joins with a token, beyond the expected workers or in the place of one that has left.
    pub fn start_transient(&mut self, worker: usize, name: &str, boot: u32, keys: Range<SliceId>) {
        self.agendas.resize_with(self.agendas.len().max(worker + 1), || super::agenda(0, []));
        self.agendas[worker] = super::agenda(boot, keys);
        self.connect_transient(worker, name);
    }

    fn connect_as(&mut self, worker: usize, hello: Hello) {
        let (link, mut reports) = (LinkId(worker as u64), Vec::new());
        self.agendas[worker].send_inventory(&mut reports);
        self.events.push_back(Event::Joined { link, hello });
        self.report(worker, reports);
    }

    /// A worker joins, beyond those that the leader expects.
    pub fn add_worker(&mut self) {
        self.agendas.push(super::agenda(0, 0..self.slices));
        self.connect(self.agendas.len() - 1);
    }

    /// Gives every worker the memory for all the slices at once.
    pub fn add_memory(&mut self) {
        for worker in 0..self.agendas.len() {
            let mut reports = Vec::new();
            self.agendas[worker].set_runs_max(super::set(), self.slices as usize, &mut reports);
            self.report(worker, reports);
        }
    }

    /// Each worker gets all the keys that it has been told to fetch.
    pub fn fetch_keys(&mut self) {
        for worker in 0..self.agendas.len() {
            let mut reports = Vec::new();
            (0..self.slices).for_each(|_| super::tend_keys(&mut self.agendas[worker], self.slices, &mut reports));
            self.report(worker, reports);
        }
    }

    /// Lets this much time pass. `compute` is given each task with its worker's number. No check is answered.
    pub fn run(&mut self, time: Duration, mut compute: impl FnMut(usize, &Work<()>) -> TaskResult) {
        let end = self.now + time;
        while self.now < end {
            self.now += STEP;
            for worker in 0..self.agendas.len() {
                let Some(work) = self.agendas[worker].next_work() else { continue };
                if self.endless == Some(work.run.slice) {
                    self.looping.push((worker, self.now + work.witness_time_max, work));
                } else if !self.stalled.contains(&work.run.slice) {
                    let result = compute(worker, &work);
                    self.finish(worker, work, result);
                }
            }
            let ended = self.looping.extract_if(.., |(_, until, _)| *until <= self.now && !self.ignores_limit);
            for (worker, _, work) in Vec::from_iter(ended) {
                self.finish(worker, work, TaskResult::Crashed);
            }
            self.handle(Event::Tick);
        }
    }

    /// A worker does its next task rightly, with no tick after it.
    pub fn finish_task(&mut self, worker: usize) {
        let work = self.agendas[worker].next_work().expect("the worker has a task");
        let result = right(&work);
        self.finish(worker, work, result);
    }

    pub fn handle(&mut self, event: Event) {
        self.events.push_back(event);
        while let Some(event) = self.events.pop_front() {
            let mut actions = Vec::new();
            self.scheduler.handle(self.now, event, &mut actions);
            self.actions.extend(actions.iter().cloned());
            actions.into_iter().for_each(|action| self.act(action));
        }
    }

    /// A new leader takes over the batch, and every worker dials it.
    pub fn replace_leader(&mut self, job: JobId) {
        let workers = self.agendas.len();
        self.scheduler = super::scheduler_with(self.slices, Config::new(workers as u32));
        (0..workers).for_each(|worker| self.connect(worker));
        self.inherit(job);
    }

    fn inherit(&mut self, job: JobId) {
        super::inherited(1, job, vec![Bytes::new(); self.slices as usize]).into_iter().for_each(|it| self.handle(it));
    }

    pub fn is_unaware_of_drain(&self, worker: usize) -> bool {
        self.scheduler.is_unaware_of_drain(&worker.to_string())
    }

    pub fn is_dismissed(&self, worker: usize) -> bool {
        self.agendas[worker].is_dismissed()
    }

    pub fn is_proven(&self) -> bool {
        matches!(self.outcomes[..], [Outcome::Proof(_)])
    }

    /// How many keys each worker has on its disk.
    pub fn keys_held(&self) -> Vec<usize> {
        self.agendas.iter().map(|agenda| agenda.held_slices(super::SRS).len()).collect()
    }

    pub fn summary(&self) -> Summary {
        self.scheduler.survey().summary(super::QUEUE).unwrap()
    }

    pub fn admission(&self) -> Result<(), Refused> {
        self.scheduler.survey().admission(super::QUEUE, super::set())
    }

    pub fn admission_at(&self, slices: u32) -> Result<(), Refused> {
        self.scheduler.survey().admission_at(super::QUEUE, super::set(), slices)
    }

    fn finish(&mut self, worker: usize, mut work: Work<()>, result: TaskResult) {
        let mut reports = Vec::new();
        work.state = Some(());
        self.agendas[worker].finish(work, result, Usage::default, &mut reports);
        self.report(worker, reports);
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send(link, _) if self.frozen == Some(link) => {}
            Action::Send(LinkId(worker), order) => {
                let mut reports = Vec::new();
                self.agendas[worker as usize].handle(order, &mut reports);
                self.report(worker as usize, reports);
            }
            Action::Combine { job, attempt, round, replies, .. } => {
                self.events.push_back(Event::Combined { job, attempt, verdict: self.combine(round, &replies) });
            }
            Action::Publish(publication) => {
                self.events.push_back(super::published(publication.id, Tips::new()));
                self.outcomes.push(publication.outcome);
            }
            _ => {}
        }
    }

    fn combine(&self, round: usize, replies: &[Arc<SliceReplies>]) -> Verdict {
        if round + 1 < super::ROUNDS {
            return Verdict::Next(vec![Bytes::new(); replies.len()]);
        }
        if replies.iter().flat_map(|slice| slice.iter()).flatten().any(|&byte| byte == MISFIT) {
            return Verdict::Inconsistent;
        }
        let is_wrong = |&slice: &SliceId| replies[slice as usize].iter().flatten().any(|&byte| byte != RIGHT);
        let suspects = Vec::from_iter((0..replies.len() as u32).filter(is_wrong));
        if suspects.is_empty() { Verdict::Proven(Bytes::new()) } else { Verdict::Suspect(suspects) }
    }

    fn report(&mut self, worker: usize, reports: Vec<Report>) {
        self.events.extend(reports.into_iter().map(|report| super::report(LinkId(worker as u64), report)));
    }
}
