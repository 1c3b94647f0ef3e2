//! Files in a folder or an object store, for threads that block.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;

use crate::{Error, Invalid};

/// How many small reads one job has under way, to hide an object store's latency.
const READS_AT_ONCE_MAX: usize = 16;

/// A folder, or a prefix in an object store. A file that is written appears whole, and survives a power cut.
#[derive(Clone)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    root: Path,
    location: String,
}

impl Store {
    /// A folder, or an `http://`, `https://` or `s3://` URL. S3 is configured by the `AWS_` variables.
    pub fn open(location: &str) -> Result<Self, Error> {
        let (objects, root) = tutti_keys::open_object_store(location)?;
        Ok(Store { objects, root, location: location.trim_end_matches('/').into() })
    }

    /// Where the files are, if that is on this machine.
    pub fn folder(&self) -> Option<PathBuf> {
        (!self.location.contains("://")).then(|| self.location.clone().into())
    }

    /// A folder inside this one.
    pub(crate) fn within(&self, name: impl fmt::Display) -> Store {
        let name = name.to_string();
        Store { objects: self.objects.clone(), root: self.path(&name), location: self.describe(&name) }
    }

    pub(crate) fn describe(&self, name: &str) -> String {
        format!("{}/{name}", self.location)
    }

    /// A whole file, which must have one of these lengths. A longer one is not read at all.
    pub(crate) fn read_any_of(&self, name: &str, lengths: &[usize]) -> Result<Bytes, Error> {
        // Opening a named pipe would wait for ever.
        if self.folder().is_some_and(|folder| folder.join(name).metadata().is_ok_and(|found| !found.is_file())) {
            return Err(Invalid::NoFile.at(self.describe(name)));
        }
        block_on(async {
            let file = self.objects.get(&self.path(name)).await.map_err(|error| self.error(name, error))?;
            let actual = file.meta.size;
            if !lengths.iter().any(|&length| length as u64 == actual) {
                return Err(Invalid::Length { expected: lengths[0], actual }.at(self.describe(name)));
            }
            self.whole(name, actual as usize, file).await
        })
    }

    /// A whole file of this length.
    pub(crate) fn read(&self, name: &str, length: usize) -> Result<Bytes, Error> {
        self.read_any_of(name, &[length])
    }

