//! A coordinator's high-water mark: the furthest that it has seen the ledger get. `rollback` compares the two.
//!
//! The mark is kept in memory and, if a file is given, on disk. It is only a cross-check on the ledger, so a file that
//! is lost, damaged or cannot be written causes a warning and stops nothing. A bad bit in the copy in memory
//! would halt a sound ledger, so that copy has a checksum, and the file takes its place if it is damaged.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::checksummed::Checksummed;
use crate::disk_pace::{DiskPace, SAVE_WAIT_MAX};
use crate::revision::Revision;
use crate::schema::{LastRestore, decode, encode};
use crate::{Digest, LastIds};

/// A write that has taken this long counts as hung. A sound disk that is very busy can take a few seconds.
const WRITE_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The restore that the ledger came from. Revisions are comparable only between ledgers from the same one.
    pub restore: LastRestore,
    pub revision: Revision,
    /// The last ids given out. No rollback is noticed by them: they only say which ids a restore must skip.
    pub last_ids: LastIds,
}

#[derive(Clone, Default)]
pub struct HighWater {
    state: watch::Sender<State>,
    file: Option<Arc<MarkFile>>,
}

#[derive(Default)]
struct State {
    mark: Checksummed<Mark>,
    /// How often the mark has moved.
    moves: u64,
    /// How many of those moves are in the file. While that is fewer, one thread is writing it.
    moves_saved: u64,
    /// Until when an answer waits for the last move to be saved.
    wait_until: Option<Instant>,
    pace: DiskPace,
    /// Why the last write of the file failed, if it did.
    unsaved: Option<String>,
}

struct MarkFile {
    path: PathBuf,
    /// The verifying key's digest. A mark says nothing about the ledger of another key.
    key: Digest,
}

impl HighWater {
    /// The mark that `path` holds for this verifying key, or else a blank one.
    pub fn open(path: &Path, key: Digest) -> Self {
        let file = MarkFile { path: path.into(), key };
        let mark = Checksummed::new(&file.load_or_blank());
        Self { state: watch::Sender::new(State { mark, ..State::default() }), file: Some(Arc::new(file)) }
    }

    pub fn mark(&self) -> Mark {
        self.state.borrow().mark(self.file.as_deref())
    }

    pub fn why_unsaved(&self) -> Option<String> {
        let (state, path) = (self.state.borrow(), self.file.as_ref()?.path.display());
        if state.pace.writing_for() >= WRITE_TIME_MAX {
            return Some(format!("{path}: the write has not ended in {WRITE_TIME_MAX:?}"));
        }
        let lateness = || state.pace.is_always_late().then(|| format!("each write takes over {SAVE_WAIT_MAX:?}"));
        state.unsaved.clone().or_else(lateness).map(|why| format!("{path}: {why}"))
    }

    pub(crate) fn pace(&self) -> DiskPace {
        self.state.borrow().pace.clone()
    }

    /// Raises the mark to `seen`, and saves it. A queue that `seen` has no id for keeps the one that it has.
    ///
    /// It waits for the file even if another call has raised the mark first. Dropping its future does not stop the write.
    pub async fn raise(&self, seen: Mark) {
        let mut needs_writer = false;
        self.state.send_if_modified(|state| {
            let mut mark = state.mark(self.file.as_deref());
            let has_moved = mark.merge(seen) || state.mark.get().is_none();
            if has_moved {
                state.mark = Checksummed::new(&mark);
                needs_writer = state.moves_saved == state.moves;
                state.moves += 1;
                state.pace.writing_since.get_or_insert_with(Instant::now);
                state.wait_until = Some(Instant::now() + SAVE_WAIT_MAX);
            }
            has_moved
        });
        let Some(file) = self.file.clone() else { return };
        if needs_writer {
            let state = self.state.clone();
            tokio::task::spawn_blocking(move || file.catch_up(&state));
        }
        let mut state = self.state.subscribe();
        let State { moves, wait_until, .. } = *state.borrow();
        if let Some(deadline) = wait_until {
            let _ = timeout_at(deadline, state.wait_for(|state| state.moves_saved >= moves)).await;
        }
    }
}

