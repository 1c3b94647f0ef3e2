//! The keys on a worker's disk.
//!
//! ```text
//! keys-SRS/SLICE.HASH   a slice's key. Every set of keys with that SRS uses it.
//! set-MANIFEST/         what one set has to itself: a copy of its manifest, and its circuit's files
//! ```
//!
//! A key is checked each time that it is loaded. Nothing is synced: a file that a power cut has torn fails its check,
//! and is fetched again.
//!
//! The workers of one host may share a folder, with a hard link to each key that any of them holds. A key is then
//! fetched once and stored once. Nobody locks it, since a worker may be paused at any moment.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;
use tokio::runtime::Handle;
use tutti_protocol::{KeyId, NamedKeys, SliceId, SrsId};
use tutti_prover::{Bls12_381, Bn254, Curve, Secrets, SliceKey};

use crate::hash::Hashed;
use crate::mirrors::Download;
use crate::{CurveName, Error, Hash, KeySet, KeyStore, Manifest, SliceKeys};

const SRS_PREFIX: &str = "keys-";
const SET_PREFIX: &str = "set-";
/// A folder's name is its prefix and this many hex digits.
const FOLDER_DIGITS: usize = 16;

/// A key that is being written. It is deleted unless it is persisted.
type NewFile = Hashed<BufWriter<NamedTempFile>>;

/// One worker's copies of some slices' keys, for any number of sets. All its methods block.
pub struct Cache {
    dir: PathBuf,
    /// The folder that this host's workers share. It has a subfolder for each slice of each SRS, so that finding a key
    /// takes no long listing.
    shared_dir: Option<PathBuf>,
    runtime: Handle,
}

/// A key's file, and what its name says that it holds.
struct KeyFile {
    slice: SliceId,
    hash: Hash,
    path: PathBuf,
}

impl Cache {
    /// Making a test key takes this much memory, and under 1 MiB for each thread, however large the key is.
    pub const TEST_KEY_TABLE_MIB: usize = 3;

    /// Opens the cache in `data_dir`, and clears away half-written keys. Fetches will run on the current tokio runtime.
    pub fn open(data_dir: &Path, shared_dir: Option<&Path>) -> Result<Self, Error> {
        let cache =
            Cache { dir: data_dir.into(), shared_dir: shared_dir.map(Path::to_owned), runtime: Handle::current() };
        fs::create_dir_all(data_dir).map_err(|error| cache.error(error))?;
        for srs in cache.all_srs() {
            for path in entries(&cache.srs_dir(srs)).filter(|path| KeyFile::parse(path).is_none()) {
                fs::remove_file(path).map_err(|error| cache.error(error))?;
            }
        }
        Ok(cache)
    }

