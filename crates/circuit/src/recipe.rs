//! What is stored with the keys, so that any node can make the circuit again.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;

use crate::{SliceId, Unavailable};

/// All that is needed to make a circuit again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipe {
    /// Which circuit, such as `payments`.
    pub kind: String,
    /// That circuit's parameters.
    pub params: serde_json::Value,
    /// Its files.
    pub assets: Assets,
}

impl Recipe {
    /// A recipe with no files.
    ///
    /// # Panics
    /// If `params` has no JSON form.
    pub fn new(kind: &str, params: &impl Serialize) -> Self {
        let params = serde_json::to_value(params).expect("a circuit's parameters are plain data");
        Recipe { kind: kind.to_owned(), params, assets: Assets::from_iter([]) }
    }
}

/// The name of the asset that only this slice needs, if a circuit has one. Workers keep it beside the slice's key.
pub fn slice_asset(slice: SliceId) -> String {
    format!("slice-{slice}")
}

/// The name of the asset that every slice needs, if a circuit has one.
pub const COMMON_ASSET: &str = "common";

/// Whether nodes keep this asset on their disks, to do without the key store: it is the common one, or some slice's own.
pub fn is_node_asset(name: &str) -> bool {
    name == COMMON_ASSET || name.strip_prefix("slice-").is_some_and(|slice| slice.parse::<SliceId>().is_ok())
}

/// The BLAKE3 hash of an asset.
pub type AssetHash = [u8; 32];

/// A circuit's files, by name. They may be far larger than memory, so each is read only when it is needed.
#[derive(Clone)]
pub struct Assets {
    hashes: BTreeMap<String, AssetHash>,
    source: Arc<dyn AssetSource>,
}

/// Where the bytes of [`Assets`] are.
pub trait AssetSource: Send + Sync {
    /// Blocks until it has bytes with this hash, or gives up.
    fn read(&self, name: &str, hash: &AssetHash) -> Result<Bytes, Unavailable>;
}

impl Assets {
    /// The files with these names and hashes, which `source` has.
    pub fn new(hashes: BTreeMap<String, AssetHash>, source: Arc<dyn AssetSource>) -> Self {
        Assets { hashes, source }
    }

    /// Each file's name and hash.
    pub fn hashes(&self) -> &BTreeMap<String, AssetHash> {
        &self.hashes
    }

    /// One file. This may wait for a disk or a network.
    pub fn read(&self, name: &str) -> Result<Bytes, Unavailable> {
        let hash = self.hashes.get(name).ok_or_else(|| Unavailable(format!("the keys have no file `{name}`")))?;
        self.source.read(name, hash)
    }
}

/// Files that are held in memory.
impl FromIterator<(String, Bytes)> for Assets {
    fn from_iter<I: IntoIterator<Item = (String, Bytes)>>(files: I) -> Self {
        let files = BTreeMap::from_iter(files);
        let hashes = files.iter().map(|(name, bytes)| (name.clone(), blake3::hash(bytes).into()));
        Assets::new(hashes.collect(), Arc::new(files))
    }
}

impl AssetSource for BTreeMap<String, Bytes> {
    fn read(&self, name: &str, _: &AssetHash) -> Result<Bytes, Unavailable> {
        Ok(self[name].clone())
    }
}

impl PartialEq for Assets {
    fn eq(&self, other: &Self) -> bool {
        self.hashes == other.hashes
    }
}

impl Eq for Assets {}

impl fmt::Debug for Assets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.hashes.keys()).finish()
    }
}
