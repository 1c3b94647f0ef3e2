//! The embedded engine's redb file: opening it again after a failure, and giving its free pages back to the disk.

use std::fs::File;
use std::io::ErrorKind;
use std::panic::{UnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use redb::{CompactionMode, Database};
use tokio::sync::watch;

use super::Key;
use super::overlay::Overlay;
use super::reserve::Reserve;
use super::table::{self, Checked, Table};

/// redb does not check a page that it has cached, and a write copies a whole page. So a bit that flipped in its cache
/// would reach the disk, in a record that the write did not touch. The kernel's cache serves as well.
const CACHE_BYTES: usize = 0;
/// How long a view serves, before the file is tried again. A view does not keep other processes out of the file.
const VIEW_TIME: Duration = Duration::from_secs(1);
/// The file is compacted once its records have shrunk by this much, and by this part of its size.
const FREED_BYTES_MIN: u64 = 1 << 20;
const FREED_PART_MIN: u64 = 16;
/// Every call waits for a compaction. So a larger file is compacted only if its disk has less room than the file takes.
const QUICKLY_COMPACTED_BYTES_MAX: u64 = 32 << 20;

pub struct DatabaseFile {
    path: PathBuf,
    reserve: Reserve,
    /// `None` after a failure, when memory and disk may differ. The next call recovers from the disk.
    database: Option<Table>,
    /// What reads go to while the disk has no room for that recovery, and when it was made.
    view: Option<(Table, Instant)>,
    /// The records of a write that has failed, until the file has been recovered.
    in_doubt: Option<Vec<(Key, Bytes)>>,
    /// By how much the records have shrunk since the last compaction.
    freed_bytes: u64,
    /// The damage that kept the file from opening at the last try.
    pub damage: watch::Sender<Option<String>>,
    /// A test can make it fail.
    reopen: fn(&Path) -> Result<Database, redb::Error>,
}

impl DatabaseFile {
    pub fn new(path: PathBuf, reserve: Reserve, database: Table) -> Self {
        let damage = watch::Sender::default();
        Self { path, reserve, database: Some(database), view: None, in_doubt: None, freed_bytes: 0, damage, reopen }
    }

    pub fn read<T>(&mut self, job: impl FnOnce(&Table) -> Checked<T>) -> Checked<T> {
        self.view.take_if(|(_, made_at)| made_at.elapsed() >= VIEW_TIME);
        if let Some((view, _)) = &self.view {
            return job(view);
        }
        match self.take_database() {
            Ok(database) => job(&database).inspect(|_| self.database = Some(database)),
            Err(error) if is_full(&error) => {
                let view = self.view_with_no_doubt().ok_or(error)?;
                self.reserve.give();
                job(&self.view.insert((view, Instant::now())).0)
            }
            Err(error) => Err(error),
        }
    }

    /// As [`table::write`].
    pub fn write(&mut self, deletes: &[std::ops::Range<Key>], puts: Vec<(Key, Bytes)>) -> Checked<()> {
        self.view = None;
        let mut database = self.take_database()?;
        let written = table::write(&mut database, deletes, self.in_doubt.insert(puts))?;
        (self.database, self.in_doubt) = (Some(database), None);
        Ok(written.map(|freed_bytes| {
            self.freed_bytes = self.freed_bytes.saturating_add_signed(freed_bytes);
            self.compact_if_due();
        }))
    }

    fn take_database(&mut self) -> Result<Table, redb::Error> {
        let (reopen, path) = (self.reopen, &self.path);
        let database = self.database.take().map_or_else(|| opening(|| Table::new(reopen(path)?)), Ok);
        self.damage.send_replace(match &database {
            Err(redb::Error::Corrupted(why)) => Some(why.clone()),
            _ => None,
        });
        database.inspect(|_| self.in_doubt = None)
    }

    /// A failed write that shows in the file may not have reached the disk. So a view serves only if it lacks that write.
    fn view_with_no_doubt(&self) -> Option<Table> {
        let view = view_of(&self.path).and_then(Table::new).ok()?;
        let Some(puts) = &self.in_doubt else { return Some(view) };
        let checks = Vec::from_iter(puts.iter().map(|(key, value)| (key.clone(), Some(value.clone()))));
        matches!(table::holds(&view, &checks), Ok(Ok(false))).then_some(view)
    }

    /// redb moves pages in transactions that change no record, so neither a failure nor a crash loses anything.
    fn compact_if_due(&mut self) {
        if self.freed_bytes < FREED_BYTES_MIN || !self.does_compaction_pay() {
            return;
        }
        let Some(mut database) = self.database.take() else { return };
        match database.database.compact(CompactionMode::Balanced).map_err(redb::Error::from) {
            Ok(_) => (self.database, self.freed_bytes) = (Some(database), 0),
            Err(error) => {
                tracing::warn!(%error, "cannot give the ledger's free pages back to the disk yet");
                self.freed_bytes /= 2; // So only the next few writes try again.
                if is_full(&error) {
                    self.reserve.give();
                }
            }
        }
    }

    fn does_compaction_pay(&self) -> bool {
        let file_bytes = self.path.metadata().map_or(u64::MAX, |file| file.len());
        self.freed_bytes >= file_bytes / FREED_PART_MIN
            && (file_bytes <= QUICKLY_COMPACTED_BYTES_MAX || free_bytes_beside(&self.path) < file_bytes)
    }
}

/// redb may panic on a damaged file.
pub fn opening(open: impl FnOnce() -> Result<Table, redb::Error> + UnwindSafe) -> Result<Table, redb::Error> {
    catch_unwind(open).unwrap_or_else(|_| Err(redb::Error::Corrupted("unreadable".into())))
}

/// The free space of the disk that has `path`, as far as that is known.
pub fn free_bytes_beside(path: &Path) -> u64 {
    rustix::fs::statvfs(path).map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub fn is_full(error: &redb::Error) -> bool {
    matches!(error, redb::Error::Io(io) if matches!(io.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

/// Opens the file as it is on the disk. After a failed sync, the kernel's cache may hold pages that never got there.
pub fn reopen(path: &Path) -> Result<Database, redb::Error> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed).map_err(std::io::Error::from)?;
    Ok(builder().create(path)?)
}

/// Opens the file without writing to it. redb's own read-only mode refuses a file that was not closed, which is how a
/// coordinator leaves it.
pub fn view_of(path: &Path) -> Result<Database, redb::Error> {
    Ok(builder().create_with_backend(Overlay::new(File::open(path)?)?)?)
}

pub fn builder() -> redb::Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::only;

    #[test]
    fn a_disk_with_no_room_for_a_recovery_is_read_unless_it_shows_a_failed_write() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        let mut file = DatabaseFile::new(
            path.clone(),
            Reserve::new(dir.path()),
            table::create(builder().create(path).unwrap()).and_then(Table::new).unwrap(),
        );
        let record = |value: &'static str| vec![(Key::from("key"), Bytes::from(value))];
        let read = |file: &mut DatabaseFile| file.read(|database| table::scan(database, &only("key"), 1)).ok();
        file.write(&[], record("old")).unwrap().unwrap();

        file.reopen = |_| Err(std::io::Error::from(ErrorKind::StorageFull).into());
        (file.database, file.in_doubt) = (None, Some(record("old")));
        assert_eq!(read(&mut file), None);
        file.in_doubt = Some(record("new"));
        assert_eq!(read(&mut file), Some(Ok(record("old"))));
        assert!(file.write(&[], record("new")).is_err_and(|error| is_full(&error)));

        assert!(read(&mut file).is_some());
        file.reopen = reopen;
        file.write(&[], record("new")).unwrap().unwrap();
        assert_eq!(read(&mut file), Some(Ok(record("new"))));
    }

    /// Each value gets a leaf of its own.
    fn with_three_leaves(path: &Path) -> DatabaseFile {
        let table = table::create(builder().create(path).unwrap()).and_then(Table::new).unwrap();
        let mut file = DatabaseFile::new(path.into(), Reserve::new(path.parent().unwrap()), table);
        file.write(&[], ["first", "hidden", "last"].map(|key| large_record(key, 7)).into()).unwrap().unwrap();
        file
    }

    fn large_record(key: &str, byte: u8) -> (Key, Bytes) {
        (key.into(), crate::schema::encode(&vec![byte; 3000]))
    }

    /// A leaf's kind, its count and two offsets come before its key.
    fn change_middle_leaf(path: &Path, change: impl FnMut(&mut [u8])) {
        let mut bytes = std::fs::read(path).unwrap();
        bytes
            .chunks_mut(4096)
            .filter(|page| (page[0], page[2]) == (1, 1) && page[12..].starts_with(b"hidden"))
            .for_each(change);
        std::fs::write(path, bytes).unwrap();
    }

    fn is_found_damaged(mut file: DatabaseFile) -> bool {
        matches!(file.read(|table| table::scan(table, &only("hidden"), 1)), Err(redb::Error::Corrupted(_)))
    }

    #[test]
    fn a_page_whose_count_has_lost_its_bit_hides_no_entry() {
        let dir = tempfile::tempdir().unwrap();
        let file = with_three_leaves(&dir.path().join("file"));
        change_middle_leaf(&file.path, |leaf| leaf[2] ^= 1);
        assert!(is_found_damaged(file));
    }

    /// A bad bit in a pointer can lead to a page that was freed.
    #[test]
    fn an_earlier_version_of_a_page_does_not_pass_for_the_latest() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, mut earlier) = (with_three_leaves(&dir.path().join("file")), Vec::new());
        change_middle_leaf(&file.path, |leaf| earlier = leaf.to_vec());
        file.write(&[], vec![large_record("hidden", 8)]).unwrap().unwrap();
        change_middle_leaf(&file.path, |leaf| leaf.copy_from_slice(&earlier));
        assert!(is_found_damaged(file));
    }
}
