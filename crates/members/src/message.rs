//! What members and clients send each other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendError, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use tutti_store::{Committed, Endpoint, Fault};

use crate::blob::Blob;
use crate::catalogue::{Catalogue, LogId, Types, Writer};
use crate::journal::Log;
use crate::status::Standing;

/// The first byte of a client's request, and of a member's. Members work only with their own release, and clients with later ones too.
const CLIENTS_VERSION: u8 = 1;
const MEMBERS_VERSION: u8 = 2;
/// What every release answers to a request of another version.
pub const UNREADABLE_REQUEST: &str = "it is a member, and cannot read the request: check the port and the version";

/// The slowest link or disk that a call's time limit allows for.
const BYTES_PER_SECOND_MIN: u64 = 1 << 20;

/// A request, and who the sender takes both ends to be. Addresses may change hands, and numbers may not.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    /// How many members there are.
    pub members: u8,
    /// `None` for a client.
    pub from: Option<u8>,
    /// The receiver.
    pub to: u8,
    /// What is asked.
    pub request: Request,
}

#[derive(Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "only the simulation sees it")]
pub enum Request {
    // From anyone.
    Standing,
    // From a client, to the leader.
    Write { name: String, bytes: Bytes, is_inline: bool, writer: Writer },
    Delete(String),
    Get(String),
    List { prefix: String, after: Option<String> },
    // Raft's own.
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Snapshot(crate::catalogue::Vote, Arc<Catalogue>),
    Transfer(TransferLeaderRequest<Types>),
    // The start check's.
    Join,
    Report { with_log: bool },
    // Blobs.
    Push { blob: Blob, bytes: Bytes, is_body: bool },
    Fetch(Arc<str>, Blob),
    // From a client again, since the order is part of the format.
    Stage { name: String, bytes: Bytes, writer: Writer },
    Commit { staged: Vec<String>, parts: Vec<(String, Bytes)>, writer: Writer },
    DeleteAll(Vec<String>),
}

#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "only the simulation sees it")]
pub enum Reply {
    Standing(Standing),
    /// The member does not lead, has not passed its start check, or could not do what was asked. Ask again.
    NotNow,
    Done(bool),
    Full,
    /// The bytes of an object or a file. They are damaged if no sound ones were at hand.
    Bytes(Bytes),
    /// The catalogue lacks the name, or has buried the blob.
    Absent,
    /// The bytes cannot be read.
    Lost,
    Names {
        names: Vec<String>,
        has_more: bool,
    },
    Append(Result<Option<LogId>, StreamAppendError<Types>>),
    Vote(VoteResponse<Types>),
    Snapshot(SnapshotResponse<Types>),
    Transfer(TransferLeaderResponse<Types>),
    Joined {
        catalogue: Catalogue,
        term: u64,
    },
    Report {
        boot: u64,
        /// Absent if it was not asked for, or cannot be read.
        log: Option<Log>,
    },
    Committed(Committed),
}

impl Request {
    /// How long the reply is worth waiting for.
    pub(crate) fn time_max(&self) -> Duration {
        let moving = |bytes: u64| Duration::from_secs(5 + bytes / BYTES_PER_SECOND_MIN);
        match self {
            // Raft sends no heartbeat while the last one is unanswered.
            Self::Append(append) if append.entries.is_empty() => Duration::from_secs(1),
            Self::Vote(_) | Self::PreVote(_) | Self::Transfer(_) => Duration::from_secs(1),
            Self::Standing => Duration::from_secs(2),
            Self::Append(_) | Self::Delete(_) | Self::DeleteAll(_) | Self::List { .. } => moving(0),
            Self::Write { bytes, .. } | Self::Stage { bytes, .. } => moving(bytes.len() as u64) * 2,
            Self::Commit { parts, .. } => moving(parts.iter().map(|(_, bytes)| bytes.len() as u64).sum()) * 2,
            Self::Push { blob, .. } | Self::Fetch(_, blob) => moving(blob.length),
            Self::Get(_) | Self::Snapshot(..) | Self::Join | Self::Report { .. } => moving(8 << 20),
        }
    }
}

impl Envelope {
    pub(crate) async fn send(self, endpoint: &dyn Endpoint) -> Result<Reply, Fault> {
        let time_max = self.request.time_max();
        let reply = tokio::time::timeout(time_max, endpoint.call(encode(&(self.version(), self)))).await;
        let reply = reply.map_err(|_| Fault::Down(format!("it gave no answer in {} s", time_max.as_secs())))??;
        postcard::from_bytes(&reply).map_err(|_| Fault::Down("its answer is not a member's".into()))
    }

    /// Reads a request.
    pub fn open(bytes: &[u8]) -> Result<Self, Fault> {
        let opened = postcard::from_bytes::<(u8, Self)>(bytes).ok().filter(|(version, it)| *version == it.version());
        opened.map(|(_, envelope)| envelope).ok_or_else(|| Fault::Down(UNREADABLE_REQUEST.into()))
    }

    fn version(&self) -> u8 {
        if self.from.is_some() { MEMBERS_VERSION } else { CLIENTS_VERSION }
    }
}

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("every message has a known length").into()
}
