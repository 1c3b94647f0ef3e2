//! The state that a coordinator has whether or not it leads, and the loop in which it stands for election.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tracing::{info, warn};
use tutti_ledger::{Error, Ledger, Term, View};
use tutti_net::Connector;
use tutti_net::credentials::Tokens;
use tutti_protocol::{KeySetId, LedgerId};
use tutti_records::{BatchId, QueueName, QueueRecord, Refusal, Request, State};

use crate::credentials::Credentials;
use crate::disk::DiskGauge;
use crate::followers::Followers;
use crate::handover::{Handovers, STAND_BY_TIME};
use crate::head_starts::HeadStarts;
use crate::keyring::Keyring;
use crate::leader::{Leader, ReadAhead, TermContext};
use crate::leader_contact::LeaderContact;
use crate::ledger_contact::LedgerContact;
use crate::limits::{Scrapes, Turns};
use crate::linked_workers::LinkedWorkers;
use crate::members::MemberWatch;
use crate::metrics::Metrics;
use crate::options::Options;
use crate::partials::Partials;
use crate::restart::Restarts;
use crate::roster::{CoordinatorRecord, OtherCoordinator};
use crate::takeover::Takeover;
use crate::upload::Uploads;
use crate::watchdog::Watchdog;

/// How long a coordinator that could not begin its term waits before it stands again, so that another can win.
const YIELD_TIME: Duration = Duration::from_millis(500);

pub(crate) struct Node {
    pub context: Arc<TermContext>,
    pub options: Options,
    pub connector: Connector,
    pub credentials: Credentials,
    /// The list of tokens, as it was last read.
    pub tokens: watch::Sender<Tokens>,
    pub workers: LinkedWorkers,
    pub uploads: Uploads,
    /// For clients' reads of outcomes. Each may read the mirror's disk, so a crowd of them would hold up its writes.
    pub reads: Turns,
    pub followers: Followers,
    pub scrapes: Scrapes,
    /// Those of callers with no token for the whole fleet.
    pub public_scrapes: Scrapes,
    /// Becomes true once this coordinator is fit to answer for the cluster.
    pub started: watch::Sender<bool>,
    /// This coordinator's own term, while it has one.
    pub leadership: watch::Sender<Option<Arc<Leader>>>,
    pub members: MemberWatch,

    // The rest is what `ledger_watch` last saw.
    pub contact: LedgerContact,
    pub leader_contact: LeaderContact,
    /// Which ledger this coordinator keeps, once it has read a label.
    pub ledger_id: watch::Sender<Option<LedgerId>>,
    /// Every queue, and the removed ones too.
    pub queues: watch::Sender<Vec<QueueRecord>>,
    /// Whether any of those has real keys in service.
    pub has_real_keys: AtomicBool,
}

/// A node has all that it shares with its terms, such as its name and its ledger.
impl Deref for Node {
    type Target = TermContext;

    fn deref(&self) -> &TermContext {
        &self.context
    }
}

