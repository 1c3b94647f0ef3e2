//! Checking one member's answer to a read against a second member (journal/bugs/a-member-that-skipped-a-write-was-believed.md).
//!
//! A member that has skipped a write has an old entry, or lacks one, and its checksums all hold. So an answer counts only
//! if a second member has the same versions of the same keys, at some revision during the read. That an answer is the
//! later of two shows nothing, since other writes may have come between them.
//!
//! A running etcd ends when an entry goes missing from its disk, but one that has restarted knows no better. So after each
//! of etcd's elections, a member's reads count only once a second member has as many entries, and so *vouches* for it.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::{BARRIER_TIME_MAX, CALL_TIME_MAX, EtcdStore};
use crate::etcd::messages::{self, Header, Txn, TxnAnswer};
use crate::etcd::requests::{range, to_read};
use crate::etcd::{CallError, Client, barrier};
use crate::store::answers::have_same_versions;
use crate::store::members::Traffic;
use crate::store::{Key, StoreError};

impl EtcdStore {
    /// One member's answer through the log, if another member confirms it. The others are sent a *listing*, an ordinary read
    /// of the keys alone, which costs no disk a write. That read can be stale in some releases of etcd, so it is never the
    /// answer.
    pub(super) async fn checked_read(&self, keys: &Range<Key>, limit: usize) -> Result<TxnAnswer, StoreError> {
        let txn = to_read(std::slice::from_ref(keys), limit);
        let listing = messages::Range { keys_only: true, ..range(keys, limit, false) };
        let (favourite, known) = (self.favourite.load(Relaxed), self.revision.load(Relaxed));
        let others = (0..self.members.count()).filter(|&member| member != favourite);
        let listings = FuturesUnordered::from_iter(others.map(|member| self.list(member, listing.clone())));
        let listings =
            listings.filter_map(|it| ready(it.ok().and_then(Result::ok).filter(|it| it.header.revision >= known)));
        let answer = self.send_through_log(&self.small, txn.clone(), 1).await?.swap_remove(0);
        let mut is_confirmed = pin!(self.is_confirmed(&answer, &listing, listings).fuse());
        if timeout(self.small.pacing.gap(1), &mut is_confirmed).await == Ok(true) {
            return Ok(answer.clone());
        }
        // A listing that waits for a lost packet may still come sooner than two more answers.
        tokio::select! {
            biased;
            true = is_confirmed => Ok(answer.clone()),
            answer = self.read_from_two(&txn, &listing) => answer,
        }
    }

    /// Whether the first of the `listings` that is from another member confirms `answer`.
    async fn is_confirmed(
        &self,
        answer: &TxnAnswer,
        listing: &messages::Range,
        listings: impl Stream<Item = TxnAnswer> + Unpin,
    ) -> bool {
        if !self.is_vouched_for(&answer.header) {
            return false;
        }
        match listings.filter(|other| ready(other.header.member_id != answer.header.member_id)).next().await {
            Some(other) if have_same_versions(answer, &other) => true,
            Some(other) => answer.header.revision > other.header.revision && self.is_borne_out(answer, listing).await,
            None => self.members.count() == 1,
        }
    }

    /// The later of two members' answers through the log.
    async fn read_from_two(&self, txn: &Txn, listing: &messages::Range) -> Result<TxnAnswer, StoreError> {
        let mut examined = BTreeSet::new();
        for _ in 0..=self.members.count() {
            let answers = self.send_through_log(&self.small, txn.clone(), self.members.count().min(2)).await?;
            let (vouched, others): (Vec<_>, Vec<_>) = answers.iter().partition(|it| self.is_vouched_for(&it.header));
            // A member that could not be vouched for is passed over, as one with a suspect answer is.
            let id = |answer: &TxnAnswer| (answer.header.member_id, answer.header.raft_term);
            if others.iter().all(|other| examined.contains(&id(other)))
                && let Some(&later) = vouched.iter().max_by_key(|answer| answer.header.revision)
                && (vouched.iter().all(|it| have_same_versions(it, later)) || self.is_borne_out(later, listing).await)
            {
                return Ok(later.clone());
            }
            examined.extend(others.iter().map(|other| id(other)));
            join_all(others.iter().map(|other| self.vouch_for(&other.header))).await;
        }
        Err(StoreError::Unavailable("no second member confirms the copy of the one that answers".into()))
    }

    /// Whether the later of two answers that differ is right: another member had the same at that revision.
    async fn is_borne_out(&self, later: &TxnAnswer, listing: &messages::Range) -> bool {
        let listing = messages::Range { revision: later.header.revision, ..listing.clone() };
        let listings = (0..self.members.count()).map(|member| self.list(member, listing.clone()));
        let is_borne_out = FuturesUnordered::from_iter(listings).any(|other| {
            ready(match other {
                Ok(Ok(other)) => other.header.member_id != later.header.member_id && have_same_versions(later, &other),
                Ok(Err(_)) | Err(_) => false,
            })
        });
        timeout(self.small.pacing.gap(self.members.count()), is_borne_out).await == Ok(true)
    }

    /// Starts at once, and runs to its end, since etcd logs a warning for each call that is broken off.
    fn list(&self, member: usize, listing: messages::Range) -> JoinHandle<Result<TxnAnswer, CallError>> {
        let client = self.members.client(member, Traffic::Small);
        tokio::spawn(async move { client.call(listing, CALL_TIME_MAX).await.map(TxnAnswer::from) })
    }

    fn is_vouched_for(&self, header: &Header) -> bool {
        let terms = self.vouched_for.lock().expect("no holder of the lock panics");
        self.members.count() == 1 || terms.get(&header.member_id) == Some(&header.raft_term)
    }

    /// Checks that the member that sent `header` had all its entries then. This learns the others' revisions too, so
    /// if it has skipped writes, its next answer is suspect. If the check fails, the next call goes to another member.
    async fn vouch_for(&self, header: &Header) {
        let count = async |member: &Client| {
            let now = member.call(barrier(), BARRIER_TIME_MAX).await?.header;
            self.revision.fetch_max(now.revision, Relaxed);
            let answer = member.call(messages::Range::count_all(header.revision), BARRIER_TIME_MAX).await?;
            Ok::<_, CallError>((now.member_id, answer.count))
        };
        let clients = self.members.clients();
        let mut answers: FuturesUnordered<_> = clients.iter().map(count).collect();
        let mut counts = BTreeMap::new();
        while let Some(answer) = answers.next().await {
            counts.extend(answer.ok());
            let own = counts.get(&header.member_id);
            if counts.values().filter(|&count| Some(count) == own).count() > 1 {
                let mut terms = self.vouched_for.lock().expect("no holder of the lock panics");
                terms.insert(header.member_id, header.raft_term);
                return;
            }
        }
        self.favourite.store((self.favourite.load(Relaxed) + 1) % self.members.count(), Relaxed);
    }
}
