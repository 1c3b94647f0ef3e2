//! How full the disk of this coordinator's mirror is.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tutti_store::RESERVE_BYTES;

const POLL_PERIOD: Duration = Duration::from_secs(1);

/// The last reading, as the free bytes and all the bytes.
#[derive(Default)]
pub(crate) struct DiskGauge(Mutex<Option<(u64, u64)>>);

impl DiskGauge {
    /// The readings take a thread of their own, since a disk may hang.
    pub fn start(folder: PathBuf) -> std::io::Result<Arc<Self>> {
        let gauge = Arc::<DiskGauge>::default();
        let weak = Arc::downgrade(&gauge);
        let keep_reading = move || {
            while let Some(gauge) = Weak::upgrade(&weak) {
                let disk = rustix::fs::statvfs(&folder).ok().filter(|disk| disk.f_blocks > 0);
                *gauge.0.lock() = disk.map(|disk| (disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize));
                std::thread::sleep(POLL_PERIOD);
            }
        };
        std::thread::Builder::new().name("disk".into()).spawn(keep_reading).map(|_| gauge)
    }

    /// Whether the disk would refuse any body.
    pub fn is_full(&self) -> bool {
        self.0.lock().is_some_and(|(free, _)| free <= RESERVE_BYTES)
    }

    /// From 0 to 1, at which the disk refuses bodies.
    pub fn fill_ratio(&self) -> f64 {
        let usable = |bytes: u64| bytes.saturating_sub(RESERVE_BYTES) as f64;
        self.0.lock().map_or(0.0, |(free, all)| 1.0 - usable(free) / usable(all).max(1.0))
    }
}
