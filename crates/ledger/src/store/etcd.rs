//! The replicated engine: three or five etcd members.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use prost::Message;
use tokio::time::{Instant, timeout};

use super::{Key, Store, StoreError, Transaction, only};
use crate::credentials::{self, Identity};
use crate::etcd::messages::{self, Compare, DeleteRange, Operation, Put, Status, Txn, TxnAnswer};
use crate::etcd::{Address, CallError, Client, barrier};

const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a member whose own copy is wanted may take to show that it works.
const BARRIER_TIME_MAX: Duration = Duration::from_secs(2);
/// How long etcd counts as full after a refusal. While it is, a leader's beat or a bid is refused several times a second.
const FULL_TIME: Duration = Duration::from_secs(2);
/// A transaction larger than this takes the bulk lane.
const SMALL_BYTES_MAX: usize = 32 << 10;
/// The most copies of one call. They are evenly spaced, so that one arrives soon after an election, whenever that ends.
const COPIES_MAX: usize = 20;

/// A store in an etcd cluster.
///
/// A member that is paused or cut off does not refuse a call: it says nothing, and so does one that passed the call to
/// such a leader. So a call that is not answered soon is sent to the next member too, and the first answer counts.
pub struct EtcdStore {
    small: Lane,
    bulk: Lane,
    /// The member to ask first: etcd's leader as far as we know, which saves a body one trip over the network.
    favourite: Arc<AtomicUsize>,
    /// The last term of etcd's in which we looked for its leader.
    raft_term: AtomicU64,
    /// When etcd last refused a write for lack of space.
    refused_at: Mutex<Option<Instant>>,
}

/// A connection to each member. Bodies have their own, so that small transactions do not queue behind them.
struct Lane {
    clients: Vec<Client>,
    patience: Duration,
}

impl EtcdStore {
    /// Connects when first used. Must be called inside a tokio runtime.
    pub fn new(members: &[Address], identity: &Identity) -> Result<Self, credentials::Error> {
        assert!(!members.is_empty(), "a ledger has members");
        let lane = |patience_ms| {
            let clients: Result<_, _> = members.iter().map(|member| Client::new(member, identity)).collect();
            clients.map(|clients| Lane { clients, patience: Duration::from_millis(patience_ms) })
        };
        Ok(Self {
            small: lane(100)?,
            bulk: lane(1000)?,
            favourite: Arc::default(),
            raft_term: AtomicU64::default(),
            refused_at: Mutex::default(),
        })
    }

    async fn send(&self, lane: &Lane, txn: Txn) -> Result<TxnAnswer, StoreError> {
        let first = self.favourite.load(Relaxed);
        let attempt = |copy: usize| {
            let (member, txn) = ((first + copy) % lane.clients.len(), txn.clone());
            async move { (member, lane.clients[member].call(txn, CALL_TIME_MAX).await) }
        };
        let mut attempts = FuturesUnordered::new();
        let mut why = String::from("no member answers");
        for copy in 0..COPIES_MAX {
            attempts.push(attempt(copy));
            match timeout(lane.patience, attempts.next()).await {
                Ok(Some((member, Ok(answer)))) => {
                    self.follow_leader(member != first, member, answer.header.raft_term);
                    return Ok(answer);
                }
                Ok(Some((_, Err(error)))) if copy == 0 && is_no_space(&error) => return Err(StoreError::Full),
                Ok(Some((_, Err(error)))) => why = error.message().into(),
                Ok(None) | Err(_) => {}
            }
        }
        // On a slow disk every copy is late. But an election leaves a copy unanswered, so do not wait long.
        match timeout(lane.patience * 10, attempts.next()).await {
            Ok(Some((_, Ok(answer)))) => Ok(answer),
            _ => Err(StoreError::Unavailable(why)),
        }
    }

    /// Favours the member that has just answered, and after any change asks all the members which one leads.
    fn follow_leader(&self, has_moved: bool, answered: usize, raft_term: u64) {
        if has_moved {
            self.favourite.store(answered, Relaxed);
        }
        if self.raft_term.fetch_max(raft_term, Relaxed) >= raft_term && !has_moved {
            return;
        }
        for (member, client) in self.small.clients.iter().cloned().enumerate() {
            let favourite = self.favourite.clone();
            tokio::spawn(async move {
                let status = client.call(Status {}, Duration::from_secs(1)).await;
                if status.is_ok_and(|status| status.is_leader() && status.header.raft_term >= raft_term) {
                    favourite.store(member, Relaxed);
                }
            });
        }
    }
}

#[async_trait]
impl Store for EtcdStore {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        let mut txn = barrier();
        txn.success.push(range(keys, limit, false));
        Ok(entries(self.send(&self.small, txn).await?).collect())
    }

    async fn peek(&self, key: &str) -> Result<Option<Bytes>, StoreError> {
        let txn = Txn { compare: Vec::new(), success: vec![range(only(key), 1, true)] };
        Ok(entries(self.send(&self.bulk, txn).await?).next().map(|(_, value)| value))
    }

    fn replicas(&self) -> usize {
        self.bulk.clients.len()
    }

    async fn read_replica(
        &self,
        replica: usize,
        keys: Range<Key>,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, StoreError> {
        let member = &self.bulk.clients[replica];
        let unavailable = |error: CallError| StoreError::Unavailable(format!("member {replica}: {}", error.message()));
        // Once the member has applied the barrier, its own copy is current.
        member.call(barrier(), BARRIER_TIME_MAX).await.map_err(unavailable)?;
        let txn = Txn { compare: Vec::new(), success: vec![range(keys, limit, true)] };
        Ok(entries(member.call(txn, CALL_TIME_MAX).await.map_err(unavailable)?).collect())
    }

    fn free_bytes(&self) -> u64 {
        let refused_at = *self.refused_at.lock().expect("no holder of the lock panics");
        if refused_at.is_some_and(|at| at.elapsed() < FULL_TIME) { 0 } else { u64::MAX }
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        let mut txn = barrier(); // Without a write, etcd would answer the checks like a read.
        txn.compare.extend(transaction.checks.into_iter().map(|(key, value)| Compare::equal(key, value)));
        txn.success.extend(transaction.deletes.into_iter().map(|keys| Operation {
            delete_range: Some(DeleteRange { key: keys.start, range_end: keys.end }),
            ..Operation::default()
        }));
        let puts = transaction.puts.into_iter().map(|(key, value)| Put { key, value });
        txn.success.extend(puts.map(|put| Operation { put: Some(put), ..Operation::default() }));
        let lane = if txn.encoded_len() > SMALL_BYTES_MAX { &self.bulk } else { &self.small };
        let answer = self.send(lane, txn).await.map(|answer| answer.succeeded);
        if answer == Err(StoreError::Full) {
            *self.refused_at.lock().expect("no holder of the lock panics") = Some(Instant::now());
        }
        answer
    }
}

fn range(keys: Range<Key>, limit: usize, serializable: bool) -> Operation {
    let limit = limit.try_into().unwrap_or(i64::MAX);
    let range = messages::Range { key: keys.start, range_end: keys.end, limit, serializable };
    Operation { range: Some(range), ..Operation::default() }
}

fn entries(answer: TxnAnswer) -> impl Iterator<Item = (Key, Bytes)> {
    let ranges = answer.responses.into_iter().filter_map(|response| response.range);
    ranges.flat_map(|range| range.kvs).map(|entry| (entry.key, entry.value))
}

fn is_no_space(error: &CallError) -> bool {
    error.message().ends_with("database space exceeded")
}
