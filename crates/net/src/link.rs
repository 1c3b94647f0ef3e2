//! A link, and the dialling end's side of making one: the TLS handshake, then the worker's hello and the coordinator's answer.

use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConfig;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, TlsStream};
use tutti_protocol::{Hello, PROTOCOL_VERSION};

use crate::credentials::{self, COORDINATOR_NAME, Certificate, Identity};
use crate::socket::Socket;
use crate::{ByteCount, Error, Receiver, Sender};

/// A lost SYN is retried here rather than by the kernel, whose waits double.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
/// Long, since a worker pays bytes for each attempt and a crowded host is slow.
pub(crate) const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(20);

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
    /// The certificate that the peer has shown.
    pub peer: Certificate,
}

impl Link {
    pub(crate) fn new(stream: Stream, frame_bytes_max: usize) -> Result<Self, Error> {
        let received = stream.get_ref().0.received.clone();
        let peer = Certificate::parse(peer_certificate(&stream)).map_err(std::io::Error::other)?;
        let (reader, writer) = tokio::io::split(stream);
        let receiver = Receiver::new(reader, frame_bytes_max);
        Ok(Link { sender: Sender::new(writer), receiver, received, peer })
    }
}

/// Joins the coordinator at `address` as a worker, which will accept orders of up to `frame_bytes_max`.
pub async fn dial(connector: &Connector, address: &str, hello: &Hello, frame_bytes_max: usize) -> Result<Link, Error> {
    let mut link = Link::new(connector.connect(address).await?, frame_bytes_max)?;
    link.sender.queue(&PROTOCOL_VERSION)?;
    link.sender.send(hello).await?;
    let answer: Result<u32, String> = in_time(HANDSHAKE_TIME_MAX, link.receiver.receive()).await?;
    answer.and_then(|theirs| check_versions(PROTOCOL_VERSION, theirs)).map_err(Error::Refused)?;
    Ok(link)
}

/// Opens streams to coordinators.
#[derive(Clone)]
pub struct Connector(Arc<dyn Fn() -> Result<TlsConnector, credentials::Error> + Send + Sync>);

impl Connector {
    /// A connector that proves itself with `identity`.
    pub fn new(identity: &Identity) -> Result<Self, rustls::Error> {
        let tls = tls_connector(identity.client_config()?, None);
        Ok(Connector(Arc::new(move || Ok(tls.clone()))))
    }

    /// A connector that calls `load` for each connection, and so takes up new credentials with no restart.
    /// It is called once now, so that a mistake shows at the start.
    pub fn reloading(
        load: impl Fn() -> Result<Identity, credentials::Error> + Send + Sync + 'static,
    ) -> Result<Self, credentials::Error> {
        Self::offering(None, move || Ok(load()?.client_config()?))
    }

    /// As [`Connector::reloading`], for any TLS settings, and with a name to offer first in ALPN.
    pub(crate) fn offering(
        protocol: Option<&'static [u8]>,
        load: impl Fn() -> Result<ClientConfig, credentials::Error> + Send + Sync + 'static,
    ) -> Result<Self, credentials::Error> {
        let connector = move || Ok(tls_connector(load()?, protocol));
        connector()?;
        Ok(Connector(Arc::new(connector)))
    }

    /// Connects to whichever coordinator of this cluster is at `address`. They all show the same certificate.
    pub async fn connect(&self, address: &str) -> Result<Stream, Error> {
        let socket = Socket::new(in_time(CONNECT_TIME_MAX, TcpStream::connect(address)).await?)?;
        Ok(in_time(HANDSHAKE_TIME_MAX, self.0()?.connect(coordinator_name(), socket)).await?.into())
    }
}

fn tls_connector(mut config: ClientConfig, protocol: Option<&[u8]>) -> TlsConnector {
    config.resumption = rustls::client::Resumption::disabled();
    config.alpn_protocols.splice(..0, protocol.map(Vec::from));
    Arc::new(config).into()
}

pub(crate) fn check_versions(worker: u32, coordinator: u32) -> Result<(), String> {
    if worker == coordinator {
        return Ok(());
    }
    Err(format!(
        "the worker speaks protocol version {worker} and the coordinator {coordinator}; install the same release of tutti on \
         both (see docs/operating/upgrading.md)"
    ))
}

pub(crate) fn is_coordinator(stream: &Stream) -> bool {
    ParsedCertificate::try_from(peer_certificate(stream))
        .is_ok_and(|certificate| rustls::client::verify_server_name(&certificate, &coordinator_name()).is_ok())
}

fn peer_certificate(stream: &Stream) -> &CertificateDer<'static> {
    stream.get_ref().1.peer_certificates().and_then(<[_]>::first).expect("the handshake demands a certificate")
}

fn coordinator_name() -> ServerName<'static> {
    COORDINATOR_NAME.try_into().expect("it is a DNS name")
}

pub(crate) async fn in_time<T, E: Into<Error>>(
    limit: Duration,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, Error> {
    timeout(limit, work).await.map_err(|_| Error::Timeout)?.map_err(Into::into)
}
