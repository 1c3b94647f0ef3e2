//! Whole files in and out, with errors that name them.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A file's SHA-256, in hex. The file need not fit in memory.
#[cfg(feature = "circom")]
pub fn sha256(path: &Path) -> Result<String> {
    use sha2::{Digest, Sha256};
    let mut hasher = Sha256::new();
    let copied = std::fs::File::open(path).and_then(|mut file| std::io::copy(&mut file, &mut hasher));
    copied.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(hex::encode(hasher.finalize()))
}

pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a file that only its owner can read. A batch needs one, since it holds private inputs in the clear.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || tutti_net::private_file::create(path)?.write_all(bytes);
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn create_dir(path: &Path) -> Result<()> {
    std::fs::create_dir_all(path).with_context(|| format!("cannot make the folder {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read(path)?).with_context(|| format!("cannot understand {}", path.display()))
}

/// Writes a file that only its owner can read, and that a watcher sees whole or not at all.
pub fn publish_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let publish = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("it is in no folder")?)?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    publish().with_context(|| format!("cannot write {}", path.display()))
}
