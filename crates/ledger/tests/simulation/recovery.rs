//! A seeded run in which both groups forget, and an operator who makes slips recovers.
//!
//! Copies, backups and marks survive at random, and are shown to the cluster late. Two rules hold whatever the operator does:
//!
//! - Once the cluster has been shown an object that names an id, no other batch gets that id.
//! - Each confirmed proof in such an object comes back, if the restore that gave it up skipped its id.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use tutti_records::{BatchId, Edit, LastIds, Outcome, QueueName};
use tutti_store::Memory;

use crate::clients::{revive, serve};
use crate::cluster::{Cluster, Shape};
use crate::dice::Dice;
use crate::network::{Fate, Place};
use crate::operator::{Command, heal, try_serving, until, until_whole};
use crate::referee::QUEUES;
use crate::runner::{Tally, tally};
use crate::stage::store_of;
use crate::stored::{self, Objects};

/// A coordinator has read what it was shown by then, and has told the others.
const NOTICE: Duration = Duration::from_secs(3);

struct Recovery {
    cluster: Rc<Cluster>,
    /// What the archive, and then each disk, held at some times.
    versions: Vec<Vec<Objects>>,
    backups: Vec<Objects>,
    /// The last ids that clients were given before the loss, and those that the cluster has been shown since.
    given: LastIds,
    shown: LastIds,
    proofs: BTreeMap<(QueueName, BatchId), Bytes>,
    /// What the first restore has skipped.
    skipped: Option<LastIds>,
    tally: Tally,
}

pub async fn run(seed: u64) -> Tally {
    let dice = Dice::new(seed);
    let (hosts, pack_entries) = (dice.one_of([1, 3, 3, 3, 5]), dice.one_of([3, 4, 8, 32]));
    let shape = Shape { hosts, mirrors: hosts, pack_entries, latency_ms_max: 3, has_mark_files: dice.percent(30) };
    let cluster = Cluster::new(dice, shape).await;
    cluster.has_cancels.set(cluster.dice().percent(30));
    let (versions, backups, given, shown, proofs, skipped, counts) = Default::default();
    let mut run = Recovery { cluster, versions, backups, given, shown, proofs, skipped, tally: counts };
    run.work().await;
    let (away, late_backups) = run.lose().await;
    run.restore_with_slips(away.as_ref()).await;
    for late in late_backups.into_iter().map(|backup| (None, backup)).chain(away.map(|(it, disk)| (Some(it), disk))) {
        run.bring(late).await;
    }
    run.finish().await;
    tally(&run.cluster).into_iter().chain(run.tally).collect()
}

impl Recovery {
    fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    async fn command(&self, command: Command) -> tutti_ledger::Result<()> {
        command.run(&self.cluster, Vec::new()).await.expect("nobody kills it").map(drop)
    }

    /// Serves clients, and keeps snapshots and backups meanwhile.
    async fn work(&mut self) {
        let cluster = &self.cluster.clone();
        revive(cluster, 100);
        for _ in 0..cluster.dice().number(2..=3) {
            until(cluster, async || try_serving(cluster).await).await;
            let backup = Arc::new(Memory::default());
            until(cluster, async || self.command(Command::Backup(backup.clone())).await.map_err(|it| it.to_string()))
                .await;
            self.backups.push(backup.snapshot());
            until_whole(cluster).await;
            self.versions.push(cluster.stores().iter().map(|store| store.snapshot()).collect());
            cluster.is_busy.set(true);
            sleep(cluster.dice().millis(200..=1200)).await;
            cluster.is_busy.set(false);
        }
    }

    fn show(&mut self, objects: &Objects) {
        for (entry, is_confirmed) in stored::entries_in(objects) {
            self.shown.extend(entry.edits.iter().flat_map(Edit::last_ids));
            let proofs = entry.edits.iter().filter_map(Edit::proof).filter(|_| is_confirmed);
            self.proofs.extend(proofs.map(|(queue, id, proof)| ((queue.into(), id), proof.clone())));
        }
    }

