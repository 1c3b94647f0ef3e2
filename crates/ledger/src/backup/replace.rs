//! Seeing that nothing is lost when a backup takes the place of an earlier file.
//!
//! The earlier file may have the last copy of an outcome that has been pruned since. So each such outcome is looked up.
//!
//! | The archive, or a second copy | The earlier file |
//! |---|---|
//! | has every one | is replaced |
//! | has lost one | stays, and the backup fails |
//! | cannot be read, or was given up | is kept under another name |

use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;

use super::BackupError;
use super::checked::Backup;
use super::cover::{Cover, Origin};
use super::file::{Item, Reader};
use crate::archive::{Found, Segment, SegmentName};
use crate::{BatchId, Error, LastIds, Ledger, format, schema};

/// Looks up pruned outcomes. A file lists them in order, so each segment is read once.
struct Lookup<'a> {
    ledger: &'a Ledger,
    last_read: Option<(SegmentName, Segment)>,
    /// An archive that has failed once is not waited for again.
    failure: Option<Error>,
}

impl Ledger {
    /// Succeeds once `backup` may take the place of the file at `path`.
    pub(super) async fn make_way(&self, path: &Path, backup: &mut Backup, origin: Origin) -> Result<(), BackupError> {
        let Some(mut earlier) = open_earlier(path)? else { return Ok(()) };
        let (mut has_had_archive, mut gone) = (backup.head.has_had_archive, LastIds::default());
        for queue in backup.queues.keys() {
            gone.0.insert(queue.clone(), self.last_gone(queue).await?);
        }
        let goes_without_archive = self.has_left_archive().await?;
        let lost_with_archive: LastIds = self.record(schema::ARCHIVE_LOST).await?.unwrap_or_default();
        let (mut cover, mut lookup) =
            (Cover::new(backup, origin)?, Lookup { ledger: self, last_read: None, failure: None });
        let mut doubt = None;
        while let Some(item) = earlier.item()? {
            if let Some(lack) = cover.lack(&item)? {
                // Across restores, only the archive can show that a pruned outcome is the earlier file's.
                if let Item::Batch { queue, id, outcome, .. } = item
                    && cover.has_pruned(&queue, id)
                {
                    match lookup.finds(&queue, id, outcome).await {
                        Ok(true) => continue,
                        Err(error) if id > gone.of(&queue) && !cover.has_skipped(&queue, id) => {
                            doubt = Some(unseen(&error));
                            continue;
                        }
                        _ => {}
                    }
                }
                return Err(BackupError::FileHoldsMore(lack));
            }
            has_had_archive |= matches!(item, Item::Head(head) if head.has_had_archive);
            let Item::Batch { queue, id, outcome, .. } = item else { continue };
            let is_gone = id <= gone.of(&queue);
            let is_deleted_on_purpose =
                is_gone && id > lost_with_archive.of(&queue) && (goes_without_archive || !has_had_archive);
            if doubt.is_some() || is_deleted_on_purpose || !cover.has_pruned(&queue, id) {
                continue;
            }
            let what = format!("batch {id} of `{queue}`, of which the archive has no sound copy");
            match lookup.finds(&queue, id, outcome).await {
                Ok(true) => {}
                Ok(false) if is_gone => doubt = Some(format!("it holds {what}")),
                Ok(false) => return Err(BackupError::FileHoldsMore(what)),
                Err(error) => doubt = Some(unseen(&error)),
            }
        }
        doubt.map_or(Ok(()), |why| keep_aside(path, &why))
    }
}

fn unseen(error: &Error) -> String {
    format!(
        "it holds outcomes that have been pruned since, and no other copy of those was seen ({error}). \
         To keep no such files, give the backup an --archive that it can read"
    )
}

impl Lookup<'_> {
    /// Whether a sound copy has this outcome, or one that tells more. A batch that waited has none.
    async fn finds(&mut self, queue: &str, id: BatchId, outcome: Option<Bytes>) -> Result<bool, Error> {
        let (archive, name) = (self.ledger.archive()?, SegmentName::of(queue, id));
        self.failure.clone().map_or(Ok(()), Err)?;
        let segment = match self.last_read.take() {
            Some((last, segment)) if last == name => segment,
            _ => self.read(&name).await.inspect_err(|error| self.failure = Some(error.clone()))?,
        };
        let found = self.last_read.insert((name, segment)).1.get(&schema::outcome(queue, id));
        let placeholder = (archive.lost_outcome)(id);
        Ok(match outcome {
            Some(outcome) => outcome == placeholder || found == Some(&schema::append_checksum(&outcome)),
            None => found.is_some_and(|found| *found != schema::append_checksum(&placeholder)),
        })
    }

    async fn read(&self, name: &SegmentName) -> Result<Segment, Error> {
        let archive = self.ledger.archive()?.shelf(self.ledger.id_and_restore().await?.0);
        let read = async {
            match archive.best_segment(name).await? {
                Found::Sound(segment) => Ok(segment),
                Found::Absent | Found::Damaged(_) => archive.check_is_own().await.map(|()| Segment::new()),
            }
        };
        read.await.map_err(|fault| archive.error(fault))
    }
}

/// `None` if there is nothing at `path` to lose.
fn open_earlier(path: &Path) -> Result<Option<Reader>, BackupError> {
    match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Ok(file) if file.is_file() && file.len() == 0 => return Ok(None),
        file => file?,
    };
    match Reader::open(path) {
        Ok(file) if format::check(file.format).is_ok() => Ok(Some(file)),
        Err(error @ BackupError::File(_)) => Err(error),
        _ => Err(BackupError::FileHoldsMore("a damaged backup, one of another format, or other data".into())),
    }
}

/// The copy is named by its content, so it replaces no other. There is a whole backup at `path` all the while.
fn keep_aside(path: &Path, why: &str) -> Result<(), BackupError> {
    let digest = blake3::Hasher::new().update_reader(std::fs::File::open(path)?)?.finalize();
    let aside = path.with_added_extension(format!("kept-{}", &digest.to_hex()[..16]));
    std::fs::copy(path, &aside)?;
    std::fs::File::open(&aside)?.sync_all()?;
    tutti_files::sync_folder(tutti_files::folder_of(path))?;
    tracing::warn!("the earlier file is kept as {}, since {why}", aside.display());
    Ok(())
}
