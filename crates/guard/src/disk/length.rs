//! Whether a log's last segment has lost its end, as in a copy that was cut short.
//!
//! etcd makes each segment at its full length, and shortens one only as it starts, to drop a torn write. So once etcd
//! works, the guard notes that the segment is at its full length, and it withdraws the note before the next start.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tokio::task::spawn_blocking;

use super::{files, invalid};

const NOTE: &str = "full-length";
const SEGMENT_BYTES: u64 = 64_000_000;

/// Call it once the etcd in `dir` works.
pub async fn note(dir: &Path) -> io::Result<()> {
    let dir = dir.to_owned();
    let note = move || {
        if !dir.join(NOTE).try_exists()? && !is_short(&dir)? {
            File::create(dir.join(NOTE))?;
            File::open(dir)?.sync_all()?;
        }
        Ok(())
    };
    spawn_blocking(note).await?
}

/// Call it before an etcd starts from `dir`.
pub async fn withdraw_note(dir: &Path) -> io::Result<()> {
    let dir = dir.to_owned();
    let withdraw = move || {
        if dir.join(NOTE).try_exists()? {
            fs::remove_file(dir.join(NOTE))?;
        }
        File::open(dir)?.sync_all()
    };
    spawn_blocking(withdraw).await?
}

pub(super) fn check(dir: &Path) -> io::Result<()> {
    if dir.join(NOTE).try_exists()? && is_short(dir)? {
        return Err(invalid("the log's last file is cut short"));
    }
    Ok(())
}

fn is_short(dir: &Path) -> io::Result<bool> {
    let (_, last) = files(&dir.join("member/wal"), "wal")?.pop().ok_or(io::ErrorKind::NotFound)?;
    Ok(last.metadata()?.len() < SEGMENT_BYTES)
}
