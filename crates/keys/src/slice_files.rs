//! A coordinator's copies of the files that slices have to themselves, as a circom circuit's do. A check of a suspect
//! batch reads them, so without the copies an invalid batch would hold its queue while the key store is down.
//!
//! ```text
//! circuit-files/MANIFEST/HASH
//! ```

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use tracing::warn;
use tutti_circuit::{AssetHash, AssetSource, Assets, Unavailable, is_node_asset};

use crate::cache::entries;
use crate::{Error, Hash, KeySet, KeyStore, folder};

const FOLDER: &str = "circuit-files";
/// How often the copies that are missing are fetched.
const FETCH_PAUSE: Duration = Duration::from_secs(10);
/// Instead, once a file has been downloaded only to find no room.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(600);
/// The disk may hold a ledger too. So a set's copies stop where they would leave less than this many times their size.
const FREE_BYTES_PER_BYTE_KEPT: u64 = 3;

/// The copies for one set of keys.
pub struct SliceFiles {
    dir: PathBuf,
    stored: Assets,
    store: KeyStore,
}

impl SliceFiles {
    /// Has the set's circuit read its files from the copies under `data_dir`, as far as there are any.
    pub fn open(data_dir: &Path, keys: &mut KeySet) -> Arc<Self> {
        let dir = data_dir.join(FOLDER).join(keys.manifest.digest().to_string());
        let files = Arc::new(SliceFiles { dir, stored: keys.recipe.assets.clone(), store: keys.store.clone() });
        keys.recipe.assets = Assets::new(files.stored.hashes().clone(), files.clone());
        files
    }

    /// Deletes the copies of all sets but those whose manifests have these digests, as far as it can. This blocks.
    pub fn keep_only(data_dir: &Path, manifests: &[Hash]) {
        for path in entries(&data_dir.join(FOLDER)) {
            let name = path.file_name().and_then(|name| name.to_str());
            let manifest = name.and_then(|name| hex::FromHex::from_hex(name).ok()).map(Hash);
            if manifest.is_some_and(|manifest| !manifests.contains(&manifest)) {
                let _ = fs::remove_dir_all(path);
            }
        }
    }

    /// Calls [`SliceFiles::fetch_missing`] now and then, for ever.
    pub async fn keep_complete(self: Arc<Self>) {
        let mut had_trouble = false;
        loop {
            let trouble = self.fetch_missing().await.err();
            if let Some(error) = trouble.as_ref().filter(|_| !had_trouble) {
                warn!("checks depend on the key store, until this node has a copy of each slice's file: {error}");
            }
            had_trouble = trouble.is_some();
            let is_the_disks = matches!(trouble, Some(Error::Cache { .. }));
            tokio::time::sleep(if is_the_disks { FULL_DISK_PAUSE } else { FETCH_PAUSE }).await;
        }
    }

    /// Copies each file that has no copy yet. One that the store lacks does not keep the others from being copied.
    pub async fn fetch_missing(&self) -> Result<(), Error> {
        let slices = self.stored.hashes().iter().filter(|(name, _)| is_node_asset(name));
        let wanted = Vec::from_iter(slices.map(|(_, &hash)| (Hash(hash), self.path(Hash(hash)))));
        let disk_error = |source| Error::Cache { path: self.dir.clone(), source };
        // The disk may hang, so no async thread touches it.
        let dir = self.dir.clone();
        let look = move || {
            let kept_bytes: u64 = entries(&dir).map(|path| path.metadata().map_or(0, |file| file.len())).sum();
            // A copy that cannot be looked up is fetched again.
            let missing = wanted.into_iter().filter(|(_, path)| !tutti_files::exists(path).unwrap_or(false));
            Ok((Vec::from_iter(missing), kept_bytes))
        };
        let (missing, mut kept_bytes) = folder::on_own_thread(look).await.map_err(disk_error)?;
        let mut result = Ok(());
        for (hash, path) in missing {
            match self.store.object(hash).await {
                Ok(bytes) => {
                    kept_bytes += bytes.len() as u64;
                    folder::on_own_thread(move || write_if_room(&path, &bytes, kept_bytes))
                        .await
                        .map_err(disk_error)?;
                }
                Err(error @ Error::Unreachable { .. }) => return Err(error),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// The copy of the file with this hash, unchecked.
    pub async fn own_file(&self, hash: Hash) -> Option<Bytes> {
        let path = self.path(hash);
        folder::on_own_thread(move || fs::read(path)).await.ok().map(Bytes::from)
    }

    fn path(&self, hash: Hash) -> PathBuf {
        self.dir.join(hash.to_string())
    }
}

impl AssetSource for SliceFiles {
    fn read(&self, name: &str, hash: &AssetHash) -> Result<Bytes, Unavailable> {
        let path = self.path(Hash(*hash));
        if let Ok(bytes) = fs::read(&path) {
            if Hash::of(&bytes).0 == *hash {
                return Ok(bytes.into());
            }
            let _ = fs::remove_file(path);
        }
        self.stored.read(name)
    }
}

/// Writes a copy, if the set's copies may take `total_bytes` with it.
fn write_if_room(path: &Path, bytes: &[u8], total_bytes: u64) -> io::Result<()> {
    let dir = tutti_files::folder_of(path);
    fs::create_dir_all(dir)?;
    let disk = rustix::fs::statvfs(dir)?;
    let has_room = disk.f_bavail * disk.f_frsize >= bytes.len() as u64 + FREE_BYTES_PER_BYTE_KEPT * total_bytes;
    if has_room { folder::write(path, bytes) } else { Err(io::ErrorKind::StorageFull.into()) }
}
