//! The mempool's files. An open block is its own write-ahead log: each line is a list of operations that were synced
//! together, and no line is begun until the one before it is on disk. So a crash can tear only the last line, of which
//! nobody has heard, and a bad line before that is damage.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tracing::warn;
use tutti_files::Access;
use tutti_payments::{Operation, Packable, RollupRules, parse_operations, read_operations};

use crate::folder::Folder;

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
    pub fn append(&mut self, operations: &[Operation]) -> Result<()> {
        let path = self.folder.open_block(self.block);
        let mut append = || {
            let file = match &mut self.file {
                Some(file) => file,
                None => {
                    let file = File::create_new(&path)?;
                    tutti_files::sync_folder(tutti_files::folder_of(&path))?;
                    self.file.insert(file)
                }
            };
            file.write_all(line(operations).as_bytes())?;
            file.sync_data()
        };
        append().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Closes the block, which must not be empty, and goes on to the next.
    pub fn close(&mut self) -> Result<()> {
        let (open, closed) = (self.folder.open_block(self.block), self.folder.block(self.block));
        tutti_files::rename(&open, &closed).with_context(|| format!("cannot write {}", closed.display()))?;
        (self.block, self.file) = (self.block + 1, None);
        Ok(())
    }
}

fn line(operations: &[Operation]) -> String {
    let objects = Vec::from_iter(operations.iter().map(RollupRules::to_json_line));
    format!("[{}]\n", Vec::from_iter(objects.iter().map(|object| object.trim_end())).join(","))
}

pub fn read(path: &Path) -> Result<Vec<Operation>> {
    Ok(read_operations::<RollupRules>(path)?)
}

/// Closes the block that a crash has left open, if there is one, and returns the number of the last block.
///
/// That block may not grow: its batch may have been sealed already, if the power failed just after its rename.
/// It is written afresh, since after a failed sync the page cache may hold what the disk does not.
pub fn recover(folder: &Folder) -> Result<u64> {
    let block = folder.last_block()?;
    let (open, closed) = (folder.open_block(block), folder.block(block));
    if !open.exists() {
        return Ok(block);
    }
    let bytes = fs::read(&open).with_context(|| format!("cannot read {}", open.display()))?;
    let whole =
        whole_lines(&bytes).with_context(|| format!("{} is damaged; restore it from a copy", open.display()))?;
    if !whole.is_empty() && !closed.exists() {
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
    Ok(if closed.exists() { block } else { block - 1 })
}

/// All but a torn last line.
fn whole_lines(bytes: &[u8]) -> Result<&[u8]> {
    let lines = Vec::from_iter(bytes.split_inclusive(|&byte| byte == b'\n'));
    let Some((last, earlier)) = lines.split_last() else { return Ok(bytes) };
    let is_whole = |line: &[u8]| line.ends_with(b"]\n") && parse_operations::<RollupRules>(line).is_ok();
    if let Some(place) = earlier.iter().position(|line| !is_whole(line)) {
        anyhow::bail!("line {} is not a list of operations", place + 1);
    }
    // A tear cuts a line short, or leaves zeros in it. With any other fault the line was whole once, and was acknowledged.
    // So it was if another list has been begun after it, and zeros have only wiped out its end.
    let is_one_list = last[1..].windows(OPENING.len()).all(|bytes| bytes != OPENING);
    let is_torn = is_one_list && (!last.ends_with(b"\n") || last.contains(&0));
    ensure!(is_torn || is_whole(last), "its last line is not a list of operations");
    Ok(if is_torn { &bytes[..bytes.len() - last.len()] } else { bytes })
}

/// Moves the operations of the blocks after `kept` to the front of those that are [returned](Folder::returned), and those
/// blocks to `abandoned/`. It returns how many signed operations are there. After a crash some may be there twice.
pub fn take_apart_after(folder: &Folder, kept: u64) -> Result<usize> {
    let blocks = kept.saturating_add(1)..=recover(folder)?;
    let earlier = Some(folder.returned()).filter(|path| path.exists());
    let files = blocks.clone().map(|block| folder.block(block)).chain(earlier);
    let operations = files.map(|path| read(&path)).collect::<Result<Vec<_>>>()?.concat();
    let lines = String::from_iter(operations.iter().map(RollupRules::to_json_line));
    tutti_files::replace(&folder.returned(), lines.as_bytes(), Access::Usual).context("cannot write returned.json")?;
    // The last goes first, so that a crash leaves no gap.
    for block in blocks.rev() {
        folder.abandon(&folder.block(block), &format!("block-{block}"))?;
    }
    Ok(operations.iter().filter(|operation| operation.kind.is_signed()).count())
}
