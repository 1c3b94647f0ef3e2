//! The guard's main loop. Each pass is a session: with etcd stopped, find a safe way in, then run etcd while it works.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::process::Child;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tutti_ledger::credentials::Identity;
use tutti_protocol::RELEASE;

use crate::disk::{self, Disk};
use crate::peers::{self, Peers};
use crate::plan::{Order, Report, Round, Start, State};
use crate::process::{self, Birth};
use crate::rejoin::Clearance;
use crate::{Error, Options, admin, quorum, rejoin, upkeep};

const POLL_PERIOD: Duration = Duration::from_millis(100);
const PROBE_PERIOD: Duration = Duration::from_millis(400);
const COMPLAINT_PERIOD: Duration = Duration::from_secs(15);
/// How long etcd may fail for no known reason before the guard starts over. It grows with each failed start, since
/// catching up with a large backlog is slow.
const STALL_MAX: Duration = Duration::from_secs(30);
const BACKOFF_STEPS_MAX: u32 = 20;
/// An order holds for the sessions that begin this soon after it, or until the ledger works.
const ORDER_LIFE: Duration = Duration::from_secs(30);

/// Runs one member until SIGINT or SIGTERM.
pub async fn run(options: Options) -> Result<(), Error> {
    run_until(options, tutti_net::host::interruption()?).await
}

/// Runs one member until `stop` resolves. Only a mistake in the options is an error: all else is tried again.
pub async fn run_until(options: Options, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let guard = Arc::new(Guard::new(options)?);
    let tls = peers::acceptor(&guard.identity).map_err(|error| Error::Tls(error.to_string()))?;
    let address = SocketAddr::new(guard.options.listen_ip(), guard.options.address().guard_port);
    let listener = tutti_net::listen(address);
    let listener = listener.map_err(|source| Error::Listen { address: address.to_string(), source })?;
    let answering = guard.clone();
    tokio::select! {
        () = peers::serve(listener, tls, move |order| answering.answer(order)) => {}
        () = guard.live() => {}
        () = async {
            stop.await;
            upkeep::hand_over(&guard.peers.etcd[guard.me]).await.ok();
        } => {}
    }
    Ok(())
}

struct Guard {
    options: Options,
    me: usize,
    identity: Identity,
    peers: Peers,
    report: watch::Sender<Report>,
    order: watch::Sender<Option<(Order, Instant)>>,
}

/// Which of the crate's two rules lets a member start.
enum WayIn {
    Rejoin(Clearance),
    Round(Round),
}

impl Guard {
    fn new(options: Options) -> Result<Self, Error> {
        let (members, me) = (options.cluster.addresses()?, options.member);
        let host = &members.get(me).ok_or(Error::Members)?.host;
        process::find_etcd(&options.etcd)?;
        let identity = Identity::for_member(&options.cluster.credentials, host)?;
        let peers = Peers::new(members.clone(), &identity)?;
        let (name, state) = (options.name.clone(), State::Looking);
        let report = Report {
            name,
            members,
            place: me,
            session: 0,
            order: None,
            failures: 0,
            state,
            pledge: None,
            release: RELEASE.into(),
        };
        Ok(Self { options, me, identity, peers, report: watch::Sender::new(report), order: watch::Sender::new(None) })
    }

    fn answer(&self, order: Option<Order>) -> Report {
        let report = self.report.borrow().clone();
        let applies = |&order: &Order| order == Order::Recover || report.state == State::Stopped(Disk::Blank);
        if let Some(order) = order.filter(applies).filter(|&order| report.order != Some(order)) {
            self.order.send_replace(Some((order, Instant::now())));
        }
        report
    }

