//! One seeded run: rounds of faults, after each of which the cluster must become whole by itself.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tutti_store::Memory;

use crate::clients::revive;
use crate::cluster::{Cluster, Shape};
use crate::dice::Dice;
use crate::faults::{Fault, Faults, Turn};
use crate::operator::{self, Command, heal, until, until_whole};
use crate::referee::{QUEUES, Told};
use crate::stored::{self, Objects};
use crate::whole;

struct Story {
    cluster: Rc<Cluster>,
    faults: Faults,
    /// The archive at each time when it was whole, and its last entry then.
    whole_archives: Vec<(Objects, Rc<Told>)>,
    /// Each version of the backup, and its last entry.
    backups: Vec<(Objects, Rc<Told>)>,
}

pub async fn run(seed: u64) -> Rc<Cluster> {
    run_from(seed, 0).await
}

/// The same, but the faults begin only when the ledger has so many packs. The copies may go back to any time before that.
pub async fn run_from(seed: u64, packs: u64) -> Rc<Cluster> {
    let dice = Dice::new(seed);
    let (hosts, mirrors) =
        dice.one_of([(1, 1), (1, 1), (1, 1), (3, 1), (3, 3), (3, 3), (3, 3), (3, 3), (5, 3), (5, 5)]);
    let shape = Shape {
        hosts,
        mirrors,
        pack_entries: if packs > 0 { dice.one_of([2, 3]) } else { dice.one_of([2, 3, 4, 8, 8, 16, 32]) },
        latency_ms_max: dice.one_of([1, 3, 8]),
        has_mark_files: dice.percent(25),
    };
    let cluster = Cluster::new(dice, shape).await;
    if packs > 0 {
        // A pass over all those packs must fit into the time for a recovery.
        cluster.scrub.set(cluster.scrub.get() / 8);
    }
    cluster.has_cancels.set(cluster.dice().percent(50));
    let mut story = Story {
        faults: Faults::new(&cluster),
        cluster: cluster.clone(),
        whole_archives: Vec::new(),
        backups: Vec::new(),
    };
    story.faults.keep_version();
    revive(&cluster, 100);
    until_whole(&cluster).await;
    if packs > 0 {
        story.age(packs * shape.pack_entries).await;
    }
    for round in 0..cluster.dice().one_of([1, 2, 2, 3]) {
        if round > 0 && cluster.dice().percent(40) {
            story.lose_both_groups().await;
        } else if cluster.dice().percent(5) {
            story.restore_needlessly().await;
        } else {
            let turn =
                cluster.dice().one_of([Turn::Nobody, Turn::Archive, Turn::Archive, Turn::Mirrors, Turn::Mirrors]);
            story.suffer(turn).await;
        }
        story.recover().await;
    }
    cluster
}

impl Story {
    async fn age(&mut self, entries: u64) {
        let cluster = &self.cluster.clone();
        cluster.is_busy.set(true);
        while cluster.referee.head().is_none_or(|head| head.mark.position.slot < entries) {
            sleep(Duration::from_secs(2)).await;
            self.faults.keep_version();
        }
        heal(cluster).await;
        self.recover().await;
    }

    /// Each round has only some kinds of faults, so that each kind is at times met alone, and at times very often.
    async fn suffer(&mut self, turn: Turn) {
        let (cluster, dice) = (&self.cluster.clone(), self.cluster.dice());
        let mut kinds = Vec::from_iter(Fault::HARMLESS.into_iter().filter(|_| dice.percent(35)));
        kinds.push(Fault::Ambush);
        for _ in (0..dice.number(1..=3)).filter(|_| turn != Turn::Nobody) {
            kinds.push(dice.one_of([Fault::GoBack, dice.one_of(Fault::FORGETFUL), dice.one_of(Fault::FORGETFUL)]));
        }
        if turn == Turn::Archive {
            cluster.referee.expect_repairs();
        }
        cluster.trace(format_args!("ROUND in the turn of {turn:?}, with {kinds:?}"));
        cluster.is_busy.set(true);
        let (end, gap_ms_max) = (Instant::now() + dice.millis(1000..=4000), dice.one_of([150, 400, 800]));
        let backup = Arc::new(Memory::default());
        backup.replace(
            self.backups.last().filter(|_| dice.percent(50)).map(|(objects, _)| objects.clone()).unwrap_or_default(),
        );
        let mut backing_up = None;
        while Instant::now() < end {
            sleep(dice.millis(1..=gap_ms_max)).await;
            if dice.percent(70) {
                self.faults.strike(dice.any(kinds.iter().copied()).expect("there is a kind"), turn);
            }
            self.faults.keep_version();
            revive(cluster, 60);
            whole::check_bodies(cluster);
            self.check_halts();
            if backing_up.is_none() && dice.percent(5) {
                backing_up = Some(Command::Backup(backup.clone()).start(cluster, Vec::new()));
            }
            if dice.percent(50)
                && !cluster.archive.snapshot().contains_key(stored::LABEL)
                && cluster.commands().is_empty()
            {
                Command::NewArchive.start(cluster, Vec::new());
            }
        }
        heal(cluster).await;
        if let Some(backing_up) = backing_up
            && let Ok(Some(Ok(Some(end)))) = backing_up.await
        {
            self.backups.push((backup.snapshot(), end));
        }
    }

