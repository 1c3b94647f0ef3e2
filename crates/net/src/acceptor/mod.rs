//! A coordinator's side of the handshake.
//!
//! The caller's ALPN chooses one of four TLS configurations, and each trusts its own authority. So a certificate that
//! was got with a join token can only be a joined worker's, whatever it says. And no worker's or coordinator's certificate
//! reaches the ledger's mirror.

use std::sync::Arc;

use rustls::ServerConfig;
use time::OffsetDateTime;
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tutti_protocol::{Hello, PROTOCOL_VERSION};

use crate::Error;
use crate::admissions::{Admission, Admissions, name_of};
use crate::credentials::{self, Identity, JoinAuthority, workers};
use crate::join::{ALPN_JOIN, ALPN_JOINED, GREETING_BYTES_MAX, JoinAnswer, JoinRequest, Refusal};
use crate::link::{HANDSHAKE_TIME_MAX, Link, Stream, check_versions, in_time, is_coordinator};
use crate::socket::Socket;
use crate::{Receiver, Sender};

/// The largest report: a worker's list of all that it holds.
const UP_FRAME_BYTES_MAX: usize = 1 << 20;
const NAME_BYTES_MAX: usize = 128;

/// Who has connected to a coordinator.
pub enum Caller {
    /// A worker of a release that this one works with. The link must end when its admission does.
    Worker(Hello, Box<Link>, Admission),
    /// Another coordinator, which forwards its clients' HTTP requests.
    Coordinator(Box<Stream>),
    /// A machine with a join token. It has been given a certificate, and will dial again as a worker.
    Certified,
    /// A holder of the ledger's certificate, which calls this coordinator's mirror.
    Mirror(Box<Stream>),
}

/// What a caller had to show in the handshake. This follows from the configuration that was used, and must not be read
/// from the ALPN that was agreed: a caller may offer another in a second `ClientHello`.
enum Shown {
    NodeCertificate,
    JoinedCertificate,
    LedgerCertificate,
    Nothing,
}

/// Learns who is calling a coordinator, and certifies those who have a join token.
#[derive(Clone)]
pub struct Acceptor {
    for_nodes: Arc<ServerConfig>,
    for_joining: Arc<ServerConfig>,
    for_joined: Arc<ServerConfig>,
    for_mirror: Option<Arc<ServerConfig>>,
    join_authority: Arc<JoinAuthority>,
    admissions: Arc<Admissions>,
}

impl Acceptor {
    /// An acceptor for the nodes of `identity`'s cluster, which lets in the workers that `admissions` allows.
    pub fn new(identity: &Identity, admissions: Arc<Admissions>) -> Result<Self, credentials::Error> {
        let offering = |protocols: &[&[u8]], mut config: ServerConfig| {
            config.send_tls13_tickets = 0;
            config.alpn_protocols.extend(protocols.iter().copied().map(Vec::from));
            Arc::new(config)
        };
        let join_authority = JoinAuthority::generate()?;
        Ok(Acceptor {
            for_nodes: offering(&[], identity.server_config()?),
            for_joining: offering(&[ALPN_JOIN], identity.server_config_for_anyone()?),
            for_joined: offering(&[ALPN_JOINED], identity.trusting_only(&join_authority.pem())?.server_config()?),
            for_mirror: None,
            join_authority: join_authority.into(),
            admissions,
        })
    }

    /// The same acceptor, which uses `config` for a caller whose first offer in ALPN is one of its protocols.
    #[must_use]
    pub fn with_mirror(self, config: Arc<ServerConfig>) -> Self {
        Acceptor { for_mirror: Some(config), ..self }
    }

