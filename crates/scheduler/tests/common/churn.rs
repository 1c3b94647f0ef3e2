//! An idle leader, and worker processes that come and go under any names. Keys are fetched at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tutti_protocol::{Hello, Report};
use tutti_scheduler::{Action, Agenda, Event, LinkId, Scheduler, Summary};

const STEP: Duration = Duration::from_millis(50);

pub struct Churn {
    pub now: Duration,
    /// How many links the leader has closed. Their processes dial again in the next step.
    pub hang_ups: u32,
    pub scheduler: Scheduler,
    slices: u32,
    /// By boot number.
    processes: BTreeMap<u32, Process>,
    numbers_used: u32,
    events: VecDeque<Event>,
}

struct Process {
    hello: Hello,
    agenda: Agenda<()>,
    link: Option<LinkId>,
}

impl Churn {
    pub fn new(slices: u32, workers_expected: u32) -> Churn {
        Churn {
            now: Duration::ZERO,
            hang_ups: 0,
            scheduler: super::scheduler(slices, workers_expected),
            slices,
            processes: BTreeMap::new(),
            numbers_used: 0,
            events: VecDeque::new(),
        }
    }

    /// Starts a process with an empty disk, on a host of its own. Returns its boot number.
    pub fn start(&mut self, name: impl ToString) -> u32 {
        self.numbers_used += 1;
        let boot = self.numbers_used;
        let agenda = Agenda::new(tutti_scheduler::Machine { cores: 1, disk_bytes: 0, point_ns: 1 }, boot, []);
        self.processes.insert(boot, Process { hello: super::hello(name, format!("host-{boot}")), agenda, link: None });
        boot
    }

    pub fn kill(&mut self, boot: u32) {
        self.events.extend(self.processes.remove(&boot).unwrap().link.map(Event::Left));
    }

    /// Ends a process, and leaves its link open.
    pub fn cut_power(&mut self, boot: u32) {
        self.processes.remove(&boot);
    }

    /// Asks a process to stop, as SIGTERM does.
    pub fn drain(&mut self, boot: u32) {
        let (process, mut reports) = (self.processes.get_mut(&boot).unwrap(), Vec::new());
        process.agenda.drain(&mut reports);
        self.events.extend(process.events(reports));
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += STEP;
            for process in self.processes.values_mut() {
                let mut reports = Vec::new();
                if process.link.is_none() {
                    self.numbers_used += 1;
                    let link = *process.link.insert(LinkId(self.numbers_used.into()));
                    self.events.push_back(Event::Joined { link, hello: process.hello.clone() });
                    process.agenda.send_inventory(&mut reports);
                }
                (0..self.slices).for_each(|_| super::tend_keys(&mut process.agenda, self.slices, &mut reports));
                self.events.extend(process.events(reports));
            }
            self.events.push_back(Event::Tick);
            while let Some(event) = self.events.pop_front() {
                let mut actions = Vec::new();
                self.scheduler.handle(self.now, event, &mut actions);
                actions.into_iter().for_each(|action| self.act(action));
            }
        }
    }

    pub fn keys_held(&self, boot: u32) -> usize {
        self.processes[&boot].agenda.held_slices(super::SRS).len()
    }

    pub fn is_dismissed(&self, boot: u32) -> bool {
        self.processes[&boot].agenda.is_dismissed()
    }

    pub fn summary(&self) -> Summary {
        self.scheduler.survey().summary(super::QUEUE).unwrap()
    }

    fn act(&mut self, action: Action) {
        let (Action::Send(link, _) | Action::Disconnect(link)) = action else { return };
        let Some(process) = self.processes.values_mut().find(|process| process.link == Some(link)) else { return };
        if let Action::Send(_, order) = action {
            let mut reports = Vec::new();
            process.agenda.handle(order, &mut reports);
            self.events.extend(process.events(reports));
        } else {
            process.link = None;
            self.hang_ups += 1;
        }
    }
}

impl Process {
    fn events(&self, reports: Vec<Report>) -> impl Iterator<Item = Event> {
        reports.into_iter().filter_map(|report| Some(super::report(self.link?, report)))
    }
}
