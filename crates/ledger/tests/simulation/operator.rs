//! What an operator does: the commands, and the wait until the cluster is well again.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tutti_ledger::admin::{self, Waiting, Wishes};
use tutti_ledger::{Copies, Error, Result, View};
use tutti_records::{LastIds, LedgerId};
use tutti_store::{Memory, Store};

use crate::clients::{self, User};
use crate::cluster::Cluster;
use crate::referee::{QUEUES, Told};
use crate::stored::{self, LABEL, LOG, Objects};
use crate::whole;

/// How long a cluster may take to be well, once nothing fails. A call may hang for a minute before it is given up.
const RECOVERY_MAX: Duration = Duration::from_secs(150);
/// A shorter label has more damage than one bad bit.
const LABEL_BYTES_MIN: usize = 36;
/// The Unix time at a run's start, in milliseconds.
const START_MS: u64 = 1_000_000;

#[derive(Clone)]
pub enum Command {
    Repair,
    Mirrors(u8),
    /// With `--lost`, which makes the mirrors forget.
    MirrorsLost(u8),
    Init,
    NewArchive,
    Status,
    /// `status`, which fails as the command does.
    Verdict,
    Mend,
    Backup(Arc<Memory>),
    AddAbandoned(Arc<Memory>),
    Restore {
        from: Option<Arc<Memory>>,
        last_ids: LastIds,
    },
    /// With `--lost`.
    RestoreLost {
        from: Option<Arc<Memory>>,
        last_ids: LastIds,
    },
}

impl Command {
    /// Starts the command. It reaches the `stopped` coordinators by their disks. The result is `None` if it is killed, and
    /// holds the entry at which a backup or a restore ends.
    pub fn start(self, cluster: &Rc<Cluster>, stopped: Vec<u8>) -> JoinHandle<Option<Result<Option<Rc<Told>>>>> {
        let (shared, process) = (cluster.clone(), cluster.command());
        if matches!(self, Command::Repair) {
            cluster.referee.expect_repairs();
        }
        cluster.trace(format_args!("p{} is the command {}", process.id, self.name()));
        cluster.spawn(&process.clone(), async move {
            let copies = shared.copies(&process, stopped).await;
            let result = self.carry_out(&shared, &copies, |backup| shared.backup_store(&process, backup)).await;
            shared.trace(format_args!("p{} ends with {:?}", process.id, result.as_ref().err()));
            process.death.open();
            result
        })
    }

    pub async fn run(self, cluster: &Rc<Cluster>, stopped: Vec<u8>) -> Option<Result<Option<Rc<Told>>>> {
        self.start(cluster, stopped).await.expect("the command does not panic")
    }

    fn name(&self) -> String {
        match self {
            Command::Repair => "repair".into(),
            Command::Mirrors(count) => format!("mirrors {count}"),
            Command::MirrorsLost(count) => format!("mirrors {count} --lost"),
            Command::NewArchive => "init --new-archive".into(),
            Command::Init => "init".into(),
            Command::RestoreLost { last_ids, .. } => format!("restore --lost {last_ids}"),
            Command::Status | Command::Verdict => "status".into(),
            Command::Mend => "mend".into(),
            Command::Backup(_) => "backup".into(),
            Command::AddAbandoned(_) => "restore --from".into(),
            Command::Restore { from, last_ids } => format!("restore {last_ids}, with a backup: {}", from.is_some()),
        }
    }

    async fn carry_out(
        self,
        cluster: &Cluster,
        copies: &Copies,
        reach: impl Fn(&Arc<Memory>) -> Arc<dyn Store>,
    ) -> Result<Option<Rc<Told>>> {
        let is_lost = matches!(self, Command::RestoreLost { .. });
        let view = match self {
            Command::Init => {
                admin::init(copies, LedgerId { made_ms: 2, random: 2 }, cluster.shape.mirrors, None).await.map(|_| None)
            }
            Command::Verdict => admin::audit(copies).await.and_then(|status| {
                let problem = status.problem.or(status.copies.into_iter().find_map(|copy| copy.problem));
                problem.map_or(Ok(None), |why| Err(Error::Refused(why)))
            }),
            Command::Repair => admin::repair(copies).await.map(|_| None),
            Command::Mirrors(count) => admin::set_mirrors(copies, count).await.map(|()| None),
            Command::MirrorsLost(count) => {
                admin::set_mirrors(&copies.clone().with_lost_mirrors(), count).await.map(|()| None)
            }
            Command::NewArchive => admin::new_archive(copies).await.map(|_| None),
            Command::Status => admin::audit(copies).await.map(|status| status.view),
            Command::Mend => admin::mend(copies).await.map(|()| None),
            Command::Backup(out) => admin::backup(copies, reach(&out)).await.map(Some),
            Command::AddAbandoned(from) => admin::add_abandoned(copies, vec![reach(&from)]).await.map(|_| None),
            Command::Restore { from, last_ids } | Command::RestoreLost { from, last_ids } => {
                let copies = if is_lost { copies.clone().with_lost_mirrors() } else { copies.clone() };
                let waiting = Some(if cluster.has_cancels.get() { Waiting::Lose } else { Waiting::Prove });
                let wishes =
                    Wishes { last_ids, waiting, now_ms: START_MS + cluster.network.now_ms(), ..Wishes::default() };
                let from = Vec::from_iter(from.iter().map(reach));
                restore(cluster, copies, from, wishes).await.map(Some)
            }
        };
        Ok(view?.map(|view| cluster.referee.hear(&view)))
    }
}