impl Node {
    #[expect(
        clippy::too_many_arguments,
        reason = "these parts are made first, since the mirror serves before the node"
    )]
    pub fn new(
        options: Options,
        credentials: Credentials,
        connector: Connector,
        keyring: Arc<Keyring>,
        ledger: Ledger,
        disk: Arc<DiskGauge>,
        members: MemberWatch,
        partials: Arc<Partials>,
    ) -> anyhow::Result<Self> {
        let config = options.scheduling()?;
        let context = Arc::new(TermContext {
            name: options.name(),
            config_checksum: config.checksum(),
            config,
            restarts: Restarts::inherited(),
            watchdog: Watchdog::default(),
            keyring,
            ledger,
            metrics: Metrics::new(),
            read_ahead: ReadAhead::new(),
            head_starts: HeadStarts::new(partials.clone()),
            partials,
            disk,
            clocks: Default::default(),
            forwarded: Arc::default(),
        });
        let forwarded = context.forwarded.clone();
        context.ledger.on_relayed(move |parcel| {
            forwarded.lock().add(parcel);
            tracing::debug!(bytes = parcel.len(), "was forwarded replies");
        });
        Ok(Node {
            context,
            connector,
            credentials,
            tokens: watch::Sender::new(Tokens::load(&options.credentials)?),
            workers: LinkedWorkers::new(&options.data_dir),
            uploads: Uploads::new(&options),
            reads: Turns::new(),
            followers: Followers::default(),
            scrapes: Scrapes::default(),
            public_scrapes: Scrapes::default(),
            started: watch::Sender::default(),
            leadership: watch::Sender::default(),
            members,
            leader_contact: LeaderContact::default(),
            contact: LedgerContact::default(),
            ledger_id: watch::Sender::default(),
            queues: watch::Sender::default(),
            has_real_keys: AtomicBool::default(),
            options,
        })
    }

    pub fn has_started(&self) -> bool {
        *self.started.borrow()
    }

    /// The leader, if this coordinator thinks that it is. Only the ledger knows for sure.
    pub fn leader(&self) -> Option<Arc<Leader>> {
        self.leadership.borrow().clone()
    }

    /// The latest view that is known to be confirmed. It asks nobody, so it may be behind.
    pub fn confirmed(&self) -> Result<View, Error> {
        let health = self.ledger.health();
        if let Some(halt) = health.halt {
            return Err(Error::Halted(halt));
        }
        let unknown = || Error::Unavailable(health.trouble.unwrap_or_else(|| "it has had no leader yet".into()));
        self.ledger.confirmed().borrow().clone().ok_or_else(unknown)
    }

    /// Returns once the confirmed view meets a condition.
    pub async fn until_confirmed(&self, condition: impl Fn(&State) -> bool) {
        let is_met = |view: &Option<View>| view.as_ref().is_some_and(|view| condition(view.state()));
        if self.ledger.confirmed().wait_for(is_met).await.is_err() {
            std::future::pending().await // The ledger is closed, and the process is about to end.
        }
    }

    /// Returns once the confirmed view has an outcome of the queue after this id.
    pub async fn until_outcome_after(&self, queue: &QueueName, id: BatchId) {
        self.followers.until_outcome_after(&self.ledger, queue, id).await;
    }

    /// Why this coordinator serves no batches until it is given other flags.
    pub fn why_unfit(&self) -> Option<String> {
        self.why_other_cluster()
            .or_else(|| crate::real_keys::why_unfit(&self.options, self.has_real_keys.load(Relaxed)))
    }

    /// A new ledger may have been tied to other keys since this coordinator started.
    fn why_other_cluster(&self) -> Option<String> {
        let other = self.keyring.other_binding(self.ledger.confirmed().borrow().as_ref()?.state())?;
        Some(Refusal::OtherKey(other).to_string())
    }

    /// Why this coordinator could neither save a batch as the leader nor pass one on as a standby, apart from the ledger.
    pub fn why_out_of_service(&self) -> Option<String> {
        self.leader_contact.why_broken().or_else(|| self.why_unfit())
    }

    pub fn other_coordinators(&self) -> Vec<OtherCoordinator> {
        OtherCoordinator::all(&self.ledger.health()).collect()
    }

    /// Stands for election, leads until its term ends, and stands again.
    ///
    /// It returns only after a term in which this process found that it cannot be trusted, and must restart.
    pub async fn campaign(self: Arc<Self>) {
        let node = self.clone();
        let dial = move || {
            let node = node.clone();
            async move { node.leader_contact.keep_dialling(&node.connector).await }
        };
        tokio::spawn(tutti_net::keep_running("dials the leader", dial));
        let mut handovers = Handovers::default();
        let mut takeover = Takeover::new(self.config.workers_min, self.config.workers_expected);
        loop {
            takeover.until_due(&self.ledger, &self.workers).await;
            if let Some(why) = self.why_other_cluster() {
                warn!("cannot lead: {why}");
                tokio::time::sleep(STAND_BY_TIME).await;
                continue;
            }
            info!("bidding to lead");
            let open_uploads = Vec::from_iter(self.partials.open().iter().map(|label| label.upload));
            let term = match self.ledger.bid_carrying(&open_uploads).await {
                Ok(term) => term,
                Err(error) => {
                    info!("the bid to lead has failed: {error}");
                    continue;
                }
            };
            let leader = match self.begin_to_lead(&term).await {
                Ok(leader) => leader,
                Err(error) => {
                    warn!("cannot begin to lead: {error:#}");
                    term.resign().await;
                    tokio::time::sleep(YIELD_TIME).await;
                    continue;
                }
            };
            info!(epoch = leader.term.epoch(), "leading");
            self.metrics.terms.inc();
            self.leadership.send_replace(Some(leader.clone()));
            let mut run = std::pin::pin!(leader.run());
            let gives_way = tokio::select! {
                biased;
                () = &mut run => false,
                () = self.wait_for_handover(&leader, &mut handovers) => true,
            };
            if gives_way {
                warn!("giving the seat up, since it cannot open the keys of a batch that the workers could prove");
                tokio::spawn(async move { term.resign().await });
                run.await;
            }
            self.leadership.send_replace(None);
            warn!(epoch = leader.term.epoch(), "no longer leading");
            if leader.has_stepped_aside() {
                leader.term.resign().await; // The others must hear of it before the restart.
                return tokio::time::sleep(self.restarts.pause()).await;
            }
            if gives_way {
                tokio::time::sleep(STAND_BY_TIME).await;
            }
        }
    }

    async fn begin_to_lead(&self, term: &Term) -> anyhow::Result<Arc<Leader>> {
        // A request that changes nothing would still wait for a fresh check.
        let key = self.keyring.first_key_digest();
        if term.view().state().binding() != Some(key) {
            term.submit(Request::Bind(key)).await?.changed()?;
        }
        // No worker that was revoked before this term may get an order in it.
        self.reconcile_revocations(term).await?;
        Leader::begin(self.context.clone(), term.clone()).await
    }

    /// Resolves once the leader has refused a batch for lack of keys that a standby has open.
    async fn wait_for_handover(&self, leader: &Leader, handovers: &mut Handovers) {
        let is_open_on_standby = |set: &KeySetId| {
            self.other_coordinators().iter().any(|other| other.is_up() && other.record.open_keys.contains(set))
        };
        loop {
            if leader.lacking_keys.take().await.iter().any(is_open_on_standby) && handovers.try_now(Instant::now()) {
                return;
            }
        }
    }

    /// Reads the revoked names, and saves any that the ledger lacks. A coordinator that runs through a restore remembers
    /// those that came after the backup. Its status lists them, so they must outlast its next restart.
    async fn reconcile_revocations(&self, term: &Term) -> Result<(), Error> {
        let view = term.view();
        self.credentials.add_revoked(view.state().revoked().iter().cloned());
        let remembered = self.credentials.revoked().borrow().clone();
        for worker in remembered.difference(view.state().revoked()) {
            match term.submit(Request::Revoke(worker.clone())).await?.changed() {
                Ok(_) => warn!(worker, "revoked again, since the restored ledger lacked it"),
                Err(refusal) => warn!(worker, "cannot repeat a revocation that a restore has lost: {refusal}"),
            }
        }
        Ok(())
    }

    /// This coordinator, as it is now.
    pub fn own_record(&self) -> CoordinatorRecord {
        let starting = || (!self.has_started()).then(|| "it is starting, and waits for its ledger or its keys".into());
        CoordinatorRecord {
            name: self.name.clone(),
            url: self.options.api_url(),
            release: tutti_protocol::RELEASE.into(),
            workers_linked: self.workers.count(),
            why_out_of_service: self.why_out_of_service().or_else(starting),
            open_keys: self.keyring.open_sets(),
            refuses_real_keys: crate::real_keys::check(&self.options, "").is_err(),
            clock: self.leader().map(|leader| leader.clock.read()),
        }
    }
}
