//! A coordinator's high-water mark: the furthest that it has seen the ledger get. `rollback` compares the two.
//!
//! The mark is kept in memory and, if a file is given, on disk. It is only a cross-check on the ledger, so a file that
//! is lost, damaged or cannot be written causes a warning and stops nothing.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::revision::Revision;
use crate::schema::{LastRestore, decode, encode};
use crate::{Digest, LastIds};

/// How long an answer waits for the mark to reach the disk. A slower write goes on behind it.
const SAVE_WAIT_MAX: Duration = Duration::from_millis(500);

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
    mark: Arc<Mutex<Mark>>,
    /// Locked for the whole of a write.
    file: Option<Arc<tokio::sync::Mutex<MarkFile>>>,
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
        let mark = file.load().unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the high-water mark; starting without it");
            Mark::default()
        });
        Self { mark: Arc::new(mark.into()), file: Some(Arc::new(file.into())) }
    }

    pub fn mark(&self) -> Mark {
        self.lock().clone()
    }

    /// Raises the mark to `seen`, and saves it. `judged_by` is the restore of the mark that `seen` was checked against.
    /// A queue that `seen` has no id for keeps the one that it has.
    pub async fn raise(&self, judged_by: &LastRestore, seen: Mark) {
        if self.merge(judged_by, seen) {
            let _ = tokio::time::timeout(SAVE_WAIT_MAX, self.save()).await;
        }
    }

    /// Says whether the mark has moved. Reads end in any order, so `seen` may be older than the mark.
    fn merge(&self, judged_by: &LastRestore, seen: Mark) -> bool {
        let mut mark = self.lock();
        let is_later = if seen.restore == mark.restore {
            seen.revision.number > mark.revision.number
        } else {
            *judged_by == mark.restore
        };
        if is_later {
            *mark = Mark { last_ids: seen.last_ids.raised_to(&mark.last_ids), ..seen };
        }
        is_later
    }

    async fn save(&self) {
        let Some(file) = self.file.clone() else { return };
        let file = file.lock_owned().await;
        let mark = self.mark();
        let write = move || {
            if let Err(error) = file.store(mark) {
                tracing::warn!(path = %file.path.display(), %error, "cannot save the high-water mark; check that disk");
            }
        };
        let _ = tokio::task::spawn_blocking(write).await;
    }

    fn lock(&self) -> MutexGuard<'_, Mark> {
        self.mark.lock().expect("no holder of the lock panics")
    }
}

impl MarkFile {
    fn load(&self) -> io::Result<Mark> {
        let bytes = match std::fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Mark::default()),
            bytes => bytes?,
        };
        let (key, mark): (Digest, Mark) = decode("", &bytes.into()).map_err(|_| io::Error::other("it is damaged"))?;
        Ok(if key == self.key { mark } else { Mark::default() })
    }

    /// Replaces the file in one step, so that a crash leaves the old mark or the new.
    fn store(&self, mark: Mark) -> io::Result<()> {
        let path = std::path::absolute(&self.path)?;
        let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        std::fs::create_dir_all(folder)?;
        let partial = path.with_added_extension("partial");
        let mut file = tutti_net::private_file::create(&partial)?;
        file.write_all(&encode(&(self.key, mark)))?;
        file.sync_all()?;
        std::fs::rename(partial, &path)?;
        File::open(folder)?.sync_all()
    }
}
