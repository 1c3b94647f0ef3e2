//! A member during one boot: how it starts, and how it answers each request.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use openraft::{Config, RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::boot::Boot;
use crate::catalogue::{Types, blobs_of};
use crate::check::start_check;
use crate::files::{Files, Home};
use crate::journal::{Journal, LaterFormat};
use crate::leader::Leader;
use crate::message::{Reply, Request};
use crate::network::Network;
use crate::pages::Miss;
use crate::pushes::Pushes;
use crate::runtime::Runtime;
use crate::shelf::Shelf;
use crate::status::{Role, Standing};
use crate::storage::{Raft, Storage};
use crate::upkeep::Upkeep;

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
    files: Arc<Files>,
    shelf: Shelf,
    count_lacking: AtomicU64,
    /// Empty until the start check has passed. Until then the member only reports its log, and gives out files.
    running: OnceLock<Leader>,
    heard_leader_at: Mutex<Option<Instant>>,
}

impl Member {
    /// Reads the disk. `None` if the boot has ended.
    pub async fn open(boot: &Arc<Boot>) -> Option<Result<Self, LaterFormat>> {
        boot.disk.settle().await;
        let names = boot.on_disk(|disk| async move { disk.prepare().await }).await?;
        let journal = match Journal::open(boot, &names).await? {
            Ok(journal) => journal,
            Err(later) => return Some(Err(later)),
        };
        let storage = Storage { boot: boot.clone(), journal, catalogue: Arc::default() };
        let files = Files::new(&storage, &names);
        let shelf = Shelf::open(boot.clone(), files.clone()).await?;
        let (count_lacking, running, heard_leader_at) = Default::default();
        Some(Ok(Self { storage, files, shelf, count_lacking, running, heard_leader_at }))
    }

    /// Runs the start check, and then Raft. Returns why Raft stopped, or `None` if the boot has ended.
    pub async fn run(&self, config: Arc<Config>) -> Option<String> {
        let Storage { boot, .. } = &self.storage;
        self.files.check_newest().await?;
        while start_check(&self.storage, &self.files, &self.shelf).await.is_none() {
            sleep(CHECK_AGAIN_AFTER).await;
        }
        boot.disk.set_fault(None);
        boot.disk.measure_room().await;
        let (storage, hands_over) = (self.storage.clone(), config.enable_elect);
        let pushes = Pushes::new(boot.clone());
        let raft =
            Raft::new(boot.number, config, Network(boot.clone(), pushes.clone()), storage.clone(), storage.clone());
        let raft = match Runtime::scope(boot.machine.random(), raft).await {
            Ok(raft) => raft,
            Err(fatal) => return Some(fatal.to_string()),
        };
        let leader = self.running.get_or_init(|| Leader::new(raft, storage, self.files.clone(), pushes));
        let Self { storage, files, shelf, count_lacking, .. } = self;
        let upkeep = Upkeep { storage, files, shelf, raft: &leader.raft, count_lacking };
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
            () = leader.proposals.keep_proposing_late_riders() => {}
            () = leader.keep_shelving() => {}
            () = upkeep.run() => return None,
        }
        leader.raft.is_initialized().await.err().map(|fatal| fatal.to_string()).or(Some("it gave no reason".into()))
    }

    /// Finds out whether the disk works, while nothing else is written.
    pub async fn keep_probing_disk(&self) -> Option<()> {
        loop {
            sleep(PROBE_DISK_EVERY).await;
            if !self.storage.journal.has_synced_within(PROBE_DISK_EVERY) {
                self.storage.boot.write("probe".into(), Bytes::from_static(b"probe")).await?;
            }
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
        if let Request::Fetch(name, blob) = request {
            return Some(match self.files.read(&name, blob).await {
                Ok(bytes) | Err(Miss::Lost(Some(bytes))) => Reply::Bytes(bytes),
                Err(Miss::Buried) => Reply::Absent,
                Err(Miss::Lost(None)) => Reply::Lost,
                Err(Miss::Unknown) => Reply::NotNow,
            });
        }
        let leader = self.running.get()?;
        let reply = match request {
            Request::Write { name, bytes, is_inline, writer } => leader.write(name, bytes, is_inline, writer).await,
            Request::Stage { name, bytes, writer } => leader.stage(name, bytes, writer).await,
            Request::Commit { staged, parts, writer } => leader.commit(staged, parts, writer).await,
            Request::Delete(name) => leader.delete(name).await,
            Request::DeleteAll(names) => leader.delete_all(names).await,
            Request::Get(name) => leader.get(&name).await,
            Request::List { prefix, after } => leader.list(&prefix, after.as_deref()).await,
            Request::Join => leader.join().await,
            request => return self.follow(&leader.raft, request).await,
        };
        Some(reply.unwrap_or_else(Reply::from))
    }

    /// Answers a leader or a candidate.
    async fn follow(&self, raft: &Raft, request: Request) -> Option<Reply> {
        let boot = &self.storage.boot;
        match request {
            // Raft sees an entry or a snapshot only once this disk has the recent blobs that it names.
            Request::Append(append) => {
                self.files.fetch_all(blobs_of(&append.entries), Home::of).await?;
                let result = raft.append_entries(append).await.ok()?;
                if result.is_ok() {
                    *self.heard_leader_at.lock() = Some(Instant::now());
                }
                Some(Reply::Append(result.map_err(Into::into)))
            }
            Request::Snapshot(vote, catalogue) => {
                self.files.fetch_all(catalogue.named_blobs(), Home::of).await?;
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
                self.files
                    .write(blob, bytes, if is_body { Home::Journal } else { Home::File })
                    .await
                    .map(|()| Reply::Done(true))
            }
            _ => None,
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
        standing.blobs_lacking = self.count_lacking.load(Ordering::Relaxed);
        let catalogue = self.storage.catalogue.lock();
        (standing.applied, standing.objects) = (catalogue.applied.index, catalogue.count());
    }
}
