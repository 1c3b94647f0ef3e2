//! A folder whose contents no other user can write, or swap for others. Only root is trusted besides.

use std::fs::{DirBuilder, Metadata};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::{getegid, geteuid};

const ROOT: u32 = 0;
const GROUP_MAY_WRITE: u32 = 0o020;
const OTHERS_MAY_WRITE: u32 = 0o002;
const ANY_RIGHT_OF_GROUP_OR_OTHERS: u32 = 0o077;
/// In a folder with this bit, such as `/tmp`, only an entry's owner may rename or delete it.
const STICKY: u32 = 0o1000;

/// Tutti's place in the user's cache, if the user has a home.
pub fn cache() -> Option<PathBuf> {
    let cache = std::env::var_os("XDG_CACHE_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    Some(cache.or_else(|| Some(std::env::home_dir()?.join(".cache")))?.join("tutti"))
}

/// Makes the folder if it is missing, and refuses it unless it is private.
///
/// Use only the path that this returns. It has no symbolic links, which someone else might point elsewhere later.
pub fn open(path: &Path) -> Result<PathBuf> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(path).and_then(|()| path.canonicalize());
    let path = made.with_context(|| format!("cannot make the folder {}; give another --work", path.display()))?;
    check(&path).with_context(|| {
        format!("{} is not private; give --work a new folder, inside one that only you can write to", path.display())
    })?;
    Ok(path)
}

fn check(path: &Path) -> Result<()> {
    // From the root down, so that each folder is looked at only once nobody can replace it.
    let above: Vec<_> = path.ancestors().skip(1).collect();
    for &folder in above.iter().rev() {
        let found = folder.symlink_metadata()?;
        ensure!(is_ours_or_roots(&found), "{} belongs to another user", folder.display());
        let is_guarded = found.mode() & STICKY != 0 || !others_may_write(folder, &found);
        ensure!(is_guarded, "other users may write to {}", folder.display());
    }

    let found = path.symlink_metadata()?;
    ensure!(found.uid() == geteuid().as_raw(), "it belongs to another user");
    ensure!(found.mode() & ANY_RIGHT_OF_GROUP_OR_OTHERS == 0, "its mode is {:o}, and not 700", found.mode() & 0o777);
    // The folder may have been open to others before.
    for entry in path.read_dir()? {
        let entry = entry?;
        ensure!(is_ours_or_roots(&entry.metadata()?), "another user made {}", entry.path().display());
    }
    Ok(())
}

fn is_ours_or_roots(found: &Metadata) -> bool {
    [geteuid().as_raw(), ROOT].contains(&found.uid())
}

fn others_may_write(folder: &Path, found: &Metadata) -> bool {
    // Many systems give each user a group of her own, with the same number, and let it write to all her folders.
    let is_own_group = found.gid() == getegid().as_raw() && found.gid() == geteuid().as_raw();
    // With an access control list, the group's bits stand for everyone whom the list names.
    let has_list = rustix::fs::getxattr(folder, "system.posix_acl_access", &mut [0u8; 0]).is_ok();
    let foreign_bits = if is_own_group && !has_list { OTHERS_MAY_WRITE } else { OTHERS_MAY_WRITE | GROUP_MAY_WRITE };
    found.mode() & foreign_bits != 0
}

#[cfg(test)]
mod tests {
    use std::fs::{Permissions, create_dir, set_permissions};
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    #[test]
    fn a_folder_is_private_only_if_nobody_else_can_enter_it_or_replace_it() {
        let dir = tempfile::tempdir().unwrap();
        let above = dir.path().join("above");
        let work = open(&above.join("work")).unwrap();
        for (above_mode, mode, is_private) in
            [(0o755, 0o700, true), (0o1777, 0o700, true), (0o777, 0o700, false), (0o700, 0o755, false)]
        {
            set_permissions(&above, Permissions::from_mode(above_mode)).unwrap();
            set_permissions(&work, Permissions::from_mode(mode)).unwrap();
            assert_eq!(open(&work).is_ok(), is_private, "{above_mode:o}, {mode:o}");
        }
    }

    #[test]
    fn a_link_is_followed_once() {
        let dir = tempfile::tempdir().unwrap();
        let work = open(&dir.path().join("work")).unwrap();
        symlink(&work, dir.path().join("link")).unwrap();
        assert_eq!(open(&dir.path().join("link")).unwrap(), work);
    }

    #[test]
    fn nothing_above_or_in_the_folder_may_be_another_users() {
        if !geteuid().is_root() {
            // Only root can give a file away.
            return;
        }
        for name in ["above", "above/work", "above/work/planted"] {
            let dir = tempfile::tempdir().unwrap();
            let work = open(&dir.path().join("above/work")).unwrap();
            create_dir(work.join("planted")).unwrap();
            chown(dir.path().join(name), Some(12345), None).unwrap();
            assert!(open(&work).is_err(), "{name}");
        }
    }
}
