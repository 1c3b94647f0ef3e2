//! The embedded engine: one redb file, and a folder for the chunks of bodies.

use std::fs::File;
use std::ops::Range;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use tutti_net::private_file;

use super::chunk_files::ChunkFiles;
use super::database::{DatabaseFile, builder, free_bytes_beside, is_full, opening, reopen, view_of};
use super::reserve::Reserve;
use super::table::{self, Checked, Table};
use super::{Key, Store, StoreError, Transaction};
use crate::schema;

const FILE_NAME: &str = "ledger.redb";
/// How long a killed process may take to let go of the file. It looks dead before its last thread has ended.
const RELEASE_TIME_MAX: Duration = Duration::from_secs(3);
const RELEASE_POLL_PERIOD: Duration = Duration::from_millis(20);

/// A store in one folder, for one process. Every commit is synced before it returns.
pub struct EmbeddedStore {
    path: PathBuf,
    chunks: ChunkFiles,
    reserve: Reserve,
    file: Arc<Mutex<DatabaseFile>>,
    damage: watch::Receiver<Option<String>>,
}

impl EmbeddedStore {
    /// Opens the store in `dir`, or creates it. Fails if another process has it open.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let path = dir.join(FILE_NAME);
        let database = opening(|| create_once_free(dir, &path));
        let reserve = Reserve::new(dir);
        let database = database.map_err(|error| make_room(&reserve, explain(&path, error)))?;
        let chunks = ChunkFiles::open(dir).and_then(|chunks| chunks.sync().map(|()| chunks));
        let chunks = chunks.map_err(|error| explain(dir, error.into()))?;
        let file = DatabaseFile::new(path.clone(), reserve.clone(), database);
        Ok(Self { path, chunks, reserve, damage: file.damage.subscribe(), file: Arc::new(Mutex::new(file)) })
    }

    /// Reads the store in `dir` without writing to its file, which opening it would do. `None` if that cannot be done:
    /// the file may be missing, in use or damaged.
    pub(crate) fn read_closed(dir: &Path, keys: Range<Key>) -> Option<Vec<(Key, Bytes)>> {
        let read = || table::scan_unchecked(&view_of(&dir.join(FILE_NAME))?, keys);
        catch_unwind(read).ok()?.ok()
    }

    /// Runs `job` off the async threads. Jobs run one at a time in the order of their calls, even if a caller gives up.
    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut DatabaseFile) -> Checked<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let mut file = self.file.clone().lock_owned().await;
        let task = tokio::task::spawn_blocking(move || job(&mut file));
        let answer = task.await.map_err(|panic| StoreError::Unavailable(panic.to_string()))?;
        answer.map_err(|error| make_room(&self.reserve, explain(&self.path, error)))?
    }
}

#[async_trait]
impl Store for EmbeddedStore {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        let chunks = self.chunks.clone();
        self.run(move |file| read(file, &chunks, &keys, limit)).await
    }

    async fn has_chunk(&self, key: &str) -> Result<bool, StoreError> {
        tokio::fs::try_exists(self.chunks.path_of(key)).await.map_err(explain_for_chunk)
    }

    /// The disk's free space. Pages that are free inside the file are not counted.
    fn free_bytes(&self) -> u64 {
        free_bytes_beside(&self.path).saturating_sub(self.reserve.lacking_bytes())
    }

    fn why_ruined(&self) -> Option<String> {
        self.damage.borrow().as_ref().map(|why| describe_damage(&self.path, why))
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        let (chunks, reserve) = (self.chunks.clone(), self.reserve.clone());
        self.run(move |file| commit(file, &chunks, &reserve, transaction)).await
    }
}

fn read(file: &mut DatabaseFile, chunks: &ChunkFiles, keys: &Range<Key>, limit: usize) -> Checked<Vec<(Key, Bytes)>> {
    let records =
        if are_chunks(keys) { Ok(Vec::new()) } else { file.read(|database| table::scan(database, keys, limit))? };
    Ok(records.and_then(|mut entries| {
        entries.extend(chunks.read(keys, limit).map_err(explain_for_chunk)?);
        entries.sort_by(|(a, _), (b, _)| a.cmp(b));
        entries.truncate(limit);
        Ok(entries)
    }))
}

