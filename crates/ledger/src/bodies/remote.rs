//! A [`Holder`]'s calls on their way to a member: over mutual TLS to its guard's port, one at a time on each connection.
//!
//! A message is two lengths of four bytes, a head in postcard, and a chunk's bytes if it has any.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tutti_net::Socket;

use super::{Chunk, Holder};
use crate::Address;
use crate::credentials::MEMBER_NAME;
use crate::schema::Upload;
use crate::store::{Key, StoreError};

const MESSAGE_BYTES_MAX: usize = 16 << 20;
const CONNECTIONS_MAX: usize = 16;
const CONNECT_TIME_MAX: Duration = Duration::from_secs(2);
const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// TLS reads a few kilobytes at a time, which without a buffer is a call to the kernel for each.
const READ_BUFFER_BYTES: usize = 128 << 10;

/// The name of this protocol in the TLS handshake, by which a guard tells these connections from other guards'.
pub const PROTOCOL: &[u8] = b"tutti-bodies/1";

/// Which member of how many a holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// From 0.
    pub member: usize,
    /// Three or five.
    pub members: usize,
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// The caller counts a majority by its own list of the members, so the member checks its place in that list.
    Put(Place, Key, u32),
    Holds(Vec<(Key, Option<u32>)>),
    Get(Key),
    Release(Vec<Range<Key>>),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Done,
    Holds(Vec<bool>),
    /// The checksum, if there is such a chunk.
    Chunk(Option<u32>),
    Full,
    Failed(String),
}

/// Answers the calls on one connection until it ends.
pub async fn serve(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    holder: &dyn Holder,
    place: Place,
) -> io::Result<()> {
    loop {
        let (request, bytes) = receive(&mut stream).await?;
        let mut found = Bytes::new();
        let answer = match request {
            Request::Put(listed, ..) if listed != place => {
                Ok(Answer::Failed("it has another list of members; give the same list everywhere, in one order".into()))
            }
            Request::Put(_, key, checksum) => holder.put(Chunk { key, bytes, checksum }).await.map(|()| Answer::Done),
            Request::Holds(chunks) => holder.holds(chunks).await.map(Answer::Holds),
            Request::Get(key) => holder.get(key).await.map(|chunk| {
                found = chunk.as_ref().map(|chunk| chunk.bytes.clone()).unwrap_or_default();
                Answer::Chunk(chunk.map(|chunk| chunk.checksum))
            }),
            Request::Release(ranges) => holder.release(ranges).await.map(|()| Answer::Done),
        };
        let answer = answer.unwrap_or_else(|error| match error {
            StoreError::Full => Answer::Full,
            error => Answer::Failed(error.to_string()),
        });
        send(&mut stream, &answer, found).await?;
    }
}

type Connection = TlsStream<BufReader<Socket>>;

/// A member's holder, as others reach it. It connects when first used.
#[derive(Clone)]
pub struct Remote {
    address: watch::Sender<Address>,
    place: Place,
    tls: TlsConnector,
    idle: Arc<Mutex<Vec<Connection>>>,
    connections: Arc<Semaphore>,
    /// The size of the last chunk that was sent, if the member did not take it. Otherwise 0.
    failed_bytes: Arc<AtomicUsize>,
}

impl Remote {
    pub fn new(address: Address, place: Place, tls: TlsConnector) -> Self {
        let connections = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        Self {
            address: watch::Sender::new(address),
            place,
            tls,
            idle: Arc::default(),
            connections,
            failed_bytes: Arc::default(),
        }
    }

    pub fn move_to(&self, address: Address) {
        self.address.send_replace(address);
        self.idle().clear();
    }

    /// A call that has begun goes on if its caller gives up. So the slowest member of a save keeps its connections.
    async fn call(&self, request: Request, bytes: Bytes) -> Result<(Answer, Bytes), StoreError> {
        let permit = self.connections.clone().acquire_owned().await.expect("the semaphore is never closed");
        let remote = self.clone();
        let call = tokio::spawn(async move {
            let _permit = permit;
            let sent_bytes = bytes.len();
            let answer = timeout(CALL_TIME_MAX, remote.exchange(&request, bytes)).await;
            if matches!(request, Request::Put(..)) {
                let has_arrived = matches!(answer, Ok(Ok((Answer::Done | Answer::Full, _))));
                remote.failed_bytes.store(if has_arrived { 0 } else { sent_bytes }, Relaxed);
            }
            answer?
        });
        match call.await.unwrap_or_else(|stop| Err(stop.into())) {
            Ok((Answer::Full, _)) => Err(StoreError::Full),
            Ok((Answer::Failed(why), _)) => Err(self.failure(why)),
            Ok(answer) => Ok(answer),
            Err(error) => Err(self.failure(error)),
        }
    }

