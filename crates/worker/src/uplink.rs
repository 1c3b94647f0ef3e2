//! The link to one coordinator, dialled again whenever it breaks.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tracing::{debug, error, info, warn};
use tutti_net::credentials::{Certificate, workers};
use tutti_net::{Connector, Error, Joiner, Link};
use tutti_protocol::{Assignment, Down, Hello, Order, RecentReplies, Up};

use crate::shared::{CoordinatorLink, SharedAgenda};

/// The pause before dialling again. A connection that the kernel refuses costs nothing of the byte budget, so this is
/// short.
const REDIAL_PAUSE: Duration = Duration::from_millis(400);
/// The pause after a failed handshake, which does cost bytes, and will fail again until an operator steps in.
const REFUSED_PAUSE: Duration = Duration::from_secs(5);
/// How often a link's coordinator is compared with the authorities on disk.
pub(crate) const TRUST_POLL_PERIOD: Duration = Duration::from_secs(2);
/// A message holds at most one large input. A link outlives the sets of keys, so this allows for any circuit's: no
/// ledger takes a batch so large. A frame takes memory only as its bytes arrive.
const FRAME_BYTES_MAX: usize = 4 << 30;

/// How a worker proves who it is.
#[derive(Clone)]
pub(crate) enum Dialler {
    Certificate(Connector),
    JoinToken(Arc<Joiner>),
}

impl Dialler {
    async fn dial(&self, address: &str, hello: &Hello) -> Result<Link, Error> {
        match self {
            Dialler::Certificate(connector) => tutti_net::dial(connector, address, hello, FRAME_BYTES_MAX).await,
            Dialler::JoinToken(joiner) => joiner.dial(address, hello, FRAME_BYTES_MAX).await,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Uplink {
    pub address: String,
    pub dialler: Dialler,
    pub credentials: PathBuf,
    pub hello: Hello,
    pub trust_poll_period: Duration,
}

impl Uplink {
    pub async fn maintain(self, shared: Arc<SharedAgenda>) {
        let coordinator = &self.address;
        // An earlier task may have panicked with its link open.
        shared.set_link(coordinator, None);
        let mut last_error = String::new();
        loop {
            let mut pause = REDIAL_PAUSE;
            match self.dialler.dial(coordinator, &self.hello).await {
                Ok(link) => {
                    info!(coordinator, "connected");
                    let Err(error) = self.converse(link, &shared).await;
                    shared.set_link(coordinator, None);
                    warn!(coordinator, %error, "disconnected");
                    last_error.clear();
                }
                Err(Error::Refused(reason)) => {
                    error!(coordinator, "refused: {reason}");
                    pause = REFUSED_PAUSE;
                }
                Err(Error::Io(error)) if error.kind() == std::io::ErrorKind::InvalidData => {
                    error!(coordinator, %error, "TLS failed; check that --credentials are this cluster's, and have not expired");
                    pause = REFUSED_PAUSE;
                }
                Err(error) if error.to_string() == last_error => {}
                Err(error) => {
                    warn!(coordinator, %error, "cannot connect; trying until it answers");
                    last_error = error.to_string();
                }
            }
            tokio::time::sleep(pause.mul_f32(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn converse(
        &self,
        Link { mut sender, mut receiver, peer, .. }: Link,
        shared: &SharedAgenda,
    ) -> Result<Infallible, Error> {
        let (outbox, mut queue) = mpsc::unbounded_channel();
        let read = async {
            loop {
                match receiver.receive().await? {
                    Down::Ledger(ledger) => shared.set_ledger(&self.address, ledger),
                    Down::Leads(epoch) => {
                        shared.set_link(&self.address, Some(CoordinatorLink { epoch, outbox: outbox.clone() }));
                    }
                    Down::Order(order) => shared.on_orders(&outbox, [order]),
                    Down::Bundle(bundle) => {
                        let assignments = bundle.unpack();
                        for Assignment { run, input, .. } in &assignments {
                            if let Some(input) = input {
                                debug!(job = run.job.0, slice = run.slice, bytes = input.len(), "got an input");
                            }
                        }
                        shared.on_orders(&outbox, assignments.into_iter().map(Order::Assign));
                    }
                }
            }
        };
        let write = async {
            let (mut messages, mut recent_replies) = (Vec::new(), RecentReplies::default());
            let (mut parts_done, mut flush_at) = (0, None);
            loop {
                match flush_at {
                    Some(at) => _ = timeout_at(at, queue.recv_many(&mut messages, usize::MAX)).await,
                    None => _ = queue.recv_many(&mut messages, usize::MAX).await,
                }
                let now = Instant::now();
                let hold = shared.view(|agenda| {
                    // Reports are queued under this lock, so these are all that the count below stands for.
                    messages.extend(std::iter::from_fn(|| queue.try_recv().ok()));
                    let may_hold = std::mem::replace(&mut parts_done, agenda.parts_done()) == parts_done;
                    let hold_of = |message: &Up| match message {
                        Up::Report(report) if may_hold => agenda.hold(report),
                        _ => Duration::ZERO,
                    };
                    messages.iter().map(hold_of).min()
                });
                flush_at = hold.map(|hold| now + hold).into_iter().chain(flush_at).min();
                for message in messages.drain(..) {
                    match message {
                        Up::Report(report) => sender.queue(&recent_replies.encode(report))?,
                        other => sender.queue(&other)?,
                    }
                }
                if flush_at.take_if(|at| *at <= now).is_some() {
                    sender.flush().await?;
                }
            }
        };
        tokio::select! {
            ended = read => ended,
            ended = write => ended,
            () = self.until_distrusted(&peer) => Err(std::io::Error::other("its authority is no longer trusted").into()),
        }
    }

    /// A coordinator that a rotation is to shut out is not restarted, so nothing else would end its link.
    async fn until_distrusted(&self, coordinator: &Certificate) {
        let accepted_at = SystemTime::now();
        // It takes two polls in a row, since one may read a file that is half copied.
        let mut polls = 0;
        while polls < 2 {
            tokio::time::sleep(self.trust_poll_period).await;
            let is_distrusted = workers::has_stopped_trusting(&self.credentials, coordinator, accepted_at);
            polls = if is_distrusted { polls + 1 } else { 0 };
        }
    }
}
