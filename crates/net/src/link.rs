//! Making a link: the TLS handshake, then the worker's hello and the coordinator's answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tutti_protocol::{Hello, PROTOCOL_VERSION, common_version};

use crate::credentials::{self, COORDINATOR_NAME, Certificate, Identity};
use crate::socket::Socket;
use crate::{ByteCount, Error, Receiver, Sender};

/// A lost SYN is retried here rather than by the kernel, whose waits double.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
/// Long, since a worker pays bytes for each attempt and a crowded host is slow.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(20);
/// The largest report: a worker's list of all that it holds.
const UP_FRAME_BYTES_MAX: usize = 1 << 20;
/// The largest frame from a worker that has not been accepted yet. It may be revoked, and may have a whole lobby of
/// connections, so it must cost no more than a stranger.
const GREETING_BYTES_MAX: usize = 4 << 10;
const NAME_BYTES_MAX: usize = 128;

/// An authenticated, encrypted stream between two nodes.
pub type Stream = TlsStream<Socket>;

/// A link between a worker and a coordinator that have accepted each other.
pub struct Link {
    /// Where messages go.
    pub sender: Sender<WriteHalf<Stream>>,
    /// Where messages come from.
    pub receiver: Receiver<ReadHalf<Stream>>,
    /// What the peer has written to its socket.
    pub received: ByteCount,
    /// The newest protocol version that both ends know. No message from a later one may be sent.
    pub version: u32,
    /// The certificate that the peer has shown.
    pub peer: Certificate,
}

impl Link {
    fn new(stream: Stream, frame_bytes_max: usize) -> Result<Self, Error> {
        let received = stream.get_ref().0.received.clone();
        let peer = Certificate::parse(peer_certificate(&stream)).map_err(std::io::Error::other)?;
        let (reader, writer) = tokio::io::split(stream);
        let receiver = Receiver::new(reader, frame_bytes_max);
        Ok(Link { sender: Sender::new(writer), receiver, received, version: PROTOCOL_VERSION, peer })
    }
}

/// Joins the coordinator at `address` as a worker, which will accept orders of up to `frame_bytes_max`.
pub async fn dial(connector: &Connector, address: &str, hello: &Hello, frame_bytes_max: usize) -> Result<Link, Error> {
    let mut link = Link::new(connector.connect(address).await?, frame_bytes_max)?;
    link.sender.queue(&PROTOCOL_VERSION)?;
    link.sender.send(hello).await?;
    let answer: Result<u32, String> = in_time(HANDSHAKE_TIME_MAX, link.receiver.receive()).await?;
    let offered = answer.map_err(Error::Refused)?;
    link.version = common_version(offered).ok_or_else(|| Error::Refused(too_far_apart(PROTOCOL_VERSION, offered)))?;
    Ok(link)
}

/// Opens streams to coordinators.
#[derive(Clone)]
pub struct Connector(Arc<dyn Fn() -> Result<TlsConnector, credentials::Error> + Send + Sync>);

impl Connector {
    /// A connector that proves itself with `identity`.
    pub fn new(identity: &Identity) -> Result<Self, rustls::Error> {
        let tls = tls_connector(identity)?;
        Ok(Connector(Arc::new(move || Ok(tls.clone()))))
    }

    /// A connector that calls `load` for each connection, and so takes up new credentials with no restart.
    /// It is called once now, so that a mistake shows at the start.
    pub fn reloading(
        load: impl Fn() -> Result<Identity, credentials::Error> + Send + Sync + 'static,
    ) -> Result<Self, credentials::Error> {
        let connector = move || Ok(tls_connector(&load()?)?);
        connector()?;
        Ok(Connector(Arc::new(connector)))
    }

    /// Connects to whichever coordinator of this cluster is at `address`. They all show the same certificate.
    pub async fn connect(&self, address: &str) -> Result<Stream, Error> {
        let socket = Socket::new(in_time(CONNECT_TIME_MAX, TcpStream::connect(address)).await?)?;
        Ok(in_time(HANDSHAKE_TIME_MAX, self.0()?.connect(coordinator_name(), socket)).await?.into())
    }
}

