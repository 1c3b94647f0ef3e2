//! The blobs on a member's disk: taking, fetching, checking and sweeping them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::sleep;
use tutti_store::RESERVE_BYTES;

use crate::boot::{Boot, hedge};
use crate::catalogue::{Blob, Catalogue};
use crate::message::{Reply, Request};
use crate::peer;

/// A start reads this much of the newest files: all the bodies that may wait, and as much of the packs. Older files
/// are checked when they are read or scrubbed, so that a start does not grow slower with the years.
const CHECKED_AT_START_BYTES_MAX: u64 = 4 << 30;
const FILES_AT_ONCE_MAX: usize = 8;
/// A member that has not begun to give a file by now may be frozen, so the next is asked too.
const FETCH_STAGGER: Duration = Duration::from_millis(100);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const SCRUB_EVERY: Duration = Duration::from_secs(5);

/// What a search for a blob found.
pub enum Found {
    Sound(Bytes),
    /// No catalogue will ever name it again.
    Buried,
    /// Every member that was asked has said that it has no sound copy. These are the bytes of a damaged one.
    Lost(Option<Bytes>),
}

pub struct Files {
    boot: Arc<Boot>,
    catalogue: Arc<Mutex<Catalogue>>,
    /// Each file on the disk, and whether it is sound, as far as is known. A damaged file stays, since its reader may
    /// be able to mend it.
    on_disk: Mutex<BTreeMap<Blob, bool>>,
    /// The blobs that this member is writing as the leader. A member whose disk was replaced since a push must get each from here.
    in_memory: Mutex<BTreeMap<Blob, Bytes>>,
    /// Held while fetching for Raft, so that a repeated request does not fetch the same files again.
    fetching: tokio::sync::Mutex<()>,
    /// The member that last gave a file.
    source: AtomicU8,
    count_lacking: AtomicU64,
}

/// Keeps a blob's bytes in memory.
pub struct Kept<'a>(&'a Files, Blob);

impl Drop for Kept<'_> {
    fn drop(&mut self) {
        self.0.in_memory.lock().remove(&self.1);
    }
}

impl Files {
    pub fn new(boot: Arc<Boot>, catalogue: Arc<Mutex<Catalogue>>, names: &[String]) -> Arc<Self> {
        let on_disk = Mutex::new(names.iter().filter_map(|name| Some((Blob::in_file(name)?, true))).collect());
        Arc::new(Self {
            boot,
            catalogue,
            on_disk,
            in_memory: Mutex::default(),
            fetching: Default::default(),
            source: 0.into(),
            count_lacking: 0.into(),
        })
    }

