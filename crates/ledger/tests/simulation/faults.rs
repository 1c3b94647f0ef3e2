//! The faults of the fault model. Only the group whose turn it is forgets.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use tutti_ledger::Position;
use tutti_store::{BODIES, Memory};

use crate::clients::{self, User};
use crate::cluster::{Cluster, Coordinator};
use crate::network::{Call, Fate, Place, UNREADABLE, Verb, open_after};
use crate::operator::Command;
use crate::stored::{self, ERAS, LABEL, LOG, Objects, PACKS};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Nobody,
    Archive,
    Mirrors,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    Pause,
    Partition,
    BadCalls,
    /// One call of a chosen kind meets a bad fate.
    Ambush,
    Bid,
    Resign,
    Repair,
    ChangeMirrors,
    /// A command that appends nothing takes some entry to be confirmed.
    Inspect,
    /// The group goes back to older versions, or to nothing.
    GoBack,
    LoseObjects,
    DamageObjects,
    /// The archive lets two writers win, or a coordinator runs twice, on two copies of its disk.
    Double,
}

impl Fault {
    pub const HARMLESS: [Fault; 10] = {
        use Fault::*;
        [Crash, Pause, Partition, BadCalls, Ambush, Bid, Resign, Repair, ChangeMirrors, Inspect]
    };
    pub const FORGETFUL: [Fault; 4] = [Fault::GoBack, Fault::LoseObjects, Fault::DamageObjects, Fault::Double];
}

pub struct Faults {
    cluster: Rc<Cluster>,
    /// What each store has held at some times, in the order of [`Cluster::stores`].
    pub versions: RefCell<Vec<Vec<Objects>>>,
    /// Whether the archive has had damage in a slot whose entry may be nowhere else. The ledger may halt at that.
    pub has_damaged_last_copy: Cell<bool>,
    /// The slots that the archive has lost singly, before any mirror had them. The ledger may halt at such a hole, if an entry
    /// above it is left.
    pub lost_last_copies: RefCell<BTreeSet<Position>>,
}

impl Faults {
    pub fn new(cluster: &Rc<Cluster>) -> Faults {
        let (versions, has_damaged_last_copy, lost_last_copies) = Default::default();
        Faults { cluster: cluster.clone(), versions, has_damaged_last_copy, lost_last_copies }
    }

    pub fn keep_version(&self) {
        self.versions.borrow_mut().push(self.cluster.stores().iter().map(|store| store.snapshot()).collect());
    }

    pub fn strike(&self, fault: Fault, turn: Turn) {
        let (cluster, dice) = (&self.cluster, self.cluster.dice());
        let leader = dice.any(cluster.leaders()).filter(|_| dice.percent(60));
        let Some(victim) = leader.or_else(|| dice.any(cluster.running())) else { return };
        let time = self.duration();
        cluster.trace(format_args!(
            "FAULT {fault:?}, for {time:?} if it lasts, and of p{} if it has a victim",
            victim.process.id
        ));
        match (fault, turn) {
            (Fault::Crash, _) => cluster.kill(&victim),
            (Fault::Pause, _) => {
                let gate = cluster.network.rule(|_| None);
                victim.process.pause_until(&gate);
                open_after(gate, time);
            }
            (Fault::Partition, _) => self.partition(victim.number, time),
            (Fault::BadCalls, _) => self.bad_calls(time),
            (Fault::Ambush, _) => self.ambush(time),
            (Fault::Bid, _) => self.bid(dice.any(cluster.running()).unwrap_or(victim)),
            (Fault::Resign, _) => {
                if let Some(term) = victim.term() {
                    cluster.spawn(&victim.process, async move { term.resign().await });
                }
            }
            (Fault::Repair, _) => self.command(Command::Repair),
            (Fault::ChangeMirrors, _) => {
                let count = dice.any((1..=cluster.shape.hosts).step_by(2)).expect("there is a host");
                let is_lost = turn == Turn::Mirrors && dice.percent(50);
                self.command(if is_lost { Command::MirrorsLost(count) } else { Command::Mirrors(count) });
            }
            (Fault::Inspect, _) => {
                self.command(dice.one_of([Command::Status, Command::Mend, Command::Backup(Arc::default())]))
            }
            (_, Turn::Nobody) => {}
            (Fault::Double, Turn::Archive) => {
                let wins = |call: &Call| call.fills_slot().then_some(Fate::AlsoWins);
                open_after(cluster.network.rule(wins), time);
                cluster.running().into_iter().filter(|_| dice.percent(60)).for_each(|bidder| self.bid(bidder));
            }
            (Fault::Double, Turn::Mirrors) => self.twin(&victim),
            (_, Turn::Archive) => self.forget(fault, 0, self.old_version()),
            (_, Turn::Mirrors) => {
                let (are_all, version) = (dice.percent(50), self.old_version());
                for number in (0..cluster.shape.hosts).filter(|_| are_all || dice.percent(50)) {
                    if dice.percent(70) && cluster.coordinator(number).is_some_and(|it| !it.process.is_paused()) {
                        cluster.stop(number);
                    }
                    self.forget(fault, 1 + usize::from(number), if are_all { version } else { self.old_version() });
                }
            }
        }
    }

