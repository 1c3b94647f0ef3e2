//! The moves of which a scripted run is made. Nobody bids or sends anything unless the script says so.

use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::sleep;
use tutti_records::{BatchId, LastIds, Reply, Request};
use tutti_store::Memory;

use crate::clients::{self, User};
use crate::cluster::{Cluster, Coordinator, Shape};
use crate::dice::Dice;
use crate::network::{Call, Fate, Gate, Place, Verb};
use crate::operator::{Command, heal, try_serving, until, until_whole};
use crate::referee::QUEUES;
use crate::stored::Objects;
use crate::whole;

pub const QUEUE: &str = QUEUES[1];
pub const PACK_ENTRIES: u64 = 4;

pub struct Stage(pub Rc<Cluster>);

impl Deref for Stage {
    type Target = Rc<Cluster>;

    fn deref(&self) -> &Rc<Cluster> {
        &self.0
    }
}

/// Lets everything happen that needs no timer.
pub async fn moment() {
    sleep(Duration::from_millis(5)).await;
}

/// Lets the tasks that tend the copies have a turn.
pub async fn rest() {
    sleep(Duration::from_secs(1)).await;
}

impl Stage {
    /// Whole copies, and coordinator 0 as the leader. No call takes any time.
    pub async fn new(hosts: u8, mirrors: u8) -> (Stage, Rc<Coordinator>) {
        let shape = Shape { hosts, mirrors, pack_entries: PACK_ENTRIES, latency_ms_max: 0, has_mark_files: false };
        let stage = Stage(Cluster::new(Dice::new(0), shape).await);
        stage.start_all().await;
        let leader = stage.lead(0).await;
        stage.prove_one(&leader).await;
        until_whole(&stage).await;
        (stage, leader)
    }

    /// The archive has an entry that no mirror has, and mirrors 1 and 2 have a confirmed rival, which nothing attests.
    pub async fn forked() -> Stage {
        let (stage, leader) = Stage::new(3, 3).await;
        stage.referee.expect_repairs();
        stage.accept_one(&leader).await;
        until_whole(&stage).await;
        let before = stage.archive.snapshot();
        stage.crash_in_step_1(&leader).await;
        let with_loser = stage.archive.snapshot();
        stage.archive.replace(before);
        stage.lead(1).await;
        stage.stop_all();
        stage.archive.replace(with_loser);
        stage
    }

    pub fn user<'a>(&'a self, coordinator: &'a Coordinator) -> User<'a> {
        User { cluster: self, coordinator }
    }

    pub async fn start_all(&self) {
        (0..self.shape.hosts).for_each(|number| drop(self.start(number)));
        sleep(Duration::from_millis(400)).await;
    }

    pub fn stop_all(&self) {
        self.hear_all();
        (0..self.shape.hosts).for_each(|number| self.stop(number));
    }

    /// Has this running coordinator bid until it leads.
    pub async fn lead(&self, number: u8) -> Rc<Coordinator> {
        let leader = self.coordinator(number).expect("the coordinator runs");
        until(self, async || self.user(&leader).bid().await.map_err(|error| error.to_string())).await;
        leader
    }

    pub async fn accept_one(&self, leader: &Coordinator) -> BatchId {
        let (user, term) = (self.user(leader), leader.term().expect("it leads"));
        user.send(&term, user.new_batch(QUEUE)).await.expect("a batch is saved");
        term.view().state().progress(QUEUE).last_accepted
    }

    pub async fn prove_one(&self, leader: &Coordinator) {
        self.accept_one(leader).await;
        self.user(leader).prove(&leader.term().expect("it leads"), QUEUE).await.expect("an outcome is published");
    }

    pub async fn fill_packs(&self, leader: &Coordinator) {
        for _ in 0..2 * PACK_ENTRIES {
            self.prove_one(leader).await;
        }
        rest().await;
    }

