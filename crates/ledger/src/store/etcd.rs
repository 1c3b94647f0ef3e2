//! The replicated engine: three or five etcd members.

mod checked_read;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use prost::Message;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::answers::{check_keys, entries, stored};
use super::gauge;
use super::members::{Members, STATUS_TIME_MAX, Traffic};
use super::pacing::Pacing;
use super::{Key, Store, StoreError, Transaction, only};
use crate::bodies::Holder;
use crate::credentials::{self, Identity};
use crate::etcd::messages::{Call, Header, KeyValue, Status, Txn, TxnAnswer};
use crate::etcd::requests::{range, to_commit, to_empty, to_read, without_bounds};
use crate::etcd::{Address, CallError, Client, barrier};

const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a member whose own copy is wanted may take to show that it works.
const BARRIER_TIME_MAX: Duration = Duration::from_secs(2);
/// How long etcd counts as full after a refusal. While it is, a leader's beat or a bid is refused several times a second.
const FULL_TIME: Duration = Duration::from_secs(2);
/// A transaction larger than this takes the bulk lane.
const SMALL_BYTES_MAX: usize = 32 << 10;
/// The most copies of one call.
const COPIES_MAX: usize = 20;
/// However many calls are late, the members are asked about elections no more often than this.
const LOOK_GAP_MIN: Duration = Duration::from_millis(50);
/// This often, etcd is asked where its members are.
const MOVES_PERIOD: Duration = Duration::from_secs(1);

/// A store in an etcd cluster.
///
/// A member that is paused or cut off does not refuse a call: it says nothing, and so does one that passed the call to
/// such a leader. So a call that is not answered soon is sent to the next member too, and the first answer counts.
/// Further copies back off. An election may swallow them all, so another is sent as soon as one has ended.
///
/// A member with a damaged copy may answer wrongly until its guard stops it. So an answer is *suspect* if an entry in
/// it fails its checksum, or if the member has applied fewer writes than an earlier answer showed. The call then goes
/// to the next member. If most members give suspect answers, the ledger itself is damaged or has gone back, and the
/// last such answer is passed on for it to judge. Later writes hide that a member has skipped one, so a member that was
/// seen to do so stays suspect until it has joined again. Only the writer sees that, so a second member
/// [checks each read](checked_read).
pub struct EtcdStore {
    small: Lane,
    bulk: Lane,
    members: Arc<Members>,
    /// The member to ask first: etcd's leader as far as we know, which saves one trip over the network.
    favourite: Arc<AtomicUsize>,
    favourite_doubted_at: Mutex<Option<Instant>>,
    moves_followed_at: Mutex<Option<Instant>>,
    delay: OnceLock<watch::Receiver<Option<Duration>>>,
    /// The id of the etcd cluster that answered last.
    cluster_id: watch::Sender<Option<u64>>,
    /// The last term of etcd's in which we looked for its leader.
    raft_term: AtomicU64,
    /// The last that a late call has found, and when one last looked.
    election: watch::Sender<Election>,
    looked_at: Mutex<Option<Instant>>,
    /// The highest revision, which is etcd's count of writes, that an answer has shown.
    revision: AtomicI64,
    /// The last term of etcd's in which each member, by its id, was seen to have as many entries as another.
    vouched_for: Mutex<BTreeMap<u64, u64>>,
    /// The ids of the members that have refused a write, over a damaged entry, which another member has whole.
    diverged: Arc<Mutex<BTreeSet<u64>>>,
    /// When etcd last refused a write for lack of space.
    refused_at: Mutex<Option<Instant>>,
}

struct Lane {
    traffic: Traffic,
    pacing: Pacing,
}

impl Lane {
    /// Sends the next of a call's `forms` only if the last is refused for lack of space.
    async fn call(
        &self,
        client: Client,
        forms: &[impl Call<Answer: Into<TxnAnswer>>],
        is_read: bool,
    ) -> Result<TxnAnswer, CallError> {
        let sent = Instant::now();
        let mut answer = Err(CallError::internal("a call has no form"));
        for form in forms {
            answer = match is_read {
                true => client.call_to_its_end(form.clone(), CALL_TIME_MAX).await,
                false => client.call(form.clone(), CALL_TIME_MAX).await,
            };
            if !answer.as_ref().is_err_and(is_no_space) {
                break;
            }
        }
        answer.map(Into::into).inspect(|_| self.pacing.note_answer(sent.elapsed()))
    }
}

/// A term of etcd's that has a leader, and the member that told of it.
#[derive(Clone, Copy, Default)]
struct Election {
    raft_term: u64,
    informant: usize,
}

