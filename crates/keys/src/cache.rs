//! The slices' keys on a worker's disk.
//!
//! A file is named `SLICE.HASH` and checked each time that it is loaded. Nothing is synced: a file that a power cut
//! has torn fails its check, and is fetched again.
//!
//! The workers of one host may share a folder, with a hard link to each key that any of them holds. A key is then
//! fetched once and stored once. Nobody locks it, since a worker may be paused at any moment.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::NamedTempFile;
use tokio::runtime::Handle;
use tutti_circuit::Assets;
use tutti_protocol::SliceId;
use tutti_prover::{Secrets, SliceKey};

use crate::assets::AssetCache;
use crate::hash::Hashed;
use crate::mirrors::Download;
use crate::{Error, Hash, KeySet, NamedCurve, SliceKeys};

/// A set of keys has a folder of each kind, named with this many digits of its manifest's digest.
const FOLDER_KINDS: [&str; 2] = ["keys", "assets"];
const FOLDER_DIGITS: usize = 16;

/// A key that is being written. It is deleted unless it is persisted.
type NewFile = Hashed<BufWriter<NamedTempFile>>;

/// One worker's copies of some slices' keys. All its methods block.
pub struct Cache {
    dir: PathBuf,
    /// The folder that this host's workers share. It has a subfolder for each slice, so that finding a key takes no
    /// long listing.
    shared_dir: Option<PathBuf>,
    keys: Arc<KeySet>,
    assets: Arc<AssetCache>,
    runtime: Handle,
}

impl Cache {
    /// Making a test key takes this much memory, and under 1 MiB for each thread, however large the key is.
    pub const TEST_KEY_TABLE_MIB: usize = 3;

    /// Opens the cache for these keys under `data_dir`, and clears away half-written files. Fetches will run on the
    /// current tokio runtime.
    pub fn open(data_dir: &Path, shared_dir: Option<&Path>, keys: Arc<KeySet>) -> Result<Self, Error> {
        let [name, assets_name] = folder_names(keys.manifest.digest());
        let (dir, shared_dir) = (data_dir.join(&name), shared_dir.map(|dir| dir.join(&name)));
        let assets = AssetCache::open(data_dir.join(assets_name), keys.recipe.assets.clone());
        let cache = Cache { dir, shared_dir, keys, assets, runtime: Handle::current() };
        let tidy = || -> io::Result<()> {
            fs::create_dir_all(&cache.dir)?;
            for entry in fs::read_dir(&cache.dir)? {
                let path = entry?.path();
                if cache.parse(&path).is_none() {
                    fs::remove_file(path)?;
                }
            }
            Ok(())
        };
        tidy().map_err(|error| cache.error(error))?;
        Ok(cache)
    }