    fn duration(&self) -> Duration {
        let dice = self.cluster.dice();
        dice.millis(1..=dice.one_of([100, 1000, 1000, 3000, 3000, 15_000]))
    }

    fn bid(&self, bidder: Rc<Coordinator>) {
        let cluster = self.cluster.clone();
        if bidder.may_bid.get() && !cluster.is_fenced.get() {
            let process = bidder.process.clone();
            self.cluster
                .spawn(&process, async move { User { cluster: &cluster, coordinator: &bidder }.bid().await.is_ok() });
        }
    }

    fn command(&self, command: Command) {
        if !self.cluster.is_fenced.get() {
            command.start(&self.cluster, Vec::new());
        }
    }

    /// Cuts some coordinators off from the others, from the archive or from their disks, in one direction or in both.
    fn partition(&self, number: u8, time: Duration) {
        let dice = self.cluster.dice();
        let side = (1 << number) | if dice.percent(30) { dice.number(0..=31) } else { 0 };
        let is_inside = move |number: u8| side & (1 << number) != 0;
        let [outward, inward, archive, disk] = [75, 75, 30, 10].map(|chance| dice.percent(chance));
        let fate = dice.one_of([Fate::Fails, Fate::Fails, Fate::Stalls, Fate::StallsAnswer, Fate::LosesAnswer]);
        self.cluster
            .trace(format_args!("  side {side:05b}: {outward} {inward}, archive {archive}, disk {disk}, {fate:?}"));
        let rule = move |call: &Call| {
            let is_from_inside = call.from.number.is_some_and(is_inside);
            let is_cut = match call.to {
                Place::Mirror(to) if is_from_inside => outward && !is_inside(to),
                Place::Mirror(to) => inward && is_inside(to),
                Place::Archive => archive && is_from_inside,
                Place::Disk(_) => disk && is_from_inside,
                Place::Apart => false,
            };
            is_cut.then_some(fate)
        };
        open_after(self.cluster.network.rule(rule), time);
    }

    fn bad_calls(&self, time: Duration) {
        use Fate::*;
        let (dice, network) = (self.cluster.dice(), Arc::downgrade(&self.cluster.network));
        let (chance, only_writes) = (dice.one_of([2, 5, 20]), dice.percent(50));
        let rule = move |call: &Call| {
            let dice = &network.upgrade()?.dice;
            let is_hit = (call.is_write() || !only_writes) && dice.percent(chance);
            let fate =
                is_hit.then(|| dice.one_of([Fails, Full, LosesAnswer, Stalls, StallsAnswer, LandsLate, LandsTwice]));
            fate.filter(|&fate| fate != Full || matches!(call.verb, Verb::Create | Verb::Put))
        };
        open_after(self.cluster.network.rule(rule), time);
    }