    async fn live(&self) {
        let mut orders = self.order.subscribe();
        loop {
            let order = orders.borrow_and_update().filter(|(_, given)| given.elapsed() < ORDER_LIFE);
            self.report.send_modify(|report| {
                (report.session, report.order) = (rand::random(), order.map(|(order, _)| order));
                (report.state, report.pledge) = (State::Looking, None);
            });
            let mut etcd = None;
            let why = tokio::select! {
                Err(why) = self.session(&mut etcd) => why,
                _ = orders.changed() => Error::StartOver("an operator gave an order"),
            };
            tracing::warn!(%why, "starting over");
            self.report.send_modify(|report| report.state = State::Looking);
            if let Some(mut etcd) = etcd {
                etcd.kill().await.ok();
            }
            sleep(POLL_PERIOD * self.backoff()).await;
        }
    }

    async fn session(&self, etcd: &mut Option<Child>) -> Result<Infallible, Error> {
        process::check_stopped(&self.options)?;
        process::find_etcd(&self.options.etcd)?; // A guard that could not start its etcd must take no part in a round.
        let disk = disk::load(&self.options.etcd_dir()).await;
        self.report.send_modify(|report| report.state = State::Stopped(disk));
        let way_in = tokio::select! {
            clearance = self.wait_for_others() => WayIn::Rejoin(clearance),
            round = self.wait_for_round() => WayIn::Round(round?),
        };
        self.report.send_modify(|report| report.failures = report.failures.saturating_add(1));
        let serve = async {
            match way_in {
                WayIn::Rejoin(clearance) => self.rejoin(&clearance, etcd).await,
                WayIn::Round(round) => self.take_part(&round, etcd).await,
            }
        };
        tokio::select! {
            ended = serve => ended,
            why = self.watch() => Err(why),
        }
    }

