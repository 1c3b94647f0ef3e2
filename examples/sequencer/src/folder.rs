//! The sequencer's files. A rollup that keeps its blocks in a database replaces this module.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;
use tutti_files::found;
use tutti_payments::{CheckpointWords, Packable, State, StateFile, Target};

use crate::sealed::SealedBatches;
use crate::{block_file, checksum};

const BLOCK_POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Folder(PathBuf);

/// A block that the mempool is still adding lines to. It closes the block by renaming the file.
pub struct OpenBlock {
    file: File,
    closed_path: PathBuf,
    /// All that has been read. The last line may not have been written to its end yet.
    bytes: Vec<u8>,
    /// How many of those have been parsed.
    parsed: usize,
}

/// Some payments, and whether they are the last of their block.
type Part<T> = (block_file::Contents<T>, bool);

impl OpenBlock {
    /// The payments that are new since the last call. `None` if the closed block is not what was read, as when a mempool
    /// has left this file behind.
    pub fn read<R: Packable>(&mut self) -> Result<Option<Part<R::Operation>>> {
        // This goes first, so that nothing can be added between the read and the answer.
        let is_closed = exists(&self.closed_path)?;
        self.file.read_to_end(&mut self.bytes)?;
        if is_closed && fs::read(&self.closed_path)? != self.bytes {
            return Ok(None);
        }
        let unparsed = &self.bytes[self.parsed..];
        let lines_end = unparsed.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        let end = if is_closed { unparsed.len() } else { lines_end };
        self.parsed += end;
        Ok(Some((block_file::parse::<R>(&unparsed[..end])?, is_closed)))
    }
}

impl Folder {
    pub fn create(path: PathBuf) -> Result<Self> {
        for name in ["blobs", "blocks", "receipts"] {
            tutti_files::create_folder(&path.join(name))
                .with_context(|| format!("cannot write in {}", path.display()))?;
        }
        Ok(Folder(path))
    }

