//! Starting voters that have new addresses when there is no quorum.
//!
//! Only a quorum can tell etcd of a new address, and there is no quorum until the voters reach each other. So for a moment the
//! old addresses must work. etcd reaches other machines through a proxy if it is given one, and the guard's connects it to
//! the new address instead. It never uses a proxy for a loopback address, so a member that had one listens there too.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tutti_ledger::Address;
use tutti_ledger::etcd::messages::{MemberList, MemberUpdate};
use tutti_net::Lobby;

use crate::peers::Peers;
use crate::report::{Move, Round, Start};
use crate::{Error, rejoin};

const CALL_TIME_MAX: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(200);
const REQUEST_BYTES_MAX: u64 = 4096;
/// An etcd with an empty disk looks up its members' names, and tries for 30 s before it does without one that has gone.
const LOOKUP_TIME_MAX: Duration = Duration::from_secs(60);

/// What one member's etcd needs for a round's moves. The default is none.
#[derive(Default)]
pub struct Detour {
    /// The peer URL by which etcd knows this member, if that is an old one.
    pub old_url: Option<String>,
    pub proxy: Option<SocketAddr>,
    /// Dropping this ends the proxy.
    tasks: JoinSet<Infallible>,
}

impl Detour {
    pub async fn open(members: &[Address], me: usize, round: &Round) -> Result<Self, Error> {
        let mut detour = Self::default();
        if round.moves.is_empty() {
            return Ok(detour);
        }
        // Each that starts sees to its own old address, where it may be listening by now.
        let unwatched = round.moves.iter().filter(|voter| voter.place == me || round.starts[voter.place] == Start::No);
        let probe = async |voter: &Move| rejoin::is_listening(&voter.old_url).await.then(|| voter.old_url.clone());
        if let Some(url) = join_all(unwatched.map(probe)).await.into_iter().flatten().next() {
            return Err(Error::PlaceTaken(url));
        }
        let route =
            |voter: &Move| (authority(&voter.old_url).into(), authority(&members[voter.place].peer_url()).into());
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        detour.proxy = Some(listener.local_addr()?);
        detour.tasks.spawn(serve(listener, round.moves.iter().map(route).collect()));
        detour.old_url = round.moves.iter().find(|voter| voter.place == me).map(|voter| voter.old_url.clone());
        Ok(detour)
    }

    /// The host that the others expect in this member's certificate.
    pub fn old_host(&self) -> Option<&str> {
        Some(authority(self.old_url.as_ref()?).rsplit_once(':')?.0.trim_matches(['[', ']']))
    }

    /// This member's old address, if that is a loopback one.
    pub fn old_loopback_address(&self) -> Option<SocketAddr> {
        let host = self.old_host()?;
        let ip = if host == "localhost" {
            Ipv4Addr::LOCALHOST.into()
        } else {
            host.parse().ok().filter(IpAddr::is_loopback)?
        };
        Some(SocketAddr::new(ip, self.old_url.as_ref()?.rsplit_once(':')?.1.parse().ok()?))
    }
}

/// How long the old addresses may hold up a round. Its empty members start one after another.
pub fn delay_max(round: &Round) -> Duration {
    let empty = round.starts.iter().filter(|start| matches!(start, Start::Blank(_)));
    if round.moves.is_empty() { Duration::ZERO } else { empty.map(|_| LOOKUP_TIME_MAX).sum() }
}

/// HOST:PORT, from a peer URL.
pub fn authority(url: &str) -> &str {
    url.trim_start_matches("https://")
}

/// Tells etcd the new addresses, as soon as the member at `me` works.
pub async fn announce(peers: &Peers, me: usize, moves: &[Move]) {
    let etcd = &peers.etcd[me];
    for Move { id, old_url, place } in moves {
        let is_due = async || {
            let members = etcd.call(MemberList {}, CALL_TIME_MAX).await.ok()?.members;
            Some(members.iter().any(|member| member.id == *id && member.peer_urls.contains(old_url)))
        };
        while !peers.works(me).await || is_due().await != Some(false) {
            let update = MemberUpdate { id: *id, peer_urls: vec![peers.members[*place].peer_url()] };
            etcd.call(update, CALL_TIME_MAX).await.ok();
            sleep(POLL_PERIOD).await;
        }
    }
}

/// An HTTP proxy, with a new HOST:PORT for each of some old ones.
async fn serve(listener: TcpListener, routes: BTreeMap<String, String>) -> Infallible {
    let (mut lobby, mut tunnels) = (Lobby::new(listener, 0), JoinSet::new());
    loop {
        let ((socket, _, ticket), routes) = (lobby.next().await, routes.clone());
        while tunnels.try_join_next().is_some() {}
        tunnels.spawn(async move { ticket.unless_evicted(tunnel(socket, routes)).await });
    }
}

async fn tunnel(socket: TcpStream, routes: BTreeMap<String, String>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut caller = BufReader::new(socket);
    let connect = async {
        let (mut request, mut reader) = (String::new(), (&mut caller).take(REQUEST_BYTES_MAX));
        while !request.ends_with("\r\n\r\n") && reader.read_line(&mut request).await? > 0 {}
        let target = request.strip_prefix("CONNECT ").and_then(|rest| rest.split(' ').next());
        let target = target.ok_or(io::ErrorKind::InvalidData)?;
        TcpStream::connect(routes.get(target).map_or(target, String::as_str)).await
    };
    let mut callee = timeout(CALL_TIME_MAX, connect).await??;
    callee.set_nodelay(true)?;
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    copy_bidirectional(&mut caller, &mut callee).await.map(drop)
}