    /// The races that matter lie between the steps of an append, of a fresh read and of a repair.
    fn ambush(&self, time: Duration) {
        use Fate::*;
        let dice = self.cluster.dice();
        let kinds: [fn(&Call) -> bool; 8] = [
            Call::fills_slot,
            Call::fills_slot,
            |call| call.verb == Verb::Append || call.verb == Verb::Create && call.name.starts_with(LOG),
            |call| call.to == Place::Archive && call.verb == Verb::Get && call.name.starts_with(ERAS),
            |call| call.to == Place::Archive && call.verb == Verb::Get && call.name.starts_with(LOG),
            |call| {
                call.is_write() && (call.name.starts_with(ERAS) || call.name.starts_with(PACKS) || call.name == LABEL)
            },
            |call| call.is_write() && call.name.starts_with(BODIES),
            |call| call.from.number.is_none(),
        ];
        let (is_wanted, mut skipped) = (dice.one_of(kinds), dice.number(0..=dice.one_of([0, 3, 30])) as i64);
        let fate = dice.one_of([
            PausesBefore,
            PausesBefore,
            PausesAfter,
            PausesAfter,
            CrashesBefore,
            CrashesAfter,
            Stalls,
            Stalls,
            StallsAnswer,
            LandsLate,
            LandsTwice,
        ]);
        let rule = move |call: &Call| {
            skipped -= i64::from(is_wanted(call));
            (is_wanted(call) && skipped == -1).then_some(fate)
        };
        open_after(self.cluster.network.rule(rule), time + Duration::from_millis(500));
    }

    /// Twins that bid together write the same `Term`, and so both lead in one epoch.
    fn twin(&self, original: &Rc<Coordinator>) {
        let (cluster, disk) = (self.cluster.clone(), Arc::new(Memory::default()));
        if cluster.running().len() > usize::from(cluster.shape.hosts) + 1 {
            return;
        }
        cluster.referee.expect_twins();
        disk.replace(original.disk.snapshot());
        let twin = cluster.launch(original.number, disk);
        clients::serve(&cluster, &twin);
        if cluster.dice().percent(50) {
            cluster.route_to(&twin);
        }
        let pair = [original.clone(), twin];
        tokio::task::spawn_local(async move {
            sleep(Duration::from_millis(150)).await;
            pair.into_iter().for_each(|bidder| Faults::new(&cluster).bid(bidder));
        });
    }

    /// Mostly a recent one. `None` is the empty store.
    fn old_version(&self) -> Option<usize> {
        let dice = self.cluster.dice();
        let age = dice.number(0..=dice.one_of([1, 3, 10, 100])) as usize;
        self.versions.borrow().len().checked_sub(1 + age).or((!dice.percent(30)).then_some(0))
    }

    fn forget(&self, fault: Fault, index: usize, version: Option<usize>) {
        let (cluster, dice) = (&self.cluster, self.cluster.dice());
        let store = &cluster.stores()[index];
        let mut objects = store.snapshot();
        let is_told = |position| cluster.referee.head().is_some_and(|head| position <= head.mark.position);
        if fault == Fault::GoBack {
            cluster.trace(format_args!("  store {index} goes back to version {version:?}"));
            objects = version.map(|version| self.versions.borrow()[version][index].clone()).unwrap_or_default();
        }
        for _ in (0..dice.number(1..=4)).filter(|_| fault != Fault::GoBack) {
            let prefix = dice.one_of([LOG, LOG, LOG, PACKS, BODIES, "chain/"]);
            let names = objects.keys().rev().filter(|name| name.starts_with(prefix));
            let Some(name) = dice.any(names.take(dice.one_of([2, 6, 1000]))).cloned() else { continue };
            cluster.trace(format_args!("  store {index}: {name}"));
            let object = objects.remove(&name).expect("the name was listed");
            if fault == Fault::DamageObjects {
                objects.insert(name, self.damaged(object));
            } else if index == 0 && cluster.stores()[1..].iter().all(|disk| !disk.snapshot().contains_key(&name)) {
                self.lost_last_copies.borrow_mut().extend(stored::position_of_slot(&name).filter(|&it| !is_told(it)));
            }
        }
        let is_damaged_slot = |(name, object): (&String, &Bytes)| {
            stored::position_of_slot(name).is_some_and(|it| !is_told(it) && stored::entry_in_slot(object).is_none())
        };
        if index == 0 && objects.iter().any(is_damaged_slot) {
            self.has_damaged_last_copy.set(true);
        }
        store.replace(objects);
    }

    /// An object that keeps its length has only one bad bit.
    fn damaged(&self, object: Bytes) -> Bytes {
        let dice = self.cluster.dice();
        match dice.number(0..=2) {
            0 if stored::open::<()>(&object).is_some() => {
                let mut bytes = object.to_vec();
                bytes[dice.number(0..=31) as usize] ^= 1 << dice.number(0..=7);
                bytes.into()
            }
            1 => UNREADABLE,
            _ => object.slice(..object.len() / 2),
        }
    }
}
