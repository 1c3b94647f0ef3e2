//! What one machine finds under the archive's name: the archive, an empty mount point, or an old copy.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use async_trait::async_trait;
use bytes::Bytes;
use tutti_ledger::objects::{MemoryObjects, Objects};

use crate::archive::FaultyObjects;

#[derive(Clone, Default)]
pub struct MountPoint(Arc<Mutex<Mounted>>);

#[derive(Default)]
pub struct Mounted {
    /// The folder that is there in the archive's place, with its top folders.
    other: Option<(Arc<MemoryObjects>, BTreeSet<String>)>,
    /// How many writes and deletes the machine has sent.
    pub writes: u64,
}

impl MountPoint {
    pub fn lock(&self) -> MutexGuard<'_, Mounted> {
        self.0.lock().expect("the simulator has one thread")
    }

    /// Puts a folder with these files in the archive's place.
    pub fn replace(&self, files: Vec<(String, Bytes)>) {
        let (folder, tops) = (MemoryObjects::default(), files.iter().map(|(path, _)| top_of(path).into()).collect());
        folder.all().extend(files);
        self.lock().other = Some((Arc::new(folder), tops));
    }

    pub fn mend(&self) {
        self.lock().other = None;
    }
}

fn top_of(path: &str) -> &str {
    path.split_once('/').map_or(path, |(top, _)| top)
}

pub struct Mount {
    pub archive: Arc<FaultyObjects>,
    pub point: MountPoint,
}

impl Mount {
    fn place(&self) -> Arc<dyn Objects> {
        match &self.point.lock().other {
            Some((folder, _)) => folder.clone(),
            None => self.archive.clone(),
        }
    }

    /// As in a real folder, no write makes a top folder.
    fn place_to_write(&self, path: &str) -> io::Result<Arc<dyn Objects>> {
        self.point.lock().writes += 1;
        let has_top = self.point.lock().other.as_ref().is_none_or(|(_, tops)| tops.contains(top_of(path)));
        has_top.then(|| self.place()).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

#[async_trait]
impl Objects for Mount {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        self.place().get(path).await
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        self.place_to_write(path)?.create(path, object).await
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        self.place_to_write(path)?.put(path, object).await
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        self.point.lock().writes += 1;
        self.place().delete(path).await
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.place().list(folder, after).await
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        self.place().tops().await
    }

    async fn make(&self, top: &str) -> io::Result<()> {
        if let Some((_, tops)) = &mut self.point.lock().other {
            tops.insert(top.into());
        }
        Ok(())
    }
}