    /// Begins something as a user of this coordinator, and lets it get as far as it can.
    pub async fn begin<T: 'static>(
        &self,
        coordinator: &Rc<Coordinator>,
        work: impl AsyncFnOnce(User) -> T + 'static,
    ) -> JoinHandle<Option<T>> {
        let (cluster, own) = (self.0.clone(), coordinator.clone());
        let task =
            self.spawn(&coordinator.process, async move { work(User { cluster: &cluster, coordinator: &own }).await });
        moment().await;
        task
    }

    /// Begins a change, which is one entry.
    pub async fn begin_change(&self, leader: &Rc<Coordinator>) -> JoinHandle<Option<tutti_ledger::Result<Reply>>> {
        let (term, worker) = (leader.term().expect("it leads"), format!("worker-{}", self.network.now_ms()));
        self.begin(leader, async move |user| user.submit(&term, Request::Revoke(worker)).await).await
    }

    /// Gives this fate to each such call of this coordinator, until the gate is opened.
    pub fn doom(
        &self,
        coordinator: &Coordinator,
        fate: Fate,
        is_meant: impl Fn(&Call) -> bool + Send + 'static,
    ) -> Gate {
        let id = coordinator.process.id;
        self.network.rule(move |call| (call.from.id == id && is_meant(call)).then_some(fate))
    }

    /// Keeps the coordinator from learning that the log has gone on: nobody reaches it, and it can list nothing.
    pub fn blind(&self, coordinator: &Coordinator) {
        let (id, own) = (coordinator.process.id, Place::Mirror(coordinator.number));
        let is_shared = self.shape.hosts > 1;
        self.network.rule(move |call| {
            let is_cut = if call.from.id == id {
                matches!(call.verb, Verb::List | Verb::Beat)
            } else {
                is_shared && call.to == own
            };
            is_cut.then_some(Fate::Fails)
        });
    }

    /// Leaves the coordinator running on its disk, and makes a copy of that disk the mirror.
    pub fn leave_behind(&self, coordinator: &Coordinator) {
        self.blind(coordinator);
        self.network.mirrors.lock().remove(&coordinator.number);
        self.disks.borrow_mut()[usize::from(coordinator.number)] = store_of(coordinator.disk.snapshot());
    }

    /// The leader's next entry gets its slot in the archive, and reaches no mirror. The leader then crashes.
    pub async fn crash_in_step_1(&self, leader: &Rc<Coordinator>) {
        self.doom(leader, Fate::CrashesAfter, Call::fills_slot);
        assert!(self.begin_change(leader).await.await.unwrap().is_none());
    }

    /// What the archive, and then each disk, holds.
    pub fn versions(&self) -> Vec<Objects> {
        self.stores().iter().map(|store| store.snapshot()).collect()
    }

    /// Stops every coordinator, and puts both groups back.
    pub fn lose_both_groups(&self, versions: &[Objects]) {
        self.stop_all();
        self.referee.set_lost(true);
        self.stores().iter().zip(versions).for_each(|(store, objects)| store.replace(objects.clone()));
    }

    /// Loses both groups, and restores with the right ids.
    pub async fn restore(&self, versions: &[Objects]) {
        self.restore_to(versions, self.referee.last_ids()).await;
    }

    pub async fn restore_to(&self, versions: &[Objects], last_ids: LastIds) {
        self.lose_both_groups(versions);
        Command::Restore { from: None, last_ids }.run(self, self.all()).await.unwrap().unwrap();
        self.referee.set_lost(false);
    }

    pub fn all(&self) -> Vec<u8> {
        (0..self.shape.hosts).collect()
    }

    /// Ends every fault, and requires that the cluster serves, and becomes whole.
    pub async fn finish(&self) {
        whole::check_bodies(self);
        self.referee.set_lost(false);
        self.running().iter().filter(|it| self.is_twin(it)).for_each(|twin| self.kill(twin));
        self.running().iter().for_each(|coordinator| clients::serve(self, coordinator));
        heal(self).await;
        until(self, async || try_serving(self).await).await;
        until_whole(self).await;
    }
}

pub fn store_of(objects: Objects) -> Arc<Memory> {
    let store = Arc::new(Memory::default());
    store.replace(objects);
    store
}
