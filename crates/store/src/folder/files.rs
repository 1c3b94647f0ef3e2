//! The blocking calls under a [`Folder`](super::Folder).
//!
//! A write syncs a partial file beside its object, names it, and syncs that name. A hard link is the naming that needs a
//! free name, over NFS too. Each call works from one handle of the root, so a root that is moved or unmounted meanwhile
//! never makes an object look absent.

use std::collections::HashMap;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, RenameFlags};
use rustix::io::Errno;

/// Begins the name of a file that is still being written.
const PARTIAL: &str = ".tutti-partial-";
/// A partial file of this age was left by a crash. If it was not, deleting it only fails that write.
const PARTIAL_AGE_MAX: Duration = Duration::from_secs(300);
/// The same for a part of a body, which must not outlast its batch. A disk that is still writing it counts as hung by then.
const PARTIAL_BODY_AGE_MAX: Duration = Duration::from_secs(10);
/// A write begins again if a delete removes its new, empty folder. Each attempt that fails needs another such delete.
const ATTEMPTS_MAX: usize = 64;
/// The pauses between the reads of a file that the disk does not give.
const READ_AGAIN_AFTER: [Duration; 3] = [Duration::ZERO, Duration::from_millis(2), Duration::from_millis(20)];
/// Each upload has a folder, so the folders that are remembered need a bound. Forgetting one costs a sync.
const SYNCED_FOLDERS_MAX: usize = 1024;
/// So many other bodies' folders may share the sync of one's name.
const SIBLINGS_MAX: usize = 32;

/// The size of a disk.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// How much more can be written.
    pub free_bytes: u64,
    /// How much the disk holds when it is full.
    pub total_bytes: u64,
}

/// What a write does about a name that is taken.
#[derive(Clone, Copy, PartialEq)]
pub enum Naming {
    IfFree,
    Replace,
}

/// The folders whose own names are known to be durable, each with its inode and its time of birth.
#[derive(Default)]
pub struct SyncedFolders(Mutex<HashMap<String, (u64, Option<SystemTime>)>>);

/// An open root.
pub struct Root(File);

