//! Files that only their owner may read, such as those that hold a batch or what was derived from one.

use std::fs::{File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

pub(crate) const OWNER_ONLY: u32 = 0o600;
const GROUP_AND_OTHERS: u32 = 0o077;

/// As [`File::create`], for a file that only its owner can read.
pub fn create(path: &Path) -> io::Result<File> {
    open(path, File::options().write(true).create(true).truncate(true))
}

/// Opens a file with `options`. Whether it is new or was there already, only its owner can then read it.
pub fn open(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let file = options.mode(OWNER_ONLY).open(path)?;
    restrict(&file, path)?;
    Ok(file)
}

/// Takes an open file away from other users. A pipe or a device stays as it is.
pub(crate) fn restrict(file: &File, path: &Path) -> io::Result<()> {
    let metadata = file.metadata()?;
    // Some file systems have no modes. That must not keep a ledger from opening.
    if metadata.is_file()
        && metadata.permissions().mode() & GROUP_AND_OTHERS != 0
        && let Err(error) = file.set_permissions(Permissions::from_mode(OWNER_ONLY))
    {
        tracing::warn!(path = %path.display(), %error, "other users may be able to read this file; protect its folder");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_private_even_if_it_was_not_before() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        for _ in ["new", "there already"] {
            let file = create(&path).unwrap();
            assert_eq!(file.metadata().unwrap().permissions().mode() & GROUP_AND_OTHERS, 0);
            file.set_permissions(Permissions::from_mode(0o644)).unwrap();
        }
    }
}
