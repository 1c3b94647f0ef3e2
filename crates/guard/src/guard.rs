//! The guard's main loop. Each pass is a session: with etcd stopped, find a safe way in, then run etcd while it works.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use tutti_ledger::Ledger;
use tutti_ledger::bodies::Place;
use tutti_ledger::credentials::Identity;
use tutti_ledger::store::EtcdStore;
use tutti_protocol::RELEASE;

use crate::bodies::Bodies;
use crate::copies::Copies;
use crate::detour::{self, Detour};
use crate::disk::{self, Disk};
use crate::inspection::Inspection;
use crate::mending::mend;
use crate::peers::{self, Peers};
use crate::process::{self, Birth, Etcd};
use crate::recovery::Recovery;
use crate::rejoin::Clearance;
use crate::report::{Order, Report, Request, Round, Scrubs, Start, State};
use crate::{Error, Options, admin, giving_way, promotion, quorum, rejoin, reread, upkeep};

const POLL_PERIOD: Duration = Duration::from_millis(100);
const PROBE_PERIOD: Duration = Duration::from_millis(400);
const COMPLAINT_PERIOD: Duration = Duration::from_secs(15);
/// How long etcd may fail for no known reason before the guard starts over. It grows with each failed start, since
/// catching up with a large backlog is slow.
const STALL_MAX: Duration = Duration::from_secs(30);
const BACKOFF_STEPS_MAX: u32 = 20;
/// An order holds for the sessions that begin this soon after it, or until the ledger works.
const ORDER_LIFE: Duration = Duration::from_secs(30);

/// Runs one member until SIGINT or SIGTERM. The program must begin with [`serve_if_lobby`](crate::serve_if_lobby).
pub async fn run(options: Options) -> Result<(), Error> {
    run_until(options, tutti_net::host::interruption()?).await
}

/// Runs one member until `stop` resolves. Only a mistake in the options, or a ledger of a format that is no longer read,
/// is an error: all else is tried again.
pub async fn run_until(options: Options, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let guard = Arc::new(Guard::new(options)?);
    if disk::holds_older_ledger(&guard.copies.in_use()).await {
        return Err(Error::Ledger(tutti_ledger::Error::OlderFormat));
    }
    let tls = peers::acceptor(&guard.identity).map_err(|error| Error::Tls(error.to_string()))?;
    let address = SocketAddr::new(guard.options.listen_ip(), guard.options.address().guard_port);
    let listener = tutti_net::listen(address);
    let listener = listener.map_err(|source| Error::Listen { address: address.to_string(), source })?;
    guard.bodies.tidy().await;
    let (answering, place) = (guard.clone(), Place { member: guard.me, members: guard.peers.members.len() });
    tokio::select! {
        () = peers::serve(listener, tls, move |request| answering.answer(request), guard.bodies.clone(), place) => {}
        () = guard.live() => {}
        never = guard.bodies.keep_deleting() => match never {},
        () = async {
            stop.await;
            if guard.report.borrow().state == State::Voting {
                upkeep::hand_over(&guard.peers, guard.me).await.ok();
            }
        } => {}
    }
    Ok(())
}

