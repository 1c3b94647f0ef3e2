//! Takes blocks apart for a rewind, and puts them together again if the contract settles them all the same.
//!
//! A rewind cannot make sure that a block will never be settled: its proof is public, and its transaction may be waiting.
//! So each block's file is kept, with the states that it leads from and to.

use std::fs;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tracing::warn;
use tutti_files::{Access, found};
use tutti_payments::{CheckpointWords, RollupRules};

use super::{Accounts, blocks};
use crate::block_file;
use crate::folder::{Folder, read_checked, write_checked};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldBlock {
    pub block: u64,
    pub start: CheckpointWords,
    pub end: CheckpointWords,
    /// Of its file, which tells that from the others of its number in `abandoned/`.
    crc: u32,
}

pub fn list(folder: &Folder) -> Result<Vec<OldBlock>> {
    Ok(read_checked(&folder.taken_apart())?.unwrap_or_default())
}

/// Moves the lines of the blocks after `kept` to the front of those that are [returned](Folder::returned), and those blocks
/// to `abandoned/`. It returns how many signed operations are there. After a crash some may be there twice.
///
/// `state` is the accounts after the block `proven`, which is not after `kept`.
pub fn after(folder: &Folder, kept: u64, proven: u64, mut state: Accounts) -> Result<usize> {
    let last = blocks::recover(folder)?;
    let (mut old_blocks, mut lines, mut signed, mut is_valid) = (list(folder)?, Vec::new(), 0, true);
    let returned = (folder.returned(), None);
    for (path, block) in (proven + 1..=last).map(|block| (folder.block(block), Some(block))).chain([returned]) {
        let read = if block.is_some() { fs::read(&path).map(Some) } else { found(fs::read(&path)) };
        let bytes = read.with_context(|| format!("cannot read {}", path.display()))?.unwrap_or_default();
        let contents = block_file::parse::<RollupRules>(&bytes);
        let operations = contents.with_context(|| format!("{} is damaged", path.display()))?.operations;
        if let Some(block) = block {
            let start = state.checkpoint_words();
            // No proof exists of an invalid block, or of any after it.
            is_valid = is_valid && state.apply(&operations).is_ok();
            if block <= kept {
                continue;
            }
            let (end, crc) = (state.checkpoint_words(), crc32c::crc32c(&bytes));
            old_blocks.extend(is_valid.then_some(OldBlock { block, start, end, crc }));
        }
        signed += operations.iter().filter(|operation| operation.kind.is_signed()).count();
        lines.extend(bytes);
    }
    write_checked(&folder.taken_apart(), &old_blocks)?;
    tutti_files::replace(&folder.returned(), &lines, Access::Usual).context("cannot write returned.json")?;
    // The last goes first, so that a crash leaves no gap.
    for block in (kept.saturating_add(1)..=last).rev() {
        folder.abandon(&folder.block(block), &format!("block-{block}"))?;
    }
    Ok(signed)
}

/// The folder must have no block of this number.
pub fn put_back(folder: &Folder, &OldBlock { block, crc, .. }: &OldBlock) -> Result<()> {
    for path in tutti_files::entries(folder.abandoned())? {
        if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&format!("block-{block}."))) {
            let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            if crc32c::crc32c(&bytes) == crc {
                warn!(block, "the contract has settled {}, so it is a block again", path.display());
                return tutti_files::replace(&folder.block(block), &bytes, Access::Usual)
                    .context("cannot write a block");
            }
        }
    }
    anyhow::bail!("the contract has settled a block {block} that abandoned/ no longer has; restore it from a copy")
}
