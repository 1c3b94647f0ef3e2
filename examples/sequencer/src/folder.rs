//! The sequencer's files. A rollup that keeps its blocks in a database replaces this module.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const BLOCK_POLL_PERIOD: Duration = Duration::from_millis(100);

pub struct Folder(PathBuf);

impl Folder {
    pub fn create(path: PathBuf) -> Result<Self> {
        for name in ["blocks", "receipts"] {
            fs::create_dir_all(path.join(name)).with_context(|| format!("cannot write in {}", path.display()))?;
        }
        Ok(Folder(path))
    }

    pub fn genesis(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    pub fn block(&self, block: u64) -> PathBuf {
        self.0.join(format!("blocks/{block}.json"))
    }

    pub fn receipt(&self, block: u64) -> PathBuf {
        self.0.join(format!("receipts/{block}.json"))
    }

    pub fn state(&self) -> PathBuf {
        self.0.join("state")
    }

    pub fn progress(&self) -> PathBuf {
        self.0.join("progress.json")
    }

    /// Keeps other sequencers out until the file is dropped or the process dies.
    pub fn lock(&self) -> Result<File> {
        let file = File::create(self.0.join("lock"))?;
        file.try_lock().with_context(|| format!("a sequencer is running in {}; stop it first", self.0.display()))?;
        Ok(file)
    }

    pub async fn wait_for_block(&self, block: u64) {
        while !self.block(block).exists() {
            tokio::time::sleep(BLOCK_POLL_PERIOD).await;
        }
    }

    /// The last goes first, so that a crash leaves no gap to hide the rest from the next call.
    pub fn delete_receipts_after(&self, block: u64) -> Result<()> {
        let receipts: Vec<_> =
            (block + 1..).map(|block| self.receipt(block)).take_while(|path| path.exists()).collect();
        receipts.iter().rev().try_for_each(fs::remove_file)?;
        Ok(File::open(self.0.join("receipts"))?.sync_all()?)
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// After a crash or a loss of power, the file has its old contents or the new, whole.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || {
        let draft = path.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(value)?)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(path.parent().expect("the file is in the folder"))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