    pub fn keep(&self, blob: Blob, bytes: Bytes) -> Kept<'_> {
        self.in_memory.lock().insert(blob, bytes);
        Kept(self, blob)
    }

    pub async fn check_newest(&self) -> Option<()> {
        let mut room = CHECKED_AT_START_BYTES_MAX;
        let fits = |blob: &Blob| room.checked_sub(blob.length).map(|left| room = left).is_some();
        let newest: Vec<_> = self.on_disk.lock().keys().rev().copied().take_while(fits).collect();
        for_each(newest, async |blob| self.read(blob).await.map(drop)).await
    }

    pub async fn has_room_for_body(&self, blob: Blob) -> Option<bool> {
        Some(self.boot.disk.measure_room().await? >= RESERVE_BYTES + blob.length)
    }

    /// Writes a blob's file. It is recorded even if the caller goes, so that a sweep finds it.
    pub async fn write(self: &Arc<Self>, blob: Blob, bytes: Bytes) -> Option<()> {
        let this = self.clone();
        let written = tokio::spawn(async move {
            this.boot.write(blob.file(), bytes).await?;
            this.on_disk.lock().insert(blob, true);
            Some(())
        });
        written.await.ok()?
    }

    /// What this member alone has of a blob.
    pub async fn read(&self, blob: Blob) -> Option<Found> {
        let (mut bytes, is_listed) = (None, self.on_disk.lock().contains_key(&blob));
        if is_listed {
            bytes = self.boot.read(blob.file()).await?.ok();
        }
        if let Some(bytes) = bytes.take_if(|bytes| blob.matches(bytes)) {
            self.on_disk.lock().entry(blob).and_modify(|is_sound| *is_sound = true);
            return Some(Found::Sound(bytes));
        }
        if self.catalogue.lock().has_buried(&blob) {
            return Some(Found::Buried);
        }
        if is_listed && self.on_disk.lock().get_mut(&blob).is_some_and(std::mem::take) {
            tracing::warn!(file = blob.file(), "a file is damaged or gone; it will be fetched from another member");
        }
        Some(self.in_memory.lock().get(&blob).cloned().map_or(Found::Lost(bytes), Found::Sound))
    }

    /// Reads a blob, and mends it from the others if need be. `None` if a member that may have it is silent.
    pub async fn read_or_fetch(self: &Arc<Self>, blob: Blob) -> Option<Found> {
        match self.read(blob).await? {
            Found::Lost(own) => match self.fetch(blob).await? {
                Found::Lost(theirs) => Some(Found::Lost(own.or(theirs))),
                found => Some(found),
            },
            found => Some(found),
        }
    }

    /// Makes sure that this disk has each blob, unless it is buried or no member has it.
    pub async fn fetch_all(self: &Arc<Self>, mut blobs: Vec<Blob>) -> Option<()> {
        blobs.retain(|blob| self.lacks(blob));
        if blobs.is_empty() {
            return Some(());
        }
        let _alone = self.fetching.lock().await;
        blobs.retain(|blob| self.lacks(blob));
        for_each(blobs, async |blob| self.fetch(blob).await.map(drop)).await
    }

    fn lacks(&self, blob: &Blob) -> bool {
        let is_sound = self.on_disk.lock().get(blob) == Some(&true);
        !is_sound && !self.catalogue.lock().has_buried(blob)
    }

    async fn fetch(self: &Arc<Self>, blob: Blob) -> Option<Found> {
        let copies = Mutex::new(Vec::new());
        let ask = async |from| {
            let copy = match peer::call(&self.boot, from, Request::Fetch(blob)).await? {
                Reply::Bytes(bytes) if blob.matches(&bytes) => return Some((from, Found::Sound(bytes))),
                Reply::Absent => return Some((from, Found::Buried)),
                Reply::Bytes(damaged) => Some(damaged),
                Reply::Lost => None,
                _ => return None,
            };
            copies.lock().push(copy);
            None
        };
        let (mut others, source) = (Vec::from_iter(self.boot.others()), self.source.load(Ordering::Relaxed));
        others.sort_by_key(|&other| other != source);
        let Some((from, found)) = hedge(others.iter().copied().map(&ask).collect(), FETCH_STAGGER).await else {
            // One destroyed blob must not stop every start, and with them the write that mends it.
            let copies = copies.into_inner();
            return (copies.len() == others.len()).then(|| Found::Lost(copies.into_iter().flatten().next()));
        };
        self.source.store(from, Ordering::Relaxed);
        if let Found::Sound(bytes) = &found {
            self.write(blob, bytes.clone()).await?;
        }
        Some(found)
    }

    /// The blobs that the catalogue names, and of which this disk has no sound copy.
    fn lacking(&self) -> Vec<Blob> {
        let (catalogue, on_disk) = (self.catalogue.lock(), self.on_disk.lock());
        catalogue.blobs().iter().filter(|blob| on_disk.get(blob) != Some(&true)).copied().collect()
    }

    /// How many blobs were lacking at the last sweep.
    pub fn count_lacking(&self) -> u64 {
        self.count_lacking.load(Ordering::Relaxed)
    }

    /// Deletes the files that the catalogue has buried. A file that is still on its way into the log is not among them.
    /// A file from after `last_term` is another catalogue's, and goes too.
    pub async fn sweep(&self, last_term: u64) -> Option<()> {
        let buried: Vec<_> = {
            let (catalogue, mut on_disk) = (self.catalogue.lock(), self.on_disk.lock());
            on_disk
                .extract_if(.., |blob, _| catalogue.has_buried(blob) || blob.serial.term > last_term)
                .map(|(blob, _)| blob)
                .collect()
        };
        // One at a time, since a burst of deletions holds up the journal's syncs.
        for blob in buried {
            self.boot.delete(blob.file()).await?;
        }
        Some(())
    }

    pub async fn keep_sweeping(&self) -> Option<()> {
        loop {
            sleep(SWEEP_EVERY).await;
            self.sweep(u64::MAX).await?;
            self.count_lacking.store(self.lacking().len() as u64, Ordering::Relaxed);
            self.boot.disk.measure_room().await;
        }
    }

    /// Checks each file in turn, and looks again for one that is lacking.
    pub async fn keep_scrubbing(self: &Arc<Self>) {
        let pick = |blobs: Vec<Blob>| Some(blobs[self.boot.machine.random().checked_rem(blobs.len() as u64)? as usize]);
        // A member that often restarts must not always check the same files.
        let mut last = pick(self.catalogue.lock().blobs().iter().copied().collect());
        loop {
            sleep(SCRUB_EVERY).await;
            last = {
                let catalogue = self.catalogue.lock();
                let later = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                catalogue.blobs().range(later).next().or(catalogue.blobs().first()).copied()
            };
            for blob in [last, pick(self.lacking())].into_iter().flatten() {
                self.read_or_fetch(blob).await;
            }
        }
    }
}

async fn for_each<F: Future<Output = Option<()>>>(blobs: Vec<Blob>, work: impl Fn(Blob) -> F) -> Option<()> {
    let done = stream::iter(blobs).map(work).buffer_unordered(FILES_AT_ONCE_MAX);
    done.map(|done| done.ok_or(())).try_collect::<()>().await.ok()
}
