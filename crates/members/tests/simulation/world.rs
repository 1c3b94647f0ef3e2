//! The machines, their processes and the network.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Once};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use openraft::Config;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use tutti_members::Client;
use tutti_members::parts::{self, Entry, Envelope, Node, Request};
use tutti_store::{Endpoint, Fault};

use super::disk::{Drive, Health};
use super::oracle::State;

#[derive(Default)]
pub struct Machine {
    pub running: Option<Running>,
    pub drive: Drive,
    pub health: Health,
    /// Set from when the disk is spoilt until its member is seen to have passed a start check.
    pub is_spoilt: bool,
    /// How far each clock is ahead.
    pub clocks_ahead_ms: [i64; 3],
    /// Messages to or from this machine are lost, or take this much longer.
    pub is_cut_off: bool,
    pub slow_ms: u64,
    /// A sync takes up to this long, once the disk has done those before it.
    pub sync_ms: u64,
    busy_until: Option<Instant>,
}

impl Machine {
    /// When a sync that begins now ends, if syncs are slow.
    pub fn take_turn_to_sync(&mut self) -> Option<Instant> {
        let begins = self.busy_until.max(Some(Instant::now())).filter(|_| self.sync_ms > 0)?;
        Some(*self.busy_until.insert(begins + Duration::from_millis(fastrand::u64(..=self.sync_ms))))
    }
}

pub struct Running {
    pub process: Process,
    pub node: Arc<Node>,
    pub task: JoinHandle<()>,
}

/// What a script does to a request.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Pass,
    Refuse,
    HoldReply,
    /// It arrives 300 ms later.
    Late,
    /// The receiver cannot read it.
    OtherRelease,
}

type Filter = Box<dyn FnMut(u8, u8, &Request) -> Fate>;

#[derive(Default)]
pub struct World {
    pub members: u8,
    pub config: Config,
    /// The clients use the last one.
    pub machines: Vec<Machine>,
    /// Processes that run on with neither network nor disk, as a snapshot of a machine's memory does.
    pub suspended: Vec<Running>,
    /// Messages on a held link wait until it is freed, across restarts too.
    pub held: BTreeSet<(u8, u8)>,
    pub filter: Option<Filter>,
    /// The chance that a message is lost, and also that it is repeated, or very late.
    pub loss: f64,
    pub disk_ms: u64,
    pub lines_per_page: Option<usize>,
    /// The committed entries, as the first member to apply each saw it, and the state before the first and after each.
    pub entries: Vec<Entry>,
    pub history: Vec<State>,
    /// Set by scripts whose members begin with entries, or commit too many to keep a state for each.
    pub has_no_history: bool,
    pub panics_on_apply: bool,
    pub failure: Option<String>,
    pub counts: BTreeMap<&'static str, u64>,
    began: Option<Instant>,
}

thread_local! {
    static WORLD: RefCell<World> = RefCell::default();
    /// While a seed is played: its first panic, in any task.
    static PANIC: RefCell<Option<Option<String>>> = const { RefCell::new(None) };
}

pub fn world<T>(look: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(look)
}

pub fn machine<T>(number: u8, look: impl FnOnce(&mut Machine) -> T) -> T {
    world(|w| look(&mut w.machines[usize::from(number)]))
}

pub fn members() -> std::ops::Range<u8> {
    0..world(|w| w.members)
}

pub fn node(number: u8) -> Option<Arc<Node>> {
    machine(number, |machine| Some(machine.running.as_ref()?.node.clone()))
}

pub fn has_passed_check(number: u8) -> bool {
    node(number).is_some_and(|node| node.raft().is_some())
}

pub fn require(holds: bool, otherwise: &str) {
    if !holds {
        world(|w| _ = w.failure.get_or_insert(otherwise.into()));
    }
}

pub fn count(what: &'static str) {
    add(what, 1);
}

pub fn add(what: &'static str, count: usize) {
    world(|w| *w.counts.entry(what).or_default() += count as u64);
}

