//! What a member does while it leads: writes, reads, and handing over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tutti_store::BODIES;

use crate::boot::hedge;
use crate::catalogue::{Blob, Catalogue, Change, Command, IDENTITY, LABEL, Serial, Value, Writer};
use crate::files::{Files, Found};
use crate::message::{Reply, Request};
use crate::peer;
use crate::status::Role;
use crate::storage::{Raft, Storage};

const UPLOADS_AT_ONCE_MAX: usize = 16;
const NAMES_PER_PAGE: usize = 4096;
/// A leader whose disk has taken this long over one call hands over to a member whose disk has not.
const DISK_DELAY_MAX: Duration = Duration::from_millis(400);
/// If nobody else has been elected by now, a silent leader speaks again.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const WATCH_EVERY: Duration = Duration::from_millis(20);

pub struct Leader {
    pub raft: Raft,
    storage: Storage,
    files: Arc<Files>,
    uploads: Mutex<Uploads>,
    upload_places: Semaphore,
}

#[derive(Default)]
struct Uploads {
    next: u64,
    unfinished: BTreeSet<u64>,
}

/// Keeps the floor from passing a blob that is on its way into the log.
struct Upload<'a>(&'a Mutex<Uploads>, u64);

impl<'a> Upload<'a> {
    fn begin(all: &'a Mutex<Uploads>) -> Self {
        let mut uploads = all.lock();
        let number = uploads.next;
        uploads.next += 1;
        uploads.unfinished.insert(number);
        Self(all, number)
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.0.lock().unfinished.remove(&self.1);
    }
}

impl Leader {
    pub fn new(raft: Raft, storage: Storage, files: Arc<Files>) -> Self {
        Self { raft, storage, files, uploads: Mutex::default(), upload_places: Semaphore::new(UPLOADS_AT_ONCE_MAX) }
    }

    pub async fn write(&self, name: String, bytes: Bytes, is_inline: bool, writer: Writer) -> Option<Reply> {
        self.give_identity(&name).await?;
        if is_inline {
            return self.propose(Change::Write(name.into(), Value::Inline(bytes), writer)).await;
        }
        let term = self.own_term()?;
        let place = self.upload_places.acquire().await;
        let upload = Upload::begin(&self.uploads);
        let blob = Blob::of(Serial { term, number: upload.1 }, &bytes);
        let _kept = self.files.keep(blob, bytes.clone());
        if !self.spread(blob, bytes, name.starts_with(BODIES)).await? {
            return Some(Reply::Full);
        }
        drop(place);
        self.propose(Change::Write(name.into(), Value::Blob(blob), writer)).await
    }

    /// Has an identity committed, if the catalogue lacks one, and has a label or is about to get it.
    async fn give_identity(&self, name: &str) -> Option<()> {
        let has = |name| self.storage.catalogue.lock().call_of(name).is_some();
        if !has(IDENTITY) && (name == LABEL || has(LABEL)) {
            let writer = Writer { call: self.storage.boot.machine.random(), replaces: false };
            self.propose(Change::Write(IDENTITY.into(), Value::Inline(Bytes::new()), writer)).await?;
        }
        Some(())
    }

    /// Puts a blob on this disk and on most, before Raft hears of it, so that no entry waits behind its bytes.
    /// False if it is a body, and too few members have room.
    async fn spread(&self, blob: Blob, bytes: Bytes, is_body: bool) -> Option<bool> {
        let (boot, began) = (&self.storage.boot, Instant::now());
        let is_short = is_body && !self.files.has_room_for_body(blob).await?;
        let push = |to| peer::call(boot, to, Request::Push { blob, bytes: bytes.clone(), is_body });
        let mut pushes: FuturesUnordered<_> = boot.others().map(push).collect();
        let on_most = async {
            let (mut taken, mut full) = (u8::from(!is_short), u8::from(is_short));
            while taken.max(full) <= boot.members / 2 {
                match pushes.next().await {
                    Some(Some(Reply::Done(_))) => taken += 1,
                    Some(Some(Reply::Full)) => full += 1,
                    Some(_) => {}
                    None => return (full > 0).then_some(false),
                }
            }
            Some(taken > full)
        };
        // A leader that is short of room dips into its reserve only for a body that most members have taken.
        let early = async { if is_short { None } else { self.files.write(blob, bytes.clone()).await } };
        let (is_on_most, written) = futures::join!(on_most, early);
        if !is_on_most? {
            return Some(false);
        }
        if written.is_none() {
            self.files.write(blob, bytes.clone()).await?;
        }
        // A member that gets the entry first must fetch the blob, and the entries behind it wait. So the rest get as long again.
        timeout(began.elapsed(), pushes.count()).await.ok();
        Some(true)
    }

