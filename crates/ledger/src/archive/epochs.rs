//! The latest epoch in which a coordinator has led. An election is no change, so the log does not have it.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::{Fault, Shelf};
use crate::Ledger;

const FOLDER: &str = "epochs";

impl Ledger {
    /// Has each later term take its epoch from the clock, as a restore does. That is for a lone coordinator with no archive,
    /// whose old disk would otherwise bring an epoch back.
    pub fn with_epochs_from_the_clock(mut self) -> Self {
        self.has_epochs_from_the_clock = true;
        self
    }

    /// The epoch that a bid must be above. The store has shown `seen`, but may have gone back.
    pub(crate) fn last_epoch_known(&self, seen: u64) -> u64 {
        let by_clock = if self.has_epochs_from_the_clock && seen > 0 { (self.options.new_id)().made_ms } else { 0 };
        seen.max(by_clock).max(self.last_bid.load(Relaxed))
    }
}

impl Shelf {
    /// Notes `epoch`, unless it or a later one is noted already. That one is then returned.
    pub(crate) async fn claim_epoch(&self, epoch: u64) -> Result<Option<u64>, Fault> {
        let noted = Vec::from_iter(self.list(FOLDER, "").await?.iter().filter_map(|name| epoch_in(name)));
        if let Some(&latest) = noted.iter().max().filter(|&&latest| latest >= epoch) {
            return Ok(Some(latest));
        }
        self.put(&format!("{FOLDER}/{}", name_of(epoch)), Bytes::from_static(b"led")).await?;
        for earlier in noted {
            self.delete(&format!("{FOLDER}/{}", name_of(earlier))).await?;
        }
        Ok(None)
    }
}

/// The name has a checksum, or one bad bit could use up the epochs.
fn name_of(epoch: u64) -> String {
    format!("{epoch:016x}.{:08x}", crc32c::crc32c(&epoch.to_be_bytes()))
}

fn epoch_in(name: &str) -> Option<u64> {
    u64::from_str_radix(name.split_once('.')?.0, 16).ok().filter(|&epoch| name_of(epoch) == name)
}