pub fn chance(of: f64) -> bool {
    fastrand::f64() < of
}

pub async fn sleep_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

pub async fn until(what: &str, mut has_happened: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !has_happened().await {
            sleep_ms(10).await;
        }
    };
    assert!(timeout(Duration::from_secs(120), wait).await.is_ok(), "waited in vain until {what}");
}

/// Plays a scenario, and returns the world that it leaves. Any panic is its failure.
pub fn play(seed: u64, members: u8, scenario: impl Future<Output = ()>) -> World {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            PANIC.with_borrow_mut(|panic| match panic {
                Some(first) => drop(first.get_or_insert(info.to_string())),
                None => usual(info),
            })
        }));
    });
    fastrand::seed(seed);
    PANIC.set(Some(None));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let scenario = async {
        let machines = (0..=members).map(|_| Machine::default()).collect();
        let (config, history, began) = (parts::raft_config(), vec![State::default()], Some(Instant::now()));
        WORLD.set(World { members, machines, config, history, disk_ms: 1, began, ..World::default() });
        scenario.await;
    };
    let _is_in_panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| runtime.block_on(scenario)));
    let panic = take_panic();
    drop(runtime);
    PANIC.set(None);
    let mut world = WORLD.take();
    world.failure = panic.or(world.failure);
    world
}

pub fn take_panic() -> Option<String> {
    PANIC.replace(Some(None)).flatten()
}

/// Plays a scenario with each of a few seeds.
pub fn check<F: Future<Output = ()>>(members: u8, scenario: impl Fn() -> F) {
    for seed in 0..20 {
        assert_eq!(play(seed, members, scenario()).failure, None, "seed {seed}");
    }
}

/// Starts a member's process, unless it runs.
pub fn start(number: u8) {
    if node(number).is_some() {
        return;
    }
    let process = Process { number, id: fastrand::u64(1..) };
    let host = Host { process, links: members().map(|to| Link { from: process, to }).collect() };
    let node = Arc::new(Node::new(number, members().end, Arc::new(host), world(|w| w.config.clone())));
    let running = node.clone();
    let task = tokio::spawn(async move { require(false, &running.run().await) });
    machine(number, |machine| machine.running = Some(Running { process, node, task }));
}

pub fn kill(number: u8) {
    if let Some(running) = machine(number, |machine| machine.running.take()) {
        running.task.abort();
    }
}

pub fn client() -> Arc<Client> {
    let from = Process { number: members().end, id: 0 };
    let links = members().map(|to| (format!("machine {to}"), Arc::new(Link { from, to }) as _));
    Arc::new(Client::over(links.collect(), fastrand::u64(..)))
}

/// One run of a program on a machine. Once it is dead, it can neither send, answer nor write. Clients have the id 0.
#[derive(Clone, Copy, PartialEq)]
pub struct Process {
    number: u8,
    id: u64,
}

impl Process {
    pub fn on_machine<T>(self, look: impl FnOnce(&mut Machine) -> T) -> Option<T> {
        let runs = |machine: &Machine| self.id == 0 || machine.running.as_ref().is_some_and(|it| it.process == self);
        machine(self.number, |machine| runs(machine).then(|| look(machine)))
    }

    pub fn is_suspended(self) -> bool {
        world(|w| w.suspended.iter().any(|running| running.process == self))
    }
}

struct Host {
    process: Process,
    links: Vec<Link>,
}

impl parts::Machine for Host {
    fn peer(&self, number: u8) -> &dyn Endpoint {
        &self.links[usize::from(number)]
    }

    fn disk(&self) -> Arc<dyn parts::Disk> {
        Arc::new(self.process)
    }

    fn clocks(&self) -> [Duration; 3] {
        let now_ms = 1_800_000_000_000 + world(|w| w.began.unwrap().elapsed().as_millis() as i64);
        let ahead_ms = machine(self.process.number, |machine| machine.clocks_ahead_ms);
        ahead_ms.map(|ahead_ms| Duration::from_millis((now_ms + ahead_ms) as u64))
    }

