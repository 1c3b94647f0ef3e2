//! Where connections wait until they have shown who they are.
//!
//! A full lobby evicts the one that has waited longest. Refusing newcomers instead would let a stranger shut everyone
//! out by opening connections and saying nothing.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

/// Room in the lobby, on top of that for the callers that are expected all at once.
const TICKETS_EXTRA: usize = 512;
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(50);

type Tickets = Arc<Mutex<BTreeMap<u64, CancellationToken>>>;

pub(crate) struct Lobby {
    listener: TcpListener,
    tickets: Tickets,
    tickets_max: usize,
    arrivals: u64,
}

/// One connection's place in the lobby.
pub(crate) struct Ticket {
    tickets: Tickets,
    number: u64,
    evicted: CancellationToken,
}

impl Lobby {
    pub fn new(listener: TcpListener, callers_expected: usize) -> Self {
        Lobby { listener, tickets: Tickets::default(), tickets_max: callers_expected + TICKETS_EXTRA, arrivals: 0 }
    }

    pub async fn next(&mut self) -> (TcpStream, SocketAddr, Ticket) {
        loop {
            match self.listener.accept().await {
                Ok((stream, peer)) => return (stream, peer, self.issue_ticket()),
                Err(error) => {
                    // Most likely out of file descriptors, and a stranger may be holding them.
                    tracing::warn!(%error, "cannot accept a connection");
                    self.evict_down_to(|waiting| waiting / 2);
                    tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                }
            }
        }
    }

    fn issue_ticket(&mut self) -> Ticket {
        self.evict_down_to(|_| self.tickets_max - 1);
        self.arrivals += 1;
        let ticket = Ticket { tickets: self.tickets.clone(), number: self.arrivals, evicted: CancellationToken::new() };
        lock(&self.tickets).insert(ticket.number, ticket.evicted.clone());
        ticket
    }

    fn evict_down_to(&self, limit: impl FnOnce(usize) -> usize) {
        let mut tickets = lock(&self.tickets);
        for _ in limit(tickets.len())..tickets.len() {
            tickets.pop_first().inspect(|(_, evicted)| evicted.cancel());
        }
    }
}

impl Ticket {
    /// Runs `work`, unless the connection is evicted first.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }

    /// Leaves the lobby. The connection can no longer be evicted.
    pub fn leave(&self) {
        lock(&self.tickets).remove(&self.number);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
    }
}

fn lock(tickets: &Tickets) -> std::sync::MutexGuard<'_, BTreeMap<u64, CancellationToken>> {
    tickets.lock().expect("no holder of the lock panics")
}
