//! Changes that a crash or a power cut leaves whole, or not made.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::private::OWNER_ONLY;
use crate::{folder_of, follow_links};

/// What a new file gets, less the umask.
const READ_AND_WRITE: u32 = 0o666;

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
    let path = follow_links(path);
    let old = match path.metadata() {
        Ok(old) if old.is_file() => Some(old.permissions()),
        Ok(_) => return Err(io::Error::other("it is not a regular file")),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(error),
    };
    write_in_one_step(&path, bytes, access, old.filter(|_| access == Access::Usual))
}

/// Writes a private file that belongs to the program, in one step, durably, and makes its folder if need be. Unlike
/// [`replace`], it takes the place of whatever has that name, so a secret follows no link, and a damaged copy is mended.
pub fn replace_own(path: &Path, bytes: &[u8]) -> io::Result<()> {
    create_folder(folder_of(path))?;
    write_in_one_step(path, bytes, Access::Private, None)
}

fn write_in_one_step(path: &Path, bytes: &[u8], access: Access, kept: Option<Permissions>) -> io::Result<()> {
    let mode = if access == Access::Private || kept.is_some() { OWNER_ONLY } else { READ_AND_WRITE };
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder_of(path))?;
    if let Some(kept) = kept {
        let _ = file.as_file().set_permissions(kept); // Some file systems have no modes.
    }
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_folder(folder_of(path))
}

/// Gives a file that has been synced another name, durably.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_folder(folder_of(to))
}

/// Makes a folder, and those above it, if they are missing, durably.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let is_missing = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.is_dir();
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(|made| sync_folder(folder_of(made)))
}

/// Makes durable the names that a folder has gained or lost.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
