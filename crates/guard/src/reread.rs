//! Reading a disk again that seemed damaged or empty, as after a read error or before it was mounted.
//!
//! A log that lacks its end can read as a sound one, and no number of readings shows that an operator's copy has ended. So a
//! later reading counts only if no file has changed since the first, which could then have found just the same.
//! journal/bugs/one-read-error-kept-the-ledger-down.md has the attempt that lost a write.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use tokio::fs;
use tokio::time::sleep;

use crate::copies::Copies;
use crate::disk::Disk;

const PERIOD: Duration = Duration::from_secs(2);
/// The folders of a copy from which a missing file would go unnoticed.
const FOLDERS: [&str; 3] = [".", "member/wal", "member/snap"];

/// A moment that can be compared with the times of files.
#[derive(Clone, Copy)]
pub struct Moment(SystemTime, Instant);

impl Moment {
    pub fn now() -> Self {
        Self(SystemTime::now(), Instant::now())
    }

    /// Whether this moment came after `stamp`, both by the clock as it was, and as it may since have been set.
    fn is_after(self, stamp: SystemTime) -> bool {
        stamp < self.0 && stamp + self.1.elapsed() < SystemTime::now()
    }
}

/// Returns once the copy in use holds a log, and is unchanged since it was `read_at`.
pub async fn wait_for_log(copies: &Copies, read_at: Moment) {
    let is_unchanged = async || last_change(&copies.in_use()).await.is_ok_and(|changed| read_at.is_after(changed));
    let mut has_warned = false;
    loop {
        sleep(PERIOD).await;
        if !matches!(copies.examine().await, (Disk::Holds(_), ..)) {
            continue;
        }
        if is_unchanged().await {
            return;
        }
        if !has_warned {
            tracing::warn!("this member's files have changed; once they are whole, restart this guard to use them");
            has_warned = true;
        }
    }
}

/// When a file of the copy in `dir` was last written, made, moved or deleted.
async fn last_change(dir: &Path) -> io::Result<SystemTime> {
    let mut last = SystemTime::UNIX_EPOCH;
    for folder in FOLDERS.map(|folder| dir.join(folder)) {
        let mut entries = fs::read_dir(&folder).await?;
        while let Some(entry) = entries.next_entry().await? {
            let file = fs::metadata(entry.path()).await?;
            if file.is_file() {
                // A copy can be given its original's time of modification, but not its time of change.
                let changed = Duration::new(file.ctime().try_into().unwrap_or(0), file.ctime_nsec() as u32);
                last = last.max(SystemTime::UNIX_EPOCH + changed);
            }
        }
        last = last.max(fs::metadata(folder).await?.modified()?);
    }
    Ok(last)
}