/// The records change all at once. Chunks are put before that, and deleted after it.
fn commit(file: &mut DatabaseFile, chunks: &ChunkFiles, reserve: &Reserve, transaction: Transaction) -> Checked<bool> {
    let Transaction { checks, deletes, puts, .. } = &transaction;
    let holds = file.read(|database| table::holds(database, checks))?;
    let holds = transaction.check_keys().and(holds);
    if holds != Ok(true) {
        return Ok(holds);
    }
    let (new_chunks, records): (Vec<_>, Vec<_>) =
        puts.iter().cloned().partition(|(key, _)| schema::chunks().contains(key));
    if let Err(error) =
        new_chunks.iter().try_for_each(|(key, chunk)| reserve.fill().and_then(|()| chunks.put(key, chunk)))
    {
        return Ok(Err(explain_for_chunk(error)));
    }
    let changes_records = !records.is_empty() || !deletes.iter().all(are_chunks);
    if changes_records && let Err(damage) = file.write(deletes, records)? {
        return Ok(Err(damage));
    }
    // The ranges have waited for the disk.
    let delete = |keys| transaction.check_keys().map_err(std::io::Error::other).and_then(|()| chunks.delete(keys));
    if let Err(error) = deletes.iter().try_for_each(delete) {
        tracing::warn!(%error, "cannot delete a body; the next sweep tries again");
    }
    Ok(Ok(true))
}

fn are_chunks(keys: &Range<Key>) -> bool {
    let chunks = schema::chunks();
    chunks.start <= keys.start && keys.end <= chunks.end
}

fn create_once_free(dir: &Path, path: &Path) -> Result<Table, redb::Error> {
    let began = Instant::now();
    loop {
        match create(dir, path) {
            Err(redb::Error::DatabaseAlreadyOpen) if began.elapsed() < RELEASE_TIME_MAX => {}
            result => return result,
        }
        std::thread::sleep(RELEASE_POLL_PERIOD);
    }
}

fn create(dir: &Path, path: &Path) -> Result<Table, redb::Error> {
    std::fs::create_dir_all(dir)?;
    if !path.try_exists()? {
        make_file(path)?;
    }
    // The file holds the batches' seeds, and a copy that was put back may be readable by all.
    private_file::open(path, File::options().write(true))?;
    Table::new(table::create(reopen(path)?)?)
}

/// redb leaves a file that it cannot open if it is killed while making one, so that is done under another name.
fn make_file(path: &Path) -> Result<(), redb::Error> {
    let lock = private_file::create(&path.with_added_extension("lock"))?;
    lock.lock()?;
    if !path.try_exists()? {
        let partial = path.with_added_extension("partial");
        private_file::create(&partial)?;
        drop(table::create(builder().create(&partial)?)?);
        std::fs::rename(partial, path)?;
    }
    Ok(())
}

/// A call that has found the disk full still fails. Its next attempt has room.
fn make_room(reserve: &Reserve, error: StoreError) -> StoreError {
    if error == StoreError::Full {
        reserve.give();
    }
    error
}

fn explain_for_chunk(error: std::io::Error) -> StoreError {
    explain(Path::new("the file of a body"), error.into())
}

fn explain(path: &Path, error: redb::Error) -> StoreError {
    match error {
        error if is_full(&error) => StoreError::Full,
        redb::Error::DatabaseAlreadyOpen => {
            StoreError::Unavailable(format!("{} is open in another process; stop that one first", path.display()))
        }
        redb::Error::Corrupted(why) => StoreError::Unavailable(describe_damage(path, &why)),
        error => StoreError::Unavailable(format!("{}: {error}", path.display())),
    }
}

fn describe_damage(path: &Path, why: &str) -> String {
    format!(
        "{} is damaged: {why}; stop the coordinator, move the file aside, and start it again, which replays the archive. \
         With no archive, restore a backup first",
        path.display()
    )
}