impl State {
    fn mark(&self, file: Option<&MarkFile>) -> Mark {
        self.mark.get().unwrap_or_else(|| {
            tracing::error!(
                "the high-water mark in memory is damaged, so its file is read; test this machine's memory"
            );
            file.map(MarkFile::load_or_blank).unwrap_or_default()
        })
    }
}

impl Mark {
    /// Says whether the mark has moved. Reads end in any order, so `seen` may be older than the mark.
    ///
    /// A mark passes a restore only if that has skipped all its ids. Otherwise it stays before that restore, or goes back
    /// there, and the next read halts the ledger.
    fn merge(&mut self, seen: Mark) -> bool {
        let is_same_restore = seen.restore == self.restore;
        if is_same_restore && seen.revision.number <= self.revision.number {
            return false;
        }
        let (earlier, later) = if seen.restore.epoch < self.restore.epoch { (&seen, &*self) } else { (&*self, &seen) };
        let may_pass = is_same_restore || earlier.last_ids.first_beyond(&later.restore.last_ids).is_none();
        let last_ids = later.last_ids.clone().raised_to(&earlier.last_ids);
        let merged = Mark { last_ids, ..if may_pass { later.clone() } else { earlier.clone() } };
        std::mem::replace(self, merged) != *self
    }
}

impl MarkFile {
    fn load_or_blank(&self) -> Mark {
        self.load().unwrap_or_else(|error| {
            tracing::warn!(path = %self.path.display(), %error, "cannot read the high-water mark; starting without it");
            Mark::default()
        })
    }

    fn load(&self) -> io::Result<Mark> {
        let bytes = match std::fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Mark::default()),
            bytes => bytes?,
        };
        let (key, mark): (Digest, Mark) = decode("", &bytes.into()).map_err(|_| io::Error::other("it is damaged"))?;
        Ok(if key == self.key { mark } else { Mark::default() })
    }

    /// Writes the mark, and again for as long as it has moved meanwhile.
    fn catch_up(&self, state: &watch::Sender<State>) {
        let mut is_behind = true;
        while is_behind {
            let (mark, moves) = {
                let state = state.borrow();
                (state.mark(Some(self)), state.moves)
            };
            let stored = self.store(mark);
            if let Err(error) = &stored {
                tracing::warn!(path = %self.path.display(), %error, "cannot save the high-water mark; check that disk");
            }
            state.send_modify(|state| {
                state.moves_saved = moves;
                state.unsaved = stored.err().map(|error| error.to_string());
                is_behind = moves < state.moves;
                state.pace.end_write();
                state.pace.writing_since = is_behind.then(Instant::now);
            });
        }
    }

    /// Replaces the file in one step, so that a crash leaves the old mark or the new.
    fn store(&self, mark: Mark) -> io::Result<()> {
        tutti_files::create_folder(tutti_files::folder_of(&self.path))?;
        let partial = self.path.with_added_extension("partial");
        let mut file = tutti_net::private_file::create(&partial)?;
        file.write_all(&encode(&(self.key, mark)))?;
        file.sync_all()?;
        tutti_files::rename(&partial, &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryStore, Transaction};
    use crate::{Error, Ledger, Options};

    // With the clock paused, each write waits for the mark's file, however slow the disk is.
    #[tokio::test(start_paused = true)]
    async fn a_bad_bit_in_the_mark_halts_no_sound_ledger_and_hides_no_rollback() {
        let (dir, store) = (tempfile::tempdir().unwrap(), Arc::<MemoryStore>::default());
        let ledger = Ledger::new(store.clone(), Options::default()).with_mark_file(&dir.path().join("mark"), [1; 32]);
        ledger.bind([1; 32]).await.unwrap();
        let term = ledger.campaign("a", "").await;
        term.revoke("first").await.unwrap();
        let earlier = store.scan("progress".into().."q".into(), usize::MAX);
        term.revoke("second").await.unwrap();
        let flip = |byte| ledger.high_water.state.send_modify(|state| state.mark.flip_a_bit_in(byte));

        for byte in 0..encode(&ledger.high_water.mark()).len() {
            flip(byte);
            ledger.all_progress().await.unwrap();
        }
        flip(2);
        store.apply(Transaction { puts: earlier, ..Transaction::default() });
        assert!(matches!(ledger.all_progress().await, Err(Error::WentBack(_))));
    }
}
