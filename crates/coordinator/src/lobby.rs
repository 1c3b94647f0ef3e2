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

/// Seats besides those for the callers that are expected all at once.
const SEATS_EXTRA: usize = 512;
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(50);

type Seats = Arc<Mutex<BTreeMap<u64, CancellationToken>>>;

pub(crate) struct Lobby {
    listener: TcpListener,
    seats: Seats,
    seats_max: usize,
    arrivals: u64,
}

/// One connection's place in the lobby.
pub(crate) struct Seat {
    seats: Seats,
    number: u64,
    evicted: CancellationToken,
}

impl Lobby {
    pub fn new(listener: TcpListener, callers_expected: usize) -> Self {
        Lobby { listener, seats: Seats::default(), seats_max: callers_expected + SEATS_EXTRA, arrivals: 0 }
    }

    pub async fn next(&mut self) -> (TcpStream, SocketAddr, Seat) {
        loop {
            match self.listener.accept().await {
                Ok((stream, peer)) => return (stream, peer, self.seat()),
                Err(error) => {
                    // Most likely out of file descriptors, and a stranger may be holding them.
                    tracing::warn!(%error, "cannot accept a connection");
                    self.evict_down_to(|waiting| waiting / 2);
                    tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                }
            }
        }
    }

    fn seat(&mut self) -> Seat {
        self.evict_down_to(|_| self.seats_max - 1);
        self.arrivals += 1;
        let seat = Seat { seats: self.seats.clone(), number: self.arrivals, evicted: CancellationToken::new() };
        lock(&self.seats).insert(seat.number, seat.evicted.clone());
        seat
    }

    fn evict_down_to(&self, limit: impl FnOnce(usize) -> usize) {
        let mut seats = lock(&self.seats);
        for _ in limit(seats.len())..seats.len() {
            seats.pop_first().inspect(|(_, evicted)| evicted.cancel());
        }
    }
}

impl Seat {
    /// Runs `work`, unless the seat is needed for a newcomer first.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }

    /// Gives up the seat. The connection can no longer be evicted.
    pub fn leave(&self) {
        lock(&self.seats).remove(&self.number);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave();
    }
}

fn lock(seats: &Seats) -> std::sync::MutexGuard<'_, BTreeMap<u64, CancellationToken>> {
    seats.lock().expect("no holder of the lock panics")
}