    pub async fn propose(&self, change: Change) -> Option<Reply> {
        let term = self.own_term()?;
        let number = {
            let uploads = self.uploads.lock();
            uploads.unfinished.first().copied().unwrap_or(uploads.next)
        };
        let command = Command { change, floor: Serial { term, number } };
        self.raft.client_write(command).await.ok()?.data.map(Reply::Done)
    }

    pub async fn get(&self, name: &str) -> Option<Reply> {
        let blob = match self.read(|catalogue| catalogue.get(name)).await? {
            None => return Some(Reply::Absent),
            Some(Value::Inline(bytes)) => return Some(Reply::Bytes(bytes)),
            Some(Value::Blob(blob)) => blob,
        };
        match self.files.read_or_fetch(blob).await? {
            Found::Sound(bytes) | Found::Lost(Some(bytes)) => Some(Reply::Bytes(bytes)),
            Found::Lost(None) => Some(Reply::Lost),
            Found::Buried => None, // The name has been written again since the read.
        }
    }

    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Option<Reply> {
        let page = |catalogue: &Catalogue| {
            let mut rest = catalogue.names(prefix, after);
            let names = rest.by_ref().take(NAMES_PER_PAGE).map(String::from).collect();
            Reply::Names { names, has_more: rest.next().is_some() }
        };
        self.read(page).await
    }

    /// The barrier is a write. After a read, a member could still be elected with the vote that the starting one forgot.
    pub async fn join(&self) -> Option<Reply> {
        self.propose(Change::Barrier).await?;
        let catalogue = self.storage.catalogue.lock().clone();
        Some(Reply::Joined { catalogue, term: self.storage.journal.log.lock().term() })
    }

    async fn read<T>(&self, read: impl FnOnce(&Catalogue) -> T) -> Option<T> {
        self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        Some(read(&self.storage.catalogue.lock()))
    }

    /// A term that this member has led. Only a term's leader may number blobs in it, since only its floor sweeps them.
    fn own_term(&self) -> Option<u64> {
        Some(self.raft.as_leader().ok()?.leader_id().term)
    }

    /// When this member sent the last message that most members have answered, if it leads.
    pub fn heard_most_at(&self) -> Option<Instant> {
        let at = self.raft.metrics().borrow_watched().last_quorum_acked?;
        self.raft.is_leader().then(|| Instant::now() - openraft::Instant::elapsed(&*at))
    }

    /// A leader whose lease has lapsed refuses writes, and yet its late heartbeats keep the others from electing. It cannot
    /// tell which of them has fast links. So it falls silent, and the fastest wins.
    pub async fn fall_silent_when_links_are_slow(&self) {
        let (boot, lease) = (&self.storage.boot, Duration::from_millis(self.raft.config().election_timeout_max));
        let mut heard = Instant::now();
        loop {
            sleep(WATCH_EVERY).await;
            if !self.raft.is_leader() || heard.elapsed() > SILENCE_MAX {
                heard = Instant::now();
            } else if !boot.withholds_appends.load(Ordering::Relaxed) {
                heard = self.heard_most_at().map_or(heard, |at| at.max(heard));
            }
            boot.withholds_appends.store(heard.elapsed() > lease, Ordering::Relaxed);
        }
    }

    /// Every blob waits for the leader's disk.
    pub async fn hand_over_when_disk_is_slow(&self) {
        let boot = &self.storage.boot;
        let if_well = async |to| match peer::call(boot, to, Request::Standing).await? {
            Reply::Standing(it) if it.role == Role::Follower && it.disk_delay < DISK_DELAY_MAX / 4 => Some(to),
            _ => None,
        };
        loop {
            sleep(DISK_DELAY_MAX / 4).await;
            if self.raft.is_leader()
                && boot.disk.delay() > DISK_DELAY_MAX
                && let Ok(Some(to)) =
                    timeout(DISK_DELAY_MAX, hedge(boot.others().map(&if_well).collect(), Duration::ZERO)).await
            {
                tracing::warn!(to, "the disk is slow; handing over");
                self.raft.trigger().transfer_leader(to).await.ok();
            }
        }
    }
}
