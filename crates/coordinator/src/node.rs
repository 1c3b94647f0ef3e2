//! The state that a coordinator has whether or not it leads, and the loop in which it stands for election.

use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::{info, warn};
use tutti_guard::MemberStatus;
use tutti_ledger::{Beat, CoordinatorRecord, LeaderRecord, Ledger, QueueRecord, Term};
use tutti_net::Connector;
use tutti_net::credentials::Tokens;
use tutti_protocol::{KeySetId, LedgerIdentity};

use crate::credentials::Credentials;
use crate::handover::{Handovers, STAND_BY_TIME};
use crate::keyring::Keyring;
use crate::leader::{Leader, ReadAhead, TermContext};
use crate::leader_contact::LeaderContact;
use crate::ledger_contact::LedgerContact;
use crate::limits::{Scrapes, Turns};
use crate::linked_workers::LinkedWorkers;
use crate::metrics::Metrics;
use crate::options::Options;
use crate::restart::Restarts;
use crate::takeover::{SlowLeaders, Takeover};
use crate::upload::Uploads;
use crate::watchdog::Watchdog;

/// How long a coordinator that could not begin its term waits before it stands again, so that another can win.
const YIELD_TIME: Duration = Duration::from_millis(500);
/// After this long without checking in, a coordinator counts as down.
const SILENCE_MAX: Duration = Duration::from_secs(6);

pub(crate) struct Node {
    pub context: Arc<TermContext>,
    pub options: Options,
    pub connector: Connector,
    pub credentials: Credentials,
    /// The list of tokens, as it was last read.
    pub tokens: watch::Sender<Tokens>,
    pub workers: LinkedWorkers,
    pub uploads: Uploads,
    /// For clients' reads of the ledger. Each goes through its replicated log, so a crowd of them would hold up its writes.
    pub reads: Turns,
    pub scrapes: Scrapes,
    /// Those of callers with no token for the whole fleet.
    pub public_scrapes: Scrapes,
    /// Becomes true once this coordinator is fit to answer for the cluster.
    pub started: watch::Sender<bool>,
    /// This coordinator's own term, while it has one.
    pub leadership: watch::Sender<Option<Arc<Leader>>>,
    /// The epoch of the leader that this coordinator has just seen in the seat, or has become.
    pub epoch_seen: watch::Sender<u64>,
    pub leader_contact: LeaderContact,

    // The rest is what `ledger_watch` last saw.
    pub contact: LedgerContact,
    /// Which ledger this coordinator keeps, once it has been able to use one.
    pub ledger_identity: watch::Sender<Option<LedgerIdentity>>,
    /// How many coordinators that ledger's roster names, with this one, or `u32::MAX` if the roster was lost.
    pub ledger_keepers: watch::Sender<u32>,
    /// That ledger again, while it is known to have given out no id.
    pub unused_ledger: watch::Sender<Option<LedgerIdentity>>,
    /// An embedded ledger has no members.
    pub ledger_members: Mutex<Vec<MemberStatus>>,
    /// Every queue, and the removed ones too.
    pub queues: watch::Sender<Vec<QueueRecord>>,
    pub other_coordinators: Mutex<Vec<OtherCoordinator>>,
}

#[derive(Clone)]
pub(crate) struct OtherCoordinator {
    pub record: CoordinatorRecord,
    pub heard_at: Instant,
    /// Whether this process has seen the record change, so that `heard_at` does not rest on the record's own word.
    pub was_seen_alive: bool,
}

impl OtherCoordinator {
    pub fn is_up(&self) -> bool {
        self.is_running() && self.record.why_out_of_service.is_none()
    }

    pub fn is_running(&self) -> bool {
        self.heard_at.elapsed() < SILENCE_MAX
    }
}

/// A node has all that it shares with its terms, such as its name and its ledger.
impl Deref for Node {
    type Target = TermContext;

    fn deref(&self) -> &TermContext {
        &self.context
    }
}

