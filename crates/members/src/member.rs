//! A member during one boot: how it starts, and how it answers each request.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use openraft::{Config, RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::boot::Boot;
use crate::catalogue::{Change, Types, blobs_of};
use crate::check::start_check;
use crate::files::{Files, Found};
use crate::journal::{Journal, LaterFormat};
use crate::leader::Leader;
use crate::message::{Reply, Request};
use crate::peer::Network;
use crate::runtime::Runtime;
use crate::status::{Role, Standing};
use crate::storage::{Raft, Storage};

/// A check fails when a blob cannot be had now. Each further attempt costs the leader an entry and a snapshot.
const CHECK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const PROBE_DISK_EVERY: Duration = Duration::from_secs(2);
/// A member that has heard no leader, or a leader that has not heard most members, for this long does not work.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// A disk with so many unfinished calls is given no more blobs, which would only fill the memory.
const DISK_CALLS_MAX: usize = 64;

/// Raft's settings. A follower campaigns after `election_timeout_max`, which is the leader's lease, *plus* a random
/// timeout: after 220 to 300 ms in all.
pub fn raft_config() -> Config {
    Config {
        heartbeat_interval: 30,
        election_timeout_min: 70,
        election_timeout_max: 150,
        enable_pre_vote: Some(true),
        install_snapshot_timeout: 15_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(1000),
        max_in_snapshot_log_to_keep: 250,
        max_payload_entries: 64,
        backoff: Some("20ms ...100ms".into()),
        ..Config::default()
    }
}

pub struct Member {
    pub storage: Storage,
    pub files: Arc<Files>,
    /// Empty until the start check has passed. Until then the member only reports its log, and gives out files.
    running: OnceLock<Leader>,
    heard_leader_at: Mutex<Option<Instant>>,
}

impl Member {
    /// Reads the disk. `None` if the boot has ended.
    pub async fn open(boot: &Arc<Boot>) -> Option<Result<Self, LaterFormat>> {
        boot.disk.settle().await;
        boot.on_disk(|disk| async move { disk.prepare().await }).await?;
        let names = boot.on_disk(|disk| async move { disk.files().list("").await }).await?;
        Some(Journal::open(boot, &names).await?.map(|journal| {
            let storage = Storage { boot: boot.clone(), journal, catalogue: Arc::default() };
            let files = Files::new(boot.clone(), storage.catalogue.clone(), &names);
            Self { storage, files, running: OnceLock::new(), heard_leader_at: Mutex::default() }
        }))
    }

    /// Runs the start check, and then Raft. Returns why Raft stopped, or `None` if the boot has ended.
    pub async fn run(&self, config: Arc<Config>) -> Option<String> {
        let Storage { boot, .. } = &self.storage;
        self.files.check_newest().await?;
        while start_check(&self.storage, &self.files).await.is_none() {
            sleep(CHECK_AGAIN_AFTER).await;
        }
        boot.disk.set_fault(None);
        boot.disk.measure_room().await;
        let (storage, hands_over) = (self.storage.clone(), config.enable_elect);
        let raft = Raft::new(boot.number, config, Network(boot.clone()), storage.clone(), storage.clone());
        let raft = match Runtime::scope(boot.machine.random(), raft).await {
            Ok(raft) => raft,
            Err(fatal) => return Some(fatal.to_string()),
        };
        let leader = self.running.get_or_init(|| Leader::new(raft, storage, self.files.clone()));
        let (watch, known) = (leader.raft.wait(None), Mutex::new(None));
        let has_stopped = |metrics: &RaftMetrics<Types>| {
            if let Some(leader) = metrics.current_leader
                && known.lock().replace(metrics.current_term) != Some(metrics.current_term)
            {
                tracing::info!(leader, term = metrics.current_term, "the members have a leader");
            }
            metrics.running_state.is_err()
        };
        tokio::select! {
            biased;
            _ = watch.metrics(has_stopped, "stopped") => {}
            () = leader.fall_silent_when_links_are_slow(), if hands_over => {}
            () = leader.hand_over_when_disk_is_slow(), if hands_over => {}
            () = self.files.keep_scrubbing() => {}
            _ = self.files.keep_sweeping() => return None,
        }
        leader.raft.is_initialized().await.err().map(|fatal| fatal.to_string()).or(Some("it gave no reason".into()))
    }

