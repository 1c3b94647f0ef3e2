//! The calls and fields of etcd's v3 API that we use, by their numbers in `etcdserverpb`.
//!
//! prost derives the codecs from these, so the build needs no protoc.
#![allow(missing_docs, reason = "etcd's API reference describes them")]

use bytes::Bytes;
use prost::Message;

/// A request that is a method's whole input.
pub trait Call: Message + Clone + 'static {
    const PATH: &str;
    type Answer: Message + Default + 'static;
}

macro_rules! calls {
    ($($method:literal: $request:ty => $answer:ty;)*) => {
        $(impl Call for $request {
            const PATH: &str = concat!("/etcdserverpb.", $method);
            type Answer = $answer;
        })*
    };
}

calls! {
    "KV/Range": Range => RangeAnswer;
    "KV/Txn": Txn => TxnAnswer;
    "KV/Compact": Compact => ();
    "Cluster/MemberList": MemberList => MemberListAnswer;
    "Cluster/MemberAdd": MemberAdd => MemberAddAnswer;
    "Cluster/MemberRemove": MemberRemove => ();
    "Cluster/MemberUpdate": MemberUpdate => ();
    "Cluster/MemberPromote": MemberPromote => ();
    "Maintenance/Status": Status => StatusAnswer;
    "Maintenance/Alarm": Alarm => AlarmAnswer;
    "Maintenance/Defragment": Defragment => ();
    "Maintenance/MoveLeader": MoveLeader => ();
}

#[derive(Clone, Message)]
pub struct Header {
    #[prost(uint64, tag = 1)]
    pub cluster_id: u64,
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
    #[prost(int64, tag = 3)]
    pub revision: i64,
    #[prost(uint64, tag = 4)]
    pub raft_term: u64,
}

#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, repeated, tag = 1)]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    pub success: Vec<Operation>,
    #[prost(message, repeated, tag = 3)]
    pub failure: Vec<Operation>,
}

#[derive(Clone, Message)]
pub struct TxnAnswer {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    pub responses: Vec<OperationAnswer>,
}

/// A test for equality, of the version, the revision or the value.
#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = 2)]
    pub target: i32,
    #[prost(string, tag = 3)]
    pub key: String,
    #[prost(int64, optional, tag = 4)]
    pub version: Option<i64>,
    #[prost(int64, optional, tag = 6)]
    pub mod_revision: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = 7)]
    pub value: Option<Bytes>,
}

impl Compare {
    const VERSION: i32 = 0;
    const MOD_REVISION: i32 = 2;
    const VALUE: i32 = 3;

    /// Holds if `key` has this value, or with `None`, if it is absent.
    pub fn equal(key: String, value: Option<Bytes>) -> Self {
        match value {
            Some(_) => Compare { target: Self::VALUE, key, value, ..Self::default() },
            None => Compare { target: Self::VERSION, key, version: Some(0), ..Self::default() },
        }
    }

    /// Holds if `key` was last written at this revision.
    pub fn written_at(key: String, revision: i64) -> Self {
        Compare { target: Self::MOD_REVISION, key, mod_revision: Some(revision), ..Self::default() }
    }
}

/// Exactly one field is set.
#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, optional, tag = 1)]
    pub range: Option<Range>,
    #[prost(message, optional, tag = 2)]
    pub put: Option<Put>,
    #[prost(message, optional, tag = 3)]
    pub delete_range: Option<DeleteRange>,
    #[prost(message, optional, tag = 4)]
    pub txn: Option<Txn>,
}

impl Operation {
    pub fn range(range: Range) -> Self {
        Self { range: Some(range), ..Self::default() }
    }

    pub fn put(key: String, value: Bytes) -> Self {
        Self { put: Some(Put { key, value }), ..Self::default() }
    }

    pub fn delete(keys: std::ops::Range<String>) -> Self {
        Self { delete_range: Some(DeleteRange { key: keys.start, range_end: keys.end }), ..Self::default() }
    }