    async fn wait_for_others(&self) -> Clearance {
        let mut last_complaint = String::new();
        loop {
            match rejoin::clear(&self.peers, self.me).await {
                Ok(clearance) => return clearance,
                Err(why) if why.to_string() == last_complaint => {}
                Err(why) => {
                    tracing::info!(%why, "cannot join the other members yet");
                    last_complaint = why.to_string();
                }
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Pledges to a round as soon as there is one, and returns it once all have pledged, if we have a part in it.
    async fn wait_for_round(&self) -> Result<Round, Error> {
        let mut complained = Instant::now();
        loop {
            if let Some(reports) = self.peers.reports().await {
                let pledge = self.report.borrow().pledge.clone();
                match pledge {
                    None => self.report.send_modify(|report| report.pledge = Round::plan(&reports)),
                    Some(round) if round.sessions != Report::sessions(&reports) => {
                        return Err(Error::StartOver("a guard has left the round"));
                    }
                    Some(round) if round.starts[self.me] == Start::No => {}
                    Some(round) if reports.iter().all(|report| report.pledge.as_ref() == Some(&round)) => {
                        return Ok(round);
                    }
                    Some(_) => {}
                }
            }
            if complained.elapsed() > COMPLAINT_PERIOD {
                let status = admin::describe(&self.peers).await;
                tracing::warn!("this member cannot start yet:\n{status}");
                complained = Instant::now();
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Rule 1 of the crate's two: joins the working members as a new member.
    async fn rejoin(&self, clearance: &Clearance, etcd: &mut Option<Child>) -> Result<Infallible, Error> {
        tracing::info!("the others work; joining them as a new member");
        self.report.send_modify(|report| report.state = State::Learning);
        let id = rejoin::enrol(&self.peers, self.me, clearance).await?;
        let dir = self.options.etcd_dir();
        process::wipe(&dir).await?;
        let etcd = etcd.insert(process::spawn(&self.options, &self.identity, &Birth::join_all(&self.options))?);
        tokio::select! {
            status = etcd.wait() => return Err(Error::Exited(status?)),
            () = rejoin::promote(&self.peers, clearance, id, &dir) => {}
        }
        tracing::info!("caught up, and voting");
        self.report.send_modify(|report| report.state = State::Voting);
        self.tend(etcd).await
    }

    /// Rule 2: starts as the round says. A new cluster is founded this way too.
    async fn take_part(&self, round: &Round, etcd: &mut Option<Child>) -> Result<Infallible, Error> {
        tracing::info!(plan = ?round.starts, "all the guards agree; starting");
        let birth = match &round.starts[self.me] {
            Start::Founder => Birth::Found(round.sessions[0]),
            Start::FromDisk => Birth::Join(vec![self.options.address().peer_url()]), // Fails if the disk has gone.
            Start::Blank(urls) => return self.start_blank(round, urls, etcd).await,
            Start::No => unreachable!("a guard with no part goes on waiting"),
        };
        self.report.send_modify(|report| report.state = State::Voting);
        self.tend(etcd.insert(process::spawn(&self.options, &self.identity, &birth)?)).await
    }

    /// Takes up a voter's place with an empty disk, after the members before us that do the same.
    ///
    /// Until an etcd has made its log, it accepts connections but answers nothing, and it waits with no time limit for
    /// each other member to say its version. So two that start together with empty disks wait for each other for ever.
    async fn start_blank(&self, round: &Round, urls: &[String], etcd: &mut Option<Child>) -> Result<Infallible, Error> {
        self.report.send_modify(|report| report.state = State::Learning);
        self.set_disk_aside().await?;
        // etcd ends if it cannot get the list of members, and its partner may need a while to read its log.
        sleep(Duration::from_secs(1) * self.backoff()).await;
        for place in (0..self.me).filter(|&place| matches!(round.starts[place], Start::Blank(_))) {
            // If that guard leaves the round instead, `watch` ends this session.
            while !self.peers.ask(place, None).await.is_ok_and(|report| report.state == State::Voting) {
                sleep(POLL_PERIOD).await;
            }
        }
        let etcd = etcd.insert(process::spawn(&self.options, &self.identity, &Birth::Join(urls.to_vec()))?);
        while disk::load(&self.options.etcd_dir()).await == Disk::Blank {
            if let Some(status) = etcd.try_wait()? {
                return Err(Error::Exited(status));
            }
            sleep(POLL_PERIOD).await;
        }
        self.report.send_modify(|report| report.state = State::Voting);
        self.tend(etcd).await
    }

    /// Empties the disk, but keeps what it held, since there is no quorum to say that it is not needed.
    async fn set_disk_aside(&self) -> std::io::Result<()> {
        let (dir, aside) = (self.options.etcd_dir(), self.options.data_dir.join("set-aside"));
        if !dir.join("member/wal").exists() {
            return process::wipe(&dir).await;
        }
        process::wipe(&aside).await?;
        tokio::fs::rename(dir, aside).await
    }

    async fn tend(&self, etcd: &mut Child) -> Result<Infallible, Error> {
        tokio::select! {
            status = etcd.wait() => Err(Error::Exited(status?)),
            never = upkeep::keep(&self.peers.etcd[self.me], self.options.quota_mib << 20) => match never {},
        }
    }

    /// Returns when our etcd should stop for a round. Never while a guard is silent, since a round needs them all.
    async fn watch(&self) -> Error {
        let mut worked = Instant::now();
        loop {
            sleep(PROBE_PERIOD).await;
            if self.peers.works(self.me).await {
                worked = Instant::now();
                self.report.send_modify(|report| (report.failures, report.order) = (0, None));
                self.order.send_if_modified(|order| {
                    *order = None;
                    false // This is no new order, so the session goes on.
                });
            } else if let Some(reports) = self.peers.reports().await {
                if reports.iter().filter(|report| report.will_vote()).count() < quorum(reports.len()) {
                    return Error::StartOver("too few members run to make a quorum");
                }
                if worked.elapsed() > STALL_MAX * self.backoff() {
                    return Error::StartOver("etcd has not worked for a long time");
                }
            } else {
                worked = Instant::now(); // A silent guard explains the trouble.
            }
        }
    }

    fn backoff(&self) -> u32 {
        self.report.borrow().failures.clamp(1, BACKOFF_STEPS_MAX)
    }
}