    /// Both groups go back. Returns a coordinator that stays down with its whole disk, and the backups that turn up later.
    async fn lose(&mut self) -> (Option<(u8, Objects)>, Vec<Objects>) {
        let cluster = &self.cluster.clone();
        let dice = cluster.dice();
        cluster.trace(format_args!("LOSS"));
        cluster.hear_all();
        cluster.running().iter().for_each(|coordinator| cluster.kill(coordinator));
        cluster.network.discard_stragglers();
        cluster.referee.set_lost(true);
        cluster.is_fenced.set(true);
        self.given = cluster.referee.last_ids();
        let number = dice.number(0..=u64::from(cluster.shape.hosts) - 1) as u8;
        let away = (cluster.shape.hosts > 1 && dice.percent(60)).then(|| (number, cluster.disk(number).snapshot()));
        let version = dice.any(&self.versions).filter(|_| dice.percent(50)).cloned();
        for (index, store) in cluster.stores().iter().enumerate() {
            store.replace(version.as_ref().map(|version| version[index].clone()).unwrap_or_default());
        }
        (away, self.backups[1..].iter().filter(|_| dice.percent(50)).cloned().collect())
    }

    async fn restore_with_slips(&mut self, away: Option<&(u8, Objects)>) {
        let cluster = &self.cluster.clone();
        let dice = cluster.dice();
        let present = Vec::from_iter((0..cluster.shape.hosts).filter(|&it| away.is_none_or(|(away, _)| *away != it)));
        for &number in &present {
            serve(cluster, &cluster.start(number));
        }
        sleep(NOTICE).await;
        if self.is_halted() {
            self.suffer_halt().await;
        }
        // None of these may get past the mirror that is away, or give anything up.
        let (before, from) = (cluster.archive.snapshot(), Some(store_of(self.backups[0].clone())));
        if away.is_some() {
            let restore = Command::Restore { from: from.clone(), last_ids: self.given.clone() };
            assert!(self.command(restore).await.is_err(), "PASSED OVER: a restore has not read a mirror");
            if dice.percent(20) {
                let _refused = (self.command(Command::Init).await, self.command(Command::NewArchive).await);
                let is_empty = |objects: &Objects| !objects.contains_key(stored::LABEL);
                assert!(!is_empty(&before) || is_empty(&cluster.archive.snapshot()), "PASSED OVER: a new ledger");
            }
        }
        let mut backup = self.backups[0].clone();
        for _ in 0..dice.number(1..=2) {
            cluster.stores().iter().map(|store| store.snapshot()).chain([backup.clone()]).for_each(|it| self.show(&it));
            let guess = |(queue, id): (&QueueName, BatchId)| (queue.clone(), id.saturating_sub(dice.number(0..=6)));
            let last_ids = if dice.percent(50) { self.given.clone() } else { self.given.iter().map(guess).collect() };
            self.restore(Some(backup), last_ids, away.is_some()).await;
            backup = dice.any(&self.backups).expect("there are backups").clone();
        }
        cluster.is_fenced.set(false);
        sleep(NOTICE).await;
    }

    /// The operator goes only as high as each refusal demands.
    async fn restore(&mut self, from: Option<Objects>, mut last_ids: LastIds, is_lost: bool) {
        let (cluster, from) = (&self.cluster.clone(), from.map(store_of));
        let restored = until(cluster, async || {
            let (from, guess) = (from.clone(), last_ids.clone());
            let command = match is_lost {
                true => Command::RestoreLost { from, last_ids: guess },
                false => Command::Restore { from, last_ids: guess },
            };
            let why = match command.run(cluster, Vec::new()).await.expect("nobody kills it") {
                Ok(restored) => return Ok(restored.expect("a restore has an end")),
                Err(error) => error.to_string(),
            };
            self.count("refusals");
            let demands = why.split("--last-id ").skip(1).filter_map(|flag| flag.trim().split_once('='));
            last_ids.extend(demands.filter_map(|(queue, id)| Some((queue, id.parse().ok()?))));
            Err(why)
        })
        .await;
        let skipped = restored.state.last_ids();
        assert!(skipped.covers(&self.shown), "ID FORGOTTEN: a restore skips {skipped}, and was shown {}", self.shown);
        // What a slip has hidden may be given again, until something shows it.
        cluster.referee.forget_ids_after(&skipped);
        cluster.bodies_kept_from.set(restored.state.epoch());
        self.skipped.get_or_insert(skipped);
    }