impl EtcdStore {
    /// Connects when first used. Must be called inside a tokio runtime.
    pub fn new(members: &[Address], identity: &Identity) -> Result<Self, credentials::Error> {
        assert!(!members.is_empty(), "a ledger has members");
        let lane = |traffic, gap_min_ms| Lane {
            traffic,
            pacing: Pacing::new(Duration::from_millis(gap_min_ms), members.len()),
        };
        Ok(Self {
            members: Arc::new(Members::new(members, identity)?),
            small: lane(Traffic::Small, 100),
            bulk: lane(Traffic::Bulk, 1000),
            favourite_doubted_at: Mutex::default(),
            moves_followed_at: Mutex::default(),
            delay: OnceLock::new(),
            favourite: Arc::default(),
            cluster_id: watch::Sender::default(),
            raft_term: AtomicU64::default(),
            election: watch::Sender::default(),
            looked_at: Mutex::default(),
            revision: AtomicI64::default(),
            vouched_for: Mutex::default(),
            diverged: Arc::default(),
            refused_at: Mutex::default(),
        })
    }

    /// Sends a transaction that goes through etcd's log, so that its answer cannot be older than an earlier one.
    async fn send_through_log(&self, lane: &Lane, txn: Txn, wanted: usize) -> Result<Vec<TxnAnswer>, StoreError> {
        let known = self.revision.load(Relaxed);
        let diverged = self.diverged.lock().expect("no holder of the lock panics").clone();
        let is_suspect = |answer: &TxnAnswer| {
            answer.header.revision < known
                || diverged.contains(&answer.header.member_id)
                || !stored(answer).all(KeyValue::is_intact)
        };
        let forms = Vec::from_iter([without_bounds(&txn), Some(txn)].into_iter().rev().flatten());
        let answers = self.send(lane, &forms, wanted, is_suspect).await?;
        let cluster_id = Some(answers[0].header.cluster_id);
        self.cluster_id.send_if_modified(|known| std::mem::replace(known, cluster_id) != cluster_id);
        let revision = answers.iter().map(|answer| answer.header.revision).max().expect("there is an answer");
        if revision < known {
            self.revision.store(revision, Relaxed);
        } else {
            self.revision.fetch_max(revision, Relaxed);
        }
        Ok(answers)
    }

    /// Returns once `wanted` members have answered soundly. One will do if another's answer fails its checksum. That another
    /// is behind is not enough, since the first may have applied a write that it should have refused. If more than one
    /// answer is wanted, every member is asked at once.
    async fn send(
        &self,
        lane: &Lane,
        forms: &[impl Call<Answer: Into<TxnAnswer>>],
        wanted: usize,
        is_suspect: impl Fn(&TxnAnswer) -> bool,
    ) -> Result<Vec<TxnAnswer>, StoreError> {
        let members = self.replicas();
        let first = self.favourite.load(Relaxed);
        let attempt = |member: usize| async move {
            (member, lane.call(self.members.client(member, lane.traffic), forms, wanted > 1).await)
        };
        let mut asked = BTreeSet::from_iter((0..members).filter(|&member| wanted > 1 && member != first));
        let mut attempts = FuturesUnordered::from_iter(asked.iter().copied().map(attempt));
        let mut elections = self.election.subscribe();
        let mut why = String::from("too few members answer");
        let [mut suspects, mut refusing] = [(); 2].map(|()| BTreeSet::new());
        let (mut next, mut skipping, mut sound) = (Some(first), Vec::new(), BTreeMap::new());
        let (mut last, mut sent, companions) = (first, asked.len(), asked.len());
        let mut damaged = BTreeSet::new();
        while sent < COPIES_MAX || !attempts.is_empty() {
            if let Some(member) = next.filter(|_| sent < COPIES_MAX) {
                attempts.push(attempt(member));
                asked.insert(member);
                (last, sent) = (member, sent + 1);
            }
            let others = (last + 1..=last + members).map(|member| member % members);
            next = others.min_by_key(|member| (sound.contains_key(member), asked.contains(member)));
            let unanswered = attempts.len().saturating_sub(companions).max(1);
            let (member, answer) = tokio::select! {
                biased;
                Some(ended) = attempts.next() => ended,
                Ok(()) = elections.changed() => {
                    next = Some(elections.borrow_and_update().informant);
                    refusing.clear();
                    continue;
                }
                // On a slow disk every copy is late. But an election leaves a copy unanswered, so do not wait long.
                () = sleep(lane.pacing.gap(unanswered) + lane.pacing.gap_min * 10), if sent == COPIES_MAX => break,
                () = self.wait_for_gap(&lane.pacing, unanswered), if sent < COPIES_MAX => {
                    refusing.clear();
                    continue;
                }
            };
            match answer {
                Ok(answer) if is_suspect(&answer) => {
                    suspects.insert(member);
                    if !stored(&answer).all(KeyValue::is_intact) {
                        damaged.insert(member);
                        skipping.extend((!answer.succeeded).then_some(answer.header.member_id));
                    }
                    let have_all_had_time =
                        asked.len() == members && (wanted == 1 || attempts.is_empty() || sent > members);
                    if have_all_had_time && suspects.len() > members / 2 && sound.is_empty() {
                        return Ok(vec![answer]);
                    }
                    why = format!("member {member} has a damaged copy, and no other answers");
                    next = next.filter(|_| wanted == 1 || attempts.is_empty());
                }
                Ok(answer) => {
                    self.follow_moves(member);
                    sound.insert(member, answer);
                    next = next.filter(|_| attempts.is_empty());
                }
                Err(error) if is_no_space(&error) => {
                    *self.refused_at.lock().expect("no holder of the lock panics") = Some(Instant::now());
                    // More copies would be refused too. Once all that were sent are, none can be applied later.
                    let mut refused = 1;
                    while let Ok(Some((_, answer))) = timeout(lane.pacing.gap_min * 10, attempts.next()).await {
                        match answer {
                            Ok(answer) if !is_suspect(&answer) => return Ok(vec![answer]),
                            answer => refused += usize::from(answer.is_err_and(|error| is_no_space(&error))),
                        }
                    }
                    return Err(if refused == sent {
                        StoreError::Full
                    } else {
                        StoreError::Unavailable(error.message().into())
                    });
                }
                Err(error) => {
                    why = error.message().into();
                    refusing.insert(member);
                    if refusing.len() + wanted > members {
                        return Err(StoreError::Unavailable(why));
                    }
                }
            }
            if !sound.is_empty() && (sound.len() >= wanted || damaged.iter().any(|it| !sound.contains_key(it))) {
                self.diverged.lock().expect("no holder of the lock panics").extend(skipping);
                self.note_answers(first, &sound);
                return Ok(sound.into_values().collect());
            }
        }
        Err(StoreError::Unavailable(why))
    }

