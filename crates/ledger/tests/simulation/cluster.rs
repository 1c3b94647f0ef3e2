//! The archive, the coordinators' disks, and the processes that run on them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinHandle;
use tutti_ledger::{Copies, Ledger, Options, Periods, Term, admin};
use tutti_records::{LedgerId, NewBatch};
use tutti_store::{Memory, Store};

use crate::dice::Dice;
use crate::network::{Network, Place, Process};
use crate::referee::Referee;

/// Everything that mends a copy comes far sooner than in the product, so that a run is short.
const PERIODS: Periods = Periods {
    heartbeat: Duration::from_millis(100),
    silence: Duration::from_millis(300),
    probe: Duration::from_millis(300),
    tend: Duration::from_millis(700),
    tend_packs: Duration::from_secs(3),
    scrub: Duration::from_millis(250),
};

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// How many coordinators there are, and how many of them the log counts at first.
    pub hosts: u8,
    pub mirrors: u8,
    pub pack_entries: u64,
    pub latency_ms_max: u64,
    pub has_mark_files: bool,
}

pub struct Coordinator {
    pub process: Arc<Process>,
    pub number: u8,
    pub disk: Arc<Memory>,
    pub ledger: Ledger,
    pub term: RefCell<Option<Term>>,
    /// Whether it bids when the lead is vacant.
    pub may_bid: Cell<bool>,
    pub is_bidding: Cell<bool>,
}

impl Coordinator {
    pub fn term(&self) -> Option<Term> {
        self.term.borrow().clone().filter(|term| !term.has_ended())
    }
}

pub struct Cluster {
    pub shape: Shape,
    pub network: Arc<Network>,
    pub referee: Referee,
    pub archive: Arc<Memory>,
    pub disks: RefCell<Vec<Arc<Memory>>>,
    /// The coordinators' mark files, which are never lost.
    marks: Arc<Memory>,
    /// Twins are among them.
    coordinators: RefCell<Vec<Rc<Coordinator>>>,
    commands: RefCell<Vec<Arc<Process>>>,
    /// Each batch that a client has made, by its job.
    pub batches: RefCell<Vec<NewBatch>>,
    /// The uploads of earlier epochs may have gone in a loss of both groups.
    pub bodies_kept_from: Cell<u64>,
    /// Whether clients and provers are at work.
    pub is_busy: Cell<bool>,
    pub has_cancels: Cell<bool>,
    /// Whether the operator keeps every coordinator from bidding, as between a loss and its restore.
    pub is_fenced: Cell<bool>,
    /// Between two objects that a coordinator reads in search of damage.
    pub scrub: Cell<Duration>,
}

impl Cluster {
    /// A new ledger, with no coordinator running.
    pub async fn new(dice: Dice, shape: Shape) -> Rc<Cluster> {
        let network = Network::new(dice, shape.latency_ms_max);
        network.trace(format_args!("{shape:?}"));
        let cluster = Rc::new(Cluster {
            shape,
            referee: Referee::new(network.clone()),
            network,
            archive: Arc::default(),
            marks: Arc::default(),
            disks: RefCell::new((0..shape.hosts).map(|_| Arc::default()).collect()),
            coordinators: RefCell::default(),
            commands: RefCell::default(),
            batches: RefCell::default(),
            bodies_kept_from: Cell::default(),
            is_busy: Cell::default(),
            has_cancels: Cell::default(),
            is_fenced: Cell::default(),
            scrub: PERIODS.scrub.into(),
        });
        let copies = cluster.copies(&cluster.network.process(None), []).await;
        admin::init(&copies, LedgerId { made_ms: 1, random: 1 }, shape.mirrors, None).await.expect("a ledger is made");
        cluster
    }

    pub fn dice(&self) -> &Dice {
        &self.network.dice
    }

    pub fn trace(&self, line: std::fmt::Arguments) {
        self.network.trace(line);
    }

    pub fn disk(&self, number: u8) -> Arc<Memory> {
        self.disks.borrow()[usize::from(number)].clone()
    }

    /// The archive, and then each disk.
    pub fn stores(&self) -> Vec<Arc<Memory>> {
        [self.archive.clone()].into_iter().chain(self.disks.borrow().iter().cloned()).collect()
    }