impl Node {
    pub fn new(options: Options, keyring: Arc<Keyring>, ledger: Ledger, connector: Connector) -> anyhow::Result<Self> {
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
            published: watch::Sender::default(),
        });
        Ok(Node {
            context,
            connector,
            credentials: Credentials::load(&options)?,
            tokens: watch::Sender::new(Tokens::load(&options.credentials)?),
            workers: LinkedWorkers::new(&options),
            uploads: Uploads::new(&options),
            reads: Turns::new(),
            scrapes: Scrapes::default(),
            public_scrapes: Scrapes::default(),
            started: watch::Sender::default(),
            leadership: watch::Sender::default(),
            epoch_seen: watch::Sender::default(),
            leader_contact: LeaderContact::default(),
            contact: LedgerContact::new(!options.ledger.is_empty()),
            ledger_identity: watch::Sender::default(),
            unused_ledger: watch::Sender::default(),
            ledger_keepers: watch::Sender::new(1),
            ledger_members: Mutex::default(),
            queues: watch::Sender::default(),
            other_coordinators: Mutex::default(),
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

    pub fn why_unfit(&self) -> Option<String> {
        crate::real_keys::why_unfit(&self.options, &self.queues.borrow())
    }

    /// Whether nothing is known to keep this coordinator from saving a batch as the leader, or passing one on as a standby.
    /// An archive that fails a standby's writes may fail everyone's, and then nobody leads.
    pub fn can_take_batches(&self) -> bool {
        !self.ledger.is_refused_by_archive()
            && if self.leader().is_some() { self.ledger.obstacle() } else { self.leader_contact.why_broken() }.is_none()
    }

    /// Stands for election, leads until its term ends, and stands again.
    ///
    /// It returns only after a term in which this process found that it cannot be trusted, and must restart.
    pub async fn campaign(self: Arc<Self>) {
        let address = self.options.advertised();
        let node = self.clone();
        let probe = move || {
            let node = node.clone();
            async move { _ = tokio::join!(node.ledger.keep_probing(), node.leader_contact.keep_dialling(&node.connector)) }
        };
        tokio::spawn(tutti_net::keep_running("probes the members and the leader", probe));
        let mut handovers = Handovers::default();
        let mut slow_leaders = SlowLeaders::default();
        loop {
            let mut takeover = Takeover::new(self.config.workers_min, self.config.workers_expected);
            let is_due = |leader: &LeaderRecord, beat: Beat| {
                self.contact.note_poll();
                self.leader_contact.stand_by_for(Some(leader));
                self.note_epoch(leader.epoch);
                let here = self.workers.counts(leader.epoch);
                takeover.is_due(leader, beat.workers, here)
                    || slow_leaders.is_due(leader, beat, self.ledger.delay_beside(beat), here.linked)
            };
            let term = self.ledger.campaign_against(&self.name, &address, self.workers.count.clone(), is_due).await;
            self.leader_contact.stand_by_for(None);
            self.contact.wait_for_rollback_checks().await;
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
            self.note_epoch(leader.term.epoch());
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
                leader.term.resign().await; // The restart must not cut the write short.
                return tokio::time::sleep(self.restarts.pause()).await;
            }
            if gives_way {
                tokio::time::sleep(STAND_BY_TIME).await;
            }
        }
    }

    fn note_epoch(&self, epoch: u64) {
        // The last leader may have left for a fault that this coordinator would otherwise meet only at its first upload.
        if self.epoch_seen.send_replace(epoch) != epoch {
            let ledger = self.ledger.clone();
            tokio::spawn(async move { ledger.test_archive_with_a_body().await });
        }
    }

    async fn begin_to_lead(&self, term: &Term) -> anyhow::Result<Arc<Leader>> {
        term.claim_epoch().await?;
        if self.options.archive.is_none() {
            term.leave_archive_behind().await?;
        }
        // No worker that was revoked before this term may get an order in it.
        self.reconcile_revocations(term).await?;
        Leader::begin(self.context.clone(), term.clone()).await
    }

    /// Resolves once the leader has refused a batch for lack of keys, or cannot vet keys, that a standby has open.
    async fn wait_for_handover(&self, leader: &Leader, handovers: &mut Handovers) {
        let is_open_on_standby = |set: &KeySetId| {
            let others = self.other_coordinators.lock();
            others.iter().any(|other| other.was_seen_alive && other.is_up() && other.record.open_keys.contains(set))
        };
        loop {
            if leader.lacking_keys.take().await.iter().any(is_open_on_standby) && handovers.try_now(Instant::now()) {
                return;
            }
        }
    }

    pub async fn read_revocations(&self) -> Result<(), tutti_ledger::Error> {
        let known = self.credentials.revoked().borrow().clone();
        let names = match self.ledger.confirmed_revocations(&known).await {
            Ok(names) => names,
            // An archive that is down must keep no revoked worker in.
            Err(_) => self.ledger.revoked().await?,
        };
        self.credentials.add_revoked(names);
        Ok(())
    }

    /// Reads the revoked names, and saves any that the ledger lacks. A coordinator that runs through a restore remembers
    /// those that came after the backup. Its status lists them, so they must outlast its next restart.
    async fn reconcile_revocations(&self, term: &Term) -> Result<(), tutti_ledger::Error> {
        let saved = self.ledger.revoked().await?;
        self.credentials.add_revoked(saved.iter().cloned());
        let remembered = self.credentials.revoked().borrow().clone();
        for worker in remembered.difference(&saved) {
            match term.revoke(worker).await {
                Ok(()) => warn!(worker, "revoked again, since the restored ledger lacked it"),
                // A ledger that has no room still needs its leader.
                Err(error @ (tutti_ledger::Error::Full | tutti_ledger::Error::Refused(_))) => {
                    warn!(worker, "cannot repeat a revocation that a restore has lost: {error}");
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// This coordinator, as it is now.
    pub fn own_record(&self) -> CoordinatorRecord {
        CoordinatorRecord {
            name: self.name.clone(),
            url: self.options.api_url(),
            release: tutti_protocol::RELEASE.into(),
            workers_linked: self.workers.count.load(std::sync::atomic::Ordering::Relaxed),
            why_mark_is_unsaved: self.ledger.why_mark_is_unsaved(),
            at_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            why_out_of_service: self
                .ledger
                .archive_outage()
                .filter(|_| !self.can_read_ledger())
                .or_else(|| self.leader_contact.why_broken())
                .or_else(|| self.why_unfit()),
            archive: tutti_ledger::ArchiveReport {
                may_serve_without: self.options.serve_without_archive,
                problems: self.ledger.archive_problem().into_iter().chain(self.ledger.archive_rival()).collect(),
            },
            open_keys: self.keyring.open_sets(),
            refuses_real_keys: crate::real_keys::check(&self.options, "").is_err(),
        }
    }

    /// How full the replicated ledger's fullest member is, from 0 to 1.
    pub fn ledger_fill_ratio(&self) -> Option<f64> {
        tutti_guard::limiting_members(&self.ledger_members.lock())
            .filter_map(|member| member.fill_ratio)
            .reduce(f64::max)
    }

    /// Why the ledger did not work a moment ago, if its file, its members or its archive are known to be the cause.
    pub fn ledger_outage(&self) -> Option<String> {
        let members = self.ledger_members.lock();
        let outage = if members.is_empty() { self.ledger.why_ruined() } else { tutti_guard::outage(&members) };
        let does_without = self.options.serve_without_archive && self.can_read_ledger();
        outage.or_else(|| self.ledger.archive_outage().filter(|_| !does_without))
    }

    /// Whether a client's read would have been answered a moment ago.
    pub fn can_read_ledger(&self) -> bool {
        self.contact.is_working() && !self.ledger.is_held_up_by_archive()
    }
}
