//! Making durable what another program has written. A folder that an operator has just copied may be only in the kernel's
//! cache. Syncing the whole file system would wait for every other program's writes too.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

/// Syncs that are made at once share the disk's flushes.
const THREADS_MAX: usize = 16;

/// Syncs all that is under `dir`, and the folders that lead to it. What cannot be opened is left to its reader.
pub fn sync_tree(dir: &Path) -> io::Result<()> {
    let mut paths = Vec::new();
    gather(dir, &mut paths);
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for share in paths.chunks(paths.len() / THREADS_MAX + 1) {
            threads.push(thread::Builder::new().spawn_scoped(scope, || share.iter().try_for_each(|it| sync(it)))?);
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })?;
    sync_path_to(dir)
}

/// A new file survives a power loss only once the folders that lead to it are synced too.
pub(crate) fn sync_path_to(dir: &Path) -> io::Result<()> {
    let Ok(dir) = dir.canonicalize() else { return Ok(()) };
    let disk_of = |folder: &Path| folder.metadata().ok().map(|found| found.dev());
    dir.ancestors().filter(|folder| disk_of(folder) == disk_of(&dir)).try_for_each(sync)
}

fn gather(dir: &Path, paths: &mut Vec<PathBuf>) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => gather(&entry.path(), paths),
            Ok(kind) if kind.is_file() => {}
            _ => continue,
        }
        paths.push(entry.path());
    }
}

fn sync(path: &Path) -> io::Result<()> {
    match File::open(path).map(|file| file.sync_all()) {
        Ok(Err(error)) if !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) => {
            Err(error)
        }
        _ => Ok(()),
    }
}