    /// Deletes the caches under `dir` of all keys but those whose manifests have these digests, as far as it can.
    pub fn remove_all_but(dir: &Path, manifests: &[Hash]) {
        let kept: Vec<_> = manifests.iter().copied().flat_map(folder_names).collect();
        for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            if is_folder_name(&name) && !kept.contains(&name) {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
    }

    /// The key set, with a circuit that reads its slices' files from this disk when they are here.
    pub fn key_set(&self) -> KeySet {
        let mut keys = KeySet::clone(&self.keys);
        keys.recipe.assets = Assets::new(keys.recipe.assets.hashes().clone(), self.assets.clone());
        keys
    }

    /// The slices that have their files here, in order.
    pub fn held(&self) -> Vec<SliceId> {
        let mut slices: Vec<_> = self.files(&self.dir).map(|(slice, ..)| slice).collect();
        slices.sort_unstable();
        slices.dedup();
        slices.retain(|&slice| self.assets.is_ready(slice));
        slices
    }

    /// Puts an active slice's key on disk: from a neighbour, from the store, or for test keys from the seed.
    /// The slice's own asset comes with it, if it has one.
    pub fn fetch<C: NamedCurve>(&self, slice: SliceId) -> Result<(), Error> {
        (slice < self.keys.manifest.shape.active).then_some(()).ok_or_else(|| missing(slice))?;
        fs::create_dir_all(&self.dir).map_err(|error| self.error(error))?;
        self.assets.fetch(slice).map_err(|error| self.error(error))?;
        let Some(shared) = self.shared(slice) else { return self.fetch_alone::<C>(slice).map(drop) };
        if self.files(&shared).any(|(.., path)| link_into(&self.dir, &path).is_ok()) {
            return Ok(());
        }
        let path = self.fetch_alone::<C>(slice)?;
        // Sharing only saves time and space, so it may fail.
        let _ = fs::create_dir_all(&shared).and_then(|()| link_into(&shared, &path));
        Ok(())
    }

    fn fetch_alone<C: NamedCurve>(&self, slice: SliceId) -> Result<PathBuf, Error> {
        let shape = &self.keys.manifest.shape;
        let file = match &self.keys.manifest.slice_keys {
            SliceKeys::Stored(hashes) => {
                let hash = *hashes.get(slice as usize).ok_or_else(|| missing(slice))?;
                let take = |download| self.download(download, hash);
                self.runtime.block_on(self.keys.store.read_object(hash, SliceKey::<C>::bytes(shape), take))?
            }
            SliceKeys::InsecureTestSeed(seed) => {
                let mut file = self.new_file()?;
                let secrets = Secrets::<C>::from_seed(seed.as_bytes());
                SliceKey::generate_into(&secrets, shape, slice, Self::TEST_KEY_TABLE_MIB << 20, &mut file)
                    .map_err(|error| self.error(error))?;
                file
            }
        };
        let path = self.dir.join(format!("{slice}.{}", file.hash()));
        let file = file.inner.into_inner().map_err(|error| self.error(error.into_error()))?;
        file.persist(&path).map_err(|error| self.error(error.error))?;
        Ok(path)
    }

    /// Reads a slice's key. A file that fails its check is deleted, so that the key is fetched again.
    pub fn load<C: NamedCurve>(&self, slice: SliceId) -> Result<SliceKey<C>, Error> {
        let (_, hash, path) = (self.files(&self.dir).find(|&(held, ..)| held == slice))
            .ok_or_else(|| Error::Missing(format!("slice {slice}'s key in {}", self.dir.display())))?;
        let read = || -> anyhow::Result<_> {
            let mut file = Hashed::new(File::open(&path)?);
            let key = SliceKey::read(&self.keys.manifest.shape, &mut file)?;
            anyhow::ensure!(file.hash() == hash, "it does not match its hash");
            Ok(key)
        };
        read().map_err(|reason| {
            self.remove_with_shared(slice, |_| true);
            Error::damaged(path.display(), reason)
        })
    }

    /// Deletes a slice's key, if it can. The shared link goes when no neighbour holds the key.
    pub fn remove(&self, slice: SliceId) {
        self.assets.remove(slice);
        self.remove_with_shared(slice, |link| link.metadata().is_ok_and(|file| file.nlink() == 1));
    }

    fn remove_with_shared(&self, slice: SliceId, is_spent: impl Fn(&Path) -> bool) {
        let own = self.files(&self.dir).filter(|&(held, ..)| held == slice);
        let shared = self.shared(slice).into_iter().flat_map(|dir| self.files(&dir));
        for (.., path) in own.chain(shared.filter(|(.., path)| is_spent(path))) {
            let _ = fs::remove_file(path);
        }
    }

    fn shared(&self, slice: SliceId) -> Option<PathBuf> {
        self.shared_dir.as_ref().map(|dir| dir.join(slice.to_string()))
    }

    async fn download(&self, mut download: Download, hash: Hash) -> Result<NewFile, Error> {
        let mut file = self.new_file()?;
        while let Some(chunk) = download.next().await? {
            file.write_all(&chunk).map_err(|error| self.error(error))?;
        }
        (file.hash() == hash).then_some(file).ok_or_else(|| Error::wrong_hash(download.place))
    }

    fn new_file(&self) -> Result<NewFile, Error> {
        let file = NamedTempFile::new_in(&self.dir).map_err(|error| self.error(error))?;
        Ok(Hashed::new(BufWriter::new(file)))
    }

    fn files<'a>(&'a self, dir: &Path) -> impl Iterator<Item = (SliceId, Hash, PathBuf)> + use<'a> {
        let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter_map(|path| self.parse(&path).map(|(slice, hash)| (slice, hash, path)))
    }

    /// What a file claims to be, if that is a key of this set.
    fn parse(&self, path: &Path) -> Option<(SliceId, Hash)> {
        let (slice, hash) = path.file_name()?.to_str()?.split_once('.')?;
        let (slice, hash): (SliceId, _) = (slice.parse().ok()?, Hash(hex::FromHex::from_hex(hash).ok()?));
        let is_ours = match &self.keys.manifest.slice_keys {
            SliceKeys::Stored(hashes) => hashes.get(slice as usize) == Some(&hash),
            SliceKeys::InsecureTestSeed(_) => slice < self.keys.manifest.shape.active,
        };
        is_ours.then_some((slice, hash))
    }

    fn error(&self, source: io::Error) -> Error {
        Error::Cache { path: self.dir.clone(), source }
    }
}

fn folder_names(manifest: Hash) -> [String; 2] {
    FOLDER_KINDS.map(|kind| format!("{kind}-{manifest:.FOLDER_DIGITS$}"))
}

fn is_folder_name(name: &str) -> bool {
    name.split_once('-').is_some_and(|(kind, digits)| {
        FOLDER_KINDS.contains(&kind) && digits.len() == FOLDER_DIGITS && hex::decode(digits).is_ok()
    })
}

fn missing(slice: SliceId) -> Error {
    Error::Missing(format!("slice {slice}'s key"))
}

fn link_into(dir: &Path, file: &Path) -> io::Result<()> {
    fs::hard_link(file, dir.join(file.file_name().unwrap_or_default()))
}