    /// Chooses whom to ask next time, by who has answered a call that went to `first`.
    fn note_answers(&self, first: usize, answers: &BTreeMap<usize, TxnAnswer>) {
        let (&member, answer) =
            answers.get_key_value(&first).or(answers.first_key_value()).expect("there is an answer");
        self.follow_leader(member != first, member, answer.header.raft_term);
    }

    fn follow_moves(&self, working: usize) {
        if has_elapsed(&self.moves_followed_at, MOVES_PERIOD) {
            let members = self.members.clone();
            tokio::spawn(async move { members.follow_moves(working).await });
        }
    }

    /// Waits until the next copy of a call is due, and looks out for an election meanwhile.
    async fn wait_for_gap(&self, pacing: &Pacing, unanswered: usize) {
        let sent = Instant::now();
        loop {
            sleep(pacing.gap_min).await;
            if sent.elapsed() >= pacing.gap(unanswered) {
                return;
            }
            self.look_for_election();
        }
    }

    /// A member answers this from its memory, so it costs the log nothing.
    fn look_for_election(&self) {
        if !has_elapsed(&self.looked_at, LOOK_GAP_MIN) {
            return;
        }
        for (informant, client) in self.members.clients().into_iter().enumerate() {
            let election = self.election.clone();
            tokio::spawn(async move {
                let Ok(status) = client.call(Status {}, STATUS_TIME_MAX).await else { return };
                let found = Election { raft_term: status.header.raft_term, informant };
                // A lower term counts too, since a restore to new members begins again at 1.
                if status.leader != 0 {
                    election.send_if_modified(|known| std::mem::replace(known, found).raft_term != found.raft_term);
                }
            });
        }
    }

    async fn ask_replica(&self, replica: usize, keys: Range<Key>, limit: usize) -> Result<TxnAnswer, StoreError> {
        let member = self.members.client(replica, Traffic::Bulk);
        let unavailable = |error: CallError| StoreError::Unavailable(format!("member {replica}: {}", error.message()));
        // Once the member has applied the barrier, its own copy is current.
        member.call(barrier(), BARRIER_TIME_MAX).await.map_err(unavailable)?;
        Ok(member.call(range(&keys, limit, true), CALL_TIME_MAX).await.map_err(unavailable)?.into())
    }

    /// Favours the member that has just answered, and after any change asks all the members which one leads.
    fn follow_leader(&self, has_moved: bool, answered: usize, raft_term: u64) {
        if has_moved {
            self.favourite.store(answered, Relaxed);
        }
        // Slow answers widen the gap before a second member is asked, so no other might ever overtake a slow favourite.
        let pacing = &self.small.pacing;
        let may_be_wrong = pacing.gap(1) > pacing.gap_min && has_elapsed(&self.favourite_doubted_at, pacing.gap(1));
        if self.raft_term.fetch_max(raft_term, Relaxed) >= raft_term && !has_moved && !may_be_wrong {
            return;
        }
        for (member, client) in self.members.clients().into_iter().enumerate() {
            let (favourite, diverged) = (self.favourite.clone(), self.diverged.clone());
            tokio::spawn(async move {
                let status = client.call(Status {}, STATUS_TIME_MAX).await;
                let diverged = diverged.lock().expect("no holder of the lock panics");
                let is_fit = |header: &Header| header.raft_term >= raft_term && !diverged.contains(&header.member_id);
                if status.is_ok_and(|status| status.is_leader() && is_fit(&status.header)) {
                    favourite.store(member, Relaxed);
                }
            });
        }
    }
}

