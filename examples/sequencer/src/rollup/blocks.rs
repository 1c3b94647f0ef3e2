//! The mempool's files. An open block is its own write-ahead log: each line is a list of operations that were synced
//! together, and no line is begun until the one before it is on disk. So a crash can tear only the last line, of which
//! nobody has heard, and a bad line before that is damage.
//!
//! Damage to the last line can look like a tear. So another file counts the lines, and is synced after each.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tracing::warn;
use tutti_files::{Access, found};
use tutti_payments::{Operation, RollupRules};

use crate::block_file::{self, Owners};
use crate::checksum;
use crate::folder::{Folder, exists};

/// Each line starts so, and has this nowhere else.
const OPENING: &[u8] = b"[{";
/// Every count is padded to this, so that it can be written in place.
const COUNT_BYTES: usize = 96;

/// How many lines of a block have been synced.
#[derive(Serialize, Deserialize)]
struct Count {
    block: u64,
    lines: usize,
}

/// The file of the open block.
pub struct Log {
    folder: Folder,
    block: u64,
    /// An empty block has none.
    file: Option<File>,
    lines: usize,
    count_file: Option<File>,
}

impl Log {
    pub fn new(folder: Folder, block: u64) -> Self {
        Log { folder, block, file: None, lines: 0, count_file: None }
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
        append().with_context(|| format!("cannot write {}", path.display()))?;
        self.lines += 1;
        self.write_count().with_context(|| format!("cannot write {}", self.folder.line_count().display()))
    }

    fn write_count(&mut self) -> Result<()> {
        let file = match &mut self.count_file {
            Some(file) => file,
            None => {
                let file = File::create(self.folder.line_count())?;
                tutti_files::sync_folder(tutti_files::folder_of(&self.folder.line_count()))?;
                self.count_file.insert(file)
            }
        };
        let count = checksum::add(serde_json::to_string(&Count { block: self.block, lines: self.lines })?);
        file.write_all_at(format!("{count:COUNT_BYTES$}").as_bytes(), 0)?;
        Ok(file.sync_data()?)
    }

    /// Closes the block, which must not be empty, and goes on to the next.
    pub fn close(&mut self) -> Result<()> {
        let (open, closed) = (self.folder.open_block(self.block), self.folder.block(self.block));
        self.check_name_is_free()?;
        tutti_files::rename(&open, &closed).with_context(|| format!("cannot write {}", closed.display()))?;
        (self.block, self.file, self.lines) = (self.block + 1, None, 0);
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
    let Some(bytes) = read(&folder.line_count())? else { return close_open_block(folder, None) };
    // A count that is torn was being written after its line, which is therefore whole.
    let count = checksum::remove(&bytes)
        .ok()
        .and_then(|(text, is_checked)| is_checked.then(|| serde_json::from_slice(&text).ok())?);
    let last = close_open_block(folder, count)?;
    // After a rewind, another block takes that number.
    fs::remove_file(folder.line_count())?;
    tutti_files::sync_folder(tutti_files::folder_of(&folder.line_count()))?;
    Ok(last)
}

fn read(path: &Path) -> Result<Option<Vec<u8>>> {
    found(fs::read(path)).with_context(|| format!("cannot read {}", path.display()))
}

fn close_open_block(folder: &Folder, count: Option<Count>) -> Result<u64> {
    let block = folder.last_block()?;
    let (open, closed) = (folder.open_block(block), folder.block(block));
    let Some(bytes) = read(&open)? else { return Ok(block) };
    let whole =
        whole_lines(&bytes).with_context(|| format!("{} is damaged; restore it from a copy", open.display()))?;
    let earlier = read(&closed)?;
    let lines = earlier.as_deref().unwrap_or(whole).iter().filter(|&&byte| byte == b'\n').count();
    ensure!(
        count.is_none_or(|count| count.block != block || count.lines <= lines),
        "{} is damaged: it lacks operations that were acknowledged. Restore it from a copy, or delete {} to go on without them",
        open.display(),
        folder.line_count().display()
    );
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