    /// [`Store::read`], for a file that need not exist.
    pub(crate) fn read_if_present(&self, name: &str, length: usize) -> Result<Option<Bytes>, Error> {
        match self.read(name, length) {
            Err(Error::Missing(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// These ranges of these files, end to end.
    pub(crate) fn read_ranges(&self, ranges: impl Iterator<Item = (String, Range<usize>)>) -> Result<Vec<u8>, Error> {
        let read = async |(name, range): (String, Range<usize>)| {
            let options = GetOptions::new().with_range(Some(range.start as u64..range.end as u64));
            let file = self.objects.get_opts(&self.path(&name), options).await;
            self.whole(&name, range.len(), file.map_err(|error| self.error(&name, error))?).await
        };
        let parts = stream::iter(ranges).map(read).buffered(READS_AT_ONCE_MAX);
        block_on(parts.try_fold(Vec::new(), async |mut bytes, part| {
            bytes.extend_from_slice(&part);
            Ok(bytes)
        }))
    }

    /// Writes a file, in place of any of that name.
    pub(crate) fn write(&self, name: &str, bytes: impl Into<Bytes>) -> Result<(), Error> {
        let written = block_on(self.objects.put(&self.path(name), bytes.into().into()));
        written.map(drop).map_err(|error| self.error(name, error))
    }

    /// Writes a file unless there is one of that name, and says whether the file now has these bytes.
    pub(crate) fn create(&self, name: &str, bytes: &[u8]) -> Result<bool, Error> {
        match block_on(self.objects.put_opts(&self.path(name), bytes.to_vec().into(), PutMode::Create.into())) {
            Ok(_) => Ok(true),
            // The file may be our own, from an attempt whose answer was lost.
            Err(object_store::Error::AlreadyExists { .. }) => self.holds(name, bytes),
            Err(error) => Err(self.error(name, error)),
        }
    }

    /// What [`Store::create`] would say now. This writes nothing.
    pub(crate) fn admits(&self, name: &str, bytes: &[u8]) -> Result<bool, Error> {
        match self.holds(name, bytes) {
            Err(Error::Missing(_)) => Ok(true),
            found => found,
        }
    }

    fn holds(&self, name: &str, bytes: &[u8]) -> Result<bool, Error> {
        match self.read(name, bytes.len()) {
            Err(Error::Invalid { .. }) => Ok(false),
            found => Ok(found? == bytes),
        }
    }

    /// Moves a file to another folder of the same store, in place of any of that name.
    pub(crate) fn move_file(&self, name: &str, to: &Store) -> Result<(), Error> {
        block_on(self.objects.rename(&self.path(name), &to.path(name))).map_err(|error| self.error(name, error))
    }

    pub(crate) fn has(&self, name: &str) -> Result<bool, Error> {
        match block_on(self.objects.head(&self.path(name))) {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).map_err(|error| self.error(name, error)),
        }
    }

    /// A web server only gives the files that are asked for by name.
    pub fn can_be_listed(&self) -> bool {
        !["http://", "https://"].iter().any(|scheme| self.location.starts_with(scheme))
    }

    /// The names of the files and folders that are right here.
    pub(crate) fn list(&self) -> Result<BTreeSet<String>, Error> {
        let found = block_on(self.objects.list_with_delimiter(Some(&self.root)));
        let found = found.map_err(|error| self.error("", error))?;
        let paths = found.objects.into_iter().map(|file| file.location).chain(found.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    /// Deletes this folder and all in it, if it can. Whatever is left only takes up room.
    pub(crate) fn discard(&self) {
        if let Some(folder) = self.folder() {
            let _ = std::fs::remove_dir_all(folder);
        } else {
            block_on(async {
                let paths = self.objects.list(Some(&self.root)).map_ok(|file| file.location).boxed();
                let _ = self.objects.delete_stream(paths).try_for_each(async |_| Ok(())).await;
            });
        }
    }

    /// Deletes this folder, if it is empty.
    pub(crate) fn discard_if_empty(&self) {
        if let Some(folder) = self.folder() {
            let _ = std::fs::remove_dir(folder);
        }
    }

    /// Deletes one file, if it can.
    pub(crate) fn discard_file(&self, name: &str) {
        let _ = block_on(self.objects.delete(&self.path(name)));
    }

    /// A server can send more than it has announced, so this stops reading once it has too much.
    async fn whole(&self, name: &str, expected: usize, file: GetResult) -> Result<Bytes, Error> {
        let read = async {
            let GetResultPayload::Stream(mut chunks) = file.payload else { return file.bytes().await };
            let mut bytes = Vec::with_capacity(expected);
            while bytes.len() <= expected
                && let Some(chunk) = chunks.try_next().await?
            {
                bytes.extend_from_slice(&chunk);
            }
            Ok(bytes.into())
        };
        let bytes = read.await.map_err(|error| self.error(name, error))?;
        let wrong_length = Invalid::Length { expected, actual: bytes.len() as u64 };
        if bytes.len() == expected { Ok(bytes) } else { Err(wrong_length.at(self.describe(name))) }
    }

    fn path(&self, name: &str) -> Path {
        self.root.parts().chain(Path::from(name).parts()).collect()
    }

    fn error(&self, name: &str, error: object_store::Error) -> Error {
        match error {
            object_store::Error::NotFound { .. } => Error::Missing(self.describe(name)),
            error => Error::Store { place: self.describe(name), source: error.into() },
        }
    }
}

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.location)
    }
}

/// The name of the file with this number. The names sort as the numbers do, up to 99,999.
pub(crate) fn numbered(number: usize) -> String {
    format!("{number:05}")
}

/// Waits for I/O, on threads that every store shares.
pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(4).thread_name("store").enable_all().build().expect("threads can be started")
    });
    RUNTIME.block_on(future)
}
