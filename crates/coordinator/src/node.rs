//! The state that a coordinator has whether or not it leads, and the loop in which it stands for election.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tracing::{info, warn};
use tutti_api::Coordinator;
use tutti_guard::MemberStatus;
use tutti_ledger::{BatchId, KeySets, Ledger};
use tutti_net::Connector;

use crate::credentials::Credentials;
use crate::keyring::Keyring;
use crate::leader::{Leader, TermContext};
use crate::ledger_contact::LedgerContact;
use crate::limits::{Reads, Scrapes, Uploads};
use crate::metrics::Metrics;
use crate::options::Options;
use crate::roster::Roster;
use crate::worker_counts::WorkerCounts;

/// How often the ledger is asked which workers are revoked. The leader that records one does not wait for this.
const REVOCATIONS_POLL_PERIOD: Duration = Duration::from_secs(1);

/// How long a coordinator that could not begin its term waits before it stands again, so that another can win.
const YIELD_TIME: Duration = Duration::from_millis(500);

pub(crate) struct Node {
    pub name: String,
    pub deadline: Duration,
    pub workers_expected: u32,
    pub workers_min: u32,
    pub keyring: Arc<Keyring>,
    pub ledger: Ledger,
    pub contact: LedgerContact,
    pub connector: Connector,
    pub credentials: Credentials,
    pub uploads: Uploads,
    pub metrics: Arc<Metrics>,
    pub worker_counts: WorkerCounts,
    pub roster: Roster,
    pub reads: Reads,
    pub scrapes: Scrapes,
    /// This coordinator's own term, while it has one.
    pub leadership: watch::Sender<Option<Arc<Leader>>>,
    /// An id that is known to have its outcome. It wakes clients that wait, and may lag behind the ledger.
    pub published: watch::Sender<BatchId>,
    /// The latest known status of each of the ledger's members. An embedded ledger has none.
    pub ledger_members: watch::Sender<Vec<MemberStatus>>,
    term_context: Arc<TermContext>,
}

impl Node {
    pub fn new(options: &Options, keyring: Arc<Keyring>, ledger: Ledger, connector: Connector) -> anyhow::Result<Self> {
        let credentials = Credentials::load(options)?;
        let metrics = Arc::new(Metrics::new(options.deadline));
        for (authority, expires) in credentials.first_expiries() {
            metrics.authority_expires(authority.label(), expires.unix_timestamp());
        }
        let published = watch::Sender::new(0);
        let term_context = Arc::new(TermContext {
            name: options.name(),
            keep_outcomes: options.keep_outcomes,
            keyring: keyring.clone(),
            ledger: ledger.clone(),
            metrics: metrics.clone(),
            published: published.clone(),
        });
        Ok(Node {
            name: options.name(),
            deadline: Duration::from_secs(options.deadline.into()),
            uploads: Uploads::new(options.batch_max.saturating_mul(1 << 20)),
            contact: LedgerContact::new(!options.ledger.is_empty()),
            worker_counts: WorkerCounts::default(),
            roster: Roster::new(options.name(), options.api_url()),
            reads: Reads::new(),
            scrapes: Scrapes::default(),
            leadership: watch::Sender::new(None),
            ledger_members: watch::Sender::default(),
            workers_expected: options.workers,
            workers_min: options.workers_needed,
            keyring,
            ledger,
            connector,
            credentials,
            metrics,
            published,
            term_context,
        })
    }

    /// The leader, if this coordinator thinks that it is. Only the ledger knows for sure.
    pub fn leader(&self) -> Option<Arc<Leader>> {
        self.leadership.borrow().clone()
    }

    /// Stands for election, leads until its term ends, and stands again, for ever. `address` is where standbys forward
    /// to.
    pub async fn campaign(self: Arc<Self>, address: String) {
        loop {
            let is_cut_off = self.worker_counts.leader_cut_off_detector(self.workers_min, self.workers_expected);
            let term =
                self.ledger.campaign_against(&self.name, &address, self.worker_counts.linked(), is_cut_off).await;
            self.contact.wait_for_rollback_checks().await;
            // No worker that was revoked before this term may get an order in it.
            if let Err(error) = self.read_revocations().await {
                warn!("cannot begin to lead: {error}");
                continue;
            }
            let leader = match Leader::begin(self.term_context.clone(), term.clone(), self.workers_linked()).await {
                Ok(leader) => leader,
                Err(error) => {
                    warn!("cannot begin to lead: {error:#}");
                    term.resign().await;
                    tokio::time::sleep(YIELD_TIME).await;
                    continue;
                }
            };
            info!(epoch = leader.term.epoch(), backlog = leader.term.backlog().len(), "leading");
            self.metrics.terms.inc();
            self.leadership.send_replace(Some(leader.clone()));
            tokio::select! {
                () = leader.run_ticks() => {}
                () = leader.keep_pruning() => {}
            }
            self.leadership.send_replace(None);
            warn!(epoch = leader.term.epoch(), "no longer leading");
        }
    }

    /// Reads the revocations for ever. A ledger that does not answer is reported elsewhere.
    pub async fn follow_revocations(self: Arc<Self>) {
        loop {
            let _ = self.read_revocations().await;
            tokio::time::sleep(REVOCATIONS_POLL_PERIOD).await;
        }
    }

    async fn read_revocations(&self) -> Result<(), tutti_ledger::Error> {
        self.credentials.add_revoked(self.ledger.revoked().await?);
        Ok(())
    }

    /// Every coordinator that this one knows of.
    pub fn coordinators(&self) -> Vec<Coordinator> {
        self.roster.list(self.workers_linked(), Instant::now())
    }

    pub fn workers_linked(&self) -> u32 {
        self.worker_counts.linked().load(Ordering::Relaxed)
    }

    /// The cluster's sets of keys, as the ledger has them now. From then on, an upload may be as large as any of theirs.
    pub async fn key_sets(&self) -> anyhow::Result<KeySets> {
        let sets = self.keyring.or_first(self.ledger.key_sets().await?).await?;
        self.uploads.allow_for(&sets);
        Ok(sets)
    }

    /// Why the replicated ledger did not work a moment ago, if it did not.
    pub fn ledger_outage(&self) -> Option<String> {
        let members = self.ledger_members.borrow();
        if members.is_empty() { None } else { tutti_guard::outage(&members) }
    }

    pub fn note_published(&self, id: BatchId) {
        self.term_context.note_published(id);
    }
}