    /// A halt tells the operator that entries are lost. One group can cause one only by destroying an entry that no mirror has yet,
    /// and leaving a trace of that entry. Returns whether there is such a halt.
    fn check_halts(&self) -> bool {
        let halts =
            Vec::from_iter(self.cluster.running().iter().filter_map(|coordinator| coordinator.ledger.health().halt));
        for halt in &halts {
            let is_allowed = self.faults.has_damaged_last_copy.get() && halt.contains("is damaged in every copy");
            let names = |slot| halt.contains(&format!("no copy has a sound entry {slot}."));
            assert!(is_allowed || self.faults.lost_last_copies.borrow().iter().any(names), "NEEDLESS HALT: {halt}");
        }
        !halts.is_empty()
    }

    async fn recover(&mut self) {
        let cluster = &self.cluster.clone();
        let began = Instant::now();
        until(cluster, async || {
            operator::refill_archive(cluster).await?;
            if began.elapsed() > Duration::from_secs(5) && self.check_halts() {
                let head = cluster.referee.head();
                let restored = self.restore(None).await;
                assert!(
                    head.is_none_or(|head| restored.follows(&head)),
                    "LOST: a restore gave up what the mirrors held"
                );
            }
            operator::try_serving(cluster).await
        })
        .await;
        until_whole(cluster).await;
        self.whole_archives.push((cluster.archive.snapshot(), cluster.referee.head().expect("the cluster serves")));
    }

    /// Runs a restore until it succeeds.
    async fn restore(&self, from: Option<Arc<Memory>>) -> Rc<Told> {
        let cluster = &self.cluster;
        until(cluster, async || {
            let restore = Command::Restore { from: from.clone(), last_ids: cluster.referee.last_ids() };
            let restored = restore.run(cluster, Vec::new()).await.ok_or("the restore was killed")?;
            restored.map(|told| told.expect("a restore has an end")).map_err(|error| format!("no restore: {error}"))
        })
        .await
    }

    /// Nothing is lost, and the leader serves until the restore's labels stop it. So the restore must keep everything.
    async fn restore_needlessly(&self) {
        let (cluster, dice) = (&self.cluster, self.cluster.dice());
        cluster.trace(format_args!("ROUND with a restore beside a leader"));
        cluster.is_busy.set(true);
        sleep(dice.millis(100..=1000)).await;
        let (head, last_ids) = (cluster.referee.head().expect("the cluster serves"), cluster.referee.last_ids());
        let last_ids = last_ids.iter().map(|(queue, id)| (queue, id + 5)).collect();
        let restored = match (Command::Restore { from: None, last_ids }).run(cluster, Vec::new()).await {
            Some(Ok(Some(restored))) => restored,
            _ => {
                cluster.is_busy.set(false);
                self.restore(None).await
            }
        };
        let last = cluster.referee.head_at(head.restored());
        assert!(
            restored.follows(&last),
            "LOST: the restore at {} gave up {}, which every copy held",
            restored.mark,
            last.mark
        );
        heal(cluster).await;
    }