    /// Starts a process on this disk. It answers for its number only after [`Cluster::route_to`].
    pub fn launch(self: &Rc<Self>, number: u8, disk: Arc<Memory>) -> Rc<Coordinator> {
        let (network, process) = (&self.network, self.network.process(Some(number)));
        let others = (0..self.shape.hosts).filter(|&it| it != number).map(|it| (it, network.endpoint(&process, it)));
        let options = Options {
            number,
            name: format!("c{number}"),
            mark: self.shape.has_mark_files.then(|| network.store(&process, Place::Apart, &self.marks)),
            mark_name: format!("mark-{number}"),
            periods: Periods { scrub: self.scrub.get(), ..PERIODS },
            pack_entries: self.shape.pack_entries,
            is_receipt_sound: Arc::new(|_, _, _, _| true),
            nonce: self.dice().number(0..=u64::MAX),
            ..Options::default()
        };
        let archive = network.store(&process, Place::Archive, &self.archive);
        let ledger =
            Ledger::open(archive, network.store(&process, Place::Disk(number), &disk), others.collect(), options);
        self.trace(format_args!("c{number} starts as p{}", process.id));
        let coordinator = Rc::new(Coordinator {
            process,
            number,
            disk,
            ledger,
            term: RefCell::default(),
            may_bid: Cell::new(true),
            is_bidding: Cell::new(false),
        });
        self.coordinators.borrow_mut().push(coordinator.clone());
        let (cluster, watched) = (self.clone(), coordinator.clone());
        tokio::task::spawn_local(async move {
            let mut views = watched.ledger.confirmed();
            while !watched.process.death.is_open() {
                tokio::select! {
                    biased;
                    () = watched.process.death.opened() => watched.ledger.close(),
                    _ = views.changed() => {}
                }
                views.borrow_and_update().iter().for_each(|view| drop(cluster.referee.hear(view)));
            }
            watched.ledger.close();
        });
        coordinator
    }

    /// Makes this process the one that the others reach, and its disk the one that counts.
    pub fn route_to(&self, coordinator: &Coordinator) {
        self.disks.borrow_mut()[usize::from(coordinator.number)] = coordinator.disk.clone();
        let mirror = (coordinator.process.clone(), coordinator.ledger.mirror());
        self.network.mirrors.lock().insert(coordinator.number, mirror);
    }

    /// Starts a coordinator that only follows the log.
    pub fn start(self: &Rc<Self>, number: u8) -> Rc<Coordinator> {
        self.stop(number);
        let coordinator = self.launch(number, self.disk(number));
        self.route_to(&coordinator);
        coordinator
    }

    pub fn kill(&self, coordinator: &Coordinator) {
        self.trace(format_args!("p{} is killed", coordinator.process.id));
        coordinator.process.death.open();
        coordinator.ledger.close();
    }

    pub fn stop(&self, number: u8) {
        self.coordinator(number).inspect(|coordinator| self.kill(coordinator));
    }

    pub fn running(&self) -> Vec<Rc<Coordinator>> {
        let mut coordinators = self.coordinators.borrow_mut();
        coordinators.retain(|coordinator| !coordinator.process.death.is_open());
        coordinators.clone()
    }

    pub fn is_twin(&self, coordinator: &Coordinator) -> bool {
        !Arc::ptr_eq(&coordinator.disk, &self.disk(coordinator.number))
    }

    /// The process that runs on this number's disk.
    pub fn coordinator(&self, number: u8) -> Option<Rc<Coordinator>> {
        self.running().into_iter().find(|it| it.number == number && !self.is_twin(it))
    }

    pub fn leaders(&self) -> Vec<Rc<Coordinator>> {
        self.running().into_iter().filter(|coordinator| coordinator.term().is_some()).collect()
    }

    /// Runs `work` as a task of this process, which ends if the process dies.
    pub fn spawn<T: 'static>(
        &self,
        process: &Arc<Process>,
        work: impl Future<Output = T> + 'static,
    ) -> JoinHandle<Option<T>> {
        let death = process.death.clone();
        tokio::task::spawn_local(async move {
            tokio::select! {
                biased;
                () = death.opened() => None,
                result = work => Some(result),
            }
        })
    }

    /// The process of a new command.
    pub fn command(&self) -> Arc<Process> {
        let process = self.network.process(None);
        self.commands.borrow_mut().push(process.clone());
        process
    }

    /// The commands that have not ended.
    pub fn commands(&self) -> Vec<Arc<Process>> {
        let mut commands = self.commands.borrow_mut();
        commands.retain(|process| !process.death.is_open());
        commands.clone()
    }

    /// The copies as a command reaches them: the `stopped` coordinators by their disks, and the others by their addresses.
    pub async fn copies(&self, process: &Arc<Process>, stopped: impl IntoIterator<Item = u8>) -> Copies {
        let archive = self.network.store(process, Place::Archive, &self.archive);
        let stopped = Vec::from_iter(stopped);
        let mut copies = (0..self.shape.hosts)
            .filter(|number| !stopped.contains(number))
            .fold(Copies::new(archive).with_pack_entries(self.shape.pack_entries), |copies, number| {
                copies.with_mirror(number, self.network.endpoint(process, number))
            });
        for number in stopped {
            let disk = self.network.store(process, Place::Disk(number), &self.disk(number));
            copies = copies.clone().with_stopped(disk).await.unwrap_or(copies);
        }
        copies
    }

    pub fn backup_store(&self, process: &Arc<Process>, backup: &Arc<Memory>) -> Arc<dyn Store> {
        self.network.store(process, Place::Apart, backup)
    }

    /// Has the referee hear what each coordinator knows by now.
    pub fn hear_all(&self) {
        for coordinator in self.running() {
            coordinator.ledger.confirmed().borrow().iter().for_each(|view| drop(self.referee.hear(view)));
        }
    }
}

/// The mirrors reach the network, and the network reaches them.
impl Drop for Cluster {
    fn drop(&mut self) {
        self.network.mirrors.lock().clear();
        self.network.heal();
    }
}
