//! A coordinator's process. It makes the daemon's calls to the real ledger, and as leader proves each batch itself.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tutti_ledger::{Batch, BatchId, Change, DEFAULT_QUEUE as QUEUE, Error, Ledger, Seed, Term, WithoutArchive};

use super::copies::{self, Outcome, Verdict};
use super::referee::require;
use super::site::{Kind, Site};
use crate::store::{Life, SharedDisk};
use crate::{Defect, model};

const PROGRESS_PERIOD: Duration = Duration::from_millis(250);
const RECHECK_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Dropping it kills it.
pub struct Process {
    ledger: Ledger,
    role: Rc<RefCell<Role>>,
    life: Life,
    _tasks: JoinSet<()>,
}

#[derive(Clone)]
enum Role {
    Starting,
    Standby,
    Leader(Term, Instant),
}

impl Drop for Process {
    fn drop(&mut self) {
        self.life.end();
    }
}

/// A coordinator that believes that it leads.
pub struct Leader {
    pub machine: usize,
    pub ledger: Ledger,
    pub term: Term,
    pub since: Instant,
}

impl Site {
    pub fn start_coordinators(self: &Rc<Self>) {
        (0..self.coordinators).for_each(|machine| self.start(machine, &self.disk));
    }

    pub fn stop_coordinators(&self) {
        (0..self.machines.len()).for_each(|machine| self.stop(machine));
    }

    /// Starts a coordinator, unless the machine has one.
    pub fn start(self: &Rc<Self>, machine: usize, disk: &SharedDisk) {
        if self.machines[machine].process.borrow().is_some() || self.needs_restore.get() {
            return;
        }
        self.trace(|| format!("coordinator {machine} starts"));
        let life = Life::default();
        let ledger = self.open_store(machine, disk, &life).awaiting_declaration();
        let ledger = match self.kind {
            Kind::Lone => ledger,
            Kind::Replicated => ledger.awaiting_restore(),
            Kind::ServingOn => ledger.awaiting_restore().when_without_archive(WithoutArchive::Serve),
        };
        let ledger = ledger.with_archive(self.open_archive(machine, &life));
        let (role, mut tasks) = (Rc::new(RefCell::new(Role::Starting)), JoinSet::new());
        tasks.spawn_local(self.clone().coordinate(machine, ledger.clone(), role.clone()));
        self.machines[machine].process.replace(Some(Process { ledger, role, life, _tasks: tasks }));
    }

    pub fn stop(&self, machine: usize) {
        if self.machines[machine].process.take().is_some() {
            self.trace(|| format!("coordinator {machine} stops"));
        }
    }

    /// The coordinators that answer clients.
    pub fn serving(&self) -> Vec<(usize, Ledger)> {
        let up = self.roles().filter(|(.., role)| !matches!(role, Role::Starting));
        up.map(|(machine, ledger, _)| (machine, ledger)).collect()
    }

    pub fn leaders(&self) -> Vec<Leader> {
        let as_leader = |(machine, ledger, role)| match role {
            Role::Leader(term, since) => Some(Leader { machine, ledger, term, since }),
            Role::Starting | Role::Standby => None,
        };
        self.roles().filter_map(as_leader).collect()
    }

    /// What each coordinator that runs finds wrong.
    pub async fn complaints(&self) -> String {
        let mut complaints = Vec::new();
        for (_, ledger, _) in Vec::from_iter(self.roles()) {
            complaints.push((ledger.all_progress().await.err(), ledger.archive_problem()));
        }
        format!("{complaints:?}")
    }

    fn roles(&self) -> impl Iterator<Item = (usize, Ledger, Role)> {
        self.machines.iter().enumerate().filter_map(|(index, machine)| {
            machine.process.borrow().as_ref().map(|it| (index, it.ledger.clone(), it.role.borrow().clone()))
        })
    }

