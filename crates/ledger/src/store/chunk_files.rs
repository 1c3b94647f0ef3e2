//! The embedded engine's chunks, each in a file of its own.
//!
//! redb refuses a whole file for one bad bit, and bodies are nearly all of a ledger's bytes. It also needs room to delete,
//! which a full disk does not have. A chunk needs no transaction: it is on the disk before a record names it, and is
//! deleted after the outcome is. So a crash leaves only chunks that belong to no batch, which the next term sweeps.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::Key;
use crate::schema;

const FOLDER_NAME: &str = "bodies";
/// The chunk that is being written. There is only one at a time.
const PARTIAL_NAME: &str = "partial";

/// A chunk's file is named by its key, with dots for slashes.
#[derive(Clone)]
pub struct ChunkFiles {
    folder: PathBuf,
}

impl ChunkFiles {
    /// Only the process that has the ledger's file open may call this.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let folder = dir.join(FOLDER_NAME);
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let _ = fs::remove_file(folder.join(PARTIAL_NAME));
        Ok(Self { folder })
    }

    /// Syncs every chunk, and the folders that lead to them.
    pub fn sync(&self) -> io::Result<()> {
        self.folder.parent().map_or(Ok(()), crate::syncing::sync_path_to)?; // The folder may be a link.
        crate::sync_tree(&self.folder)
    }

    pub fn read(&self, keys: &Range<Key>, limit: usize) -> io::Result<Vec<(Key, Bytes)>> {
        let read = |key: Key| match fs::read(self.path_of(&key)) {
            Ok(chunk) => Ok((key, chunk.into())),
            Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", self.path_of(&key).display()))),
        };
        self.list(keys)?.into_iter().take(limit).map(read).collect()
    }

    pub fn put(&self, key: &str, chunk: &[u8]) -> io::Result<()> {
        let partial = self.folder.join(PARTIAL_NAME);
        let mut file = tutti_net::private_file::create(&partial)?;
        if let Err(error) = file.write_all(chunk).and_then(|()| file.sync_all()) {
            let _ = fs::remove_file(partial);
            return Err(error);
        }
        fs::rename(partial, self.path_of(key))?;
        File::open(&self.folder)?.sync_all()
    }

    pub fn delete(&self, keys: &Range<Key>) -> io::Result<()> {
        self.list(keys)?.iter().try_for_each(|key| fs::remove_file(self.path_of(key)))
    }

    /// The chunks' keys in `keys`, in order.
    fn list(&self, keys: &Range<Key>) -> io::Result<Vec<Key>> {
        let (mut found, chunks) = (Vec::new(), schema::chunks());
        if keys.start < chunks.end && chunks.start < keys.end {
            for entry in fs::read_dir(&self.folder)? {
                found.push(entry?.file_name().to_string_lossy().replace('.', "/"));
            }
        }
        found.retain(|key| chunks.contains(key) && keys.contains(key));
        found.sort();
        Ok(found)
    }

    pub fn path_of(&self, key: &str) -> PathBuf {
        self.folder.join(key.replace('/', "."))
    }
}