    async fn lose_both_groups(&mut self) {
        let (cluster, dice) = (&self.cluster.clone(), self.cluster.dice());
        cluster.trace(format_args!("ROUND with a loss of both groups"));
        cluster.is_busy.set(true);
        let mut late_backup = None;
        for _ in 0..dice.number(1..=3) {
            sleep(dice.millis(100..=700)).await;
            self.faults.keep_version();
            let backup = Arc::new(Memory::default());
            if dice.percent(60)
                && let Some(Ok(Some(end))) = Command::Backup(backup.clone()).run(cluster, Vec::new()).await
            {
                self.backups.push((backup.snapshot(), end.clone()));
                late_backup = Some((backup, end));
            }
        }
        self.faults.strike(Fault::Ambush, Turn::Nobody);
        sleep(dice.millis(1..=300)).await;
        let mut destroyed = cluster.archive.snapshot();
        let (from, least) = self.lose();
        let left = Vec::from_iter(cluster.stores().iter().chain(&from).map(|store| store.snapshot()));
        let is_left =
            |name: &str| left.iter().any(|it| it.get(name).and_then(|it| stored::hashes_in_pack(it)).is_some());
        destroyed.retain(|name, _| name.ends_with(".entries") && !is_left(name));

        // The first restore meets faults, and coordinators may bid once it has labelled the archive.
        let (before, last_ids) = (stored::restore_in_label(&cluster.archive.snapshot()), cluster.referee.last_ids());
        let is_stopped = dice.percent(30);
        revive(cluster, if is_stopped { 0 } else { 100 });
        sleep(dice.millis(1..=500)).await;
        let stopped = Vec::from_iter((0..cluster.shape.hosts).filter(|_| is_stopped));
        let first = Command::Restore { from: from.clone(), last_ids }.start(cluster, stopped);
        while !first.is_finished() {
            if dice.percent(15) {
                self.faults.strike(dice.one_of([Fault::Ambush, Fault::BadCalls, Fault::Partition]), Turn::Nobody);
            }
            if dice.percent(3) {
                cluster.commands().iter().for_each(|command| command.death.open());
            }
            sleep(dice.millis(1..=300)).await;
        }
        let restored = first.await.expect("the restore does not panic").and_then(Result::ok).flatten();
        revive(cluster, 100);
        if restored.is_none()
            && stored::restore_in_label(&cluster.archive.snapshot()) > before.max(Some(least.restored()))
        {
            cluster.is_fenced.set(false);
            self.faults.strike(Fault::Repair, Turn::Nobody);
            sleep(dice.millis(1..=1500)).await;
        }
        let restored = match restored {
            Some(restored) => restored,
            None => {
                cluster.running().iter().filter(|it| cluster.is_twin(it)).for_each(|sleeper| cluster.kill(sleeper));
                heal(cluster).await;
                self.restore(from).await
            }
        };
        let is_kept =
            restored.follows(&least) || restored.parent.as_ref().is_some_and(|it| it.restored() > least.restored());
        assert!(is_kept, "LOST: the restore at {} gave up {}, which a copy held", restored.mark, least.mark);
        operator::put_packs_back(cluster, destroyed);
        cluster.bodies_kept_from.set(restored.state.epoch());
        cluster.referee.set_lost(false);
        cluster.is_fenced.set(false);
        cluster.is_busy.set(true);
        heal(cluster).await;
        if let Some((backup, end)) = late_backup {
            self.recover().await;
            self.add_late_backup(backup, &end).await;
        }
    }

    /// Puts both groups back. Returns a backup for the restore, and an entry that the restore must keep.
    fn lose(&self) -> (Option<Arc<Memory>>, Rc<Told>) {
        let (cluster, dice) = (&self.cluster, self.cluster.dice());
        cluster.trace(format_args!("LOSS"));
        cluster.referee.set_lost(true);
        cluster.is_fenced.set(true);
        cluster.is_busy.set(false);
        cluster.network.discard_stragglers();
        for coordinator in cluster.running() {
            // A leader's memory snapshot may wake after the restore. Its disk is no mirror any more.
            if coordinator.term().is_some() && dice.percent(50) {
                coordinator.may_bid.set(false);
                coordinator.process.pause_until(&cluster.network.rule(|_| None));
            } else {
                cluster.kill(&coordinator);
            }
        }
        cluster.network.mirrors.lock().clear();
        let versions = self.faults.versions.borrow();
        for (number, disk) in cluster.disks.borrow_mut().iter_mut().enumerate() {
            *disk = Arc::default();
            dice.any(versions.iter()).filter(|_| dice.percent(60)).inspect(|it| disk.replace(it[number + 1].clone()));
        }
        let (archive, end) = dice.any(&self.whole_archives).expect("a round has ended").clone();
        let Some((objects, backup_end)) = dice.any(&self.backups).filter(|_| dice.percent(40)).cloned() else {
            cluster.archive.replace(archive);
            return (None, end.parent.clone().expect("a leader has written"));
        };
        cluster.archive.replace(if dice.percent(50) { archive } else { Objects::new() });
        let backup = Arc::new(Memory::default());
        backup.replace(objects);
        (Some(backup), backup_end)
    }

    /// Each lost id must get the proof that the backup has for it.
    async fn add_late_backup(&self, backup: Arc<Memory>, end: &Told) {
        let cluster = &self.cluster;
        until(cluster, async || {
            let added = Command::AddAbandoned(backup.clone()).run(cluster, Vec::new()).await.ok_or("it was killed")?;
            added.map_err(|error| format!("a late backup is refused: {error}"))
        })
        .await;
        let ids =
            QUEUES.iter().flat_map(|queue| (1..=end.state.progress(queue).last_published).map(move |id| (queue, id)));
        let proven = Vec::from_iter(ids.filter(|(queue, id)| end.outcome(queue, *id).is_some_and(|it| it.is_proof())));
        until(cluster, async || {
            let head = cluster.referee.head().expect("the cluster serves");
            let lost = proven.iter().find(|(queue, id)| head.outcome(queue, *id).is_some_and(|it| it.is_lost()));
            lost.map_or(Ok(()), |lost| {
                Err(format!("{lost:?} stays lost, though the backup at {} has its proof", end.mark))
            })
        })
        .await;
    }
}
