//! How guards are reached: over mutual TLS, one question and one answer to a connection, each ended by closing.
//! Bodies come to the same port, on connections that last.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tutti_ledger::Address;
use tutti_ledger::bodies::{self, Holder, Place};
use tutti_ledger::credentials::{Identity, MEMBER_NAME};
use tutti_ledger::etcd::messages::Member;
use tutti_ledger::etcd::{Client, barrier};
use tutti_net::Lobby;
use tutti_protocol::{PROTOCOL_VERSION, PROTOCOL_VERSION_MIN};

use crate::Error;
use crate::report::{Order, Report, Request, State};

const MESSAGE_BYTES_MAX: u64 = 16 << 10;
/// The time for one exchange with a guard, or one probe of etcd.
const CALL_TIME_MAX: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(50);

/// The guards and their etcd members, as seen from outside.
pub struct Peers {
    pub members: Vec<Address>,
    pub etcd: Vec<Client>,
    tls: TlsConnector,
}

impl Peers {
    pub fn new(members: Vec<Address>, identity: &Identity) -> Result<Self, Error> {
        let etcd = members.iter().map(|member| Client::new(member, identity)).collect::<Result<_, _>>()?;
        Ok(Self { members, etcd, tls: identity.connector(protocols())? })
    }

    pub fn places(&self) -> Range<usize> {
        0..self.members.len()
    }

    pub fn others(&self, me: usize) -> impl Iterator<Item = usize> + use<> {
        self.places().filter(move |&place| place != me)
    }

    /// The place of one of etcd's members, unless its address is not in our list.
    pub fn place_of(&self, member: &Member) -> Option<usize> {
        self.members.iter().position(|address| member.peer_urls.contains(&address.peer_url()))
    }

    /// Whether the etcd at `place` is a voter that can commit now.
    pub async fn works(&self, place: usize) -> bool {
        let probe = || self.etcd[place].call(barrier(), CALL_TIME_MAX);
        // A probe that was passed to a leader just dead is never answered, so a second follows it.
        tokio::select! {
            answer = probe() => answer.is_ok(),
            Ok(_) = sleep(CALL_TIME_MAX / 3).then(|()| probe()) => true,
        }
    }

    /// Every guard's report, if all answer.
    pub async fn reports(&self) -> Option<Vec<Report>> {
        let answers = join_all(self.places().map(|place| self.ask(place, None))).await;
        answers.into_iter().collect::<io::Result<_>>().ok()
    }

    /// One guard's report, after giving it an order or none.
    pub async fn ask(&self, place: usize, order: Option<Order>) -> io::Result<Report> {
        self.if_same_members(self.call(place, order.map_or(Request::Report, Request::Order)).await?)
    }

    pub fn if_same_members(&self, report: Report) -> io::Result<Report> {
        (report.members == self.members)
            .then_some(report)
            .ok_or_else(|| io::Error::other("it was given other --members"))
    }

    /// One guard's report, even if its list of members differs, as it does while a member moves to a new address.
    pub async fn report_of(&self, place: usize) -> io::Result<Report> {
        self.call(place, Request::Report).await
    }

    /// Has a guard scrub its member's copy from now, and returns the flaw that it finds, if any.
    pub async fn scrub(&self, place: usize) -> io::Result<Option<String>> {
        let asked = self.call(place, Request::Scrub).await?;
        let mut begun = asked.scrubs.begun;
        loop {
            sleep(POLL_PERIOD).await;
            let report = self.report_of(place).await?;
            if report.session != asked.session || report.state != State::Voting {
                return Err(io::Error::other("it does not run"));
            }
            if report.scrubs.ended > asked.scrubs.begun {
                return Ok(report.flaw);
            }
            // A scrub that fails begins again.
            if report.scrubs.begun > begun && !self.works(place).await {
                return Err(io::Error::other("it does not work"));
            }
            begun = report.scrubs.begun;
        }
    }

    async fn call(&self, place: usize, request: Request) -> io::Result<Report> {
        let member = &self.members[place];
        let exchange = async {
            let socket = TcpStream::connect((member.host.as_str(), member.guard_port)).await?;
            socket.set_nodelay(true)?;
            let mut stream = self.tls.connect(MEMBER_NAME.try_into().expect("it is a DNS name"), socket).await?;
            send(&mut stream, &request).await?;
            receive::<Report>(&mut stream).await
        };
        let report = timeout(CALL_TIME_MAX, exchange).await??;
        (report.place == place).then_some(report).ok_or_else(|| io::Error::other("it was given the wrong --member"))
    }
}

/// Answers callers for ever.
pub async fn serve(
    listener: TcpListener,
    tls: TlsAcceptor,
    answer: impl Fn(Request) -> Report + Clone + Send + Sync + 'static,
    holder: Arc<dyn Holder>,
    place: Place,
) {
    let mut lobby = Lobby::new(listener, 0);
    loop {
        let (socket, _, ticket) = lobby.next().await;
        let (tls, answer, holder) = (tls.clone(), answer.clone(), holder.clone());
        // Gives back a connection that is for bodies.
        let exchange = async move {
            let mut stream = tls.accept(bodies::tune(socket)?).await?;
            if stream.get_ref().1.alpn_protocol() == Some(bodies::PROTOCOL) {
                return Ok(Some(stream));
            }
            let report = answer(receive(&mut stream).await?);
            send(&mut stream, &report).await.map(|()| None)
        };
        tokio::spawn(async move {
            if let Some(Ok(Ok(Some(stream)))) = ticket.unless_evicted(timeout(CALL_TIME_MAX, exchange)).await {
                ticket.leave();
                bodies::serve(stream, &*holder, place).await.ok();
            }
        });
    }
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    stream.write_all(&bytes).await?;
    stream.shutdown().await
}

async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut bytes = Vec::new();
    stream.take(MESSAGE_BYTES_MAX).read_to_end(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

pub type TlsResult<T> = Result<T, Box<dyn std::error::Error>>;

/// The protocol's versions, the newest first. The TLS handshake picks the first that both ends have, or fails.
fn protocols() -> Vec<Vec<u8>> {
    (PROTOCOL_VERSION_MIN..=PROTOCOL_VERSION).rev().map(|version| format!("tutti-guard/{version}").into()).collect()
}

pub fn acceptor(identity: &Identity) -> TlsResult<TlsAcceptor> {
    let mut config = identity.parse()?.server_config()?;
    config.alpn_protocols = [protocols(), vec![bodies::PROTOCOL.into()]].concat();
    Ok(Arc::new(config).into())
}
