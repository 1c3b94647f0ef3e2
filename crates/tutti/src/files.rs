//! Whole files in and out, with errors that name them.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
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

/// Writes a command's result, durably. After a crash or a full disk, the file is as it was.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    replace_with_mode(path, bytes, 0o666)
}

/// The same, for a file that only its owner can read. A batch needs one, since it holds private inputs in the clear.
pub fn replace_private(path: &Path, bytes: &[u8]) -> Result<()> {
    replace_with_mode(path, bytes, 0o600)
}

fn replace_with_mode(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    let replace = || {
        if is_stream(path) {
            return append(path, bytes);
        }
        let path = path.canonicalize().unwrap_or_else(|_| path.into()); // A link stays a link.
        let mut file =
            tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder_of(&path))?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(folder_of(&path))?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// A stream may be redirected to a file, where the result must neither replace other output nor be written over.
fn append(stream: &Path, bytes: &[u8]) -> io::Result<()> {
    tutti_net::private_file::open(stream, File::options().append(true))?.write_all(bytes)?;
    if receives_standard_output(stream) {
        let _a_pipe_cannot_seek = rustix::fs::seek(io::stdout(), rustix::fs::SeekFrom::End(0));
    }
    Ok(())
}

/// Whether `path` names a pipe, a device or an open file. Those are written to, and never replaced.
pub fn is_stream(path: &Path) -> bool {
    ["/dev/stdout", "/dev/stderr", "/dev/fd"].iter().any(|name| path.starts_with(name))
        || path.metadata().is_ok_and(|found| !found.is_file())
}

/// Whether what is printed goes to `path`, which may be an ordinary file.
pub fn receives_standard_output(path: &Path) -> bool {
    let is_same = || -> io::Result<bool> {
        let (named, ours) = (path.metadata()?, File::from(io::stdout().as_fd().try_clone_to_owned()?).metadata()?);
        // Two outputs may each go to /dev/null.
        Ok((named.dev(), named.ino()) == (ours.dev(), ours.ino()) && !named.file_type().is_char_device())
    };
    is_same().unwrap_or(false)
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub fn create_dir(path: &Path) -> Result<()> {
    std::fs::create_dir_all(path).with_context(|| format!("cannot make the folder {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read(path)?).with_context(|| format!("cannot understand {}", path.display()))
}

/// Writes a file that only its owner can read, and that a watcher sees whole or not at all.
pub fn publish_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_private(path, &serde_json::to_vec_pretty(value)?)
}