/// Runs a restore, and answers the questions that it asks.
async fn restore(cluster: &Cluster, mut copies: Copies, from: Vec<Arc<dyn Store>>, mut wishes: Wishes) -> Result<View> {
    let mut has_given_up = false;
    loop {
        let run = async { admin::plan_restore(&copies, from.clone(), wishes.clone()).await?.carry_out().await };
        match run.await.map_err(|error| (error.to_string(), error)) {
            // This operator never knows whether a client had its answer.
            Err((why, _)) if why.contains("otherwise give it up") => {
                wishes.at = why.rsplit("--at ").next().map(Into::into)
            }
            // With no fault under way, every mirror answers, and what a disk cannot read is gone for good.
            Err((why, _)) if why.contains("to read") && cluster.network.is_calm() && !has_given_up => {
                (copies, has_given_up) = (copies.with_lost_mirrors(), true)
            }
            result => return result.map_err(|(_, error)| error),
        }
    }
}

/// Ends every fault, lets the calls and commands that are under way end, and starts each coordinator that is down.
pub async fn heal(cluster: &Rc<Cluster>) {
    cluster.trace(format_args!("the faults end"));
    cluster.network.heal();
    clients::revive(cluster, 100);
    // What has been held up gets its chance to do harm.
    sleep(cluster.dice().millis(50..=400)).await;
    cluster.is_busy.set(false);
    cluster.running().iter().filter(|it| cluster.is_twin(it)).for_each(|twin| cluster.kill(twin));
    until(cluster, async || {
        let is_over = cluster.commands().is_empty() && !cluster.network.has_stragglers();
        if is_over { Ok(()) } else { Err("a command or a call never ends".into()) }
    })
    .await;
}

/// Waits until `is_well` has no complaint.
pub async fn until<T>(cluster: &Cluster, mut is_well: impl AsyncFnMut() -> Result<T, String>) -> T {
    let began = Instant::now();
    loop {
        let complaint = match is_well().await {
            Ok(result) => return result,
            Err(complaint) => complaint,
        };
        if began.elapsed() > RECOVERY_MAX {
            let healths = cluster.running().into_iter().map(|coordinator| {
                let health = coordinator.ledger.health();
                format!("\n  c{} at {:?}: {:?} {:?}", health.number, health.confirmed, health.trouble, health.warnings)
            });
            panic!("NO RECOVERY: {complaint}{}", String::from_iter(healths));
        }
        sleep(Duration::from_millis(100) + began.elapsed() / 5).await;
    }
}

/// Runs the command that an archive waits for, if it has no label, or has neither a sound label nor a sound entry.
pub async fn refill_archive(cluster: &Rc<Cluster>) -> Result<(), String> {
    let objects = cluster.archive.snapshot();
    let has_entry =
        objects.iter().any(|(name, object)| name.starts_with(LOG) && stored::entry_in_slot(object).is_some());
    let is_unreadable = |label: &Bytes| label.len() < LABEL_BYTES_MIN;
    if objects.get(LABEL).is_none_or(|label| is_unreadable(label) && !has_entry) {
        Command::NewArchive
            .run(cluster, Vec::new())
            .await
            .transpose()
            .map_err(|error| format!("--new-archive: {error}"))?;
    }
    Ok(())
}

/// A restore goes on past a pack of which only the index is left. The cure is to put a backup's file into the archive.
pub fn put_packs_back(cluster: &Cluster, destroyed: Objects) {
    let mut objects = cluster.archive.snapshot();
    for (name, entries) in destroyed {
        let indexed = objects.get(&name.replace(".entries", ".index")).and_then(|it| stored::hashes_in_index(it));
        if indexed.is_some() && indexed == stored::hashes_in_pack(&entries) {
            objects.entry(name).or_insert(entries);
        }
    }
    cluster.archive.replace(objects);
}

/// Why the cluster does not serve: a leader must save a batch, and each coordinator that counts must then answer fresh.
pub async fn try_serving(cluster: &Rc<Cluster>) -> Result<(), String> {
    clients::revive(cluster, 100);
    let leader = cluster.leaders().pop().ok_or("nobody leads")?;
    let (user, term) = (User { cluster, coordinator: &leader }, leader.term().ok_or("nobody leads")?);
    let reply =
        user.send(&term, user.new_batch(QUEUES[1])).await.map_err(|error| format!("no batch is saved: {error}"))?;
    reply.accepted().map_err(|refusal| format!("a batch is refused: {refusal}"))?;
    let state = term.view().state().clone();
    for (queue, _, _) in state.waiting().filter(|(.., body)| body.upload.epoch < cluster.bodies_kept_from.get()) {
        for _ in 0..2 * state.batches(queue).count() {
            user.prove(&term, queue).await.map_err(|error| format!("no outcome is published: {error}"))?;
        }
    }
    for coordinator in cluster.running().iter().filter(|coordinator| coordinator.number < state.mirrors()) {
        let read = User { cluster, coordinator }.read_fresh(8).await;
        read.map_err(|error| format!("c{} does not answer: {error}", coordinator.number))?;
    }
    Ok(())
}

/// Waits until every copy has all that the others have, and nothing is under way. Either group may forget after that.
pub async fn until_whole(cluster: &Rc<Cluster>) {
    until(cluster, async || {
        whole::check_bodies(cluster);
        whole::lack(cluster)?;
        let head = cluster.referee.head().map(|head| head.mark);
        sleep(Duration::from_millis(150)).await;
        let leaders = cluster.leaders().len();
        whole::lack(cluster)?;
        let is_at_rest = leaders == 1 && head == cluster.referee.head().map(|head| head.mark);
        if is_at_rest { Ok(()) } else { Err(format!("the log does not come to rest, and {leaders} lead")) }
    })
    .await;
    cluster.trace(format_args!("every copy is whole"));
}