    fn random(&self) -> u64 {
        fastrand::u64(..)
    }

    fn lines_per_page(&self) -> usize {
        world(|w| w.lines_per_page).unwrap_or(parts::LINES_PER_PAGE)
    }

    fn applied(&self, entry: &Entry) {
        assert!(!world(|w| std::mem::take(&mut w.panics_on_apply)), "as the script asked");
        let agrees = world(|w| {
            let index = entry.log_id.index as usize;
            if w.has_no_history {
                return true;
            }
            if index == w.history.len() {
                let mut next = w.history[index - 1].clone();
                next.apply(entry);
                w.history.push(next);
                w.entries.push(entry.clone());
            }
            w.entries.get(index - 1) == Some(entry)
        });
        require(agrees, "two entries were committed at one index");
    }
}

#[derive(Clone, Copy)]
struct Link {
    from: Process,
    to: u8,
}

/// Whether the message arrives.
async fn travel(from: u8, to: u8) -> bool {
    let ends = [from, to].map(|end| machine(end, |machine| (machine.is_cut_off, machine.slow_ms)));
    let loss = world(|w| w.loss);
    sleep_ms(ends[0].1.max(ends[1].1) + if chance(loss) { fastrand::u64(..1500) } else { fastrand::u64(1..3) }).await;
    while world(|w| w.held.contains(&(from, to))) {
        sleep_ms(fastrand::u64(10..40)).await;
    }
    !(ends[0].0 || ends[1].0 || chance(loss))
}

impl Link {
    fn fate(self, request: &[u8]) -> Fate {
        let Some(mut filter) = world(|w| w.filter.take()) else { return Fate::Pass };
        let fate = filter(self.from.number, self.to, &Envelope::open(request).unwrap().request);
        world(|w| w.filter = Some(filter));
        fate
    }

    async fn deliver(self, mut request: Bytes) -> Option<Result<Bytes, Fault>> {
        travel(self.from.number, self.to).await.then_some(())?;
        let fate = self.fate(&request);
        match fate {
            Fate::Late => sleep_ms(300).await,
            Fate::OtherRelease => request = [&[0], &request[1..]].concat().into(),
            _ => {}
        }
        let receiver = machine(self.to, |machine| machine.running.as_ref().map(|it| (it.process, it.node.clone())));
        let mut reply = Err(Fault::Down("the connection was refused or reset".into()));
        if let Some((process, node)) = receiver.filter(|_| fate != Fate::Refuse) {
            let answer = node.call(request.clone()).await;
            add("bytes sent", request.len() + answer.as_ref().map_or(0, Bytes::len));
            reply = process.on_machine(|_| answer).unwrap_or(reply);
        }
        while fate != Fate::OtherRelease && self.fate(&request) == Fate::HoldReply {
            sleep_ms(10).await;
        }
        travel(self.to, self.from.number).await.then_some(())?;
        self.from.on_machine(|_| reply)
    }
}

#[async_trait]
impl Endpoint for Link {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        let (sender, mut replies) = tokio::sync::mpsc::unbounded_channel();
        let copies = self.from.on_machine(|_| ()).map_or(0, |()| 1 + u8::from(chance(world(|w| w.loss))));
        for _ in 0..copies {
            let (link, request, sender) = (*self, request.clone(), sender.clone());
            // A server drops the call of a caller that has hung up, unless the news is slow to come.
            let lingers_ms = if chance(0.5) { 0 } else { 20_000 };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    reply = link.deliver(request) => drop(reply.map(|reply| sender.send(reply))),
                    () = async { (sender.closed().await, sleep_ms(lingers_ms).await).1 } => {}
                }
            });
        }
        drop(sender);
        match replies.recv().await {
            Some(reply) => reply,
            // A loss is a broken connection, or else silence.
            None if copies > 0 && world(|w| w.loss) > 0.0 && chance(0.8) => Err(Fault::Down("it hung up".into())),
            None => std::future::pending().await,
        }
    }
}