    pub fn genesis(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    pub fn block(&self, block: u64) -> PathBuf {
        self.0.join(format!("blocks/{block}.json"))
    }

    pub fn open_block(&self, block: u64) -> PathBuf {
        self.0.join(format!("blocks/{block}.open"))
    }

    /// How many lines of the open block have been acknowledged.
    pub fn line_count(&self) -> PathBuf {
        self.0.join("acknowledged.json")
    }

    pub fn blobs(&self, block: u64) -> PathBuf {
        self.0.join(format!("blobs/{block}.blobs"))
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

    /// Operations that a rewind has taken out of their blocks.
    pub fn returned(&self) -> PathBuf {
        self.0.join("returned.json")
    }

    /// Returned operations that were dropped since one of their accounts had changed hands.
    pub fn barred(&self) -> PathBuf {
        self.0.join("barred.json")
    }

    /// Accounts that a reorg has given to a stranger, in blocks that are settled.
    pub fn strangers(&self) -> PathBuf {
        self.0.join("strangers.json")
    }

    /// Where the blocks in `abandoned/` start and end.
    pub fn taken_apart(&self) -> PathBuf {
        self.0.join("taken-apart.json")
    }

    /// What has been seen of the chain.
    pub fn chain(&self) -> PathBuf {
        self.0.join("chain.json")
    }

    pub fn abandoned(&self) -> PathBuf {
        self.0.join("abandoned")
    }

    /// Waits until no other command, such as a check or a backup, has the state, and keeps them out until this is dropped.
    pub fn hold_state(&self) -> Result<StateFile> {
        Ok(StateFile::lock(&self.state())?)
    }

    pub fn sealed(&self) -> SealedBatches {
        SealedBatches(self.0.join("sealed.json"))
    }

    /// Keeps other sequencers out until the file is dropped or the process dies.
    pub fn lock(&self) -> Result<File> {
        let file = File::create(self.0.join("lock"))?;
        file.try_lock().with_context(|| format!("a sequencer is running in {}; stop it first", self.0.display()))?;
        Ok(file)
    }

    /// Waits until a block has been started. `None` if it is already closed.
    pub async fn wait_for_block(&self, block: u64) -> Result<Option<OpenBlock>> {
        while !exists(self.block(block))? {
            match File::open(self.open_block(block)) {
                Ok(file) => {
                    return Ok(Some(OpenBlock { file, closed_path: self.block(block), bytes: Vec::new(), parsed: 0 }));
                }
                Err(error) if error.kind() == ErrorKind::NotFound => tokio::time::sleep(BLOCK_POLL_PERIOD).await,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(None)
    }

    /// The undo log takes the state's file to a checkpoint, from ahead of it or from behind.
    pub fn state_at<R: Packable>(&self, checkpoint: CheckpointWords) -> Result<State<R>> {
        let held = self.hold_state()?;
        held.rewind(Target::Checkpoint(checkpoint))?;
        Ok(State::load(&self.state())?)
    }

    /// Deletes the blobs and the openings of an earlier batch of this block, if there are any.
    pub fn delete_blobs(&self, block: u64) -> Result<()> {
        for path in [self.blobs(block).with_added_extension("json"), self.blobs(block)] {
            if exists(&path)? {
                fs::remove_file(path)?;
                File::open(self.0.join("blobs"))?.sync_all()?;
            }
        }
        Ok(())
    }

    pub fn has_receipts(&self) -> Result<bool> {
        Ok(fs::read_dir(self.0.join("receipts"))?.next().is_some())
    }

    /// Moves receipts to `abandoned/`. They may be the only copies, and it may be the progress that is wrong.
    ///
    /// The last goes first, so that a crash leaves no gap to hide the rest from the next call.
    pub fn abandon_receipts_after(&self, block: u64) -> Result<()> {
        let mut last = block;
        while exists(self.receipt(last + 1))? {
            last += 1;
        }
        for block in (block + 1..=last).rev() {
            let name = self.abandon(&self.receipt(block), &block.to_string())?;
            warn!(block, "its receipt is now {}", name.display());
        }
        Ok(tutti_files::sync_folder(&self.0.join("receipts"))?)
    }

    /// Moves a file to `abandoned/`, for good.
    pub fn abandon(&self, path: &Path, stem: &str) -> Result<PathBuf> {
        tutti_files::create_folder(&self.abandoned())?;
        let (name_of, mut copy) = (|copy: u64| self.abandoned().join(format!("{stem}.{copy}.json")), 1);
        while exists(name_of(copy))? {
            copy += 1;
        }
        let name = name_of(copy);
        tutti_files::rename(path, &name)?;
        tutti_files::sync_folder(tutti_files::folder_of(path))?;
        Ok(name)
    }

    /// The highest number of any block, open or closed, or 0.
    pub fn last_block(&self) -> Result<u64> {
        let mut last = 0;
        for entry in fs::read_dir(self.0.join("blocks"))? {
            last = last.max(entry?.path().file_stem().and_then(|stem| stem.to_str()?.parse().ok()).unwrap_or(0));
        }
        Ok(last)
    }
}

/// Only "not found" means no. The folder is polled all day, so one failed look is not yet a reason to stop.
pub fn exists(path: impl AsRef<Path>) -> Result<bool> {
    Ok(tutti_files::exists(&path).or_else(|_| tutti_files::exists(&path))?)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// What [`write_checked`] wrote, or `None` if there is no such file.
pub fn read_checked<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let bytes = found(fs::read(path)).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |bytes: Vec<u8>| anyhow::Ok(serde_json::from_slice(&checksum::remove(&bytes)?.0)?);
    bytes.map(parse).transpose().with_context(|| format!("{} is damaged", path.display()))
}

/// After a crash or a loss of power, the file has its old contents or the new, whole.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, serde_json::to_string(value)?)
}

/// The same with a checksum, for an object or a list of objects that only the sequencer reads.
pub fn write_checked(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, checksum::add(serde_json::to_string(value)?))
}

fn write(path: &Path, text: String) -> Result<()> {
    let written = tutti_files::replace(path, text.as_bytes(), tutti_files::Access::Usual);
    written.with_context(|| format!("cannot write {}", path.display()))
}