    async fn coordinate(self: Rc<Self>, machine: usize, ledger: Ledger, role: Rc<RefCell<Role>>) {
        while ledger.bind(model::KEY).await.is_err() {
            sleep(PROGRESS_PERIOD).await;
        }
        let watch_progress = async {
            loop {
                sleep(PROGRESS_PERIOD).await;
                if ledger.all_progress().await.is_err() {
                    _ = ledger.bind(model::KEY).await;
                }
            }
        };
        let watch_archive = async {
            loop {
                _ = ledger.recheck_archive().await;
                sleep(RECHECK_PERIOD).await;
            }
        };
        let campaign = async {
            loop {
                role.replace(Role::Standby);
                let term = ledger.campaign(&machine.to_string(), "nowhere").await;
                if term.claim_epoch().await.is_ok() {
                    self.trace(|| format!("coordinator {machine} leads, in epoch {}", term.epoch()));
                    role.replace(Role::Leader(term.clone(), Instant::now()));
                    tokio::select! {
                        biased;
                        () = term.lost() => self.trace(|| format!("coordinator {machine} is deposed")),
                        () = self.lead(&ledger, &term) => {}
                    }
                }
            }
        };
        tokio::join!(biased; watch_progress, watch_archive, campaign, ledger.clone().keep_pruned_outcomes());
    }

    async fn lead(&self, ledger: &Ledger, term: &Term) {
        let (mut changes, mut waiting) = (term.take_changes(), BTreeMap::new());
        loop {
            while waiting.is_empty() || !changes.is_empty() {
                match changes.recv().await {
                    Some(Change::Saved { id, batch, .. }) => _ = waiting.insert(id, (batch, batch.is_cancelled())),
                    Some(Change::Cancelled { id, .. }) => _ = waiting.entry(id).and_modify(|batch| batch.1 = true),
                    Some(Change::Published { last_published, .. }) => {
                        waiting.retain(|&id, _| id > last_published);
                        _ = term.prune(QUEUE, last_published - 1).await;
                    }
                    Some(Change::Queue { .. }) => {}
                    None => return,
                }
            }
            let (&id, (batch, is_cancelled)) = waiting.first_key_value().expect("the loop above waits for one");
            let published = async {
                let outcome = match is_cancelled {
                    true => failure(ledger, id, batch).await?,
                    false => self.prove(ledger, term, id, batch).await?,
                };
                self.referee.borrow_mut().published.insert(batch.job);
                term.publish(QUEUE, id, outcome.clone(), copies::is_proof(&outcome), false).await.map(|()| outcome)
            };
            let published = published.await;
            self.trace(|| format!("the leader publishes id {id}: {published:?}"));
            if published.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn prove(&self, ledger: &Ledger, term: &Term, id: BatchId, batch: &Batch) -> Result<Bytes, Error> {
        let seed = match self.run.defect {
            Some(Defect::ZerosForMissingSeed) => batch.seed.unwrap_or(Seed::insecure([0; 32])),
            _ => term.seed_of(QUEUE, id, batch).await?,
        };
        let body = ledger.body(QUEUE, id).await?.ok_or(Error::Deposed)?;
        // The store may have gone back, and have another batch under this id by now.
        if tutti_ledger::digest(&body) != batch.digest {
            return Err(Error::Deposed);
        }
        self.judge(|referee| {
            let is_its_own = body == copies::body(referee.uploads[batch.job as usize]);
            require(is_its_own, "P2", || format!("id {id} is proven from another batch's body"))
        });
        self.pause(&[self.proof_ms_max]).await;
        let verdict = match seed.expose() {
            _ if seed == copies::seed(batch.job) => Verdict::Proof,
            bytes if bytes.is_ascii() => Verdict::ProofWithKnownSeed,
            _ => Verdict::ProofWithNewSeed,
        };
        Ok(Outcome { job: batch.job, verdict }.tag().into())
    }
}

/// The outcome of a batch that is cancelled.
async fn failure(ledger: &Ledger, id: BatchId, batch: &Batch) -> Result<Bytes, Error> {
    let is_in_doubt = ledger.batch(QUEUE, id).await?.ok_or(Error::Deposed)?.is_in_doubt();
    if is_in_doubt && (batch.seed.is_none() || ledger.fails_for_its_body(QUEUE, id).await?) {
        return Ok(copies::lost(id));
    }
    Ok(Outcome { job: batch.job, verdict: if is_in_doubt { Verdict::InDoubt } else { Verdict::Cancelled } }
        .tag()
        .into())
}