struct Guard {
    options: Options,
    me: usize,
    identity: Identity,
    peers: Peers,
    copies: Copies,
    bodies: Arc<Bodies>,
    /// Only read, to see whether it has all that a previous copy has.
    ledger: Ledger,
    report: watch::Sender<Report>,
    order: watch::Sender<Option<(Order, Instant)>>,
    scrub_wanted: Notify,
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
        let identity = Identity::for_member(&options.cluster.credentials, &[host])?;
        let peers = Peers::new(members.clone(), &identity)?;
        let ledger = Ledger::new(Arc::new(EtcdStore::new(&members, &identity)?), tutti_ledger::Options::default());
        let (name, state) = (options.name.clone(), State::Looking);
        let report = Report {
            name,
            members,
            place: me,
            quota_bytes: options.quota_mib << 20,
            entries: 0,
            entries_max: options.entries_max(),
            session: 0,
            order: None,
            failures: 0,
            trouble: None,
            state,
            recovery: Recovery::default(),
            pledge: None,
            release: RELEASE.into(),
            flaw: None,
            scrubs: Scrubs::default(),
            replaced: None,
            earlier_copies: 0,
            has_bodies: false,
            refuses_bodies: None,
            delay: None,
        };
        let copies = Copies::new(&options.data_dir);
        let (report, order) = (watch::Sender::new(report), watch::Sender::new(None));
        let bodies = Arc::new(Bodies::new(&options, &copies, ledger.clone(), report.clone()));
        Ok(Self { options, me, identity, peers, copies, bodies, ledger, report, order, scrub_wanted: Notify::new() })
    }

    fn answer(&self, request: Request) -> Report {
        let report = self.report.borrow().clone();
        let applies = |order| order == Order::Recover || report.is_unused();
        match request {
            Request::Order(order) if applies(order) && report.order != Some(order) => {
                self.order.send_replace(Some((order, Instant::now())));
            }
            Request::Scrub => self.scrub_wanted.notify_one(),
            Request::Order(_) | Request::Report => {}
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
                (report.scrubs, report.has_bodies, report.delay) = (Scrubs::default(), false, None);
            });
            let mut etcd = None;
            let why = tokio::select! {
                Err(why) = self.session(&mut etcd) => why,
                _ = orders.changed() => Error::StartOver("an operator gave an order"),
            };
            tracing::warn!(%why, "starting over");
            let trouble = matches!(
                why,
                Error::Exited(_) | Error::NoLobby | Error::Disk(_) | Error::Credentials(_) | Error::PlaceTaken(_)
            )
            .then(|| why.to_string());
            self.report.send_modify(|report| {
                (report.state, report.trouble) = (State::Looking, trouble.or(report.trouble.take()))
            });
            if let Some(etcd) = etcd {
                etcd.kill().await;
            }
            sleep(POLL_PERIOD * self.backoff()).await;
        }
    }

    async fn session(&self, etcd: &mut Option<Etcd>) -> Result<Infallible, Error> {
        self.bodies.close();
        process::check_stopped(&self.options).await?;
        process::find_etcd(&self.options.etcd)?; // A guard that could not start its etcd must take no part in a round.
        self.wait_until_reachable().await;
        let read_at = reread::Moment::now();
        let (disk, recovery, flaw) = self.copies.examine().await;
        let has_log = matches!(disk, Disk::Holds(_));
        if let Some(flaw) = &flaw {
            tracing::error!(flaw, "this member's disk holds a damaged copy; test this machine's disk and memory");
        }
        // A disk that cannot be written must still be reported, or the others could begin no round. One that seems
        // damaged is left untouched for now, since it is read again only if nothing in it has changed.
        if !matches!(disk, Disk::Damaged(_)) {
            self.bodies.open(&self.copies).await.ok();
        }
        let earlier_copies = self.copies.count_earlier().await;
        self.report.send_modify(|report| {
            (report.state, report.flaw, report.earlier_copies) = (State::Stopped(disk), flaw, earlier_copies);
            report.recovery = recovery;
        });
        let way_in = tokio::select! {
            clearance = self.wait_for_others() => WayIn::Rejoin(clearance),
            round = self.wait_for_round() => WayIn::Round(round?),
            () = reread::wait_for_log(&self.copies, read_at), if !has_log => {
                return Err(Error::StartOver("this member's disk can be read now"));
            }
        };
        self.report.send_modify(|report| report.failures = report.failures.saturating_add(1));
        let delay = match &way_in {
            WayIn::Rejoin(_) => Duration::ZERO,
            WayIn::Round(round) => detour::delay_max(round),
        };
        let serve = async {
            match way_in {
                WayIn::Rejoin(clearance) => self.rejoin(&clearance, etcd).await,
                WayIn::Round(round) => self.take_part(&round, etcd).await,
            }
        };
        tokio::select! {
            ended = serve => ended,
            why = self.watch(delay) => Err(why),
        }
    }

    /// Waits until this guard is what answers at its member's address. One that was given another's `--member` must do
    /// nothing in that member's name.
    async fn wait_until_reachable(&self) {
        let session = self.report.borrow().session;
        let check = async || match self.peers.report_of(self.me).await {
            Ok(report) if report.session == session => Ok(()),
            _ => Err(Error::NotAtAddress(self.options.address().to_string())),
        };
        persist("cannot act as this member", check).await;
    }

    async fn wait_for_others(&self) -> Clearance {
        // Only one member may be out at a time, so the slow part comes first if it can.
        if self.bodies.is_open() {
            self.copy_bodies().await;
        }
        let clear = || persist("cannot join the other members yet", || self.clear());
        let clearance = clear().await;
        let Report { failures, trouble, .. } = self.report.borrow().clone();
        // The source may have damage that no check knows. The fault may as well be ours, so it is changed ever more rarely.
        if trouble.is_none() || failures < 2 || !failures.is_power_of_two() {
            return clearance;
        }
        tracing::warn!(failures, "joining keeps failing, so another member is asked to lead, and to be copied from");
        upkeep::hand_over(&self.peers, clearance.source.place).await.ok();
        clear().await
    }

    /// Checks that this member may join the others. Damage that they all have is first mended from this member's copies.
    async fn clear(&self) -> Result<Clearance, Error> {
        let source = rejoin::check_source(&self.peers, self.me).await?;
        let etcd = &self.peers.etcd[source.place];
        if source.shared_flaw.is_some()
            && mend(etcd, &[vec![self.copies.in_use()], self.copies.earlier().await?].concat()).await?
        {
            return Err(Error::StartOver("the others' copies have just been mended"));
        }
        // Once this member has left, its disk counts for nothing in a round, and no other member can join until it has.
        let freeable_bytes = self.copies.freeable_bytes(&self.ledger, etcd, source.shared_flaw.as_deref());
        rejoin::check_room(etcd, &self.options.data_dir, freeable_bytes).await?;
        rejoin::clear(&self.peers, self.me, source).await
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
    async fn rejoin(&self, clearance: &Clearance, etcd: &mut Option<Etcd>) -> Result<Infallible, Error> {
        tracing::info!("the others work; joining them as a new member");
        self.report.send_modify(|report| report.state = State::Learning);
        let id = rejoin::enrol(&self.peers, self.me, clearance).await?;
        self.keep_as_previous().await?;
        self.note_replacement();
        let (source, shared_flaw) = (&self.peers.etcd[clearance.source.place], clearance.source.shared_flaw.as_deref());
        if let Err(error) = self.copies.thin_previous(&self.ledger, source, shared_flaw).await {
            tracing::warn!(%error, "cannot delete the copies of earlier attempts");
        }
        self.follow(clearance.source.recovery).await?;
        self.copy_bodies().await;
        let dir = self.copies.in_use();
        self.learn_until(promotion::wait_until_enrolled(&dir, id), &Birth::join_all(&self.options), etcd).await?;
        while !promotion::promote(&self.peers, &clearance.working, id).await {
            tracing::info!("this member is too far behind to vote yet");
            let is_current = promotion::wait_until_current(&self.peers.etcd[self.me]);
            self.learn_until(is_current, &self.rebirth(id).await?, etcd).await?;
        }
        tracing::info!("caught up, and voting");
        let etcd = etcd.insert(self.spawn(&self.rebirth(id).await?, &Detour::default())?);
        self.report.send_modify(|report| report.state = State::Voting);
        self.tend(etcd).await
    }

    /// Runs etcd as a learner until it has `caught_up`, and stops it.
    async fn learn_until(
        &self,
        caught_up: impl Future<Output = ()>,
        birth: &Birth,
        etcd: &mut Option<Etcd>,
    ) -> Result<(), Error> {
        let learner = etcd.insert(self.spawn(birth, &Detour::default())?);
        tokio::select! {
            why = learner.ended() => return Err(why),
            () = caught_up => {}
        }
        etcd.take().expect("it was put there").kill().await;
        Ok(())
    }

    /// How to start the new member `id` again. It has not voted yet, so any disk that holds its enrolment will do.
    async fn rebirth(&self, id: u64) -> Result<Birth, Error> {
        persist("the learner has not stopped yet", || process::check_stopped(&self.options)).await;
        if !promotion::is_enrolled(&self.copies.in_use(), id).await {
            return Err(Error::StartOver("the new member's disk has changed"));
        }
        Ok(Birth::Join(vec![self.options.address().peer_url()])) // This fails if the disk has gone.
    }

    /// Rule 2: starts as the round says. A new cluster is founded this way too.
    async fn take_part(&self, round: &Round, etcd: &mut Option<Etcd>) -> Result<Infallible, Error> {
        tracing::info!(plan = ?round.starts, "all the guards agree; starting");
        let detour = Detour::open(&self.peers.members, self.me, round).await?;
        let birth = match &round.starts[self.me] {
            Start::Founder => {
                self.keep_as_previous().await?;
                self.follow(round.recovery).await?;
                Birth::Found(round.sessions[0])
            }
            Start::FromDisk => {
                self.copies.pin_database().await?;
                self.copies.forget_flaw().await?;
                self.bodies.open(&self.copies).await?;
                self.bodies.take_from_copy().await?;
                self.follow(round.recovery).await?;
                // This fails if the disk has gone.
                Birth::Join(vec![detour.old_url.clone().unwrap_or_else(|| self.options.address().peer_url())])
            }
            Start::Blank(urls) => return self.start_blank(round, urls, &detour, etcd).await,
            Start::No => unreachable!("a guard with no part goes on waiting"),
        };
        self.report.send_modify(|report| report.state = State::Voting);
        let announce = async {
            // etcd drops a change of members while another is under way, so just one guard asks.
            if round.starts.iter().position(|start| *start == Start::FromDisk) == Some(self.me) {
                detour::announce(&self.peers, self.me, &round.moves).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            ended = self.tend(etcd.insert(self.spawn(&birth, &detour)?)) => ended,
            never = announce => never,
        }
    }

    fn spawn(&self, birth: &Birth, detour: &Detour) -> Result<Etcd, Error> {
        process::spawn(&self.options, &self.identity, birth, detour)
    }

    /// Takes up a voter's place with an empty disk, after the members before us that do the same.
    ///
    /// Until an etcd has made its log, it accepts connections but answers nothing, and it waits with no time limit for
    /// each other member to say its version. So two that start together with empty disks wait for each other for ever.
    async fn start_blank(
        &self,
        round: &Round,
        urls: &[String],
        detour: &Detour,
        etcd: &mut Option<Etcd>,
    ) -> Result<Infallible, Error> {
        self.report.send_modify(|report| report.state = State::Learning);
        self.keep_as_previous().await?;
        self.note_replacement();
        self.follow(round.recovery).await?;
        // etcd ends if it cannot get the list of members, and its partner may need a while to read its log.
        sleep(Duration::from_secs(1) * self.backoff()).await;
        for place in (0..self.me).filter(|&place| matches!(round.starts[place], Start::Blank(_))) {
            // If that guard leaves the round instead, `watch` ends this session.
            while !self.peers.ask(place, None).await.is_ok_and(|report| report.state == State::Voting) {
                sleep(POLL_PERIOD).await;
            }
        }
        let etcd = etcd.insert(self.spawn(&Birth::Join(urls.to_vec()), detour)?);
        let make_log = async {
            while disk::load(&self.copies.in_use()).await == Disk::Blank {
                sleep(POLL_PERIOD).await;
            }
        };
        tokio::select! {
            why = etcd.ended() => return Err(why),
            () = make_log => {}
        }
        self.report.send_modify(|report| report.state = State::Voting);
        self.tend(etcd).await
    }

    async fn copy_bodies(&self) {
        if !self.report.borrow().has_bodies {
            let copy = async || {
                rejoin::working_quorum(&self.peers, self.me).await?;
                self.bodies.catch_up().await
            };
            persist("cannot join the other members yet", copy).await;
        }
    }

    /// Makes room for a new copy. The old one takes its bodies along.
    async fn keep_as_previous(&self) -> std::io::Result<()> {
        self.bodies.open(&self.copies).await?;
        self.copies.keep_as_previous().await
    }

    async fn follow(&self, recovery: Recovery) -> Result<(), Error> {
        self.copies.follow(recovery).await?;
        self.report.send_modify(|report| report.recovery = recovery);
        Ok(())
    }

    /// The copy that had a flaw is out of use now.
    fn note_replacement(&self) {
        self.report.send_modify(|report| {
            if let Some(flaw) = report.flaw.take() {
                report.note_replacement(flaw, SystemTime::now());
            }
        });
    }

    async fn tend(&self, etcd: &mut Etcd) -> Result<Infallible, Error> {
        let Self { peers, me, copies, ledger, report, scrub_wanted, .. } = self;
        let inspection = Inspection { peers, me: *me, copies, ledger, report, scrub_wanted };
        let giving_way = giving_way::GivingWay {
            peers,
            me: *me,
            ledger,
            dir: &self.options.data_dir,
            report,
            etcd: etcd.pausable(),
        };
        tokio::select! {
            why = etcd.ended() => Err(why),
            flaw = inspection.run() => {
                self.copies.note_flaw(&flaw).await;
                upkeep::hand_over(peers, *me).await.ok();
                Err(Error::Flaw(flaw))
            }
            never = self.bodies.keep_copying() => match never {},
            never = giving_way.run() => match never {},
            never = upkeep::keep(peers, *me, self.options.quota_mib << 20) => match never {},
        }
    }

    /// Returns when our etcd should stop for a round. Never while a guard is silent, since a round needs them all.
    /// etcd has `delay` longer than usual to begin working.
    async fn watch(&self, mut delay: Duration) -> Error {
        let mut worked = Instant::now();
        loop {
            sleep(PROBE_PERIOD).await;
            if self.peers.works(self.me).await {
                (worked, delay) = (Instant::now(), Duration::ZERO);
                self.report.send_modify(|report| (report.failures, report.trouble, report.order) = (0, None, None));
                self.order.send_if_modified(|order| {
                    *order = None;
                    false // This is no new order, so the session goes on.
                });
            } else if let Some(reports) = self.peers.reports().await {
                if reports.iter().filter(|report| report.will_vote()).count() < quorum(reports.len()) {
                    return Error::StartOver("too few members run to make a quorum");
                }
                if worked.elapsed() > STALL_MAX * self.backoff() + delay {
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

/// Tries `attempt` until it succeeds, and logs each new reason why it does not.
async fn persist<T, F: Future<Output = Result<T, Error>>>(complaint: &str, attempt: impl Fn() -> F) -> T {
    let mut last_reason = String::new();
    loop {
        match attempt().await {
            Ok(result) => return result,
            Err(why) if why.to_string() == last_reason => {}
            Err(why) => {
                tracing::info!(%why, "{complaint}");
                last_reason = why.to_string();
            }
        }
        sleep(POLL_PERIOD).await;
    }
}
