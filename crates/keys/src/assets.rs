//! A circuit's files, read when the circuit asks for them: from the store, or from a worker's disk.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tempfile::NamedTempFile;
use tutti_circuit::{AssetHash, AssetSource, Assets, COMMON_ASSET, Unavailable, is_node_asset, slice_asset};
use tutti_protocol::SliceId;

use crate::cache::entries;
use crate::{Error, Hash, KeySet, KeyStore};

/// The longest that anyone waits for one file. A slice of 2^21 rows has about 40 MB.
const READ_TIME_MAX: Duration = Duration::from_secs(300);
/// The longest that a worker's task waits for a slice's file that is not on its disk. The tasks of other circuits may
/// be waiting for its core. It leaves time to ask a second mirror.
const MISS_TIME_MAX: Duration = Duration::from_secs(3);

impl AssetSource for KeyStore {
    fn read(&self, name: &str, hash: &AssetHash) -> Result<Bytes, Unavailable> {
        read_within(READ_TIME_MAX, self, name, Hash(*hash))
    }
}

/// A circuit's code blocks, and may be called on a runtime's only thread. So each read has a thread, a runtime and
/// connections of its own.
fn read_within(time_max: Duration, store: &KeyStore, name: &str, hash: Hash) -> Result<Bytes, Unavailable> {
    let read = || -> anyhow::Result<Bytes> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let store = store.reopen()?;
        let object =
            async { if is_node_asset(name) { store.object(hash).await } else { store.shared_object(hash).await } };
        let read = runtime.block_on(async { tokio::time::timeout(time_max, object).await });
        runtime.shutdown_background();
        Ok(read.map_err(|_| anyhow::anyhow!("the key store did not give it within {time_max:?}"))??)
    };
    // A runtime panics when it is refused a thread. That is the machine's trouble, and must not look like the circuit's.
    let read = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, read)?;
        thread.join().unwrap_or_else(|_| Err(anyhow::anyhow!("the thread that read it has panicked")))
    });
    read.map_err(|error| Unavailable(format!("cannot read the circuit's file `{name}`: {error:#}")))
}

/// A worker's copies of the files that some slices of one circuit have to themselves, as a circom circuit's do. The
/// store serves any other. All its methods block.
pub struct AssetCache {
    dir: PathBuf,
    stored: Assets,
    store: KeyStore,
    /// A file is held whole in memory until it has passed its hash, so only one is fetched at a time.
    fetching: Mutex<()>,
}

impl AssetCache {
    /// Opens the cache in a set's own folder, and has the set's circuit read its files through it. It deletes all but
    /// the common file, and those of the slices that are `held`.
    pub fn open(set_dir: &Path, keys: &mut KeySet, held: &[SliceId]) -> Arc<Self> {
        let stored = keys.recipe.assets.clone();
        let cache = Arc::new(AssetCache {
            dir: set_dir.join("assets"),
            stored,
            store: keys.store.clone(),
            fetching: Mutex::new(()),
        });
        let kept = Vec::from_iter(held.iter().map(|&slice| slice_asset(slice)).chain([COMMON_ASSET.into()]));
        for path in entries(&cache.dir).filter(|path| !kept.iter().any(|name| path.ends_with(name))) {
            let _ = fs::remove_file(path);
        }
        keys.recipe.assets = Assets::new(cache.stored.hashes().clone(), cache.clone());
        cache
    }

    /// Puts the files that a slice needs on disk: its own, and the common one.
    pub fn fetch(&self, slice: SliceId) -> Result<(), Error> {
        self.fetch_file(COMMON_ASSET)?;
        self.fetch_file(&slice_asset(slice))
    }

    /// Puts a file on disk, unless it is there or the circuit has none of that name.
    fn fetch_file(&self, name: &str) -> Result<(), Error> {
        let _fetching = self.fetching.lock().expect("no thread panics with the lock");
        // A copy that cannot be looked up is fetched again.
        if !self.stored.hashes().contains_key(name) || tutti_files::exists(self.dir.join(name)).unwrap_or(false) {
            return Ok(());
        }
        let cache_error = |source| Error::Cache { path: self.dir.clone(), source };
        self.keep(name, &self.stored.read(name)?).map_err(cache_error)
    }

    /// Deletes a slice's file, if it can.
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
        if !is_node_asset(name) {
            return self.stored.read(name);
        }
        let path = self.dir.join(name);
        if let Ok(bytes) = fs::read(&path) {
            if Hash::of(&bytes).0 == *hash {
                return Ok(bytes.into());
            }
            let _ = fs::remove_file(path);
        }
        let bytes = read_within(MISS_TIME_MAX, &self.store, name, Hash(*hash))?;
        // The copy only saves time later, so writing it may fail.
        let _ = self.keep(name, &bytes);
        Ok(bytes)
    }
}
