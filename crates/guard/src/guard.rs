//! The guard's main loop. Each pass is a session: with etcd stopped, find a safe way in, then run etcd while it works.

mod hung_disk;
mod joining;
mod rounds;
mod tending;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tutti_ledger::Ledger;
use tutti_ledger::bodies::Place;
use tutti_ledger::credentials::Identity;
use tutti_ledger::store::EtcdStore;
use tutti_protocol::RELEASE;

use crate::bodies::{self, Bodies};
use crate::copies::Copies;
use crate::detour::{self, Detour};
use crate::disk::{self, Disk};
use crate::peers::{self, Peers};
use crate::process::{self, Birth, Etcd};
use crate::recovery::Recovery;
use crate::rejoin::Clearance;
use crate::report::{Order, Report, Request, Scrubs, State};
use crate::{Error, Options, reread, upkeep};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long etcd may fail for no known reason before the guard starts over. It grows with each failed start, since
/// catching up with a large backlog is slow.
const STALL_MAX: Duration = Duration::from_secs(30);
/// For a write without which the guard can still report its disk.
const OPTIONAL_WRITE_TIME_MAX: Duration = Duration::from_secs(10);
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
    let tls = peers::acceptor(&guard.identity).map_err(|error| Error::Tls(error.to_string()))?;
    let address = SocketAddr::new(guard.options.listen_ip(), guard.options.address().guard_port);
    let listener = tutti_net::listen(address);
    let listener = listener.map_err(|source| Error::Listen { address: address.to_string(), source })?;
    let (answering, place) = (guard.clone(), Place { member: guard.me, members: guard.peers.members.len() });
    tokio::select! {
        () = peers::serve(listener, tls, move |request| answering.answer(request), guard.bodies.clone(), place) => {}
        Err(error) = guard.live() => return Err(error),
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
    Round(rounds::Part),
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
            session: rand::random(),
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

    async fn live(&self) -> Result<Infallible, Error> {
        if self.read_disk(disk::holds_older_ledger(&self.copies.in_use())).await {
            return Err(Error::Ledger(tutti_ledger::Error::OlderFormat));
        }
        timeout(OPTIONAL_WRITE_TIME_MAX, self.bodies.tidy()).await.ok();
        let mut orders = self.order.subscribe();
        loop {
            orders.mark_unchanged();
            self.begin_session();
            let mut etcd = None;
            let why = tokio::select! {
                Err(why) = self.session(&mut etcd) => why,
                _ = orders.changed() => Error::StartOver("an operator gave an order"),
            };
            tracing::warn!(%why, "starting over");
            let trouble = matches!(
                why,
                Error::Exited(_)
                    | Error::Hung
                    | Error::NoLobby
                    | Error::Disk(_)
                    | Error::Credentials(_)
                    | Error::PlaceTaken(_)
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

    /// etcd must have stopped.
    fn begin_session(&self) {
        let order = self.order.borrow().filter(|(_, given)| given.elapsed() < ORDER_LIFE);
        self.report.send_modify(|report| {
            (report.session, report.order) = (rand::random(), order.map(|(order, _)| order));
            (report.state, report.pledge) = (State::Looking, None);
            (report.scrubs, report.has_bodies, report.delay) = (Scrubs::default(), false, None);
        });
    }

    async fn session(&self, etcd: &mut Option<Etcd>) -> Result<Infallible, Error> {
        self.bodies.close();
        self.read_disk(process::check_stopped(&self.options)).await?;
        process::find_etcd(&self.options.etcd)?; // A guard that could not start its etcd must take no part in a round.
        self.wait_until_reachable().await;
        let read_at = reread::Moment::now();
        let ((disk, recovery, flaw), earlier_copies) =
            self.read_disk(join(self.copies.examine(), self.copies.count_earlier())).await;
        let has_log = matches!(disk, Disk::Holds(_));
        if let Some(flaw) = &flaw {
            tracing::error!(flaw, "this member's disk holds a damaged copy; test this machine's disk and memory");
        }
        // A disk that cannot be written must still be reported, or the others could begin no round. One that seems
        // damaged is left untouched for now, since it is read again only if nothing in it has changed.
        if !matches!(disk, Disk::Damaged(_)) {
            timeout(OPTIONAL_WRITE_TIME_MAX, self.bodies.open(&self.copies)).await.ok();
        }
        self.report.send_modify(|report| {
            (report.state, report.flaw, report.earlier_copies) = (State::Stopped(disk), flaw, earlier_copies);
            report.recovery = recovery;
        });
        let way_in = tokio::select! {
            clearance = self.wait_for_others() => WayIn::Rejoin(clearance),
            part = self.wait_for_round() => WayIn::Round(part?),
            () = reread::wait_for_log(&self.copies, read_at), if !has_log => {
                return Err(Error::StartOver("this member's disk can be read now"));
            }
        };
        self.report.send_modify(|report| report.failures = report.failures.saturating_add(1));
        let delay = match &way_in {
            WayIn::Rejoin(_) => Duration::ZERO,
            WayIn::Round(part) => detour::delay_max(&part.round),
        };
        let serve = async {
            match way_in {
                WayIn::Rejoin(clearance) => self.rejoin(&clearance, etcd).await,
                WayIn::Round(part) => self.take_part(&part, etcd).await,
            }
        };
        let why = tokio::select! {
            ended = serve => return ended,
            why = self.watch(delay) => why,
        };
        // A round that fails counts against all who started in it, so the one at fault must say so.
        match etcd {
            Some(etcd) if etcd.hangs(&self.options).await => Err(Error::Hung),
            _ => Err(why),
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

    async fn spawn(&self, birth: &Birth, detour: &Detour) -> Result<Etcd, Error> {
        process::spawn(&self.options, &self.identity, birth, detour).await
    }

    /// Makes room for a new copy. The old one takes its bodies along.
    async fn keep_as_previous(&self) -> std::io::Result<()> {
        self.bodies.open(&self.copies).await?;
        self.sync_disk().await?;
        self.copies.keep_as_previous().await
    }

    /// An operator may have just copied the folder, and etcd syncs only the files that it writes.
    async fn sync_disk(&self) -> std::io::Result<()> {
        let folders = [self.options.data_dir.join(bodies::FOLDER), self.copies.in_use()];
        tokio::task::spawn_blocking(move || folders.iter().try_for_each(|it| tutti_ledger::sync_tree(it))).await?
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
