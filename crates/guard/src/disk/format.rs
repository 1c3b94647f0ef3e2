//! The protobuf messages in etcd's files, with just the fields that we read.

use bytes::Bytes;
use prost::Message;
use tutti_ledger::etcd::messages::{Compact, Txn};

/// `walpb.Record`
#[derive(Message)]
pub struct Record {
    #[prost(int64, tag = 1)]
    pub kind: i64,
    /// CRC-32C of the data of every record so far.
    #[prost(uint32, tag = 2)]
    pub crc: u32,
    #[prost(bytes = "bytes", tag = 3)]
    pub data: Bytes,
}

impl Record {
    pub const METADATA: i64 = 1;
    pub const ENTRY: i64 = 2;
    pub const STATE: i64 = 3;
    pub const CRC: i64 = 4;
    pub const SNAPSHOT: i64 = 5;
}

/// `etcdserverpb.Metadata`
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Metadata {
    #[prost(uint64, tag = 1)]
    pub member_id: u64,
    #[prost(uint64, tag = 2)]
    pub cluster_id: u64,
}

/// `raftpb.HardState`
#[derive(Message)]
pub struct HardState {
    #[prost(uint64, tag = 1)]
    pub term: u64,
    #[prost(uint64, tag = 2)]
    pub vote: u64,
    #[prost(uint64, tag = 3)]
    pub commit: u64,
}

/// `raftpb.Entry`
#[derive(Message)]
pub struct Entry {
    #[prost(int32, tag = 1)]
    pub kind: i32,
    #[prost(uint64, tag = 2)]
    pub term: u64,
    #[prost(uint64, tag = 3)]
    pub index: u64,
    #[prost(bytes = "bytes", tag = 4)]
    pub data: Bytes,
}

impl Entry {
    pub const CONF_CHANGE: i32 = 1;
}

/// `etcdserverpb.InternalRaftRequest`, which is what any other entry holds.
#[derive(Message)]
pub struct Request {
    #[prost(message, optional, tag = 4)]
    pub put: Option<()>,
    #[prost(message, optional, tag = 5)]
    pub delete_range: Option<()>,
    #[prost(message, optional, tag = 6)]
    pub txn: Option<Txn>,
    #[prost(message, optional, tag = 7)]
    pub compaction: Option<Compact>,
    #[prost(message, optional, tag = 10)]
    pub alarm: Option<()>,
}

/// `raftpb.ConfChange`
#[derive(Message)]
pub struct ConfChange {
    #[prost(int32, tag = 2)]
    pub kind: i32,
    #[prost(uint64, tag = 3)]
    pub member_id: u64,
    /// The member, as JSON.
    #[prost(bytes = "vec", tag = 4)]
    pub context: Vec<u8>,
}

impl ConfChange {
    pub const ADD: i32 = 0;
    pub const REMOVE: i32 = 1;
    pub const UPDATE: i32 = 2;
    pub const ADD_LEARNER: i32 = 3;
}

/// `walpb.Snapshot`
#[derive(Message)]
pub struct SnapshotMark {
    #[prost(uint64, tag = 1)]
    pub index: u64,
    #[prost(uint64, tag = 2)]
    pub term: u64,
}

/// `snappb.Snapshot`
#[derive(Message)]
pub struct SnapshotFile {
    #[prost(uint32, tag = 1)]
    pub crc: u32,
    #[prost(bytes = "bytes", tag = 2)]
    pub data: Bytes,
}

/// `raftpb.Snapshot`
#[derive(Message)]
pub struct Snapshot {
    /// A tree that lists the members, as JSON.
    #[prost(bytes = "bytes", tag = 1)]
    pub data: Bytes,
    #[prost(message, required, tag = 2)]
    pub metadata: SnapshotMetadata,
}

/// `raftpb.SnapshotMetadata`
#[derive(Message)]
pub struct SnapshotMetadata {
    #[prost(uint64, tag = 2)]
    pub index: u64,
    #[prost(uint64, tag = 3)]
    pub term: u64,
}
