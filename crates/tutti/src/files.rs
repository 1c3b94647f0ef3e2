//! Whole files in and out, with errors that name them.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const OWNER_ONLY: u32 = 0o600;
/// As many as Linux follows.
const LINKS_MAX: usize = 40;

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
    replace_with_mode(path, bytes, OWNER_ONLY)
}

fn replace_with_mode(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    let replace = || {
        if is_stream(path) {
            return open_stream(path, mode == OWNER_ONLY)?.write_all(bytes);
        }
        let path = follow_links(path); // A link stays a link.
        let mut file =
            tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder_of(&path))?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(folder_of(&path))?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// Opens a stream for writing. It may be redirected to a file, where a result goes after what is there already.
pub fn open_stream(path: &Path, is_private: bool) -> io::Result<File> {
    if path == Path::new("-") {
        return open_standard_output(is_private);
    }
    let mut options = File::options();
    options.append(true);
    let stream = if is_private { tutti_net::private_file::open(path, &mut options)? } else { options.open(path)? };
    // What is printed later must not write over the result, so the two share one position in the file.
    for mut ours in [duplicate(io::stdout())?, duplicate(io::stderr())?] {
        if path.is_file() && is_same_file(path, &ours) {
            ours.seek(SeekFrom::End(0))?;
            return Ok(ours);
        }
    }
    Ok(stream)
}

/// A second handle on the standard output. If a shell has redirected that to a file, it has made the file for all to read.
pub fn open_standard_output(is_private: bool) -> io::Result<File> {
    let stream = duplicate(io::stdout())?;
    if is_private
        && stream.metadata()?.is_file()
        && let Err(error) = stream.set_permissions(Permissions::from_mode(OWNER_ONLY))
    {
        tracing::warn!(%error, "other users may be able to read the standard output's file; protect its folder");
    }
    Ok(stream)
}

/// Whether `path` is `-`, or names a pipe, a device or an open file. Those are written to, and never replaced.
pub fn is_stream(path: &Path) -> bool {
    let is_descriptor = |name: PathBuf| {
        folder_of(&name).canonicalize().is_ok_and(|folder| folder.starts_with("/proc") && folder.ends_with("fd"))
    };
    ["-", "/dev/stdout", "/dev/stderr"].iter().any(|name| path == Path::new(name))
        || folder_of(path) == Path::new("/dev/fd")
        || names_of(path).any(is_descriptor)
        || path.metadata().is_ok_and(|found| !found.is_file())
}

/// Where `path` leads if it is a symbolic link, even if nothing is there yet.
pub fn follow_links(path: &Path) -> PathBuf {
    names_of(path).last().expect("the path itself is the first")
}

/// `path`, and then what each link leads to.
fn names_of(path: &Path) -> impl Iterator<Item = PathBuf> {
    let target = |link: &PathBuf| Some(folder_of(link).join(link.read_link().ok()?));
    std::iter::successors(Some(path.to_owned()), target).take(1 + LINKS_MAX)
}

/// Whether what is printed goes to `path`, which may be an ordinary file.
pub fn receives_standard_output(path: &Path) -> bool {
    // Two outputs may each go to /dev/null.
    let is_device = path.metadata().is_ok_and(|found| found.file_type().is_char_device());
    !is_device && duplicate(io::stdout()).is_ok_and(|ours| is_same_file(path, &ours))
}

/// Whether what is printed goes nowhere. Rust puts `/dev/null` in the place of a standard output that was closed.
pub fn is_standard_output_discarded() -> bool {
    duplicate(io::stdout()).is_ok_and(|ours| is_same_file(Path::new("/dev/null"), &ours))
}

fn is_same_file(path: &Path, open: &File) -> bool {
    let identity = |found: io::Result<Metadata>| found.ok().map(|found| (found.dev(), found.ino()));
    identity(path.metadata()).is_some_and(|named| identity(open.metadata()) == Some(named))
}

fn duplicate(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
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