    async fn exchange(&self, request: &Request, bytes: Bytes) -> io::Result<(Answer, Bytes)> {
        let idle = self.idle().pop();
        if let Some(connection) = idle {
            match self.exchange_on(connection, request, bytes.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(_) => self.idle().clear(), // The member may have restarted since they were made.
            }
        }
        let Address { host, guard_port, .. } = self.address.borrow().clone();
        let socket = timeout(CONNECT_TIME_MAX, TcpStream::connect((host.as_str(), guard_port))).await??;
        let connection = self.tls.connect(MEMBER_NAME.try_into().expect("it is a DNS name"), tune(socket)?).await?;
        self.exchange_on(connection, request, bytes).await
    }

    async fn exchange_on(
        &self,
        mut connection: Connection,
        request: &Request,
        bytes: Bytes,
    ) -> io::Result<(Answer, Bytes)> {
        send(&mut connection, request, bytes).await?;
        let answer = receive(&mut connection).await?;
        self.idle().push(connection);
        Ok(answer)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Connection>> {
        self.idle.lock().expect("no holder of the lock panics")
    }

    fn failure(&self, why: impl std::fmt::Display) -> StoreError {
        let Address { host, guard_port, .. } = self.address.borrow().clone();
        StoreError::Unavailable(format!("the bodies of member {}, at {host}:{guard_port}: {why}", self.place.member))
    }

    fn misunderstanding<T>(&self) -> Result<T, StoreError> {
        Err(self.failure("its answer does not fit the question"))
    }
}

#[async_trait]
impl Holder for Remote {
    async fn put(&self, Chunk { key, bytes, checksum }: Chunk) -> Result<(), StoreError> {
        match self.call(Request::Put(self.place, key, checksum), bytes).await? {
            (Answer::Done, _) => Ok(()),
            _ => self.misunderstanding(),
        }
    }

    async fn holds(&self, chunks: Vec<(Key, Option<u32>)>) -> Result<Vec<bool>, StoreError> {
        match self.call(Request::Holds(chunks), Bytes::new()).await? {
            (Answer::Holds(answers), _) => Ok(answers),
            _ => self.misunderstanding(),
        }
    }

    async fn get(&self, key: Key) -> Result<Option<Chunk>, StoreError> {
        match self.call(Request::Get(key.clone()), Bytes::new()).await? {
            (Answer::Chunk(checksum), bytes) => Ok(checksum.map(|checksum| Chunk { key, bytes, checksum })),
            _ => self.misunderstanding(),
        }
    }

    async fn release(&self, ranges: Vec<Range<Key>>) -> Result<(), StoreError> {
        self.call(Request::Release(ranges), Bytes::new()).await.map(drop)
    }

    /// A member may answer questions and yet take no chunk: if only large packets are lost, or if it has another list of
    /// members. So after a chunk has failed, the probe is one as large. No term has its epoch, so the member deletes it.
    async fn probe(&self) -> Result<(), StoreError> {
        // A member that does not answer at all explains the failure.
        self.holds(Vec::new()).await.inspect_err(|_| self.failed_bytes.store(0, Relaxed))?;
        match self.failed_bytes.load(Relaxed) {
            0 => Ok(()),
            bytes => {
                let key = Upload { epoch: 0, sequence: 0 }.chunk("_probe", 0);
                self.put(Chunk::new(key, vec![0; bytes].into())).await
            }
        }
    }
}

/// Makes a socket fit to carry bodies under TLS.
pub fn tune(socket: TcpStream) -> io::Result<BufReader<Socket>> {
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, Socket::new(socket)?))
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), head: &impl Serialize, bytes: Bytes) -> io::Result<()> {
    let head = postcard::to_stdvec(head).map_err(io::Error::other)?;
    let mut start = BytesMut::new();
    for length in [head.len(), bytes.len()] {
        start.put_u32(length.try_into().map_err(io::Error::other)?);
    }
    start.extend(head);
    stream.write_all_buf(&mut Buf::chain(start, bytes)).await?;
    stream.flush().await
}

async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(T, Bytes)> {
    let head_bytes = stream.read_u32().await? as usize;
    let all_bytes = head_bytes.saturating_add(stream.read_u32().await? as usize);
    if all_bytes > MESSAGE_BYTES_MAX {
        return Err(io::Error::other(format!("a message has {all_bytes} bytes")));
    }
    let mut message = BytesMut::zeroed(all_bytes);
    stream.read_exact(&mut message).await?;
    let head = postcard::from_bytes(&message.split_to(head_bytes)).map_err(io::Error::other)?;
    Ok((head, message.freeze()))
}
