//! The links between nodes: who may connect, and how messages are framed.
//!
//! Every link is TLS 1.3 with a certificate at both ends. A worker [`dial`]s every coordinator and says hello; a
//! coordinator [`Acceptor`] turns away strangers, distant releases and other keys. After that a link carries
//! the messages of `tutti_protocol`. Nothing here sends at a fixed rate, because every byte that a worker writes counts
//! against its budget: a dead link is found by the kernel's keep-alive.
//!
//! A worker that has only a join token dials through a [`Joiner`], which first gets a certificate from the coordinator.
//!
//! The [`credentials`] of the whole cluster are made and read here: those of the ledger and the API too.
//!
//! This crate knows nothing of scheduling.
//!
//! # Example
//!
//! A link is a [`Sender`] and a [`Receiver`] of framed messages. Here they are joined by a pipe, in place of TLS.
//!
//! ```
//! use tutti_net::{Error, Receiver, Sender};
//!
//! # #[tokio::main] async fn main() -> Result<(), Error> {
//! let (near, far) = tokio::io::duplex(1024);
//! let mut sender = Sender::new(near);
//! let frame_bytes_max = 64;
//! let mut receiver = Receiver::new(far, frame_bytes_max);
//!
//! sender.send(&"hello").await?;
//! assert_eq!(receiver.receive::<String>().await?, "hello");
//!
//! sender.send(&vec![0u8; 100]).await?;
//! assert!(matches!(receiver.receive::<Vec<u8>>().await, Err(Error::FrameTooLarge { .. })));
//! # Ok(()) }
//! ```

mod acceptor;
mod admissions;
mod client_socket;
pub mod credentials;
mod frame;
pub mod host;
mod join;
mod joiner;
mod link;
mod lobby;
mod socket;
mod starts;
mod tls;
mod vital;

pub use acceptor::{Acceptor, Caller, is_name};
pub use admissions::{Admission, Admissions};
pub use client_socket::ClientSocket;
pub use frame::{Receiver, Sender};
pub use joiner::Joiner;
pub use link::{Connector, Link, Stream, dial};
pub use lobby::{Lobby, Ticket};
pub use socket::{ByteCount, Socket, listen};
pub use starts::{Starts, Turn};
pub use tutti_files::private as private_file;
pub use vital::keep_running;

/// Why a link could not be made, or has ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The socket or TLS failed, or the peer hung up.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// This node's own certificate cannot be read.
    #[error(transparent)]
    Credentials(#[from] credentials::Error),
    /// The handshake took too long.
    #[error("the peer did not finish its handshake in time")]
    Timeout,
    /// A frame's length is over the limit.
    #[error("the peer sent a frame over the limit of {bytes_max} bytes")]
    FrameTooLarge {
        /// The limit on this link.
        bytes_max: usize,
    },
    /// A frame does not hold a message.
    #[error("the peer sent a malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// The coordinator will not have this worker, for a reason that says what to do.
    #[error("{0}")]
    Refused(String),
}
