//! Whole files in and out, with errors that name them.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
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
