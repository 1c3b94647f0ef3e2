//! The copies of the ledger in a member's data folder. None is deleted until a checked one has replaced it.
//!
//! ```text
//! etcd/                   the copy in use
//! etcd/flaw               why the guard stopped using it, if it has
//! previous/first/         the copy from before a rejoin, until the new one has been checked
//! previous/latest/        the one after that, if the member had to rejoin again before the check
//! set-aside/              a copy that was replaced with no quorum to say that it was not needed; only an operator deletes it
//! ```

use std::io;
use std::path::{Path, PathBuf};

use tokio::fs;

use crate::disk::{self, Disk};

pub struct Copies {
    data_dir: PathBuf,
}

impl Copies {
    pub fn new(data_dir: &Path) -> Self {
        Self { data_dir: data_dir.into() }
    }

    /// etcd's data folder.
    pub fn in_use(&self) -> PathBuf {
        self.data_dir.join("etcd")
    }

    /// What the copy in use holds, and its flaw. etcd must be stopped.
    pub async fn examine(&self) -> (Disk, Option<String>) {
        let disk = disk::load(&self.in_use()).await;
        if !matches!(disk, Disk::Holds(_)) {
            return (disk, None);
        }
        let noted = fs::read_to_string(self.flaw_file()).await.ok();
        (disk, disk::find_flaw(&self.in_use()).await.or(noted))
    }

    /// Notes a flaw for the sessions to come. That a member's writes differ cannot be seen from its disk alone.
    pub async fn note_flaw(&self, flaw: &str) -> io::Result<()> {
        fs::write(self.flaw_file(), flaw).await
    }

    /// Forgets the note, for a copy that is to be used all the same.
    pub async fn forget_flaw(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(self.flaw_file()).await)
    }

    /// Makes room for a new copy, from members that have been checked and hold every write.
    pub async fn keep_as_previous(&self) -> io::Result<()> {
        let first = self.previous().join("first");
        self.move_to(&if has_log(&first) { self.previous().join("latest") } else { first }).await
    }

    /// Deletes the previous copies, and says whether there were any. The copy in use must have passed its checks.
    pub async fn discard_previous(&self) -> io::Result<bool> {
        let exists = fs::try_exists(self.previous()).await?;
        if exists {
            wipe(&self.previous().join("first")).await?;
            wipe(&self.previous()).await?;
        }
        Ok(exists)
    }

    /// Makes room for a new copy when there is no quorum.
    pub async fn set_aside(&self) -> io::Result<()> {
        self.move_to(&self.data_dir.join("set-aside")).await
    }

    async fn move_to(&self, target: &Path) -> io::Result<()> {
        if !has_log(&self.in_use()) {
            return wipe(&self.in_use()).await;
        }
        wipe(target).await?;
        fs::create_dir_all(target).await?;
        fs::rename(self.in_use(), target).await
    }

    fn previous(&self) -> PathBuf {
        self.data_dir.join("previous")
    }

    fn flaw_file(&self) -> PathBuf {
        self.in_use().join("flaw")
    }
}

fn has_log(copy: &Path) -> bool {
    copy.join("member/wal").exists()
}

/// Deletes a copy. The log goes first, so that it cannot outlive the database that it describes.
async fn wipe(copy: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(copy.join("member/wal")).await)?;
    unless_missing(fs::remove_dir_all(copy).await)
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
