//! Whole files in and out, with errors that name them. The crate `tutti_files` does the writing.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use tutti_files::is_standard_output_discarded;
use tutti_files::{Access, Output};

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    tutti_files::text::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Writes a command's result, durably. After a crash or a full disk, the file is as it was.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    Ok(Output::new(path).write(bytes, Access::Usual)?)
}

/// The same, for a file that only its owner can read. A batch needs one, since it holds private inputs in the clear.
pub fn replace_private(path: &Path, bytes: &[u8]) -> Result<()> {
    Ok(Output::new(path).write(bytes, Access::Private)?)
}

pub fn create_dir(path: &Path) -> Result<()> {
    tutti_files::create_folder(path).with_context(|| format!("cannot make the folder {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let json = serde_json::from_str(&read_text(path)?);
    json.with_context(|| format!("cannot understand {}", path.display()))
}

/// Writes a file that only its owner can read, and that a watcher sees whole or not at all.
pub fn publish_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_private(path, &serde_json::to_vec_pretty(value)?)
}