impl Root {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into()))
    }

    pub fn space(&self) -> io::Result<Space> {
        let disk = rustix::fs::fstatvfs(&self.0)?;
        let [free_bytes, total_bytes] = [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
        Ok(Space { free_bytes, total_bytes })
    }

    /// Fails with [`ErrorKind::InvalidData`] if the name is taken by something that cannot be read. A disk that fails
    /// one read has lost nothing, so that takes several reads in a row.
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.read_with(name, |mut file| {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).map(|_| bytes).map_err(as_damage)
        })
    }

    /// The same, for any way to read the file.
    pub fn read_with<T>(&self, name: &str, read: impl Fn(&File) -> io::Result<T>) -> io::Result<Option<T>> {
        let read_once = || match unless_missing(open_at(&self.0, name, OFlags::RDONLY))? {
            Some(file) => read(&file).map(Some),
            None => match rustix::fs::readlinkat(&self.0, name, Vec::new()) {
                Ok(_broken_link) => Err(ErrorKind::InvalidData.into()),
                // The second is for an object that has been written since.
                Err(Errno::NOENT | Errno::INVAL | Errno::NOTDIR) => Ok(None),
                Err(error) => Err(error.into()),
            },
        };
        for pause in READ_AGAIN_AFTER {
            match read_once() {
                Err(error) if error.kind() == ErrorKind::InvalidData => std::thread::sleep(pause),
                read => return read,
            }
        }
        read_once()
    }

    /// Whether the bytes got the name. They are durable, and the name is so only after [`Root::sync_names`].
    pub fn write(&self, name: &str, bytes: &[u8], naming: Naming) -> io::Result<bool> {
        let (path, own_name) = name.rsplit_once('/').unwrap_or((".", name));
        let partial = format!("{PARTIAL}{:032x}", rand::random::<u128>());
        let (folder, mut file) = self.begin(path, &partial)?;
        let named = file.write_all(bytes).and_then(|()| sync_bytes(&file)).and_then(|()| {
            let named = match naming {
                Naming::IfFree => rustix::fs::linkat(&folder, &partial, &folder, own_name, AtFlags::empty()),
                Naming::Replace => rustix::fs::renameat(&folder, &partial, &folder, own_name),
            };
            if named == Err(Errno::EXIST) { Ok(false) } else { Ok(named.map(|()| true)?) }
        });
        drop(file); // NFS would give an open file that is unlinked another name.
        let _swept_later = rustix::fs::unlinkat(&folder, &partial, AtFlags::empty());
        named
    }

    /// Makes the names in the folder at `prefix` durable, and the names of the folders down to it.
    pub fn sync_names(&self, prefix: &str, synced: &SyncedFolders) -> io::Result<()> {
        let path = prefix.strip_suffix('/').unwrap_or(".");
        // If it is missing, its objects have been deleted since.
        let Some(folder) = unless_missing(open_at(&self.0, path, OFlags::DIRECTORY))? else { return Ok(()) };
        sync_all(&folder)?;
        self.sync_above(path, &folder, synced)
    }

    /// Makes the names in one folder durable, if it is there.
    pub fn sync_folder(&self, path: &str) -> io::Result<()> {
        unless_missing(open_at(&self.0, path, OFlags::DIRECTORY))?.as_ref().map_or(Ok(()), sync_all)
    }

    /// An object that cannot be opened is damaged, and must not keep its mending out.
    pub fn sync_existing(&self, name: &str) -> io::Result<()> {
        let file = open_at(&self.0, name, OFlags::NONBLOCK).ok();
        file.filter(|file| file.metadata().is_ok_and(|it| it.is_file() || it.is_dir()))
            .as_ref()
            .map_or(Ok(()), sync_all)
    }

    pub fn sync_disk(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.0)?)
    }

    pub fn make_empty(&self, name: &str) -> io::Result<()> {
        open_at(&self.0, name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).map(drop)
    }

    pub fn open_to_fill(&self, name: &str) -> io::Result<File> {
        open_at(&self.0, name, OFlags::WRONLY)
    }

    /// False if the new name is taken. Only a folder's one writer may rely on that.
    pub fn rename_if_free(&self, path: &str, name: &str) -> io::Result<bool> {
        let renamed = match rustix::fs::renameat_with(&self.0, path, &self.0, name, RenameFlags::NOREPLACE) {
            // This file system lacks the flag. The old name may go only once the new one is durable.
            Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => {
                let linked = rustix::fs::linkat(&self.0, path, &self.0, name, AtFlags::empty());
                if linked.is_ok() {
                    folders_down_to(name).rev().skip(1).try_for_each(|folder| self.sync_folder(folder))?;
                    self.unlink(path)?;
                }
                linked
            }
            renamed => renamed,
        };
        if renamed == Err(Errno::EXIST) { Ok(false) } else { Ok(renamed.map(|()| true)?) }
    }

    pub fn is_name_of(&self, name: &str, file: &File) -> io::Result<bool> {
        let (named, open) = (rustix::fs::statat(&self.0, name, AtFlags::empty())?, rustix::fs::fstat(file)?);
        Ok((named.st_dev, named.st_ino) == (open.st_dev, open.st_ino))
    }

    pub fn has_folder(&self, path: &str) -> io::Result<bool> {
        self.is_folder(path, FileType::Unknown)
    }

    /// True if that cannot be told.
    pub fn has_changed_since(&self, name: &str, since: SystemTime) -> bool {
        let since = since.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        rustix::fs::statat(&self.0, name, AtFlags::empty()).map_or(true, |found| found.st_ctime as u64 >= since)
    }

    /// A delete may remove one of them again at once.
    pub fn make_folders(&self, path: &str) -> io::Result<()> {
        folders_down_to(path).try_for_each(|above| match rustix::fs::mkdirat(&self.0, above, Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST | Errno::NOENT) => Ok(()),
            Err(error) => Err(error.into()),
        })
    }

    /// Writes in place, in a folder that is there already, and syncs nothing.
    pub fn jot(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = open_at(&self.0, name, OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::NONBLOCK)?;
        file.write_all(bytes).and_then(|()| file.set_len(bytes.len() as u64))
    }

    /// The folder at `path`, and a new file in it, which keeps the folder from being removed.
    fn begin(&self, path: &str, partial: &str) -> io::Result<(File, File)> {
        let open = || {
            let folder = open_at(&self.0, path, OFlags::DIRECTORY)?;
            open_at(&folder, partial, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).map(|file| (folder, file))
        };
        for _ in 0..ATTEMPTS_MAX {
            if let Some(opened) = unless_missing(open())? {
                return Ok(opened);
            }
            self.make_folders(path)?;
        }
        open()
    }

    /// Makes the names of `folder` and of those above it durable. Whoever made them may not have done so yet.
    fn sync_above(&self, path: &str, folder: &File, synced: &SyncedFolders) -> io::Result<()> {
        let identity = identity_of(folder)?;
        if path == "." || synced.0.lock().get(path) == Some(&identity) {
            return Ok(());
        }
        let above = path.rsplit_once('/').map_or(".", |(above, _)| above);
        // If it is missing, the object has been deleted since.
        let Some(parent) = unless_missing(open_at(&self.0, above, OFlags::DIRECTORY))? else { return Ok(()) };
        // One sync serves all the bodies that are being written.
        let mut siblings = if path.starts_with(crate::BODIES) { self.children(above)? } else { Vec::new() };
        siblings.iter_mut().for_each(|name| *name = format!("{above}/{name}"));
        siblings.retain(|sibling| !synced.0.lock().contains_key(sibling));
        let identify = |sibling: String| {
            let identity = open_at(&self.0, &sibling, OFlags::DIRECTORY).and_then(|it| identity_of(&it));
            Some((sibling, identity.ok()?))
        };
        let siblings = Vec::from_iter(siblings.into_iter().rev().take(SIBLINGS_MAX).filter_map(identify));
        sync_all(&parent)?;
        self.sync_above(above, &parent, synced)?;
        let mut synced = synced.0.lock();
        if synced.len() >= SYNCED_FOLDERS_MAX {
            synced.clear();
        }
        synced.extend(siblings.into_iter().chain([(path.into(), identity)]));
        Ok(())
    }

    /// Also removes the folders that this leaves empty.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.unlink(name)?;
        folders_down_to(name).rev().skip(1).all(|path| self.remove_folder(path));
        Ok(())
    }

    pub fn unlink(&self, name: &str) -> io::Result<()> {
        unless_missing(rustix::fs::unlinkat(&self.0, name, AtFlags::empty()).map_err(Into::into)).map(drop)
    }

    /// False unless it was empty.
    pub fn remove_folder(&self, path: &str) -> bool {
        rustix::fs::unlinkat(&self.0, path, AtFlags::REMOVEDIR).is_ok()
    }

    /// The names in one folder, in order. There are none if it is no folder.
    pub fn children(&self, path: &str) -> io::Result<Vec<String>> {
        let folder = match open_at(&self.0, path, OFlags::DIRECTORY) {
            Err(error) if [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()) => {
                return Ok(Vec::new());
            }
            folder => folder?,
        };
        let names = Dir::new(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| !name.starts_with('.'));
        names.sort();
        Ok(names)
    }

    /// Visits the files under `prefix` in no order, but for those under `left_out`, for as long as `visit` returns true. It also
    /// deletes the stale partial files that it meets.
    pub fn walk(
        &self,
        prefix: &str,
        left_out: &str,
        mut visit: impl FnMut(String) -> io::Result<bool>,
    ) -> io::Result<()> {
        let mut prefixes = vec![prefix.to_owned()];
        while let Some(prefix) = prefixes.pop() {
            let Some(folder) = unless_missing(open_at(&self.0, &format!("{prefix}."), OFlags::DIRECTORY))? else {
                continue;
            };
            for entry in Dir::new(folder)? {
                let entry = entry?;
                let own_name = entry.file_name().to_string_lossy();
                let name = format!("{prefix}{own_name}");
                if own_name.starts_with(PARTIAL) {
                    self.sweep(&name);
                } else if own_name.starts_with(".nfs") || [".", "..", "lost+found"].contains(&&*own_name) {
                    // These are the file system's own.
                } else if self.is_folder(&name, entry.file_type())? {
                    prefixes.extend(Some(name + "/").filter(|inner| inner != left_out));
                } else if !visit(name)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Whether a listing would show this name.
    pub fn has(&self, name: &str) -> io::Result<bool> {
        match rustix::fs::statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(found) => Ok(!self.is_folder(name, FileType::from_raw_mode(found.st_mode))?),
            Err(Errno::NOENT | Errno::NOTDIR) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    fn is_folder(&self, name: &str, listed: FileType) -> io::Result<bool> {
        if listed.is_dir() || listed.is_file() {
            return Ok(listed.is_dir());
        }
        match rustix::fs::statat(&self.0, name, AtFlags::empty()) {
            Ok(found) => Ok(FileType::from_raw_mode(found.st_mode).is_dir()),
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    fn sweep(&self, partial: &str) {
        let written = open_at(&self.0, partial, OFlags::NONBLOCK).and_then(|file| file.metadata()?.modified());
        let age_max = if partial.starts_with(crate::BODIES) { PARTIAL_BODY_AGE_MAX } else { PARTIAL_AGE_MAX };
        if written.ok().and_then(|at| at.elapsed().ok()) > Some(age_max) {
            let _may_be_read_only = self.delete(partial);
        }
    }
}

/// Makes a root and the folders above it, durably and for their owner alone.
pub fn make_root(root: &Path) -> io::Result<()> {
    let mut missing = Vec::new();
    for folder in root.ancestors() {
        if tutti_files::exists(folder)? {
            break;
        }
        missing.push(folder);
    }
    DirBuilder::new().recursive(true).mode(0o700).create(root)?;
    missing.into_iter().filter_map(Path::parent).try_for_each(|above| File::open(above)?.sync_all())
}

fn identity_of(folder: &File) -> io::Result<(u64, Option<SystemTime>)> {
    folder.metadata().map(|found| (found.ino(), found.created().ok()))
}

pub fn sync_bytes(file: &File) -> io::Result<()> {
    #[cfg(test)]
    super::tests::on_sync(file)?;
    file.sync_data()
}

fn sync_all(file: &File) -> io::Result<()> {
    #[cfg(test)]
    super::tests::on_sync(file)?;
    file.sync_all()
}

/// Turns the failure of a read into [`ErrorKind::InvalidData`], if it is the file's own.
pub fn as_damage(error: io::Error) -> io::Error {
    let is_damage = matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::ISDIR | Errno::BADMSG));
    if is_damage || error.kind() == ErrorKind::UnexpectedEof { ErrorKind::InvalidData.into() } else { error }
}

/// For work that a later call or process does anyway, if this fails.
pub fn in_background(job: impl FnOnce() -> io::Result<()> + Send + 'static) {
    let _thread = std::thread::Builder::new().spawn(job);
    #[cfg(test)]
    drop(_thread.map(|thread| thread.join()));
}

/// For `a/b/c`: `a`, `a/b` and `a/b/c`.
pub fn folders_down_to(path: &str) -> impl DoubleEndedIterator<Item = &str> {
    path.match_indices('/').map(|(end, _)| &path[..end]).chain([path])
}

fn open_at(folder: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(rustix::fs::openat(folder, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
