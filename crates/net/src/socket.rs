//! TCP as the cluster wants it: no delay, dead peers noticed, bytes counted.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Room for every worker to dial at once, as they do when a coordinator restarts.
const PENDING_CONNECTIONS_MAX: u32 = 4096;
/// How long a link may be silent before the kernel probes it.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(3);
/// How long the peer's kernel may fail to answer, or to take more data. A paused process's kernel still answers, so its
/// link ends only if its buffer is full for this long. It then dials again.
#[cfg(target_os = "linux")]
const UNANSWERED_MAX: Duration = Duration::from_secs(8);

/// How long a killed process may take to let go of its port. It looks dead before its last thread has ended.
const RELEASE_TIME_MAX: Duration = Duration::from_secs(3);
const RELEASE_POLL_PERIOD: Duration = Duration::from_millis(20);

/// Listens on an address, even if this node has only just been killed there. It blocks while it waits for the port.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let began = Instant::now();
    loop {
        match listen_now(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && began.elapsed() < RELEASE_TIME_MAX => {}
            result => return result,
        }
        std::thread::sleep(RELEASE_POLL_PERIOD);
    }
}

fn listen_now(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(PENDING_CONNECTIONS_MAX)
}

/// The bytes read from a socket so far, beneath TLS: all that the peer wrote.
#[derive(Clone, Debug, Default)]
pub struct ByteCount(Arc<AtomicU64>);

impl ByteCount {
    /// The bytes since the last call.
    pub fn take(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}

/// A tuned TCP stream that counts what it reads.
#[derive(Debug)]
pub struct Socket {
    stream: TcpStream,
    pub(crate) received: ByteCount,
}

impl Socket {
    /// Tunes `stream`.
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(Duration::from_secs(1)))?;
        #[cfg(target_os = "linux")]
        socket.set_tcp_user_timeout(Some(UNANSWERED_MAX))?;
        Ok(Socket { stream, received: ByteCount::default() })
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = buf.filled().len();
        let poll = Pin::new(&mut self.stream).poll_read(cx, buf);
        self.received.0.fetch_add((buf.filled().len() - before) as u64, Ordering::Relaxed);
        poll
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
