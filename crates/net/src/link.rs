//! Making a link: the TLS handshake, then the worker's hello and the coordinator's answer.

use std::sync::Arc;
use std::time::Duration;

use rustls::server::ParsedCertificate;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tutti_protocol::{Hello, PROTOCOL_VERSION, common_version};

use crate::credentials::{Identity, Role};
use crate::socket::Socket;
use crate::{ByteCount, Error, Receiver, Sender};

/// A lost SYN is retried here rather than by the kernel, whose waits double.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
/// Long, since a worker pays bytes for each attempt and a crowded host is slow.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(20);
/// The largest report: a worker's list of all that it holds.
const UP_FRAME_BYTES_MAX: usize = 1 << 20;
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
}

impl Link {
    fn new(stream: Stream, frame_bytes_max: usize) -> Self {
        let received = stream.get_ref().0.received.clone();
        let (reader, writer) = tokio::io::split(stream);
        let receiver = Receiver::new(reader, frame_bytes_max);
        Link { sender: Sender::new(writer), receiver, received, version: PROTOCOL_VERSION }
    }
}

/// Joins the coordinator at `address` as a worker, which will accept orders of up to `frame_bytes_max`.
pub async fn dial(connector: &Connector, address: &str, hello: &Hello, frame_bytes_max: usize) -> Result<Link, Error> {
    let mut link = Link::new(connector.connect(address).await?, frame_bytes_max);
    link.sender.queue(&PROTOCOL_VERSION)?;
    link.sender.send(hello).await?;
    let answer: Result<u32, String> = in_time(HANDSHAKE_TIME_MAX, link.receiver.receive()).await?;
    let offered = answer.map_err(Error::Refused)?;
    link.version = common_version(offered).ok_or_else(|| Error::Refused(too_far_apart(PROTOCOL_VERSION, offered)))?;
    Ok(link)
}

/// Opens streams to coordinators.
#[derive(Clone)]
pub struct Connector(TlsConnector);

impl Connector {
    /// A connector that proves itself with `identity`.
    pub fn new(identity: &Identity) -> Result<Self, rustls::Error> {
        let mut config = identity.client_config()?;
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Connector(Arc::new(config).into()))
    }

    /// Connects to whichever coordinator of this cluster is at `address`. Certificates name roles, not hosts.
    pub async fn connect(&self, address: &str) -> Result<Stream, Error> {
        let socket = Socket::new(in_time(CONNECT_TIME_MAX, TcpStream::connect(address)).await?)?;
        Ok(in_time(HANDSHAKE_TIME_MAX, self.0.connect(Role::Coordinator.server_name(), socket)).await?.into())
    }
}

/// Who has connected to a coordinator.
pub enum Caller {
    /// A worker with these keys, and of a release that this one works with.
    Worker(Hello, Link),
    /// Another coordinator, which forwards its clients' HTTP requests.
    Coordinator(Box<Stream>),
}

/// A coordinator's side of the handshake.
#[derive(Clone)]
pub struct Acceptor {
    tls: TlsAcceptor,
    keys: [u8; 32],
}

impl Acceptor {
    /// An acceptor for the nodes of `identity`'s cluster whose manifest has the digest `keys`.
    pub fn new(identity: &Identity, keys: [u8; 32]) -> Result<Self, rustls::Error> {
        let mut config = identity.server_config()?;
        config.send_tls13_tickets = 0;
        Ok(Acceptor { tls: Arc::new(config).into(), keys })
    }

    /// Learns who is calling. A stranger gets no further than the TLS handshake.
    pub async fn accept(&self, stream: TcpStream) -> Result<Caller, Error> {
        let stream: Stream = in_time(HANDSHAKE_TIME_MAX, self.tls.accept(Socket::new(stream)?)).await?.into();
        if is_coordinator(&stream) {
            return Ok(Caller::Coordinator(Box::new(stream)));
        }
        let mut link = Link::new(stream, UP_FRAME_BYTES_MAX);
        let verdict = in_time(HANDSHAKE_TIME_MAX, self.hear_hello(&mut link)).await?;
        link.sender.send(&verdict.as_ref().map(|_| link.version)).await?;
        verdict.map(|hello| Caller::Worker(hello, link)).map_err(Error::Refused)
    }

    async fn hear_hello(&self, link: &mut Link) -> Result<Result<Hello, String>, Error> {
        let offered: u32 = link.receiver.receive().await?;
        let Some(version) = common_version(offered) else { return Ok(Err(too_far_apart(offered, PROTOCOL_VERSION))) };
        link.version = version;
        let hello: Hello = link.receiver.receive().await?;
        Ok(if [&hello.name, &hello.host, &hello.kernels, &hello.release].iter().any(|name| !is_name(name)) {
            Err(format!("a worker's --name and --host must have 1 to {NAME_BYTES_MAX} bytes, and be printable"))
        } else if hello.keys != self.keys {
            let [theirs, ours] = [hello.keys, self.keys].map(|digest| hex::encode(&digest[..8]));
            Err(format!(
                "worker {} has keys {theirs} and the coordinator {ours}; give both the same --keys",
                hello.name
            ))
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

/// Names go into logs and onto operators' terminals.
fn is_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control)
}

fn is_coordinator(stream: &Stream) -> bool {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    certificate.and_then(|certificate| ParsedCertificate::try_from(certificate).ok()).is_some_and(|certificate| {
        rustls::client::verify_server_name(&certificate, &Role::Coordinator.server_name()).is_ok()
    })
}

async fn in_time<T, E: Into<Error>>(limit: Duration, work: impl Future<Output = Result<T, E>>) -> Result<T, Error> {
    timeout(limit, work).await.map_err(|_| Error::Timeout)?.map_err(Into::into)
}
