//! What a running member does to its own disk. No step of it costs more as the ledger grows older.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::blob::Line;
use crate::files::{Anywhere, Files};
use crate::pages::{Miss, Walk};
use crate::shelf::{FILES_PER_CALL, Shelf};
use crate::storage::{Raft, Storage};

const SWEEP_EVERY: Duration = Duration::from_secs(1);
const SCRUB_EVERY: Duration = Duration::from_secs(5);
/// A pass over the shelf sees that each file is there, and reads one in so many. The next pass reads others.
const SCRUBBED_ONE_IN: u64 = 16;
const SCRUBBED_BYTES_PER_SECOND_MAX: f64 = 1e6;

pub struct Upkeep<'a> {
    pub storage: &'a Storage,
    pub files: &'a Arc<Files>,
    pub shelf: &'a Shelf,
    pub raft: &'a Raft,
    /// How many blobs were lacking at the last sweep.
    pub count_lacking: &'a AtomicU64,
}

impl Upkeep<'_> {
    /// Runs until the boot ends.
    pub async fn run(&self) {
        tokio::select! {
            biased;
            _ = self.keep_sweeping() => {}
            () = self.keep_following_shelf() => {}
            () = self.keep_scrubbing_recent() => {}
            () = self.keep_scrubbing_shelf() => {}
        }
    }

    async fn keep_sweeping(&self) -> Option<()> {
        let Storage { boot, journal, .. } = self.storage;
        journal.tidy().await?;
        loop {
            sleep(SWEEP_EVERY).await;
            self.files.sweep(u64::MAX, &self.shelf.whole()).await?;
            self.count_lacking.store(self.files.lacking().len() as u64, Ordering::Relaxed);
            boot.disk.measure_room().await;
        }
    }

    /// The disk keeps the shelf of the snapshot that it would report, so a new shelf needs a new snapshot first.
    async fn keep_following_shelf(&self) {
        let Storage { journal, catalogue, .. } = self.storage;
        let ask_for_snapshots = async {
            loop {
                sleep(SWEEP_EVERY).await;
                if self.saved_root() != *catalogue.lock().shelf() || journal.is_too_long() {
                    self.raft.trigger().snapshot().await.ok();
                }
            }
        };
        let follow = async {
            loop {
                sleep(SWEEP_EVERY).await;
                self.shelf.follow(&self.saved_root()).await;
            }
        };
        futures::join!(ask_for_snapshots, follow);
    }

    fn saved_root(&self) -> Option<Line> {
        self.storage.journal.log.lock().snapshot.shelf().clone()
    }

    /// Reads each recent blob after a start, and from then on one at a time. Looks again for those that are lacking.
    async fn keep_scrubbing_recent(&self) {
        let Storage { boot, catalogue, .. } = self.storage;
        let unread = catalogue.lock().named_blobs();
        for (name, blob) in unread {
            let began = Instant::now();
            self.files.read_or_fetch(&name, blob).await.ok();
            sleep(began.elapsed() * 3).await; // The service gets most of the disk's time.
        }
        let mut last = Arc::from("");
        loop {
            sleep(SCRUB_EVERY).await;
            let lacking = self.files.lacking();
            let recent = catalogue.lock().named_blobs();
            let next = recent.iter().find(|(name, _)| *name > last).or(recent.first());
            let any = boot.machine.random().checked_rem(lacking.len() as u64).map(|k| &lacking[k as usize]);
            last = next.map_or(last, |(name, _)| name.clone());
            for (name, blob) in next.into_iter().chain(any) {
                self.files.read_or_fetch(name, *blob).await.ok();
            }
        }
    }

    async fn keep_scrubbing_shelf(&self) {
        let (mut first, mut pass, mut is_well) = (None, self.storage.boot.machine.random(), true);
        loop {
            // Damage seldom comes alone.
            if is_well {
                sleep(SCRUB_EVERY).await;
            }
            is_well = true;
            let Some(root) = self.shelf.whole() else { continue };
            let from = match first.take() {
                Some(first) => first,
                None => self.any_name(root.clone()).await.unwrap_or_default(),
            };
            let (mut walk, mut objects) = (Walk::new(Some(root)), Vec::new());
            while objects.len() < FILES_PER_CALL {
                match walk.next(&Anywhere(self.files), &from).await {
                    Ok(Some(object)) => objects.push(object),
                    Ok(None) | Err(Miss::Unknown) => break,
                    Err(_) => {}
                }
            }
            let is_end = objects.len() < FILES_PER_CALL;
            first = Some(objects.last().filter(|_| !is_end).map_or(String::new(), |last| format!("{}\0", last.name)));
            let is_due = |k: u64| k % SCRUBBED_ONE_IN == pass % SCRUBBED_ONE_IN;
            for (_, Line { name, blob, .. }) in (0..).zip(&objects).filter(|&(k, _)| is_due(k)).collect::<Vec<_>>() {
                self.files.read_or_fetch(name, *blob).await.ok();
                sleep(Duration::from_secs_f64(blob.length as f64 / SCRUBBED_BYTES_PER_SECOND_MAX)).await;
            }
            is_well = self.shelf.shelve(objects).await != Some(false) || is_end;
            pass = pass.wrapping_add(is_end.into());
        }
    }

    /// A member that often restarts must not always check the same files.
    async fn any_name(&self, mut line: Line) -> Option<String> {
        while line.height > 0 {
            let mut lines = crate::pages::read(&**self.files, &line).await.ok()?;
            line = lines.swap_remove(self.storage.boot.machine.random().checked_rem(lines.len() as u64)? as usize);
        }
        Some(line.name.to_string())
    }
}
