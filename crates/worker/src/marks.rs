//! The signed marks that a worker keeps for its coordinators, so that a ledger that is old or new reuses no id.
//!
//! There is a file for each coordinator's address. The worker cannot read a mark, and a coordinator ignores one that is
//! damaged. A file that cannot be read or written causes a warning and stops nothing.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tokio::sync::watch;
use tracing::warn;

/// No more of a file is read. The mark of 200 queues is under 32 KiB, and a coordinator hangs up on a message of 1 MiB.
const MARK_BYTES_MAX: u64 = 256 << 10;

/// The last mark from one coordinator. Each new value is written to disk, and no order waits for that.
pub(crate) type KeptMark = watch::Sender<Option<Bytes>>;

/// Reads the mark of the coordinator at `address`, which is one of `all`, and starts the task that saves it.
pub(crate) fn keep(data_dir: &Path, address: &str, all: &[String]) -> KeptMark {
    let file = MarkFile::new(data_dir, address, all);
    let (mark, mut changes) = watch::channel(file.load());
    tokio::spawn(async move {
        let mut has_warned = false;
        while changes.changed().await.is_ok() {
            let (file, Some(mark)) = (file.clone(), changes.borrow_and_update().clone()) else { continue };
            let stored = tokio::task::spawn_blocking(move || file.store(&mark)).await;
            if let Ok(Err(error)) = stored
                && !std::mem::replace(&mut has_warned, true)
            {
                warn!(%error, "cannot save a coordinator's high-water mark; check the disk of --data-dir");
            }
        }
    });
    mark
}

#[derive(Clone)]
struct MarkFile {
    folder: PathBuf,
    path: PathBuf,
    /// The files of addresses that are no longer dialled, the newest first. A coordinator with a new disk may well
    /// have a new address too.
    former: Vec<PathBuf>,
}

impl MarkFile {
    fn new(data_dir: &Path, address: &str, all: &[String]) -> Self {
        let folder = data_dir.join("marks");
        let path_of = |address: &str| folder.join(format!("{}.mark", address.replace([':', '/'], "_")));
        let mut former = Vec::from_iter(folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()));
        former.retain(|path| path.extension().is_some_and(|extension| extension == "mark"));
        former.retain(|path| all.iter().all(|address| path_of(address) != *path));
        former.sort_by_cached_key(|path| std::cmp::Reverse(path.metadata().and_then(|file| file.modified()).ok()));
        MarkFile { path: path_of(address), folder, former }
    }

    fn load(&self) -> Option<Bytes> {
        let read = |path: &PathBuf| match read_mark(path) {
            Ok(mark) => Some(mark),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                warn!(path = %path.display(), %error, "cannot read a coordinator's high-water mark");
                None
            }
        };
        std::iter::once(&self.path).chain(&self.former).find_map(read)
    }

    /// Replaces the file in one step, so that a crash leaves the old mark or the new.
    fn store(&self, mark: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let partial = self.path.with_added_extension("partial");
        let mut file = tutti_net::private_file::create(&partial)?;
        file.write_all(mark)?;
        file.sync_all()?;
        fs::rename(partial, &self.path)?;
        File::open(&self.folder)?.sync_all()?;
        for path in &self.former {
            let _ = fs::remove_file(path);
        }
        Ok(())
    }
}

fn read_mark(path: &Path) -> io::Result<Bytes> {
    let mut mark = Vec::new();
    File::open(path)?.take(MARK_BYTES_MAX).read_to_end(&mut mark)?;
    Ok(mark.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_follows_a_coordinator_to_a_new_address_and_goes_to_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let file =
            |address, all: &[&str]| MarkFile::new(dir.path(), address, &Vec::from_iter(all.iter().map(|&a| a.into())));
        file("a:1", &["a:1"]).store(b"first").unwrap();
        assert_eq!(file("a:1", &["a:1", "b:1"]).load().unwrap(), "first");
        assert_eq!(file("b:1", &["a:1", "b:1"]).load(), None);
        assert_eq!(file("b:1", &["b:1"]).load().unwrap(), "first");
        file("b:1", &["b:1"]).store(b"second").unwrap();
        assert_eq!(file("a:1", &["a:1"]).load().unwrap(), "second");
    }
}
