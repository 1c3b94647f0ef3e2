//! A member's folder on a real file system.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags};
use rustix::io::Errno;
use tutti_files::{exists, found};
use tutti_store::{Fault, Folder, Store};

use crate::disk::Disk;

/// So many unsynced bytes are sent to the disk at once, so that the next sync has little left to wait for.
const WRITTEN_AHEAD_BYTES_MIN: u64 = 256 << 10;
/// Only whole blocks become holes. For a part of one, ext4 may wait for the disk, and hold up the journal's appends.
const BLOCK_BYTES: u64 = 4096;
/// A disk that fails one read has lost nothing.
const READS_MAX: usize = 3;

pub struct RealDisk {
    path: PathBuf,
    folder: Folder,
    /// The file that was appended to last. A sync surely reports an earlier write's failure only through the same handle.
    appended: Arc<Mutex<Option<Arc<File>>>>,
}

impl RealDisk {
    pub fn new(path: PathBuf, folder: Folder) -> Self {
        Self { path, folder, appended: Arc::default() }
    }

    /// Runs a job on the file of this name. Each job opens what it needs, so a folder that was deleted or unmounted takes no write.
    async fn blocking<T: Send + 'static>(
        &self,
        name: &str,
        job: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let path = self.path.join(name);
        let done = tokio::task::spawn_blocking(move || job(&path)).await.map_err(io::Error::other).flatten();
        done.map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Fault::Full,
            ErrorKind::InvalidData => Fault::Damaged,
            _ => Fault::Down(format!("{}: {error}", self.path.display())),
        })
    }
}

#[async_trait]
impl Disk for RealDisk {
    fn files(&self) -> &dyn Store {
        &self.folder
    }

    async fn prepare(&self) -> Result<Vec<String>, Fault> {
        let prepare = |path: &Path| {
            Folder::make(path)?;
            let mut names = Vec::new();
            for file in fs::read_dir(path)? {
                let name = file?.file_name().to_string_lossy().into_owned();
                // The folder is locked, and no write is under way. So each partial file was left by a crash, and may hold a body.
                match name.starts_with(".tutti-partial-") {
                    true => fs::remove_file(path.join(name))?,
                    false => names.push(name),
                }
            }
            File::open(path)?.sync_all().map(|()| names)
        };
        self.blocking("", prepare).await
    }

    async fn read(&self, name: &str, offset: u64, length: u64) -> Result<Option<Bytes>, Fault> {
        let read = move |path: &Path| {
            let Some(mut file) = found(File::open(path))? else { return Ok(None) };
            for _ in 0..READS_MAX {
                let mut bytes = Vec::with_capacity(length.min(2 << 20) as usize);
                match file.seek(SeekFrom::Start(offset)).and_then(|_| (&file).take(length).read_to_end(&mut bytes)) {
                    Ok(_) => return Ok(Some(bytes.into())),
                    Err(error) => match Errno::from_io_error(&error) {
                        Some(Errno::IO | Errno::ISDIR | Errno::BADMSG) => {}
                        _ => return Err(error),
                    },
                }
            }
            Err(ErrorKind::InvalidData.into())
        };
        self.blocking(name, read).await
    }

    async fn append(&self, name: &str, at: u64, pieces: Vec<Bytes>, syncs: bool) -> Result<(), Fault> {
        let appended = self.appended.clone();
        let append = move |path: &Path| {
            let (named, last) = (fs::metadata(path)?, appended.lock().clone());
            if named.len() != at {
                return Err(io::Error::other("another program has changed the journal"));
            }
            let is_named = |it: fs::Metadata| (it.dev(), it.ino()) == (named.dev(), named.ino());
            let file = match last.filter(|last| last.metadata().is_ok_and(is_named)) {
                Some(last) => last,
                None => Arc::new(File::options().append(true).open(path)?),
            };
            *appended.lock() = Some(file.clone());
            let added = pieces.iter().map(|piece| piece.len() as u64).sum();
            match added < WRITTEN_AHEAD_BYTES_MIN {
                true => (&*file).write_all(&pieces.concat())?,
                false => pieces.iter().try_for_each(|piece| (&*file).write_all(piece))?,
            }
            if syncs {
                return file.sync_data();
            }
            if added >= WRITTEN_AHEAD_BYTES_MIN {
                // Linux begins to write these pages, and does not wait.
                let _only_a_hint = rustix::fs::fadvise(&*file, at, NonZero::new(added), Advice::DontNeed);
            }
            Ok(())
        };
        self.blocking(name, append).await
    }

    async fn sync(&self, name: &str) -> Result<(), Fault> {
        self.blocking(name, |path| found(File::open(path))?.map_or(Ok(()), |file| file.sync_data())).await
    }

    async fn erase(&self, name: &str, ranges: Vec<Range<u64>>) -> Result<(), Fault> {
        let erase = |path: &Path| {
            let Some(file) = found(File::options().read(true).write(true).open(path))? else { return Ok(()) };
            let length = file.metadata()?.len();
            let mut rests = Vec::new();
            for Range { start, end } in ranges {
                let (end, first) = (end.min(length), start.next_multiple_of(BLOCK_BYTES));
                let blocks = first..end - end % BLOCK_BYTES;
                match !blocks.is_empty() && punch_hole(&file, &blocks)? {
                    true => rests.extend([start..blocks.start, blocks.end..end]),
                    false => rests.push(start..end),
                }
            }
            rests.into_iter().try_for_each(|rest| write_zeros(&file, rest))
        };
        self.blocking(name, erase).await
    }

    async fn link(&self, names: Vec<(String, String)>) -> Result<Vec<bool>, Fault> {
        let link = |root: &Path| {
            let (mut are_there, mut folders) = (Vec::new(), BTreeSet::new());
            for (from, to) in names {
                let (from, to) = (root.join(from), root.join(to));
                let has_first_name = exists(&from)?;
                if has_first_name {
                    let folder = to.parent().unwrap_or(root);
                    if !folders.contains(folder) {
                        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
                        folders.extend(folder.ancestors().take_while(|it| it.starts_with(root)).map(Path::to_owned));
                    }
                    match fs::hard_link(from, &to) {
                        Ok(()) => {
                            are_there.push(true);
                            continue;
                        }
                        Err(error) if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {}
                        Err(error) => return Err(error),
                    }
                }
                are_there.push(exists(&to)?);
            }
            folders.iter().try_for_each(|folder| File::open(folder)?.sync_all()).map(|()| are_there)
        };
        self.blocking("", link).await
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Fault> {
        let delete = |root: &Path| names.into_iter().try_for_each(|it| found(fs::remove_file(root.join(it))).map(drop));
        self.blocking("", delete).await
    }

    async fn free_bytes(&self) -> Result<u64, Fault> {
        self.folder.free_bytes().await
    }
}

/// False if the file system has no holes.
fn punch_hole(file: &File, range: &Range<u64>) -> io::Result<bool> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    match rustix::fs::fallocate(file, flags, range.start, range.end - range.start) {
        Err(Errno::OPNOTSUPP | Errno::NOSYS) => Ok(false),
        punched => Ok(punched.map(|()| true)?),
    }
}

fn write_zeros(file: &File, range: Range<u64>) -> io::Result<()> {
    static ZEROS: [u8; 1 << 16] = [0; _];
    let write = |at: u64| file.write_all_at(&ZEROS[..ZEROS.len().min((range.end - at) as usize)], at);
    range.clone().step_by(ZEROS.len()).try_for_each(write)
}