    pub fn txn(txn: Txn) -> Self {
        Self { txn: Some(txn), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct OperationAnswer {
    #[prost(message, optional, tag = 1)]
    pub range: Option<RangeAnswer>,
}

#[derive(Clone, Message)]
pub struct Range {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub range_end: Bytes,
    #[prost(int64, tag = 3)]
    pub limit: i64,
    #[prost(int64, tag = 4)]
    pub revision: i64,
    #[prost(bool, tag = 7)]
    pub serializable: bool,
    #[prost(bool, tag = 8)]
    pub keys_only: bool,
    #[prost(bool, tag = 9)]
    pub count_only: bool,
}

impl Range {
    /// A range from here to here holds every key.
    pub const NO_BOUND: Bytes = Bytes::from_static(b"\0");

    /// How many entries a member's own copy had at `revision`. It is an error if that has been compacted away.
    pub fn count_all(revision: i64) -> Self {
        let (key, range_end) = (Self::NO_BOUND, Self::NO_BOUND);
        Self { key, range_end, limit: 0, revision, serializable: true, keys_only: false, count_only: true }
    }
}

#[derive(Clone, Message)]
pub struct RangeAnswer {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(message, repeated, tag = 2)]
    pub kvs: Vec<KeyValue>,
    #[prost(bool, tag = 3)]
    pub more: bool,
    #[prost(int64, tag = 4)]
    pub count: i64,
}

impl From<RangeAnswer> for TxnAnswer {
    fn from(range: RangeAnswer) -> Self {
        Self { header: range.header.clone(), succeeded: true, responses: vec![OperationAnswer { range: Some(range) }] }
    }
}

/// An entry, in an answer or in etcd's database. It has all of etcd's fields, so that it fails to decode when etcd's does.
#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(int64, tag = 2)]
    pub create_revision: i64,
    #[prost(int64, tag = 3)]
    pub mod_revision: i64,
    #[prost(int64, tag = 4)]
    pub version: i64,
    #[prost(bytes = "bytes", tag = 5)]
    pub value: Bytes,
    #[prost(int64, tag = 6)]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(bytes = "bytes", tag = 2)]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct DeleteRange {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub range_end: String,
}

#[derive(Clone, Message)]
pub struct Compact {
    #[prost(int64, tag = 1)]
    pub revision: i64,
    /// Answer only once this member has done the work, and that of every compaction before.
    #[prost(bool, tag = 2)]
    pub physical: bool,
}

#[derive(Clone, Message)]
pub struct Member {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(string, tag = 2)]
    pub name: String,
    #[prost(string, repeated, tag = 3)]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = 5)]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct MemberList {}

#[derive(Clone, Message)]
pub struct MemberListAnswer {
    #[prost(message, repeated, tag = 2)]
    pub members: Vec<Member>,
}

#[derive(Clone, Message)]
pub struct MemberAdd {
    #[prost(string, repeated, tag = 1)]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = 2)]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct MemberAddAnswer {
    #[prost(message, required, tag = 2)]
    pub member: Member,
}

#[derive(Clone, Message)]
pub struct MemberRemove {
    #[prost(uint64, tag = 1)]
    pub id: u64,
}

#[derive(Clone, Message)]
pub struct MemberUpdate {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(string, repeated, tag = 2)]
    pub peer_urls: Vec<String>,
}

#[derive(Clone, Message)]
pub struct MemberPromote {
    #[prost(uint64, tag = 1)]
    pub id: u64,
}

#[derive(Clone, Message)]
pub struct Status {}

#[derive(Clone, Message)]
pub struct StatusAnswer {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(uint64, tag = 3)]
    pub db_size: u64,
    #[prost(uint64, tag = 4)]
    pub leader: u64,
    /// `raftIndex`: how far the member knows the log to be committed.
    #[prost(uint64, tag = 5)]
    pub commit: u64,
    #[prost(uint64, tag = 6)]
    pub raft_term: u64,
    #[prost(string, repeated, tag = 8)]
    pub errors: Vec<String>,
    #[prost(uint64, tag = 9)]
    pub db_size_in_use: u64,
    #[prost(bool, tag = 10)]
    pub is_learner: bool,
}

impl StatusAnswer {
    pub fn is_leader(&self) -> bool {
        self.leader == self.header.member_id
    }
}

#[derive(Clone, Message)]
pub struct Alarm {
    #[prost(int32, tag = 1)]
    pub action: i32,
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
    #[prost(int32, tag = 3)]
    pub alarm: i32,
}

impl Alarm {
    pub const GET: i32 = 0;
    pub const DEACTIVATE: i32 = 2;
    pub const NOSPACE: i32 = 1;
}

#[derive(Clone, Message)]
pub struct AlarmAnswer {
    #[prost(message, repeated, tag = 2)]
    pub alarms: Vec<AlarmMember>,
}

#[derive(Clone, Message)]
pub struct AlarmMember {
    #[prost(uint64, tag = 1)]
    pub member_id: u64,
}

#[derive(Clone, Message)]
pub struct Defragment {}

#[derive(Clone, Message)]
pub struct MoveLeader {
    #[prost(uint64, tag = 1)]
    pub target_id: u64,
}
