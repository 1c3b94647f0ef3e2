//! Changes that a crash or a power cut leaves whole, or not made.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::private::OWNER_ONLY;
use crate::{entries, folder_of, follow_links, found, is_dir};

/// What a new file gets, less the umask.
const READ_AND_WRITE: u32 = 0o666;
/// A file that is being written has this name, and then so many random letters.
const UNFINISHED: &str = ".tmp";
const UNFINISHED_LETTERS: usize = 6;
/// A disk takes a few milliseconds for this much of a [`Draft`].
const UNSYNCED_BYTES_MAX: usize = 1 << 19;

/// Who may read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Whoever could read the file that it replaces. For a new file, the umask decides.
    Usual,
    /// Only its owner.
    Private,
}

/// Replaces a file in one step, durably. A link to the file stays a link. Anything but a file is refused.
pub fn replace(path: &Path, bytes: &[u8], access: Access) -> io::Result<()> {
    replace_with(path, access, |mut file| file.write_all(bytes))
}

/// [`replace`], with whatever `fill` writes to an empty file.
pub fn replace_with(path: &Path, access: Access, fill: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    let path = follow_links(path);
    let old = match found(path.symlink_metadata())? {
        Some(old) if old.is_file() => Some(old.permissions()),
        Some(_) => return Err(io::Error::other("it is not a regular file")),
        None => None,
    };
    write_in_one_step(&path, access, old.filter(|_| access == Access::Usual), fill)
}

/// Writes a private file that belongs to the program, in one step, durably, and makes its folder if need be. Unlike
/// [`replace`], it takes the place of whatever has that name, so a secret follows no link, and a damaged copy is mended.
pub fn replace_own(path: &Path, bytes: &[u8]) -> io::Result<()> {
    create_folder(folder_of(path))?;
    write_in_one_step(path, Access::Private, None, |mut file| file.write_all(bytes))
}

fn write_in_one_step(
    path: &Path,
    access: Access,
    kept: Option<Permissions>,
    fill: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<()> {
    let mode = if access == Access::Private || kept.is_some() { OWNER_ONLY } else { READ_AND_WRITE };
    let mut builder = tempfile::Builder::new();
    builder.prefix(UNFINISHED).rand_bytes(UNFINISHED_LETTERS).permissions(Permissions::from_mode(mode));
    let file = builder.tempfile_in(folder_of(path))?;
    if let Some(kept) = kept {
        let _ = file.as_file().set_permissions(kept); // Some file systems have no modes.
    }
    fill(file.as_file())?;
    persist(file, path)
}

/// Deletes the files that a killed [`replace`] has left in a folder. No other process may be writing there.
pub fn delete_unfinished(folder: &Path) -> io::Result<()> {
    let is_unfinished = |name: &str| name.strip_prefix(UNFINISHED).is_some_and(|rest| rest.len() == UNFINISHED_LETTERS);
    let mut files = entries(folder)?.into_iter();
    files.try_for_each(|file| match file.file_name().and_then(|name| name.to_str()) {
        Some(name) if is_unfinished(name) => fs::remove_file(&file),
        _ => Ok(()),
    })
}

fn persist(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_folder(folder_of(path))
}

/// A private file that is written in parts before its name is known. Dropping it deletes it.
pub struct Draft {
    file: NamedTempFile,
    unsynced_bytes: usize,
}

impl Draft {
    /// Starts one at `path`, in place of any that a crash has left there. Nobody else may use that name meanwhile.
    pub fn create(path: &Path) -> io::Result<Self> {
        create_folder(folder_of(path))?;
        let (private, name) = (Permissions::from_mode(OWNER_ONLY), path.file_name().unwrap_or_default());
        let _ = fs::remove_file(path); // If it stays, the next step fails.
        let file =
            tempfile::Builder::new().permissions(private).prefix(name).rand_bytes(0).tempfile_in(folder_of(path))?;
        Ok(Draft { file, unsynced_bytes: 0 })
    }

    /// Adds a part. Now and then it waits for the disk, so that [`Draft::keep_as`] has little to wait for.
    pub fn append(&mut self, part: &[u8]) -> io::Result<()> {
        self.file.as_file().write_all(part)?;
        self.unsynced_bytes += part.len();
        if self.unsynced_bytes > UNSYNCED_BYTES_MAX {
            self.file.as_file().sync_data()?;
            self.unsynced_bytes = 0;
        }
        Ok(())
    }

    /// Gives it a name in the same folder, in one step, durably.
    pub fn keep_as(self, path: &Path) -> io::Result<()> {
        persist(self.file, path)
    }
}

/// Gives a file that has been synced another name, durably.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_folder(folder_of(to))
}

/// Makes a folder, and those above it, if they are missing, durably.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let mut missing = Vec::new();
    for folder in path.ancestors() {
        if folder.as_os_str().is_empty() || is_dir(folder)? {
            break;
        }
        missing.push(folder);
    }
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(|made| sync_folder(folder_of(made)))
}

/// Makes durable the names that a folder has gained or lost.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
