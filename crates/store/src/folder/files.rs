//! The blocking calls under a [`Folder`](super::Folder).
//!
//! A write syncs a partial file beside its object, names it, and syncs that name. A hard link is the naming that needs a
//! free name, over NFS too. Each call works from one handle of the root, so a root that is moved or unmounted meanwhile
//! never makes an object look absent.

use std::collections::{BTreeSet, HashMap};
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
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

/// The kernel has written a file out by itself long before this age.
const UNSYNCED_AGE_MAX: Duration = Duration::from_secs(300);
/// For more files than this the whole disk is synced, though that waits for other programs' writes too.
const SINGLE_SYNCS_MAX: usize = 4096;

/// The size of a disk.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// How much more can be written.
    pub free_bytes: u64,
    /// How much the disk holds when it is full.
    pub total_bytes: u64,
}

/// What a write does about a name that is taken.
#[derive(Clone, Copy)]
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
        for pause in READ_AGAIN_AFTER {
            match self.read_once(name) {
                Err(error) if error.kind() == ErrorKind::InvalidData => std::thread::sleep(pause),
                read => return read,
            }
        }
        self.read_once(name)
    }

    fn read_once(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(mut file) = unless_missing(open_at(&self.0, name, OFlags::RDONLY))? else {
            return match rustix::fs::readlinkat(&self.0, name, Vec::new()) {
                Ok(_broken_link) => Err(ErrorKind::InvalidData.into()),
                // The second is for an object that has been written since.
                Err(Errno::NOENT | Errno::INVAL | Errno::NOTDIR) => Ok(None),
                Err(error) => Err(error.into()),
            };
        };
        let mut bytes = Vec::new();
        match file.read_to_end(&mut bytes).map_err(|error| (Errno::from_io_error(&error), error)) {
            Ok(_) => Ok(Some(bytes)),
            Err((Some(Errno::IO | Errno::ISDIR | Errno::BADMSG), _)) => Err(ErrorKind::InvalidData.into()),
            Err((_, error)) => Err(error),
        }
    }

    /// Whether the bytes got the name. The name is durable either way: its first writer may have died before its sync.
    pub fn write(&self, name: &str, bytes: &[u8], naming: Naming, synced: &SyncedFolders) -> io::Result<bool> {
        let (path, own_name) = name.rsplit_once('/').unwrap_or((".", name));
        let partial = format!("{PARTIAL}{:032x}", rand::random::<u128>());
        let (folder, mut file) = self.begin(path, &partial)?;
        let named = file.write_all(bytes).and_then(|()| file.sync_data()).and_then(|()| {
            let named = match naming {
                Naming::IfFree => rustix::fs::linkat(&folder, &partial, &folder, own_name, AtFlags::empty()),
                Naming::Replace => rustix::fs::renameat(&folder, &partial, &folder, own_name),
            };
            if named == Err(Errno::EXIST) { Ok(false) } else { Ok(named.map(|()| true)?) }
        });
        drop(file); // NFS would give an open file that is unlinked another name.
        let _swept_later = rustix::fs::unlinkat(&folder, &partial, AtFlags::empty());
        let is_named = named?;
        folder.sync_all()?;
        self.sync_above(path, &folder, synced)?;
        Ok(is_named)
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
            for above in folders_down_to(path) {
                match rustix::fs::mkdirat(&self.0, above, Mode::RWXU) {
                    Ok(()) | Err(Errno::EXIST | Errno::NOENT) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        open()
    }

    /// Makes the names of `folder` and of those above it durable. Whoever made them may not have done so yet.
    fn sync_above(&self, path: &str, folder: &File, synced: &SyncedFolders) -> io::Result<()> {
        let identity = folder.metadata().map(|found| (found.ino(), found.created().ok()))?;
        if path == "." || synced.0.lock().get(path) == Some(&identity) {
            return Ok(());
        }
        let above = path.rsplit_once('/').map_or(".", |(above, _)| above);
        // If it is missing, the object has been deleted since.
        let Some(parent) = unless_missing(open_at(&self.0, above, OFlags::DIRECTORY))? else { return Ok(()) };
        parent.sync_all()?;
        self.sync_above(above, &parent, synced)?;
        let mut synced = synced.0.lock();
        if synced.len() >= SYNCED_FOLDERS_MAX {
            synced.clear();
        }
        synced.insert(path.into(), identity);
        Ok(())
    }

    /// Syncs what has lately changed under `prefix`. A folder that an operator has just copied may be only in the
    /// kernel's memory.
    pub fn sync_recent(&self, prefix: &str) -> io::Result<()> {
        let names = self.list(prefix)?;
        let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(UNSYNCED_AGE_MAX).as_secs();
        let is_recent = |name: &&str| {
            rustix::fs::statat(&self.0, *name, AtFlags::empty()).map_or(true, |found| found.st_ctime as u64 >= since)
        };
        let files = names.iter().map(String::as_str).filter(is_recent);
        let recent = BTreeSet::from_iter(files.flat_map(|name| folders_down_to(name).chain(["."])));
        if recent.len() > SINGLE_SYNCS_MAX {
            return Ok(rustix::fs::syncfs(&self.0)?);
        }
        // An object that cannot be opened is damaged, and must not keep its mending out.
        let files = recent.into_iter().flat_map(|name| open_at(&self.0, name, OFlags::NONBLOCK));
        files
            .filter(|file| file.metadata().is_ok_and(|it| it.is_file() || it.is_dir()))
            .try_for_each(|file| file.sync_all())
    }

    /// Also removes the folders that this leaves empty.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        unless_missing(rustix::fs::unlinkat(&self.0, name, AtFlags::empty()).map_err(Into::into))?;
        let above = folders_down_to(name).rev().skip(1);
        let _not_empty = above.into_iter().try_for_each(|path| rustix::fs::unlinkat(&self.0, path, AtFlags::REMOVEDIR));
        Ok(())
    }

    /// Also deletes the stale partial files that it meets.
    pub fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.list_page(crate::Page::all(prefix))
    }

    pub fn list_page(&self, page: crate::Page) -> io::Result<Vec<String>> {
        let (mut names, mut prefixes) = (BTreeSet::new(), vec![page.prefix.to_owned()]);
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
                    prefixes.push(name + "/");
                } else if page.spans(&name) && names.insert(name) && names.len() > page.names_max {
                    names.pop_last();
                }
            }
        }
        Ok(Vec::from_iter(names))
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

/// For `a/b/c`: `a`, `a/b` and `a/b/c`.
fn folders_down_to(path: &str) -> impl DoubleEndedIterator<Item = &str> {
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
