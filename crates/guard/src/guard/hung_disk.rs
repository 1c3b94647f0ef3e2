//! A disk that hangs may be the last with a write, so it never counts as lost. Its guard waits, and has the status name it.

use std::pin::pin;

use super::Guard;
use crate::disk;
use crate::report::DISK_HANGS;

impl Guard {
    /// Waits for a reading of the disk, however long that takes.
    pub(super) async fn read_disk<T>(&self, reading: impl Future<Output = T>) -> T {
        // An order may have ended an earlier reading while it hung.
        let other_trouble = self.report.borrow().trouble.clone().filter(|trouble| trouble != DISK_HANGS);
        let mut reading = pin!(reading);
        let found = tokio::select! {
            found = &mut reading => found,
            () = disk::hangs() => {
                tracing::error!("this member's disk does not answer; check the disk under --data-dir");
                self.report.send_modify(|report| report.trouble = Some(DISK_HANGS.into()));
                reading.await
            }
        };
        self.report.send_modify(|report| report.trouble = other_trouble);
        found
    }
}
