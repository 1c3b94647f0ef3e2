//! The end that calls.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tutti_net::Socket;

use super::frame;
use super::tls::{HANDSHAKE_TIME_MAX, Tls};
use crate::{Endpoint, Fault, Lane};

/// Requests above this size take the bulk lane, so that a body's chunks hold up no small call.
const SMALL_BYTES_MAX: usize = 256 << 10;
const SMALL_CALLS_MAX: usize = 96;
const LARGE_CALLS_MAX: usize = 32;
/// A caller that has heard most of its peers drops its call to the slowest. So many such calls go on, for so long, and
/// their connections then serve again.
const DROPPED_CALLS_MAX: usize = 32;
const DROPPED_TIME_MAX: Duration = Duration::from_secs(10);
/// A paused peer's kernel accepts connections that nobody answers. No more than these wait there at once.
const DIALS_MAX: usize = 8;
/// A lost SYN is retried by the caller rather than by the kernel, whose waits double.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);

/// The endpoint at an address. A call has no limit in time: its caller sets one.
pub struct Remote {
    urgent_calls: Arc<Pool>,
    small_calls: Arc<Pool>,
    large_calls: Arc<Pool>,
}

struct Pool {
    places: Semaphore,
    calls_max: usize,
    address: String,
    tls: Tls,
    idle: Mutex<Vec<TlsStream<Socket>>>,
    dials: Arc<Semaphore>,
    dropped_calls: Semaphore,
}

impl Remote {
    /// The endpoint at `HOST:PORT`. Nothing is sent yet, and each connection looks the host up afresh.
    pub fn new(address: String, tls: Tls) -> Self {
        let pool = |calls_max| {
            Arc::new(Pool {
                places: Semaphore::new(calls_max),
                calls_max,
                address: address.clone(),
                tls: tls.clone(),
                idle: Mutex::default(),
                dials: Arc::new(Semaphore::new(DIALS_MAX)),
                dropped_calls: Semaphore::new(DROPPED_CALLS_MAX),
            })
        };
        Self {
            urgent_calls: pool(SMALL_CALLS_MAX),
            small_calls: pool(SMALL_CALLS_MAX),
            large_calls: pool(LARGE_CALLS_MAX),
        }
    }
}

#[async_trait]
impl Endpoint for Remote {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        self.call_in(if request.len() <= SMALL_BYTES_MAX { Lane::Usual } else { Lane::Bulk }, request).await
    }

    async fn call_in(&self, lane: Lane, request: Bytes) -> Result<Bytes, Fault> {
        let request = frame::bounded(request)?;
        let chosen = match lane {
            Lane::Urgent => &self.urgent_calls,
            Lane::Usual => &self.small_calls,
            Lane::Bulk => &self.large_calls,
        };
        let _place = chosen.places.acquire().await;
        let (pool, (mut caller, answer)) = (chosen.clone(), oneshot::channel());
        tokio::spawn(async move {
            let mut call = std::pin::pin!(pool.call(request));
            tokio::select! {
                answer = &mut call => drop(caller.send(answer)),
                () = caller.closed() => if let Ok(_place) = pool.dropped_calls.try_acquire() {
                    drop(timeout(DROPPED_TIME_MAX, call).await);
                },
            }
        });
        let answer = answer.await.map_err(io::Error::other).flatten();
        answer.unwrap_or_else(|error| Err(Fault::Down(format!("{}: {}", chosen.address, explain(&error)))))
    }
}

impl Pool {
    async fn call(self: &Arc<Self>, request: Bytes) -> io::Result<Result<Bytes, Fault>> {
        let idle = self.idle.lock().pop();
        if let Some(stream) = idle {
            match self.exchange(stream, request.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(_peer_has_restarted) => self.idle.lock().clear(),
            }
        }
        let (pool, place) = (self.clone(), self.dials.clone().acquire_owned().await);
        // A dial keeps its place even if its call is dropped.
        let stream = tokio::spawn(async move { (pool.dial().await, place).0 }).await??;
        self.exchange(stream, request).await
    }

    async fn dial(&self) -> io::Result<TlsStream<Socket>> {
        let config = self.tls.client_config().await?;
        let socket = Socket::new(timeout(CONNECT_TIME_MAX, TcpStream::connect(&self.address)).await??)?;
        let unchecked_name = "ledger.tutti".try_into().expect("it is a DNS name");
        timeout(HANDSHAKE_TIME_MAX, TlsConnector::from(config).connect(unchecked_name, socket)).await?
    }

    async fn exchange(&self, mut stream: TlsStream<Socket>, request: Bytes) -> io::Result<Result<Bytes, Fault>> {
        frame::send(&mut stream, Ok(request)).await?;
        let answer = frame::receive(&mut stream).await?;
        let mut idle = self.idle.lock();
        if idle.len() < self.calls_max {
            idle.push(stream);
        }
        Ok(answer)
    }
}

fn explain(error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::InvalidData => format!("{error}; both ends need the same ledger/ in their --credentials"),
        io::ErrorKind::UnexpectedEof => "it hung up".into(),
        _ => error.to_string(),
    }
}
