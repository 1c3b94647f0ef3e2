//! A circuit's files, read when the circuit asks for them: from the store, or from a worker's disk.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tempfile::NamedTempFile;
use tutti_circuit::{AssetHash, AssetSource, Assets, Unavailable, is_slice_asset, slice_asset};
use tutti_protocol::SliceId;

use crate::{Hash, KeyStore};

/// The longest that a circuit waits for one file. A slice of 2^21 rows has about 40 MB.
const READ_TIME_MAX: Duration = Duration::from_secs(300);

impl AssetSource for KeyStore {
    /// A circuit's code blocks, and may be called on a runtime's only thread. So each read has a thread, a runtime and
    /// connections of its own.
    fn read(&self, name: &str, hash: &AssetHash) -> Result<Bytes, Unavailable> {
        let read = || -> anyhow::Result<Bytes> {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let store = self.reopen()?;
            let hash = Hash(*hash);
            let object =
                async { if is_slice_asset(name) { store.object(hash).await } else { store.shared_object(hash).await } };
            let read = runtime.block_on(async { tokio::time::timeout(READ_TIME_MAX, object).await });
            runtime.shutdown_background();
            Ok(read??)
        };
        let read = std::thread::scope(|scope| std::thread::Builder::new().spawn_scoped(scope, read)?.join().unwrap());
        read.map_err(|error| Unavailable(format!("cannot read the circuit's file `{name}`: {error:#}")))
    }
}

/// A worker's copies of the files of the slices whose keys it holds. The store serves any other, or a damaged one.
pub(crate) struct AssetCache {
    dir: PathBuf,
    stored: Assets,
}

impl AssetCache {
    /// Clears away half-written files.
    pub fn open(dir: PathBuf, stored: Assets) -> Arc<Self> {
        for entry in fs::read_dir(&dir).into_iter().flatten().flatten() {
            if entry.file_name().to_str().is_none_or(|name| !stored.hashes().contains_key(name)) {
                let _ = fs::remove_file(entry.path());
            }
        }
        Arc::new(AssetCache { dir, stored })
    }

    /// Whether the slice has no file, or its file is here.
    pub fn is_ready(&self, slice: SliceId) -> bool {
        let name = slice_asset(slice);
        !self.stored.hashes().contains_key(&name) || self.dir.join(name).exists()
    }

    pub fn fetch(&self, slice: SliceId) -> io::Result<()> {
        if self.is_ready(slice) {
            return Ok(());
        }
        let name = slice_asset(slice);
        self.keep(&name, &self.stored.read(&name).map_err(io::Error::other)?)
    }

    pub fn remove(&self, slice: SliceId) {
        let _ = fs::remove_file(self.dir.join(slice_asset(slice)));
    }

    fn keep(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.dir)?;
        let mut file = NamedTempFile::new_in(&self.dir)?;
        file.write_all(bytes)?;
        file.persist(self.dir.join(name))?;
        Ok(())
    }
}

impl AssetSource for AssetCache {
    fn read(&self, name: &str, hash: &AssetHash) -> Result<Bytes, Unavailable> {
        match fs::read(self.dir.join(name)) {
            Ok(bytes) if Hash::of(&bytes).0 == *hash => Ok(bytes.into()),
            // Mending the copy only saves time later, so it may fail.
            Ok(_damaged) => self.stored.read(name).inspect(|bytes| _ = self.keep(name, bytes)),
            Err(_) => self.stored.read(name),
        }
    }
}
