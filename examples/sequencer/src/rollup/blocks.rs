//! The mempool's files. An open block is its own write-ahead log: each line is a list of operations that were synced
//! together, and no line is begun until the one before it is on disk. So a crash can tear only the last line, of which
//! nobody has heard, and a bad line before that is damage.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;
use tracing::warn;
use tutti_files::{Access, found};
use tutti_payments::{Operation, RollupRules};

use crate::block_file::{self, Owners};
use crate::folder::{Folder, exists};

/// Each line starts so, and has this nowhere else.
const OPENING: &[u8] = b"[{";

/// The file of the open block.
pub struct Log {
    folder: Folder,
    block: u64,
    /// An empty block has none.
    file: Option<File>,
}

impl Log {
    pub fn new(folder: Folder, block: u64) -> Self {
        Log { folder, block, file: None }
    }

    pub fn block(&self) -> u64 {
        self.block
    }

    /// Returns once the operations are on disk. After an error, nothing more may be written.
    pub fn append(&mut self, operations: &[Operation], owners: &Owners) -> Result<()> {
        let path = self.folder.open_block(self.block);
        if self.file.is_none() {
            self.check_name_is_free()?;
        }
        let mut append = || {
            let file = match &mut self.file {
                Some(file) => file,
                None => {
                    let file = File::create_new(&path)?;
                    tutti_files::sync_folder(tutti_files::folder_of(&path))?;
                    self.file.insert(file)
                }
            };
            file.write_all(block_file::line(operations, owners).as_bytes())?;
            file.sync_data()
        };
        append().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Closes the block, which must not be empty, and goes on to the next.
    pub fn close(&mut self) -> Result<()> {
        let (open, closed) = (self.folder.open_block(self.block), self.folder.block(self.block));
        self.check_name_is_free()?;
        tutti_files::rename(&open, &closed).with_context(|| format!("cannot write {}", closed.display()))?;
        (self.block, self.file) = (self.block + 1, None);
        Ok(())
    }

    /// A closed block has been acknowledged, so nothing may take its place.
    fn check_name_is_free(&self) -> Result<()> {
        let closed = self.folder.block(self.block);
        ensure!(!exists(&closed)?, "{} is there already; start the sequencer again", closed.display());
        Ok(())
    }
}

/// Closes the block that a crash has left open, if there is one, and returns the number of the last block.
///
/// That block may not grow: its batch may have been sealed already, if the power failed just after its rename.
/// It is written afresh, since after a failed sync the page cache may hold what the disk does not.
pub fn recover(folder: &Folder) -> Result<u64> {
    let block = folder.last_block()?;
    let (open, closed) = (folder.open_block(block), folder.block(block));
    let read = |path| found(fs::read(path)).with_context(|| format!("cannot read {}", Path::display(path)));
    let Some(bytes) = read(&open)? else { return Ok(block) };
    let whole =
        whole_lines(&bytes).with_context(|| format!("{} is damaged; restore it from a copy", open.display()))?;
    let earlier = read(&closed)?;
    ensure!(
        earlier.as_ref().is_none_or(|earlier| earlier.starts_with(whole)),
        "{} has operations that {} lacks. Move it to returned.json, and they go into a later block",
        open.display(),
        closed.display()
    );
    if !whole.is_empty() && earlier.is_none() {
        tutti_files::replace(&closed, whole, Access::Usual)
            .with_context(|| format!("cannot write {}", closed.display()))?;
    }
    if whole == bytes {
        fs::remove_file(&open)?;
        tutti_files::sync_folder(tutti_files::folder_of(&open))?;
    } else {
        let kept = folder.abandon(&open, &format!("torn-{block}"))?;
        warn!(block, "a crash has torn its last line, which is left out. {} has all that was there", kept.display());
    }
    Ok(if whole.is_empty() && earlier.is_none() { block - 1 } else { block })
}

/// All but a torn last line.
fn whole_lines(bytes: &[u8]) -> Result<&[u8]> {
    let lines = Vec::from_iter(bytes.split_inclusive(|&byte| byte == b'\n'));
    let Some((last, earlier)) = lines.split_last() else { return Ok(bytes) };
    let is_whole = |line: &[u8]| line.ends_with(b"]\n") && block_file::parse::<RollupRules>(line).is_ok();
    if let Some(place) = earlier.iter().position(|line| !is_whole(line)) {
        anyhow::bail!("line {} is not a sound list of operations", place + 1);
    }
    // A tear cuts a line short, or leaves zeros in it. With any other fault the line was whole once, and was acknowledged.
    // So it was if another list has been begun after it, and zeros have only wiped out its end.
    let is_one_list = last[1..].windows(OPENING.len()).all(|bytes| bytes != OPENING);
    let is_cut_short = !last.ends_with(b"\n")
        && serde_json::from_slice::<IgnoredAny>(last).map_or_else(|error| error.is_eof(), |_| last.ends_with(b"]"));
    let is_torn = is_one_list && (is_cut_short || last.contains(&0));
    ensure!(is_torn || is_whole(last), "its last line is not a sound list of operations");
    Ok(if is_torn { &bytes[..bytes.len() - last.len()] } else { bytes })
}