    /// Learns who is calling. A stranger gets no further than the TLS handshake, or the refusal of its join token.
    pub async fn accept(&self, stream: TcpStream) -> Result<Caller, Error> {
        let (stream, shown) = in_time(HANDSHAKE_TIME_MAX, self.shake_hands(stream)).await?;
        let has_joined = match shown {
            Shown::Nothing => return in_time(HANDSHAKE_TIME_MAX, self.certify(stream)).await,
            Shown::LedgerCertificate => return Ok(Caller::Mirror(Box::new(stream))),
            Shown::NodeCertificate if is_coordinator(&stream) => return Ok(Caller::Coordinator(Box::new(stream))),
            Shown::NodeCertificate => false,
            Shown::JoinedCertificate => true,
        };
        let mut link = Link::new(stream, GREETING_BYTES_MAX)?;
        let verdict = in_time(HANDSHAKE_TIME_MAX, self.hear_hello(&mut link, has_joined)).await?;
        link.sender.send(&verdict.as_ref().map(|_| PROTOCOL_VERSION)).await?;
        let (hello, admission) = verdict.map_err(Error::Refused)?;
        link.receiver.allow(UP_FRAME_BYTES_MAX);
        Ok(Caller::Worker(hello, Box::new(link), admission))
    }

    async fn shake_hands(&self, stream: TcpStream) -> std::io::Result<(Stream, Shown)> {
        let begun = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), Socket::new(stream)?).await?;
        let (config, shown) = match begun.client_hello().alpn().and_then(|mut offered| offered.next()) {
            Some(ALPN_JOIN) => (&self.for_joining, Shown::Nothing),
            Some(ALPN_JOINED) => (&self.for_joined, Shown::JoinedCertificate),
            Some(offer)
                if let Some(config) = &self.for_mirror
                    && config.alpn_protocols.iter().any(|protocol| protocol == offer) =>
            {
                (config, Shown::LedgerCertificate)
            }
            _ => (&self.for_nodes, Shown::NodeCertificate),
        };
        Ok((begun.into_stream(config.clone()).await?.into(), shown))
    }

    async fn certify(&self, mut stream: Stream) -> Result<Caller, Error> {
        let JoinRequest { token, label, public_key } = Receiver::new(&mut stream, GREETING_BYTES_MAX).receive().await?;
        // The token comes first, so that a stranger learns nothing of names, and gets no text of its own into the log.
        let verdict = self.admissions.check_join(&label, &token).await;
        let check_label = |()| workers::check_worker_name(&label).map_err(|error| Refusal::BadName(error.to_string()));
        let answer: JoinAnswer = match verdict.and_then(check_label) {
            Ok(()) => Ok(self.join_authority.certify(&label, &token.id(), &public_key, OffsetDateTime::now_utc())?),
            Err(refusal) => Err(refusal),
        };
        Sender::new(&mut stream).send(&answer).await?;
        match answer {
            Ok(_) => Ok(Caller::Certified),
            // Anyone can cause this, so it counts as a stranger's failed handshake, which floods no log.
            Err(refusal @ Refusal::UnknownToken(_)) => Err(std::io::Error::other(refusal).into()),
            Err(refusal) => Err(Error::Refused(refusal.to_string())),
        }
    }

    async fn hear_hello(&self, link: &mut Link, has_joined: bool) -> Result<Result<(Hello, Admission), String>, Error> {
        if let Err(why) = check_versions(link.receiver.receive().await?, PROTOCOL_VERSION) {
            return Ok(Err(why));
        }
        let hello = Hello { is_transient: has_joined, ..link.receiver.receive().await? };
        let certified = link.peer.worker.as_deref().unwrap_or_default();
        let zone = Some(&hello.zone).filter(|zone| !zone.is_empty());
        let names = [&hello.name, &hello.host, &hello.kernels, &hello.release].into_iter().chain(zone);
        Ok(if !names.map(String::as_str).all(is_name) {
            Err(format!("a worker's --name, --host and --zone must have 1 to {NAME_BYTES_MAX} bytes, and be printable"))
        } else if certified != hello.name {
            Err(format!("worker {} has the certificate of {certified:?}; drop --name, or give it its own", hello.name))
        } else {
            let token_id = has_joined.then(|| link.peer.unit.clone().unwrap_or_default());
            match self.admissions.admit(&hello.name, token_id) {
                Ok(admission) if has_joined => {
                    Ok((Hello { name: name_of(&hello.name, &link.peer.public_key), ..hello }, admission))
                }
                Ok(admission) => Ok((hello, admission)),
                Err(refusal) => Err(refusal.to_string()),
            }
        })
    }
}

/// Whether a worker may go by `name`. Names go into logs and onto operators' terminals.
pub fn is_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control)
}

#[cfg(test)]
mod tests;