    /// The keys that have their files here, in order.
    pub fn held(&self) -> Vec<KeyId> {
        let mut keys = Vec::new();
        for srs in self.all_srs() {
            keys.extend(key_files(&self.srs_dir(srs)).map(|file| KeyId { srs, slice: file.slice }));
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// The most that the disk has room for in keys: its free space, and the keys that it has.
    pub fn room_bytes(&self) -> u64 {
        let free = rustix::fs::statvfs(&self.dir).map_or(0, |disk| disk.f_bavail * disk.f_frsize);
        let files = self.all_srs().flat_map(|srs| key_files(&self.srs_dir(srs)));
        free + files.map(|file| file.path.metadata().map_or(0, |file| file.len())).sum::<u64>()
    }

    /// The folder for all that only this set of keys uses.
    pub fn set_dir(&self, keys: &NamedKeys) -> PathBuf {
        self.dir.join(set_folder(keys))
    }

    /// Deletes all that none of these sets uses, as far as it can.
    pub fn keep_only(&self, sets: &[NamedKeys]) {
        let kept = Vec::from_iter(sets.iter().flat_map(|keys| [srs_folder(keys.srs), set_folder(keys)]));
        for path in entries(&self.dir).chain(self.shared_dir.iter().flat_map(|dir| entries(dir))) {
            let is_ours = [SRS_PREFIX, SET_PREFIX].iter().any(|prefix| folder_number(&path, prefix).is_some());
            if is_ours && !kept.iter().any(|name| path.ends_with(name)) {
                let _ = fs::remove_dir_all(path);
            }
        }
    }

    /// Puts a slice's key on disk: from a neighbour, from the store, or for test keys from the seed.
    ///
    /// `sets` must share an SRS. The stores of all those in which the slice is active serve as each other's mirrors.
    pub fn fetch(&self, sets: &[&KeySet], slice: SliceId) -> Result<(), Error> {
        let sets = Vec::from_iter(sets.iter().filter(|keys| slice < keys.manifest.shape.active));
        let manifest = &sets.first().ok_or_else(|| missing(slice))?.manifest;
        let key = KeyId { srs: manifest.srs(), slice };
        let (dir, shared_dir) = (self.srs_dir(key.srs), self.shared_key_dir(key));
        fs::create_dir_all(&dir).map_err(|error| self.error(error))?;
        let mut neighbours = shared_dir.iter().flat_map(|dir| key_files(dir));
        if neighbours.any(|file| file.is_of(manifest, slice) && link_into(&dir, &file.path).is_ok()) {
            return Ok(());
        }

        let store = KeyStore::union(sets.iter().map(|keys| &keys.store));
        let file = match manifest.curve {
            CurveName::Bn254 => self.write_key::<Bn254>(manifest, &store, slice, &dir)?,
            CurveName::Bls12_381 => self.write_key::<Bls12_381>(manifest, &store, slice, &dir)?,
        };
        let path = dir.join(format!("{slice}.{}", file.hash()));
        let file = file.inner.into_inner().map_err(|error| self.error(error.into_error()))?;
        file.persist(&path).map_err(|error| self.error(error.error))?;
        if let Some(shared_dir) = shared_dir {
            // Sharing only saves time and space, so it may fail.
            let _ = fs::create_dir_all(&shared_dir).and_then(|()| link_into(&shared_dir, &path));
        }
        Ok(())
    }

    /// Reads a slice's key. If that fails, its file is deleted, so that the key is fetched again.
    pub fn load<C: Curve>(&self, manifest: &Manifest, slice: SliceId) -> Result<SliceKey<C>, Error> {
        let key = KeyId { srs: manifest.srs(), slice };
        let dir = self.srs_dir(key.srs);
        let read = |file: &KeyFile| -> anyhow::Result<_> {
            let mut reader = Hashed::new(File::open(&file.path)?);
            let key = SliceKey::read(&manifest.shape, &mut reader)?;
            anyhow::ensure!(reader.hash() == file.hash, "it does not match its hash");
            Ok(key)
        };
        let loaded = match key_files(&dir).find(|file| file.is_of(manifest, slice)) {
            Some(file) => read(&file).map_err(|reason| Error::damaged(file.path.display(), reason)),
            None => Err(Error::Missing(format!("slice {slice}'s key in {}", dir.display()))),
        };
        if loaded.is_err() {
            self.remove_with_shared(key, |_| true);
        }
        loaded
    }

    /// Deletes a slice's key, if it can. The shared link goes when no neighbour holds the key.
    pub fn remove(&self, key: KeyId) {
        self.remove_with_shared(key, |link| link.metadata().is_ok_and(|file| file.nlink() == 1));
    }

    fn remove_with_shared(&self, key: KeyId, is_spent: impl Fn(&Path) -> bool) {
        let own = key_files(&self.srs_dir(key.srs)).filter(|file| file.slice == key.slice);
        let shared = self.shared_key_dir(key).into_iter().flat_map(|dir| key_files(&dir));
        for file in own.chain(shared.filter(|file| is_spent(&file.path))) {
            let _ = fs::remove_file(file.path);
        }
    }

    /// Downloads or derives a key, into a new file in `dir`.
    fn write_key<C: Curve>(
        &self,
        manifest: &Manifest,
        store: &KeyStore,
        slice: SliceId,
        dir: &Path,
    ) -> Result<NewFile, Error> {
        match &manifest.slice_keys {
            SliceKeys::Stored(hashes) => {
                let hash = *hashes.get(slice as usize).ok_or_else(|| missing(slice))?;
                let take = |download| self.download(download, hash, dir);
                self.runtime.block_on(store.read_object(hash, SliceKey::<C>::bytes(&manifest.shape), take))
            }
            SliceKeys::InsecureTestSeed(seed) => {
                let mut file = self.new_file(dir)?;
                let secrets = Secrets::<C>::from_seed(seed.as_bytes());
                SliceKey::generate_into(&secrets, &manifest.shape, slice, Self::TEST_KEY_TABLE_MIB << 20, &mut file)
                    .map_err(|error| self.error(error))?;
                Ok(file)
            }
        }
    }

    async fn download(&self, mut download: Download, hash: Hash, dir: &Path) -> Result<NewFile, Error> {
        let mut file = self.new_file(dir)?;
        while let Some(chunk) = download.next().await? {
            file.write_all(&chunk).map_err(|error| self.error(error))?;
        }
        (file.hash() == hash).then_some(file).ok_or_else(|| Error::wrong_hash(download.place))
    }

    fn new_file(&self, dir: &Path) -> Result<NewFile, Error> {
        let file = NamedTempFile::new_in(dir).map_err(|error| self.error(error))?;
        Ok(Hashed::new(BufWriter::new(file)))
    }

    fn all_srs(&self) -> impl Iterator<Item = SrsId> {
        entries(&self.dir).filter_map(|path| folder_number(&path, SRS_PREFIX)).map(SrsId)
    }

    fn srs_dir(&self, srs: SrsId) -> PathBuf {
        self.dir.join(srs_folder(srs))
    }

    fn shared_key_dir(&self, key: KeyId) -> Option<PathBuf> {
        Some(self.shared_dir.as_ref()?.join(srs_folder(key.srs)).join(key.slice.to_string()))
    }

    fn error(&self, source: io::Error) -> Error {
        Error::Cache { path: self.dir.clone(), source }
    }
}

impl KeyFile {
    fn parse(path: &Path) -> Option<KeyFile> {
        let (slice, hash) = path.file_name()?.to_str()?.split_once('.')?;
        Some(KeyFile { slice: slice.parse().ok()?, hash: Hash(hex::FromHex::from_hex(hash).ok()?), path: path.into() })
    }

    /// Whether it is named as this slice's key. A manifest has no hashes for test keys.
    fn is_of(&self, manifest: &Manifest, slice: SliceId) -> bool {
        match &manifest.slice_keys {
            SliceKeys::Stored(hashes) => self.slice == slice && hashes.get(slice as usize) == Some(&self.hash),
            SliceKeys::InsecureTestSeed(_) => self.slice == slice,
        }
    }
}

fn srs_folder(srs: SrsId) -> String {
    format!("{SRS_PREFIX}{:0FOLDER_DIGITS$x}", srs.0)
}

fn set_folder(keys: &NamedKeys) -> String {
    format!("{SET_PREFIX}{:.FOLDER_DIGITS$}", Hash(keys.manifest))
}

/// The number in a folder's name, if the name is of the kind that has this prefix.
fn folder_number(path: &Path, prefix: &str) -> Option<u64> {
    let digits = path.file_name()?.to_str()?.strip_prefix(prefix)?;
    u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == FOLDER_DIGITS)
}

/// A folder's entries. One that cannot be read has none.
pub(crate) fn entries(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn key_files(dir: &Path) -> impl Iterator<Item = KeyFile> + use<> {
    entries(dir).filter_map(|path| KeyFile::parse(&path))
}

fn missing(slice: SliceId) -> Error {
    Error::Missing(format!("slice {slice}'s key"))
}

fn link_into(dir: &Path, file: &Path) -> io::Result<()> {
    fs::hard_link(file, dir.join(file.file_name().unwrap_or_default()))
}
