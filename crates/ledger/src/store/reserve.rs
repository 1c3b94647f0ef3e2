//! A file that holds room on the embedded store's disk, for the outcomes of saved batches. Another program can take room
//! that is merely counted as free.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use tutti_net::private_file;

const FILE_NAME: &str = "reserve";
/// Room for several hundred usual outcomes.
const RESERVE_BYTES: u64 = 4 << 20;
/// Whatever has filled the disk may take each step too, so the reserve goes a little at a time.
const STEP_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct Reserve(PathBuf);

impl Reserve {
    pub fn new(dir: &Path) -> Self {
        Self(dir.join(FILE_NAME))
    }

    /// Takes the room that the reserve lacks. Call it before a body is saved.
    pub fn fill(&self) -> io::Result<()> {
        let mut file = private_file::open(&self.0, File::options().create(true).append(true))?;
        let lacking_bytes = RESERVE_BYTES.saturating_sub(file.metadata()?.len());
        // A file system may compress zeros away.
        io::copy(&mut blake3::Hasher::new().finalize_xof().take(lacking_bytes), &mut file).map(drop)
    }

    /// Gives some room back to the disk, after a write has found none.
    pub fn give(&self) {
        let shrink = |file: File| file.set_len(file.metadata()?.len().saturating_sub(STEP_BYTES));
        if let Err(error) = File::options().write(true).open(&self.0).and_then(shrink) {
            tracing::debug!(%error, "the disk is full, and the reserve has no room to give");
        }
    }

    /// How much of the disk's free space the next body's [`Reserve::fill`] takes.
    pub fn lacking_bytes(&self) -> u64 {
        RESERVE_BYTES.saturating_sub(self.0.metadata().map_or(0, |file| file.len()))
    }
}
