//! A temporary file that many threads append to. It has no name, so it is gone however the process ends.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tutti_circuit::{AssetHash, AssetSource, Assets, Unavailable};

use crate::SetupError;
use crate::files::Extent;

pub(super) struct Scratch {
    file: File,
    length: AtomicU64,
    assets: Mutex<BTreeMap<String, (AssetHash, Extent)>>,
}

impl Scratch {
    pub fn new() -> io::Result<Self> {
        Ok(Scratch { file: tempfile::tempfile()?, length: AtomicU64::new(0), assets: Mutex::default() })
    }

    pub fn put(&self, bytes: &[u8]) -> io::Result<Extent> {
        let offset = self.length.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, offset)?;
        Ok(Extent { offset, bytes: bytes.len() as u64 })
    }

    /// [`Scratch::put`], for bytes that are to be stored with the keys.
    pub fn keep(&self, name: String, bytes: &[u8]) -> Result<Extent, SetupError> {
        let extent = self.put(bytes)?;
        let hash = blake3::hash(bytes).into();
        self.assets.lock().expect("no holder panics").insert(name, (hash, extent));
        Ok(extent)
    }

    pub fn load<T: DeserializeOwned>(&self, extent: Extent) -> Result<T, SetupError> {
        Ok(postcard::from_bytes(&extent.read(&self.file)?).map_err(io::Error::other)?)
    }

    pub fn bytes(&self, extent: Extent) -> io::Result<Bytes> {
        extent.read(&self.file).map(Bytes::from)
    }

    /// The assets that were kept as `name(0)`, `name(1)` and so on.
    pub fn numbered(&self, name: fn(usize) -> String) -> Vec<(String, Extent)> {
        let assets = self.assets.lock().expect("no holder panics");
        (0..).map(name).map_while(|name| assets.get(&name).map(|&(_, extent)| (name, extent))).collect()
    }

    /// All that was kept. The file lasts as long as they do.
    pub fn into_assets(mut self) -> Assets {
        let assets = self.assets.get_mut().expect("no holder panics");
        Assets::new(assets.iter().map(|(name, &(hash, _))| (name.clone(), hash)).collect(), Arc::new(self))
    }
}

impl AssetSource for Scratch {
    fn read(&self, name: &str, hash: &AssetHash) -> Result<Bytes, Unavailable> {
        let (_, extent) = self.assets.lock().expect("no holder panics")[name];
        let bytes = extent.read(&self.file).ok().filter(|bytes| blake3::hash(bytes) == *hash);
        bytes.map(Bytes::from).ok_or_else(|| Unavailable("cannot read a temporary file back; check its disk".into()))
    }
}
