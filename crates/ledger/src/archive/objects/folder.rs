//! Objects as files, in a folder that only its owner can read. A hard link is the write that needs a free name, on NFS too.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tempfile::NamedTempFile;

use super::threads::Threads;
use super::{Objects, Space};

/// The folder, in each top folder, where a file is written before it gets its name.
const PARTIAL: &str = "partial";
/// A partial file of this age was left by a crash. If it was not, deleting it only fails that write.
const PARTIAL_AGE_MAX: Duration = Duration::from_secs(300);

/// A folder, which is best on another machine than the ledger.
pub struct Folder {
    root: PathBuf,
    threads: Arc<Threads>,
    /// By folder, the name that this process has last created there, or has last listed and then synced.
    synced: Mutex<BTreeMap<String, String>>,
    sync_listed: fn(&Path) -> io::Result<()>,
}

impl Folder {
    /// The objects under `root`. Nothing is read or made yet.
    pub fn new(root: PathBuf) -> Self {
        Self { root, threads: Threads::new(), synced: Mutex::default(), sync_listed }
    }

    fn synced(&self) -> MutexGuard<'_, BTreeMap<String, String>> {
        self.synced.lock().expect("no holder of the lock panics")
    }

    /// Runs `job` off the async threads, with `path` under the root.
    async fn run<T: Send + 'static>(
        &self,
        path: &str,
        job: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.root.join(path);
        self.threads.run(move || job(&path)).await?
    }
}

#[async_trait]
impl Objects for Folder {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        self.run(path, |path| Ok(unless(ErrorKind::NotFound, fs::read(path))?.map(Bytes::from))).await
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        let link = |partial: NamedTempFile, path: &Path| fs::hard_link(partial, path);
        let create =
            move |path: &Path| write(path, &object, |partial| unless(ErrorKind::AlreadyExists, link(partial, path)));
        let is_new = self.run(path, create).await?.is_some();
        self.synced().extend(path.rsplit_once('/').map(|(folder, name)| (folder.into(), name.into())));
        Ok(is_new)
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        let put = move |path: &Path| write(path, &object, |partial| Ok(partial.persist(path)?));
        self.run(path, put).await.map(drop)
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        self.run(path, |path| unless(ErrorKind::NotFound, fs::remove_file(path)).map(drop)).await
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let mut names = self.run(folder, names_in).await?;
        names.retain(|name| name.as_str() > after);
        names.sort();
        // A name shows before its writer has synced it, and that writer may die first. A client may be told of it all the same.
        if let Some(last) = names.last().filter(|&last| self.synced().get(folder) != Some(last)) {
            self.run(folder, self.sync_listed).await?;
            self.synced().insert(folder.into(), last.clone());
        }
        Ok(names)
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        // A name that cannot be looked at may be a folder's, and its listing then gives the error.
        let may_be_folder = |path: PathBuf| path.metadata().ok().is_none_or(|found| found.is_dir());
        let tops =
            move |root: &Path| Ok(names_in(root)?.into_iter().filter(|it| may_be_folder(root.join(it))).collect());
        self.run("", tops).await
    }

    async fn space(&self) -> io::Result<Space> {
        let measure = |root: &Path| {
            let root = std::path::absolute(root)?;
            let disk = rustix::fs::statvfs(root.ancestors().find(|folder| folder.exists()).unwrap_or(&root))?;
            let [free_bytes, total_bytes] = [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
            Ok(Space { free_bytes, total_bytes })
        };
        self.run("", measure).await
    }

    async fn make(&self, top: &str) -> io::Result<()> {
        let make = |top: &Path| {
            let top = std::path::absolute(top)?;
            let missing = Vec::from_iter(top.ancestors().take_while(|folder| !folder.exists()));
            missing.into_iter().rev().try_for_each(make_folder)
        };
        self.run(top, make).await
    }

    async fn tidy(&self, top: &str) -> io::Result<()> {
        let tidy = |folder: &Path| {
            for file in names_in(folder)?.into_iter().map(|name| folder.join(name)) {
                let age = file.metadata().and_then(|file| file.modified()).ok().and_then(|at| at.elapsed().ok());
                if age > Some(PARTIAL_AGE_MAX) {
                    unless(ErrorKind::NotFound, fs::remove_file(file))?;
                }
            }
            Ok(())
        };
        self.run(&format!("{top}/{PARTIAL}"), tidy).await
    }
}

/// Writes and syncs a partial file, has `name` give it its place at `path`, and syncs that name.
fn write<T>(path: &Path, object: &[u8], name: impl FnOnce(NamedTempFile) -> io::Result<T>) -> io::Result<T> {
    let folder = path.parent().expect("an object is in a folder");
    make_folder(folder)?;
    make_folder(&folder.with_file_name(PARTIAL))?;
    let mut partial = NamedTempFile::new_in(folder.with_file_name(PARTIAL))?;
    partial.write_all(object)?;
    partial.as_file().sync_all()?;
    let named = name(partial)?;
    File::open(folder)?.sync_all()?;
    Ok(named)
}

/// Makes one folder, durably, in a parent that exists.
fn make_folder(folder: &Path) -> io::Result<()> {
    match unless(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(folder))?.and(folder.parent()) {
        Some(parent) => File::open(parent)?.sync_all(),
        None => Ok(()),
    }
}

/// A file system that cannot be written to has nothing to sync.
fn sync_listed(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        Err(error) if matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput) => Ok(()),
        synced => synced,
    }
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let entries = unless(ErrorKind::NotFound, fs::read_dir(folder))?.into_iter().flatten();
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// `None` in place of an error of this kind.
fn unless<T>(kind: ErrorKind, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_name_that_another_has_linked_is_listed_only_once_it_is_synced() {
        let root = tempfile::tempdir().unwrap();
        let mut folder =
            Folder { sync_listed: |_| Err(io::Error::other("no sync")), ..Folder::new(root.path().into()) };
        folder.make("top").await.unwrap();
        folder.create("top/log/1", Bytes::new()).await.unwrap();
        assert_eq!(folder.list("top/log", "").await.unwrap(), ["1"]);
        fs::write(root.path().join("top/log/2"), "").unwrap();
        assert!(folder.list("top/log", "").await.is_err());
        folder.sync_listed = sync_listed;
        assert_eq!(folder.list("top/log", "").await.unwrap(), ["1", "2"]);
    }
}
