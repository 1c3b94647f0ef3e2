//! The process that holds a member's client and peer ports, and passes on to etcd only callers with a certificate.
//!
//! etcd lets a stranger hold a connection for ever, and so use up its open files. So it listens only on Unix sockets in
//! a private folder, and callers wait in a [`Lobby`] until their handshake is done.
//!
//! That process is the guard's own program, run again as a child of etcd. So the ports close when etcd ends, and etcd
//! goes on serving while its guard is paused.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, copy, split};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tutti_ledger::credentials::{Identity, MEMBER_NAME};
use tutti_net::{Lobby, Socket, Ticket};

use crate::Error;
use crate::peers::TlsResult;

/// Holds the [`Settings`], as JSON.
pub const SETTINGS_VARIABLE: &str = "TUTTI_LOBBY";
/// Holds etcd's process id.
pub const PARENT_VARIABLE: &str = "TUTTI_LOBBY_PARENT";
/// etcd's sockets. It takes only names that look like HOST:PORT, in its working folder, which is the lobby's too.
pub const CLIENT_SOCKET: &str = "clients:0";
pub const PEER_SOCKET: &str = "peers:0";

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub clients: SocketAddr,
    pub peers: SocketAddr,
    /// The folder with etcd's certificate, which the lobby shows as its own.
    pub tls: PathBuf,
}

/// If a guard has started this process as its lobby, serves as that and never returns.
///
/// A program that runs a guard must call this first in `main`. The guard runs it with the one argument `ledger_lobby`,
/// so a test program calls this in a test of that name.
pub fn serve_if_lobby() {
    let Ok(settings) = std::env::var(SETTINGS_VARIABLE) else { return };
    let _ = std::fs::write("/proc/self/comm", "tutti-lobby");
    // The kernel kills this process when etcd ends, unless etcd had ended before it was asked to.
    if std::env::var(PARENT_VARIABLE) == Ok(std::os::unix::process::parent_id().to_string()) {
        let Err(error) = run(&settings);
        eprintln!("the ledger's lobby has stopped: {error}");
    }
    std::process::exit(1)
}

fn run(settings: &str) -> Result<Infallible, Error> {
    let Settings { clients, peers, tls } = serde_json::from_str(settings).map_err(io::Error::from)?;
    let identity = Identity::load_saved(&tls)?;
    let ports = ports(&identity).map_err(|error| Error::Tls(error.to_string()))?;
    // With a thread for each port, no flood or large body on the clients' delays the members' heartbeats.
    let (ended, first_to_end) = std::sync::mpsc::channel();
    for (port, address) in ports.into_iter().zip([clients, peers]) {
        let (runtime, ended) = (tokio::runtime::Builder::new_current_thread().enable_all().build()?, ended.clone());
        std::thread::spawn(move || ended.send(runtime.block_on(port.serve(address))));
    }
    first_to_end.recv().expect("this thread holds a sender")
}

/// The clients' port, and the peers'.
fn ports(identity: &Identity) -> TlsResult<[Port; 2]> {
    let identity = identity.parse()?;
    let (mut for_clients, for_peers) = (identity.server_config()?, identity.server_config()?);
    for_clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let connector = Some(Arc::new(identity.client_config()?).into());
    Ok([
        Port { acceptor: Arc::new(for_clients).into(), socket: CLIENT_SOCKET, connector },
        Port { acceptor: Arc::new(for_peers).into(), socket: PEER_SOCKET, connector: None },
    ])
}

#[derive(Clone)]
struct Port {
    acceptor: TlsAcceptor,
    socket: &'static str,
    /// `None` if etcd speaks no TLS on that socket.
    connector: Option<TlsConnector>,
}

impl Port {
    async fn serve(self, address: SocketAddr) -> Result<Infallible, Error> {
        // Until etcd listens, callers are refused at once, and try another member.
        while !Path::new(self.socket).exists() {
            sleep(POLL_PERIOD).await;
        }
        let listener = tutti_net::listen(address);
        let listener = listener.map_err(|source| Error::Listen { address: address.to_string(), source })?;
        let mut lobby = Lobby::new(listener, 0);
        loop {
            let (caller, _, ticket) = lobby.next().await;
            tokio::spawn(self.clone().pass_on(caller, ticket));
        }
    }

    async fn pass_on(self, caller: TcpStream, ticket: Ticket) -> io::Result<()> {
        let handshake = timeout(HANDSHAKE_TIME_MAX, self.acceptor.accept(Socket::new(caller)?));
        let Some(caller) = ticket.unless_evicted(handshake).await else { return Ok(()) };
        let caller = caller??;
        ticket.leave();

        let etcd = UnixStream::connect(self.socket).await?;
        let Some(connector) = self.connector else { return relay(caller, etcd).await };
        let protocols = Vec::from_iter(caller.get_ref().1.alpn_protocol().map(<[u8]>::to_vec));
        let handshake = connector.with_alpn(protocols).connect(MEMBER_NAME.try_into().expect("it is a DNS name"), etcd);
        relay(caller, timeout(HANDSHAKE_TIME_MAX, handshake).await??).await
    }
}

/// Copies both ways until either end closes. Neither has a use for half a connection.
async fn relay(caller: impl AsyncRead + AsyncWrite, etcd: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let ((from_caller, to_caller), (from_etcd, to_etcd)) = (split(caller), split(etcd));
    tokio::select! {
        ended = forward(from_caller, to_etcd) => ended,
        ended = forward(from_etcd, to_caller) => ended,
    }
}

async fn forward(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    let copied = copy(&mut from, &mut to).await;
    to.shutdown().await?;
    copied.map(drop)
}
