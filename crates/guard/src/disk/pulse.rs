//! Telling a disk that hangs from one that has much to read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Counted one by one, so that a pause of the whole machine is just one.
const IDLE_SECONDS_MAX: u32 = 30;

/// How many reads of etcd's files have ended. A process guards one disk.
static READS: AtomicU64 = AtomicU64::new(0);

pub fn beat() {
    READS.fetch_add(1, Relaxed);
}

/// Returns once no read has ended for a long time.
pub async fn hangs() {
    let (mut reads, mut idle_seconds) = (READS.load(Relaxed), 0);
    while idle_seconds < IDLE_SECONDS_MAX {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let before = std::mem::replace(&mut reads, READS.load(Relaxed));
        idle_seconds = if reads == before { idle_seconds + 1 } else { 0 };
    }
}