    /// Finds out whether the disk works, even while nothing else is written.
    pub async fn keep_probing_disk(&self) -> Option<()> {
        loop {
            sleep(PROBE_DISK_EVERY).await;
            self.storage.boot.write("probe".into(), Bytes::from_static(b"probe")).await?;
            self.storage.boot.disk.set_fault(None);
        }
    }

    pub fn raft(&self) -> Option<&Raft> {
        self.running.get().map(|leader| &leader.raft)
    }

    /// `None` if the request cannot be answered now.
    pub async fn answer(&self, request: Request) -> Option<Reply> {
        let Storage { boot, journal, .. } = &self.storage;
        if let Request::Report { with_log } = request {
            return Some(Reply::Report { boot: boot.id, log: with_log.then(|| journal.surviving_log()).flatten() });
        }
        (!boot.disk.is_hung()).then_some(())?;
        if let Request::Fetch(blob) = request {
            return Some(match self.files.read(blob).await? {
                Found::Sound(bytes) | Found::Lost(Some(bytes)) => Reply::Bytes(bytes),
                Found::Buried => Reply::Absent,
                Found::Lost(None) => Reply::Lost,
            });
        }
        let leader = self.running.get()?;
        let raft = &leader.raft;
        match request {
            Request::Write { name, bytes, is_inline, writer } => leader.write(name, bytes, is_inline, writer).await,
            Request::Delete(name) => leader.propose(Change::Delete(name.into())).await,
            Request::Get(name) => leader.get(&name).await,
            Request::List { prefix, after } => leader.list(&prefix, after.as_deref()).await,
            Request::Join => leader.join().await,
            // Raft sees an entry or a snapshot only once this disk has the blobs that it names.
            Request::Append(append) => {
                self.files.fetch_all(blobs_of(&append.entries)).await?;
                let result = raft.append_entries(append).await.ok()?;
                if result.is_ok() {
                    *self.heard_leader_at.lock() = Some(Instant::now());
                }
                Some(Reply::Append(result.map_err(Into::into)))
            }
            Request::Snapshot(vote, catalogue) => {
                self.files.fetch_all(catalogue.blobs().iter().copied().collect()).await?;
                raft.install_full_snapshot(vote, self.storage.snapshot_of(catalogue)).await.ok().map(Reply::Snapshot)
            }
            Request::Vote(vote) => raft.vote(vote).await.ok().map(Reply::Vote),
            Request::PreVote(vote) => raft.pre_vote(vote).await.ok().map(Reply::Vote),
            Request::Transfer(transfer) => raft.handle_transfer_leader(transfer).await.ok().map(Reply::Transfer),
            Request::Push { blob, bytes, is_body } => {
                (boot.disk.unfinished() < DISK_CALLS_MAX && blob.matches(&bytes)).then_some(())?;
                if is_body && !self.files.has_room_for_body(blob).await? {
                    return Some(Reply::Full);
                }
                self.files.write(blob, bytes).await.map(|()| Reply::Done(true))
            }
            Request::Standing | Request::Report { .. } | Request::Fetch(_) => None,
        }
    }

    /// Adds what a running member knows of itself.
    pub fn describe(&self, standing: &mut Standing) {
        if let Some(why) = *self.storage.boot.waits_because.lock() {
            standing.disk_trouble.get_or_insert(why.into());
        }
        let Some(leader) = self.running.get() else { return };
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < SILENCE_MAX);
        standing.role = match leader.raft.is_leader() {
            true if is_recent(leader.heard_most_at()) => Role::Leader,
            false if is_recent(*self.heard_leader_at.lock()) => Role::Follower,
            _ => Role::Out,
        };
        standing.blobs_lacking = self.files.count_lacking();
        let catalogue = self.storage.catalogue.lock();
        (standing.applied, standing.objects) = (catalogue.applied.index, catalogue.count() as u64);
    }
}