fn tls_connector(identity: &Identity) -> Result<TlsConnector, rustls::Error> {
    let mut config = identity.client_config()?;
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Who has connected to a coordinator.
pub enum Caller {
    /// A worker of a release that this one works with.
    Worker(Hello, Box<Link>),
    /// Another coordinator, which forwards its clients' HTTP requests.
    Coordinator(Box<Stream>),
}

/// A coordinator's side of the handshake.
#[derive(Clone)]
pub struct Acceptor {
    tls: TlsAcceptor,
    revoked: watch::Receiver<BTreeSet<String>>,
}

impl Acceptor {
    /// An acceptor for the nodes of `identity`'s cluster.
    pub fn new(identity: &Identity) -> Result<Self, rustls::Error> {
        let mut config = identity.server_config()?;
        config.send_tls13_tickets = 0;
        Ok(Acceptor { tls: Arc::new(config).into(), revoked: watch::Sender::default().subscribe() })
    }

    /// Makes it refuse the workers whose names are in `revoked` when they call.
    pub fn refusing(self, revoked: watch::Receiver<BTreeSet<String>>) -> Self {
        Acceptor { revoked, ..self }
    }

    /// Learns who is calling. A stranger gets no further than the TLS handshake.
    pub async fn accept(&self, stream: TcpStream) -> Result<Caller, Error> {
        let stream: Stream = in_time(HANDSHAKE_TIME_MAX, self.tls.accept(Socket::new(stream)?)).await?.into();
        if is_coordinator(&stream) {
            return Ok(Caller::Coordinator(Box::new(stream)));
        }
        let mut link = Link::new(stream, GREETING_BYTES_MAX)?;
        let verdict = in_time(HANDSHAKE_TIME_MAX, self.hear_hello(&mut link)).await?;
        link.sender.send(&verdict.as_ref().map(|_| link.version)).await?;
        let hello = verdict.map_err(Error::Refused)?;
        link.receiver.allow(UP_FRAME_BYTES_MAX);
        Ok(Caller::Worker(hello, Box::new(link)))
    }

    async fn hear_hello(&self, link: &mut Link) -> Result<Result<Hello, String>, Error> {
        let offered: u32 = link.receiver.receive().await?;
        let Some(version) = common_version(offered) else { return Ok(Err(too_far_apart(offered, PROTOCOL_VERSION))) };
        link.version = version;
        let hello: Hello = link.receiver.receive().await?;
        let certified = link.peer.worker.as_deref().unwrap_or_default();
        let zone = Some(&hello.zone).filter(|zone| !zone.is_empty());
        let names = [&hello.name, &hello.host, &hello.kernels, &hello.release];
        Ok(if names.into_iter().chain(zone).any(|name| !is_name(name)) {
            Err(format!("a worker's --name, --host and --zone must have 1 to {NAME_BYTES_MAX} bytes, and be printable"))
        } else if certified != hello.name {
            Err(format!("worker {} has the certificate of {certified:?}; drop --name, or give it its own", hello.name))
        } else if self.revoked.borrow().contains(&hello.name) {
            Err(format!("worker {} is revoked for good; give the machine a certificate for another name", hello.name))
        } else {
            Ok(hello)
        })
    }
}

fn too_far_apart(worker: u32, coordinator: u32) -> String {
    format!(
        "the worker speaks protocol version {worker} and the coordinator {coordinator}, which are too far apart; \
         install the same release of tutti on both, or neighbouring ones (see docs/upgrading.md)"
    )
}

/// Whether a worker may go by `name`. Names go into logs and onto operators' terminals.
pub fn is_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control)
}

fn is_coordinator(stream: &Stream) -> bool {
    ParsedCertificate::try_from(peer_certificate(stream))
        .is_ok_and(|certificate| rustls::client::verify_server_name(&certificate, &coordinator_name()).is_ok())
}

fn peer_certificate(stream: &Stream) -> &CertificateDer<'static> {
    stream.get_ref().1.peer_certificates().and_then(<[_]>::first).expect("the handshake demands a certificate")
}

fn coordinator_name() -> ServerName<'static> {
    COORDINATOR_NAME.try_into().expect("it is a DNS name")
}

async fn in_time<T, E: Into<Error>>(limit: Duration, work: impl Future<Output = Result<T, E>>) -> Result<T, Error> {
    timeout(limit, work).await.map_err(|_| Error::Timeout)?.map_err(Into::into)
}