    fn is_halted(&self) -> bool {
        self.cluster.running().iter().any(|coordinator| coordinator.ledger.health().halt.is_some())
    }

    /// Shows the cluster a backup, or a coordinator's disk.
    async fn bring(&mut self, (number, objects): (Option<u8>, Objects)) {
        let cluster = &self.cluster.clone();
        self.show(&objects);
        if let Some(number) = number {
            self.count("late disks");
            cluster.disk(number).replace(objects);
            serve(cluster, &cluster.start(number));
        } else {
            self.count("late backups");
            let _halted = self.command(Command::AddAbandoned(store_of(objects))).await;
        }
        sleep(NOTICE).await;
        let last_ids = cluster.referee.head().expect("the ledger is restored").state.last_ids();
        assert!(last_ids.covers(&self.shown) || self.is_halted(), "NO HALT at {last_ids}, though shown {}", self.shown);
        if self.is_halted() {
            self.suffer_halt().await;
        }
    }

    /// Coordinators restart or fall silent, and the operator runs any command but a restore. Nothing of that may end the halt.
    async fn suffer_halt(&mut self) {
        let cluster = &self.cluster.clone();
        let dice = cluster.dice();
        self.count("halts");
        let (head, was_fenced) = (cluster.referee.last_ids(), cluster.is_fenced.replace(false));
        cluster.is_busy.set(true);
        for _ in 0..dice.number(1..=3) {
            let victim = dice.any(cluster.running()).expect("a coordinator runs");
            let (number, id) = (victim.number, victim.process.id);
            let gate = cluster.network.rule(|_| None);
            match dice.number(0..=3) {
                0 => victim.process.pause_until(&gate),
                1 => {
                    drop(cluster.network.rule(move |call| {
                        (call.from.id == id || call.to == Place::Mirror(number)).then_some(Fate::Fails)
                    }))
                }
                _ => {
                    self.count("restarts in a halt");
                    cluster.kill(&victim);
                }
            }
            sleep(dice.millis(1..=dice.one_of([100, 5000]))).await;
            cluster.network.heal();
            if cluster.coordinator(number).is_none() {
                serve(cluster, &cluster.start(number));
            }
            let mirrors = Command::Mirrors(cluster.shape.mirrors);
            let command = dice.one_of([Command::Mend, Command::Backup(Arc::default()), Command::Init, mirrors]);
            let _may_fail = self.command(command).await;
        }
        sleep(NOTICE).await;
        cluster.is_busy.set(false);
        cluster.is_fenced.set(was_fenced);
        assert!(cluster.referee.last_ids() == head && self.is_halted(), "HALT ENDED with no restore");
        assert!(self.command(Command::Verdict).await.is_err(), "WRONG STATUS: it succeeds in a halt");
    }

    async fn finish(&mut self) {
        let cluster = &self.cluster.clone();
        if self.is_halted() {
            self.restore(None, self.skipped.clone().expect("there has been a restore"), false).await;
        }
        cluster.referee.set_lost(false);
        cluster.is_busy.set(true);
        heal(cluster).await;
        until(cluster, async || try_serving(cluster).await).await;
        let skipped = self.skipped.clone().expect("there has been a restore");
        until(cluster, async || {
            let (head, term) = (cluster.referee.head().expect("it serves"), cluster.leaders().pop());
            for (coordinator, queue) in term.iter().flat_map(|leader| QUEUES.map(|queue| (leader, queue))) {
                let (user, term) = (crate::clients::User { cluster, coordinator }, coordinator.term());
                for _ in 0..head.state.batches(queue).count() {
                    user.prove(term.as_ref().ok_or("nobody leads")?, queue).await.map_err(|it| it.to_string())?;
                }
            }
            let mut due = self.proofs.iter().filter(|((queue, id), _)| *id <= skipped.get(queue));
            let lacking =
                due.find(|((queue, id), proof)| head.outcome(queue, *id) != Some(Outcome::Proof((*proof).clone())));
            lacking.map_or(Ok(()), |(id, _)| Err(format!("PROOF LOST: {id:?} has {:?}", head.outcome(&id.0, id.1))))
        })
        .await;
        until_whole(cluster).await;
        until(cluster, async || self.command(Command::Verdict).await.map_err(|it| it.to_string())).await;
    }
}
