//! What strangers may take of the server: requests a second and connections, for each address and in all.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

/// Below the usual limit of 1,024 open files, so that the blocks can still be written.
pub const CONNECTIONS_MAX: usize = 768;
pub const BODY_BYTES_MAX: usize = 128 << 10;
pub const LIST_OPERATIONS_MAX: u32 = 256;
/// How long a request's head may take to come, and then its body.
pub const READ_TIME_MAX: Duration = Duration::from_secs(10);
/// A connection is closed after this, even if its client has stopped reading.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(120);
const HEAD_BYTES_MAX: usize = 16 << 10;
/// Addresses that are idle are forgotten after so many connections.
const CONNECTIONS_PER_SWEEP: u64 = 4096;

/// One address's allowance.
#[derive(Clone)]
pub struct Allowance {
    address: IpAddr,
    buckets: Arc<DefaultKeyedRateLimiter<IpAddr>>,
}

impl Allowance {
    /// Spends so many tokens, if it has them all.
    pub fn spend(&self, count: u32) -> bool {
        NonZeroU32::new(count).is_none_or(|count| matches!(self.buckets.check_key_n(&self.address, count), Ok(Ok(()))))
    }
}

/// Gives each request an [`Allowance`]. An address may spend `rate` tokens a second, and hold as many connections.
pub async fn serve(mut listener: TcpListener, routes: Router, rate: NonZeroU32) {
    let burst = rate.max(NonZeroU32::new(LIST_OPERATIONS_MAX).expect("a list may have an operation"));
    let buckets = Arc::new(RateLimiter::keyed(Quota::per_second(rate).allow_burst(burst)));
    // The oldest first.
    let mut connections = Vec::<(IpAddr, AbortOnDropHandle<()>)>::new();
    for count in 1u64.. {
        let (stream, peer) = axum::serve::Listener::accept(&mut listener).await;
        if count % CONNECTIONS_PER_SWEEP == 0 {
            buckets.retain_recent();
        }
        connections.retain(|(_, task)| !task.is_finished());
        let (address, holders) = (subscriber(peer.ip()), connections.iter().map(|&(holder, _)| holder));
        if holders.clone().filter(|&holder| holder == address).count() >= rate.get() as usize {
            continue;
        }
        if let Some(place) = to_make_room(holders) {
            let (_, task) = connections.remove(place);
            task.abort();
            let _ = task.await;
        }
        let routes = routes.clone().layer(Extension(Allowance { address, buckets: buckets.clone() }));
        let task = tokio::spawn(async move {
            let _ = stream.set_nodelay(true);
            let mut http = hyper::server::conn::http1::Builder::new();
            http.timer(TokioTimer::new()).header_read_timeout(READ_TIME_MAX).max_buf_size(HEAD_BYTES_MAX);
            let mut connection =
                std::pin::pin!(http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)));
            if tokio::time::timeout(CONNECTION_TIME_MAX, connection.as_mut()).await.is_err() {
                connection.as_mut().graceful_shutdown();
                let _ = tokio::time::timeout(2 * READ_TIME_MAX, connection).await;
            }
        });
        connections.push((address, AbortOnDropHandle::new(task)));
    }
}

/// Which connection to close for a new one, if there is no room: the oldest of an address that holds the most.
/// If the new one waited instead, a few addresses could keep all others out.
fn to_make_room(mut holders: impl ExactSizeIterator<Item = IpAddr> + Clone) -> Option<usize> {
    if holders.len() < CONNECTIONS_MAX {
        return None;
    }
    let mut counts = HashMap::<IpAddr, usize>::new();
    holders.clone().for_each(|holder| *counts.entry(holder).or_default() += 1);
    let most = counts.values().max()?;
    holders.position(|holder| counts[&holder] == *most)
}

/// One subscriber has all the IPv6 addresses that share their first 64 bits.
fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_holds_the_most_connections_makes_room() {
        let address = |text: &str| subscriber(text.parse().unwrap());
        let crowd = (0..CONNECTIONS_MAX - 2).map(|host| address(&format!("2001:db8::{host:x}")));
        let holders = Vec::from_iter([address("192.0.2.1"), address("::ffff:192.0.2.1")].into_iter().chain(crowd));
        assert_eq!(holders[0], holders[1]);
        assert_eq!(to_make_room(holders[1..].iter().copied()), None);
        assert_eq!(to_make_room(holders.iter().copied()), Some(2));
    }
}
