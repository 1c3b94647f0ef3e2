//! Where connections wait until they have shown who they are.
//!
//! Refusing newcomers to a full lobby would let a stranger shut everyone out, by opening connections and saying nothing.
//! So a newcomer evicts another: the oldest connection of the source address that has the most. A flood then evicts only
//! its own. A caller that shares the flood's address, as behind a load balancer, has the time that the flood takes to
//! fill the lobby: a second, at 8,000 connections a second.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

/// The bound on [`Lobby::capacity`], for memory: a stranger can make a connection take about 64 KiB.
const CAPACITY_MAX: usize = 8192;
/// A coordinator has two lobbies, which leave it half of its open files.
const OPEN_FILES_PER_TICKET: usize = 4;
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A listener that bounds the connections of callers who are not yet known.
pub struct Lobby {
    listener: TcpListener,
    waiting: Arc<Mutex<Waiting>>,
    tickets_max: usize,
    arrivals: u64,
}

/// One connection's place in the lobby.
pub struct Ticket {
    waiting: Arc<Mutex<Waiting>>,
    source: IpAddr,
    number: u64,
    evicted: CancellationToken,
}

impl Lobby {
    /// A lobby with room for `callers_expected`, who may all come at once, on top of its [capacity](Lobby::capacity).
    pub fn new(listener: TcpListener, callers_expected: usize) -> Self {
        Lobby { listener, waiting: Arc::default(), tickets_max: callers_expected + Self::capacity(), arrivals: 0 }
    }

    /// How many strangers a lobby of this process holds, given its limit on open files.
    pub fn capacity() -> usize {
        (crate::host::open_files_max() / OPEN_FILES_PER_TICKET).clamp(1, CAPACITY_MAX)
    }

    /// The next connection, with its peer's address and its ticket.
    pub async fn next(&mut self) -> (TcpStream, SocketAddr, Ticket) {
        loop {
            match self.listener.accept().await {
                Ok((stream, peer)) => return (stream, peer, self.issue_ticket(source_of(peer.ip()))),
                Err(error) => {
                    // Most likely out of file descriptors, and a stranger may be holding them.
                    tracing::warn!(%error, "cannot accept a connection");
                    let half = lock(&self.waiting).count / 2;
                    lock(&self.waiting).evict_down_to(half);
                    tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                }
            }
        }
    }

    fn issue_ticket(&mut self, source: IpAddr) -> Ticket {
        self.arrivals += 1;
        let evicted = CancellationToken::new();
        let mut waiting = lock(&self.waiting);
        waiting.evict_down_to(self.tickets_max - 1);
        waiting.change(source, |queue| queue.insert(self.arrivals, evicted.clone()));
        Ticket { waiting: self.waiting.clone(), source, number: self.arrivals, evicted }
    }
}

impl Ticket {
    /// Runs `work`, unless the connection is evicted first.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }

    /// Leaves the lobby. The connection can no longer be evicted.
    pub fn leave(&self) {
        lock(&self.waiting).change(self.source, |queue| queue.remove(&self.number));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
    }
}

/// One source's connections, by their order of arrival.
type Queue = BTreeMap<u64, CancellationToken>;
/// A source's count of connections, and the number of its oldest. The highest rank loses a connection first.
type Rank = (usize, Reverse<u64>, IpAddr);

#[derive(Default)]
struct Waiting {
    queues: HashMap<IpAddr, Queue>,
    ranks: BTreeSet<Rank>,
    count: usize,
}

impl Waiting {
    fn evict_down_to(&mut self, count_max: usize) {
        while self.count > count_max
            && let Some(&(_, _, source)) = self.ranks.last()
            && let Some((_, evicted)) = self.change(source, Queue::pop_first)
        {
            evicted.cancel();
        }
    }

    /// Edits one source's queue, and keeps the ranks and the count true.
    fn change<T>(&mut self, source: IpAddr, edit: impl FnOnce(&mut Queue) -> T) -> T {
        let rank = |queue: &Queue| Some((queue.len(), Reverse(*queue.first_key_value()?.0), source));
        let mut queue = self.queues.remove(&source).unwrap_or_default();
        if let Some(before) = rank(&queue) {
            self.ranks.remove(&before);
        }
        self.count -= queue.len();
        let result = edit(&mut queue);
        self.count += queue.len();
        if let Some(after) = rank(&queue) {
            self.ranks.insert(after);
            self.queues.insert(source, queue);
        }
        result
    }
}

/// With IPv6, one machine is usually given all the addresses that share their first 64 bits.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

fn lock(waiting: &Mutex<Waiting>) -> MutexGuard<'_, Waiting> {
    waiting.lock().expect("no holder of the lock panics")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Admits callers from these addresses to a lobby for three, and returns the places of those that were evicted.
    async fn evicted(callers: &[&str]) -> Vec<usize> {
        let mut lobby = Lobby { tickets_max: 3, ..Lobby::new(TcpListener::bind("127.0.0.1:0").await.unwrap(), 0) };
        let tickets: Vec<_> = callers.iter().map(|ip| lobby.issue_ticket(source_of(ip.parse().unwrap()))).collect();
        let evicted = (0..tickets.len()).filter(|&place| tickets[place].evicted.is_cancelled()).collect();
        drop(tickets);
        let waiting = lock(&lobby.waiting);
        assert!(waiting.count == 0 && waiting.queues.is_empty() && waiting.ranks.is_empty());
        evicted
    }

    #[tokio::test]
    async fn the_busiest_source_loses_its_oldest() {
        assert_eq!(evicted(&["1.0.0.1", "2.0.0.2", "2.0.0.2", "2.0.0.2", "2.0.0.2"]).await, [1, 2]);
        assert_eq!(evicted(&["1.0.0.1", "2.0.0.2", "3.0.0.3", "4.0.0.4"]).await, [0]);
        assert_eq!(evicted(&["1:1::1", "2:2::1", "2:2::2", "2:2::3"]).await, [1]);
        assert_eq!(evicted(&["::ffff:1.0.0.1", "::ffff:2.0.0.2", "::ffff:2.0.0.2", "::1"]).await, [1]);
    }
}