#[async_trait]
impl Store for EtcdStore {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        let answer = self.checked_read(&keys, limit).await?;
        check_keys(&answer, &keys, limit).map(|()| entries(&answer))
    }

    async fn is_seen_to_hold(&self, meant: &[(Key, Bytes)]) -> Result<bool, StoreError> {
        let txn = to_read(&Vec::from_iter(meant.iter().map(|(key, _)| only(key))), 1);
        let wanted = self.replicas().min(2);
        let answers = self.send_through_log(&self.small, txn, wanted).await?;
        let is_as_meant = |answer| stored(answer).all(KeyValue::is_intact) && entries(answer) == meant;
        Ok(answers.len() >= wanted && answers.iter().all(is_as_meant))
    }

    async fn election(&self) -> Result<u64, StoreError> {
        let answers = self.send_through_log(&self.small, to_read(&[only(crate::schema::BINDING)], 1), 1).await?;
        Ok(answers[0].header.raft_term)
    }

    fn id(&self) -> watch::Receiver<Option<u64>> {
        self.cluster_id.subscribe()
    }

    async fn peek(&self, key: &str) -> Result<Option<Bytes>, StoreError> {
        // A reader of chunks checks its body's digest, and repairs a damaged one.
        let answers = self.send(&self.bulk, &[range(&only(key), 1, true)], 1, |_| false).await?;
        Ok(entries(&answers[0]).pop().map(|(_, value)| value))
    }

    fn holders(&self) -> Vec<Arc<dyn Holder>> {
        self.members.holders()
    }

    fn replicas(&self) -> usize {
        self.members.count()
    }

    async fn read_replica(
        &self,
        replica: usize,
        keys: Range<Key>,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, StoreError> {
        Ok(entries(&self.ask_replica(replica, keys, limit).await?))
    }

    async fn correct(&self, key: &str) -> Result<(), StoreError> {
        let family = |replica| self.ask_replica(replica, key.into()..format!("{key}0"), usize::MAX);
        let (answers, errors): (Vec<_>, Vec<_>) =
            join_all((0..self.replicas()).map(family)).await.into_iter().partition(Result::is_ok);
        let all = || answers.iter().flatten().flat_map(stored);
        let copies = Vec::from_iter(all().filter(|entry| entry.key == key));
        // If a member has another value, the rest may have skipped its writes, and must not come to look sound.
        let is_shared = copies.len() == answers.len() && copies.iter().all(|copy| copy.value == copies[0].value);
        // A silent member may have such a value, unless this one never served: nothing under it has been written since.
        let has_served = all().any(|entry| copies.iter().any(|copy| entry.mod_revision > copy.mod_revision));
        if let Some(Err(silence)) = errors.into_iter().next()
            && (has_served || answers.len() <= self.replicas() / 2)
        {
            return Err(silence);
        }
        if is_shared && !copies[0].is_intact() {
            self.send_through_log(&self.small, to_empty(key, copies[0]), 1).await?;
            tracing::warn!(key, "a value was damaged as it was saved, and is emptied; test its writer's memory");
        }
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        let refused_at = *self.refused_at.lock().expect("no holder of the lock panics");
        if refused_at.is_some_and(|at| at.elapsed() < FULL_TIME) { 0 } else { u64::MAX }
    }

    fn delay(&self) -> Option<Duration> {
        *self.delay.get_or_init(|| gauge::start(&self.members)).borrow()
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        let txn = to_commit(&transaction);
        transaction.check_keys()?; // From here on the bounds protect them.
        let lane = if txn.encoded_len() > SMALL_BYTES_MAX { &self.bulk } else { &self.small };
        self.send_through_log(lane, txn, 1).await.map(|answers| answers[0].succeeded)
    }
}

/// Whether `period` has passed since this last said so.
fn has_elapsed(last: &Mutex<Option<Instant>>, period: Duration) -> bool {
    let mut last = last.lock().expect("no holder of the lock panics");
    let has_elapsed = last.is_none_or(|at| at.elapsed() >= period);
    if has_elapsed {
        *last = Some(Instant::now());
    }
    has_elapsed
}

fn is_no_space(error: &CallError) -> bool {
    error.message().ends_with("database space exceeded")
}
